//! Finds each table of a tail in a cache, or else in its file, or else builds it from the shard's blocks.

use std::{ops::Range, sync::Arc};

use shardnote_protocol::{
    chain::ShardId,
    settlement::{AcceptMask, Decision},
};

use super::manifests::PAGE_GROUP_SIZE;
use crate::{
    manifest::PageInfo,
    operator::{
        Result, TableError,
        cache::{CacheKey, TableCache},
        catalog::TagRange,
        files::{FileName, encode_section},
        note_table::{PageIndex, build_page},
        rows::{Table, allocate_rows},
        source::{PreparedLeaf, SealedEpoch},
        tables::Tables,
        tag_table::{TagHeader, TagTableBuilder},
    },
};

/// The sections of a stored page's file.
const NOTES_SECTION: usize = 0;
const INDEX_SECTION: usize = 1;
const PAYER_RECORDS_SECTION: usize = 2;

/// A sequence of tables of one shard, in which a local leaf count names each table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(in crate::operator) enum TailTable {
    Notes,
    PayerRecords,
    Tags(TagRange),
}

/// `end` is the local leaf count at which a page ends.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(in crate::operator) enum TailKey {
    Leaf { position: u64 },
    PageIndex { end: u64 },
    Table { table: TailTable, end: u64 },
    TagHeader(TagRange),
}

fn get_table_key(shard: ShardId, table: TailTable, end: u64) -> CacheKey {
    CacheKey::Tail(shard, TailKey::Table { table, end })
}

impl Tables {
    /// Builds a complete page of a long tail with its payer table, and writes both to a file.
    pub fn store_tail_page(&self, shard: ShardId, page_index: u64) -> Result<()> {
        let end = (page_index + 1) * self.tail_geometry().page_size();
        let (notes, index) = self.build_tail_page(shard, end)?;
        let payer_records = self.build_payer_table(&index, shard)?;
        let name = FileName::Tail { shard, page_index };
        let is_written = self.files.write_file(name, || {
            vec![
                encode_section(&notes),
                encode_section(&index),
                encode_section(&payer_records),
            ]
        });
        let info = index.summary.info;
        (self.cache).insert(get_table_key(shard, TailTable::Notes, end), notes);
        (self.cache).insert(CacheKey::Tail(shard, TailKey::PageIndex { end }), index);
        if !is_written {
            let key = get_table_key(shard, TailTable::PayerRecords, end);
            self.cache.insert(key, payer_records);
        }
        self.tails.write_pages().insert((shard, page_index), info);
        Ok(())
    }

    pub(super) fn evict_tail_page(&self, shard: ShardId, end: u64) {
        for table in [TailTable::Notes, TailTable::PayerRecords] {
            self.cache.remove(get_table_key(shard, table, end));
        }
        (self.cache).remove(CacheKey::Tail(shard, TailKey::PageIndex { end }));
    }

    pub(in crate::operator) fn is_tail_table_cached(
        &self,
        shard: ShardId,
        table: TailTable,
        end: u64,
    ) -> bool {
        let key = get_table_key(shard, table, end);
        self.cache.contains(key) || self.tails.temporary_cache.contains(key)
    }

    pub(in crate::operator) fn get_tail_table(
        &self,
        shard: ShardId,
        table: TailTable,
        end: u64,
    ) -> Result<Arc<Table>> {
        let key = get_table_key(shard, table, end);
        if let TailTable::Tags(range) = table {
            let build = || Ok(self.build_tail_tags(shard, range)?.0);
            return self.select_tag_cache(range).get_or_load(key, build);
        }
        let (cache, name) = self.locate_tail_page(shard, end);
        let read_section = |index| self.files.read_section(name?, index);
        cache.get_or_load(key, || match table {
            TailTable::PayerRecords => read_section(PAYER_RECORDS_SECTION).map_or_else(
                || self.build_payer_table(&*self.get_tail_index(shard, end)?, shard),
                Ok,
            ),
            _ => read_section(NOTES_SECTION)
                .map_or_else(|| Ok(self.build_tail_page(shard, end)?.0), Ok),
        })
    }

    pub(super) fn describe_tail_page(&self, shard: ShardId, end: u64) -> Result<PageInfo> {
        Ok(self.get_tail_index(shard, end)?.summary.info)
    }

