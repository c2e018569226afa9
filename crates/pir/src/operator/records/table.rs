//! Builds one record table, and computes the sums of its rows.
//!
//! The rows are never computed. Each is the XOR of some records, so a pass turns its selections of rows
//! into selections of records, and adds the records, most of whose bytes are shared.

use std::{cell::RefCell, collections::HashSet};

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

use super::{
    bands::{Band, RecordLocation, build_bands},
    nodes::RecentNodes,
    ticks::SealedBatch,
};
use crate::{
    note_row::BatchInfo,
    operator::kernel::{RowSlice, SLICE_SUM_COUNT, run_vectorized, slice_selections},
    records::format::{
        BODY_SIZE, LEVEL_SIZE, Node, PoseidonNode, ROW_COUNT, RecordBody, Salt, TableHeader,
        derive_row_indexes, find_subtree_level,
    },
};

/// Peeling needs 1.23 rows for each record, and a full table has 1.25.
pub(super) const MAX_RECORD_COUNT: usize = ROW_COUNT * 4 / 5;

thread_local! {
    /// The working memory of a pass, whose reuse saves a page fault for every 64 records.
    static SLICES: RefCell<Vec<RowSlice>> = const { RefCell::new(Vec::new()) };
}

/// The rows of the outputs of consecutive leaves.
pub struct RecordTable {
    pub(super) header: TableHeader,
    seal_timestamp_ms: u64,
    /// The row that peeling has given to each record, ascending, with that record's index. The other
    /// rows are zero.
    stored_rows: Vec<(u16, u16)>,
    /// In the order of peeling, pairs of record indexes: the row of the first includes that of the second.
    dependencies: Vec<(u16, u16)>,
    bands: Vec<Band>,
}

