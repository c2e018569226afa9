//! Limits admission to the rate of the zone or the root while that chain is overloaded.
//!
//! A saved batch passes two stages: it waits until the zone certifies it, and then until the root
//! decides it. Each finalized block of a parent that takes batches of this shard is a *sample*, with
//! the age of the oldest batch that it has left behind. All times are on this node's clock.
//!
//! - **The parent is stalled, down or cut off.** There are no samples, so nothing is refused.
//! - **It catches up.** The ages are high but fall, so nothing is refused.
//! - **It is overloaded.** The ages are high, and rise over the blocks of more leaders than can be
//!   Byzantine. The stage then has a *window*: clients are refused while more outputs are on their
//!   way than the parent takes in the stage's delay. The window keeps the parent's queue filled, so
//!   it costs no throughput, and it grows with the parent's rate.

use super::{
    class::ByClass,
    overload::{Overload, Waiting},
};
use crate::timing::{Timeouts, Timing, convert_to_ms};
use shardnote_protocol::{
    chain::ChainId,
    genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT},
};
use std::{collections::VecDeque, time::Duration};

/// At least two of this many leaders are correct. One is not enough, because the first block after
/// failed views is small.
const MIN_LEADER_COUNT: u32 = (MAX_FAULTY_COUNT + 2) as u32;
/// Added to every window, so that it can grow from nothing and shards converge to equal shares.
const WINDOW_BASE_OUTPUT_COUNT: usize = 128;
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
    leader_index: u8,
    age_ms: u64,
    passed_output_count: usize,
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

    /// Records a block of the parent, unless no batch has passed since the last sample.
    fn add_sample(&mut self, now_ms: u64, leader_index: u8) {
        let sampled_count = (self.samples.back()).map_or(0, |newest| newest.passed_output_count);
        if sampled_count == self.passed_output_count {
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
            leader_index,
            age_ms,
            passed_output_count: self.passed_output_count,
        });
        // A new window needs the highest age of a period that is longer for an older backlog, so
        // that one slow view during a long catch-up does not pass for growth.
        let is_overloaded = match now_ms < self.window_end_ms {
            true => self.has_high_ages(u64::MAX, now_ms),
            false => self.has_high_ages(age_ms, now_ms.saturating_sub(age_ms / 2)),
        };
        if is_overloaded {
            self.window_end_ms = now_ms + self.get_duration_ms(|timeouts| timeouts.window_hold);
        }
    }

    /// Tells whether the newest samples with a high age of at most `max_age_ms` have
    /// [`MIN_LEADER_COUNT`] leaders and reach back to `start_ms`.
    fn has_high_ages(&self, max_age_ms: u64, start_ms: u64) -> bool {
        let ages_ms = self.get_duration_ms(|timeouts| timeouts.high_batch_age)..=max_age_ms;
        let mut leader_mask = 0u32;
        (self.samples.iter().rev())
            .take_while(|sample| ages_ms.contains(&sample.age_ms))
            .any(|sample| {
                leader_mask |= 1 << (usize::from(sample.leader_index) % COMMITTEE_SIZE);
                leader_mask.count_ones() >= MIN_LEADER_COUNT && sample.time_ms <= start_ms
            })
    }

    /// Returns how many outputs may be in this stage and before it, if there is a limit.
    fn get_window(&self, now_ms: u64) -> Option<usize> {
        if now_ms >= self.window_end_ms || self.is_stalled(now_ms) {
            return None;
        }
        let newest = self.samples.back()?;
        let period_ms = self.get_duration_ms(|timeouts| timeouts.parent_rate_period);
        let is_before_period = |sample: &Sample| sample.time_ms + period_ms <= newest.time_ms;
        let oldest = &self.samples[self
            .samples
            .partition_point(is_before_period)
            .saturating_sub(1)];
        let output_count = (newest.passed_output_count - oldest.passed_output_count) as u64;
        let elapsed_ms = newest.time_ms.saturating_sub(oldest.time_ms).max(1);
        let window = output_count * self.get_duration_ms(self.select_delay) / elapsed_ms;
        Some(WINDOW_BASE_OUTPUT_COUNT + window as usize)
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
    pub fn record_progress(&mut self, now_ms: u64, parent: ChainId, leader_index: u8, height: u64) {
        // The root records only what the zone has, whose own message may be late.
        self.zone.height = self.zone.height.max(height);
        if parent == ChainId::Root {
            self.root.height = height;
        }
        self.advance_batches(now_ms);
        match parent {
            ChainId::Root => self.root.add_sample(now_ms, leader_index),
            _ => self.zone.add_sample(now_ms, leader_index),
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
