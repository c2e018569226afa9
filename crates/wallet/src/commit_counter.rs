//! Ties a write-ahead log to its database. SQLite applies any log that it finds beside a database,
//! so it would damage a backup that is copied into the directory of a killed process.
//!
//! Each commit increments the header field `application_id`. A log thus starts with the header page,
//! whose counter identifies the state of the database that the log continues.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::{Connection, OpenFlags, TransactionBehavior};
use shardnote_wallet_core::error::{Result, WalletError};

/// Offsets in the log of fields of its first frame; see <https://sqlite.org/fileformat.html>.
const PAGE_NUMBER_OFFSET: usize = 32;
const COUNTER_OFFSET: usize = PAGE_NUMBER_OFFSET + 24 + 68;
const PREFIX_SIZE: usize = COUNTER_OFFSET + 4;
const PAGE_SIZE_OFFSET: usize = 8;
/// The counter 0 stands for any multiple of this, until a first commit selects one.
const ORIGIN_SPACING: i32 = 1 << 16;

fn read_counter(connection: &Connection) -> rusqlite::Result<i32> {
    connection.pragma_query_value(None, "application_id", |row| row.get(0))
}

pub(crate) fn advance_counter(connection: &Connection, increment: i32) -> rusqlite::Result<()> {
    let counter = read_counter(connection)?.wrapping_add(increment);
    connection.pragma_update(None, "application_id", counter)
}

/// Every database of release 0.2.0, and every backup of one, has the counter 0. Each starts
/// at its own value, so that no later log continues another.
pub(crate) fn initialize_counter(connection: &mut Connection) -> rusqlite::Result<()> {
    if read_counter(connection)? != 0 {
        return Ok(());
    }
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    if read_counter(&transaction)? == 0 {
        advance_counter(
            &transaction,
            i32::from(rand::random::<i16>()) * ORIGIN_SPACING + 1,
        )?;
    }
    transaction.commit()?;
    connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")
}

/// Reads the database file alone, and changes no file.
fn read_checkpointed_counter(database_path: &Path) -> Option<i32> {
    // SQLite deletes the log of an empty database.
    database_path
        .metadata()
        .ok()
        .filter(|file| file.len() > 0)?;
    let path = percent_encode(
        database_path.as_os_str().as_encoded_bytes(),
        NON_ALPHANUMERIC,
    );
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    read_counter(&Connection::open_with_flags(format!("file:{path}?immutable=1"), flags).ok()?).ok()
}

/// Returns the start and the size of the log.
fn read_log_prefix(log_path: &Path) -> Option<([u8; PREFIX_SIZE], u64)> {
    let (mut file, mut prefix) = (File::open(log_path).ok()?, [0; PREFIX_SIZE]);
    file.read_exact(&mut prefix).ok()?;
    Some((prefix, file.metadata().ok()?.len()))
}

/// Returns `None` if either file has no readable counter. Opening the database reports such an error.
fn is_foreign_log(database_path: &Path, log_path: &Path) -> Option<bool> {
    let (prefix, _) = read_log_prefix(log_path)?;
    let read_field = |offset: usize| i32::from_be_bytes(prefix.as_chunks().0[offset / 4]);
    let initial_counter = read_field(COUNTER_OFFSET).wrapping_sub(1);
    let commit_count = match read_checkpointed_counter(database_path)? {
        0 if initial_counter % ORIGIN_SPACING == 0 => 0,
        counter => counter.wrapping_sub(initial_counter),
    };
    // Another process may have extended or restarted the log meanwhile.
    let (current_prefix, log_size) = read_log_prefix(log_path)?;
    let max_commit_count = log_size.checked_div(read_field(PAGE_SIZE_OFFSET).try_into().ok()?)?;
    (current_prefix == prefix && read_field(PAGE_NUMBER_OFFSET) == 1)
        .then_some(u64::from(commit_count.cast_unsigned()) > max_commit_count)
}

pub(crate) fn check_log(database_path: &Path, log_path: &Path) -> Result<()> {
    match is_foreign_log(database_path, log_path) {
        Some(true) => Err(describe_foreign_log(log_path)),
        _ => Ok(()),
    }
}

pub(crate) fn describe_foreign_log(log_path: &Path) -> WalletError {
    let cause = "it is the log of another database; move it away, or choose another directory";
    WalletError::from_path(log_path)(io::Error::other(cause))
}
