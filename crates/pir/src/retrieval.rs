//! The wallet's side: a fixed schedule of queries that finds the outputs with the watched tags.
//!
//! Each tag table gets two passes of lookups, and each window of note tables one round of rows.
//! Slots that no lookup needs hold dummies, which are sent and verified like the others. Only a
//! wallet that was paid more than the schedule holds adds rounds (rule LIGHT-4).

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
};

use borsh::BorshDeserialize;
use rand::CryptoRng;
use shardnote_protocol::{
    encryption::Tag,
    request::{TagKey, get_tag_period},
    tree::{Frontier, Group, GroupId},
};

use crate::{
    BatchSlice, GATEWAY_COUNT, LeafRange, Manifest, Query, RetrievalError, TableKind,
    kernel::WORD_ROW_COUNT,
    page::decode_row,
    query::{combine_answers, split_query},
    table::{MAX_QUERY_ROW_COUNT, TableInfo},
    tag_table::Entry,
};

/// The lookups of a round are a multiple of this, which hides the exact number of requests.
const LOOKUP_COUNT_STEP: usize = 8;
const NOTE_ROW_COUNT: usize = TableKind::Notes.get_max_share_count();

/// A tag key that payers may use until `last_period`.
#[derive(Clone, Copy)]
pub struct WatchedKey {
    pub key: TagKey,
    pub last_period: u64,
}

/// What a wallet looks for.
#[derive(Clone, Default)]
pub struct WatchList {
    pub keys: Vec<WatchedKey>,
    /// Tags of the wallet's own submitted transactions.
    pub own_tags: Vec<Tag>,
    /// Tags that are on the ledger before the range. A sequence of counters continues past them.
    pub known_tags: BTreeSet<Tag>,
    /// By how much a batch may be newer than the anchor that chose the period of its tags.
    pub anchor_window_ms: u64,
    /// The periods in which the ledger has existed.
    pub periods: Range<u64>,
}

/// What a retrieval found. All of it is under the certified receipt root.
pub struct Retrieved {
    /// The contents of the retrieved rows within the range, in ledger order.
    pub slices: Vec<BatchSlice>,
    /// The groups that the paths of `slices` need, and those that older paths lack.
    pub groups: BTreeMap<GroupId, Group>,
    /// The tags of the watched keys that are on the ledger.
    pub found_tags: BTreeSet<Tag>,
    /// The rounds beyond the fixed schedule.
    pub extra_round_count: usize,
}

/// The tables of one query, with the rows that its shares select.
struct Round {
    kind: TableKind,
    range: LeafRange,
    tables: Vec<TableInfo>,
    /// The index in `tables` and the row there.
    targets: Vec<(usize, usize)>,
}

/// What the retrieved buckets of one tag table say about the watch list.
#[derive(Default)]
struct Lookups {
    missing_buckets: Vec<usize>,
    /// The key, period and next counter of each sequence whose end is not known yet.
    open_sequences: Vec<(TagKey, u64, u64)>,
    found_tags: Vec<Tag>,
    row_distances: Vec<u32>,
}

/// One pass over a leaf range. Alternate [`Self::create_queries`] and [`Self::apply_answers`].
pub struct Retrieval {
    manifest: Manifest,
    range: LeafRange,
    watch_list: WatchList,
    tag_ranges: Vec<LeafRange>,
    /// For each page and the end, the number of note rows before it.
    row_offsets: Vec<usize>,
    tag_table_index: usize,
    buckets: HashMap<usize, Vec<Entry>>,
    /// The pages of the current note query, as indexes into the manifest.
    window: Range<usize>,
    /// The rounds so far for the current tag table or window.
    round_count: usize,
    round: Option<Round>,
    missing_rows: BTreeSet<usize>,
    payloads: BTreeMap<usize, Vec<u8>>,
    retrieved: Retrieved,
}

