//! The transactions that wait for verification, with one queue and one budget for each source.

use super::class::ByClass;
use shardnote_api::SubmitOrigin;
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
/// While retail items wait, bulk items get one index of a batch in this many.
const BULK_INDEX_PERIOD: usize = 4;

/// Who sent a transaction to this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// The committee member with this index.
    Peer(u8),
    /// The operator with this index in the network file. What its gateways have verified is a
    /// separate source, whose budget no client of theirs can exhaust.
    Operator { index: u16, is_screened: bool },
    /// All other clients of the API together.
    Unauthenticated,
}

impl From<SubmitOrigin> for Source {
    fn from(origin: SubmitOrigin) -> Self {
        let is_screened = origin.is_screened;
        (origin.operator_index).map_or(Self::Unauthenticated, |index| Self::Operator {
            index,
            is_screened,
        })
    }
}

/// Why a source cannot queue a transaction now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum QueueRefusal {
    #[error("the verification queue is full: this source has reached its limit={limit}")]
    Full { limit: usize },
    #[error("this source has sent more than {INVALID_PROOF_BUDGET} invalid proofs per epoch")]
    BudgetExceeded,
}

impl QueueRefusal {
    pub fn limit_name(self) -> &'static str {
        match self {
            Self::Full { .. } => "verification_queue",
            Self::BudgetExceeded => "invalid_proof_budget",
        }
    }
}

/// The recent behaviour of a source.
#[derive(Clone, Copy, Default)]
struct Record {
    /// The valid transactions since the last invalid one.
    valid_count: usize,
    /// When the budget for invalid proofs is whole again, in microseconds.
    recovery_time_us: u64,
}

type SourceQueue<T> = ByClass<VecDeque<T>>;

impl<T> SourceQueue<T> {
    fn length(&self) -> usize {
        self.retail.len() + self.bulk.len()
    }
}

pub(super) struct FairQueue<T> {
    capacity: usize,
    epoch_us: u64,
    /// No queue is empty.
    queues: BTreeMap<Source, SourceQueue<T>>,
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

    pub fn length(&self) -> usize {
        self.length
    }

    /// Checks that `source` is within its budget and its share of the queue.
    ///
    /// Once `capacity` items wait, a client is limited to an equal share of it. Peers keep a
    /// whole `capacity`, because their transactions will be in blocks and need verification anyway.
    pub fn check_vacancy(&self, source: Source, now_ms: u64) -> Result<(), QueueRefusal> {
        if self.is_over_budget(source, now_ms) {
            return Err(QueueRefusal::BudgetExceeded);
        }
        let own_length = self.queues.get(&source).map_or(0, SourceQueue::length);
        let source_count = self.queues.len() + usize::from(own_length == 0);
        let limit = match source {
            Source::Peer(_) => self.capacity,
            _ if self.length >= self.capacity => self.capacity / source_count,
            _ => self.capacity,
        };
        if own_length >= limit {
            return Err(QueueRefusal::Full { limit });
        }
        Ok(())
    }

    /// Queues `item` after [`Self::check_vacancy`] has passed.
    pub fn push_item(&mut self, source: Source, is_bulk: bool, item: T) {
        let queue = self.queues.entry(source).or_default();
        queue.get_mut(is_bulk).push_back(item);
        self.length += 1;
    }

