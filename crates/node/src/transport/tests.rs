//! The byte budgets, on real connections over the loopback interface.
//!
//! These tests also pin an assumption about Commonware: a data frame starts with a zero byte and its
//! channel number.

use super::{
    ChannelId, RawChannel, Transport,
    budget::{Budgets, InboundBudget, MAX_OUTBOUND_BYTE_COUNT},
    handshakes::MAX_HANDSHAKE_COUNT,
    start_network,
};
use crate::{
    clock::{SteadyClock, SteadyContext, SystemClocks},
    membership::{Membership, PeerId, convert_key},
    timing::CONNECTION_TIMEOUT,
};
use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Runner, Supervisor, telemetry::metrics::MetricsExt, tokio as runtime};
use futures::{FutureExt, StreamExt};
use shardnote_protocol::{
    chain::{ChainId, ZoneId},
    network::{NETWORK_FILE_VERSION, Network, NodeEndpoint},
    testing::TestNetwork,
};
use std::{
    io::{ErrorKind, Read},
    net::{TcpListener, TcpStream},
    sync::Arc,
    time::Duration,
};
use tokio::time::{sleep, timeout};

const MEBIBYTE: usize = 1 << 20;
const ROOT: ChainId = ChainId::Root;
const ZONE: ChainId = ChainId::Zone(ZoneId(0));

struct TestNode {
    key: PublicKey,
    transport: Transport,
}

impl TestNode {
    fn send_message(&self, channel: ChannelId, recipient: &Self, message: Bytes) {
        (self.transport.channels[&channel].send)(vec![recipient.key.clone()], message, false);
    }

    /// Returns the sender and the size of each queued message.
    fn drain_channel(&mut self, channel: ChannelId) -> Vec<(PublicKey, usize)> {
        let messages = &mut self.transport.channels.get_mut(&channel).unwrap().messages;
        let read_message = || tokio::task::unconstrained(messages.next()).now_or_never()?;
        let messages = std::iter::from_fn(read_message);
        messages.map(|(key, bytes)| (key, bytes.len())).collect()
    }

    /// Returns once `recipient` has processed everything that this node has sent to it.
    async fn flush_connection(&self, recipient: &mut Self) {
        let marker = Bytes::copy_from_slice(&rand::random::<[u8; 16]>());
        for _ in 0..3000 {
            self.send_message(ChannelId::Recovery, recipient, marker.clone());
            let channel = recipient.transport.channels.get_mut(&ChannelId::Recovery);
            let messages = &mut channel.unwrap().messages;
            while let Ok(message) = timeout(Duration::from_millis(20), messages.next()).await {
                if message.unwrap().1 == marker {
                    return;
                }
            }
        }
        panic!("the marker did not arrive");
    }
}

/// Connects the nodes `seats`. The addresses of all other nodes are sockets that never answer.
fn run_nodes<const N: usize>(seats: [(ChainId, u8); N], test: impl AsyncFnOnce([TestNode; N])) {
    run_prepared_nodes(seats, |_| {}, test);
}

/// Like [`run_nodes`]. `prepare` gets each node's endpoint once it listens, before the next starts.
fn run_prepared_nodes<const N: usize>(
    seats: [(ChainId, u8); N],
    mut prepare: impl FnMut(&mut NodeEndpoint),
    test: impl AsyncFnOnce([TestNode; N]),
) {
    let keys = TestNetwork::new(0, 1, 1);
    let (mut listeners, mut nodes) = (Vec::new(), Vec::new());
    for chain in keys.genesis.list_chains() {
        for (index, &public_key) in (0..).zip(&keys.genesis.get_committee(chain).unwrap().members) {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            nodes.push(NodeEndpoint {
                public_key,
                peer_address: listener.local_addr().unwrap().to_string(),
                api_url: String::new(),
            });
            listeners.push((PeerId { chain, index }, listener));
        }
    }
    let mut network = Network {
        operator_approval: Default::default(),
        format_version: NETWORK_FILE_VERSION,
        operators: Vec::new(),
        gateways: Vec::new(),
        nodes,
        key_changes: Vec::new(),
        genesis: keys.genesis.clone(),
    };
    let directory = tempfile::tempdir().unwrap();
    let config = runtime::Config::new().with_storage_directory(directory.path());
    runtime::Runner::new(config).start(|context| async move {
        let clock = SteadyClock::new(Arc::new(SystemClocks::new(directory.path())));
        let context = SteadyContext::new(context, clock);
        let nodes = seats.map(|(chain, index)| {
            let seed = &keys.node_seeds[&chain][usize::from(index)];
            let membership = Membership::new(keys.genesis.clone(), &[], seed).unwrap();
            let peer = membership.local_peer;
            listeners.retain(|(other, _)| *other != peer);
            let endpoint = network.list_endpoints(chain)[usize::from(index)];
            let address = endpoint.peer_address.parse().unwrap();
            let context = context.child("network").with_attribute("peer", peer);
            let public_key = endpoint.public_key;
            let (transport, _) = start_network(context, &network, &membership, address);
            prepare(
                network
                    .nodes
                    .iter_mut()
                    .find(|node| node.public_key == public_key)
                    .unwrap(),
            );
            let key = convert_key(&public_key);
            TestNode { key, transport }
        });
        test(nodes).await;
    });
}

