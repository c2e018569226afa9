//! Rule LOCK-12: reads the payrolls of release 0.3.0 and earlier, which have wage counts and no revision.
//!
//! Release 0.3.0 wrote the count into the `part_index` of each payout's change, and into the payment
//! id of each split. Earlier releases kept only the lines of the file, in the directory that ran it.

use std::collections::HashSet;

use shardnote_protocol::{
    digest::Digest,
    encryption::{OutputRole, SentNote},
    text::PaymentId,
};

use super::{Store, sql::Blob, wages::read_latest_attempts};
use crate::{
    error::Result, payment::derive_opening_id, revision::RECORD_PART_INDEX, storage::SqlTransaction,
};

/// The number of hexadecimal digits of the wage count in a split's id.
const COUNT_DIGIT_COUNT: usize = 8;

/// What this copy knows of the size of a payroll without a revision.
#[derive(Clone, Copy, Default)]
pub(crate) struct LegacyCounts {
    /// `None` if no count is known.
    pub highest_count: Option<usize>,
    /// Whether the ledger holds `highest_count`, so that every copy knows it.
    pub is_saved: bool,
    /// Whether a count followed a higher one. Its file was either a correction or outdated.
    pub has_decreased: bool,
}

/// Derives the wage counts of the payrolls that schema version 8 has run from their lines.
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

impl Store<'_> {
    /// Records the wage count that `sent`, an output of the wallet's own transaction, may hold.
    pub(super) fn record_legacy_count(&self, sent: &SentNote, height: u64) -> Result<()> {
        let record = &sent.record;
        if record.role != OutputRole::Change || !(1..RECORD_PART_INDEX).contains(&record.part_index)
        {
            return Ok(());
        }
        self.sql.execute_statement(
            "INSERT OR IGNORE INTO legacy_wage_counts VALUES (?1, ?2, 1, ?3)",
            &[&Blob(&record.payment_id), &height, &record.part_index],
        )
    }

    /// Returns the height of the opening and of each split of `id`, with the wage count of a split.
    pub(super) fn list_legacy_splits(&self, id: &PaymentId) -> Result<Vec<(u64, Option<usize>)>> {
        let split_prefix =
            hex::encode(&Digest::from_value("shardnote 2 payroll split id", id).0[..6]);
        let mut splits = Vec::new();
        for prefix in [derive_opening_id(id).to_string(), split_prefix] {
            for sweep in self.list_saved_sweeps(&prefix)? {
                let wage_count = (sweep.id.to_string())
                    .get(prefix.len()..prefix.len() + COUNT_DIGIT_COUNT)
                    .and_then(|digits| usize::from_str_radix(digits, 16).ok())
                    .filter(|&wage_count| wage_count > 0);
                splits.extend(sweep.height.map(|height| (height, wage_count)));
            }
        }
        Ok(splits)
    }

    /// Returns the digests of all wages of the payroll `id`, if this directory can show that none is missing.
    ///
    /// They are those of its last file, with `attempted_digests` that the file lacks.
    pub(crate) fn find_legacy_wages(
        &self,
        id: &PaymentId,
        counts: LegacyCounts,
        attempted_digests: Vec<Digest>,
    ) -> Result<Option<Vec<Digest>>> {
        let mut digests = self.sql.query_rows(
            "SELECT wage_digest FROM legacy_wages WHERE id = ?1",
            &[&Blob(id)],
            |row| row.get_blob::<Digest>(0),
        )?;
        let listed_digests: HashSet<_> = digests.iter().copied().collect();
        digests
            .extend((attempted_digests.iter()).filter(|digest| !listed_digests.contains(digest)));
        let is_complete = (counts.highest_count).is_some_and(|count| digests.len() >= count);
        Ok(is_complete.then_some(digests))
    }

    pub(super) fn read_legacy_counts(&self, id: &PaymentId) -> Result<LegacyCounts> {
        let mut counts: Vec<(u64, bool, usize)> = self.sql.query_rows(
            "SELECT height, is_saved, wage_count FROM legacy_wage_counts WHERE id = ?1",
            &[&Blob(id)],
            |row| Ok((row.get(0)?, row.get::<u8>(1)? == 1, row.get(2)?)),
        )?;
        let splits = self.list_legacy_splits(id)?.into_iter();
        counts.extend(splits.filter_map(|(height, wage_count)| Some((height, true, wage_count?))));
        // The order within one block is unknown, so two counts in it count as a decrease.
        counts.sort_by_key(|&(height, is_saved, count)| (height, !is_saved, usize::MAX - count));
        let highest_count = counts.iter().map(|&(.., count)| count).max();
        Ok(LegacyCounts {
            highest_count,
            is_saved: (counts.iter())
                .any(|&(_, is_saved, count)| is_saved && Some(count) == highest_count),
            has_decreased: !counts.is_sorted_by_key(|&(.., count)| count),
        })
    }
}
