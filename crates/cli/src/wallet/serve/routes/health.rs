//! `/health`.

use axum::{extract::State, http::StatusCode};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::routes;

use crate::wallet::{
    poller::Condition,
    serve::{extract::Json, router::Api, service::Service},
};

#[derive(Serialize, ToSchema)]
struct Health {
    status: Condition,
}

pub(super) fn add_routes(api: &mut Api) {
    api.add_public_route(routes!(get_health));
}

/// Tells whether the wallet follows the ledger
#[utoipa::path(get, path = "/health", responses(
    (status = 200, body = Health, description = "The status is `ok`"),
    (status = 503, body = Health, description = "Any other status"),
))]
async fn get_health(State(service): State<Service>) -> (StatusCode, Json<Health>) {
    // A poll of silent gateways ends long after the wallet has become stale.
    let status = match service.poll_receiver.borrow().condition {
        Condition::Current if !service.wallet.has_recent_fence() => Condition::Stale,
        condition => condition,
    };
    let status_code = match status {
        Condition::Current => StatusCode::OK,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status_code, Json(Health { status }))
}
