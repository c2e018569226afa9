//! Finds each table in the cache, or else in its file, or else builds it from the archive.

use std::sync::Arc;

use shardnote_protocol::chain::ShardId;

use super::Tables;
use crate::{
    operator::{
        Result, TableError,
        cache::CacheKey,
        catalog::{PageSummary, TagRange},
        files::{FileName, encode_section},
        note_table::{PageIndex, build_page},
        rows::{Table, allocate_rows},
        source::PreparedLeaf,
        tag_table::{TagHeader, TagTableBuilder},
    },
    table::{PAYER_ROW_RECORD_COUNT, PAYER_ROW_SIZE, PathHasher},
};

/// The sections of a notes file and of a tags file, which has only the first two.
const HEADER_SECTION: usize = 0;
const ROWS_SECTION: usize = 1;
const INDEX_SECTION: usize = 2;
/// One read of payer ciphertexts has about this many.
const MAX_READ_OUTPUT_COUNT: usize = 1 << 13;

/// In these methods, `end` is the leaf count at which a complete page or a window ends.
impl Tables {
    /// Verifies the files of the complete page at `page_index`, and of the tag tables that it
    /// closed. Writes those that are missing or damaged.
    pub fn scrub_page(&self, page_index: u64) -> Result<()> {
        if !(self.files).verify_file(FileName::Notes { page_index }, INDEX_SECTION + 1) {
            self.write_page(page_index)?;
        }
        let closed_tables = self
            .read_state()
            .catalog
            .list_closed_tables(page_index..page_index + 1)
            .to_vec();
        for range in closed_tables {
            let is_stored = || {
                self.get_tags_file(range)
                    .is_some_and(|name| self.files.verify_file(name, ROWS_SECTION + 1))
            };
            // This builds and stores a new table, and lets requests wait instead of building it too.
            self.get_tag_header(range)?;
            if !is_stored() {
                self.build_tag_table(range)?;
            }
        }
        let name = FileName::PayerRecords { page_index };
        if !self
            .files
            .verify_file(name, self.count_payer_sections(name))
        {
            let end = (page_index + 1) * self.geometry.page_size();
            let index = self.read_page_index(end)?;
            let tables = self
                .genesis
                .list_shards()
                .map(|shard| self.build_payer_table(&index, shard));
            let tables: Vec<_> = tables.collect::<Result<_>>()?;
            self.files
                .write_file(name, || tables.iter().map(encode_section).collect());
        }
        Ok(())
    }

    /// Returns the number of shards that a file of payer records has. A shard that was added after the file
    /// was written has no record in its page.
    fn count_payer_sections(&self, name: FileName) -> usize {
        self.files
            .count_sections(name)
            .max(self.genesis.shards.len())
    }

    pub(super) fn read_stored_summary(&self, page_index: u64) -> Option<PageSummary> {
        self.files
            .read_section(FileName::Notes { page_index }, HEADER_SECTION)
    }

    /// Builds a complete page for the cache, where the next syncs need it. Without room there, it
    /// writes the page.
    pub(super) fn complete_page(&self, page_index: u64) -> Result<PageSummary> {
        let end = (page_index + 1) * self.geometry.page_size();
        let (table, index) = self.build_page(end)?;
        let summary = index.summary.clone();
        if !self.cache.has_room_for(table.rows.len()) && self.write_tables(end, &table, &index) {
            return Ok(summary);
        }
        self.cache.insert(CacheKey::NoteTable { end }, table);
        self.cache.insert(CacheKey::PageIndex { end }, index);
        Ok(summary)
    }

    /// Writes a complete page from the cache, or else builds it again.
    pub(super) fn write_page(&self, page_index: u64) -> Result<()> {
        let end = (page_index + 1) * self.geometry.page_size();
        let [table_key, index_key] = self.use_page_keys(end);
        match self.cache.get(table_key).zip(self.cache.get(index_key)) {
            Some((table, index)) => self.write_tables(end, &table, &index),
            None => (self.build_page(end))
                .map(|(table, index)| self.write_tables(end, &table, &index))?,
        };
        Ok(())
    }

    /// Returns whether the page is complete and was written.
    fn write_tables(&self, end: u64, table: &Table, index: &PageIndex) -> bool {
        let encode_sections = || {
            vec![
                encode_section(&index.summary),
                encode_section(table),
                encode_section(index),
            ]
        };
        (self.get_notes_file(end)).is_some_and(|name| self.files.write_file(name, encode_sections))
    }

