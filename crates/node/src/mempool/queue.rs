//! The transactions that wait for verification, with one queue and one budget for each source.
//!
//! A client's transaction is refused once it has waited too long, so a burst is taken whole if the node
//! can verify it in that time. While a source's transactions are refused, the others get less time.

use super::class::ByClass;
use crate::timing::{Timeouts, convert_to_ms};
use shardnote_api::SubmitOrigin;
use shardnote_protocol::genesis::MAX_FAULTY_COUNT;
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

impl Source {
    fn is_peer(self) -> bool {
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

/// Why a source cannot queue a transaction now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum QueueRefusal {
    #[error("the verification queue is full: this source has reached its limit={limit}")]
    Full { limit: usize },
    #[error("this source has sent more than {INVALID_PROOF_BUDGET} invalid proofs per epoch")]
    BudgetExceeded,
    #[error("the node is overloaded: this source's transactions wait too long for verification")]
    Overdue,
}

impl QueueRefusal {
    pub fn limit_name(self) -> &'static str {
        match self {
            Self::Full { .. } => "verification_queue",
            Self::BudgetExceeded => "invalid_proof_budget",
            Self::Overdue => "verification_wait",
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
    /// One of its items has recently been overdue until this time.
    overdue_end_ms: u64,
}

/// Each item has the time at which it was queued.
type SourceQueue<T> = ByClass<VecDeque<(u64, T)>>;

impl<T> SourceQueue<T> {
    fn length(&self) -> usize {
        self.retail.len() + self.bulk.len()
    }

    fn has_item_before(&self, time_ms: u64) -> bool {
        let mut oldest_items = self.retail.front().into_iter().chain(self.bulk.front());
        oldest_items.any(|(entry_ms, _)| *entry_ms < time_ms)
    }
}

pub(super) struct FairQueue<T> {
    capacity: usize,
    epoch_us: u64,
    /// No queue is empty.
    queues: BTreeMap<Source, SourceQueue<T>>,
    /// Clients' copies of gossiped transactions. The node must verify those anyway, so answering them
    /// first costs nothing, and they are never overdue.
    gossiped: VecDeque<(Source, T)>,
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
            gossiped: VecDeque::new(),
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

    /// Tells whether an item of `source` has recently been overdue.
    pub fn is_overdue(&self, source: Source, now_ms: u64) -> bool {
        now_ms < self.get_record(source).overdue_end_ms
    }

    /// Queues `item` after [`Self::check_vacancy`] has passed.
    pub fn push_item(&mut self, source: Source, is_bulk: bool, now_ms: u64, item: T) {
        let queue = self.queues.entry(source).or_default();
        queue.get_mut(is_bulk).push_back((now_ms, item));
        self.length += 1;
    }

    /// Queues a client's copy of a gossiped transaction, or returns it if `capacity` such copies wait.
    pub fn push_gossiped(&mut self, source: Source, item: T) -> Result<(), T> {
        if self.gossiped.len() >= self.capacity {
            return Err(item);
        }
        self.gossiped.push_back((source, item));
        self.length += 1;
        Ok(())
    }

