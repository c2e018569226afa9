//! Admission under overload, on production nodes in simulated time, with simulated proofs.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc, LazyLock, OnceLock,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    time::Duration,
};

use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Spawner, Supervisor};
use commonware_utils::SystemTimeExt;
use futures::future::BoxFuture;
use prost::Message;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_api::{
    ApiError, GatewayClient, NodeHandler, ResponseStream, SubmitErrorCode, SubmitOrigin, Transport,
    proto::Payload,
};
use shardnote_ledger::{BlockBuilder, ChainState};
use shardnote_load::simulator::Simulator;
use shardnote_node::{
    Backlog, EntrySource, FinalizedChain, NodeHandle, NodeInputs, Parent, PeerId, ServiceInputs,
    start_services,
    testing::{
        Cluster, DEFAULT_LINK, NodeContext, Pauses, cap_connections, create_runner, list_peers,
    },
};
use shardnote_proof::ProvingKey;
use shardnote_protocol::{
    amount::Amount,
    block::{Block, Body},
    chain::{ChainId, ShardId, ZoneId},
    compact::NetworkStatus,
    field::FieldElement,
    genesis::CircuitKeys,
    header::Header,
    note::Nullifier,
    settlement::AcceptMask,
    testing::{TestNetwork, generate_output},
    transaction::{Authorization, Effects, Shape, Transaction},
};
use tokio::sync::Notify;

const SHARD: ShardId = ShardId(0);
const OTHER_SHARD: ShardId = ShardId(1);
const ZONE: ChainId = ChainId::Zone(ZoneId(0));
const TICK_MS: u64 = 50;
const THROTTLED_BLOCK_SIZE: usize = 32 << 10;

static SETUP: LazyLock<(Simulator, [CircuitKeys; 3])> = LazyLock::new(|| {
    let (simulator, keys) = Simulator::generate(&mut ChaCha20Rng::seed_from_u64(1));
    (simulator, keys.each_ref().map(ProvingKey::to_circuit_keys))
});

/// Gives a chain a capacity, because computing takes no simulated time.
struct ThrottledSource {
    source: Arc<dyn EntrySource>,
    clock: NodeContext,
    outputs_per_second: u64,
    /// Until when the finalized blocks use the capacity.
    busy_until_ms: AtomicU64,
}

impl ThrottledSource {
    fn get_busy_until_ms(&self, Block { header, body, .. }: &Block) -> u64 {
        let batches = match (header.zone_summary(), body) {
            (Some(summary), _) => summary.batches.clone(),
            (_, Body::Root(body)) => Vec::from_iter(body.decisions.iter().map(|entry| entry.batch)),
            _ => header.batch_header().into_iter().collect(),
        };
        let output_count: u32 = (batches.iter().map(|batch| batch.contents.output_count)).sum();
        header.context.timestamp_ms + u64::from(output_count) * 1000 / self.outputs_per_second
    }
}

impl EntrySource for ThrottledSource {
    fn change_signal(&self) -> &Notify {
        self.source.change_signal()
    }

    fn get_backlog(&self, parent: &Parent) -> Backlog {
        self.source.get_backlog(parent)
    }

    fn fill_block(&self, parent: &Parent, builder: &mut BlockBuilder<'_>) {
        let blocks = parent.unfinalized_blocks.iter();
        let busy_until_ms = blocks
            .map(|block| self.get_busy_until_ms(block))
            .fold(self.busy_until_ms.load(Ordering::Relaxed), u64::max);
        if self.clock.current().epoch_millis() >= busy_until_ms {
            builder.limit_entries_size(THROTTLED_BLOCK_SIZE);
            builder.limit_attached_size(THROTTLED_BLOCK_SIZE);
            self.source.fill_block(parent, builder);
        }
    }

    fn verify_block(&self, block: Arc<Block>) -> BoxFuture<'_, bool> {
        self.source.verify_block(block)
    }

    fn observe_finalized(&self, block: &Block, state: &ChainState) {
        self.busy_until_ms
            .fetch_max(self.get_busy_until_ms(block), Ordering::Relaxed);
        self.source.observe_finalized(block, state);
    }
}

/// A gateway that serves only the newest block of a root node.
#[derive(Default)]
struct StatusGateway(OnceLock<FinalizedChain>);

