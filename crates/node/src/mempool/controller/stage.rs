//! The limit on the outputs that wait for one chain: what that chain passes before they would be late.
//!
//! Each finalized block that passes work of this shard is a *sample*. All times are on this node's clock.
//!
//! - **The chain keeps up.** Its rate shows only the load, not its capacity, so it has no limit.
//! - **Its oldest work is old.** The *surge limit* applies. It follows the chain's peak rate, and has
//!   room for a stall of any length under the earlier load, so no leader can close it to a steady load.
//! - **It is saturated**: more blocks than leaders can be Byzantine have each left old work waiting.
//!   Its mean rate over those blocks is then its capacity, and sets the *window*.
//! - **Clients are refused.** The limit stays in force, because its success would otherwise end it. It
//!   shrinks to a short queue, which has the same throughput and leaves time for failed views.
//! - **A parent is down or cut off.** It has no limit, because same-shard transfers do not need it.

use crate::timing::{Timeouts, convert_to_ms};
use shardnote_protocol::genesis::MAX_FAULTY_COUNT;
use std::{collections::VecDeque, time::Duration};

/// Within this many blocks, at least two correct leaders have had their turn. One is not enough,
/// because the first block after failed views is small.
const MIN_SATURATED_COUNT: usize = MAX_FAULTY_COUNT + 2;
/// Added to a window, so that it can grow from nothing and shards converge to equal shares.
const WINDOW_BASE: usize = 128;
/// This many outputs fit one quick block, whatever the rate was before.
const MIN_WINDOW: usize = 512;
/// Admits the start of traffic on an idle shard.
const MIN_SURGE_LIMIT: usize = 1024;
/// The peak is the best of many short measurements, each of which can hold one block too many.
const TRUSTED_PEAK_PERCENT: u64 = 67;
/// While clients are refused, the queue shortens by one part in this many of the time that passes.
const SHORTENING_DIVISOR: u32 = 3;
/// Afterwards it grows back this slowly, so that a slight overload does not refill it between refusals.
const LENGTHENING_DIVISOR: u32 = 10;
const MAX_SAMPLE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::mempool) enum Tier {
    Shard,
    Zone,
    Root,
}

/// What one block has done.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    pub output_count: usize,
    /// How long the oldest work that it has passed had waited in the stage.
    pub latency_ms: u64,
    /// The same for the oldest work that it has left, or 0.
    pub remaining_age_ms: u64,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    time_ms: u64,
    /// The total time during which the stage had work.
    busy_ms: u64,
    /// The total of passed outputs.
    output_count: usize,
    /// In outputs per second, over the last `high_age`.
    short_rate: u64,
    /// The same over `rate_period`. `None` if the block has left old work.
    steady_rate: Option<u64>,
}

pub(super) struct Stage {
    pub tier: Tier,
    /// Those within `rate_memory` of the newest, and the one before them.
    samples: VecDeque<Sample>,
    /// How many of the newest samples have left old work, or came while clients were refused.
    saturated_count: usize,
    /// That of the newest sample.
    remaining_age_ms: u64,
    /// In outputs per second, from `samples`.
    peak_rate: u64,
    steady_rate: Option<u64>,
    saturated_rate: Option<u64>,
    /// A moving mean of [`Progress::latency_ms`].
    latency_ms: u64,
    /// A client of either class has been refused recently until this time.
    hold_end_ms: u64,
    /// The same for a retail transaction.
    retail_hold_end_ms: u64,
    /// When the newest retail transaction was refused, and how much the queue had shortened by then.
    shortening: (u64, Duration),
}

impl Stage {
    pub fn new(tier: Tier) -> Self {
        Self {
            tier,
            samples: VecDeque::from([Sample::default()]),
            saturated_count: 0,
            remaining_age_ms: 0,
            peak_rate: 0,
            steady_rate: (tier == Tier::Shard).then_some(0),
            saturated_rate: None,
            latency_ms: 0,
            hold_end_ms: 0,
            retail_hold_end_ms: 0,
            shortening: (0, Duration::ZERO),
        }
    }

    pub fn record_progress(&mut self, progress: Progress, now_ms: u64, timeouts: &Timeouts) {
        let [high_age_ms, rate_period_ms, rate_memory_ms] = [
            timeouts.high_age,
            timeouts.rate_period,
            timeouts.rate_memory,
        ]
        .map(convert_to_ms);
        let is_saturated = progress.remaining_age_ms > high_age_ms || now_ms < self.hold_end_ms;
        self.saturated_count = match is_saturated {
            true if self.is_stalled(now_ms, timeouts) => 1,
            true => self.saturated_count + 1,
            false => 0,
        };
        self.remaining_age_ms = progress.remaining_age_ms;
        self.latency_ms = (self.latency_ms + progress.latency_ms) / 2;

        let previous = *self.newest_sample();
        let elapsed_ms = now_ms.saturating_sub(previous.time_ms);
        // Work that passes both parents in one message has no measured latency in the root.
        let work_ms = (progress.latency_ms).max(convert_to_ms(timeouts.block_interval));
        let mut sample = Sample {
            time_ms: now_ms,
            busy_ms: previous.busy_ms + elapsed_ms.min(work_ms),
            output_count: previous.output_count + progress.output_count,
            ..Sample::default()
        };
        let count = self.samples.len();
        let measure_rate = |period_ms: u64, first_index: usize| {
            let is_before = |old: &Sample| old.busy_ms + period_ms <= sample.busy_ms;
            let index = self.samples.partition_point(is_before).saturating_sub(1);
            let start = &self.samples[index.max(first_index)];
            // Two progress messages can arrive together.
            let duration_ms = (sample.busy_ms - start.busy_ms).max(high_age_ms).max(1);
            (sample.output_count - start.output_count) as u64 * 1000 / duration_ms
        };
        self.saturated_rate = (self.saturated_count >= MIN_SATURATED_COUNT).then(|| {
            measure_rate(
                rate_period_ms,
                count.saturating_sub(self.saturated_count - 1),
            )
        });
        (sample.short_rate, sample.steady_rate) = (
            measure_rate(high_age_ms, 0),
            (!is_saturated).then(|| measure_rate(rate_period_ms, 0)),
        );

        self.samples.push_back(sample);
        while self.samples.len() > MAX_SAMPLE_COUNT
            || self.samples[1].time_ms + rate_memory_ms < now_ms
        {
            self.samples.pop_front();
        }
        let samples = self.samples.iter().skip(1);
        self.peak_rate = (samples.clone().map(|sample| sample.short_rate)).fold(0, u64::max);
        self.steady_rate = (samples.filter_map(|sample| sample.steady_rate).max())
            .or((self.tier == Tier::Shard).then_some(self.peak_rate));
    }

