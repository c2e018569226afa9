//! `/v1/balance`.

use axum::extract::State;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::routes;

use crate::wallet::{
    results::{BalanceResult, SyncResult},
    serve::{
        extract::{Json, Reply},
        router::Api,
        service::Service,
        tokens::Scope,
    },
};

#[derive(Serialize, ToSchema)]
struct Balance {
    #[serde(flatten)]
    result: BalanceResult,
    /// What a payer needs to pay this wallet. Null once the wallet has moved.
    address: Option<String>,
    note_count: usize,
}

pub(super) fn add_routes(api: &mut Api) {
    api.add_route(&[Scope::Read], routes!(get_balance));
}

/// Returns the balances at the newest scanned block
#[utoipa::path(get, path = "/v1/balance", responses((status = 200, body = Balance)))]
async fn get_balance(State(service): State<Service>) -> Reply<Balance> {
    let wallet = &service.wallet;
    let state = match wallet.is_light() {
        true => wallet.read_sync_state().await?,
        false => wallet.sync().await?,
    };
    let sync = SyncResult::read(wallet, state).await?;
    let request = match sync.has_moved {
        true => None,
        false => Some(wallet.read_default_request().await?),
    };
    Ok(Json(Balance {
        result: BalanceResult::read(wallet, sync).await?,
        address: request.map(|request| request.to_payee_text(wallet.genesis().id())),
        note_count: wallet.sweeper().count_notes().await?,
    }))
}
