//! The core's storage in a directory: one SQLite file, and file locks as leases.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use nix::{
    errno::Errno,
    fcntl::{Flock, FlockArg},
};
use rusqlite::{
    Connection, ErrorCode, OpenFlags, ffi,
    types::{Null, ValueRef},
};
use shardnote_wallet_core::{
    error::{Result, WalletError},
    storage::{Access, Lease, LeaseName, SqlTransaction, SqlValue, Storage},
    store::has_wallet,
};
use tempfile::NamedTempFile;

use crate::{
    commit_counter::{advance_counter, check_log, describe_foreign_log, initialize_counter},
    files::{create_private_directory, open_private_file},
};

const DATABASE_FILE_NAME: &str = "wallet.sqlite";
const LOG_FILE_NAME: &str = "wallet.sqlite-wal";
/// A backup has other pages than its source, so no log of the source may continue it.
const BACKUP_COUNTER_INCREMENT: i32 = 1 << 27;
const LOCK_DIRECTORY_NAME: &str = "locks";
const PAYROLL_LOCK_FILE_NAME: &str = "payroll.lock";
const WAL_PRAGMA: &str = "PRAGMA journal_mode = WAL;";
/// How long a write waits for another process's write.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);
const CHECKPOINT_RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// A wallet's directory.
pub struct DirectoryStorage {
    directory: PathBuf,
    connection: Mutex<Connection>,
    /// Only its holder competes with writers for `connection`, so commits share a checkpoint.
    checkpoint_lock: Mutex<()>,
    /// Each successful checkpoint increments it before releasing `connection`.
    checkpoint_count: AtomicU64,
}

/// The connection, and its number of changed rows before the transaction.
struct SqliteTransaction<'a>(MutexGuard<'a, Connection>, u64);

/// A lock whose file is deleted with it.
struct TemporaryLock {
    path: PathBuf,
    _lock: Flock<File>,
}

pub(crate) fn convert_error(error: rusqlite::Error) -> WalletError {
    match error.sqlite_error_code() {
        Some(ErrorCode::DiskFull) => WalletError::DiskFull,
        Some(ErrorCode::DatabaseBusy) => WalletError::DatabaseLocked,
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => WalletError::Corrupt {
            detail: "SQLite cannot read wallet.sqlite",
        },
        _ => WalletError::Database(error.into()),
    }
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
        // SQLite would apply the log of a deleted database to the new one.
        let log_path = backup_directory.join(LOG_FILE_NAME);
        if log_path.exists() && !backup_directory.join(DATABASE_FILE_NAME).exists() {
            return Err(describe_foreign_log(&log_path));
        }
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
            .and_then(|backup| {
                advance_counter(&backup, BACKUP_COUNTER_INCREMENT)?;
                backup.execute_batch(WAL_PRAGMA)
            })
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
        check_log(
            &directory.join(DATABASE_FILE_NAME),
            &directory.join(LOG_FILE_NAME),
        )?;
        let connect = || {
            let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
            let mut connection =
                Connection::open_with_flags(directory.join(DATABASE_FILE_NAME), flags)?;
            connection.busy_timeout(BUSY_TIMEOUT)?;
            connection.set_prepared_statement_cache_capacity(128);
            connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON;")?;
            connection.execute_batch(extra_pragmas)?;
            initialize_counter(&mut connection)?;
            Ok(connection)
        };
        Ok(Self {
            directory: directory.into(),
            connection: Mutex::new(connect().map_err(convert_error)?),
            checkpoint_lock: Mutex::default(),
            checkpoint_count: AtomicU64::default(),
        })
    }
}

pub(crate) fn begin_transaction(
    connection: &Mutex<Connection>,
    access: Access,
) -> Result<Box<dyn SqlTransaction + '_>> {
    // A panic rolls its transaction back, which leaves the connection usable.
    let connection = connection.lock().unwrap_or_else(PoisonError::into_inner);
    let change_count = connection.total_changes();
    let transaction = SqliteTransaction(connection, change_count);
    transaction.run_script(match access {
        Access::Read => "BEGIN DEFERRED",
        Access::Write => "BEGIN IMMEDIATE",
    })?;
    Ok(Box::new(transaction))
}

/// Another process's read or checkpoint ends a checkpoint early, which SQLite does not report as an error.
/// Returns whether this one is complete.
fn run_checkpoint(connection: &Connection) -> rusqlite::Result<bool> {
    connection.query_one("PRAGMA wal_checkpoint(PASSIVE)", [], |row| {
        let [is_busy, frame_count, copied_count]: [i64; 3] =
            [row.get(0)?, row.get(1)?, row.get(2)?];
        Ok(is_busy == 0 && copied_count == frame_count)
    })
}

