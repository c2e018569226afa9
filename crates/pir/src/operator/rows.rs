//! Builds the rows of a table from their payloads.

use std::slice::ChunksExact;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::table::{NODE_SIZE, Node, TableInfo, get_path_size, hash_children, hash_payload};

/// Every row size is a multiple of this, and so of the kernel's line size.
const ROW_SIZE_STEP: usize = 256;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Table {
    pub info: TableInfo,
    pub rows: Vec<u8>,
}

impl Table {
    /// Builds one row of at least `min_row_size` bytes from each payload.
    pub fn new(payloads: &[impl AsRef<[u8]>], min_row_size: usize) -> Self {
        let path_size = get_path_size(payloads.len() as u64);
        let payload_sizes = payloads
            .iter()
            .map(|payload| payload.as_ref().len() + path_size);
        let row_size =
            (payload_sizes.fold(min_row_size, usize::max)).next_multiple_of(ROW_SIZE_STEP);
        let mut rows = vec![0; payloads.len() * row_size];
        let mut offset = row_size - path_size;
        let mut nodes = Vec::with_capacity(payloads.len());
        for (row, payload) in rows.chunks_mut(row_size).zip(payloads) {
            row[..payload.as_ref().len()].copy_from_slice(payload.as_ref());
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
        let info = TableInfo {
            row_count: payloads.len() as u32,
            row_size: row_size as u32,
            root: nodes.pop().unwrap_or_default(),
        };
        Self { info, rows }
    }

    pub fn iter_rows(&self) -> ChunksExact<'_, u8> {
        self.rows.chunks_exact(self.info.row_size as usize)
    }
}
