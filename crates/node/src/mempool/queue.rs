//! The transactions that wait for verification, with one queue and one budget for each source.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
};

pub(super) const MAX_BATCH_SIZE: usize = 128;
/// What a new source, or one that just sent an invalid proof, may contribute to a batch.
pub(super) const MIN_BATCH_SHARE: usize = 8;
/// A source may send this many invalid proofs at once, and again in each epoch. Isolating one
/// takes about 2 ms, so a flood from one source costs a tenth of a core.
pub(super) const INVALID_PROOF_BUDGET: u64 = 50;
const MAX_RECORD_COUNT: usize = 16_384;

/// Who sent a transaction to this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// The committee member with this index.
    Peer(u8),
    /// A connection to the API.
    Connection(u64),
}

/// Why a source cannot queue a transaction now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum QueueRefusal {
    #[error("the verification queue is full: this source has reached its limit={limit}")]
    Full { limit: usize },
    #[error("this source has sent more than {INVALID_PROOF_BUDGET} invalid proofs per epoch")]
    BudgetExceeded,
}

/// The recent behaviour of a source.
#[derive(Clone, Copy, Default)]
struct Record {
    /// The valid transactions since the last invalid one.
    valid_count: usize,
    /// When the budget for invalid proofs is whole again, in microseconds.
    recovery_time_us: u64,
}

pub(super) struct FairQueue<T> {
    capacity: usize,
    epoch_us: u64,
    /// No queue is empty.
    queues: BTreeMap<Source, VecDeque<T>>,
    length: usize,
    records: BTreeMap<Source, Record>,
    last_served_source: Source,
}

impl<T> FairQueue<T> {
    pub fn new(capacity: usize, epoch_ms: u64) -> Self {
        Self {
            capacity,
            epoch_us: epoch_ms * 1000,
            queues: BTreeMap::new(),
            length: 0,
            records: BTreeMap::new(),
            last_served_source: Source::Peer(0),
        }
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Checks that `source` is within its budget and its share of the queue.
    ///
    /// Once `capacity` items wait, a connection is limited to an equal share of it. Peers keep a
    /// whole `capacity`, because their transactions will be in blocks and need verification anyway.
    pub fn check_vacancy(&self, source: Source, now_ms: u64) -> Result<(), QueueRefusal> {
        if self.is_over_budget(source, now_ms) {
            return Err(QueueRefusal::BudgetExceeded);
        }
        let own_length = self.queues.get(&source).map_or(0, VecDeque::len);
        let source_count = self.queues.len() + usize::from(own_length == 0);
        let limit = match source {
            Source::Connection(_) if self.length >= self.capacity => self.capacity / source_count,
            _ => self.capacity,
        };
        if own_length >= limit {
            return Err(QueueRefusal::Full { limit });
        }
        Ok(())
    }

    /// Queues `item` after [`Self::check_vacancy`] has passed.
    pub fn push_item(&mut self, source: Source, item: T) {
        self.queues.entry(source).or_default().push_back(item);
        self.length += 1;
    }

    /// Takes up to [`MAX_BATCH_SIZE`] items, one from each source in turn.
    pub fn take_batch(&mut self) -> Vec<(Source, T)> {
        let later = (Bound::Excluded(self.last_served_source), Bound::Unbounded);
        let mut turns: VecDeque<_> = (self.queues.range(later))
            .chain(self.queues.range(..=self.last_served_source))
            .take(MAX_BATCH_SIZE)
            .map(|(source, _)| {
                (
                    *source,
                    MIN_BATCH_SHARE + self.get_record(*source).valid_count,
                )
            })
            .collect();
        let mut batch = Vec::new();
        while batch.len() < MAX_BATCH_SIZE
            && let Some((source, share)) = turns.pop_front()
        {
            let queue = self.queues.get_mut(&source).expect("a turn has a queue");
            batch.extend(queue.pop_front().map(|item| (source, item)));
            self.last_served_source = source;
            if queue.is_empty() {
                self.queues.remove(&source);
            } else if share > 1 {
                turns.push_back((source, share - 1));
            }
        }
        self.length -= batch.len();
        batch
    }

    /// Records the verifier's verdict on an item of `source`. If that exhausts the source's budget,
    /// removes and returns its queued items.
    pub fn record_verdict(&mut self, source: Source, is_valid: bool, now_ms: u64) -> VecDeque<T> {
        let now_us = now_ms * 1000;
        if self.records.len() >= MAX_RECORD_COUNT {
            (self.records).retain(|_, record| record.recovery_time_us > now_us);
        }
        let record = self.records.entry(source).or_default();
        if is_valid {
            record.valid_count = MAX_BATCH_SIZE.min(record.valid_count + 1);
        } else {
            record.valid_count = 0;
            record.recovery_time_us =
                record.recovery_time_us.max(now_us) + self.epoch_us / INVALID_PROOF_BUDGET;
        }
        if !self.is_over_budget(source, now_ms) {
            return VecDeque::new();
        }
        let items = self.queues.remove(&source).unwrap_or_default();
        self.length -= items.len();
        items
    }

    fn get_record(&self, source: Source) -> Record {
        self.records.get(&source).copied().unwrap_or_default()
    }

    fn is_over_budget(&self, source: Source, now_ms: u64) -> bool {
        self.get_record(source).recovery_time_us > now_ms * 1000 + self.epoch_us
    }
}