    /// Takes up to [`MAX_BATCH_SIZE`] items: up to half from the gossiped copies, and then one from each
    /// source in turn, retail first.
    ///
    /// Clients get no turn while the gossip of more peers than can be faulty is old. The node needs
    /// that gossip for its votes, and must not add to what the committee cannot verify.
    pub fn take_batch(&mut self, now_ms: u64, timeouts: &Timeouts) -> Vec<(Source, T)> {
        let old_ms = now_ms.saturating_sub(convert_to_ms(timeouts.short_verification_wait));
        let old_peer_count = (self.queues.iter())
            .filter(|(source, queue)| source.is_peer() && queue.has_item_before(old_ms))
            .count();
        let later = (Bound::Excluded(self.last_served_source), Bound::Unbounded);
        let mut turns: VecDeque<_> = (self.queues.range(later))
            .chain(self.queues.range(..=self.last_served_source))
            .filter(|(source, _)| source.is_peer() || old_peer_count <= MAX_FAULTY_COUNT)
            .take(MAX_BATCH_SIZE)
            .map(|(source, _)| {
                (
                    *source,
                    MIN_BATCH_SHARE + self.get_record(*source).valid_count,
                )
            })
            .collect();
        let gossiped_count = self.gossiped.len().min(MAX_BATCH_SIZE / 2);
        let (mut batch, mut bulk_count) =
            (Vec::from_iter(self.gossiped.drain(..gossiped_count)), 0);
        while batch.len() < MAX_BATCH_SIZE
            && let Some((source, share)) = turns.pop_front()
        {
            let queue = self.queues.get_mut(&source).expect("a turn has a queue");
            let is_bulk_due = (bulk_count + 1) * BULK_INDEX_PERIOD <= batch.len() + 1;
            let is_bulk = queue.retail.is_empty() || (is_bulk_due && !queue.bulk.is_empty());
            bulk_count += usize::from(is_bulk);
            batch.extend((queue.get_mut(is_bulk).pop_front()).map(|(_, item)| (source, item)));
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

    /// Removes the clients' items that have waited too long. Call it only if they do not fit the next
    /// batch, so that a node that was merely paused refuses nothing.
    pub fn take_overdue(&mut self, now_ms: u64, timeouts: &Timeouts) -> Vec<(Source, T)> {
        let mut overdue = Vec::new();
        for (source, queue) in (self.queues.iter_mut()).filter(|(source, _)| !source.is_peer()) {
            let record = self.records.get(source).copied().unwrap_or_default();
            let max_wait_ms = convert_to_ms(match now_ms < record.overdue_end_ms {
                true => timeouts.short_verification_wait,
                false => timeouts.max_verification_wait,
            });
            let is_overdue = |(entry_ms, _): &mut (u64, T)| *entry_ms + max_wait_ms < now_ms;
            for items in [&mut queue.retail, &mut queue.bulk] {
                while let Some((_, item)) = items.pop_front_if(is_overdue) {
                    overdue.push((*source, item));
                }
            }
        }
        self.queues.retain(|_, queue| queue.length() > 0);
        self.length -= overdue.len();
        overdue
    }

    /// Records that an overdue item of `source` was refused.
    pub fn record_overdue(&mut self, source: Source, now_ms: u64, timeouts: &Timeouts) {
        let record = self.records.entry(source).or_default();
        record.overdue_end_ms = now_ms + convert_to_ms(timeouts.refusal_hold);
    }

    /// Counts the peers' retail items. No peer counts for more than some correct peer has queued.
    pub fn count_retail_gossip(&self) -> usize {
        let peers = (self.queues.iter()).filter(|(source, _)| source.is_peer());
        let mut counts: Vec<_> = peers.map(|(_, queue)| queue.retail.len()).collect();
        counts.sort_unstable();
        let max_count = counts.iter().nth_back(MAX_FAULTY_COUNT).unwrap_or(&0);
        counts.iter().map(|count| count.min(max_count)).sum()
    }

    /// Records the verifier's verdict on an item of `source`. If that exhausts the source's budget,
    /// removes and returns its queued items.
    pub fn record_verdict(&mut self, source: Source, is_valid: bool, now_ms: u64) -> Vec<T> {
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
            return Vec::new();
        }
        let queue = self.queues.remove(&source).unwrap_or_default();
        let items = queue.retail.into_iter().chain(queue.bulk);
        let (copies, others): (VecDeque<_>, _) =
            (self.gossiped.drain(..)).partition(|(owner, _)| *owner == source);
        self.gossiped = others;
        let copies = copies.into_iter().map(|(_, item)| item);
        let dropped = Vec::from_iter(items.map(|(_, item)| item).chain(copies));
        self.length -= dropped.len();
        dropped
    }

    fn get_record(&self, source: Source) -> Record {
        self.records.get(&source).copied().unwrap_or_default()
    }

    pub fn is_over_budget(&self, source: Source, now_ms: u64) -> bool {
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
            queue.push_item(source, false, 0, ());
        }
        queue.length() - start_length
    }

    fn take_batch<T>(queue: &mut FairQueue<T>, now_ms: u64) -> Vec<(Source, T)> {
        queue.take_batch(now_ms, &Timeouts::new(1000))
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
            let batch = take_batch(&mut queue, 0);
            sizes.push(batch.len());
            (batch.iter()).for_each(|_| drop(queue.record_verdict(CLIENT, true, 0)));
        }
        assert_eq!(sizes, [8, 16, 32, 64, 128, 128]);

