//! Decides which row continues a refunded wage whose address the file no longer has.
//!
//! The ledger cannot tell a corrected row from another worker's, so the decision needs the worker's
//! name and the same amount, or the caller's statement.

use std::collections::HashMap;

use shardnote_protocol::text::PaymentId;

use super::matching::{Row, Rows};
use crate::{
    error::{Result, WalletError},
    store::{Attempt, Store},
};

/// Relates a row to the refunded wages of its payroll.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct WageIdentity {
    /// Equal in all rows of one worker, such as a name or an employee number.
    pub person: Option<String>,
    pub origin: WageOrigin,
}

/// What the caller states about a row that matches no wage by its address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WageOrigin {
    #[default]
    Unknown,
    /// The row corrects no refunded wage, unless it has that wage's person and amount.
    New,
    /// The row corrects the refunded wage with this `part_index`.
    Corrects(u32),
}

impl WageOrigin {
    /// `keep_refunded` states that the row is [`Self::New`] unless it has a `corrected_part_index`.
    pub fn new(corrected_part_index: Option<u32>, keep_refunded: bool) -> Self {
        match corrected_part_index {
            Some(part_index) => Self::Corrects(part_index),
            None if keep_refunded => Self::New,
            None => Self::Unknown,
        }
    }
}

shardnote_protocol::impl_redacted_debug!(WageIdentity);

/// A refunded wage that no row matches.
pub(super) struct RemovedWage {
    pub attempt: Attempt,
    person: Option<String>,
}

/// Moves each of `refunded_wages` that a row corrects into that row's element of `attempts`, and
/// returns the others.
pub(super) fn match_corrections(
    store: &Store,
    id: &PaymentId,
    file: &Rows,
    attempts: &mut [Option<Attempt>],
    refunded_wages: Vec<Attempt>,
) -> Result<Vec<RemovedWage>> {
    let (mut rows_by_part, mut rows_by_person) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
    for (row_index, identity) in file.identities.iter().enumerate() {
        match (identity.origin, &identity.person) {
            _ if !is_new(attempts[row_index].as_ref()) => {}
            (WageOrigin::Corrects(part_index), _) => {
                rows_by_part.insert(part_index, row_index);
            }
            (_, Some(_)) => {
                let key = (identity.person.clone(), file.rows[row_index].1.value);
                rows_by_person.entry(key).or_default().push(row_index);
            }
            _ => {}
        }
    }
    let (mut wages, mut wage_counts) = (Vec::new(), HashMap::<_, usize>::new());
    for attempt in refunded_wages {
        if let Some(row_index) = rows_by_part.remove(&attempt.payment.part_index) {
            attempts[row_index] = Some(attempt);
            continue;
        }
        let person = store.read_wage_person(id, &attempt)?;
        *wage_counts
            .entry((person.clone(), attempt.amount))
            .or_default() += 1;
        wages.push(RemovedWage { attempt, person });
    }
    let mut removed_wages = Vec::new();
    for wage in wages {
        let key = (wage.person.clone(), wage.attempt.amount);
        match rows_by_person.get(&key).map(Vec::as_slice) {
            Some(&[row_index]) if wage_counts[&key] == 1 => {
                attempts[row_index] = Some(wage.attempt);
            }
            _ => removed_wages.push(wage),
        }
    }
    Ok(removed_wages)
}

fn is_new(attempt: Option<&Attempt>) -> bool {
    attempt.is_none_or(Attempt::is_failed)
}

/// Refuses a stated correction that matches no wage, and a row that may correct one of `removed_wages`.
pub(super) fn check_corrections(
    id: &PaymentId,
    rows: &[Row],
    identities: &[WageIdentity],
    attempts: &[Option<Attempt>],
    removed_wages: &[RemovedWage],
) -> Result<()> {
    let mut undecided_rows = Vec::new();
    for ((row, identity), attempt) in rows.iter().zip(identities).zip(attempts) {
        match identity.origin {
            WageOrigin::Corrects(part_index)
                if !attempt.as_ref().is_some_and(|attempt| {
                    !attempt.is_failed() && attempt.payment.part_index == part_index
                }) =>
            {
                return Err(WalletError::InvalidCorrection {
                    line_number: row.0,
                    part_index,
                });
            }
            WageOrigin::Unknown if is_new(attempt.as_ref()) => {
                undecided_rows.push((row, &identity.person))
            }
            _ => {}
        }
    }
    for wage in removed_wages {
        // A name may have been corrected too, so another name alone does not show another worker.
        let candidates = undecided_rows.iter().filter(|((_, output), person)| {
            output.value == wage.attempt.amount
                || (person.as_ref().zip(wage.person.as_ref()))
                    .is_none_or(|(person, other)| person == other)
        });
        let line_numbers: Vec<_> = candidates
            .map(|((line_number, _), _)| *line_number)
            .collect();
        if !line_numbers.is_empty() {
            return Err(WalletError::AmbiguousRefundedWage {
                id: id.clone(),
                part_index: wage.attempt.payment.part_index,
                line_numbers,
            });
        }
    }
    Ok(())
}
