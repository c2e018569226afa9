//! Computes the worst-case settlement of a cross-shard transfer from the timing policy.

use super::Timeouts;
use shardnote_protocol::genesis::MAX_FAULTY_COUNT;
use std::time::Duration;

/// From one node to another, on the network for which the bound is stated.
const LINK_DELAY: Duration = Duration::from_millis(10);
/// The source shard, its zone, the root and the destination shard.
const BLOCK_COUNT: u32 = 4;
const FAULTY_COUNT: u32 = MAX_FAULTY_COUNT as u32;

/// Returns the delays of one transfer if 3 Byzantine leaders precede each of its blocks.
fn list_delays(timeouts: &Timeouts) -> [Duration; 6] {
    let (view_timeout, grace_period) = (timeouts.view, timeouts.grace_period());
    let relay = timeouts
        .gossip_backup_delay
        .max(timeouts.gossip_repeat_delay)
        + timeouts.gossip_poll_interval;
    // A partly withheld block is requested when the view expires, arrives, and is voted on.
    let faulty_view = view_timeout + grace_period.max(LINK_DELAY * 7 / 2);
    // A leader waits for its parent's finalization. A proposal and two rounds of votes follow.
    let honest_view = view_timeout / 2 + 3 * LINK_DELAY;
    // An announcement and a pull. Each faulty sender of a lower rank delays the pull by one step.
    let pulled_report = timeouts.pull_step * FAULTY_COUNT + LINK_DELAY * 3 / 2;
    // A batch that arrives sooner waits longer, but only until it has this age.
    let paced_wait = (timeouts.max_paced_batch_age).saturating_sub(3 * LINK_DELAY + pulled_report);
    [
        relay,
        faulty_view * FAULTY_COUNT * BLOCK_COUNT,
        honest_view * BLOCK_COUNT,
        2 * pulled_report + LINK_DELAY,
        // Until the first three blocks are due. A mint is due at once.
        timeouts.seal_wait.max(timeouts.block_interval)
            + timeouts.shard_report_wait.max(paced_wait)
            + timeouts.seal_collection,
        // Rule RELAY-1: a zone node pulls the block that its faulty sender has not pushed.
        2 * LINK_DELAY,
    ]
}

#[test]
fn worst_case_settlement_is_at_most_2930_ms() {
    let timeouts = Timeouts::new(1000);
    let delays = list_delays(&timeouts);
    let total: Duration = delays.iter().sum();
    assert!(total <= Duration::from_millis(2930), "delays={delays:?}");
}
