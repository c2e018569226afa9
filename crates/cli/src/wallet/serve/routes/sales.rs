//! One sale: its lookup, its confirmation and its refunds.

use axum::{Extension, extract::State};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use shardnote_protocol::amount::Amount;
use shardnote_wallet::{PaymentOptions, RefundTerms, SaleEntry, SaleSelector, WalletError};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::payments::authorize_transfer;
use crate::wallet::{
    sales::{PreparedRefund, RefundResult},
    serve::{
        approvals::{Spender, SpendingPayee},
        coverage::Coverage,
        error::HttpError,
        extract::{IdempotencyKey, Json, Path, Query, Reply, WaitQuery, parse_memo},
        router::Api,
        service::Service,
        tokens::{Caller, Scope},
    },
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewRefund {
    /// By default, the amount of the sale.
    amount: Option<Amount>,
    /// A private address or a payment request that replaces the return address.
    to: Option<String>,
    /// At most 64 bytes of UTF-8. By default, a text with the receipt number.
    memo: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct SaleResult {
    #[serde(flatten)]
    sale: SaleEntry,
    #[serde(flatten)]
    coverage: Coverage,
}

pub(super) fn add_routes(api: &mut Api) {
    // The ledger shows every receipt number, so a lookup by one can read all sales.
    api.add_route(&[Scope::Read], routes!(get_sale));
    api.add_route(&[Scope::Invoice], routes!(confirm_sale));
    api.add_route(&[Scope::Spend], routes!(create_refund));
}

fn parse_receipt(text: &str) -> Result<SaleSelector, HttpError> {
    let receipt = text.parse().map_err(HttpError::from_field("receipt"))?;
    Ok(SaleSelector::Receipt(receipt))
}

/// Returns the incoming payment with a receipt number, and its refunds
#[utoipa::path(get, path = "/v1/sales/{receipt}", responses((status = 200, body = SaleResult)))]
async fn get_sale(
    State(service): State<Service>,
    Path(receipt): Path<String>,
) -> Reply<SaleResult> {
    let (wallet, selector) = (&service.wallet, parse_receipt(&receipt)?);
    // Rule TILL-3: a till lists no refunds, and a request would show the time of a sale.
    if wallet.is_till()
        && let Ok(sale) = wallet.sales().get_sale(selector.clone()).await
    {
        let coverage = wallet.read_sync_state().await?.into();
        return Ok(Json(SaleResult { sale, coverage }));
    }
    let coverage = service.sync_for_read().await?;
    match wallet.sales().get_sale(selector).await {
        Err(WalletError::UnknownSale) if coverage.is_stale() => {
            Err(wallet.context().account.build_stale_error().into())
        }
        sale => Ok(Json(SaleResult {
            sale: sale?,
            coverage,
        })),
    }
}

/// Records that a cashier has accepted a sale
///
/// The token also needs the scope `read`. 404 unknown_sale: the payment has not arrived. 409 sale_already_confirmed: this directory has
/// confirmed it before, at the time in the message. 409 sale_returned: it has a refund. 503: the wallet cannot rule out a refund.
#[utoipa::path(post, path = "/v1/sales/{receipt}/confirm", responses((status = 200, body = SaleResult)))]
async fn confirm_sale(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    Path(receipt): Path<String>,
) -> Reply<SaleResult> {
    caller.check_scopes(&[Scope::Read])?;
    let selector = parse_receipt(&receipt)?;
    let _permit = service.acquire_sync_permit()?;
    let sale = service.wallet.sales().confirm_sale(selector).await?;
    let coverage = service.wallet.read_sync_state().await?.into();
    Ok(Json(SaleResult { sale, coverage }))
}

/// Returns all or part of a sale to its payer, and waits
///
/// The key identifies the refund within its sale, on every copy of the wallet. Check `status`:
/// after `undelivered` or `failed`, repeating the request pays again. 409 refund_exceeds_sale:
/// nothing was paid. 409 no_return_address or return_address_expired: pass `to`.
#[utoipa::path(
    post,
    path = "/v1/sales/{receipt}/refunds",
    params(IdempotencyKey, WaitQuery),
    responses((status = 200, body = RefundResult))
)]
async fn create_refund(
    State(service): State<Service>,
    spender: Spender,
    Path(receipt): Path<String>,
    IdempotencyKey(key): IdempotencyKey,
    Query(query): Query<WaitQuery>,
    Json(body): Json<NewRefund>,
) -> Reply<Value> {
    let wallet = &service.wallet;
    let options = PaymentOptions {
        accepts_wait_timeout: true,
        // Otherwise a binary search with refused refunds would find the amount of any sale.
        defers_refund_check: !spender.caller.can_read(),
        ..query.build_options()
    };
    let sale = parse_receipt(&receipt)?;
    let payee = (body.to.map(|to| service.parse_payee(&to, "to"))).transpose()?;
    // An invoice's amount is such a guess too, so it stands for that of the sale until the limit is checked.
    let guessed_amount = (payee.as_ref().and_then(|payee| payee.amount).map(Amount))
        .filter(|_| options.defers_refund_check && body.amount.is_none());
    let terms = RefundTerms {
        sale: sale.clone(),
        amount: body.amount.or(guessed_amount),
        key: Some(key),
        confirmed_equal_count: 0,
        payee,
        memo: parse_memo(body.memo, "memo")?,
    };
    let has_payee = terms.payee.is_some();
    let prepared = PreparedRefund::new(wallet, terms, &options).await?;
    let PreparedRefund {
        request,
        amount,
        refund,
    } = &prepared;
    let payee = SpendingPayee {
        // The return address holds the secret that opens the sale.
        to: match has_payee {
            true => refund.transfer.payee.to_payee_text(wallet.genesis().id()),
            false => refund.receipt.to_string(),
        },
        amount: *amount,
        memo: refund.transfer.memo.to_string(),
    };
    let authorization =
        authorize_transfer(wallet, &spender, request, payee, false, &options).await?;
    if let Some(amount) = guessed_amount
        && amount != wallet.sales().get_sale(sale).await?.amount
    {
        return Err(WalletError::AmountMismatch.into());
    }
    let outcome = (wallet.pay(request, &authorization.guard_options(&options))).await;
    let result = prepared.read_result(wallet, authorization.convert_result(outcome)?);
    let supplied_key = body.amount.map(|_| "amount");
    Ok((spender.caller).redact_result(result.await?, supplied_key.as_slice()))
}
