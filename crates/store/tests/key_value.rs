//! The contract of `Store`, checked on both implementations.

use std::ops::Bound::{Excluded, Included, Unbounded};

use shardnote_store::*;

const UNLIMITED: ScanLimit = ScanLimit {
    max_count: usize::MAX,
    max_bytes: usize::MAX,
};

fn check_both_stores(check: impl Fn(&dyn Store)) {
    check(&MemoryStore::new());
    let directory = tempfile::tempdir().unwrap();
    check(&FjallStore::open(directory.path()).unwrap());
}

fn put_keys(store: &dyn Store, keys: &[u8], value: u8, durability: Durability) {
    let mut batch = WriteBatch::new();
    for &key in keys {
        batch.put(Table::State, [key], [value; 9]);
    }
    store.write(batch, durability).unwrap();
}

fn scan_keys(reader: &dyn StoreReader, range: KeyRange<'_>, limit: ScanLimit) -> Vec<u8> {
    let entries = reader.scan(Table::State, range, limit).unwrap();
    entries.iter().map(|(key, _)| key[0]).collect()
}

fn list_keys(reader: &dyn StoreReader) -> Vec<u8> {
    scan_keys(reader, (Unbounded, Unbounded), UNLIMITED)
}

#[test]
fn last_operation_on_a_key_wins_and_tables_are_separate() {
    check_both_stores(|store| {
        let mut batch = WriteBatch::new();
        batch.put(Table::State, [1], [1]);
        batch.delete(Table::State, [1]);
        batch.delete(Table::Blocks, [1]);
        batch.put(Table::Blocks, [1], vec![2; 100_000]);
        store.write(batch, Durability::Buffered).unwrap();
        assert_eq!(store.get(Table::State, &[1]), Ok(None));
        assert_eq!(store.get(Table::Blocks, &[1]), Ok(Some(vec![2; 100_000])));
    });
}

