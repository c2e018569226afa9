//! The wallet's side: a fixed schedule of queries that finds the outputs with the watched tags.
//!
//! Each tag table gets two passes of lookups, and each window of note tables one round of rows.
//! Slots that no lookup needs hold dummies, which are sent and verified like the others. Payments
//! decide only what the slots select: what does not fit becomes a [`Backlog`] (rule LIGHT-4).
//!
//! The wallet's own transactions take the first slots, and each has its own backlog start, so a
//! backlog of payments does not keep one pending.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU8,
    ops::Range,
};

use borsh::BorshDeserialize;
use rand::CryptoRng;
use shardnote_protocol::{
    tag::LookupKey,
    tree::{Frontier, Group, GroupId},
};

use crate::{
    Backlog, BatchSlice, GATEWAY_COUNT, LeafRange, Manifest, Query, RetrievalError, TableKind,
    WatchList,
    kernel::WORD_ROW_COUNT,
    lookups::{Lookups, TagSearch},
    own_transactions::{
        OWN_TRANSACTION_ROW_COUNT, OwnSearch, interleave_candidate_rows, remove_partial_rows,
    },
    page::decode_row,
    query::{combine_answers, split_query},
    table::{MAX_QUERY_ROW_COUNT, TableInfo},
    tag_table::Lookup,
};

/// The lookups of a round are a multiple of this, which hides the exact number of requests.
const LOOKUP_COUNT_STEP: usize = 8;
const NOTE_ROW_COUNT: usize = TableKind::Notes.max_share_count();

/// What a retrieval found. All of it is under the certified receipt root.
pub struct Retrieved {
    /// The contents of the retrieved rows from the cursor or the backlog on, in ledger order.
    /// Those before the cursor may repeat outputs of earlier retrievals.
    pub slices: Vec<BatchSlice>,
    /// The groups that the paths of `slices` need, and those that older paths lack.
    pub groups: BTreeMap<GroupId, Group>,
    /// The tags of the watched keys that are on the ledger.
    pub found_tags: BTreeSet<LookupKey>,
    /// By tag, the first leaf that may hold each own transaction that is neither found nor ruled
    /// out. Such a transaction must not expire (rule LIGHT-5).
    pub own_backlog_starts: BTreeMap<LookupKey, u64>,
    /// `None` if no payment can be missing.
    pub backlog: Option<Backlog>,
}