impl Transport for StatusGateway {
    fn call(
        &self,
        method: &'static str,
        _: Bytes,
        _: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        let read_status = |root: &FinalizedChain| {
            let height = root.head().height();
            NetworkStatus::from_body(
                root.read_header_proof(height)?,
                &root.read_block(height)?.body,
            )
        };
        let root = self
            .0
            .get()
            .filter(|_| method.ends_with("/GetNetworkStatus"));
        let detail = format!("the test gateway has no answer to method={method}");
        let response = (root.and_then(read_status))
            .map(|status| Payload::from_value(&status).encode_to_vec().into());
        Box::pin(std::future::ready(
            response.ok_or(ApiError::NotFound { detail }),
        ))
    }

    fn open_stream(
        &self,
        method: &'static str,
        _: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        panic!("a node opens no stream, but called method={method}")
    }
}

/// One submission. The delays are from the submission to the timestamp of a block.
#[derive(Debug)]
struct Record {
    tick_index: u64,
    shard: ShardId,
    shape: Shape,
    /// `None` if it was refused as overloaded.
    save_delay_ms: Option<u64>,
    /// `None` if it was refused or has not been minted.
    mint_delay_ms: Option<u64>,
    /// `None` if it was refused or has not been decided.
    accept_mask: Option<AcceptMask>,
}

/// When a transaction was saved, when its shard minted it, and the mask of its batch.
type BlockTimes = (u64, Option<u64>, Option<AcceptMask>);

/// The network of a run, and its faults.
#[derive(Default)]
struct Conditions {
    shard_count: u8,
    zone_count: u8,
    /// A chain, and the outputs that it takes per second.
    throttle: Option<(ChainId, u64)>,
    connection_bytes_per_second: Option<u32>,
    /// These nodes have no links during `cut_off_ticks`, and get no submissions.
    cut_off_peers: Vec<PeerId>,
    cut_off_ticks: Range<u64>,
    /// From the start of `cut_off_ticks`, these nodes are paused for 100 of every 200 ms.
    slow_peers: Vec<PeerId>,
    /// How many blocks before its node's newest each transaction is anchored. `None` is the first anchor.
    anchor_depth: Option<u64>,
    anchor_window_ms: Option<u64>,
    /// Whether the nodes reach a [`StatusGateway`].
    has_gateway: bool,
    /// Added to the seed of the scheduler.
    seed_offset: u64,
}

/// Like [`run_traffic_under`], with two shards in two zones.
fn run_traffic(
    chains: &[ChainId],
    throttle: Option<(ChainId, u64)>,
    tick_count: u64,
    list_submissions: impl Fn(u64) -> Vec<(ShardId, Shape, usize)>,
) -> Vec<Record> {
    let conditions = Conditions {
        shard_count: 2,
        zone_count: 2,
        throttle,
        ..Conditions::default()
    };
    run_traffic_under(conditions, chains, tick_count, list_submissions)
}

