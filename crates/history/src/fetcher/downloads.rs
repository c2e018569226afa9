//! Keeps a slow link from carrying the same segment from many nodes.
//!
//! A segment that is still arriving may come from a slow node or over a slow link. A trial tells
//! which: one more stream runs beside it, and after half an epoch only the faster one stays open.

use std::time::Duration;

/// The time between trials doubles within these bounds, for as long as downloads last.
const MIN_TRIAL_INTERVAL_EPOCHS: u32 = 4;
const MAX_TRIAL_INTERVAL_EPOCHS: u32 = 32;
/// A stream that receives less in half an epoch counts as silent.
const MIN_SAMPLE_BYTES: u64 = 1024;

/// The bytes that one stream has received since it was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamBytes {
    pub total_count: u64,
    /// Since the last whole segment.
    pub pending_count: u64,
}

/// The progress of one chain's streams.
pub(super) struct Downloads {
    epoch: Duration,
    /// By node index, the total byte count at `sample_start`.
    start_counts: Vec<u64>,
    /// `None` while no segment is arriving.
    sample_start: Option<Duration>,
    /// What the winner of the last trial received in its sample.
    winner_byte_count: u64,
    trial_interval: Duration,
    next_trial_time: Duration,
}

#[derive(Default)]
pub(super) struct Review {
    pub needs_stream: bool,
    /// The nodes whose streams have lost a trial.
    pub redundant_indexes: Vec<usize>,
}

impl Downloads {
    pub fn new(node_count: usize, epoch: Duration, now: Duration) -> Self {
        Self {
            epoch,
            start_counts: vec![0; node_count],
            sample_start: None,
            winner_byte_count: 0,
            trial_interval: Duration::ZERO,
            next_trial_time: now,
        }
    }

    pub fn add_stream(&mut self, node_index: usize) {
        self.start_counts[node_index] = 0;
    }

    /// Returns until when the last trial shows that a further source would only share the link.
    pub fn next_trial_time(&self) -> Duration {
        self.next_trial_time
    }

    /// Decides which `streams` are needed, when none has delivered in time. Each has its node index.
    pub fn review_streams(&mut self, now: Duration, streams: &[(usize, StreamBytes)]) -> Review {
        let downloads = Vec::from_iter(
            streams
                .iter()
                .copied()
                .filter(|(_, bytes)| bytes.pending_count > 0),
        );
        let is_trial_due = now >= self.next_trial_time;
        let mut review = Review::default();
        match self.sample_start {
            _ if downloads.is_empty() => review.needs_stream = true,
            None => review.needs_stream = is_trial_due && downloads.len() == 1,
            Some(start) if now < start + self.epoch / 2 => return review,
            Some(_) => match &self.rank_downloads(&downloads)[..] {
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
        self.sample_start = (!downloads.is_empty()).then_some(now);
        for &(index, bytes) in streams {
            self.start_counts[index] = bytes.total_count;
        }
        review
    }

    /// Returns the `downloads` that are not silent with their bytes in the sample, the best one last.
    fn rank_downloads(&self, downloads: &[(usize, StreamBytes)]) -> Vec<(usize, u64)> {
        let count_bytes =
            |&(index, bytes): &(usize, StreamBytes)| bytes.total_count - self.start_counts[index];
        let active = downloads
            .iter()
            .filter(|download| count_bytes(download) >= MIN_SAMPLE_BYTES);
        // Closing the most advanced download wastes its bytes, so another must be twice as fast.
        let leader = (active.clone().max_by_key(|(_, bytes)| bytes.pending_count))
            .map(|download| download.0);
        let mut ranking =
            Vec::from_iter(active.map(|download| (download.0, count_bytes(download))));
        ranking.sort_by_key(|&(index, byte_count)| byte_count << u32::from(Some(index) == leader));
        ranking
    }

    fn record_trial(&mut self, winner_byte_count: u64, now: Duration) {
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
