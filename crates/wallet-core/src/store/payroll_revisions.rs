//! The revisions and barriers of payrolls, which every copy reads from the ledger.

use shardnote_protocol::{text::PaymentId, transaction::Effects};

use super::{Store, sql::Blob};
use crate::{
    error::Result,
    revision::{PayrollRecord, Revision, RevisionKind},
};

impl Store<'_> {
    /// Records what the wallet's own transaction `effects`, in the block at `height`, states about a
    /// payroll or inherited ids. Call it before the transaction's locks are recorded.
    pub fn record_own_transaction(&self, effects: &Effects, height: u64) -> Result<()> {
        for output in &effects.outputs {
            let Some(sent) = output.open_as_payer(&self.account.viewing_key) else {
                continue;
            };
            self.record_legacy_count(&sent, height)?;
            self.record_saved_digests(&sent)?;
            let Some(PayrollRecord::Revision(revision)) = PayrollRecord::from_sent_note(&sent)
            else {
                continue;
            };
            let id = &sent.record.payment_id;
            self.sql.execute_statement(
                "INSERT OR REPLACE INTO payroll_revisions VALUES (?1, ?2, ?3, ?4)",
                &[&Blob(id), &revision.number, &Blob(revision), &height],
            )?;
            if revision.kind == RevisionKind::Amendment {
                self.require_barriers(id)?;
            }
        }
        Ok(())
    }

    /// Returns the saved revisions of `id` with the heights of their blocks, oldest first.
    pub(crate) fn list_revisions(&self, id: &PaymentId) -> Result<Vec<(Revision, u64)>> {
        self.sql.query_rows(
            "SELECT revision, height FROM payroll_revisions WHERE id = ?1 ORDER BY number",
            &[&Blob(id)],
            |row| Ok((row.get_blob(0)?, row.get(1)?)),
        )
    }

    pub fn read_newest_revision(&self, id: &PaymentId) -> Result<Option<Revision>> {
        Ok(self.list_revisions(id)?.pop().map(|(revision, _)| revision))
    }

    /// Rule LOCK-11: records that a transaction in lane 0 has withdrawn wages of `id`.
    pub(crate) fn require_barriers(&self, id: &PaymentId) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO payroll_barriers VALUES (?1, ?2)";
        (1..self.read_lanes(id)?.lane_count())
            .try_for_each(|lane| self.sql.execute_statement(sql, &[&Blob(id), &lane]))
    }

    /// Records that `lane` of `id` has spent a lock, which ends every transaction that was built for it.
    pub(crate) fn complete_barrier(&self, id: &PaymentId, lane: usize) -> Result<()> {
        let sql = "DELETE FROM payroll_barriers WHERE id = ?1 AND lane = ?2";
        self.sql.execute_statement(sql, &[&Blob(id), &lane])
    }

    /// Returns the lanes of `id` in which a withdrawn wage can still be paid, in ascending order.
    pub(crate) fn list_due_barriers(&self, id: &PaymentId) -> Result<Vec<usize>> {
        let sql = "SELECT lane FROM payroll_barriers WHERE id = ?1 ORDER BY lane";
        self.sql.query_rows(sql, &[&Blob(id)], |row| row.get(0))
    }
}
