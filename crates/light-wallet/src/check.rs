//! Rule LIGHT-8: a check reads the window of recent outputs with two queries of a fixed size.
//!
//! It only shows payments early. It never reads a head and never moves the position of the next
//! sync, which finds whatever the checks have missed.

use std::collections::BTreeMap;

use shardnote_pir::{Capacity, Scope, list_tag_days};
use shardnote_protocol::{address::Address, spend_context::MAX_MINT_LAG_EPOCH_COUNT};
use shardnote_wallet_core::{
    error::Result,
    store::{Store, SyncedBlock, sql::Blob},
};

use crate::{
    apply::{apply_hits, has_new_income},
    blocks::BatchSearcher,
    checkpoint::VerifiedCheckpoint,
    issue::read_next_key,
    keys::{KeyId, MAX_INVOICE_DAY_COUNT, Series, TagId},
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool},
    rounds::TagLookup,
    search::TagSearch,
    state::read_search,
    tables::TableReader,
};

/// The most requests of each kind that a check prefers to the wallet's other tags.
const MAX_PREFERRED_REQUEST_COUNT: usize = 32;
/// A payment that a check finds after this time had almost left the window of 30 epochs.
const BACKLOG_EPOCH_COUNT: u64 = 22;

/// What a check waits for.
#[derive(Clone)]
pub(crate) enum CheckTarget {
    /// Any payment.
    Wallet,
    /// The request with this address.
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
    /// The checkpoint of the last check that found a payment late, so that others may have left the
    /// window unread. Only the user is told, because an early sync would reveal them.
    pub backlog_height: u64,
}

/// The tags of one day that a check may look up.
struct Candidates {
    /// The most likely first.
    preferred: Vec<TagId>,
    others: Vec<TagId>,
}

/// The sizes and intervals of a wait. Lookups and slots are for each day.
pub(crate) struct Schedule {
    pub lookup_count: usize,
    pub row_count: usize,
    pub check_epoch_count: u32,
    pub outage_check_epoch_count: u32,
    pub slot_count: usize,
    /// The time until a standing query is replaced.
    pub query_epoch_count: u32,
}

impl CheckTarget {
    /// `journal/standing-query.md` has the measurements behind these values.
    pub fn schedule(&self) -> Schedule {
        match self {
            Self::Wallet => Schedule {
                lookup_count: 16,
                row_count: 4,
                check_epoch_count: 5,
                outage_check_epoch_count: 1,
                slot_count: 4,
                query_epoch_count: 5,
            },
            Self::Request(_) => Schedule {
                lookup_count: 1,
                row_count: 1,
                check_epoch_count: 30,
                outage_check_epoch_count: 5,
                slot_count: 1,
                query_epoch_count: 60,
            },
        }
    }

    /// Returns the slots of `day` for a standing query. They include the device's next invoice, so
    /// that issuing it needs no request.
    pub fn select_standing_tags(
        &self,
        store: &Store,
        day: u64,
        now_ms: u64,
        query_count: usize,
    ) -> Result<Vec<Option<TagId>>> {
        let Candidates { preferred, others } = self.read_candidates(store, day, now_ms)?;
        let (mut selection, slot_count) = (Vec::new(), self.schedule().slot_count);
        if matches!(self, Self::Wallet) {
            let key = predict_invoice_key(store, day)?;
            selection.push(TagId {
                day,
                key,
                counter: 0,
            });
            select_in_rotation(&mut selection, &preferred, 1, 0);
        }
        for tags in [preferred, others] {
            let free_count = slot_count - selection.len();
            select_in_rotation(&mut selection, &tags, free_count, query_count);
        }
        Ok((0..slot_count)
            .map(|index| selection.get(index).copied())
            .collect())
    }

    fn read_candidates(&self, store: &Store, day: u64, now_ms: u64) -> Result<Candidates> {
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
        preferred.dedup();
        others.retain(|tag| !preferred.contains(tag));
        Ok(Candidates { preferred, others })
    }
}

/// Returns the key of the device's next invoice, if it expires in the interval of the last one.
fn predict_invoice_key(store: &Store, day: u64) -> Result<KeyId> {
    let last_key = store.sql.query_first_row(
        "SELECT key_id FROM light_request_keys WHERE expires_at_ms IS NOT NULL ORDER BY sequence DESC LIMIT 1",
        &[],
        |row| row.get_blob::<KeyId>(0),
    )?;
    let series = (last_key.map(|key| key.series))
        .filter(|&series| series >= Series::from_expiry_day(day))
        .unwrap_or(Series::from_expiry_day(day + MAX_INVOICE_DAY_COUNT));
    read_next_key(store, series)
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
    /// Tells whether the last check has found the tail long.
    pub fn is_reading_tail(&self) -> bool {
        self.tail_block.is_some()
    }

    /// Runs one check, and stores the payments that it finds. If the tail has become long, a second
    /// check reads it.
    pub async fn run_check(&mut self, pool: &OperatorPool, target: &CheckTarget) -> Result<()> {
        let was_reading_tail = self.is_reading_tail();
        self.read_window(pool, target).await?;
        if self.is_reading_tail() && !was_reading_tail {
            self.read_window(pool, target).await?;
        }
        Ok(())
    }

    async fn read_window(&mut self, pool: &OperatorPool, target: &CheckTarget) -> Result<()> {
        let context = &pool.context;
        let (mut checkpoint, manifest) =
            pool.fetch_manifest(Scope::Window, self.tail_block).await?;
        self.check_count += 1;
        let now_ms = checkpoint.cursor.timestamp_ms();
        let Schedule {
            lookup_count,
            row_count,
            ..
        } = target.schedule();
        let (mut tags, mut slot_count) = (Vec::new(), 0);
        for day in list_tag_days(&context.genesis().timing, now_ms) {
            let target = target.clone();
            let candidates = context
                .read_store(move |store| target.read_candidates(store, day, now_ms))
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
            let late_ms =
                now_ms.saturating_sub(BACKLOG_EPOCH_COUNT * context.genesis().timing.epoch_ms);
            let late_hits = hits.iter().filter(|hit| hit.batch.timestamp_ms < late_ms);
            let late_outputs: Vec<_> = late_hits
                .map(|hit| (hit.output.clone(), hit.batch))
                .collect();
            if context
                .read_store(move |store| has_new_income(store, &late_outputs))
                .await?
            {
                self.backlog_height = checkpoint.cursor.height();
            }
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
        pool.commit_findings(checkpoint, move |store| apply_hits(store, &hits))
            .await?;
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
