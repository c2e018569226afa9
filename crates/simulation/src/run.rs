//! One seed: starts the network, drives payments and faults, and checks the history.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    time::Duration,
};

use commonware_runtime::{Clock, Runner, Spawner, Supervisor, deterministic::Context};
use commonware_utils::SystemTimeExt;
use futures::future::join_all;
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha20Rng;
use shardnote_api::{NodeHandler, SubmitErrorCode, SubmitOrigin};
use shardnote_checker::{CheckedSegment, Checker, Origin, Outcome, Property};
use shardnote_gateway::DEFAULT_FORWARD_NODE_COUNT;
use shardnote_history::SEGMENT_LIMIT;
use shardnote_load::workload::{
    Members, SyntheticTraffic, Traffic, TransactionFactory, Workload, WorkloadOptions,
};
use shardnote_node::{
    NodeHandle, start_services,
    testing::{Cluster, create_runner, list_peers},
};
use shardnote_protocol::{
    chain::ChainId,
    digest::Digest,
    genesis::{COMMITTEE_SIZE, Genesis, NetworkKind},
    testing::TestNetwork,
    transaction::{Transaction, TransactionId},
};

use super::{
    SeedResult, Setup, SimulationOptions,
    adversary::{Adversary, Strategy},
    health::HealthLog,
    network::{Network, collect_peers},
    nodes::Nodes,
    replicas::check_replicas,
    scenario::Scenario,
    votes::VoteMonitor,
};

const TICK: Duration = Duration::from_millis(10);
/// Every second group of this many seeds also draws rollbacks, which make the other faults rarer.
/// Every second pair of groups also draws slow seats and recoveries, and every second 4 groups
/// configurations.
const SEED_GROUP_SIZE: u64 = 12;
/// These faults have random streams of their own, so they do not change the other faults of a seed.
const SLOW_SEAT_STREAM: u64 = 1;
const RECOVERY_STREAM: u64 = 2;
const GROWTH_STREAM: u64 = 3;
const SHARD_COUNT: u8 = 2;
const TRANSFERS_PER_SECOND: f64 = 3.0;
const PROBES_PER_SECOND: f64 = 0.3;
const PROVING_DELAY_MS: u64 = 300;
/// How long funding may take, and how long the network may take to settle after the last fault.
const PHASE_TIMEOUT_MS: u64 = 30_000;
const REPLY_TIMEOUT: Duration = Duration::from_millis(250);

type Reply = (TransactionId, Result<(), SubmitErrorCode>);

struct Run {
    context: Context,
    genesis: Arc<Genesis>,
    rng: ChaCha20Rng,
    nodes: Nodes,
    workload: Workload,
    factory: TransactionFactory,
    health: HealthLog,
    replies: (mpsc::Sender<Reply>, mpsc::Receiver<Reply>),
    /// The digests of each chain's observed blocks, from height 1.
    digests: BTreeMap<ChainId, Vec<Digest>>,
    vote_count: u64,
}

/// Simulates one seed. A failure of a node panics.
pub fn run_seed(setup: &Setup, seed: u64, options: &SimulationOptions) -> SeedResult {
    let traffic_ms = options.seconds * 1000;
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    let members = Members::new(rng.random(), SHARD_COUNT.into());
    let zone_count = 1 + u8::from(rng.random_ratio(1, 4));
    let keys = TestNetwork::with_parameters(seed, SHARD_COUNT, zone_count, |parameters| {
        parameters.kind = NetworkKind::Benchmark;
        parameters.circuits = setup.circuits.clone();
        members.add_funders(parameters);
    });
    let genesis = &keys.genesis;
    let scenario = if options.stalling_leaders {
        Scenario::with_hostile_leaders(genesis, Strategy::Stalling, || 0)
    } else if options.censoring_leaders {
        let get_first_index = || rng.random_range(0..COMMITTEE_SIZE);
        Scenario::with_hostile_leaders(genesis, Strategy::Censoring, get_first_index)
    } else if options.slow_seats {
        Scenario::with_slow_seats(genesis, traffic_ms, &mut rng)
    } else {
        let has_rollbacks = seed / SEED_GROUP_SIZE % 2 == 1;
        let mut scenario = Scenario::generate(genesis, traffic_ms, has_rollbacks, &mut rng);
        if seed / (2 * SEED_GROUP_SIZE) % 2 == 1 {
            scenario.add_slow_seats(&mut create_stream(seed, SLOW_SEAT_STREAM));
            scenario.allows_recoveries = true;
        }
        scenario.has_growth = seed / (4 * SEED_GROUP_SIZE) % 2 == 1;
        scenario
    };
    tracing::debug!(byzantine_nodes = ?scenario.byzantine_nodes, zone_count, "drew the scenario");
    create_runner(seed).start(|context| async move {
        let nodes = start_nodes(&context, keys, &scenario, &mut rng).await;
        let genesis = nodes.cluster.network.genesis.clone();
        let mut run = Run {
            workload: create_workload(&genesis, &members, &scenario, seed, traffic_ms),
            factory: TransactionFactory::new(genesis.clone(), members, setup.simulator.clone()),
            health: HealthLog::default(),
            replies: mpsc::channel(),
            digests: genesis.list_chains().map(|chain| (chain, vec![])).collect(),
            vote_count: 0,
            context,
            genesis,
            rng,
            nodes,
        };
        (run.advance_until("funding", |run| run.workload.is_funded())).await;
        if scenario.allows_recoveries {
            let rng = create_stream(seed, RECOVERY_STREAM);
            run.nodes.plan_recoveries(rng, run.time_ms(), traffic_ms);
        }
        if scenario.has_growth {
            let rng = create_stream(seed, GROWTH_STREAM);
            run.nodes.plan_growth(rng, run.time_ms(), traffic_ms);
        }
        run.apply_faults(&scenario, traffic_ms).await;
        let is_settled = |run: &Run| run.workload.is_drained() && run.health.is_recovered();
        run.advance_until("settlement", is_settled).await;
        (run.advance_until("growth", |run| run.nodes.is_growth_complete())).await;
        run.check_stored_data().await;
        run.finish()
    })
}

