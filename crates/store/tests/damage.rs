//! Damaged files give an error or the right answer, and a torn journal is not damage.

use std::fs::{self, File};
use std::ops::Bound::Unbounded;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use shardnote_store::*;
use tempfile::TempDir;

const SECTOR_SIZE: usize = 512;
const KEY_COUNT: u16 = 150;

fn create_entry(index: u16) -> Entry {
    (index.to_be_bytes().repeat(16), vec![index as u8])
}

/// Creates a directory in memory if there is one, because these tests open thousands of stores.
fn create_directory() -> TempDir {
    (tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())).unwrap()
}

/// The contents of a store's files, without the unwritten ends of its journals.
struct Image(Vec<(PathBuf, Vec<u8>)>);

impl Image {
    fn capture(write: impl FnOnce(&FjallStore)) -> Self {
        let directory = create_directory();
        write(&FjallStore::open(directory.path()).unwrap());
        // Opening truncates the journal.
        drop(FjallStore::open(directory.path()).unwrap());
        let files = walkdir::WalkDir::new(directory.path()).sort_by_file_name();
        let files = files.into_iter().map(Result::unwrap);
        let files = files.filter(|file| file.path().is_file()).map(|file| {
            let path = file.path().strip_prefix(directory.path()).unwrap();
            (path.to_owned(), fs::read(file.path()).unwrap())
        });
        Self(files.collect())
    }

    fn get_file(&self, path: &str) -> &[u8] {
        let mut files = self.0.iter();
        &files.find(|(other, _)| other == Path::new(path)).unwrap().1
    }

    /// Returns a copy of the store in which `bytes` replace those at `offset` of the file at `path`.
    fn restore_with(&self, path: impl AsRef<Path>, offset: usize, bytes: &[u8]) -> TempDir {
        let directory = create_directory();
        for (path, contents) in &self.0 {
            let path = directory.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, contents).unwrap();
        }
        let file = File::options()
            .write(true)
            .open(directory.path().join(path));
        file.unwrap().write_all_at(bytes, offset as u64).unwrap();
        directory
    }
}

/// Writes a batch like a block's: one state entry, a value of several sectors, and the head.
fn write_block(store: &FjallStore, height: u16, durability: Durability) {
    let (mut batch, (key, value)) = (WriteBatch::new(), create_entry(height));
    batch.put(Table::State, key, value);
    batch.put(Table::Blocks, height.to_be_bytes(), vec![7; 2000]);
    batch.put(Table::Metadata, *b"head", height.to_be_bytes());
    store.write(batch, durability).unwrap();
}

/// Returns the height of the head, after it has checked that exactly the blocks up to it are stored.
fn check_blocks(store: &FjallStore) -> u16 {
    let head = store.get(Table::Metadata, b"head").unwrap();
    let head = head.map_or(0, |head| u16::from_be_bytes(head.try_into().unwrap()));
    for height in 1..=5 {
        let entry = store.get(Table::State, &create_entry(height).0).unwrap();
        let block = store.get(Table::Blocks, &height.to_be_bytes()).unwrap();
        assert_eq!(entry.is_some(), height <= head, "height={height}");
        assert_eq!(block, (height <= head).then(|| vec![7; 2000]));
    }
    head
}

fn is_corrupt<T>(result: &Result<T, StoreError>) -> bool {
    matches!(result, Err(StoreError::Corrupt { .. }))
}

#[test]
fn a_power_loss_drops_only_unsynced_batches() {
    let write_synced = |store: &FjallStore| write_block(store, 1, Durability::Synced);
    let synced_size = Image::capture(write_synced).get_file("0.jnl").len();
    let image = Image::capture(|store| {
        write_synced(store);
        (2..=4).for_each(|height| write_block(store, height, Durability::Buffered));
    });
    let size = image.get_file("0.jnl").len();
    let holes = (synced_size / SECTOR_SIZE..size.div_ceil(SECTOR_SIZE))
        .map(|index| (index * SECTOR_SIZE).max(synced_size)..(index + 1) * SECTOR_SIZE);
    let unwritten_ends = (synced_size..size).step_by(29).map(|start| start..size);
    for range in holes.chain(unwritten_ends) {
        let directory = image.restore_with("0.jnl", range.start, &vec![0; range.len()]);
        let store = FjallStore::open(directory.path());
        let store = store.unwrap_or_else(|error| panic!("range={range:?}: {error}"));
        let head = check_blocks(&store);
        assert!((1..4).contains(&head), "range={range:?}, head={head}");
        write_block(&store, head + 1, Durability::Synced);
        drop(store);
        let store = FjallStore::open(directory.path()).unwrap();
        assert_eq!(check_blocks(&store), head + 1);
    }
}

