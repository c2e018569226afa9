//! Compares seals with and without statements in simulated time. `journal/zone-signatures.md` has the results.
//!
//! Production zone and root nodes run below 8 mock shards. Without statements, the zone nodes' sends drop them.

use crate::{
    ChannelId, EntrySource, NodeInputs, PeerId, ServiceInputs,
    delivery::{
        buffer::ReportBuffer,
        message::{Message, Report},
        start_reporters,
    },
    start_services,
    testing::{Cluster, MockChain, NodeContext, Pauses, create_runner, list_peers},
};
use commonware_p2p::simulated::Link;
use commonware_runtime::{Clock, Runner, Spawner, Supervisor, deterministic::Context};
use commonware_utils::{SystemTimeExt, probability, sync::Mutex};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use shardnote_ledger::create_genesis_block;
use shardnote_protocol::{
    chain::{ChainId, ShardId, ZoneId},
    encoding::decode,
    header::Summary,
    settlement::{BatchContents, compute_outputs_digest},
    testing::TestNetwork,
    tree::BatchTree,
    verdict_cache::run_with_cache,
};
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

const ZONE: ChainId = ChainId::Zone(ZoneId(0));
const SHARD_COUNT: u8 = 8;
/// 20,000 transfers/s.
const OUTPUT_COUNT: usize = 300;
const INTERVAL_MS: u64 = 60;
const BLOCK_COUNT: u64 = 100;
const SYNC_MS: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    Healthy,
    SlowSeat(u64, u64),
    /// In tenths of a percent.
    PacketLoss(u32),
    /// Three consecutive zone nodes stay connected, and send no block, vote, report or statement.
    ByzantineLeaders,
}

/// Models TCP: a lost packet delays its message and all later ones on that connection. The last packet of a
/// message needs a probe after two round trips, and any other a fast retransmit after one.
fn add_packet_loss(context: Context, inputs: &mut NodeInputs, per_mille: u32, seed: u64) {
    let state = Mutex::new((
        StdRng::seed_from_u64(seed),
        BTreeMap::<_, SystemTime>::new(),
    ));
    let shared = Arc::new((context, state));
    for channel in inputs.transport.channels.values_mut() {
        let (shared, send) = (shared.clone(), channel.send.clone());
        channel.send = Arc::new(move |recipients, message, is_priority| {
            let (context, now) = (&shared.0, shared.0.current());
            for recipient in recipients {
                let (rng, end_times) = &mut *shared.1.lock();
                let mut is_lost = || rng.random_ratio(per_mille, 1000);
                let inner_delay_ms = 20 * u64::from((0..message.len() / 1448).any(|_| is_lost()));
                let delay = Duration::from_millis(if is_lost() { 42 } else { inner_delay_ms });
                let end_time = end_times.entry(recipient.clone()).or_insert(now);
                *end_time = (*end_time).max(now + delay);
                let (send, message, end_time) = (send.clone(), message.clone(), *end_time);
                if end_time <= now {
                    send(vec![recipient], message, is_priority);
                    continue;
                }
                context.child("message").spawn(move |context| async move {
                    context.sleep_until(end_time).await;
                    send(vec![recipient], message, is_priority);
                });
            }
        });
    }
}

/// Drops the statements, or delays them by a sync, which the simulated batch files lack.
fn filter_statements(context: Context, inputs: &mut NodeInputs, has_statements: bool) {
    let channel = inputs
        .transport
        .channels
        .get_mut(&ChannelId::Delivery)
        .unwrap();
    let send = channel.send.clone();
    channel.send = Arc::new(move |recipients, message, is_priority| {
        if !matches!(decode(&message), Ok(Message::Statements(_))) {
            send(recipients, message, is_priority);
        } else if has_statements {
            let send = send.clone();
            context.child("statement").spawn(move |context| async move {
                context.sleep(Duration::from_millis(SYNC_MS)).await;
                send(recipients, message, is_priority);
            });
        }
    });
}

fn start_mock_shard(
    context: NodeContext,
    inputs: ServiceInputs,
    mock: &MockChain,
) -> Arc<dyn EntrySource> {
    let (mut channel, position) = (inputs.delivery, (inputs.local_peer.index, ZONE));
    let demands = start_reporters(&context, mock, position, &channel.sender, &inputs.timing);
    context.child("router").spawn(|_| async move {
        while let Some((sender, bytes)) = channel.receiver.receive().await {
            match (decode(&bytes), demands.get(&sender)) {
                (Ok(Message::Request(cursor)), Some(demand)) => {
                    demand.update(|demand| demand.request = Some(cursor))
                }
                (Ok(Message::Subscription(flag)), Some(demand)) => {
                    demand.update(|demand| demand.is_subscribed = flag)
                }
                _ => {}
            }
        }
    });
    Arc::new(ReportBuffer::new(
        &inputs.committees,
        &inputs.chain.head().state,
        &inputs.timing.timeouts(),
    ))
}

