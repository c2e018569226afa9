//! Rule TAG-6: the one search for the wallet's tags, in a tag table or a batch.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use shardnote_protocol::{
    request::{TagKey, get_tag_period},
    return_address::compute_return_expiry_ms,
};
use shardnote_wallet_core::store::Purchase;

use crate::{
    head::Head,
    keys::{KeyId, Series, TagId},
    till::SaleHours,
};

/// What decides which tags a device looks up. A search extends it with each match.
#[derive(Clone)]
pub(crate) struct TagSearch {
    /// For each series, the index after the highest used one.
    pub unused_indexes: BTreeMap<Series, u64>,
    /// For each day and key, the counter after the highest one with a hit.
    pub hit_counts: BTreeMap<(u64, KeyId), u64>,
    /// `None` in a wait, which never reads a head.
    pub head: Option<Head>,
    /// For each day, the number of applied heads, which is the counter of the next one.
    pub head_counts: BTreeMap<u64, u64>,
    /// The tags of the applied heads whose accept mask is unknown.
    pub undecided_tags: BTreeSet<TagId>,
    /// Set in a till.
    pub sale_hours: Option<SaleHours>,
    /// The tag key of each return address, or of a till's refund notice, with the days on which a refund can use it.
    pub return_days: BTreeMap<TagKey, RangeInclusive<u64>>,
}

impl TagSearch {
    /// Calls `has_match` for each tag of `day` that the device must look up, including those that
    /// earlier matches add. Only a match that `is_minted` makes its index used.
    pub fn search_day(
        &mut self,
        day: u64,
        is_minted: bool,
        mut has_match: impl FnMut(TagId) -> bool,
    ) {
        if self.head.is_some() {
            for &tag in self.undecided_tags.iter().filter(|tag| tag.day == day) {
                has_match(tag);
            }
            let counter = self.head_counts.get(&day).copied().unwrap_or(0);
            self.search_counters(
                TagId {
                    day,
                    key: KeyId::HEAD,
                    counter,
                },
                &mut has_match,
            );
        }
        for series in list_series(self.sale_hours.as_ref(), day) {
            let mut unused_index = self.get_unused_index(series);
            let mut index = 0;
            while index < unused_index + series.gap_limit() {
                let first_tag = TagId {
                    day,
                    key: KeyId { series, index },
                    counter: 0,
                };
                index += 1;
                if self.search_counters(first_tag, &mut has_match) && is_minted {
                    unused_index = unused_index.max(index);
                }
            }
            self.unused_indexes.insert(series, unused_index);
        }
        let returns = self
            .return_days
            .iter()
            .filter(|(_, days)| days.contains(&day));
        for key in Vec::from_iter(returns.map(|(&tag_key, _)| KeyId::from_return_key(tag_key))) {
            self.search_counters(
                TagId {
                    day,
                    key,
                    counter: 0,
                },
                &mut has_match,
            );
        }
    }

    /// Rule RETURN-2: adds the return addresses of `purchases`, and tells whether any is new.
    pub fn add_purchases(&mut self, purchases: impl IntoIterator<Item = Purchase>) -> bool {
        let earlier_count = self.return_days.len();
        self.return_days
            .extend(purchases.into_iter().map(|purchase| {
                let expiry_ms = compute_return_expiry_ms(purchase.save_time_ms);
                let days = get_tag_period(purchase.save_time_ms)..=get_tag_period(expiry_ms);
                (purchase.tag_key, days)
            }));
        self.return_days.len() > earlier_count
    }

    /// Adds the matches of `earlier`, a search of the same sync that is not committed yet.
    pub fn merge_earlier(&mut self, earlier: Self) {
        merge_maxima(&mut self.unused_indexes, earlier.unused_indexes);
        merge_maxima(&mut self.hit_counts, earlier.hit_counts);
        self.return_days.extend(earlier.return_days);
    }

    pub fn get_unused_index(&self, series: Series) -> u64 {
        self.unused_indexes.get(&series).copied().unwrap_or(0)
    }

    pub fn get_hit_count(&self, day: u64, key: KeyId) -> u64 {
        self.hit_counts.get(&(day, key)).copied().unwrap_or(0)
    }

    /// Searches from `first_tag` up to the first counter that has no match here or in an earlier
    /// search. Tells whether `first_tag` itself has a match.
    fn search_counters(
        &mut self,
        first_tag: TagId,
        has_match: &mut impl FnMut(TagId) -> bool,
    ) -> bool {
        let mut hit_count = self.get_hit_count(first_tag.day, first_tag.key);
        let mut has_first_match = false;
        for counter in first_tag.counter.. {
            if has_match(TagId {
                counter,
                ..first_tag
            }) {
                has_first_match |= counter == first_tag.counter;
                hit_count = hit_count.max(counter + 1);
                self.hit_counts
                    .insert((first_tag.day, first_tag.key), hit_count);
            }
            if counter >= hit_count {
                break;
            }
        }
        has_first_match
    }
}

/// Returns the series that a device looks up for `day`.
pub(crate) fn list_series(sale_hours: Option<&SaleHours>, day: u64) -> Vec<Series> {
    sale_hours.map_or_else(
        || Series::list_payable(day).into(),
        |hours| hours.list_series(day),
    )
}

fn merge_maxima<K: Ord>(maxima: &mut BTreeMap<K, u64>, other: BTreeMap<K, u64>) {
    for (key, value) in other {
        let maximum = maxima.entry(key).or_default();
        *maximum = value.max(*maximum);
    }
}