/// The tables of one query, with the rows that its shares select.
struct Round {
    kind: TableKind,
    range: LeafRange,
    tables: Vec<TableInfo>,
    /// The index in `tables` and the row there.
    targets: Vec<(usize, usize)>,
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
    /// How often the schedule is repeated.
    scale: usize,
    /// The first leaf that no earlier retrieval has covered, and its first row.
    cursor: u64,
    cursor_row_index: usize,
    /// The buckets and note rows that need no further query.
    cache: Backlog,
    /// The start of the backlog of earlier retrievals.
    backlog_start: Option<u64>,
    own_searches: Vec<OwnSearch>,
    /// The start of the first tag table whose lookups did not fit.
    incomplete_table_start: Option<u64>,
    /// The pages of the current note query, as indexes into the manifest.
    window: Range<usize>,
    /// The rounds so far for the current tag table or window.
    round_count: usize,
    round: Option<Round>,
    /// The note rows that `own_searches` need and that are not retrieved yet, by priority.
    missing_own_rows: Vec<usize>,
    /// The note rows that the lookups have found and that are not retrieved yet.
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
        mut watch_list: WatchList,
    ) -> Result<Self, RetrievalError> {
        let trees = manifest.verify(start_frontier, end_frontier)?;
        let range = LeafRange {
            start: start_frontier.leaf_count(),
            end: end_frontier.leaf_count(),
        };
        let mut row_offsets = vec![0];
        for page in &manifest.pages {
            row_offsets.push(row_offsets[row_offsets.len() - 1] + page.table.row_count());
        }
        let backlog_start = watch_list.backlog.as_ref().map(|backlog| backlog.start);
        let cache = watch_list.backlog.take().unwrap_or_default();
        let own_searches = (watch_list.own_transactions.drain(..))
            .map(|transaction| OwnSearch {
                transaction,
                candidate_rows: Vec::new(),
                incomplete_table_start: None,
            })
            .collect();
        let mut retrieval = Self {
            tag_ranges: manifest.geometry.list_tag_ranges(range),
            scale: 1,
            cursor: range.start,
            cursor_row_index: manifest.first_row_index as usize,
            cache,
            backlog_start,
            own_searches,
            manifest,
            range,
            watch_list,
            row_offsets,
            tag_table_index: 0,
            incomplete_table_start: None,
            window: 0..0,
            round_count: 0,
            round: None,
            missing_own_rows: Vec::new(),
            missing_rows: BTreeSet::new(),
            payloads: BTreeMap::new(),
            retrieved: Retrieved {
                slices: Vec::new(),
                groups: trees.iter().flat_map(|tree| tree.list_groups()).collect(),
                found_tags: BTreeSet::new(),
                own_backlog_starts: BTreeMap::new(),
                backlog: None,
            },
        };
        retrieval.advance_window();
        Ok(retrieval)
    }

    /// Repeats the schedule of each table `scale` times.
    pub fn with_scale(mut self, scale: NonZeroU8) -> Self {
        self.scale = scale.get().into();
        self
    }

    /// Declares that earlier retrievals have covered the leaves up to `cursor_frontier`, which is
    /// within the range. Only the backlog needs those, but the queries cover them in any case.
    /// `manifest` is that of the remaining leaves, or `None` if there are none.
    pub fn with_cursor(
        mut self,
        manifest: Option<Manifest>,
        cursor_frontier: &Frontier,
        end_frontier: &Frontier,
    ) -> Result<Self, RetrievalError> {
        self.cursor = cursor_frontier.leaf_count();
        self.cursor_row_index = self.row_offsets[self.manifest.pages.len()];
        if let Some(manifest) = manifest {
            if manifest.geometry != self.manifest.geometry {
                return Err(RetrievalError::InvalidManifest(
                    "its geometry differs from that of the previous manifest",
                ));
            }
            let trees = manifest.verify(cursor_frontier, end_frontier)?;
            (self.retrieved.groups).extend(trees.iter().flat_map(|tree| tree.list_groups()));
            self.cursor_row_index =
                self.get_page_row_offset(self.cursor) + manifest.first_row_index as usize;
        }
        Ok(self)
    }

    /// Returns each gateway's next query, or `None` once the retrieval is complete.
    pub fn create_queries(&mut self, rng: &mut impl CryptoRng) -> Option<[Query; GATEWAY_COUNT]> {
        let round = self.plan_tag_round().or_else(|| self.plan_note_round())?;
        let count_words =
            |tables: &[TableInfo]| -> usize { tables.iter().map(TableInfo::word_count).sum() };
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
        let row_size = round.tables[0].row_size();
        let rows = combine_answers(answers, round.targets.len() * row_size)?;
        for (&(table_index, row_index), row) in round.targets.iter().zip(rows.chunks(row_size)) {
            let mut payload = round.tables[table_index].open_row(row_index, row)?;
            if round.kind == TableKind::Tags {
                let entries = Vec::deserialize(&mut payload);
                let entries = entries.map_err(|_| RetrievalError::CorruptRow)?;
                (self.cache).insert_bucket(&round.tables[0], row_index, entries);
                continue;
            }
            let row_index = self.row_offsets[self.window.start + table_index] + row_index;
            let is_own_row = self.missing_own_rows.contains(&row_index);
            self.missing_own_rows.retain(|&row| row != row_index);
            if self.missing_rows.remove(&row_index) || is_own_row {
                self.payloads.insert(row_index, payload.to_vec());
            }
        }
        Ok(())
    }

    /// Rule LIGHT-3: hashes the retrieved rows up to the receipt root. Its time depends on their
    /// number, so it comes after the last query.
    pub fn finish(mut self) -> Result<Retrieved, RetrievalError> {
        let search_start = self.search_start();
        let mut slices_by_row = BTreeMap::new();
        for (row_index, payload) in std::mem::take(&mut self.payloads) {
            let page_index = self.find_page(row_index);
            let range = self.get_leaf_range(page_index..page_index + 1);
            let (slices, tree) = decode_row(self.manifest.geometry, range, &payload)
                .filter(|(_, tree)| tree.root == self.manifest.pages[page_index].root)
                .ok_or(RetrievalError::UncertifiedRow)?;
            let slices = (slices.into_iter()).filter(|slice| slice.position >= search_start);
            slices_by_row.insert(row_index, slices.collect());
            self.retrieved.groups.extend(tree.list_groups());
        }
        (self.missing_rows).extend(remove_partial_rows(&self.own_searches, &mut slices_by_row));
        self.defer_incomplete_searches(&slices_by_row);
        for (row_index, slices) in slices_by_row {
            self.retrieved.slices.extend(slices);
            let (table, row_index) = self.locate_row(row_index);
            self.cache.insert_note_row(&table, row_index);
        }
        let backlog_start = self.find_backlog_start(
            search_start,
            self.incomplete_table_start,
            &self.missing_rows,
        );
        self.retrieved.backlog = backlog_start.map(|start| {
            let note_tables = self.manifest.pages.iter().map(|page| page.table);
            let tag_tables = (self.manifest.tag_tables.iter()).map(|entry| entry.info.table);
            self.cache.retain_tables(note_tables.chain(tag_tables));
            self.cache.start = start;
            self.cache
        });
        Ok(self.retrieved)
    }

    /// Adds each own transaction that is neither found nor ruled out to the backlog.
    fn defer_incomplete_searches(&mut self, slices_by_row: &BTreeMap<usize, Vec<BatchSlice>>) {
        for search in &self.own_searches {
            let (_, is_found) = search.transaction.find_rows(slices_by_row);
            let missing_rows = (search.candidate_rows.iter().copied())
                .filter(|row_index| !slices_by_row.contains_key(row_index))
                .collect();
            let backlog_start = self.find_backlog_start(
                self.get_own_search_start(search),
                search.incomplete_table_start,
                &missing_rows,
            );
            if !is_found && let Some(start) = backlog_start {
                (self.retrieved.own_backlog_starts).insert(search.transaction.tag, start);
                self.missing_rows.extend(missing_rows);
                let starts = [self.incomplete_table_start, search.incomplete_table_start];
                self.incomplete_table_start = starts.into_iter().flatten().min();
            }
        }
    }

    /// Returns the position up to which a search from `search_start` is complete, unless that is
    /// the end.
    fn find_backlog_start(
        &self,
        search_start: u64,
        incomplete_table_start: Option<u64>,
        missing_rows: &BTreeSet<usize>,
    ) -> Option<u64> {
        if search_start < self.range.start {
            return Some(search_start);
        }
        let incomplete_page_start = missing_rows.first().map(|&row_index| {
            let page_index = self.find_page(row_index);
            self.get_leaf_range(page_index..page_index + 1).start
        });
        let starts = (incomplete_table_start.into_iter()).chain(incomplete_page_start);
        Some(starts.min()?.max(search_start))
    }

    /// Returns the first leaf that may hold a payment that was not retrieved before.
    fn search_start(&self) -> u64 {
        self.backlog_start.unwrap_or(self.cursor)
    }

    /// Returns the first leaf that may hold the transaction of `search`. Rule LIGHT-4: the start of
    /// the whole backlog depends on payments, so it must not be used here.
    fn get_own_search_start(&self, search: &OwnSearch) -> u64 {
        search.transaction.backlog_start.unwrap_or(self.cursor)
    }

    /// Returns the first row of the range that may hold a leaf from `search_start` on.
    fn get_search_row_index(&self, search_start: u64) -> usize {
        match search_start {
            start if start >= self.cursor => self.cursor_row_index,
            start => (self.get_page_row_offset(start.max(self.range.start)))
                .max(self.manifest.first_row_index as usize),
        }
    }

    /// Returns the first row of the page of `position`, which is within the range.
    fn get_page_row_offset(&self, position: u64) -> usize {
        let page_size = self.manifest.geometry.page_size();
        self.row_offsets[(position / page_size - self.range.start / page_size) as usize]
    }

    /// Returns the note table of a row of the range, and the row's index there.
    fn locate_row(&self, row_index: usize) -> (TableInfo, usize) {
        let page_index = self.find_page(row_index);
        let table = self.manifest.pages[page_index].table;
        (table, row_index - self.row_offsets[page_index])
    }

    fn is_row_cached(&self, row_index: usize) -> bool {
        let (table, table_row_index) = self.locate_row(row_index);
        self.cache.has_note_row(&table, table_row_index)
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
        self.window = start..end.min(start + self.manifest.geometry.window_page_count());
        self.round_count = 0;
    }

    fn plan_tag_round(&mut self) -> Option<Round> {
        loop {
            let range = *self.tag_ranges.get(self.tag_table_index)?;
            let entry = self.manifest.tag_tables[self.tag_table_index];
            let table = entry.info.table;
            let pages = self.manifest.geometry.get_page_indexes(LeafRange {
                start: self.range.start,
                end: range.end,
            });
            let last_row_index = self.row_offsets[pages.count()] - 1;
            let create_search = |first_row_index| TagSearch {
                network_id: self.watch_list.network_id,
                info: &entry.info,
                cache: &self.cache,
                max_row_distance: last_row_index.checked_sub(first_row_index),
            };
            let watch_list = &self.watch_list;
            let own_lookups: Vec<_> = (self.own_searches.iter())
                .map(|own| {
                    let row_index = self.get_search_row_index(self.get_own_search_start(own));
                    create_search(row_index).look_up_tag(&own.transaction.tag)
                })
                .collect();
            let sequences = watch_list.list_sequences(&entry);
            let search = create_search(self.get_search_row_index(self.search_start()));
            let lookups = search.look_up_sequences(&sequences, &watch_list.known_tags);

            let lookup_count = (sequences.len() + own_lookups.len())
                .max(1)
                .next_multiple_of(LOOKUP_COUNT_STEP);
            let mut share_count = lookup_count.min(TableKind::Tags.max_share_count());
            let is_read_whole = table.row_count() <= share_count;
            // The first pass finds the requests that were paid. The second, with half as many
            // lookups, finds their further payments.
            let pass_round_count = lookup_count.div_ceil(share_count);
            if self.round_count / pass_round_count % 2 == 1 {
                share_count /= 2;
            }
            let fixed_round_count = match is_read_whole {
                true => 1,
                false => 2 * pass_round_count * self.scale,
            };
            if self.round_count < fixed_round_count {
                let buckets = if is_read_whole {
                    (0..table.row_count()).collect()
                } else {
                    // The first bucket of every own tag precedes the further ones of repeated tags.
                    let mut own_lookups = own_lookups;
                    own_lookups.sort_by_key(|lookup| lookup.row_distances.len());
                    let buckets = (own_lookups
                        .iter()
                        .filter_map(|lookup| lookup.missing_bucket))
                    .chain(lookups.missing_buckets.iter().copied())
                    .chain(search.list_later_buckets(&lookups, share_count));
                    fill_slots(buckets, 0, share_count)
                };
                return Some(Round {
                    kind: TableKind::Tags,
                    range,
                    tables: vec![table],
                    targets: buckets.into_iter().map(|bucket| (0, bucket)).collect(),
                });
            }
            self.finish_tag_table(last_row_index, own_lookups, lookups);
        }
    }

    fn finish_tag_table(
        &mut self,
        last_row_index: usize,
        own_lookups: Vec<Lookup>,
        lookups: Lookups,
    ) {
        let start = self.tag_ranges[self.tag_table_index].start;
        if !lookups.missing_buckets.is_empty() {
            self.incomplete_table_start.get_or_insert(start);
        }
        for (search_index, lookup) in own_lookups.into_iter().enumerate() {
            // A cached row holds no output of a pending transaction: see `remove_partial_rows`.
            let rows = self.list_uncached_rows(last_row_index, &lookup.row_distances);
            let search = &mut self.own_searches[search_index];
            search.candidate_rows.extend(rows);
            if lookup.missing_bucket.is_some() {
                search.incomplete_table_start.get_or_insert(start);
            }
        }
        let rows = self.list_uncached_rows(last_row_index, &lookups.row_distances);
        self.missing_rows.extend(rows);
        self.watch_list.known_tags.extend(&lookups.found_tags);
        self.retrieved.found_tags.extend(lookups.found_tags);
        self.tag_table_index += 1;
        self.round_count = 0;
        if self.tag_table_index == self.tag_ranges.len() {
            self.missing_own_rows = self.list_own_rows();
        }
    }

    fn list_uncached_rows(&self, last_row_index: usize, row_distances: &[u32]) -> Vec<usize> {
        let rows = (row_distances.iter()).map(|&distance| last_row_index - distance as usize);
        rows.filter(|&row| !self.is_row_cached(row)).collect()
    }

    /// Returns each candidate row with its neighbours. A transaction is within one page.
    fn list_own_rows(&self) -> Vec<usize> {
        let candidate_rows = interleave_candidate_rows(&self.own_searches).into_iter();
        let rows = candidate_rows.flat_map(|row_index| {
            let page_index = self.find_page(row_index);
            let start = (row_index
                .saturating_sub(1)
                .max(self.row_offsets[page_index]))
            .max(self.get_search_row_index(self.search_start()));
            start..(row_index + 2).min(self.row_offsets[page_index + 1])
        });
        list_distinct(rows.filter(|&row| !self.is_row_cached(row))).collect()
    }

    fn plan_note_round(&mut self) -> Option<Round> {
        while !self.window.is_empty() {
            let window = self.window.clone();
            let first_row_index =
                (self.manifest.first_row_index as usize).max(self.row_offsets[window.start]);
            let rows = first_row_index..self.row_offsets[window.end];
            let share_count = rows.len().min(NOTE_ROW_COUNT);
            let own_slot_count = self.own_searches.len() * OWN_TRANSACTION_ROW_COUNT;
            let fixed_round_count = (self.scale + own_slot_count / NOTE_ROW_COUNT)
                .min(rows.len().div_ceil(share_count));
            if self.round_count >= fixed_round_count {
                self.advance_window();
                continue;
            }
            let own_rows = (self.missing_own_rows.iter().copied()).filter(|row| rows.contains(row));
            // Newest first: an old row of a page that has grown may be a repetition.
            let row_indexes = own_rows.chain(self.missing_rows.range(rows.clone()).rev().copied());
            let row_indexes = fill_slots(row_indexes, first_row_index, share_count);
            let targets = row_indexes.into_iter().map(|row_index| {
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

fn list_distinct(rows: impl Iterator<Item = usize>) -> impl Iterator<Item = usize> {
    let mut selected = BTreeSet::new();
    rows.filter(move |&row| selected.insert(row))
}

/// Returns the first `slot_count` distinct `rows`, padded with `dummy_row`.
fn fill_slots(
    rows: impl Iterator<Item = usize>,
    dummy_row: usize,
    slot_count: usize,
) -> Vec<usize> {
    let rows = list_distinct(rows).chain(std::iter::repeat(dummy_row));
    rows.take(slot_count).collect()
}
