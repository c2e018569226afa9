//! The key-value part of a shard's state: nullifiers, clear accounts and recent anchors.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_cryptography::lthash::LtHash;
use shardnote_protocol::{
    encoding::{decode, deserialize_trailing, encode, serialize_trailing},
    field::FieldElement,
    genesis::MULTISET_HASH_SIZE,
    genesis::{BlockTime, Timing},
    note::Nullifier,
    signature::PublicKey,
};

pub(crate) const ACCOUNT_PREFIX: u8 = b'a';
const ANCHOR_PREFIX: u8 = b'h';
pub(crate) const NULLIFIER_PREFIX: u8 = b'n';

/// The local store failed or holds a corrupt value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot read the ledger state: {0}")]
pub struct ReadError(pub String);

/// The entries after one block.
pub trait StateReader {
    /// Returns the value of `key`.
    fn read_entry(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ReadError>;
}

/// The entries that one block changes; `None` deletes.
pub type StateWrites = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// Entries in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryState(pub BTreeMap<Vec<u8>, Vec<u8>>);

/// A clear account. One that was never credited has the default value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub balance: u64,
    /// The number of debits so far.
    pub nonce: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AnchorRecord {
    pub anchor: FieldElement,
    pub timestamp_ms: u64,
    /// `None` below block version 4.
    #[borsh(
        serialize_with = "serialize_trailing",
        deserialize_with = "deserialize_trailing"
    )]
    pub ledger_time_ms: Option<u64>,
}

impl AnchorRecord {
    /// Rules ANCHOR-2 and ANCHOR-3, for the record of the block at `height`.
    pub fn has_expired_at(&self, timing: &Timing, height: u64, block: BlockTime) -> bool {
        let anchor = BlockTime {
            height,
            timestamp_ms: self.timestamp_ms,
            ledger_time_ms: self.ledger_time_ms,
        };
        timing.has_anchor_expired_at(anchor, block)
    }
}

/// An order-independent hash of all entries (LtHash), with which a snapshot is verified.
#[derive(Clone, Debug, Default)]
pub struct EntriesHash {
    hash: LtHash,
    entry_count: u64,
}

impl StateReader for MemoryState {
    fn read_entry(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ReadError> {
        Ok(self.0.get(key).cloned())
    }
}

impl MemoryState {
    /// Applies the writes of a block.
    pub fn apply_writes(&mut self, writes: &StateWrites) {
        for (key, value) in writes {
            match value {
                Some(value) => self.0.insert(key.clone(), value.clone()),
                None => self.0.remove(key),
            };
        }
    }
}

impl EntriesHash {
    /// Adds an entry.
    pub fn add_entry(&mut self, key: &[u8], value: &[u8]) {
        self.hash.add(&encode(&(key, value)));
        self.entry_count += 1;
    }

    /// Adds all entries of `other`, so that parts of a snapshot can be hashed in parallel.
    pub fn add_all(&mut self, other: &Self) {
        self.hash.combine(&other.hash);
        self.entry_count += other.entry_count;
    }

    /// Returns the number of entries, which bounds the length of a snapshot.
    pub fn entry_count(&self) -> u64 {
        self.entry_count
    }

    pub(crate) fn from_parts(hash: &[u8], entry_count: u64) -> Self {
        let hash =
            LtHash::decode(Copying(hash)).expect("every MULTISET_HASH_SIZE bytes are an LtHash");
        Self { hash, entry_count }
    }

    pub(crate) fn encode_hash(&self) -> Vec<u8> {
        self.hash.encode().into()
    }

    fn remove_entry(&mut self, key: &[u8], value: &[u8]) {
        self.hash.subtract(&encode(&(key, value)));
        self.entry_count -= 1;
    }
}

impl PartialEq for EntriesHash {
    fn eq(&self, other: &Self) -> bool {
        self.entry_count == other.entry_count && self.encode_hash() == other.encode_hash()
    }
}

impl Eq for EntriesHash {}

impl BorshSerialize for EntriesHash {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.encode_hash())?;
        self.entry_count.serialize(writer)
    }
}

