//! Rule LOG-9: stops voting while the clocks of the members rule out a quorum.
//!
//! Each view of such a stall adds a block and a nullification to the log, and only a finalization removes
//! them. Without this node's nullify votes, the views end no longer.

use super::Recovery;
use crate::runtime::Runtime;
use shardnote_protocol::genesis::QUORUM_SIZE;

/// A stall of this length adds a few MiB to the log.
const STALL_EPOCH_COUNT: u32 = 60;

impl<E: Runtime> Recovery<E> {
    /// Returns once no block has been finalized for [`STALL_EPOCH_COUNT`], and the clocks are a cause.
    pub(super) async fn wait_for_clock_stall(&self) {
        let (mut height, mut stall_epoch_count) = (0, 0);
        while stall_epoch_count < STALL_EPOCH_COUNT || !self.is_stalled_by_clocks() {
            self.context.sleep(self.replica.timeouts().epoch).await;
            let previous_height =
                std::mem::replace(&mut height, self.replica.chain.head().height());
            stall_epoch_count = match height == previous_height {
                true => stall_epoch_count.saturating_add(1),
                false => 0,
            };
        }
    }

    pub(super) async fn wait_for_agreeing_clocks(&self) {
        tracing::error!(
            "LOG-9: not voting until the clocks of 7 members agree. Correct the wrong ones"
        );
        while self.is_stalled_by_clocks() {
            (self.context.sleep(self.replica.timeouts().recovery_retry)).await;
        }
    }

    /// Tells whether a quorum answers, no quorum has about the local time, and no peer is ahead.
    fn is_stalled_by_clocks(&self) -> bool {
        let reports = self.list_current_reports();
        let agreeing_count = (reports.iter().filter(|report| !report.has_distant_clock)).count();
        reports.len() + 1 >= QUORUM_SIZE && agreeing_count + 1 < QUORUM_SIZE && self.get_lag(0) == 0
    }
}
