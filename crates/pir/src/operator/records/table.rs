//! Builds one record table.

use std::collections::HashSet;

use rayon::prelude::*;
use shardnote_protocol::{
    block::MAX_BATCH_OUTPUT_COUNT,
    digest::Digest,
    field::FieldElement,
    header::Header,
    poseidon::Domain,
    tag::LookupKey,
    tree::{ARITY, get_empty_node},
};

use super::{nodes::RecentNodes, ticks::SealedBatch};
use crate::{
    note_row::BatchInfo,
    operator::kernel::{LINE_SIZE, PreparedRows},
    records::format::{
        BODY_SIZE, LEVEL_SIZE, Node, PoseidonNode, ROW_COUNT, RecordBody, Salt, TableHeader,
        derive_row_indexes, find_subtree_level,
    },
    table::xor_into,
};

/// Peeling needs 1.23 rows for each record, and a full table has 1.25.
pub(super) const MAX_RECORD_COUNT: usize = ROW_COUNT * 4 / 5;

/// The rows of the outputs of consecutive leaves.
pub struct RecordTable {
    pub(super) header: TableHeader,
    seal_timestamp_ms: u64,
    /// One bit for each row, set if `rows` holds it. The other rows are zero.
    pub(super) stored_rows: Vec<u64>,
    pub(super) row_count: usize,
    pub(super) rows: PreparedRows,
}

/// A leaf of the receipt tree after the work that does not depend on its table.
pub(super) struct TableLeaf {
    pub hash: FieldElement,
    position: u64,
    entries: Vec<Entry>,
    /// The levels of the batch tree that have more than one node.
    batch_levels: Vec<Vec<PoseidonNode>>,
}

struct Entry {
    key: LookupKey,
    output_index: usize,
    body: [u8; BODY_SIZE],
}

impl TableLeaf {
    /// The leaf has no entries if its outputs do not hash to its root, as only a captured shard's can.
    pub fn new(batch: &SealedBatch, epoch: u64, position: u64) -> Self {
        let mut leaf = Self {
            hash: batch.decision.leaf().compute_hash(),
            position,
            entries: Vec::new(),
            batch_levels: Vec::new(),
        };
        let Some(tree) = batch.tree.filter(|tree| {
            tree.root() == batch.decision.batch.contents.root
                && batch.outputs.len() <= MAX_BATCH_OUTPUT_COUNT
        }) else {
            return leaf;
        };
        let levels = tree.levels().iter().take_while(|nodes| nodes.len() > 1);
        leaf.batch_levels =
            Vec::from_iter(levels.map(|nodes| nodes.iter().map(FieldElement::to_bytes).collect()));
        let info = BatchInfo::from_decision(batch.decision, epoch, batch.outputs.len() as u16);
        let outputs = batch.outputs.iter().zip(batch.lookup_keys).enumerate();
        leaf.entries = Vec::from_iter(outputs.filter_map(|(output_index, (output, &key))| {
            let fields = RecordBody {
                position,
                output_index: output_index as u16,
                info,
                commitment: output.commitment,
                ephemeral_key: output.ephemeral_key,
                payee_ciphertext: output.payee_ciphertext,
            };
            let mut body = [0; BODY_SIZE];
            borsh::to_writer(body.as_mut_slice(), &fields).expect("the fields fit BODY_SIZE");
            Some(Entry {
                key: key?,
                output_index,
                body,
            })
        }));
        leaf
    }

    pub fn entry_count(&self) -> usize {
        self.entries.len()
    }
}

/// Writes the other nodes of the group of `index` to `output`.
fn write_siblings(output: &mut [u8], index: u64, get_node: impl Fn(u64) -> PoseidonNode) {
    let first_index = index - index % ARITY as u64;
    let indexes = (first_index..first_index + ARITY as u64).filter(|&other| other != index);
    for (sibling, other) in output.as_chunks_mut().0.iter_mut().zip(indexes) {
        *sibling = get_node(other);
    }
}

