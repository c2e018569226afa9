//! What only this directory knows of a payroll: the files that it has read, and their lines.

use shardnote_protocol::{digest::Digest, text::PaymentId};

use super::{Store, sql::Blob};
use crate::{error::Result, revision::PlanDigest};

/// The wages of a file, in its order.
pub(crate) struct FileDigests {
    pub plan_digest: PlanDigest,
    pub line_numbers: Vec<u64>,
    /// One value of [`crate::revision::compute_wage_digest`] for each of `line_numbers`.
    pub wage_digests: Vec<Digest>,
}

impl Store<'_> {
    /// Records that a run of `file` under `id` starts, and deletes the files that no revision needs.
    pub(crate) fn record_payroll_run(&self, id: &PaymentId, file: &FileDigests) -> Result<()> {
        let (height, newest) = (self.read_cursor()?.height(), self.read_newest_revision(id)?);
        let sql = "INSERT OR IGNORE INTO payroll_openings VALUES (?1, ?2)";
        self.sql.execute_statement(sql, &[&Blob(id), &height])?;
        let sql = "INSERT OR REPLACE INTO payroll_runs VALUES (?1, ?2)";
        (self.sql).execute_statement(sql, &[&Blob(id), &Blob(file.plan_digest)])?;
        self.sql.execute_statement(
            "DELETE FROM payroll_files WHERE id = ?1 AND plan_digest IS NOT ?2",
            &[&Blob(id), &newest.map(|revision| Blob(revision.digest))],
        )?;
        self.insert_payroll_file(id, file)?;
        (self.sql).execute_statement("DELETE FROM wage_lines WHERE id = ?1", &[&Blob(id)])?;
        self.execute_for_lines(
            "INSERT OR REPLACE INTO wage_lines VALUES (?1, ?2, ?3)",
            id,
            file,
        )
    }

    /// Records that the user has seen messages about `file`, which may never run.
    ///
    /// A stored line that holds another wage in `file` identifies no wage until the next run.
    pub(crate) fn record_checked_file(&self, id: &PaymentId, file: &FileDigests) -> Result<()> {
        if (self.read_newest_revision(id)?).is_some_and(|newest| newest.digest == file.plan_digest)
        {
            self.insert_payroll_file(id, file)?;
        }
        let sql = "DELETE FROM wage_lines WHERE id = ?1 AND line_number = ?2 AND wage_digest != ?3";
        self.execute_for_lines(sql, id, file)
    }

    fn insert_payroll_file(&self, id: &PaymentId, file: &FileDigests) -> Result<()> {
        self.sql.execute_statement(
            "INSERT OR IGNORE INTO payroll_files VALUES (?1, ?2, ?3)",
            &[
                &Blob(id),
                &Blob(file.plan_digest),
                &Blob(&file.wage_digests),
            ],
        )
    }

    fn execute_for_lines(&self, sql: &str, id: &PaymentId, file: &FileDigests) -> Result<()> {
        (file.line_numbers.iter().zip(&file.wage_digests)).try_for_each(|(line_number, digest)| {
            (self.sql).execute_statement(sql, &[&Blob(id), line_number, &Blob(digest)])
        })
    }

    /// Returns the wage digests of the file with `plan_digest`, if this directory has kept it.
    pub(crate) fn read_payroll_file(
        &self,
        id: &PaymentId,
        plan_digest: PlanDigest,
    ) -> Result<Option<Vec<Digest>>> {
        self.sql.query_first_row(
            "SELECT wage_digests FROM payroll_files WHERE id = ?1 AND plan_digest = ?2",
            &[&Blob(id), &Blob(plan_digest)],
            |row| row.get_blob(0),
        )
    }

    /// Returns the digest of the file with which this directory last ran `id`.
    pub(crate) fn read_last_run_digest(&self, id: &PaymentId) -> Result<Option<PlanDigest>> {
        let sql = "SELECT plan_digest FROM payroll_runs WHERE id = ?1";
        (self.sql).query_first_row(sql, &[&Blob(id)], |row| row.get_blob(0))
    }

    /// Returns the digest of the wage on `line_number`, and how many earlier lines equal it.
    pub(super) fn read_wage_line(
        &self,
        id: &PaymentId,
        line_number: u64,
    ) -> Result<Option<(Digest, usize)>> {
        self.sql.query_first_row(
            "SELECT wage_digest, (SELECT COUNT(*) FROM wage_lines
                 WHERE id = ?1 AND line_number < ?2 AND wage_digest = line.wage_digest)
             FROM wage_lines AS line WHERE id = ?1 AND line_number = ?2",
            &[&Blob(id), &i64::try_from(line_number).ok()],
            |row| Ok((row.get_blob(0)?, row.get(1)?)),
        )
    }

    /// Returns the shard's height at the first run of `id` that this copy knows.
    pub(crate) fn read_run_height(&self, id: &PaymentId) -> Result<Option<u64>> {
        let sql = "SELECT height FROM payroll_openings WHERE id = ?1";
        let local_height = (self.sql).query_first_row(sql, &[&Blob(id)], |row| row.get(0))?;
        let attempts = self.list_attempts(id)?;
        let heights = (attempts.iter().filter_map(|attempt| attempt.height))
            .chain(self.list_revisions(id)?.first().map(|&(_, height)| height))
            .chain(self.read_registration_height(id)?)
            .chain(
                self.list_legacy_splits(id)?
                    .into_iter()
                    .map(|split| split.0),
            );
        Ok(heights.chain(local_height).min())
    }
}
