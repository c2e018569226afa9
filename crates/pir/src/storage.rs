//! Where a gateway keeps its permanent tables.

use std::{
    collections::HashMap,
    fs,
    io::{self, Write},
    path::PathBuf,
    sync::{Arc, RwLock},
};

use quick_cache::{
    DefaultHashBuilder, OptionsBuilder, Weighter,
    sync::{Cache, DefaultLifecycle},
};
use shardnote_protocol::encoding::FORMAT_VERSION;
use tempfile::NamedTempFile;

/// About the size of a note table at 5.5 million outputs a day.
const TYPICAL_RECORD_SIZE: u64 = 4 << 20;

type Record = Arc<Vec<u8>>;

/// Names an immutable record by its page or generation index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RecordKey {
    NoteRows(u64),
    PageIndex(u64),
    PageTags(u64),
    /// Written last, so that it marks the page as complete.
    PageSummary(u64),
    TagRows(u64),
}

/// A map of immutable records.
pub trait Storage: Send + Sync {
    /// Stores a record atomically and durably.
    fn write_record(&self, key: RecordKey, record: Record) -> io::Result<()>;
    /// Fails with [`io::ErrorKind::NotFound`] if there is no such record.
    fn read_record(&self, key: RecordKey) -> io::Result<Record>;
}

/// Keeps every record in memory, for tests and benchmarks.
#[derive(Default)]
pub struct MemoryStorage(RwLock<HashMap<RecordKey, Record>>);

/// One file for each record, and a cache of the rows that queries read.
pub struct DirectoryStorage {
    directory: PathBuf,
    cache: Cache<RecordKey, Record, RecordWeighter>,
}

#[derive(Clone)]
struct RecordWeighter;

impl Weighter<RecordKey, Record> for RecordWeighter {
    fn weight(&self, _: &RecordKey, record: &Record) -> u64 {
        record.len() as u64
    }
}

impl Storage for MemoryStorage {
    fn write_record(&self, key: RecordKey, record: Record) -> io::Result<()> {
        (self.0.write().expect("no holder panics")).insert(key, record);
        Ok(())
    }

    fn read_record(&self, key: RecordKey) -> io::Result<Record> {
        let records = self.0.read().expect("no holder panics");
        (records.get(&key).cloned()).ok_or(io::ErrorKind::NotFound.into())
    }
}

impl DirectoryStorage {
    /// Opens or creates `directory`. The cache holds at most `cache_bytes`.
    pub fn open(directory: PathBuf, cache_bytes: u64) -> io::Result<Self> {
        fs::create_dir_all(&directory)?;
        // One shard, so that a record may take a large part of the capacity.
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(cache_bytes)
            .estimated_items_capacity(cache_bytes.div_ceil(TYPICAL_RECORD_SIZE) as usize)
            .build()
            .map_err(io::Error::other)?;
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        Ok(Self {
            directory,
            cache: Cache::with_options(options, RecordWeighter, hasher, lifecycle),
        })
    }

    fn get_path(&self, key: RecordKey) -> PathBuf {
        let (name, index) = match key {
            RecordKey::NoteRows(index) => ("note-rows", index),
            RecordKey::PageIndex(index) => ("page-index", index),
            RecordKey::PageTags(index) => ("page-tags", index),
            RecordKey::PageSummary(index) => ("page-summary", index),
            RecordKey::TagRows(index) => ("tag-rows", index),
        };
        (self.directory).join(format!("{name}-{index}.v{FORMAT_VERSION}"))
    }
}

impl Storage for DirectoryStorage {
    fn write_record(&self, key: RecordKey, record: Record) -> io::Result<()> {
        let mut file = NamedTempFile::new_in(&self.directory)?;
        file.write_all(&record)?;
        file.as_file().sync_data()?;
        file.persist(self.get_path(key))?;
        fs::File::open(&self.directory)?.sync_all()
    }

    fn read_record(&self, key: RecordKey) -> io::Result<Record> {
        let read_file = || fs::read(self.get_path(key)).map(Arc::new);
        match key {
            RecordKey::NoteRows(_) | RecordKey::TagRows(_) => {
                self.cache.get_or_insert_with(&key, read_file)
            }
            _ => read_file(),
        }
    }
}
