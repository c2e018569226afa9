//! The client of a gateway.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use prost::Message;
use shardnote_pir::{Call, RecordReply, RecordRequest};
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::{Linked, Segment};
use shardnote_protocol::chain::{ChainId, NetworkId, ShardId};
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::compact::{Checkpoint, CompactBlock, CompactEpoch, NetworkStatus};
use shardnote_protocol::fence::{Fence, FenceRequest};
use shardnote_protocol::header::Header;
use shardnote_protocol::network::Network;
use shardnote_protocol::spend_context::{FollowRequest, SpendContext, SpendContextRequest};
use shardnote_protocol::tail::{CertifiedBatch, LocalBatchesRequest};
use shardnote_protocol::transaction::{Shape, Transaction};

use crate::error::sanitize_detail;
use crate::key_changes::{CertifiedResponse, KeyChangeFetcher, TipSource};
use crate::proto::{
    CheckpointRequest, Empty, FileChunk, Payload, ProvingKeyRequest, SegmentKind, SegmentRequest,
};
use crate::transport::{decode_message, decode_response, decode_segments, submit_in_chunks};
use crate::{
    ApiError, ChainTip, FollowEvent, MAX_WAIT, ResponseStream, SegmentStream, SpendPrefix,
    SpendPrefixesRequest, SubmitResult, Transport,
};

/// The largest proving key that a client downloads.
const MAX_PROVING_KEY_BYTES: u64 = 512 << 20;

/// A client of one gateway. Clones share a connection. No method retries.
///
/// The gateway is untrusted: call `verify` on segments, checkpoints and network statuses.
/// The `get_*` methods for segments return the blocks from `start_height`, which is at least 1,
/// as soon as there is one, and `None` if there is none after `wait` (at most [`MAX_WAIT`]).
#[derive(Clone)]
pub struct GatewayClient {
    transport: Arc<dyn Transport>,
    key_changes: KeyChangeFetcher,
    network_id: NetworkId,
}

impl GatewayClient {
    /// Creates a client that connects on first use. It must be called inside a Tokio runtime.
    #[cfg(feature = "grpc")]
    pub fn new(
        url: &str,
        network_id: &NetworkId,
        options: &crate::ClientOptions,
    ) -> Result<Self, ApiError> {
        let transport = crate::GrpcTransport::new(url, network_id, options)?;
        Ok(Self::from_transport(Arc::new(transport), network_id))
    }

    /// Creates a server's clients of the gateways at `urls`, which log why a gateway is unreachable.
    /// An unusable URL is logged and skipped.
    #[cfg(feature = "grpc")]
    pub fn list_for_urls(
        urls: &[String],
        network_id: &NetworkId,
        options: &crate::ClientOptions,
    ) -> Vec<Self> {
        let create_client = |url: &String| {
            let transport = crate::GrpcTransport::new(url, network_id, options)
                .inspect_err(
                    |error| tracing::warn!(%error, "skipping a gateway of the network file"),
                )
                .ok()?;
            let transport = crate::logging_transport::LoggingTransport::new(transport, url);
            Some(Self::from_transport(Arc::new(transport), network_id))
        };
        urls.iter().filter_map(create_client).collect()
    }

    /// Creates a client that makes its calls through `transport`.
    pub fn from_transport(transport: Arc<dyn Transport>, network_id: &NetworkId) -> Self {
        Self {
            key_changes: KeyChangeFetcher::new(transport.clone(), TipSource::Gateway),
            transport,
            network_id: *network_id,
        }
    }

    pub fn transport(&self) -> &dyn Transport {
        &*self.transport
    }

    /// Makes the client add to `committees` the key changes that the certificates of its responses need.
    /// Without this, a response verifies only if the caller already has them.
    pub fn with_committees(mut self, committees: &CommitteeTracker) -> Self {
        self.key_changes.committees = Some(committees.clone());
        self
    }

