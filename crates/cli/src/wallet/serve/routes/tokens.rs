//! `/v1/tokens`.

use std::collections::BTreeSet;

use axum::extract::State;
use serde::Deserialize;
use utoipa::ToSchema;
use utoipa_axum::routes;

use crate::wallet::serve::{
    database::get_time_ms,
    error::HttpError,
    extract::{Json, Path, Reply},
    router::Api,
    service::Service,
    tokens::{self, CreatedToken, Scope, TokenEntry, TokenList},
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewToken {
    name: String,
    scopes: BTreeSet<Scope>,
}

pub(super) fn add_routes(api: &mut Api) {
    api.add_route(&[Scope::Admin], routes!(create_token, list_tokens));
    api.add_route(&[Scope::Admin], routes!(revoke_token));
}

/// Makes a token with the scopes `invoice` and `read`, or one of them
///
/// Only the command line grants the other scopes, so that no token can make its own approver.
#[utoipa::path(post, path = "/v1/tokens", responses((status = 200, body = CreatedToken)))]
async fn create_token(
    State(service): State<Service>,
    Json(body): Json<NewToken>,
) -> Reply<CreatedToken> {
    if let Some(scope) =
        (body.scopes.iter()).find(|scope| !matches!(scope, Scope::Invoice | Scope::Read))
    {
        return Err(HttpError::forbidden(format!(
            "only `shardnote wallet token create` grants scope={scope}"
        )));
    }
    let token = (service.database).run_transaction(move |transaction| {
        tokens::create_token(transaction, &body.name, &body.scopes, get_time_ms())
    });
    token.await.map(Json)
}

/// Returns the tokens without their secrets, oldest first
#[utoipa::path(get, path = "/v1/tokens", responses((status = 200, body = TokenList)))]
async fn list_tokens(State(service): State<Service>) -> Reply<TokenList> {
    let tokens = (service.database).run_transaction(|transaction| tokens::list_tokens(transaction));
    tokens.await.map(Json)
}

/// Revokes a token, and ends the approvals that it has requested or given
#[utoipa::path(post, path = "/v1/tokens/{name}/revoke", responses((status = 200, body = TokenEntry)))]
async fn revoke_token(
    State(service): State<Service>,
    Path(name): Path<String>,
) -> Reply<TokenEntry> {
    let entry = (service.database).run_transaction(move |transaction| {
        tokens::revoke_token(transaction, &name, get_time_ms())
    });
    entry.await.map(Json)
}