/// Runs `chains`. In each of `tick_count` ticks it submits what `list_submissions` returns, to the
/// nodes in turn.
fn run_traffic_under(
    conditions: Conditions,
    chains: &[ChainId],
    tick_count: u64,
    list_submissions: impl Fn(u64) -> Vec<(ShardId, Shape, usize)>,
) -> Vec<Record> {
    let Conditions {
        shard_count,
        zone_count,
        throttle,
        ..
    } = conditions;
    let network = TestNetwork::with_parameters(1, shard_count, zone_count, |parameters| {
        parameters.circuits = SETUP.1.clone();
        // The transactions spend notes that do not exist, so fees would break rule SUPPLY-3.
        parameters.fee = Amount(0);
        if let Some(window_ms) = conditions.anchor_window_ms {
            parameters.timing.anchor_window_ms = window_ms;
        }
    });
    let start_node_services = move |context: NodeContext, inputs: ServiceInputs| {
        let throttle = throttle.filter(|(chain, _)| *chain == inputs.local_peer.chain);
        let clock = context.child("throttle");
        let (mut source, handle) = start_services(context, inputs).unwrap();
        if let Some((_, outputs_per_second)) = throttle {
            source = Arc::new(ThrottledSource {
                source,
                clock,
                outputs_per_second,
                busy_until_ms: AtomicU64::default(),
            });
        }
        (source, Arc::new(handle))
    };
    create_runner(1 + conditions.seed_offset).start(|context| async move {
        let factory = Arc::new(start_node_services);
        let mut cluster = Cluster::new(context.child("cluster"), network, factory).await;
        let gateway = Arc::new(StatusGateway::default());
        let client = GatewayClient::from_transport(gateway.clone(), cluster.network.genesis.id());
        for peer in chains.iter().copied().flat_map(list_peers) {
            let modify_inputs = |inputs: &mut NodeInputs| {
                inputs
                    .gateways
                    .extend(conditions.has_gateway.then(|| client.clone()));
                if let Some(rate) = conditions.connection_bytes_per_second {
                    cap_connections(context.child("cap"), &mut inputs.transport, rate);
                }
            };
            cluster.start_modified_node(peer, modify_inputs).await;
            if peer.chain == ChainId::Root {
                gateway.0.get_or_init(|| cluster.nodes[&peer].chain.clone());
            }
        }
        // Rule START-1 waits 2 s for the chains that do not run.
        context.sleep(Duration::from_secs(5)).await;
        let (sender, replies) = mpsc::channel();
        let rng = &mut ChaCha20Rng::seed_from_u64(2);
        for tick_index in 0..tick_count {
            let Conditions {
                cut_off_peers,
                cut_off_ticks,
                ..
            } = &conditions;
            let is_cut_off = cut_off_ticks.contains(&tick_index);
            if [cut_off_ticks.start, cut_off_ticks.end].contains(&tick_index) {
                for peer in cut_off_peers {
                    (cluster.set_all_links(*peer, (!is_cut_off).then_some(DEFAULT_LINK))).await;
                }
            }
            for peer in (conditions.slow_peers.iter()).filter(|_| tick_index == cut_off_ticks.start)
            {
                cluster.disks[peer].latency.set_pauses(Some(Pauses {
                    pause_ms: 100,
                    period_ms: 200,
                }));
            }
            let submissions = list_submissions(tick_index).into_iter().zip(tick_index..);
            for ((shard, shape, count), node_index) in submissions {
                let mut peers = (list_peers(ChainId::Shard(shard)).cycle())
                    .filter(|peer| !is_cut_off || !cut_off_peers.contains(peer));
                let peer = peers.nth(node_index as usize).unwrap();
                let handle = cluster.nodes[&peer].services.clone();
                let chain = &cluster.nodes[&peer].chain;
                let anchor = match conditions.anchor_depth {
                    Some(0) => chain.head().state.header.clone(),
                    Some(depth) => {
                        let min_height = read_first_anchor(&cluster, shard).height;
                        let height = chain.head().height().saturating_sub(depth).max(min_height);
                        chain.read_header_proof(height).unwrap().header
                    }
                    None => read_first_anchor(&cluster, shard),
                };
                let transactions: Vec<_> = (0..count)
                    .map(|_| generate_transaction(&cluster, &anchor, shape, rng))
                    .collect();
                let (sender, submitted_ms) = (sender.clone(), context.current().epoch_millis());
                context.child("client").spawn(move |_| async move {
                    let origin = SubmitOrigin::from_operator(1);
                    let results = (handle.submit_transactions(origin, transactions.clone())).await;
                    for (transaction, result) in transactions.into_iter().zip(results) {
                        sender
                            .send((tick_index, submitted_ms, transaction.effects, result))
                            .unwrap();
                    }
                });
            }
            context.sleep(Duration::from_millis(TICK_MS)).await;
        }
        context.sleep(Duration::from_secs(4)).await;

        let block_times = read_block_times(&cluster);
        let records = replies
            .try_iter()
            .map(|(tick_index, submitted_ms, effects, result)| {
                let times = block_times.get(&effects.nullifiers[0].0.to_bytes());
                let has_expired = match &result {
                    Ok(()) => times.is_none(),
                    Err(error) => error.code == SubmitErrorCode::Expired,
                };
                assert!(
                    !has_expired || tick_index < conditions.cut_off_ticks.end,
                    "a transaction has expired after the outage"
                );
                let expected = times.map(drop).ok_or(SubmitErrorCode::Overloaded);
                assert_eq!(result.map_err(|error| error.code), expected);
                Record {
                    tick_index,
                    shard: effects.shard,
                    shape: effects.shape().unwrap(),
                    save_delay_ms: times.map(|(saved_ms, ..)| saved_ms - submitted_ms),
                    mint_delay_ms: times
                        .and_then(|(_, minted_ms, _)| Some((*minted_ms)? - submitted_ms)),
                    accept_mask: times.and_then(|(.., accept_mask)| *accept_mask),
                }
            });
        records.collect()
    })
}

