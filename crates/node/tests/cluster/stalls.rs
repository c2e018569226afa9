//! One slow sync on a node that the quorum needs.

use crate::support::{get_peer, run_shard};

const NODE: u8 = 0;

/// Stalls each of 6 consecutive syncs in turn, so one of them precedes the view of a dead leader.
/// Returns the longest wait for 3 blocks after a stall, and the node's highest backoff, in ms.
fn measure_stalls(min_stall_ms: u64) -> (u64, u128) {
    let (mut max_gap_ms, mut max_backoff_ms) = (0, 0);
    for success_count in 0..6 {
        // The ends of the stalls cover the interval of the status poll.
        let stall_ms = min_stall_ms + 140 * u64::from(success_count);
        run_shard(70, async |shard| {
            shard.crash_nodes([2, 5, 8]).await;
            shard.run_load(1500).await;
            let disk = &shard.cluster.disks[&get_peer(NODE)];
            disk.latency.stall_sync_after(success_count, stall_ms);
            shard.run_load(300).await;
            shard.sleep_ms(stall_ms - 300).await;
            for _ in 0..10 {
                max_gap_ms = max_gap_ms.max(shard.wait_for_progress().await);
                let timeouts = shard.cluster.nodes[&get_peer(NODE)].timing.timeouts();
                max_backoff_ms = max_backoff_ms.max(timeouts.backoff.as_millis());
            }
        });
    }
    (max_gap_ms, max_backoff_ms)
}

/// Rule TIME-1.
#[test]
fn one_slow_sync_does_not_raise_the_backoff() {
    let (gap_ms, backoff_ms) = measure_stalls(10_500);
    assert!(
        gap_ms < 1000 && backoff_ms == 0,
        "gap_ms={gap_ms} backoff_ms={backoff_ms}"
    );
}

#[test]
fn a_timeout_that_is_63_epochs_overdue_ends_at_once() {
    let (gap_ms, _) = measure_stalls(63_000);
    assert!(gap_ms < 1000, "gap_ms={gap_ms}");
}
