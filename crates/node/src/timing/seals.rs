//! When the root seals, and when zones and shards make the blocks that lead to a seal.
//!
//! At the peak the three tiers work in *rounds*. Each shard proposes when a seal arrives, each zone
//! when all its shards have reported, and the root when all zones have. A transfer then waits only for
//! its first block. Every wait is bounded, and counts from an arrival at this node instead of from the
//! parent block, so a leader that leaves entries out cannot postpone them.

use super::{Timeouts, convert_to_ms};
use std::time::Duration;

/// So many transactions are worth a block of their own.
pub(crate) const MAX_ROUND_TRANSACTION_COUNT: usize = 128;

/// When the batches that a zone or the root has not certified reached this node.
#[derive(Clone, Debug)]
pub(crate) struct BatchArrivals {
    /// Of the first batch of each child chain that has one, in ascending order. It is not empty.
    times_ms: Vec<u64>,
    child_count: usize,
}

impl BatchArrivals {
    /// Takes the first arrival of each child chain. Returns `None` if no batch waits.
    pub fn new(times_ms: impl ExactSizeIterator<Item = Option<u64>>) -> Option<Self> {
        let (child_count, mut times_ms) = (times_ms.len(), Vec::from_iter(times_ms.flatten()));
        times_ms.sort_unstable();
        (!times_ms.is_empty()).then_some(Self {
            times_ms,
            child_count,
        })
    }

    /// Returns when `child_count` children had reported, or `u64::MAX` while fewer have.
    fn get_time_ms(&self, child_count: usize) -> u64 {
        *self.times_ms.get(child_count - 1).unwrap_or(&u64::MAX)
    }
}

/// The zones' reports that no seal holds yet.
#[derive(Clone, Debug)]
pub(crate) enum WaitingReports {
    /// None has a batch. `oldest_ms` is the timestamp of the oldest.
    Statuses { oldest_ms: u64 },
    /// Rule SEAL-1 allows their seal from `allowed_ms`, which is 0 if they mix enough transfers.
    Batches {
        allowed_ms: u64,
        arrivals: BatchArrivals,
    },
}

fn add_duration(time_ms: u64, duration: Duration) -> u64 {
    time_ms.saturating_add(convert_to_ms(duration))
}

/// Returns the timestamp at which `reports` need a seal. Rule SEAL-1 gives only the earliest time.
pub(crate) fn compute_seal_time_ms(reports: WaitingReports, timeouts: &Timeouts) -> u64 {
    match reports {
        WaitingReports::Statuses { oldest_ms } => add_duration(oldest_ms, timeouts.epoch),
        WaitingReports::Batches {
            allowed_ms,
            arrivals,
        } => {
            let collected_ms = add_duration(arrivals.get_time_ms(1), timeouts.seal_collection);
            let half_ms = arrivals.get_time_ms(arrivals.child_count.div_ceil(2));
            match allowed_ms {
                0 => (arrivals.get_time_ms(arrivals.child_count))
                    .min(add_duration(half_ms, timeouts.zone_report_wait))
                    .min(collected_ms),
                _ => collected_ms.clamp(
                    allowed_ms,
                    add_duration(allowed_ms, timeouts.max_seal_delay),
                ),
            }
        }
    }
}

/// Returns when a zone's block with the batches of `arrivals` is due. `parent_ms` and `oldest_ms` are the
/// timestamps of its parent and of its oldest batch.
pub(crate) fn compute_zone_time_ms(
    arrivals: &BatchArrivals,
    [parent_ms, oldest_ms]: [u64; 2],
    timeouts: &Timeouts,
) -> u64 {
    let first_ms = arrivals.get_time_ms(1);
    let paced_ms = add_duration(parent_ms.min(first_ms), timeouts.zone_block_interval)
        .min(add_duration(oldest_ms, timeouts.max_paced_batch_age));
    (add_duration(first_ms, timeouts.shard_report_wait).max(paced_ms))
        .min(arrivals.get_time_ms(arrivals.child_count))
}

/// Whether seals come often enough to pace a shard's blocks. It depends only on certified headers, so
/// the nodes of a committee agree.
#[derive(Default)]
pub(crate) struct SealRate {
    epoch: u64,
    timestamp_ms: u64,
    has_rounds: bool,
}

impl SealRate {
    /// Records the newest seal that the node knows.
    pub fn record_seal(&mut self, epoch: u64, timestamp_ms: u64, timeouts: &Timeouts) {
        if epoch <= self.epoch {
            return;
        }
        let interval_ms = timestamp_ms.abs_diff(self.timestamp_ms) / (epoch - self.epoch);
        let max_interval = match self.has_rounds {
            true => timeouts.max_round_interval,
            false => timeouts.round_start_interval,
        };
        *self = Self {
            epoch,
            timestamp_ms,
            has_rounds: interval_ms <= convert_to_ms(max_interval),
        };
    }

