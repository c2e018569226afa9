//! Limits admission to the rate of the zone or the root while that chain is overloaded.
//!
//! A saved batch passes two stages: it waits until the zone certifies it, and then until the root
//! decides it. Each finalized block of a parent that takes batches of this shard is a *sample*, with
//! the age of the oldest batch that it has left behind. All times are on this node's clock.
//!
//! - **The parent is stalled, down or cut off.** There are no samples, so nothing is refused.
//! - **It is overloaded, or catches up.** Over more blocks than leaders can be Byzantine, the
//!   ages are high and rise, or are very high. The stage then has a *window*: clients are
//!   refused while more outputs are on their way than the parent takes in that delay. The window keeps
//!   the parent's queue filled, so it costs no throughput, and it grows with the parent's rate.
//! - **The load jumps.** Those blocks take too long, so a wider window applies from the first high age.
//!   It has room for all that arrives at the peak rate with which the parent kept up, so no leader can
//!   close it to a steady load.

use super::{
    class::ByClass,
    overload::{Overload, Waiting},
};
use crate::timing::{Timeouts, Timing, convert_to_ms};
use shardnote_protocol::{chain::ChainId, genesis::MAX_FAULTY_COUNT};
use std::{collections::VecDeque, ops::RangeInclusive, time::Duration};

/// Within this many blocks, at least two correct leaders have had their turn. One is not enough,
/// because the first block after failed views is small.
const MIN_SAMPLE_COUNT: usize = MAX_FAULTY_COUNT + 2;
/// Added to every window, so that it can grow from nothing and shards converge to equal shares.
const WINDOW_BASE_OUTPUT_COUNT: usize = 128;
/// The least excess over the steady load in the window for a jump. It admits the start of traffic on an idle shard.
const BURST_OUTPUT_COUNT: usize = 1024;
/// Older batches are forgotten, which takes minutes of a partition.
const MAX_BATCH_COUNT: usize = 4096;
const MAX_SAMPLE_COUNT: usize = 256;

struct Batch {
    height: u64,
    /// When it entered its stage.
    entry_ms: u64,
    output_counts: ByClass<usize>,
}

struct Sample {
    time_ms: u64,
    age_ms: u64,
    height: u64,
    passed_output_count: usize,
    /// The mean over `parent_rate_period`.
    outputs_per_second: u64,
}

/// The batches that wait for one parent.
struct Stage {
    timing: Timing,
    /// Selects the time from admission until a batch leaves the stage.
    select_delay: fn(&Timeouts) -> Duration,
    batches: VecDeque<Batch>,
    /// The sum over `batches`.
    output_counts: ByClass<usize>,
    /// The newest block of the shard that the parent has recorded.
    height: u64,
    /// The outputs of all batches that have left the stage.
    passed_output_count: usize,
    /// No two neighbors are a stall apart.
    samples: VecDeque<Sample>,
    /// There is no window from this time.
    window_end_ms: u64,
}

pub(super) struct Backpressure {
    zone: Stage,
    root: Stage,
}

impl Stage {
    fn new(timing: &Timing, select_delay: fn(&Timeouts) -> Duration) -> Self {
        Self {
            timing: timing.clone(),
            select_delay,
            batches: VecDeque::new(),
            output_counts: ByClass::default(),
            height: 0,
            passed_output_count: 0,
            samples: VecDeque::new(),
            window_end_ms: 0,
        }
    }

    fn get_duration_ms(&self, select_duration: fn(&Timeouts) -> Duration) -> u64 {
        convert_to_ms(select_duration(&self.timing.timeouts()))
    }

    fn get_age_ms(&self, now_ms: u64) -> u64 {
        (self.batches.front()).map_or(0, |batch| now_ms.saturating_sub(batch.entry_ms))
    }

    fn push_batch(&mut self, batch: Batch) {
        if self.batches.len() == MAX_BATCH_COUNT {
            self.pop_batch();
        }
        self.output_counts.retail += batch.output_counts.retail;
        self.output_counts.bulk += batch.output_counts.bulk;
        self.batches.push_back(batch);
    }

