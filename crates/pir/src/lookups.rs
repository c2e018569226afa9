//! What a wallet looks for, and which buckets of one tag table that needs next.

use std::{collections::BTreeSet, ops::Range};

use shardnote_protocol::{
    chain::NetworkId,
    request::{TagKey, get_tag_period},
    tag::LookupKey,
};

use crate::{
    Backlog, OwnTransaction,
    manifest::TagTableEntry,
    tag_table::{Lookup, TagTableInfo},
};

/// A tag key that payers may use until `last_period`.
#[derive(Clone, Copy)]
pub struct WatchedKey {
    pub key: TagKey,
    pub last_period: u64,
}

/// What a wallet looks for.
#[derive(Clone, Default)]
pub struct WatchList {
    pub network_id: NetworkId,
    pub keys: Vec<WatchedKey>,
    pub own_transactions: Vec<OwnTransaction>,
    /// Tags that are on the ledger before the range. A sequence of counters continues past them.
    pub known_tags: BTreeSet<LookupKey>,
    /// By how much a batch may be newer than the anchor that chose the period of its tags.
    pub anchor_window_ms: u64,
    /// The periods in which the ledger has existed.
    pub periods: Range<u64>,
    /// What earlier retrievals have left.
    pub backlog: Option<Backlog>,
}

/// One tag table with the buckets that the wallet has of it.
pub(crate) struct TagSearch<'a> {
    pub network_id: NetworkId,
    pub info: &'a TagTableInfo,
    pub cache: &'a Backlog,
    /// The distance of the first note row that matters, or `None` if the table ends before it.
    pub max_row_distance: Option<usize>,
}

/// What the retrieved buckets of one tag table say about some tags.
#[derive(Default)]
pub(crate) struct Lookups {
    /// Those of new counters come before those of known counters.
    pub missing_buckets: Vec<usize>,
    /// The key, period and next counter of each sequence whose end is not known yet.
    open_sequences: Vec<(TagKey, u64, u64)>,
    pub found_tags: Vec<LookupKey>,
    pub row_distances: Vec<u32>,
}

impl WatchList {
    /// Returns every key and period whose tags the table of `entry` can hold (rule TAG-1).
    pub(crate) fn list_sequences(&self, entry: &TagTableEntry) -> Vec<(TagKey, u64)> {
        let min_anchor_ms = (entry.min_timestamp_ms).saturating_sub(self.anchor_window_ms);
        let first_period = get_tag_period(min_anchor_ms).max(self.periods.start);
        let end_period = (get_tag_period(entry.max_timestamp_ms) + 1).min(self.periods.end);
        let sequences = self.keys.iter().flat_map(|watched| {
            (first_period..end_period)
                .take_while(|&period| period <= watched.last_period)
                .map(|period| (watched.key, period))
        });
        sequences.collect()
    }
}

impl TagSearch<'_> {
    pub fn look_up_tag(&self, tag: &LookupKey) -> Lookup {
        let Some(max_row_distance) = self.max_row_distance else {
            return Lookup::default();
        };
        let mut lookup = self.info.look_up_tag(tag, max_row_distance, |index| {
            self.cache.get_bucket(&self.info.table, index)
        });
        (lookup.row_distances).retain(|&distance| distance as usize <= max_row_distance);
        lookup
    }

    /// Follows each sequence up to its first counter that is not on the ledger (rule TAG-2).
    pub fn look_up_sequences(
        &self,
        sequences: &[(TagKey, u64)],
        known_tags: &BTreeSet<LookupKey>,
    ) -> Lookups {
        let (mut lookups, mut known_counter_buckets) = (Lookups::default(), Vec::new());
        for &(key, period) in sequences {
            for counter in 0.. {
                let tag = key.derive_lookup_key(&self.network_id, period, counter);
                let lookup = self.look_up_tag(&tag);
                if lookup.row_distances.is_empty() && !known_tags.contains(&tag) {
                    if let Some(bucket) = lookup.missing_bucket {
                        lookups.missing_buckets.push(bucket);
                        lookups.open_sequences.push((key, period, counter + 1));
                    }
                    break;
                }
                known_counter_buckets.extend(lookup.missing_bucket);
                (lookups.found_tags).extend((!lookup.row_distances.is_empty()).then_some(tag));
                lookups.row_distances.extend(lookup.row_distances);
            }
        }
        lookups.missing_buckets.extend(known_counter_buckets);
        lookups
    }

    /// Returns the missing buckets of the next `counter_count` counters of each open sequence.
    pub fn list_later_buckets(
        &self,
        lookups: &Lookups,
        counter_count: usize,
    ) -> impl Iterator<Item = usize> {
        (0..counter_count as u64).flat_map(move |offset| {
            (lookups.open_sequences.iter()).filter_map(move |(key, period, counter)| {
                let tag = key.derive_lookup_key(&self.network_id, *period, counter + offset);
                self.look_up_tag(&tag).missing_bucket
            })
        })
    }
}