#[test]
fn a_hole_before_a_flushed_batch_is_corruption() {
    let image = Image::capture(|store| {
        (1..=2).for_each(|height| write_block(store, height, Durability::Synced));
        // Ingestion flushes its table.
        store.ingest(Table::State, &mut [].into_iter()).unwrap();
    });
    let directory = image.restore_with("0.jnl", SECTOR_SIZE, &[0; SECTOR_SIZE]);
    assert!(is_corrupt(&FjallStore::open(directory.path())));
}

/// Writes a value with whole sectors of zeros, like the state of a zone or the root.
fn write_zeros(store: &FjallStore, durability: Durability) {
    let mut batch = WriteBatch::new();
    batch.put(Table::Metadata, *b"zeros", vec![0; 2048]);
    store.write(batch, durability).unwrap();
}

/// Returns the offset after the last batch of `journal` that holds `key`.
fn find_batch_end(journal: &[u8], key: &[u8]) -> usize {
    let key_offset = (journal.windows(key.len()).rposition(|bytes| bytes == key)).unwrap();
    let mut magics = journal[key_offset..].windows(4);
    key_offset + magics.position(|bytes| bytes == b"FJL\x03").unwrap() + 4
}

/// Asserts that two opens in a row find the store corrupt, and that neither changes the journal.
fn assert_stays_corrupt(directory: &Path, description: &str) {
    let journal = fs::read(directory.join("0.jnl")).unwrap();
    for open_index in 0..2 {
        let result = FjallStore::open(directory);
        assert!(
            is_corrupt(&result),
            "{description}, open_index={open_index}"
        );
    }
    assert!(fs::read(directory.join("0.jnl")).unwrap() == journal);
}

#[test]
fn a_flipped_bit_in_a_synced_batch_with_zero_sectors_is_corruption() {
    for later_block_count in [0, 2] {
        let image = Image::capture(|store| {
            write_zeros(store, Durability::Synced);
            (1..=later_block_count)
                .for_each(|height| write_block(store, height, Durability::Synced));
        });
        let offset = find_batch_end(image.get_file("0.jnl"), b"zeros") - 1000;
        let directory = image.restore_with("0.jnl", offset, &[1]);
        assert_stays_corrupt(
            directory.path(),
            &format!("later_block_count={later_block_count}"),
        );
    }
}

/// A store of format version 1 has no token, so no marker can tell its zeros from a hole.
#[test]
fn a_flipped_bit_among_zero_sectors_is_corruption_without_a_token() {
    let image = Image::capture(|store| write_zeros(store, Durability::Synced));
    let offset = find_batch_end(image.get_file("0.jnl"), b"zeros") - 1000;
    let directory = image.restore_with("0.jnl", offset, &[1]);
    fs::remove_file(directory.path().join("sync_token")).unwrap();
    assert_stays_corrupt(directory.path(), "no token");
}

#[test]
fn a_zeroed_sector_anywhere_in_synced_batches_is_corruption() {
    let image = Image::capture(|store| {
        write_block(store, 1, Durability::Synced);
        write_block(store, 2, Durability::Buffered);
        write_block(store, 3, Durability::Synced);
        write_block(store, 4, Durability::Buffered);
        store.write(WriteBatch::new(), Durability::Synced).unwrap();
    });
    for offset in (0..find_batch_end(image.get_file("0.jnl"), b"head")).step_by(SECTOR_SIZE) {
        let directory = image.restore_with("0.jnl", offset, &[0; SECTOR_SIZE]);
        assert_stays_corrupt(directory.path(), &format!("offset={offset}"));
    }
}

#[test]
fn a_power_loss_just_after_a_sync_keeps_the_synced_batch() {
    let image = Image::capture(|store| {
        write_block(store, 1, Durability::Synced);
        write_zeros(store, Durability::Buffered);
    });
    let journal = image.get_file("0.jnl");
    for start in find_batch_end(journal, b"head")..journal.len() {
        let length = SECTOR_SIZE - start % SECTOR_SIZE;
        let directory = image.restore_with("0.jnl", start, &vec![0; length]);
        let store = FjallStore::open(directory.path());
        let store = store.unwrap_or_else(|error| panic!("start={start}: {error}"));
        assert_eq!(check_blocks(&store), 1);
    }
}