fn create_stream(seed: u64, stream: u64) -> ChaCha20Rng {
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    rng.set_stream(stream);
    rng
}

async fn start_nodes(
    context: &Context,
    keys: TestNetwork,
    scenario: &Scenario,
    rng: &mut ChaCha20Rng,
) -> Nodes {
    let network = Network::new(
        context.child("clock"),
        &keys.genesis,
        ChaCha20Rng::from_rng(rng),
    );
    let delivery = network.clone().deliver_packets();
    context.child("packets").spawn(|_| delivery);
    let monitor = Arc::new(VoteMonitor::default());
    let adversary = Adversary::new(
        context.child("adversary"),
        &keys,
        network.clone(),
        monitor.clone(),
        &scenario.byzantine_nodes,
        ChaCha20Rng::from_rng(rng),
    );
    let peers = collect_peers(keys.genesis.list_chains());
    let factory = Arc::new(|context, inputs| {
        let (source, handle) = start_services(context, inputs).expect("the keys are valid");
        (source, Arc::new(handle))
    });
    let cluster = Cluster::new(context.child("cluster"), keys, factory).await;
    let rng = ChaCha20Rng::from_rng(rng);
    let mut nodes = Nodes::new(cluster, network, Arc::new(adversary), monitor, rng);
    nodes.isolates_configurations = scenario.has_growth;
    for peer in peers {
        nodes.start_node(peer).await;
    }
    nodes
}

fn create_workload(
    genesis: &Arc<Genesis>,
    members: &Members,
    scenario: &Scenario,
    seed: u64,
    traffic_ms: u64,
) -> Workload {
    let mut checker = Checker::new(genesis.clone(), Origin::genesis(), genesis.list_shards());
    for peer in scenario.byzantine_nodes.keys() {
        checker.exempt_byzantine_node(peer.chain, peer.index);
    }
    let traffic = SyntheticTraffic {
        probes_per_second: PROBES_PER_SECOND,
        ..SyntheticTraffic::new(TRANSFERS_PER_SECOND, traffic_ms)
    };
    let options = WorkloadOptions {
        members: members.clone(),
        seed,
        proving_delays_ms: [PROVING_DELAY_MS; 3],
        circuit_check_period: 16,
        external_payments: Vec::new(),
    };
    Workload::new(checker, Traffic::Synthetic(traffic), options)
}

/// Submits to a primary node and its backups, and returns the most favorable answer.
async fn submit_transaction(
    context: &Context,
    handles: Vec<Arc<NodeHandle>>,
    transaction: Arc<Transaction>,
) -> Result<(), SubmitErrorCode> {
    let requests = handles.into_iter().enumerate().map(|(index, handle)| {
        let origin = SubmitOrigin {
            is_backup: index > 0,
            ..SubmitOrigin::from_operator(0)
        };
        let transactions = vec![(*transaction).clone()];
        let request = async move { handle.submit_transactions(origin, transactions).await };
        context.timeout(REPLY_TIMEOUT, request)
    });
    let answers = join_all(requests).await.into_iter().map(|answer| {
        answer.map_or(Err(SubmitErrorCode::Unavailable), |mut results| {
            results.remove(0).map_err(|error| error.code)
        })
    });
    // `Ok` sorts first, then the retryable codes.
    answers.min().unwrap_or(Err(SubmitErrorCode::Unavailable))
}

