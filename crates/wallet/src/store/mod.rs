//! The wallet's SQLite database. `schema.sql` and its migrations describe the tables.

mod cursor;
mod key_changes;
mod notes;
mod payments;
mod requests;
mod reservations;
mod retrieval;
mod tags;

use std::{
    ffi::OsStr,
    fs::{DirBuilder, File, OpenOptions},
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{
    Connection, OpenFlags, OptionalExtension, Params, Row, ToSql, TransactionBehavior,
    types::{Assign, FromSql, FromSqlError, FromSqlResult, ValueRef},
};
use shardnote_protocol::{
    chain::ShardId,
    committee_tracker::KnownChange,
    encoding::{decode, encode},
};

pub(crate) use self::{
    cursor::{Cursor, ShardStatuses},
    notes::{NoteOpening, OwnedNote},
    payments::UndecidedPayment,
    reservations::{Reservation, ReservationTerms, Resource},
    retrieval::RetrievalState,
};
use crate::{
    error::{Result, WalletError},
    keystore::EncryptedSecret,
    wallet::Account,
};

const DATABASE_FILE_NAME: &str = "wallet.sqlite";
/// The statements from each schema version to the next, starting at version 1.
const MIGRATIONS: [&str; 2] = [include_str!("schema_2.sql"), include_str!("schema_3.sql")];
const SCHEMA_VERSION: u32 = MIGRATIONS.len() as u32 + 1;
/// How long a write waits for another process's write.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);

/// What never changes after a wallet is created.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    pub shard: ShardId,
    pub is_light: bool,
    pub network_text: String,
    /// The absolute path of the network file.
    pub network_file_bytes: Vec<u8>,
    pub encrypted_secret: EncryptedSecret,
}

pub(crate) struct Database(Mutex<Connection>);

/// The database within one transaction.
pub(crate) struct Store<'a> {
    connection: &'a Connection,
    pub account: &'a Account,
}

/// Converts a value to and from a BLOB column.
struct Blob<T>(T);

impl<T: BorshSerialize> ToSql for Blob<T> {
    fn to_sql(&self, assign: Assign) -> rusqlite::Result<()> {
        assign.assign_transient_blob(encode(&self.0))
    }
}

impl<T: BorshDeserialize> FromSql for Blob<T> {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        (decode(value.as_blob()?).map(Self)).map_err(FromSqlError::other)
    }
}

fn get_blob<T: BorshDeserialize>(row: &Row, column_index: usize) -> rusqlite::Result<T> {
    row.get(column_index).map(|Blob(value)| value)
}

impl Identity {
    pub fn network_file(&self) -> PathBuf {
        OsStr::from_bytes(&self.network_file_bytes).into()
    }
}

/// Creates `directory` and its missing parents, accessible only to their owner.
pub(crate) fn create_private_directory(directory: &Path) -> Result<()> {
    (DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory))
    .map_err(WalletError::from_path(directory))
}

/// Opens `path`, and creates it accessible only to its owner if it is missing.
pub(crate) fn open_private_file(path: &Path) -> Result<File> {
    (OpenOptions::new()
        .append(true)
        .create(true)
        .mode(0o600)
        .open(path))
    .map_err(WalletError::from_path(path))
}

fn connect(path: &Path) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags(path, flags)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.set_prepared_statement_cache_capacity(64);
    connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON;")?;
    Ok(connection)
}

