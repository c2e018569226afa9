//! The on-disk store. `journal/store.md` has the measurements behind its configuration.

use std::panic::catch_unwind;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use fjall::config::{
    BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry, PinningPolicy,
    RestartIntervalPolicy,
};
use fjall::{
    AbstractTree, CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvPair,
    KvSeparationOptions, OwnedWriteBatch, PersistMode, Readable,
};
use shardnote_protocol::encoding::{decode, encode};

use shardnote_health::CacheGauge;

use crate::absence_cache::AbsenceCache;
use crate::background::BackgroundThreads;
use crate::compaction::{Compactor, PacingFilterFactory, build_fallback_strategy, list_levels};
use crate::continuity::{LinkChain, end_chain, is_link_key};
use crate::file_checks::{check_files, classify_open_error};
use crate::ingestion::{ingest_aged_entries, ingest_entries};
use crate::key_value::is_range_empty;
use crate::sync_marker::SyncMarker;
use crate::verified_files::VerifiedFiles;
use crate::{
    Durability, Entry, EntryIterator, KeyRange, STATE_LABEL_KEY, ScanLimit, Store, StoreError,
    StoreReader, Table, TableFile, WriteBatch,
};

/// The version of the table layout and of the keys that this crate defines.
///
/// Version 2 adds sync markers, version 3 holds no blocks, and version 4 has links in the state table.
/// Opening an older store upgrades it.
pub const FORMAT_VERSION: u32 = 4;

const FORMAT_VERSION_KEY: &[u8] = b"store_format_version";
const CACHE_BYTES: u64 = 64 << 20;
/// fjall's default of 900 would leave too few of a process's usual 1,024 file descriptors.
const MAX_OPEN_FILE_COUNT: usize = 256;
/// An absent key costs a disk read in 0.12% of the levels that it is looked up in.
const FILTER_BITS_PER_KEY: f32 = 14.0;
const MAX_JOURNAL_BYTES: u64 = 64 << 20;
/// The size at which [`FjallStore::seal_full_memtables`] seals a memtable.
const MAX_MEMTABLE_BYTES: u64 = 16 << 20;

