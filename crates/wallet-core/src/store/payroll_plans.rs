//! Rule LOCK-6: the number of wages of each payroll, without which no copy knows that it is complete.

use std::collections::HashSet;

use shardnote_protocol::{
    builder::PlannedOutput,
    digest::Digest,
    encoding::encode,
    encryption::{OutputRole, SentNote},
    text::PaymentId,
    transaction::Effects,
};

use super::{Store, sql::Blob, wages::read_latest_attempts};
use crate::{
    error::Result,
    payment::{Payment, is_opening_output},
    status::PaymentKind,
    storage::SqlTransaction,
};

/// Derives the plans of the payrolls that an earlier schema version has run from their lines.
pub(super) fn fill_payroll_plans(sql: &dyn SqlTransaction) -> Result<()> {
    let ids = sql.query_rows("SELECT DISTINCT id FROM wage_lines", &[], |row| {
        row.get_blob::<PaymentId>(0)
    })?;
    for id in ids {
        let digests = sql.query_rows(
            "SELECT wage_digest FROM wage_lines WHERE id = ?1",
            &[&Blob(&id)],
            |row| row.get_blob::<Digest>(0),
        )?;
        let listed_digests: HashSet<_> = digests.iter().copied().collect();
        let mut unlisted_wages = read_latest_attempts(sql, &id)?;
        unlisted_wages.retain(|attempt| {
            (attempt.payment.is_paid_otherwise() || attempt.is_refunded())
                && (attempt.compute_digest()).is_none_or(|digest| !listed_digests.contains(&digest))
        });
        sql.execute_statement(
            "INSERT INTO payroll_plans (id, accepted_wage_count) VALUES (?1, ?2)",
            &[&Blob(&id), &(digests.len() + unlisted_wages.len())],
        )?;
    }
    Ok(())
}

/// Returns the key of `payment` in `local_wages`: the commitment of a wage, or the id of a split.
fn get_local_key(payment: &Payment) -> Option<Vec<u8>> {
    match payment.output {
        Some((commitment, _)) => payment.is_wage().then(|| encode(&commitment)),
        None => (payment.kind == PaymentKind::Sweep).then(|| encode(&payment.id)),
    }
}

