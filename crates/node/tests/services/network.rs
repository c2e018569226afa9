//! A simulated network with the production services, and the transactions that tests submit.

use commonware_runtime::{Clock, Runner, Supervisor, deterministic::Context};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_api::{NodeHandler, SubmitErrorCode, SubmitOrigin};
use shardnote_node::{
    NodeHandle, PeerId, start_services,
    testing::{Cluster, create_runner, list_peers},
};
use shardnote_proof::testing::TestKeys;
use shardnote_protocol::{
    builder::{ClearLeg, TransactionPlan, build_clear_transfer},
    chain::{ChainId, ShardId, ZoneId},
    header::Header,
    keys::Diversifier,
    settlement::AnchorOpening,
    testing::TestNetwork,
    transaction::Transaction,
};
use std::{sync::Arc, time::Duration};

/// Rule START-1: a committee that starts as a whole nullifies this many views.
const START_VIEW_COUNT: u64 = 2;
pub const SHARD: ChainId = ChainId::Shard(ShardId(0));
pub const ZONE: ChainId = ChainId::Zone(ZoneId(0));
pub const ALL_CHAINS: [ChainId; 3] = [ChainId::Root, ZONE, SHARD];
pub const PRIMARY: SubmitOrigin = SubmitOrigin::from_operator(1);

pub struct Network {
    pub cluster: Cluster<NodeHandle>,
    pub context: Context,
}

pub fn load_keys() -> &'static TestKeys {
    TestKeys::load(env!("CARGO_TARGET_TMPDIR"))
}

/// Returns a network of one shard whose anchors expire after 8 s.
pub fn create_test_network() -> TestNetwork {
    TestNetwork::with_parameters(1, 1, 1, |parameters| {
        parameters.circuits = load_keys().circuits.clone();
        parameters.timing.anchor_window_ms = 8000;
    })
}

/// Starts all nodes of `chains` and runs `test` once they vote.
pub fn run_network(chains: &[ChainId], test: impl AsyncFnOnce(&mut Network)) {
    run_custom_network(create_test_network(), chains, test);
}

/// Like [`run_network`], with the standard anchor window.
pub fn run_standard_network(chains: &[ChainId], test: impl AsyncFnOnce(&mut Network)) {
    let network = TestNetwork::with_parameters(1, 1, 1, |parameters| {
        parameters.circuits = load_keys().circuits.clone()
    });
    run_custom_network(network, chains, test);
}

pub fn run_custom_network(
    network: TestNetwork,
    chains: &[ChainId],
    test: impl AsyncFnOnce(&mut Network),
) {
    create_runner(1).start(|context| async move {
        let factory = Arc::new(|context, inputs| start_services(context, inputs).unwrap());
        let cluster = Cluster::new(context.child("cluster"), network, factory).await;
        let mut network = Network { cluster, context };
        for peer in chains.iter().copied().flat_map(list_peers) {
            network.cluster.start_node(peer).await;
        }
        let is_ready = |network: &Network| {
            let mut nodes = network.cluster.nodes.values();
            nodes.all(|node| node.chain.is_caught_up() && node.chain.view().0 > START_VIEW_COUNT)
        };
        network.wait_until(5000, is_ready).await;
        // Rule ANCHOR-3: the first mint expires all earlier anchors.
        if ALL_CHAINS.iter().all(|chain| chains.contains(chain)) {
            let has_minted = |network: &Network| {
                let mut heads =
                    list_peers(SHARD).map(|peer| network.cluster.nodes[&peer].chain.head());
                heads.all(|head| head.state.header.extension.is_some())
            };
            network.wait_until(3000, has_minted).await;
        }
        test(&mut network).await;
        assert_eq!(network.cluster.votes.list_conflicts(), []);
    });
}

pub fn get_shard_peer(index: u8) -> PeerId {
    let chain = SHARD;
    PeerId { chain, index }
}

impl Network {
    pub async fn sleep(&self, duration_ms: u64) {
        self.context.sleep(Duration::from_millis(duration_ms)).await;
    }

    /// Returns the simulated milliseconds until `condition` held.
    pub async fn wait_until(&self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) -> u64 {
        for elapsed_ms in (0..=timeout_ms).step_by(5) {
            if condition(self) {
                return elapsed_ms;
            }
            self.sleep(5).await;
        }
        for (peer, node) in &self.cluster.nodes {
            let (phase, height, view) = (
                node.chain.phase(),
                node.chain.head().height(),
                node.chain.view().0,
            );
            let backoff = node.timing.timeouts().backoff;
            println!("node={peer} phase={phase:?} height={height} view={view} backoff={backoff:?}");
        }
        panic!("the condition did not hold within timeout_ms={timeout_ms}");
    }

