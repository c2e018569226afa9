//! The in-memory store, with the disk faults that a simulation injects.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::key_value::{check_key_order, is_range_empty};
use crate::{
    Durability, Entry, EntryIterator, KeyRange, ScanLimit, Store, StoreError, StoreReader, Table,
    WriteBatch,
};

/// A deterministic [`Store`] that needs no files or threads.
#[derive(Default)]
pub struct MemoryStore {
    state: Mutex<MemoryState>,
}

#[derive(Clone, Default)]
struct MemoryState {
    tables: Tables,
    /// The value that each key had at the last sync, for the keys that were written since.
    undo_batch: WriteBatch,
    is_disk_full: bool,
}

/// Copy-on-write tables, so that a snapshot costs nothing until the next write.
#[derive(Clone, Default)]
struct Tables([Arc<TableEntries>; Table::ALL.len()]);

type TableEntries = BTreeMap<Vec<u8>, Vec<u8>>;

impl MemoryStore {
    /// Creates an empty store.
    pub fn new() -> Self {
        Self::default()
    }

    /// Reverts every batch since the last synced one, as a power loss does.
    pub fn drop_unsynced_writes(&self) {
        let mut state = self.lock_state();
        for ((table, key), value) in std::mem::take(&mut state.undo_batch).operations {
            state.tables.replace_value(table, key, value);
        }
    }

    /// While `is_disk_full`, every write fails with [`StoreError::DiskFull`].
    pub fn set_disk_full(&self, is_disk_full: bool) {
        self.lock_state().is_disk_full = is_disk_full;
    }

    fn lock_state(&self) -> MutexGuard<'_, MemoryState> {
        self.state
            .lock()
            .expect("no thread panics while it holds the store lock")
    }

    fn lock_writable_state(&self) -> Result<MutexGuard<'_, MemoryState>, StoreError> {
        let state = self.lock_state();
        if state.is_disk_full {
            Err(StoreError::DiskFull)
        } else {
            Ok(state)
        }
    }
}

/// A clone is an independent copy, like a disk image.
impl Clone for MemoryStore {
    fn clone(&self) -> Self {
        Self {
            state: Mutex::new(self.lock_state().clone()),
        }
    }
}

impl Tables {
    /// Sets or removes `key`, and returns its previous value.
    fn replace_value(
        &mut self,
        table: Table,
        key: Vec<u8>,
        value: Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let entries = Arc::make_mut(&mut self.0[table as usize]);
        match value {
            Some(value) => entries.insert(key, value),
            None => entries.remove(&key),
        }
    }

    fn iterate_range(
        &self,
        table: Table,
        range: KeyRange<'_>,
    ) -> impl DoubleEndedIterator<Item = Entry> {
        (!is_range_empty(range))
            .then(|| self.0[table as usize].range::<[u8], _>(range))
            .into_iter()
            .flatten()
            .map(|(key, value)| (key.clone(), value.clone()))
    }
}

impl StoreReader for Tables {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.0[table as usize].get(key).cloned())
    }

    fn scan(
        &self,
        table: Table,
        range: KeyRange<'_>,
        limit: ScanLimit,
    ) -> Result<Vec<Entry>, StoreError> {
        limit.collect_entries(self.iterate_range(table, range).map(Ok))
    }

    fn get_last_entry(
        &self,
        table: Table,
        range: KeyRange<'_>,
    ) -> Result<Option<Entry>, StoreError> {
        Ok(self.iterate_range(table, range).next_back())
    }

    fn iterate_table(&self, table: Table) -> EntryIterator {
        Box::new(
            TableEntries::clone(&self.0[table as usize])
                .into_iter()
                .map(Ok),
        )
    }
}

impl StoreReader for MemoryStore {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.lock_state().tables.get(table, key)
    }

    fn scan(
        &self,
        table: Table,
        range: KeyRange<'_>,
        limit: ScanLimit,
    ) -> Result<Vec<Entry>, StoreError> {
        self.lock_state().tables.scan(table, range, limit)
    }

    fn get_last_entry(
        &self,
        table: Table,
        range: KeyRange<'_>,
    ) -> Result<Option<Entry>, StoreError> {
        self.lock_state().tables.get_last_entry(table, range)
    }

    fn iterate_table(&self, table: Table) -> EntryIterator {
        self.lock_state().tables.iterate_table(table)
    }
}

impl Store for MemoryStore {
    fn write(&self, mut batch: WriteBatch, durability: Durability) -> Result<(), StoreError> {
        batch.invalidate_state_label();
        let mut state = self.lock_writable_state()?;
        for ((table, key), value) in batch.operations {
            let previous_value = state.tables.replace_value(table, key.clone(), value);
            state
                .undo_batch
                .operations
                .entry((table, key))
                .or_insert(previous_value);
        }
        if durability == Durability::Synced {
            state.undo_batch = WriteBatch::new();
        }
        Ok(())
    }

    fn create_snapshot(&self) -> Box<dyn StoreReader> {
        Box::new(self.lock_state().tables.clone())
    }

    fn ingest(
        &self,
        table: Table,
        entries: &mut dyn Iterator<Item = Entry>,
    ) -> Result<(), StoreError> {
        let mut batch = WriteBatch::new();
        for entry in check_key_order(entries) {
            let (key, value) = entry?;
            batch.put(table, key, value);
        }
        self.write(batch, Durability::Synced)
    }

    fn clear_table(&self, table: Table) -> Result<(), StoreError> {
        self.lock_writable_state()?.tables.0[table as usize] = Arc::default();
        let mut batch = WriteBatch::new();
        batch.delete(table, [0]);
        self.write(batch, Durability::Synced)
    }
}
