//! Pays the due wages in rounds, and plans again after each (rule LOCK-5).

use std::{collections::HashSet, sync::Arc};

use shardnote_protocol::{builder::PlannedOutput, encryption::OutputRole, text::PaymentId};

use super::{
    PayrollPlan,
    count_update::update_wage_count,
    matching::{Matching, list_wage_lines},
    replacements::{check_earlier_payments, check_other_payrolls},
};
use crate::{
    error::{ErrorKind, Result, WalletError},
    payment::Payment,
    plan::{Job, Operation, RoundOptions, Step},
    platform::MaybeSendSync,
    spend::{
        ConflictCounter, Payer, PaymentOptions, add_payment_state, finish_pending_transactions,
        run_batch, wait_for_payment, wait_for_sweeps, wait_until_saved_since,
    },
    store::{PartSelector, Store, derive_registration_id},
};

pub(crate) async fn run_payroll(
    payer: &Payer,
    plan: &PayrollPlan,
    options: &PaymentOptions,
) -> Result<()> {
    payer.get_spending_key()?;
    match pay_due_wages(payer, plan, options).await {
        Err(cause) => {
            let may_be_stored = cause.kind() == ErrorKind::Internal;
            Err(add_payment_state(payer, plan.id.clone(), may_be_stored, cause).await)
        }
        result => result,
    }
}

async fn pay_due_wages(payer: &Payer, plan: &PayrollPlan, options: &PaymentOptions) -> Result<()> {
    // Between two rounds, only this shows another process that more wages can arrive.
    let _active = payer.begin_payment(&plan.id).await?;
    // The confirmation may have taken longer than the anchor window.
    (payer.await_backend(payer.backend.prepare_spend(), options)).await?;
    let (id, file) = (plan.id.clone(), Arc::clone(&plan.file));
    let (is_id_derived, repay_refunded) = (plan.is_id_derived, options.repay_refunded);
    let earlier_refunds = payer.context.write_store(move |store| {
        let matching = Matching::new(store, &id, &file)?;
        check_earlier_payments(store, &id, &file, &matching, is_id_derived, repay_refunded)?;
        store.write_wage_lines(&id, list_wage_lines(&file.rows))?;
        for ((_, digest), identity) in list_wage_lines(&file.rows).zip(&file.identities) {
            if let Some(person) = &identity.person {
                store.write_wage_person(&id, digest, person)?;
            }
        }
        store.write_accepted_wage_count(&id, matching.count_wages())?;
        store.list_unpaid_wages()
    });
    // A wage that is refunded during the run would be refunded again, at one more fee.
    let retried_outputs: HashSet<_> = earlier_refunds
        .await?
        .iter()
        .map(|wage| wage.output)
        .collect();
    let (id, file) = (plan.id.clone(), Arc::clone(&plan.file));
    let list_due_outputs = move |store: &Store| {
        let matching = Matching::new(store, &id, &file)?;
        matching.check_paid_wages(&id, &file)?;
        if is_id_derived {
            check_other_payrolls(store, &id, &file.rows, &matching)?;
        }
        Ok(matching.list_due_outputs(store, &id, &file.rows, |wage| {
            retried_outputs.contains(&wage.output)
        }))
    };
    let payout_count = plan.due_count.div_ceil(Operation::MAX_OUTPUT_COUNT);
    let split_count = plan.quote.transaction_count.saturating_sub(payout_count);
    run_rounds(payer, &plan.id, list_due_outputs, split_count, options).await?;
    if let Some(outdated_count) = plan.outdated_count {
        update_wage_count(payer, &plan.id, outdated_count, options).await?;
    }
    wait_for_payment(payer, &plan.id, options).await.map(drop)
}

