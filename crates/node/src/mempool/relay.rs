//! The gossip timer of one pooled transaction.

use crate::timing::{Timeouts, convert_to_ms};

/// The interval between repeats doubles at most this often.
const MAX_DOUBLING_COUNT: u32 = 3;

/// When a pooled transaction must be gossiped.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RelayState {
    /// Whether this node or a peer has sent it to the committee.
    pub is_gossiped: bool,
    /// `None` unless a client has submitted it to this node.
    pub timer_start_ms: Option<u64>,
    /// How often this node has repeated it.
    pub repeat_count: u32,
}

impl RelayState {
    /// Tells whether to gossip now, and if so restarts the timer. A backup waits for the other node's
    /// gossip. A transaction that does not become final is repeated, because a faulty node may have
    /// sent it to the backups only.
    pub fn poll_timer(&mut self, now_ms: u64, timeouts: &Timeouts, allows_repeat: bool) -> bool {
        let delay = match (self.is_gossiped, self.repeat_count) {
            (false, _) => timeouts.gossip_backup_delay,
            _ if !allows_repeat => return false,
            (true, 0) => timeouts.gossip_repeat_delay,
            (true, count) => {
                timeouts.gossip_repeat_interval * (1 << MAX_DOUBLING_COUNT.min(count - 1))
            }
        };
        let is_due =
            (self.timer_start_ms).is_some_and(|start_ms| start_ms + convert_to_ms(delay) <= now_ms);
        if is_due {
            self.repeat_count += u32::from(self.is_gossiped);
            (self.is_gossiped, self.timer_start_ms) = (true, Some(now_ms));
        }
        is_due
    }
}
