//! Invoices and standing requests.

use axum::extract::State;
use serde::Deserialize;
use shardnote_protocol::amount::Amount;
use shardnote_wallet::{RequestEntry, RequestTerms};
use utoipa::ToSchema;
use utoipa_axum::routes;

use crate::wallet::{
    requests::{select_lifetime, select_request_kind},
    serve::{
        error::HttpError,
        extract::{IdempotencyKey, Json, Path, Reply, parse_id, parse_memo},
        router::Api,
        service::Service,
        tokens::Scope,
    },
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewRequest {
    amount: Option<Amount>,
    /// At most 64 bytes of UTF-8.
    memo: Option<String>,
    #[serde(default)]
    standing: bool,
    /// The key names an order that another copy of the wallet may have issued, so its payments count.
    #[serde(default)]
    recover: bool,
    /// No copy of the wallet has used the key, so the wallet need not rule out an earlier payment
    /// to it. It excludes `recover`.
    #[serde(default)]
    new_sale: bool,
    /// In a till, 120 by default and at most 7 days.
    expires_in_seconds: Option<u64>,
    /// Since the Unix epoch. It excludes `expires_in_seconds`.
    expires_at_ms: Option<u64>,
}

pub(super) fn add_routes(api: &mut Api) {
    api.add_route(&[Scope::Invoice], routes!(create_request));
    api.add_route(&[Scope::Invoice, Scope::Read], routes!(get_request));
}

/// Makes an invoice or a standing request
///
/// The address derives from the key and the terms. 409 request_id_paid: this copy lacks the
/// invoice, and its key has been paid. Use a new key for a new sale, or `recover` for the same order.
#[utoipa::path(post, path = "/v1/requests", params(IdempotencyKey), responses((status = 200, body = RequestEntry)))]
async fn create_request(
    State(service): State<Service>,
    IdempotencyKey(id): IdempotencyKey,
    Json(body): Json<NewRequest>,
) -> Reply<RequestEntry> {
    if body.expires_in_seconds.is_some() && body.expires_at_ms.is_some() {
        return Err(HttpError::from_field("expires_at_ms")(
            "it excludes expires_in_seconds",
        ));
    }
    if body.recover && body.new_sale {
        return Err(HttpError::from_field("new_sale")("it excludes recover"));
    }
    let terms = RequestTerms {
        id,
        kind: select_request_kind(body.standing),
        amount: body.amount,
        memo: parse_memo(body.memo, "memo")?,
        lifetime: select_lifetime(body.expires_in_seconds, body.expires_at_ms),
    };
    let _permit = service.acquire_sync_permit()?;
    Ok(Json(if body.recover {
        service.wallet.recover_request(terms).await?
    } else if body.new_sale {
        service.wallet.create_probed_sale(terms).await?
    } else {
        service.wallet.create_request(terms).await?
    }))
}

/// Returns what a request has received
///
/// 409 request_terms_missing: this restored copy lacks the request, but has a payment for it.
/// Repeat createRequest with `recover`.
#[utoipa::path(get, path = "/v1/requests/{id}", responses((status = 200, body = RequestEntry)))]
async fn get_request(
    State(service): State<Service>,
    Path(id): Path<String>,
) -> Reply<RequestEntry> {
    let id = parse_id(&id)?;
    Ok(Json(match service.wallet.get_request(id.clone()).await {
        Ok(entry) if service.wallet.reads_by_tags() => entry,
        _ => {
            let _permit = service.acquire_sync_permit()?;
            service.wallet.get_request_while_polling(id).await?
        }
    }))
}
