//! Peers that answer every request, but as slowly as the timeouts allow.

use crate::support::{Shard, get_peer, run_customized_shard, run_shard, run_stopped_shard};
use commonware_runtime::{Clock, Spawner, Supervisor};
use commonware_utils::sync::Mutex;
use shardnote_ledger::create_checkpoint;
use shardnote_node::{
    ChannelId, NodeInputs, Phase,
    testing::{DataImage, cap_connections, cap_shared_links, create_runner},
};
use shardnote_protocol::{chain::ShardId, genesis::NetworkKind};
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

const NODE: u8 = 0;

/// A status with a certified header is as large as a block. Its tag follows the id.
fn is_download(message: &[u8], min_size: usize) -> bool {
    message.len() > min_size && message[10] != 0
}

/// Restarts nodes 1 to 3, which deliver one in `period` of their recovery messages above `min_size`, and
/// that after 1.9 s. They are the first to report their status. Returns the sender of each that they have delivered.
async fn slow_down_sources(
    shard: &mut Shard,
    min_size: usize,
    period: usize,
) -> Arc<Mutex<Vec<u8>>> {
    let senders = Arc::new(Mutex::new(Vec::new()));
    shard.crash_nodes(1..4).await;
    for peer in (1..4).map(get_peer) {
        let (context, senders) = (shard.cluster.context.child("slow"), senders.clone());
        let delay_messages = |inputs: &mut NodeInputs| {
            let channel = (inputs.transport.channels.get_mut(&ChannelId::Recovery)).unwrap();
            let (send, large_count) = (channel.send.clone(), AtomicUsize::new(1));
            channel.send = Arc::new(move |recipients, message, is_priority| {
                if !is_download(&message, min_size) {
                    send(recipients, message, is_priority);
                } else if large_count
                    .fetch_add(1, Ordering::Relaxed)
                    .is_multiple_of(period)
                {
                    let (send, senders) = (send.clone(), senders.clone());
                    context.child("delay").spawn(move |context| async move {
                        context.sleep(Duration::from_millis(1900)).await;
                        senders.lock().push(peer.index);
                        send(recipients, message, is_priority);
                    });
                }
            });
        };
        (shard.cluster.start_modified_node(peer, delay_messages)).await;
    }
    shard.wait_until_voting().await;
    // The restarted nodes may have caught up from each other.
    senders.lock().clear();
    for peer in (7..10).map(get_peer) {
        shard.cluster.set_link(peer, get_peer(NODE), None).await;
    }
    senders
}

/// The chain grows by about 30 blocks during each slow response, and the node must get within 8.
#[test]
fn replay_asks_each_slow_source_once() {
    run_shard(50, async |shard| {
        shard.crash_nodes([NODE]).await;
        shard.run_load(3000).await;
        let slow_senders = slow_down_sources(shard, 1000, 1).await;
        shard.start_nodes([NODE]).await;
        shard.wait_until_voting().await;
        assert_eq!(*slow_senders.lock(), [1, 2, 3]);
    });
}

/// The gap has 5 frames.
#[test]
fn backfill_leaves_slow_sources() {
    run_shard(51, async |shard| {
        shard.crash_nodes([NODE]).await;
        shard.run_load(70_000).await;
        let slow_senders = slow_down_sources(shard, 300_000, 1).await;
        shard.start_nodes([NODE]).await;
        shard.wait_until_voting().await;
        assert!(!shard.get_chain(NODE).has_full_history());
        let has_history = |shard: &Shard| shard.get_chain(NODE).has_full_history();
        shard.run_load_until("backfilled", has_history).await;
        assert_eq!(slow_senders.lock().len(), 3);
    });
}

/// The state has 4 chunks, and a slow source needs 5.9 s for each.
#[test]
fn a_snapshot_source_below_the_minimum_rate_is_abandoned() {
    let add_checkpoint = |parameters: &mut shardnote_protocol::genesis::GenesisParameters| {
        parameters.kind = NetworkKind::Benchmark;
        parameters.shards[0].checkpoint = Some(create_checkpoint(ShardId(0), 200_000, 0));
    };
    run_customized_shard(create_runner(52), 52, add_checkpoint, async |shard| {
        shard.start_nodes(0..10).await;
        shard.wait_for_progress().await;
        shard.crash_nodes([NODE]).await;
        (shard
            .cluster
            .restore_data(get_peer(NODE), DataImage::default()))
        .await;
        let slow_senders = slow_down_sources(shard, 100_000, 3).await;
        shard.start_nodes([NODE]).await;
        shard.sleep_ms(40_000).await;
        assert_eq!(shard.get_chain(NODE).phase(), Phase::Voting);
        assert_eq!(slow_senders.lock().len(), 3, "one from each");
    });
}

