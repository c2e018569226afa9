//! Rule RELAY-1 on a simulated root and zone.

use super::{RootRequest, RootResponse, WINDOW_BLOCK_COUNT};
use crate::{
    ChannelId, NodeHandle, NodeInputs, PeerId,
    delivery::message::Message,
    start_services,
    testing::{Cluster, create_runner, list_peers},
};
use commonware_runtime::{Clock, Runner, Supervisor};
use commonware_utils::sync::Mutex;
use futures::{StreamExt, future::ready};
use shardnote_api::NodeHandler;
use shardnote_history::verify_segments;
use shardnote_protocol::{
    chain::{ChainId, ZoneId},
    encoding::{decode, encode},
    testing::TestNetwork,
};
use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::{Duration, SystemTime},
};

const ZONE: ChainId = ChainId::Zone(ZoneId(0));

/// Changes a response of the root node with the given index, or drops it by returning false.
type ResponseFilter = fn(u8, &mut RootResponse) -> bool;

/// What the zone's nodes have received and sent.
#[derive(Default)]
struct Trace {
    /// By node index and height, when the seal first arrived, and when it was first relayed.
    arrival_times: BTreeMap<(u8, u64), SystemTime>,
    relay_times: BTreeMap<(u8, u64), SystemTime>,
    pull_count: usize,
    response_filter: Option<ResponseFilter>,
}

struct Network {
    cluster: Cluster<NodeHandle>,
    trace: Arc<Mutex<Trace>>,
}

/// Runs `test` after the root and the zone have run for 5 s, with an empty trace.
fn run_network(test: impl AsyncFnOnce(&mut Network)) {
    create_runner(1).start(|context| async move {
        let factory = Arc::new(|context, inputs| start_services(context, inputs).unwrap());
        let cluster = Cluster::new(context, TestNetwork::new(1, 1, 1), factory).await;
        let trace = Arc::default();
        let mut network = Network { cluster, trace };
        network.start_nodes(ChainId::Root).await;
        network.start_nodes(ZONE).await;
        network.sleep_ms(5500).await;
        network.reset_trace(None);
        test(&mut network).await;
    });
}

impl Network {
    async fn start_nodes(&mut self, chain: ChainId) {
        for PeerId { index, .. } in list_peers(chain) {
            let clock = Arc::new(self.cluster.context.child("trace"));
            let trace = self.trace.clone();
            let trace_channel = |inputs: &mut NodeInputs| {
                let channels = &mut inputs.transport.channels;
                let mut channel = channels.remove(&ChannelId::Delivery).unwrap();
                let (send, sent_trace, sent_clock) = (channel.send, trace.clone(), clock.clone());
                channel.send = Arc::new(move |recipients, bytes, is_priority| {
                    let (mut message, mut trace) = (decode(&bytes).unwrap(), sent_trace.lock());
                    match (&mut message, trace.response_filter) {
                        (Message::Seal(proof), _) if chain == ZONE => {
                            (trace.relay_times.entry((index, proof.header.height)))
                                .or_insert(sent_clock.current());
                        }
                        (Message::RootRequest(RootRequest::Blocks(_)), _) => trace.pull_count += 1,
                        (Message::RootResponse(response), Some(filter)) => {
                            let is_sent = filter(index, response);
                            if !is_sent {
                                return;
                            }
                        }
                        _ => {}
                    }
                    send(recipients, encode(&message).into(), is_priority);
                });
                let messages = channel.messages.filter(move |(_, bytes)| {
                    if let Ok(Message::Seal(proof)) = decode(bytes) {
                        (trace
                            .lock()
                            .arrival_times
                            .entry((index, proof.header.height)))
                        .or_insert(clock.current());
                    }
                    ready(true)
                });
                channel.messages = messages.boxed();
                channels.insert(ChannelId::Delivery, channel);
            };
            (self
                .cluster
                .start_modified_node(PeerId { chain, index }, trace_channel))
            .await;
        }
    }

    async fn crash_nodes(&mut self, chain: ChainId) {
        (self.cluster.crash_nodes(&Vec::from_iter(list_peers(chain)))).await;
    }

    async fn sleep_ms(&self, duration_ms: u64) {
        (self
            .cluster
            .context
            .sleep(Duration::from_millis(duration_ms)))
        .await;
    }

    fn reset_trace(&self, response_filter: Option<ResponseFilter>) {
        *self.trace.lock() = Trace {
            response_filter,
            ..Trace::default()
        };
    }

    fn get_root_height(&self) -> u64 {
        let peer = list_peers(ChainId::Root).last().unwrap();
        self.cluster.nodes[&peer].chain.head().height()
    }

    /// Runs until the root has made `seal_count` more seals, and for half an epoch after that.
    /// Returns for how long each zone node has held each of them, or `None` if it still does.
    async fn measure_delays(&self, seal_count: u64) -> Vec<Option<Duration>> {
        let heights = self.get_root_height() + 1..=self.get_root_height() + seal_count;
        while self.get_root_height() < *heights.end() {
            self.sleep_ms(10).await;
        }
        self.sleep_ms(500).await;
        let trace = self.trace.lock();
        let keys = heights.flat_map(|height| (0..10).map(move |index| (index, height)));
        let measure_delay = |key| {
            trace
                .relay_times
                .get(&key)?
                .duration_since(trace.arrival_times[&key])
                .ok()
        };
        keys.map(measure_delay).collect()
    }