impl Run {
    fn time_ms(&self) -> u64 {
        self.context.current().epoch_millis() - self.genesis.timestamp_ms
    }

    async fn advance_until(&mut self, phase: &str, condition: impl Fn(&Self) -> bool) {
        let deadline_ms = self.time_ms() + PHASE_TIMEOUT_MS;
        while !condition(self) {
            if self.time_ms() > deadline_ms {
                let detail =
                    format!("liveness: phase={phase} exceeded timeout_ms={PHASE_TIMEOUT_MS}");
                return self.health.violations.push(detail);
            }
            self.advance_tick().await;
        }
    }

    async fn apply_faults(&mut self, scenario: &Scenario, traffic_ms: u64) {
        let start_ms = self.time_ms();
        self.nodes.create_backups();
        self.workload.start_traffic(start_ms);
        let mut events: Vec<_> = (scenario.faults.iter().enumerate())
            .flat_map(|(index, fault)| {
                [(fault.start_ms, false, index), (fault.end_ms, true, index)]
            })
            .collect();
        events.sort_unstable();
        for (offset_ms, is_end, index) in events {
            while self.time_ms() < start_ms + offset_ms {
                self.advance_tick().await;
            }
            let (fault, now_ms) = (&scenario.faults[index], self.time_ms());
            tracing::debug!(now_ms, is_end, chain = %fault.chain, kind = ?fault.kind, indexes = ?Vec::from_iter(fault.nodes.iter().map(|peer| peer.index)), "fault");
            match is_end {
                false => self.nodes.begin_fault(index, fault).await,
                true => self.nodes.end_fault(index, fault).await,
            }
            self.advance_tick().await;
        }
        while self.time_ms() < start_ms + traffic_ms {
            self.advance_tick().await;
        }
        for step_count in (0..self.nodes.count_procedure_steps()).rev() {
            let has_advanced = |run: &Self| run.nodes.count_procedure_steps() <= step_count;
            self.advance_until("maintenance", has_advanced).await;
            if !has_advanced(self) {
                return;
            }
        }
    }

    /// Lets every node scrub its history, as it would within 300 epochs, and repair what it finds.
    async fn check_stored_data(&mut self) {
        let tips = Vec::from_iter(
            self.digests
                .iter()
                .map(|(chain, log)| (*chain, log.len() as u64)),
        );
        for node in self.nodes.cluster.nodes.values() {
            let history = node.chain.history();
            history.scrub_heights(1..history.head_height() + 1);
        }
        let is_replicated = |run: &Self| {
            tips.iter().all(|&(chain, height)| {
                run.nodes.list_correct_nodes(chain).all(|(_, node)| {
                    node.chain.head().height() >= height && node.chain.has_full_history()
                })
            })
        };
        self.advance_until("replication", is_replicated).await;
        let now_ms = self.time_ms();
        for &(chain, height) in &tips {
            self.observe_chain(chain, now_ms);
            check_replicas(
                &self.nodes,
                self.workload.checker_mut(),
                chain,
                height,
                now_ms,
            );
        }
    }

    async fn advance_tick(&mut self) {
        let now_ms = self.time_ms();
        self.nodes.restart_failed_nodes(now_ms).await;
        self.nodes.advance_procedures().await;
        self.nodes.advance_recovery(now_ms).await;
        self.nodes.advance_growth(now_ms).await;
        self.vote_count += (self.nodes.monitor).report_votes(self.workload.checker_mut());
        // An added chain has no members, and no faults of its own. The checker compares only its votes.
        for chain in self.genesis.list_chains_at(0) {
            self.observe_chain(chain, now_ms);
            let tip_height = self.digests[&chain].len() as u64;
            (self.health).observe_committee(&self.nodes, chain, tip_height, now_ms);
        }
        self.nodes.rebooted_nodes.clear();
        self.health.probe_nodes(&self.nodes, now_ms);
        for (id, reply) in self.replies.1.try_iter() {
            self.workload.record_reply(now_ms, id, reply);
        }
        for order in self.workload.plan_orders(now_ms) {
            (self.workload).add_transaction(self.factory.build_transaction(order));
        }
        for (id, transaction) in self.workload.take_due_transactions(now_ms) {
            self.spawn_submission(id, transaction);
        }
        self.context.sleep(TICK).await;
    }

