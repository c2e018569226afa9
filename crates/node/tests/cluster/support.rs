//! One shard committee whose leaders all draw from a shared list of unproven transactions.

use commonware_runtime::{Clock, Runner, deterministic::Context};
use commonware_utils::sync::Mutex;
use futures::future::BoxFuture;
use rand::CryptoRng;
use shardnote_ledger::{BlockBuilder, ChainState};
use shardnote_node::{
    Backlog, EntrySource, FinalizedChain, Parent, PeerId, Phase, ServiceInputs,
    testing::{Cluster, create_runner, list_peers},
};
use shardnote_proof::testing::generate_transaction;
use shardnote_protocol::{
    block::Block,
    chain::{ChainId, ShardId},
    field::FieldElement,
    genesis::GenesisParameters,
    note::Nullifier,
    testing::TestNetwork,
    transaction::{ProofBytes, Shape, Transaction},
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tokio::sync::Notify;

pub const SHARD: ChainId = ChainId::Shard(ShardId(0));
/// Rule START-1: how long a starting node waits for a source that does not run.
pub const WITNESS_WAIT_MS: u64 = 2000;
/// The only proof that honest nodes reject. Nodes 0 to 2 propose and accept it.
pub const INVALID_PROOF: ProofBytes = ProofBytes([0xff; 192]);

pub fn get_peer(index: u8) -> PeerId {
    let chain = SHARD;
    PeerId { chain, index }
}

/// Offers each transaction to every leader until a block with it is finalized.
#[derive(Default)]
pub struct SharedSource {
    pub transactions: Mutex<Vec<Arc<Transaction>>>,
    /// Makes the source offer [`INVALID_PROOF`] to every leader, and every node reject it.
    pub is_defective: AtomicBool,
    change_signal: Notify,
}

impl SharedSource {
    pub fn submit_transaction(&self, transaction: Transaction) {
        self.transactions.lock().push(Arc::new(transaction));
        self.change_signal.notify_waiters();
    }
}

struct NodeSource {
    shared: Arc<SharedSource>,
    is_byzantine: bool,
}

impl EntrySource for NodeSource {
    fn change_signal(&self) -> &Notify {
        &self.shared.change_signal
    }

    fn get_backlog(&self, parent: &Parent) -> Backlog {
        match parent.state.header.chain != SHARD || self.shared.transactions.lock().is_empty() {
            true => Backlog::Empty,
            false => Backlog::Entries,
        }
    }

    fn fill_block(&self, _: &Parent, builder: &mut BlockBuilder<'_>) {
        for transaction in self.shared.transactions.lock().iter() {
            if self.is_byzantine
                || self.shared.is_defective.load(Ordering::Relaxed)
                || transaction.authorization.proof != Some(INVALID_PROOF)
            {
                builder.add_transaction(transaction).ok();
            }
        }
    }

    fn verify_block(&self, block: Arc<Block>) -> BoxFuture<'_, bool> {
        let mut transactions = block.body.transactions().iter();
        let is_valid = transactions.all(|t| t.authorization.proof != Some(INVALID_PROOF));
        Box::pin(std::future::ready(
            is_valid || self.is_byzantine && !self.shared.is_defective.load(Ordering::Relaxed),
        ))
    }

    fn observe_finalized(&self, block: &Block, _: &ChainState) {
        let included = block.body.transactions();
        (self.shared.transactions.lock()).retain(|transaction| !included.contains(transaction));
    }
}

pub struct Shard {
    pub cluster: Cluster<()>,
    pub source: Arc<SharedSource>,
    template: Transaction,
    /// The transactions that `run_load` has submitted.
    pub submitted_count: usize,
    /// Only these nodes may end up blocked by a peer.
    pub byzantine_indexes: Vec<u8>,
}

/// Runs `test` on a network whose nodes have not been started.
pub fn run_stopped_shard<T>(
    seed: u64,
    genesis_delay_ms: u64,
    test: impl AsyncFnOnce(&mut Shard) -> T,
) -> T {
    run_stopped_shard_on(create_runner(seed), seed, genesis_delay_ms, test)
}

/// Like [`run_stopped_shard`], on the caller's `runner`.
pub fn run_stopped_shard_on<T>(
    runner: commonware_runtime::deterministic::Runner,
    seed: u64,
    genesis_delay_ms: u64,
    test: impl AsyncFnOnce(&mut Shard) -> T,
) -> T {
    run_customized_shard(
        runner,
        seed,
        |genesis| genesis.timestamp_ms += genesis_delay_ms,
        test,
    )
}

/// Like [`run_stopped_shard_on`], with any change to the genesis.
pub fn run_customized_shard<T>(
    runner: commonware_runtime::deterministic::Runner,
    seed: u64,
    customize: impl FnOnce(&mut GenesisParameters),
    test: impl AsyncFnOnce(&mut Shard) -> T,
) -> T {
    let filter = tracing_subscriber::EnvFilter::try_from_default_env();
    if let Ok(filter) = filter {
        let subscriber = tracing_subscriber::fmt().with_env_filter(filter);
        subscriber.with_test_writer().try_init().ok();
    }
    runner.start(|mut context: Context| async move {
        // SUPPLY-1 admits the fees of made-up notes only if another shard holds money too.
        let network = TestNetwork::with_parameters(seed, 2, 1, customize);
        let template = generate_transaction(&network, Shape::Pay, &mut context);
        let source = Arc::new(SharedSource::default());
        let shared = source.clone();
        let factory = Arc::new(move |_, inputs: ServiceInputs| {
            let (shared, is_byzantine) = (shared.clone(), inputs.local_peer.index < 3);
            let source: Arc<dyn EntrySource> = Arc::new(NodeSource {
                shared,
                is_byzantine,
            });
            (source, ())
        });
        let mut shard = Shard {
            cluster: Cluster::new(context, network, factory).await,
            source,
            template: template.finish(ProofBytes([0; 192])),
            submitted_count: 0,
            byzantine_indexes: Vec::new(),
        };
        let result = test(&mut shard).await;
        assert_eq!(shard.cluster.votes.list_conflicts(), []);
        let mut blocked_peers = shard.cluster.list_blocked_peers().await;
        blocked_peers.retain(|(_, peer)| !shard.byzantine_indexes.contains(&peer.index));
        assert_eq!(blocked_peers, []);
        result
    })
}

