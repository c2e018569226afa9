//! All chains of a network in memory. A test advances each chain by hand.

use std::{collections::BTreeMap, sync::Arc};

use rand::{CryptoRng, RngExt};
use shardnote_protocol::{
    block::{Block, Body, ShardReport},
    certificate::HeaderProof,
    chain::{ChainId, ShardId},
    committee_tracker::CommitteeTracker,
    configuration::ApprovedConfiguration,
    digest::Digest,
    field::FieldElement,
    genesis::Genesis,
    header::{BlockContext, BlockVersion, Header, MAX_ACTIVE_EPOCH_COUNT},
    key_change::count_changes,
    note::Nullifier,
    pruning::Pruner,
    recovery::{RecoveryRecord, SignedRecord, Source, UnknownCause},
    testing::{TestNetwork, generate_output},
    transaction::{Authorization, ClearDebit, Effects, ProofBytes, Transaction},
};

use crate::{
    BlockBuilder, ChainState, ExecutedBlock, LedgerError, MemoryState, create_genesis_block,
    read_account,
};

/// The first views of release 0.4.0 are multiples of this.
pub const FIRST_VIEW_STEP: u64 = 1 << 40;

/// One finalized chain.
#[derive(Clone, Debug)]
pub struct TestChain {
    /// By height, from block 0.
    pub blocks: Vec<Block>,
    pub state: ChainState,
    pub entries: MemoryState,
}

/// The chains of a [`TestNetwork`] and a clock. It verifies no proof and no clear signature.
#[derive(Clone, Debug)]
pub struct TestLedger {
    pub network: TestNetwork,
    /// Has the changes of [`Self::replace_keys`]. Clones of the ledger share it.
    pub committees: CommitteeTracker,
    pub chains: BTreeMap<ChainId, TestChain>,
    /// The timestamp of the next block of any chain, unless its parent's is as late.
    pub now_ms: u64,
    /// The highest version of the next block of any chain.
    pub block_version: BlockVersion,
    /// Whether blocks also meet the voting conditions of rule SEAT-8, as those of a correct leader do.
    pub applies_voting_conditions: bool,
    /// What [`Self::skip_time`] adds to the ledger time of the next seal.
    skipped_time_ms: i64,
}

impl TestChain {
    fn new(genesis: &Genesis, chain: ChainId) -> Self {
        let executed = create_genesis_block(genesis, chain);
        let mut entries = MemoryState(crate::list_checkpoint_entries(genesis, chain).collect());
        entries.apply_writes(&executed.writes);
        Self {
            blocks: vec![executed.block],
            state: executed.state,
            entries,
        }
    }
}

impl TestLedger {
    /// Creates block 0 of every chain.
    pub fn new(network: TestNetwork) -> Self {
        let genesis = &network.genesis;
        let chains = (genesis.list_chains()).map(|chain| (chain, TestChain::new(genesis, chain)));
        Self {
            chains: chains.collect(),
            now_ms: network.genesis.timestamp_ms,
            block_version: BlockVersion::NEWEST,
            applies_voting_conditions: false,
            skipped_time_ms: 0,
            committees: network.create_tracker(),
            network,
        }
    }

