//! Rule RESTART-2 for the tables of a sync process, which may have been stopped during a recovery. A file
//! names the root's last recovery record at the time when the tables were begun.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shardnote_protocol::chain::ChainId;
use shardnote_protocol::encoding::{decode, encode};
use shardnote_protocol::recovery::RecordSummary;

use crate::GatewayError;
use crate::archive::{ROOT_RECORD_FILE, TABLE_DIRECTORY};
use crate::ledger::Ledger;

pub struct RootRecord {
    path: PathBuf,
    /// `None` while the file is missing or damaged.
    stored: Option<Option<RecordSummary>>,
    /// Whether an earlier process has left tables.
    has_old_tables: bool,
}

impl RootRecord {
    /// Must run before this process writes a table.
    pub fn read(data_directory: &Path) -> Result<Self, GatewayError> {
        let path = data_directory.join(ROOT_RECORD_FILE);
        let bytes = read_if_present(&path, |path| fs::read(path))?;
        let tables = read_if_present(&data_directory.join(TABLE_DIRECTORY), |path| {
            fs::read_dir(path)
        })?;
        Ok(Self {
            path,
            stored: bytes.and_then(|bytes| decode(&bytes).ok()),
            has_old_tables: tables.is_some_and(|mut entries| entries.next().is_some()),
        })
    }

    /// Fails once the tables may belong to another branch than the root of `ledger`.
    pub async fn follow_root(mut self, ledger: Arc<Ledger>) -> Result<Infallible, GatewayError> {
        loop {
            let state = ledger.get_state(ChainId::Root);
            if let Some(header) = &state.header {
                self.check_record(header.last_record(), header.height)?;
            }
            (ledger.wait_for_height(ChainId::Root, state.height() + 1)).await;
        }
    }

    /// `record` is the last one up to the root's block at `height`.
    fn check_record(
        &mut self,
        record: Option<&RecordSummary>,
        height: u64,
    ) -> Result<(), GatewayError> {
        let (chain, path) = (ChainId::Root, self.path.clone());
        match &self.stored {
            Some(stored) if stored.as_ref() == record => Ok(()),
            Some(_) => Err(GatewayError::AbandonedBranch { chain, height }),
            // A root without a record has only one branch.
            None if self.has_old_tables && record.is_some() => {
                Err(GatewayError::UnknownBranch { path })
            }
            None => {
                replace_file(&path, &encode(&record))
                    .map_err(|source| GatewayError::File { path, source })?;
                self.stored = Some(record.cloned());
                Ok(())
            }
        }
    }
}

/// Returns `None` only if `path` does not exist.
fn read_if_present<T>(
    path: &Path,
    read: impl FnOnce(&Path) -> io::Result<T>,
) -> Result<Option<T>, GatewayError> {
    match read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(|source| GatewayError::File {
            path: path.into(),
            source,
        }),
    }
}

/// After a failure or a crash, `path` has either its earlier state or all of `contents`.
fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    let mut file = File::create(&temporary_path)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    (path.parent()).map_or(Ok(()), |directory| File::open(directory)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record() -> RecordSummary {
        RecordSummary {
            chain: ChainId::Root,
            digest: Default::default(),
            abandoned_views: Vec::new(),
        }
    }

    #[test]
    fn a_missing_or_damaged_file_discards_only_old_tables_after_a_recovery() {
        let record = create_record();
        // The file, whether tables exist, the root's record, and the result.
        for (contents, has_tables, root_record, expected) in [
            (Some(Vec::new()), true, None, "Ok"),
            (Some(vec![0xff; 3]), false, Some(&record), "Ok"),
            (None, false, Some(&record), "Ok"),
            (None, true, Some(&record), "Err(UnknownBranch"),
            (Some(Vec::new()), true, Some(&record), "Err(UnknownBranch"),
            (Some(encode(&Some(&record))), true, Some(&record), "Ok"),
            (
                Some(encode(&None::<u8>)),
                true,
                Some(&record),
                "Err(AbandonedBranch",
            ),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let (path, tables) = (
                directory.path().join(ROOT_RECORD_FILE),
                directory.path().join(TABLE_DIRECTORY),
            );
            contents.inspect(|contents| fs::write(&path, contents).unwrap());
            fs::create_dir(&tables).unwrap();
            if has_tables {
                fs::write(tables.join("page"), "").unwrap();
            }
            let result = RootRecord::read(directory.path())
                .unwrap()
                .check_record(root_record, 1);
            assert!(format!("{result:?}").starts_with(expected), "{result:?}");
            if result.is_ok() {
                assert_eq!(fs::read(path).unwrap(), encode(&root_record));
            }
        }
    }

    /// A directory in the place of a file fails every read and write.
    #[test]
    fn a_failed_write_leaves_no_file_and_a_failed_read_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(ROOT_RECORD_FILE);
        fs::create_dir(path.with_extension("new")).unwrap();
        let result = RootRecord::read(directory.path())
            .unwrap()
            .check_record(None, 1);
        assert!(matches!(result, Err(GatewayError::File { .. })) && !path.exists());
        fs::create_dir(&path).unwrap();
        assert!(matches!(
            RootRecord::read(directory.path()),
            Err(GatewayError::File { .. })
        ));
    }
}