fn read_blocks(cluster: &Cluster<Arc<NodeHandle>>, chain: ChainId) -> Vec<Block> {
    let Some(node) = cluster.nodes.get(&PeerId { chain, index: 0 }) else {
        return Vec::new();
    };
    (1..=node.chain.head().height())
        .map(|height| node.chain.read_block(height).unwrap())
        .collect()
}

/// Returns, by first nullifier, when each transaction was saved and when its shard minted it.
fn read_block_times(cluster: &Cluster<Arc<NodeHandle>>) -> BTreeMap<[u8; 32], BlockTimes> {
    let seals = read_blocks(cluster, ChainId::Root);
    let mut times = BTreeMap::new();
    for shard in cluster.network.genesis.list_shards() {
        let blocks = read_blocks(cluster, ChainId::Shard(shard));
        for block in &blocks {
            let seal = seals.iter().find(|seal| {
                matches!(&seal.body, Body::Root(body) if body.shards[usize::from(shard.0)].height >= block.header.height)
            });
            let mint = seal.and_then(|seal| {
                blocks.iter().find(|mint| {
                    mint.header.shard_status().unwrap().minted_epoch >= seal.header.height
                })
            });
            let accept_mask = seal.and_then(|seal| {
                let (Body::Root(body), batch) = (&seal.body, block.header.batch_header()?) else {
                    return None;
                };
                let decision = body
                    .decisions
                    .iter()
                    .find(|decision| decision.batch == batch);
                Some(decision?.accept_mask)
            });
            let get_time_ms = |block: &Block| block.header.context.timestamp_ms;
            for transaction in block.body.transactions() {
                let key = transaction.effects.nullifiers[0].0.to_bytes();
                times.insert(
                    key,
                    (get_time_ms(block), mint.map(get_time_ms), accept_mask),
                );
            }
        }
    }
    times
}

fn read_first_anchor(cluster: &Cluster<Arc<NodeHandle>>, shard: ShardId) -> Header {
    let chain = &cluster.nodes[&PeerId {
        chain: ChainId::Shard(shard),
        index: 0,
    }]
        .chain;
    // Rule ANCHOR-3: the first mint expires all earlier anchors.
    let headers = (1..4).map_while(|height| Some(chain.read_header_proof(height)?.header));
    (headers.min_by_key(|header| header.extension.is_none())).unwrap()
}

fn generate_transaction(
    cluster: &Cluster<Arc<NodeHandle>>,
    header: &Header,
    shape: Shape,
    rng: &mut ChaCha20Rng,
) -> Transaction {
    let effects = Effects {
        shard: header.shard_summary().unwrap().0,
        anchor_height: header.height,
        anchor: header.anchor_opening().unwrap().compute_anchor(),
        outputs: (0..shape.output_count())
            .map(|_| generate_output(rng))
            .collect(),
        nullifiers: (0..shape.input_count())
            .map(|_| Nullifier(FieldElement::generate(rng)))
            .collect(),
        debit: None,
        credit: None,
    };
    let public_inputs = effects.compute_public_inputs(&cluster.network.genesis);
    let authorization = Authorization {
        proof: Some(SETUP.0.prove(shape, &public_inputs, rng)),
        signature: None,
    };
    Transaction {
        effects,
        authorization,
    }
}

/// Returns how many of the records with `shard` and `shape` were accepted and refused, and the
/// longest delay until one was saved.
fn summarize_records(records: &[Record], shard: ShardId, shape: Shape) -> (usize, usize, u64) {
    let records = (records.iter()).filter(|record| (record.shard, record.shape) == (shard, shape));
    let delays_ms: Vec<_> = (records.clone().filter_map(|record| record.save_delay_ms)).collect();
    let refused_count = records.count() - delays_ms.len();
    (
        delays_ms.len(),
        refused_count,
        delays_ms.into_iter().max().unwrap(),
    )
}