/// Returns, for each of `leaves`, its siblings in the receipt tree within these leaves.
fn list_receipt_siblings(leaves: &[TableLeaf]) -> Vec<Vec<u8>> {
    let mut nodes = RecentNodes::new(leaves[0].position, u64::MAX);
    leaves.iter().for_each(|leaf| nodes.append_leaf(leaf.hash));
    Vec::from_iter(nodes.positions().clone().map(|position| {
        let mut siblings = vec![0; find_subtree_level(position, nodes.positions()) * LEVEL_SIZE];
        for (level, output) in siblings.chunks_mut(LEVEL_SIZE).enumerate() {
            let get_node = |index| nodes.get_node(level, index).to_bytes();
            write_siblings(output, position >> (2 * level), get_node);
        }
        siblings
    }))
}

/// Returns pairs of an entry index and one of its rows that no later entry uses. It omits the
/// entries that have no such row.
fn peel_entries(row_indexes: &[[usize; 3]]) -> Vec<(usize, usize)> {
    // For each row, the number of remaining entries that use it, and the XOR of their indexes.
    let mut rows = vec![(0u16, 0u16); ROW_COUNT];
    for (entry_index, entry_rows) in (0..).zip(row_indexes) {
        for &row in entry_rows {
            rows[row] = (rows[row].0 + 1, rows[row].1 ^ entry_index);
        }
    }
    let mut stack: Vec<_> = (0..ROW_COUNT).filter(|&row| rows[row].0 == 1).collect();
    let mut order = Vec::with_capacity(row_indexes.len());
    while let Some(free_row) = stack.pop() {
        let (1, entry_index) = rows[free_row] else {
            continue;
        };
        order.push((entry_index.into(), free_row));
        for row in row_indexes[usize::from(entry_index)] {
            rows[row] = (rows[row].0 - 1, rows[row].1 ^ entry_index);
            if rows[row].0 == 1 {
                stack.push(row);
            }
        }
    }
    order
}

impl RecordTable {
    /// Rule RECORD-2: of the outputs of `leaves` with one lookup key, the table keeps the first.
    /// `buffer` is working memory, whose reuse saves a page fault for every 4 records.
    pub(super) fn new(leaves: &[TableLeaf], last_seal: &Header, buffer: &mut Vec<u8>) -> Self {
        let mut keys = HashSet::with_capacity(leaves.iter().map(TableLeaf::entry_count).sum());
        let entries = (leaves.iter())
            .flat_map(|leaf| leaf.entries.iter().map(move |entry| (leaf, entry)))
            .filter(|(_, entry)| keys.insert(entry.key));
        let entries = Vec::from_iter(entries);
        let row_indexes =
            Vec::from_iter((entries.iter()).map(|(_, entry)| derive_row_indexes(&entry.key)));
        let order = peel_entries(&row_indexes);
        // A record's index is the rank of its free row among the stored ones.
        let mut ranks = vec![None; ROW_COUNT];
        for &(entry_index, row) in &order {
            ranks[row] = Some(entry_index);
        }
        let (mut records, mut stored_rows) = (Vec::new(), vec![0; ROW_COUNT / 64]);
        for (row, rank) in ranks.iter_mut().enumerate() {
            if let Some(entry_index) = *rank {
                *rank = Some(records.len());
                records.push(entries[entry_index]);
                stored_rows[row / 64] |= 1 << (row % 64);
            }
        }
        let header = write_records(leaves, &records, last_seal, buffer);
        let row_size = header.row_size();
        for &(entry_index, free_row) in order.iter().rev() {
            let rank = ranks[free_row].expect("every free row is stored");
            let other_ranks = row_indexes[entry_index].map(|row| ranks[row]);
            for other_rank in (other_ranks.into_iter().flatten()).filter(|&other| other != rank) {
                let ranges = [rank, other_rank].map(|rank| rank * row_size..(rank + 1) * row_size);
                let [row, other_row] = buffer.get_disjoint_mut(ranges).expect("ranks differ");
                xor_into(row, other_row);
            }
        }
        Self {
            header,
            seal_timestamp_ms: last_seal.context.timestamp_ms,
            stored_rows,
            row_count: records.len(),
            rows: PreparedRows::new(buffer, row_size),
        }
    }

    /// Returns the position after the table's last leaf.
    pub fn end_position(&self) -> u64 {
        self.header.end_position
    }

