//! A voter's verdict on blocks that no honest leader would build.

use super::*;
use crate::{
    Backlog, EntrySource, FinalizedChain, Membership, PeerTable,
    consensus::timestamp::decide_notarize_vote,
    log::Log,
    testing::{MemoryLogFiles, create_runner},
    timing::Timing,
};
use commonware_consensus::{CertifiableBlock, marshal::ancestry::from_iter};
use commonware_runtime::{Clock, Runner, Supervisor, deterministic::Context};
use futures::future::BoxFuture;
use shardnote_history::{History, HistoryOptions, MemoryFiles};
use shardnote_ledger::{ChainState, testing::TestLedger};
use shardnote_proof::testing::generate_transaction;
use shardnote_protocol::{
    block::Body,
    chain::{ChainId, ShardId, ZoneId},
    committee_tracker::CommitteeTracker,
    field::FieldElement,
    note::Nullifier,
    testing::TestNetwork,
    transaction::{ProofBytes, Shape, Transaction},
};
use shardnote_store::MemoryStore;
use tokio::sync::Notify;

const SHARD: ChainId = ChainId::Shard(ShardId(0));

/// Accepts every proof, so that only the ledger's rules decide.
#[derive(Default)]
struct AcceptingSource(Notify);

impl EntrySource for AcceptingSource {
    fn change_signal(&self) -> &Notify {
        &self.0
    }
    fn get_backlog(&self, _: &Parent) -> Backlog {
        Backlog::Empty
    }
    fn fill_block(&self, _: &Parent, _: &mut BlockBuilder<'_>) {}
    fn verify_block(&self, _: Arc<Block>) -> BoxFuture<'_, bool> {
        Box::pin(std::future::ready(true))
    }
    fn observe_finalized(&self, _: &Block, _: &ChainState) {}
}

struct Fixture {
    context: Context,
    /// The leader's ledger.
    ledger: TestLedger,
    store: Arc<MemoryStore>,
    /// Two transactions that share `nullifier`.
    spends: [Arc<Transaction>; 2],
    nullifier: Nullifier,
}

impl Fixture {
    fn new(mut context: Context) -> Self {
        let ledger = TestLedger::new(TestNetwork::new(0, 2, 1));
        let opening = ledger.chains[&SHARD].state.header.anchor_opening();
        let nullifier = Nullifier(FieldElement::generate(&mut context));
        let spends = [0, 1].map(|index| {
            let unproven = generate_transaction(&ledger.network, Shape::Pay, &mut context);
            let mut transaction = unproven.finish(ProofBytes([0; 192]));
            transaction.effects.anchor_height = 0;
            transaction.effects.anchor = opening.unwrap().compute_anchor();
            transaction.effects.nullifiers[index] = nullifier;
            Arc::new(transaction)
        });
        Self {
            context,
            ledger,
            store: Arc::default(),
            spends,
            nullifier,
        }
    }

    /// Returns a voter that has nothing in memory, as after a restart.
    fn start_voter(&self) -> LedgerApplication {
        self.start_chain_voter(SHARD)
    }

    fn start_chain_voter(&self, chain: ChainId) -> LedgerApplication {
        let network = &self.ledger.network;
        let membership =
            Membership::new(network.genesis.clone(), &[], &network.node_seeds[&chain][1]);
        let replica = Replica {
            metrics: crate::stage_metrics::StepMetrics::register(&self.context),
            staging_directory: std::env::temp_dir(),
            gateways: Vec::new(),
            batches: Arc::default(),
            membership: Arc::new(membership.unwrap()),
            committees: Arc::new(CommitteeTracker::new(network.genesis.clone(), &[])),
            timing: Timing::new(1000),
            chain: FinalizedChain::open(
                &network.genesis,
                chain,
                self.store.clone(),
                History::open(
                    Arc::new(MemoryFiles::default()),
                    network.genesis.clone(),
                    chain,
                    HistoryOptions::new(None),
                )
                .unwrap(),
                true,
            )
            .unwrap(),
            source: Arc::new(AcceptingSource::default()),
            log: Arc::new(Log::open(Arc::new(MemoryLogFiles::default()), [0; 32]).unwrap()),
            held_votes: Arc::default(),
            peers: Arc::new(PeerTable::new(Vec::new())),
            waiting_records: Default::default(),
            root_archive: crate::RootArchive::new(None, Arc::new(|| true)),
            has_free_space: Arc::new(|| true),
        };
        let progress = Progress::new(0, replica.chain.head().digest, self.context.current());
        let pending = Arc::new(PendingBlocks::new(replica.log.clone()));
        LedgerApplication::new(Arc::new(replica), pending, Arc::new(Watch::new(progress)))
    }