/// Wipes a node whose peers have `entry_count` entries and send `bytes_per_second` to it. Asserts that
/// it votes within `timeout_seconds`.
fn assert_snapshot_finishes(entry_count: u32, bytes_per_second: u32, timeout_seconds: u64) {
    let add_checkpoint = |parameters: &mut shardnote_protocol::genesis::GenesisParameters| {
        parameters.kind = NetworkKind::Benchmark;
        parameters.shards[0].checkpoint = Some(create_checkpoint(ShardId(0), entry_count, 0));
    };
    run_customized_shard(create_runner(53), 53, add_checkpoint, async |shard| {
        for peer in (0..10).map(get_peer) {
            let context = shard.cluster.context.child("links");
            let cap_links = |inputs: &mut NodeInputs| {
                cap_connections(context, &mut inputs.transport, bytes_per_second);
            };
            shard.cluster.start_modified_node(peer, cap_links).await;
        }
        shard.wait_for_progress().await;
        shard.crash_nodes([NODE]).await;
        (shard
            .cluster
            .restore_data(get_peer(NODE), DataImage::default()))
        .await;
        shard.start_nodes([NODE]).await;
        let mut elapsed_seconds = 0;
        while shard.get_chain(NODE).phase() != Phase::Voting {
            assert!(
                elapsed_seconds < timeout_seconds,
                "no snapshot within timeout_seconds={timeout_seconds}"
            );
            shard.sleep_ms(1000).await;
            elapsed_seconds += 1;
        }
        println!("elapsed_seconds={elapsed_seconds}");
    });
}

/// Each full chunk takes 9 s.
#[test]
fn a_snapshot_finishes_over_connections_of_300_kb_per_second() {
    assert_snapshot_finishes(200_000, 300_000, 130);
}

/// Nodes 0 to 4 serve no blocks, as if they had installed snapshots. The others have lost those blocks
/// from their data directories, and must vote to restore them from their logs.
#[test]
fn blocks_that_five_peers_do_not_serve_are_restored_from_the_logs() {
    run_shard(54, async |shard| {
        shard.run_load(900).await;
        let peers = Vec::from_iter((0..10).map(get_peer));
        shard.cluster.stop_nodes(&peers[..5]).await;
        shard.cluster.crash_nodes(&peers[5..]).await;
        for &peer in &peers[..5] {
            let drop_blocks = |inputs: &mut NodeInputs| {
                let channel = (inputs.transport.channels.get_mut(&ChannelId::Recovery)).unwrap();
                let send = channel.send.clone();
                channel.send = Arc::new(move |recipients, message, is_priority| {
                    if !is_download(&message, 1000) {
                        send(recipients, message, is_priority);
                    }
                });
            };
            shard.cluster.start_modified_node(peer, drop_blocks).await;
        }
        shard.sleep_ms(100).await;
        shard.start_nodes(5..10).await;
        assert!(shard.get_height(0) > shard.get_height(9) + 8);
        shard.wait_for_progress().await;
        shard.assert_chains_agree().await;
    });
}

/// The node receives 60 kB/s on the recovery channel from all peers together, so a frame takes several
/// times the timeout of a download.
#[test]
fn a_backfill_finishes_on_a_link_that_is_too_slow_for_the_timeout() {
    run_stopped_shard(55, 0, async |shard| {
        let idle_times = Arc::default();
        for peer in (0..10).map(get_peer) {
            let context = shard.cluster.context.child("links");
            let cap_recovery = |inputs: &mut NodeInputs| {
                let transport = &mut inputs.transport;
                let mut channels = std::mem::take(&mut transport.channels);
                (transport.channels).extend(channels.remove_entry(&ChannelId::Recovery));
                cap_shared_links(context, transport, 60_000, Arc::clone(&idle_times));
                transport.channels.extend(channels);
            };
            shard.cluster.start_modified_node(peer, cap_recovery).await;
        }
        shard.wait_for_progress().await;
        shard.crash_nodes([NODE]).await;
        shard.run_load(40_000).await;
        shard.start_nodes([NODE]).await;
        shard.wait_until_voting().await;
        assert!(!shard.get_chain(NODE).has_full_history());
        let (chain, mut elapsed_seconds) = (shard.get_chain(NODE), 0);
        while !(chain.has_full_history() && chain.is_caught_up()) {
            assert!(elapsed_seconds < 60, "phase={:?}", chain.phase());
            shard.run_load(1000).await;
            elapsed_seconds += 1;
        }
        println!("elapsed_seconds={elapsed_seconds}");
    });
}

#[test]
fn a_backfill_does_not_wait_for_a_catch_up_that_lacks_a_quorum() {
    run_shard(56, async |shard| {
        shard.run_load(20_000).await;
        let peers = Vec::from_iter((0..10).map(get_peer));
        shard.cluster.stop_nodes(&peers).await;
        let disk = shard.cluster.disks.get_mut(&get_peer(NODE)).unwrap();
        disk.history = Arc::default();
        shard.start_nodes(0..6).await;
        assert!(!shard.get_chain(NODE).has_full_history());
        shard.sleep_ms(15_000).await;
        assert_eq!(shard.get_chain(NODE).phase(), Phase::CatchingUp);
        assert!(shard.get_chain(NODE).has_full_history());
    });
}
