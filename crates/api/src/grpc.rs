//! Connections over gRPC and HTTP/2.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::Uri;
use axum::http::uri::PathAndQuery;
use bytes::Bytes;
use hyper_util::client::legacy::connect::{HttpConnector, dns::Name};
use hyper_util::rt::TokioIo;
use shardnote_protocol::chain::NetworkId;
use tokio::io::BufReader;
use tokio::time::sleep;
use tokio_socks::tcp::Socks5Stream;
use tokio_util::io::{InspectReader, InspectWriter};
use tonic::body::Body;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Request, Response, Status};
use tower::util::{MapResponse, MapResult};

use crate::authorities::load_system_authorities;
use crate::calls::{
    BytesCodec, NetworkIdInterceptor, await_slow_response, build_timeout_error, convert_stream,
    count_response_bytes, create_ready_client,
};
use crate::error::describe_root_cause;
use crate::portable::BoxFuture;
use crate::resolver::Resolver;
use crate::server::relay::{RELAYED_CLIENT_HEADER, format_relayed_client};
use crate::server::{ClientQuota, TlsError, read_ca_certificates};
use crate::session::{AuthenticatedChannel, Credentials, ServerId};
use crate::{
    ApiError, CONNECTION_WINDOW_BYTES, KEEPALIVE_INTERVAL, KEEPALIVE_TIMEOUT, ResponseStream,
    Transport,
};

/// Each HTTP/2 frame costs its sender a system call. Wallets keep the default of 16 KiB, because they see
/// the progress of a slow link only in whole frames.
const GATEWAY_FRAME_BYTES: u32 = 128 << 10;
/// The feed's 19 MB/s at the peak then survive a round trip of 0.4 s, with the pauses of both processes.
const GATEWAY_STREAM_WINDOW_BYTES: u32 = 16 << 20;
/// Without a buffer, TLS makes one system call for each 4 KiB that a gateway receives.
const GATEWAY_READ_BUFFER_BYTES: usize = 64 << 10;

/// How a client connects.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientOptions {
    /// The time for the TCP and TLS handshakes. Through a proxy they have `request_timeout`.
    pub connect_timeout: Duration,
    /// The time for one request, in addition to the wait of a long poll. For a gateway it
    /// starts again while the response arrives at [`crate::MIN_RESPONSE_BYTES_PER_SECOND`].
    pub request_timeout: Duration,
    /// The only certificate authorities to trust for `https`, in PEM. The default is the system's.
    pub ca_certificate_pem: Option<String>,
    /// The `host:port` of a SOCKS5 proxy, which then also resolves the server's name.
    pub socks5_proxy: Option<String>,
    /// Authenticates every request as an operator's, which then has its own quota on the server.
    pub credentials: Option<Credentials>,
    /// Counts the TCP payload of both directions, unless `socks5_proxy` is set.
    pub tcp_byte_counter: Option<ByteCounter>,
}

/// A number of bytes. Clones share it, and only they are equal.
#[derive(Clone, Debug, Default)]
pub struct ByteCounter(Arc<AtomicU64>);

impl ByteCounter {
    /// Returns the bytes so far.
    pub fn byte_count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl PartialEq for ByteCounter {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for ByteCounter {}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            connect_timeout: Duration::from_secs(5),
            request_timeout: Duration::from_secs(30),
            ca_certificate_pem: None,
            socks5_proxy: None,
            credentials: None,
            tcp_byte_counter: None,
        }
    }
}

impl ClientOptions {
    /// Returns the default options, which trust only the authorities in `ca_certificate_file` if it is set.
    pub fn from_ca_certificate_file(ca_certificate_file: Option<&Path>) -> Result<Self, TlsError> {
        Ok(Self {
            ca_certificate_pem: ca_certificate_file.map(read_ca_certificates).transpose()?,
            ..Self::default()
        })
    }
}

pub(crate) type Connection =
    InterceptedService<MapResult<AuthenticatedChannel, ResponseCheck>, NetworkIdInterceptor>;
type HttpResult = Result<axum::http::Response<Body>, Status>;
type ResponseCheck = fn(HttpResult) -> HttpResult;

/// Refuses the parts of a URL that gRPC would ignore. The error omits them, as they may be secret.
fn check_url_parts(url: &str) -> Result<(), ApiError> {
    let rest = url
        .split_once("://")
        .map_or(url, |(_, rest)| rest)
        .trim_end_matches('/');
    let after_user = rest
        .rsplit_once('@')
        .map_or(rest, |(_, after_user)| after_user);
    let host = after_user.split(['/', '?', '#']).next().unwrap_or_default();
    if host == rest {
        return Ok(());
    }
    Err(ApiError::InvalidConfiguration {
        detail: format!(
            "the URL of host={host:?} has a user, a password, a path or a query; only a scheme, a host and a port are supported"
        ),
    })
}