    /// Applies the cache's limit to the tables that readers have released.
    pub(in crate::operator) fn evict_excess(&self) {
        self.cache.evict_excess();
        self.tails.evict_excess();
    }

    pub(in crate::operator) fn is_cached(&self, key: CacheKey) -> bool {
        self.cache.contains(key)
    }

    pub(in crate::operator) fn get_note_table(&self, end: u64) -> Result<Arc<Table>> {
        let [table_key, index_key] = self.use_page_keys(end);
        self.cache.get_or_load(table_key, || {
            self.read_or_build(self.get_notes_file(end), ROWS_SECTION, || {
                let (table, index) = self.build_page(end)?;
                self.write_tables(end, &table, &index);
                self.cache.insert(index_key, index);
                Ok(table)
            })
        })
    }

    pub(in crate::operator) fn get_page_index(&self, end: u64) -> Result<Arc<PageIndex>> {
        let [table_key, index_key] = self.use_page_keys(end);
        self.cache.get_or_load(index_key, || {
            self.read_or_build(self.get_notes_file(end), INDEX_SECTION, || {
                let (table, index) = self.build_page(end)?;
                self.write_tables(end, &table, &index);
                self.cache.insert(table_key, table);
                Ok(index)
            })
        })
    }

    /// Like [`Self::get_page_index`], but does not cache a stored index.
    fn read_page_index(&self, end: u64) -> Result<Arc<PageIndex>> {
        if let Some(index) = self.cache.get(CacheKey::PageIndex { end }) {
            return Ok(index);
        }
        let stored_index = (self.get_notes_file(end))
            .and_then(|name| self.files.read_section(name, INDEX_SECTION));
        stored_index.map_or_else(|| self.get_page_index(end), |index| Ok(Arc::new(index)))
    }

    pub(in crate::operator) fn get_payer_table(
        &self,
        end: u64,
        shard: ShardId,
    ) -> Result<Arc<Table>> {
        let (key, page_index) = (
            CacheKey::PayerTable { end, shard },
            self.get_complete_page(end),
        );
        if page_index.is_none() {
            self.cache.mark_temporary(&[key]);
        }
        let name = page_index.map(|page_index| FileName::PayerRecords { page_index });
        self.cache.get_or_load(key, || {
            let name = name.filter(|name| usize::from(shard.0) < self.count_payer_sections(*name));
            self.read_or_build(name, shard.0.into(), || {
                self.build_payer_table(&*self.read_page_index(end)?, shard)
            })
        })
    }

    pub(in crate::operator) fn get_tag_table(&self, range: TagRange) -> Result<Arc<Table>> {
        let [table_key, header_key] = self.use_tag_keys(range);
        self.cache.get_or_load(table_key, || {
            self.read_or_build(self.get_tags_file(range), ROWS_SECTION, || {
                let (table, header) = self.build_tag_table(range)?;
                self.cache.insert(header_key, header);
                Ok(table)
            })
        })
    }

    pub(in crate::operator) fn get_tag_header(&self, range: TagRange) -> Result<Arc<TagHeader>> {
        let [table_key, header_key] = self.use_tag_keys(range);
        self.cache.get_or_load(header_key, || {
            self.read_or_build(self.get_tags_file(range), HEADER_SECTION, || {
                let (table, header) = self.build_tag_table(range)?;
                self.cache.insert(table_key, table);
                Ok(header)
            })
        })
    }

    fn read_or_build<T: borsh::BorshDeserialize>(
        &self,
        name: Option<FileName>,
        section_index: usize,
        build: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        (name.and_then(|name| self.files.read_section(name, section_index))).map_or_else(build, Ok)
    }

    fn get_complete_page(&self, end: u64) -> Option<u64> {
        let page_size = self.geometry.page_size();
        end.is_multiple_of(page_size).then(|| end / page_size - 1)
    }

    fn get_notes_file(&self, end: u64) -> Option<FileName> {
        Some(FileName::Notes {
            page_index: self.get_complete_page(end)?,
        })
    }

    fn get_tags_file(&self, range: TagRange) -> Option<FileName> {
        range.is_closed.then_some(FileName::Tags {
            page_index: self.get_complete_page(range.end)?,
            day: range.day?,
        })
    }

    fn use_page_keys(&self, end: u64) -> [CacheKey; 2] {
        let keys = [CacheKey::NoteTable { end }, CacheKey::PageIndex { end }];
        if self.get_complete_page(end).is_none() {
            self.cache.mark_temporary(&keys);
        }
        keys
    }

