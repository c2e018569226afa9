//! The queries of the history that only payrolls need.

use std::collections::{BTreeMap, HashMap, HashSet};

use shardnote_protocol::{
    address::Address,
    digest::Digest,
    text::{Memo, PaymentId},
};

use super::{Store, claims::parse_claim_page_id, sql::Blob};
use crate::{
    error::{Result, WalletError},
    intent::IntentState,
    payment::{FIRST_WAGE_PART_INDEX, Payment},
    revision::compute_wage_digest,
    status::{Direction, PaymentStatus},
    storage::SqlTransaction,
};

/// Selects one part of a payment.
#[derive(Clone)]
pub enum PartSelector {
    /// The payment's only part.
    Only,
    PartIndex(u32),
    Payee(Address),
    /// A line of the file with which this directory last ran the payroll. It is refused if a file
    /// that was validated later has another wage there.
    Line(u64),
}

/// The entry of the history that says what one wage has come to.
#[derive(Clone)]
pub struct Attempt {
    pub payment: Payment,
    /// Those of `payment`, or of the refunded wage that it marks as paid otherwise.
    pub amount: u64,
    pub memo: Memo,
    /// The position of `payment` among the entries of its id.
    history_index: usize,
}

impl Attempt {
    /// A mark counts as settled once it is saved, even if it is refunded itself.
    pub fn compute_state(&self) -> IntentState {
        IntentState::from_attempts(std::slice::from_ref(&self.payment))
    }

    /// Rule LOCK-3: tells whether the wage must not be paid again.
    pub fn is_paid(&self) -> bool {
        !self.compute_state().is_due()
    }

    /// Tells whether the wage was refunded, and is neither paid again nor marked.
    pub fn is_refunded(&self) -> bool {
        self.compute_state() == IntentState::Attempted(PaymentStatus::Refunded)
    }

    pub fn is_failed(&self) -> bool {
        self.payment.status == PaymentStatus::Failed
    }

    /// Returns the value of [`compute_wage_digest`] for the wage's row.
    pub fn compute_digest(&self) -> Option<Digest> {
        let address = self.payment.address()?;
        Some(compute_wage_digest(address, self.amount, &self.memo))
    }
}

/// Returns the attempt of each of `wage_digests`, and the rest of `wages`. Equal wages match in the
/// order of their part indexes, and paid ones first if some remain unmatched.
pub(crate) fn match_wages(
    wages: Vec<Attempt>,
    wage_digests: &[Digest],
) -> (Vec<Option<Attempt>>, Vec<Attempt>) {
    let mut groups = HashMap::<_, (Vec<Attempt>, Vec<usize>)>::new();
    for wage in wages {
        groups
            .entry(wage.compute_digest())
            .or_default()
            .0
            .push(wage);
    }
    for (row_index, &digest) in wage_digests.iter().enumerate() {
        groups.entry(Some(digest)).or_default().1.push(row_index);
    }
    let (mut attempts, mut unmatched) = (vec![None; wage_digests.len()], Vec::new());
    for (mut wages, row_indexes) in groups.into_values() {
        if row_indexes.len() < wages.len() {
            wages.sort_by_key(|wage| !wage.is_paid());
            unmatched.extend(wages.split_off(row_indexes.len()));
        }
        for (wage, row_index) in wages.into_iter().zip(row_indexes) {
            attempts[row_index] = Some(wage);
        }
    }
    unmatched.sort_by_key(|wage| wage.payment.part_index);
    (attempts, unmatched)
}

fn read_history(sql: &dyn SqlTransaction, id: &PaymentId) -> Result<Vec<Payment>> {
    sql.query_rows(
        "SELECT payment FROM payments WHERE id = ?1 ORDER BY sequence",
        &[&Blob(id)],
        |row| row.get_blob(0),
    )
}

/// Reduces the history of `id` to the latest attempt of each `part_index`, in ascending order.
pub(super) fn read_latest_attempts(
    sql: &dyn SqlTransaction,
    id: &PaymentId,
) -> Result<Vec<Attempt>> {
    let mut attempts_by_part = BTreeMap::<u32, Vec<Attempt>>::new();
    for (history_index, payment) in read_history(sql, id)?.into_iter().enumerate() {
        let attempts = attempts_by_part.entry(payment.part_index).or_default();
        if payment.status == PaymentStatus::Failed && !attempts.is_empty() {
            continue;
        }
        let (amount, memo) = match attempts.pop_if(|attempt| !attempt.is_paid()) {
            Some(refunded) if payment.is_paid_otherwise() => (refunded.amount, refunded.memo),
            _ => (payment.amount, payment.memo.clone()),
        };
        // Before rule LOCK-1, two copies could pay one part index, to the same payee or to two.
        if attempts
            .iter()
            .all(|other| (&other.payment.payee, other.amount) != (&payment.payee, amount))
        {
            attempts.push(Attempt {
                payment,
                amount,
                memo,
                history_index,
            });
        }
    }
    Ok(attempts_by_part.into_values().flatten().collect())
}