    pub fn record_refusal(&mut self, is_bulk: bool, now_ms: u64, timeouts: &Timeouts) {
        self.hold_end_ms = now_ms + convert_to_ms(timeouts.refusal_hold);
        if !is_bulk {
            let shortening = self
                .get_shortening(now_ms)
                .min(timeouts.decision_deadline - timeouts.shard_delay);
            (self.shortening, self.retail_hold_end_ms) = ((now_ms, shortening), self.hold_end_ms);
        }
    }

    pub fn is_refusing_retail(&self, now_ms: u64) -> bool {
        now_ms < self.retail_hold_end_ms
    }

    fn get_shortening(&self, now_ms: u64) -> Duration {
        let (refusal_ms, shortening) = self.shortening;
        let turn_ms = now_ms.min(self.retail_hold_end_ms);
        let get_duration =
            |start_ms, end_ms: u64| Duration::from_millis(end_ms.saturating_sub(start_ms));
        (shortening + get_duration(refusal_ms, turn_ms) / SHORTENING_DIVISOR)
            .saturating_sub(get_duration(turn_ms, now_ms) / LENGTHENING_DIVISOR)
    }

    /// Returns how long work has lately taken to pass. A parent that is down counts as 0.
    pub fn get_latency_ms(&self, now_ms: u64, timeouts: &Timeouts) -> u64 {
        match self.is_stalled(now_ms, timeouts) {
            true => 0,
            false => self.latency_ms,
        }
    }

    /// Returns the least time that a limit allows from admission until work has passed this stage.
    pub fn get_short_delay_ms(&self, timeouts: &Timeouts) -> u64 {
        convert_to_ms(match self.tier {
            Tier::Shard => timeouts.shard_delay,
            Tier::Zone => timeouts.zone_delay,
            Tier::Root => timeouts.root_delay,
        })
    }

    /// Returns that time now, if work that passes after `deadline_ms` would be late.
    pub fn get_delay_ms(&self, deadline_ms: u64, now_ms: u64, timeouts: &Timeouts) -> u64 {
        let shortening_ms = convert_to_ms(self.get_shortening(now_ms));
        (deadline_ms.saturating_sub(shortening_ms)).max(self.get_short_delay_ms(timeouts))
    }

    /// Returns how many outputs may be in this stage and before it, so that a new one passes within
    /// `delay_ms`. The oldest work of the stage has `age_ms`. `None` means no limit.
    pub fn get_limit(
        &self,
        delay_ms: u64,
        age_ms: u64,
        now_ms: u64,
        timeouts: &Timeouts,
    ) -> Option<usize> {
        if self.tier != Tier::Shard && self.is_stalled(now_ms, timeouts) {
            return None;
        }
        let predict_count = |rate: u64, duration_ms: u64| (rate * duration_ms / 1000) as usize;
        if let Some(rate) = self.saturated_rate {
            // The next block will also pass the work of the time since the last one.
            let elapsed_ms = now_ms.saturating_sub(self.newest_sample().time_ms);
            return Some(MIN_WINDOW.max(WINDOW_BASE + predict_count(rate, delay_ms + elapsed_ms)));
        }
        // Between blocks, work also waits for a parent's progress message, and for a seal.
        let high_age = match self.tier {
            Tier::Shard => timeouts.high_age,
            Tier::Zone => timeouts.high_age * 3 / 2,
            Tier::Root => timeouts.high_age * 5 / 2,
        };
        let is_behind = self.saturated_count > 0
            || self.remaining_age_ms > convert_to_ms(timeouts.surge_age)
            || now_ms < self.hold_end_ms
            || age_ms > convert_to_ms(high_age);
        // Without a time at which a parent kept up, its rate says nothing about the earlier load.
        let steady_rate = self.steady_rate.filter(|_| is_behind)?;
        let stall_count = predict_count(steady_rate, age_ms + convert_to_ms(timeouts.shard_delay));
        Some(MIN_SURGE_LIMIT.max(
            predict_count(self.peak_rate * TRUSTED_PEAK_PERCENT / 100, delay_ms).max(stall_count),
        ))
    }

    fn newest_sample(&self) -> &Sample {
        self.samples.back().expect("the newest sample is kept")
    }

    pub fn is_stalled(&self, now_ms: u64, timeouts: &Timeouts) -> bool {
        now_ms > self.newest_sample().time_ms + convert_to_ms(timeouts.parent_stall)
    }
}
