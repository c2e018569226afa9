//! The queries of the history that only payrolls need, and the lines of their files.

use shardnote_protocol::{
    address::Address,
    digest::Digest,
    text::{Memo, PaymentId},
};

use super::{Store, sql::Blob};
use crate::{
    error::{Result, WalletError},
    payment::{FIRST_WAGE_PART_INDEX, Payment},
};

/// Selects one part of a payment.
#[derive(Clone)]
pub enum PartSelector {
    /// The payment's only part.
    Only,
    PartIndex(u32),
    Payee(Address),
    /// A line of the file with which this directory last ran the payroll.
    Line(u64),
}

pub fn compute_wage_digest(address: &Address, amount: u64, memo: &Memo) -> Digest {
    Digest::from_value("shardnote 1 wage", &(address, amount, memo))
}

impl Store<'_> {
    /// Returns every attempt of every part of `id`, oldest first.
    pub fn list_attempts(&self, id: &PaymentId) -> Result<Vec<Payment>> {
        self.sql.query_rows(
            "SELECT payment FROM payments WHERE id = ?1 ORDER BY sequence",
            &[&Blob(id)],
            |row| row.get_blob(0),
        )
    }

    /// Returns the refunded wages that are neither paid again nor marked as paid otherwise.
    pub fn list_unpaid_wages(&self) -> Result<Vec<Payment>> {
        let mut wages: Vec<Payment> = self.sql.query_rows(
            "SELECT payment FROM payments AS wage
             WHERE status = 'refunded' AND part_index >= ?1 AND NOT EXISTS (
                 SELECT 1 FROM payments WHERE id = wage.id AND part_index = wage.part_index
                     AND sequence > wage.sequence AND +status != 'failed')
             ORDER BY sequence",
            &[&FIRST_WAGE_PART_INDEX],
            |row| row.get_blob(0),
        )?;
        wages.retain(|wage| !wage.is_paid_otherwise());
        Ok(wages)
    }

    /// Replaces the lines of payroll `id`. Each has a value of [`compute_wage_digest`].
    pub fn write_wage_lines(
        &self,
        id: &PaymentId,
        mut lines: impl Iterator<Item = (u64, Digest)>,
    ) -> Result<()> {
        self.sql
            .execute_statement("DELETE FROM wage_lines WHERE id = ?1", &[&Blob(id)])?;
        let sql = "INSERT OR REPLACE INTO wage_lines VALUES (?1, ?2, ?3)";
        lines.try_for_each(|(line_number, digest)| {
            self.sql
                .execute_statement(sql, &[&Blob(id), &line_number, &Blob(digest)])
        })
    }

    /// Returns the one of `parts` of `id` that `selector` matches, and fails if several do.
    pub fn select_part(
        &self,
        id: &PaymentId,
        mut parts: Vec<Payment>,
        selector: &PartSelector,
    ) -> Result<Option<Payment>> {
        match *selector {
            PartSelector::Only => {}
            PartSelector::PartIndex(part_index) => {
                parts.retain(|part| part.part_index == part_index)
            }
            PartSelector::Payee(ref address) => {
                parts.retain(|part| part.address() == Some(address))
            }
            PartSelector::Line(line_number) => {
                let (digest, equal_line_count) = self
                    .read_wage_line(id, line_number)?
                    .ok_or(WalletError::UnknownLine { line_number })?;
                parts.retain(|part| {
                    part.address().is_some_and(|address| {
                        compute_wage_digest(address, part.amount, &part.memo) == digest
                    })
                });
                // Equal lines are interchangeable, but each gets its own part if there are enough.
                return Ok(parts.into_iter().take(equal_line_count + 1).next_back());
            }
        }
        match parts.len() {
            0 | 1 => Ok(parts.pop()),
            part_count => Err(WalletError::AmbiguousPart { part_count }),
        }
    }

    /// Returns the digest of the wage on `line_number`, and how many earlier lines equal it.
    fn read_wage_line(&self, id: &PaymentId, line_number: u64) -> Result<Option<(Digest, usize)>> {
        self.sql.query_first_row(
            "SELECT wage_digest, (SELECT COUNT(*) FROM wage_lines
                 WHERE id = ?1 AND line_number < ?2 AND wage_digest = line.wage_digest)
             FROM wage_lines AS line WHERE id = ?1 AND line_number = ?2",
            &[&Blob(id), &i64::try_from(line_number).ok()],
            |row| Ok((row.get_blob(0)?, row.get(1)?)),
        )
    }
}