#[test]
fn payroll_is_refused_early_and_does_not_delay_retail() {
    let records = run_traffic(&[ChainId::Shard(SHARD)], None, 30, |tick_index| {
        let mut submissions = vec![(SHARD, Shape::Pay, 5)];
        if tick_index == 5 {
            submissions.extend([(SHARD, Shape::Payout, 256); 10]);
        }
        submissions
    });
    let retail = summarize_records(&records, SHARD, Shape::Pay);
    assert!(matches!(retail, (150, 0, ..=150)), "retail={retail:?}");
    let payouts = summarize_records(&records, SHARD, Shape::Payout);
    assert!(
        matches!(payouts, (300..=400, _, ..=1000)),
        "payouts={payouts:?}"
    );
}

#[test]
fn saturating_retail_starves_neither_payouts_nor_sweeps() {
    let chain = ChainId::Shard(SHARD);
    let records = run_traffic(&[chain], Some((chain, 1000)), 100, |tick_index| {
        let count = usize::from(tick_index % 5 == 0);
        vec![
            (SHARD, Shape::Pay, 40),
            (SHARD, Shape::Payout, count),
            (SHARD, Shape::Sweep, count),
        ]
    });
    let (_, refused_count, retail_delay_ms) = summarize_records(&records, SHARD, Shape::Pay);
    assert!(refused_count > 1000, "refused_count={refused_count}");
    for shape in [Shape::Payout, Shape::Sweep] {
        let (accepted_count, _, delay_ms) = summarize_records(&records, SHARD, shape);
        assert!(
            accepted_count == 20 && delay_ms <= retail_delay_ms + 500,
            "shape={shape}: accepted_count={accepted_count}, delay_ms={delay_ms}, retail_delay_ms={retail_delay_ms}"
        );
    }
}

#[test]
fn overloaded_zone_limits_only_its_own_shard_and_settles_in_three_epochs() {
    let zones = [0, 1].map(|index| ChainId::Zone(ZoneId(index)));
    let chains = [[SHARD, OTHER_SHARD].map(ChainId::Shard), zones].concat();
    let chains = [chains, vec![ChainId::Root]].concat();
    // The zone takes 150 to 200 transfers per second, and its shard is offered 300 for 10 s.
    let records = run_traffic(&chains, Some((zones[0], 400)), 200, |_| {
        vec![(SHARD, Shape::Pay, 15), (OTHER_SHARD, Shape::Pay, 5)]
    });
    let (accepted_count, refused_count, _) = summarize_records(&records, SHARD, Shape::Pay);
    assert!(
        accepted_count >= 1500 && refused_count >= 500,
        "accepted_count={accepted_count}, refused_count={refused_count}"
    );
    assert_eq!(summarize_records(&records, OTHER_SHARD, Shape::Pay).1, 0);
    for record in records
        .iter()
        .filter(|record| record.save_delay_ms.is_some())
    {
        assert!(matches!(record.mint_delay_ms, Some(..=2900)), "{record:?}");
    }
}

/// Returns the chains of a network with one zone.
fn list_chains(shard_count: u8) -> Vec<ChainId> {
    let shards = (0..shard_count).map(ShardId).map(ChainId::Shard);
    shards.chain([ZONE, ChainId::Root]).collect()
}

/// Returns how many of the submissions from `first_tick` on were refused, and how many of the others
/// were not minted in time. The mint's timestamp precedes its finalization.
fn count_refused_and_late(records: &[Record], first_tick: u64) -> (usize, usize) {
    let (accepted, refused): (Vec<_>, Vec<_>) = (records.iter())
        .filter(|record| record.tick_index >= first_tick)
        .partition(|record| record.save_delay_ms.is_some());
    let is_late = |record: &&&Record| !matches!(record.mint_delay_ms, Some(..=2900));
    (refused.len(), accepted.iter().filter(is_late).count())
}

/// A quarter of 1,250 transfers per second at 0.5 MB/s. The zone's blocks need 225 kB/s.
#[test]
fn a_zone_settles_more_than_one_connection_carries() {
    let conditions = Conditions {
        shard_count: 4,
        zone_count: 1,
        connection_bytes_per_second: Some(125_000),
        ..Conditions::default()
    };
    let records = run_traffic_under(conditions, &list_chains(4), 160, |_| {
        Vec::from_iter((0..4).map(|index| (ShardId(index), Shape::Pay, 4)))
    });
    assert_eq!(count_refused_and_late(&records, 0), (0, 0));
}

