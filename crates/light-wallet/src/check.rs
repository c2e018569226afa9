//! Rule LIGHT-8: a check reads the window of recent outputs with two queries of a fixed size.
//!
//! It only shows payments early. It never reads a head and never moves the position of the next
//! sync, which finds whatever the checks have missed.

use std::collections::BTreeMap;

use shardnote_pir::{Capacity, Scope, list_tag_days};
use shardnote_protocol::{
    address::Address, request::MAX_INVOICE_DAY_COUNT, spend_context::MAX_MINT_LAG_EPOCH_COUNT,
};
use shardnote_wallet_core::{
    error::Result,
    store::{Store, SyncedBlock, sql::Blob},
};

use crate::{
    apply::apply_hits,
    blocks::BatchSearcher,
    checkpoint::VerifiedCheckpoint,
    keys::{KeyId, Series, TagId},
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool},
    rounds::TagLookup,
    search::TagSearch,
    state::read_search,
    tables::TableReader,
};

/// The most requests of each kind that a check prefers to the wallet's other tags.
const MAX_PREFERRED_REQUEST_COUNT: usize = 32;

/// What a check waits for.
#[derive(Clone)]
pub(crate) enum CheckTarget {
    /// Any payment, with 8 lookups and 2 rows.
    Wallet,
    /// The request with this address, with 1 lookup and 1 row.
    Request(Address),
}

/// What consecutive checks remember.
#[derive(Default)]
pub(crate) struct Checker {
    check_count: usize,
    /// For each tag with matches, the check that last fetched each of its rows, newest row first.
    fetch_times: BTreeMap<TagId, Vec<Option<usize>>>,
    /// While the tail is long, the last block of it that is searched.
    tail_block: Option<SyncedBlock>,
}

/// The tags of one day that a check may look up.
struct Candidates {
    /// The most likely first.
    preferred: Vec<TagId>,
    others: Vec<TagId>,
}

impl CheckTarget {
    /// Returns the number of lookups for each day, and the number of rows.
    fn get_slot_counts(&self) -> (usize, usize) {
        match self {
            Self::Wallet => (8, 2),
            Self::Request(_) => (1, 1),
        }
    }

    fn read_candidates(
        &self,
        store: &Store,
        day: u64,
        now_ms: u64,
        check_count: usize,
    ) -> Result<Candidates> {
        let mut search = TagSearch {
            head: None,
            ..read_search(store, day)?
        };
        let mut others = Vec::new();
        let keys = match self {
            Self::Request(address) => store.sql.query_rows(
                "SELECT key_id FROM light_request_keys WHERE address = ?1",
                &[&Blob(address)],
                |row| row.get_blob(0),
            )?,
            Self::Wallet => {
                search.search_day(day, false, |tag| {
                    others.push(tag);
                    false
                });
                list_preferred_keys(store, &search, day, now_ms)?
            }
        };
        // A payer's next payment has the next counter, and a new payer's has counter 0.
        let preferred = keys.into_iter().flat_map(|key| {
            [search.get_hit_count(day, key), 0].map(|counter| TagId { day, key, counter })
        });
        let mut preferred: Vec<_> = preferred.collect();
        // With several payers any counter between those two can be next. Every third check takes one.
        if let (Self::Request(_), Some(&tag)) = (self, preferred.first()) {
            let counter = check_count as u64 / 3 % tag.counter.max(1);
            preferred.push(TagId { counter, ..tag });
        }
        preferred.dedup();
        others.retain(|tag| !preferred.contains(tag));
        Ok(Candidates { preferred, others })
    }
}

/// Returns the open invoices, newest first, the next invoice of any device, and the standing requests.
fn list_preferred_keys(
    store: &Store,
    search: &TagSearch,
    day: u64,
    now_ms: u64,
) -> Result<Vec<KeyId>> {
    let mut keys = store.sql.query_rows(
        "SELECT key_id FROM (SELECT * FROM light_request_keys ORDER BY sequence DESC LIMIT ?1) AS request
         WHERE expires_at_ms >= ?2 AND NOT EXISTS (SELECT 1 FROM payments WHERE address = request.address)
         ORDER BY sequence DESC",
        &[&MAX_PREFERRED_REQUEST_COUNT, &now_ms.saturating_sub(store.account.genesis.timing.anchor_window_ms)],
        |row| row.get_blob(0),
    )?;
    let series = Series::from_expiry_day(day + MAX_INVOICE_DAY_COUNT);
    keys.push(KeyId {
        series,
        index: search.get_unused_index(series),
    });
    keys.extend(store.sql.query_rows(
        "SELECT key_id FROM light_request_keys WHERE expires_at_ms IS NULL ORDER BY sequence DESC LIMIT ?1",
        &[&MAX_PREFERRED_REQUEST_COUNT],
        |row| row.get_blob::<KeyId>(0),
    )?);
    Ok(keys)
}

/// Appends at most `count` of `tags` to `selection`. Consecutive checks take consecutive tags.
fn select_in_rotation(
    selection: &mut Vec<TagId>,
    tags: &[TagId],
    count: usize,
    check_count: usize,
) {
    let mut tags = tags.to_vec();
    tags.retain(|tag| !selection.contains(tag));
    let first_index = check_count
        .wrapping_mul(count)
        .checked_rem(tags.len())
        .unwrap_or(0);
    tags.rotate_left(first_index);
    selection.extend(tags.into_iter().take(count));
}

