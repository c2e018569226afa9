//! The names of a backup's files, and the checksummed records in them.

use std::{
    fs::{self, File, TryLockError},
    io::{self, BufWriter, Read, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    chain::ChainId,
    digest::Digest,
    encoding::{decode, encode},
};
use tempfile::{NamedTempFile, TempDir};

use crate::BackupError;

/// About 8 hours of increments share a subdirectory.
const INCREMENTS_PER_DIRECTORY: u64 = 10_000;
const LOCK_FILE_NAME: &str = "backup.lock";

/// The directory of a backup.
#[derive(Clone, Debug)]
pub struct BackupDirectory(pub PathBuf);

impl BackupDirectory {
    /// Returns the path of the increment with `sequence`.
    pub fn get_increment_path(&self, sequence: u64) -> PathBuf {
        let group = sequence / INCREMENTS_PER_DIRECTORY;
        (self.0).join(format!("increments/{group:06}/{sequence:010}"))
    }

    /// Returns the path of the snapshot of `chain` at `height`.
    pub fn get_snapshot_path(&self, chain: ChainId, height: u64) -> PathBuf {
        self.0.join(format!("snapshots/{chain}/{height:012}"))
    }

    pub fn find_last_sequence(&self) -> Result<Option<u64>, BackupError> {
        for group in list_numbers(&self.0.join("increments"))?.into_iter().rev() {
            let path = self.get_increment_path(group.saturating_mul(INCREMENTS_PER_DIRECTORY));
            if let Some(sequence) = list_numbers(get_parent(&path))?.pop() {
                return Ok(Some(sequence));
            }
        }
        Ok(None)
    }

    /// Returns the heights of the snapshots of `chain` in ascending order.
    pub fn list_snapshot_heights(&self, chain: ChainId) -> Result<Vec<u64>, BackupError> {
        list_numbers(get_parent(&self.get_snapshot_path(chain, 0)))
    }

    /// Tells whether a recorder has opened the directory, or the directory of which this one is a copy.
    pub fn holds_backup(&self) -> Result<bool, BackupError> {
        Ok(self.0.join(LOCK_FILE_NAME).exists() || self.find_last_sequence()?.is_some())
    }

    /// Becomes the only writer until the result is dropped, and deletes the temporary files of an earlier one.
    pub(crate) fn lock_for_writing(&self) -> Result<File, BackupError> {
        let convert_error = BackupError::from_io(&self.0);
        fs::create_dir_all(&self.0).map_err(&convert_error)?;
        let lock = File::create(self.0.join(LOCK_FILE_NAME)).map_err(&convert_error)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => BackupError::InUse {
                directory: self.0.clone(),
            },
            TryLockError::Error(cause) => convert_error(cause),
        })?;
        let temporary_path = self.get_temporary_path();
        if temporary_path.exists() {
            fs::remove_dir_all(&temporary_path).map_err(&convert_error)?;
        }
        fs::create_dir(temporary_path).map_err(&convert_error)?;
        Ok(lock)
    }

    /// Only the writer may call this.
    pub(crate) fn create_temporary_directory(&self) -> Result<TempDir, BackupError> {
        TempDir::new_in(self.get_temporary_path()).map_err(BackupError::from_io(&self.0))
    }

    /// Durably creates or replaces `path` with what `write_contents` writes. The file appears only when it is complete.
    pub(crate) fn publish_file(
        &self,
        path: &Path,
        write_contents: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> Result<(), BackupError> {
        let publish = || {
            let mut writer = BufWriter::new(NamedTempFile::new_in(self.get_temporary_path())?);
            write_contents(&mut writer)?;
            let file = writer.into_inner()?;
            // The ledger is public, and a node's user must be able to restore from it.
            file.as_file()
                .set_permissions(fs::Permissions::from_mode(0o644))?;
            file.as_file().sync_all()?;
            fs::create_dir_all(get_parent(path))?;
            file.persist(path)?;
            let mut directories = path
                .ancestors()
                .skip(1)
                .take_while(|path| path.starts_with(&self.0));
            directories.try_for_each(|directory| File::open(directory)?.sync_all())
        };
        publish().map_err(BackupError::from_io(path))
    }

    fn get_temporary_path(&self) -> PathBuf {
        self.0.join("tmp")
    }
}

fn get_parent(path: &Path) -> &Path {
    path.parent().expect("the path is within the backup")
}

/// Returns the numeric names in `directory` in ascending order.
fn list_numbers(directory: &Path) -> Result<Vec<u64>, BackupError> {
    let entries = match fs::read_dir(directory) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.and_then(Iterator::collect::<io::Result<Vec<_>>>),
    };
    let entries = entries
        .map_err(BackupError::from_io(directory))?
        .into_iter();
    let mut numbers =
        Vec::from_iter(entries.filter_map(|entry| entry.file_name().to_str()?.parse::<u64>().ok()));
    numbers.sort_unstable();
    Ok(numbers)
}

/// Returns the size and the checksum of the encoding of `value`, and then that encoding.
pub(crate) fn encode_record(value: &impl BorshSerialize) -> Vec<u8> {
    let payload = encode(value);
    let size = (payload.len() as u64).to_le_bytes();
    [&size[..], &Digest::from_file_contents(&payload).0, &payload].concat()
}

/// Reads what [`encode_record`] has returned.
pub(crate) fn read_record<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    let (size, checksum) = <(u64, Digest)>::deserialize_reader(reader)?;
    let mut payload = Vec::new();
    reader.take(size).read_to_end(&mut payload)?;
    if Digest::from_file_contents(&payload) != checksum {
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            "a checksum is wrong",
        ));
    }
    decode(&payload).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
