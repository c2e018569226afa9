//! Rule TIME-2: how long a view may last once a block is due, judged by the recent views.

use super::Timeouts;
use shardnote_protocol::genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT, QUORUM_SIZE};
use std::time::Duration;

/// The view timeout as a multiple of an honest view's duration.
pub(super) const TIMEOUT_FACTOR: u32 = 2;

/// Keeps one sample for each leader and ignores the three longest, so faulty leaders cannot raise
/// the timeout above that of the slowest honest one.
#[derive(Default)]
pub(super) struct ViewEstimator {
    /// By leader, the time from the proposal to the certification of its newest block.
    durations: [Duration; COMMITTEE_SIZE],
    /// By leader, whether one of its views has expired since the last finalization.
    has_expired: [bool; COMMITTEE_SIZE],
    /// The least timeout until the next finalization. It is zero until an honest leader's view expires.
    escalated_timeout: Duration,
}

impl ViewEstimator {
    pub fn get_view_timeout(&self, healthy: &Timeouts) -> Duration {
        let mut durations = self.durations;
        durations.sort_unstable();
        let timeout = (durations[QUORUM_SIZE - 1] * TIMEOUT_FACTOR).max(self.escalated_timeout);
        timeout.clamp(healthy.view, healthy.max_backoff * TIMEOUT_FACTOR)
    }

    pub fn record_duration(&mut self, view: u64, duration: Duration, healthy: &Timeouts) {
        // A view that spans a partition says nothing about the next ones.
        let duration = duration.min(self.get_view_timeout(healthy).max(healthy.slow_view));
        self.durations[get_rotation_index(view)] = duration;
        // An expired view often yields no sample, so the first view that completes supplies one.
        if !self.escalated_timeout.is_zero() {
            let leaders = self.durations.iter_mut().zip(self.has_expired);
            for (sample, _) in leaders.filter(|(_, has_expired)| *has_expired) {
                *sample = duration.max(*sample);
            }
        }
    }

    pub fn record_expiry(&mut self, view: u64, healthy: &Timeouts) {
        self.has_expired[get_rotation_index(view)] = true;
        if self.count_failed_honest_leaders() > 0 {
            let longer_timeout = self.get_view_timeout(healthy) * 3 / 2;
            self.escalated_timeout = longer_timeout.max(healthy.slow_view);
        }
    }

    /// Returns at least how many honest leaders have had a view expire since the last finalization.
    pub fn count_failed_honest_leaders(&self) -> usize {
        let leader_count = self.has_expired.iter().filter(|flag| **flag).count();
        leader_count.saturating_sub(MAX_FAULTY_COUNT)
    }

    pub fn record_finalization(&mut self) {
        (self.has_expired, self.escalated_timeout) = Default::default();
    }
}

/// Views with the same index have the same leader.
pub(super) fn get_rotation_index(view: u64) -> usize {
    (view % COMMITTEE_SIZE as u64) as usize
}
