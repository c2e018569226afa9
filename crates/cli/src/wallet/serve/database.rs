//! The server's own database: tokens, approvals and webhooks.
//!
//! It is separate from the wallet's, so that restoring a backup revives no revoked token.

use std::{
    fs::File,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result};
use rusqlite::{Connection, Row, Transaction, TransactionBehavior, types::FromSqlError};
use serde::de::DeserializeOwned;
use shardnote_command::get_unix_time_ms;

use super::error::HttpError;

pub(super) const FILE_NAME: &str = "api.sqlite";
/// The scripts from each schema version to the next, starting at version 0, an empty database.
const MIGRATIONS: &[&str] = &[include_str!("schema.sql"), include_str!("schema_2.sql")];
const BUSY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_NAME_LENGTH: usize = 64;

/// Clones share one connection. Other processes may use the file meanwhile.
#[derive(Clone)]
pub(super) struct Database {
    path: PathBuf,
    connection: Arc<Mutex<Connection>>,
}

/// Returns the Unix time in the type that SQLite stores.
pub(super) fn get_time_ms() -> i64 {
    get_unix_time_ms().cast_signed()
}

/// Checks the name of a token or a webhook, which becomes part of paths and log lines.
pub(super) fn check_name(name: &str) -> Result<(), HttpError> {
    let is_valid = name.starts_with(char::is_alphanumeric)
        && name.chars().count() <= MAX_NAME_LENGTH
        && (name.chars()).all(|character| character.is_alphanumeric() || "-_.".contains(character));
    is_valid.then_some(()).ok_or_else(|| {
        HttpError::from_field("name")(format!(
            "{name:?} must start with a letter or digit, and have at most {MAX_NAME_LENGTH} letters, digits, `-`, `_` and `.`"
        ))
    })
}

/// Parses the JSON in the column `name`.
pub(super) fn read_json<T: DeserializeOwned>(row: &Row, name: &str) -> rusqlite::Result<T> {
    let text = row.get_ref(name)?.as_str()?;
    Ok(serde_json::from_str(text).map_err(FromSqlError::other)?)
}

fn open_connection(path: &Path) -> rusqlite::Result<Connection> {
    let connection = Connection::open(path)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON")?;
    Ok(connection)
}

fn migrate_schema(connection: &Connection) -> Result<()> {
    let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    let scripts = (MIGRATIONS.get(version as usize..))
        .with_context(|| format!("a newer release has written schema_version={version}"))?;
    for script in scripts {
        connection.execute_batch(script)?;
        connection.pragma_update(None, "user_version", MIGRATIONS.len() as u32)?;
    }
    Ok(())
}

impl Database {
    /// Opens the database in a wallet's `directory`, and creates it if it is missing.
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let open = || {
            // Closing a descriptor would release the locks of this process's other connections.
            if !path.exists() {
                File::options()
                    .append(true)
                    .create(true)
                    .mode(0o600)
                    .open(&path)?;
            }
            // SQLite does not wait for another process that is enabling the write-ahead log.
            let directory_lock = File::open(directory)?;
            directory_lock.lock()?;
            let mut connection = open_connection(&path)?;
            connection.pragma_update(None, "journal_mode", "WAL")?;
            let transaction =
                connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            migrate_schema(&transaction)?;
            transaction.commit()?;
            anyhow::Ok(connection)
        };
        let connection = open().with_context(|| format!("cannot open {path:?}"))?;
        Ok(Self {
            path,
            connection: Arc::new(Mutex::new(connection)),
        })
    }

    /// Returns another connection, whose reads wait for no commit.
    pub fn open_reader(&self) -> rusqlite::Result<Connection> {
        open_connection(&self.path)
    }

    /// Runs `access` as the only writer, and commits durably unless it fails.
    pub async fn run_transaction<T: Send + 'static>(
        &self,
        access: impl FnOnce(&Transaction) -> Result<T, HttpError> + Send + 'static,
    ) -> Result<T, HttpError> {
        let database = self.clone();
        let task = tokio::task::spawn_blocking(move || database.run_blocking_transaction(access));
        task.await.expect("no transaction panics")
    }

    /// Like [`Self::run_transaction`], for a thread that may block.
    pub fn run_blocking_transaction<T>(
        &self,
        access: impl FnOnce(&Transaction) -> Result<T, HttpError>,
    ) -> Result<T, HttpError> {
        let mut connection = self.connection.lock().expect("no holder panics");
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let result = access(&transaction)?;
        transaction.commit()?;
        Ok(result)
    }
}

/// Returns an empty database in memory.
#[cfg(test)]
pub(super) fn create_test_connection() -> Connection {
    let connection = open_connection(Path::new(":memory:")).unwrap();
    migrate_schema(&connection).unwrap();
    connection
}
