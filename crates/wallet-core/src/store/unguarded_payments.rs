//! Tells which recent payments may have passed a [`crate::SubmissionGuard`], so that a server can
//! recompute its spending from the history.

use shardnote_protocol::transaction::Transaction;

use super::{Store, sql::Blob};
use crate::{error::Result, payment::Payment, status::Direction};

/// How long an output stays recorded. It exceeds the 24 hours of a server's limit.
const RETENTION_MS: u64 = 48 * 60 * 60 * 1000;

impl Store<'_> {
    /// Records that `transaction` has passed no guard. Other transactions of its id may have passed one.
    pub(crate) fn record_unguarded_transaction(&self, transaction: &Transaction) -> Result<()> {
        self.sql.execute_statement(
            "DELETE FROM unguarded_payments WHERE timestamp_ms < ?1",
            &[&self.now_ms.saturating_sub(RETENTION_MS)],
        )?;
        let sql = "REPLACE INTO unguarded_payments VALUES (?1, ?2)";
        (transaction.effects.outputs.iter()).try_for_each(|output| {
            (self.sql).execute_statement(sql, &[&Blob(output.compact.commitment), &self.now_ms])
        })
    }

    /// Returns the live outgoing payments with an output after `start_timestamp_ms`, except those that
    /// this directory has made without a guard.
    pub fn list_possibly_guarded_payments(&self, start_timestamp_ms: u64) -> Result<Vec<Payment>> {
        let recent_payments: Vec<Payment> = self.sql.query_rows(
            "SELECT payment FROM book_entries JOIN payments USING (sequence)
             WHERE timestamp_ms > ?1 AND +id IS NOT NULL",
            &[&start_timestamp_ms],
            |row| row.get_blob(0),
        )?;
        let sql = "SELECT 1 FROM unguarded_payments WHERE commitment = ?1";
        let mut payments = Vec::new();
        for payment in recent_payments {
            if let Some((commitment, _)) = payment.output
                && payment.direction == Direction::Outgoing
                && payment.status.is_live()
                && !self.sql.has_row(sql, &[&Blob(commitment)])?
            {
                payments.push(payment);
            }
        }
        Ok(payments)
    }
}
