//! The interface under a client, and the decoding of responses.

use std::borrow::Borrow;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::TryStreamExt;
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::encoding::decode;
use shardnote_protocol::transaction::Transaction;

use crate::error::sanitize_detail;
use crate::portable::{BoxFuture, BoxStream, MaybeSendSync};
use crate::proto::Payload;
use crate::{ApiError, MAX_SUBMIT_COUNT, SubmitResult};

/// The messages of a server-streaming call. Dropping it cancels the call.
pub type ResponseStream<T> = BoxStream<'static, Result<T, ApiError>>;

/// Consecutive segments, not yet verified. The stream ends only after an error.
///
/// A server that stops responding causes an error within 25 s. A stalled chain causes none.
pub type SegmentStream<T> = ResponseStream<Segment<T>>;

/// A connection to one server, with the two kinds of call that gRPC-Web has.
///
/// `method` is a path such as `/shardnote.v1.Gateway/Submit`, and messages are encoded protobuf.
/// An implementation sends [`crate::NETWORK_ID_HEADER`] and [`crate::PROTOCOL_VERSION_HEADER`], enforces
/// [`crate::MAX_RESPONSE_BYTES`], has its own request timeout and never retries.
pub trait Transport: MaybeSendSync {
    /// Makes a unary call. The server may hold it for `wait`, which extends the request timeout.
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        wait: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>>;

    /// Starts a server-streaming call. The request timeout applies only to its start.
    fn open_stream(
        &self,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>>;

    /// Returns how many bytes of unary responses have arrived, incomplete ones included. With the
    /// default, callers cannot tell a slow link from a silent server.
    fn received_byte_count(&self) -> u64 {
        0
    }

    /// Makes later calls use a new connection, if the host controls its connections.
    fn reconnect(&self) {}
}

pub(crate) fn decode_message<T: prost::Message + Default>(bytes: Bytes) -> Result<T, ApiError> {
    T::decode(bytes).map_err(|error| ApiError::InvalidResponse {
        detail: error.to_string(),
    })
}

pub(crate) fn decode_response<T: BorshDeserialize>(payload: Payload) -> Result<T, ApiError> {
    decode(&payload.data).map_err(|error| ApiError::InvalidResponse {
        detail: error.to_string(),
    })
}

pub(crate) fn decode_segments<T: BorshDeserialize + Send + 'static>(
    payloads: ResponseStream<Payload>,
) -> SegmentStream<T> {
    Box::pin(futures::stream::try_unfold(
        payloads,
        async |mut payloads| match payloads.try_next().await? {
            Some(payload) => Ok(Some((decode_response(payload)?, payloads))),
            None => Err(ApiError::Unreachable {
                detail: "the server ended the stream".into(),
            }),
        },
    ))
}

/// Sends `transactions` through `send_request`, at most [`MAX_SUBMIT_COUNT`] at a time.
pub(crate) async fn submit_in_chunks<F>(
    transactions: &[impl Borrow<Transaction>],
    send_request: impl Fn(Payload) -> F,
) -> Result<Vec<SubmitResult>, ApiError>
where
    F: Future<Output = Result<Payload, ApiError>>,
{
    let mut results = Vec::with_capacity(transactions.len());
    for chunk in transactions.chunks(MAX_SUBMIT_COUNT) {
        let chunk: Vec<&Transaction> = chunk.iter().map(Borrow::borrow).collect();
        let payload = send_request(Payload::from_value(&chunk)).await?;
        let chunk_results: Vec<SubmitResult> = decode_response(payload)?;
        if chunk_results.len() != chunk.len() {
            let detail = format!(
                "result_count={} is not transaction_count={}",
                chunk_results.len(),
                chunk.len()
            );
            return Err(ApiError::InvalidResponse { detail });
        }
        results.extend(chunk_results);
    }
    for error in results
        .iter_mut()
        .filter_map(|result| result.as_mut().err())
    {
        error.detail = sanitize_detail(&error.detail);
    }
    Ok(results)
}
