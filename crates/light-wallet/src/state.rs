//! What a light wallet stores besides the notes and the history.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::discriminant,
};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{field::FieldElement, header::Header};
use shardnote_wallet_core::{
    error::{Result, WalletError},
    store::{Store, SyncedBlock, sql::Blob},
};

use crate::{
    head::Head,
    hit::BatchLocation,
    keys::{KeyId, Series, TagId},
    search::{TagSearch, list_series},
    till::SaleHours,
};

/// The day of a used index that extends the lookups, but never the indexes that may be issued.
pub(crate) const MAX_USED_DAY: u64 = u32::MAX as u64;

/// Where a device finds the minted batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReadMethod {
    /// Private queries to 4 operators.
    #[default]
    Query,
    /// Downloads of all outputs from any one gateway.
    Scan,
}

/// The first minted batch that a device has not searched.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum ReadPosition {
    Tables(shardnote_pir::Cursor),
    Scan(ScanStart),
}

/// The first epoch that a scanning device has not searched.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum ScanStart {
    /// The first epoch of this day.
    Day(u64),
    Epoch(u64),
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct LightState {
    pub position: ReadPosition,
    pub head: Head,
    /// The index of the standing request that the wallet shows as its address.
    pub address_index: u64,
}

/// Makes the new database of `store` that of a light wallet. If its cursor is at genesis, the first
/// sync is a restore; otherwise the keys must be newer than the cursor.
pub fn initialize_store(store: &Store, method: ReadMethod) -> Result<()> {
    let (cursor, profile) = (store.read_cursor()?, store.account.profile);
    let day = profile.map_or(0, |profile| profile.first_day.into());
    let first_position = match method {
        ReadMethod::Query => ReadPosition::Tables(shardnote_pir::Cursor::FirstDay(day)),
        ReadMethod::Scan => ReadPosition::Scan(ScanStart::Day(day)),
    };
    let state = LightState {
        position: match &cursor.header {
            Some(header) => first_position.move_after(Some(header)),
            None => first_position,
        },
        head: Head::derive_first(store.account),
        address_index: 0,
    };
    store
        .sql
        .execute_statement("INSERT INTO light_state VALUES (?1)", &[&Blob(state)])?;
    write_next_index(store, Series::Standing, state.address_index + 1)?;
    store.write_synced_block(SyncedBlock::from_cursor(&cursor))
}

impl ReadPosition {
    /// Returns the wallet's first day if a restore has yet to locate it.
    pub fn get_unlocated_day(self) -> Option<u64> {
        match self {
            Self::Tables(shardnote_pir::Cursor::FirstDay(day))
            | Self::Scan(ScanStart::Day(day)) => Some(day),
            _ => None,
        }
    }

    /// Returns the position of the same read method after the seals that the shard block with
    /// `header` has minted, or else at the genesis.
    pub fn move_after(self, header: Option<&Header>) -> Self {
        let (epoch, leaf_count) = (header.and_then(Header::shard_summary))
            .map_or((0, 0), |(_, summary)| {
                (summary.minted_epoch, summary.minted_seal.leaf_count)
            });
        match self {
            Self::Tables(_) => Self::Tables(shardnote_pir::Cursor::FirstLeaf(leaf_count)),
            Self::Scan(_) => Self::Scan(ScanStart::Epoch(epoch + 1)),
        }
    }
}

impl LightState {
    pub fn read(store: &Store) -> Result<Self> {
        let state = store
            .sql
            .query_first_row("SELECT state FROM light_state", &[], |row| row.get_blob(0))?;
        state.ok_or(WalletError::Corrupt {
            detail: "the state of the light wallet is missing",
        })
    }

    /// Every batch before `position` must be applied. Moving back is harmless. A position of the other
    /// read method is ignored.
    pub fn write_position(store: &Store, position: ReadPosition) -> Result<()> {
        let state = Self::read(store)?;
        if discriminant(&state.position) != discriminant(&position) {
            return Ok(());
        }
        Self { position, ..state }.write(store)
    }

    pub fn write(&self, store: &Store) -> Result<()> {
        store
            .sql
            .execute_statement("UPDATE light_state SET state = ?1", &[&Blob(self)])
    }
}

