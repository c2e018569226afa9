//! Decides which wages are due. A wage is exactly its address, amount and memo.

use std::collections::HashSet;

use shardnote_protocol::{builder::PlannedOutput, digest::Digest, text::PaymentId};

use crate::{
    error::{Result, WalletError},
    payment::{Payment, find_next_part_index},
    store::{Attempt, Employee, FileDigests, PayrollHistory, Store, match_wages},
};

/// The line number and the output of one wage.
pub(super) type Row = (u64, PlannedOutput);

/// The wages of a file, in its order, and the id that pays them.
pub(super) struct PayrollFile {
    pub id: PaymentId,
    pub is_id_derived: bool,
    pub rows: Vec<Row>,
    /// The employee of each of `rows`.
    pub employees: Vec<Employee>,
    /// See [`super::NamedWages::has_unread_names`].
    pub has_unread_names: bool,
    /// See [`crate::PaymentOptions::hides_earlier_wages`].
    pub hides_earlier_wages: bool,
    pub digests: FileDigests,
    /// The sum of the wages, in minor units.
    pub total: u64,
}

/// The rows of a file compared with the history of its id.
pub(super) struct Matching {
    pub history: PayrollHistory,
    /// The attempt of each row.
    pub attempts: Vec<Option<Attempt>>,
    /// The paid and the refunded wages that no row has.
    pub unmatched: Vec<Attempt>,
}

/// Refuses a file whose `unmatched` attempts include a paid or marked wage of `id`. The error names
/// one of `due_rows` that may be that wage after an edit.
pub(super) fn check_paid_wages<'a>(
    id: &PaymentId,
    unmatched: &[Attempt],
    due_rows: impl Iterator<Item = &'a Row>,
) -> Result<()> {
    let missing_wages: Vec<_> = unmatched.iter().filter(|wage| wage.is_paid()).collect();
    let Some(wage) = missing_wages.first() else {
        return Ok(());
    };
    let similar_lines = due_rows.filter_map(|(line_number, output)| {
        let has_address = wage.payment.address() == Some(&output.address);
        let (rank, field) = match (has_address, wage.amount == output.value) {
            (true, true) => (0, "memo"),
            (true, false) => (1, "amount"),
            (false, true) => (2, "address"),
            (false, false) => return None,
        };
        Some((rank, (*line_number, field)))
    });
    Err(WalletError::PaidWageMissing {
        id: id.clone(),
        missing_row_count: missing_wages.len(),
        part_index: wage.payment.part_index,
        similar_line: similar_lines.min().map(|(_, line)| line),
    })
}

/// Returns the indexes of the `rows` that an earlier file had, and that follow a new row with their address.
pub(super) fn list_displaced_rows(rows: &[Row], is_new: impl Fn(usize) -> bool) -> Vec<usize> {
    let mut new_addresses = HashSet::new();
    let is_displaced = |&index: &usize| {
        let address = &rows[index].1.address;
        if is_new(index) {
            new_addresses.insert(address);
            return false;
        }
        new_addresses.contains(address)
    };
    (0..rows.len()).filter(is_displaced).collect()
}

impl Matching {
    pub fn new(store: &Store, file: &PayrollFile) -> Result<Self> {
        let history = store.read_payroll_history(&file.id)?;
        let (attempts, unmatched) = match_wages(history.wages.clone(), &file.digests.wage_digests);
        Ok(Self {
            history,
            attempts,
            unmatched,
        })
    }

    /// Refuses a file that lacks a paid wage, and in the same way one that has it only after a new row with its
    /// address. No check that depends on the due rows may precede this, if the caller must not learn the wages.
    pub fn check_guessed_wages(&self, file: &PayrollFile) -> Result<()> {
        let displaced = list_displaced_rows(&file.rows, |index| self.attempts[index].is_none());
        let mut wages = self.unmatched.clone();
        wages.extend((displaced.into_iter()).filter_map(|index| self.attempts[index].clone()));
        check_paid_wages(&file.id, &wages, std::iter::empty())
    }

    /// Stores the employees of `file`. Only a run replaces that of an attempted wage, so that a file
    /// which is merely checked cannot change what the next review compares with.
    pub fn record_employees(&self, store: &Store, file: &PayrollFile, is_run: bool) -> Result<()> {
        for ((_, output), employee) in file.rows.iter().zip(&file.employees) {
            store.index_employee(employee, &output.address)?;
        }
        [false, true].into_iter().try_for_each(|replaces_stored| {
            let wages = (file.digests.wage_digests.iter().zip(&file.employees))
                .zip(&self.attempts)
                .filter(|(_, attempt)| (is_run || attempt.is_none()) == replaces_stored);
            store.record_employees(&file.id, wages.map(|(wage, _)| wage), replaces_stored)
        })
    }

    /// Returns the due rows in the order of the file, each with its refunded attempt if it has one.
    pub fn list_due_rows<'a>(
        &'a self,
        rows: &'a [Row],
    ) -> impl Iterator<Item = (&'a Row, Option<&'a Payment>)> {
        (rows.iter().zip(&self.attempts))
            .filter(|(_, attempt)| !attempt.as_ref().is_some_and(Attempt::is_paid))
            .map(|(row, attempt)| (row, attempt.as_ref().map(|attempt| &attempt.payment)))
    }

    /// Returns the due outputs with their part indexes, without the refunded ones that `may_retry`
    /// rejects. Their order is secret, the same in every run, and independent of the file's.
    pub fn list_due_outputs(
        &self,
        store: &Store,
        rows: &[Row],
        may_retry: impl Fn(&Payment) -> bool,
    ) -> Result<Vec<PlannedOutput>> {
        let (id, secret) = (&self.history.id, &store.account.viewing_key.outgoing_key);
        let mut due_rows: Vec<_> = self
            .list_due_rows(rows)
            .filter(|(_, refunded)| refunded.is_none_or(&may_retry))
            .collect();
        due_rows.sort_by_cached_key(|((_, output), _)| {
            Digest::from_value(
                "shardnote 1 wage order",
                &(secret, id, &output.address, output.value, &output.memo),
            )
        });
        let mut next_part_index = find_next_part_index(&store.list_attempts(id)?);
        let outputs = due_rows.into_iter().map(|((_, output), refunded)| {
            let part_index = refunded.map_or(next_part_index, |refunded| refunded.part_index);
            next_part_index += u32::from(refunded.is_none());
            PlannedOutput {
                part_index,
                ..output.clone()
            }
        });
        Ok(outputs.collect())
    }
}
