//! The state of a whole payroll.

use std::collections::HashSet;

use shardnote_protocol::text::PaymentId;

use crate::{
    error::Result,
    payment::Payment,
    status::{PaymentState, PaymentStatus},
    store::{Attempt, Store},
};

/// A mark counts as settled once it is saved, even if it is refunded itself.
fn get_wage_status(wage: &Attempt) -> PaymentStatus {
    match wage.payment.height {
        Some(_) if wage.payment.is_paid_otherwise() => PaymentStatus::Settled,
        _ => wage.payment.status,
    }
}

/// Another copy's run ends only after one anchor window without a saved transaction.
fn may_run_elsewhere<'a>(
    store: &Store,
    payments: impl Iterator<Item = &'a Payment>,
) -> Result<bool> {
    let now_ms = store.read_cursor()?.timestamp_ms();
    let window_ms = store.account.genesis.timing.anchor_window_ms;
    for payment in payments {
        if now_ms.abs_diff(payment.timestamp_ms) <= window_ms && !store.is_local_wage(payment)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Rule LOCK-6: returns the state of the payroll `id`, which has a wage or a split in the history.
/// `is_running` tells whether a call may still pay more of it.
pub(crate) fn read_payroll_state(
    store: &Store,
    id: &PaymentId,
    is_running: bool,
) -> Result<PaymentState> {
    let (wages, mut wage_count) = (store.list_wages(id)?, store.read_wage_count(id)?);
    if is_running {
        wage_count = wage_count.max(
            store
                .read_accepted_wage_count(id)?
                .map(|count| count as usize),
        );
    }
    let status = PaymentStatus::combine(wages.iter().map(get_wage_status));
    let has_unsent_wage =
        wages.is_empty() || wage_count.is_some_and(|wage_count| wages.len() < wage_count);
    let has_due_wage =
        has_unsent_wage || (wages.iter()).any(|wage| wage.payment.status == PaymentStatus::Failed);
    // A run does not pay its own refunds again, so only a retry shows that more retries may follow.
    let refunded_indexes: HashSet<_> = (store.list_attempts(id)?.iter())
        .filter(|attempt| attempt.status == PaymentStatus::Refunded)
        .map(|attempt| attempt.part_index)
        .collect();
    let payments = wages.iter().map(|wage| &wage.payment);
    let wage_height = payments.clone().filter_map(|wage| wage.height).max();
    let splits = store.list_splits(id)?;
    let new_splits =
        (splits.iter().map(|split| &split.payment)).filter(|split| split.height > wage_height);
    let continued_wages = payments.filter(|payment| {
        has_due_wage
            || (payment.status.is_live()
                && !payment.is_paid_otherwise()
                && refunded_indexes.contains(&payment.part_index))
    });
    Ok(match status {
        Some(status @ (PaymentStatus::Pending | PaymentStatus::Saved)) => {
            PaymentState::Stored(status)
        }
        Some(PaymentStatus::Settled) if wage_count == Some(wages.len()) => {
            PaymentState::Stored(PaymentStatus::Settled)
        }
        _ if is_running || may_run_elsewhere(store, continued_wages.chain(new_splits))? => {
            PaymentState::Preparing
        }
        Some(status) if !status.is_live() => PaymentState::Stored(status),
        _ if has_unsent_wage => PaymentState::Incomplete,
        _ => PaymentState::Unknown,
    })
}