/// The zone is away for 12 s, and takes twice the shard's traffic.
#[test]
fn a_transfer_is_refused_or_settles_in_time_while_a_backlog_drains() {
    let conditions = Conditions {
        shard_count: 1,
        zone_count: 1,
        throttle: Some((ZONE, 400)),
        cut_off_peers: list_peers(ZONE).collect(),
        cut_off_ticks: 20..260,
        ..Conditions::default()
    };
    let records = run_traffic_under(conditions, &list_chains(1), 480, |_| {
        vec![(SHARD, Shape::Pay, 5)]
    });
    let [outage, drain, end] = [0, 300, 440].map(|tick| count_refused_and_late(&records, tick));
    assert_eq!((drain.1, end), (0, (0, 0)), "drain={drain:?}");
    let first_refusal = records.iter().find(|record| record.save_delay_ms.is_none());
    assert!(
        first_refusal.unwrap().tick_index >= 260,
        "outage={outage:?}"
    );
}

/// `parent` is away for 12 s, and takes 2.4 times the shard's traffic. Each transaction is anchored
/// `anchor_depth` blocks before the newest. All are saved at once, and 10 s after the return they are minted in time again.
fn assert_catch_up_refuses_no_same_shard_transfer(parent: ChainId, anchor_depth: u64) {
    let conditions = Conditions {
        shard_count: 1,
        zone_count: 1,
        throttle: Some((parent, 480)),
        cut_off_peers: list_peers(parent).collect(),
        cut_off_ticks: 60..300,
        anchor_depth: Some(anchor_depth),
        ..Conditions::default()
    };
    let records = run_traffic_under(conditions, &list_chains(1), 540, |_| {
        vec![(SHARD, Shape::Pay, 5)]
    });
    let is_delayed = |record: &&Record| !matches!(record.save_delay_ms, Some(..1000));
    let delayed_ticks = Vec::from_iter(records.iter().filter(is_delayed).map(|r| r.tick_index));
    assert_eq!(delayed_ticks, [0; 0]);
    assert_eq!(count_refused_and_late(&records, 500), (0, 0));
}

#[test]
fn the_backlog_of_a_zone_refuses_no_same_shard_transfer() {
    assert_catch_up_refuses_no_same_shard_transfer(ZONE, 0);
}

#[test]
fn the_backlog_of_the_root_refuses_no_same_shard_transfer() {
    assert_catch_up_refuses_no_same_shard_transfer(ChainId::Root, 0);
}

/// The first seal after a stall adds only 2 epochs of active time, so its shards' mints do not look late.
#[test]
fn the_backlog_of_the_root_refuses_no_anchor_from_just_after_its_return() {
    assert_catch_up_refuses_no_same_shard_transfer(ChainId::Root, 40);
}

/// The zone is away for 16 s, and one mint of all that time would expire every anchor.
fn assert_long_outage_expires_no_transfer(has_gateway: bool) {
    let conditions = Conditions {
        shard_count: 1,
        zone_count: 1,
        cut_off_peers: list_peers(ZONE).collect(),
        cut_off_ticks: 0..320,
        anchor_depth: Some(16),
        anchor_window_ms: Some(10_000),
        has_gateway,
        ..Conditions::default()
    };
    let records = run_traffic_under(conditions, &list_chains(1), 400, |_| {
        vec![(SHARD, Shape::Pay, 1)]
    });
    assert_eq!(count_refused_and_late(&records, 320).0, 0);
}

/// Rule RELAY-2.
#[test]
fn the_first_mint_after_a_long_outage_expires_no_transfer() {
    assert_long_outage_expires_no_transfer(true);
}

/// Known issue: the first mint moves the shard's ledger time by the whole outage (rule ANCHOR-3).
///
/// Trigger: A zone returns after more than `anchor_window`, in which its shards have reached no gateway with a new seal.
/// Effect: The transfers that are being proved or saved on those shards at that moment expire, and must be paid again.
/// Severity: Failure.
#[test]
#[should_panic(expected = "a transaction has expired after the outage")]
fn the_first_mint_after_a_long_outage_without_gateways_expires_no_transfer() {
    assert_long_outage_expires_no_transfer(false);
}

