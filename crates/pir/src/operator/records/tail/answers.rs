//! Computes one operator's answers from tail tables.

use std::sync::{Arc, Mutex};

use quick_cache::{Weighter, sync::Cache};
use shardnote_protocol::digest::Digest;

use super::ledger::{TailLeaf, TailLedger};
use crate::{
    messages::{PublicKeyBytes, SealedKey},
    operator::{
        OperatorIdentity, Result,
        records::{
            shares::{CohortShares, answer_cohorts},
            table::RecordTable,
        },
    },
    query_key::QueryKey,
    records::messages::{TableAnswer, TailAnswers, TailRange, TailRequest},
};

/// Over 8 s of all shards at the peak. An evicted table is built again.
const MAX_TABLE_BYTE_COUNT: u64 = 256 << 20;
/// The memory of a table without its rows.
const EMPTY_TABLE_BYTE_COUNT: u64 = 8 << 10;
const EXPECTED_TABLE_COUNT: usize = 1024;
/// A call repeats the keys of the previous one, and opening a key costs as much as 20 answers.
const MAX_KEY_COUNT: usize = 1 << 18;

pub struct TailAnswerer {
    /// By the digest of their leaves.
    tables: Cache<Digest, Arc<RecordTable>, TableWeighter>,
    /// By encapsulated key. `None` is a key that does not open.
    keys: Cache<PublicKeyBytes, Option<QueryKey>>,
}

#[derive(Clone)]
struct TableWeighter;

impl Weighter<Digest, Arc<RecordTable>> for TableWeighter {
    fn weight(&self, _: &Digest, table: &Arc<RecordTable>) -> u64 {
        EMPTY_TABLE_BYTE_COUNT + table.byte_count() as u64
    }
}

impl Default for TailAnswerer {
    fn default() -> Self {
        // With one shard, the cache admits the largest table.
        let options = quick_cache::OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(EXPECTED_TABLE_COUNT)
            .weight_capacity(MAX_TABLE_BYTE_COUNT)
            .build();
        Self {
            tables: Cache::with_options(
                options.expect("both capacities are set"),
                TableWeighter,
                Default::default(),
                Default::default(),
            ),
            keys: Cache::new(MAX_KEY_COUNT),
        }
    }
}

impl TailAnswerer {
    /// Returns the memory of the cached tables.
    pub fn byte_count(&self) -> u64 {
        self.tables.weight()
    }

    /// Returns a peer's answers to `request`, or an error if that is malformed.
    pub fn answer_request(
        &self,
        identity: &OperatorIdentity,
        request: &TailRequest,
        ledger: &Mutex<TailLedger>,
    ) -> Result<TailAnswers> {
        request.count_slots()?;
        let open_key = |key: &SealedKey| {
            let open = || Ok::<_, ()>(identity.open_key(key).ok());
            (key.operator_key == identity.public_key())
                .then(|| self.keys.get_or_insert_with(&key.encapsulated_key, open))?
                .ok()?
        };
        Ok(Vec::from_iter(request.tables.iter().map(
            |(range, keys)| {
                let keys = keys.iter().map(|key| (0, open_key(key)));
                let shares = CohortShares::from_keys(request.slot_count.into(), keys);
                self.answer_shares(range, &shares, ledger)
            },
        )))
    }

    /// Returns `None` if `ledger` lacks a batch of `range`.
    pub(super) fn answer_shares(
        &self,
        range: &TailRange,
        shares: &CohortShares,
        ledger: &Mutex<TailLedger>,
    ) -> Option<TableAnswer> {
        let leaves = ledger
            .lock()
            .expect("no holder panics")
            .list_leaves(range)?;
        let decisions = Vec::from_iter(leaves.iter().map(|leaf| (&leaf.decision, leaf.epoch)));
        let digest = Digest::from_value("shardnote 4 tail table", &(range, decisions));
        let build_table = || {
            let table_leaves = Vec::from_iter(leaves.iter().map(TailLeaf::to_table_leaf));
            let table = RecordTable::from_tail(&table_leaves, range.shard.is_some(), digest);
            Ok::<_, ()>(Arc::new(table))
        };
        let table = self.tables.get_or_insert_with(&digest, build_table).ok()?;
        answer_cohorts(&table, &[shares]).pop()
    }
}
