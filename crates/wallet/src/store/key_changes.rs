//! What the wallet knows of replaced node keys (rules SEAT-4 to SEAT-6).
//!
//! The table is created with its first row, so a database without it needs no migration.

use std::sync::PoisonError;

use rusqlite::{Connection, OptionalExtension};
use shardnote_protocol::committee_tracker::KnownChange;

use super::{Blob, Database, Store, get_blob};
use crate::error::Result;

fn read_key_changes(connection: &Connection) -> Result<Vec<KnownChange>> {
    if !connection.table_exists(None, "key_changes")? {
        return Ok(Vec::new());
    }
    let changes = connection.query_row("SELECT changes FROM key_changes", [], |r| get_blob(r, 0));
    Ok(changes.optional()?.unwrap_or_default())
}

pub(super) fn write_key_changes(connection: &Connection, changes: &[KnownChange]) -> Result<()> {
    if !changes.is_empty() {
        connection.execute_batch(
            "CREATE TABLE IF NOT EXISTS key_changes (changes BLOB NOT NULL); DELETE FROM key_changes;",
        )?;
        connection.execute("INSERT INTO key_changes VALUES (?1)", [Blob(changes)])?;
    }
    Ok(())
}

impl Database {
    pub fn read_key_changes(&self) -> Result<Vec<KnownChange>> {
        read_key_changes(&self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl Store<'_> {
    /// Merges what this process has learned with what other processes have stored.
    pub(super) fn save_key_changes(&self) -> Result<()> {
        let (committees, stored) = (&self.account.committees, read_key_changes(self.connection)?);
        committees.restore_changes(&stored);
        match committees.list_changes() {
            changes if changes == stored => Ok(()),
            changes => write_key_changes(self.connection, &changes),
        }
    }
}
