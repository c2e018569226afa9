//! The blocks of a store of version 2.
//!
//! The archive code of commit e832dc8 wrote the records in `packed-archive.bin`: 260 epochs of one
//! shard with one transaction, whose first 256 heights are packed on every chain.

use std::ops::Bound::Unbounded;
use std::sync::Arc;

use shardnote_history::migrate_archive;
use shardnote_protocol::header::Header;
use shardnote_store::{
    Durability, Entry, FjallStore, Store, StoreError, StoreReader, Table, WriteBatch,
};

use crate::support::TestHistory;

struct OldArchive {
    store: FjallStore,
    /// The root, the zone and the shard.
    copies: Vec<TestHistory>,
    _directory: tempfile::TempDir,
}

impl OldArchive {
    fn load(modify_entry: impl Fn(&mut Entry)) -> Self {
        let (genesis, heads, tables): (String, Vec<Header>, [Vec<Entry>; 2]) =
            borsh::from_slice(include_bytes!("packed-archive.bin")).unwrap();
        let (genesis, directory) = (
            Arc::new(toml::from_str(&genesis).unwrap()),
            tempfile::tempdir().unwrap(),
        );
        let (store, mut batch) = (
            FjallStore::open(directory.path()).unwrap(),
            WriteBatch::new(),
        );
        for (table, entries) in [Table::Blocks, Table::Headers].into_iter().zip(tables) {
            for mut entry in entries {
                modify_entry(&mut entry);
                batch.put(table, entry.0, entry.1);
            }
        }
        store.write(batch, Durability::Synced).unwrap();
        let create_copy = |head: &Header| {
            let copy = TestHistory::new(&genesis, head.chain);
            copy.history.raise_head(head);
            copy
        };
        Self {
            store,
            copies: heads.iter().map(create_copy).collect(),
            _directory: directory,
        }
    }

    fn migrate_blocks(&self) -> Result<(), StoreError> {
        let histories = Vec::from_iter(self.copies.iter().map(|copy| copy.history.clone()));
        migrate_archive(&self.store, &histories)
    }

    fn has_records(&self) -> [bool; 2] {
        [Table::Blocks, Table::Headers].map(|table| {
            self.store
                .get_last_entry(table, (Unbounded, Unbounded))
                .unwrap()
                .is_some()
        })
    }
}

#[test]
fn packed_and_whole_blocks_are_durable_before_their_records_are_deleted() {
    let mut archive = OldArchive::load(|_| {});
    archive.copies[2].files.set_disk_full(true);
    assert_eq!(archive.migrate_blocks(), Err(StoreError::DiskFull));
    assert_eq!(archive.has_records(), [true; 2]);
    archive.copies[2].files.set_disk_full(false);
    archive.migrate_blocks().unwrap();
    assert_eq!(archive.has_records(), [false; 2]);
    for (copy, expected_counts) in
        archive
            .copies
            .iter_mut()
            .zip([(260, 256), (260, 256), (261, 255)])
    {
        copy.files.drop_unsynced_writes();
        copy.reopen();
        let blocks = copy.read_blocks();
        let pruned_count = blocks.iter().filter(|block| block.body.is_pruned()).count();
        assert_eq!((blocks.len(), pruned_count), expected_counts);
    }
}

#[test]
fn a_damaged_record_becomes_a_gap_and_the_tables_stay_until_it_is_filled() {
    let root_block_key = [&[0; 3][..], &258u64.to_be_bytes()].concat();
    let archive = OldArchive::load(|(key, value)| {
        if *key == root_block_key {
            value.pop();
        }
    });
    archive.migrate_blocks().unwrap();
    let TestHistory {
        history,
        committees,
        ..
    } = &archive.copies[0];
    assert_eq!(
        (
            history.coverage().missing_height_count,
            archive.has_records()
        ),
        (1, [true; 2])
    );

    let peer = OldArchive::load(|_| {});
    peer.migrate_blocks().unwrap();
    let frame = peer.copies[0].history.read_frame(258..259);
    assert_eq!(history.insert_frame(258..259, frame, committees, 0), Ok(1));
    archive.migrate_blocks().unwrap();
    assert_eq!(archive.has_records(), [false; 2]);
}
