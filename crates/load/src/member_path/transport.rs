//! The connections of storeless wallets: gRPC directly on HTTP/2, with a full TLS handshake whose
//! certificates are not verified. A gateway sees the settings, headers and messages of a production client.

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::{future::BoxFuture, stream};
use h2::{RecvStream, client::SendRequest};
use shardnote_api::{
    ApiError, ClientOptions, NETWORK_ID_HEADER, PROTOCOL_VERSION_HEADER, ResponseStream, Transport,
    tcp::configure_stream,
};
use shardnote_protocol::{chain::NetworkId, version::PROTOCOL_VERSION};
use shardnote_wallet_core::platform::Connector;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpStream, lookup_host},
    sync::{Mutex, RwLock},
    time::timeout,
};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        self, ClientConfig, DigitallySignedStruct, SignatureScheme,
        client::{
            Resumption,
            danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        },
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, ServerName, UnixTime},
    },
};
use tokio_util::io::{InspectReader, InspectWriter};
use tonic::{
    Code, Status,
    codegen::http::{HeaderMap, HeaderValue, Request, Uri},
};

/// The HTTP/2 settings and the user agent of a production client.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 256 << 20;
const MAX_FRAME_BYTES: u32 = 16 << 10;
const MAX_HEADER_LIST_BYTES: u32 = 16 << 10;
const USER_AGENT: &str = "tonic/0.14.11";
/// A compression flag and a length precede each gRPC message.
const MESSAGE_PREFIX_SIZE: usize = 5;

type Addresses = Arc<[SocketAddr]>;

/// What the connections of all storeless wallets have in common.
pub(super) struct ConnectionSettings {
    tls: TlsConnector,
    network_id: HeaderValue,
    connect_timeout: Duration,
    request_timeout: Duration,
    /// By host and port. A lookup for each connection would take a thread.
    addresses: RwLock<HashMap<(String, u16), Addresses>>,
}

/// Creates the connections of one wallet.
#[derive(Clone)]
pub(super) struct StorelessConnector {
    settings: Arc<ConnectionSettings>,
    byte_count: Arc<AtomicU64>,
}

struct StorelessTransport {
    connector: StorelessConnector,
    url: Box<str>,
    /// `None` until the first call.
    sender: Mutex<Option<Box<SendRequest<Bytes>>>>,
}

/// Splits a response body into messages.
struct MessageReader {
    body: RecvStream,
    unread: Bytes,
}

#[derive(Debug)]
struct AcceptingVerifier;

impl ConnectionSettings {
    pub fn new(network_id: &NetworkId, options: &ClientOptions) -> Self {
        let mut config =
            ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
                .with_safe_default_protocol_versions()
                .expect("the provider supports the default versions")
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(AcceptingVerifier))
                .with_no_client_auth();
        // Wallets share no ticket, so that each costs its gateway a full handshake.
        config.resumption = Resumption::disabled();
        config.alpn_protocols = vec![b"h2".into()];
        Self {
            tls: TlsConnector::from(Arc::new(config)),
            network_id: (network_id.to_string().parse()).expect("it is hexadecimal"),
            connect_timeout: options.connect_timeout,
            request_timeout: options.request_timeout,
            addresses: RwLock::default(),
        }
    }

    async fn resolve_host(&self, host: &str, port: u16) -> io::Result<Addresses> {
        let key = (host.to_owned(), port);
        if let Some(addresses) = self.addresses.read().await.get(&key) {
            return Ok(Arc::clone(addresses));
        }
        let addresses = Arc::from_iter(lookup_host((host, port)).await?);
        (self.addresses.write().await).insert(key, Arc::clone(&addresses));
        Ok(addresses)
    }
}

impl StorelessConnector {
    pub fn new(settings: Arc<ConnectionSettings>) -> Self {
        let byte_count = Arc::default();
        Self {
            settings,
            byte_count,
        }
    }

    /// Returns the TCP payload of both directions, which includes TLS.
    pub fn byte_count(&self) -> u64 {
        self.byte_count.load(Ordering::Relaxed)
    }
}

impl Connector for StorelessConnector {
    fn create_transport(&self, url: &str, _: &NetworkId) -> Result<Arc<dyn Transport>, ApiError> {
        Ok(Arc::new(StorelessTransport {
            connector: self.clone(),
            url: url.trim_end_matches('/').into(),
            sender: Mutex::default(),
        }))
    }
}

fn convert_error(error: impl ToString) -> ApiError {
    let detail = error.to_string();
    ApiError::Unreachable { detail }
}

/// Fails if `headers` have a gRPC status other than success.
fn check_status(headers: &HeaderMap) -> Result<(), ApiError> {
    match Status::from_header_map(headers) {
        Some(status) if status.code() != Code::Ok => Err(status.into()),
        _ => Ok(()),
    }
}