/// The zone is away for 19 s. From 3 s after its return, an idle shard gets transfers.
/// The root knows only old mints of the busy shard, whose bit therefore needs rule MASK-6.
#[test]
fn a_transfer_is_not_refunded_while_the_backlog_of_its_destination_drains() {
    let conditions = Conditions {
        shard_count: 2,
        zone_count: 1,
        throttle: Some((ZONE, 400)),
        cut_off_peers: list_peers(ZONE).collect(),
        cut_off_ticks: 0..380,
        ..Conditions::default()
    };
    let records = run_traffic_under(conditions, &list_chains(2), 450, |tick_index| {
        let other_count = usize::from(tick_index >= 440);
        vec![
            (SHARD, Shape::Pay, 5),
            (OTHER_SHARD, Shape::Pay, other_count),
        ]
    });
    let masks = (records.iter().filter(|record| record.shard == OTHER_SHARD))
        .filter_map(|record| record.accept_mask);
    let accepts_shard: Vec<_> = masks.map(|mask| mask.accepts(SHARD)).collect();
    assert_eq!(
        accepts_shard, [true; 10],
        "transfers to the busy shard are refunded or undecided"
    );
}

/// The load rises from `initial_count` transfers in each tick to three times the zone's capacity.
fn assert_jump_makes_no_transfer_late(initial_count: usize, seed_offset: u64) {
    let conditions = Conditions {
        shard_count: 1,
        zone_count: 1,
        throttle: Some((ZONE, 1000)),
        seed_offset,
        ..Conditions::default()
    };
    let records = run_traffic_under(conditions, &list_chains(1), 100, |tick_index| {
        let count = if tick_index < 60 { initial_count } else { 75 };
        vec![(SHARD, Shape::Pay, count)]
    });
    let (refused_count, late_count) = count_refused_and_late(&records, 0);
    let delay_ms = records
        .iter()
        .filter_map(|record| record.mint_delay_ms)
        .max();
    println!("seed_offset={seed_offset} refused_count={refused_count} delay_ms={delay_ms:?}");
    assert_eq!(late_count, 0, "accepted transfers are late");
}

/// From a fifth of the zone's capacity.
#[test]
fn a_transfer_is_refused_or_settles_in_time_after_a_jump_in_load() {
    (0..3).for_each(|seed_offset| assert_jump_makes_no_transfer_late(5, seed_offset));
}

/// From three fifths of the zone's capacity.
#[test]
fn a_transfer_is_refused_or_settles_in_time_after_a_jump_on_a_busy_zone() {
    assert_jump_makes_no_transfer_late(15, 0);
}

#[test]
fn every_transfer_settles_in_time_while_three_nodes_of_each_committee_are_cut_off() {
    let chains = list_chains(4);
    let conditions = Conditions {
        shard_count: 4,
        zone_count: 1,
        cut_off_peers: chains
            .iter()
            .flat_map(|chain| list_peers(*chain).skip(3).take(3))
            .collect(),
        cut_off_ticks: 20..u64::MAX,
        ..Conditions::default()
    };
    let records = run_traffic_under(conditions, &chains, 120, |_| {
        Vec::from_iter((0..4).map(|index| (ShardId(index), Shape::Pay, 4)))
    });
    assert_eq!(count_refused_and_late(&records, 20), (0, 0));
}

/// The shard has its peak of 320 transfers per second.
#[test]
fn a_lost_site_with_a_slow_node_in_each_committee_causes_no_refusal() {
    let chains = list_chains(1);
    let list_seats = |indexes: &[u8]| {
        let peers = chains.iter().flat_map(|chain| list_peers(*chain));
        Vec::from_iter(peers.filter(|peer| indexes.contains(&peer.index)))
    };
    let conditions = Conditions {
        shard_count: 1,
        zone_count: 1,
        cut_off_peers: list_seats(&[0, 4, 8]),
        cut_off_ticks: 20..120,
        slow_peers: list_seats(&[2]),
        ..Conditions::default()
    };
    let records = run_traffic_under(conditions, &chains, 160, |_| vec![(SHARD, Shape::Pay, 16)]);
    assert_eq!(count_refused_and_late(&records, 0), (0, 0));
}

/// The jump comes while one transfer waits for its seal, which takes half an epoch.
#[test]
fn a_jump_in_load_within_the_capacity_causes_no_refusal() {
    let conditions = Conditions {
        shard_count: 1,
        zone_count: 1,
        ..Conditions::default()
    };
    let records = run_traffic_under(conditions, &list_chains(1), 48, |tick_index| {
        let count = match tick_index {
            0 | 16 | 32 => 1,
            40.. => 200,
            _ => 0,
        };
        vec![(SHARD, Shape::Pay, count)]
    });
    assert_eq!(count_refused_and_late(&records, 0), (0, 0));
}
