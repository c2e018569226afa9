//! Chooses the sources to download from, so that a slow one causes only a bounded delay.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use crate::history::lock;

/// After this many epochs a source is measured again, so that one failure does not exclude it for good.
const MEASUREMENT_LIFETIME_EPOCH_COUNT: u32 = 30;
/// A parallel download waits for its slowest source, so it leaves out those this much slower than the best.
const MAX_SLOWNESS_FACTOR: u32 = 4;

/// Ranks sources by the time for each verified block in their last response.
pub struct SourceRanking<K> {
    lifetime: Duration,
    /// The time for each block, and when it was measured.
    measurements: Mutex<BTreeMap<K, (Duration, SystemTime)>>,
}

impl<K: Copy + Ord> SourceRanking<K> {
    pub fn new(epoch: Duration) -> Self {
        Self {
            lifetime: epoch * MEASUREMENT_LIFETIME_EPOCH_COUNT,
            measurements: Mutex::default(),
        }
    }

    /// Returns a candidate without a recent measurement, or else the fastest one.
    pub fn select_source(
        &self,
        candidates: impl IntoIterator<Item = K>,
        now: SystemTime,
    ) -> Option<K> {
        self.select_sources(&Vec::from_iter(candidates), now)
            .first()
            .copied()
    }

    /// Returns the fast candidates and those without a recent measurement, for a parallel download.
    pub fn select_sources(&self, candidates: &[K], now: SystemTime) -> Vec<K> {
        let mut measurements = lock(&self.measurements);
        measurements.retain(|_, (_, time)| (*time..*time + self.lifetime).contains(&now));
        let get_time = |source: &K| {
            measurements
                .get(source)
                .map(|(time_per_block, _)| *time_per_block)
        };
        let best_time = candidates.iter().filter_map(get_time).min();
        let max_time = best_time.map(|time| time.saturating_mul(MAX_SLOWNESS_FACTOR));
        let mut sources = candidates.to_vec();
        sources.retain(|source| get_time(source) <= max_time);
        sources.sort_by_key(|source| measurements.get(source));
        sources
    }

    /// `block_count` is 0 for a failure, which ranks last.
    pub fn record_response(&self, source: K, wait: Duration, block_count: u64, now: SystemTime) {
        let time_per_block = wait.checked_div(block_count as u32);
        let measurement = (time_per_block.unwrap_or(Duration::MAX), now);
        lock(&self.measurements).insert(source, measurement);
    }
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::*;

    #[test]
    fn a_failed_source_is_tried_again_after_30_epochs() {
        let (slow, failed) = (0, 1);
        let ranking = SourceRanking::new(Duration::from_secs(1));
        let get_time = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        ranking.record_response(failed, Duration::ZERO, 0, get_time(100));
        ranking.record_response(slow, Duration::from_secs(2), 1, get_time(129));
        for (seconds, expected) in [(129, slow), (130, failed)] {
            let source = ranking.select_source([slow, failed], get_time(seconds));
            assert_eq!(source, Some(expected));
        }
    }
}
