//! In each *round*, an entry gateway asks the peers for the tail tables that its streams lack.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use shardnote_protocol::{chain::ShardId, digest::Digest};

use super::{
    answers::TailAnswerer,
    ledger::{TailLedger, TailPlan},
    waits::{FailedSource, TailWait},
};
use crate::{
    messages::{PEER_COUNT, PublicKeyBytes, SealedKey},
    operator::records::{
        conditions::PeerConditions,
        shares::{CohortShares, MAX_COHORT_SLOT_COUNT},
    },
    records::{
        format::SELECTION_SIZE,
        messages::{RecordRequest, TableAnswer, TailAnswers, TailRange, TailRequest},
    },
    table::xor_into,
};

/// More rounds shorten the delay of a record, and make the calls smaller.
const ROUNDS_PER_EPOCH: u32 = 5;
/// The shards form this many groups, which may use different gateways of a peer.
const SHARD_GROUP_COUNT: u8 = 4;

/// The open streams of an entry gateway.
#[derive(Default)]
pub struct TailWaits(BTreeMap<ShardId, Vec<Weak<TailWait>>>);

/// The queries of one round that share one call to each of their peers.
pub struct TailBatch {
    key: BatchKey,
    started_at: Duration,
    waits: Vec<Arc<TailWait>>,
    /// The indexes of the `waits` that read each table.
    tables: BTreeMap<TableKey, (TailRange, Vec<usize>)>,
    query_count: usize,
}

/// Orders the ranges of each tree by their positions.
type TableKey = (Option<ShardId>, u64, u64);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct BatchKey {
    /// In ascending order.
    operator_keys: [PublicKeyBytes; PEER_COUNT],
    slot_count: usize,
    shard_group: u8,
    reroute_count: usize,
}

fn sort_peers(wait: &TailWait) -> [SealedKey; PEER_COUNT] {
    let mut peers = wait.peers;
    peers.sort_by_key(|key| key.operator_key);
    peers
}

impl TailWaits {
    /// Returns the time between two calls of [`Self::start_round`].
    pub fn get_round_interval(epoch: Duration) -> Duration {
        epoch / ROUNDS_PER_EPOCH
    }

    /// Adds the stream of a valid `request`, until the result is dropped.
    pub fn add_wait(&mut self, request: &RecordRequest) -> Arc<TailWait> {
        let wait = Arc::new(TailWait::new(request));
        (self.0.entry(request.shard).or_default()).push(Arc::downgrade(&wait));
        wait
    }

    /// Returns the queries for `plans`. Each batch needs [`TailBatch::deliver_answers`].
    pub fn start_round(&mut self, plans: &[TailPlan], now: Duration) -> Vec<TailBatch> {
        let (mut open_batches, mut batches) = (BTreeMap::new(), Vec::new());
        for waits in self.0.values_mut() {
            waits.retain(|wait| wait.strong_count() > 0);
        }
        for plan in plans {
            for wait in (self.0.get(&plan.shard).into_iter().flatten()).filter_map(Weak::upgrade) {
                let Some((ranges, reroute_count)) = wait.start_round(plan) else {
                    continue;
                };
                let key = BatchKey {
                    operator_keys: sort_peers(&wait).map(|key| key.operator_key),
                    slot_count: wait.explicit_share.len() / SELECTION_SIZE,
                    shard_group: plan.shard.0 % SHARD_GROUP_COUNT,
                    reroute_count,
                };
                let create_batch = || TailBatch {
                    key,
                    started_at: now,
                    waits: Vec::new(),
                    tables: BTreeMap::new(),
                    query_count: 0,
                };
                let batch = open_batches.entry(key).or_insert_with(create_batch);
                if (batch.query_count + ranges.len()) * key.slot_count > MAX_COHORT_SLOT_COUNT {
                    batches.push(std::mem::replace(batch, create_batch()));
                }
                batch.add_wait(wait, ranges);
            }
        }
        batches.extend(open_batches.into_values());
        batches
    }
}

impl TailBatch {
    fn add_wait(&mut self, wait: Arc<TailWait>, ranges: Vec<&TailRange>) {
        self.query_count += ranges.len();
        for range in ranges {
            let key = (range.shard, range.positions.start, range.positions.end);
            let entry = self.tables.entry(key);
            let (_, indexes) = entry.or_insert_with(|| (range.clone(), Vec::new()));
            indexes.push(self.waits.len());
        }
        self.waits.push(wait);
    }

