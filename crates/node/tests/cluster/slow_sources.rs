//! Peers that answer every request, but as slowly as the timeouts allow.

use crate::support::{Shard, get_peer, run_customized_shard, run_shard};
use commonware_runtime::{Clock, Spawner, Supervisor};
use shardnote_ledger::create_checkpoint;
use shardnote_node::{
    ChannelId, NodeInputs, Phase,
    testing::{DataImage, create_runner},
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

/// Restarts nodes 1 to 3, which deliver one in `period` of their recovery messages above `min_size`, and
/// that after 1.9 s. They are the first to report their status. Returns how many they have delivered.
async fn slow_down_sources(shard: &mut Shard, min_size: usize, period: usize) -> Arc<AtomicUsize> {
    let delivered_count = Arc::new(AtomicUsize::new(0));
    shard.crash_nodes(1..4).await;
    for peer in (1..4).map(get_peer) {
        let (context, delivered_count) =
            (shard.cluster.context.child("slow"), delivered_count.clone());
        let delay_messages = |inputs: &mut NodeInputs| {
            let channel = (inputs.transport.channels.get_mut(&ChannelId::Recovery)).unwrap();
            let (send, large_count) = (channel.send.clone(), AtomicUsize::new(1));
            channel.send = Arc::new(move |recipients, message, is_priority| {
                // A status with a certified header is as large as a block. Its tag follows the id.
                if message.len() <= min_size || message[10] == 0 {
                    send(recipients, message, is_priority);
                } else if large_count
                    .fetch_add(1, Ordering::Relaxed)
                    .is_multiple_of(period)
                {
                    let (send, delivered_count) = (send.clone(), delivered_count.clone());
                    context.child("delay").spawn(move |context| async move {
                        context.sleep(Duration::from_millis(1900)).await;
                        delivered_count.fetch_add(1, Ordering::Relaxed);
                        send(recipients, message, is_priority);
                    });
                }
            });
        };
        (shard.cluster.start_modified_node(peer, delay_messages)).await;
    }
    shard.wait_until_voting().await;
    // The restarted nodes may have caught up from each other.
    delivered_count.store(0, Ordering::Relaxed);
    for peer in (7..10).map(get_peer) {
        shard.cluster.set_link(peer, get_peer(NODE), None).await;
    }
    delivered_count
}

/// The chain grows by about 30 blocks during each slow response, and the node must get within 8.
#[test]
fn replay_asks_each_slow_source_once() {
    run_shard(50, async |shard| {
        shard.crash_nodes([NODE]).await;
        shard.run_load(3000).await;
        let slow_response_count = slow_down_sources(shard, 1000, 1).await;
        shard.start_nodes([NODE]).await;
        shard.wait_until_voting().await;
        assert_eq!(slow_response_count.load(Ordering::Relaxed), 3);
    });
}

/// The gap has 5 frames.
#[test]
fn backfill_leaves_slow_sources() {
    run_shard(51, async |shard| {
        shard.crash_nodes([NODE]).await;
        shard.run_load(70_000).await;
        let slow_response_count = slow_down_sources(shard, 300_000, 1).await;
        shard.start_nodes([NODE]).await;
        shard.wait_until_voting().await;
        assert!(!shard.get_chain(NODE).has_full_history());
        let has_history = |shard: &Shard| shard.get_chain(NODE).has_full_history();
        shard.run_load_until("backfilled", has_history).await;
        assert_eq!(slow_response_count.load(Ordering::Relaxed), 3);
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
        let slow_chunk_count = slow_down_sources(shard, 100_000, 3).await;
        shard.start_nodes([NODE]).await;
        shard.sleep_ms(40_000).await;
        assert_eq!(shard.get_chain(NODE).phase(), Phase::Voting);
        assert_eq!(slow_chunk_count.load(Ordering::Relaxed), 3, "one from each");
    });
}

/// The chain grows by about 250 kB/s.
#[test]
fn catches_up_although_the_chain_grows_faster_than_one_connection_carries() {
    run_shard(53, async |shard| {
        shard.crash_nodes(0..10).await;
        shard.cluster.connection_bytes_per_second = Some(200_000);
        shard.start_nodes(1..10).await;
        for step in 0..320 {
            if step == 120 {
                shard.start_nodes([NODE]).await;
            }
            for _ in 0..9 {
                let transaction = shard.create_transaction();
                shard.source.submit_transaction(transaction);
            }
            shard.run_load(50).await;
        }
        assert_eq!(shard.get_chain(NODE).phase(), Phase::Voting);
        let heights = [NODE, 1].map(|index| shard.get_height(index));
        assert!(heights[0] + 2 >= heights[1], "heights={heights:?}");
    });
}
