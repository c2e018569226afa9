//! The format of a tick table, in which the XOR of the 3 rows of a lookup key is that key's record.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    encryption::{CompactOutput, PAYEE_CIPHERTEXT_SIZE},
    impl_redacted_debug,
    settlement::AcceptMask,
    tag::{LookupKey, Tag},
};

const SEGMENT_ROW_COUNT: usize = 7168;
pub(crate) const ROW_COUNT: usize = 3 * SEGMENT_ROW_COUNT;
/// The bytes of one slot's selection.
pub const SELECTION_SIZE: usize = ROW_COUNT / 8;
/// The most slots of one standing query.
pub const MAX_STANDING_SLOT_COUNT: usize = 8;
/// A table has at most 2^`MAX_DEPTH` records.
pub(crate) const MAX_DEPTH: usize = 14;
/// An answer starts with this many zero bytes, which the masks turn into a MAC of the header. At the
/// end of the answer, a truncation would move them onto a record, and test a guessed lookup key.
pub(crate) const MAC_SIZE: usize = 8;
/// The output without its tag, the accept mask and the timestamp.
pub(crate) const BODY_SIZE: usize = 64 + PAYEE_CIPHERTEXT_SIZE + 16 + 8;
/// A record is a body, its leaf index and its path.
#[cfg(feature = "operator")]
pub(crate) const PATH_OFFSET: usize = BODY_SIZE + size_of::<u16>();
pub(crate) const NODE_SIZE: usize = 10;

pub(crate) type Body = [u8; BODY_SIZE];
pub(crate) type Node = [u8; NODE_SIZE];

/// Depends on the table's last seal, so no payer knows it before its output is in the table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Salt(pub [u8; 16]);

/// Describes a tick table. The peers' masks authenticate it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TickHeader {
    /// The last epoch of the tick.
    pub(crate) epoch: u64,
    /// The number of further tables of the tick.
    pub(crate) remaining_table_count: u16,
    pub(crate) salt: Salt,
    pub(crate) root: Node,
    pub(crate) rows_digest: [u8; 16],
}

/// An output that all 4 operators list under a lookup key. No certificate covers it.
#[derive(Clone, PartialEq, Eq)]
pub struct TickRecord {
    /// Its tag is a placeholder.
    pub output: CompactOutput,
    pub accept_mask: AcceptMask,
    /// The timestamp of the shard block.
    pub timestamp_ms: u64,
}

impl_redacted_debug!(TickRecord);

/// The rows depend only on `key`, so one selection serves every table.
pub(crate) fn derive_row_indexes(key: &LookupKey) -> [usize; 3] {
    std::array::from_fn(|segment| {
        let word = u32::from_le_bytes(key.as_chunks().0[segment]);
        segment * SEGMENT_ROW_COUNT + word as usize % SEGMENT_ROW_COUNT
    })
}

impl Salt {
    /// Each position has its own hash function, so a forgery needs a second preimage of 80 bits.
    pub fn hash_node(&self, level: usize, index: usize, input: &[u8]) -> Node {
        let position = (level as u128) << 64 | index as u128;
        let key = [self.0, position.to_le_bytes()];
        let hash = blake3::keyed_hash(&key.as_flattened().as_chunks().0[0], input);
        hash.as_bytes().as_chunks().0[0]
    }

    pub fn hash_leaf(&self, index: usize, key: &LookupKey, body: &Body) -> Node {
        let mut input = [0; BODY_SIZE + size_of::<LookupKey>()];
        input[..BODY_SIZE].copy_from_slice(body);
        input[BODY_SIZE..].copy_from_slice(key);
        self.hash_node(0, index, &input)
    }
}

impl TickHeader {
    /// Returns a value that increases from each table of a standing query to the next.
    pub(crate) fn table_number(&self) -> (u64, Reverse<u16>) {
        (self.epoch, Reverse(self.remaining_table_count))
    }

    /// Rule TICK-2: returns `None` both for an absent `key` and for a corrupt `record`.
    pub(crate) fn open_record(&self, key: &LookupKey, record: &[u8]) -> Option<TickRecord> {
        let (body, rest) = record.split_first_chunk()?;
        let (&index, path) = rest.split_first_chunk()?;
        let index = usize::from(u16::from_le_bytes(index));
        let mut node = self.salt.hash_leaf(index, key, body);
        for (level, &sibling) in path.as_chunks().0.iter().enumerate().take(MAX_DEPTH) {
            let mut children = [sibling; 2];
            children[(index >> level) % 2] = node;
            node = (self.salt).hash_node(level + 1, index >> (level + 1), children.as_flattened());
        }
        if node != self.root {
            return None;
        }
        let (commitment, ephemeral_key, payee_ciphertext, accept_mask, timestamp_ms) =
            borsh::from_slice(body).ok()?;
        Some(TickRecord {
            output: CompactOutput {
                commitment,
                ephemeral_key,
                tag: Tag::Unsigned([0; _]),
                payee_ciphertext,
            },
            accept_mask,
            timestamp_ms,
        })
    }
}
