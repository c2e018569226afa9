//! The node's listener for gateways and operators: the gRPC service, metrics and probes.

use crate::{NodeHandle, PeerId, mempool::RefusalReporter};
use axum::{
    Router,
    extract::State,
    http::{StatusCode, header},
    response::IntoResponse,
    routing::get,
};
use shardnote_api::{
    ServerId,
    server::{OperatorAuthenticator, ServerOptions},
};
use shardnote_protocol::network::Network;
use std::{convert::Infallible, sync::Arc};
use tokio::net::TcpListener;

/// For the connections to peers and the files of the store.
const RESERVED_DESCRIPTOR_COUNT: u64 = 512;
const OPEN_METRICS_CONTENT_TYPE: &str =
    "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves the node service, `/health`, `/ready` and `/metrics` until the future is dropped.
pub(crate) async fn serve_api(
    listener: TcpListener,
    network: &Network,
    local_peer: PeerId,
    handle: Arc<NodeHandle>,
) -> Infallible {
    let routes = Router::new()
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(get_readiness))
        .route("/metrics", get(get_metrics))
        .with_state(handle.clone());
    let (network_id, operators) = (*network.genesis.id(), &network.operators);
    let server = ServerId::Node {
        chain: local_peer.chain,
        signer_index: local_peer.index,
    };
    let authenticator = OperatorAuthenticator::new(network_id, server, operators);
    let options = ServerOptions {
        authenticator: Some(Arc::new(authenticator)),
        reserved_descriptor_count: RESERVED_DESCRIPTOR_COUNT,
        counters: handle.server_counters.clone(),
        ..ServerOptions::default()
    };
    if let Some(mempool) = &handle.mempool {
        mempool.report_refusals(RefusalReporter {
            counters: options.counters.clone(),
            operator_names: operators.iter().map(|entry| entry.name.clone()).collect(),
        });
    }
    shardnote_api::serve_node(listener, handle.committees.clone(), handle, routes, options).await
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