impl Retrieval {
    /// Starts the retrieval of the leaves between two certified frontiers of the receipt tree.
    /// Every gateway must have confirmed the digest of `manifest` (rule LIGHT-2).
    pub fn new(
        manifest: Manifest,
        start_frontier: &Frontier,
        end_frontier: &Frontier,
        watch_list: WatchList,
    ) -> Result<Self, RetrievalError> {
        let trees = manifest.verify(start_frontier, end_frontier)?;
        let range = LeafRange {
            start: start_frontier.get_leaf_count(),
            end: end_frontier.get_leaf_count(),
        };
        let mut row_offsets = vec![0];
        for page in &manifest.pages {
            row_offsets.push(row_offsets[row_offsets.len() - 1] + page.table.get_row_count());
        }
        let mut retrieval = Self {
            tag_ranges: manifest.geometry.list_tag_ranges(range),
            manifest,
            range,
            watch_list,
            row_offsets,
            tag_table_index: 0,
            buckets: HashMap::new(),
            window: 0..0,
            round_count: 0,
            round: None,
            missing_rows: BTreeSet::new(),
            payloads: BTreeMap::new(),
            retrieved: Retrieved {
                slices: Vec::new(),
                groups: trees.iter().flat_map(|tree| tree.list_groups()).collect(),
                found_tags: BTreeSet::new(),
                extra_round_count: 0,
            },
        };
        retrieval.advance_window();
        Ok(retrieval)
    }

    /// Returns each gateway's next query, or `None` once the retrieval is complete.
    pub fn create_queries(&mut self, rng: &mut impl CryptoRng) -> Option<[Query; GATEWAY_COUNT]> {
        let round = self.plan_tag_round().or_else(|| self.plan_note_round())?;
        let count_words =
            |tables: &[TableInfo]| -> usize { tables.iter().map(TableInfo::get_word_count).sum() };
        let bit_indexes = round.targets.iter().map(|&(table_index, row_index)| {
            count_words(&round.tables[..table_index]) * WORD_ROW_COUNT + row_index
        });
        let word_count = count_words(&round.tables);
        let queries = split_query(round.kind, round.range, word_count, bit_indexes, rng);
        self.round = Some(round);
        self.round_count += 1;
        Some(queries)
    }

    /// Rule LIGHT-2: verifies every row of the gateways' answers to the last queries.
    ///
    /// # Panics
    /// If no queries are outstanding.
    pub fn apply_answers(
        &mut self,
        answers: &[Vec<u8>; GATEWAY_COUNT],
    ) -> Result<(), RetrievalError> {
        let round = self.round.take().expect("queries are outstanding");
        let row_size = round.tables[0].get_row_size();
        let rows = combine_answers(answers, round.targets.len() * row_size)?;
        for (&(table_index, row_index), row) in round.targets.iter().zip(rows.chunks(row_size)) {
            let mut payload = round.tables[table_index].open_row(row_index, row)?;
            if round.kind == TableKind::Tags {
                let entries = Vec::deserialize(&mut payload);
                (self.buckets).insert(row_index, entries.map_err(|_| RetrievalError::CorruptRow)?);
                continue;
            }
            let row_index = self.row_offsets[self.window.start + table_index] + row_index;
            if self.missing_rows.remove(&row_index) {
                self.payloads.insert(row_index, payload.to_vec());
            }
        }
        Ok(())
    }

    /// Rule LIGHT-3: hashes the retrieved rows up to the receipt root. Its time depends on their
    /// number, so it comes after the last query.
    pub fn finish(mut self) -> Result<Retrieved, RetrievalError> {
        for (row_index, payload) in std::mem::take(&mut self.payloads) {
            let page_index = self.find_page(row_index);
            let range = self.get_leaf_range(page_index..page_index + 1);
            let (slices, tree) = decode_row(self.manifest.geometry, range, &payload)
                .filter(|(_, tree)| tree.root == self.manifest.pages[page_index].root)
                .ok_or(RetrievalError::UncertifiedRow)?;
            let new_slices =
                (slices.into_iter()).filter(|slice| slice.position >= self.range.start);
            self.retrieved.slices.extend(new_slices);
            self.retrieved.groups.extend(tree.list_groups());
        }
        Ok(self.retrieved)
    }

