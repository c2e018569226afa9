//! The services that a serving process passes to the ingest and sync processes of its operator.

use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use shardnote_api::ApiError;
use shardnote_api::proto::committees_server::Committees;
use shardnote_api::proto::tables_server::Tables;
use shardnote_api::proto::{ConfigurationRequest, KeyChangesRequest, Payload};
use shardnote_api::server::ConnectionQuota;
use shardnote_api::service::get_client_quota;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::genesis::Genesis;
use tonic::{Request, Response, Status};

use crate::channel::CallClass;
use crate::upstream::{Upstream, UpstreamPool, call_in_turn};

const ANSWER_PEER_METHOD: &str = "/shardnote.v1.Tables/AnswerPeer";

/// Makes a unary call to `upstream`, which counts it against the client of `quota`.
async fn relay_message(
    upstream: &Upstream,
    class: CallClass,
    method: &'static str,
    request: &impl Message,
    quota: &ConnectionQuota,
) -> Result<Payload, ApiError> {
    let call = upstream.run_call(class, quota.id(), |connection| {
        (connection.transport).relay_call(method, request.encode_to_vec().into(), quota)
    });
    Payload::decode(upstream.await_while_healthy(call).await?).map_err(|error| {
        ApiError::InvalidResponse {
            detail: error.to_string(),
        }
    })
}

/// Lists the key changes that the ingest processes have learned, and serves the own configurations.
pub struct KeyChangeRelay(pub Arc<UpstreamPool>, pub Arc<Genesis>);

#[tonic::async_trait]
impl Committees for KeyChangeRelay {
    async fn get_configuration(
        &self,
        request: Request<ConfigurationRequest>,
    ) -> Result<Response<Payload>, Status> {
        shardnote_api::serve_configuration(&self.1, request)
    }

    async fn list_key_changes(
        &self,
        request: Request<KeyChangesRequest>,
    ) -> Result<Response<Payload>, Status> {
        const METHOD: &str = "/shardnote.v1.Committees/ListKeyChanges";
        let (quota, request) = (get_client_quota(&request)?, request.into_inner());
        let chain = (request.chain.parse::<ChainId>())
            .map_err(|error| Status::invalid_argument(error.to_string()))?;
        let call = (self.0).call_copies(chain, self.0.epoch, |copy| {
            relay_message(copy, CallClass::Metadata, METHOD, &request, &quota)
        });
        Ok(Response::new(call.await?))
    }
}

/// Passes the requests of light wallets and of their entry gateways to the sync processes.
pub struct TableRelay(pub Arc<UpstreamPool>);

impl TableRelay {
    async fn relay_request(
        &self,
        method: &'static str,
        request: Request<Payload>,
    ) -> Result<Response<Payload>, Status> {
        let quota = get_client_quota(&request)?;
        // It waits until the client has received its earlier responses.
        let _turn = quota.reserve_response(0).await?;
        // An operator carries many wallets. An idle one serves each wallet from one process.
        let rotation = quota.operator().map_or(quota.id(), |_| rand::random());
        let class = match quota.operator().is_some() && method == ANSWER_PEER_METHOD {
            true => CallClass::Peer,
            false => CallClass::Entry,
        };
        let call = |replica| relay_message(replica, class, method, request.get_ref(), &quota);
        // A second pass over the tables would only deepen an overload.
        let payload = call_in_turn(self.0.list_replicas(rotation), Duration::MAX, call).await?;
        let reservation = quota.count_pending_response(payload.data.len())?;
        let mut response = Response::new(payload);
        response.extensions_mut().insert(reservation);
        Ok(response)
    }
}

#[tonic::async_trait]
impl Tables for TableRelay {
    async fn get_manifest(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        (self.relay_request("/shardnote.v1.Tables/GetManifest", request)).await
    }

    async fn query(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        (self.relay_request("/shardnote.v1.Tables/Query", request)).await
    }

    async fn answer_peer(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        (self.relay_request(ANSWER_PEER_METHOD, request)).await
    }
}
