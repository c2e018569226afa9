//! A gateway for the nodes of a cluster.

use bytes::Bytes;
use futures::future::BoxFuture;
use prost::Message;
use shardnote_api::{
    ApiError, ChainTip, ResponseStream, Transport,
    proto::{Payload, SegmentRequest},
};
use shardnote_node::FinalizedChain;
use shardnote_protocol::{block::Block, certificate::Segment, key_change::KeyChange};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

/// A gateway that serves one block in each segment while `is_running` is set.
pub struct MockGateway {
    /// The blocks of one chain from height 1.
    pub segments: Vec<Segment<Block>>,
    pub key_changes: Vec<KeyChange>,
    pub is_running: AtomicBool,
}

impl MockGateway {
    pub fn copy_chain(chain: &FinalizedChain) -> Arc<Self> {
        let read_segment = |height| {
            let proof = chain.read_header_proof(height).unwrap();
            Segment {
                blocks: vec![chain.read_block(height).unwrap()],
                descendants: proof.descendants,
                certificate: proof.certificate,
            }
        };
        Arc::new(Self {
            segments: (1..=chain.head().height()).map(read_segment).collect(),
            key_changes: Vec::new(),
            is_running: AtomicBool::new(false),
        })
    }

    fn answer_call(&self, method: &str, request: Bytes) -> Result<Bytes, ApiError> {
        if !self.is_running.load(Ordering::Relaxed) {
            let detail = "the gateway is stopped".to_owned();
            return Err(ApiError::InvalidResponse { detail });
        }
        let payload = if method.ends_with("/ListChainTips") {
            Payload::from_value(&vec![ChainTip {
                chain: self.segments[0].blocks[0].header.chain,
                height: self.segments.len() as u64,
                timestamp_ms: 0,
                claimed_height: Some(self.segments.len() as u64),
            }])
        } else if method.ends_with("/ListKeyChanges") {
            Payload::from_value(&self.key_changes)
        } else {
            let start_height = SegmentRequest::decode(request).unwrap().start_height;
            (self.segments.get(start_height as usize - 1))
                .map_or_else(Payload::default, Payload::from_value)
        };
        Ok(payload.encode_to_vec().into())
    }
}

impl Transport for MockGateway {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        _: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        Box::pin(std::future::ready(self.answer_call(method, request)))
    }

    fn open_stream(
        &self,
        method: &'static str,
        _: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        panic!("a node opens no stream, but called method={method}")
    }
}