    /// Returns how long a new transaction can stay unverified after a block, without delaying the next.
    pub fn get_lazy_interval(&self, timeouts: &Timeouts) -> Duration {
        match self.has_rounds {
            true => timeouts.seal_wait,
            false => timeouts.block_interval + timeouts.verification_interval,
        }
    }

    /// Returns until when `transaction_count` transactions wait for the next seal, if they do. The
    /// oldest reached this node at `arrival_ms`.
    pub fn get_wait_end_ms(
        &self,
        transaction_count: usize,
        arrival_ms: u64,
        timeouts: &Timeouts,
    ) -> Option<u64> {
        let is_seal_expected = self.has_rounds
            && arrival_ms <= add_duration(self.timestamp_ms, timeouts.max_round_interval);
        (is_seal_expected && transaction_count < MAX_ROUND_TRANSACTION_COUNT)
            .then(|| add_duration(arrival_ms, timeouts.seal_wait))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use WaitingReports::{Batches, Statuses};

    /// Returns the arrivals from the first of 4 children.
    fn create_arrivals(times_ms: &[u64]) -> BatchArrivals {
        BatchArrivals::new((0..4).map(|index| times_ms.get(index).copied())).unwrap()
    }

    #[test]
    fn seal_is_due_by_the_count_or_the_age_of_its_reports() {
        let create_few = |allowed_ms, times_ms| Batches {
            allowed_ms,
            arrivals: create_arrivals(times_ms),
        };
        let create_many = |times_ms| create_few(0, times_ms);
        #[rustfmt::skip]
        let rows = [
            ("2,048 transfers of all zones", create_many(&[5030, 5010, 5020, 5020]), 5030),
            ("one slow zone", create_many(&[5030, 5010, 5020]), 5040),
            ("one busy zone", create_many(&[5010]), 5195),
            ("fewer transfers", create_few(5500, &[5100; 4]), 5500),
            ("a batch that arrives overdue", create_few(4900, &[5010, 5100]), 5195),
            ("a batch behind an overloaded zone", create_few(4050, &[5010]), 5050),
            ("a batch that the parent left out", create_few(4900, &[4500]), 4900),
            ("a new status", Statuses { oldest_ms: 5200 }, 6200),
            ("an absurd timestamp", create_few(u64::MAX, &[5100]), u64::MAX),
        ];
        for (name, reports, expected_ms) in rows {
            let due_ms = compute_seal_time_ms(reports, &Timeouts::new(1000));
            assert_eq!(due_ms, expected_ms, "{name}");
        }
    }

    #[test]
    fn zone_waits_for_all_its_shards_but_not_for_a_slow_one() {
        // In order: the arrivals, the timestamps of the parent and of the oldest batch, and the due time.
        #[rustfmt::skip]
        let rows: [(_, &[u64], _, _); 8] = [
            ("all shards", &[120, 100, 110, 110], [0, 50], 120),
            ("a missing shard", &[120, 100, 110], [0, 50], 125),
            ("a slow shard", &[120, 100, 110, 400], [0, 50], 125),
            ("a recent parent", &[120, 100, 110], [90, 50], 190),
            ("all shards after a recent parent", &[120, 100, 110, 130], [90, 50], 130),
            ("a parent that left the batch out", &[100], [180, 50], 200),
            ("a batch that a sender delayed", &[200], [190, 50], 240),
            ("a batch from the future", &[100], [u64::MAX; 2], 200),
        ];
        for (name, times_ms, timestamps_ms, expected_ms) in rows {
            let (arrivals, timeouts) = (create_arrivals(times_ms), Timeouts::new(1000));
            let due_ms = compute_zone_time_ms(&arrivals, timestamps_ms, &timeouts);
            assert_eq!(due_ms, expected_ms, "{name}");
        }
    }

    #[test]
    fn transactions_wait_only_for_frequent_seals() {
        // In order: a seal's epoch and timestamp, the transactions' number and arrival, and the end of their wait.
        #[rustfmt::skip]
        let rows = [
            ("the first seal", (1, 10_000), (50, 10_050), None),
            ("half the peak", (2, 10_200), (50, 10_250), None),
            ("the peak, with a missed seal", (4, 10_420), (50, 10_470), Some(10_650)),
            ("a slow round", (5, 10_670), (50, 10_720), Some(10_900)),
            ("a hot shard", (6, 10_800), (128, 10_850), None),
            ("a stalled root", (7, 10_900), (50, 11_250), None),
            ("the end of the peak", (8, 11_300), (50, 11_350), None),
        ];
        let (mut rate, timeouts) = (SealRate::default(), &Timeouts::new(1000));
        for (name, (epoch, timestamp_ms), (count, arrival_ms), expected_ms) in rows {
            rate.record_seal(epoch, timestamp_ms, timeouts);
            let end_ms = rate.get_wait_end_ms(count, arrival_ms, timeouts);
            assert_eq!(end_ms, expected_ms, "{name}");
        }
    }
}