    /// Fetches the key changes that `response` needs; see [`Self::with_committees`].
    pub async fn complete_response<T: CertifiedResponse>(
        &self,
        response: T,
    ) -> Result<T, ApiError> {
        self.key_changes.complete_response(response).await
    }

    /// Calls a unary `method` that takes and returns a `Payload`. The server may hold it for `wait`.
    pub async fn call_with_payload<T: BorshDeserialize>(
        &self,
        method: &'static str,
        request: &impl BorshSerialize,
        wait: Duration,
    ) -> Result<T, ApiError> {
        decode_response(
            self.call(method, Payload::from_value(request), wait)
                .await?,
        )
    }

    /// Calls a `method` that takes a `Payload` and returns a stream of them.
    pub async fn stream_with_payload<T: BorshDeserialize + 'static>(
        &self,
        method: &'static str,
        request: &impl BorshSerialize,
    ) -> Result<ResponseStream<T>, ApiError> {
        let payloads = self
            .open_stream(method, Payload::from_value(request))
            .await?;
        Ok(Box::pin(payloads.map(|payload| decode_response(payload?))))
    }

    pub(crate) async fn call<T: Message + Default>(
        &self,
        method: &'static str,
        request: impl Message,
        wait: Duration,
    ) -> Result<T, ApiError> {
        let request = request.encode_to_vec().into();
        decode_message(self.transport.call(method, request, wait).await?)
    }

    pub(crate) async fn open_stream(
        &self,
        method: &'static str,
        request: impl Message,
    ) -> Result<ResponseStream<Payload>, ApiError> {
        let request = request.encode_to_vec().into();
        let messages = self.transport.open_stream(method, request).await?;
        Ok(Box::pin(messages.map(|message| decode_message(message?))))
    }

    async fn get_value<T: BorshDeserialize>(
        &self,
        method: &'static str,
        request: impl Message,
    ) -> Result<T, ApiError> {
        decode_response(self.call(method, request, Duration::ZERO).await?)
    }

    /// Submits `transactions`, which may belong to different shards, and returns a result for each.
    pub async fn submit_transactions(
        &self,
        transactions: &[Transaction],
    ) -> Result<Vec<SubmitResult>, ApiError> {
        submit_in_chunks(transactions, |payload| {
            self.call("/shardnote.v1.Gateway/Submit", payload, Duration::ZERO)
        })
        .await
    }

    /// Returns full blocks of `chain`.
    pub async fn get_blocks(
        &self,
        chain: ChainId,
        start_height: u64,
        wait: Duration,
    ) -> Result<Option<Segment<Block>>, ApiError> {
        self.get_segment(SegmentKind::Blocks, chain, start_height, wait)
            .await
    }

    /// Returns the newest blocks of `heights`, or none if the gateway lacks the last one.
    #[cfg(feature = "grpc")]
    pub async fn get_frame(
        &self,
        chain: ChainId,
        heights: std::ops::Range<u64>,
    ) -> Result<Vec<Segment<Block>>, ApiError> {
        let request = Payload::from_value(&crate::FrameRequest { chain, heights });
        let payload: Payload = self
            .call("/shardnote.v1.Gateway/GetFrame", request, Duration::ZERO)
            .await?;
        self.complete_response(payload.decode_frame()?).await
    }

    /// Returns compact blocks of `shard`.
    pub async fn get_compact_blocks(
        &self,
        shard: ShardId,
        start_height: u64,
        wait: Duration,
    ) -> Result<Option<Segment<CompactBlock>>, ApiError> {
        self.get_segment(
            SegmentKind::CompactBlocks,
            ChainId::Shard(shard),
            start_height,
            wait,
        )
        .await
    }

    /// Returns the headers of `chain` from `start_height`.
    pub async fn get_headers(
        &self,
        chain: ChainId,
        start_height: u64,
        wait: Duration,
    ) -> Result<Option<Segment<Header>>, ApiError> {
        self.get_segment(SegmentKind::Headers, chain, start_height, wait)
            .await
    }

    /// Returns root blocks with the outputs of every batch that they decide.
    pub async fn get_compact_epochs(
        &self,
        start_height: u64,
        wait: Duration,
    ) -> Result<Option<Segment<CompactEpoch>>, ApiError> {
        self.get_segment(
            SegmentKind::CompactEpochs,
            ChainId::Root,
            start_height,
            wait,
        )
        .await
    }

    /// Streams what [`Self::get_blocks`] returns.
    pub async fn stream_blocks(
        &self,
        chain: ChainId,
        start_height: u64,
    ) -> Result<SegmentStream<Block>, ApiError> {
        self.stream_segments(SegmentKind::Blocks, chain, start_height)
            .await
    }

    /// Streams what [`Self::get_compact_blocks`] returns.
    pub async fn stream_compact_blocks(
        &self,
        shard: ShardId,
        start_height: u64,
    ) -> Result<SegmentStream<CompactBlock>, ApiError> {
        self.stream_segments(
            SegmentKind::CompactBlocks,
            ChainId::Shard(shard),
            start_height,
        )
        .await
    }

    /// Streams what [`Self::get_compact_epochs`] returns.
    pub async fn stream_compact_epochs(
        &self,
        start_height: u64,
    ) -> Result<SegmentStream<CompactEpoch>, ApiError> {
        self.stream_segments(SegmentKind::CompactEpochs, ChainId::Root, start_height)
            .await
    }

    /// Streams the headers of `chain`.
    pub async fn stream_headers(
        &self,
        chain: ChainId,
        start_height: u64,
    ) -> Result<SegmentStream<Header>, ApiError> {
        self.stream_segments(SegmentKind::Headers, chain, start_height)
            .await
    }

    /// Returns a checkpoint at a recent block of `shard`.
    pub async fn get_checkpoint(&self, shard: ShardId) -> Result<Checkpoint, ApiError> {
        let request = CheckpointRequest {
            shard: shard.0.into(),
        };
        let response = self
            .get_value("/shardnote.v1.Gateway/GetCheckpoint", request)
            .await?;
        self.complete_response(response).await
    }

    /// Returns a recent checkpoint with the paths that update a wallet's notes to it.
    pub async fn get_spend_context(
        &self,
        request: &SpendContextRequest,
    ) -> Result<SpendContext, ApiError> {
        let response = self
            .call_with_payload(
                "/shardnote.v1.Gateway/GetSpendContext",
                request,
                Duration::ZERO,
            )
            .await?;
        self.complete_response(response).await
    }

    /// Returns the unverified batches of a short tail, or `None` if they exceed the limits of a download.
    pub async fn get_local_batches(
        &self,
        request: &LocalBatchesRequest,
    ) -> Result<Option<Vec<CertifiedBatch>>, ApiError> {
        const METHOD: &str = "/shardnote.v1.Gateway/GetLocalBatches";
        let call = self.call_with_payload(METHOD, request, Duration::ZERO);
        self.complete_response(call.await?).await
    }

    /// Returns the unverified prefixes of recent blocks, or `None` if those are too old or too large.
    pub async fn get_spend_prefixes(
        &self,
        request: &SpendPrefixesRequest,
    ) -> Result<Option<Vec<SpendPrefix>>, ApiError> {
        const METHOD: &str = "/shardnote.v1.Gateway/GetSpendPrefixes";
        (self.call_with_payload(METHOD, request, Duration::ZERO)).await
    }

    /// Returns an unverified read fence. The gateway holds the call while it collects votes.
    pub async fn get_fence(
        &self,
        request: &FenceRequest,
        wait: Duration,
    ) -> Result<Fence, ApiError> {
        let call = self.call_with_payload("/shardnote.v1.Gateway/GetFence", request, wait);
        self.complete_response(call.await?).await
    }

    /// Submits a transaction, also one that is already saved, and streams its progress.
    pub async fn submit_and_follow(
        &self,
        request: &FollowRequest,
    ) -> Result<ResponseStream<FollowEvent>, ApiError> {
        let events = self
            .stream_with_payload("/shardnote.v1.Gateway/SubmitAndFollow", request)
            .await?;
        Ok(self.key_changes.complete_stream(events))
    }

    /// Starts a standing query, whose replies need a `RecordReader`.
    pub async fn follow_records(
        &self,
        request: &RecordRequest,
    ) -> Result<ResponseStream<RecordReply>, ApiError> {
        let replies = self
            .stream_with_payload("/shardnote.v1.Records/StreamRecords", request)
            .await?;
        Ok(self.key_changes.complete_stream(replies))
    }

    /// Returns the newest root block with the status of all shards.
    pub async fn get_network_status(&self) -> Result<NetworkStatus, ApiError> {
        let response = self
            .get_value("/shardnote.v1.Gateway/GetNetworkStatus", Empty {})
            .await?;
        self.complete_response(response).await
    }

    /// Returns the gateway's own assessment of its health.
    pub async fn get_health(&self) -> Result<shardnote_health::Health, ApiError> {
        let method = "/shardnote.v1.Health/GetHealth";
        let mut health = decode_response(self.call(method, Empty {}, Duration::ZERO).await?)?;
        crate::error::sanitize_health(&mut health);
        Ok(health)
    }

    /// Returns the progress and the problems of the server, which is an audit instead of a gateway.
    pub async fn get_audit_health(&self) -> Result<shardnote_health::AuditHealth, ApiError> {
        let method = "/shardnote.v1.Health/GetHealth";
        let mut audit: shardnote_health::AuditHealth = self.get_value(method, Empty {}).await?;
        crate::error::sanitize_health(&mut audit.health);
        Ok(audit)
    }

    /// Returns the gateway's claim of its newest block of each chain, root first.
    pub async fn list_chain_tips(&self) -> Result<Vec<ChainTip>, ApiError> {
        self.get_value("/shardnote.v1.Gateway/ListChainTips", Empty {})
            .await
    }

    /// Returns the gateway's network file. Its genesis is checked against the network id, but
    /// nothing authenticates its endpoints.
    pub async fn get_network(&self) -> Result<Network, ApiError> {
        let text: String = self
            .get_value("/shardnote.v1.Gateway/GetNetworkFile", Empty {})
            .await?;
        let network = Network::from_toml(&text).map_err(|error| ApiError::InvalidResponse {
            detail: sanitize_detail(&error.to_string()),
        })?;
        let (network_id, expected_id) = (network.genesis.id(), &self.network_id);
        if network_id != expected_id {
            return Err(ApiError::InvalidResponse {
                detail: format!(
                    "the network file has network_id={network_id}; expected {expected_id}"
                ),
            });
        }
        Ok(network)
    }

    /// Returns `size` bytes of the proving key file of `shape`, or the rest of it. `size` is at most
    /// [`crate::MAX_FILE_CHUNK_BYTES`]. The caller checks the whole file against the genesis.
    pub async fn get_proving_key_chunk(
        &self,
        shape: Shape,
        offset: u64,
        size: u64,
    ) -> Result<FileChunk, ApiError> {
        let request = ProvingKeyRequest {
            shape: shape as u32,
            offset,
            size,
        };
        let chunk: FileChunk = self
            .call(
                "/shardnote.v1.Gateway/GetProvingKey",
                request,
                Duration::ZERO,
            )
            .await?;
        let (file_size, chunk_size) = (chunk.file_size, chunk.data.len() as u64);
        // The minimum rate applies to each call, so short chunks would evade it.
        let expected_size = size.min(file_size.saturating_sub(offset));
        let detail = if file_size > MAX_PROVING_KEY_BYTES {
            format!(
                "the {shape} proving key has file_size={file_size}; the limit is {MAX_PROVING_KEY_BYTES}"
            )
        } else if chunk_size != expected_size {
            format!(
                "a chunk of the {shape} proving key has chunk_size={chunk_size}; expected {expected_size}"
            )
        } else {
            return Ok(chunk);
        };
        Err(ApiError::InvalidResponse { detail })
    }

    /// Sends `call` to this entry gateway. The call's exchange checks the returned reply.
    pub async fn call_tables(&self, call: &Call) -> Result<Vec<u8>, ApiError> {
        let request = Payload {
            data: call.request.clone().into(),
        };
        let reply: Payload = self
            .call(call.method.path(), request, Duration::ZERO)
            .await?;
        Ok(reply.data.into())
    }

    async fn get_segment<T: BorshDeserialize + Linked + Send + 'static>(
        &self,
        kind: SegmentKind,
        chain: ChainId,
        start_height: u64,
        wait: Duration,
    ) -> Result<Option<Segment<T>>, ApiError> {
        let wait = wait.min(MAX_WAIT);
        let request = build_segment_request(kind, chain, start_height, wait);
        let payload: Payload = self
            .call("/shardnote.v1.Gateway/GetSegment", request, wait)
            .await?;
        let segment = (!payload.data.is_empty()).then(|| decode_response(payload));
        self.complete_response(segment.transpose()?).await
    }

    async fn stream_segments<T: BorshDeserialize + Linked + Send + 'static>(
        &self,
        kind: SegmentKind,
        chain: ChainId,
        start_height: u64,
    ) -> Result<SegmentStream<T>, ApiError> {
        let request = build_segment_request(kind, chain, start_height, Duration::ZERO);
        let payloads = self
            .open_stream("/shardnote.v1.Gateway/StreamSegments", request)
            .await?;
        Ok(self.key_changes.complete_stream(decode_segments(payloads)))
    }
}

