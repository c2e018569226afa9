//! The limit on the work that waits for one chain: what that chain passes in its share of 3 epochs.
//!
//! - **The chain keeps up.** Its rate shows only the load, not its capacity, so it has no limit.
//! - **It is behind**: a block has left old work waiting, or its limit still refuses clients. Its rate
//!   is then its capacity.
//! - **It stalls**, as in a change of leaders. That says nothing about its rate. The work of that time
//!   becomes an *allowance* on top of the limit, which shrinks as the chain catches up.
//! - **A parent is down or cut off.** It has no limit, because same-shard transfers do not need it.
//!   That lasts for one `rate_period` after its return, because its first leaders may be faulty.

use super::QueueLoad;
use crate::{
    mempool::class::{ByClass, Work},
    timing::{Timeouts, convert_to_ms},
};
use std::collections::VecDeque;

/// This much work fits one quick block, whatever the rate was before.
const MIN_LIMIT: usize = 512;
/// The allowance shrinks by at least this share of the passed work, so it cannot hide an overload.
const ALLOWANCE_DECAY_PERCENT: usize = 12;
/// Older batches are forgotten, which takes minutes of a partition.
const MAX_BATCH_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::mempool) enum Tier {
    Shard,
    Zone,
    Root,
}

impl Tier {
    /// Returns the size of `work`. A shard's cost is in proofs, and its parents' is in outputs.
    pub(super) fn measure_work(self, work: Work) -> usize {
        match self {
            Self::Shard => work.transaction_count,
            Self::Zone | Self::Root => work.output_count,
        }
    }
}

struct Batch {
    height: u64,
    /// When it entered its stage.
    entry_ms: u64,
    work: ByClass<Work>,
}

/// A block that has passed work.
struct Sample {
    size: usize,
    duration_ms: u64,
}

pub(super) struct Stage {
    tier: Tier,
    /// The newest blocks, which cover at least `rate_period` once there are enough.
    samples: VecDeque<Sample>,
    /// The time of the newest sample.
    progress_ms: u64,
    /// As of the newest sample.
    is_behind: bool,
    /// The limit has refused a client recently until this time.
    refusal_end_ms: u64,
    /// A parent that has returned counts as down until this time.
    outage_end_ms: u64,
    allowance: usize,
    /// The shard's blocks that wait for a parent. The shard's own work is in the pool.
    batches: VecDeque<Batch>,
    /// The sum over `batches`.
    batch_work: ByClass<Work>,
    /// The newest block of the shard that the parent has certified.
    certified_height: u64,
}

impl Stage {
    pub fn new(tier: Tier) -> Self {
        Self {
            tier,
            samples: VecDeque::new(),
            progress_ms: 0,
            is_behind: false,
            refusal_end_ms: 0,
            outage_end_ms: 0,
            allowance: 0,
            batches: VecDeque::new(),
            batch_work: ByClass::default(),
            certified_height: 0,
        }
    }

    pub fn tier(&self) -> Tier {
        self.tier
    }

    /// Returns how much work may be in this stage and before it, if there is a limit.
    pub fn get_limit(&self, pool_age_ms: u64, now_ms: u64, timeouts: &Timeouts) -> Option<usize> {
        let elapsed_ms = now_ms.saturating_sub(self.progress_ms);
        let batch_age_ms = self.measure_batches(now_ms).age_ms;
        // Between blocks, a parent's batches also wait for its progress message, and for a seal.
        let (mut delay, age_ms) = match self.tier {
            Tier::Shard => (timeouts.shard_delay, pool_age_ms),
            Tier::Zone => (timeouts.zone_delay, batch_age_ms / 2),
            Tier::Root => (timeouts.root_delay, batch_age_ms / 3),
        };
        // A full queue would keep the nodes' processors saturated, which slows every view.
        if now_ms >= self.refusal_end_ms {
            delay += timeouts.burst_delay;
        }
        // A flood can stop a chain before a block shows that it is behind.
        let has_limit = (self.is_behind || self.is_congested(age_ms, now_ms, timeouts))
            && !self.is_down(elapsed_ms, timeouts)
            && self.progress_ms >= self.outage_end_ms;
        has_limit.then(|| {
            MIN_LIMIT.max(self.predict_size(convert_to_ms(delay)))
                + self.get_allowance(elapsed_ms, timeouts)
        })
    }

    /// Keeps the limit in force. Otherwise its success would end it.
    pub fn record_refusal(&mut self, now_ms: u64, timeouts: &Timeouts) {
        self.refusal_end_ms = now_ms + convert_to_ms(timeouts.rate_period);
    }

