//! Tells which recent payments may have passed a [`crate::SubmissionGuard`], so that a server can
//! recompute its spending from the history.

use shardnote_protocol::text::PaymentId;

use super::{HistoryQuery, Store, sql::Blob};
use crate::{error::Result, payment::Payment, status::Direction};

/// How long an id stays recorded. It exceeds the 24 hours of a server's limit.
const RETENTION_MS: u64 = 48 * 60 * 60 * 1000;
const PAGE_SIZE: u64 = 1000;

impl Store<'_> {
    /// Records whether the newest transaction of `id` has passed a guard.
    pub(crate) fn record_submission(&self, id: &PaymentId, is_guarded: bool) -> Result<()> {
        self.sql.execute_statement(
            "DELETE FROM unguarded_payments WHERE id = ?1 OR timestamp_ms < ?2",
            &[&Blob(id), &self.now_ms.saturating_sub(RETENTION_MS)],
        )?;
        if is_guarded {
            return Ok(());
        }
        let sql = "INSERT INTO unguarded_payments VALUES (?1, ?2)";
        self.sql.execute_statement(sql, &[&Blob(id), &self.now_ms])
    }

    /// Returns the live outgoing payments after `start_timestamp_ms`, except those that this
    /// directory has made without a guard. It reads the whole history.
    pub fn list_possibly_guarded_payments(&self, start_timestamp_ms: u64) -> Result<Vec<Payment>> {
        let mut query = HistoryQuery {
            max_entry_count: Some(PAGE_SIZE),
            ..HistoryQuery::default()
        };
        let (sql, mut payments) = ("SELECT 1 FROM unguarded_payments WHERE id = ?1", Vec::new());
        loop {
            let page = self.list_history(query)?;
            if page.is_empty() {
                return Ok(payments);
            }
            for (sequence, payment, _) in page {
                query.after_sequence = sequence;
                if payment.direction == Direction::Outgoing
                    && payment.status.is_live()
                    && payment.timestamp_ms > start_timestamp_ms
                    && !self.sql.has_row(sql, &[&Blob(&payment.id)])?
                {
                    payments.push(payment);
                }
            }
        }
    }
}