fn measure_condition(condition: Condition, seed: u64, has_statements: bool) {
    let network = TestNetwork::new(seed, SHARD_COUNT, 1);
    let mocks = Vec::from_iter((0..SHARD_COUNT).map(|_| MockChain::default()));
    let node_mocks = mocks.clone();
    let start_node_services = move |context: NodeContext, inputs: ServiceInputs| {
        let peer = inputs.local_peer;
        if let ChainId::Shard(shard) = peer.chain {
            return (
                start_mock_shard(context, inputs, &node_mocks[usize::from(shard.0)]),
                (),
            );
        }
        (start_services(context, inputs).unwrap().0, ())
    };
    create_runner(seed).start(|context| async move {
        let mut cluster = Cluster::new(context, network.clone(), Arc::new(start_node_services)).await;
        let has_outage = matches!(condition, Condition::SlowSeat(..));
        let peers = Vec::from_iter(network.genesis.list_chains().flat_map(list_peers));
        for (peer_seed, &peer) in (seed << 16..).zip(&peers) {
            // Seat i is in site i modulo 4, and sites are 10 ms apart.
            for other in cluster.list_neighbors(peer) {
                let link = Link {
                    latency: Duration::from_millis(if other.index % 4 == peer.index % 4 { 1 } else { 10 }),
                    jitter: Duration::ZERO,
                    success_rate: probability!(1.0),
                };
                cluster.set_link(peer, other, Some(link)).await;
            }
            if has_outage && peer.index % 4 == 0 {
                continue;
            }
            cluster.disks[&peer].latency.set_latency_ms(if peer.chain == ZONE { SYNC_MS } else { 0 });
            let context = cluster.context.child("experiment");
            let modify = |inputs: &mut NodeInputs| {
                if let Condition::PacketLoss(per_mille) = condition {
                    add_packet_loss(context.child("loss"), inputs, per_mille, peer_seed);
                }
                let is_byzantine = condition == Condition::ByzantineLeaders && peer.chain == ZONE && peer.index < 3;
                for (id, channel) in &mut inputs.transport.channels {
                    let is_muted = match peer.chain {
                        ChainId::Shard(_) => *id != ChannelId::Delivery,
                        _ => is_byzantine && ![ChannelId::Certificates, ChannelId::Recovery].contains(id),
                    };
                    if is_muted {
                        channel.send = Arc::new(|_, _, _| {});
                    }
                }
                if peer.chain == ZONE {
                    filter_statements(context, inputs, has_statements);
                }
            };
            cluster.start_modified_node(peer, modify).await;
        }
        let context = &cluster.context;
        context.sleep(Duration::from_secs(5)).await;
        if let Condition::SlowSeat(pause_ms, period_ms) = condition {
            let peer = PeerId { chain: ZONE, index: 2 };
            cluster.disks[&peer].latency.set_pauses(Some(Pauses { pause_ms, period_ms }));
        }
        let seal_times_ms = Arc::<Mutex<BTreeMap<_, _>>>::default();
        let (root, times) = (cluster.nodes[&PeerId { chain: ChainId::Root, index: 5 }].chain.clone(), seal_times_ms.clone());
        context.child("observer").spawn(move |context| async move {
            for height in root.head().height() + 1.. {
                root.wait_for_height(height).await;
                for decision in root.read_block(height).unwrap().body.decisions() {
                    times.lock().insert((decision.batch.source_shard.0, decision.batch.height), context.current().epoch_millis());
                }
            }
        });
        let outputs = vec![crate::delivery::tests::create_batch().1.remove(0); OUTPUT_COUNT];
        let contents = BatchContents {
            root: BatchTree::new(vec![outputs[0].commitment; OUTPUT_COUNT]).root(),
            outputs_digest: compute_outputs_digest(&outputs),
            output_count: OUTPUT_COUNT as u32,
            transfer_count: OUTPUT_COUNT as u32 / 2,
        };
        let (start_time, mut times_ms) = (context.current(), BTreeMap::new());
        for (step, (height, shard)) in (0..).zip((1..=BLOCK_COUNT).flat_map(|height| (0..SHARD_COUNT).map(move |shard| (height, shard)))) {
            context.sleep_until(start_time + Duration::from_millis(INTERVAL_MS) * step / SHARD_COUNT.into()).await;
            let mut header = create_genesis_block(&network.genesis, ChainId::Shard(ShardId(shard))).block.header;
            network.upgrade_header(&mut header);
            (header.height, header.context.timestamp_ms) = (height, context.current().epoch_millis());
            if let Summary::Shard(summary) = &mut header.summary {
                (summary.batch, summary.batch_count) = (Some(contents), height);
            }
            times_ms.insert((shard, height), header.context.timestamp_ms);
            let (proof, outputs) = (network.certify_header(&header), outputs.clone());
            mocks[usize::from(shard)].append_report(Report { proof, outputs });
        }
        context.sleep(Duration::from_secs(3)).await;
        // The first second is left out, in which the nodes find their providers.
        let seal_times_ms = seal_times_ms.lock();
        let batches = times_ms.iter().filter(|((_, height), _)| *height > 16);
        let mut delays_ms = Vec::from_iter(batches.map(|(id, time_ms)| seal_times_ms.get(id).map_or(u64::MAX, |seal_ms| seal_ms - time_ms)));
        delays_ms.sort_unstable();
        let percentiles = [50, 99, 100].map(|percent| delays_ms[(delays_ms.len() - 1) * percent / 100]);
        println!("condition={condition:?} has_statements={has_statements} seed={seed} p50_p99_max={percentiles:?}");
    });
}

#[test]
#[ignore = "prints measurements"]
fn compare_zone_blocks_with_signatures() {
    use Condition::*;
    let conditions = [
        Healthy,
        SlowSeat(100, 200),
        SlowSeat(180, 210),
        PacketLoss(10),
        ByzantineLeaders,
    ];
    let seed = std::env::var("SEED").unwrap().parse().unwrap();
    std::thread::scope(|scope| {
        for (condition, flag) in conditions
            .into_iter()
            .flat_map(|condition| [(condition, false), (condition, true)])
        {
            scope.spawn(move || run_with_cache(|| measure_condition(condition, seed, flag)));
        }
    });
}