/// A leaf of the receipt tree after the work that does not depend on its table.
pub(super) struct TableLeaf {
    pub hash: FieldElement,
    position: u64,
    entries: Vec<Entry>,
    /// The levels of the batch tree, up to the first that has one node.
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
        let level_count = tree.levels().partition_point(|nodes| nodes.len() > 1);
        let levels = tree.levels()[..=level_count].iter();
        leaf.batch_levels =
            Vec::from_iter(levels.map(|nodes| nodes.iter().map(FieldElement::to_bytes).collect()));
        let info = BatchInfo::from_decision(batch.decision, epoch, batch.outputs.len() as u16);
        let outputs = batch.outputs.iter().zip(batch.lookup_keys).enumerate();
        leaf.entries = Vec::from_iter(outputs.filter_map(|(output_index, (output, &key))| {
            let fields = RecordBody {
                position,
                output_index: output_index as u16,
                info,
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
    pub(super) fn new(leaves: &[TableLeaf], last_seal: &Header) -> Self {
        Self {
            seal_timestamp_ms: last_seal.context.timestamp_ms,
            ..Self::from_leaves(leaves, last_seal.compute_digest())
        }
    }

    /// Returns a table that no seal has ended. `digest` commits to the outputs of `leaves`.
    pub(super) fn from_tail(leaves: &[TableLeaf], is_local: bool, digest: Digest) -> Self {
        let mut table = Self::from_leaves(leaves, digest);
        table.header.is_local = is_local;
        table
    }

    /// Rule RECORD-2: of the outputs of `leaves` with one lookup key, the table keeps the first.
    fn from_leaves(leaves: &[TableLeaf], salt_seed: Digest) -> Self {
        let mut keys = HashSet::with_capacity(leaves.iter().map(TableLeaf::entry_count).sum());
        let entries = (leaves.iter())
            .flat_map(|leaf| leaf.entries.iter().map(move |entry| (leaf, entry)))
            .filter(|(_, entry)| keys.insert(entry.key));
        let entries = Vec::from_iter(entries);
        let row_indexes =
            Vec::from_iter((entries.iter()).map(|(_, entry)| derive_row_indexes(&entry.key)));
        let order = peel_entries(&row_indexes);
        let mut free_rows = vec![None; entries.len()];
        for &(entry_index, row) in &order {
            free_rows[entry_index] = Some(row);
        }
        let (mut records, mut record_indexes) = (Vec::new(), vec![None; ROW_COUNT]);
        for (entry, row) in entries.into_iter().zip(free_rows) {
            if let Some(row) = row {
                record_indexes[row] = Some(records.len() as u16);
                records.push(entry);
            }
        }
        let dependencies = order.iter().flat_map(|&(entry_index, free_row)| {
            let index = record_indexes[free_row].expect("every free row is stored");
            let other_indexes = row_indexes[entry_index].map(|row| record_indexes[row]);
            (other_indexes.into_iter().flatten())
                .filter_map(move |other| (other != index).then_some((index, other)))
        });
        let stored_rows = (0..).zip(&record_indexes);
        let writer = RecordWriter::new(leaves, &records, salt_seed);
        let locations = Vec::from_iter(records.iter().map(|(leaf, entry)| RecordLocation {
            position: leaf.position,
            output_index: entry.output_index,
        }));
        Self {
            header: writer.header,
            seal_timestamp_ms: 0,
            stored_rows: (stored_rows.filter_map(|(row, &index)| Some((row, index?)))).collect(),
            dependencies: dependencies.collect(),
            bands: build_bands(&writer.header, &locations, |index, record| {
                writer.write_record(index, record)
            }),
        }
    }

    /// Returns the XOR of the rows of each of `selections`, one record's size for each.
    pub(super) fn compute_sums(&self, selections: &[&[u8]]) -> Vec<u8> {
        let record_size = self.header.record_size();
        let mut sums = vec![0; selections.len() * record_size];
        let mut slices = SLICES.take();
        slices.resize(self.stored_rows.len() + 1, RowSlice::default());
        let chunks = selections.chunks(SLICE_SUM_COUNT);
        for (selections, sums) in chunks.zip(sums.chunks_mut(SLICE_SUM_COUNT * record_size)) {
            slice_selections(selections, &self.stored_rows, &mut slices);
            run_vectorized(
                #[inline(always)]
                || self.accumulate_record_slices(&mut slices),
            );
            for band in &self.bands {
                band.write_sums(&slices, record_size, sums);
            }
        }
        SLICES.set(slices);
        sums
    }

    /// Takes the slice of each record's row, and one more. Replaces each by the XOR of the slices that
    /// select the earlier records.
    #[inline(always)]
    fn accumulate_record_slices(&self, slices: &mut [RowSlice]) {
        for &(index, other) in &self.dependencies {
            slices[usize::from(other)] = slices[usize::from(other)] ^ slices[usize::from(index)];
        }
        let mut sum = RowSlice::default();
        for slice in slices {
            (*slice, sum) = (sum, sum ^ *slice);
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

    /// Tells whether a large batch would overflow the table, as in a root's backlog.
    pub fn is_full(&self) -> bool {
        self.stored_rows.len() + MAX_BATCH_OUTPUT_COUNT > MAX_RECORD_COUNT
    }

    /// Returns the size of the table in memory.
    pub fn byte_count(&self) -> usize {
        let band_byte_count: usize = self.bands.iter().map(Band::byte_count).sum();
        band_byte_count + size_of_val(&self.stored_rows[..]) + size_of_val(&self.dependencies[..])
    }
}

/// Encodes the records of one table.
struct RecordWriter<'a> {
    header: TableHeader,
    records: &'a [(&'a TableLeaf, &'a Entry)],
    /// Of each leaf.
    receipt_siblings: Vec<Vec<u8>>,
    /// Of each level of a batch tree.
    empty_nodes: Vec<PoseidonNode>,
    /// The levels of the BLAKE3 tree below its root.
    levels: Vec<Vec<Node>>,
}

impl<'a> RecordWriter<'a> {
    /// `records` belong to `leaves`.
    fn new(
        leaves: &[TableLeaf],
        records: &'a [(&'a TableLeaf, &'a Entry)],
        salt_seed: Digest,
    ) -> Self {
        let (first_position, receipt_siblings) =
            (leaves[0].position, list_receipt_siblings(leaves));
        let salt = Digest::from_value("shardnote 4 record salt", &(first_position, salt_seed));
        let level_counts = leaves.iter().map(|leaf| leaf.batch_levels.len());
        let batch_level_count = level_counts.max().unwrap_or(0).saturating_sub(1);
        let receipt_size = receipt_siblings.iter().map(Vec::len).max();
        let header = TableHeader {
            first_position,
            end_position: first_position + leaves.len() as u64,
            batch_level_count: batch_level_count as u8,
            receipt_level_count: (receipt_size.unwrap_or(0) / LEVEL_SIZE) as u8,
            depth: records.len().next_power_of_two().ilog2() as u8,
            salt: Salt(salt.0.as_chunks().0[0]),
            root: Node::default(),
            is_local: false,
        };
        let empty_nodes =
            (0..batch_level_count).map(|level| get_empty_node(Domain::BatchNode, level).to_bytes());
        let mut writer = Self {
            header,
            records,
            receipt_siblings,
            empty_nodes: empty_nodes.collect(),
            levels: Vec::new(),
        };
        let hashes = (records.par_iter().enumerate().with_min_len(256)).map_init(
            || vec![0; header.index_offset()],
            |contents, (index, (_, entry))| {
                writer.write_contents(index, contents);
                header.salt.hash_leaf(index, &entry.key, contents)
            },
        );
        writer.levels = build_levels(header.salt, hashes.collect());
        writer.header.root = writer.levels.pop().expect("the last level is the root")[0];
        writer
    }

    /// Overwrites `contents` with the record at `index`, up to its index.
    fn write_contents(&self, index: usize, contents: &mut [u8]) {
        let (header, (leaf, entry)) = (&self.header, self.records[index]);
        let (body, rest) = contents.split_at_mut(BODY_SIZE);
        let (batch_nodes, receipt_nodes) = rest.split_at_mut(header.receipt_offset() - BODY_SIZE);
        body.copy_from_slice(&entry.body);
        let batch_nodes: &mut [PoseidonNode] = batch_nodes.as_chunks_mut().0;
        batch_nodes[0] = leaf.batch_levels[0][entry.output_index];
        let levels = batch_nodes[1..].as_flattened_mut().chunks_mut(LEVEL_SIZE);
        for (level, output) in levels.enumerate() {
            let nodes = leaf.batch_levels.get(level).map_or(&[][..], Vec::as_slice);
            let get_node = |index| *(nodes.get(index as usize)).unwrap_or(&self.empty_nodes[level]);
            write_siblings(output, entry.output_index as u64 >> (2 * level), get_node);
        }
        for index in 0..entry.output_index % ARITY {
            batch_nodes.swap(index, index + 1);
        }
        let siblings = &self.receipt_siblings[(leaf.position - header.first_position) as usize];
        let (output, padding) = receipt_nodes.split_at_mut(siblings.len());
        output.copy_from_slice(siblings);
        padding.fill(0);
    }

    /// Overwrites `record` with the one at `index`.
    fn write_record(&self, index: usize, record: &mut [u8]) {
        let (contents, rest) = record.split_at_mut(self.header.index_offset());
        self.write_contents(index, contents);
        let (index_bytes, path) = rest.split_first_chunk_mut().expect("a record has an index");
        *index_bytes = (index as u16).to_le_bytes();
        let siblings = path.as_chunks_mut().0.iter_mut().zip(&self.levels);
        for (level, (sibling, nodes)) in siblings.enumerate() {
            *sibling = nodes[(index >> level) ^ 1];
        }
    }
}

/// Returns the nodes of each level, from `leaves` to the root.
fn build_levels(salt: Salt, mut leaves: Vec<Node>) -> Vec<Vec<Node>> {
    leaves.resize(leaves.len().next_power_of_two(), Node::default());
    let depth = leaves.len().ilog2() as usize;
    let mut levels = vec![leaves];
    for level in 1..=depth {
        let pairs = levels[level - 1]
            .par_chunks(2)
            .enumerate()
            .with_min_len(1024);
        let nodes = pairs.map(|(index, pair)| salt.hash_node(level, index, pair.as_flattened()));
        levels.push(nodes.collect());
    }
    levels
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use shardnote_protocol::chain::ShardId;

    use super::*;
    use crate::{
        records::format::SELECTION_SIZE,
        testing::{IndexedBatch, SyntheticChains, SyntheticSeal, create_output},
    };

    /// One output in `gap_interval` has no record, so the runs of records and of outputs are not aligned.
    fn create_leaves(
        output_counts: &[usize],
        gap_interval: usize,
        rng: &mut ChaCha8Rng,
    ) -> (Vec<TableLeaf>, SyntheticSeal, Vec<IndexedBatch>) {
        let batches = Vec::from_iter(output_counts.iter().map(|&count| {
            let outputs = (0..count).map(|_| create_output(None, rng));
            let mut batch = IndexedBatch::new(outputs.collect());
            batch.lookup_keys = Vec::from_iter(
                (0..count).map(|index| (index % gap_interval != 2).then(|| rng.random())),
            );
            batch
        }));
        let shard_batches = Vec::from_iter(batches.iter().map(|batch| (ShardId(0), batch)));
        let seal = SyntheticChains::default().build_seal(1, &shard_batches);
        let leaves =
            (batches.iter().zip(&seal.decisions).zip(0..)).map(|((batch, decision), position)| {
                let batch = SealedBatch {
                    decision,
                    outputs: &batch.outputs,
                    lookup_keys: &batch.lookup_keys,
                    tree: Some(&batch.tree),
                };
                TableLeaf::new(&batch, 1, position)
            });
        (leaves.collect(), seal, batches)
    }

    #[test]
    fn rows_of_every_lookup_key_sum_to_its_record() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for output_counts in [
            &[1][..],
            &[1; 70],
            &[3, 1, 4],
            &[5, 62, 1, 17, 1100, 2, 16, 64, 300],
        ] {
            let (leaves, seal, batches) = create_leaves(output_counts, 13, rng);
            let (mut expected, mut selections) = (Vec::new(), Vec::new());
            for ((batch, decision), position) in batches.iter().zip(&seal.decisions).zip(0..) {
                for (output, key) in batch.outputs.iter().zip(&batch.lookup_keys) {
                    let Some(key) = key else { continue };
                    let mut selection = [0; SELECTION_SIZE];
                    for row in derive_row_indexes(key) {
                        selection[row / 8] ^= 1 << (row % 8);
                    }
                    selections.push(selection);
                    expected.push((key, output, decision.leaf(), position));
                }
            }
            let table = RecordTable::new(&leaves, &seal.header);
            let sums = table.compute_sums(&Vec::from_iter(selections.iter().map(|row| &row[..])));
            let sums = sums.chunks(table.header.record_size());
            assert_eq!(sums.len(), expected.len());
            for (sum, (key, output, leaf, position)) in sums.zip(expected) {
                let record = table.header.open_record(0, key, sum).unwrap();
                assert!(
                    record.output.commitment == output.commitment
                        && record.output.payee_ciphertext == output.payee_ciphertext
                        && (record.leaf, record.leaf_path.position) == (leaf, position),
                    "output_counts={output_counts:?} position={position}"
                );
            }
        }
    }

    /// Prints the time to build a table of the peak, and that of one selection in passes of each size.
    #[test]
    #[ignore = "a measurement"]
    fn measure_record_pass() {
        let rng = &mut ChaCha8Rng::seed_from_u64(2);
        let (leaves, seal, _) = create_leaves(&[62; 256], 62, rng);
        let start_time = Instant::now();
        let tables = [(); 8].map(|()| RecordTable::new(&leaves, &seal.header));
        let (build_time, byte_count) = (start_time.elapsed() / 8, tables[0].byte_count());
        println!("build_time={build_time:.1?} byte_count={byte_count}");
        let selections: Vec<Box<[u8; SELECTION_SIZE]>> =
            Vec::from_iter((0..1 << 16).map(|_| Box::new(rng.random())));
        let selections = Vec::from_iter(selections.iter().map(|selection| &selection[..]));
        for pass_size in [16, 128, 512, 1024] {
            let start_time = Instant::now();
            let passes = selections.chunks(pass_size).take(256);
            let passes = passes.zip(tables.iter().cycle());
            let byte_count: usize =
                (passes.map(|(pass, table)| table.compute_sums(pass).len())).sum();
            let selection_count = byte_count / tables[0].header.record_size();
            let selection_time = start_time.elapsed() / selection_count as u32;
            println!("pass_size={pass_size} selection_time={selection_time:.2?}");
        }
    }
}
