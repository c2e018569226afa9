//! Divides the search of one tag table into rounds of queries.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use shardnote_pir::Matches;

use crate::{
    keys::{KeyId, TagId},
    search::TagSearch,
};

/// The capacities of the rounds that every wallet sends for every table, whatever it finds.
const FIXED_CAPACITIES: [usize; 2] = [128, 128];
/// The capacity of each further round.
const OVERFLOW_CAPACITY: usize = 512;
/// The share of the heads in a round is that of this many earlier heads on the same day.
const EXPECTED_HEAD_COUNT: u64 = 8;
/// Rule LIGHT-4: the fixed rounds find this many payments, also if they all pay one request.
const HIDDEN_PAYMENT_COUNT: u32 = 8;

/// One occurrence group of one tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TagLookup {
    pub tag: TagId,
    pub group: u32,
}

/// The lookups of one query.
pub(crate) struct Round {
    pub lookups: Vec<TagLookup>,
    pub capacity: usize,
}

/// The search of one tag table.
pub(crate) struct TableSearch<'a> {
    days: &'a [u64],
    /// Rule TAG-4: false in a table of the tail, whose matches make no index used.
    is_minted: bool,
    round_count: usize,
    results: BTreeMap<TagLookup, Matches>,
    /// The note rows of each required tag that has a match.
    matched_rows: BTreeMap<TagId, Vec<u64>>,
}

impl TagLookup {
    /// Returns the lookup that becomes necessary if this one and the `distance - 1` after it match.
    fn get_following(mut self, distance: u32) -> Self {
        if self.group > 0 {
            self.group = self.group.saturating_add(distance);
        } else if self.is_first_of_request() {
            self.tag.key.index += u64::from(distance);
        } else {
            self.tag.counter += u64::from(distance);
        }
        self
    }

    /// Returns the length of the sequence that [`Self::get_following`] continues, which is at least 1.
    fn get_sequence_length(&self) -> u64 {
        if self.group > 0 {
            self.group.into()
        } else if self.is_first_of_request() {
            self.tag.key.index + 1
        } else if self.tag.key == KeyId::HEAD {
            self.tag.counter + EXPECTED_HEAD_COUNT
        } else {
            self.tag.counter.max(1)
        }
    }

    fn is_first_of_request(&self) -> bool {
        self.tag.counter == 0 && self.tag.key.is_request()
    }
}

impl<'a> TableSearch<'a> {
    /// `days` are those that the table lists, in ascending order.
    pub fn new(days: &'a [u64], is_minted: bool) -> Self {
        Self {
            days,
            is_minted,
            round_count: 0,
            results: BTreeMap::new(),
            matched_rows: BTreeMap::new(),
        }
    }

    /// Returns the next round, or `None` once the fixed rounds are sent and every lookup that
    /// `search` requires has a result.
    pub fn plan_round(&mut self, search: &mut TagSearch) -> Option<Round> {
        let mut lookups = self.list_unresolved(search);
        let capacity = match FIXED_CAPACITIES.get(self.round_count) {
            Some(&capacity) => capacity,
            None if lookups.is_empty() => return None,
            None => OVERFLOW_CAPACITY,
        };
        // The size of the first round depends only on earlier syncs, so it may exceed its capacity.
        if self.round_count > 0 {
            lookups.truncate(capacity);
        }
        self.round_count += 1;
        self.fill_capacity(&mut lookups, capacity);
        Some(Round { lookups, capacity })
    }

    /// Records one result for each lookup of `round`.
    pub fn record_results(&mut self, round: Round, results: Vec<Matches>) {
        self.results.extend(round.lookups.into_iter().zip(results));
    }

    /// Returns the note rows of each matched tag. A lookup that only filled a round is left out,
    /// so all devices find the same outputs.
    pub fn matched_rows(&self) -> &BTreeMap<TagId, Vec<u64>> {
        &self.matched_rows
    }

    fn list_unresolved(&mut self, search: &mut TagSearch) -> Vec<TagLookup> {
        let mut unresolved = Vec::new();
        for &day in self.days {
            search.search_day(day, self.is_minted, |tag| {
                let mut row_indexes = Vec::new();
                for lookup in (0..u32::MAX).map(|group| TagLookup { tag, group }) {
                    let Some(matches) = self.results.get(&lookup) else {
                        unresolved.push(lookup);
                        break;
                    };
                    row_indexes.extend(&matches.row_indexes);
                    if !matches.has_next_group {
                        break;
                    }
                }
                let has_match = !row_indexes.is_empty();
                if has_match {
                    self.matched_rows.insert(tag, row_indexes);
                }
                has_match
            });
        }
        unresolved
    }