fn build_segment_request(
    kind: SegmentKind,
    chain: ChainId,
    start_height: u64,
    wait: Duration,
) -> SegmentRequest {
    SegmentRequest {
        kind: kind.into(),
        chain: chain.to_string(),
        start_height,
        wait_ms: wait.as_millis() as u32,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};

    use bytes::Bytes;
    use futures::FutureExt;
    use shardnote_protocol::testing::TestNetwork;

    use super::*;
    use crate::portable::BoxFuture;

    /// Answers every call with one byte of a file, and counts the calls.
    struct ShortChunkTransport(AtomicU64);

    impl Transport for ShortChunkTransport {
        fn call(
            &self,
            _: &'static str,
            _: Bytes,
            _: Duration,
        ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
            self.0.fetch_add(1, Ordering::Relaxed);
            let chunk = FileChunk {
                file_size: 1000,
                data: vec![0].into(),
            };
            Box::pin(std::future::ready(Ok(chunk.encode_to_vec().into())))
        }

        fn open_stream(
            &self,
            method: &'static str,
            _: Bytes,
        ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
            unreachable!("a download does not call method={method}")
        }

        fn received_byte_count(&self) -> u64 {
            self.0.load(Ordering::Relaxed)
        }

        fn reconnect(&self) {}
    }

    #[test]
    fn download_of_a_proving_key_ends_at_the_first_short_chunk() {
        let genesis = TestNetwork::new(1, 1, 1).genesis;
        let transport = Arc::new(ShortChunkTransport(AtomicU64::new(0)));
        let client = GatewayClient::from_transport(transport.clone(), genesis.id());
        let download = client.get_proving_key_chunk(Shape::ALL[0], 0, 100);
        let result = download.now_or_never().unwrap();
        assert!(matches!(result, Err(ApiError::InvalidResponse { .. })));
        assert_eq!(transport.received_byte_count(), 1);
    }
}