/// Returns the wage that `selector` names, if it is refunded and unpaid.
fn select_unpaid_wage(
    store: &Store,
    id: &PaymentId,
    selector: &PartSelector,
) -> Result<Option<Payment>> {
    if let PartSelector::Line(line_number) = *selector
        && store.has_later_run_elsewhere(id)?
    {
        return Err(WalletError::OutdatedLine { line_number });
    }
    let mut wages = store.list_wages(id)?;
    // Paid wages keep their lines, so that a repeated line never selects an equal wage instead.
    let is_by_line = matches!(selector, PartSelector::Line(_));
    wages.retain(|wage| {
        wage.payment.is_wage() && (wage.is_refunded() || (is_by_line && wage.is_paid()))
    });
    let rows = wages.iter().map(|wage| Payment {
        amount: wage.amount,
        memo: wage.memo.clone(),
        ..wage.payment.clone()
    });
    let row = store.select_part(id, rows.collect(), selector)?;
    let is_unpaid =
        |row: &Payment| (wages.iter()).any(|wage| wage.is_refunded() && wage.payment == *row);
    Ok(row.filter(is_unpaid))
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
    let list_due_outputs = move |store: &Store| {
        let is_unpaid = store.list_unpaid_wages()?.contains(&refunded);
        Ok(Vec::from_iter(is_unpaid.then(|| output.clone())))
    };
    // The mark counts even if it is refunded, so the payee's shard may still be behind.
    let options = PaymentOptions {
        allow_delay: true,
        ..options.clone()
    };
    run_rounds(payer, id, list_due_outputs, 0, &options).await?;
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
        // Another copy has paid the wage meanwhile.
        None => Err(WalletError::NoUnpaidWage),
    }
}

/// Makes each of `jobs` skip once another payroll than `id` has paid a further wage, with which the next
/// round compares the rows. A job that loses its inputs during its proof runs again by itself.
fn skip_after_other_wages(store: &Store, id: &PaymentId, jobs: Vec<Job>) -> Result<Vec<Job>> {
    let sequence = store.read_last_sequence()?;
    let jobs = jobs.into_iter().map(|job| -> Job {
        let id = id.clone();
        Arc::new(
            move |store| match store.has_other_wage_after(&id, sequence)? {
                true => Ok(Step::Skip),
                false => job(store),
            },
        )
    });
    Ok(jobs.collect())
}

/// Ends when nothing is due. Fails if no transaction has been saved for one anchor window.
async fn run_rounds(
    payer: &Payer,
    id: &PaymentId,
    list_due_outputs: impl Fn(&Store) -> Result<Vec<PlannedOutput>> + MaybeSendSync + 'static,
    mut remaining_split_count: usize,
    options: &PaymentOptions,
) -> Result<()> {
    let (list_due_outputs, timing) = (Arc::new(list_due_outputs), &payer.context.genesis().timing);
    let (mut last_progress, mut progress_timestamp_ms, mut conflicts) =
        (None, 0, ConflictCounter::default());
    loop {
        let (backend, list_due_outputs, owned_id) = (
            Arc::clone(&payer.backend),
            Arc::clone(&list_due_outputs),
            id.clone(),
        );
        let round_options = RoundOptions {
            allow_delay: options.allow_delay,
            may_split: remaining_split_count > 0,
        };
        let round = payer.context.read_store(move |store| {
            let due_outputs = list_due_outputs(store)?;
            if due_outputs.is_empty() {
                return Ok(None);
            }
            let mut jobs =
                backend.plan_payroll_round(store, &owned_id, &due_outputs, round_options)?;
            if derive_registration_id(&owned_id).is_some() {
                jobs = skip_after_other_wages(store, &owned_id, jobs)?;
            }
            Ok(Some((
                jobs,
                due_outputs.len(),
                store.read_cursor()?.timestamp_ms(),
            )))
        });
        let Some((jobs, due_count, timestamp_ms)) = round.await? else {
            return Ok(());
        };
        let progress = (due_count, remaining_split_count);
        let has_progress = last_progress.replace(progress) != Some(progress);
        conflicts.record_round(has_progress)?;
        if has_progress {
            progress_timestamp_ms = timestamp_ms;
        } else if timestamp_ms.abs_diff(progress_timestamp_ms) > timing.anchor_window_ms {
            return Err(WalletError::PayrollStalled);
        }
        let (ids, submitted_at) = run_batch(payer, jobs, options).await?;
        let (payout_ids, split_ids): (Vec<_>, Vec<_>) =
            ids.into_iter().partition(|other| other == id);
        let saved_count = wait_for_sweeps(payer, &split_ids, options).await?;
        remaining_split_count = remaining_split_count.saturating_sub(saved_count);
        if !payout_ids.is_empty() {
            wait_until_saved_since(payer, id, options, submitted_at).await?;
        }
    }
}
