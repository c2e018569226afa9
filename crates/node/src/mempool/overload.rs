//! Decides when the shard cannot finalize new transactions in time, so that clients are refused.

use std::collections::VecDeque;

/// This many transactions fit one quick block, however long they have waited for a leader.
const MIN_WAITING_LIMIT: usize = 512;

/// The shard is behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the shard is overloaded: waiting_count={waiting_count} transactions have waited up to wait_ms={wait_ms}"
)]
pub(super) struct Overload {
    waiting_count: usize,
    wait_ms: u64,
}

pub(super) struct OverloadDetector {
    epoch_ms: u64,
    /// The time and transaction count of each block of the epoch that ends at the newest block.
    /// It does not age during a stall, so a change of leader leaves the measured rate as it was.
    blocks: VecDeque<(u64, usize)>,
}

impl OverloadDetector {
    pub fn new(epoch_ms: u64) -> Self {
        Self {
            epoch_ms,
            blocks: VecDeque::new(),
        }
    }

    pub fn record_block(&mut self, now_ms: u64, transaction_count: usize) {
        let is_old = |(time_ms, _): &mut (u64, usize)| *time_ms + self.epoch_ms <= now_ms;
        while self.blocks.pop_front_if(is_old).is_some() {}
        self.blocks.push_back((now_ms, transaction_count));
    }

    /// Fails if the oldest transaction has waited for half an epoch, and the waiting ones are more
    /// than the shard finalizes in three quarters of one.
    pub fn check_backlog(&self, waiting_count: usize, wait_ms: u64) -> Result<(), Overload> {
        let count_per_epoch: usize = self.blocks.iter().map(|(_, count)| count).sum();
        let limit = MIN_WAITING_LIMIT.max(count_per_epoch * 3 / 4);
        if wait_ms > self.epoch_ms / 2 && waiting_count > limit {
            return Err(Overload {
                waiting_count,
                wait_ms,
            });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_only_a_backlog_that_is_both_old_and_large_for_the_recent_rate() {
        // The transactions in each of the last blocks, 10 per epoch; the backlog; whether it passes.
        let rows = [
            ("a burst on an idle shard", 0, 5000, 500, true),
            ("the same burst, unserved", 0, 5000, 501, false),
            ("a long failover at the peak rate", 39, 512, 1300, true),
            ("a failover on a hot shard", 800, 6000, 750, true),
            ("saturation", 200, 1501, 750, false),
        ];
        for (name, block_size, waiting_count, wait_ms, is_expected_to_pass) in rows {
            let mut detector = OverloadDetector::new(1000);
            (0..30).for_each(|index| detector.record_block(index * 100, block_size));
            let result = detector.check_backlog(waiting_count, wait_ms);
            assert_eq!(result.is_ok(), is_expected_to_pass, "{name}");
        }
    }
}
