//! Builds the rows of a table from their payloads.

use std::slice::ChunksExact;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use super::kernel::LINE_SIZE;
use crate::table::{Node, PathHasher, TableInfo};

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Table {
    pub info: TableInfo,
    pub rows: Vec<u8>,
}

impl Table {
    /// Builds one row of at least `min_row_size` bytes from each payload.
    pub fn new(payloads: &[impl AsRef<[u8]>], min_row_size: usize, hasher: PathHasher) -> Self {
        let path_size = hasher.get_path_size(payloads.len() as u64);
        let payload_sizes = payloads
            .iter()
            .map(|payload| payload.as_ref().len() + path_size);
        let row_size = (payload_sizes.fold(min_row_size, usize::max)).next_multiple_of(LINE_SIZE);
        let mut rows = vec![0; payloads.len() * row_size];
        for (row, payload) in rows.chunks_mut(row_size).zip(payloads) {
            row[..payload.as_ref().len()].copy_from_slice(payload.as_ref());
        }
        Self::from_rows(rows, row_size, hasher)
    }

    /// Writes the path of each of `rows` to its end, which must be free.
    pub fn from_rows(mut rows: Vec<u8>, row_size: usize, hasher: PathHasher) -> Self {
        let (row_count, node_size) = (rows.len() / row_size, hasher.node_size());
        let path_size = hasher.get_path_size(row_count as u64);
        let mut offset = row_size - path_size;
        let payloads = rows.par_chunks(row_size).with_min_len(256).enumerate();
        let hashes = payloads.map(|(index, row)| hasher.hash_node(0, index, &row[..offset]));
        let mut nodes: Vec<_> = hashes.collect();
        for level in 0..path_size / node_size {
            nodes.resize(nodes.len().next_multiple_of(2), Node::default());
            for (row_index, row) in rows.chunks_mut(row_size).enumerate() {
                let sibling = &nodes[(row_index >> level) ^ 1];
                row[offset..][..node_size].copy_from_slice(&sibling[..node_size]);
            }
            let hash_pair = |(index, [left, right]): (usize, &[Node; 2])| {
                hasher.hash_node(
                    level + 1,
                    index,
                    &[&left[..node_size], &right[..node_size]].concat(),
                )
            };
            nodes = nodes
                .as_chunks()
                .0
                .iter()
                .enumerate()
                .map(hash_pair)
                .collect();
            offset += node_size;
        }
        let info = TableInfo {
            row_count: row_count as u32,
            row_size: row_size as u32,
            root: nodes.pop().unwrap_or_default(),
        };
        Self { info, rows }
    }

    pub fn iter_rows(&self) -> ChunksExact<'_, u8> {
        self.rows.chunks_exact(self.info.row_size as usize)
    }
}
