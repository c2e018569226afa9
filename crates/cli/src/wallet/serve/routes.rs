//! The handlers: JSON in, one library call, JSON out.

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    extract::{
        DefaultBodyLimit, Path, Query, Request, State,
        rejection::{JsonRejection, PathRejection, QueryRejection},
    },
    http::{HeaderMap, Method, StatusCode, header},
    middleware::{self, Next},
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
    routing::{get, post},
};
use futures::{TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shardnote_api::server::TokenCheck;

use shardnote_protocol::{
    amount::Amount,
    digest::Digest,
    request::{PaymentUri, RequestKind},
    text::{Memo, PaymentId},
};
use shardnote_wallet::{
    HistoryFeed, Outcome, PaymentOptions, PaymentState, RequestTerms, SyncState, Transfer,
    TransferAmount, Wage, WaitTarget, Wallet, WalletError,
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, watch},
    time::timeout,
};

use super::error::HttpError;
use crate::wallet::{
    error_codes,
    requests::{select_lifetime, select_request_kind},
    results::{BalanceResult, LookupResult, PaymentResult, PayrollResult, SyncResult},
};

const KEY_HEADER_NAME: &str = "Idempotency-Key";
const MAX_BODY_SIZE: usize = 16 << 10;
/// About 100,000 wages.
const MAX_PAYROLL_BODY_SIZE: usize = 32 << 20;
/// The limit of each of: payments and payrolls in progress, other requests, and open streams.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 64;
/// The limit of those other requests that wait for a light wallet's gateways. The remaining permits
/// serve stored data while no gateway answers.
const MAX_SYNCING_REQUEST_COUNT: usize = 48;
const FIRST_SYNC_TIMEOUT: Duration = Duration::from_secs(2);

type Reply = Result<Json<Value>, HttpError>;

