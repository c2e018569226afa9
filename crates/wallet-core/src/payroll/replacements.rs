//! Finds the payments that may have replaced a due wage.

use std::collections::{HashMap, HashSet};

use shardnote_protocol::text::PaymentId;

use super::matching::{Matching, Row, Rows};
use crate::{
    error::{Result, WalletError},
    payment::Payment,
    status::Direction,
    store::Store,
};

/// Refuses `rows` if they could pay a wage twice. It runs before and after the confirmation.
pub(super) fn check_earlier_payments(
    store: &Store,
    id: &PaymentId,
    file: &Rows,
    matching: &Matching,
    is_id_derived: bool,
    repay_refunded: bool,
) -> Result<()> {
    matching.check_paid_wages(id, file)?;
    let rows = &file.rows;
    if !repay_refunded {
        check_replacements(store, id, rows, matching)?;
    }
    if is_id_derived {
        check_other_payrolls(store, id, rows, matching)?;
    }
    if !repay_refunded {
        check_unsent_wages(store, id, rows, matching)?;
    }
    Ok(())
}

/// Nothing in a file tells a correction from the next pay period, unless this id has attempted the row.
pub(super) fn check_other_payrolls(
    store: &Store,
    id: &PaymentId,
    rows: &[Row],
    matching: &Matching,
) -> Result<()> {
    for ((line_number, output), refunded_wage) in matching.list_due_rows(rows) {
        let wages = store.list_wages_to_address(&output.address)?;
        if refunded_wage.is_none()
            && let Some(wage) = wages.iter().rfind(|wage| wage.id != *id)
        {
            return Err(WalletError::AmbiguousPayroll {
                line_number: *line_number,
                id: wage.id.clone(),
                started_id: (!store.list_wages(id)?.is_empty()).then(|| id.clone()),
            });
        }
    }
    Ok(())
}

/// Refuses a wage that is failed or unsent if its address has been paid since the first run.
fn check_unsent_wages(
    store: &Store,
    id: &PaymentId,
    rows: &[Row],
    matching: &Matching,
) -> Result<()> {
    let unsent_rows = (matching.list_due_rows(rows)).filter(|(_, refunded)| refunded.is_none());
    let line_numbers: HashMap<_, _> = unsent_rows
        .map(|((line_number, output), _)| (&output.address, *line_number))
        .collect();
    if line_numbers.is_empty() {
        return Ok(());
    }
    let Some(run_height) = store.read_run_height(id)? else {
        return Ok(());
    };
    for payment in store.list_other_payments(id)? {
        if payment.direction == Direction::Outgoing
            && payment.status.is_live()
            && payment.amount > 0
            && payment.height.is_none_or(|height| height > run_height)
            && let Some(&line_number) = payment
                .address()
                .and_then(|address| line_numbers.get(address))
        {
            return Err(WalletError::UnsentWagePaidSeparately {
                line_number,
                payment_id: payment.id,
            });
        }
    }
    Ok(())
}

/// Refuses to pay a refunded wage again if the wallet has paid its worker since the refunded
/// attempt. Two addresses of one worker are unlinkable, so the wage's amount counts too, unless it
/// went to another worker of `rows`, or repeated a refunded wage of another payroll.
fn check_replacements(
    store: &Store,
    id: &PaymentId,
    rows: &[Row],
    matching: &Matching,
) -> Result<()> {
    let refunded_rows: Vec<_> = (matching.list_due_rows(rows))
        .filter_map(|(row, refunded)| Some((row, refunded?)))
        .collect();
    if refunded_rows.is_empty() {
        return Ok(());
    }
    let (mut payments, refunds): (Vec<_>, Vec<_>) =
        (store.list_other_payments(id)?.into_iter()).partition(|payment| payment.status.is_live());
    let refunded_wages: HashSet<_> = (refunds.iter().filter(|refund| refund.is_wage()))
        .map(|wage| (&wage.id, wage.part_index))
        .collect();
    payments.retain(|payment| payment.direction == Direction::Outgoing && payment.amount > 0);
    let get_height = |payment: &Payment| payment.height.unwrap_or(u64::MAX);
    payments.sort_by_key(get_height);
    let addresses: HashSet<_> = rows.iter().map(|(_, output)| &output.address).collect();
    let (mut newest_by_address, mut newest_by_amount) = (HashMap::new(), HashMap::new());
    for payment in &payments {
        newest_by_address.insert(payment.address(), payment);
        let is_for_other_wage = refunded_wages.contains(&(&payment.id, payment.part_index))
            || (payment.address()).is_some_and(|address| addresses.contains(address));
        if !is_for_other_wage {
            newest_by_amount.insert(payment.amount, payment);
        }
    }
    for ((line_number, output), wage) in refunded_rows {
        let mut candidates = [
            newest_by_address.get(&wage.address()),
            newest_by_address.get(&Some(&output.address)),
            newest_by_amount.get(&wage.amount),
            newest_by_amount.get(&output.value),
        ]
        .into_iter()
        .flatten();
        if let Some(payment) = candidates.find(|payment| get_height(payment) > get_height(wage)) {
            return Err(WalletError::WagePaidSeparately {
                line_number: *line_number,
                part_index: wage.part_index,
                payment_id: payment.id.clone(),
            });
        }
    }
    Ok(())
}
