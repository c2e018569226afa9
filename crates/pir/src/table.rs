//! Tables of equal rows, each of which ends in its path to the table's BLAKE3 Merkle root.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::encryption::PAYER_CIPHERTEXT_SIZE;

use crate::{
    geometry::Geometry,
    records::format::{self, Salt},
};

/// Balances the upload, one bit for each row, against the download at 5.5 million outputs a day.
pub(crate) const NOTE_ROW_SIZE: usize = 8192;
/// Holds [`PAYER_ROW_RECORD_COUNT`] ciphertexts and the path of the largest possible table.
pub(crate) const PAYER_ROW_SIZE: usize = 2304;
pub(crate) const PAYER_ROW_RECORD_COUNT: usize = 8;
const NODE_SIZE: usize = 32;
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
    /// The number of rows before the first table, which aligns the runs of different manifests.
    pub first_row: u64,
    hasher: PathHasher,
    /// The index of each table's first row, and then the row count.
    first_rows: Vec<u64>,
    span_row_count: u64,
}

/// The hash function of a table's Merkle tree.
#[derive(Clone, Copy)]
pub(crate) enum PathHasher {
    Full,
    /// Nodes of 10 bytes, as in a record table. Full nodes would be 40% of a tag table's row.
    Salted(Salt),
}

impl PathHasher {
    pub fn from_salt(salt: &[u8; 32]) -> Self {
        Self::Salted(Salt(salt.as_chunks().0[0]))
    }

    /// Returns the bytes of a node that a path holds. The others are zero.
    pub fn node_size(self) -> usize {
        match self {
            Self::Full => NODE_SIZE,
            Self::Salted(_) => size_of::<format::Node>(),
        }
    }

    /// Returns the bytes that the path takes in each row of a table of `row_count` rows.
    pub fn get_path_size(self, row_count: u64) -> usize {
        row_count.next_power_of_two().ilog2() as usize * self.node_size()
    }

    /// `input` is a payload at `level` 0, and two children above. The depth follows from the row
    /// count, so a node cannot be passed off as a payload.
    pub fn hash_node(self, level: usize, index: usize, input: &[u8]) -> Node {
        let Self::Salted(salt) = self else {
            return blake3::hash(input).into();
        };
        let mut node = Node::default();
        node[..self.node_size()].copy_from_slice(&salt.hash_node(level, index, input));
        node
    }
}

pub(crate) fn xor_into(target: &mut [u8], source: &[u8]) {
    for (target, source) in target.iter_mut().zip(source) {
        *target ^= source;
    }
}

impl TableInfo {
    /// Tells whether the dimensions from an untrusted source are within the limits.
    pub fn is_valid(&self, hasher: PathHasher) -> bool {
        let min_row_size = hasher.get_path_size(self.row_count.into()) + 1;
        (min_row_size..=MAX_ROW_SIZE).contains(&(self.row_size as usize))
    }

    /// Rule LIGHT-2: returns the zero-padded payload if `row` is the table's row at `index`.
    fn open_row<'a>(&self, hasher: PathHasher, index: usize, row: &'a [u8]) -> Option<&'a [u8]> {
        let (payload, path) = row.split_at(row.len() - hasher.get_path_size(self.row_count.into()));
        let mut node = hasher.hash_node(0, index, payload);
        for (level, sibling) in path.chunks(hasher.node_size()).enumerate() {
            let mut children = [sibling; 2];
            children[(index >> level) % 2] = &node[..hasher.node_size()];
            node = hasher.hash_node(level + 1, index >> (level + 1), &children.concat());
        }
        (node == self.root).then_some(payload)
    }
}

impl TableSequence {
    pub fn new(
        geometry: Geometry,
        tables: Vec<TableInfo>,
        first_row: u64,
        hasher: PathHasher,
    ) -> Self {
        let mut first_rows = vec![0];
        for (index, table) in tables.iter().enumerate() {
            first_rows.push(first_rows[index] + u64::from(table.row_count));
        }
        Self {
            tables,
            first_row,
            hasher,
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
        self.tables[table_index].open_row(self.hasher, row_index as usize, row)
    }
}