fn build_url_error(url: &str, cause: &str) -> ApiError {
    ApiError::InvalidConfiguration {
        detail: format!("url={url:?}: {cause}"),
    }
}

fn parse_url(url: &str) -> Result<Endpoint, ApiError> {
    check_url_parts(url)?;
    let endpoint = Endpoint::from_shared(url.to_owned())
        .map_err(|error| build_url_error(url, &describe_root_cause(&error)))?;
    let uri = endpoint.uri();
    let host = uri.host().unwrap_or_default();
    let port_text = (uri.authority()).and_then(|authority| authority.as_str().strip_prefix(host));
    let cause = if !matches!(uri.scheme_str(), Some("http" | "https")) {
        "the scheme must be http or https"
    } else if host.is_empty() {
        "the host is empty"
    } else if uri.port_u16().is_none() && !matches!(port_text, Some("" | ":")) {
        "the port must be a number below 65536"
    } else {
        return Ok(endpoint);
    };
    Err(build_url_error(url, cause))
}

/// Fails unless a client can connect to `url`. Every command that writes a URL calls it.
pub fn check_url(url: &str) -> Result<(), ApiError> {
    parse_url(url).map(drop)
}

/// Returns a connection that opens on first use and again after each failure.
pub(crate) fn create_connection(
    url: &str,
    network_id: &NetworkId,
    options: &ClientOptions,
) -> Result<Connection, ApiError> {
    let connect_timeout = match options.socks5_proxy {
        Some(_) => options.request_timeout,
        None => options.connect_timeout,
    };
    let mut endpoint = parse_url(url)?
        .connect_timeout(connect_timeout)
        .initial_stream_window_size(CONNECTION_WINDOW_BYTES / 4)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES * 32)
        .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT);
    let server = (options.credentials.as_ref()).map(|credentials| credentials.server);
    // Every read bypasses a buffer of 1 byte.
    let mut buffer_size = 1;
    if matches!(server, Some(ServerId::Gateway(_))) {
        endpoint = (endpoint.max_frame_size(GATEWAY_FRAME_BYTES))
            .initial_stream_window_size(GATEWAY_STREAM_WINDOW_BYTES);
        buffer_size = GATEWAY_READ_BUFFER_BYTES;
    }
    let default_port = match endpoint.uri().scheme_str() {
        Some("https") => {
            let config = match &options.ca_certificate_pem {
                Some(pem) => Ok(ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem))),
                None => load_system_authorities().ok_or("no certificate was found".to_owned()),
            };
            let secured = config.and_then(|config| {
                (endpoint.tls_config(config.timeout(connect_timeout)))
                    .map_err(|error| describe_root_cause(&error))
            });
            endpoint = match secured {
                Ok(endpoint) => endpoint,
                // A command that makes no call needs no certificate.
                Err(error) => {
                    let cause = format!(
                        "cannot set up TLS: {error}; it needs the system's certificate authorities, or --ca-certificate"
                    );
                    return Ok(create_failing_connection(
                        &build_url_error(url, &cause),
                        network_id,
                    ));
                }
            };
            443
        }
        _ => 80,
    };
    let channel = match options.socks5_proxy.clone() {
        None => endpoint.connect_with_connector_lazy({
            let resolver = Resolver::default();
            let resolve_name = move |name: Name| resolver.clone().resolve_host(name.to_string());
            let mut connector = HttpConnector::new_with_resolver(tower::service_fn(resolve_name));
            connector.enforce_http(false);
            let counter = options.tcp_byte_counter.clone();
            let count_bytes = move |bytes: &[u8]| {
                if let Some(ByteCounter(count)) = &counter {
                    count.fetch_add(bytes.len() as u64, Ordering::Relaxed);
                }
            };
            MapResponse::new(connector, move |stream: TokioIo<tokio::net::TcpStream>| {
                // It fails only on a closed socket, which the first request reports.
                crate::tcp::configure_stream(stream.inner()).ok();
                let reader = BufReader::with_capacity(buffer_size, stream.into_inner());
                let reader = InspectReader::new(reader, count_bytes.clone());
                TokioIo::new(InspectWriter::new(reader, count_bytes))
            })
        }),
        Some(proxy) => endpoint.connect_with_connector_lazy(tower::service_fn(move |uri| {
            connect_through_proxy(proxy.clone(), uri, default_port)
        })),
    };
    Ok(wrap_channel(
        channel,
        network_id,
        options.credentials.clone(),
    ))
}

