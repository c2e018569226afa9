//! The format of a record table, in which the XOR of the 3 rows of a lookup key is that key's record.
//!
//! A record is its [`RecordBody`], the output's commitment with its siblings in the batch tree, the
//! siblings of its leaf in the receipt tree, its index in the table, and its BLAKE3 path to the table's
//! root. The commitment stands at its own index in its group, and the indexes follow the order of the
//! outputs. So neighboring records share most of their bytes, and a pass reads those only once.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    encryption::{CompactOutput, PAYEE_CIPHERTEXT_SIZE},
    impl_redacted_debug,
    poseidon::Domain,
    settlement::Leaf,
    tag::{LookupKey, Tag},
    tree::{ARITY, BATCH_TREE_DEPTH, MerklePath, get_empty_node},
    witness::TreeKind,
};

use crate::note_row::BatchInfo;

const SEGMENT_ROW_COUNT: usize = 10_240;
pub(crate) const ROW_COUNT: usize = 3 * SEGMENT_ROW_COUNT;
/// The bytes of one slot's selection.
pub(crate) const SELECTION_SIZE: usize = ROW_COUNT / 8;
/// The most lookup keys of one standing query.
pub const MAX_SLOT_COUNT: usize = 8;
/// An answer starts with this many zero bytes, which the masks turn into a MAC of the header. At the
/// end of the answer, a truncation would move them onto a record, and test a guessed lookup key.
pub(crate) const MAC_SIZE: usize = 8;
/// A record holds the siblings of at most this many levels of the receipt tree. One more level would
/// add 96 bytes to each record, and save about 64 of each update at the peak.
pub(crate) const MAX_SUBTREE_LEVEL: usize = 3;
/// The most levels of a table's BLAKE3 tree.
pub(super) const MAX_DEPTH: u8 = 15;
/// The longest encoding of a [`RecordBody`].
pub(crate) const BODY_SIZE: usize = INFO_OFFSET + 51;
/// The offsets of fields in a [`RecordBody`].
pub(crate) const OUTPUT_INDEX_OFFSET: usize = 8;
pub(crate) const INFO_OFFSET: usize = OUTPUT_INDEX_OFFSET + 2 + 32 + PAYEE_CIPHERTEXT_SIZE;
/// The siblings of one level of a Poseidon tree.
pub(crate) const LEVEL_SIZE: usize = (ARITY - 1) * size_of::<PoseidonNode>();

pub(crate) type PoseidonNode = [u8; 32];
pub(crate) type Node = [u8; 10];
pub(crate) type RecordIndex = u16;

/// Depends on the table's last seal, so no payer knows it before its output is in the table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Salt(pub [u8; 16]);

/// Describes a record table. The peers' masks authenticate it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TableHeader {
    /// The table covers the leaves of the receipt tree from here to `end_position`.
    pub first_position: u64,
    pub end_position: u64,
    pub batch_level_count: u8,
    pub receipt_level_count: u8,
    /// The levels of the BLAKE3 tree.
    pub depth: u8,
    pub salt: Salt,
    pub root: Node,
    /// The positions are instead those of a shard's local tree.
    pub is_local: bool,
}

/// An output without its commitment and its tag, which the BLAKE3 path replaces by its lookup key.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordBody {
    pub position: u64,
    pub output_index: u16,
    pub ephemeral_key: [u8; 32],
    pub payee_ciphertext: [u8; PAYEE_CIPHERTEXT_SIZE],
    pub info: BatchInfo,
}

/// An output that all 4 operators list under the lookup key of a slot.
#[derive(Clone, PartialEq, Eq)]
pub struct Record {
    pub slot_index: usize,
    /// Its tag is a placeholder.
    pub output: CompactOutput,
    pub batch_path: MerklePath,
    pub info: BatchInfo,
    pub leaf: Leaf,
    /// In the local tree, `info` has no epoch.
    pub tree: TreeKind,
    /// The position of `leaf` in `tree`, with its siblings within the table's leaves.
    pub leaf_path: MerklePath,
}

impl_redacted_debug!(Record);

/// The rows depend only on `key`, so one selection serves every table.
pub(crate) fn derive_row_indexes(key: &LookupKey) -> [usize; 3] {
    std::array::from_fn(|segment| {
        let word = u32::from_le_bytes(key.as_chunks().0[segment]);
        segment * SEGMENT_ROW_COUNT + word as usize % SEGMENT_ROW_COUNT
    })
}

/// Returns the level of the largest aligned subtree within `positions` that holds `position`, and at
/// most [`MAX_SUBTREE_LEVEL`].
pub(crate) fn find_subtree_level(position: u64, positions: &Range<u64>) -> usize {
    let is_within = |level: &usize| {
        let leaf_count = 1 << (2 * level);
        let start = position - position % leaf_count;
        start >= positions.start && start.saturating_add(leaf_count) <= positions.end
    };
    (1..=MAX_SUBTREE_LEVEL).take_while(is_within).count()
}

