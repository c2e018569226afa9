//! The requests with which operators take a stopped chain through rule RESTART-1, and submit a
//! configuration.
//!
//! Anyone may send them. Each one either changes nothing, or carries the signatures that justify it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::{Certificate, HeaderProof, Segment};
use shardnote_protocol::chain::NetworkId;
use shardnote_protocol::configuration::ApprovedConfiguration;
use shardnote_protocol::digest::Digest;
use shardnote_protocol::encoding::encode;
use shardnote_protocol::header::Header;
use shardnote_protocol::recovery::{Acceptance, RecoveryRecord, SignedRecord};
use shardnote_protocol::signature::Signature;
use tonic::service::Routes;
use tonic::service::interceptor::InterceptedService;
use tonic::{Request, Response, Status};

use crate::proto::Payload;
use crate::proto::recovery_server::{Recovery, RecoveryServer};
use crate::service::{decode_request, get_client_quota, require_network_id};
use crate::{ApiError, CertifiedResponse};

/// The largest request. It holds all blocks that a committee can notarize without finalizing one.
pub const MAX_RECOVERY_REQUEST_BYTES: usize = 48 << 20;

/// The notarized blocks above the highest certified one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NotarizedBranch {
    /// Oldest first.
    pub blocks: Vec<Block>,
    /// That of the last block, in the encoding of simplex.
    pub notarization: Vec<u8>,
}

/// A record with what its signers need to check it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub record: RecoveryRecord,
    /// It ends with the base, and is empty if that is certified.
    pub branch: NotarizedBranch,
    /// The record of a stopped root, which `record` inherits.
    pub root_record: Option<SignedRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecoveryRequest {
    /// Answered by [`RecoveryResponse::Status`].
    GetStatus,
    /// Answered by [`RecoveryResponse::LoggedBlocks`].
    ListLoggedBlocks,
    /// Gives a node that does not vote the certified blocks after its head.
    ImportBlocks(Vec<Segment<Block>>),
    /// Verifies the notarization and executes the blocks, without storing them.
    CheckBranch(NotarizedBranch),
    /// Stops the node's votes durably, and signs the record. The signature of the node's own key over
    /// [`encode_authorization`] shows that its operator asks for that.
    SignRecord(Box<Proposal>, Signature),
    /// Asks a node of a citing chain to put the record in the next block that it proposes.
    AcceptRecord(Box<SignedRecord>),
    /// Asks a signer for its finalize vote for the record's block. Answered by [`RecoveryResponse::Vote`].
    VoteForRecord(Box<Proposal>, Acceptance),
    /// Rule CONFIG-1: asks a node of the root to record a configuration in the next block that it proposes.
    RecordConfiguration(Box<ApprovedConfiguration>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecoveryResponse {
    Done,
    Refused(String),
    Status(Box<SeatStatus>),
    /// The blocks above the head, and the notarizations by block digest.
    LoggedBlocks(Vec<Block>, Vec<(Digest, Vec<u8>)>),
    /// The record's block, and a certificate with the node's signature alone.
    Vote(Box<Block>, Certificate),
}

/// What a node claims. Only `head` can be verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeatStatus {
    /// `None` at height 0.
    pub head: Option<HeaderProof>,
    /// Whether the node's state is verified, so that it can execute a child of the head.
    pub has_state: bool,
    /// Rule HISTORY-1. `None` if it is unknown.
    pub claimed_height: Option<u64>,
    /// The node knows that a block of this view is or may be final.
    pub min_base_view: u64,
    pub is_voting: bool,
    pub has_lost_votes: bool,
    pub nonce: u64,
    /// The record for which the node has stopped voting.
    pub signed_record: Option<SeatApproval>,
}

/// One seat's signature of a record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeatApproval {
    pub record_digest: Digest,
    pub first_view: u64,
    /// It has one signature.
    pub approval: Certificate,
}

/// Returns the namespace and the message of an operator's request to sign a record. With the node's
/// `nonce`, a recorded request is useless after a restart, and so after any loss of the log.
pub fn encode_authorization(
    network_id: &NetworkId,
    record: &RecoveryRecord,
    nonce: u64,
) -> (Vec<u8>, Vec<u8>) {
    let namespace = encode(&("shardnote recovery authorization", network_id));
    (namespace, encode(&(record.compute_digest(), nonce)))
}

impl CertifiedResponse for RecoveryResponse {
    fn list_certificates(&self) -> Vec<(&Header, &Certificate)> {
        let Self::Status(status) = self else {
            return Vec::new();
        };
        let approval = status.signed_record.iter().map(|signed| &signed.approval);
        let certificates = (status.head.iter().map(|head| &head.certificate)).chain(approval);
        let header = status.head.as_ref().map(|head| &head.header);
        (certificates.filter_map(|certificate| Some((header?, certificate)))).collect()
    }
}

/// What a node provides to the recovery service.
pub trait RecoveryHandler: Send + Sync + 'static {
    /// `client_id` is the same for all requests of one client address.
    fn handle_recovery(
        &self,
        client_id: u64,
        request: RecoveryRequest,
    ) -> impl Future<Output = Result<RecoveryResponse, ApiError>> + Send;
}

/// Adds the recovery service of a node to `routes`.
pub fn add_recovery_service(
    routes: axum::Router,
    network_id: &NetworkId,
    handler: Arc<impl RecoveryHandler>,
) -> axum::Router {
    let server = RecoveryServer::new(RecoveryService(handler))
        .max_decoding_message_size(MAX_RECOVERY_REQUEST_BYTES);
    let service = InterceptedService::new(server, require_network_id(network_id));
    Routes::from(routes).add_service(service).into_axum_router()
}

struct RecoveryService<H>(Arc<H>);

#[tonic::async_trait]
impl<H: RecoveryHandler> Recovery for RecoveryService<H> {
    async fn recover(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        let client_id = get_client_quota(&request)?.id();
        let response = self
            .0
            .handle_recovery(client_id, decode_request(request.get_ref())?);
        Ok(Response::new(Payload::from_value(&response.await?)))
    }
}
