//! Packs the outputs of one page into note rows.

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{chain::ShardId, field::FieldElement, genesis::Timing, tag::LookupKey};

use super::{
    catalog::PageSummary,
    rows::Table,
    source::{PreparedBatch, PreparedLeaf},
};
use crate::{
    geometry::Geometry,
    manifest::PageInfo,
    note_row::{NoteRow, RowSlice},
    range_tree::{RangeTree, TreeShape},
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

/// The outputs of one batch in one row.
struct SlicePlan<'a> {
    batch: &'a PreparedBatch,
    indexes: Range<usize>,
    /// The number of outputs of the source shard that precede the batch in the page's table.
    preceding_output_count: u32,
}

/// What a row holds: one slice for each of the leaves from `first_position`.
struct RowPlan<'a> {
    first_position: u64,
    slices: Vec<SlicePlan<'a>>,
}

impl PreparedBatch {
    /// Returns the end and the size of the longest slice from `start` of at most `max_size` bytes. It ends at
    /// an even index or with the batch, so a transaction with 2 outputs is never split.
    fn fit_slice(&self, start: usize, max_size: usize) -> Option<(usize, usize)> {
        let output_count = self.outputs.len();
        let can_end = |&end: &usize| {
            end == output_count || (output_count > MAX_UNSPLIT_OUTPUT_COUNT && end % 2 == 0)
        };
        let empty_size = get_payload_size(&RowSlice {
            info: self.info,
            preceding_output_count: 0,
            first_output_index: 0,
            outputs: Vec::new(),
            siblings: Vec::new(),
        });
        let output_size = get_payload_size(&self.outputs[0]);
        let get_size = |end: usize| {
            let sibling_count = (self.info.tree_shape()).count_siblings(start as u64..end as u64);
            empty_size + (end - start) * output_size + sibling_count * size_of::<FieldElement>()
        };
        let max_end = output_count.min(start + max_size / output_size);
        let ends = (start + 1..=max_end).rev().filter(can_end);
        ends.map(|end| (end, get_size(end)))
            .find(|&(_, size)| size <= max_size)
    }
}

impl SlicePlan<'_> {
    fn create_slice(&self) -> RowSlice {
        let (Range { start, end }, batch) = (self.indexes.clone(), self.batch);
        let get_node = |level: usize, index| batch.tree.levels()[level][index as usize];
        RowSlice {
            info: batch.info,
            preceding_output_count: self.preceding_output_count,
            first_output_index: start as u16,
            outputs: batch.outputs[start..end].to_vec(),
            siblings: (batch.info.tree_shape()).list_siblings(start as u64..end as u64, get_node),
        }
    }
}

impl RowPlan<'_> {
    /// `tree` is that of the page, and has `shape`.
    fn create_row(&self, shape: &TreeShape, tree: &RangeTree) -> NoteRow {
        let positions = self.first_position..self.first_position + self.slices.len() as u64;
        NoteRow {
            first_position: self.first_position,
            slices: self.slices.iter().map(SlicePlan::create_slice).collect(),
            siblings: shape.list_siblings(positions, |level, index| tree.get_node(level, index)),
        }
    }
}

/// Divides the batches of one page among rows, in order. It needs only sizes, so that threads can then
/// write the rows independently.
struct RowPacker<'a> {
    shape: &'a TreeShape,
    first_position: u64,
    leaves: &'a [&'a PreparedLeaf],
    /// The bytes of a row that are available for slices and siblings.
    capacity: usize,
    leaf_index: usize,
    output_index: usize,
    shard_output_counts: BTreeMap<ShardId, u32>,
}

impl<'a> Iterator for RowPacker<'a> {
    type Item = RowPlan<'a>;

