//! Serves key changes, and fetches those that the certificates of a response need.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use prost::Message;
use shardnote_pir::RecordReply;
use shardnote_protocol::certificate::{Certificate, HeaderProof, Linked, Segment};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::compact::{ChainHead, Checkpoint, NetworkStatus};
use shardnote_protocol::fence::Fence;
use shardnote_protocol::header::Header;
use shardnote_protocol::key_change::{ChangeId, KeyChange, count_changes};
use shardnote_protocol::spend_context::SpendContext;
use shardnote_protocol::tail::CertifiedBatch;

use crate::portable::MaybeSend;
use crate::proto::KeyChangesRequest;
use crate::transport::{decode_message, decode_response};
use crate::{ApiError, FollowEvent, ResponseStream, Transport};

/// A response that its receiver verifies against certificates.
pub trait CertifiedResponse: MaybeSend + 'static {
    /// Returns each certificate with a header of the chain that it claims. Those inside block bodies do
    /// not count.
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)>;
}

/// How a server shows the root's newest block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TipSource {
    Gateway,
    /// Only a node of the root has one.
    #[cfg_attr(not(feature = "grpc"), expect(dead_code))]
    Node,
}

/// Adds the key changes and configurations that responses need to a tracker, from the server that sent
/// the responses.
#[derive(Clone)]
pub(crate) struct KeyChangeFetcher {
    pub transport: Arc<dyn Transport>,
    pub tip_source: TipSource,
    /// With `None`, nothing is fetched.
    pub committees: Option<CommitteeTracker>,
}

impl KeyChangeFetcher {
    pub fn new(transport: Arc<dyn Transport>, tip_source: TipSource) -> Self {
        Self {
            transport,
            tip_source,
            committees: None,
        }
    }

    /// Returns `response` once the tracker has its key changes and configurations, as far as the server supplies them.
    pub async fn complete_response<T: CertifiedResponse>(
        &self,
        response: T,
    ) -> Result<T, ApiError> {
        let Some(committees) = &self.committees else {
            return Ok(response);
        };
        let (mut needed_changes, mut has_later_stamp) = (Vec::new(), false);
        for (header, certificate) in response.list_certificates() {
            needed_changes.extend(certificate.last_change.map(|id| (header.chain, id)));
            has_later_stamp |= self.has_later_stamp(committees, header);
        }
        if has_later_stamp {
            // Only a chain that a configuration has added needs it, and its verification fails then.
            Box::pin(self.learn_configurations(committees)).await.ok();
        }
        (self.fetch_needed_changes(committees, needed_changes)).await?;
        Ok(response)
    }

    pub async fn fetch_needed_changes(
        &self,
        committees: &CommitteeTracker,
        needed_changes: Vec<(ChainId, ChangeId)>,
    ) -> Result<(), ApiError> {
        for (chain, id) in needed_changes {
            if !committees.has_change(chain, id) {
                self.fetch_changes(committees, chain, id).await?;
            }
        }
        Ok(())
    }

    /// Applies [`Self::complete_response`] to each item.
    pub fn complete_stream<T: CertifiedResponse>(
        &self,
        stream: ResponseStream<T>,
    ) -> ResponseStream<T> {
        let fetcher = self.clone();
        Box::pin(stream.and_then(move |response| {
            let fetcher = fetcher.clone();
            async move { fetcher.complete_response(response).await }
        }))
    }

    /// Returns the unverified changes of `chain` that the server knows, from `first_index`.
    async fn fetch_page(
        &self,
        chain: ChainId,
        first_index: usize,
    ) -> Result<Vec<KeyChange>, ApiError> {
        let request = KeyChangesRequest {
            chain: chain.to_string(),
            first_index: first_index as u32,
        };
        let (method, request) = (
            "/shardnote.v1.Committees/ListKeyChanges",
            request.encode_to_vec(),
        );
        let response = self
            .transport
            .call(method, request.into(), Duration::ZERO)
            .await?;
        decode_response(decode_message(response)?)
    }

