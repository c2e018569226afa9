//! What both clients share: the connection, timeouts and the decoding of responses.

use std::time::Duration;

use axum::http::Uri;
use borsh::BorshDeserialize;
use futures::StreamExt;
use futures::stream::BoxStream;
use hyper_util::rt::TokioIo;
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::chain::NetworkId;
use shardnote_protocol::encoding::decode;
use shardnote_protocol::transaction::Transaction;
use tokio_socks::tcp::Socks5Stream;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Request, Response, Status, Streaming};

use crate::error::{describe_root_cause, sanitize_detail};
use crate::proto::Payload;
use crate::{
    ApiError, CONNECTION_WINDOW_BYTES, KEEPALIVE_INTERVAL, KEEPALIVE_TIMEOUT, MAX_SUBMIT_COUNT,
    NETWORK_ID_HEADER, SubmitResult,
};

/// Consecutive segments, not yet verified. The stream ends only after an error.
///
/// A server that stops responding causes an error within 25 s. A stalled chain causes none.
pub type SegmentStream<T> = BoxStream<'static, Result<Segment<T>, ApiError>>;

/// How a client connects.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientOptions {
    /// The time for the TCP, proxy and TLS handshakes.
    pub connect_timeout: Duration,
    /// The time for one request, in addition to the wait of a long poll.
    pub request_timeout: Duration,
    /// The only certificate authorities to trust for `https`, in PEM. The default is the system's.
    pub ca_certificate_pem: Option<String>,
    /// The `host:port` of a SOCKS5 proxy, which then also resolves the server's name.
    pub socks5_proxy: Option<String>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            connect_timeout: Duration::from_secs(5),
            request_timeout: Duration::from_secs(30),
            ca_certificate_pem: None,
            socks5_proxy: None,
        }
    }
}

pub(crate) type Connection = InterceptedService<Channel, NetworkIdInterceptor>;

/// Adds the network id to every request.
#[derive(Clone)]
pub(crate) struct NetworkIdInterceptor(AsciiMetadataValue);

impl Interceptor for NetworkIdInterceptor {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        request
            .metadata_mut()
            .insert(NETWORK_ID_HEADER, self.0.clone());
        Ok(request)
    }
}

/// Returns a connection that opens on first use and again after each failure.
pub(crate) fn create_connection(
    url: &str,
    network_id: &NetworkId,
    options: &ClientOptions,
) -> Result<Connection, ApiError> {
    let build_error = |cause: String| ApiError::InvalidConfiguration {
        detail: format!("url={url:?}: {cause}"),
    };
    let mut endpoint = Endpoint::from_shared(url.to_owned())
        .map_err(|error| build_error(describe_root_cause(&error)))?
        .connect_timeout(options.connect_timeout)
        .initial_stream_window_size(CONNECTION_WINDOW_BYTES / 4)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES * 32)
        .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT);
    let default_port = match endpoint.uri().scheme_str() {
        Some("http") => 80,
        Some("https") => {
            let config = match &options.ca_certificate_pem {
                Some(pem) => ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem)),
                None => ClientTlsConfig::new().with_native_roots(),
            };
            endpoint = endpoint
                .tls_config(config.timeout(options.connect_timeout))
                .map_err(|error| build_error(describe_root_cause(&error)))?;
            443
        }
        _ => return Err(build_error("the scheme must be http or https".into())),
    };
    let channel = match options.socks5_proxy.clone() {
        None => endpoint.connect_lazy(),
        Some(proxy) => endpoint.connect_with_connector_lazy(tower::service_fn(move |uri| {
            connect_through_proxy(proxy.clone(), uri, default_port)
        })),
    };
    let header_value = network_id
        .to_string()
        .parse()
        .expect("hexadecimal digits are a valid header value");
    Ok(InterceptedService::new(
        channel,
        NetworkIdInterceptor(header_value),
    ))
}

async fn connect_through_proxy(
    proxy: String,
    uri: Uri,
    default_port: u16,
) -> Result<TokioIo<tokio::net::TcpStream>, String> {
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let describe_error = |cause: &dyn std::error::Error| format!("socks5_proxy={proxy}: {cause}");
    let stream = Socks5Stream::connect(
        proxy.as_str(),
        (host, uri.port_u16().unwrap_or(default_port)),
    )
    .await
    .map_err(|error| describe_error(&error))?
    .into_inner();
    stream
        .set_nodelay(true)
        .map_err(|error| describe_error(&error))?;
    Ok(TokioIo::new(stream))
}

/// Awaits the response of `call` for at most `timeout`.
pub(crate) async fn await_response<T>(
    timeout: Duration,
    call: impl Future<Output = Result<Response<T>, Status>>,
) -> Result<T, ApiError> {
    match tokio::time::timeout(timeout, call).await {
        Ok(response) => Ok(response?.into_inner()),
        Err(_) => Err(ApiError::Unreachable {
            detail: format!("no response within timeout={timeout:?}"),
        }),
    }
}

pub(crate) fn decode_response<T: BorshDeserialize>(payload: Payload) -> Result<T, ApiError> {
    decode(&payload.data).map_err(|error| ApiError::InvalidResponse {
        detail: error.to_string(),
    })
}

pub(crate) fn decode_segments<T: BorshDeserialize + Send + 'static>(
    payloads: Streaming<Payload>,
) -> SegmentStream<T> {
    futures::stream::try_unfold(payloads, async |mut payloads| {
        match payloads.message().await? {
            Some(payload) => Ok(Some((decode_response(payload)?, payloads))),
            None => Err(ApiError::Unreachable {
                detail: "the server ended the stream".into(),
            }),
        }
    })
    .boxed()
}

/// Sends `transactions` through `send_request`, at most [`MAX_SUBMIT_COUNT`] at a time.
pub(crate) async fn submit_in_chunks<F>(
    transactions: &[Transaction],
    timeout: Duration,
    send_request: impl Fn(Payload) -> F,
) -> Result<Vec<SubmitResult>, ApiError>
where
    F: Future<Output = Result<Response<Payload>, Status>>,
{
    let mut results = Vec::with_capacity(transactions.len());
    for chunk in transactions.chunks(MAX_SUBMIT_COUNT) {
        let payload = await_response(timeout, send_request(Payload::from_value(chunk))).await?;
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