/// A [`Store`] in a directory, on the fjall LSM engine.
pub struct FjallStore {
    // The threads must end before the database closes, so this field is first.
    threads: BackgroundThreads,
    _gauges: [CacheGauge; 3],
    compactor: Arc<Compactor>,
    /// For lookups of the state through snapshots.
    absence_cache: Arc<AbsenceCache>,
    /// Held during each write, so that no batch gets between a sync and its marker.
    sync_marker: Mutex<SyncMarker>,
    /// Present while the state has a label. Changes only under `sync_marker`.
    link_chain: Mutex<Option<LinkChain>>,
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
        check_files(directory)?;
        let database = Database::builder(directory)
            .max_cached_files(Some(MAX_OPEN_FILE_COUNT))
            .with_compaction_filter_factories(Arc::new(|name| {
                (name == get_keyspace_name(Table::State))
                    .then(|| Arc::new(PacingFilterFactory) as _)
            }))
            .cache_size(CACHE_BYTES)
            .worker_threads(1)
            .max_journaling_size(MAX_JOURNAL_BYTES)
            .journal_compression(CompressionType::None)
            .open()
            .map_err(|error| classify_open_error(directory, error))?;
        // The state is created first. fjall would replace a lost keyspace with an empty one.
        let has_table = |table| database.keyspace_exists(get_keyspace_name(table));
        if has_table(Table::Metadata) && !has_table(Table::State) {
            let detail = "the state table is missing".to_owned();
            return Err(StoreError::Corrupt { detail });
        }
        let keyspaces = Table::ALL
            .iter()
            .map(|&table| {
                database.keyspace(get_keyspace_name(table), || build_keyspace_options(table))
            })
            .collect::<Result<Vec<_>, _>>()?;
        let store = Self {
            threads: BackgroundThreads::default(),
            _gauges: register_gauges(&database, &keyspaces[Table::State as usize]),
            compactor: Arc::default(),
            absence_cache: Arc::default(),
            sync_marker: Mutex::new(SyncMarker::load_or_create(directory)?),
            link_chain: Mutex::default(),
            database,
            keyspaces,
        };
        // Without a journal, fjall would count from 0 again, and hide the entries of its files for a while.
        let trees = store.keyspaces.iter().map(|keyspace| &keyspace.tree);
        if let Some(seqno) = trees.filter_map(AbstractTree::get_highest_seqno).max() {
            store.database.supervisor.seqno.fetch_max(seqno + 1);
            store.database.supervisor.snapshot_tracker.publish(seqno);
        }
        let mut verified_files = VerifiedFiles::load(directory);
        verified_files.verify_files(store.get_keyspace(Table::State), || true)?;
        store.upgrade_format_version()?;
        store.check_continuity()?;
        let (compactor, database) = (store.compactor.clone(), store.database.clone());
        let keyspace = store.get_keyspace(Table::State).clone();
        store
            .threads
            .spawn_thread("store:compact", Compactor::MAX_PAUSE_COUNT, move |pacer| {
                compactor.run_compactions(&database, &keyspace, verified_files, pacer);
            })?;
        Ok(store)
    }

    /// Returns the files of each level of the state table. The last level is the bottom.
    pub fn list_state_levels(&self) -> Vec<Vec<TableFile>> {
        list_levels(self.get_keyspace(Table::State))
    }

    /// For tests: writes the entries that `table` has only in memory and in the journal to a file.
    pub fn flush_table(&self, table: Table) -> Result<(), StoreError> {
        self.sync_journal(&*self.lock_writes()?)?;
        Ok(self.get_keyspace(table).flush(true)?)
    }

    /// For benchmarks: loads about `entry_count` ascending nullifiers into an empty state table, in
    /// the levels that years of inserts would have put them in.
    ///
    /// The level above the bottom is left 25% over its threshold, so compactions into the bottom
    /// level start at once. After an error, some of the entries are loaded.
    pub fn ingest_aged_state(
        &self,
        entry_count: u64,
        entries: &mut dyn Iterator<Item = Entry>,
    ) -> Result<(), StoreError> {
        self.prepare_bulk_change(Table::State)?;
        let _guard = self.compactor.lock.lock();
        let keyspace = self.get_keyspace(Table::State);
        self.absence_cache
            .track_write(AbsenceCache::list_all_slots(), || {
                ingest_aged_entries(&self.database, keyspace, entry_count, entries)
            })
    }

    /// Gives a new or an older store [`FORMAT_VERSION`], so that an older release refuses it.
    fn upgrade_format_version(&self) -> Result<(), StoreError> {
        let bytes = self.get(Table::Metadata, FORMAT_VERSION_KEY)?;
        let bytes = bytes.map(<[u8; 4]>::try_from).transpose();
        let bytes = bytes.map_err(|bytes| StoreError::Corrupt {
            detail: format!("the format version has length={}, expected 4", bytes.len()),
        })?;
        match bytes.map(u32::from_be_bytes) {
            Some(FORMAT_VERSION) => Ok(()),
            None | Some(1..FORMAT_VERSION) => {
                let mut batch = WriteBatch::new();
                batch.put(
                    Table::Metadata,
                    FORMAT_VERSION_KEY,
                    FORMAT_VERSION.to_be_bytes(),
                );
                self.write(batch, Durability::Synced)
            }
            Some(format_version) => Err(StoreError::UnsupportedVersion {
                format_version,
                supported_version: FORMAT_VERSION,
            }),
        }
    }

    /// Removes the label of the state table unless that has exactly the links that the metadata names.
    fn check_continuity(&self) -> Result<(), StoreError> {
        if self.get(Table::Metadata, STATE_LABEL_KEY)?.is_none() {
            return Ok(());
        }
        let bytes = self.get(Table::Metadata, LinkChain::KEY)?;
        if let Some(Ok(chain)) = bytes.map(|bytes| decode::<LinkChain>(&bytes))
            && chain.matches_table(self.get_keyspace(Table::State))?
        {
            *self.lock_link_chain()? = Some(chain);
            return Ok(());
        }
        tracing::warn!("the files of the state table do not belong to its label");
        self.write(WriteBatch::remove_state_label(), Durability::Synced)
    }

    /// Precedes a change of the files of `table` that bypasses the journal. The change flushes the table,
    /// so the journal needs a sync: see [`Self::seal_full_memtables`].
    fn prepare_bulk_change(&self, table: Table) -> Result<(), StoreError> {
        let batch = match table {
            Table::State => WriteBatch::remove_state_label(),
            _ => WriteBatch::new(),
        };
        self.write(batch, Durability::Synced)
    }

    /// Adds the next link to `batch`, which sets the label.
    fn add_link(&self, batch: &mut OwnedWriteBatch, marker: &SyncMarker) -> Result<(), StoreError> {
        let (mut current, state) = (self.lock_link_chain()?, self.get_keyspace(Table::State));
        let mut chain = match current.take() {
            Some(chain) => chain,
            None => {
                self.sync_journal(marker)?;
                LinkChain::start(&self.database, state)?
            }
        };
        chain.advance(batch, state);
        let metadata = self.get_keyspace(Table::Metadata);
        batch.insert(metadata, LinkChain::KEY, encode(&chain));
        *current = Some(chain);
        Ok(())
    }

    fn lock_link_chain(&self) -> Result<MutexGuard<'_, Option<LinkChain>>, StoreError> {
        self.link_chain.lock().map_err(|_| StoreError::Poisoned)
    }

    fn lock_writes(&self) -> Result<MutexGuard<'_, SyncMarker>, StoreError> {
        self.sync_marker.lock().map_err(|_| StoreError::Poisoned)
    }

    /// Syncs the journal, and then records that in it. `marker` comes from [`Self::lock_writes`].
    fn sync_journal(&self, marker: &SyncMarker) -> Result<(), StoreError> {
        self.database.persist(PersistMode::SyncData)?;
        self.write_marker(marker)
    }

    fn write_marker(&self, marker: &SyncMarker) -> Result<(), StoreError> {
        let mut batch = self.database.batch().durability(Some(PersistMode::Buffer));
        let keyspace = self.get_keyspace(Table::Metadata);
        batch.insert(keyspace, SyncMarker::KEY, marker.build_value());
        Ok(batch.commit()?)
    }

    /// Queues each full memtable for its flush. fjall blocks writers while 4 are queued.
    ///
    /// Left to itself, fjall sends its worker one rotation request for every write to a full
    /// memtable. If 1,000 arrive during a flush, the worker blocks on its own full queue for good,
    /// and the memtable grows without bound.
    fn seal_full_memtables(&self, marker: &SyncMarker) -> Result<(), StoreError> {
        for keyspace in &self.keyspaces {
            if keyspace.tree.active_memtable().size() > MAX_MEMTABLE_BYTES {
                // The flush syncs this marker, so every flushed batch has a durable one after it.
                self.sync_journal(marker)?;
                keyspace.rotate_memtable()?;
            }
        }
        Ok(())
    }

    fn get_keyspace(&self, table: Table) -> &Keyspace {
        &self.keyspaces[table as usize]
    }
}

