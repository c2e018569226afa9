//! Ties a write-ahead log to its database. SQLite applies any log that it finds beside a database,
//! so it would damage a backup that is copied into the directory of a killed process.
//!
//! Each commit increments the header field `application_id`. The header pages in a log thus
//! identify the states of the database that the log continues.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::{Connection, OpenFlags, TransactionBehavior};
use shardnote_wallet_core::error::{Result, WalletError};

// The layout of the log; see <https://sqlite.org/fileformat.html>.
const LOG_HEADER_SIZE: usize = 32;
const FRAME_HEADER_SIZE: usize = 24;
/// A frame's header, and its page up to the end of `application_id`.
const FRAME_PREFIX_SIZE: usize = FRAME_HEADER_SIZE + 72;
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

/// Returns `None` at the end of `log`.
fn read_words<const SIZE: usize>(log: &File, offset: u64) -> Option<Vec<u32>> {
    let mut bytes = [0; SIZE];
    log.read_exact_at(&mut bytes, offset).ok()?;
    let words = bytes.as_chunks().0.iter();
    Some(words.copied().map(u32::from_be_bytes).collect())
}

/// Returns the counters of the header pages in the committed frames of `log`, or `None` if it has
/// no commit. Frames with other salts than `log_header` remain from before a restart of the log.
fn list_logged_counters(log: &File, log_header: &[u32]) -> Option<Vec<i32>> {
    let frame_size = u64::from(log_header[2]) + FRAME_HEADER_SIZE as u64;
    let frames = (0..)
        .map(|index| LOG_HEADER_SIZE as u64 + index * frame_size)
        .map_while(|offset| read_words::<FRAME_PREFIX_SIZE>(log, offset))
        .take_while(|frame| frame[2..4] == log_header[4..6]);
    let (mut counters, mut committed_count) = (Vec::new(), None);
    for frame in frames {
        let (page_number, is_commit) = (frame[0], frame[1] != 0);
        if page_number == 1 {
            counters.push(frame[FRAME_PREFIX_SIZE / 4 - 1].cast_signed());
        }
        if is_commit {
            committed_count = Some(counters.len());
        }
    }
    counters.truncate(committed_count?);
    Some(counters)
}

/// Returns `None` if the log has no commit or either file is unreadable. Opening the database reports
/// such an error.
fn is_foreign_log(database_path: &Path, log_path: &Path) -> Option<bool> {
    let log = File::open(log_path).ok()?;
    let log_header = read_words::<LOG_HEADER_SIZE>(&log, 0)?;
    // Another process may extend the log and copy it to the database, so the database is read first.
    let counter = read_checkpointed_counter(database_path)?;
    let counters = list_logged_counters(&log, &log_header)?;
    let is_continuation = match counters.first().map(|first| first.wrapping_sub(1)) {
        Some(initial_counter) => {
            counter == initial_counter
                || counters.contains(&counter)
                || (counter == 0 && initial_counter % ORIGIN_SPACING == 0)
        }
        // Release 0.2.0 wrote no counter.
        None => counter == 0,
    };
    // A restart of the log shows that another process is using it.
    (read_words::<LOG_HEADER_SIZE>(&log, 0)? == log_header).then_some(!is_continuation)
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
