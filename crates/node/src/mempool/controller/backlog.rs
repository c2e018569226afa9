//! The shard's batches that wait for one parent chain.

use super::stage::Progress;
use crate::mempool::class::ByClass;
use std::collections::VecDeque;

/// Older batches are forgotten, which takes minutes of a partition.
pub(super) const MAX_BATCH_COUNT: usize = 4096;

#[derive(Clone, Copy)]
pub(super) struct Batch {
    pub height: u64,
    /// When it started to wait for this parent.
    pub entry_ms: u64,
    pub output_counts: ByClass<usize>,
}

#[derive(Default)]
pub(super) struct ParentBacklog {
    batches: VecDeque<Batch>,
    /// The sum over `batches`.
    pub output_counts: ByClass<usize>,
    /// The newest block of the shard that the parent has recorded.
    recorded_height: u64,
}

impl ParentBacklog {
    /// Returns how long the oldest batch has waited.
    pub fn get_age_ms(&self, now_ms: u64) -> u64 {
        (self.batches.front()).map_or(0, |batch| now_ms.saturating_sub(batch.entry_ms))
    }

    /// Tells whether `batch` waits. The parent may have recorded it before this node has finalized it.
    pub fn push_batch(&mut self, batch: Batch) -> bool {
        if batch.height <= self.recorded_height {
            return false;
        }
        if self.batches.len() == MAX_BATCH_COUNT {
            self.pop_batch_if(|_| true);
        }
        self.output_counts.retail += batch.output_counts.retail;
        self.output_counts.bulk += batch.output_counts.bulk;
        self.batches.push_back(batch);
        true
    }

    /// Removes the batches up to `height`, and passes each to `handle_batch`. Returns `None` if the
    /// parent has recorded nothing new. It may also have taken only batches that this node has
    /// forgotten, or that precede its start.
    pub fn pass_batches(
        &mut self,
        height: u64,
        now_ms: u64,
        mut handle_batch: impl FnMut(Batch),
    ) -> Option<Progress> {
        if height <= self.recorded_height {
            return None;
        }
        self.recorded_height = height;
        let (latency_ms, mut output_count) = (self.get_age_ms(now_ms), 0);
        while let Some(batch) = self.pop_batch_if(|batch| batch.height <= height) {
            output_count += batch.output_counts.retail + batch.output_counts.bulk;
            handle_batch(batch);
        }
        Some(Progress {
            output_count,
            latency_ms,
            remaining_age_ms: self.get_age_ms(now_ms),
        })
    }

    fn pop_batch_if(&mut self, condition: impl FnOnce(&mut Batch) -> bool) -> Option<Batch> {
        let batch = self.batches.pop_front_if(condition)?;
        self.output_counts.retail -= batch.output_counts.retail;
        self.output_counts.bulk -= batch.output_counts.bulk;
        Some(batch)
    }
}