    /// Returns the timestamp of the root block that has ended the table's tick.
    pub fn seal_timestamp_ms(&self) -> u64 {
        self.seal_timestamp_ms
    }

    /// Returns the size of the stored rows, which each selection reads.
    pub fn byte_count(&self) -> usize {
        self.row_count * self.header.row_size()
    }
}

impl TableHeader {
    /// Returns the size of a record with its padding.
    pub(super) fn row_size(&self) -> usize {
        self.record_size().next_multiple_of(LINE_SIZE)
    }
}

/// Replaces `rows` by `records`, which belong to `leaves`, and returns their header.
fn write_records(
    leaves: &[TableLeaf],
    records: &[(&TableLeaf, &Entry)],
    last_seal: &Header,
    rows: &mut Vec<u8>,
) -> TableHeader {
    let (first_position, receipt_siblings) = (leaves[0].position, list_receipt_siblings(leaves));
    let salt = Digest::from_value(
        "shardnote 4 record salt",
        &(first_position, last_seal.compute_digest()),
    );
    let batch_level_count = leaves.iter().map(|leaf| leaf.batch_levels.len()).max();
    let receipt_size = receipt_siblings.iter().map(Vec::len).max();
    let mut header = TableHeader {
        first_position,
        end_position: first_position + leaves.len() as u64,
        batch_level_count: batch_level_count.unwrap_or(0) as u8,
        receipt_level_count: (receipt_size.unwrap_or(0) / LEVEL_SIZE) as u8,
        depth: records.len().next_power_of_two().ilog2() as u8,
        salt: Salt(salt.0.as_chunks().0[0]),
        root: Node::default(),
    };
    let (row_size, index_offset) = (header.row_size(), header.index_offset());
    rows.resize(records.len() * row_size, 0);
    let empty_nodes = Vec::from_iter(
        (0..header.batch_level_count.into())
            .map(|level| get_empty_node(Domain::BatchNode, level).to_bytes()),
    );
    let items = rows.par_chunks_mut(row_size).zip(records).enumerate();
    let hashes = items
        .with_min_len(256)
        .map(|(index, (row, (leaf, entry)))| {
            row.fill(0);
            row[..BODY_SIZE].copy_from_slice(&entry.body);
            let levels = row[BODY_SIZE..header.receipt_offset()].chunks_mut(LEVEL_SIZE);
            for (level, output) in levels.enumerate() {
                let nodes = leaf.batch_levels.get(level).map_or(&[][..], Vec::as_slice);
                let get_node = |index| *nodes.get(index as usize).unwrap_or(&empty_nodes[level]);
                write_siblings(output, entry.output_index as u64 >> (2 * level), get_node);
            }
            let siblings = &receipt_siblings[(leaf.position - first_position) as usize];
            row[header.receipt_offset()..][..siblings.len()].copy_from_slice(siblings);
            (header.salt).hash_leaf(index, &entry.key, &row[..index_offset])
        });
    let mut levels = build_levels(header.salt, hashes.collect());
    header.root = levels.pop().expect("the last level is the root")[0];
    for (index, row) in rows.chunks_mut(row_size).enumerate() {
        let (index_bytes, path) =
            (row[index_offset..].split_first_chunk_mut()).expect("a record has an index");
        *index_bytes = (index as u16).to_le_bytes();
        for (level, (sibling, nodes)) in path.as_chunks_mut().0.iter_mut().zip(&levels).enumerate()
        {
            *sibling = nodes[(index >> level) ^ 1];
        }
    }
    header
}

/// Returns the nodes of each level, from `leaves` to the root.
fn build_levels(salt: Salt, mut leaves: Vec<Node>) -> Vec<Vec<Node>> {
    leaves.resize(leaves.len().next_power_of_two(), Node::default());
    let depth = leaves.len().ilog2() as usize;
    let mut levels = vec![leaves];
    for level in 1..=depth {
        let pairs = levels[level - 1].chunks(2).enumerate();
        let nodes = pairs.map(|(index, pair)| salt.hash_node(level, index, pair.as_flattened()));
        levels.push(nodes.collect());
    }
    levels
}
