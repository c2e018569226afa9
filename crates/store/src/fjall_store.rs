//! The on-disk store. `journal/store.md` has the measurements behind its configuration.

use std::panic::catch_unwind;
use std::path::Path;

use fjall::config::{CompressionPolicy, PinningPolicy};
use fjall::{
    AbstractTree, CompressionType, Database, Guard, Keyspace, KeyspaceCreateOptions,
    KvSeparationOptions, PersistMode, Readable,
};

use crate::key_value::{check_key_order, is_range_empty};
use crate::{
    Durability, Entry, KeyRange, ScanLimit, Store, StoreError, StoreReader, Table, WriteBatch,
};

/// The version of the table layout and of the keys that this crate defines.
pub const FORMAT_VERSION: u32 = 1;

const FORMAT_VERSION_KEY: &[u8] = b"store_format_version";
const CACHE_BYTES: u64 = 64 << 20;
const MAX_JOURNAL_BYTES: u64 = 64 << 20;
/// The size at which [`FjallStore::seal_full_memtables`] seals a memtable.
const MAX_MEMTABLE_BYTES: u64 = 16 << 20;

/// A [`Store`] in a directory, on the fjall LSM engine.
pub struct FjallStore {
    database: Database,
    keyspaces: Vec<Keyspace>,
}

impl FjallStore {
    /// Opens the store in `directory`, and creates it if there is none.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        // fjall panics on some kinds of damage.
        catch_unwind(|| Self::open_database(directory)).unwrap_or_else(|_| {
            let detail = "opening it panicked".to_owned();
            Err(StoreError::Corrupt { detail })
        })
    }

    fn open_database(directory: &Path) -> Result<Self, StoreError> {
        let database = Database::builder(directory)
            .cache_size(CACHE_BYTES)
            .worker_threads(1)
            .max_journaling_size(MAX_JOURNAL_BYTES)
            .journal_compression(CompressionType::None)
            .open()?;
        let keyspaces = Table::ALL
            .iter()
            .map(|&table| {
                database.keyspace(get_keyspace_name(table), || build_keyspace_options(table))
            })
            .collect::<Result<_, _>>()?;
        let store = Self {
            database,
            keyspaces,
        };
        store.check_format_version()?;
        Ok(store)
    }

    fn check_format_version(&self) -> Result<(), StoreError> {
        let Some(bytes) = self.get(Table::Metadata, FORMAT_VERSION_KEY)? else {
            let mut batch = WriteBatch::new();
            batch.put(
                Table::Metadata,
                FORMAT_VERSION_KEY,
                FORMAT_VERSION.to_be_bytes(),
            );
            return self.write(batch, Durability::Synced);
        };
        let bytes = bytes
            .try_into()
            .map_err(|bytes: Vec<u8>| StoreError::Corrupt {
                detail: format!("the format version has length={}, expected 4", bytes.len()),
            })?;
        match u32::from_be_bytes(bytes) {
            FORMAT_VERSION => Ok(()),
            format_version => Err(StoreError::UnsupportedVersion {
                format_version,
                supported_version: FORMAT_VERSION,
            }),
        }
    }

    /// Queues each full memtable for its flush. fjall blocks writers while 4 are queued.
    ///
    /// Left to itself, fjall sends its worker one rotation request for every write to a full
    /// memtable. If 1,000 arrive during a flush, the worker blocks on its own full queue for good,
    /// and the memtable grows without bound.
    fn seal_full_memtables(&self) -> Result<(), StoreError> {
        for keyspace in &self.keyspaces {
            if keyspace.tree.active_memtable().size() > MAX_MEMTABLE_BYTES {
                keyspace.rotate_memtable()?;
            }
        }
        Ok(())
    }

    fn get_keyspace(&self, table: Table) -> &Keyspace {
        &self.keyspaces[table as usize]
    }
}

fn get_keyspace_name(table: Table) -> &'static str {
    match table {
        Table::State => "state",
        Table::Blocks => "blocks",
        Table::Headers => "headers",
        Table::Metadata => "metadata",
    }
}

fn build_keyspace_options(table: Table) -> KeyspaceCreateOptions {
    let options = KeyspaceCreateOptions::default()
        // fjall must never request a rotation itself: see `seal_full_memtables`.
        .max_memtable_size(u64::MAX)
        .data_block_compression_policy(CompressionPolicy::all(CompressionType::None));
    match table {
        // Ingestion writes unpartitioned filters, which the defaults would read again on every lookup.
        Table::State => options
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(false))
            .index_block_partitioning_policy(PinningPolicy::all(false)),
        // Compaction then moves keys only. Ciphertexts and proofs do not compress.
        Table::Blocks => options.with_kv_separation(Some(
            KvSeparationOptions::default().compression(CompressionType::None),
        )),
        Table::Headers | Table::Metadata => options,
    }
}