    /// Passes new blocks to the checker, and compares the head of every correct node with them.
    fn observe_chain(&mut self, chain: ChainId, now_ms: u64) {
        let digests = self.digests.get_mut(&chain).expect("the chain exists");
        for (peer, node) in self.nodes.list_correct_nodes(chain) {
            let head = node.chain.head();
            while (digests.len() as u64) < head.height()
                && let Some(segment) = node
                    .chain
                    .history()
                    .read_segment(digests.len() as u64 + 1, SEGMENT_LIMIT)
            {
                digests.extend(
                    segment
                        .blocks
                        .iter()
                        .map(|block| block.header.compute_digest()),
                );
                let header = &segment.blocks[0].header;
                tracing::debug!(now_ms, %chain, header.height, header.context.view, "finalized");
                let committees = self.nodes.keys.create_tracker();
                let segment = CheckedSegment::from_blocks(&committees, segment);
                self.workload.observe_segment(now_ms, segment);
            }
            let index = (head.height() as usize).checked_sub(1);
            if index
                .and_then(|index| digests.get(index))
                .is_some_and(|d| *d != head.digest)
            {
                let height = head.height();
                let detail = format!("node={peer} has finalized another block at height={height}");
                (self.workload.checker_mut()).record_violation(Property::Durability, detail);
            }
        }
    }

    /// Like a gateway, the client passes over nodes that it cannot reach or that are not ready.
    fn spawn_submission(&mut self, id: TransactionId, transaction: Arc<Transaction>) {
        let mut peers: Vec<_> = list_peers(ChainId::Shard(transaction.effects.shard)).collect();
        peers.shuffle(&mut self.rng);
        peers.sort_by_key(|peer| self.nodes.is_victim(*peer));
        let handles = (peers
            .iter()
            .filter_map(|peer| self.nodes.cluster.nodes.get(peer)))
        .filter(|node| node.chain.is_caught_up())
        .take(DEFAULT_FORWARD_NODE_COUNT)
        .map(|node| node.services.clone())
        .collect();
        let replies = self.replies.0.clone();
        self.context
            .child("client")
            .spawn(move |context| async move {
                let reply = submit_transaction(&context, handles, transaction).await;
                // The run may have ended.
                let _ = replies.send((id, reply));
            });
    }

    fn finish(self) -> SeedResult {
        let now_ms = self.time_ms();
        let mut history = self.workload.finish(now_ms);
        let alarm_count = (self.health.reports.iter())
            .filter(|report| !report.is_healthy)
            .count();
        (self.health.reports.into_iter()).for_each(|report| history.add_health_report(report));
        let mut violations = history.list_violations(&self.health.intervals);
        violations.extend(self.health.violations);
        let is_correct = |peer| !self.nodes.adversary.controls_node(peer);
        let mut accusations = self.nodes.network.list_accusations();
        accusations.retain(|&(accuser, accused)| {
            is_correct(accuser)
                && is_correct(accused)
                && !self.nodes.monitor.has_contradicted_forgotten_vote(accused)
        });
        violations.extend(accusations.first().map(|(accuser, accused)| {
            let pair_count = accusations.len();
            format!("accusation: correct node={accuser} blocked correct node={accused}; pair_count={pair_count}")
        }));
        tracing::debug!(intervals = ?self.health.intervals, "the unhealthy intervals");
        let count_transfers = |outcome| {
            let transfers = history.transfers.iter();
            transfers.filter(|record| record.outcome == outcome).count() as u64
        };
        let promised: Vec<_> = (history.transfers.iter())
            .filter(|record| record.outcome == Outcome::Settled)
            .filter(|record| history.is_settlement_promised(&self.health.intervals, record))
            .collect();
        let promised_cross_shard = promised.iter().filter(|r| r.source != r.destination);
        let mut counts = BTreeMap::from([
            (
                "deadline_checked_transfers".to_owned(),
                promised.len() as u64,
            ),
            (
                "deadline_checked_cross_shard_transfers".to_owned(),
                promised_cross_shard.count() as u64,
            ),
            ("simulated_ms".to_owned(), now_ms),
            (
                "blocks".to_owned(),
                self.digests.values().map(|log| log.len() as u64).sum(),
            ),
            ("failed_health_probes".to_owned(), alarm_count as u64),
            ("votes".to_owned(), self.vote_count),
            (
                "settled_transfers".to_owned(),
                count_transfers(Outcome::Settled),
            ),
            (
                "refunded_transfers".to_owned(),
                count_transfers(Outcome::Refunded),
            ),
            (
                "unsent_transfers".to_owned(),
                count_transfers(Outcome::Unsent),
            ),
        ]);
        counts.extend(self.nodes.fault_counts);
        let attack_counts = self.nodes.adversary.attack_counts().into_iter();
        counts.extend(attack_counts.map(|(name, count)| (name.to_owned(), count)));
        SeedResult {
            fingerprint: self.context.auditor().state(),
            counts,
            max_settlement_ms: (promised.iter().map(|record| record.settle_delay_ms).max())
                .unwrap_or(0),
            violations,
        }
    }
}
