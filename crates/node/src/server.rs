//! The node's listener for gateways and operators: the gRPC service, metrics and probes.

use crate::{NodeHandle, PeerId, RecordRequests, mempool::RefusalReporter};
use axum::{Router, extract::State, http::header, response::IntoResponse, routing::get};
use shardnote_api::{
    ServerId,
    health::{
        HealthSource, METRICS_CONTENT_TYPE, ServerRole, add_health_routes, encode_health_metrics,
        log_health_changes,
    },
    recovery::{MAX_RECOVERY_REQUEST_BYTES, add_recovery_service},
    server::{OperatorAuthenticator, ServerOptions},
};
use shardnote_protocol::network::Network;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::net::TcpListener;

/// For the connections to peers and the files of the store.
const RESERVED_DESCRIPTOR_COUNT: u64 = 512;

/// Serves the node service, the probes and `/metrics` until the future is dropped.
pub(crate) async fn serve_api(
    listener: TcpListener,
    network: &Network,
    local_peer: PeerId,
    handle: Arc<NodeHandle>,
    record_requests: RecordRequests,
) -> Infallible {
    let routes = Router::new()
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
        max_request_bytes: Some(MAX_RECOVERY_REQUEST_BYTES),
        ..ServerOptions::default()
    };
    if let Some(mempool) = &handle.mempool {
        mempool.report_refusals(RefusalReporter {
            counters: options.counters.clone(),
            operator_names: operators.iter().map(|entry| entry.name.clone()).collect(),
        });
    }
    let routes = add_health_routes(routes, &network_id, handle.clone());
    let routes = add_recovery_service(routes, &network_id, Arc::new(record_requests));
    let epoch = Duration::from_millis(network.genesis.timing.epoch_ms);
    tokio::select! {
        never = log_health_changes(handle.clone(), epoch) => never,
        never = shardnote_api::serve_node(listener, handle.committees.clone(), handle, routes, options) => never,
    }
}

async fn get_metrics(State(handle): State<Arc<NodeHandle>>) -> impl IntoResponse {
    let (health, refusals) = (
        handle.assess_health().health,
        &handle.server_counters.refusals,
    );
    let text = encode_health_metrics(ServerRole::Node.get_metrics_prefix(), &health, refusals)
        + &handle.encode_metrics();
    ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text)
}
