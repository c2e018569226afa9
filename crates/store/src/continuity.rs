//! Binds the label to the contents of the state table, whichever files are old, foreign or missing.
//!
//! fjall keeps each table in its own files, and replays its journals over whatever it finds there. A
//! table can thus open with a hole, or with another store's entries, although its newest entries are
//! present. The state table therefore holds hidden *links*, whose keys are random:
//!
//! - A chain of links starts with a file that has an *origin* and a first link. No journal has these.
//! - Each batch with a label inserts a new link, and deletes the previous one.
//! - Each other change of the table inserts [`UNLABELED_KEY`], and ends the chain.
//!
//! Only an unbroken sequence of batches leaves exactly the origin and the last link, which the
//! metadata names beside the label. A lost or a foreign batch leaves a link that no batch deletes, so the
//! evidence survives flushes, compactions and interrupted opens.

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, OwnedWriteBatch};
use lsm_tree::ValueType;

use crate::StoreError;
use crate::ingestion::ingest_values;

/// Starts every hidden key of the state table.
const LINK_PREFIX: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xfflink";
const UNLABELED_KEY: &[u8] = LINK_PREFIX;

type LinkId = [u8; 16];

fn build_key(id: LinkId) -> Vec<u8> {
    [LINK_PREFIX, &id].concat()
}

/// Whether `key` of the state table is hidden from the store's owner.
pub(crate) fn is_link_key(key: &[u8]) -> bool {
    key.starts_with(LINK_PREFIX)
}

fn list_link_keys(state: &Keyspace) -> Result<Vec<Vec<u8>>, StoreError> {
    (state.prefix(LINK_PREFIX))
        .map(|guard| Ok(guard.key()?.to_vec()))
        .collect()
}

/// Ends every chain that `state` has, or that `batch` could be replayed over if it `changes_state`.
pub(crate) fn end_chain(
    batch: &mut OwnedWriteBatch,
    state: &Keyspace,
    changes_state: bool,
) -> Result<(), StoreError> {
    if changes_state || !list_link_keys(state)?.is_empty() {
        batch.insert(state, UNLABELED_KEY, []);
    }
    Ok(())
}

/// The two links that a labeled state table holds.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct LinkChain {
    origin: LinkId,
    last: LinkId,
}

impl LinkChain {
    /// Its key in [`crate::Table::Metadata`].
    pub const KEY: &[u8] = b"store_state_link";

    /// Flushes `state`, and replaces all of its links. No batch may be written meanwhile.
    pub fn start(database: &Database, state: &Keyspace) -> Result<Self, StoreError> {
        let chain = Self {
            origin: rand::random(),
            last: rand::random(),
        };
        let old_keys = list_link_keys(state)?.into_iter();
        let mut values = Vec::from_iter(old_keys.map(|key| (key, ValueType::Tombstone)));
        values.extend(chain.list_keys().map(|key| (key, ValueType::Value)));
        values.sort_by(|left, right| left.0.cmp(&right.0));
        let values = values.into_iter();
        let values = values.map(|(key, value_type)| Ok(((key, Vec::new()), value_type)));
        ingest_values(database, state, values)?;
        Ok(chain)
    }

    /// Replaces the last link with `batch`.
    pub fn advance(&mut self, batch: &mut OwnedWriteBatch, state: &Keyspace) {
        // A weak tombstone disappears with its value, so a flush keeps neither.
        batch.remove_weak(state, build_key(self.last));
        self.last = rand::random();
        batch.insert(state, build_key(self.last), []);
    }

    /// Whether `state` has every batch of this chain, and no other.
    pub fn matches_table(&self, state: &Keyspace) -> Result<bool, StoreError> {
        Ok(list_link_keys(state)? == self.list_keys())
    }

    fn list_keys(&self) -> [Vec<u8>; 2] {
        [self.origin.min(self.last), self.origin.max(self.last)].map(build_key)
    }
}
