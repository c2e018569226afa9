//! Records on the ledger that a refunded wage was paid in another way (rule LOCK-3).

use shardnote_protocol::{builder::PlannedOutput, encryption::OutputRole, text::PaymentId};

use super::{matching::check_paid_wages, revisions::check_not_cancelled, rounds::run_rounds};
use crate::{
    error::{Result, WalletError},
    payment::Payment,
    plan::PayrollWork,
    spend::{Payer, PaymentOptions, finish_pending_transactions},
    store::{Attempt, PartSelector, PayrollHistory, PayrollVersion, Store, match_wages},
};

/// Returns the refunded wages that a mark may pay. A mark counts as a paid wage, so after an amendment
/// it needs the newest revision's file, and passes the checks of a payout.
fn list_markable_wages(store: &Store, history: &PayrollHistory) -> Result<Vec<Attempt>> {
    check_not_cancelled(history)?;
    let wages = store.list_owed_refunds(history)?;
    if let PayrollVersion::Saved(revision) = history.version
        && history.amendment_height.is_some()
        && !wages.is_empty()
    {
        let wage_digests = store.read_payroll_file(&history.id, revision.digest)?;
        let wage_digests = wage_digests.ok_or_else(|| WalletError::PayrollChanged {
            id: history.id.clone(),
            revision: revision.number,
            difference: None,
        })?;
        let unmatched = match_wages(history.wages.clone(), &wage_digests).1;
        check_paid_wages(&history.id, &unmatched, std::iter::empty())?;
    }
    Ok(wages)
}

/// Returns the wage that `selector` names, if a mark may pay it.
fn select_unpaid_wage(
    store: &Store,
    id: &PaymentId,
    selector: &PartSelector,
) -> Result<Option<Payment>> {
    let history = store.read_payroll_history(id)?;
    let markable_wages = list_markable_wages(store, &history)?;
    let mut wages = markable_wages.clone();
    if let PartSelector::Line(line_number) = *selector {
        if let Some(plan_digest) = history.version.plan_digest()
            && store.read_last_run_digest(id)? != Some(plan_digest)
        {
            return Err(WalletError::UnknownLine { line_number });
        }
        // Paid wages keep their lines, so that a repeated line never selects an equal wage instead.
        wages.extend(history.wages.into_iter().filter(Attempt::is_paid));
        wages.sort_by_key(|wage| wage.payment.part_index);
    }
    let rows = wages.into_iter().map(|wage| Payment {
        amount: wage.amount,
        memo: wage.memo,
        ..wage.payment
    });
    let row = store.select_part(id, rows.collect(), selector)?;
    Ok(row.filter(|row| markable_wages.iter().any(|wage| wage.payment == *row)))
}

/// Pays the refunded wage's part again with the amount 0, so that every copy of the wallet, and a
/// restored one, knows that it is no longer due.
pub(crate) async fn mark_wage_paid(
    payer: &Payer,
    id: &PaymentId,
    selector: PartSelector,
    options: &PaymentOptions,
) -> Result<Payment> {
    payer.get_spending_key()?;
    let _lease = payer.lock_payroll()?;
    finish_pending_transactions(payer, options).await?;
    let owned_id = id.clone();
    let wage = payer.context.read_store(move |store| {
        select_unpaid_wage(store, &owned_id, &selector)?.ok_or(WalletError::NoUnpaidWage)
    });
    let wage = wage.await?;
    let address = wage.address().ok_or(WalletError::NoUnpaidWage)?;
    let output = PlannedOutput {
        part_index: wage.part_index,
        memo: "paid otherwise".parse().expect("the text is a memo"),
        ..PlannedOutput::new(address.clone(), 0, OutputRole::Payment)
    };
    let refunded = wage.clone();
    let read_work = move |store: &Store| {
        let history = store.read_payroll_history(&refunded.id)?;
        let is_refunded = |wage: &Attempt| wage.payment == refunded;
        let is_due = history.wages.iter().any(is_refunded)
            && list_markable_wages(store, &history)?
                .iter()
                .any(is_refunded);
        Ok(PayrollWork {
            id: history.id,
            revision: None,
            outputs: Vec::from_iter(is_due.then(|| output.clone())),
        })
    };
    // The mark counts even if it is refunded, so the payee's shard may still be behind.
    let options = PaymentOptions {
        allow_delay: true,
        ..options.clone()
    };
    run_rounds(payer, id, read_work, 0, false, &options).await?;
    let (id, part_index) = (id.clone(), wage.part_index);
    let part = payer
        .context
        .read_store(move |store| store.read_part(&id, part_index))
        .await?;
    match part
        .filter(Payment::is_paid_otherwise)
        .map(|mark| mark.height)
    {
        Some(Some(_)) => Ok(wage),
        Some(None) => Err(WalletError::ReservationLost),
        // Another copy has paid or withdrawn the wage meanwhile.
        None => Err(WalletError::NoUnpaidWage),
    }
}