        fill_queue(&mut queue, FLOODER);
        (0..200).for_each(|_| drop(queue.record_verdict(FLOODER, true, 0)));
        assert_eq!(count_items(&take_batch(&mut queue, 0), FLOODER), 64);
        queue.record_verdict(FLOODER, false, 0);
        assert_eq!(
            count_items(&take_batch(&mut queue, 0), FLOODER),
            MIN_BATCH_SHARE
        );
    }

    #[test]
    fn every_source_is_served_when_there_are_more_than_fit_a_batch() {
        let mut queue = FairQueue::new(1000, 1000);
        for index in (0..200).chain(0..200) {
            queue.push_item(create_operator(index), false, 0, ());
        }
        let served = [take_batch(&mut queue, 0), take_batch(&mut queue, 0)].concat();
        assert!((0..200).all(|id| count_items(&served, create_operator(id)) >= 1));
    }

    #[test]
    fn retail_overtakes_bulk_and_leaves_it_a_quarter_of_each_batch() {
        let mut queue = FairQueue::new(1000, 1000);
        for is_bulk in [[true; 200], [false; 200]].concat() {
            queue.push_item(CLIENT, is_bulk, 0, is_bulk);
            queue.record_verdict(CLIENT, true, 0);
        }
        let bulk_counts = [(); 4].map(|()| {
            take_batch(&mut queue, 0)
                .iter()
                .filter(|item| item.1)
                .count()
        });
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

    #[test]
    fn client_items_are_overdue_after_a_wait_that_is_shorter_during_refusals() {
        let (mut queue, timeouts) = (FairQueue::new(100, 1000), Timeouts::new(1000));
        // The source; when its item is queued and checked; whether it is overdue.
        let rows = [
            (Source::Peer(1), 0, 1000, false),
            (FLOODER, 1000, 1400, false),
            (FLOODER, 2000, 2401, true),
            (FLOODER, 2500, 2620, false),
            (FLOODER, 2700, 2821, true),
            (CLIENT, 2900, 3300, false),
            (FLOODER, 3500, 3900, false),
        ];
        for (source, entry_ms, now_ms, is_overdue) in rows {
            queue.push_item(source, false, entry_ms, ());
            let counts = [
                queue.take_overdue(now_ms, &timeouts).len(),
                take_batch(&mut queue, now_ms).len(),
            ];
            if is_overdue {
                queue.record_overdue(source, now_ms, &timeouts);
            }
            let expected_counts = [is_overdue, !is_overdue].map(usize::from);
            assert_eq!(counts, expected_counts, "now_ms={now_ms}");
        }
    }

    #[test]
    fn gossip_of_three_peers_counts_only_as_much_as_that_of_a_fourth() {
        let mut queue = FairQueue::new(100, 1000);
        for source in [CLIENT, Source::Peer(0), Source::Peer(1), Source::Peer(2)] {
            fill_queue(&mut queue, source);
        }
        assert_eq!(queue.count_retail_gossip(), 0);
        (0..5).for_each(|_| queue.push_item(Source::Peer(3), false, 0, ()));
        assert_eq!(queue.count_retail_gossip(), 20);
    }

    #[test]
    fn gossiped_copies_get_half_of_a_batch_and_count_against_the_budget() {
        let mut queue = FairQueue::new(200, 1000);
        while queue.push_gossiped(CLIENT, ()).is_ok() {}
        assert_eq!(queue.take_overdue(5000, &Timeouts::new(1000)).len(), 0);
        assert_eq!(take_batch(&mut queue, 5000).len(), 64);
        let drop_counts =
            (0..=INVALID_PROOF_BUDGET).map(|_| queue.record_verdict(CLIENT, false, 0).len());
        assert_eq!(drop_counts.sum::<usize>(), 136);
        assert_eq!(queue.length(), 0);
    }

    #[test]
    fn old_gossip_of_four_peers_precedes_clients() {
        for (peer_count, now_ms, expected_count) in [(3, 5000, 1), (4, 120, 1), (4, 121, 0)] {
            let mut queue = FairQueue::new(100, 1000);
            for source in (0..peer_count).map(Source::Peer).chain([CLIENT]) {
                queue.push_item(source, false, 0, ());
            }
            let batch = take_batch(&mut queue, now_ms);
            assert_eq!(count_items(&batch, CLIENT), expected_count);
        }
    }
}