#[test]
fn scan_respects_range_and_limits() {
    check_both_stores(|store| {
        put_keys(store, &[4, 1, 3, 2], 0, Durability::Buffered);
        let rows: [(KeyRange<'_>, usize, usize, &[u8]); 6] = [
            ((Included(&[2]), Excluded(&[4])), 9, 99, &[2, 3]),
            ((Excluded(&[1]), Unbounded), 2, 99, &[2, 3]),
            ((Unbounded, Unbounded), 9, 30, &[1, 2, 3]),
            ((Unbounded, Unbounded), 9, 0, &[1]),
            ((Included(&[3]), Included(&[2])), 9, 99, &[]),
            ((Excluded(&[2]), Excluded(&[2])), 9, 99, &[]),
        ];
        for (range, max_count, max_bytes, expected) in rows {
            assert_eq!(
                scan_keys(
                    store,
                    range,
                    ScanLimit {
                        max_count,
                        max_bytes
                    }
                ),
                expected
            );
        }
        let last_entry = store.get_last_entry(Table::State, (Unbounded, Excluded(&[4])));
        assert_eq!(last_entry.unwrap().unwrap().0, [3]);
    });
}

#[test]
fn snapshot_ignores_later_writes() {
    check_both_stores(|store| {
        put_keys(store, &[1], 1, Durability::Buffered);
        let snapshot = store.create_snapshot();
        put_keys(store, &[1, 2], 2, Durability::Buffered);
        assert_eq!(list_keys(&*snapshot), [1]);
        assert_eq!(snapshot.get(Table::State, &[1]), Ok(Some(vec![1; 9])));
    });
}

#[test]
fn each_snapshot_keeps_its_answer_while_a_key_comes_and_goes() {
    check_both_stores(|store| {
        let mut snapshots = Vec::new();
        for step in 0..9 {
            let mut deletion = WriteBatch::new();
            deletion.delete(Table::State, [1]);
            match step % 4 {
                1 => put_keys(store, &[1], 1, Durability::Buffered),
                3 => (store.ingest(Table::State, &mut [(vec![1], vec![])].into_iter())).unwrap(),
                _ => store.write(deletion, Durability::Buffered).unwrap(),
            }
            snapshots.push((store.create_snapshot(), step % 2 == 1));
            for (snapshot, is_present) in snapshots.iter().chain(snapshots.iter().rev()) {
                let value = snapshot.get(Table::State, &[1]).unwrap();
                assert_eq!(value.is_some(), *is_present, "step={step}");
            }
            snapshots[step].0.get(Table::State, &[1]).unwrap();
        }
    });
}

#[test]
fn ingestion_loads_sorted_keys_or_nothing() {
    check_both_stores(|store| {
        let ingest = |keys: [u8; 3]| {
            store.ingest(
                Table::State,
                &mut keys.into_iter().map(|key| (vec![key], vec![])),
            )
        };
        assert_eq!(
            ingest([1, 2, 2]),
            Err(StoreError::UnsortedKeys { entry_index: 2 })
        );
        assert!(list_keys(store).is_empty());
        ingest([1, 2, 3]).unwrap();
        assert_eq!(list_keys(store), [1, 2, 3]);
    });
}

#[test]
fn memory_store_drops_only_unsynced_writes() {
    let store = MemoryStore::new();
    put_keys(&store, &[1], 1, Durability::Buffered);
    put_keys(&store, &[2], 1, Durability::Synced);
    put_keys(&store, &[1, 3], 2, Durability::Buffered);
    put_keys(&store, &[1], 3, Durability::Buffered);
    store.drop_unsynced_writes();
    assert_eq!(list_keys(&store), [1, 2]);
    assert_eq!(store.get(Table::State, &[1]), Ok(Some(vec![1; 9])));
    store.set_disk_full(true);
    assert_eq!(
        store.write(WriteBatch::new(), Durability::Synced),
        Err(StoreError::DiskFull)
    );
}

#[test]
fn fjall_store_does_not_replay_older_writes_over_ingested_entries() {
    let directory = tempfile::tempdir().unwrap();
    let store = FjallStore::open(directory.path()).unwrap();
    put_keys(&store, &[1, 2], 1, Durability::Synced);
    store
        .ingest(Table::State, &mut [(vec![2], vec![7])].into_iter())
        .unwrap();
    put_keys(&store, &[3], 1, Durability::Buffered);
    drop(store);
    let store = FjallStore::open(directory.path()).unwrap();
    assert_eq!(list_keys(&store), [1, 2, 3]);
    assert_eq!(store.get(Table::State, &[2]), Ok(Some(vec![7])));
}

#[test]
fn fjall_store_refuses_a_second_process_and_another_format_version() {
    let directory = tempfile::tempdir().unwrap();
    let store = FjallStore::open(directory.path()).unwrap();
    assert_eq!(
        FjallStore::open(directory.path()).err(),
        Some(StoreError::Locked)
    );
    let mut batch = WriteBatch::new();
    batch.put(
        Table::Metadata,
        *b"store_format_version",
        99u32.to_be_bytes(),
    );
    store.write(batch, Durability::Synced).unwrap();
    drop(store);
    let expected = StoreError::UnsupportedVersion {
        format_version: 99,
        supported_version: FORMAT_VERSION,
    };
    assert_eq!(FjallStore::open(directory.path()).err(), Some(expected));
}

#[test]
fn a_cleared_table_stays_empty_after_reopening_and_its_files_are_deleted() {
    let (directory, tables) = (
        tempfile::tempdir().unwrap(),
        [Table::Blocks, Table::Headers],
    );
    let store = FjallStore::open(directory.path()).unwrap();
    // The first value is flushed to a file, and the second one is only in the journal.
    for (key, size) in [(1, 17 << 20), (2, 100)] {
        let mut batch = WriteBatch::new();
        batch.put(Table::State, [key], [7]);
        tables
            .iter()
            .for_each(|&table| batch.put(table, [key], vec![1; size]));
        store.write(batch, Durability::Synced).unwrap();
    }
    tables
        .iter()
        .for_each(|&table| store.clear_table(table).unwrap());
    drop(store);
    let store = FjallStore::open(directory.path()).unwrap();
    assert_eq!(
        tables.map(|table| store.iterate_table(table).count()),
        [0, 0]
    );
    assert_eq!(store.iterate_table(Table::State).count(), 2);
    let files = walkdir::WalkDir::new(directory.path().join("keyspaces")).into_iter();
    let size: u64 = files
        .map(|file| file.unwrap().metadata().unwrap().len())
        .sum();
    assert!(size < 1 << 20, "size={size}");
}

/// Older releases refuse version 4, so they cannot take a store with links or without blocks for a damaged one.
#[test]
fn fjall_store_writes_version_4_and_upgrades_versions_1_to_3() {
    let (directory, key) = (tempfile::tempdir().unwrap(), *b"store_format_version");
    let expected_version = Ok(Some(4u32.to_be_bytes().to_vec()));
    for old_version in [1u32, 2, 3] {
        let store = FjallStore::open(directory.path()).unwrap();
        assert_eq!(store.get(Table::Metadata, &key), expected_version);
        let mut batch = WriteBatch::new();
        batch.put(Table::Metadata, key, old_version.to_be_bytes());
        batch.put(Table::State, [1], [7]);
        store.write(batch, Durability::Synced).unwrap();
        drop(store);
        let store = FjallStore::open(directory.path()).unwrap();
        assert_eq!(store.get(Table::Metadata, &key), expected_version);
        assert_eq!(store.get(Table::State, &[1]), Ok(Some(vec![7])));
    }
}

#[test]
fn a_repeated_quarantine_keeps_the_larger_store() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path().join("store");
    for (block_size, expected_size) in [(1 << 20, 1 << 20), (1, 1 << 20), (4 << 20, 4 << 20)] {
        let mut batch = WriteBatch::new();
        batch.put(Table::Blocks, [1], vec![1; block_size]);
        (FjallStore::open(&directory)
            .unwrap()
            .write(batch, Durability::Synced))
        .unwrap();
        quarantine_store(&directory).unwrap();
        assert!(!directory.exists());
        let kept = FjallStore::open(&temporary.path().join("store.corrupt")).unwrap();
        let block = kept.get(Table::Blocks, &[1]).unwrap().unwrap();
        assert_eq!(block.len(), expected_size);
    }
}
