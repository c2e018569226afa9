//! The core's storage in a directory: one SQLite file, and file locks as leases.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError},
    time::Duration,
};

use nix::{
    errno::Errno,
    fcntl::{Flock, FlockArg},
    unistd::{AccessFlags, access},
};
use rusqlite::{Connection, OpenFlags};
use shardnote_wallet_core::{
    error::{Result, WalletError},
    storage::{Access, Lease, LeaseName, SqlTransaction, Storage},
    store::has_wallet,
};
use shardnote_wallet_sqlite::{begin_transaction, convert_error};
use tempfile::NamedTempFile;

use crate::files::{create_private_directory, open_private_file};

const DATABASE_FILE_NAME: &str = "wallet.sqlite";
const LOG_FILE_NAME: &str = "wallet.sqlite-wal";
const LOCK_DIRECTORY_NAME: &str = "locks";
const PAYROLL_LOCK_FILE_NAME: &str = "payroll.lock";
const WAL_PRAGMA: &str = "PRAGMA journal_mode = WAL;";
/// How long a write waits for another process's write.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);

/// A wallet's directory.
pub struct DirectoryStorage {
    directory: PathBuf,
    connection: Mutex<Connection>,
}

/// A lock whose file is deleted with it.
struct TemporaryLock {
    path: PathBuf,
    _lock: Flock<File>,
}

fn open_connection(directory: &Path) -> rusqlite::Result<Connection> {
    let (path, flags) = (
        directory.join(DATABASE_FILE_NAME),
        OpenFlags::SQLITE_OPEN_NO_MUTEX,
    );
    let is_writable = [directory, &path]
        .iter()
        .all(|path| access(*path, AccessFlags::W_OK).is_ok());
    if is_writable || directory.join(LOG_FILE_NAME).exists() {
        return Connection::open_with_flags(path, flags | OpenFlags::SQLITE_OPEN_READ_WRITE);
    }
    // SQLite creates a missing write-ahead log even to read, unless the database is immutable.
    let path_bytes = path.as_os_str().as_encoded_bytes().iter();
    let escaped_path: String = path_bytes.map(|byte| format!("%{byte:02x}")).collect();
    Connection::open_with_flags(
        format!("file:{escaped_path}?immutable=1"),
        flags | OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI,
    )
}

/// Returns `None` if `path` is locked. `File::try_lock` is not supported on Android.
fn try_lock_file(path: &Path) -> Result<Option<Flock<File>>> {
    match Flock::lock(open_private_file(path)?, FlockArg::LockExclusiveNonblock) {
        Ok(lock) => Ok(Some(lock)),
        Err((_, Errno::EWOULDBLOCK)) => Ok(None),
        Err((_, errno)) => Err(WalletError::from_path(path)(errno.into())),
    }
}

impl DirectoryStorage {
    /// Opens the database in `directory`, and creates both if they are missing.
    pub fn create(directory: &Path) -> Result<Self> {
        create_private_directory(directory)?;
        let path = directory.join(DATABASE_FILE_NAME);
        // SQLite gives its journal files the mode of the database file. An existing file is not
        // opened, because closing it would release this process's SQLite locks on it.
        if !path.exists() {
            open_private_file(&path)?;
        }
        Self::connect(directory, WAL_PRAGMA)
    }

    /// Opens the database of the wallet in `directory`.
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(DATABASE_FILE_NAME);
        if path.try_exists().map_err(WalletError::from_path(&path))? {
            let storage = Self::connect(directory, "")?;
            if has_wallet(&storage)? {
                return Ok(storage);
            }
        }
        Err(WalletError::NotFound {
            directory: directory.into(),
        })
    }

    /// Deletes the database in `directory`, which no process may have open.
    pub fn delete(directory: &Path) -> Result<()> {
        let path = directory.join(DATABASE_FILE_NAME);
        fs::remove_file(&path).map_err(WalletError::from_path(&path))
    }

    /// Writes one snapshot of the database as that of `backup_directory`, which must hold none.
    pub fn write_backup(&self, backup_directory: &Path) -> Result<()> {
        create_private_directory(backup_directory)?;
        let to_error = WalletError::from_path(backup_directory);
        let file = NamedTempFile::new_in(backup_directory).map_err(&to_error)?;
        let connection = self
            .connection
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let path_bytes = file.path().as_os_str().as_encoded_bytes();
        connection
            .execute("VACUUM INTO CAST(?1 AS TEXT)", [path_bytes])
            .map_err(convert_error)?;
        Connection::open(file.path())
            .and_then(|backup| backup.execute_batch(WAL_PRAGMA))
            .map_err(convert_error)?;
        file.as_file().sync_all().map_err(&to_error)?;
        match file.persist_noclobber(backup_directory.join(DATABASE_FILE_NAME)) {
            Ok(_) => File::open(backup_directory)
                .and_then(|directory| directory.sync_all())
                .map_err(to_error),
            Err(failure) if failure.error.kind() == ErrorKind::AlreadyExists => {
                Err(WalletError::AlreadyExists {
                    directory: backup_directory.into(),
                })
            }
            Err(failure) => Err(to_error(failure.error)),
        }
    }

    fn connect(directory: &Path, extra_pragmas: &str) -> Result<Self> {
        let connect = || {
            let connection = open_connection(directory)?;
            connection.busy_timeout(BUSY_TIMEOUT)?;
            connection.set_prepared_statement_cache_capacity(128);
            connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON;")?;
            connection.execute_batch(extra_pragmas)?;
            Ok(connection)
        };
        Ok(Self {
            directory: directory.into(),
            connection: Mutex::new(connect().map_err(convert_error)?),
        })
    }
}

impl Storage for DirectoryStorage {
    fn begin_transaction(&self, access: Access) -> Result<Box<dyn SqlTransaction + '_>> {
        begin_transaction(&self.connection, access)
    }

    fn checkpoint_log(&self) -> Result<()> {
        let connection = self
            .connection
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        connection
            .execute_batch("PRAGMA wal_checkpoint(PASSIVE)")
            .map_err(convert_error)
    }

    fn try_acquire_lease(&self, name: LeaseName) -> Result<Option<Lease>> {
        match name {
            LeaseName::Payroll => {
                let lock = try_lock_file(&self.directory.join(PAYROLL_LOCK_FILE_NAME))?;
                Ok(lock.map(|lock| Box::new(lock) as Lease))
            }
            LeaseName::Reservation(id) => {
                let lock_directory = self.directory.join(LOCK_DIRECTORY_NAME);
                create_private_directory(&lock_directory)?;
                let path = lock_directory.join(format!("{id:016x}"));
                let lock = try_lock_file(&path)?;
                Ok(lock.map(|lock| Box::new(TemporaryLock { path, _lock: lock }) as Lease))
            }
        }
    }
}

impl Drop for TemporaryLock {
    fn drop(&mut self) {
        // If this fails, closing the file still releases the lock.
        let _ = fs::remove_file(&self.path);
    }
}
