//! Decides which row continues a refunded wage whose address the file no longer has.
//!
//! The ledger cannot tell a corrected row from another worker's, and two workers can have one name,
//! so the decision needs the caller's statement.

use std::collections::HashMap;

use shardnote_protocol::text::PaymentId;

use super::matching::{Row, Rows};
use crate::{
    error::{AmbiguousWage, Result, WalletError},
    store::{Attempt, Store},
};

/// Limits the memory of an error, in which each wage can list every row.
const MAX_AMBIGUOUS_WAGE_COUNT: usize = 100;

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
    /// The row corrects no refunded wage.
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
    let mut rows_by_part = HashMap::new();
    for (row_index, identity) in file.identities.iter().enumerate() {
        if let WageOrigin::Corrects(part_index) = identity.origin
            && is_new(attempts[row_index].as_ref())
        {
            rows_by_part.insert(part_index, row_index);
        }
    }
    let mut removed_wages = Vec::new();
    for attempt in refunded_wages {
        if let Some(row_index) = rows_by_part.remove(&attempt.payment.part_index) {
            attempts[row_index] = Some(attempt);
        } else {
            let person = store.read_wage_person(id, &attempt)?;
            removed_wages.push(RemovedWage { attempt, person });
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
    // One option decides every remaining row, so the error names the further wages too.
    let wages: Vec<_> = (removed_wages.iter())
        .filter_map(|wage| find_ambiguity(wage, &undecided_rows))
        .take(MAX_AMBIGUOUS_WAGE_COUNT)
        .collect();
    if wages.is_empty() {
        return Ok(());
    }
    Err(WalletError::AmbiguousRefundedWage {
        id: id.clone(),
        wages,
    })
}

/// Finds those of `rows`, each with its person, that may correct `wage`.
fn find_ambiguity(wage: &RemovedWage, rows: &[(&Row, &Option<String>)]) -> Option<AmbiguousWage> {
    let (mut line_numbers, mut similar_line_numbers) = (Vec::new(), Vec::new());
    for ((line_number, output), person) in rows {
        let has_amount = output.value == wage.attempt.amount;
        let has_person =
            (person.as_ref().zip(wage.person.as_ref())).map(|(person, other)| person == other);
        // A name may have been corrected too, so another name alone does not show another worker.
        if has_amount || has_person != Some(false) {
            line_numbers.push(*line_number);
        }
        if has_amount && has_person == Some(true) {
            similar_line_numbers.push(*line_number);
        }
    }
    (!line_numbers.is_empty()).then(|| AmbiguousWage {
        part_index: wage.attempt.payment.part_index,
        line_numbers,
        similar_line_number: match similar_line_numbers[..] {
            [line_number] => Some(line_number),
            _ => None,
        },
    })
}
