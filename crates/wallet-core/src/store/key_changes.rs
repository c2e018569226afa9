//! What the wallet knows of replaced node keys (rules SEAT-4 to SEAT-6).
//!
//! The table is created with its first row, so a database without it needs no migration.

use shardnote_protocol::committee_tracker::KnownChange;

use super::{Store, configurations::save_configurations, sql::Blob};
use crate::{error::Result, storage::SqlTransaction};

pub(super) fn read_key_changes(sql: &dyn SqlTransaction) -> Result<Vec<KnownChange>> {
    if !sql.has_row(
        "SELECT 1 FROM sqlite_schema WHERE name = 'key_changes'",
        &[],
    )? {
        return Ok(Vec::new());
    }
    let changes = sql.query_first_row("SELECT changes FROM key_changes", &[], |row| {
        row.get_blob(0)
    })?;
    Ok(changes.unwrap_or_default())
}

pub(super) fn write_key_changes(sql: &dyn SqlTransaction, changes: &[KnownChange]) -> Result<()> {
    if !changes.is_empty() {
        sql.run_script(
            "CREATE TABLE IF NOT EXISTS key_changes (changes BLOB NOT NULL); DELETE FROM key_changes;",
        )?;
        sql.execute_statement("INSERT INTO key_changes VALUES (?1)", &[&Blob(changes)])?;
    }
    Ok(())
}

impl Store<'_> {
    /// Merges what this process has learned with what other processes have stored, and stores new
    /// configurations.
    pub(crate) fn save_key_changes(&self) -> Result<()> {
        let (committees, stored) = (&self.account.committees, read_key_changes(self.sql)?);
        save_configurations(self.sql, committees.genesis())?;
        committees.restore_changes(&stored);
        // Another process may have stored the changes of a chain that this one does not know.
        let is_unknown = |known: &&KnownChange| {
            committees
                .genesis()
                .get_committee(known.change.chain)
                .is_none()
        };
        let mut changes = committees.list_changes();
        changes.extend(stored.iter().filter(is_unknown).cloned());
        changes.sort_by_key(|known| known.change.chain);
        match changes {
            changes if changes == stored => Ok(()),
            changes => write_key_changes(self.sql, &changes),
        }
    }
}
