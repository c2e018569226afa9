//! The note table of one page: consecutive outputs, with the siblings that prove them.

use std::{ops::Range, sync::OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    chain::ShardId,
    encoding::get_encoded_size,
    encryption::CompactOutput,
    field::FieldElement,
    poseidon::Domain,
    settlement::{AcceptMask, Decision, Leaf},
    tag::{LookupKey, Tag},
    tree::{BATCH_TREE_DEPTH, MerklePath},
};

use crate::{
    Geometry, LeafRange,
    range_tree::{RangeTree, TreeShape},
    table::{Table, get_path_size},
};

/// Balances the upload, one bit for each row, against the download at 5.5 million outputs a day.
pub(crate) const NOTE_ROW_SIZE: usize = 8192;
/// Every row but the last of a page has room for more outputs than this.
const MIN_ROW_OUTPUT_COUNT: usize = 8;
/// A batch of at most this many outputs moves to the next row whole, which saves its siblings.
const MAX_UNSPLIT_OUTPUT_COUNT: usize = 4;

/// What a row says about a batch. The leaf authenticates the first two fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchInfo {
    pub source_shard: ShardId,
    pub accept_mask: AcceptMask,
    /// The height of the shard block.
    pub height: u64,
    /// The timestamp of the shard block.
    pub timestamp_ms: u64,
    /// The epoch that decided the batch.
    pub epoch: u64,
    output_count: u16,
}

/// One leaf of the receipt tree with its outputs.
pub struct SealedBatch {
    info: BatchInfo,
    leaf_hash: FieldElement,
    outputs: Vec<CompactOutput>,
    /// Computed only if the batch spans rows.
    tree: OnceLock<RangeTree>,
}

/// Consecutive outputs of one batch, as a row encodes them.
#[derive(BorshSerialize, BorshDeserialize)]
struct RowSlice {
    info: BatchInfo,
    first_output_index: u16,
    outputs: Vec<CompactOutput>,
    siblings: Vec<FieldElement>,
}

/// The payload of a row: one slice for each of the leaves from `first_position`.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Row {
    first_position: u64,
    slices: Vec<RowSlice>,
    siblings: Vec<FieldElement>,
}

/// Consecutive outputs of one batch that are under the certified receipt root.
pub struct BatchSlice {
    pub info: BatchInfo,
    pub leaf: Leaf,
    /// The position of `leaf` in the receipt tree.
    pub position: u64,
    pub outputs: Vec<CompactOutput>,
    first_output_index: u64,
    tree: RangeTree,
}

/// What a gateway needs of a page besides its rows and tags.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PageIndex {
    pub tree: RangeTree,
    /// For each leaf, its first row and its batch's timestamp.
    pub leaves: Vec<(u32, u64)>,
}

/// The tag of each output of a page, with its row.
pub(crate) type PageTags = Vec<(LookupKey, u32)>;

pub(crate) struct Page {
    pub table: Table,
    pub index: PageIndex,
    pub tags: PageTags,
}

impl BatchInfo {
    fn build_tree(
        &self,
        first_output_index: u64,
        outputs: &[CompactOutput],
        siblings: &[FieldElement],
    ) -> Option<RangeTree> {
        let shape = TreeShape {
            domain: Domain::BatchNode,
            levels: 0..BATCH_TREE_DEPTH,
            node_count: self.output_count.into(),
        };
        let commitments = outputs.iter().map(|output| output.commitment).collect();
        RangeTree::from_range(shape, first_output_index, commitments, siblings)
    }
}

impl SealedBatch {
    /// `outputs` are those of the certified `decision` of `epoch`.
    pub fn new(decision: &Decision, epoch: u64, outputs: Vec<CompactOutput>) -> Self {
        Self {
            info: BatchInfo {
                source_shard: decision.batch.source_shard,
                accept_mask: decision.accept_mask,
                height: decision.batch.height,
                timestamp_ms: decision.batch.timestamp_ms,
                epoch,
                output_count: outputs.len() as u16,
            },
            leaf_hash: decision.leaf().compute_hash(),
            outputs,
            tree: OnceLock::new(),
        }
    }

    /// Returns the batch's leaf of the receipt tree.
    pub fn leaf_hash(&self) -> FieldElement {
        self.leaf_hash
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.info.epoch
    }

    fn create_slice(&self, indexes: Range<usize>) -> RowSlice {
        let mut siblings = Vec::new();
        if indexes.len() < self.outputs.len() {
            let tree = self.tree.get_or_init(|| {
                (self.info.build_tree(0, &self.outputs, &[])).expect("a batch has 1 to 4^7 outputs")
            });
            siblings = tree.list_siblings(indexes.start as u64..indexes.end as u64);
        }
        RowSlice {
            info: self.info,
            first_output_index: indexes.start as u16,
            outputs: self.outputs[indexes].to_vec(),
            siblings,
        }
    }

    /// Returns a slice from `start` of at most `max_size` bytes, if one is worth its siblings.
    fn fit_slice(&self, start: usize, max_size: usize) -> Option<RowSlice> {
        let output_count = self.outputs.len();
        let min_end = match output_count {
            ..=MAX_UNSPLIT_OUTPUT_COUNT => output_count,
            _ => start + 1,
        };
        let max_end = output_count.min(start + max_size / get_payload_size(&self.outputs[0]));
        let mut slices = (min_end..=max_end)
            .rev()
            .map(|end| self.create_slice(start..end));
        slices.find(|slice| get_payload_size(slice) <= max_size)
    }
}

