//! `/v1/webhooks`.

use axum::extract::State;
use utoipa_axum::routes;

use crate::wallet::serve::{
    extract::{Json, Path, Reply},
    router::Api,
    service::Service,
    tokens::Scope,
    webhooks::{self, CreatedWebhook, NewWebhook, WebhookEntry, WebhookList},
};

pub(super) fn add_routes(api: &mut Api) {
    api.add_route(&[Scope::Admin], routes!(create_webhook, list_webhooks));
    api.add_route(&[Scope::Admin], routes!(delete_webhook));
    api.add_route(&[Scope::Admin], routes!(retry_webhook));
}

/// Adds a receiver of later events
///
/// Messages follow the Standard Webhooks specification, and have `type`, `timestamp` and `data`.
/// The data is a Request for `invoice.paid`, a HistoryEntry for `payment.received`, and an Approval
/// for `approval.requested`. Repeating the request returns the same secret. In a wallet that is restored
/// from a backup, the name of an earlier webhook continues where that was.
#[utoipa::path(post, path = "/v1/webhooks", responses((status = 200, body = CreatedWebhook)))]
async fn create_webhook(
    State(service): State<Service>,
    Json(body): Json<NewWebhook>,
) -> Reply<CreatedWebhook> {
    let webhook = webhooks::create_webhook(&service.wallet, &service.feed, &service.database, body);
    webhook.await.map(Json)
}

/// Returns the webhooks without their secrets
#[utoipa::path(get, path = "/v1/webhooks", responses((status = 200, body = WebhookList)))]
async fn list_webhooks(State(service): State<Service>) -> Reply<WebhookList> {
    let webhooks =
        (service.database).run_transaction(|transaction| webhooks::list_webhooks(transaction));
    webhooks.await.map(Json)
}

/// Deletes a webhook and its undelivered messages
#[utoipa::path(delete, path = "/v1/webhooks/{name}", responses((status = 200, body = WebhookEntry)))]
async fn delete_webhook(
    State(service): State<Service>,
    Path(name): Path<String>,
) -> Reply<WebhookEntry> {
    let entry = webhooks::delete_webhook(&service.wallet, &service.database, name);
    entry.await.map(Json)
}

/// Enables a webhook, and sends its undelivered messages now
#[utoipa::path(post, path = "/v1/webhooks/{name}/retry", responses((status = 200, body = WebhookEntry)))]
async fn retry_webhook(
    State(service): State<Service>,
    Path(name): Path<String>,
) -> Reply<WebhookEntry> {
    let entry = (service.database)
        .run_transaction(move |transaction| webhooks::retry_webhook(transaction, &name));
    entry.await.map(Json)
}
