//! Keeps a slow link from carrying the same segment from many nodes.
//!
//! A segment that is still arriving may come from a slow node or over a slow link. A trial tells
//! which: one more stream runs beside it, and after half an epoch only the faster one stays open.

use std::sync::Arc;
use std::time::Duration;

use shardnote_api::StreamProgress;
use tokio::time::Instant;

/// The time between trials doubles within these bounds, for as long as downloads last.
const MIN_TRIAL_INTERVAL_EPOCHS: u32 = 4;
const MAX_TRIAL_INTERVAL_EPOCHS: u32 = 32;
/// A stream that receives less in half an epoch counts as silent.
const MIN_SAMPLE_BYTES: u64 = 1024;

/// The progress of one chain's streams.
pub struct Downloads {
    epoch: Duration,
    /// By node index, each with its total byte count at `sample_start`.
    streams: Vec<(Arc<StreamProgress>, u64)>,
    /// `None` while no segment is arriving.
    sample_start: Option<Instant>,
    /// What the winner of the last trial received in its sample.
    winner_byte_count: u64,
    trial_interval: Duration,
    next_trial_time: Instant,
}

#[derive(Default)]
pub struct Review {
    pub needs_stream: bool,
    /// The nodes whose streams have lost a trial.
    pub redundant_indexes: Vec<usize>,
}

impl Downloads {
    pub fn new(node_count: usize, epoch: Duration) -> Self {
        Self {
            epoch,
            streams: vec![Default::default(); node_count],
            sample_start: None,
            winner_byte_count: 0,
            trial_interval: Duration::ZERO,
            next_trial_time: Instant::now(),
        }
    }

    /// Returns the counters for a new stream of `node_index`.
    pub fn add_stream(&mut self, node_index: usize) -> Arc<StreamProgress> {
        self.streams[node_index] = Default::default();
        self.streams[node_index].0.clone()
    }

    /// Returns until when the last trial shows that a further source would only share the link.
    pub fn next_trial_time(&self) -> Instant {
        self.next_trial_time
    }

    /// Decides which streams are needed, when none of `open_indexes` has delivered in time.
    pub fn review_streams(&mut self, mut open_indexes: Vec<usize>) -> Review {
        let now = Instant::now();
        open_indexes.retain(|&index| self.streams[index].0.pending_byte_count() > 0);
        let is_trial_due = now >= self.next_trial_time;
        let mut review = Review::default();
        match self.sample_start {
            _ if open_indexes.is_empty() => review.needs_stream = true,
            None => review.needs_stream = is_trial_due && open_indexes.len() == 1,
            Some(start) if now < start + self.epoch / 2 => return review,
            Some(_) => match &self.rank_downloads(&open_indexes)[..] {
                [] => review.needs_stream = true,
                [(_, byte_count)] => {
                    review.needs_stream = is_trial_due || *byte_count < self.winner_byte_count / 4;
                }
                [losers @ .., (_, byte_count)] => {
                    review.redundant_indexes = losers.iter().map(|(index, _)| *index).collect();
                    self.record_trial(*byte_count, now);
                }
            },
        }
        self.sample_start = (!open_indexes.is_empty()).then_some(now);
        for (progress, byte_count) in &mut self.streams {
            *byte_count = progress.total_byte_count();
        }
        review
    }

    /// Returns those of `indexes` that are not silent with their bytes in the sample, the best one last.
    fn rank_downloads(&self, indexes: &[usize]) -> Vec<(usize, u64)> {
        let mut downloads = Vec::from_iter(indexes.iter().map(|&index| {
            let (progress, earlier_byte_count) = &self.streams[index];
            (index, progress.total_byte_count() - earlier_byte_count)
        }));
        downloads.retain(|&(_, byte_count)| byte_count >= MIN_SAMPLE_BYTES);
        // Closing the most advanced download wastes its bytes, so another must be twice as fast.
        let leader = (downloads.iter().map(|&(index, _)| index))
            .max_by_key(|&index| self.streams[index].0.pending_byte_count());
        downloads
            .sort_by_key(|&(index, byte_count)| byte_count << u32::from(Some(index) == leader));
        downloads
    }

    fn record_trial(&mut self, winner_byte_count: u64, now: Instant) {
        self.winner_byte_count = winner_byte_count;
        if now >= self.next_trial_time + self.trial_interval {
            self.trial_interval = self.epoch * MIN_TRIAL_INTERVAL_EPOCHS;
        } else if now >= self.next_trial_time {
            self.trial_interval =
                (2 * self.trial_interval).min(self.epoch * MAX_TRIAL_INTERVAL_EPOCHS);
        }
        self.next_trial_time = now + self.trial_interval;
    }
}
