//! Decides which wages are due. A wage is identified by its address and amount, never by its line.

use std::collections::{BTreeSet, HashMap};

use shardnote_protocol::{
    address::Address,
    builder::PlannedOutput,
    digest::Digest,
    text::{Memo, PaymentId},
};

use super::corrections::{RemovedWage, WageIdentity, check_corrections, match_corrections};
use crate::{
    error::{Result, WalletError},
    payment::{Payment, find_next_part_index},
    store::{Attempt, Store, compute_wage_digest},
};

/// The line number and the output of one wage.
pub(super) type Row = (u64, PlannedOutput);

/// The wages of a file, in its order.
#[derive(Default)]
pub(super) struct Rows {
    pub rows: Vec<Row>,
    /// One for each of `rows`.
    pub identities: Vec<WageIdentity>,
}

/// The fields that one pass compares.
type Key<'a> = (&'a Address, Option<u64>, Option<&'a Memo>);
type GetKey = for<'a> fn(&'a Address, u64, &'a Memo) -> Key<'a>;
type IsSelected = fn(&Attempt) -> bool;

/// Each pass pairs the remaining rows with the remaining attempts that it selects, by equal keys.
const PASSES: [(IsSelected, GetKey); 4] = [
    (
        |attempt| !attempt.is_failed(),
        |address, amount, memo| (address, Some(amount), Some(memo)),
    ),
    (
        |attempt| !attempt.is_failed(),
        |address, amount, _| (address, Some(amount), None),
    ),
    (Attempt::is_refunded, |address, _, _| (address, None, None)),
    (Attempt::is_failed, |address, amount, _| {
        (address, Some(amount), None)
    }),
];

/// The rows of a file compared with the history of its id.
pub(super) struct Matching {
    /// The attempt of each row.
    pub attempts: Vec<Option<Attempt>>,
    /// The paid wages that no row matches.
    unmatched: Vec<Attempt>,
    removed_wages: Vec<RemovedWage>,
    next_part_index: u32,
}

/// Returns the line number and the digest of each of `rows`.
pub(super) fn list_wage_lines(rows: &[Row]) -> impl Iterator<Item = (u64, Digest)> {
    rows.iter().map(|(line_number, output)| {
        let digest = compute_wage_digest(&output.address, output.value, &output.memo);
        (*line_number, digest)
    })
}

impl Matching {
    pub fn new(store: &Store, id: &PaymentId, file: &Rows) -> Result<Self> {
        let rows = &file.rows;
        let next_part_index = find_next_part_index(&store.list_attempts(id)?);
        let wages = store.list_wages(id)?;
        let mut wage_indexes = vec![None; rows.len()];
        let mut is_matched = vec![false; wages.len()];
        for (is_selected, get_key) in PASSES {
            let mut groups = HashMap::<Key, (Vec<usize>, Vec<usize>)>::new();
            for (index, wage) in wages.iter().enumerate() {
                if let Some(address) = wage.payment.address()
                    && !is_matched[index]
                    && is_selected(wage)
                {
                    let key = get_key(address, wage.amount, &wage.memo);
                    groups.entry(key).or_default().0.push(index);
                }
            }
            for (index, (_, output)) in rows.iter().enumerate() {
                let key = get_key(&output.address, output.value, &output.memo);
                if let Some((_, row_indexes)) = groups.get_mut(&key)
                    && wage_indexes[index].is_none()
                {
                    row_indexes.push(index);
                }
            }
            for (mut candidate_indexes, row_indexes) in groups.into_values() {
                // Paid attempts match first, so a wage is due only if fewer are paid than the file lists.
                if row_indexes.len() < candidate_indexes.len() {
                    candidate_indexes.sort_by_key(|&index| !wages[index].is_paid());
                }
                for (wage_index, row_index) in candidate_indexes.into_iter().zip(row_indexes) {
                    (wage_indexes[row_index], is_matched[wage_index]) = (Some(wage_index), true);
                }
            }
        }
        let mut wages: Vec<_> = wages.into_iter().map(Some).collect();
        let attempts = wage_indexes.into_iter().map(|index| wages[index?].take());
        let mut attempts: Vec<_> = attempts.collect();
        let unmatched = wages.into_iter().flatten().filter(|wage| !wage.is_failed());
        let (unmatched, refunded_wages) = unmatched.partition(Attempt::is_paid);
        let removed_wages = match_corrections(store, id, file, &mut attempts, refunded_wages)?;
        Ok(Self {
            attempts,
            unmatched,
            removed_wages,
            next_part_index,
        })
    }