/// A client chooses the bytes of a ciphertext, and must not turn a power loss into corruption.
#[test]
fn the_journal_of_another_store_inside_a_torn_batch_proves_no_sync() {
    let other = Image::capture(|store| write_zeros(store, Durability::Synced));
    let image = Image::capture(|store| {
        write_block(store, 1, Durability::Synced);
        write_block(store, 2, Durability::Buffered);
        let mut batch = WriteBatch::new();
        batch.put(Table::Headers, [1], other.get_file("0.jnl"));
        store.write(batch, Durability::Buffered).unwrap();
    });
    let offset = (find_batch_end(image.get_file("0.jnl"), b"head") / SECTOR_SIZE - 2) * SECTOR_SIZE;
    let directory = image.restore_with("0.jnl", offset, &[0; SECTOR_SIZE]);
    assert_eq!(
        check_blocks(&FjallStore::open(directory.path()).unwrap()),
        1
    );
}

/// The journal ends at the hole, so only the flushed file shows that the batch was synced.
#[test]
fn a_store_with_a_torn_flushed_batch_is_corrupt_at_every_open() {
    for table in [Table::State, Table::Blocks] {
        let image = Image::capture(|store| {
            write_block(store, 1, Durability::Buffered);
            store.ingest(table, &mut [].into_iter()).unwrap();
        });
        let journal = image.get_file("0.jnl");
        let offset = find_batch_end(journal, b"head") - 1000;
        let directory = image.restore_with("0.jnl", offset, &vec![0; journal.len() - offset]);
        assert_stays_corrupt(directory.path(), &format!("table={table:?}"));
    }
}

/// A gateway never syncs its blocks, but each flush does.
#[test]
fn a_zeroed_start_of_a_flushed_batch_is_corruption() {
    let flushes: [fn(&FjallStore); 2] = [
        |store| store.ingest(Table::State, &mut [].into_iter()).unwrap(),
        |store| {
            let mut batch = WriteBatch::new();
            batch.put(Table::Blocks, [9], vec![1; 17 << 20]);
            store.write(batch, Durability::Buffered).unwrap();
        },
    ];
    for (flush_index, flush) in flushes.into_iter().enumerate() {
        let image = Image::capture(|store| {
            write_zeros(store, Durability::Buffered);
            write_block(store, 1, Durability::Buffered);
            flush(store);
        });
        let offset = find_batch_end(image.get_file("0.jnl"), b"zeros");
        let directory = image.restore_with("0.jnl", offset, &[0; SECTOR_SIZE]);
        assert_stays_corrupt(directory.path(), &format!("flush_index={flush_index}"));
    }
}

fn get_fixture_path(format_version: u32) -> String {
    let directory = env!("CARGO_MANIFEST_DIR");
    format!("{directory}/tests/fixtures/store.v{format_version}")
}

#[test]
fn a_store_of_version_2_opens_and_its_markers_are_found() {
    let bytes = zstd::decode_all(File::open(get_fixture_path(2)).unwrap()).unwrap();
    let files: Vec<(String, Vec<u8>)> = borsh::from_slice(&bytes).unwrap();
    let image = Image(Vec::from_iter(
        files
            .into_iter()
            .map(|(path, contents)| (path.into(), contents)),
    ));
    let directory = image.restore_with("lock", 0, &[]);
    assert_eq!(
        check_blocks(&FjallStore::open(directory.path()).unwrap()),
        1
    );
    let offset = find_batch_end(image.get_file("0.jnl"), b"head") - 1500;
    let directory = image.restore_with("0.jnl", offset, &[0; 2 * SECTOR_SIZE]);
    assert_stays_corrupt(directory.path(), "format_version=2");
}

#[test]
#[ignore = "writes the fixture of a new format version"]
fn write_store_fixture() {
    let image = Image::capture(|store| write_block(store, 1, Durability::Synced));
    let files = (image.0.iter()).map(|(path, contents)| (path.to_str().unwrap(), contents));
    let bytes = borsh::to_vec(&Vec::from_iter(files)).unwrap();
    let file = File::create_new(get_fixture_path(FORMAT_VERSION)).unwrap();
    zstd::stream::copy_encode(&bytes[..], file, 0).unwrap();
}

