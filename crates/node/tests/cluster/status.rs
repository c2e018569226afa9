//! The status poll with lying peers and slow links.

use crate::support::{Shard, WITNESS_WAIT_MS, get_peer, run_shard};
use commonware_p2p::simulated::Link;
use shardnote_node::{ChannelId, NodeInputs, Phase, testing::DEFAULT_LINK};
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

/// A response starts with the format version, its message tag, its id and its own tag.
const RESPONSE_TAG_OFFSET: usize = 10;
const STATUS_TAG: u8 = 0;
const TESTIMONY_TAG: u8 = 6;

/// Starts nodes that pass each recovery response through `alter`, and drop it if that returns false.
/// Returns how many they have changed or dropped.
async fn start_liars(
    shard: &mut Shard,
    indexes: Range<u8>,
    alter: impl Fn(&mut [u8]) -> bool + Copy + Send + Sync + 'static,
) -> Arc<AtomicUsize> {
    let lie_count = Arc::new(AtomicUsize::new(0));
    for peer in indexes.map(get_peer) {
        let wrap_sender = |inputs: &mut NodeInputs| {
            let channel = (inputs.transport.channels.get_mut(&ChannelId::Recovery)).unwrap();
            let (send, lie_count) = (channel.send.clone(), lie_count.clone());
            channel.send = Arc::new(move |recipients, message, is_priority| {
                let mut bytes = message.to_vec();
                let is_sent = bytes[1] != 1 || alter(&mut bytes[RESPONSE_TAG_OFFSET..]);
                lie_count.fetch_add((!is_sent || bytes != message).into(), Ordering::Relaxed);
                if is_sent {
                    send(recipients, bytes.into(), is_priority);
                }
            });
        };
        shard.cluster.start_modified_node(peer, wrap_sender).await;
    }
    lie_count
}

/// The three liars are among the only six peers that node 0 can reach.
#[test]
fn false_heights_make_a_node_neither_ready_early_nor_wait() {
    for (seed, false_height) in [(70, 0_u64), (71, u64::MAX)] {
        run_shard(seed, async |shard| {
            shard.crash_nodes(0..4).await;
            let lie_count = start_liars(shard, 1..4, move |response| {
                if response[0] == STATUS_TAG {
                    response[1..9].copy_from_slice(&false_height.to_le_bytes());
                }
                true
            })
            .await;
            shard.run_load(WITNESS_WAIT_MS + 6000).await;
            for peer in (7..10).map(get_peer) {
                shard.cluster.set_link(peer, get_peer(0), None).await;
            }
            let tip_height = shard.get_height(9);
            shard.start_nodes([0]).await;
            assert!(shard.wait_until_voting().await < WITNESS_WAIT_MS + 2000);
            assert!(tip_height > 50 && shard.get_height(0) >= tip_height);
            assert!(lie_count.load(Ordering::Relaxed) > 0);
        });
    }
}

/// Rule START-1. Node 0 has lost its log, and three peers inflate the views of their certificates. That
/// leaves 6 witnesses, until one of the three stops lying.
#[test]
fn a_rejoin_needs_seven_witnesses_and_believes_no_view_without_its_certificate() {
    run_shard(75, async |shard| {
        let peer = get_peer(0);
        shard.run_load(500).await;
        shard.crash_nodes(0..4).await;
        let lie_count = start_liars(shard, 1..4, |response| {
            if response[0] == TESTIMONY_TAG && response.len() > 100 {
                // Two options, a length, the certificate's tag and its epoch precede the view, a varint.
                let last_byte = response[9..].iter_mut().find(|byte| **byte < 0x80);
                *last_byte.unwrap() = 0x7f;
            }
            true
        })
        .await;
        shard.cluster.disks.get_mut(&peer).unwrap().log = Arc::default();
        shard.run_load(10_000).await;
        shard.start_nodes([0]).await;
        shard.sleep_ms(5000).await;
        let get_timestamp_ms = || shard.get_chain(0).head().state.header.context.timestamp_ms;
        let first_timestamp_ms = get_timestamp_ms();
        shard.sleep_ms(70_000).await;
        assert!(get_timestamp_ms() > first_timestamp_ms + 65_000);
        assert_eq!(shard.get_chain(0).phase(), Phase::Rejoining);

        shard.crash_nodes([3]).await;
        shard.start_nodes([3]).await;
        shard.assert_node_votes(0).await;
        assert!(lie_count.load(Ordering::Relaxed) > 0);
    });
}

/// Nodes 0 to 2 keep their unsynced blocks in a power loss, show the certificate and serve nothing.
#[test]
fn a_certified_height_whose_blocks_are_withheld_does_not_stop_a_restart() {
    run_shard(72, async |shard| {
        shard.run_load(1500).await;
        let images =
            Vec::from_iter((0..3).map(|index| shard.cluster.disks[&get_peer(index)].copy_data()));
        shard.crash_nodes(0..10).await;
        for (index, image) in (0..).zip(images) {
            shard.cluster.restore_data(get_peer(index), image).await;
        }
        let lie_count = start_liars(shard, 0..3, |response| response[0] == STATUS_TAG).await;
        shard.start_nodes(3..10).await;
        assert!(shard.get_height(0) > shard.get_height(9) + 16);
        shard.wait_for_progress().await;
        assert!(lie_count.load(Ordering::Relaxed) > 0);
    });
}

#[test]
fn a_restarted_node_votes_although_every_status_misses_its_timeout() {
    for (seed, latency_ms) in [(73, 140), (74, 1000)] {
        run_shard(seed, async |shard| {
            shard.crash_nodes([0]).await;
            let link = Link {
                latency: Duration::from_millis(latency_ms),
                ..DEFAULT_LINK
            };
            shard.cluster.set_all_links(get_peer(0), Some(link)).await;
            shard.run_load(2000).await;
            shard.start_nodes([0]).await;
            shard.wait_until_voting().await;
        });
    }
}
