//! The key-value interface.

use std::collections::BTreeMap;
use std::ops::Bound;

use crate::StoreError;

/// A key and its value.
pub type Entry = (Vec<u8>, Vec<u8>);

/// The entries of a table in ascending key order.
pub type EntryIterator = Box<dyn Iterator<Item = Result<Entry, StoreError>> + Send>;

/// The lower and the upper bound of a range of keys, in lexicographic order.
pub type KeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// An independent ordered key space. Keys have 1 to 65,535 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    /// The replicated key-value state of the ledger: nullifiers, accounts and anchors.
    /// Keys that start with 8 bytes `0xff` are reserved.
    State,
    /// Large values that are written once. Stores of versions 1 and 2 kept their blocks here.
    Blocks,
    /// Small records about blocks: an audit's digests, or the headers of a store of version 1 or 2.
    Headers,
    /// Small records of the process that owns the store.
    Metadata,
}

impl Table {
    /// Every table, in the order of the discriminants.
    pub const ALL: [Self; 4] = [Self::State, Self::Blocks, Self::Headers, Self::Metadata];
}

/// What a write survives once [`Store::write`] has returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// A process crash. A power loss may drop a suffix of the buffered batches.
    Buffered,
    /// A power loss. All earlier batches become durable too.
    Synced,
}

/// The bounds of one scan. A scan returns the first entry of its range whatever that entry's size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanLimit {
    /// The largest number of entries.
    pub max_count: usize,
    /// The largest sum of key and value lengths.
    pub max_bytes: usize,
}

impl ScanLimit {
    /// Collects the longest prefix of `entries` that is within the limit.
    pub(crate) fn collect_entries(
        self,
        entries: impl Iterator<Item = Result<Entry, StoreError>>,
    ) -> Result<Vec<Entry>, StoreError> {
        let mut collected = Vec::new();
        let mut byte_count = 0;
        for entry in entries.take(self.max_count) {
            let (key, value) = entry?;
            byte_count += key.len() + value.len();
            if byte_count > self.max_bytes && !collected.is_empty() {
                break;
            }
            collected.push((key, value));
        }
        Ok(collected)
    }
}

/// Puts and deletes that take effect together. The last operation on a key wins.
#[derive(Clone, Default)]
pub struct WriteBatch {
    // fjall gives all operations of a batch one sequence number, so a key must occur only once.
    pub(crate) operations: BTreeMap<(Table, Vec<u8>), Option<Vec<u8>>>,
}

impl WriteBatch {
    /// Creates an empty batch.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets `key` to `value`.
    pub fn put(&mut self, table: Table, key: impl Into<Vec<u8>>, value: impl Into<Vec<u8>>) {
        self.operations
            .insert((table, key.into()), Some(value.into()));
    }

    /// Removes `key`.
    pub fn delete(&mut self, table: Table, key: impl Into<Vec<u8>>) {
        self.operations.insert((table, key.into()), None);
    }

    /// Whether the batch has no operation.
    pub fn is_empty(&self) -> bool {
        self.operations.is_empty()
    }
}

/// Read access to a store or to a snapshot of it.
pub trait StoreReader: Send + Sync {
    /// Returns the value of `key`.
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;

    /// Returns the first entries of `range` in ascending key order.
    fn scan(
        &self,
        table: Table,
        range: KeyRange<'_>,
        limit: ScanLimit,
    ) -> Result<Vec<Entry>, StoreError>;

    /// Returns the entry of `range` with the greatest key.
    fn get_last_entry(
        &self,
        table: Table,
        range: KeyRange<'_>,
    ) -> Result<Option<Entry>, StoreError>;

    /// Returns the entries that `table` has now. Unlike a snapshot, the iterator keeps no later
    /// write in memory.
    fn iterate_table(&self, table: Table) -> EntryIterator;
}

/// A key-value store. Every call may block on the disk.
pub trait Store: StoreReader {
    /// Applies `batch` atomically, across tables too. An empty `Synced` batch syncs earlier batches.
    fn write(&self, batch: WriteBatch, durability: Durability) -> Result<(), StoreError>;

    /// Returns a view of all tables that later writes do not change.
    fn create_snapshot(&self) -> Box<dyn StoreReader>;

    /// Durably loads `entries`, whose keys must be strictly ascending, into `table`.
    ///
    /// This bypasses the journal, so it suits millions of entries. An entry replaces an existing one
    /// with the same key. On an error none is loaded. No concurrent call may write the same keys.
    fn ingest(
        &self,
        table: Table,
        entries: &mut dyn Iterator<Item = Entry>,
    ) -> Result<(), StoreError>;

    /// Durably deletes all entries of `table` without reading them. Their space is free once the
    /// store has been closed, at the latest.
    fn clear_table(&self, table: Table) -> Result<(), StoreError>;
}

/// Yields `entries`, with an error in place of each one whose key does not ascend.
pub(crate) fn check_key_order(
    entries: &mut dyn Iterator<Item = Entry>,
) -> impl Iterator<Item = Result<Entry, StoreError>> {
    let mut previous_key = Vec::new();
    entries.zip(0..).map(move |((key, value), entry_index)| {
        if key <= previous_key {
            return Err(StoreError::UnsortedKeys { entry_index });
        }
        previous_key.clone_from(&key);
        Ok((key, value))
    })
}

/// Whether the bounds of `range` leave no room for a key.
pub(crate) fn is_range_empty(range: KeyRange<'_>) -> bool {
    match range {
        (Bound::Included(start), Bound::Included(end)) => start > end,
        (
            Bound::Included(start) | Bound::Excluded(start),
            Bound::Included(end) | Bound::Excluded(end),
        ) => start >= end,
        _ => false,
    }
}
