//! Tables of equal rows, each of which ends in its path to the table's BLAKE3 Merkle root.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    RetrievalError,
    kernel::{STRIPE_SIZE, WORD_ROW_COUNT},
};

/// The most rows that one query selects from.
pub(crate) const MAX_QUERY_ROW_COUNT: usize = 1 << 21;
const MAX_ROW_SIZE: usize = 1 << 19;
const NODE_SIZE: usize = 32;

type Node = [u8; NODE_SIZE];

/// What a wallet needs to query a table and to check a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TableInfo {
    row_count: u32,
    row_size: u32,
    pub root: Node,
}

#[derive(Clone)]
pub(crate) struct Table {
    pub info: TableInfo,
    pub rows: Arc<Vec<u8>>,
}

/// Returns the bytes that the path takes in each row of a table of `row_count` rows.
pub(crate) fn get_path_size(row_count: usize) -> usize {
    row_count.next_power_of_two().ilog2() as usize * NODE_SIZE
}

fn hash_payload(payload: &[u8]) -> Node {
    blake3::hash(payload).into()
}

/// The depth follows from `row_count`, so a node cannot be passed off as a payload.
fn hash_children(children: [Node; 2]) -> Node {
    blake3::hash(children.as_flattened()).into()
}

impl Table {
    /// Builds rows of at least `min_row_size` bytes from `payloads`, of which there is one or more.
    pub fn new(payloads: &[Vec<u8>], min_row_size: usize) -> Self {
        let path_size = get_path_size(payloads.len());
        let payload_sizes = payloads.iter().map(|payload| payload.len() + path_size);
        let row_size = (payload_sizes.fold(min_row_size, usize::max)).next_multiple_of(STRIPE_SIZE);
        let mut rows = vec![0; payloads.len() * row_size];
        let mut offset = row_size - path_size;
        let mut nodes = Vec::with_capacity(payloads.len());
        for (row, payload) in rows.chunks_mut(row_size).zip(payloads) {
            row[..payload.len()].copy_from_slice(payload);
            nodes.push(hash_payload(&row[..offset]));
        }
        for level in 0..path_size / NODE_SIZE {
            nodes.resize(nodes.len().next_multiple_of(2), Node::default());
            for (row_index, row) in rows.chunks_mut(row_size).enumerate() {
                row[offset..][..NODE_SIZE].copy_from_slice(&nodes[(row_index >> level) ^ 1]);
            }
            let pairs = nodes.as_chunks().0.iter().copied();
            nodes = pairs.map(hash_children).collect();
            offset += NODE_SIZE;
        }
        Self {
            info: TableInfo {
                row_count: payloads.len() as u32,
                row_size: row_size as u32,
                root: nodes[0],
            },
            rows: Arc::new(rows),
        }
    }

    /// Tells whether every row hashes to `info.root`.
    pub fn matches_root(&self) -> bool {
        let mut rows = self.rows.chunks_exact(self.info.row_size()).enumerate();
        rows.all(|(row_index, row)| self.info.open_row(row_index, row).is_ok())
    }
}

impl TableInfo {
    pub fn row_count(&self) -> usize {
        self.row_count as usize
    }

    pub fn row_size(&self) -> usize {
        self.row_size as usize
    }

    /// Returns the number of words of a selection that cover the table.
    pub fn word_count(&self) -> usize {
        self.row_count().div_ceil(WORD_ROW_COUNT)
    }

    /// Tells whether the dimensions from an untrusted source are within the limits.
    pub fn is_valid(&self) -> bool {
        (1..=MAX_QUERY_ROW_COUNT).contains(&self.row_count())
            && (get_path_size(self.row_count()) + 1..=MAX_ROW_SIZE).contains(&self.row_size())
    }

    /// Rule LIGHT-2: returns the zero-padded payload if `row` is the table's row at `row_index`.
    pub fn open_row<'a>(
        &self,
        row_index: usize,
        row: &'a [u8],
    ) -> Result<&'a [u8], RetrievalError> {
        let (payload, path) = row.split_at(row.len() - get_path_size(self.row_count()));
        let mut node = hash_payload(payload);
        for (level, &sibling) in path.as_chunks().0.iter().enumerate() {
            let mut children = [sibling; 2];
            children[(row_index >> level) % 2] = node;
            node = hash_children(children);
        }
        (node == self.root)
            .then_some(payload)
            .ok_or(RetrievalError::CorruptRow)
    }
}