    /// A row has consecutive leaves, so it ends before an omitted batch.
    fn next(&mut self) -> Option<RowPlan<'a>> {
        while self.leaves.get(self.leaf_index)?.batch.is_none() {
            self.leaf_index += 1;
        }
        let mut row = RowPlan {
            first_position: self.first_position + self.leaf_index as u64,
            slices: Vec::new(),
        };
        let mut free_size = self.capacity;
        while let Some(batch) = self
            .leaves
            .get(self.leaf_index)
            .and_then(|leaf| leaf.batch.as_ref())
        {
            let positions = row.first_position..self.first_position + self.leaf_index as u64 + 1;
            let sibling_size = self.shape.count_siblings(positions) * size_of::<FieldElement>();
            let max_size = free_size.saturating_sub(sibling_size);
            let Some((end, size)) = batch.fit_slice(self.output_index, max_size) else {
                break;
            };
            let shard_output_count = self
                .shard_output_counts
                .entry(batch.info.source_shard)
                .or_default();
            row.slices.push(SlicePlan {
                batch,
                indexes: self.output_index..end,
                preceding_output_count: *shard_output_count,
            });
            (self.output_index, free_size) = (end, free_size - size);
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
/// `allocate_rows` returns a number of zeros.
pub(super) fn build_page(
    geometry: Geometry,
    timing: &Timing,
    first_position: u64,
    leaves: &[&PreparedLeaf],
    allocate_rows: impl FnOnce(usize) -> Vec<u8> + Send,
) -> (Table, PageIndex) {
    let get_shape = || geometry.get_page_shape(first_position + leaves.len() as u64);
    let hash_tree = || {
        let leaf_hashes = leaves.iter().map(|leaf| leaf.hash).collect();
        RangeTree::from_range(get_shape(), first_position, leaf_hashes, &[])
            .expect("the leaves start one page and do not exceed it")
    };
    let shape = &get_shape();
    let batches = leaves.iter().filter_map(|leaf| leaf.batch.as_ref());
    let max_row_count: usize = batches
        .map(|batch| batch.outputs.len().div_ceil(MIN_ROW_OUTPUT_COUNT))
        .sum();
    let packer = RowPacker {
        shape,
        first_position,
        leaves,
        capacity: NOTE_ROW_SIZE
            - PathHasher::Full.get_path_size(max_row_count as u64)
            - get_payload_size(&NoteRow::default()),
        leaf_index: 0,
        output_index: 0,
        shard_output_counts: BTreeMap::new(),
    };
    let (plans, tree) = rayon::join(|| Vec::from_iter(packer), hash_tree);
    let write_rows = || {
        let rows = allocate_rows(plans.len() * NOTE_ROW_SIZE);
        Table::from_rows(rows, NOTE_ROW_SIZE, PathHasher::Full, |index, payload| {
            borsh::to_writer(payload, &plans[index].create_row(shape, &tree))
                .expect("the packer has counted the row's bytes");
        })
    };
    let (batches, table) = rayon::join(|| index_batches(timing, &plans), write_rows);
    let mut day_output_counts = BTreeMap::new();
    for batch in &batches {
        for &day in &batch.days {
            *day_output_counts.entry(day).or_default() += u64::from(batch.output_count);
        }
    }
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
    (table, PageIndex { summary, batches })
}

fn index_batches(timing: &Timing, rows: &[RowPlan]) -> Vec<IndexedBatch> {
    let mut batches = Vec::new();
    for (row_index, row) in (0..).zip(rows) {
        for SlicePlan { batch, indexes, .. } in &row.slices {
            batches.extend((indexes.start == 0).then(|| IndexedBatch {
                shard: batch.info.source_shard,
                height: batch.info.height,
                output_count: batch.info.output_count,
                days: list_tag_days(timing, batch.info.save_time_ms()).collect(),
                keys: Vec::with_capacity(batch.outputs.len()),
            }));
            let keys = batch.lookup_keys[indexes.clone()].iter().flatten();
            let indexed_batch = batches.last_mut().expect("a batch starts at index 0");
            indexed_batch.keys.extend(keys.map(|&key| (key, row_index)));
        }
    }
    batches
}
