//! The gateway's side: builds tables from sealed batches, describes them and answers queries.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, RwLock, RwLockReadGuard},
};

use borsh::{BorshDeserialize, BorshSerialize};
use quick_cache::sync::Cache;
use rayon::prelude::*;
use shardnote_protocol::encoding::{decode, encode};

use crate::{
    Geometry, LeafRange, Manifest, Query, RecordKey, SealedBatch, Storage, TableError, TableKind,
    kernel::{RowSum, accumulate_rows},
    manifest::{PageInfo, TagTableEntry},
    page::{Page, PageIndex, PageTags, unpack_batches},
    table::{MAX_QUERY_ROW_COUNT, Table, TableInfo},
    tag_table::{TagTableBuilder, TagTableInfo},
};

/// The queries that should share one pass over the tables. Their sums fit in an L2 cache.
pub const MAX_BATCH_QUERY_COUNT: usize = 16;
/// How many incomplete pages, and how many tag tables of incomplete generations, are cached.
const TEMPORARY_TABLE_COUNT: usize = 16;
/// Keeps a manifest below the response limit. It is 2.6 years at 5.5 million outputs a day.
const MAX_MANIFEST_PAGE_COUNT: u64 = 1 << 19;

type Result<T> = std::result::Result<T, TableError>;

/// What stays in memory of a complete page.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct PageSummary {
    info: PageInfo,
    timestamp_bounds: (u64, u64),
    last_epoch: u64,
    /// The tag table of the generation that ends with this page.
    generation: Option<TagTableInfo>,
}

#[derive(Default)]
struct State {
    complete_pages: Vec<PageSummary>,
    open_batches: Vec<Arc<SealedBatch>>,
}

/// The tables of one gateway. One thread appends while any number read.
pub struct Tables {
    geometry: Geometry,
    storage: Box<dyn Storage>,
    state: RwLock<State>,
    incomplete_pages: Cache<u64, Arc<Page>>,
    temporary_tag_tables: Cache<LeafRange, (TagTableInfo, Table)>,
}

/// A valid query and its answer so far.
struct Job {
    /// For each table, the index of its first word in a selection.
    word_offsets: BTreeMap<(TableKind, LeafRange), usize>,
    selections: Vec<Vec<u32>>,
    answer: Vec<u8>,
}

fn merge_bounds(bounds: impl Iterator<Item = (u64, u64)>) -> (u64, u64) {
    bounds.fold((u64::MAX, 0), |(min, max), (low, high)| {
        (min.min(low), max.max(high))
    })
}

fn get_timestamp_bounds(leaves: &[(u32, u64)]) -> (u64, u64) {
    merge_bounds((leaves.iter()).map(|&(_, timestamp_ms)| (timestamp_ms, timestamp_ms)))
}

fn create_corruption_error(key: RecordKey) -> TableError {
    TableError::Storage(format!("record={key:?} is corrupt"))
}

/// Decodes a record that ends in the BLAKE3 hash of its value. Its fields are used as indexes.
fn decode_record<T: BorshDeserialize>(key: RecordKey, record: &[u8]) -> Result<T> {
    let (value, _) = (record.split_last_chunk::<{ blake3::OUT_LEN }>())
        .filter(|(value, checksum)| blake3::hash(value) == **checksum)
        .ok_or_else(|| create_corruption_error(key))?;
    decode(value).map_err(|error| TableError::Storage(format!("record={key:?}: {error}")))
}

impl PageSummary {
    fn new(page: &Page, last_epoch: u64) -> Self {
        Self {
            info: PageInfo {
                root: page.index.tree.root,
                table: page.table.info,
            },
            timestamp_bounds: get_timestamp_bounds(&page.index.leaves),
            last_epoch,
            generation: None,
        }
    }
}