fn register_gauges(database: &Database, state: &Keyspace) -> [CacheGauge; 3] {
    let ([first, second], tree) = ([database; 2].map(Database::clone), state.tree.clone());
    [
        CacheGauge::register("store_blocks", move || first.cache_size()),
        CacheGauge::register("store_memtables", move || second.write_buffer_size()),
        CacheGauge::register("store_filters", move || {
            (tree.pinned_filter_size() + tree.pinned_block_index_size()) as u64
        }),
    ]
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
        // Nearly every lookup is for an absent random key, so all filters must be in memory.
        Table::State => options
            .compaction_strategy(Arc::new(build_fallback_strategy()))
            .filter_policy(FilterPolicy::all(FilterPolicyEntry::Bloom(
                BloomConstructionPolicy::BitsPerKey(FILTER_BITS_PER_KEY),
            )))
            // Ingestion has the settings of level 0, whose default is 10.
            .data_block_restart_interval_policy(RestartIntervalPolicy::all(16))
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

/// Returns `None` for a link.
fn read_entry(
    table: Table,
    entry: Result<KvPair, impl Into<StoreError>>,
) -> Option<Result<Entry, StoreError>> {
    match entry {
        Ok((key, _)) if table == Table::State && is_link_key(&key) => None,
        Ok((key, value)) => Some(Ok((key.to_vec(), value.to_vec()))),
        Err(error) => Some(Err(error.into())),
    }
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

    fn iterate_table(&self, table: Table) -> EntryIterator {
        self.create_snapshot().iterate_table(table)
    }
}

impl Store for FjallStore {
    fn write(&self, mut batch: WriteBatch, durability: Durability) -> Result<(), StoreError> {
        batch.invalidate_state_label();
        if let Some(error) = self.compactor.failure.get() {
            return Err(error.clone());
        }
        let persist_mode = match durability {
            Durability::Buffered => PersistMode::Buffer,
            Durability::Synced => PersistMode::SyncData,
        };
        let is_synced = durability == Durability::Synced;
        if batch.is_empty() {
            // fjall returns from the commit of an empty batch without a sync.
            return match is_synced {
                true => self.sync_journal(&*self.lock_writes()?),
                false => Ok(self.database.persist(persist_mode)?),
            };
        }
        let mut fjall_batch = self.database.batch().durability(Some(persist_mode));
        let (label_change, mut slot_indexes) = (batch.get_label_change(), Vec::new());
        for ((table, key), value) in batch.operations {
            if table == Table::State {
                slot_indexes.push(AbsenceCache::get_slot_index(&key));
            }
            match value {
                Some(value) => fjall_batch.insert(self.get_keyspace(table), key, value),
                None => fjall_batch.remove(self.get_keyspace(table), key),
            }
        }
        let marker = self.lock_writes()?;
        match label_change {
            Some(true) => self.add_link(&mut fjall_batch, &marker)?,
            Some(false) => {
                *self.lock_link_chain()? = None;
                let state = self.get_keyspace(Table::State);
                end_chain(&mut fjall_batch, state, !slot_indexes.is_empty())?;
            }
            None => {}
        }
        self.absence_cache
            .track_write(slot_indexes, || fjall_batch.commit())?;
        if is_synced {
            self.write_marker(&marker)?;
        }
        self.seal_full_memtables(&marker)
    }

    fn create_snapshot(&self) -> Box<dyn StoreReader> {
        let finished_write_number = self.absence_cache.finished_write_number();
        Box::new(FjallSnapshot {
            finished_write_number,
            absence_cache: self.absence_cache.clone(),
            snapshot: self.database.snapshot(),
            keyspaces: self.keyspaces.clone(),
        })
    }

    fn ingest(
        &self,
        table: Table,
        entries: &mut dyn Iterator<Item = Entry>,
    ) -> Result<(), StoreError> {
        self.prepare_bulk_change(table)?;
        self.absence_cache
            .track_write(AbsenceCache::list_all_slots(), || {
                ingest_entries(&self.database, self.get_keyspace(table), entries)
            })?;
        self.threads.wake_threads();
        Ok(())
    }

    fn clear_table(&self, table: Table) -> Result<(), StoreError> {
        // `Keyspace::clear` would write a journal entry that `check_files` does not know.
        let keyspace = self.get_keyspace(table);
        self.prepare_bulk_change(table)?;
        keyspace.flush(true)?;
        let drop_files = || keyspace.tree.drop_range::<&[u8], _>(..);
        (self.absence_cache).track_write(AbsenceCache::list_all_slots(), drop_files)?;
        // Without a file of a later batch, recovery would replay the table's entries from the journal.
        let mut batch = WriteBatch::new();
        batch.delete(table, [0]);
        self.write(batch, Durability::Synced)?;
        Ok(keyspace.flush(true)?)
    }
}

struct FjallSnapshot {
    /// Read before `snapshot` was created.
    finished_write_number: u64,
    absence_cache: Arc<AbsenceCache>,
    snapshot: fjall::Snapshot,
    keyspaces: Vec<Keyspace>,
}

impl FjallSnapshot {
    fn iterate_range(
        &self,
        table: Table,
        range: KeyRange<'_>,
    ) -> impl DoubleEndedIterator<Item = Result<Entry, StoreError>> {
        (!is_range_empty(range))
            .then(|| {
                self.snapshot
                    .range::<&[u8], _>(&self.keyspaces[table as usize], range)
            })
            .into_iter()
            .flatten()
            .filter_map(move |guard| read_entry(table, guard.into_inner()))
    }
}

impl StoreReader for FjallSnapshot {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let look_up = || self.snapshot.get(&self.keyspaces[table as usize], key);
        let value = match table {
            Table::State => {
                (self.absence_cache).get_value(key, self.finished_write_number, look_up)?
            }
            _ => look_up()?,
        };
        Ok(value.map(|value| value.to_vec()))
    }

    fn scan(
        &self,
        table: Table,
        range: KeyRange<'_>,
        limit: ScanLimit,
    ) -> Result<Vec<Entry>, StoreError> {
        limit.collect_entries(self.iterate_range(table, range))
    }

    fn get_last_entry(
        &self,
        table: Table,
        range: KeyRange<'_>,
    ) -> Result<Option<Entry>, StoreError> {
        self.iterate_range(table, range).next_back().transpose()
    }

    fn iterate_table(&self, table: Table) -> EntryIterator {
        // fjall's own iterators keep their snapshot open.
        let entries = (self.keyspaces[table as usize].tree).iter(self.snapshot.seqno(), None);
        let entries = entries.map(lsm_tree::Guard::into_inner);
        Box::new(entries.filter_map(move |entry| read_entry(table, entry)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ingestion_pins_filters_and_indexes_and_holds_no_snapshot() {
        let directory = tempfile::tempdir().unwrap();
        let store = FjallStore::open(directory.path()).unwrap();
        let mut entries = (0..100_000u32).map(|index| (index.to_be_bytes().into(), Vec::new()));
        store.ingest(Table::State, &mut entries).unwrap();
        let tree = &store.get_keyspace(Table::State).tree;
        assert!(tree.pinned_filter_size() >= 100_000 * FILTER_BITS_PER_KEY as usize / 8);
        assert!(tree.pinned_block_index_size() > 0);
        let tracker = &store.database.supervisor.snapshot_tracker;
        assert_eq!(tracker.open_snapshots(), 0);
    }

    #[test]
    fn an_iterator_keeps_its_entries_without_a_snapshot() {
        let directory = tempfile::tempdir().unwrap();
        let store = FjallStore::open(directory.path()).unwrap();
        let write_values = |value: u8| {
            let mut batch = WriteBatch::new();
            (0..1000u32).for_each(|index| batch.put(Table::State, index.to_be_bytes(), [value]));
            store.write(batch, Durability::Synced).unwrap();
            store.get_keyspace(Table::State).flush(true).unwrap();
        };
        write_values(1);
        let entries = store.create_snapshot().iterate_table(Table::State);
        assert_eq!(
            store.database.supervisor.snapshot_tracker.open_snapshots(),
            0
        );
        (2..5).for_each(write_values);
        store.get_keyspace(Table::State).major_compact().unwrap();
        assert_eq!(
            entries
                .filter(|entry| entry.as_ref().unwrap().1 == [1])
                .count(),
            1000
        );
    }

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
