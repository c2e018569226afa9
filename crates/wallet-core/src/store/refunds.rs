//! The refunds of the wallet's payments, in one sequence with the entries of the history.

use super::{Store, sql::Blob};
use crate::{error::Result, payment::Payment};

impl Store<'_> {
    /// Gives the refund of `payment` the next sequence number, unless a scan has found it before.
    pub(super) fn insert_refund_event(&self, payment: &Payment) -> Result<()> {
        let sql = "SELECT 1 FROM refund_events WHERE payment = ?1";
        if self.sql.has_row(sql, &[&Blob(payment)])? {
            return Ok(());
        }
        let sql = "UPDATE sqlite_sequence SET seq = seq + 1 WHERE name = 'payments'";
        self.sql.execute_statement(sql, &[])?;
        self.sql.execute_statement(
            "INSERT INTO refund_events VALUES (?1, ?2)",
            &[&self.read_last_sequence()?, &Blob(payment)],
        )
    }

    /// Returns the first `max_count` refunds after `sequence`, each with its sequence number.
    pub fn list_refund_events(&self, sequence: u64, max_count: u64) -> Result<Vec<(u64, Payment)>> {
        self.sql.query_rows(
            "SELECT sequence, payment FROM refund_events WHERE sequence > ?1 ORDER BY sequence LIMIT ?2",
            &[&sequence, &max_count],
            |row| Ok((row.get(0)?, row.get_blob(1)?)),
        )
    }
}