    /// Appends a block to the leader's chain. The leader first forgets all nullifiers, so the block
    /// is what an implementation without rule NULL-2 would accept.
    fn build_block(&mut self, transactions: &[Arc<Transaction>]) -> Block {
        let chain = self.ledger.chains.get_mut(&SHARD).unwrap();
        chain.entries.0.retain(|_, value| !value.is_empty());
        (self.ledger.save_transactions(ShardId(0), transactions)).unwrap();
        self.ledger.chains[&SHARD].blocks.last().unwrap().clone()
    }

    fn finalize_block(&self, voter: &LedgerApplication, block: &Block) {
        let certificate = self.ledger.certify_block(block).certificate.clone();
        let blocks = vec![(Arc::new(block.clone()), Some(certificate))];
        voter.replica.append_blocks(blocks, |_| None).unwrap();
    }

    /// Returns the voter's verdict on the first of `blocks`, or `None` if it gives none.
    async fn verify_blocks(&self, voter: &LedgerApplication, blocks: &[&Block]) -> Option<bool> {
        let ancestry = wrap_blocks(voter, blocks);
        let view = ancestry.peek().unwrap().context();
        let mut voter = voter.clone();
        select! {
            verdict = voter.verify((self.context.child("voter"), view), ancestry) => Some(verdict),
            _ = self.context.sleep(Duration::from_secs(10)) => None,
        }
    }

    async fn assert_double_spend(&self, voter: &LedgerApplication, blocks: &[&Block]) {
        let (block, ancestry) = (blocks[0].clone(), wrap_blocks(voter, &blocks[1..]));
        let result = voter.check_rules(&self.context, block.into(), ancestry);
        let nullifier = self.nullifier;
        assert_eq!(result.await, Err(LedgerError::SpentNullifier { nullifier }));
        assert_eq!(self.verify_blocks(voter, blocks).await, Some(false));
    }
}

fn wrap_blocks(
    voter: &LedgerApplication,
    blocks: &[&Block],
) -> impl Ancestry<ConsensusBlock> + use<> {
    let committee = &voter.replica.membership.committee_keys;
    let wrap = |block: &&Block| ConsensusBlock::new(Arc::new((*block).clone()), committee);
    let blocks: Vec<_> = blocks.iter().map(|b| wrap(b).into_digested()).collect();
    from_iter(blocks)
}

fn run_test(test: impl AsyncFnOnce(Fixture)) {
    create_runner(0).start(|context| test(Fixture::new(context)));
}

/// Rule NULL-2.
#[test]
fn rejects_a_double_spend_within_a_block() {
    run_test(async |mut fixture| {
        let (voter, spends) = (fixture.start_voter(), fixture.spends.clone());
        let mut block = fixture.build_block(&spends[..1]);
        assert_eq!(fixture.verify_blocks(&voter, &[&block]).await, Some(true));
        if let Body::Shard(body) = &mut block.body {
            body.transactions = spends.into();
        }
        block.header.body_digest = block.body.compute_digest();
        fixture.assert_double_spend(&voter, &[&block]).await;
    });
}

/// Rule NULL-2, with the overlay in memory, rebuilt after a restart, and in the store.
#[test]
fn rejects_a_double_spend_across_unfinalized_blocks_and_after_a_restart() {
    run_test(async |mut fixture| {
        let (voter, spends) = (fixture.start_voter(), fixture.spends.clone());
        let first = fixture.build_block(&spends[..1]);
        let second = fixture.build_block(&[]);
        let third = fixture.build_block(&spends[1..]);
        let blocks = [&third, &second, &first];
        for start in [2, 1] {
            let verdict = fixture.verify_blocks(&voter, &blocks[start..]).await;
            assert_eq!(verdict, Some(true));
        }
        fixture.assert_double_spend(&voter, &blocks[..1]).await;

        let voter = fixture.start_voter();
        fixture.assert_double_spend(&voter, &blocks).await;

        fixture.finalize_block(&voter, &first);
        voter.replica.sync_store().unwrap();
        fixture.store.drop_unsynced_writes();
        let voter = fixture.start_voter();
        fixture.assert_double_spend(&voter, &blocks[..2]).await;
    });
}

