//! Packs the outputs of one page into note rows.

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{chain::ShardId, genesis::Timing, tag::LookupKey};

use super::{
    catalog::PageSummary,
    rows::Table,
    source::{PreparedBatch, PreparedLeaf},
};
use crate::{
    geometry::Geometry,
    manifest::PageInfo,
    note_row::{NoteRow, RowSlice},
    range_tree::RangeTree,
    table::{NOTE_ROW_SIZE, PathHasher},
    tag_row::list_tag_days,
};

/// An empty row has room for at least this many outputs of one batch.
const MIN_ROW_OUTPUT_COUNT: usize = 16;
/// A batch of at most this many outputs moves to the next row whole, which saves its siblings.
const MAX_UNSPLIT_OUTPUT_COUNT: usize = 4;

/// What tag tables and payer tables need to know of a page.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PageIndex {
    pub summary: PageSummary,
    pub batches: Vec<IndexedBatch>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct IndexedBatch {
    pub shard: ShardId,
    pub height: u64,
    pub output_count: u16,
    /// The days under which the outputs are listed.
    pub days: Vec<u64>,
    /// The lookup key and the row of each output whose tag recovers a key.
    pub keys: Vec<(LookupKey, u32)>,
}

/// Rows carry no version byte, because the manifest that authenticates them does.
fn get_payload_size(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("an in-memory value has a length")
}

impl PreparedBatch {
    fn create_slice(&self, indexes: Range<usize>) -> RowSlice {
        let range = indexes.start as u64..indexes.end as u64;
        RowSlice {
            info: self.info,
            preceding_output_count: 0,
            first_output_index: indexes.start as u16,
            outputs: self.outputs[indexes].to_vec(),
            siblings: (self.info.tree_shape())
                .list_siblings(range, |level, index| self.tree.get_node(level, index)),
        }
    }

    /// Returns the longest slice from `start` of at most `max_size` bytes. It ends at an even
    /// index or with the batch, so a transaction with 2 outputs is never split.
    fn fit_slice(&self, start: usize, max_size: usize) -> Option<RowSlice> {
        let output_count = self.outputs.len();
        let can_end = |&end: &usize| {
            end == output_count || (output_count > MAX_UNSPLIT_OUTPUT_COUNT && end % 2 == 0)
        };
        let max_end = output_count.min(start + max_size / get_payload_size(&self.outputs[0]));
        let ends = (start + 1..=max_end).rev().filter(can_end);
        ends.map(|end| self.create_slice(start..end))
            .find(|slice| get_payload_size(slice) <= max_size)
    }
}

/// Fills rows with the batches of one page, in order.
struct RowPacker<'a> {
    geometry: Geometry,
    first_position: u64,
    leaves: &'a [&'a PreparedLeaf],
    tree: &'a RangeTree,
    /// The bytes of a row that are available for slices and siblings.
    capacity: usize,
    leaf_index: usize,
    output_index: usize,
    shard_output_counts: BTreeMap<ShardId, u32>,
}

impl Iterator for RowPacker<'_> {
    type Item = NoteRow;

    /// A row has consecutive leaves, so it ends before an omitted batch.
    fn next(&mut self) -> Option<NoteRow> {
        while self.leaves.get(self.leaf_index)?.batch.is_none() {
            self.leaf_index += 1;
        }
        let shape = self
            .geometry
            .get_page_shape(self.first_position + self.leaves.len() as u64);
        let mut row = NoteRow {
            first_position: self.first_position + self.leaf_index as u64,
            ..NoteRow::default()
        };
        let mut free_size = self.capacity;
        while let Some(batch) = self
            .leaves
            .get(self.leaf_index)
            .and_then(|leaf| leaf.batch.as_ref())
        {
            let positions = row.first_position..self.first_position + self.leaf_index as u64 + 1;
            let siblings =
                shape.list_siblings(positions, |level, index| self.tree.get_node(level, index));
            let max_size = free_size.saturating_sub(size_of_val(siblings.as_slice()));
            let Some(mut slice) = batch.fit_slice(self.output_index, max_size) else {
                break;
            };
            let shard_output_count = self
                .shard_output_counts
                .entry(batch.info.source_shard)
                .or_default();
            slice.preceding_output_count = *shard_output_count;
            self.output_index += slice.outputs.len();
            free_size -= get_payload_size(&slice);
            row.siblings = siblings;
            row.slices.push(slice);
            if self.output_index < batch.outputs.len() {
                break;
            }
            *shard_output_count += u32::from(batch.info.output_count);
            (self.leaf_index, self.output_index) = (self.leaf_index + 1, 0);
        }
        assert!(!row.slices.is_empty(), "an empty row fits a slice");
        Some(row)
    }
}