    /// Takes up to [`MAX_BATCH_SIZE`] items, one from each source in turn, and retail first.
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
        let (mut batch, mut bulk_count) = (Vec::new(), 0);
        while batch.len() < MAX_BATCH_SIZE
            && let Some((source, share)) = turns.pop_front()
        {
            let queue = self.queues.get_mut(&source).expect("a turn has a queue");
            let is_bulk_due = (bulk_count + 1) * BULK_INDEX_PERIOD <= batch.len() + 1;
            let is_bulk = queue.retail.is_empty() || (is_bulk_due && !queue.bulk.is_empty());
            bulk_count += usize::from(is_bulk);
            batch.extend((queue.get_mut(is_bulk).pop_front()).map(|item| (source, item)));
            self.last_served_source = source;
            if queue.length() == 0 {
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
        let mut queue = self.queues.remove(&source).unwrap_or_default();
        self.length -= queue.length();
        queue.retail.append(&mut queue.bulk);
        queue.retail
    }

    fn get_record(&self, source: Source) -> Record {
        self.records.get(&source).copied().unwrap_or_default()
    }

    fn is_over_budget(&self, source: Source, now_ms: u64) -> bool {
        self.get_record(source).recovery_time_us > now_ms * 1000 + self.epoch_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn create_operator(index: u16) -> Source {
        Source::Operator {
            index,
            is_screened: false,
        }
    }

    const FLOODER: Source = Source::Unauthenticated;
    const CLIENT: Source = create_operator(2);

    /// Returns how many items `source` can queue.
    fn fill_queue(queue: &mut FairQueue<()>, source: Source) -> usize {
        let start_length = queue.length();
        while queue.check_vacancy(source, 0).is_ok() {
            queue.push_item(source, false, ());
        }
        queue.length() - start_length
    }

    fn count_items(batch: &[(Source, ())], source: Source) -> usize {
        batch.iter().filter(|item| item.0 == source).count()
    }

    #[test]
    fn full_queue_leaves_a_share_for_each_client_and_a_capacity_for_each_peer() {
        let mut queue = FairQueue::new(600, 1000);
        let sources = [FLOODER, CLIENT, Source::Peer(3), create_operator(3)];
        let counts = sources.map(|source| fill_queue(&mut queue, source));
        assert_eq!(counts, [600, 300, 600, 150]);
    }

    #[test]
    fn batch_share_grows_with_valid_proofs_and_resets_after_an_invalid_one() {
        let mut queue = FairQueue::new(1000, 1000);
        fill_queue(&mut queue, CLIENT);
        let mut sizes = Vec::new();
        for _ in 0..6 {
            let batch = queue.take_batch();
            sizes.push(batch.len());
            (batch.iter()).for_each(|_| drop(queue.record_verdict(CLIENT, true, 0)));
        }
        assert_eq!(sizes, [8, 16, 32, 64, 128, 128]);

        fill_queue(&mut queue, FLOODER);
        (0..200).for_each(|_| drop(queue.record_verdict(FLOODER, true, 0)));
        assert_eq!(count_items(&queue.take_batch(), FLOODER), 64);
        queue.record_verdict(FLOODER, false, 0);
        assert_eq!(count_items(&queue.take_batch(), FLOODER), MIN_BATCH_SHARE);
    }

    #[test]
    fn every_source_is_served_when_there_are_more_than_fit_a_batch() {
        let mut queue = FairQueue::new(1000, 1000);
        for index in (0..200).chain(0..200) {
            queue.push_item(create_operator(index), false, ());
        }
        let served = [queue.take_batch(), queue.take_batch()].concat();
        assert!((0..200).all(|id| count_items(&served, create_operator(id)) >= 1));
    }

    #[test]
    fn retail_overtakes_bulk_and_leaves_it_a_quarter_of_each_batch() {
        let mut queue = FairQueue::new(1000, 1000);
        for is_bulk in [[true; 200], [false; 200]].concat() {
            queue.push_item(CLIENT, is_bulk, is_bulk);
            queue.record_verdict(CLIENT, true, 0);
        }
        let bulk_counts = [(); 4].map(|()| queue.take_batch().iter().filter(|item| item.1).count());
        assert_eq!(bulk_counts, [32, 32, 120, 16]);
    }

    #[test]
    fn exhausted_budget_drops_the_queue_and_recovers_with_time() {
        let mut queue = FairQueue::new(100, 1000);
        fill_queue(&mut queue, FLOODER);
        for _ in 0..INVALID_PROOF_BUDGET {
            assert_eq!(queue.record_verdict(FLOODER, false, 0).len(), 0);
        }
        assert_eq!(queue.record_verdict(FLOODER, false, 0).len(), 100);
        assert_eq!(queue.length(), 0);
        assert_eq!(
            queue.check_vacancy(FLOODER, 19),
            Err(QueueRefusal::BudgetExceeded)
        );
        assert_eq!(queue.check_vacancy(CLIENT, 19), Ok(()));
        assert_eq!(queue.check_vacancy(FLOODER, 20), Ok(()));
    }
}
