//! `/v1/claims` and `/v1/redemptions`.

use axum::extract::{DefaultBodyLimit, State};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use shardnote_protocol::{amount::Amount, digest::Digest, text::Memo};
use shardnote_wallet::{
    PaymentOptions, WalletError,
    claims::{
        ClaimCode, ClaimEntry, ClaimReport, ClaimRow, ClaimSetId, FundingSummary, Reclamation,
        Redemption, check_rows,
    },
};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::UtoipaMethodRouterExt, routes};

use crate::wallet::{
    claims::parse_web_wallet_url,
    serve::{
        approvals::{Spender, Spending, SpendingPayee},
        error::HttpError,
        extract::{Json, Path, Query, Reply, parse_id},
        router::Api,
        service::Service,
        tokens::Scope,
    },
};

/// About 200,000 rows. `claims fund` streams a file of any length.
const MAX_BODY_SIZE: usize = 8 << 20;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewClaims {
    #[schema(min_items = 1)]
    rows: Vec<NewClaim>,
    /// The sum of the amounts.
    total: Amount,
    #[serde(default)]
    dry_run: bool,
    /// The `plan_digest` of a reviewed dry run; any other plan is refused. A `warning` needs it.
    approve: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewClaim {
    /// Names the member, in at most 64 bytes of UTF-8.
    reference: String,
    amount: Amount,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct PageQuery {
    /// From 0, and below the report's `page_count`.
    #[serde(default)]
    page: u32,
}

#[derive(Serialize, ToSchema)]
struct ClaimPage {
    codes: Vec<ClaimEntry>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LinkSelection {
    /// Selects all codes of a page, and needs the scope `read` too. It excludes `reference`.
    page: Option<u32>,
    reference: Option<String>,
    /// Makes links that open the web wallet there.
    web_wallet_url: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct ClaimLinks {
    #[schema(value_type = Vec<ClaimLink>)]
    codes: Vec<Value>,
}

#[derive(Serialize, ToSchema)]
struct ClaimLink {
    code: ClaimEntry,
    /// Whoever has it can take the money of an open code.
    link: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewReclamation {
    #[serde(default)]
    references: Vec<String>,
    /// Selects every code of the set. It excludes `references`.
    #[serde(default)]
    all: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewRedemption {
    /// A claim code or its link.
    code: String,
}

pub(super) fn add_routes(api: &mut Api) {
    for route in [routes!(fund_claims), routes!(reclaim_claims)] {
        api.add_route(
            &[Scope::Spend],
            route.layer(DefaultBodyLimit::max(MAX_BODY_SIZE)),
        );
    }
    api.add_route(&[Scope::Read], routes!(get_claim_report));
    api.add_route(&[Scope::Read], routes!(list_claims));
    api.add_route(&[Scope::Spend], routes!(export_claim_links));
    api.add_route(&[Scope::Spend], routes!(redeem_claim));
}

fn parse_reference(text: &str, name: &str) -> Result<Memo, HttpError> {
    text.trim().parse().map_err(HttpError::from_field(name))
}

/// `payees` are references with their amounts.
fn describe_spending(
    id: &str,
    due_amount: Amount,
    fees: Amount,
    payees: impl IntoIterator<Item = (String, Amount)>,
) -> Result<Spending, HttpError> {
    let build_payee = |(to, amount)| SpendingPayee {
        to,
        amount,
        memo: "Claim code".into(),
    };
    Ok(Spending {
        id: parse_id(id)?,
        due_amount,
        fees,
        is_whole_balance: false,
        payees: payees.into_iter().map(build_payee).collect(),
    })
}

/// Funds one claim code for each row, once, and waits
///
/// Repeating the request funds only the rest. Rows may be appended; any other change is refused with
/// `claim_rows_changed`. Rows that another id has funded need `approve`.
#[utoipa::path(post, path = "/v1/claims/{id}/fund", responses((status = 200, body = FundingSummary)))]
async fn fund_claims(
    State(service): State<Service>,
    spender: Spender,
    Path(id): Path<String>,
    Json(body): Json<NewClaims>,
) -> Reply<Value> {
    let (claims, set_id) = (service.wallet.claims(), id.parse::<ClaimSetId>()?);
    let mut rows = Vec::new();
    for (row, line_number) in body.rows.iter().zip(1..) {
        rows.push(ClaimRow {
            line_number,
            reference: parse_reference(&row.reference, &format!("line {line_number}"))?,
            amount: row.amount,
        });
    }
    let approved_digest = (body.approve.map(|digest| digest.parse()).transpose())
        .map_err(HttpError::from_field("approve"))?;
    let read_rows = || Vec::from_iter(rows.iter().cloned().map(Ok)).into_iter();
    let checked = check_rows(|| Ok(read_rows()))?;
    checked.check_total(body.total)?;
    let plan = claims.plan_funding(&set_id, checked, read_rows()).await?;
    let (summary, options) = (plan.summary.clone(), PaymentOptions::default());
    if body.dry_run {
        plan.check_digest(approved_digest)?;
        claims.compare_rows(&plan, read_rows(), &options).await?;
        return Ok(spender.caller.redact_result(summary, &[]));
    }
    plan.check_digest(approved_digest)?;
    // The review confirms the amount of an earlier row, so the limit must refuse a guess first.
    let review = plan.approve_run(approved_digest);
    let deferred_review = match spender.caller.can_read() {
        true => Ok(review?),
        false => review,
    };
    let fees = Amount(summary.redemption_fees.0.saturating_add(summary.fees.0));
    let payees = (body.rows.into_iter()).map(|row| (row.reference, row.amount));
    let spending = describe_spending(&id, summary.due_total, fees, payees);
    let authorization = spender.authorize_spending(async { spending }).await?;
    let options = authorization.guard_options(&options);
    let funding = claims.fund_codes(deferred_review?, read_rows(), &options, drop);
    authorization.convert_result(funding.await)?;
    Ok(spender.caller.redact_result(summary, &[]))
}

/// Totals a set of claim codes by status
#[utoipa::path(get, path = "/v1/claims/{id}", responses((status = 200, body = ClaimReport)))]
async fn get_claim_report(
    State(service): State<Service>,
    Path(id): Path<String>,
) -> Reply<ClaimReport> {
    Ok(Json(build_report(&service, &id.parse()?).await?))
}

async fn build_report(service: &Service, id: &ClaimSetId) -> Result<ClaimReport, WalletError> {
    let ignore_page = |_| std::future::ready(Ok(()));
    service.wallet.claims().build_report(id, ignore_page).await
}

/// Lists one page of claim codes, without their secrets
#[utoipa::path(get, path = "/v1/claims/{id}/codes", params(PageQuery), responses((status = 200, body = ClaimPage)))]
async fn list_claims(
    State(service): State<Service>,
    Path(id): Path<String>,
    Query(query): Query<PageQuery>,
) -> Reply<ClaimPage> {
    let codes = (service.wallet.claims().fetch_page(&id.parse()?, query.page)).await?;
    Ok(Json(ClaimPage { codes }))
}

/// Returns the secret links of one page, or of one reference
///
/// A link is money, so the amounts count against the limit of approvals.
#[utoipa::path(post, path = "/v1/claims/{id}/links", responses((status = 200, body = ClaimLinks)))]
async fn export_claim_links(
    State(service): State<Service>,
    spender: Spender,
    Path(id): Path<String>,
    Json(body): Json<LinkSelection>,
) -> Reply<ClaimLinks> {
    let (claims, set_id) = (service.wallet.claims(), id.parse::<ClaimSetId>()?);
    let url = (body
        .web_wallet_url
        .as_deref()
        .map(parse_web_wallet_url)
        .transpose())
    .map_err(HttpError::from_field("web_wallet_url"))?;
    let entries = match (body.page, &body.reference) {
        (Some(page_index), None) => {
            spender.caller.check_scopes(&[Scope::Read])?;
            claims.fetch_page(&set_id, page_index).await?
        }
        (None, Some(reference)) => {
            let reference = parse_reference(reference, "reference")?;
            vec![claims.fetch_code(&set_id, &reference).await?.0]
        }
        _ => return Err(HttpError::from_field("page")("give either it or reference")),
    };
    // The link of a spent code still shows its amount, so it is free only for a token that may read.
    let can_read = spender.caller.can_read();
    let due_entries = (entries.iter()).filter(|entry| entry.spent_at_ms.is_none() || !can_read);
    let due_amount = Amount(due_entries.map(|entry| entry.value.0).sum());
    let payees = (entries.iter()).map(|entry| (entry.reference.clone(), entry.amount));
    let spending = describe_spending(&id, due_amount, Amount(0), payees);
    let authorization = spender.authorize_spending(async { spending }).await?;
    let secrets = claims.derive_codes(&set_id, &entries).await?;
    authorization.charge_spending().await?;
    let codes = (entries.into_iter().zip(secrets)).map(|(code, secret)| ClaimLink {
        code,
        link: secret.to_link(service.wallet.genesis().id(), url.as_deref()),
    });
    let codes = codes.map(|link| spender.caller.redact_result(link, &[]).0);
    let codes = codes.collect();
    Ok(Json(ClaimLinks { codes }))
}

/// Takes back the money of claim codes that are not redeemed, and waits
#[utoipa::path(post, path = "/v1/claims/{id}/reclaim", responses((status = 200, body = Reclamation)))]
async fn reclaim_claims(
    State(service): State<Service>,
    spender: Spender,
    Path(id): Path<String>,
    Json(body): Json<NewReclamation>,
) -> Reply<Value> {
    let (claims, set_id) = (service.wallet.claims(), id.parse::<ClaimSetId>()?);
    if body.all != body.references.is_empty() {
        return Err(HttpError::from_field("references")(
            "give either them or all",
        ));
    }
    let mut references = Vec::new();
    for reference in &body.references {
        references.push(parse_reference(reference, "references")?);
    }
    let describe_fees = async {
        let code_count = match body.all {
            true => build_report(&service, &set_id).await?.open.count,
            false => references.len() as u64,
        };
        let fees = Amount(service.wallet.genesis().fee.0.saturating_mul(code_count));
        let payees = (body.references.into_iter()).map(|reference| (reference, Amount(0)));
        describe_spending(&id, Amount(0), fees, payees)
    };
    let authorization = spender.authorize_spending(describe_fees).await?;
    let (references, options) = (
        (!body.all).then_some(&references[..]),
        authorization.guard_options(&PaymentOptions::default()),
    );
    let result = (claims.reclaim_codes(&set_id, references, &options, |_| {})).await;
    let reclamation = authorization.convert_result(result)?;
    Ok(spender.caller.redact_result(reclamation, &[]))
}

/// Pays a claim code into this wallet, and waits until that is settled
///
/// Repeating the request pays nothing twice. 409 claim_spent: another wallet has the money.
#[utoipa::path(post, path = "/v1/redemptions", responses((status = 200, body = Redemption)))]
async fn redeem_claim(
    State(service): State<Service>,
    spender: Spender,
    Json(body): Json<NewRedemption>,
) -> Reply<Redemption> {
    let genesis = service.wallet.genesis();
    let code = ClaimCode::from_link(&body.code, genesis.id())?;
    // An approver must not see the code.
    let digest = Digest::from_value("shardnote 4 redemption id", &code);
    let spending = describe_spending(&hex::encode(&digest.0[..16]), Amount(0), genesis.fee, []);
    let authorization = spender.authorize_spending(async { spending }).await?;
    let options = authorization.guard_options(&PaymentOptions::default());
    let result = service.wallet.claims().redeem_code(&code, &options).await;
    authorization.convert_result(result).map(Json)
}
