//! Builds the rows of a table from their payloads.

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use super::kernel::LINE_SIZE;
use crate::table::{Node, PathHasher, TableInfo};

/// Fewer rows or nodes are not worth the handover to another thread.
const MIN_TASK_ROW_COUNT: usize = 128;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Table {
    pub info: TableInfo,
    pub rows: Vec<u8>,
}

/// Returns `byte_count` zeros. Huge pages save most page faults of a build, and TLB misses of a pass.
#[allow(unsafe_code)]
pub(super) fn allocate_rows(byte_count: usize) -> Vec<u8> {
    let rows = vec![0u8; byte_count];
    #[cfg(target_os = "linux")]
    {
        const HUGE_PAGE_SIZE: usize = 2 << 20;
        let offset = rows.as_ptr().align_offset(HUGE_PAGE_SIZE);
        let (pages, _) = (rows.get(offset..).unwrap_or_default()).as_chunks::<HUGE_PAGE_SIZE>();
        if !pages.is_empty() && !super::is_disabled("huge") {
            let address = pages.as_ptr().cast_mut().cast();
            // SAFETY: the range is within `rows`, and this advice changes no byte, also if it fails.
            unsafe { libc::madvise(address, size_of_val(pages), libc::MADV_HUGEPAGE) };
        }
    }
    rows
}

/// Returns the size of each of `row_count` rows whose largest payload has `payload_size` bytes.
pub(super) fn get_row_size(row_count: usize, payload_size: usize, hasher: PathHasher) -> usize {
    (payload_size + hasher.get_path_size(row_count as u64)).next_multiple_of(LINE_SIZE)
}

impl Table {
    /// Builds one row of at least `min_row_size` bytes from each payload.
    pub fn new(
        payloads: &[impl AsRef<[u8]> + Sync],
        min_row_size: usize,
        hasher: PathHasher,
    ) -> Self {
        let row_sizes = (payloads.iter())
            .map(|payload| get_row_size(payloads.len(), payload.as_ref().len(), hasher));
        let row_size = row_sizes.fold(min_row_size.next_multiple_of(LINE_SIZE), usize::max);
        let rows = allocate_rows(payloads.len() * row_size);
        Self::from_rows(rows, row_size, hasher, |index, row| {
            let payload = payloads[index].as_ref();
            row[..payload.len()].copy_from_slice(payload);
        })
    }

    /// Lets `complete_payload` write to each of `rows` by its index, and then writes the row's path to its end.
    pub fn from_rows(
        mut rows: Vec<u8>,
        row_size: usize,
        hasher: PathHasher,
        complete_payload: impl Fn(usize, &mut [u8]) + Sync,
    ) -> Self {
        let (row_count, node_size) = (rows.len() / row_size, hasher.node_size());
        let path_size = hasher.get_path_size(row_count as u64);
        let payload_size = row_size - path_size;
        let payloads = (rows.par_chunks_mut(row_size).enumerate()).with_min_len(MIN_TASK_ROW_COUNT);
        let hashes = payloads.map(|(index, row)| {
            complete_payload(index, &mut row[..payload_size]);
            hasher.hash_node(0, index, &row[..payload_size])
        });
        let (mut nodes, mut levels) = (hashes.collect::<Vec<_>>(), Vec::new());
        for level in 1..=path_size / node_size {
            nodes.resize(nodes.len().next_multiple_of(2), Node::default());
            let pairs = nodes.as_chunks().0.par_iter().enumerate();
            let hash_pair = |(index, [left, right]): (usize, &[Node; 2])| {
                let mut input = [0; 2 * size_of::<Node>()];
                input[..node_size].copy_from_slice(&left[..node_size]);
                input[node_size..][..node_size].copy_from_slice(&right[..node_size]);
                hasher.hash_node(level, index, &input[..2 * node_size])
            };
            let parents = pairs.with_min_len(8 * MIN_TASK_ROW_COUNT).map(hash_pair);
            let parents = parents.collect();
            levels.push(std::mem::replace(&mut nodes, parents));
        }
        let paths =
            (rows.par_chunks_mut(row_size).enumerate()).with_min_len(8 * MIN_TASK_ROW_COUNT);
        paths.for_each(|(index, row)| {
            for (level, sibling) in row[payload_size..].chunks_mut(node_size).enumerate() {
                sibling.copy_from_slice(&levels[level][(index >> level) ^ 1][..node_size]);
            }
        });
        let info = TableInfo {
            row_count: row_count as u32,
            row_size: row_size as u32,
            root: nodes.pop().unwrap_or_default(),
        };
        Self { info, rows }
    }
}
