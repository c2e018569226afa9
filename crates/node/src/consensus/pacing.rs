//! When a leader proposes.

use super::ViewContext;
use crate::{Backlog, branch::Branch, timing::Timeouts};
use shardnote_protocol::chain::ChainId;
use std::time::Duration;

/// Each unfinalized block beyond this many delays the next one by `1 / BACKOFF_DIVISOR` epochs more.
///
/// A committee can notarize without finalizing, as when one of 7 remaining nodes is slow. Every such
/// block lengthens the proof of the ones before it, and a batch whose proof exceeds a report's size
/// limit would never be settled.
const BACKOFF_BLOCK_COUNT: usize = 32;
const BACKOFF_DIVISOR: u32 = 16;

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
