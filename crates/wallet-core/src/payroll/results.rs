//! The state of each wage, as people and other programs read it.

use std::sync::Arc;

use serde::{Serialize, Serializer};
use shardnote_protocol::{amount::Amount, text::PaymentId};
use utoipa::{ToSchema, openapi::Object};

use super::{matching::Matching, plan::PayrollPlan};
use crate::{
    context::Context,
    error::Result,
    payment::Payee,
    revision::PlanDigest,
    spreadsheet::{escape_identifier, escape_text, format_csv},
    status::{PaymentStatus, build_enum_schema},
    store::{Employee, PayrollVersion, Store},
};

/// The state of one wage. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = Wage)]
pub struct WageResult {
    pub line: u64,
    /// The address, abbreviated if the payee is a light wallet.
    pub to: String,
    pub amount: Amount,
    pub memo: String,
    #[serde(flatten)]
    pub employee: Employee,
    /// `None`, written as `unpaid`, until a transaction is stored, and after it has failed.
    #[serde(serialize_with = "serialize_status")]
    #[schema(schema_with = build_status_schema)]
    pub status: Option<PaymentStatus>,
    /// Whether the wage was refunded, and then marked as paid in another way.
    pub paid_otherwise: bool,
    /// Names the wage in the history. `None` while `status` is.
    pub part_index: Option<u32>,
}

/// A refunded wage that is still due. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct UnpaidWage {
    /// That of its payroll.
    pub id: String,
    pub part_index: u32,
    /// The abbreviated address.
    pub to: String,
    pub amount: Amount,
    pub memo: String,
    /// It was refunded before an amendment whose file this directory has not read, so it may not be owed.
    pub may_be_withdrawn: bool,
}

/// The newest revision of a payroll. The fields are the keys of its JSON form.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
pub struct PayrollRevision {
    /// It is 0 for a payroll of release 0.3.0 or earlier, which has no `total` and no `plan_digest`.
    pub revision: u32,
    pub wage_count: Option<usize>,
    pub total: Option<Amount>,
    pub plan_digest: Option<PlanDigest>,
    /// Whether the last run in this directory had other wages. It was superseded, or saved nothing.
    #[serde(skip)]
    pub differs_from_last_run: bool,
}

shardnote_protocol::impl_redacted_debug!(WageResult, UnpaidWage, PayrollRevision);

impl WageResult {
    /// Tells whether repeating the payroll would pay the wage.
    pub fn is_due(&self) -> bool {
        !self.paid_otherwise && !self.status.is_some_and(PaymentStatus::is_live)
    }
}

fn format_status(status: Option<PaymentStatus>) -> String {
    status.map_or_else(|| "unpaid".into(), |status| status.to_string())
}

fn build_status_schema() -> Object {
    build_enum_schema(["unpaid", "pending", "saved", "settled", "refunded"])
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
            escape_identifier(&result.employee.number),
            escape_text(&result.employee.name),
        ]
    });
    format_csv(
        [
            "line",
            "status",
            "amount",
            "to",
            "memo",
            "id",
            "part_index",
            "employee_number",
            "employee_name",
        ],
        rows,
    )
}

pub(crate) async fn list_wage_results(
    context: &Context,
    plan: &PayrollPlan,
) -> Result<Vec<WageResult>> {
    let file = Arc::clone(&plan.file);
    let matching = context
        .read_store(move |store| Matching::new(store, &file))
        .await?;
    let results = plan
        .file
        .rows
        .iter()
        .zip(matching.attempts)
        .zip(&plan.file.employees)
        .map(|(((line_number, output), attempt), employee)| {
            let payment = attempt.as_ref().map(|attempt| &attempt.payment);
            let paid_otherwise = payment.is_some_and(|payment| payment.is_paid_otherwise());
            WageResult {
                line: *line_number,
                to: Payee::Private(output.address.clone())
                    .to_text(context.genesis().id(), output.tag_key.is_some()),
                amount: Amount(output.value),
                memo: output.memo.to_string(),
                employee: employee.clone(),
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
        .map(|(wage, may_be_withdrawn)| UnpaidWage {
            may_be_withdrawn,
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

/// Tells whether the ledger has the revision of `plan`. Another copy's amendment can take its number.
pub(crate) async fn is_revision_saved(context: &Context, plan: &PayrollPlan) -> Result<bool> {
    let id = plan.id.clone();
    let revisions = context
        .read_store(move |store| store.list_revisions(&id))
        .await?;
    let expected = (plan.revision, plan.plan_digest);
    Ok(!plan.saves_revision
        || (revisions.iter()).any(|(saved, _)| (saved.number, saved.digest) == expected))
}

pub(crate) fn read_payroll_revision(
    store: &Store,
    id: &PaymentId,
) -> Result<Option<PayrollRevision>> {
    let version = store.read_payroll_history(id)?.version;
    let last_run_digest = store.read_last_run_digest(id)?;
    Ok(version.number().map(|revision| PayrollRevision {
        revision,
        wage_count: version.wage_count(),
        total: match version {
            PayrollVersion::Saved(revision) => Some(Amount(revision.total)),
            _ => None,
        },
        plan_digest: version.plan_digest(),
        differs_from_last_run: last_run_digest.is_some()
            && last_run_digest != version.plan_digest(),
    }))
}
