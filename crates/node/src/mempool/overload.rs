//! Decides when the shard cannot finalize new transactions in time, so that clients are refused.
//!
//! Gossip is never refused for these reasons. Another node has acknowledged it, so nodes with
//! different views of the load still hold the same transactions.

use super::class::ByClass;
use crate::timing::{Timing, convert_to_ms};
use std::collections::VecDeque;

/// This many retail transactions fit one quick block, however long they have waited for a leader.
const MIN_RETAIL_LIMIT: usize = 512;
/// The limit of waiting bulk transactions while nothing has waited: six blocks of them.
const MAX_BULK_LIMIT: usize = 384;
/// The limit under any load, and so the share of bulk transactions beside saturating retail.
const MIN_BULK_LIMIT: usize = 48;

/// The transactions of one class that a node holds and that are not final.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Waiting {
    pub count: usize,
    pub output_count: usize,
    /// Of the oldest.
    pub wait_ms: u64,
}

/// Why a new transaction would settle late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Overload {
    #[error(
        "the shard is overloaded: waiting_count={waiting_count} transactions have waited up to wait_ms={wait_ms}"
    )]
    Retail { waiting_count: usize, wait_ms: u64 },
    #[error("the shard has reached its limit={limit} of waiting payouts and sweeps")]
    Bulk { limit: usize },
    #[error(
        "the {tier} is overloaded: output_count={output_count} outputs of the shard wait for it, and limit={limit}"
    )]
    Parent {
        tier: &'static str,
        output_count: usize,
        limit: usize,
    },
}

impl Overload {
    pub fn limit_name(self) -> &'static str {
        match self {
            Self::Retail { .. } => "shard_backlog",
            Self::Bulk { .. } => "bulk_backlog",
            Self::Parent { .. } => "parent_backlog",
        }
    }
}

pub(super) struct OverloadDetector {
    timing: Timing,
    /// The time and retail count of each block of the epoch that ends at the newest block.
    /// It does not age during a stall, so a change of leader leaves the measured rate as it was.
    blocks: VecDeque<(u64, usize)>,
}

impl OverloadDetector {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            blocks: VecDeque::new(),
        }
    }

    pub fn record_block(&mut self, now_ms: u64, retail_count: usize) {
        let epoch_ms = convert_to_ms(self.timing.timeouts().epoch);
        let is_old = |(time_ms, _): &mut (u64, usize)| *time_ms + epoch_ms <= now_ms;
        while self.blocks.pop_front_if(is_old).is_some() {}
        self.blocks.push_back((now_ms, retail_count));
    }

    /// Fails if the oldest retail transaction has waited for `max_retail_wait`, and the waiting ones
    /// are more than the shard finalizes in `retail_queue`.
    pub fn check_retail(&self, retail: Waiting) -> Result<(), Overload> {
        let count_per_epoch: usize = self.blocks.iter().map(|(_, count)| count).sum();
        let timeouts = self.timing.timeouts();
        let epoch_count = timeouts.retail_queue.div_duration_f64(timeouts.epoch);
        let limit = MIN_RETAIL_LIMIT.max((count_per_epoch as f64 * epoch_count) as usize);
        if retail.wait_ms > convert_to_ms(timeouts.max_retail_wait) && retail.count > limit {
            return Err(Overload::Retail {
                waiting_count: retail.count,
                wait_ms: retail.wait_ms,
            });
        }
        Ok(())
    }

    /// Fails if the waiting bulk transactions have reached a limit that shrinks as either class
    /// waits longer. The queue is thus at the sender, where it delays no accepted transaction.
    pub fn check_bulk(&self, waiting: ByClass<Waiting>) -> Result<(), Overload> {
        let max_wait_ms = convert_to_ms(self.timing.timeouts().max_bulk_wait).max(1);
        let spare_ms = max_wait_ms.saturating_sub(waiting.retail.wait_ms.max(waiting.bulk.wait_ms));
        let limit = MIN_BULK_LIMIT.max(MAX_BULK_LIMIT * spare_ms as usize / max_wait_ms as usize);
        if waiting.bulk.count >= limit {
            return Err(Overload::Bulk { limit });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_waiting(count: usize, wait_ms: u64) -> Waiting {
        Waiting {
            count,
            output_count: 0,
            wait_ms,
        }
    }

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
            let mut detector = OverloadDetector::new(Timing::new(1000));
            (0..30).for_each(|index| detector.record_block(index * 100, block_size));
            let result = detector.check_retail(create_waiting(waiting_count, wait_ms));
            assert_eq!(result.is_ok(), is_expected_to_pass, "{name}");
        }
    }

    #[test]
    fn bulk_limit_shrinks_with_the_wait_of_either_class_but_never_to_zero() {
        let detector = OverloadDetector::new(Timing::new(1000));
        let rows = [(0, 0, 384), (400, 0, 192), (100, 600, 96), (9000, 9000, 48)];
        for (retail_wait_ms, bulk_wait_ms, limit) in rows {
            let results = [limit - 1, limit].map(|count| {
                detector.check_bulk(ByClass {
                    retail: create_waiting(8000, retail_wait_ms),
                    bulk: create_waiting(count, bulk_wait_ms),
                })
            });
            assert_eq!(results, [Ok(()), Err(Overload::Bulk { limit })]);
        }
    }
}
