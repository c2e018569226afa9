//! A store notices a rolled-back table and classifies a missing file.

use std::{
    fs,
    path::{Path, PathBuf},
};

use shardnote_store::*;

fn write_entry(store: &FjallStore, key: u8) {
    let mut batch = WriteBatch::new();
    batch.put(Table::State, [key], [key]);
    batch.put(Table::Metadata, STATE_LABEL_KEY, [key]);
    store.write(batch, Durability::Synced).unwrap();
}

fn write_label(store: &dyn Store) {
    let mut batch = WriteBatch::new();
    batch.put(Table::Metadata, STATE_LABEL_KEY, []);
    store.write(batch, Durability::Synced).unwrap();
}

fn is_unverified(store: &dyn Store) -> bool {
    (store.get(Table::Metadata, STATE_LABEL_KEY).unwrap()).is_none()
}

/// Writes until fjall has flushed every table and deleted its first journal.
fn rotate_journal(store: &FjallStore, directory: &Path) {
    for _ in 0..2000 {
        if !directory.join("0.jnl").exists() {
            return;
        }
        let mut batch = WriteBatch::new();
        batch.put(Table::Metadata, *b"padding", vec![1; 1 << 20]);
        store.write(batch, Durability::Buffered).unwrap();
    }
    panic!("the first journal still exists");
}

#[test]
fn notices_an_old_manifest_although_the_journal_restores_the_newest_entry() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, open_store) = (directory.path(), || {
        FjallStore::open(directory.path()).unwrap()
    });
    let store = open_store();
    let paths = ["current", "v0"].map(|name| directory.join("keyspaces/1").join(name));
    let old_files = paths.map(|path| (fs::read(&path).unwrap(), path));
    write_entry(&store, 1);
    rotate_journal(&store, directory);
    write_entry(&store, 2);
    drop(store);
    assert!(!is_unverified(&open_store()));

    old_files
        .iter()
        .for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    for _ in 0..2 {
        let store = open_store();
        let has_entry = |key| store.get(Table::State, &[key]).unwrap().is_some();
        assert_eq!(
            ([1, 2].map(has_entry), is_unverified(&store)),
            ([false, true], true)
        );
    }
    write_label(&open_store());
    write_entry(&open_store(), 3);
    assert!(!is_unverified(&open_store()));
}

#[test]
fn notices_a_lost_ingestion_and_a_deleted_journal() {
    for deletes_journal in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let open_store = || FjallStore::open(directory.path()).unwrap();
        let store = open_store();
        let paths = ["current", "v0"].map(|name| directory.path().join("keyspaces/1").join(name));
        let old_files = paths.map(|path| (fs::read(&path).unwrap(), path));
        (store.ingest(Table::State, &mut [(vec![1], vec![1])].into_iter())).unwrap();
        write_label(&store);
        drop(store);
        assert!(!is_unverified(&open_store()));
        match deletes_journal {
            true => fs::remove_file(directory.path().join("0.jnl")).unwrap(),
            false => old_files
                .iter()
                .for_each(|(bytes, path)| fs::write(path, bytes).unwrap()),
        }
        assert!(
            is_unverified(&open_store()),
            "deletes_journal={deletes_journal}"
        );
    }
}

#[test]
fn any_missing_file_is_harmless_or_noticed_and_never_an_unclassified_error() {
    for file_index in 0.. {
        let directory = tempfile::tempdir().unwrap();
        let store = FjallStore::open(directory.path()).unwrap();
        (store.ingest(Table::State, &mut [(vec![1], vec![1])].into_iter())).unwrap();
        write_entry(&store, 2);
        drop(store);
        let entries = walkdir::WalkDir::new(directory.path())
            .sort_by_file_name()
            .into_iter();
        let mut paths =
            (entries.map(|entry| entry.unwrap().into_path())).filter(|path| path.is_file());
        let Some(path) = paths.nth(file_index) else {
            return assert!(file_index > 15);
        };
        fs::remove_file(&path).unwrap();
        match FjallStore::open(directory.path()) {
            Err(StoreError::Corrupt { .. }) => assert!(!path.ends_with("lock")),
            Err(error) => panic!("path={path:?}: {error}"),
            Ok(store) => {
                let has_entry = |key| store.get(Table::State, &[key]).unwrap().is_some();
                assert!(
                    is_unverified(&store) || has_entry(1) && has_entry(2),
                    "path={path:?}"
                );
            }
        }
    }
}

