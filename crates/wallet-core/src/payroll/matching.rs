//! Decides which wages are due. A wage is identified by its address and amount, never by its line.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use shardnote_protocol::{builder::PlannedOutput, digest::Digest, text::PaymentId};

use crate::{
    error::{Result, WalletError},
    payment::{Payment, find_next_part_index},
    status::PaymentStatus,
    store::Store,
};

/// The line number and the output of one wage.
pub(super) type Row = (u64, PlannedOutput);

/// An entry of the history that a row can match.
pub(super) struct Attempt {
    pub payment: Payment,
    /// That of `payment`, or of the refunded wage that it marks as paid otherwise.
    amount: u64,
}

/// The rows of a file compared with the history of its id.
pub(super) struct Matching {
    /// The attempt of each row.
    pub attempts: Vec<Option<Attempt>>,
    /// The wages that are paid or in progress, and that no row matches.
    unmatched: Vec<Payment>,
    /// The part indexes of the unpaid wages that no row matches.
    pub omitted_part_indexes: BTreeSet<u32>,
    next_part_index: u32,
}

impl Attempt {
    /// Rule LOCK-3: tells whether the wage must not be paid again.
    pub fn is_paid(&self) -> bool {
        let status = self.payment.status;
        status.is_live() || (status == PaymentStatus::Refunded && self.payment.is_paid_otherwise())
    }
}

/// Reduces the `history` of an id, which is oldest first, to what each of its wages has come to.
fn list_latest_attempts(history: Vec<Payment>) -> Vec<Option<Attempt>> {
    let mut attempts_by_part = BTreeMap::<u32, Vec<Attempt>>::new();
    for payment in history {
        let attempts = attempts_by_part.entry(payment.part_index).or_default();
        if payment.status == PaymentStatus::Failed && !attempts.is_empty() {
            continue;
        }
        let amount = match attempts.pop_if(|attempt| !attempt.is_paid()) {
            Some(refunded) if payment.is_paid_otherwise() => refunded.amount,
            _ => payment.amount,
        };
        // Before rule LOCK-1, two copies could pay one part index, to the same payee or to two.
        if attempts
            .iter()
            .all(|other| (&other.payment.payee, other.amount) != (&payment.payee, amount))
        {
            attempts.push(Attempt { payment, amount });
        }
    }
    attempts_by_part.into_values().flatten().map(Some).collect()
}

impl Matching {
    pub fn new(store: &Store, id: &PaymentId, rows: &[Row]) -> Result<Self> {
        let history = store.list_attempts(id)?;
        let next_part_index = find_next_part_index(&history);
        let mut candidates = list_latest_attempts(history);
        let mut attempts: Vec<Option<Attempt>> = rows.iter().map(|_| None).collect();
        let is_refunded = |attempt: &Attempt| {
            !attempt.is_paid() && attempt.payment.status == PaymentStatus::Refunded
        };
        // Each pass selects candidates, and says whether the amount and the memo must be equal.
        // Paid attempts match first, so a wage is due only if fewer are paid than the file lists.
        let passes = [
            (Attempt::is_paid as fn(&Attempt) -> bool, true, true),
            (Attempt::is_paid, true, false),
            (|attempt| attempt.payment.is_paid_otherwise(), false, false),
            (is_refunded, true, false),
            (is_refunded, false, false),
            (|_| true, true, false),
        ];
        for (is_selected, compares_amount, compares_memo) in passes {
            let mut indexes_by_key = HashMap::<_, Vec<_>>::new();
            for (index, candidate) in candidates.iter().enumerate().rev() {
                if let Some(Attempt { payment, amount }) =
                    candidate.as_ref().filter(|attempt| is_selected(attempt))
                {
                    let key = (
                        payment.address().cloned(),
                        compares_amount.then_some(*amount),
                        compares_memo.then(|| payment.memo.clone()),
                    );
                    indexes_by_key.entry(key).or_default().push(index);
                }
            }
            for ((_, output), attempt) in rows
                .iter()
                .zip(&mut attempts)
                .filter(|(_, attempt)| attempt.is_none())
            {
                let key = (
                    Some(output.address.clone()),
                    compares_amount.then_some(output.value),
                    compares_memo.then(|| output.memo.clone()),
                );
                *attempt = indexes_by_key
                    .get_mut(&key)
                    .and_then(|indexes| candidates[indexes.pop()?].take());
            }
        }
        let (paid, unpaid): (Vec<_>, Vec<_>) =
            candidates.into_iter().flatten().partition(Attempt::is_paid);
        let unmatched = (paid.into_iter().map(|attempt| attempt.payment))
            .filter(|payment| !payment.is_paid_otherwise())
            .collect();
        Ok(Self {
            attempts,
            unmatched,
            omitted_part_indexes: unpaid
                .iter()
                .map(|attempt| attempt.payment.part_index)
                .collect(),
            next_part_index,
        })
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
                Some(Attempt { payment, .. }) if payment.status == PaymentStatus::Refunded => {
                    Some((row, Some(payment)))
                }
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

    /// Refuses a file that contradicts what `id` has paid.
    pub fn check_paid_wages(&self, id: &PaymentId, rows: &[Row]) -> Result<()> {
        let id = id.clone();
        let find_due_lines = |is_selected: &dyn Fn(&PlannedOutput) -> bool| -> Vec<u64> {
            let due_rows = self
                .list_due_rows(rows)
                .filter(|((_, output), _)| is_selected(output));
            due_rows.map(|((line_number, _), _)| *line_number).collect()
        };
        if let Some(part) = self.unmatched.first() {
            if let [line_number, ..] =
                find_due_lines(&|output| part.address() == Some(&output.address))[..]
            {
                return Err(WalletError::PaidWageChanged { line_number, id });
            }
            let amounts: BTreeSet<_> = self.unmatched.iter().map(|part| part.amount).collect();
            return Err(WalletError::PaidWageMissing {
                id,
                missing_row_count: self.unmatched.len(),
                part_index: part.part_index,
                similar_line_number: find_due_lines(&|output| amounts.contains(&output.value))
                    .first()
                    .copied(),
            });
        }
        for (&(line_number, ref output), attempt) in rows.iter().zip(&self.attempts) {
            if let Some(Attempt { payment, .. }) = attempt
                && payment.status.is_live()
                && !payment.is_paid_otherwise()
                && payment.memo != output.memo
            {
                return Err(WalletError::PaidMemoChanged { line_number, id });
            }
        }
        Ok(())
    }
}
