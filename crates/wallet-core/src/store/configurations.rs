//! The configurations that the wallet has learned (rule CONFIG-3).
//!
//! The table is created with its first row, so a database without it needs no migration.

use shardnote_protocol::{configuration::Configuration, genesis::Genesis};

use super::sql::Blob;
use crate::{error::Result, storage::SqlTransaction};

fn has_table(sql: &dyn SqlTransaction) -> Result<bool> {
    sql.has_row(
        "SELECT 1 FROM sqlite_schema WHERE name = 'configurations'",
        &[],
    )
}

/// Returns the stored configurations, oldest first.
pub(super) fn read_configurations(sql: &dyn SqlTransaction) -> Result<Vec<Configuration>> {
    if !has_table(sql)? {
        return Ok(Vec::new());
    }
    let query = "SELECT configuration FROM configurations ORDER BY number";
    sql.query_rows(query, &[], |row| row.get_blob(0))
}

/// Stores those configurations of `genesis` that the database lacks.
pub(crate) fn save_configurations(sql: &dyn SqlTransaction, genesis: &Genesis) -> Result<()> {
    let newest_number = genesis.newest_stamp().number;
    let query = "SELECT 1 FROM configurations WHERE number = ?1";
    if newest_number == 0 || (has_table(sql)? && sql.has_row(query, &[&newest_number])?) {
        return Ok(());
    }
    sql.run_script(
        "CREATE TABLE IF NOT EXISTS configurations (number INTEGER PRIMARY KEY, configuration BLOB NOT NULL);",
    )?;
    for configuration in genesis.list_configurations() {
        sql.execute_statement(
            "INSERT OR IGNORE INTO configurations VALUES (?1, ?2)",
            &[&configuration.number, &Blob(configuration)],
        )?;
    }
    Ok(())
}
