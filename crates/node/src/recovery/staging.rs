//! Rule STATE-3: holds the differences between the state table and a snapshot until that is verified.
//!
//! They are in an unnamed file, so memory does not depend on their number and a crash leaves nothing
//! behind. Every function blocks on the disk.

use crate::chain::get_lower_bound;
use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_store::{Durability, Entry, ScanLimit, Store, StoreError, Table, WriteBatch};
use std::{
    fs::File,
    io::{Read, Seek, Write},
    ops::Bound,
    path::Path,
};

const LOCAL_SCAN_LIMIT: ScanLimit = ScanLimit {
    max_count: 16 << 10,
    max_bytes: 4 << 20,
};

/// Consecutive entries of a snapshot.
pub(super) struct Part {
    /// The last key of the previous part; empty for the first.
    pub previous_key: Vec<u8>,
    pub entries: Vec<Entry>,
    pub is_last: bool,
}

/// One record of the file. `T` is an [`Entry`], or a reference to one.
#[derive(BorshSerialize, BorshDeserialize)]
enum Change<T> {
    DeletedKeys(Vec<Vec<u8>>),
    Entries(Vec<T>),
}

pub(super) struct StagedChanges {
    file: File,
    /// The size and the checksum of each record.
    records: Vec<(usize, blake3::Hash)>,
}

impl StagedChanges {
    pub fn create(directory: &Path) -> Result<Self, StoreError> {
        Ok(Self {
            file: tempfile::tempfile_in(directory)?,
            records: Vec::new(),
        })
    }

    /// Stages the deletion of the keys of `store` that `part` lacks in its range, and the entries that differ.
    pub fn add_part(&mut self, store: &dyn Store, part: &Part) -> Result<(), StoreError> {
        let upper_bound = match part.entries.last() {
            Some((key, _)) if !part.is_last => Bound::Included(&key[..]),
            _ => Bound::Unbounded,
        };
        let mut is_stored = vec![false; part.entries.len()];
        let mut previous_key = part.previous_key.clone();
        loop {
            let range = (get_lower_bound(&previous_key), upper_bound);
            let local_entries = store.scan(Table::State, range, LOCAL_SCAN_LIMIT)?;
            let Some((last_key, _)) = local_entries.last() else {
                break;
            };
            previous_key.clone_from(last_key);
            let mut deleted_keys = Vec::new();
            for (key, value) in local_entries {
                match part.entries.binary_search_by(|(other, _)| other.cmp(&key)) {
                    Ok(index) => is_stored[index] = part.entries[index].1 == value,
                    Err(_) => deleted_keys.push(key),
                }
            }
            if !deleted_keys.is_empty() {
                self.append_change(&Change::DeletedKeys(deleted_keys))?;
            }
        }
        let changed = (part.entries.iter().zip(is_stored)).filter(|(_, is_stored)| !is_stored);
        let entries = Vec::from_iter(changed.map(|(entry, _)| entry));
        if !entries.is_empty() {
            self.append_change(&Change::Entries(entries))?;
        }
        Ok(())
    }

    fn append_change(&mut self, change: &Change<&Entry>) -> Result<(), StoreError> {
        let bytes = borsh::to_vec(change)?;
        self.records.push((bytes.len(), blake3::hash(&bytes)));
        Ok(self.file.write_all(&bytes)?)
    }

    /// Applies the changes to the state table, which must be as it was when they were staged.
    pub fn write_changes(mut self, store: &dyn Store) -> Result<(), StoreError> {
        self.file.rewind()?;
        for (size, checksum) in self.records {
            let mut bytes = vec![0; size];
            self.file.read_exact(&mut bytes)?;
            if blake3::hash(&bytes) != checksum {
                let detail = "the file of a staged snapshot fails its checksum".to_owned();
                return Err(StoreError::Device { detail });
            }
            match borsh::from_slice(&bytes)? {
                Change::DeletedKeys(keys) => {
                    let mut batch = WriteBatch::new();
                    keys.into_iter()
                        .for_each(|key| batch.delete(Table::State, key));
                    store.write(batch, Durability::Buffered)?;
                }
                Change::Entries(entries) => store.ingest(Table::State, &mut entries.into_iter())?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use shardnote_store::{MemoryStore, StoreReader};
    use std::os::unix::fs::FileExt;

    #[test]
    fn a_damaged_record_does_not_reach_the_state() {
        let (store, part) = (
            MemoryStore::new(),
            Part {
                previous_key: Vec::new(),
                entries: vec![(vec![1; 33], Vec::new())],
                is_last: true,
            },
        );
        let mut changes = StagedChanges::create(&std::env::temp_dir()).unwrap();
        changes.add_part(&store, &part).unwrap();
        changes.file.write_all_at(&[2], 20).unwrap();
        assert!(matches!(
            changes.write_changes(&store),
            Err(StoreError::Device { .. })
        ));
        assert_eq!(store.iterate_table(Table::State).count(), 0);
    }
}
