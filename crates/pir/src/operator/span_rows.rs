//! Reads the rows of a span in chunks, without holding more tables than the cache does.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use super::{Result, cache::CacheKey, manifests::ResolvedManifest, rows::Table, tables::Tables};
use crate::{manifest::TableId, table::TableSequence};

/// The rows of one span.
pub(super) struct SpanRows {
    pub manifest: ResolvedManifest,
    pub table: TableId,
    pub tables: TableSequence,
    pub rows: Range<u64>,
}

impl SpanRows {
    fn get_cache_key(&self, table_index: usize) -> CacheKey {
        let get_end = || self.manifest.get_page_end(table_index);
        match (self.table, self.manifest.id.payer_shard) {
            (TableId::Tags(index), _) => {
                CacheKey::TagTable(self.manifest.tag_ranges[index as usize])
            }
            (TableId::Pages, None) => CacheKey::NoteTable { end: get_end() },
            (TableId::Pages, Some(shard)) => CacheKey::PayerTable {
                end: get_end(),
                shard,
            },
        }
    }

    fn load_table(&self, tables: &Tables, table_index: usize) -> Result<Arc<Table>> {
        match self.get_cache_key(table_index) {
            CacheKey::TagTable(range) => tables.get_tag_table(range),
            CacheKey::NoteTable { end } => tables.get_note_table(end),
            CacheKey::PayerTable { end, shard } => tables.get_payer_table(end, shard),
            _ => unreachable!("get_cache_key returns the key of a table"),
        }
    }

    /// Returns the end of the chunk that starts at the row `start`: after `step_row_count` rows, or after
    /// as many multiples of that as the cache holds.
    fn select_chunk_end(&self, tables: &Tables, start: u64, step_row_count: u64) -> u64 {
        let (first_table, last_table) = (
            self.tables.locate_row(start).0,
            self.tables.locate_row(self.rows.end - 1).0,
        );
        let missing_rows = (first_table..=last_table)
            .find(|&index| !tables.is_cached(self.get_cache_key(index)))
            .and_then(|index| self.tables.get_table_rows(index));
        missing_rows.map_or(self.rows.end, |rows| {
            let step_count = (rows.start.saturating_sub(start) / step_row_count).max(1);
            self.rows.end.min(start + step_count * step_row_count)
        })
    }

    /// Passes each chunk to `visit`, after the index of its first row in the span. Every chunk but the
    /// last has a multiple of `step_row_count` rows.
    pub fn visit_chunks(
        &self,
        tables: &Tables,
        step_row_count: usize,
        mut visit: impl FnMut(usize, &[&[u8]]),
    ) -> Result<()> {
        let mut loaded_tables = VecDeque::<(usize, Arc<Table>)>::new();
        let mut start = self.rows.start;
        while start < self.rows.end {
            let end = self.select_chunk_end(tables, start, step_row_count as u64);
            let (first_table, first_row) = self.tables.locate_row(start);
            loaded_tables.retain(|&(table_index, _)| table_index >= first_table);
            for table_index in first_table + loaded_tables.len()..=self.tables.locate_row(end - 1).0
            {
                loaded_tables.push_back((table_index, self.load_table(tables, table_index)?));
            }
            let rows = loaded_tables
                .iter()
                .flat_map(|(_, table)| table.iter_rows());
            let rows = Vec::from_iter(rows.skip(first_row as usize).take((end - start) as usize));
            visit((start - self.rows.start) as usize, &rows);
            start = end;
        }
        Ok(())
    }
}
