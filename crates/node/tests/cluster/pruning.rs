//! Nodes that have pruned their old blocks.

use crate::support::{SHARD, Shard, get_peer, run_stopped_shard_on};
use shardnote_history::SEGMENT_LIMIT;
use shardnote_node::testing::{DataImage, create_long_runner};
use shardnote_protocol::{committee_tracker::CommitteeTracker, pruning::PRUNING_AGE_EPOCHS};
use std::time::Duration;

const EPOCH_MS: u64 = 1000;
const IDLE_HEIGHT: u64 = 20;

fn is_pruned(shard: &Shard, index: u8) -> bool {
    let block = shard.get_chain(index).read_block(IDLE_HEIGHT);
    block.is_some_and(|block| block.body.is_pruned())
}

/// Node 0 returns with an old disk, and node 1 with an empty one.
#[test]
fn nodes_rejoin_a_committee_that_has_pruned() {
    let (seed, downtime_ms) = (30, PRUNING_AGE_EPOCHS * EPOCH_MS);
    let runner = create_long_runner(seed, Duration::from_millis(downtime_ms));
    run_stopped_shard_on(runner, seed, 0, async |shard| {
        shard.start_nodes(0..10).await;
        shard.wait_until_voting().await;
        shard.crash_nodes([0]).await;
        while shard.get_height(9) <= IDLE_HEIGHT {
            shard.sleep_ms(EPOCH_MS).await;
        }
        while shard.get_height(9) < 400 {
            shard.run_load(EPOCH_MS).await;
        }
        shard.sleep_ms(EPOCH_MS).await;
        assert!(!is_pruned(shard, 9), "PRUNE-2");

        shard.crash_nodes(1..10).await;
        shard.sleep_ms(downtime_ms).await;
        shard.start_nodes(2..10).await;
        shard.sleep_ms(40 * EPOCH_MS).await;
        assert!(
            !is_pruned(shard, 9),
            "PRUNE-2: only the clocks say that two days have passed"
        );

        // No root runs in this test, so no active time passes.
        shard.cluster.history_options.min_active_epoch_count = 0;
        shard.crash_nodes(2..10).await;
        shard.start_nodes(2..10).await;
        shard.sleep_ms(2 * EPOCH_MS).await;
        assert!((2..10).all(|index| is_pruned(shard, index)));

        (shard
            .cluster
            .restore_data(get_peer(1), DataImage::default()))
        .await;
        shard.start_nodes(0..2).await;
        shard.wait_until_voting().await;
        let has_history = |shard: &Shard| (0..2).all(|i| shard.get_chain(i).has_full_history());
        shard.run_load_until("backfill ends", has_history).await;
        let committees = CommitteeTracker::new(shard.cluster.network.genesis.clone(), &[]);
        for index in 0..2 {
            assert!(is_pruned(shard, index));
            let (chain, mut height) = (shard.get_chain(index), 1);
            while height <= chain.head().height() {
                let segment = chain.history().read_segment(height, SEGMENT_LIMIT).unwrap();
                let segment = segment.verify_history(&committees, SHARD, height, u64::MAX);
                height += segment.unwrap().blocks.len() as u64;
            }
        }
        shard.crash_nodes(7..10).await;
        shard.wait_for_progress().await;
    });
}
