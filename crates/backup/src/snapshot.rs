//! The file of one snapshot: a record with the chain's state, records of entries, and an empty one.

use std::{
    fs::File,
    io::{self, BufReader},
    path::PathBuf,
};

use shardnote_ledger::{ChainState, EntriesHash};
use shardnote_protocol::chain::ChainId;
use shardnote_store::{Entry, Store, Table};

use crate::{
    BackupDirectory, BackupError,
    files::{encode_record, read_record},
};

const RECORD_ENTRY_COUNT: usize = 16 << 10;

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
    pub fn load_entries(mut self, store: &dyn Store) -> Result<ChainState, BackupError> {
        let (mut hash, mut read_error) = (EntriesHash::default(), None);
        let records = std::iter::from_fn(|| {
            let result = read_record::<Vec<Entry>>(&mut self.reader);
            result.map_err(|error| read_error = Some(error)).ok()
        });
        let mut entries = (records.take_while(|entries| !entries.is_empty()).flatten())
            .inspect(|(key, value)| hash.add_entry(key, value))
            .fuse();
        store.ingest(Table::State, &mut entries)?;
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