/// The connection ends when the result and all of its streams are dropped.
async fn start_http2(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> io::Result<SendRequest<Bytes>> {
    let handshake = h2::client::Builder::new()
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_header_list_size(MAX_HEADER_LIST_BYTES)
        .enable_push(false)
        .handshake(stream);
    let (sender, connection) = handshake.await.map_err(io::Error::other)?;
    tokio::spawn(connection);
    Ok(sender)
}

impl StorelessTransport {
    async fn open_connection(&self, uri: &Uri) -> io::Result<SendRequest<Bytes>> {
        let (host, has_tls) = (
            uri.host().unwrap_or_default(),
            uri.scheme_str() == Some("https"),
        );
        let port = uri.port_u16().unwrap_or(if has_tls { 443 } else { 80 });
        let addresses = self.connector.settings.resolve_host(host, port).await?;
        let stream = TcpStream::connect(&*addresses).await?;
        configure_stream(&stream)?;
        let byte_count = Arc::clone(&self.connector.byte_count);
        let count_bytes = move |bytes: &[u8]| {
            byte_count.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        };
        let stream =
            InspectWriter::new(InspectReader::new(stream, count_bytes.clone()), count_bytes);
        if !has_tls {
            return start_http2(stream).await;
        }
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        start_http2(self.connector.settings.tls.connect(name, stream).await?).await
    }

    /// Returns the open connection, or else a new one.
    async fn get_sender(&self, uri: &Uri) -> Result<SendRequest<Bytes>, ApiError> {
        let mut stored = self.sender.lock().await;
        if let Some(sender) = stored.as_deref().cloned()
            && let Ok(sender) = sender.ready().await
        {
            return Ok(sender);
        }
        let connect_timeout = self.connector.settings.connect_timeout;
        let connection = timeout(connect_timeout, Box::pin(self.open_connection(uri))).await;
        let sender = connection.map_err(convert_error)?.map_err(convert_error)?;
        *stored = Some(Box::new(sender.clone()));
        sender.ready().await.map_err(convert_error)
    }

    async fn send_request(&self, method: &str, message: Bytes) -> Result<MessageReader, ApiError> {
        let request = Request::post(format!("{}{method}", self.url))
            .header("te", "trailers")
            .header("content-type", "application/grpc")
            .header(NETWORK_ID_HEADER, &self.connector.settings.network_id)
            .header(PROTOCOL_VERSION_HEADER, PROTOCOL_VERSION)
            .header("user-agent", USER_AGENT)
            .body(())
            .map_err(convert_error)?;
        let mut sender = self.get_sender(request.uri()).await?;
        let mut frame = BytesMut::with_capacity(MESSAGE_PREFIX_SIZE + message.len());
        frame.put_u8(0);
        frame.put_u32(message.len() as u32);
        frame.put(message);
        let (response, mut body) = sender.send_request(request, false).map_err(convert_error)?;
        // A gateway may refuse the call before it has read the body.
        body.send_data(frame.freeze(), true).ok();
        let (head, body) = response.await.map_err(convert_error)?.into_parts();
        check_status(&head.headers)?;
        if !head.status.is_success() {
            return Err(convert_error(format!(
                "the gateway answered with status={}",
                head.status
            )));
        }
        let unread = Bytes::new();
        Ok(MessageReader { body, unread })
    }
}

impl MessageReader {
    /// Returns `None` after the last message of a successful call.
    async fn read_message(&mut self) -> Result<Option<Bytes>, ApiError> {
        if self.unread.is_empty() && !self.read_chunk().await? {
            return Ok(None);
        }
        let mut prefix = self.read_bytes(MESSAGE_PREFIX_SIZE).await?;
        prefix.advance(1);
        self.read_bytes(prefix.get_u32() as usize).await.map(Some)
    }

    async fn read_bytes(&mut self, size: usize) -> Result<Bytes, ApiError> {
        if self.unread.len() >= size {
            return Ok(self.unread.split_to(size));
        }
        let mut bytes = BytesMut::new();
        loop {
            bytes.put((&mut self.unread).take(size - bytes.len()));
            if bytes.len() == size {
                return Ok(bytes.freeze());
            }
            if !self.read_chunk().await? {
                return Err(convert_error("the response ends within a message"));
            }
        }
    }

    /// Replaces the empty `unread`. Returns false at the end of a successful call.
    async fn read_chunk(&mut self) -> Result<bool, ApiError> {
        while let Some(chunk) = self.body.data().await {
            self.unread = chunk.map_err(convert_error)?;
            (self.body.flow_control().release_capacity(self.unread.len()))
                .map_err(convert_error)?;
            if !self.unread.is_empty() {
                return Ok(true);
            }
        }
        let trailers = self.body.trailers().await.map_err(convert_error)?;
        check_status(&trailers.unwrap_or_default()).map(|()| false)
    }
}

impl Transport for StorelessTransport {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        wait: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        let call = async move {
            let mut reader = self.send_request(method, request).await?;
            let message = reader.read_message().await?;
            reader.read_message().await?;
            message.ok_or_else(|| convert_error("the response has no message"))
        };
        let duration = self.connector.settings.request_timeout + wait;
        Box::pin(async move { timeout(duration, call).await.map_err(convert_error)? })
    }

    fn open_stream(
        &self,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        Box::pin(async move {
            let duration = self.connector.settings.request_timeout;
            let reader = timeout(duration, self.send_request(method, request)).await;
            let messages =
                stream::try_unfold(reader.map_err(convert_error)??, |mut reader| async {
                    Ok(reader
                        .read_message()
                        .await?
                        .map(|message| (message, reader)))
                });
            Ok(Box::pin(messages) as ResponseStream<Bytes>)
        })
    }
}

impl ServerCertVerifier for AcceptingVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        (aws_lc_rs::default_provider().signature_verification_algorithms).supported_schemes()
    }
}