#[test]
fn a_flipped_journal_bit_never_leaves_a_partial_history() {
    let image = Image::capture(|store| {
        (1..=2).for_each(|height| write_block(store, height, Durability::Synced));
        store.ingest(Table::State, &mut [].into_iter()).unwrap();
        write_block(store, 3, Durability::Synced);
    });
    let bytes = image.get_file("0.jnl").iter().enumerate();
    for (offset, byte) in bytes.filter(|&(offset, &byte)| byte != 7 || offset % 500 == 0) {
        let directory = image.restore_with("0.jnl", offset, &[byte ^ 1]);
        match FjallStore::open(directory.path()) {
            // A larger length in the last batch cannot be told from a torn write.
            Ok(store) => assert!(check_blocks(&store) >= 2, "offset={offset}"),
            result => assert!(is_corrupt(&result), "offset={offset}"),
        }
    }
}

/// Panics if a read of `directory` gives a wrong answer, and returns whether it is found corrupt.
fn check_reads(directory: &Path, entries: &[Entry]) -> bool {
    let mut error_count = 0;
    let mut check = |result: Result<bool, StoreError>| {
        assert!(result == Ok(true) || is_corrupt(&result), "{result:?}");
        error_count += usize::from(result.is_err());
    };
    let result = FjallStore::open(directory).map(|store| {
        for (key, value) in entries {
            check((store.get(Table::State, key)).map(|stored| stored.as_ref() == Some(value)));
        }
        let limit = ScanLimit {
            max_count: usize::MAX,
            max_bytes: usize::MAX,
        };
        let range = (Unbounded, Unbounded);
        check((store.scan(Table::State, range, limit)).map(|stored| stored == entries));
        let last_entry = store.get_last_entry(Table::State, range);
        check(last_entry.map(|entry| entry.as_ref() == entries.last()));
        let stored: Result<Vec<_>, _> = store.iterate_table(Table::State).collect();
        check(stored.map(|stored| stored == entries));
        true
    });
    check(result);
    error_count > 0
}

/// Returns a store whose state is in two files.
fn capture_state() -> (Image, Vec<Entry>) {
    let entries: Vec<_> = (0..KEY_COUNT).map(create_entry).collect();
    let image = Image::capture(|store| {
        for part in entries.chunks(usize::from(KEY_COUNT) - 10) {
            (store.ingest(Table::State, &mut part.iter().cloned())).unwrap();
        }
        while !store.list_state_levels()[0].is_empty() {
            std::thread::sleep(Duration::from_millis(1));
        }
    });
    (image, entries)
}

/// Covers the data blocks, filters, indexes, metadata and trailers of the files, and the manifest.
#[test]
fn a_flipped_bit_in_the_state_never_gives_a_wrong_answer() {
    let (image, entries) = capture_state();
    let files = (image.0.iter()).filter(|(path, _)| path.starts_with("keyspaces/1"));
    let (mut flip_count, mut detected_count) = (0, 0);
    for (path, contents) in files {
        // The first 4 KiB of the larger file are one data block.
        let is_sampled =
            |&offset: &usize| contents.len() < 4096 || offset > 4000 || offset % 97 == 0;
        for offset in (0..contents.len()).filter(is_sampled) {
            println!("path={path:?}, offset={offset}");
            let byte = contents[offset] ^ (1 << (offset % 8));
            let directory = image.restore_with(path, offset, &[byte]);
            flip_count += 1;
            detected_count += usize::from(check_reads(directory.path(), &entries));
        }
    }
    assert!(
        flip_count > 2000 && detected_count > flip_count * 9 / 10,
        "flip_count={flip_count}, detected_count={detected_count}"
    );
}

#[test]
fn a_missing_file_of_the_state_is_corruption() {
    let (image, entries) = capture_state();
    assert!(!check_reads(
        image.restore_with("lock", 0, &[]).path(),
        &entries
    ));
    for (path, _) in (image.0.iter()).filter(|(path, _)| path.starts_with("keyspaces/1")) {
        let directory = image.restore_with(path, 0, &[]);
        fs::remove_file(directory.path().join(path)).unwrap();
        assert!(check_reads(directory.path(), &entries), "path={path:?}");
    }
}

/// fjall seeks before the start of such a file, which fails with `EINVAL`.
#[test]
fn a_file_of_the_state_that_is_shorter_than_its_trailer_is_corruption() {
    let (image, entries) = capture_state();
    let mut paths = Vec::from_iter(image.0.iter().map(|(path, _)| path));
    paths.retain(|path| path.starts_with("keyspaces/1/tables"));
    assert_eq!(paths.len(), 2);
    for path in paths {
        let directory = image.restore_with(path, 0, &[]);
        fs::write(directory.path().join(path), [0; 10]).unwrap();
        assert!(check_reads(directory.path(), &entries), "path={path:?}");
    }
}