/// Returns the search for tags of `first_day` and later days.
pub(crate) fn read_search(store: &Store, first_day: u64) -> Result<TagSearch> {
    let hit_counts = store.sql.query_rows(
        "SELECT day, key_id, hit_count FROM light_hit_counts WHERE day >= ?1",
        &[&first_day],
        |row| Ok(((row.get(0)?, row.get_blob(1)?), row.get(2)?)),
    )?;
    let undecided_tags =
        store
            .sql
            .query_rows("SELECT tag_id FROM light_undecided_heads", &[], |row| {
                row.get_blob(0)
            })?;
    let mut sale_hours = None;
    if store.account.till_key.is_some() {
        let synced_ms = store.read_synced_block()?.ledger_time_ms.unwrap_or(0);
        sale_hours = Some(SaleHours::new(&store.account.genesis.timing, synced_ms));
    }
    // A later series with a used index has a hit count of one of these days.
    let mut all_series = BTreeSet::from_iter(list_series(sale_hours.as_ref(), first_day));
    all_series.extend(
        hit_counts
            .iter()
            .map(|((_, KeyId { series, .. }), _)| *series),
    );
    let unused_indexes = all_series
        .into_iter()
        .map(|series| Ok((series, read_unused_index(store, series, MAX_USED_DAY)?)));
    let mut search = TagSearch {
        return_days: BTreeMap::new(),
        unused_indexes: unused_indexes.collect::<Result<_>>()?,
        head_counts: hit_counts
            .iter()
            .filter_map(|&((day, key), count)| (key == KeyId::HEAD).then_some((day, count)))
            .collect(),
        hit_counts: hit_counts.into_iter().collect(),
        head: Some(LightState::read(store)?.head).filter(|_| sale_hours.is_none()),
        sale_hours,
        undecided_tags: undecided_tags.into_iter().collect(),
    };
    search.add_purchases(store.list_returnable_purchases(first_day)?);
    let notice_keys = store.list_queried_notice_keys()?.into_iter();
    (search.return_days).extend(notice_keys.map(|tag_key| (tag_key, 0..=u64::MAX)));
    Ok(search)
}

/// Returns the index after the highest one of `series` that a tag of a day up to `last_day` has used.
pub(crate) fn read_unused_index(store: &Store, series: Series, last_day: u64) -> Result<u64> {
    let index = store.sql.query_first_row(
        "SELECT request_index + 1 FROM light_used_indexes WHERE series = ?1 AND day <= ?2
         ORDER BY request_index DESC",
        &[&Blob(series), &last_day],
        |row| row.get(0),
    )?;
    Ok(index.unwrap_or(0))
}

pub(crate) fn is_index_used(store: &Store, key: KeyId) -> Result<bool> {
    store.sql.has_row(
        "SELECT 1 FROM light_used_indexes WHERE series = ?1 AND request_index = ?2",
        &[&Blob(key.series), &key.index],
    )
}

/// Returns the tag of the next head, if its transaction's anchor is on `day`.
pub(crate) fn read_next_head_tag(store: &Store, day: u64) -> Result<TagId> {
    let counter = store.sql.query_first_row(
        "SELECT hit_count FROM light_hit_counts WHERE day = ?1 AND key_id = ?2",
        &[&day, &Blob(KeyId::HEAD)],
        |row| row.get(0),
    )?;
    Ok(TagId {
        day,
        key: KeyId::HEAD,
        counter: counter.unwrap_or(0),
    })
}

/// Tells whether each of `tags` under the head's tag key is that of an applied head.
pub(crate) fn are_heads_applied(store: &Store, tags: &[TagId]) -> Result<bool> {
    for tag in tags.iter().filter(|tag| tag.key == KeyId::HEAD) {
        if tag.counter >= read_next_head_tag(store, tag.day)?.counter {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Under the head's tag key, only an applied head may be recorded.
pub(crate) fn record_hit(store: &Store, tag: TagId, batch: &BatchLocation) -> Result<()> {
    store.sql.execute_statement(
        "INSERT INTO light_hit_counts VALUES (?1, ?2, ?3 + 1)
         ON CONFLICT DO UPDATE SET hit_count = excluded.hit_count WHERE hit_count < excluded.hit_count",
        &[&tag.day, &Blob(tag.key), &tag.counter],
    )?;
    if batch.is_minted() && tag.counter == 0 && tag.key.is_request() {
        // Rule TAG-4: a refunded tag can have a day under which a restore does not look up its index.
        let is_accepted = batch.leaf.accept_mask.accepts(store.account.shard);
        let day = if is_accepted { tag.day } else { MAX_USED_DAY };
        store.sql.execute_statement(
            "INSERT INTO light_used_indexes VALUES (?1, ?2, ?3)
             ON CONFLICT DO UPDATE SET day = excluded.day WHERE day > excluded.day",
            &[&Blob(tag.key.series), &tag.key.index, &day],
        )?;
    }
    Ok(())
}

pub(crate) fn read_next_index(store: &Store, series: Series) -> Result<u64> {
    let index = store.sql.query_first_row(
        "SELECT request_index FROM light_next_indexes WHERE series = ?1",
        &[&Blob(series)],
        |row| row.get(0),
    )?;
    Ok(index.unwrap_or(0))
}

pub(crate) fn write_next_index(store: &Store, series: Series, index: u64) -> Result<()> {
    store.sql.execute_statement(
        "INSERT OR REPLACE INTO light_next_indexes VALUES (?1, ?2)",
        &[&Blob(series), &index],
    )
}

/// Tells whether the head with `commitment`, or any head, lacks the accept mask of its batch.
pub(crate) fn has_undecided_head(store: &Store, commitment: Option<FieldElement>) -> Result<bool> {
    store.sql.has_row(
        "SELECT 1 FROM light_undecided_heads WHERE ?1 IS NULL OR commitment = ?1",
        &[&commitment.map(Blob)],
    )
}
