//! The newest signed operator list that the wallet has verified (rule LIST-2).
//!
//! The table is created with its first row, so a database without it needs no migration.

use shardnote_protocol::operator_list::OperatorList;

use super::{Store, sql::Blob};
use crate::{error::Result, storage::SqlTransaction};

pub(crate) fn read_operator_list(sql: &dyn SqlTransaction) -> Result<Option<OperatorList>> {
    if !sql.has_row(
        "SELECT 1 FROM sqlite_schema WHERE name = 'operator_list'",
        &[],
    )? {
        return Ok(None);
    }
    sql.query_first_row("SELECT list FROM operator_list", &[], |row| row.get_blob(0))
}

impl Store<'_> {
    /// Stores `list`, unless another process has stored a newer one.
    pub(crate) fn save_operator_list(&self, list: &OperatorList) -> Result<()> {
        if read_operator_list(self.sql)?.is_none_or(|stored| stored.sequence() < list.sequence()) {
            self.sql.run_script(
                "CREATE TABLE IF NOT EXISTS operator_list (list BLOB NOT NULL); DELETE FROM operator_list;",
            )?;
            (self.sql)
                .execute_statement("INSERT INTO operator_list VALUES (?1)", &[&Blob(list)])?;
        }
        Ok(())
    }
}
