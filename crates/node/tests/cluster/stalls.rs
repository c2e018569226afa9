//! Pauses and slow syncs of a node that the quorum needs, and timeouts that outlast their cause.

use crate::support::{Shard, get_peer, run_shard, run_stopped_shard};
use futures::{StreamExt, future::ready, stream::empty};
use shardnote_node::{ChannelId, NodeInputs, testing::Pauses};
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering},
};

const NODE: u8 = 0;

/// Stalls each of 6 consecutive syncs in turn, so one of them precedes the view of a dead leader.
/// Returns the longest wait for 3 blocks after a stall, and the node's highest backoff, in ms.
fn measure_stalls(min_stall_ms: u64) -> (u64, u128) {
    let (mut max_gap_ms, mut max_backoff_ms) = (0, 0);
    for success_count in 0..6 {
        // The ends of the stalls cover the interval of the status poll.
        let stall_ms = min_stall_ms + 140 * u64::from(success_count);
        run_shard(70, async |shard| {
            shard.wait_for_progress().await;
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

fn drop_messages(
    inputs: &mut NodeInputs,
    channel_id: ChannelId,
    is_dropped: impl Fn(&[u8]) -> bool + Send + Sync + 'static,
) {
    let channel = inputs.transport.channels.get_mut(&channel_id).unwrap();
    let send = channel.send.clone();
    channel.send = Arc::new(move |recipients, message, is_priority| {
        if !is_dropped(&message) {
            send(recipients, message, is_priority);
        }
    });
}

/// Makes every sync of one node take 1.2 s. Returns the longest wait for one of the next 12 blocks, in ms.
async fn measure_gap_with_slow_disk(shard: &mut Shard) -> u64 {
    let disk = &shard.cluster.disks[&get_peer(NODE)];
    disk.latency.stall_all_syncs(1200);
    let mut max_gap_ms = 0;
    for _ in 0..12 {
        let height = shard.get_height(4);
        let has_grown = |shard: &Shard| shard.get_height(4) > height;
        max_gap_ms = max_gap_ms.max(shard.run_load_until("a block is final", has_grown).await);
    }
    max_gap_ms
}

/// The nodes that cast no vote, and the phase of the status poll at which the disk turns slow.
const SLOW_DISK_CASES: [([u8; 3], u64); 3] = [([2, 5, 8], 0), ([1, 2, 3], 350), ([7, 8, 9], 700)];

/// Rule TIME-1. The quorum needs the slow node, so it is no outlier.
#[test]
fn a_disk_that_turns_slow_does_not_halt_a_chain_of_7_nodes() {
    for (dead_indexes, delay_ms) in SLOW_DISK_CASES {
        run_shard(71, async |shard| {
            shard.crash_nodes(dead_indexes).await;
            shard.run_load(8000 + delay_ms).await;
            let gap_ms = measure_gap_with_slow_disk(shard).await;
            assert!(
                gap_ms < 10_000,
                "dead_indexes={dead_indexes:?} gap_ms={gap_ms}"
            );
        });
    }
}

/// Three nodes claim in every status that they vote, but send no vote, or repeat their first one.
fn check_slow_disk_with_withheld_votes(repeats_first_vote: bool) {
    for (silent_indexes, delay_ms) in SLOW_DISK_CASES {
        run_stopped_shard(71, 0, async |shard| {
            for index in 0..10 {
                let start = (shard.cluster).start_modified_node(get_peer(index), |inputs| {
                    if silent_indexes.contains(&index) {
                        let channel =
                            (inputs.transport.channels.get_mut(&ChannelId::Votes)).unwrap();
                        let (send, first_vote) = (channel.send.clone(), OnceLock::new());
                        channel.send = Arc::new(move |recipients, vote, is_priority| {
                            if repeats_first_vote {
                                send(
                                    recipients,
                                    first_vote.get_or_init(|| vote).clone(),
                                    is_priority,
                                );
                            }
                        });
                        drop_messages(inputs, ChannelId::Certificates, |_| true);
                        // With their own votes they would finalize alone, and serve those blocks.
                        let channel =
                            (inputs.transport.channels.get_mut(&ChannelId::Votes)).unwrap();
                        let messages = std::mem::replace(&mut channel.messages, empty().boxed());
                        channel.messages = messages.filter(|_| ready(false)).boxed();
                    }
                });
                start.await;
            }
            shard.run_load(8000 + delay_ms).await;
            let gap_ms = measure_gap_with_slow_disk(shard).await;
            assert!(
                gap_ms < 10_000,
                "the chain halts: silent_indexes={silent_indexes:?} gap_ms={gap_ms}"
            );
        });
    }
}

/// Rule TIME-1.
#[test]
fn a_disk_that_turns_slow_does_not_halt_a_chain_with_3_nodes_that_only_answer_polls() {
    check_slow_disk_with_withheld_votes(false);
}

/// Rule TIME-1.
#[test]
fn a_disk_that_turns_slow_does_not_halt_a_chain_with_3_nodes_that_repeat_an_old_vote() {
    check_slow_disk_with_withheld_votes(true);
}

/// Loses all blocks until the view timeout exceeds 10 s, and a view's proposal with them. Then the
/// nodes at `offsets` from that view's leader stop or restart. Returns the ms until the next block.
fn measure_gap_after_lost_blocks(dead_indexes: &[u8], offsets: &[u8], restarts: bool) -> u64 {
    run_stopped_shard(72, 0, async |shard| {
        let loses_blocks = Arc::new(AtomicBool::new(false));
        for index in (0..10).filter(|index| !dead_indexes.contains(index)) {
            let loses_blocks = loses_blocks.clone();
            let start = (shard.cluster).start_modified_node(get_peer(index), |inputs| {
                drop_messages(inputs, ChannelId::Blocks, move |_| {
                    loses_blocks.load(Ordering::Relaxed)
                });
            });
            start.await;
        }
        shard.wait_for_progress().await;
        loses_blocks.store(true, Ordering::Relaxed);
        let node = &shard.cluster.nodes[&get_peer(4)];
        let (chain, timing) = (node.chain.clone(), node.timing.clone());
        while timing.timeouts().view.as_secs() < 10 || chain.view().1 != 5 {
            shard.run_load(50).await;
        }
        shard.run_load(500).await;
        loses_blocks.store(false, Ordering::Relaxed);
        for peer in offsets.iter().map(|offset| get_peer(5 + offset)) {
            shard.cluster.crash_node(peer).await;
            if restarts {
                shard.cluster.start_node(peer).await;
            }
        }
        let height = shard.get_height(4);
        (shard.run_load_until("a block is final", |shard| shard.get_height(4) > height)).await
    })
}

/// Rule TIME-4.
#[test]
fn a_long_timeout_does_not_keep_a_view_open_that_cannot_be_finalized() {
    let gaps_ms = [
        measure_gap_after_lost_blocks(&[], &[1, 2, 3, 4], true),
        measure_gap_after_lost_blocks(&[0, 1, 2], &[1], true),
        measure_gap_after_lost_blocks(&[], &[0, 1, 2], false),
    ];
    assert!(
        gaps_ms.iter().all(|gap_ms| *gap_ms < 3000),
        "gaps_ms={gaps_ms:?}"
    );
}

/// Rules TIME-5 to TIME-7. The quorum needs a node that runs for 30 ms of every 330, and a shard is
/// offered 600 transactions, or 750 kB, per second.
#[test]
fn a_paused_voter_costs_no_block_and_no_capacity() {
    run_shard(73, async |shard| {
        let dead_indexes = [0, 4, 8];
        shard.wait_for_progress().await;
        shard.crash_nodes(dead_indexes).await;
        shard.run_load(1000).await;
        let (pause_ms, period_ms) = (300, 330);
        let latency = shard.cluster.disks[&get_peer(2)].latency.clone();
        latency.set_pauses(Some(Pauses {
            pause_ms,
            period_ms,
        }));
        let (first_height, mut max_backlog) = (shard.get_height(1) + 1, 0);
        for _ in 0..120 {
            for _ in 0..29 {
                let transaction = shard.create_transaction();
                shard.source.submit_transaction(transaction);
            }
            shard.run_load(50).await;
            max_backlog = max_backlog.max(shard.source.transactions.lock().len());
        }
        assert!(max_backlog < 900, "max_backlog={max_backlog}");

        let chain = shard.get_chain(1);
        for height in first_height..=shard.get_height(1) {
            let proof = chain.read_header_proof(height).unwrap();
            let context = proof.header.context;
            let mut skipped_views = context.parent_view + 1..context.view;
            assert!(
                proof.descendants.is_empty()
                    && skipped_views.all(|view| dead_indexes.contains(&((view % 10) as u8))),
                "the view of a live leader was nullified: context={context:?}"
            );
        }
    });
}
