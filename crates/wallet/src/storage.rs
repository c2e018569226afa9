//! The core's storage in a directory: one SQLite file, and file locks as leases.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{
        Mutex, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use nix::{
    errno::Errno,
    fcntl::{Flock, FlockArg},
};
use rusqlite::{Connection, OpenFlags};
use shardnote_wallet_core::{
    error::{Result, WalletError},
    storage::{Access, Lease, LeaseName, SqlTransaction, Storage},
    store::{has_wallet, migrate_schema, needs_migration},
};
use shardnote_wallet_sqlite::{begin_transaction, convert_error};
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
const MIGRATION_LOCK_FILE_NAME: &str = "migration.lock";
const WAL_PRAGMA: &str = "PRAGMA journal_mode = WAL;";
/// How long a write waits for another process's write.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a migration waits for other processes to close the database.
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a checkpoint waits for other processes' reads. The wallet's own reads are shorter.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_millis(500);
const CHECKPOINT_RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// A wallet's directory.
pub struct DirectoryStorage {
    directory: PathBuf,
    connection: Mutex<Connection>,
    /// Only its holder competes with writers for `connection`, so commits share a checkpoint.
    checkpoint_lock: Mutex<()>,
    /// Each finished checkpoint increments it before releasing `connection`.
    checkpoint_count: AtomicU64,
}

/// A lock whose file is deleted with it.
struct TemporaryLock {
    path: PathBuf,
    _lock: Flock<File>,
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

    /// Like [`Self::open`], and migrates the schema. It fails if another process has the database open,
    /// because an earlier release would go on writing the old schema.
    pub fn open_migrated(directory: &Path) -> Result<Self> {
        let storage = Self::open(directory)?;
        if !needs_migration(&storage)? {
            return Ok(storage);
        }
        // The processes of this release wait for each other without a connection.
        drop(storage);
        let path = directory.join(MIGRATION_LOCK_FILE_NAME);
        let _lock = Flock::lock(open_private_file(&path)?, FlockArg::LockExclusive)
            .map_err(|(_, errno)| WalletError::from_path(&path)(errno.into()))?;
        let storage = Self::open(directory)?;
        if needs_migration(&storage)? {
            storage.migrate_exclusively()?;
        }
        drop(storage);
        Self::open(directory)
    }

    /// The connection keeps its exclusive lock until it is closed.
    fn migrate_exclusively(&self) -> Result<()> {
        let connection = (self.connection.lock()).unwrap_or_else(PoisonError::into_inner);
        (connection.busy_timeout(MIGRATION_TIMEOUT))
            .and_then(|()| connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE"))
            .map_err(convert_error)?;
        drop(connection);
        let transaction = match self.begin_transaction(Access::Write) {
            Err(WalletError::DatabaseLocked) => return Err(WalletError::MigrationBlocked),
            transaction => transaction?,
        };
        migrate_schema(&*transaction)?;
        transaction.commit()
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
        begin_transaction(&self.connection, access, |connection| {
            advance_counter(connection, 1)
        })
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
        let deadline = Instant::now() + CHECKPOINT_TIMEOUT;
        loop {
            let connection = self
                .connection
                .lock()
                .unwrap_or_else(PoisonError::into_inner);
            // The commits are durable in the log, so a long read of another program only postpones this.
            if run_checkpoint(&connection).map_err(convert_error)? || Instant::now() >= deadline {
                self.checkpoint_count.fetch_add(1, Ordering::SeqCst);
                return Ok(());
            }
            drop(connection);
            thread::sleep(CHECKPOINT_RETRY_INTERVAL);
        }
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

#[cfg(test)]
mod tests {
    use shardnote_wallet_core::storage::SqlValue;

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
    fn a_reader_that_stays_open_fails_no_checkpoint_and_loses_no_commit() {
        let root = tempfile::tempdir().unwrap();
        let storage = DirectoryStorage::create(root.path()).unwrap();
        commit_script(&storage, "CREATE TABLE t (n)");
        let reader = Connection::open(root.path().join(DATABASE_FILE_NAME)).unwrap();
        reader.execute_batch("BEGIN; SELECT n FROM t").unwrap();
        commit_script(&storage, "INSERT INTO t VALUES (7)");
        storage.checkpoint_log().unwrap();
        storage.write_backup(&root.path().join("backup")).unwrap();
        let backup = Connection::open(root.path().join("backup").join(DATABASE_FILE_NAME));
        let value = (backup.unwrap()).query_one("SELECT n FROM t", [], |row| row.get(0));
        assert_eq!(value, Ok(7));
    }

    /// A transaction that exceeds SQLite's page cache writes other pages before the header page.
    #[test]
    fn a_log_that_starts_with_a_large_transaction_is_applied_only_to_its_own_database() {
        let root = tempfile::tempdir().unwrap();
        let [wallet, backup, killed] =
            ["wallet", "backup", "killed"].map(|name| root.path().join(name));
        let storage = DirectoryStorage::create(&wallet).unwrap();
        commit_script(&storage, "CREATE TABLE t (n); INSERT INTO t VALUES (1)");
        storage.write_backup(&backup).unwrap();
        storage.checkpoint_log().unwrap();
        fs::create_dir(&killed).unwrap();
        fs::copy(
            wallet.join(DATABASE_FILE_NAME),
            killed.join(DATABASE_FILE_NAME),
        )
        .unwrap();
        commit_script(&storage, "INSERT INTO t VALUES (zeroblob(3000000))");
        let log = fs::read(wallet.join(LOG_FILE_NAME)).unwrap();
        assert_ne!(
            log[32..36],
            1u32.to_be_bytes(),
            "the first frame is the header page"
        );
        for directory in [&backup, &killed] {
            fs::write(directory.join(LOG_FILE_NAME), &log).unwrap();
        }
        assert!(DirectoryStorage::create(&killed).is_ok());
        let error = DirectoryStorage::create(&backup)
            .err()
            .expect("the log was applied");
        assert!(error.to_string().contains("another database"), "{error}");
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