/// Returns 0 for a database whose creation did not complete.
fn read_schema_version(connection: &Connection) -> Result<u32> {
    Ok(connection.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

/// Migrates a database of an older schema version, unless another process has. An older program
/// would ignore what is in the backlog, so it must not open the result.
fn migrate_schema(connection: &mut Connection) -> Result<()> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let schema_version = read_schema_version(&transaction)?;
    if (1..SCHEMA_VERSION).contains(&schema_version) {
        transaction.execute_batch(&MIGRATIONS[schema_version as usize - 1..].concat())?;
        transaction.pragma_update(None, "user_version", SCHEMA_VERSION)?;
    }
    Ok(transaction.commit()?)
}

impl Database {
    /// Creates the wallet in one transaction, so that it exists either completely or not at all.
    pub fn create(
        directory: &Path,
        identity: &Identity,
        cursor: &Cursor,
        key_changes: &[KnownChange],
    ) -> Result<()> {
        create_private_directory(directory)?;
        let path = directory.join(DATABASE_FILE_NAME);
        // SQLite gives its journal files the mode of the database file. An existing file is not
        // opened, because closing it would release this process's SQLite locks on it.
        if !path.exists() {
            open_private_file(&path)?;
        }
        let mut connection = connect(&path)?;
        connection.pragma_update(None, "journal_mode", "WAL")?;
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        if read_schema_version(&transaction)? != 0 {
            return Err(WalletError::AlreadyExists {
                directory: directory.into(),
            });
        }
        transaction.execute_batch(include_str!("schema.sql"))?;
        transaction.execute_batch(&MIGRATIONS.concat())?;
        transaction.execute("INSERT INTO wallet VALUES (?1)", [Blob(identity)])?;
        transaction.execute("INSERT INTO sync_state VALUES (?1, NULL)", [Blob(cursor)])?;
        key_changes::write_key_changes(&transaction, key_changes)?;
        transaction.pragma_update(None, "user_version", SCHEMA_VERSION)?;
        Ok(transaction.commit()?)
    }

    pub fn open(directory: &Path) -> Result<(Self, Identity)> {
        let path = directory.join(DATABASE_FILE_NAME);
        let not_found = WalletError::NotFound {
            directory: directory.into(),
        };
        if !path.try_exists().map_err(WalletError::from_path(&path))? {
            return Err(not_found);
        }
        let mut connection = connect(&path)?;
        if (1..SCHEMA_VERSION).contains(&read_schema_version(&connection)?) {
            migrate_schema(&mut connection)?;
        }
        match read_schema_version(&connection)? {
            0 => Err(not_found),
            SCHEMA_VERSION => {
                let identity = connection
                    .query_row("SELECT identity FROM wallet", [], |row| get_blob(row, 0))?;
                Ok((Self(Mutex::new(connection)), identity))
            }
            schema_version => Err(WalletError::UnsupportedSchema {
                schema_version,
                expected_version: SCHEMA_VERSION,
            }),
        }
    }

    pub fn read<T>(&self, account: &Account, read: impl FnOnce(&Store) -> Result<T>) -> Result<T> {
        self.run_transaction(account, TransactionBehavior::Deferred, read)
    }

    /// Takes the write lock first, so that what `write` reads cannot change before it commits.
    pub fn write<T>(
        &self,
        account: &Account,
        write: impl FnOnce(&Store) -> Result<T>,
    ) -> Result<T> {
        self.run_transaction(account, TransactionBehavior::Immediate, |store| {
            store.save_key_changes()?;
            write(store)
        })
    }

    fn run_transaction<T>(
        &self,
        account: &Account,
        behavior: TransactionBehavior,
        run: impl FnOnce(&Store) -> Result<T>,
    ) -> Result<T> {
        // A panic rolls its transaction back, which leaves the connection usable.
        let mut connection = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let transaction = connection.transaction_with_behavior(behavior)?;
        let value = run(&Store {
            connection: &transaction,
            account,
        })?;
        transaction.commit()?;
        Ok(value)
    }
}

impl Store<'_> {
    /// Returns the number of changed rows.
    fn execute_statement(&self, sql: &str, parameters: impl Params) -> Result<usize> {
        Ok(self.connection.prepare_cached(sql)?.execute(parameters)?)
    }

    fn query_rows<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        parse_row: impl FnMut(&Row) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>> {
        let mut statement = self.connection.prepare_cached(sql)?;
        let rows = statement.query_map(parameters, parse_row)?;
        Ok(rows.collect::<rusqlite::Result<_>>()?)
    }

    fn query_first_row<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        parse_row: impl FnOnce(&Row) -> rusqlite::Result<T>,
    ) -> Result<Option<T>> {
        let mut statement = self.connection.prepare_cached(sql)?;
        Ok(statement.query_row(parameters, parse_row).optional()?)
    }

    /// Returns the result of an aggregate query, or 0 if it is NULL.
    fn query_total(&self, sql: &str) -> Result<u64> {
        let total = self.query_first_row(sql, [], |row| row.get::<_, Option<u64>>(0))?;
        Ok(total.flatten().unwrap_or(0))
    }
}