    /// Records a block that has passed `work`, and has left `backlog` waiting.
    pub fn record_progress(
        &mut self,
        work: Work,
        backlog: QueueLoad,
        now_ms: u64,
        timeouts: &Timeouts,
    ) {
        let [size, backlog_size] = [work, backlog.work.total()].map(|w| self.tier.measure_work(w));
        if size == 0 {
            return;
        }
        let elapsed_ms = now_ms.saturating_sub(self.progress_ms).max(1);
        let was_down = self.is_down(elapsed_ms, timeouts);
        let rate_period_ms = convert_to_ms(timeouts.rate_period);
        if was_down && backlog.age_ms > rate_period_ms {
            self.outage_end_ms = now_ms + rate_period_ms;
        }
        self.allowance = match was_down || self.progress_ms < self.outage_end_ms {
            true => backlog_size,
            false => (self.get_allowance(elapsed_ms, timeouts))
                .saturating_sub(size * ALLOWANCE_DECAY_PERCENT / 100)
                .min(backlog_size),
        };
        let duration_ms = match self.is_behind && !was_down {
            true => elapsed_ms,
            false => elapsed_ms.min(convert_to_ms(timeouts.high_age)),
        };
        self.samples.push_back(Sample { size, duration_ms });
        while self.sum_durations_ms() - self.samples[0].duration_ms
            > convert_to_ms(timeouts.rate_period)
        {
            self.samples.pop_front();
        }
        (self.progress_ms, self.is_behind) =
            (now_ms, self.is_congested(backlog.age_ms, now_ms, timeouts));
    }

    /// Makes the shard's block at `height` wait for this parent, if it has outputs.
    pub fn push_batch(
        &mut self,
        height: u64,
        work: ByClass<Work>,
        entry_ms: u64,
        timeouts: &Timeouts,
    ) {
        if self.tier.measure_work(work.total()) == 0 {
            return;
        }
        if self.batches.is_empty() {
            // The time without work was no stall.
            let idle_end_ms = entry_ms.saturating_sub(convert_to_ms(timeouts.high_age));
            self.progress_ms = self.progress_ms.max(idle_end_ms);
        }
        let is_full = self.batches.len() == MAX_BATCH_COUNT;
        if let Some(oldest) = self.batches.pop_front_if(|_| is_full) {
            self.batch_work -= oldest.work;
        }
        self.batch_work += work;
        self.batches.push_back(Batch {
            height,
            entry_ms,
            work,
        });
    }

    /// Removes the batches up to `height`, and returns the height and the work of each.
    pub fn pass_batches(
        &mut self,
        height: u64,
        now_ms: u64,
        timeouts: &Timeouts,
    ) -> Vec<(u64, ByClass<Work>)> {
        self.certified_height = self.certified_height.max(height);
        let (mut passed, mut work) = (Vec::new(), Work::default());
        while let Some(batch) =
            (self.batches).pop_front_if(|batch| batch.height <= self.certified_height)
        {
            self.batch_work -= batch.work;
            work += batch.work.total();
            passed.push((batch.height, batch.work));
        }
        self.record_progress(work, self.measure_batches(now_ms), now_ms, timeouts);
        passed
    }

    pub fn measure_batches(&self, now_ms: u64) -> QueueLoad {
        QueueLoad {
            work: self.batch_work,
            age_ms: (self.batches.front()).map_or(0, |batch| now_ms.saturating_sub(batch.entry_ms)),
        }
    }

    fn is_congested(&self, age_ms: u64, now_ms: u64, timeouts: &Timeouts) -> bool {
        age_ms > convert_to_ms(timeouts.high_age) || now_ms < self.refusal_end_ms
    }

    fn is_down(&self, elapsed_ms: u64, timeouts: &Timeouts) -> bool {
        self.tier != Tier::Shard
            && (self.samples.is_empty() || elapsed_ms > convert_to_ms(timeouts.max_admission_stall))
    }

    /// Returns the allowance at `elapsed_ms` after the newest sample.
    fn get_allowance(&self, elapsed_ms: u64, timeouts: &Timeouts) -> usize {
        let stall_ms = (elapsed_ms.min(convert_to_ms(timeouts.max_admission_stall)))
            .saturating_sub(convert_to_ms(timeouts.high_age));
        match self.is_behind {
            true => self.allowance,
            false => self.allowance + self.predict_size(stall_ms),
        }
    }

    /// Returns what the chain passes in `duration_ms` at the rate of the samples.
    fn predict_size(&self, duration_ms: u64) -> usize {
        let size: usize = self.samples.iter().map(|sample| sample.size).sum();
        (size as u64 * duration_ms / self.sum_durations_ms().max(1)) as usize
    }

    fn sum_durations_ms(&self) -> u64 {
        self.samples.iter().map(|sample| sample.duration_ms).sum()
    }
}
