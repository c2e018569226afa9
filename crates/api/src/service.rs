//! Request handling that the node service and the gateway service share.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::chain::NetworkId;
use shardnote_protocol::encoding::{decode, get_encoded_size};
use shardnote_protocol::transaction::{MAX_TRANSACTION_SIZE, Transaction};
use tonic::service::Interceptor;
use tonic::{Request, Response, Status};

use crate::proto::Payload;
use crate::server::ConnectionQuota;
use crate::{
    ApiError, MAX_SUBMIT_COUNT, NETWORK_ID_HEADER, SubmitError, SubmitErrorCode, SubmitResult,
};

/// The response of a streaming method.
pub type PayloadStream = BoxStream<'static, Result<Payload, Status>>;

/// A segment that is ready to send.
#[derive(Clone)]
pub struct EncodedSegment {
    pub payload: Payload,
    pub block_count: u64,
}

impl EncodedSegment {
    /// Encodes `segment`.
    pub fn new<T: BorshSerialize>(segment: &Segment<T>) -> Self {
        Self {
            payload: Payload::from_value(segment),
            block_count: segment.blocks.len() as u64,
        }
    }
}

/// Returns an interceptor that rejects a request for another network before it is decoded.
pub fn require_network_id(network_id: &NetworkId) -> impl Interceptor + Clone + use<> {
    let expected_id = network_id.to_string();
    move |request: Request<()>| match request.metadata().get(NETWORK_ID_HEADER) {
        Some(value) if value == expected_id.as_str() => Ok(request),
        _ => Err(Status::failed_precondition(format!(
            "the {NETWORK_ID_HEADER} header is missing or names another network; this server has network_id={expected_id}"
        ))),
    }
}

/// Returns the quota of the client that sent `request` to [`serve_router`](crate::server::serve_router).
pub fn get_client_quota<T>(request: &Request<T>) -> Result<Arc<ConnectionQuota>, Status> {
    request
        .extensions()
        .get()
        .cloned()
        .ok_or_else(|| Status::internal("the request has no client quota"))
}

/// Rejects height 0: every chain's block 0 derives from the genesis and has no certificate.
pub fn check_start_height(start_height: u64) -> Result<(), ApiError> {
    if start_height == 0 {
        return Err(ApiError::Rejected {
            detail: "start_height=0 is less than 1".into(),
        });
    }
    Ok(())
}

/// Decodes a submission, applies the limits and passes the admitted transactions to `submit`.
pub async fn handle_submission<F>(
    request: Request<Payload>,
    submit: impl FnOnce(Vec<Transaction>) -> F,
) -> Result<Response<Payload>, Status>
where
    F: Future<Output = Vec<SubmitResult>> + Send + 'static,
{
    let quota = get_client_quota(&request)?;
    let results =
        submit_within_quota(quota, decode_request(&request.into_inner())?, submit)?.await?;
    Ok(Response::new(Payload::from_value(&results)))
}

/// Passes the transactions that `quota` admits to `submit`, and refuses the others.
pub fn submit_within_quota<F>(
    quota: Arc<ConnectionQuota>,
    mut transactions: Vec<Transaction>,
    submit: impl FnOnce(Vec<Transaction>) -> F,
) -> Result<BoxFuture<'static, Result<Vec<SubmitResult>, Status>>, ApiError>
where
    F: Future<Output = Vec<SubmitResult>> + Send + 'static,
{
    check_transaction_sizes(&transactions)?;
    let transaction_count = transactions.len();
    transactions.truncate(quota.admit_transactions(transaction_count));
    // A task of its own, so that a client cannot avoid the charge by cancelling its request.
    let submission = submit(transactions)
        .inspect(move |results| quota.charge_invalid_transactions(count_invalid_results(results)));
    let task = tokio::spawn(submission);
    Ok(Box::pin(async move {
        let mut results = task
            .await
            .map_err(|_| Status::internal("the submission failed"))?;
        let refusal = SubmitError::new(
            SubmitErrorCode::Overloaded,
            "the limit client_transactions_per_second is reached",
        );
        results.resize(transaction_count, Err(refusal));
        Ok(results)
    }))
}

/// Whether a refusal of `transaction` counts against a server's health. Payouts, sweeps and debits
/// are refused on a healthy shard too, so that their sender holds the queue.
pub fn is_retail_payment(transaction: &Transaction) -> bool {
    !transaction.effects.is_bulk() && transaction.effects.debit.is_none()
}

/// Returns the number of `results` with [`SubmitErrorCode::Invalid`].
pub fn count_invalid_results(results: &[SubmitResult]) -> usize {
    let errors = results.iter().filter_map(|result| result.as_ref().err());
    errors
        .filter(|error| error.code == SubmitErrorCode::Invalid)
        .count()
}

/// Decodes the argument of a method.
pub fn decode_request<T: BorshDeserialize>(payload: &Payload) -> Result<T, ApiError> {
    decode(&payload.data).map_err(|error| ApiError::Rejected {
        detail: error.to_string(),
    })
}

fn check_transaction_sizes(transactions: &[Transaction]) -> Result<(), ApiError> {
    if transactions.len() > MAX_SUBMIT_COUNT {
        let detail = format!(
            "transaction_count={} is more than {MAX_SUBMIT_COUNT}",
            transactions.len()
        );
        return Err(ApiError::Rejected { detail });
    }
    if let Some(size) = transactions
        .iter()
        .map(get_encoded_size)
        .find(|&size| size > MAX_TRANSACTION_SIZE)
    {
        return Err(ApiError::Rejected {
            detail: format!(
                "a transaction has size={size}; the limit is {MAX_TRANSACTION_SIZE} bytes"
            ),
        });
    }
    Ok(())
}

/// Streams consecutive segments. `read_segment` waits for the block at the height that it is given.
pub fn stream_segments<F>(
    start_height: u64,
    read_segment: impl Fn(u64) -> F + Send + 'static,
) -> Result<Response<PayloadStream>, Status>
where
    F: Future<Output = Result<EncodedSegment, ApiError>> + Send + 'static,
{
    check_start_height(start_height)?;
    let stream = futures::stream::try_unfold(start_height, move |height| {
        let segment = read_segment(height);
        async move {
            let segment = segment.await?;
            Ok(Some((segment.payload, height + segment.block_count)))
        }
    });
    Ok(Response::new(stream.boxed()))
}