    /// Builds the next block of `chain` from the entries that `fill` adds, without finalizing it.
    pub fn build_block(
        &self,
        chain: ChainId,
        fill: impl FnOnce(&mut BlockBuilder<'_>) -> Result<(), LedgerError>,
    ) -> Result<ExecutedBlock, LedgerError> {
        let TestChain { state, entries, .. } = &self.chains[&chain];
        let parent = state.header.context;
        let context = BlockContext {
            timestamp_ms: if self
                .network
                .genesis
                .is_correction(parent.timestamp_ms, self.now_ms)
            {
                self.now_ms
            } else {
                self.now_ms.max(parent.timestamp_ms + 1)
            },
            view: parent.view + 1,
            parent_view: parent.view,
            ..parent
        };
        let version = match self.block_version {
            BlockVersion::V3 if chain != ChainId::Root => BlockVersion::V2,
            version => version,
        };
        let mut builder =
            BlockBuilder::with_version(version, &self.network.genesis, state, entries, context)?;
        builder.use_committees(&self.committees);
        (builder.cited.voter).take_if(|_| !self.applies_voting_conditions);
        fill(&mut builder)?;
        builder.finish()
    }

    /// Returns the signed record that continues `chain` from its newest block, in the first view
    /// `step_count * FIRST_VIEW_STEP`.
    pub fn create_record(&self, chain: ChainId, step_count: u64) -> SignedRecord {
        let base = &self.chains[&chain].state.header;
        let earlier_views = base
            .last_record()
            .map(|record| record.abandoned_views.clone());
        let mut abandoned_views = earlier_views.unwrap_or_default();
        abandoned_views.push(base.context.view + 1..step_count * FIRST_VIEW_STEP);
        self.network.sign_record(RecoveryRecord {
            chain,
            base_height: base.height,
            base_digest: base.compute_digest(),
            abandoned_views,
            unknown_sources: vec![(Source::Gateway(0), UnknownCause::Silent)],
            nonces: Default::default(),
            inherited_records: match chain {
                ChainId::Root => Vec::new(),
                _ => (self.chains[&ChainId::Root].state.header)
                    .list_required_records(&self.network.genesis, chain),
            },
        })
    }

    /// Finalizes the block of `record` on its chain.
    pub fn apply_record(&mut self, record: &RecoveryRecord) -> Result<(), LedgerError> {
        let TestChain { state, entries, .. } = &self.chains[&record.chain];
        let parent = state.header.context;
        let context = BlockContext {
            timestamp_ms: parent.timestamp_ms + 1,
            view: record.first_view(),
            parent_view: parent.view,
            ..parent
        };
        let mut builder = BlockBuilder::new(&self.network.genesis, state, entries, context)?;
        builder.apply_record(record)?;
        let executed = builder.finish()?;
        self.finalize_block(executed);
        Ok(())
    }

    /// Applies a record on every chain, as a restore from a backup does. `nonce` distinguishes the records
    /// of two restores.
    pub fn restore_chains(&mut self, nonce: u64) {
        let mut root_record = None;
        for chain in Vec::from_iter(self.chains.keys().copied()) {
            let step_count = self.chains[&chain].state.header.context.view / FIRST_VIEW_STEP + 1;
            let is_shard = matches!(chain, ChainId::Shard(_));
            let record = RecoveryRecord {
                nonces: std::array::from_fn(|_| nonce),
                inherited_records: Vec::from_iter(root_record.clone().filter(|_| is_shard)),
                ..self.create_record(chain, step_count).record
            };
            self.apply_record(&record)
                .expect("all chains are at one cut");
            root_record.get_or_insert(record.summarize());
        }
    }

    /// Finalizes a block of `chain` that accepts `signed`.
    pub fn accept_record(
        &mut self,
        chain: ChainId,
        signed: &SignedRecord,
    ) -> Result<(), LedgerError> {
        let executed = self.build_block(chain, |builder| builder.accept_record(signed))?;
        self.finalize_block(executed);
        Ok(())
    }

    /// Finalizes a root block that records `approved`, and creates block 0 of the new chains. Zones adopt
    /// it in [`Self::advance_epoch`]. Clones of the ledger share the genesis, and see it grow.
    pub fn record_configuration(
        &mut self,
        approved: &ApprovedConfiguration,
    ) -> Result<(), LedgerError> {
        let executed = self.build_block(ChainId::Root, |builder| {
            builder.record_configuration(approved)
        })?;
        let genesis = self.network.genesis.clone();
        genesis.adopt_recorded_configuration(&executed.block.header)?;
        self.finalize_block(executed);
        for chain in genesis.list_chains() {
            (self.chains.entry(chain)).or_insert_with(|| TestChain::new(&genesis, chain));
        }
        Ok(())
    }

    /// Makes `count` key changes on `chain`, of seats 0 to 9 in turn.
    pub fn replace_keys(&mut self, chain: ChainId, count: usize) {
        let first_index = count_changes(self.committees.get_last_change(chain));
        for index in first_index..first_index + count {
            let seed = Digest::from_value("shardnote test replacement", &(chain, index)).0;
            self.network.replace_key(chain, (index % 10) as u8, seed);
        }
        self.committees
            .restore_changes(&self.network.create_tracker().list_changes());
    }

    /// Lets `duration_ms` pass as if the root had sealed all the time. Only adding it to
    /// [`Self::now_ms`] is a stall, in which ledger time stops.
    ///
    /// The next seal stands for all omitted ones, so the root's chain can no longer be executed.
    pub fn skip_time(&mut self, duration_ms: u64) {
        self.now_ms += duration_ms;
        self.skipped_time_ms += duration_ms.cast_signed();
    }

    /// Moves the clock and ledger time back. No valid chain does that, but a correction before block
    /// version 4 did it to the days of tags, and wallets still read those.
    pub fn rewind_time(&mut self, duration_ms: u64) {
        self.now_ms -= duration_ms;
        self.skipped_time_ms -= duration_ms.cast_signed();
    }

    /// Changes the ledger offset of `seal`, so that the skipped time counts exactly once.
    fn apply_skipped_time(&mut self, seal: &mut Header) {
        let skipped_ms = std::mem::take(&mut self.skipped_time_ms);
        let parent = &self.chains[&ChainId::Root].state.header;
        let (Some(parent_ms), Some(active_ms)) = (parent.ledger_time_ms(), seal.active_time_ms())
        else {
            return;
        };
        let elapsed_ms = (seal.context.timestamp_ms.saturating_add_signed(-skipped_ms))
            .saturating_sub(parent.context.timestamp_ms)
            .min(MAX_ACTIVE_EPOCH_COUNT * self.network.genesis.timing.epoch_ms);
        let extension = seal.extension.as_mut().expect("the parent has version 4");
        extension.ledger_offset_ms =
            (parent_ms + elapsed_ms).strict_add_signed(skipped_ms) - active_ms;
    }

    /// Appends a block from [`Self::build_block`] to its chain.
    pub fn finalize_block(&mut self, mut executed: ExecutedBlock) {
        if executed.block.header.chain == ChainId::Root && self.skipped_time_ms != 0 {
            self.apply_skipped_time(&mut executed.block.header);
            executed.state.header.clone_from(&executed.block.header);
        }
        let chain = self
            .chains
            .get_mut(&executed.block.header.chain)
            .expect("the chain exists");
        chain.entries.apply_writes(&executed.writes);
        chain.state = executed.state;
        chain.blocks.push(executed.block);
    }

    /// Returns a payment with random contents and an invalid proof. With a `debit_amount`, it is a
    /// shield from the treasury, which must precede payments because their fees leave the pool.
    pub fn generate_transaction(
        &self,
        shard: ShardId,
        debit_amount: Option<u64>,
        rng: &mut impl CryptoRng,
    ) -> Transaction {
        let TestChain { state, entries, .. } = &self.chains[&ChainId::Shard(shard)];
        let opening = state.header.anchor_opening().expect("the chain is a shard");
        let mut effects = Effects {
            shard,
            anchor_height: opening.height,
            anchor: opening.compute_anchor(),
            nullifiers: (0..2)
                .map(|_| Nullifier(FieldElement::generate(rng)))
                .collect(),
            outputs: (0..2).map(|_| generate_output(rng)).collect(),
            debit: None,
            credit: None,
        };
        let signature = debit_amount.map(|amount| {
            let key = self.network.derive_treasury_key(shard).derive_clear_key();
            let account = key.public_key();
            let nonce = read_account(entries, &account)
                .expect("the entries are in memory")
                .nonce;
            effects.debit = Some(ClearDebit {
                account,
                nonce,
                amount,
            });
            effects.sign(self.network.genesis.id(), &key)
        });
        let proof = Some(ProofBytes(rng.random()));
        Transaction {
            effects,
            authorization: Authorization { proof, signature },
        }
    }

    /// Finalizes a block of `shard` that holds `transactions` and no mint.
    pub fn save_transactions(
        &mut self,
        shard: ShardId,
        transactions: &[Arc<Transaction>],
    ) -> Result<(), LedgerError> {
        let executed = self.build_block(ChainId::Shard(shard), |builder| {
            transactions
                .iter()
                .try_for_each(|transaction| builder.add_transaction(transaction))
        })?;
        self.finalize_block(executed);
        Ok(())
    }

    /// Lets one epoch pass: zones certify, the root seals and shards mint.
    /// The chains in `cut_off_chains` neither report nor mint.
    pub fn advance_epoch(&mut self, cut_off_chains: &[ChainId]) {
        let genesis = Arc::clone(&self.network.genesis);
        self.now_ms += genesis.timing.epoch_ms;
        let is_connected = |chain: &ChainId| !cut_off_chains.contains(chain);
        let parents = genesis.list_children(ChainId::Root).chain([ChainId::Root]);
        for chain in parents.filter(is_connected) {
            let children = self.chains[&chain]
                .state
                .children()
                .iter()
                .filter(|child| is_connected(&child.chain));
            let mut blocks = children
                .flat_map(|child| &self.chains[&child.chain].blocks[child.height as usize + 1..]);
            let executed = self.build_block(chain, |builder| {
                let number = genesis.newest_stamp().number;
                if self.chains[&chain].state.header.configuration_number() < number {
                    builder.adopt_configuration(number)?;
                }
                blocks.try_for_each(|block| match chain {
                    ChainId::Root => builder.add_zone_report(&self.certify_block(block)),
                    _ => builder.add_shard_report(&self.create_shard_report(block)),
                })
            });
            let executed = match executed {
                // Rule SEAL-1: after a correction, the batches wait for the next seal.
                Err(LedgerError::SealNotDue { .. }) => self.build_block(chain, |_| Ok(())),
                executed => executed,
            };
            self.finalize_block(executed.expect("the reports are valid"));
        }
        let root_block = self.chains[&ChainId::Root]
            .blocks
            .last()
            .expect("block 0 exists");
        let mint = self.certify_block(root_block);
        for chain in genesis.list_shards().map(ChainId::Shard) {
            let is_reachable = [Some(chain), genesis.get_parent(chain), Some(ChainId::Root)]
                .iter()
                .flatten()
                .all(is_connected);
            let executed = self.build_block(chain, |builder| {
                if is_reachable {
                    builder.set_mint(&mint)
                } else {
                    Ok(())
                }
            });
            self.finalize_block(executed.expect("the mint is new"));
        }
    }

    /// Returns the blocks of `chain` by height, pruned after block 0 as far as rule PRUNE-1 allows.
    pub fn prune_chain(&self, chain: ChainId) -> Vec<Block> {
        let genesis = &self.network.genesis;
        let mut pruner = Pruner::new(genesis);
        let mut blocks = self.chains[&chain].blocks.clone();
        for block in &mut blocks[1..] {
            if let Some(pruned) = pruner.prune_block(&self.committees, block) {
                *block = pruned;
            }
        }
        blocks
    }

    /// Signs `block` with a quorum.
    pub fn certify_block(&self, block: &Block) -> Arc<HeaderProof> {
        Arc::new(self.network.certify_header(&block.header))
    }

    /// Returns the report of a shard block.
    pub fn create_shard_report(&self, block: &Block) -> Arc<ShardReport> {
        let Body::Shard(body) = &block.body else {
            panic!("chain={} is not a shard", block.header.chain)
        };
        Arc::new(ShardReport {
            proof: self.network.certify_header(&block.header),
            outputs: body.collect_outputs(),
        })
    }
}
