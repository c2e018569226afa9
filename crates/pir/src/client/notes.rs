//! Reads note rows, and proves their outputs under the certified receipt root.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::BorshDeserialize;
use shardnote_protocol::{
    encryption::CompactOutput,
    settlement::Leaf,
    tree::{ARITY, Frontier, Group, GroupId, LEDGER_TREE_DEPTH, MerklePath},
};

use super::{
    Capacity, Exchange, Manifest, PayerRecordId,
    manifest::MintedTree,
    rows::{DecodingExchange, Payloads, RowExchange},
};
use crate::{
    manifest::TableId,
    note_row::{BatchInfo, NoteRow, build_batch_tree},
    range_tree::RangeTree,
};

/// Consecutive outputs of one batch that are under the certified receipt root.
pub struct BatchSlice {
    pub info: BatchInfo,
    pub leaf: Leaf,
    /// The position of `leaf` in the receipt tree.
    pub position: u64,
    /// The index of `outputs[0]` in the batch. It is even.
    pub first_output_index: usize,
    pub outputs: Vec<CompactOutput>,
    first_record: PayerRecordId,
    batch_tree: RangeTree,
    page_tree: Arc<RangeTree>,
    minted_tree: Arc<MintedTree>,
}

impl BatchSlice {
    /// Returns the path from `self.outputs[index]` to the batch root.
    pub fn get_batch_path(&self, index: usize) -> MerklePath {
        self.batch_tree
            .get_path((self.first_output_index + index) as u64)
    }

    /// Returns where the payer record of `self.outputs[index]` is among those of its shard.
    pub fn get_payer_record_id(&self, index: usize) -> PayerRecordId {
        PayerRecordId {
            record_index: self.first_record.record_index + index as u64,
            ..self.first_record
        }
    }

    /// Returns the complete groups on the path of the leaf. The frontier has the others.
    pub fn list_receipt_groups(&self) -> Vec<(GroupId, Group)> {
        let ids = list_complete_groups(&self.minted_tree.frontier, self.position);
        ids.filter_map(|id| Some((id, self.find_group(id)?)))
            .collect()
    }

    /// Returns the path from the leaf to the certified receipt root.
    pub fn compute_receipt_path(&self) -> MerklePath {
        (self
            .minted_tree
            .frontier
            .compute_path(self.position, |id| self.find_group(id)))
        .expect("the leaf is minted, and the row and the manifest hold its complete groups")
    }

    fn find_group(&self, id: GroupId) -> Option<Group> {
        (self.page_tree.find_group(id))
            .or_else(|| self.minted_tree.upper_tree.as_ref()?.find_group(id))
    }
}

/// Returns the groups above `position` that later leaves cannot change, from the leaf upward.
fn list_complete_groups(
    frontier: &Frontier,
    position: u64,
) -> impl Iterator<Item = GroupId> + use<> {
    let leaf_count = frontier.leaf_count();
    (0..LEDGER_TREE_DEPTH).map_while(move |level| {
        let id = GroupId::from_position(position, level);
        (id != GroupId::from_position(leaf_count, level)).then_some(id)
    })
}

/// Tells whether the frontier has the node of `page_tree` above `position`, which is a minted leaf
/// of the frontier's incomplete page.
fn is_under_frontier(frontier: &Frontier, page_tree: &RangeTree, position: u64) -> bool {
    let level = list_complete_groups(frontier, position).count();
    let node_index = position >> (2 * level);
    frontier.levels()[level][(node_index % ARITY as u64) as usize]
        == page_tree.get_node(level, node_index)
}

impl Manifest {
    /// Starts reading the note rows at `row_indexes`; those from [`Self::note_row_count`] are
    /// ignored. The output has the minted slices of each row. A batch continues in the next row.
    pub fn fetch_note_rows<'a>(
        &'a self,
        row_indexes: &[u64],
        capacity: Capacity,
    ) -> impl Exchange<Output = BTreeMap<u64, Vec<BatchSlice>>> + use<'a> {
        let tables = self.attested.contents.list_page_tables();
        let row_indexes: BTreeSet<_> = (row_indexes.iter().copied())
            .filter(|&row_index| row_index < tables.row_count())
            .collect();
        let rows = RowExchange::new(
            &self.attested,
            TableId::Pages,
            tables.clone(),
            &row_indexes,
            capacity,
        );
        let decode = move |payloads: Payloads| {
            let decode_row = |row_index| {
                let page_offset = tables.locate_row(row_index).0;
                Some((
                    row_index,
                    self.decode_note_row(page_offset, payloads.get(&row_index)?)?,
                ))
            };
            row_indexes.into_iter().map(decode_row).collect()
        };
        DecodingExchange {
            rows: Some(rows),
            decode,
        }
    }

    /// Rule LIGHT-3: returns the minted slices of a row of the manifest's page at `page_offset`,
    /// or `None` if one of them is not under the certified receipt root.
    pub(crate) fn decode_note_row(
        &self,
        page_offset: usize,
        mut payload: &[u8],
    ) -> Option<Vec<BatchSlice>> {
        let (id, contents) = (self.attested.id, &self.attested.contents);
        let (page_index, page_size) = (
            contents.first_page + page_offset as u64,
            contents.geometry.page_size(),
        );
        let row = NoteRow::deserialize(&mut payload).ok()?;
        if row.first_position / page_size != page_index {
            return None;
        }
        let mut batches = Vec::new();
        for slice in row.slices {
            let info = slice.info;
            let tree = build_batch_tree(
                info.output_count,
                slice.first_output_index,
                &slice.outputs,
                &slice.siblings,
            )?;
            let leaf = Leaf {
                batch_root: tree.root,
                source_shard: info.source_shard,
                accept_mask: info.accept_mask,
            };
            batches.push((slice, tree, leaf));
        }
        let page_end = id.window_end.min((page_index + 1) * page_size);
        let page_tree = Arc::new(RangeTree::from_range(
            contents.geometry.get_page_shape(page_end),
            row.first_position,
            batches
                .iter()
                .map(|(_, _, leaf)| leaf.compute_hash())
                .collect(),
            &row.siblings,
        )?);
        let frontier = &self.minted_tree.frontier;
        let minted_batches = (row.first_position..frontier.leaf_count()).zip(batches);
        let slices = minted_batches.map(|(position, (slice, batch_tree, leaf))| {
            let is_certified = match page_index < id.minted_page_count {
                true => page_tree.root == contents.pages[page_offset].root,
                false => is_under_frontier(frontier, &page_tree, position),
            };
            let record_index =
                u64::from(slice.preceding_output_count) + u64::from(slice.first_output_index);
            is_certified.then(|| BatchSlice {
                info: slice.info,
                leaf,
                position,
                first_output_index: slice.first_output_index.into(),
                outputs: slice.outputs,
                first_record: PayerRecordId {
                    page_index,
                    record_index,
                },
                batch_tree,
                page_tree: page_tree.clone(),
                minted_tree: self.minted_tree.clone(),
            })
        });
        slices.collect()
    }
}