    /// Asserts that each zone node serves every certified root block up to `last_height`.
    fn assert_blocks_are_served(&self, last_height: u64) {
        for peer in list_peers(ZONE) {
            let handle = &self.cluster.nodes[&peer].services;
            for height in 1..=last_height {
                let frame = handle.read_root_frame(height..height + 1);
                let frame = verify_segments(frame, &handle.committees, ChainId::Root, height, 0);
                assert_eq!(
                    frame.map(|frame| frame.len()),
                    Ok(1),
                    "node={peer} height={height}"
                );
            }
        }
    }
}

fn assert_delays_are_below(delays: &[Option<Duration>], limit_ms: u64) {
    let is_short =
        |delay: &Option<_>| delay.is_some_and(|delay| delay < Duration::from_millis(limit_ms));
    assert!(delays.iter().all(is_short), "delays={delays:?}");
}

#[test]
fn a_pushed_proposal_delays_no_seal_and_survives_a_power_loss() {
    run_network(async |network| {
        // Every root node leads a view.
        assert_delays_are_below(&network.measure_delays(12).await, 3);
        assert_eq!(network.trace.lock().pull_count, 0);
        let height = network.get_root_height();
        network.crash_nodes(ChainId::Root).await;
        network.crash_nodes(ZONE).await;
        network.start_nodes(ZONE).await;
        network.assert_blocks_are_served(height);
    });
}

#[test]
fn the_last_seal_of_a_root_is_not_relayed_without_its_block() {
    run_network(async |network| {
        network.reset_trace(Some(|_, _| false));
        assert_eq!(network.measure_delays(1).await, [None; 10]);
        let height = network.get_root_height();
        network.crash_nodes(ChainId::Root).await;
        network.sleep_ms(5000).await;
        let relayed_height = (network.trace.lock().relay_times.keys())
            .map(|(_, height)| *height)
            .max();
        assert_eq!(relayed_height, Some(height - 1));
        network.assert_blocks_are_served(height - 1);
    });
}

#[test]
fn seals_of_a_running_root_are_late_but_relayed_if_no_block_arrives() {
    run_network(async |network| {
        network.reset_trace(Some(|_, _| false));
        assert_delays_are_below(&network.measure_delays(6).await[..40], 2100);
        network.reset_trace(None);
        network.measure_delays(2).await;
        assert_delays_are_below(&network.measure_delays(3).await, 3);
        network.assert_blocks_are_served(network.get_root_height());
    });
}

/// Node 6 of the zone has one correct sender left.
#[test]
fn three_faulty_senders_cost_one_round_trip_and_are_replaced() {
    let filters: [ResponseFilter; 3] = [
        |index, _| !(4..7).contains(&index),
        // Blocks that do not match their headers.
        |index, response| {
            let block = match response {
                RootResponse::Proposal(block) => Arc::make_mut(block),
                RootResponse::Blocks(segments) => &mut segments[0].blocks[0],
            };
            block.header.body_digest.0[0] ^= u8::from((4..7).contains(&index));
            true
        },
        // Consistent blocks that the root has not certified.
        |index, response| {
            let block = match response {
                RootResponse::Proposal(block) => Arc::make_mut(block),
                RootResponse::Blocks(segments) => &mut segments[0].blocks[0],
            };
            block.header.context.timestamp_ms += u64::from((4..7).contains(&index));
            true
        },
    ];
    for filter in filters {
        run_network(async |network| {
            network.reset_trace(Some(filter));
            // A round trip takes about 22 ms, because each switch of tasks takes 1 ms.
            assert_delays_are_below(&network.measure_delays(1).await, 35);
            assert!(network.trace.lock().pull_count >= 3);
            network.reset_trace(Some(filter));
            // The trace also counts the earlier seals of senders that the node ignores.
            assert_delays_are_below(&network.measure_delays(8).await, 10);
            assert_eq!(network.trace.lock().pull_count, 0);
            network.assert_blocks_are_served(network.get_root_height());
        });
    }
}

#[test]
fn a_zone_relays_the_newest_seal_after_an_outage_and_then_fills_the_gap() {
    run_network(async |network| {
        network.crash_nodes(ZONE).await;
        network.sleep_ms(80_000).await;
        network.start_nodes(ZONE).await;
        assert_delays_are_below(&network.measure_delays(1).await, 50);
        assert_delays_are_below(&network.measure_delays(3).await, 3);
        network.assert_blocks_are_served(network.get_root_height());
    });
}

#[test]
fn a_full_disk_delays_no_seal_and_its_gap_is_filled_later() {
    run_network(async |network| {
        let set_free_space = |network: &Network, has_free_space| {
            for peer in list_peers(ZONE) {
                (network.cluster.disks[&peer].has_free_space)
                    .store(has_free_space, Ordering::Relaxed);
            }
        };
        set_free_space(network, false);
        assert_delays_are_below(&network.measure_delays(40).await, 3);
        assert_eq!(network.trace.lock().pull_count, 0);
        let (peer, height) = (list_peers(ZONE).next().unwrap(), network.get_root_height());
        assert_eq!(
            network.cluster.nodes[&peer]
                .services
                .read_root_frame(height..height + 1),
            []
        );
        set_free_space(network, true);
        // A received block is fetched again only once it has left the window.
        network.measure_delays(WINDOW_BLOCK_COUNT + 2).await;
        network.assert_blocks_are_served(network.get_root_height());
    });
}