impl Salt {
    /// Each position has its own hash function, so a forgery needs a second preimage of 80 bits.
    pub fn hash_node(&self, level: usize, index: usize, input: &[u8]) -> Node {
        let position = (level as u128) << 64 | index as u128;
        let key = [self.0, position.to_le_bytes()];
        let hash = blake3::keyed_hash(&key.as_flattened().as_chunks().0[0], input);
        hash.as_bytes().as_chunks().0[0]
    }

    /// `contents` are the record up to its index.
    pub fn hash_leaf(&self, index: usize, key: &LookupKey, contents: &[u8]) -> Node {
        self.hash_node(0, index, &[key, contents].concat())
    }
}

impl TableHeader {
    pub fn positions(&self) -> Range<u64> {
        self.first_position..self.end_position
    }

    pub fn tree(&self) -> TreeKind {
        match self.is_local {
            true => TreeKind::Local,
            false => TreeKind::Receipt,
        }
    }

    pub fn is_valid(&self) -> bool {
        usize::from(self.batch_level_count) <= BATCH_TREE_DEPTH
            && usize::from(self.receipt_level_count) <= MAX_SUBTREE_LEVEL
            && self.depth <= MAX_DEPTH
    }

    /// Returns the offset of the receipt tree's siblings in a record.
    pub fn receipt_offset(&self) -> usize {
        BODY_SIZE + size_of::<PoseidonNode>() + usize::from(self.batch_level_count) * LEVEL_SIZE
    }

    /// Returns the offset of the index in a record.
    pub fn index_offset(&self) -> usize {
        self.receipt_offset() + usize::from(self.receipt_level_count) * LEVEL_SIZE
    }

    pub fn record_size(&self) -> usize {
        self.index_offset() + size_of::<RecordIndex>() + usize::from(self.depth) * size_of::<Node>()
    }

    /// Returns the size of the answer to one query.
    pub fn get_answer_size(&self, slot_count: usize) -> usize {
        MAC_SIZE + slot_count * self.record_size()
    }

    /// Rule RECORD-2: returns `None` both for an absent `key` and for corrupt `bytes`.
    pub fn open_record(&self, slot_index: usize, key: &LookupKey, bytes: &[u8]) -> Option<Record> {
        let (contents, rest) = bytes.split_at_checked(self.index_offset())?;
        let (&index, path) = rest.split_first_chunk()?;
        let index = usize::from(RecordIndex::from_le_bytes(index));
        let mut node = self.salt.hash_leaf(index, key, contents);
        for (level, &sibling) in path.as_chunks().0.iter().enumerate() {
            let mut children = [sibling; 2];
            children[(index >> level) % 2] = node;
            node = (self.salt).hash_node(level + 1, index >> (level + 1), children.as_flattened());
        }
        if node != self.root {
            return None;
        }
        let body = RecordBody::deserialize(&mut &contents[..BODY_SIZE]).ok()?;
        let batch_nodes = &contents[BODY_SIZE..self.receipt_offset()];
        let mut batch_nodes: Vec<PoseidonNode> = batch_nodes.as_chunks().0.to_vec();
        (batch_nodes.get_mut(..=usize::from(body.output_index) % ARITY)?).rotate_right(1);
        let commitment = borsh::from_slice(&batch_nodes[0]).ok()?;
        let mut batch_path =
            decode_path(body.output_index.into(), batch_nodes[1..].as_flattened())?;
        let empty_levels = batch_path.siblings.len()..BATCH_TREE_DEPTH;
        (batch_path.siblings)
            .extend(empty_levels.map(|level| [get_empty_node(Domain::BatchNode, level); _]));
        let mut leaf_path = decode_path(body.position, &contents[self.receipt_offset()..])?;
        (leaf_path.siblings).truncate(find_subtree_level(body.position, &self.positions()));
        Some(Record {
            slot_index,
            output: CompactOutput {
                commitment,
                ephemeral_key: body.ephemeral_key,
                tag: Tag::Unsigned([0; _]),
                payee_ciphertext: body.payee_ciphertext,
            },
            leaf: Leaf {
                batch_root: batch_path.compute_root(Domain::BatchNode, commitment),
                source_shard: body.info.source_shard,
                accept_mask: body.info.accept_mask,
            },
            tree: self.tree(),
            batch_path,
            info: body.info,
            leaf_path,
        })
    }
}

fn decode_path(position: u64, siblings: &[u8]) -> Option<MerklePath> {
    let levels = siblings.chunks(LEVEL_SIZE).map(borsh::from_slice);
    Some(MerklePath {
        position,
        siblings: levels.collect::<Result<_, _>>().ok()?,
    })
}