impl BorshDeserialize for EntriesHash {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (hash, entry_count) = <([u8; MULTISET_HASH_SIZE], u64)>::deserialize_reader(reader)?;
        Ok(Self::from_parts(&hash, entry_count))
    }
}

/// The entries of the parent block with the changes of the block that is being built.
pub(crate) struct PendingEntries<'a> {
    parent: &'a dyn StateReader,
    /// For each changed key, its value in the parent and its new value.
    changes: BTreeMap<Vec<u8>, [Option<Vec<u8>>; 2]>,
}

impl StateReader for PendingEntries<'_> {
    fn read_entry(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ReadError> {
        match self.changes.get(key) {
            Some([_, value]) => Ok(value.clone()),
            None => self.parent.read_entry(key),
        }
    }
}

impl<'a> PendingEntries<'a> {
    pub fn new(parent: &'a dyn StateReader) -> Self {
        Self {
            parent,
            changes: BTreeMap::new(),
        }
    }

    /// Records a nullifier that [`is_spent`] has found absent.
    pub fn insert_nullifier(&mut self, nullifier: &Nullifier) {
        self.changes
            .insert(get_nullifier_key(nullifier), [None, Some(Vec::new())]);
    }

    pub fn write_account(&mut self, key: &PublicKey, account: &Account) -> Result<(), ReadError> {
        self.write_entry(get_account_key(key), Some(encode(account)))
    }

    pub fn write_anchor(
        &mut self,
        height: u64,
        record: Option<&AnchorRecord>,
    ) -> Result<(), ReadError> {
        self.write_entry(get_anchor_key(height), record.map(encode))
    }

    /// Applies the changes to `hash` and returns them.
    pub fn finish(self, hash: &mut EntriesHash) -> StateWrites {
        let writes = self
            .changes
            .into_iter()
            .map(|(key, [old_value, new_value])| {
                if let Some(value) = &old_value {
                    hash.remove_entry(&key, value);
                }
                if let Some(value) = &new_value {
                    hash.add_entry(&key, value);
                }
                (key, new_value)
            });
        writes.collect()
    }

    fn write_entry(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) -> Result<(), ReadError> {
        let old_value = match self.changes.remove(&key) {
            Some([old_value, _]) => old_value,
            None => self.parent.read_entry(&key)?,
        };
        self.changes.insert(key, [old_value, value]);
        Ok(())
    }
}

/// Tells whether the shard has recorded `nullifier`.
pub fn is_spent(reader: &dyn StateReader, nullifier: &Nullifier) -> Result<bool, ReadError> {
    Ok(reader.read_entry(&get_nullifier_key(nullifier))?.is_some())
}

/// Returns the clear account of `key`.
pub fn read_account(reader: &dyn StateReader, key: &PublicKey) -> Result<Account, ReadError> {
    Ok(read_value(reader, &get_account_key(key))?.unwrap_or_default())
}

pub(crate) fn read_anchor(
    reader: &dyn StateReader,
    height: u64,
) -> Result<Option<AnchorRecord>, ReadError> {
    read_value(reader, &get_anchor_key(height))
}

fn read_value<T: BorshDeserialize>(
    reader: &dyn StateReader,
    key: &[u8],
) -> Result<Option<T>, ReadError> {
    let value = reader.read_entry(key)?;
    value
        .map(|bytes| decode(&bytes).map_err(|error| ReadError(error.to_string())))
        .transpose()
}

fn get_nullifier_key(nullifier: &Nullifier) -> Vec<u8> {
    [&[NULLIFIER_PREFIX][..], &nullifier.0.to_bytes()].concat()
}

fn get_account_key(key: &PublicKey) -> Vec<u8> {
    [&[ACCOUNT_PREFIX][..], &key.0].concat()
}

fn get_anchor_key(height: u64) -> Vec<u8> {
    [&[ANCHOR_PREFIX][..], &height.to_be_bytes()].concat()
}