/// Removes each failed wage that a later attempt has replaced under another `part_index` (rule
/// LOCK-4), and all of them if the other attempts cover the payroll's `wage_count`. Any wage
/// supersedes a failed single payment.
fn remove_superseded_failures(attempts: &mut Vec<Attempt>, wage_count: Option<usize>) {
    let saved_count = attempts.iter().filter(|other| !other.is_failed()).count();
    let is_plan_covered = wage_count.is_some_and(|wage_count| saved_count >= wage_count);
    let has_wage = attempts.iter().any(|attempt| attempt.payment.is_wage());
    let mut last_indexes = HashMap::new();
    for attempt in attempts.iter() {
        let key = (attempt.payment.address().cloned(), attempt.amount);
        let last_index = last_indexes.entry(key).or_default();
        *last_index = attempt.history_index.max(*last_index);
    }
    attempts.retain(|attempt| {
        let key = (attempt.payment.address().cloned(), attempt.amount);
        let is_superseded = match attempt.payment.is_wage() {
            true => is_plan_covered || last_indexes[&key] > attempt.history_index,
            false => has_wage,
        };
        !(attempt.is_failed() && is_superseded)
    });
}

impl Store<'_> {
    /// Returns every attempt of every part of `id`, oldest first.
    pub fn list_attempts(&self, id: &PaymentId) -> Result<Vec<Payment>> {
        read_history(self.sql, id)
    }

    /// Returns one attempt for each wage of `id` that has any, ordered by `part_index`.
    pub fn list_wages(&self, id: &PaymentId) -> Result<Vec<Attempt>> {
        let mut attempts = read_latest_attempts(self.sql, id)?;
        if attempts.iter().any(Attempt::is_failed) {
            let wage_count = match self.read_newest_revision(id)? {
                Some(revision) => Some(revision.wage_count as usize),
                None => self.read_legacy_counts(id)?.highest_count,
            };
            remove_superseded_failures(&mut attempts, wage_count);
        }
        Ok(attempts)
    }

    /// Returns `parts` of `id` without the wages that another `part_index` has superseded.
    pub(super) fn remove_superseded_parts(
        &self,
        id: &PaymentId,
        mut parts: Vec<Payment>,
    ) -> Result<Vec<Payment>> {
        if parts.iter().any(Payment::is_wage) && parts.iter().any(|part| !part.status.is_live()) {
            let wages = self.list_wages(id)?;
            let indexes: HashSet<_> = wages.iter().map(|wage| wage.payment.part_index).collect();
            parts.retain(|part| indexes.contains(&part.part_index));
        }
        Ok(parts)
    }

    /// Returns the payrolls with a refunded wage that is neither paid again nor marked.
    pub(super) fn list_refunded_payrolls(&self) -> Result<Vec<PaymentId>> {
        self.sql.query_rows(
            "SELECT id FROM payments AS wage
             WHERE status = 'refunded' AND part_index >= ?1 AND NOT EXISTS (
                 SELECT 1 FROM payments WHERE id = wage.id AND part_index = wage.part_index
                     AND sequence > wage.sequence AND +status != 'failed')
             GROUP BY id ORDER BY MIN(sequence)",
            &[&FIRST_WAGE_PART_INDEX],
            |row| row.get_blob(0),
        )
    }

    /// Returns the wages of all payrolls to `address` that have not failed, oldest first.
    pub fn list_wages_to_address(&self, address: &Address) -> Result<Vec<Payment>> {
        self.sql.query_rows(
            "SELECT payment FROM payments
             WHERE address = ?1 AND +part_index >= ?2 AND +status != 'failed' ORDER BY sequence",
            &[&Blob(address), &FIRST_WAGE_PART_INDEX],
            |row| row.get_blob(0),
        )
    }

    /// Returns the ids of the payrolls with an attempted wage, without the pages of claim codes.
    pub(crate) fn list_wage_payroll_ids(&self) -> Result<Vec<PaymentId>> {
        let mut ids = self.list_payroll_ids()?;
        ids.retain(|id| parse_claim_page_id(id).is_none());
        Ok(ids)
    }

    /// Returns the ids that have an attempted wage or claim code.
    pub fn list_payroll_ids(&self) -> Result<Vec<PaymentId>> {
        self.sql.query_rows(
            "SELECT DISTINCT id FROM payments WHERE id IS NOT NULL AND part_index >= ?1 ORDER BY id",
            &[&FIRST_WAGE_PART_INDEX],
            |row| row.get_blob(0),
        )
    }

    /// Tells whether an entry after `sequence` is a wage of another payroll than `id`.
    pub(crate) fn has_other_wage_after(&self, id: &PaymentId, sequence: u64) -> Result<bool> {
        self.sql.has_row(
            "SELECT 1 FROM payments WHERE sequence > ?1 AND +id != ?2 AND +part_index >= ?3",
            &[&sequence, &Blob(id), &FIRST_WAGE_PART_INDEX],
        )
    }

    /// Tells whether an entry after `sequence` pays someone under another id than `id`.
    pub(crate) fn has_other_payment_after(&self, id: &PaymentId, sequence: u64) -> Result<bool> {
        let payments: Vec<Payment> = self.sql.query_rows(
            "SELECT payment FROM payments WHERE sequence > ?1 AND +id != ?2",
            &[&sequence, &Blob(id)],
            |row| row.get_blob(0),
        )?;
        Ok((payments.iter()).any(|payment| payment.direction == Direction::Outgoing))
    }

    /// Returns the wallet's own payments under other ids than `id` that have not failed.
    pub fn list_other_payments(&self, id: &PaymentId) -> Result<Vec<Payment>> {
        self.sql.query_rows(
            "SELECT payment FROM payments
             WHERE id != ?1 AND +status != 'failed' ORDER BY sequence",
            &[&Blob(id)],
            |row| row.get_blob(0),
        )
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
}