impl Store<'_> {
    /// Records that a run of `id` with `wage_count` wages starts in this directory.
    pub fn write_accepted_wage_count(&self, id: &PaymentId, wage_count: usize) -> Result<()> {
        let height = self.read_cursor()?.height();
        self.record_opening_height(id, height)?;
        let saved_count = self.read_saved_wage_count(id)?.map(|(_, count)| count);
        self.sql.execute_statement(
            "INSERT INTO payroll_plans (id, accepted_wage_count, accepted_height, is_published)
             VALUES (?1, ?2, ?3, ?4 IS ?2)
             ON CONFLICT DO UPDATE SET accepted_wage_count = ?2, accepted_height = ?3,
                 is_published = ?4 IS ?2",
            &[&Blob(id), &wage_count, &height, &saved_count],
        )
    }

    /// Records that this directory has built `payment`, if it is a wage or may be a split.
    pub(super) fn record_local_wage(&self, payment: &Payment) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO local_wages VALUES (?1)";
        get_local_key(payment).map_or(Ok(()), |key| self.sql.execute_statement(sql, &[&key]))
    }

    /// Forgets the failed `payment`, because another copy's split can have its id.
    pub(super) fn delete_local_wage(&self, payment: &Payment) -> Result<()> {
        let sql = "DELETE FROM local_wages WHERE commitment = ?1";
        self.sql.execute_statement(sql, &[&get_local_key(payment)])
    }

    pub(crate) fn is_local_wage(&self, payment: &Payment) -> Result<bool> {
        let sql = "SELECT 1 FROM local_wages WHERE commitment = ?1";
        self.sql.has_row(sql, &[&get_local_key(payment)])
    }

    /// Returns the wage count of the last run of `id` in this directory.
    pub fn read_accepted_wage_count(&self, id: &PaymentId) -> Result<Option<u32>> {
        let sql = "SELECT accepted_wage_count FROM payroll_plans WHERE id = ?1";
        let wage_count = (self.sql).query_first_row(sql, &[&Blob(id)], |row| row.get(0))?;
        Ok(wage_count.flatten())
    }

    /// Tells whether another copy has paid a wage of `id` since the last run in this directory. That
    /// is unknown, and so false, if release 0.2.0 made that run.
    pub(crate) fn has_later_run_elsewhere(&self, id: &PaymentId) -> Result<bool> {
        let sql = "SELECT accepted_height FROM payroll_plans WHERE id = ?1 AND accepted_height > 0";
        let Some(height) = (self.sql).query_first_row(sql, &[&Blob(id)], |row| row.get(0))? else {
            return Ok(false);
        };
        for wage in self.list_attempts(id)? {
            if wage.height > Some(height) && wage.amount > 0 && !self.is_local_wage(&wage)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn record_opening_height(&self, id: &PaymentId, height: u64) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO payroll_openings VALUES (?1, ?2)";
        self.sql.execute_statement(sql, &[&Blob(id), &height])
    }

    /// Returns the shard's height at the first run of `id` that this copy knows.
    pub fn read_run_height(&self, id: &PaymentId) -> Result<Option<u64>> {
        let read_height = |sql| (self.sql).query_first_row(sql, &[&Blob(id)], |row| row.get(0));
        let opening_height = read_height("SELECT height FROM payroll_openings WHERE id = ?1")?;
        let last_height = read_height("SELECT accepted_height FROM payroll_plans WHERE id = ?1")?;
        let mut attempts = self.list_attempts(id)?;
        attempts.extend(self.list_splits(id)?.into_iter().map(|split| split.payment));
        let heights = attempts.iter().filter_map(|attempt| attempt.height);
        Ok(heights.chain(opening_height).min().or(last_height))
    }

    /// Returns the wage count that the change of a transaction with `outputs` must hold as its
    /// `part_index`, or `None` unless the transaction pays wages.
    pub fn read_payout_wage_count(
        &self,
        id: &PaymentId,
        outputs: &[PlannedOutput],
    ) -> Result<Option<u32>> {
        let is_wage = |output: &PlannedOutput| {
            output.role == OutputRole::Payment && output.part_index > 0 && output.value > 0
        };
        if !outputs.iter().any(is_wage) {
            return Ok(None);
        }
        self.read_accepted_wage_count(id)
    }

    /// Records the wage count or the opening that the wallet's own transaction `effects` holds. `payments`
    /// are its history entries, and `height` is that of its block.
    pub fn record_saved_wage_count(
        &self,
        effects: &Effects,
        payments: &[(Payment, Option<(usize, SentNote)>)],
        height: u64,
    ) -> Result<()> {
        let sweep_output = (effects.outputs.first()).filter(|_| {
            payments
                .iter()
                .all(|(payment, _)| payment.kind == PaymentKind::Sweep)
        });
        let sent_note =
            sweep_output.and_then(|output| output.open_as_payer(&self.account.viewing_key));
        if let Some(opening) = sent_note.filter(is_opening_output) {
            return self.record_opening_height(&opening.record.payment_id, height);
        }
        let Some((wage, _)) = payments.iter().find(|(payment, _)| payment.is_wage()) else {
            return Ok(());
        };
        let sent_notes = payments.iter().filter_map(|(_, sent)| sent.as_ref());
        let payment_indexes: Vec<_> = sent_notes.map(|(index, _)| *index).collect();
        let wage_count = (effects.outputs.iter().enumerate())
            .filter(|(index, _)| !payment_indexes.contains(index))
            .filter_map(|(_, output)| output.open_as_payer(&self.account.viewing_key))
            .map(|sent| sent.record.part_index)
            .find(|&wage_count| wage_count > 0);
        wage_count.map_or(Ok(()), |wage_count| {
            self.sql.execute_statement(
                "INSERT INTO payroll_plans (id, saved_wage_count, saved_height) VALUES (?1, ?2, ?3)
                 ON CONFLICT DO UPDATE SET saved_wage_count = ?2, saved_height = ?3,
                     is_published = is_published OR accepted_wage_count IS ?2
                     WHERE saved_height <= ?3",
                &[&Blob(&wage.id), &wage_count, &height],
            )
        })
    }

    /// Returns the newest wage count of `id` on the ledger, after the height of its block.
    pub(crate) fn read_saved_wage_count(&self, id: &PaymentId) -> Result<Option<(u64, usize)>> {
        let payout = self.sql.query_first_row(
            "SELECT saved_height, saved_wage_count FROM payroll_plans
             WHERE id = ?1 AND saved_wage_count IS NOT NULL",
            &[&Blob(id)],
            |row| Ok((row.get(0)?, row.get(1)?)),
        )?;
        let split = (self.list_splits(id)?.pop())
            .and_then(|split| Some((split.payment.height?, split.wage_count?)));
        Ok((split.into_iter().chain(payout)).max_by_key(|&(height, _)| height))
    }

    /// Makes `wage_count` apply to `id` for as long as the ledger holds no count.
    pub(crate) fn write_fallback_wage_count(
        &self,
        id: &PaymentId,
        wage_count: usize,
    ) -> Result<()> {
        self.sql.execute_statement(
            "INSERT INTO payroll_plans (id, accepted_wage_count, is_published) VALUES (?1, ?2, 1)
             ON CONFLICT DO UPDATE SET accepted_wage_count = ?2, is_published = 1",
            &[&Blob(id), &wage_count],
        )
    }

    /// Returns the number of wages that `id` must pay, or `None` if this copy cannot know it.
    /// Until a transaction holds its count, a run in this directory replaces the counts that were
    /// saved before it, and later ones can only raise it.
    pub fn read_wage_count(&self, id: &PaymentId) -> Result<Option<usize>> {
        let run = self.sql.query_first_row(
            "SELECT accepted_height, accepted_wage_count FROM payroll_plans WHERE id = ?1",
            &[&Blob(id)],
            |row| Ok((row.get(0)?, row.get(1)?)),
        )?;
        let (accepted_height, accepted_count): (u64, Option<usize>) = run.unwrap_or_default();
        let Some((_, saved_count)) =
            (self.read_saved_wage_count(id)?).filter(|&(height, _)| height > accepted_height)
        else {
            return Ok(accepted_count);
        };
        let sql = "SELECT 1 FROM payroll_plans WHERE id = ?1 AND is_published";
        let is_published = self.sql.has_row(sql, &[&Blob(id)])?
            || self.list_splits(id)?.iter().any(|split| {
                split.payment.height > Some(accepted_height) && split.wage_count == accepted_count
            });
        Ok(Some(saved_count).max(accepted_count.filter(|_| !is_published)))
    }
}