    /// Returns the highest finalized header of `chain`.
    pub fn get_header(&self, chain: ChainId) -> Header {
        let nodes = list_peers(chain).filter_map(|peer| self.cluster.nodes.get(&peer));
        let head = (nodes.map(|node| node.chain.head())).max_by_key(|head| head.height());
        head.unwrap().state.header.clone()
    }

    /// Returns how often `transaction` is in the finalized chain of the shard's last node.
    pub fn count_saved(&self, transaction: &Transaction) -> usize {
        let chain = &self.cluster.nodes[&get_shard_peer(9)].chain;
        (1..=chain.head().height())
            .map(|height| chain.read_block(height).unwrap())
            .flat_map(|block| block.body.transactions().to_vec())
            .filter(|saved| saved.effects == transaction.effects)
            .count()
    }

    pub async fn wait_until_saved(&self, transactions: &[Transaction]) {
        let is_saved = |network: &Self| transactions.iter().all(|t| network.count_saved(t) == 1);
        self.wait_until(2000, is_saved).await;
    }

    /// Submits the shield with `nonce`, and returns the simulated ms until the shard has minted its batch.
    pub async fn settle_batch(&self, nonce: u64, timeout_ms: u64) -> u64 {
        let shield = [self.build_shield(nonce)];
        assert_eq!(
            self.submit_transactions(9, PRIMARY, &shield).await,
            [Ok(())]
        );
        self.wait_until(timeout_ms, |network| {
            network
                .get_header(SHARD)
                .shard_summary()
                .unwrap()
                .1
                .minted_seal
                .leaf_count
                > nonce
        })
        .await
    }

    pub async fn submit_transactions(
        &self,
        node_index: u8,
        origin: SubmitOrigin,
        transactions: &[Transaction],
    ) -> Vec<Result<(), SubmitErrorCode>> {
        let handle = &self.cluster.nodes[&get_shard_peer(node_index)].services;
        let results = handle
            .submit_transactions(origin, transactions.to_vec())
            .await;
        (results
            .into_iter()
            .map(|result| result.map_err(|error| error.code)))
        .collect()
    }

    /// Returns the sum of the metric `name` over all nodes.
    pub fn sum_metric(&self, name: &str) -> u64 {
        // Encoding updates the gauges of one node, and returns the metrics of the whole runtime.
        let nodes = self.cluster.nodes.values();
        let text = nodes.fold(String::new(), |_, node| node.services.encode_metrics());
        let samples = text
            .lines()
            .filter(|line| line.contains(&format!("_{name}{{")));
        (samples.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap())).sum()
    }

    /// Returns the newest anchor that every running node of the shard has finalized.
    pub fn anchor(&self) -> AnchorOpening {
        let nodes = list_peers(SHARD).filter_map(|peer| self.cluster.nodes.get(&peer));
        let head = (nodes.map(|node| node.chain.head())).min_by_key(|head| head.height());
        head.unwrap().state.header.anchor_opening().unwrap()
    }

    /// Returns a clear transfer from the treasury.
    pub fn build_transfer(&self, anchor: &AnchorOpening, nonce: u64, amount: u64) -> Transaction {
        let network = &self.cluster.network;
        let key = network.derive_treasury_key(ShardId(0)).derive_clear_key();
        let payee = network.derive_member_key(0).derive_clear_key().public_key();
        build_clear_transfer(&network.genesis, anchor, &key, nonce, payee, amount).unwrap()
    }

    /// Returns a shield by the treasury, with a real proof.
    pub fn build_shield(&self, nonce: u64) -> Transaction {
        let network = &self.cluster.network;
        let key = network.derive_treasury_key(ShardId(0));
        let rng = &mut ChaCha20Rng::seed_from_u64(nonce);
        let plan = TransactionPlan {
            anchor_opening: self.anchor(),
            payment_id: Default::default(),
            inputs: Vec::new(),
            outputs: Vec::new(),
            change_address: key
                .viewing_key()
                .derive_address(ShardId(0), Diversifier([0; 16])),
            change_tag: None,
            clear_leg: Some(ClearLeg::Shield {
                nonce,
                debit_amount: 100,
            }),
        };
        load_keys().prove(plan.build(&network.genesis, &key, rng).unwrap(), rng)
    }
}