    pub(super) fn get_tail_tag_header(
        &self,
        shard: ShardId,
        range: TagRange,
    ) -> Result<Arc<TagHeader>> {
        let cache = self.select_tag_cache(range);
        cache.get_or_load(CacheKey::Tail(shard, TailKey::TagHeader(range)), || {
            let (table, header) = self.build_tail_tags(shard, range)?;
            cache.insert(
                get_table_key(shard, TailTable::Tags(range), range.end),
                table,
            );
            Ok(header)
        })
    }

    fn get_tail_index(&self, shard: ShardId, end: u64) -> Result<Arc<PageIndex>> {
        let (cache, name) = self.locate_tail_page(shard, end);
        cache.get_or_load(CacheKey::Tail(shard, TailKey::PageIndex { end }), || {
            if let Some(index) = name.and_then(|name| self.files.read_section(name, INDEX_SECTION))
            {
                return Ok(index);
            }
            let (table, index) = self.build_tail_page(shard, end)?;
            cache.insert(get_table_key(shard, TailTable::Notes, end), table);
            Ok(index)
        })
    }

    /// Returns the cache of the page that ends at `end`, and its file if it is stored.
    fn locate_tail_page(&self, shard: ShardId, end: u64) -> (&TableCache, Option<FileName>) {
        let page_size = self.tail_geometry().page_size();
        let page_index = (end - 1) / page_size;
        let stored_pages = self.tails.read_pages();
        match end.is_multiple_of(page_size) && stored_pages.contains_key(&(shard, page_index)) {
            true => (&self.cache, Some(FileName::Tail { shard, page_index })),
            false => (&self.tails.temporary_cache, None),
        }
    }

    fn select_tag_cache(&self, range: TagRange) -> &TableCache {
        match range.end / self.tail_geometry().page_size() > range.first_page + PAGE_GROUP_SIZE {
            true => &self.cache,
            false => &self.tails.temporary_cache,
        }
    }

    fn build_tail_tags(&self, shard: ShardId, range: TagRange) -> Result<(Table, TagHeader)> {
        let page_size = self.tail_geometry().page_size();
        let mut builder = TagTableBuilder::new(None);
        for page_index in (range.first_page..range.end.div_ceil(page_size)).rev() {
            let end = range.end.min((page_index + 1) * page_size);
            builder.prepend_page(&*self.get_tail_index(shard, end)?);
        }
        Ok(builder.finish())
    }

    fn build_tail_page(&self, shard: ShardId, end: u64) -> Result<(Table, PageIndex)> {
        let geometry = self.tail_geometry();
        let start = (end - 1) / geometry.page_size() * geometry.page_size();
        let leaves = self.collect_tail_leaves(shard, start..end)?;
        let leaves = Vec::from_iter(leaves.iter().flat_map(|leaf| leaf.iter()));
        Ok(build_page(
            geometry,
            &self.genesis.timing,
            start,
            &leaves,
            allocate_rows,
        ))
    }

    /// Returns a list of one leaf for each of `positions`. The copies of an open page share them.
    fn collect_tail_leaves(
        &self,
        shard: ShardId,
        positions: Range<u64>,
    ) -> Result<Vec<Arc<Vec<PreparedLeaf>>>> {
        let cache = &self.tails.temporary_cache;
        let get_key = |position| CacheKey::Tail(shard, TailKey::Leaf { position });
        let cached_leaves = (positions.clone()).map_while(|position| cache.get(get_key(position)));
        let mut leaves = Vec::from_iter(cached_leaves);
        let missing_positions = positions.start + leaves.len() as u64..positions.end;
        if missing_positions.is_empty() {
            return Ok(leaves);
        }
        let batches = (self.source).read_local_batches(shard, missing_positions.clone())?;
        if !(batches.iter().map(|batch| batch.header.index)).eq(missing_positions.clone()) {
            return Err(TableError::Source(format!(
                "shard={shard} lacks a batch at positions={missing_positions:?}"
            )));
        }
        let (batches, lookup_keys) = (batches.into_iter())
            .map(|batch| {
                let decision = Decision {
                    batch: batch.header,
                    accept_mask: AcceptMask::ALL,
                };
                ((decision, batch.outputs), batch.lookup_keys)
            })
            .unzip();
        // No seal has decided these batches, so their rows have epoch 0.
        let epoch = SealedEpoch {
            batch_trees: Vec::new(),
            epoch: 0,
            time_ms: 0,
            leaf_count: positions.end,
            batches,
            lookup_keys: Some(lookup_keys),
        };
        for (position, leaf) in missing_positions.zip(epoch.prepare_leaves()) {
            leaves.push(cache.get_or_load(get_key(position), || Ok(vec![leaf]))?);
        }
        Ok(leaves)
    }
}
