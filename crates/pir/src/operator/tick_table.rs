//! Builds the tables of one tick.

use std::collections::HashSet;

use shardnote_protocol::{digest::Digest, encryption::CompactOutput, tag::LookupKey};

use super::{kernel::LINE_SIZE, source::PreparedLeaf};
use crate::{
    note_row::BatchInfo,
    table::xor_into,
    tick::{
        BODY_SIZE, Body, MAX_DEPTH, NODE_SIZE, Node, PATH_OFFSET, ROW_COUNT, Salt, TickHeader,
        derive_row_indexes,
    },
};

pub(super) struct TickTable {
    pub header: TickHeader,
    /// 0 if the table is empty.
    pub record_size: usize,
    /// One bit for each row, set if `rows` holds it. The other rows are zero.
    pub stored_rows: Vec<u64>,
    /// Each is padded to [`Self::row_size`].
    pub rows: Vec<u8>,
}

struct Entry<'a> {
    key: &'a LookupKey,
    output: &'a CompactOutput,
    batch: &'a BatchInfo,
}

/// Rule TICK-2: returns one or more tables for `leaves`, which the epochs after `after_epoch` up to
/// `epoch` have sealed. Of the outputs with one lookup key, it keeps the first.
pub(super) fn build_tick_tables<'a>(
    after_epoch: u64,
    epoch: u64,
    seal_digest: Digest,
    leaves: impl Iterator<Item = &'a PreparedLeaf>,
) -> Vec<TickTable> {
    let mut entries = Vec::new();
    for batch in leaves.filter_map(|leaf| leaf.batch.as_ref()) {
        let outputs = batch.outputs.iter().zip(&batch.hashes.lookup_keys);
        entries.extend(outputs.filter_map(|(output, key)| {
            Some(Entry {
                key: key.as_ref()?,
                output,
                batch: &batch.info,
            })
        }));
    }
    let mut keys = HashSet::with_capacity(entries.len());
    entries.retain(|entry| keys.insert(entry.key));
    let table_count = entries.len().div_ceil(1 << MAX_DEPTH).max(1);
    let get_start = |index| index * entries.len() / table_count;
    let tables = (0..table_count).map(|index| {
        let salt = Digest::from_value("shardnote 2 tick salt", &(after_epoch, seal_digest, index));
        let header = TickHeader {
            epoch,
            remaining_table_count: (table_count - 1 - index) as u16,
            salt: Salt(salt.0.as_chunks().0[0]),
            ..TickHeader::default()
        };
        TickTable::new(header, &entries[get_start(index)..get_start(index + 1)])
    });
    tables.collect()
}

impl Entry<'_> {
    fn encode_body(&self) -> Body {
        let (Self { output, batch, .. }, mut body) = (self, [0; BODY_SIZE]);
        let fields = (
            output.commitment,
            &output.ephemeral_key,
            &output.payee_ciphertext,
            batch.accept_mask,
            batch.timestamp_ms,
        );
        borsh::to_writer(body.as_mut_slice(), &fields).expect("the fields have BODY_SIZE bytes");
        body
    }
}

/// Returns the nodes of each level, from the leaves to the root.
fn build_levels(salt: Salt, entries: &[Entry]) -> Vec<Vec<Node>> {
    let mut leaves: Vec<_> = (entries.iter().enumerate())
        .map(|(index, entry)| salt.hash_leaf(index, entry.key, &entry.encode_body()))
        .collect();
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

impl TickTable {
    /// Builds the rows, and sets the root and the digest of `header`.
    fn new(header: TickHeader, entries: &[Entry]) -> Self {
        let mut table = Self {
            header,
            record_size: 0,
            stored_rows: vec![0; ROW_COUNT / 64],
            rows: Vec::new(),
        };
        if entries.is_empty() {
            return table;
        }
        let mut levels = build_levels(header.salt, entries);
        table.header.root = levels.pop().expect("the last level is the root")[0];
        table.record_size = PATH_OFFSET + levels.len() * NODE_SIZE;
        table.fill_rows(entries, &levels);
        let mut hasher = blake3::Hasher::new_derive_key("shardnote 2 tick rows");
        borsh::to_writer(&mut hasher, &table.stored_rows).expect("hashing cannot fail");
        let digest = blake3::keyed_hash(hasher.finalize().as_bytes(), &table.rows);
        table.header.rows_digest = digest.as_bytes().as_chunks().0[0];
        table
    }

    pub fn row_size(&self) -> usize {
        self.record_size.max(1).next_multiple_of(LINE_SIZE)
    }

    fn fill_rows(&mut self, entries: &[Entry], levels: &[Vec<Node>]) {
        let row_indexes = Vec::from_iter(entries.iter().map(|entry| derive_row_indexes(entry.key)));
        let (order, row_size) = (peel_entries(&row_indexes), self.row_size());
        let mut offsets = vec![None; ROW_COUNT];
        for &(_, row) in &order {
            self.stored_rows[row / 64] |= 1 << (row % 64);
            offsets[row] = Some(0);
        }
        for (rank, offset) in offsets.iter_mut().flatten().enumerate() {
            *offset = rank * row_size;
        }
        self.rows = vec![0; order.len() * row_size];
        let mut record = vec![0; row_size];
        for &(index, free_row) in order.iter().rev() {
            record[..BODY_SIZE].copy_from_slice(&entries[index].encode_body());
            record[BODY_SIZE..PATH_OFFSET].copy_from_slice(&(index as u16).to_le_bytes());
            let path = record[PATH_OFFSET..self.record_size].as_chunks_mut().0;
            for (level, sibling) in path.iter_mut().enumerate() {
                *sibling = levels[level][(index >> level) ^ 1];
            }
            let other_rows = row_indexes[index]
                .into_iter()
                .filter(|&row| row != free_row);
            for offset in other_rows.filter_map(|row| offsets[row]) {
                xor_into(&mut record, &self.rows[offset..][..row_size]);
            }
            let offset = offsets[free_row].expect("every free row is stored");
            self.rows[offset..][..row_size].copy_from_slice(&record);
        }
    }
}