impl Storage for DirectoryStorage {
    fn begin_transaction(&self, access: Access) -> Result<Box<dyn SqlTransaction + '_>> {
        begin_transaction(&self.connection, access)
    }

    fn checkpoint_log(&self) -> Result<()> {
        let initial_count = self.checkpoint_count.load(Ordering::SeqCst);
        let _guard = self
            .checkpoint_lock
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        // A checkpoint that ended after this call began includes the caller's commits.
        if self.checkpoint_count.load(Ordering::SeqCst) != initial_count {
            return Ok(());
        }
        let deadline = Instant::now() + BUSY_TIMEOUT;
        while Instant::now() < deadline {
            let connection = self
                .connection
                .lock()
                .unwrap_or_else(PoisonError::into_inner);
            if run_checkpoint(&connection).map_err(convert_error)? {
                self.checkpoint_count.fetch_add(1, Ordering::SeqCst);
                return Ok(());
            }
            drop(connection);
            thread::sleep(CHECKPOINT_RETRY_INTERVAL);
        }
        let cause = ffi::Error::new(ffi::SQLITE_BUSY);
        Err(convert_error(rusqlite::Error::SqliteFailure(cause, None)))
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

impl SqlTransaction for SqliteTransaction<'_> {
    fn run_statement(
        &self,
        sql: &str,
        parameters: &[SqlValue],
        max_row_count: usize,
    ) -> Result<Vec<Vec<SqlValue>>> {
        let run = || {
            let mut statement = self.0.prepare_cached(sql)?;
            assert_eq!(statement.parameter_count(), parameters.len(), "{sql}");
            for (parameter, index) in parameters.iter().zip(1usize..) {
                match parameter {
                    SqlValue::Null => statement.raw_bind_parameter(index, Null),
                    SqlValue::Integer(integer) => statement.raw_bind_parameter(index, integer),
                    SqlValue::Text(text) => statement.raw_bind_parameter(index, text),
                    SqlValue::Blob(bytes) => statement.raw_bind_parameter(index, bytes),
                }?;
            }
            let column_count = statement.column_count();
            let rows = statement.raw_query().mapped(|row| {
                (0..column_count)
                    .map(|index| read_column(row, index))
                    .collect()
            });
            rows.take(max_row_count).collect::<rusqlite::Result<_>>()
        };
        run().map_err(convert_error)
    }

    fn run_script(&self, sql: &str) -> Result<()> {
        self.0.execute_batch(sql).map_err(convert_error)
    }

    fn commit(self: Box<Self>) -> Result<()> {
        if self.0.total_changes() != self.1 {
            advance_counter(&self.0, 1).map_err(convert_error)?;
        }
        self.run_script("COMMIT")
    }
}

fn read_column(row: &rusqlite::Row, index: usize) -> rusqlite::Result<SqlValue> {
    Ok(match row.get_ref(index)? {
        ValueRef::Null => SqlValue::Null,
        ValueRef::Integer(_) | ValueRef::Real(_) => SqlValue::Integer(row.get(index)?),
        ValueRef::Text(_) => SqlValue::Text(row.get(index)?),
        ValueRef::Blob(bytes) => SqlValue::Blob(bytes.into()),
    })
}

impl Drop for SqliteTransaction<'_> {
    fn drop(&mut self) {
        // If the rollback fails, the next transaction reports it.
        if !self.0.is_autocommit() {
            let _ = self.run_script("ROLLBACK");
        }
    }
}

