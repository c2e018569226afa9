//! Saves a plan's revision, pays its due wages, and waits for them.

use std::sync::Arc;

use super::{
    deadline::Deadline, matching::Matching, plan::PayrollPlan,
    replacements::check_earlier_payments, revisions::select_revision, rounds::run_rounds,
};
use crate::{
    error::{ErrorKind, Result, WalletError},
    plan::{Operation, PayrollWork},
    spend::{Payer, PaymentOptions, add_payment_state, wait_for_payment},
    status::{PaymentState, PaymentStatus},
    store::Store,
};

pub(crate) async fn run_payroll(
    payer: &Payer,
    plan: &PayrollPlan,
    options: &PaymentOptions,
) -> Result<()> {
    payer.get_spending_key()?;
    let (deadline, id) = (
        Deadline::start(payer, options, plan.planning_duration),
        plan.id.clone(),
    );
    let mut is_submitted = false;
    let run = deadline.run(async {
        // Between two rounds, only this shows another process that more wages can arrive.
        let _active = payer.begin_payment(&id).await?;
        pay_due_wages(payer, plan, options).await?;
        is_submitted = true;
        wait_for_payment(payer, &id, options).await.map(drop)
    });
    match run.await {
        Ok(()) => Ok(()),
        Err(WalletError::PayrollTimeout { timeout }) if is_submitted => {
            let owned_id = id.clone();
            let state =
                (payer.context).read_store(move |store| store.read_payroll_state(&owned_id, false));
            match state.await? {
                Some(PaymentState::Stored(status @ PaymentStatus::Saved)) => {
                    Err(WalletError::WaitTimeout {
                        id,
                        status,
                        timeout,
                        last_error: None,
                    })
                }
                // The deadline has ended only the uniform wait of rule PRIV-3.
                _ => Ok(()),
            }
        }
        Err(cause) => {
            // A commit that the deadline has interrupted may still be running.
            let may_be_stored = cause.kind() == ErrorKind::Internal
                || matches!(cause, WalletError::PayrollTimeout { .. });
            Err(add_payment_state(payer, id, may_be_stored, cause).await)
        }
    }
}

async fn pay_due_wages(payer: &Payer, plan: &PayrollPlan, options: &PaymentOptions) -> Result<()> {
    // The confirmation may have taken longer than the anchor window.
    (payer.await_backend(payer.backend.prepare_spend(), options)).await?;
    let (file, amends_revision) = (Arc::clone(&plan.file), plan.amends_revision);
    let repay_refunded = options.repay_refunded;
    let registration = payer.context.write_store(move |store| {
        let (matching, rows) = (Matching::new(store, &file)?, &file.rows);
        select_revision(store, &file, &matching, amends_revision)?;
        check_earlier_payments(store, rows, &matching, file.is_id_derived, repay_refunded)?;
        // No payment can have replaced a wage that was never due before.
        let is_repetition =
            store.read_run_height(&file.id)?.is_some() || store.is_payroll_inherited(&file.id)?;
        store.record_payroll_run(&file.id, &file.digests)?;
        store.update_intent(&file.id, |intent| intent.is_withdrawn = false)?;
        matching.record_employees(store, &file, true)?;
        Ok((
            is_repetition && !repay_refunded,
            store.read_last_sequence()?,
        ))
    });
    let (checks_replacements, checked_sequence) = registration.await?;
    // The plan has not priced a later refund, so no prompt, limit or approval covers its repayment.
    let retried_commitments = plan.retried_commitments.clone();
    let (file, saves_revision) = (Arc::clone(&plan.file), plan.saves_revision);
    let read_work = move |store: &Store| {
        let (matching, rows) = (Matching::new(store, &file)?, &file.rows);
        let revision = select_revision(store, &file, &matching, amends_revision)?;
        // A move into this wallet may have ended since the plan.
        let due_rows = matching.list_due_rows(rows).map(|(row, _)| row);
        store.check_wages_not_inherited(&file.id, due_rows)?;
        let outputs = matching.list_due_outputs(store, rows, |wage| {
            (wage.output).is_some_and(|(commitment, _)| retried_commitments.contains(&commitment))
        })?;
        // A light wallet learns of another device's payment only from the conflict of an earlier round.
        let may_be_replaced = checks_replacements
            && !outputs.is_empty()
            && store.has_other_payment_after(&file.id, checked_sequence)?;
        check_earlier_payments(store, rows, &matching, file.is_id_derived, !may_be_replaced)?;
        Ok(PayrollWork {
            id: file.id.clone(),
            // Rule LOCK-12: the plan omits a revision that the wallet cannot pay for.
            revision: revision.filter(|_| saves_revision || !outputs.is_empty()),
            outputs,
        })
    };
    let payout_count = plan.due_count.div_ceil(Operation::MAX_OUTPUT_COUNT);
    let split_count = plan.quote.transaction_count.saturating_sub(payout_count);
    run_rounds(
        payer,
        &plan.id,
        read_work,
        split_count,
        checks_replacements,
        options,
    )
    .await
}