    fn pop_batch(&mut self) -> Option<Batch> {
        let batch = self.batches.pop_front()?;
        self.output_counts.retail -= batch.output_counts.retail;
        self.output_counts.bulk -= batch.output_counts.bulk;
        Some(batch)
    }

    /// Removes the oldest batch if the parent has recorded it.
    fn take_passed(&mut self) -> Option<Batch> {
        if self.batches.front()?.height > self.height {
            return None;
        }
        let batch = self.pop_batch()?;
        self.passed_output_count += batch.output_counts.retail + batch.output_counts.bulk;
        Some(batch)
    }

    fn is_stalled(&self, now_ms: u64) -> bool {
        (self.samples.back()).is_none_or(|newest| {
            now_ms > newest.time_ms + self.get_duration_ms(|timeouts| timeouts.parent_stall)
        })
    }

    /// Records a block of the parent, unless it has recorded nothing new. It may have taken only
    /// batches that this node has forgotten, or that precede its start.
    fn add_sample(&mut self, now_ms: u64) {
        if self.samples.back().map_or(0, |newest| newest.height) == self.height {
            return;
        }
        if self.is_stalled(now_ms) {
            self.samples.clear();
            self.window_end_ms = 0;
        }
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        let age_ms = self.get_age_ms(now_ms);
        self.samples.push_back(Sample {
            time_ms: now_ms,
            age_ms,
            height: self.height,
            passed_output_count: self.passed_output_count,
            outputs_per_second: self.measure_rate(now_ms),
        });
        // Growth needs the highest age of a period that is longer for an older backlog, so that one
        // slow view after a short stall does not pass for it.
        let high_age_ms = self.get_duration_ms(|timeouts| timeouts.high_batch_age);
        let late_age_ms = self.get_duration_ms(|timeouts| timeouts.late_batch_age);
        let is_overloaded = match now_ms < self.window_end_ms {
            true => self.has_high_ages(high_age_ms..=u64::MAX, now_ms),
            false => {
                self.has_high_ages(high_age_ms..=age_ms, now_ms.saturating_sub(age_ms / 2))
                    || self.has_high_ages(late_age_ms..=u64::MAX, now_ms)
            }
        };
        if is_overloaded {
            self.window_end_ms = now_ms + self.get_duration_ms(|timeouts| timeouts.window_hold);
        }
    }

    /// Returns the outputs per second that have passed since the last sample before `parent_rate_period`.
    fn measure_rate(&self, now_ms: u64) -> u64 {
        let period_ms = self.get_duration_ms(|timeouts| timeouts.parent_rate_period);
        let index = (self.samples).partition_point(|sample| sample.time_ms + period_ms <= now_ms);
        self.samples
            .get(index.saturating_sub(1))
            .map_or(0, |oldest| {
                // Two progress messages can arrive together.
                let min_elapsed_ms = self.get_duration_ms(|timeouts| timeouts.progress_interval);
                let elapsed_ms = now_ms.saturating_sub(oldest.time_ms).max(min_elapsed_ms);
                (self.passed_output_count - oldest.passed_output_count) as u64 * 1000
                    / elapsed_ms.max(1)
            })
    }

    /// Tells whether at least the newest [`MIN_SAMPLE_COUNT`] samples, back to `start_ms`, have an age
    /// in `ages_ms`.
    fn has_high_ages(&self, ages_ms: RangeInclusive<u64>, start_ms: u64) -> bool {
        (self.samples.iter().rev())
            .take_while(|sample| ages_ms.contains(&sample.age_ms))
            .skip(MIN_SAMPLE_COUNT - 1)
            .any(|sample| sample.time_ms <= start_ms)
    }

