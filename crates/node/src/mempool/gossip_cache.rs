//! The transactions that were recently gossiped, valid or not, so that a block can refer to them.

use super::recent::RecentMap;
use shardnote_protocol::{
    digest::Digest,
    encoding::get_encoded_size,
    transaction::{MAX_TRANSACTION_SIZE, Transaction},
};
use std::sync::Arc;

/// One second of a hot shard. The cache holds at most twice as many.
const GENERATION_SIZE: usize = 8192;
/// Peers may have forgotten a transaction that has more successors.
const MAX_SUCCESSOR_COUNT: usize = GENERATION_SIZE * 7 / 8;

struct Record {
    transaction: Arc<Transaction>,
    time_ms: u64,
    sequence: usize,
}

pub(super) struct GossipCache {
    records: RecentMap<Record>,
    next_sequence: usize,
    /// Gossip that is younger may still be on its way to some peers.
    min_age_ms: u64,
}

impl GossipCache {
    pub fn new(epoch_ms: u64) -> Self {
        Self {
            records: RecentMap::new(GENERATION_SIZE),
            next_sequence: 0,
            min_age_ms: epoch_ms / 50,
        }
    }

    pub fn insert_transactions(&mut self, transactions: &[Arc<Transaction>], now_ms: u64) {
        for transaction in transactions {
            if get_encoded_size(transaction) <= MAX_TRANSACTION_SIZE {
                let record = Record {
                    transaction: transaction.clone(),
                    time_ms: now_ms,
                    sequence: self.next_sequence,
                };
                (self.records).insert(transaction.compute_full_digest(), record);
                self.next_sequence += 1;
            }
        }
    }

    /// Returns the digest of `transaction` if the peers' caches probably hold it.
    pub fn find_reference(&self, transaction: &Transaction, now_ms: u64) -> Option<Digest> {
        let digest = transaction.compute_full_digest();
        let record = self.records.get(&digest)?;
        let is_shared = record.time_ms + self.min_age_ms <= now_ms
            && self.next_sequence - record.sequence <= MAX_SUCCESSOR_COUNT;
        is_shared.then_some(digest)
    }

    pub fn resolve_reference(&self, digest: &Digest) -> Option<Arc<Transaction>> {
        Some(self.records.get(digest)?.transaction.clone())
    }
}