#[test]
fn every_change_of_the_state_without_a_label_removes_the_label() {
    let directory = tempfile::tempdir().unwrap();
    let stores: [&dyn Store; 2] = [
        &FjallStore::open(directory.path()).unwrap(),
        &MemoryStore::new(),
    ];
    let changes: [fn(&dyn Store, Table); 3] = [
        |store, table| {
            let mut batch = WriteBatch::new();
            batch.delete(table, [1]);
            store.write(batch, Durability::Buffered).unwrap();
        },
        |store, table| (store.ingest(table, &mut [(vec![1], vec![1])].into_iter())).unwrap(),
        |store, table| store.clear_table(table).unwrap(),
    ];
    for store in stores {
        for (change_index, change_table) in changes.iter().enumerate() {
            write_label(store);
            change_table(store, Table::Headers);
            assert!(!is_unverified(store), "change_index={change_index}");
            change_table(store, Table::State);
            assert!(is_unverified(store), "change_index={change_index}");
        }
    }
}

/// Returns a closed store whose state is one verified file with the entry `key`, and that file's path.
fn create_store_with_file(key: u8) -> (tempfile::TempDir, PathBuf) {
    let directory = tempfile::tempdir().unwrap();
    let store = FjallStore::open(directory.path()).unwrap();
    (store.ingest(Table::State, &mut [(vec![key], vec![key; 100])].into_iter())).unwrap();
    write_label(&store);
    drop(store);
    assert!(!is_unverified(&FjallStore::open(directory.path()).unwrap()));
    let mut files = fs::read_dir(directory.path().join("keyspaces/1/tables")).unwrap();
    let path = files.next().unwrap().unwrap().path();
    (directory, path)
}

/// Every block of the other store's file has a valid checksum, and no lookup reads the flipped bit.
#[test]
fn an_open_finds_a_verified_file_that_was_replaced_or_modified() {
    let (_other_directory, other_path) = create_store_with_file(2);
    let other_contents = fs::read(other_path).unwrap();
    for is_replaced in [true, false] {
        let (directory, path) = create_store_with_file(1);
        let (contents, time) = (
            fs::read(&path).unwrap(),
            path.metadata().unwrap().modified(),
        );
        let mut modified_contents = contents.clone();
        modified_contents[60] ^= 1;
        fs::write(
            &path,
            if is_replaced {
                &other_contents
            } else {
                &modified_contents
            },
        )
        .unwrap();
        let file = fs::File::options().write(true).open(&path).unwrap();
        file.set_modified(time.unwrap()).unwrap();
        let result = FjallStore::open(directory.path()).map(drop);
        assert!(
            matches!(result, Err(StoreError::Corrupt { .. })),
            "{result:?}"
        );
        fs::write(&path, contents).unwrap();
        assert!(!is_unverified(&FjallStore::open(directory.path()).unwrap()));
    }
}

/// Each open scans the links, so their number must not grow with that of the blocks.
#[test]
fn a_flush_drops_the_replaced_links() {
    let directory = tempfile::tempdir().unwrap();
    let store = FjallStore::open(directory.path()).unwrap();
    for _ in 0..25_000 {
        let mut batch = WriteBatch::new();
        batch.put(Table::Metadata, STATE_LABEL_KEY, []);
        store.write(batch, Durability::Buffered).unwrap();
        drop(store.create_snapshot());
    }
    store.flush_table(Table::State).unwrap();
    let files = store.list_state_levels().concat();
    let entry_count: u64 = files.iter().map(|file| file.entry_count).sum();
    // fjall raises its watermark after every 10,000 snapshots, and compaction drops the newer links.
    assert!(entry_count < 15_000, "entry_count={entry_count}");
}
