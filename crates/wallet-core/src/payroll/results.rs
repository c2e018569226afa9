//! The state of each wage, as people and other programs read it.

use std::sync::Arc;

use serde::{Serialize, Serializer};
use shardnote_protocol::{amount::Amount, text::PaymentId};

use super::{PayrollPlan, matching::Matching};
use crate::{
    context::Context,
    error::Result,
    payment::Payee,
    spreadsheet::{escape_text, format_csv},
    status::PaymentStatus,
    store::Store,
};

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
    /// Whether the wage was refunded, and then marked as paid in another way.
    pub paid_otherwise: bool,
    /// Names the wage in the history. `None` until a transaction is stored.
    pub part_index: Option<u32>,
}

/// A refunded wage that is still due. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct UnpaidWage {
    /// That of its payroll.
    pub id: String,
    pub part_index: u32,
    /// The abbreviated address.
    pub to: String,
    pub amount: Amount,
    pub memo: String,
}

shardnote_protocol::impl_redacted_debug!(WageResult, UnpaidWage);

impl WageResult {
    /// Tells whether repeating the payroll would pay the wage.
    pub fn is_due(&self) -> bool {
        !self.paid_otherwise && !self.status.is_some_and(PaymentStatus::is_live)
    }
}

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
            if result.paid_otherwise {
                "paid_otherwise".into()
            } else if is_unknown {
                "unknown".into()
            } else {
                format_status(result.status)
            },
            result.amount.to_string(),
            result.to.clone(),
            escape_text(&result.memo),
            escape_text(&id.to_string()),
            result
                .part_index
                .map(|index| index.to_string())
                .unwrap_or_default(),
        ]
    });
    format_csv(
        ["line", "status", "amount", "to", "memo", "id", "part_index"],
        rows,
    )
}

pub(crate) async fn list_wage_results(
    context: &Context,
    plan: &PayrollPlan,
) -> Result<Vec<WageResult>> {
    let (id, file) = (plan.id.clone(), Arc::clone(&plan.file));
    let matching = context
        .read_store(move |store| Matching::new(store, &id, &file))
        .await?;
    let results =
        plan.file
            .rows
            .iter()
            .zip(matching.attempts)
            .map(|((line_number, output), attempt)| {
                let payment = attempt.as_ref().map(|attempt| &attempt.payment);
                let paid_otherwise = payment.is_some_and(|payment| payment.is_paid_otherwise());
                WageResult {
                    line: *line_number,
                    to: Payee::Private(output.address.clone())
                        .to_text(context.genesis().id(), output.tag_key.is_some()),
                    amount: Amount(output.value),
                    memo: output.memo.to_string(),
                    status: payment.map(|payment| {
                        if paid_otherwise {
                            PaymentStatus::Refunded
                        } else {
                            payment.status
                        }
                    }),
                    paid_otherwise,
                    part_index: payment.map(|payment| payment.part_index),
                }
            });
    Ok(results.collect())
}

pub(crate) fn list_unpaid_wages(store: &Store) -> Result<Vec<UnpaidWage>> {
    let wages = store
        .list_unpaid_wages()?
        .into_iter()
        .map(|wage| UnpaidWage {
            id: wage.id.to_string(),
            part_index: wage.part_index,
            to: wage
                .payee
                .map(|payee| payee.to_text(store.account.genesis.id(), true))
                .unwrap_or_default(),
            amount: Amount(wage.amount),
            memo: wage.memo.to_string(),
        });
    Ok(wages.collect())
}
