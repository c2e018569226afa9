//! Payments to one payee, and the lookup and cancellation of any own payment.

use axum::{Extension, extract::State};
use serde::Deserialize;
use serde_json::Value;
use shardnote_protocol::{amount::Amount, request::RequestKind, text::PaymentId};
use shardnote_wallet::{
    Outcome, PaymentIdOrigin, PaymentOptions, PaymentRequest, PaymentState, SyncState, Transfer,
    TransferAmount, Wallet, WalletError,
};
use utoipa::ToSchema;
use utoipa_axum::routes;

use crate::wallet::{
    results::{LookupResult, PaymentResult},
    serve::{
        approvals::{Authorization, Spender, Spending, SpendingPayee},
        error::HttpError,
        extract::{IdempotencyKey, Json, Path, Query, Reply, WaitQuery, parse_id, parse_memo},
        router::Api,
        service::Service,
        tokens::{Caller, Scope},
    },
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewPayment {
    /// A private address or a payment request.
    to: String,
    amount: Option<Amount>,
    /// Sends the whole private balance, less the fees.
    #[serde(default)]
    all: bool,
    /// At most 64 bytes of UTF-8.
    memo: Option<String>,
    /// Gives the payee no one-time address for a refund.
    #[serde(default)]
    no_return_address: bool,
}

pub(super) fn add_routes(api: &mut Api) {
    api.add_route(&[Scope::Spend], routes!(create_payment));
    api.add_route(&[Scope::Spend, Scope::Read], routes!(get_payment));
    api.add_route(&[Scope::Spend], routes!(cancel_payment));
}

/// Returns what this copy has stored of its own payment `id`.
async fn find_state(wallet: &Wallet, id: &PaymentId) -> Result<Option<PaymentState>, WalletError> {
    match wallet.read_payment(id).await {
        Ok((state, _)) => Ok(Some(state)),
        Err(WalletError::UnknownPayment) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Fails unless `spender` may make `request`, which pays only `payee`.
pub(super) async fn authorize_transfer(
    wallet: &Wallet,
    spender: &Spender,
    request: &PaymentRequest,
    payee: SpendingPayee,
    is_whole_balance: bool,
    options: &PaymentOptions,
) -> Result<Authorization, HttpError> {
    let (amount, mut live_state) = (payee.amount, None);
    let describe_spending = async {
        let (state, fee) = (find_state(wallet, &request.id).await?, wallet.genesis().fee);
        let is_final = state.is_some_and(PaymentState::is_final);
        live_state =
            state.filter(|state| matches!(state, PaymentState::Stored(status) if status.is_live()));
        // A payment that lacks funds fails here, and opens no approval. A quote syncs and waits.
        if !is_final
            && live_state.is_none()
            && wallet.get_balance().await?.private.0 < amount.0.saturating_add(fee.0)
        {
            wallet.quote_request(request, amount, options).await?;
        }
        Ok(Spending {
            id: request.id.clone(),
            due_amount: if is_final { Amount(0) } else { amount },
            fees: if is_final { Amount(0) } else { fee },
            is_whole_balance,
            payees: vec![payee],
        })
    };
    let authorization = spender.authorize_spending(describe_spending).await;
    authorization.map_err(|error| {
        error.with_payment(live_state.map(|state| PaymentResult::new(&request.id, state)))
    })
}

/// Pays one payee and waits
///
/// Check `status`: it is `pending` or `saved` if the wait timed out after 150 epochs. Repeating a
/// `refunded` or `failed` payment pays again, unless its id is cancelled.
#[utoipa::path(
    post,
    path = "/v1/payments",
    params(
        ("Idempotency-Key" = Option<String>, Header, nullable = false,
            description = "As in the other operations. It is required unless `to` is an invoice, which then gets its default id"),
        WaitQuery,
    ),
    responses((status = 200, body = PaymentResult))
)]
async fn create_payment(
    State(service): State<Service>,
    spender: Spender,
    key: Option<IdempotencyKey>,
    Query(query): Query<WaitQuery>,
    Json(body): Json<NewPayment>,
) -> Reply<Value> {
    let wallet = &service.wallet;
    let options = PaymentOptions {
        omits_return_address: body.no_return_address,
        accepts_wait_timeout: true,
        ..query.build_options()
    };
    let payee = service.parse_payee(&body.to, "to")?;
    let (id, id_origin) = match (key, payee.kind) {
        (Some(IdempotencyKey(id)), _) => (
            wallet.choose_payment_id(id, Some(&payee)).await?,
            PaymentIdOrigin::Chosen,
        ),
        (None, RequestKind::Invoice) => (
            wallet.select_payment_id(&payee).await?,
            PaymentIdOrigin::Generated,
        ),
        // A client that loses the response would never see a random id.
        (None, _) => return Err(IdempotencyKey::build_missing_error()),
    };
    let _active = wallet.begin_payment(&id).await?;
    let to = payee.to_payee_text(wallet.genesis().id());
    let transfer = Transfer {
        id,
        id_origin,
        payee,
        amount: match (body.amount, body.all) {
            (Some(_), true) => return Err(HttpError::from_field("all")("it excludes amount")),
            (Some(amount), false) => TransferAmount::Exact(amount.0),
            (None, true) => TransferAmount::All,
            (None, false) => TransferAmount::Requested,
        },
        memo: parse_memo(body.memo.clone(), "memo")?.unwrap_or_default(),
    };
    let (request, amount) = wallet.prepare_transfer(transfer, &options).await?;
    let memo = body.memo.unwrap_or_default();
    let payee = SpendingPayee { to, amount, memo };
    let authorization =
        authorize_transfer(wallet, &spender, &request, payee, body.all, &options).await?;
    let outcome = (wallet.pay(&request, &authorization.guard_options(&options))).await;
    let result = PaymentResult::from_outcome(&authorization.convert_result(outcome)?);
    // A concurrent payment can reduce the whole balance after its amount was computed.
    let part = wallet.list_payment_parts(&request.id).await?.pop();
    let result = PaymentResult {
        amount: Some(part.map_or(amount, |part| Amount(part.amount))),
        ..result
    };
    let supplied_key = (!body.all).then_some("amount");
    Ok(spender
        .caller
        .redact_result(result, supplied_key.as_slice()))
}

/// Returns the latest attempt of each part of an own payment or payroll
#[utoipa::path(get, path = "/v1/payments/{id}", responses((status = 200, body = LookupResult)))]
async fn get_payment(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Reply<Value> {
    let (wallet, id) = (&service.wallet, parse_id(&id)?);
    // The wallet has passed no fence since the request arrived.
    let stored_state = SyncState {
        is_stale: true,
        ..wallet.read_sync_state().await?
    };
    let mut lookup = LookupResult::read(wallet, &id, stored_state).await;
    // Rule FENCE-4: only a sync shows that no other copy has paid `id`. A scan wallet's costs no request.
    let is_sufficient = lookup.as_ref().is_ok_and(|result| {
        result.finality.is_final || (wallet.is_light() && result.status.outcome() == Outcome::Wait)
    });
    if !is_sufficient {
        let _permit = service.acquire_sync_permit()?;
        let state = match wallet.sync().await {
            Err(error) if error.is_gateway_failure() => stored_state,
            state => state?,
        };
        lookup = LookupResult::read(wallet, &id, state).await;
    }
    Ok(caller.redact_result(lookup?, &[]))
}

/// Makes it final, for one fee, that no copy of the wallet pays what is unpaid of a payment or payroll
///
/// It first waits for a transaction of the id that is in transit. 409 already_paid: the payee has
/// the money. 400 incoming_id: the id is that of a request or an incoming payment, which cannot be
/// cancelled. After any other error the id may still be paid. Repeating the request costs nothing.
#[utoipa::path(post, path = "/v1/payments/{id}/cancel", responses((status = 200, body = LookupResult)))]
async fn cancel_payment(
    State(service): State<Service>,
    spender: Spender,
    Path(id): Path<String>,
) -> Reply<Value> {
    let (wallet, id) = (&service.wallet, parse_id(&id)?);
    let describe_spending = async {
        let is_final = (find_state(wallet, &id).await?).is_some_and(PaymentState::is_final);
        Ok(Spending {
            id: id.clone(),
            due_amount: Amount(0),
            fees: if is_final {
                Amount(0)
            } else {
                wallet.genesis().fee
            },
            is_whole_balance: false,
            payees: Vec::new(),
        })
    };
    let authorization = spender.authorize_spending(describe_spending).await?;
    let options = authorization.guard_options(&PaymentOptions::default());
    authorization.convert_result(wallet.cancel_payment(&id, &options).await)?;
    let state = wallet.read_sync_state().await?;
    let lookup = LookupResult::read(wallet, &id, state).await?;
    Ok(spender.caller.redact_result(lookup, &[]))
}