    /// Adds the lookups that follow the unresolved `lookups`, which saves later rounds. Each sequence
    /// gets a share in proportion to its length so far. The last fixed round first takes the next
    /// counters of each matched tag.
    fn fill_capacity(&self, lookups: &mut Vec<TagLookup>, capacity: usize) {
        let mut planned = BTreeSet::from_iter(lookups.iter().copied());
        let rank_candidate = |end: TagLookup, distance: u32| {
            let is_optional = self.round_count != FIXED_CAPACITIES.len()
                || end.is_first_of_request()
                || distance > HIDDEN_PAYMENT_COUNT;
            Reverse((
                is_optional,
                (u64::from(distance) << 32) / end.get_sequence_length(),
                distance,
                end,
            ))
        };
        let mut candidates: BinaryHeap<_> =
            lookups.iter().map(|&end| rank_candidate(end, 1)).collect();
        while lookups.len() < capacity
            && let Some(Reverse((_, _, distance, end))) = candidates.pop()
        {
            let lookup = end.get_following(distance);
            if planned.insert(lookup) {
                lookups.extend(Some(lookup).filter(|lookup| !self.results.contains_key(lookup)));
                candidates.push(rank_candidate(end, distance + 1));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::Series;

    const DAY: u64 = 20_000;

    fn create_tag(series: Series, index: u64, counter: u64) -> TagId {
        TagId {
            day: DAY,
            key: KeyId { series, index },
            counter,
        }
    }

    /// Searches a table with one row for each of `tags`. Returns the capacity of each round and the
    /// number of rows found.
    fn search_table(tags: &[TagId]) -> (Vec<usize>, usize) {
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for (row_index, tag) in (0..).zip(tags) {
            rows.entry(*tag).or_default().push(row_index);
        }
        let mut search = TagSearch {
            unused_indexes: BTreeMap::new(),
            hit_counts: BTreeMap::new(),
            head: None,
            head_counts: BTreeMap::new(),
            undecided_tags: BTreeSet::new(),
            sale_hours: None,
            return_days: BTreeMap::new(),
        };
        let (mut table, mut capacities) = (TableSearch::new(&[DAY], true), Vec::new());
        while let Some(round) = table.plan_round(&mut search) {
            assert!(round.lookups.len() <= round.capacity);
            capacities.push(round.capacity);
            let results = round.lookups.iter().map(|lookup| {
                let tag_rows = rows.get(&lookup.tag).map_or(&[][..], Vec::as_slice);
                let mut groups = tag_rows.chunks(4).skip(lookup.group as usize);
                Matches {
                    row_indexes: groups.next().unwrap_or_default().to_vec(),
                    has_next_group: groups.next().is_some(),
                }
            });
            let results = results.collect();
            table.record_results(round, results);
        }
        (capacities, table.matched_rows().values().flatten().count())
    }

    /// Rule LIGHT-4: operators cannot tell a wage or a few sales from an idle day.
    #[test]
    fn few_payments_need_only_fixed_rounds() {
        let invoices = Series::from_expiry_day(DAY);
        let mut rows = vec![vec![]];
        for index in 0..32 {
            let [invoice, next_invoice, standing] = [
                create_tag(invoices, index, 0),
                create_tag(Series::from_expiry_day(DAY + 8), index, 0),
                create_tag(Series::Standing, index / 2, 0),
            ];
            let counters = (0..8).map(|counter| TagId {
                counter,
                ..standing
            });
            rows.extend([
                vec![invoice],
                vec![standing],
                vec![standing; 8],
                counters.clone().collect(),
                counters.take(6).chain([invoice, next_invoice]).collect(),
                (0..8)
                    .map(|offset| create_tag(invoices, (index + offset) % 32, 0))
                    .collect(),
            ]);
        }
        for tags in rows {
            assert_eq!(
                search_table(&tags),
                (FIXED_CAPACITIES.to_vec(), tags.len()),
                "{tags:?}"
            );
        }
    }

    #[test]
    fn finds_1000_payments_in_few_rounds() {
        let invoices = Series::from_expiry_day(DAY + 7);
        let rows: [(Vec<_>, usize); 3] = [
            (
                (0..1000)
                    .map(|counter| create_tag(Series::Standing, 0, counter))
                    .collect(),
                4,
            ),
            (
                (0..1000)
                    .map(|index| create_tag(invoices, index, 0))
                    .collect(),
                8,
            ),
            (vec![create_tag(Series::Standing, 0, 0); 1000], 3),
        ];
        for (tags, max_round_count) in rows {
            let (capacities, row_count) = search_table(&tags);
            assert_eq!(row_count, 1000);
            assert!(capacities.len() <= max_round_count, "{capacities:?}");
        }
    }

    /// Otherwise a device would show a payment that another device never finds.
    #[test]
    fn ignores_matches_beyond_the_limits() {
        let tags = [(0, 0), (0, 2), (17, 0)]
            .map(|(index, counter)| create_tag(Series::Standing, index, counter));
        assert_eq!(search_table(&tags).1, 1);
    }
}