/// Returns a connection that opens no socket, and on which every call fails with `cause`.
pub(crate) fn create_failing_connection(cause: &ApiError, network_id: &NetworkId) -> Connection {
    let cause = cause.to_string();
    let refuse_connection =
        move |_: Uri| std::future::ready(Err::<TokioIo<tokio::net::TcpStream>, _>(cause.clone()));
    let channel = Endpoint::from_static("http://unusable.invalid")
        .connect_with_connector_lazy(tower::service_fn(refuse_connection));
    wrap_channel(channel, network_id, None)
}

fn wrap_channel(
    channel: Channel,
    network_id: &NetworkId,
    credentials: Option<Credentials>,
) -> Connection {
    InterceptedService::new(
        MapResult::new(
            AuthenticatedChannel::new(channel, *network_id, credentials),
            crate::version::check_server,
        ),
        NetworkIdInterceptor::new(network_id),
    )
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
        Err(_) => Err(build_timeout_error(timeout)),
    }
}

/// The [`Transport`] of native programs.
pub struct GrpcTransport {
    /// `None` until a call needs it. A wallet uses few of its gateways, and a connection costs a task
    /// and a TLS configuration.
    connection: Mutex<Option<Connection>>,
    /// `None` if the connection belongs to another client.
    endpoint: Option<(String, NetworkId)>,
    options: ClientOptions,
    received_byte_count: Arc<AtomicU64>,
}

impl GrpcTransport {
    /// Creates a transport that connects on first use.
    pub fn new(
        url: &str,
        network_id: &NetworkId,
        options: &ClientOptions,
    ) -> Result<Self, ApiError> {
        check_url(url)?;
        Ok(Self {
            connection: Mutex::default(),
            endpoint: Some((url.into(), *network_id)),
            options: options.clone(),
            received_byte_count: Arc::default(),
        })
    }

    pub(crate) fn from_connection(connection: Connection, options: &ClientOptions) -> Self {
        Self {
            connection: Mutex::new(Some(connection)),
            endpoint: None,
            options: options.clone(),
            received_byte_count: Arc::default(),
        }
    }

    /// It must be called inside a Tokio runtime.
    fn clone_connection(&self) -> Connection {
        let mut connection = self.connection.lock().expect("no holder panics");
        let open_connection = || {
            let (url, network_id) = self.endpoint.as_ref().expect("a shared connection stays");
            create_connection(url, network_id, &self.options)
                .unwrap_or_else(|error| create_failing_connection(&error, network_id))
        };
        connection.get_or_insert_with(open_connection).clone()
    }

    /// Makes a unary call to another process of the own operator, which counts it against `client`.
    pub fn relay_call(
        &self,
        method: &'static str,
        request: Bytes,
        client: &ClientQuota,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        let mut request = Request::new(request);
        let value = format_relayed_client(client).parse();
        (request.metadata_mut()).insert(RELAYED_CLIENT_HEADER, value.expect("the value is ASCII"));
        self.send_request(method, request, Duration::ZERO)
    }

    fn send_request(
        &self,
        method: &'static str,
        request: Request<Bytes>,
        wait: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        let new_byte_count = Arc::new(AtomicU64::new(0));
        let counters = [&new_byte_count, &self.received_byte_count].map(Arc::clone);
        let service = MapResponse::new(
            self.clone_connection(),
            move |response: axum::http::Response<_>| count_response_bytes(response, counters),
        );
        let call = async move {
            let (mut client, path) = (
                create_ready_client(service).await?,
                PathAndQuery::from_static(method),
            );
            client.unary(request, path, BytesCodec).await
        };
        let request_timeout = self.options.request_timeout;
        Box::pin(async move {
            await_slow_response(call, &new_byte_count, request_timeout, wait, sleep).await
        })
    }
}

impl Transport for GrpcTransport {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        wait: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        self.send_request(method, Request::new(request), wait)
    }

    fn received_byte_count(&self) -> u64 {
        self.received_byte_count.load(Ordering::Relaxed)
    }

    fn reconnect(&self) {
        if self.endpoint.is_some() {
            *self.connection.lock().expect("no holder panics") = None;
        }
    }

    fn open_stream(
        &self,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        let call = async move {
            let (mut client, path) = (
                create_ready_client(self.clone_connection()).await?,
                PathAndQuery::from_static(method),
            );
            client
                .server_streaming(Request::new(request), path, BytesCodec)
                .await
        };
        Box::pin(async {
            await_response(self.options.request_timeout, call)
                .await
                .map(convert_stream)
        })
    }
}
