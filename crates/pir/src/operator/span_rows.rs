//! Resolves a span to its tables.

use std::{ops::Range, sync::Arc};

use shardnote_protocol::{chain::ShardId, digest::Digest};

use super::{
    Result, TableError, cache::CacheKey, catalog::TagRange, rows::Table, tables::Tables,
    tail::TailTable,
};
use crate::{manifest::TableId, messages::Span, shape::Layout, table::TableSequence};

/// A sequence of tables, in which a leaf count names each table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TableKind {
    Notes,
    PayerRecords(ShardId),
    Tags(TagRange),
    Tail(ShardId, TailTable),
}

/// The rows of one span.
pub(super) struct SpanRows {
    pub manifest_digest: Digest,
    pub kind: TableKind,
    pub tables: TableSequence,
    /// The leaf count at which each of `tables` ends.
    pub table_ends: Vec<u64>,
    pub rows: Range<u64>,
}

impl TableKind {
    pub fn is_cached(self, tables: &Tables, end: u64) -> bool {
        tables.is_cached(match self {
            Self::Notes => CacheKey::NoteTable { end },
            Self::PayerRecords(shard) => CacheKey::PayerTable { end, shard },
            Self::Tags(range) => CacheKey::TagTable(range),
            Self::Tail(shard, table) => return tables.is_tail_table_cached(shard, table, end),
        })
    }

    pub fn load_table(self, tables: &Tables, end: u64) -> Result<Arc<Table>> {
        match self {
            Self::Notes => tables.get_note_table(end),
            Self::PayerRecords(shard) => tables.get_payer_table(end, shard),
            Self::Tags(range) => tables.get_tag_table(range),
            Self::Tail(shard, table) => tables.get_tail_table(shard, table, end),
        }
    }

    /// Returns the same kind of table of the tail of `shard`.
    fn to_tail(self, shard: ShardId) -> Self {
        let table = match self {
            Self::Notes => TailTable::Notes,
            Self::PayerRecords(_) => TailTable::PayerRecords,
            Self::Tags(range) => TailTable::Tags(range),
            Self::Tail(_, table) => table,
        };
        Self::Tail(shard, table)
    }
}

impl SpanRows {
    pub fn row_count(&self) -> usize {
        (self.rows.end - self.rows.start) as usize
    }

    pub fn get_layout(&self, stripe_count: usize) -> Layout<'_> {
        Layout {
            tables: &self.tables,
            rows: self.rows.clone(),
            stripe_count,
        }
    }

    /// Returns each table that holds one of `rows`, by its end, with the indexes of these rows in it.
    pub fn list_table_rows(&self, rows: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
        let indexes = self.tables.locate_row(rows.start).0..=self.tables.locate_row(rows.end - 1).0;
        indexes.filter_map(move |index| {
            let Range { start, end } = self.tables.get_table_rows(index)?;
            let range =
                (rows.start.max(start) - start) as usize..(rows.end.min(end) - start) as usize;
            (!range.is_empty()).then(|| (self.table_ends[index], range))
        })
    }
}

impl Tables {
    pub(super) fn resolve_span(&self, span: Span) -> Result<SpanRows> {
        let Span {
            manifest: id,
            table,
            span_index,
        } = span;
        let create_error = || {
            TableError::InvalidRequest(format!(
                "the manifest has no rows at table={table:?} and span_index={span_index}"
            ))
        };
        let manifest = self.resolve_manifest(id)?;
        let contents = &manifest.contents;
        let (kind, tables, table_ends) = match table {
            TableId::Pages => (
                (id.payer_shard).map_or(TableKind::Notes, TableKind::PayerRecords),
                contents.list_page_tables(),
                Vec::from_iter((0..contents.pages.len()).map(|index| manifest.get_page_end(index))),
            ),
            TableId::Tags(index) => {
                let mut tables = contents.tag_tables.iter().zip(&manifest.tag_ranges);
                let (table, &range) = tables.nth(index as usize).ok_or_else(create_error)?;
                (
                    TableKind::Tags(range),
                    table.to_sequence(self.geometry),
                    vec![range.end],
                )
            }
        };
        Ok(SpanRows {
            manifest_digest: contents.compute_digest(),
            kind: (id.scope.tail()).map_or(kind, |tail| kind.to_tail(tail.shard)),
            rows: tables.get_span_rows(span_index).ok_or_else(create_error)?,
            tables,
            table_ends,
        })
    }
}