    fn find_page(&self, row_index: usize) -> usize {
        self.row_offsets
            .partition_point(|&offset| offset <= row_index)
            - 1
    }

    fn get_leaf_range(&self, pages: Range<usize>) -> LeafRange {
        let geometry = self.manifest.geometry;
        let first_index = geometry.get_page_indexes(self.range).start;
        let indexes = first_index + pages.start as u64..first_index + pages.end as u64;
        geometry.get_leaf_range(indexes, self.range.end)
    }

    fn advance_window(&mut self) {
        let start = self.window.end;
        let end = self.find_page(self.row_offsets[start] + MAX_QUERY_ROW_COUNT);
        self.window = start..end.min(start + self.manifest.geometry.get_window_page_count());
        self.round_count = 0;
    }

    /// Tells whether the current table gets another round.
    fn admit_round(&mut self, fixed_round_count: usize, is_incomplete: bool) -> bool {
        let is_fixed = self.round_count < fixed_round_count;
        self.retrieved.extra_round_count += usize::from(!is_fixed && is_incomplete);
        is_fixed || is_incomplete
    }

    fn plan_tag_round(&mut self) -> Option<Round> {
        loop {
            let range = *self.tag_ranges.get(self.tag_table_index)?;
            let table = self.manifest.tag_tables[self.tag_table_index].info.table;
            let sequences = self.list_sequences();
            let lookups = self.look_up_watch_list(&sequences);
            let lookup_count = (sequences.len() + self.watch_list.own_tags.len())
                .max(1)
                .next_multiple_of(LOOKUP_COUNT_STEP);
            let mut share_count = lookup_count.min(TableKind::Tags.get_max_share_count());
            let is_read_whole = table.get_row_count() <= share_count;
            // The first pass finds the requests that were paid. The second, with half as many
            // lookups, finds their further payments.
            let pass_round_count = lookup_count.div_ceil(share_count);
            if self.round_count >= pass_round_count {
                share_count /= 2;
            }
            let fixed_round_count = match is_read_whole {
                true => 1,
                false => 2 * pass_round_count,
            };
            if self.admit_round(fixed_round_count, !lookups.missing_buckets.is_empty()) {
                let buckets = match is_read_whole {
                    true => (0..table.get_row_count()).collect(),
                    false => self.select_buckets(lookups, share_count),
                };
                return Some(Round {
                    kind: TableKind::Tags,
                    range,
                    tables: vec![table],
                    targets: buckets.into_iter().map(|bucket| (0, bucket)).collect(),
                });
            }
            self.finish_tag_table(range, lookups);
        }
    }

    fn finish_tag_table(&mut self, range: LeafRange, lookups: Lookups) {
        let pages = self.manifest.geometry.get_page_indexes(LeafRange {
            start: self.range.start,
            end: range.end,
        });
        let last_row_index = self.row_offsets[pages.count()] - 1;
        let first_row_index = self.manifest.first_row_index as usize;
        let row_indexes = (lookups.row_distances.into_iter())
            .filter_map(|distance| last_row_index.checked_sub(distance as usize))
            .filter(|&row_index| row_index >= first_row_index);
        self.missing_rows.extend(row_indexes);
        self.retrieved.found_tags.extend(lookups.found_tags);
        self.buckets.clear();
        self.tag_table_index += 1;
        self.round_count = 0;
    }

    /// Returns every key and period whose tags the current table can hold (rule TAG-1).
    fn list_sequences(&self) -> Vec<(TagKey, u64)> {
        let (entry, watch_list) = (
            &self.manifest.tag_tables[self.tag_table_index],
            &self.watch_list,
        );
        let min_anchor_ms = (entry.min_timestamp_ms).saturating_sub(watch_list.anchor_window_ms);
        let first_period = get_tag_period(min_anchor_ms).max(watch_list.periods.start);
        let end_period = (get_tag_period(entry.max_timestamp_ms) + 1).min(watch_list.periods.end);
        let sequences = watch_list.keys.iter().flat_map(|watched| {
            (first_period..end_period)
                .take_while(|&period| period <= watched.last_period)
                .map(|period| (watched.key, period))
        });
        sequences.collect()
    }

