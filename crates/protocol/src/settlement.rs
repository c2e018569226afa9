//! Batches, accept masks, anchors and the spend rule of two-phase settlement.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroize;

use crate::{
    chain::{MAX_SHARD_COUNT, ShardId},
    digest::Digest,
    encryption::CompactOutput,
    field::FieldElement,
    poseidon::Domain,
};

/// Marks the shard index of a [`BatchSource`] that a ledger time follows.
const LEDGER_TIME_FLAG: u8 = MAX_SHARD_COUNT as u8;

/// One bit for each shard: set if the batch's receipts for it are minted, clear if refunded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize)]
pub struct AcceptMask(pub u128);

/// A leaf of a local tree or of the receipt tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize)]
pub struct Leaf {
    pub batch_root: FieldElement,
    pub source_shard: ShardId,
    pub accept_mask: AcceptMask,
}

/// Whose key spends a note.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spender {
    Owner,
    RefundOwner,
}

/// The state of a shard after one block, which a transaction proves membership in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnchorOpening {
    pub local_root: FieldElement,
    pub receipt_root: FieldElement,
    pub shard: ShardId,
    pub height: u64,
}

/// Commits to the outputs of one shard block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchContents {
    /// The root of the batch tree.
    pub root: FieldElement,
    /// See [`compute_outputs_digest`].
    pub outputs_digest: Digest,
    pub output_count: u32,
    /// The number of private transactions.
    pub transfer_count: u32,
}

/// A batch as its zone certifies it. It names no destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchHeader {
    pub source_shard: ShardId,
    /// Consecutive from 0 on each shard; also the leaf's position in the local tree.
    pub index: u64,
    /// The height of the shard block.
    pub height: u64,
    /// The timestamp of the shard block.
    pub timestamp_ms: u64,
    /// The ledger time of the shard block. `None` below block version 4.
    pub ledger_time_ms: Option<u64>,
    pub contents: BatchContents,
}

/// The encoding of a batch's shard and optional ledger time. Without a ledger time, it is only the
/// shard index, as in block versions 1 to 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchSource(pub ShardId, pub Option<u64>);

/// The root's one verdict on a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    pub batch: BatchHeader,
    pub accept_mask: AcceptMask,
}

impl AcceptMask {
    /// The mask of every leaf of a local tree.
    pub const ALL: Self = Self(u128::MAX);
    /// Refunds every receipt.
    pub const NONE: Self = Self(0);

    /// Tells whether the bit of `shard` is set.
    pub fn accepts(self, shard: ShardId) -> bool {
        usize::from(shard.0) < MAX_SHARD_COUNT && self.0 >> shard.0 & 1 == 1
    }

    /// Returns the mask with the bit of `shard`, which must exist, set.
    pub fn with_shard(self, shard: ShardId) -> Self {
        Self(self.0 | 1 << shard.0)
    }
}

impl Leaf {
    /// Rule TREE-2: `leaf = H(batch_root, source_shard, accept_mask)`.
    pub fn compute_hash(&self) -> FieldElement {
        FieldElement::hash_elements(Domain::Leaf, self.list_hash_inputs())
    }

    /// Like [`Self::compute_hash`] for each of `leaves`, and faster.
    pub fn compute_hashes(leaves: impl Iterator<Item = Self>) -> Vec<FieldElement> {
        FieldElement::hash_each(Domain::Leaf, leaves.map(|leaf| leaf.list_hash_inputs()))
    }

    fn list_hash_inputs(&self) -> [FieldElement; 3] {
        let (source_shard, accept_mask) = (self.source_shard.into(), self.accept_mask.0.into());
        [self.batch_root, source_shard, accept_mask]
    }

    /// Rule SPEND-1: returns where and by whom a note for `note_shard` under this leaf is spent.
    pub fn get_spender(&self, note_shard: ShardId) -> Option<(ShardId, Spender)> {
        if self.accept_mask.accepts(note_shard) {
            Some((note_shard, Spender::Owner))
        } else {
            (self.source_shard != note_shard).then_some((self.source_shard, Spender::RefundOwner))
        }
    }
}

impl AnchorOpening {
    /// Rule TREE-3: `anchor = H(local_root, minted_receipt_root, shard, height)`.
    pub fn compute_anchor(&self) -> FieldElement {
        FieldElement::hash_elements(
            Domain::Anchor,
            [
                self.local_root,
                self.receipt_root,
                self.shard.into(),
                self.height.into(),
            ],
        )
    }
}

impl BatchContents {
    /// Tells whether `outputs` are exactly this batch's outputs, in order.
    pub fn matches(&self, outputs: &[CompactOutput]) -> bool {
        compute_outputs_digest(outputs) == self.outputs_digest
    }
}

impl BorshSerialize for BatchSource {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match *self {
            Self(shard, None) => shard.serialize(writer),
            Self(shard, Some(time_ms)) => (shard.0 | LEDGER_TIME_FLAG, time_ms).serialize(writer),
        }
    }
}

impl BorshDeserialize for BatchSource {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let byte = u8::deserialize_reader(reader)?;
        let time_ms = (byte & LEDGER_TIME_FLAG != 0).then(|| u64::deserialize_reader(reader));
        Ok(Self(
            ShardId(byte & !LEDGER_TIME_FLAG),
            time_ms.transpose()?,
        ))
    }
}

impl BorshSerialize for BatchHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BatchSource(self.source_shard, self.ledger_time_ms).serialize(writer)?;
        (self.index, self.height, self.timestamp_ms, self.contents).serialize(writer)
    }
}

impl BorshDeserialize for BatchHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (BatchSource(source_shard, ledger_time_ms), index, height, timestamp_ms, contents) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            source_shard,
            index,
            height,
            timestamp_ms,
            ledger_time_ms,
            contents,
        })
    }
}

impl BatchHeader {
    /// Returns the time that rules MASK-5 and TAG-1 use: the ledger time, or else the timestamp.
    pub fn save_time_ms(&self) -> u64 {
        self.ledger_time_ms.unwrap_or(self.timestamp_ms)
    }

    /// Returns the batch's leaf in its shard's local tree.
    pub fn local_leaf(&self) -> Leaf {
        Decision {
            batch: *self,
            accept_mask: AcceptMask::ALL,
        }
        .leaf()
    }
}

impl Decision {
    /// Returns the batch's leaf in the receipt tree.
    pub fn leaf(&self) -> Leaf {
        Leaf {
            batch_root: self.batch.contents.root,
            source_shard: self.batch.source_shard,
            accept_mask: self.accept_mask,
        }
    }
}

/// Commits to the commitments, keys, tags and payee ciphertexts of a batch.
pub fn compute_outputs_digest(outputs: &[CompactOutput]) -> Digest {
    Digest::from_value("shardnote 1 batch outputs", outputs)
}