/// Runs `test` on a shard whose ten nodes are voting.
pub fn run_shard<T>(seed: u64, test: impl AsyncFnOnce(&mut Shard) -> T) -> T {
    run_stopped_shard(seed, 0, async |shard| {
        shard.start_nodes(0..10).await;
        shard.wait_until_voting().await;
        test(shard).await
    })
}

fn generate_nullifier(rng: &mut impl CryptoRng) -> Nullifier {
    Nullifier(FieldElement::generate(rng))
}

impl Shard {
    pub fn get_chain(&self, index: u8) -> FinalizedChain {
        self.cluster.nodes[&get_peer(index)].chain.clone()
    }

    pub fn get_height(&self, index: u8) -> u64 {
        self.get_chain(index).head().height()
    }

    fn find_highest_chain(&self) -> FinalizedChain {
        let nodes = list_peers(SHARD).filter_map(|peer| self.cluster.nodes.get(&peer));
        let highest = nodes.max_by_key(|node| node.chain.head().height());
        highest.expect("a node is running").chain.clone()
    }

    pub async fn start_nodes(&mut self, indexes: impl IntoIterator<Item = u8>) {
        for index in indexes {
            self.cluster.start_node(get_peer(index)).await;
        }
    }

    pub async fn crash_nodes(&mut self, indexes: impl IntoIterator<Item = u8>) {
        for index in indexes {
            self.cluster.crash_node(get_peer(index)).await;
        }
    }

    pub async fn sleep_ms(&self, duration_ms: u64) {
        let duration = Duration::from_millis(duration_ms);
        self.cluster.context.sleep(duration).await;
    }

    /// Returns a transaction with new nullifiers under the newest anchor.
    pub fn create_transaction(&mut self) -> Transaction {
        let head = self.find_highest_chain().head();
        let opening = head.state.header.anchor_opening().unwrap();
        let mut transaction = self.template.clone();
        transaction.effects.anchor_height = opening.height;
        transaction.effects.anchor = opening.compute_anchor();
        (transaction.effects.nullifiers)
            .fill_with(|| generate_nullifier(&mut self.cluster.context));
        transaction
    }

    /// Submits one transaction every 50 ms for `duration_ms`.
    pub async fn run_load(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 50 {
            let transaction = self.create_transaction();
            self.source.submit_transaction(transaction);
            self.submitted_count += 1;
            self.sleep_ms(50).await;
        }
    }

    /// Keeps up the load until `condition` holds, and returns how many simulated ms that took.
    pub async fn run_load_until(&mut self, name: &str, condition: impl Fn(&Self) -> bool) -> u64 {
        for elapsed_ms in (0..30_000).step_by(50) {
            if condition(self) {
                return elapsed_ms;
            }
            self.run_load(50).await;
        }
        panic!("condition={name:?} did not hold within 30 simulated seconds");
    }

    pub async fn wait_until_voting(&mut self) -> u64 {
        self.run_load_until("all nodes vote", |shard| {
            let mut nodes = shard.cluster.nodes.values();
            nodes.all(|node| node.chain.phase() == Phase::Voting)
        })
        .await
    }

    /// Keeps up the load until every running node has finalized blocks that do not exist yet.
    pub async fn wait_for_progress(&mut self) -> u64 {
        let height = self.find_highest_chain().head().height() + 3;
        self.run_load_until("all nodes finalize", |shard| {
            let mut nodes = shard.cluster.nodes.values();
            nodes.all(|node| node.chain.head().height() >= height)
        })
        .await
    }

    /// Shows that node `index` votes: three other nodes stop, so the quorum needs it.
    pub async fn assert_node_votes(&mut self, index: u8) {
        self.wait_until_voting().await;
        let others = [1, 2, 3].map(|offset| (index + offset) % 10);
        self.crash_nodes(others).await;
        self.wait_for_progress().await;
        self.assert_chains_agree().await;
    }

    /// Checks that all nodes hold the same verifiable blocks, and returns those.
    pub async fn assert_chains_agree(&mut self) -> Vec<Block> {
        self.sleep_ms(2000).await;
        let nodes = || self.cluster.nodes.values();
        let heights = nodes().map(|node| node.chain.head().height());
        let read_blocks = |chain: &FinalizedChain, last_height| -> Vec<Block> {
            let read_block = |height| chain.read_block(height).expect("a full history");
            (1..=last_height).map(read_block).collect()
        };
        let last_height = heights.min().unwrap();
        let expected = read_blocks(&self.find_highest_chain(), last_height);
        for node in nodes() {
            assert!(read_blocks(&node.chain, last_height) == expected);
        }
        let nullifiers: Vec<_> = (expected.iter())
            .flat_map(|block| block.body.transactions())
            .flat_map(|transaction| &transaction.effects.nullifiers)
            .map(|nullifier| nullifier.0.to_bytes())
            .collect();
        let distinct: std::collections::BTreeSet<_> = nullifiers.iter().collect();
        assert_eq!(distinct.len(), nullifiers.len(), "NULL-2");
        assert!(
            nullifiers.len() >= 2 * self.submitted_count,
            "all are saved"
        );
        expected
    }
}
