//! The HTTP server under both services: TLS, connection handling and limits.
//!
//! It logs nothing, so no client address can reach a log.

mod admission;
mod limits;

use std::convert::Infallible;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use futures::FutureExt;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};

use admission::ConnectionContext;
pub(crate) use admission::ConnectionId;
use limits::ClientTable;
pub use limits::{ClientQuota, Limits, ServerCounters};

use crate::{CONNECTION_WINDOW_BYTES, KEEPALIVE_INTERVAL, KEEPALIVE_TIMEOUT, MAX_REQUEST_BYTES};

/// The time for the TLS handshake, and then again for the first request.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const CLIENT_CLEANUP_INTERVAL: Duration = Duration::from_secs(10);
const MAX_STREAMS_PER_CONNECTION: u32 = 1024;
const MAX_HEADER_BYTES: u32 = 8192;

/// The PEM files of a server's TLS identity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The certificate chain, leaf first.
    pub certificate_file: PathBuf,
    /// The private key of the leaf certificate.
    pub key_file: PathBuf,
}

/// A TLS file that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the TLS file {path:?}: {detail}")]
pub struct TlsError {
    path: PathBuf,
    detail: String,
}

impl TlsError {
    fn new(path: &Path, cause: impl ToString) -> Self {
        Self {
            path: path.into(),
            detail: cause.to_string(),
        }
    }
}

impl TlsFiles {
    /// Reads both files and returns an acceptor for TLS 1.3.
    pub fn load_acceptor(&self) -> Result<TlsAcceptor, TlsError> {
        let certificates = CertificateDer::pem_file_iter(&self.certificate_file)
            .and_then(Iterator::collect)
            .map_err(|error| TlsError::new(&self.certificate_file, error))?;
        let key = PrivateKeyDer::from_pem_file(&self.key_file)
            .map_err(|error| TlsError::new(&self.key_file, error))?;
        let mut config =
            ServerConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()))
                .with_protocol_versions(&[&tokio_rustls::rustls::version::TLS13])
                .and_then(|builder| {
                    builder
                        .with_no_client_auth()
                        .with_single_cert(certificates, key)
                })
                .map_err(|error| TlsError::new(&self.certificate_file, error))?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Arc::new(config).into())
    }
}

/// How [`serve_router`] accepts clients.
#[derive(Clone, Default)]
pub struct ServerOptions {
    /// The rate and size limits.
    pub limits: Limits,
    /// Serves TLS if set, and plaintext otherwise.
    pub tls_acceptor: Option<TlsAcceptor>,
    /// Identifies a client by the last `X-Forwarded-For` entry instead of the peer address.
    pub is_behind_proxy: bool,
    /// The counters that the server updates.
    pub counters: Arc<ServerCounters>,
}

/// Serves `router` over HTTP/1.1 and HTTP/2. Dropping the future closes all connections.
pub async fn serve_router(
    listener: TcpListener,
    router: Router,
    options: ServerOptions,
) -> Infallible {
    let connection_permits = Arc::new(Semaphore::new(options.limits.max_connections as usize));
    let clients = Arc::new(ClientTable::new(
        options.limits.clone(),
        options.counters.clone(),
    ));
    let mut connections = JoinSet::new();
    let mut connection_count = 0;
    let mut cleanup_interval = tokio::time::interval(CLIENT_CLEANUP_INTERVAL);
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            Some(_) = connections.join_next() => continue,
            _ = cleanup_interval.tick() => {
                clients.remove_idle_clients();
                continue;
            }
        };
        let Ok((socket, peer_address)) = accepted else {
            // The process is probably out of file descriptors.
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let peer_address = peer_address.ip();
        let Some(permits) = admit_connection(
            &connection_permits,
            &clients,
            peer_address,
            options.is_behind_proxy,
        ) else {
            options
                .counters
                .refused_connections
                .fetch_add(1, Ordering::Relaxed);
            continue;
        };
        connection_count += 1;
        let context = Arc::new(ConnectionContext {
            id: ConnectionId(connection_count),
            router: router.clone(),
            clients: clients.clone(),
            peer_address,
            is_behind_proxy: options.is_behind_proxy,
            activity: Notify::new(),
            send_timeout: Notify::new(),
        });
        connections.spawn(
            serve_socket(socket, options.tls_acceptor.clone(), context).map(|()| drop(permits)),
        );
    }
}

/// What a connection holds while it is open.
struct ConnectionPermits {
    _server_permit: OwnedSemaphorePermit,
    _client_permit: Option<(OwnedSemaphorePermit, Arc<ClientQuota>)>,
}

fn admit_connection(
    server_permits: &Arc<Semaphore>,
    clients: &ClientTable,
    peer_address: IpAddr,
    is_behind_proxy: bool,
) -> Option<ConnectionPermits> {
    let _server_permit = server_permits.clone().try_acquire_owned().ok()?;
    if is_behind_proxy {
        return Some(ConnectionPermits {
            _server_permit,
            _client_permit: None,
        });
    }
    let quota = clients.get_quota(peer_address);
    // A connection costs one request, which bounds the rate of TLS handshakes.
    let permit = quota.connections.clone().try_acquire_owned().ok()?;
    (quota.request_rate.take_tokens(1) == 1).then_some(ConnectionPermits {
        _server_permit,
        _client_permit: Some((permit, quota)),
    })
}

async fn serve_socket(
    socket: TcpStream,
    tls_acceptor: Option<TlsAcceptor>,
    context: Arc<ConnectionContext>,
) {
    if socket.set_nodelay(true).is_err() {
        return;
    }
    match tls_acceptor {
        None => serve_connection(socket, context).await,
        Some(acceptor) => {
            if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await {
                serve_connection(stream, context).await;
            }
        }
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    context: Arc<ConnectionContext>,
) {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .max_buf_size(2 * MAX_HEADER_BYTES as usize);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT)
        .initial_stream_window_size(MAX_REQUEST_BYTES as u32)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .max_header_list_size(MAX_HEADER_BYTES);
    let service = hyper::service::service_fn(|request| {
        context
            .clone()
            .handle_request(request)
            .map(Ok::<_, Infallible>)
    });
    let wait_for_timeout = async {
        if timeout(HANDSHAKE_TIMEOUT, context.activity.notified())
            .await
            .is_ok()
        {
            context.send_timeout.notified().await;
        }
    };
    // An error concerns only this client, which sees its connection close.
    tokio::select! {
        _ = builder.serve_connection(TokioIo::new(stream), service) => {}
        () = wait_for_timeout => {}
    }
}