    fn use_tag_keys(&self, range: TagRange) -> [CacheKey; 2] {
        let keys = [CacheKey::TagTable(range), CacheKey::TagHeader(range)];
        if !range.is_closed {
            self.cache.mark_temporary(&keys);
        }
        keys
    }

    fn build_page(&self, end: u64) -> Result<(Table, PageIndex)> {
        let page_size = self.geometry.page_size();
        let start = (end - 1) / page_size * page_size;
        let epochs = self.collect_leaves(start, end)?;
        let leaves = epochs
            .iter()
            .flat_map(|(first_position, leaves)| (*first_position..end).zip(leaves.iter()));
        let leaves: Vec<_> = leaves
            .filter_map(|(position, leaf)| (position >= start).then_some(leaf))
            .collect();
        Ok(build_page(
            self.geometry,
            &self.genesis.timing,
            start,
            &leaves,
            |byte_count| match self.get_complete_page(end) {
                Some(_) => allocate_rows(byte_count),
                None => self.cache.allocate_temporary_rows(byte_count),
            },
        ))
    }

    /// Returns the first position and the leaves of each epoch with a leaf in `start..end`, which
    /// starts a page.
    fn collect_leaves(&self, start: u64, end: u64) -> Result<Vec<(u64, Arc<Vec<PreparedLeaf>>)>> {
        let page_index = start / self.geometry.page_size();
        let mut next_epoch = self
            .read_state()
            .catalog
            .get_summary(page_index)
            .map(|page| page.first_epoch);
        let (mut epochs, mut position) = (Vec::new(), start);
        let create_error =
            |position| TableError::Source(format!("no epoch has the leaf at position={position}"));
        while position < end {
            let seal = self.read_state().seals.find_seal_of_leaf(position);
            if let Some(seal) = seal
                && let Some(leaves) = self.cache.get(CacheKey::Leaves { epoch: seal.epoch })
            {
                epochs.push((seal.first_position, leaves));
                (position, next_epoch) = (seal.leaf_count, Some(seal.epoch + 1));
                continue;
            }
            let first_epoch = seal.map(|seal| seal.epoch).max(next_epoch);
            let segment = self
                .source
                .read_epochs(first_epoch.ok_or_else(|| create_error(position))?)?;
            next_epoch = Some(segment.last().ok_or_else(|| create_error(position))?.epoch + 1);
            for epoch in segment {
                if position < end.min(epoch.leaf_count) {
                    if epoch.first_position() > position {
                        return Err(create_error(position));
                    }
                    position = epoch.leaf_count;
                    epochs.push((epoch.first_position(), Arc::new(epoch.prepare_leaves())));
                }
            }
        }
        Ok(epochs)
    }

    /// Builds a tag table, and writes it if it is closed.
    fn build_tag_table(&self, range: TagRange) -> Result<(Table, TagHeader)> {
        let page_size = self.geometry.page_size();
        let mut builder = TagTableBuilder::new(range.day);
        for page_index in (range.first_page..range.end.div_ceil(page_size)).rev() {
            builder
                .prepend_page(&*self.read_page_index(range.end.min((page_index + 1) * page_size))?);
        }
        let (table, header) = builder.finish();
        if let Some(name) = self.get_tags_file(range) {
            self.files.write_file(name, || {
                vec![encode_section(&header), encode_section(&table)]
            });
        }
        Ok((table, header))
    }

    /// Only shard blocks hold payer ciphertexts, so this needs the archive to have reached them.
    pub(in crate::operator) fn build_payer_table(
        &self,
        index: &PageIndex,
        shard: ShardId,
    ) -> Result<Table> {
        let mut records = Vec::new();
        let batches = Vec::from_iter(index.batches.iter().filter(|batch| batch.shard == shard));
        let max_output_count = (batches.iter().map(|batch| batch.output_count)).fold(1, u16::max);
        for batches in batches.chunks(MAX_READ_OUTPUT_COUNT.div_ceil(max_output_count.into())) {
            let heights = Vec::from_iter(batches.iter().map(|batch| batch.height));
            let blocks = self.source.read_payer_ciphertexts(shard, &heights)?;
            for (batch, mut ciphertexts) in batches.iter().zip(blocks) {
                // A captured shard can certify a block that differs from its batch.
                ciphertexts.resize(batch.output_count.into(), [0; _]);
                records.extend(ciphertexts);
            }
        }
        let payloads: Vec<_> = records
            .chunks(PAYER_ROW_RECORD_COUNT)
            .map(<[_]>::as_flattened)
            .collect();
        Ok(Table::new(&payloads, PAYER_ROW_SIZE, PathHasher::Full))
    }
}
