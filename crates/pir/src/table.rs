//! Tables of equal rows, each of which ends in its path to the table's BLAKE3 Merkle root.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::encryption::PAYER_CIPHERTEXT_SIZE;

use crate::geometry::Geometry;

/// Balances the upload, one bit for each row, against the download at 5.5 million outputs a day.
pub(crate) const NOTE_ROW_SIZE: usize = 8192;
/// Holds [`PAYER_ROW_RECORD_COUNT`] ciphertexts and the path of the largest possible table.
pub(crate) const PAYER_ROW_SIZE: usize = 2304;
pub(crate) const PAYER_ROW_RECORD_COUNT: usize = 8;
pub(crate) const NODE_SIZE: usize = 32;
const MAX_ROW_SIZE: usize = 1 << 16;

/// The record of an output that only its payer can decrypt.
pub type PayerCiphertext = [u8; PAYER_CIPHERTEXT_SIZE];
pub(crate) type Node = [u8; NODE_SIZE];

/// What a wallet needs to query a table and to check a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TableInfo {
    pub row_count: u32,
    pub row_size: u32,
    pub root: Node,
}

/// Tables with one row size that queries address as one sequence of rows.
#[derive(Clone)]
pub(crate) struct TableSequence {
    pub tables: Vec<TableInfo>,
    /// The index of each table's first row, and then the row count.
    first_rows: Vec<u64>,
    span_row_count: u64,
}

/// Returns the bytes that the path takes in each row of a table of `row_count` rows.
pub(crate) fn get_path_size(row_count: u64) -> usize {
    row_count.next_power_of_two().ilog2() as usize * NODE_SIZE
}

pub(crate) fn hash_payload(payload: &[u8]) -> Node {
    blake3::hash(payload).into()
}

/// The depth follows from `row_count`, so a node cannot be passed off as a payload.
pub(crate) fn hash_children(children: [Node; 2]) -> Node {
    blake3::hash(children.as_flattened()).into()
}

pub(crate) fn xor_into(target: &mut [u8], source: &[u8]) {
    for (target, source) in target.iter_mut().zip(source) {
        *target ^= source;
    }
}

impl TableInfo {
    /// Tells whether the dimensions from an untrusted source are within the limits.
    pub fn is_valid(&self) -> bool {
        let min_row_size = get_path_size(self.row_count.into()) + 1;
        (min_row_size..=MAX_ROW_SIZE).contains(&(self.row_size as usize))
    }

    /// Rule LIGHT-2: returns the zero-padded payload if `row` is the table's row at `row_index`.
    fn open_row<'a>(&self, row_index: u64, row: &'a [u8]) -> Option<&'a [u8]> {
        let (payload, path) = row.split_at(row.len() - get_path_size(self.row_count.into()));
        let mut node = hash_payload(payload);
        for (level, &sibling) in path.as_chunks().0.iter().enumerate() {
            let mut children = [sibling; 2];
            children[(row_index >> level) as usize % 2] = node;
            node = hash_children(children);
        }
        (node == self.root).then_some(payload)
    }
}

impl TableSequence {
    pub fn new(geometry: Geometry, tables: Vec<TableInfo>) -> Self {
        let mut first_rows = vec![0];
        for (index, table) in tables.iter().enumerate() {
            first_rows.push(first_rows[index] + u64::from(table.row_count));
        }
        Self {
            tables,
            first_rows,
            span_row_count: geometry.span_row_count.into(),
        }
    }

    pub fn row_count(&self) -> u64 {
        self.first_rows[self.tables.len()]
    }

    pub fn row_size(&self) -> usize {
        (self.tables.first()).map_or(0, |table| table.row_size as usize)
    }

    /// Returns the rows of the table at `table_index`.
    pub fn get_table_rows(&self, table_index: usize) -> Option<Range<u64>> {
        Some(*self.first_rows.get(table_index)?..*self.first_rows.get(table_index + 1)?)
    }

    /// Returns the rows that a query with `span_index` selects from, or `None` if there are none.
    pub fn get_span_rows(&self, span_index: u32) -> Option<Range<u64>> {
        let start = u64::from(span_index) * self.span_row_count;
        let end = self.row_count().min(start + self.span_row_count);
        (start < end).then_some(start..end)
    }

    /// Returns the index of the table that holds `row_index`, and the row's index in that table.
    pub fn locate_row(&self, row_index: u64) -> (usize, u64) {
        let table_index = self.first_rows.partition_point(|&row| row <= row_index) - 1;
        (table_index, row_index - self.first_rows[table_index])
    }

    /// Rule LIGHT-2: returns the zero-padded payload if `row` is the row at `row_index`.
    pub fn open_row<'a>(&self, row_index: u64, row: &'a [u8]) -> Option<&'a [u8]> {
        let (table_index, row_index) = self.locate_row(row_index);
        self.tables[table_index].open_row(row_index, row)
    }
}