/// Builds the page at `first_position` from its first `leaves`, of which there is one or more.
pub(super) fn build_page(
    geometry: Geometry,
    timing: &Timing,
    first_position: u64,
    leaves: &[&PreparedLeaf],
) -> (Table, PageIndex) {
    let shape = geometry.get_page_shape(first_position + leaves.len() as u64);
    let leaf_hashes = leaves.iter().map(|leaf| leaf.hash).collect();
    let tree = RangeTree::from_range(shape, first_position, leaf_hashes, &[]);
    let tree = tree.expect("the leaves start one page and do not exceed it");
    let batches = leaves.iter().filter_map(|leaf| leaf.batch.as_ref());
    let max_row_count: usize = batches
        .map(|batch| batch.outputs.len().div_ceil(MIN_ROW_OUTPUT_COUNT))
        .sum();
    let packer = RowPacker {
        geometry,
        first_position,
        leaves,
        tree: &tree,
        capacity: NOTE_ROW_SIZE
            - PathHasher::Full.get_path_size(max_row_count as u64)
            - get_payload_size(&NoteRow::default()),
        leaf_index: 0,
        output_index: 0,
        shard_output_counts: BTreeMap::new(),
    };

    // A page has over 100 MB at the peak, and each copy of it costs page faults.
    let (mut rows, mut batches) = (Vec::new(), BTreeMap::new());
    for (row_index, row) in (0..).zip(packer) {
        let row_leaves = &leaves[(row.first_position - first_position) as usize..];
        let row_batches = row_leaves.iter().filter_map(|leaf| leaf.batch.as_ref());
        for (position, (slice, batch)) in
            (row.first_position..).zip(row.slices.iter().zip(row_batches))
        {
            let indexed_batch = batches.entry(position).or_insert_with(|| IndexedBatch {
                shard: batch.info.source_shard,
                height: batch.info.height,
                output_count: batch.info.output_count,
                days: list_tag_days(timing, batch.info.save_time_ms()).collect(),
                keys: Vec::with_capacity(batch.outputs.len()),
            });
            let keys = &batch.lookup_keys[slice.first_output_index.into()..][..slice.outputs.len()];
            indexed_batch
                .keys
                .extend(keys.iter().flatten().map(|&key| (key, row_index)));
        }
        let row_end = rows.len() + NOTE_ROW_SIZE;
        row.serialize(&mut rows)
            .expect("writing to a Vec cannot fail");
        rows.resize(row_end, 0);
    }
    let mut day_output_counts = BTreeMap::new();
    for batch in batches.values() {
        for &day in &batch.days {
            *day_output_counts.entry(day).or_default() += u64::from(batch.output_count);
        }
    }
    rows.shrink_to_fit();
    let table = Table::from_rows(rows, NOTE_ROW_SIZE, PathHasher::Full);
    let last_leaf = leaves[leaves.len() - 1];
    let summary = PageSummary {
        info: PageInfo {
            root: tree.root,
            table: table.info,
        },
        first_epoch: leaves[0].epoch,
        last_epoch: last_leaf.epoch,
        end_time_ms: last_leaf.seal_time_ms,
        day_output_counts: day_output_counts.into_iter().collect(),
    };
    let batches = batches.into_values().collect();
    (table, PageIndex { summary, batches })
}