    async fn fetch_changes(
        &self,
        committees: &CommitteeTracker,
        chain: ChainId,
        id: ChangeId,
    ) -> Result<(), ApiError> {
        let mut cursor = committees.get_fixed_change(chain);
        while count_changes(cursor) < id.change_count as usize {
            let page = self.fetch_page(chain, count_changes(cursor)).await?;
            if page.is_empty() {
                break;
            }
            cursor = (committees.add_candidates(chain, cursor, &page)).map_err(|error| {
                ApiError::InvalidResponse {
                    detail: error.to_string(),
                }
            })?;
        }
        Ok(())
    }
}

fn list_certificates<'a>(
    proofs: impl IntoIterator<Item = &'a HeaderProof>,
) -> Vec<(&'a Header, &'a Certificate)> {
    (proofs
        .into_iter()
        .map(|proof| (&proof.header, &proof.certificate)))
    .collect()
}

impl<T: Linked + MaybeSend + 'static> CertifiedResponse for Segment<T> {
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)> {
        Vec::from_iter(
            self.blocks
                .last()
                .map(|block| (block.header(), &self.certificate)),
        )
    }
}

impl<T: CertifiedResponse> CertifiedResponse for Option<T> {
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)> {
        self.iter().flat_map(T::list_certificates).collect()
    }
}

impl<T: CertifiedResponse> CertifiedResponse for Vec<T> {
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)> {
        self.iter().flat_map(T::list_certificates).collect()
    }
}

impl CertifiedResponse for CertifiedBatch {
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)> {
        list_certificates([&self.proof])
    }
}

impl CertifiedResponse for ChainHead {
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)> {
        list_certificates([&self.proof])
    }
}

impl CertifiedResponse for Checkpoint {
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)> {
        list_certificates([&self.proof])
    }
}

impl CertifiedResponse for Fence {
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)> {
        list_certificates([&self.block.proof])
    }
}

impl CertifiedResponse for NetworkStatus {
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)> {
        list_certificates([&self.proof])
    }
}

impl CertifiedResponse for SpendContext {
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)> {
        let statuses = self.newest_status.iter().chain(&self.minted_status);
        list_certificates(
            statuses
                .map(|status| &status.proof)
                .chain([&self.update.checkpoint.proof]),
        )
    }
}

impl CertifiedResponse for RecordReply {
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)> {
        match self {
            Self::Update(update) => list_certificates([&update.proof]),
            _ => Vec::new(),
        }
    }
}

impl CertifiedResponse for FollowEvent {
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)> {
        match self {
            Self::Submitted(_) => Vec::new(),
            Self::Saved(saved) => list_certificates([&saved.proof, &saved.update.checkpoint.proof]),
            Self::Decided(batch) => {
                list_certificates([&batch.seal, &batch.update.checkpoint.proof])
            }
            Self::Minted(status) => status.list_certificates(),
        }
    }
}

#[cfg(feature = "grpc")]
pub(crate) mod server {
    use tonic::service::Routes;
    use tonic::{Request, Response, Status};

    use super::*;
    use crate::proto::committees_server::{Committees, CommitteesServer};
    use crate::proto::{ConfigurationRequest, Payload};
    use crate::service::require_network_id;

    /// Adds the service that lists the known changes of `committees`.
    pub fn add_key_change_service(routes: Routes, committees: &CommitteeTracker) -> Routes {
        let interceptor = require_network_id(committees.genesis().id());
        routes.add_service(CommitteesServer::with_interceptor(
            committees.clone(),
            interceptor,
        ))
    }

    #[tonic::async_trait]
    impl Committees for CommitteeTracker {
        async fn get_configuration(
            &self,
            request: Request<ConfigurationRequest>,
        ) -> Result<Response<Payload>, Status> {
            crate::serve_configuration(self.genesis(), request)
        }

        async fn list_key_changes(
            &self,
            request: Request<KeyChangesRequest>,
        ) -> Result<Response<Payload>, Status> {
            let KeyChangesRequest { chain, first_index } = request.into_inner();
            let chain = chain
                .parse::<ChainId>()
                .map_err(|error| Status::invalid_argument(error.to_string()))?;
            Ok(Response::new(Payload::from_value(
                &self.read_page(chain, first_index as usize),
            )))
        }
    }
}