    /// Returns the number of the payroll's wages: the rows, and the marked or refunded wages without a row.
    pub fn count_wages(&self) -> usize {
        self.attempts.len() + self.unmatched.len() + self.removed_wages.len()
    }

    /// Returns the due rows in the order of the file, each with its refunded attempt if it has one.
    pub fn list_due_rows<'a>(
        &'a self,
        rows: &'a [Row],
    ) -> impl Iterator<Item = (&'a Row, Option<&'a Payment>)> {
        rows.iter()
            .zip(&self.attempts)
            .filter_map(|(row, attempt)| match attempt {
                Some(attempt) if attempt.is_paid() => None,
                Some(attempt) if attempt.is_refunded() => Some((row, Some(&attempt.payment))),
                _ => Some((row, None)),
            })
    }

    /// Returns the due outputs with their part indexes, without the refunded ones that `may_retry`
    /// rejects. Their order is secret, the same in every run, and independent of the file's.
    pub fn list_due_outputs(
        &self,
        store: &Store,
        id: &PaymentId,
        rows: &[Row],
        may_retry: impl Fn(&Payment) -> bool,
    ) -> Vec<PlannedOutput> {
        let secret = &store.account.viewing_key.outgoing_key;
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
        let mut next_part_index = self.next_part_index;
        let outputs = due_rows.into_iter().map(|((_, output), refunded)| {
            let part_index = refunded.map_or(next_part_index, |refunded| refunded.part_index);
            next_part_index += u32::from(refunded.is_none());
            PlannedOutput {
                part_index,
                ..output.clone()
            }
        });
        outputs.collect()
    }

    /// Refuses a file that contradicts what `id` has paid, or that matches a refunded wage in two ways.
    pub fn check_paid_wages(&self, id: &PaymentId, file: &Rows) -> Result<()> {
        let (id, rows) = (id.clone(), &file.rows);
        let stored_wages = (self.attempts.iter().flatten().chain(&self.unmatched))
            .chain(self.removed_wages.iter().map(|wage| &wage.attempt));
        let last_index = stored_wages
            .filter(|wage| !wage.is_failed())
            .map(|wage| wage.payment.part_index)
            .max();
        // The id belongs to a single payment.
        if last_index == Some(0) {
            return Err(WalletError::PaymentIdReused { part_index: 0 });
        }
        let find_due_lines = |is_selected: &dyn Fn(&PlannedOutput) -> bool| -> Vec<u64> {
            let due_rows = self
                .list_due_rows(rows)
                .filter(|((_, output), _)| is_selected(output));
            due_rows.map(|((line_number, _), _)| *line_number).collect()
        };
        // Any due row could be a marked wage that was edited. Without one, nothing is paid twice.
        let has_due_row = self.list_due_rows(rows).next().is_some();
        let missing_wages: Vec<_> = (self.unmatched.iter())
            .filter(|wage| has_due_row || !wage.payment.is_paid_otherwise())
            .collect();
        if let Some(Attempt { payment: part, .. }) = missing_wages.first() {
            if let [line_number, ..] =
                find_due_lines(&|output| part.address() == Some(&output.address))[..]
            {
                return Err(WalletError::PaidWageChanged { line_number, id });
            }
            let amounts: BTreeSet<_> = missing_wages.iter().map(|wage| wage.amount).collect();
            return Err(WalletError::PaidWageMissing {
                id,
                missing_row_count: missing_wages.len(),
                part_index: part.part_index,
                similar_line_number: find_due_lines(&|output| amounts.contains(&output.value))
                    .first()
                    .copied(),
            });
        }
        check_corrections(
            &id,
            rows,
            &file.identities,
            &self.attempts,
            &self.removed_wages,
        )?;
        for (&(line_number, ref output), attempt) in rows.iter().zip(&self.attempts) {
            if let Some(attempt) = attempt
                && attempt.is_paid()
                && attempt.memo != output.memo
            {
                return Err(WalletError::PaidMemoChanged { line_number, id });
            }
        }
        Ok(())
    }
}