#[test]
fn a_flooding_peer_fills_only_its_own_share_of_an_unread_channel() {
    let seats = [(ROOT, 0), (ROOT, 1), (ROOT, 2), (ZONE, 0)];
    run_nodes(seats, async |[mut receiver, member, honest, child]| {
        // The flooder, its channel, the size and number of its messages, and how many stay queued.
        let rows = [
            (&member, ChannelId::Blocks, 3 * MEBIBYTE, 6, 2),
            (&member, ChannelId::Blocks, 1, 400, 16),
            (&member, ChannelId::Blocks, 0, 400, 0),
            (&member, ChannelId::Votes, MEBIBYTE, 2, 0),
            (&child, ChannelId::Delivery, 3 * MEBIBYTE, 6, 2),
            (&child, ChannelId::Gossip, 1, 2, 0),
        ];
        for (flooder, channel, size, count, expected_count) in rows {
            flooder.flush_connection(&mut receiver).await;
            for _ in 0..count {
                flooder.send_message(channel, &receiver, vec![0; size].into());
                sleep(Duration::from_millis(2)).await;
            }
            flooder.flush_connection(&mut receiver).await;
            honest.flush_connection(&mut receiver).await;
            honest.send_message(channel, &receiver, vec![0; 100].into());
            honest.flush_connection(&mut receiver).await;
            let mut expected = vec![(flooder.key.clone(), size); expected_count];
            expected.push((honest.key.clone(), 100));
            let queued = receiver.drain_channel(channel);
            assert!(
                queued == expected,
                "{channel:?} size={size}: {}",
                queued.len()
            );
        }
    });
}

/// Each burst is the 20 MB/s of a whole zone for a third of a second, from a single peer.
#[test]
fn budgets_return_when_messages_are_sent_and_read() {
    run_nodes([(ROOT, 0), (ZONE, 0)], async |[mut receiver, child]| {
        child.flush_connection(&mut receiver).await;
        for _ in 0..2 * MAX_OUTBOUND_BYTE_COUNT / (7 * MEBIBYTE) {
            for _ in 0..7 {
                child.send_message(ChannelId::Delivery, &receiver, vec![0; MEBIBYTE].into());
            }
            child.flush_connection(&mut receiver).await;
            assert_eq!(receiver.drain_channel(ChannelId::Delivery).len(), 7);
        }
    });
}

/// The wrapped channel stands for a connection whose peer does not read.
#[test]
fn unsent_messages_stay_within_the_budget_of_their_recipient() {
    crate::testing::create_runner(0).start(|context| async move {
        let network = TestNetwork::new(0, 1, 1);
        let seed = &network.node_seeds[&ROOT][0];
        let membership = Membership::new(network.genesis.clone(), &[], seed).unwrap();
        let (peer, neighbors) = (membership.local_peer, membership.neighbors.clone());
        let counter = context.counter("dropped", "");
        let budgets = Arc::new(Budgets::new(peer, neighbors, Duration::ZERO, counter));
        let (queue, unsent) = std::sync::mpsc::channel();
        let channel = budgets.wrap_channel(RawChannel {
            send: Arc::new(move |keys, message, _| queue.send((keys, message)).unwrap()),
            messages: futures::stream::empty().boxed(),
            capacity: std::num::NonZeroUsize::MIN,
        });
        let (keys, message) = (&membership.committee_keys, Bytes::from(vec![0; MEBIBYTE]));
        for index in [1; 100].into_iter().chain([2]) {
            (channel.send)(vec![keys[index].clone()], message.clone(), false);
        }
        let recipients: Vec<_> = unsent.try_iter().flat_map(|(keys, _)| keys).collect();
        assert_eq!(recipients.len(), MAX_OUTBOUND_BYTE_COUNT / MEBIBYTE + 1);
        assert_eq!(recipients.last(), Some(&keys[2]));
    });
}

#[tokio::test]
async fn a_frame_over_the_budget_waits_for_the_reader() {
    let budget = InboundBudget::new(ChannelId::Delivery, false);
    let frame = Bytes::from(vec![0; 5 * MEBIBYTE]);
    let charge_frame = |seconds| budget.charge_frame(frame.clone(), Duration::from_secs(seconds));
    let unread = charge_frame(0).await.unwrap();
    assert!(charge_frame(0).await.is_none());
    let (charged, ()) = futures::join!(charge_frame(600), async { drop(unread) });
    assert!(charged.is_some());
}

#[test]
fn a_peer_with_an_unusable_address_can_still_dial_in() {
    let damage_address =
        |endpoint: &mut NodeEndpoint| endpoint.peer_address = "east..example".into();
    run_prepared_nodes(
        [(ROOT, 0), (ROOT, 1)],
        damage_address,
        async |[mut first, second]| second.flush_connection(&mut first).await,
    );
}

#[test]
fn idle_connections_are_evicted_and_keep_no_peer_out() {
    let mut sockets = Vec::new();
    let open_sockets = |endpoint: &mut NodeEndpoint| {
        let attempts = (0..10_000).filter_map(|_| {
            std::thread::sleep(Duration::from_millis(5));
            TcpStream::connect(&endpoint.peer_address).ok()
        });
        let mut opened: Vec<_> = attempts.take(MAX_HANDSHAKE_COUNT + 8).collect();
        opened[0]
            .set_read_timeout(Some(CONNECTION_TIMEOUT / 2))
            .unwrap();
        let result = opened[0].read_to_end(&mut Vec::new());
        assert_ne!(
            result.map_err(|error| error.kind()),
            Err(ErrorKind::WouldBlock)
        );
        sockets.extend(opened);
    };
    run_prepared_nodes(
        [(ROOT, 0), (ROOT, 1)],
        open_sockets,
        async |[mut first, second]| second.flush_connection(&mut first).await,
    );
}