impl BatchSlice {
    /// Returns the path from `self.outputs[index]` to the batch root.
    pub fn get_batch_path(&self, index: usize) -> MerklePath {
        self.tree.get_path(self.first_output_index + index as u64)
    }
}

/// Returns the key under which tag tables list `output`.
fn get_listed_key(output: &CompactOutput) -> LookupKey {
    match output.tag {
        Tag::Unsigned(bytes) => bytes,
        Tag::Signed(_) => output.recover_lookup_key().unwrap_or_default(),
    }
}

/// Rows carry no version byte, because the manifest that authenticates them does.
fn get_payload_size(value: &impl BorshSerialize) -> usize {
    get_encoded_size(value) - 1
}

impl Page {
    /// Packs `batches`, which are the first leaves of the page at `first_position`, into rows.
    pub fn new(geometry: Geometry, first_position: u64, batches: &[&SealedBatch]) -> Self {
        let shape = geometry.get_page_shape(first_position + batches.len() as u64);
        let leaf_hashes = batches.iter().map(|batch| batch.leaf_hash).collect();
        let tree = RangeTree::from_range(shape, first_position, leaf_hashes, &[]);
        let tree = tree.expect("the batches start one page and do not exceed it");
        let output_count: usize = batches.iter().map(|batch| batch.outputs.len()).sum();
        let capacity = NOTE_ROW_SIZE
            - get_path_size(output_count / MIN_ROW_OUTPUT_COUNT + 1)
            - get_payload_size(&Row::default());

        let (mut payloads, mut leaves) = (Vec::new(), Vec::new());
        let mut tags = Vec::with_capacity(output_count);
        let (mut batch_index, mut output_index) = (0, 0);
        while batch_index < batches.len() {
            let row_index = payloads.len() as u32;
            let mut row = Row {
                first_position: first_position + batch_index as u64,
                ..Row::default()
            };
            let mut free_size = capacity;
            while let Some(batch) = batches.get(batch_index) {
                let end = first_position + batch_index as u64 + 1;
                let siblings = tree.list_siblings(row.first_position..end);
                let max_size = free_size.saturating_sub(size_of_val(siblings.as_slice()));
                let Some(slice) = batch.fit_slice(output_index, max_size) else {
                    break;
                };
                if output_index == 0 {
                    leaves.push((row_index, batch.info.timestamp_ms));
                }
                tags.extend(
                    slice
                        .outputs
                        .iter()
                        .map(|output| (get_listed_key(output), row_index)),
                );
                output_index += slice.outputs.len();
                free_size -= get_payload_size(&slice);
                row.siblings = siblings;
                row.slices.push(slice);
                if output_index < batch.outputs.len() {
                    break;
                }
                (batch_index, output_index) = (batch_index + 1, 0);
            }
            assert!(!row.slices.is_empty(), "an empty row fits a slice");
            payloads.push(borsh::to_vec(&row).expect("writing to a Vec cannot fail"));
        }
        Self {
            table: Table::new(&payloads, NOTE_ROW_SIZE),
            index: PageIndex { tree, leaves },
            tags,
        }
    }
}

/// Recovers the batches of a page from its `rows`. Returns `None` if they are corrupt.
pub(crate) fn unpack_batches(rows: &[u8], index: &PageIndex) -> Option<Vec<SealedBatch>> {
    let mut batches = Vec::new();
    for mut payload in rows.chunks(NOTE_ROW_SIZE) {
        let row = Row::deserialize(&mut payload).ok()?;
        for (position, slice) in (row.first_position..).zip(row.slices) {
            if slice.first_output_index == 0 {
                batches.push(SealedBatch {
                    info: slice.info,
                    leaf_hash: index.tree.get_node(0, position),
                    outputs: Vec::new(),
                    tree: OnceLock::new(),
                });
            }
            batches.last_mut()?.outputs.extend(slice.outputs);
        }
    }
    Some(batches)
}

/// Decodes a row of the page `range`, and hashes it up to the page's root, which the caller checks.
pub(crate) fn decode_row(
    geometry: Geometry,
    range: LeafRange,
    mut payload: &[u8],
) -> Option<(Vec<BatchSlice>, RangeTree)> {
    let row = Row::deserialize(&mut payload).ok()?;
    if !(range.start..range.end).contains(&row.first_position) {
        return None;
    }
    let slices = (row.first_position..)
        .zip(row.slices)
        .map(|(position, slice)| {
            let (info, first_output_index) = (slice.info, slice.first_output_index.into());
            let tree = info.build_tree(first_output_index, &slice.outputs, &slice.siblings)?;
            Some(BatchSlice {
                info,
                leaf: Leaf {
                    batch_root: tree.root,
                    source_shard: info.source_shard,
                    accept_mask: info.accept_mask,
                },
                position,
                outputs: slice.outputs,
                first_output_index,
                tree,
            })
        });
    let slices: Vec<_> = slices.collect::<Option<_>>()?;
    let leaf_hashes = slices.iter().map(|slice| slice.leaf.compute_hash());
    let shape = geometry.get_page_shape(range.end);
    let tree = RangeTree::from_range(
        shape,
        row.first_position,
        leaf_hashes.collect(),
        &row.siblings,
    );
    Some((slices, tree?))
}
