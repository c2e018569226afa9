//! Counts recent payments, and those that were refused for a lack of capacity.

const BUCKET_EPOCH_COUNT: u64 = 15;
/// An acceptance this long after the last refusal clears the refusals.
const RECOVERY_EPOCH_COUNT: u64 = 5;
const MIN_REFUSED_COUNT: u64 = 5;
const MIN_REFUSED_PERCENT: u64 = 5;

/// The payments of the last 15 to 30 epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SubmissionCounts {
    pub accepted_count: u64,
    pub refused_count: u64,
}

impl SubmissionCounts {
    pub(crate) fn is_refusing(self) -> bool {
        let total_count = self.accepted_count + self.refused_count;
        self.refused_count >= MIN_REFUSED_COUNT
            && self.refused_count * 100 >= total_count * MIN_REFUSED_PERCENT
    }
}

/// A sliding window of [`SubmissionCounts`].
#[derive(Clone, Copy, Debug)]
pub struct SubmissionWindow {
    bucket_ms: u64,
    recovery_ms: u64,
    last_refusal_ms: u64,
    /// Each with the index of its period.
    buckets: [(u64, SubmissionCounts); 2],
}

impl SubmissionWindow {
    pub fn new(epoch_ms: u64) -> Self {
        Self {
            bucket_ms: BUCKET_EPOCH_COUNT * epoch_ms,
            recovery_ms: RECOVERY_EPOCH_COUNT * epoch_ms,
            last_refusal_ms: 0,
            buckets: Default::default(),
        }
    }

    pub fn record_submission(&mut self, now_ms: u64, is_refused: bool) {
        if is_refused {
            self.last_refusal_ms = now_ms;
        } else if now_ms.abs_diff(self.last_refusal_ms) > self.recovery_ms {
            (self.buckets.iter_mut()).for_each(|(_, counts)| counts.refused_count = 0);
        }
        let period = now_ms / self.bucket_ms;
        let bucket = &mut self.buckets[(period % 2) as usize];
        if bucket.0 != period {
            *bucket = (period, SubmissionCounts::default());
        }
        bucket.1.accepted_count += u64::from(!is_refused);
        bucket.1.refused_count += u64::from(is_refused);
    }

    pub fn count_recent(&self, now_ms: u64) -> SubmissionCounts {
        let mut total = SubmissionCounts::default();
        for (period, counts) in self.buckets {
            if period.abs_diff(now_ms / self.bucket_ms) <= 1 {
                total.accepted_count += counts.accepted_count;
                total.refused_count += counts.refused_count;
            }
        }
        total
    }
}