#[test]
fn an_abandoned_block_does_not_spend_a_nullifier() {
    run_test(async |mut fixture| {
        let (voter, spends) = (fixture.start_voter(), fixture.spends.clone());
        let genesis_ledger = fixture.ledger.clone();
        let abandoned = fixture.build_block(&spends[..1]);
        let abandoned_child = fixture.build_block(&[]);
        fixture.ledger = genesis_ledger;
        let sibling = fixture.build_block(&spends[1..]);
        for block in [&abandoned, &sibling] {
            assert_eq!(fixture.verify_blocks(&voter, &[block]).await, Some(true));
        }

        // A late verdict on the losing fork could contradict that of another honest node.
        fixture.finalize_block(&voter, &sibling);
        let fork = [&abandoned_child, &abandoned];
        assert_eq!(fixture.verify_blocks(&voter, &fork).await, None);
    });
}

/// Rule CONFIG-1.
#[test]
fn notarizes_a_configuration_only_with_seven_approvals_and_never_a_rival_of_a_known_one() {
    run_test(async |mut fixture| {
        let voter = fixture.start_chain_voter(ChainId::Root);
        let [approved, rival] = [0, 1].map(|zone| fixture.ledger.network.propose_growth(&[zone]));
        let mut incomplete = approved.clone();
        incomplete.approvals.pop();
        let decide_vote = async |approved| {
            let executed = (fixture.ledger).build_block(ChainId::Root, |builder| {
                builder.record_configuration(approved)
            });
            let (context, block) = (&fixture.context, executed.unwrap().block);
            assert_eq!(fixture.verify_blocks(&voter, &[&block]).await, Some(true));
            decide_notarize_vote(context, &voter.replica, &voter.pending, &block, true).await
        };
        assert!(!decide_vote(&incomplete).await);
        assert!(decide_vote(&approved).await && decide_vote(&rival).await);

        let genesis = &fixture.ledger.network.genesis;
        (genesis.restore_configurations([&approved.configuration])).unwrap();
        assert!(decide_vote(&incomplete).await && !decide_vote(&rival).await);
    });
}

/// Rule RESTART-1. The ledger cannot tell a leader's block from one that a record's signers have built.
#[test]
fn notarizes_no_block_that_applies_a_record() {
    run_test(async |fixture| {
        let voter = fixture.start_chain_voter(ChainId::Root);
        let mut record_ledger = fixture.ledger.clone();
        let record = record_ledger.create_record(ChainId::Root, 1).record;
        record_ledger.apply_record(&record).unwrap();
        let record_block = record_ledger.chains[&ChainId::Root].blocks.last().unwrap();
        let executed = fixture.ledger.build_block(ChainId::Root, |_| Ok(()));
        let (replica, pending) = (&voter.replica, &voter.pending);
        for (block, is_expected) in [(record_block, false), (&executed.unwrap().block, true)] {
            let may_vote = decide_notarize_vote(&fixture.context, replica, pending, block, true);
            assert_eq!(may_vote.await, is_expected);
        }
    });
}

/// Rule CONFIG-4.
#[test]
fn a_zone_gives_no_verdict_on_a_configuration_that_it_does_not_know() {
    run_test(async |mut fixture| {
        let zone = ChainId::Zone(ZoneId(0));
        let voter = fixture.start_chain_voter(zone);
        // The leader's genesis is another value than the voter's.
        fixture.ledger = TestLedger::new(TestNetwork::new(0, 2, 1));
        let approved = fixture.ledger.network.propose_growth(&[0]);
        fixture.ledger.record_configuration(&approved).unwrap();
        let executed = (fixture.ledger).build_block(zone, |builder| builder.adopt_configuration(1));
        let block = executed.unwrap().block;
        assert_eq!(fixture.verify_blocks(&voter, &[&block]).await, None);

        let seal = &fixture.ledger.chains[&ChainId::Root].state.header;
        let (chain, genesis) = (&voter.replica.chain, &voter.replica.membership.genesis);
        chain.configurations().observe_header(genesis, seal);
        assert_eq!(fixture.verify_blocks(&voter, &[&block]).await, Some(true));
    });
}
