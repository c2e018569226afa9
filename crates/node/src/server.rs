//! The node's listener for gateways and operators: the gRPC service, metrics and probes.

use crate::NodeHandle;
use axum::{
    Router,
    extract::State,
    http::{StatusCode, header},
    response::IntoResponse,
    routing::get,
};
use shardnote_protocol::chain::NetworkId;
use std::{convert::Infallible, sync::Arc};
use tokio::net::TcpListener;

const OPEN_METRICS_CONTENT_TYPE: &str =
    "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves the node service, `/health`, `/ready` and `/metrics` until the future is dropped.
pub(crate) async fn serve_api(
    listener: TcpListener,
    network_id: NetworkId,
    handle: Arc<NodeHandle>,
) -> Infallible {
    let routes = Router::new()
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(get_readiness))
        .route("/metrics", get(get_metrics))
        .with_state(handle.clone());
    shardnote_api::serve_node(listener, network_id, handle, routes).await
}

async fn get_readiness(State(handle): State<Arc<NodeHandle>>) -> impl IntoResponse {
    match handle.check_readiness() {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}

async fn get_metrics(State(handle): State<Arc<NodeHandle>>) -> impl IntoResponse {
    let headers = [(header::CONTENT_TYPE, OPEN_METRICS_CONTENT_TYPE)];
    (headers, handle.encode_metrics())
}