    /// Returns the number of slots that each operator answers.
    pub fn slot_count(&self) -> usize {
        self.query_count * self.key.slot_count
    }

    /// Returns a number that selects one of each peer's gateways. It stays the same for a stream, so
    /// that one gateway opens its key. Each entry gateway has its own `seed`.
    pub fn derive_route(&self, seed: u64) -> usize {
        let input = (seed, self.key.operator_keys, self.key.shard_group);
        let digest = Digest::from_value("shardnote 4 tail route", &input);
        usize::from(u16::from_le_bytes(digest.0.as_chunks().0[0])) + self.key.reroute_count
    }

    /// Returns the encryption key of each peer, with its request.
    pub fn create_requests(&self) -> [(PublicKeyBytes, TailRequest); PEER_COUNT] {
        let peers = Vec::from_iter(self.waits.iter().map(|wait| sort_peers(wait)));
        std::array::from_fn(|peer_index| {
            let tables = self.tables.values().map(|(range, indexes)| {
                let keys = indexes.iter().map(|&index| peers[index][peer_index]);
                (range.clone(), keys.collect())
            });
            let request = TailRequest {
                slot_count: self.key.slot_count as u8,
                tables: tables.collect(),
            };
            (self.key.operator_keys[peer_index], request)
        })
    }

    /// Returns the entry gateway's own answers.
    pub fn compute_answers(
        &self,
        answerer: &TailAnswerer,
        ledger: &Mutex<TailLedger>,
    ) -> TailAnswers {
        Vec::from_iter(self.tables.values().map(|(range, indexes)| {
            let shares =
                (indexes.iter()).map(|&index| (0, self.waits[index].explicit_share.clone()));
            let shares = CohortShares::from_explicit_shares(self.key.slot_count, shares.collect());
            answerer.answer_shares(range, &shares, ledger)
        }))
    }

    /// Gives each stream the XOR of `own_answers` and `peer_answers`, which are in the order of
    /// [`Self::create_requests`]. A failed call has no answers.
    pub fn deliver_answers(
        &self,
        own_answers: TailAnswers,
        peer_answers: [TailAnswers; PEER_COUNT],
        conditions: &PeerConditions,
        epoch: Duration,
        now: Duration,
    ) {
        let mut results = Vec::from_iter(self.waits.iter().map(|_| Vec::new()));
        let mut own_answers = own_answers.into_iter();
        for (table_index, (range, indexes)) in self.tables.values().enumerate() {
            let peers = (peer_answers.each_ref()).map(|answers| answers.get(table_index)?.as_ref());
            let sum = combine_answers(own_answers.next().flatten(), peers);
            for (query_index, &index) in indexes.iter().enumerate() {
                let result = match &sum {
                    Ok(sum) => {
                        let size = sum.header.get_answer_size(self.key.slot_count);
                        Ok(TableAnswer {
                            header: sum.header,
                            bytes: sum.bytes[query_index * size..][..size].to_vec(),
                        })
                    }
                    Err(None) => Err(FailedSource::Entry),
                    Err(Some(peer_index)) => Err(FailedSource::Peer(
                        sort_peers(&self.waits[index])[*peer_index],
                    )),
                };
                results[index].push((range, result));
            }
        }
        for (wait, results) in self.waits.iter().zip(results) {
            wait.finish_round(
                results.into_iter(),
                conditions,
                epoch,
                [self.started_at, now],
            );
        }
    }
}

/// Returns the XOR of the 4 answers from one table, or the index of a peer that has none or another
/// table. If no peer agrees with `own`, the fault is the entry gateway's, which has no index.
fn combine_answers(
    own: Option<TableAnswer>,
    peers: [Option<&TableAnswer>; PEER_COUNT],
) -> Result<TableAnswer, Option<usize>> {
    let mut sum = own.ok_or(None)?;
    let peers = peers.map(|answer| {
        answer.filter(|answer| answer.header == sum.header && answer.bytes.len() == sum.bytes.len())
    });
    if let Some(index) = peers.iter().position(Option::is_none) {
        return Err(peers.iter().any(Option::is_some).then_some(index));
    }
    (peers.into_iter().flatten()).for_each(|answer| xor_into(&mut sum.bytes, &answer.bytes));
    Ok(sum)
}