#[derive(Clone)]
struct Service {
    wallet: Wallet,
    /// Comparing digests does not reveal by its duration how much of a token is right.
    token_check: TokenCheck,
    /// Changes after each poll, and tells whether any has succeeded.
    poll_receiver: watch::Receiver<bool>,
    feed: HistoryFeed,
    payment_permits: Arc<Semaphore>,
    request_permits: Arc<Semaphore>,
    stream_permits: Arc<Semaphore>,
    sync_permits: Arc<Semaphore>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PaymentBody {
    to: String,
    amount: Option<Amount>,
    #[serde(default)]
    all: bool,
    memo: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PayrollBody {
    payments: Vec<WageBody>,
    #[serde(default)]
    dry_run: bool,
    #[serde(default)]
    repay_refunded: bool,
    amends_revision: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WageBody {
    to: String,
    amount: Amount,
    memo: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RequestBody {
    amount: Option<Amount>,
    memo: Option<String>,
    #[serde(default)]
    standing: bool,
    #[serde(default)]
    recover: bool,
    #[serde(default)]
    new_sale: bool,
    expires_in_seconds: Option<u64>,
    expires_at_ms: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct WaitQuery {
    wait: Option<WaitParameter>,
    allow_delay: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum WaitParameter {
    Saved,
    Settled,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct CursorQuery {
    after: u64,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct HistoryPageQuery {
    after: u64,
    events: bool,
}

pub(super) fn build_router(
    wallet: Wallet,
    token_check: TokenCheck,
    poll_receiver: watch::Receiver<bool>,
) -> Router {
    let service = Service {
        feed: wallet.create_history_feed(),
        payment_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)),
        wallet,
        token_check,
        poll_receiver,
        request_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)),
        stream_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)),
        sync_permits: Arc::new(Semaphore::new(MAX_SYNCING_REQUEST_COUNT)),
    };
    let document = (
        [(header::CONTENT_TYPE, "application/json")],
        include_str!("openapi.json"),
    );
    Router::new()
        .route("/v1/balance", get(get_balance))
        .route("/v1/payments", get(list_payments).post(create_payment))
        .route("/v1/payments/{id}", get(get_payment))
        .route("/v1/payments/{id}/cancel", post(cancel_payment))
        .route(
            "/v1/payrolls",
            post(create_payroll).layer(DefaultBodyLimit::max(MAX_PAYROLL_BODY_SIZE)),
        )
        .route("/v1/requests", post(create_request))
        .route("/v1/requests/{id}", get(get_request))
        .route("/v1/incoming", get(stream_incoming))
        .fallback(async || {
            HttpError::new(
                StatusCode::NOT_FOUND,
                error_codes::NOT_FOUND,
                "/openapi.json lists the paths",
            )
        })
        .method_not_allowed_fallback(async || {
            HttpError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                error_codes::INVALID_REQUEST,
                "/openapi.json lists the methods",
            )
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_SIZE))
        .layer(middleware::from_fn_with_state(
            service.clone(),
            admit_request,
        ))
        .route("/openapi.json", get(document))
        .with_state(service)
}

/// Returns the check of the bearer token. It compares digests, so its duration reveals no prefix.
pub(super) fn create_token_check(token: &str) -> TokenCheck {
    let token_digest = Digest::from_file_contents(token.as_bytes());
    Arc::new(move |headers| {
        (headers.get(header::AUTHORIZATION))
            .and_then(|value| value.to_str().ok()?.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"))
            .is_some_and(|(_, token)| Digest::from_file_contents(token.as_bytes()) == token_digest)
    })
}

/// Checks the token, the number of requests in progress, and that the wallet has synced.
async fn admit_request(
    State(service): State<Service>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    if !(service.token_check)(request.headers()) {
        let error = HttpError::new(
            StatusCode::UNAUTHORIZED,
            error_codes::UNAUTHORIZED,
            "the bearer token is missing or wrong",
        );
        return Ok(([(header::WWW_AUTHENTICATE, "Bearer")], error).into_response());
    }
    // A payment can wait for minutes, and must not keep the shop from selling.
    let path = request.uri().path();
    let is_payment = request.method() == Method::POST
        && (path.starts_with("/v1/payments") || path == "/v1/payrolls");
    let _permit = acquire_permit(if is_payment {
        &service.payment_permits
    } else {
        &service.request_permits
    })?;
    service.wait_for_first_sync().await?;
    Ok(next.run(request).await)
}

fn acquire_permit(permits: &Arc<Semaphore>) -> Result<OwnedSemaphorePermit, HttpError> {
    Arc::clone(permits).try_acquire_owned().map_err(|_| {
        let message =
            format!("max_concurrent_request_count={MAX_CONCURRENT_REQUEST_COUNT} is reached");
        HttpError::new(
            StatusCode::SERVICE_UNAVAILABLE,
            error_codes::UNAVAILABLE,
            message,
        )
    })
}

fn parse_memo(memo: Option<String>, name: &str) -> Result<Option<Memo>, HttpError> {
    (memo.map(|memo| memo.parse()).transpose()).map_err(HttpError::from_field(name))
}

impl Service {
    /// Rule TILL-3: fails until a sync has succeeded, after a short wait for the first attempt.
    async fn wait_for_first_sync(&self) -> Result<(), HttpError> {
        let mut receiver = self.poll_receiver.clone();
        // This receiver has seen no poll, so it waits only for the first.
        drop(timeout(FIRST_SYNC_TIMEOUT, receiver.changed()).await);
        let message = "the wallet has not completed its first sync; the server keeps trying";
        let error = || {
            HttpError::new(
                StatusCode::SERVICE_UNAVAILABLE,
                error_codes::UNAVAILABLE,
                message,
            )
        };
        let has_synced = *receiver.borrow();
        has_synced.then_some(()).ok_or_else(error)
    }

    /// Returns `None` unless the wallet reads by tags.
    fn acquire_sync_permit(&self) -> Result<Option<SemaphorePermit<'_>>, HttpError> {
        let permit = (self.wallet.reads_by_tags()).then(|| self.sync_permits.try_acquire());
        permit.transpose().map_err(|_| {
            let message =
                format!("max_syncing_request_count={MAX_SYNCING_REQUEST_COUNT} is reached");
            HttpError::new(
                StatusCode::SERVICE_UNAVAILABLE,
                error_codes::UNAVAILABLE,
                message,
            )
        })
    }

    /// Accepts the key bare, or as the quoted string of RFC 9651.
    async fn parse_idempotency_key(&self, headers: &HeaderMap) -> Result<PaymentId, HttpError> {
        const NAME: &str = KEY_HEADER_NAME;
        let [value] = headers.get_all(NAME).iter().collect::<Vec<_>>()[..] else {
            return Err(HttpError::from_field(NAME)(
                "the header is missing or repeated",
            ));
        };
        let text = value.to_str().map_err(HttpError::from_field(NAME))?;
        if !text.starts_with('"') {
            return text.parse().map_err(HttpError::from_field(NAME));
        }
        // Release 0.1.0 kept the quotes in the id, and a retry of such a key must not pay again.
        if let Ok(id) = text.parse::<PaymentId>()
            && self.wallet.is_id_used(id.clone()).await?
        {
            return Ok(id);
        }
        let item: sfv::Item = sfv::Parser::new(text)
            .parse()
            .map_err(HttpError::from_field(NAME))?;
        let key = item
            .bare_item
            .as_string()
            .expect("an item that starts with a quote is a string");
        key.as_str().parse().map_err(HttpError::from_field(NAME))
    }

    fn parse_payee(&self, text: &str, name: &str) -> Result<PaymentUri, HttpError> {
        PaymentUri::parse_payee(text, self.wallet.genesis().id())
            .map_err(HttpError::from_field(name))
    }
}

impl WaitQuery {
    fn build_options(&self) -> PaymentOptions {
        PaymentOptions {
            wait_target: match self.wait {
                Some(WaitParameter::Saved) => WaitTarget::Saved,
                Some(WaitParameter::Settled) | None => WaitTarget::Settled,
            },
            allow_delay: self.allow_delay,
            ..PaymentOptions::default()
        }
    }
}

async fn get_balance(State(service): State<Service>) -> Reply {
    let wallet = &service.wallet;
    let state = match wallet.is_light() {
        true => wallet.read_sync_state().await?,
        false => wallet.sync().await?,
    };
    let sync = SyncResult::read(wallet, state).await?;
    let mut json = json!(BalanceResult::read(wallet, sync).await?);
    let request = wallet.read_default_request().await?;
    json["address"] = json!(request.to_payee_text(wallet.genesis().id()));
    json["note_count"] = json!(wallet.sweeper().count_notes().await?);
    Ok(Json(json))
}

async fn list_payments(
    State(service): State<Service>,
    query: Result<Query<HistoryPageQuery>, QueryRejection>,
) -> Reply {
    fn build_page(page: Vec<(u64, impl Serialize)>, cursor: u64, as_of: u64) -> Reply {
        let (cursors, entries): (Vec<_>, Vec<_>) = page.into_iter().unzip();
        let next = cursors.last().unwrap_or(&cursor);
        Ok(Json(
            json!({ "payments": entries, "next": next, "as_of": as_of }),
        ))
    }
    let Query(HistoryPageQuery { after, events }) = query?;
    let as_of = service.wallet.read_sync_state().await?.height;
    match events {
        true => build_page(service.feed.read_events(after).await?, after, as_of),
        false => build_page(service.feed.read_page(after, false).await?, after, as_of),
    }
}

/// Returns the state of a wallet that has passed no fence since the request arrived.
async fn read_stale_state(wallet: &Wallet) -> Result<SyncState, WalletError> {
    Ok(SyncState {
        is_stale: true,
        ..wallet.read_sync_state().await?
    })
}

async fn get_payment(
    State(service): State<Service>,
    id: Result<Path<String>, PathRejection>,
) -> Reply {
    let id: PaymentId = id?.parse().map_err(HttpError::from_field("id"))?;
    let wallet = &service.wallet;
    let stored_state = read_stale_state(wallet).await?;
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
    Ok(Json(json!(lookup?)))
}

async fn cancel_payment(
    State(service): State<Service>,
    id: Result<Path<String>, PathRejection>,
) -> Reply {
    let id: PaymentId = id?.parse().map_err(HttpError::from_field("id"))?;
    (service
        .wallet
        .cancel_payment(&id, &PaymentOptions::default()))
    .await?;
    let state = service.wallet.read_sync_state().await?;
    Ok(Json(json!(
        LookupResult::read(&service.wallet, &id, state).await?
    )))
}

async fn create_payment(
    State(service): State<Service>,
    headers: HeaderMap,
    query: Result<Query<WaitQuery>, QueryRejection>,
    body: Result<Json<PaymentBody>, JsonRejection>,
) -> Reply {
    let (Json(body), options) = (body?, query?.build_options());
    let payee = service.parse_payee(&body.to, "to")?;
    // A client that loses the response never sees a random id, so only an invoice needs no key.
    let id = match payee.kind == RequestKind::Invoice && !headers.contains_key(KEY_HEADER_NAME) {
        true => service.wallet.select_payment_id(&payee).await?,
        false => service.parse_idempotency_key(&headers).await?,
    };
    let _active = service.wallet.begin_payment(&id).await?;
    let transfer = Transfer {
        id,
        payee,
        amount: match (body.amount, body.all) {
            (Some(_), true) => return Err(HttpError::from_field("all")("it excludes amount")),
            (Some(amount), false) => TransferAmount::Exact(amount.0),
            (None, true) => TransferAmount::All,
            (None, false) => TransferAmount::Requested,
        },
        memo: parse_memo(body.memo, "memo")?.unwrap_or_default(),
    };
    let (request, amount) = service.wallet.prepare_transfer(transfer, &options).await?;
    let result = match service.wallet.pay(&request, &options).await {
        Ok(outcome) => PaymentResult::from_outcome(&outcome),
        Err(WalletError::WaitTimeout { status, .. }) => PaymentResult {
            as_of: Some(service.wallet.read_sync_state().await?.height),
            ..PaymentResult::new(&request.id, PaymentState::Stored(status))
        },
        Err(error) => return Err(error.into()),
    };
    // A concurrent payment can reduce the whole balance after its amount was computed.
    let part = service.wallet.list_payment_parts(&request.id).await?.pop();
    Ok(Json(json!(PaymentResult {
        amount: Some(part.map_or(amount, |part| Amount(part.amount))),
        ..result
    })))
}

async fn create_payroll(
    State(service): State<Service>,
    headers: HeaderMap,
    query: Result<Query<WaitQuery>, QueryRejection>,
    body: Result<Json<PayrollBody>, JsonRejection>,
) -> Reply {
    let (Json(body), wallet) = (body?, &service.wallet);
    let options = PaymentOptions {
        repay_refunded: body.repay_refunded,
        amends_revision: body.amends_revision,
        ..query?.build_options()
    };
    let id = service.parse_idempotency_key(&headers).await?;
    if wallet.is_till() {
        return Err(WalletError::TillRestricted.into());
    }
    if !body.dry_run && wallet.is_view_only() {
        return Err(WalletError::ViewOnly.into());
    }
    let wages = body
        .payments
        .into_iter()
        .zip(1..)
        .map(|(wage, line_number)| {
            let name = format!("line {line_number}");
            Ok(Wage {
                line_number,
                payee: service.parse_payee(&wage.to, &name)?,
                amount: wage.amount.0,
                memo: parse_memo(wage.memo, &name)?.unwrap_or_default(),
            })
        });
    let wages = wages.collect::<Result<Vec<_>, HttpError>>()?;
    Wage::check_distinct(&wages)?;
    let _active = match body.dry_run {
        true => None,
        false => Some(wallet.begin_payment(&id).await?),
    };
    let plan = wallet.plan_payroll(Some(id), wages, &options).await?;
    if body.dry_run {
        return Ok(Json(json!(PayrollResult::read(wallet, &plan).await?)));
    }
    let outcome = wallet.run_payroll(&plan, &options).await;
    let result = PayrollResult::read(wallet, &plan).await?;
    Ok(Json(json!(result.with_outcome(outcome))))
}

async fn create_request(
    State(service): State<Service>,
    headers: HeaderMap,
    body: Result<Json<RequestBody>, JsonRejection>,
) -> Reply {
    let Json(body) = body?;
    if body.expires_in_seconds.is_some() && body.expires_at_ms.is_some() {
        return Err(HttpError::from_field("expires_at_ms")(
            "it excludes expires_in_seconds",
        ));
    }
    if body.recover && body.new_sale {
        return Err(HttpError::from_field("new_sale")("it excludes recover"));
    }
    let terms = RequestTerms {
        id: service.parse_idempotency_key(&headers).await?,
        kind: select_request_kind(body.standing),
        amount: body.amount,
        memo: parse_memo(body.memo, "memo")?,
        lifetime: select_lifetime(body.expires_in_seconds, body.expires_at_ms),
    };
    let _permit = service.acquire_sync_permit()?;
    Ok(Json(json!(if body.recover {
        service.wallet.recover_request(terms).await?
    } else if body.new_sale {
        service.wallet.create_new_sale(terms).await?
    } else {
        service.wallet.create_request(terms).await?
    })))
}

async fn get_request(
    State(service): State<Service>,
    id: Result<Path<String>, PathRejection>,
) -> Reply {
    let id: PaymentId = id?.parse().map_err(HttpError::from_field("id"))?;
    Ok(Json(json!(
        match service.wallet.get_request(id.clone()).await {
            Ok(entry) if service.wallet.reads_by_tags() => entry,
            _ => {
                let _permit = service.acquire_sync_permit()?;
                service.wallet.get_request_while_polling(id).await?
            }
        }
    )))
}

/// Reads the store as the client consumes events, so a slow client loses none and buffers a page.
async fn stream_incoming(
    State(service): State<Service>,
    headers: HeaderMap,
    query: Result<Query<CursorQuery>, QueryRejection>,
) -> Result<Response, HttpError> {
    const NAME: &str = "Last-Event-ID";
    let cursor = match headers.get(NAME) {
        Some(value) => (String::from_utf8_lossy(value.as_bytes()).parse())
            .map_err(HttpError::from_field(NAME))?,
        None => query?.after,
    };
    let permit = acquire_permit(&service.stream_permits)?;
    // The first page is read before the response starts, so that a wrong cursor gets its status.
    let page = service.feed.read_page(cursor, true).await?;
    let pages = stream::try_unfold(
        (service, cursor, page, permit),
        |(mut service, cursor, mut page, permit)| async move {
            while page.is_empty() {
                page = service.feed.read_page(cursor, true).await?;
                if page.is_empty() && service.poll_receiver.changed().await.is_err() {
                    return Ok(None);
                }
            }
            let state = (service, page[page.len() - 1].0, Vec::new(), permit);
            let events = page.into_iter().map(|(cursor, entry)| {
                let event = Event::default().event("payment").id(cursor.to_string());
                Ok::<_, WalletError>(event.data(json!(entry).to_string()))
            });
            Ok::<_, WalletError>(Some((stream::iter(events), state)))
        },
    );
    let events = Sse::new(pages.try_flatten()).keep_alive(KeepAlive::default());
    // Without this header, nginx holds the events until its buffer is full.
    Ok(([("X-Accel-Buffering", "no")], events).into_response())
}
