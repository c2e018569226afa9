//! Compaction, which runs on the store's own thread.

use std::time::Duration;

use shardnote_store::*;

fn create_entry(index: u64) -> Entry {
    let filler = index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes();
    let key = [&index.to_be_bytes()[3..], &filler.repeat(4)[4..]].concat();
    (key, Vec::new())
}

fn wait_until(is_done: impl Fn() -> bool) {
    while !is_done() {
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn count_entries(entries: EntryIterator) -> usize {
    entries.collect::<Result<Vec<_>, _>>().unwrap().len()
}

#[test]
fn an_aged_state_is_compacted_into_its_bottom_level_across_a_reopen() {
    const ENTRY_COUNT: u64 = 3_800_000;
    let directory = tempfile::tempdir().unwrap();
    let store = FjallStore::open(directory.path()).unwrap();
    let mut entries = (0..ENTRY_COUNT).map(create_entry);
    store.ingest_aged_state(ENTRY_COUNT, &mut entries).unwrap();
    let levels = store.list_state_levels();
    assert!(levels[..5].concat().is_empty() && !levels[5].is_empty());
    drop(store);

    let store = FjallStore::open(directory.path()).unwrap();
    wait_until(|| {
        let files = store.list_state_levels().concat();
        levels[6].iter().any(|file| !files.contains(file))
    });
    let files = store.list_state_levels().concat();
    let entry_count: u64 = files.iter().map(|file| file.entry_count).sum();
    assert_eq!(entry_count, ENTRY_COUNT);
    for (key, value) in (0..ENTRY_COUNT).step_by(997).map(create_entry) {
        assert_eq!(store.get(Table::State, &key), Ok(Some(value)));
    }
}

#[test]
fn an_iterator_yields_the_live_entries_of_its_start() {
    let directory = tempfile::tempdir().unwrap();
    let store = FjallStore::open(directory.path()).unwrap();
    let ingest = |start| {
        let mut entries = (start..start + 10_000).map(create_entry);
        store.ingest(Table::State, &mut entries).unwrap();
    };
    (0..3).for_each(ingest);
    let mut batch = WriteBatch::new();
    batch.delete(Table::State, create_entry(5).0);
    store.write(batch, Durability::Buffered).unwrap();
    let entries = store.iterate_table(Table::State);
    // These overlap, so level 0 reaches its threshold and the iterator's files are replaced.
    (10..30).for_each(ingest);
    wait_until(|| store.list_state_levels()[0].len() < 4);
    assert_eq!(count_entries(entries), 10_001);
    let entries = store.iterate_table(Table::State);
    assert_eq!(count_entries(entries), 10_028);
}
