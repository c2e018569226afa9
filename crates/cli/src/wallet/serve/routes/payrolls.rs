//! `/v1/payrolls`.

use axum::extract::{DefaultBodyLimit, State};
use serde::Deserialize;
use serde_json::Value;
use shardnote_protocol::amount::Amount;
use shardnote_wallet::{Employee, NamedWages, PaymentOptions, PayrollControl, Wage, WalletError};
use utoipa::ToSchema;
use utoipa_axum::{router::UtoipaMethodRouterExt, routes};

use crate::wallet::{
    results::{Failure, PayrollResult},
    serve::{
        approvals::{Spender, Spending, SpendingPayee},
        error::HttpError,
        extract::{IdempotencyKey, Json, Query, Reply, WaitQuery, parse_memo},
        redaction::redact_error,
        router::Api,
        service::Service,
        tokens::Scope,
    },
};

/// About 100,000 wages.
const MAX_BODY_SIZE: usize = 32 << 20;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewPayroll {
    #[schema(min_items = 1)]
    payments: Vec<NewWage>,
    #[serde(default)]
    dry_run: bool,
    /// Pays refunded wages again, although later payments went to their addresses or had their amounts.
    #[serde(default)]
    repay_refunded: bool,
    /// Replaces this revision, which must be the newest, and withdraws its unpaid wages that `payments` lacks.
    amends_revision: Option<u32>,
    /// The `plan_digest` of a reviewed dry run; any other plan is refused. A changed or unchecked address
    /// needs it, and so does a repetition of another payroll.
    approve: Option<String>,
    /// The sum that is due; any other is refused. An outlier needs it or `approve`.
    total: Option<Amount>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewWage {
    /// A private address or a payment request.
    to: String,
    amount: Amount,
    /// At most 64 bytes of UTF-8.
    memo: Option<String>,
    /// The results and the history keep it, and the review finds a changed address by it.
    employee_name: Option<String>,
    /// Like `employee_name`, and takes precedence in the review.
    employee_number: Option<String>,
}

pub(super) fn add_routes(api: &mut Api) {
    let route = routes!(create_payroll).layer(DefaultBodyLimit::max(MAX_BODY_SIZE));
    api.add_route(&[Scope::Spend], route);
}

/// Pays each row once and waits
///
/// Rows may be reordered or added. Any other change is refused with `payroll_changed` unless
/// `amends_revision` names the newest revision, and a paid row never changes. If `error` is
/// present, repeating the request pays no wage twice.
#[utoipa::path(post, path = "/v1/payrolls", params(IdempotencyKey, WaitQuery), responses((status = 200, body = PayrollResult)))]
async fn create_payroll(
    State(service): State<Service>,
    spender: Spender,
    IdempotencyKey(id): IdempotencyKey,
    Query(query): Query<WaitQuery>,
    Json(body): Json<NewPayroll>,
) -> Reply<Value> {
    let wallet = &service.wallet;
    let options = PaymentOptions {
        repay_refunded: body.repay_refunded,
        amends_revision: body.amends_revision,
        hides_earlier_wages: !spender.caller.can_read(),
        ..query.build_options()
    };
    if wallet.is_till() {
        return Err(WalletError::TillRestricted.into());
    }
    if !body.dry_run && wallet.is_view_only() {
        return Err(WalletError::ViewOnly.into());
    }
    let wages = (body.payments.iter().zip(1..)).map(|(wage, line_number)| {
        let name = format!("line {line_number}");
        let employee = Employee {
            name: wage.employee_name.clone().unwrap_or_default(),
            number: wage.employee_number.clone().unwrap_or_default(),
        };
        let wage = Wage {
            line_number,
            payee: service.parse_payee(&wage.to, &name)?,
            amount: wage.amount.0,
            memo: parse_memo(wage.memo.clone(), &name)?.unwrap_or_default(),
        };
        Ok((wage, employee))
    });
    let wages = wages.collect::<Result<Vec<_>, HttpError>>()?;
    Wage::check_distinct(wages.iter().map(|(wage, _)| wage))?;
    let control = PayrollControl {
        approved_digest: (body.approve.map(|digest| digest.parse()).transpose())
            .map_err(HttpError::from_field("approve"))?,
        total: body.total,
    };
    let _active = match body.dry_run {
        true => None,
        false => Some(wallet.begin_payment(&id).await?),
    };
    let wages = NamedWages {
        wages,
        has_unread_names: false,
    };
    let plan = wallet.plan_named_payroll(Some(id), wages, &options).await?;
    let caller = &spender.caller;
    control.check_plan(&plan)?;
    if body.dry_run {
        return Ok(caller.redact_result(PayrollResult::read(wallet, &plan).await?, &[]));
    }
    // The review compares with earlier wages, so its refusal must not precede that of the limit
    // for a token that could search for them.
    let review = control.check_unattended_run(&plan, None);
    let deferred_review = match caller.can_read() {
        true => Ok(review?),
        false => review,
    };
    let describe_spending = async {
        let payees = (body.payments.into_iter()).map(|wage| SpendingPayee {
            to: wage.to,
            amount: wage.amount,
            memo: wage.memo.unwrap_or_default(),
        });
        Ok(Spending {
            id: plan.id.clone(),
            due_amount: plan.due_total,
            fees: plan.quote.fees,
            is_whole_balance: false,
            payees: payees.collect(),
        })
    };
    let authorization = spender.authorize_spending(describe_spending).await?;
    deferred_review?;
    let outcome = (wallet.run_payroll(&plan, &authorization.guard_options(&options))).await;
    let failure = match &outcome {
        Ok(()) => None,
        Err(error) => match authorization.take_refusal(error) {
            Some(refusal) => return Err(refusal),
            None if caller.can_read() => Some(Failure::new(error)),
            None => Some(redact_error(error)),
        },
    };
    let result = PayrollResult::read(wallet, &plan).await?;
    Ok(caller.redact_result(result.with_outcome(failure), &[]))
}