    /// Follows each sequence up to its first counter that is not on the ledger (rule TAG-2).
    fn look_up_watch_list(&self, sequences: &[(TagKey, u64)]) -> Lookups {
        let info = &self.manifest.tag_tables[self.tag_table_index].info;
        let mut lookups = Lookups::default();
        let look_up_tag = |lookups: &mut Lookups, tag: &Tag| {
            let lookup = info.look_up_tag(tag, |index| self.buckets.get(&index));
            let outcome = (
                !lookup.row_distances.is_empty(),
                lookup.missing_bucket.is_some(),
            );
            lookups.missing_buckets.extend(lookup.missing_bucket);
            lookups.row_distances.extend(lookup.row_distances);
            outcome
        };
        for tag in &self.watch_list.own_tags {
            look_up_tag(&mut lookups, tag);
        }
        for &(key, period) in sequences {
            for counter in 0.. {
                let tag = key.derive_tag(period, counter);
                let (is_found, is_incomplete) = look_up_tag(&mut lookups, &tag);
                if is_found {
                    lookups.found_tags.push(tag);
                } else if !self.watch_list.known_tags.contains(&tag)
                    && !self.retrieved.found_tags.contains(&tag)
                {
                    (lookups.open_sequences).extend(is_incomplete.then_some((
                        key,
                        period,
                        counter + 1,
                    )));
                    break;
                }
            }
        }
        lookups
    }

    /// Returns the missing buckets, then those of the next counters, then dummies.
    fn select_buckets(&self, lookups: Lookups, share_count: usize) -> Vec<usize> {
        let info = &self.manifest.tag_tables[self.tag_table_index].info;
        let later_buckets = (0..share_count as u64).flat_map(|offset| {
            (lookups.open_sequences.iter()).filter_map(move |(key, period, counter)| {
                let tag = key.derive_tag(*period, counter + offset);
                (info.look_up_tag(&tag, |index| self.buckets.get(&index))).missing_bucket
            })
        });
        let mut selected = BTreeSet::new();
        let buckets = lookups.missing_buckets.iter().copied().chain(later_buckets);
        (buckets.filter(|&bucket| selected.insert(bucket)))
            .chain(std::iter::repeat(0))
            .take(share_count)
            .collect()
    }

    fn plan_note_round(&mut self) -> Option<Round> {
        while !self.window.is_empty() {
            let window = self.window.clone();
            let first_row_index =
                (self.manifest.first_row_index as usize).max(self.row_offsets[window.start]);
            let rows = first_row_index..self.row_offsets[window.end];
            let share_count = rows.len().min(NOTE_ROW_COUNT);
            let fixed_round_count = (1 + self.watch_list.own_tags.len() / NOTE_ROW_COUNT)
                .min(rows.len().div_ceil(share_count));
            let is_incomplete = self.missing_rows.range(rows.clone()).next().is_some();
            if !self.admit_round(fixed_round_count, is_incomplete) {
                self.advance_window();
                continue;
            }
            let row_indexes =
                (self.missing_rows.range(rows).copied()).chain(std::iter::repeat(first_row_index));
            let targets = row_indexes.take(share_count).map(|row_index| {
                let page_index = self.find_page(row_index);
                (
                    page_index - window.start,
                    row_index - self.row_offsets[page_index],
                )
            });
            let pages = &self.manifest.pages[window.clone()];
            return Some(Round {
                kind: TableKind::Notes,
                range: self.get_leaf_range(window.clone()),
                tables: pages.iter().map(|page| page.table).collect(),
                targets: targets.collect(),
            });
        }
        None
    }
}
