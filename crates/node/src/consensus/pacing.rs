//! When a leader proposes.

use super::ViewContext;
use crate::{Backlog, branch::Branch, timing::Timeouts};
use shardnote_protocol::chain::ChainId;
use std::time::Duration;

/// What a leader knows about the block it would extend.
#[derive(Clone, Copy)]
pub(super) struct ParentStatus {
    chain: ChainId,
    /// The parent has no finalization although a later view has ended. Only a descendant can get one.
    needs_descendant: bool,
}

impl ParentStatus {
    pub fn new(branch: &Branch, view: &ViewContext) -> Self {
        Self {
            chain: branch.get_state().header.chain,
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
    match (parent.chain, backlog) {
        (_, Backlog::Entries) => timeouts.block_interval,
        (ChainId::Root, _) => timeouts.epoch,
        _ if parent.needs_descendant => timeouts.block_interval,
        (ChainId::Zone(_), Backlog::Status) => timeouts.status_block_interval,
        (ChainId::Zone(_), Backlog::Empty) => timeouts.zone_heartbeat_interval,
        (ChainId::Shard(_), _) => timeouts.heartbeat_interval,
    }
}
