//! How long a view may last once a block is due: a multiple of what honest views take.

use crate::timing::Timeouts;
use shardnote_protocol::genesis::{COMMITTEE_SIZE, QUORUM_SIZE};
use std::time::Duration;

/// The view timeout as a multiple of an honest view's duration.
const TIMEOUT_FACTOR: u32 = 2;

/// Keeps one sample for each leader and ignores the three longest, so faulty leaders cannot raise
/// the timeout above that of the slowest honest one.
#[derive(Clone, Copy, Default)]
pub(super) struct TimeoutEstimator {
    /// By leader, the time from the proposal to the certification of its newest block.
    durations: [Duration; COMMITTEE_SIZE],
    /// By leader, whether one of its views has expired since the last finalization.
    has_expired: [bool; COMMITTEE_SIZE],
}

impl TimeoutEstimator {
    pub fn get_view_timeout(&self, timeouts: &Timeouts) -> Duration {
        if self.has_honest_expiry() {
            return timeouts.certification;
        }
        let mut durations = self.durations;
        durations.sort_unstable();
        let timeout = durations[QUORUM_SIZE - 1] * TIMEOUT_FACTOR;
        timeout.clamp(timeouts.min_view, timeouts.certification)
    }

    pub fn record_duration(&mut self, view: u64, duration: Duration) {
        self.durations[get_rotation_index(view)] = duration;
        // An expired view often yields no sample, so the first view that completes supplies one.
        if self.has_honest_expiry() {
            let leaders = self.durations.iter_mut().zip(self.has_expired);
            for (sample, _) in leaders.filter(|(_, has_expired)| *has_expired) {
                *sample = duration.max(*sample);
            }
        }
    }

    pub fn record_expiry(&mut self, view: u64) {
        self.has_expired[get_rotation_index(view)] = true;
    }

    pub fn record_finalization(&mut self) {
        self.has_expired = Default::default();
    }

    /// Tells whether so many leaders have missed the deadline that one of them is honest.
    fn has_honest_expiry(&self) -> bool {
        let expired_count = self.has_expired.iter().filter(|flag| **flag).count();
        expired_count > COMMITTEE_SIZE - QUORUM_SIZE
    }
}

/// Views with the same index have the same leader.
fn get_rotation_index(view: u64) -> usize {
    (view % COMMITTEE_SIZE as u64) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_timeout_ms(estimator: &TimeoutEstimator) -> u128 {
        estimator.get_view_timeout(&Timeouts::new(1000)).as_millis()
    }

    #[test]
    fn three_leaders_cannot_raise_the_timeout() {
        let mut estimator = TimeoutEstimator::default();
        for view in 0..100 {
            let is_faulty = view % 10 < 3;
            let duration_ms = if is_faulty { 300 } else { 60 };
            estimator.record_duration(view, Duration::from_millis(duration_ms));
            if is_faulty {
                estimator.record_expiry(view);
            }
        }
        assert_eq!(get_timeout_ms(&estimator), 120);
    }

    #[test]
    fn four_expired_leaders_raise_the_timeout_until_views_are_fast_again() {
        let mut estimator = TimeoutEstimator::default();
        assert_eq!(get_timeout_ms(&estimator), 100);
        (0..4).for_each(|view| estimator.record_expiry(view));
        assert_eq!(get_timeout_ms(&estimator), 310);

        estimator.record_duration(4, Duration::from_millis(130));
        estimator.record_finalization();
        assert_eq!(get_timeout_ms(&estimator), 260);

        (5..15).for_each(|view| estimator.record_duration(view, Duration::from_millis(20)));
        assert_eq!(get_timeout_ms(&estimator), 100);
    }
}
