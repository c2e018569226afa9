//! Exact, mergeable distributions.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardnote_checker::NEVER;

/// How often each value occurred. [`NEVER`] is infinite.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u32, u64>);

/// The latencies of some transfers. `None`, which is `null` in JSON, is infinite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencySummary {
    pub count: u64,
    pub infinite_count: u64,
    pub p50_ms: Option<u32>,
    pub p99_ms: Option<u32>,
    pub max_ms: Option<u32>,
}

impl Histogram {
    /// Counts one occurrence.
    pub fn add_value(&mut self, value: u32) {
        *self.0.entry(value).or_default() += 1;
    }

    /// Adds all occurrences of `other`.
    pub fn add_histogram(&mut self, other: &Self) {
        for (value, count) in &other.0 {
            *self.0.entry(*value).or_default() += count;
        }
    }

    /// Returns the number of occurrences.
    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// Returns the number of values that are less than `limit`.
    pub fn count_below(&self, limit: u32) -> u64 {
        self.0.range(..limit).map(|(_, count)| count).sum()
    }

    /// Returns the number of infinite values.
    pub fn infinite_count(&self) -> u64 {
        self.0.get(&NEVER).copied().unwrap_or(0)
    }

    /// Returns the smallest value that `percent` of the occurrences do not exceed: `None` if it
    /// is infinite, and 0 if there is no occurrence.
    pub fn get_percentile(&self, percent: u64) -> Option<u32> {
        let rank = (self.count() * percent).div_ceil(100);
        let mut count_so_far = 0;
        let entry = self.0.iter().find(|(_, count)| {
            count_so_far += **count;
            count_so_far >= rank
        });
        Some(entry.map_or(0, |(value, _)| *value)).filter(|value| *value != NEVER)
    }

    /// Returns the mean of the finite values, if there is one.
    pub fn compute_finite_mean(&self) -> Option<u64> {
        let sum: u64 = self
            .0
            .range(..NEVER)
            .map(|(&value, count)| u64::from(value) * count)
            .sum();
        sum.checked_div(self.count() - self.infinite_count())
    }

    /// Returns the count and percentiles.
    pub fn to_summary(&self) -> LatencySummary {
        LatencySummary {
            count: self.count(),
            infinite_count: self.infinite_count(),
            p50_ms: self.get_percentile(50),
            p99_ms: self.get_percentile(99),
            max_ms: self.get_percentile(100),
        }
    }
}

impl FromIterator<u32> for Histogram {
    fn from_iter<I: IntoIterator<Item = u32>>(values: I) -> Self {
        let mut histogram = Self::default();
        for value in values {
            histogram.add_value(value);
        }
        histogram
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unsettled_transfers_make_their_percentiles_infinite() {
        let mut histogram: Histogram = (1..=99).chain([NEVER]).collect();
        let summary = histogram.to_summary();
        assert_eq!(
            (summary.p50_ms, summary.p99_ms, summary.max_ms),
            (Some(50), Some(99), None)
        );
        histogram.add_histogram(&[NEVER].into_iter().collect());
        assert_eq!(histogram.to_summary().p99_ms, None);
        assert_eq!(histogram.infinite_count(), 2);
    }
}