impl Drop for TemporaryLock {
    fn drop(&mut self) {
        // If this fails, closing the file still releases the lock.
        let _ = fs::remove_file(&self.path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn commit_script(storage: &DirectoryStorage, sql: &str) {
        let transaction = storage.begin_transaction(Access::Write).unwrap();
        transaction.run_script(sql).unwrap();
        transaction.commit().unwrap();
    }

    #[test]
    fn a_checkpoint_is_complete_although_another_process_was_reading() {
        let root = tempfile::tempdir().unwrap();
        let [storage, reader] = [(); 2].map(|()| DirectoryStorage::create(root.path()).unwrap());
        commit_script(&storage, "CREATE TABLE t (n)");
        let transaction = reader.begin_transaction(Access::Read).unwrap();
        transaction
            .run_statement("SELECT n FROM t", &[], 1)
            .unwrap();
        commit_script(&storage, "INSERT INTO t VALUES (7)");
        thread::scope(|scope| {
            scope.spawn(|| storage.checkpoint_log().unwrap());
            thread::sleep(Duration::from_millis(300));
            commit_script(&storage, "SELECT 1");
            drop(transaction);
        });
        let copy_path = root.path().join("copy");
        fs::copy(root.path().join(DATABASE_FILE_NAME), &copy_path).unwrap();
        let copy = Connection::open(copy_path).unwrap();
        assert_eq!(
            copy.query_one("SELECT n FROM t", [], |row| row.get(0)),
            Ok(7)
        );
    }

    #[test]
    fn the_first_log_after_an_upgrade_is_not_applied_to_an_earlier_backup() {
        for was_opened in [false, true] {
            let root = tempfile::tempdir().unwrap();
            let [wallet, backup] = ["wallet", "backup"].map(|name| root.path().join(name));
            for directory in [&wallet, &backup] {
                fs::create_dir(directory).unwrap();
                let connection = Connection::open(directory.join(DATABASE_FILE_NAME)).unwrap();
                connection
                    .execute_batch(&format!("{WAL_PRAGMA} CREATE TABLE t (n)"))
                    .unwrap();
            }
            let storage = DirectoryStorage::create(&wallet).unwrap();
            if was_opened {
                drop(DirectoryStorage::create(&backup).unwrap());
            }
            commit_script(&storage, "INSERT INTO t VALUES (1)");
            fs::copy(wallet.join(LOG_FILE_NAME), backup.join(LOG_FILE_NAME)).unwrap();
            let error = DirectoryStorage::create(&backup)
                .err()
                .expect("the log was applied");
            assert!(error.to_string().contains("another database"), "{error}");
        }
    }

    #[test]
    fn an_upgraded_database_opens_before_its_first_checkpoint() {
        let root = tempfile::tempdir().unwrap();
        let reader = Connection::open(root.path().join(DATABASE_FILE_NAME)).unwrap();
        let script = format!("CREATE TABLE t (n); {WAL_PRAGMA} BEGIN; SELECT n FROM t");
        reader.execute_batch(&script).unwrap();
        let _first = DirectoryStorage::create(root.path()).unwrap();
        assert!(DirectoryStorage::create(root.path()).is_ok());
    }

    #[test]
    fn the_log_of_a_killed_process_is_applied_only_to_its_own_database() {
        let root = tempfile::tempdir().unwrap();
        let copy_file = |source: &str, target: &str, name: &str| {
            let [source, target] = [source, target].map(|path| root.path().join(path));
            fs::create_dir_all(&target).unwrap();
            fs::copy(source.join(name), target.join(name)).unwrap();
        };
        let storage = DirectoryStorage::create(&root.path().join("wallet")).unwrap();
        commit_script(&storage, "CREATE TABLE t (n); INSERT INTO t VALUES (1)");
        storage.checkpoint_log().unwrap();
        copy_file("wallet", "older copy?", DATABASE_FILE_NAME);
        commit_script(&storage, "INSERT INTO t VALUES (2)");
        storage.checkpoint_log().unwrap();
        storage.write_backup(&root.path().join("backup")).unwrap();
        commit_script(&storage, "INSERT INTO t VALUES (4)");
        commit_script(&storage, "INSERT INTO t VALUES (8)");
        copy_file("wallet", "killed", DATABASE_FILE_NAME);
        storage.checkpoint_log().unwrap();
        copy_file("wallet", "checkpointed", DATABASE_FILE_NAME);
        let open_beside_log = |name| {
            copy_file("wallet", name, "wallet.sqlite-wal");
            DirectoryStorage::create(&root.path().join(name))
        };

        for name in ["killed", "checkpointed"] {
            let storage = open_beside_log(name).unwrap();
            let transaction = storage.begin_transaction(Access::Read).unwrap();
            let rows = transaction
                .run_statement("SELECT sum(n) FROM t", &[], 1)
                .unwrap();
            assert!(matches!(rows[0][0], SqlValue::Integer(15)), "{name}");
        }
        for name in ["backup", "older copy?"] {
            let path = root.path().join(name).join(DATABASE_FILE_NAME);
            let contents = fs::read(&path).unwrap();
            let error = open_beside_log(name).err().expect(name).to_string();
            assert!(error.contains("the log of another database"), "{error}");
            assert!(fs::read(&path).unwrap() == contents, "{name} was changed");
        }
    }

    #[test]
    fn a_write_reports_the_lock_of_another_process() {
        let root = tempfile::tempdir().unwrap();
        let [storage, other] = [(); 2].map(|()| DirectoryStorage::create(root.path()).unwrap());
        let _transaction = other.begin_transaction(Access::Write).unwrap();
        (storage
            .connection
            .lock()
            .unwrap()
            .busy_timeout(Duration::ZERO))
        .unwrap();
        let result = storage.begin_transaction(Access::Write);
        assert!(matches!(result, Err(WalletError::DatabaseLocked)));
    }

    #[test]
    fn a_backup_beside_the_log_of_another_database_is_refused() {
        let root = tempfile::tempdir().unwrap();
        let storage = DirectoryStorage::create(&root.path().join("wallet")).unwrap();
        fs::write(root.path().join("wallet.sqlite-wal"), "old").unwrap();
        let error = storage.write_backup(root.path()).unwrap_err();
        assert!(error.to_string().contains("wallet.sqlite-wal"), "{error}");
        assert!(!root.path().join(DATABASE_FILE_NAME).exists());
    }
}
