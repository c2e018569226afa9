//! Scans the ledger again from genesis. The history stays readable meanwhile, and each entry keeps
//! its sequence number, so that no reader of incoming payments counts one twice.

use shardnote_protocol::digest::Digest;

use super::{Cursor, Store, sql::Blob};
use crate::{error::Result, payment::Payment, status::Direction};

/// Returns what a stored entry has in common with the one that a scan derives.
fn compute_identity(payment: &Payment) -> Digest {
    let commitment = payment.output.map(|(commitment, _)| commitment);
    Digest::from_value(
        "shardnote 1 history entry",
        &(
            &payment.id,
            payment.part_index,
            payment.direction,
            commitment,
        ),
    )
}

impl Store<'_> {
    /// Forgets the notes, and moves the cursor to genesis. Pending transactions stay pending.
    pub fn start_rescan(&self) -> Result<()> {
        self.sql.run_script(
            "DELETE FROM notes; DELETE FROM tree_groups; DELETE FROM received_outputs;
             DELETE FROM payment_lanes; DELETE FROM rescanned_payments; DELETE FROM fee_income;",
        )?;
        let sql =
            "SELECT sequence, payment FROM payments WHERE status NOT IN ('pending', 'failed')";
        for (sequence, payment) in self.select_payments(sql, &[])? {
            self.sql.execute_statement(
                "INSERT INTO rescanned_payments VALUES (?1, ?2)",
                &[&Blob(compute_identity(&payment)), &sequence],
            )?;
        }
        let account = self.account;
        let cursor = Cursor::from_genesis(&account.genesis, account.shard, account.clear_account);
        self.sql
            .execute_statement("UPDATE sync_state SET cursor = ?1", &[&Blob(cursor)])
    }

    /// Deletes the entry that a rescan has found again as `payment`. Returns its sequence number,
    /// unless an earlier attempt of the same part has a higher one: the last attempt must sort last.
    pub(crate) fn take_rescanned_payment(&self, payment: &Payment) -> Result<Option<i64>> {
        let sequence: Option<i64> = self.sql.query_first_row(
            "DELETE FROM payments
             WHERE sequence = (SELECT MIN(sequence) FROM rescanned_payments WHERE identity = ?1)
             RETURNING sequence",
            &[&Blob(compute_identity(payment))],
            |row| row.get(0),
        )?;
        let is_out_of_order = sequence.is_some()
            && payment.direction != Direction::Incoming
            && self.sql.has_row(
                "SELECT 1 FROM payments WHERE id = ?1 AND part_index = ?2 AND sequence > ?3
                     AND +status NOT IN ('pending', 'failed')
                     AND sequence NOT IN (SELECT sequence FROM rescanned_payments)",
                &[&Blob(&payment.id), &payment.part_index, &sequence],
            )?;
        Ok(sequence.filter(|_| !is_out_of_order))
    }
}
