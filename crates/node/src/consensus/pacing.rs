//! When a leader proposes, and how much.

use super::ViewContext;
use crate::{Backlog, branch::Branch, timing::Timeouts};
use shardnote_protocol::{block::MAX_BLOCK_SIZE, chain::ChainId};
use std::time::Duration;

/// Each unfinalized block beyond this many delays the next one by `1 / BACKOFF_DIVISOR` epochs more.
///
/// A committee can notarize without finalizing, as when one of 7 remaining nodes is slow. Every such
/// block lengthens the proof of the ones before it, and a batch whose proof exceeds a report's size
/// limit would never be settled.
const BACKOFF_BLOCK_COUNT: usize = 32;
const BACKOFF_DIVISOR: u32 = 16;
/// About 300 payments.
const INITIAL_SIZE_LIMIT: usize = 384 << 10;
const MIN_SIZE_LIMIT: usize = 96 << 10;

/// What a leader knows about the block it would extend.
#[derive(Clone, Copy)]
pub(super) struct ParentStatus {
    chain: ChainId,
    /// The parent has no finalization although a later view has ended. Only a descendant can get one.
    needs_descendant: bool,
    unfinalized_count: usize,
}

impl ParentStatus {
    pub fn new(branch: &Branch, view: &ViewContext) -> Self {
        Self {
            chain: branch.get_state().header.chain,
            unfinalized_count: branch.blocks.len(),
            needs_descendant: !branch.blocks.is_empty() && view.parent.0.next() < view.round.view(),
        }
    }
}

/// Returns how long after the parent a block is due.
///
/// The result for [`Backlog::Empty`] is when even a block without entries is due.
pub(super) fn get_block_delay(
    parent: ParentStatus,
    backlog: Backlog,
    timeouts: &Timeouts,
) -> Duration {
    let delay = match (parent.chain, backlog) {
        (_, Backlog::Entries) => timeouts.block_interval,
        (ChainId::Root, _) => timeouts.epoch,
        _ if parent.needs_descendant => timeouts.block_interval,
        (ChainId::Zone(_), Backlog::Status) => timeouts.status_block_interval,
        (ChainId::Zone(_), Backlog::Empty) => timeouts.zone_heartbeat_interval,
        (ChainId::Shard(_), _) => timeouts.heartbeat_interval,
    };
    let excess_count = parent.unfinalized_count.saturating_sub(BACKOFF_BLOCK_COUNT);
    delay + timeouts.epoch * excess_count as u32 / BACKOFF_DIVISOR
}

/// Returns how many bytes of entries a block may have that is proposed `elapsed` after its parent.
///
/// A stall leaves a backlog. If a full block then takes longer than the timeouts to build, send and
/// verify, every leader fails in the same way. So the size at most doubles from block to block, and
/// halves with each leader timeout that passes without one.
pub(super) fn get_size_limit(
    chain: ChainId,
    parent_size: usize,
    elapsed: Duration,
    timeouts: &Timeouts,
) -> usize {
    let (size, overdue) = match chain {
        // What a seal leaves out can wait a whole epoch, so only a stalled root shrinks its blocks.
        ChainId::Root => (MAX_BLOCK_SIZE, elapsed.saturating_sub(3 * timeouts.epoch)),
        _ => (INITIAL_SIZE_LIMIT.max(2 * parent_size), elapsed),
    };
    let halving_count = (overdue.as_micros() / timeouts.leader.as_micros()).min(8);
    (size >> halving_count).max(MIN_SIZE_LIMIT)
}

#[cfg(test)]
mod tests {
    use super::*;
    use shardnote_protocol::chain::ShardId;

    #[test]
    fn a_day_without_finalization_adds_fewer_than_2000_blocks() {
        let timeouts = Timeouts::new(1000);
        let get_delay = |unfinalized_count| {
            let parent = ParentStatus {
                chain: ChainId::Shard(ShardId(0)),
                needs_descendant: true,
                unfinalized_count,
            };
            get_block_delay(parent, Backlog::Empty, &timeouts)
        };
        assert_eq!(get_delay(BACKOFF_BLOCK_COUNT), timeouts.block_interval);
        assert!((0..2000).map(get_delay).sum::<Duration>() > Duration::from_hours(24));
    }
}
