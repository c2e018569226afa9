//! The transactions that wait for verification, with one queue for each source.

use shardnote_api::SubmitOrigin;
use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
};

pub(super) const MAX_BATCH_SIZE: usize = 128;
/// What a new source, or one that just sent an invalid proof, may contribute to a batch.
pub(super) const MIN_BATCH_SHARE: usize = 8;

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

impl Source {
    pub fn is_peer(self) -> bool {
        matches!(self, Self::Peer(_))
    }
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

pub(super) struct FairQueue<T> {
    /// No queue is empty.
    queues: BTreeMap<Source, VecDeque<T>>,
    length: usize,
    /// The valid transactions of each source since its last invalid one.
    valid_counts: BTreeMap<Source, usize>,
    last_served_source: Source,
}

impl<T> FairQueue<T> {
    pub fn new() -> Self {
        Self {
            queues: BTreeMap::new(),
            length: 0,
            valid_counts: BTreeMap::new(),
            last_served_source: Source::Peer(0),
        }
    }

    pub fn length(&self) -> usize {
        self.length
    }

    pub fn list_items(&self) -> impl Iterator<Item = &T> {
        self.queues.values().flatten()
    }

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
                    MIN_BATCH_SHARE + self.valid_counts.get(source).unwrap_or(&0),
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

    /// Records the verifier's verdict on an item of `source`.
    pub fn record_verdict(&mut self, source: Source, is_valid: bool) {
        let count = self.valid_counts.entry(source).or_default();
        *count = if is_valid {
            MAX_BATCH_SIZE.min(*count + 1)
        } else {
            0
        };
    }

    /// Removes and returns the items of `source`.
    pub fn remove_items(&mut self, source: Source) -> VecDeque<T> {
        let queue = self.queues.remove(&source).unwrap_or_default();
        self.length -= queue.len();
        queue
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

    fn fill_queue(queue: &mut FairQueue<()>, source: Source) {
        (0..1000).for_each(|_| queue.push_item(source, ()));
    }

    fn count_items(batch: &[(Source, ())], source: Source) -> usize {
        batch.iter().filter(|item| item.0 == source).count()
    }

    #[test]
    fn batch_share_grows_with_valid_proofs_and_resets_after_an_invalid_one() {
        let mut queue = FairQueue::new();
        fill_queue(&mut queue, CLIENT);
        let mut sizes = Vec::new();
        for _ in 0..6 {
            let batch = queue.take_batch();
            sizes.push(batch.len());
            (batch.iter()).for_each(|_| queue.record_verdict(CLIENT, true));
        }
        assert_eq!(sizes, [8, 16, 32, 64, 128, 128]);

        fill_queue(&mut queue, FLOODER);
        (0..200).for_each(|_| queue.record_verdict(FLOODER, true));
        assert_eq!(count_items(&queue.take_batch(), FLOODER), 64);
        queue.record_verdict(FLOODER, false);
        assert_eq!(count_items(&queue.take_batch(), FLOODER), MIN_BATCH_SHARE);
    }

    #[test]
    fn every_source_is_served_when_there_are_more_than_fit_a_batch() {
        let mut queue = FairQueue::new();
        for index in (0..200).chain(0..200) {
            queue.push_item(create_operator(index), ());
        }
        let served = [queue.take_batch(), queue.take_batch()].concat();
        assert!((0..200).all(|id| count_items(&served, create_operator(id)) >= 1));
    }
}