    /// Returns how many outputs may be in this stage and before it, if there is a limit.
    fn get_window(&self, now_ms: u64) -> Option<usize> {
        if self.is_stalled(now_ms) {
            return None;
        }
        let (delay_ms, age_ms) = (
            self.get_duration_ms(self.select_delay),
            self.get_age_ms(now_ms),
        );
        if now_ms < self.window_end_ms {
            let window = self.samples.back()?.outputs_per_second * delay_ms / 1000;
            return Some(WINDOW_BASE_OUTPUT_COUNT + window as usize);
        }
        let high_age_ms = self.get_duration_ms(|timeouts| timeouts.high_batch_age);
        if age_ms < high_age_ms {
            return None;
        }
        // Without a time at which the parent kept up, its rate says nothing about the earlier load.
        let steady_count = self.get_peak_rate(high_age_ms)? * age_ms / 1000;
        let burst_count = self.get_peak_rate(u64::MAX)? * delay_ms / 1000;
        Some(steady_count as usize + BURST_OUTPUT_COUNT.max(burst_count as usize))
    }

    /// Returns the highest rate of the samples whose age is below `age_limit_ms`.
    fn get_peak_rate(&self, age_limit_ms: u64) -> Option<u64> {
        let samples = (self.samples.iter()).filter(|sample| sample.age_ms < age_limit_ms);
        samples.map(|sample| sample.outputs_per_second).max()
    }
}

impl Backpressure {
    pub fn new(timing: &Timing) -> Self {
        Self {
            zone: Stage::new(timing, |timeouts| timeouts.zone_delay),
            root: Stage::new(timing, |timeouts| timeouts.root_delay),
        }
    }

    /// Returns the age of the oldest batch that waits for the zone, and for the root.
    pub fn get_ages_ms(&self, now_ms: u64) -> [u64; 2] {
        [&self.zone, &self.root].map(|stage| stage.get_age_ms(now_ms))
    }

    /// Records a finalized block of the shard.
    pub fn record_block(&mut self, now_ms: u64, height: u64, output_counts: ByClass<usize>) {
        if output_counts.retail + output_counts.bulk > 0 {
            self.zone.push_batch(Batch {
                height,
                entry_ms: now_ms,
                output_counts,
            });
            self.advance_batches(now_ms);
        }
    }

    /// Records a finalized block of `parent`, which has recorded the shard up to `height`.
    pub fn record_progress(&mut self, now_ms: u64, parent: ChainId, height: u64) {
        // The root records only what the zone has, whose own message may be late.
        self.zone.height = self.zone.height.max(height);
        if parent == ChainId::Root {
            self.root.height = height;
        }
        self.advance_batches(now_ms);
        match parent {
            ChainId::Root => self.root.add_sample(now_ms),
            _ => self.zone.add_sample(now_ms),
        }
    }

    /// Fails if a stage's window has no room for a transaction of the class.
    ///
    /// Retail may fill a window. Bulk may fill three quarters of it, and always has an eighth.
    pub fn check_window(
        &self,
        now_ms: u64,
        is_bulk: bool,
        waiting: ByClass<Waiting>,
    ) -> Result<(), Overload> {
        let (mut retail_count, mut bulk_count) =
            (waiting.retail.output_count, waiting.bulk.output_count);
        for (tier, stage) in [("zone", &self.zone), ("root", &self.root)] {
            retail_count += stage.output_counts.retail;
            bulk_count += stage.output_counts.bulk;
            let Some(window) = stage.get_window(now_ms) else {
                continue;
            };
            let output_count = retail_count + bulk_count;
            let limit = if is_bulk { window * 3 / 4 } else { window };
            if output_count >= limit && !(is_bulk && bulk_count < window / 8) {
                return Err(Overload::Parent {
                    tier,
                    output_count,
                    limit,
                });
            }
        }
        Ok(())
    }

    fn advance_batches(&mut self, now_ms: u64) {
        while let Some(batch) = self.zone.take_passed() {
            self.root.push_batch(Batch {
                entry_ms: now_ms,
                ..batch
            });
        }
        while self.root.take_passed().is_some() {}
    }
}

#[cfg(test)]
mod tests;
