//! Reads a whole table in the background, which verifies the checksum of each of its data blocks.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};

use fjall::{AbstractTree, Database, Keyspace};
use lsm_tree::Guard;

use crate::StoreError;
use crate::background::{BackgroundThreads, FULL_PAUSE};
use crate::page_cache::evict_pages;

/// On a busy core the scrub gets at least 0.2%.
const MAX_PAUSE_COUNT: u32 = 5;

/// A handle on the result of [`Store::start_scrub`](crate::Store::start_scrub).
#[derive(Clone, Default)]
pub struct Scrub(pub(crate) Arc<OnceLock<Result<u64, StoreError>>>);

impl Scrub {
    /// Returns the number of entries that the table had at the start, once all have been read.
    pub fn get_entry_count(&self) -> Result<Option<u64>, StoreError> {
        self.0.get().cloned().transpose()
    }
}

pub(crate) fn start_scrub(
    threads: &BackgroundThreads,
    database: &Database,
    keyspace: &Keyspace,
) -> Result<Scrub, StoreError> {
    // The iterator keeps only the files and memtables that it reads. A snapshot that stayed open
    // would keep every later memtable of every table in memory.
    let snapshot = database.snapshot();
    let entries = keyspace.tree.iter(snapshot.seqno(), None);
    let mut unread_files: Vec<_> = (keyspace.tree.current_version().iter_tables())
        .map(|table| (table.metadata.key_range.max().clone(), table.path.clone()))
        .collect();
    unread_files.sort_unstable_by(|a, b| b.cmp(a));
    let scrub = Scrub::default();
    let result = scrub.0.clone();
    threads.spawn_thread("store:scrub", MAX_PAUSE_COUNT, move |mut pacer| {
        let count_entries = AssertUnwindSafe(|| {
            let mut entry_count = 0;
            for entry in entries {
                let key = entry.key()?;
                entry_count += 1;
                while let Some((_, path)) = unread_files.pop_if(|(last_key, _)| *last_key <= key) {
                    // A table larger than memory must not evict other files' pages.
                    File::open(&*path).and_then(|file| evict_pages(&file)).ok();
                }
                if pacer.record_entry(|| FULL_PAUSE).is_err() {
                    return Ok(None);
                }
            }
            Ok(Some(entry_count))
        });
        let outcome = catch_unwind(count_entries).unwrap_or_else(|_| {
            let detail = "reading it panicked".to_owned();
            Err(StoreError::Corrupt { detail })
        });
        if let Some(outcome) = outcome.transpose() {
            result.get_or_init(|| outcome);
        }
    })?;
    Ok(scrub)
}
