//! The work that did not fit a retrieval's schedule, which a later retrieval resumes (rule LIGHT-4).

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{table::TableInfo, tag_table::Entry};

/// The digest of a table. The newest tables get another one whenever they grow.
type TableDigest = [u8; 32];

/// Where payments may still be missing, and the rows from there on that need no further query.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Backlog {
    /// Every payment before this position of the receipt tree has been retrieved.
    pub start: u64,
    buckets: BTreeMap<(TableDigest, u32), Vec<Entry>>,
    note_rows: BTreeSet<(TableDigest, u32)>,
}

impl Backlog {
    pub(crate) fn get_bucket(&self, table: &TableInfo, row_index: usize) -> Option<&Vec<Entry>> {
        self.buckets.get(&(table.root, row_index as u32))
    }

    pub(crate) fn insert_bucket(&mut self, table: &TableInfo, row_index: usize, row: Vec<Entry>) {
        self.buckets.insert((table.root, row_index as u32), row);
    }

    pub(crate) fn has_note_row(&self, table: &TableInfo, row_index: usize) -> bool {
        self.note_rows.contains(&(table.root, row_index as u32))
    }

    pub(crate) fn insert_note_row(&mut self, table: &TableInfo, row_index: usize) {
        self.note_rows.insert((table.root, row_index as u32));
    }

    /// Drops the rows of all other tables than `tables`, which bounds the size by one leaf range.
    pub(crate) fn retain_tables(&mut self, tables: impl Iterator<Item = TableInfo>) {
        let digests: BTreeSet<_> = tables.map(|table| table.root).collect();
        (self.buckets).retain(|(digest, _), _| digests.contains(digest));
        (self.note_rows).retain(|(digest, _)| digests.contains(digest));
    }
}
