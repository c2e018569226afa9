//! The file of one snapshot: a record with the chain's state, records of entries, and an empty one.
//! Also the index, which lists the snapshots so that a missing one is noticed.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufReader},
    path::PathBuf,
};

use shardnote_ledger::{ChainState, EntriesHash};
use shardnote_protocol::chain::ChainId;
use shardnote_store::{Entry, Store, StoreError, Table};

use crate::{
    BackupDirectory, BackupError,
    files::{encode_record, read_record},
};

const RECORD_ENTRY_COUNT: usize = 16 << 10;

/// The heights of each chain's snapshots.
pub(crate) type SnapshotIndex = BTreeMap<ChainId, Vec<u64>>;

/// A snapshot whose entries are not read yet.
pub(crate) struct Snapshot {
    pub state: ChainState,
    path: PathBuf,
    reader: BufReader<File>,
}

impl Snapshot {
    pub fn open(
        directory: &BackupDirectory,
        chain: ChainId,
        height: u64,
    ) -> Result<Self, BackupError> {
        let path = directory.get_snapshot_path(chain, height);
        let mut reader = BufReader::new(File::open(&path).map_err(BackupError::from_io(&path))?);
        let state: ChainState = read_record(&mut reader).map_err(BackupError::from_io(&path))?;
        if (state.header.chain, state.header.height) != (chain, height) || !state.matches_header() {
            return Err(BackupError::from_damage(
                &path,
                "BLOCK-4: the state does not match its header",
            ));
        }
        Ok(Self {
            state,
            path,
            reader,
        })
    }

    /// Rule BLOCK-4: loads the entries into the empty `store`, and fails unless the state commits to them.
    pub fn load_entries(self, store: &dyn Store) -> Result<ChainState, BackupError> {
        self.read_entries(|entries| store.ingest(Table::State, entries))
    }

    /// Like [`Self::load_entries`], but keeps no entry.
    pub fn check_entries(self) -> Result<(), BackupError> {
        let result = self.read_entries(|entries| {
            entries.for_each(drop);
            Ok(())
        });
        result.map(drop)
    }

    fn read_entries(
        mut self,
        consume_entries: impl FnOnce(&mut dyn Iterator<Item = Entry>) -> Result<(), StoreError>,
    ) -> Result<ChainState, BackupError> {
        let (mut hash, mut read_error) = (EntriesHash::default(), None);
        let records = std::iter::from_fn(|| {
            let result = read_record::<Vec<Entry>>(&mut self.reader);
            result.map_err(|error| read_error = Some(error)).ok()
        });
        let mut entries = (records.take_while(|entries| !entries.is_empty()).flatten())
            .inspect(|(key, value)| hash.add_entry(key, value))
            .fuse();
        consume_entries(&mut entries)?;
        drop(entries);
        match read_error {
            Some(error) => Err(BackupError::from_io(&self.path)(error)),
            None if hash == *self.state.entries_hash() => Ok(self.state),
            None => Err(BackupError::from_damage(
                &self.path,
                "BLOCK-4: the entries have another hash",
            )),
        }
    }
}

/// Writes `state` and the entries of `store`.
pub(crate) fn write_snapshot(
    directory: &BackupDirectory,
    state: &ChainState,
    store: &dyn Store,
) -> Result<(), BackupError> {
    let path = directory.get_snapshot_path(state.header.chain, state.header.height);
    directory.publish_file(&path, |file| {
        file.write_all(&encode_record(state))?;
        let mut entries = store.iterate_table(Table::State).fuse();
        loop {
            let record: Result<Vec<Entry>, _> = entries.by_ref().take(RECORD_ENTRY_COUNT).collect();
            let record = record.map_err(io::Error::other)?;
            file.write_all(&encode_record(&record))?;
            if record.is_empty() {
                return Ok(());
            }
        }
    })
}

impl BackupDirectory {
    /// The index is empty until a release that writes one has updated the snapshots.
    pub(crate) fn read_snapshot_index(&self) -> Result<SnapshotIndex, BackupError> {
        let path = self.get_snapshot_index_path();
        match File::open(&path).and_then(|mut file| read_record(&mut file)) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(SnapshotIndex::new()),
            result => result.map_err(BackupError::from_io(&path)),
        }
    }

    pub(crate) fn write_snapshot_index(&self, index: &SnapshotIndex) -> Result<(), BackupError> {
        self.publish_file(&self.get_snapshot_index_path(), |file| {
            file.write_all(&encode_record(index))
        })
    }

    fn get_snapshot_index_path(&self) -> PathBuf {
        self.0.join("snapshots.index")
    }
}