fn read_entry(guard: Guard) -> Result<Entry, StoreError> {
    let (key, value) = guard.into_inner()?;
    Ok((key.to_vec(), value.to_vec()))
}

impl StoreReader for FjallStore {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        // `Keyspace::get` would see a batch that is only partly applied. So can a snapshot, if a
        // compaction ends during the commit: only one that the writer creates is always consistent.
        let value = self
            .database
            .snapshot()
            .get(self.get_keyspace(table), key)?;
        Ok(value.map(|value| value.to_vec()))
    }

    fn scan(
        &self,
        table: Table,
        range: KeyRange<'_>,
        limit: ScanLimit,
    ) -> Result<Vec<Entry>, StoreError> {
        self.create_snapshot().scan(table, range, limit)
    }

    fn get_last_entry(
        &self,
        table: Table,
        range: KeyRange<'_>,
    ) -> Result<Option<Entry>, StoreError> {
        self.create_snapshot().get_last_entry(table, range)
    }
}

impl Store for FjallStore {
    fn write(&self, batch: WriteBatch, durability: Durability) -> Result<(), StoreError> {
        let persist_mode = match durability {
            Durability::Buffered => PersistMode::Buffer,
            Durability::Synced => PersistMode::SyncData,
        };
        if batch.is_empty() {
            // fjall returns from the commit of an empty batch without a sync.
            return Ok(self.database.persist(persist_mode)?);
        }
        let mut fjall_batch = self.database.batch().durability(Some(persist_mode));
        for ((table, key), value) in batch.operations {
            match value {
                Some(value) => fjall_batch.insert(self.get_keyspace(table), key, value),
                None => fjall_batch.remove(self.get_keyspace(table), key),
            }
        }
        fjall_batch.commit()?;
        self.seal_full_memtables()
    }

    fn create_snapshot(&self) -> Box<dyn StoreReader> {
        Box::new(FjallSnapshot {
            snapshot: self.database.snapshot(),
            keyspaces: self.keyspaces.clone(),
        })
    }

    fn ingest(
        &self,
        table: Table,
        entries: &mut dyn Iterator<Item = Entry>,
    ) -> Result<(), StoreError> {
        // Earlier batches must not be lost while the ingested entries survive.
        self.database.persist(PersistMode::SyncData)?;
        let mut ingestion = self.get_keyspace(table).start_ingestion()?;
        for entry in check_key_order(entries) {
            let (key, value) = entry?;
            ingestion.write(key, value)?;
        }
        Ok(ingestion.finish()?)
    }
}

struct FjallSnapshot {
    snapshot: fjall::Snapshot,
    keyspaces: Vec<Keyspace>,
}

impl FjallSnapshot {
    fn iterate_range(
        &self,
        table: Table,
        range: KeyRange<'_>,
    ) -> impl DoubleEndedIterator<Item = Guard> {
        (!is_range_empty(range))
            .then(|| {
                self.snapshot
                    .range::<&[u8], _>(&self.keyspaces[table as usize], range)
            })
            .into_iter()
            .flatten()
    }
}

impl StoreReader for FjallSnapshot {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let value = self.snapshot.get(&self.keyspaces[table as usize], key)?;
        Ok(value.map(|value| value.to_vec()))
    }

    fn scan(
        &self,
        table: Table,
        range: KeyRange<'_>,
        limit: ScanLimit,
    ) -> Result<Vec<Entry>, StoreError> {
        limit.collect_entries(self.iterate_range(table, range).map(read_entry))
    }

    fn get_last_entry(
        &self,
        table: Table,
        range: KeyRange<'_>,
    ) -> Result<Option<Entry>, StoreError> {
        self.iterate_range(table, range)
            .next_back()
            .map(read_entry)
            .transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memtables_stay_bounded_when_writes_outpace_flushes() {
        let directory = tempfile::tempdir().unwrap();
        let store = FjallStore::open(directory.path()).unwrap();
        for index in 0..50_000u32 {
            let mut batch = WriteBatch::new();
            batch.put(Table::Blocks, index.to_be_bytes(), vec![1; 4000]);
            store.write(batch, Durability::Buffered).unwrap();
            let buffered_bytes = store.database.write_buffer_size();
            assert!(
                buffered_bytes < 6 * MAX_MEMTABLE_BYTES,
                "buffered_bytes={buffered_bytes}"
            );
        }
    }
}
