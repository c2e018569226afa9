//! Rule LIGHT-8: chooses the tags of a standing query. Their number never depends on payments.

use std::ops::RangeInclusive;

use shardnote_pir::MAX_SLOT_COUNT;
use shardnote_protocol::{address::Address, request::MAX_INVOICE_DAY_COUNT};
use shardnote_wallet_core::{
    backend::WatchedRequest,
    error::Result,
    store::{Store, sql::Blob},
};

use crate::{
    keys::{KeyId, Series, TagId},
    search::TagSearch,
    state::read_search,
};

/// A wallet with many open invoices still has slots for this many standing requests.
const MIN_STANDING_SLOT_COUNT: usize = 2;

/// What a wallet waits for.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum WaitTarget {
    /// Any payment.
    Wallet,
    /// The request with this address, whose tag key may have been paid before.
    Request(Address),
    /// A request that this process has just issued.
    NewRequest(WatchedRequest),
}

impl WaitTarget {
    /// Returns the address of the request.
    pub fn address(&self) -> Option<&Address> {
        match self {
            Self::Wallet => None,
            Self::Request(address) | Self::NewRequest(WatchedRequest { address, .. }) => {
                Some(address)
            }
        }
    }

    /// Returns the most slots for one day.
    fn get_slot_count(&self) -> usize {
        match self {
            Self::Wallet => MAX_SLOT_COUNT,
            Self::Request(_) => 4,
            Self::NewRequest(request) if request.has_sync_schedule => 1,
            // The payer's counter is 1 if it has paid another copy's invoice with the same tag key.
            Self::NewRequest(_) => 2,
        }
    }

    /// Tells whether a payer of the request can use a counter without a slot. By TAG-2, that takes a hit
    /// of each lower counter.
    pub fn has_unwatched_counter(&self, store: &Store) -> Result<bool> {
        let oldest_day = store.get_oldest_tag_day(store.read_cursor()?.ledger_time_ms());
        store.sql.has_row(
            "SELECT 1 FROM light_request_keys JOIN light_hit_counts USING (key_id)
             WHERE address = ?1 AND day >= ?2 AND hit_count >= ?3",
            &[
                &self.address().map(Blob),
                &oldest_day,
                &self.get_slot_count(),
            ],
        )
    }

    /// Returns one entry for each slot of a query that covers `days`. `None` is a spare slot.
    pub fn select_tags(
        &self,
        store: &Store,
        days: RangeInclusive<u64>,
    ) -> Result<Vec<Option<TagId>>> {
        let max_slot_count = (MAX_SLOT_COUNT / days.clone().count()).max(1);
        let slot_count = max_slot_count.min(self.get_slot_count());
        let mut slots = Vec::new();
        for day in days.rev().take(MAX_SLOT_COUNT) {
            let search = read_search(store, day)?;
            let keys = match self.address() {
                None => list_wallet_keys(store, &search, day, slot_count)?,
                Some(address) => store.sql.query_rows(
                    "SELECT key_id FROM light_request_keys WHERE address = ?1",
                    &[&Blob(address)],
                    |row| row.get_blob(0),
                )?,
            };
            let list_tags = |rank| {
                let (keys, search) = (&keys, &search);
                keys.iter().map(move |&key| TagId {
                    day,
                    key,
                    counter: get_counter(rank, search.get_hit_count(day, key)),
                })
            };
            let tags = (0..slot_count as u64).flat_map(list_tags).map(Some);
            slots.extend(tags.chain(std::iter::repeat(None)).take(slot_count));
        }
        Ok(slots)
    }
}

/// Orders the counters of a key with `hit_count` by how likely each is next: that of a new payer,
/// that of the most frequent one, those of other payers, and the later ones.
fn get_counter(rank: u64, hit_count: u64) -> u64 {
    match rank {
        0 => 0,
        _ if rank <= hit_count => hit_count + 1 - rank,
        _ => rank,
    }
}

/// Returns the newest unpaid invoices and standing requests, and the next invoice of another device.
fn list_wallet_keys(
    store: &Store,
    search: &TagSearch,
    day: u64,
    slot_count: usize,
) -> Result<Vec<KeyId>> {
    let window_ms = store.account.genesis.timing.anchor_window_ms;
    let min_expiry_ms = store
        .read_cursor()?
        .ledger_time_ms()
        .saturating_sub(window_ms);
    let standing_keys: Vec<KeyId> = store.sql.query_rows(
        "SELECT key_id FROM light_request_keys WHERE expires_at_ms IS NULL ORDER BY sequence DESC LIMIT ?1",
        &[&slot_count],
        |row| row.get_blob(0),
    )?;
    let invoice_count = slot_count.saturating_sub(standing_keys.len().min(MIN_STANDING_SLOT_COUNT));
    let mut keys = store.sql.query_rows(
        "SELECT key_id FROM (SELECT * FROM light_request_keys ORDER BY sequence DESC LIMIT 64) AS request
         WHERE expires_at_ms >= ?2 AND NOT EXISTS (SELECT 1 FROM payments WHERE address = request.address)
         ORDER BY sequence DESC LIMIT ?1",
        &[&invoice_count, &min_expiry_ms],
        |row| row.get_blob(0),
    )?;
    let series = Series::from_expiry_day(day + MAX_INVOICE_DAY_COUNT);
    let next_key = KeyId {
        series,
        index: search.get_unused_index(series),
    };
    for key in standing_keys.into_iter().chain([next_key]) {
        if !keys.contains(&key) {
            keys.push(key);
        }
    }
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_start_with_a_new_payer_and_the_most_frequent_one() {
        let list_counters = |hit_count| [0, 1, 2, 3, 4].map(|rank| get_counter(rank, hit_count));
        assert_eq!(list_counters(0), [0, 1, 2, 3, 4]);
        assert_eq!(list_counters(2), [0, 2, 1, 3, 4]);
        assert_eq!(list_counters(9), [0, 9, 8, 7, 6]);
    }
}