impl Checker {
    /// Runs one check, and stores the payments that it finds.
    pub async fn run_check(&mut self, pool: &OperatorPool, target: &CheckTarget) -> Result<()> {
        let context = &pool.context;
        let (mut checkpoint, manifest) =
            pool.fetch_manifest(Scope::Window, self.tail_block).await?;
        self.check_count += 1;
        let (now_ms, (lookup_count, row_count)) =
            (checkpoint.cursor.ledger_time_ms(), target.get_slot_counts());
        let (mut tags, mut slot_count) = (Vec::new(), 0);
        for day in list_tag_days(&context.genesis().timing, now_ms) {
            let (target, check_count) = (target.clone(), self.check_count);
            let candidates = context
                .read_store(move |store| target.read_candidates(store, day, now_ms, check_count))
                .await?;
            tags.extend(self.select_tags(day, &candidates, lookup_count));
            slot_count += lookup_count;
        }
        let mut hits = Vec::new();
        if let Some(window_index) = manifest.tag_tables().len().checked_sub(1) {
            let mut reader = TableReader::new(pool, &manifest);
            let lookups: Vec<_> = tags
                .iter()
                .map(|&tag| TagLookup { tag, group: 0 })
                .collect();
            let results = reader
                .look_up_tags(window_index, &lookups, Capacity::Plain(slot_count))
                .await?;
            let matches = tags
                .iter()
                .copied()
                .zip(results.into_iter().map(|matches| matches.row_indexes));
            let row_indexes = self.select_rows(matches.collect(), row_count);
            reader
                .fetch_rows(&row_indexes, Capacity::Plain(row_count))
                .await?;
            hits =
                reader
                    .slices
                    .find_hits(&context.account, tags.into_iter(), &mut checkpoint.groups);
            pool.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
        }
        hits.extend(
            pool.read_tail(&mut checkpoint, BatchSearcher::new(None, false))
                .await?,
        );
        let tail_block = match self.tail_block {
            _ if !is_tail_long(pool, &checkpoint) => None,
            Some(_) => Some(SyncedBlock::from_cursor(&checkpoint.cursor)),
            None => Some(
                context
                    .read_store(|store| store.read_synced_block())
                    .await?,
            ),
        };
        let height = checkpoint.cursor.height();
        pool.commit_findings(checkpoint, move |store| apply_hits(store, &hits))
            .await?;
        (context.fences()).record_check(height, context.clock.monotonic_time());
        self.tail_block = tail_block;
        // After slow replies the next check is due at once, and after the last one the process exits.
        pool.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
        Ok(())
    }

    /// Gives half of the slots to tags with unread rows and to the first preferred ones. The other
    /// slots rotate, so that each tag is looked up while its outputs are in the window.
    fn select_tags(&self, day: u64, candidates: &Candidates, slot_count: usize) -> Vec<TagId> {
        let unread = self
            .fetch_times
            .iter()
            .filter(|(tag, times)| tag.day == day && times.contains(&None));
        let mut selection = Vec::new();
        for &tag in unread.map(|(tag, _)| tag).chain(&candidates.preferred) {
            if selection.len() < slot_count / 2 && !selection.contains(&tag) {
                selection.push(tag);
            }
        }
        select_in_rotation(
            &mut selection,
            &candidates.preferred,
            slot_count.div_ceil(4),
            self.check_count,
        );
        let free_count = slot_count - selection.len();
        select_in_rotation(
            &mut selection,
            &candidates.others,
            free_count,
            self.check_count,
        );
        selection
    }

    /// Returns at most `row_count` of the matched rows, the unread ones first. Row indexes change
    /// with the window, so it identifies a row by its rank among those of its tag.
    fn select_rows(&mut self, matches: Vec<(TagId, Vec<u64>)>, row_count: usize) -> Vec<u64> {
        let mut candidates = Vec::new();
        for (tag, rows) in &matches {
            let times = self.fetch_times.entry(*tag).or_default();
            if times.len() != rows.len() {
                *times = vec![None; rows.len()];
            }
            candidates.extend(
                rows.iter()
                    .enumerate()
                    .map(|(rank, &row_index)| (times[rank], rank, *tag, row_index)),
            );
        }
        let first_day = matches.first().map_or(0, |(tag, _)| tag.day);
        self.fetch_times
            .retain(|tag, times| tag.day >= first_day && !times.is_empty());
        candidates.sort_unstable();
        let mut row_indexes = Vec::new();
        for (_, rank, tag, row_index) in candidates {
            if row_indexes.len() < row_count && !row_indexes.contains(&row_index) {
                row_indexes.push(row_index);
            }
            if let Some(times) = self
                .fetch_times
                .get_mut(&tag)
                .filter(|_| row_indexes.contains(&row_index))
            {
                times[rank] = Some(self.check_count);
            }
        }
        row_indexes
    }
}

/// Tells whether the home shard's batches wait for more than 3 epochs until it mints them.
fn is_tail_long(pool: &OperatorPool, checkpoint: &VerifiedCheckpoint) -> bool {
    let (cursor, epoch_ms) = (&checkpoint.cursor, pool.context.genesis().timing.epoch_ms);
    checkpoint.newest_status.as_ref().is_none_or(|status| {
        let reported_ms = status
            .shards
            .get(usize::from(pool.context.shard().0))
            .map_or(0, |home| home.timestamp_ms);
        let unminted_epoch_count = status
            .proof
            .header
            .height
            .saturating_sub(cursor.minted_epoch());
        cursor.timestamp_ms().saturating_sub(reported_ms) / epoch_ms + unminted_epoch_count
            >= MAX_MINT_LAG_EPOCH_COUNT
    })
}