impl Tables {
    /// Loads the complete pages of `storage`. The caller appends every later leaf again.
    pub fn open(geometry: Geometry, storage: impl Storage + 'static) -> Result<Self> {
        let mut state = State::default();
        for key in (0..).map(RecordKey::PageSummary) {
            match storage.read_record(key) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => break,
                record => state.complete_pages.push(decode_record(key, &record?)?),
            }
        }
        Ok(Self {
            geometry,
            storage: Box::new(storage),
            state: RwLock::new(state),
            incomplete_pages: Cache::new(TEMPORARY_TABLE_COUNT),
            temporary_tag_tables: Cache::new(TEMPORARY_TABLE_COUNT),
        })
    }

    /// Returns the number of appended leaves.
    pub fn leaf_count(&self) -> u64 {
        let state = self.read_state();
        state.complete_pages.len() as u64 * self.geometry.page_size()
            + state.open_batches.len() as u64
    }

    /// Returns the first epoch that may have leaves after the complete pages.
    pub fn resume_epoch(&self) -> u64 {
        (self.read_state().complete_pages.last()).map_or(1, |page| page.last_epoch)
    }

    /// Appends the next leaves of the receipt tree, and stores the pages that they complete.
    pub fn append_batches(&self, batches: Vec<SealedBatch>) -> Result<()> {
        let page_size = self.geometry.page_size() as usize;
        let (first_page_index, mut open_batches) = {
            let state = self.read_state();
            (state.complete_pages.len(), state.open_batches.clone())
        };
        open_batches.extend(batches.into_iter().map(Arc::new));
        let mut summaries = Vec::new();
        if open_batches.len() >= page_size {
            let pages = open_batches.par_chunks_exact(page_size).enumerate();
            summaries = pages
                .map(|(offset, batches)| {
                    self.store_page((first_page_index + offset) as u64, batches)
                })
                .collect::<Result<_>>()?;
            open_batches.drain(..summaries.len() * page_size);
        }
        for offset in 0..summaries.len() {
            let page_index = first_page_index + offset;
            summaries[offset].generation =
                self.store_generation(page_index, &summaries[..=offset])?;
            self.write_value(
                RecordKey::PageSummary(page_index as u64),
                &summaries[offset],
            )?;
        }
        let mut state = self.state.write().expect("no holder panics");
        state.complete_pages.extend(summaries);
        state.open_batches = open_batches;
        Ok(())
    }

    /// Describes the tables that cover `range`.
    pub fn build_manifest(&self, range: LeafRange) -> Result<Manifest> {
        self.check_range(range, MAX_MANIFEST_PAGE_COUNT, true)?;
        let page_ranges = self.list_page_ranges(range);
        let summaries = page_ranges.iter().map(|&page| self.get_summary(page));
        let mut summaries: Vec<_> = summaries.collect::<Result<_>>()?;
        let (page, stored_index);
        let index = if let Some(page_index) = self.get_complete_page_index(page_ranges[0]) {
            stored_index = self.read_value(RecordKey::PageIndex(page_index))?;
            &stored_index
        } else {
            page = self.get_incomplete_page(page_ranges[0])?;
            &page.index
        };
        let leaves = &index.leaves[(range.start - page_ranges[0].start) as usize..];
        summaries[0].timestamp_bounds = get_timestamp_bounds(leaves);

        let mut unlisted_pages = page_ranges.iter().zip(&summaries).peekable();
        let mut tag_tables = Vec::new();
        for table_range in self.geometry.list_tag_ranges(range) {
            let pages = std::iter::from_fn(|| {
                unlisted_pages.next_if(|(page, _)| page.end <= table_range.end)
            });
            let (min_timestamp_ms, max_timestamp_ms) =
                merge_bounds(pages.map(|(_, summary)| summary.timestamp_bounds));
            tag_tables.push(TagTableEntry {
                info: self.get_tag_table_info(table_range)?,
                min_timestamp_ms,
                max_timestamp_ms,
            });
        }
        Ok(Manifest {
            geometry: self.geometry,
            pages: summaries.iter().map(|summary| summary.info).collect(),
            tag_tables,
            first_row_index: leaves[0].0,
            first_leaf: index.tree.get_node(0, range.start),
            first_leaf_siblings: index.tree.list_siblings(range.start..range.start + 1),
        })
    }

    /// Returns the answer to each of `queries`. It reads each table once for all of them.
    pub fn answer_queries(&self, queries: &[Query]) -> Vec<Result<Vec<u8>>> {
        let mut jobs: Vec<_> = queries
            .iter()
            .map(|query| self.prepare_job(query))
            .collect();
        let mut keys: Vec<_> = (jobs.iter().flatten())
            .flat_map(|job| job.word_offsets.keys().copied())
            .collect();
        keys.sort_unstable();
        keys.dedup();
        for key in keys {
            let table = match self.get_table(key.0, key.1) {
                Ok(table) => table,
                Err(error) => {
                    let reads_table = |job: &Job| job.word_offsets.contains_key(&key);
                    (jobs
                        .iter_mut()
                        .filter(|job| job.as_ref().is_ok_and(reads_table)))
                    .for_each(|job| *job = Err(error.clone()));
                    continue;
                }
            };
            let row_size = table.info.row_size();
            let mut sums = Vec::new();
            for job in jobs.iter_mut().flatten() {
                if let Some(&word_offset) = job.word_offsets.get(&key) {
                    let rows = job.selections.iter().zip(job.answer.chunks_mut(row_size));
                    sums.extend(rows.map(|(selection, sum)| RowSum {
                        selection: &selection[word_offset..],
                        sum,
                    }));
                }
            }
            accumulate_rows(&table.rows, row_size, &mut sums);
        }
        (jobs.into_iter().map(|job| Ok(job?.answer))).collect()
    }

    fn prepare_job(&self, query: &Query) -> Result<Job> {
        let Query { kind, range, .. } = *query;
        if !(1..=kind.max_share_count()).contains(&query.shares.len()) {
            return Err(TableError::InvalidRequest(
                "share_count is not 1 to 64 for tags or 1 to 6 for notes",
            ));
        }
        let is_permanent = match kind {
            TableKind::Tags => self.get_generation_index(range).is_some(),
            TableKind::Notes => range.end.is_multiple_of(self.geometry.page_size()),
        };
        self.check_range(
            range,
            self.geometry.window_page_count() as u64,
            !is_permanent,
        )?;
        let tables: Vec<_> = match kind {
            TableKind::Tags if self.geometry.list_tag_ranges(range) == [range] => {
                vec![(range, self.get_tag_table_info(range)?.table)]
            }
            TableKind::Notes if range.start.is_multiple_of(self.geometry.page_size()) => {
                (self.list_page_ranges(range).into_iter())
                    .map(|page| Ok((page, self.get_summary(page)?.info.table)))
                    .collect::<Result<_>>()?
            }
            _ => return Err(TableError::InvalidRequest("no table has the query's range")),
        };
        let row_count: usize = tables.iter().map(|(_, table)| table.row_count()).sum();
        if row_count > MAX_QUERY_ROW_COUNT {
            return Err(TableError::InvalidRequest(
                "the range has more than 2^21 rows",
            ));
        }
        let (mut word_offsets, mut word_count) = (BTreeMap::new(), 0);
        for (range, table) in &tables {
            word_offsets.insert((kind, *range), word_count);
            word_count += table.word_count();
        }
        let selections = (query.shares.iter()).map(|share| share.expand_selection(word_count));
        Ok(Job {
            word_offsets,
            selections: selections
                .collect::<Option<_>>()
                .ok_or(TableError::InvalidRequest(
                    "a share does not have one bit for each row",
                ))?,
            answer: vec![0; query.shares.len() * tables[0].1.row_size()],
        })
    }

    /// Temporary tables are built on request, so they must end within the newest generation.
    fn check_range(&self, range: LeafRange, max_page_count: u64, is_temporary: bool) -> Result<()> {
        let (end, max_end) = (range.end, self.leaf_count());
        let min_end = match is_temporary {
            true => max_end.saturating_sub(self.geometry.generation_size()),
            false => 0,
        };
        if !(min_end..=max_end).contains(&end) {
            return Err(TableError::Unavailable {
                end,
                min_end,
                max_end,
            });
        }
        let page_indexes = self.geometry.get_page_indexes(range);
        if range.start >= end || page_indexes.end - page_indexes.start > max_page_count {
            return Err(TableError::InvalidRequest(
                "the range is empty or has too many pages",
            ));
        }
        Ok(())
    }

    fn read_state(&self) -> RwLockReadGuard<'_, State> {
        self.state.read().expect("no holder panics")
    }

    fn read_value<T: BorshDeserialize>(&self, key: RecordKey) -> Result<T> {
        decode_record(key, &self.storage.read_record(key)?)
    }

    fn write_value(&self, key: RecordKey, value: &impl BorshSerialize) -> Result<()> {
        let mut record = encode(value);
        record.extend(blake3::hash(&record).as_bytes());
        Ok(self.storage.write_record(key, Arc::new(record))?)
    }

    fn list_page_ranges(&self, range: LeafRange) -> Vec<LeafRange> {
        (self.geometry.get_page_indexes(range))
            .map(|index| self.geometry.get_leaf_range(index..index + 1, range.end))
            .collect()
    }

    fn get_complete_page_index(&self, range: LeafRange) -> Option<u64> {
        let page_size = self.geometry.page_size();
        (range.end == range.start + page_size).then_some(range.start / page_size)
    }

    fn get_generation_index(&self, range: LeafRange) -> Option<u64> {
        let generation_size = self.geometry.generation_size();
        (range.end.checked_sub(range.start) == Some(generation_size))
            .then_some(range.start / generation_size)
    }

    fn store_page(&self, page_index: u64, batches: &[Arc<SealedBatch>]) -> Result<PageSummary> {
        let batches: Vec<_> = batches.iter().map(Arc::as_ref).collect();
        let page = Page::new(
            self.geometry,
            page_index * self.geometry.page_size(),
            &batches,
        );
        (self.storage).write_record(RecordKey::NoteRows(page_index), page.table.rows.clone())?;
        self.write_value(RecordKey::PageIndex(page_index), &page.index)?;
        self.write_value(RecordKey::PageTags(page_index), &page.tags)?;
        Ok(PageSummary::new(&page, batches[batches.len() - 1].epoch()))
    }

    /// Stores the tag table of the generation that ends with `page_index`, if one does.
    /// `new_pages` are the pages up to it that the state lacks.
    fn store_generation(
        &self,
        page_index: usize,
        new_pages: &[PageSummary],
    ) -> Result<Option<TagTableInfo>> {
        let page_count = usize::from(self.geometry.generation_page_count);
        if !(page_index + 1).is_multiple_of(page_count) {
            return Ok(None);
        }
        let first_page_index = page_index + 1 - page_count;
        let note_tables: Vec<_> = (self.read_state().complete_pages.iter().chain(new_pages))
            .skip(first_page_index)
            .map(|page| page.info.table)
            .collect();
        let (info, table) = build_tag_table(&note_tables, |offset| {
            self.read_value(RecordKey::PageTags(first_page_index as u64 + offset))
        })?;
        let key = RecordKey::TagRows((page_index / page_count) as u64);
        self.storage.write_record(key, table.rows)?;
        Ok(Some(info))
    }

    fn get_summary(&self, range: LeafRange) -> Result<PageSummary> {
        Ok(match self.get_complete_page_index(range) {
            Some(page_index) => self.read_state().complete_pages[page_index as usize],
            None => PageSummary::new(&*self.get_incomplete_page(range)?, 0),
        })
    }

    /// Returns a page as it was when the tree had `range.end` leaves.
    fn get_incomplete_page(&self, range: LeafRange) -> Result<Arc<Page>> {
        self.incomplete_pages.get_or_insert_with(&range.end, || {
            let page_index = range.start / self.geometry.page_size();
            let state = self.read_state();
            let is_open = page_index == state.complete_pages.len() as u64;
            let mut batches = state.open_batches.clone();
            drop(state);
            if !is_open {
                let key = RecordKey::NoteRows(page_index);
                let index: PageIndex = self.read_value(RecordKey::PageIndex(page_index))?;
                let end = range.start + self.geometry.page_size();
                let table = self.get_table(TableKind::Notes, LeafRange { end, ..range })?;
                let unpacked = (table.matches_root())
                    .then(|| unpack_batches(&table.rows, &index))
                    .flatten()
                    .ok_or_else(|| create_corruption_error(key))?;
                batches = unpacked.into_iter().map(Arc::new).collect();
            }
            let batches = batches.iter().take((range.end - range.start) as usize);
            let batches: Vec<_> = batches.map(Arc::as_ref).collect();
            Ok(Arc::new(Page::new(self.geometry, range.start, &batches)))
        })
    }

    fn get_tag_table_info(&self, range: LeafRange) -> Result<TagTableInfo> {
        if self.get_generation_index(range).is_none() {
            return Ok(self.get_temporary_tag_table(range)?.0);
        }
        let last_page_index = self.geometry.get_page_indexes(range).end - 1;
        let generation = self.read_state().complete_pages[last_page_index as usize].generation;
        generation.ok_or_else(|| TableError::Storage("it has another geometry".into()))
    }

    fn get_temporary_tag_table(&self, range: LeafRange) -> Result<(TagTableInfo, Table)> {
        self.temporary_tag_tables.get_or_insert_with(&range, || {
            let pages = self.list_page_ranges(range);
            let note_tables = pages
                .iter()
                .map(|&page| Ok(self.get_summary(page)?.info.table));
            build_tag_table(&note_tables.collect::<Result<Vec<_>>>()?, |offset| {
                let page = pages[offset as usize];
                match self.get_complete_page_index(page) {
                    Some(page_index) => self.read_value(RecordKey::PageTags(page_index)),
                    None => Ok(self.get_incomplete_page(page)?.tags.clone()),
                }
            })
        })
    }

    fn get_table(&self, kind: TableKind, range: LeafRange) -> Result<Table> {
        let (key, info) = match kind {
            TableKind::Tags => match self.get_generation_index(range) {
                Some(index) => (
                    RecordKey::TagRows(index),
                    self.get_tag_table_info(range)?.table,
                ),
                None => return Ok(self.get_temporary_tag_table(range)?.1),
            },
            TableKind::Notes => match self.get_complete_page_index(range) {
                Some(index) => (
                    RecordKey::NoteRows(index),
                    self.get_summary(range)?.info.table,
                ),
                None => return Ok(self.get_incomplete_page(range)?.table.clone()),
            },
        };
        let rows = self.storage.read_record(key)?;
        if rows.len() != info.row_count() * info.row_size() {
            return Err(TableError::Storage(format!(
                "record={key:?} has the wrong size"
            )));
        }
        Ok(Table { info, rows })
    }
}

/// `read_tags` returns the tags of the page at an offset into `note_tables`.
fn build_tag_table(
    note_tables: &[TableInfo],
    read_tags: impl Fn(u64) -> Result<PageTags>,
) -> Result<(TagTableInfo, Table)> {
    let mut builder = TagTableBuilder::new(note_tables);
    let mut first_row_distance = 0;
    for (offset, table) in note_tables.iter().enumerate().rev() {
        first_row_distance += table.row_count() as u32;
        for (tag, row_index) in read_tags(offset as u64)? {
            builder.add_tag(&tag, first_row_distance - 1 - row_index);
        }
    }
    Ok(builder.finish())
}
