//! Pays many wages under one id, each exactly once.
//!
//! A run has no state of its own: each wage is a part of the payment, and the history, which a
//! restore recovers, says which parts are paid. `matching` compares the wages with the history,
//! and the backend turns the due ones into transactions.

mod matching;

use std::{collections::HashSet, sync::Arc};

use serde::{Serialize, Serializer};
use shardnote_protocol::{
    amount::Amount,
    builder::PlannedOutput,
    request::PaymentUri,
    text::{Memo, PaymentId},
};

use self::matching::{Matching, match_wages};
use crate::{
    error::{Result, WalletError},
    payment::Payee,
    plan::check_lag,
    spend::{
        Payer, PaymentOptions, Quote, finish_pending_transactions, run_batch, wait_for_payment,
        wait_for_sweeps,
    },
    spreadsheet::{escape_text, format_csv},
    status::PaymentStatus,
    storage::Lease,
};

/// One row of a payroll. An empty memo leaves that of the payee's request.
#[derive(Clone)]
pub struct Wage {
    pub line_number: u64,
    pub payee: PaymentUri,
    /// In minor units.
    pub amount: u64,
    pub memo: Memo,
}

/// A validated and priced payroll. While it exists, the wallet refuses other payrolls and sweeps.
pub struct PayrollPlan {
    pub id: PaymentId,
    /// The sum of all wages.
    pub total: Amount,
    /// The wages that earlier runs of `id` have not paid, or that were refunded.
    pub due_count: usize,
    pub due_total: Amount,
    pub quote: Quote,
    /// How many due wages equal, in address and amount, a wage of a payroll with another id.
    pub recurring_count: usize,
    /// The line number and output of every wage, in the caller's order.
    rows: Vec<(u64, PlannedOutput)>,
    due_outputs: Vec<PlannedOutput>,
    _lease: Lease,
}

/// The state of one wage. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct WageResult {
    pub line: u64,
    /// The address, abbreviated if the payee is a light wallet.
    pub to: String,
    pub amount: Amount,
    pub memo: String,
    /// `None`, written as `unpaid`, until a transaction is stored.
    #[serde(serialize_with = "serialize_status")]
    pub status: Option<PaymentStatus>,
    /// Names the wage in the history and in a disclosure.
    pub part_index: u32,
}

shardnote_protocol::impl_redacted_debug!(Wage, PayrollPlan, WageResult);

fn format_status(status: Option<PaymentStatus>) -> String {
    status.map_or_else(|| "unpaid".into(), |status| status.to_string())
}

fn serialize_status<S: Serializer>(
    status: &Option<PaymentStatus>,
    serializer: S,
) -> std::result::Result<S::Ok, S::Error> {
    serializer.serialize_str(&format_status(*status))
}

/// Returns `results` as CSV that is safe to open in a spreadsheet. If `is_run_starting`, every
/// wage that the run may change is `unknown`, which stays true if the run is killed.
pub fn format_payroll_csv(
    id: &PaymentId,
    results: &[WageResult],
    is_run_starting: bool,
) -> Vec<u8> {
    let rows = results.iter().map(|result| {
        let is_unknown = is_run_starting && result.status != Some(PaymentStatus::Settled);
        [
            result.line.to_string(),
            if is_unknown {
                "unknown".into()
            } else {
                format_status(result.status)
            },
            result.amount.to_string(),
            result.to.clone(),
            escape_text(&result.memo),
            escape_text(&id.to_string()),
            result.part_index.to_string(),
        ]
    });
    format_csv(
        ["line", "status", "amount", "to", "memo", "id", "part_index"],
        rows,
    )
}

/// Syncs, validates every wage against the history and the balance, and prices the run.
/// Without `id`, one is derived from the set of wages.
pub(crate) async fn plan_payroll(
    payer: &Payer,
    id: Option<PaymentId>,
    wages: Vec<Wage>,
    options: &PaymentOptions,
) -> Result<PayrollPlan> {
    let (lease, backend) = (payer.lock_payroll()?, Arc::clone(&payer.backend));
    finish_pending_transactions(payer, options).await?;
    let allow_delay = options.allow_delay;
    payer
        .context
        .write_store(move |store| {
            let fee = store.account.genesis.fee;
            let insufficient_funds = || WalletError::InsufficientPrivateFunds { fee };
            let total = (wages.iter()).try_fold(0u64, |total, wage| total.checked_add(wage.amount));
            let total = total.ok_or_else(insufficient_funds)?;
            let Matching {
                id,
                rows,
                due_outputs,
                recurring_count,
            } = match_wages(store, id, &wages)?;
            let transaction_count = backend
                .count_payroll_transactions(store, &id, &due_outputs)?
                .ok_or_else(insufficient_funds)?;
            if !allow_delay && !due_outputs.is_empty() {
                check_lag(store, due_outputs.iter().map(|output| output.address.shard))?;
            }
            Ok(PayrollPlan {
                id,
                total: Amount(total),
                due_count: due_outputs.len(),
                due_total: Amount(due_outputs.iter().map(|output| output.value).sum()),
                quote: Quote::new(transaction_count, fee),
                recurring_count,
                rows,
                due_outputs,
                _lease: lease,
            })
        })
        .await
}

/// Makes one attempt at each due wage, and waits for `options.wait_target`.
/// After an error too, [`list_wage_results`] tells what was paid.
///
/// It reports one `Submitted` or `SweepSubmitted` event for each transaction of the quote.
pub(crate) async fn run_payroll(
    payer: &Payer,
    plan: &PayrollPlan,
    options: &PaymentOptions,
) -> Result<()> {
    payer.get_spending_key()?;
    // The confirmation may have taken longer than the anchor window.
    payer.backend.prepare_spend().await?;
    let earlier_parts = payer.context.list_parts(&plan.id).await?;
    let earlier_outputs: HashSet<_> = earlier_parts.iter().map(|part| part.output).collect();
    let mut due_outputs = plan.due_outputs.clone();
    while !due_outputs.is_empty() {
        let (backend, id, outputs) = (
            Arc::clone(&payer.backend),
            plan.id.clone(),
            due_outputs.clone(),
        );
        let allow_delay = options.allow_delay;
        let jobs = payer
            .context
            .read_store(move |store| backend.plan_payroll_round(store, &id, &outputs, allow_delay));
        let mut split_ids = run_batch(payer, jobs.await?, options).await?;
        split_ids.retain(|id| *id != plan.id);
        wait_for_sweeps(payer, &split_ids, options).await?;
        let mut parts = payer.context.list_parts(&plan.id).await?;
        parts.retain(|part| part.status.is_live() || !earlier_outputs.contains(&part.output));
        due_outputs.retain(|output| {
            parts
                .binary_search_by_key(&output.part_index, |part| part.part_index)
                .is_err()
        });
    }
    wait_for_payment(payer, &plan.id, options).await.map(drop)
}

/// Returns the state of every wage as of the last sync, in the caller's order.
pub(crate) async fn list_wage_results(
    payer: &Payer,
    plan: &PayrollPlan,
) -> Result<Vec<WageResult>> {
    let parts = payer.context.list_parts(&plan.id).await?;
    let results = plan.rows.iter().map(|(line_number, output)| {
        let index = parts.binary_search_by_key(&output.part_index, |part| part.part_index);
        WageResult {
            line: *line_number,
            to: Payee::Private(output.address.clone())
                .to_text(payer.context.genesis().id(), output.tag_key.is_some()),
            amount: Amount(output.value),
            memo: output.memo.to_string(),
            status: index.ok().map(|index| parts[index].status),
            part_index: output.part_index,
        }
    });
    Ok(results.collect())
}
