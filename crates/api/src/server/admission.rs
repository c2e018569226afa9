//! Applies the limits to each request before a handler sees it, and accounts for its response.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode, header};
use axum::response::IntoResponse;
use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::Instant;
use tonic::{Code, Status};
use tower::ServiceExt;

use super::ServerOptions;
use super::backlog::Backlog;
use super::clients::ClientTable;
use super::connections::{ConnectionHandle, ConnectionTable, SendTimer};
use super::overload::OverloadGate;
use super::quota::ClientQuota;
use super::relay::find_relayed_quota;
use super::responses::{ConnectionQuota, ResponseReservation};
use super::scheduler::Priority;
use super::shedding::{MAX_WAIT, ReadBacklog, SUBMISSION_PATHS, Shedder};
use super::web::{answer_preflight, build_cors_headers};
use crate::session::{CHALLENGE_PATH, SESSION_HEADER};
use crate::{ApiError, MAX_REQUEST_BYTES};

const REQUEST_BODY_TIMEOUT: Duration = Duration::from_secs(20);

/// Requests for these paths have a quota that no other request can exhaust.
const PROBE_PATHS: [&str; 7] = [
    "/health",
    "/serving",
    "/ready",
    "/metrics",
    "/shardnote.v1.Node/GetStatus",
    "/shardnote.v1.Health/GetHealth",
    CHALLENGE_PATH,
];

/// What the connections of one server share.
pub(super) struct ServerContext {
    pub(super) router: Router,
    pub(super) options: ServerOptions,
    pub(super) clients: ClientTable,
    pub(super) connections: ConnectionTable,
    pub(super) shedder: Shedder,
    pub(super) overload_gate: OverloadGate,
}

/// What the requests of one connection share.
pub(super) struct ConnectionContext {
    pub(super) server: Arc<ServerContext>,
    pub(super) handle: Arc<ConnectionHandle>,
    pub(super) backlog: Arc<Backlog>,
    /// Notified when a request starts.
    pub(super) activity: Notify,
    pub(super) read_backlog: ReadBacklog,
    peer_address: IpAddr,
    /// Set by the first request of a probe or an operator.
    has_added_exemption: AtomicBool,
    /// The quota against whose `client_max_connections` this connection counts.
    owner: Mutex<Option<(Arc<ClientQuota>, OwnedSemaphorePermit)>>,
    /// By client id and priority. A proxy's connection carries several clients.
    quotas: Mutex<HashMap<(u64, Priority), Weak<ConnectionQuota>>>,
}

impl ConnectionContext {
    pub(super) fn new(server: Arc<ServerContext>, peer_address: IpAddr) -> Self {
        Self {
            handle: server.connections.insert_connection(peer_address),
            server,
            backlog: Backlog::new(),
            activity: Notify::new(),
            read_backlog: ReadBacklog::default(),
            peer_address,
            has_added_exemption: AtomicBool::new(false),
            owner: Mutex::default(),
            quotas: Mutex::default(),
        }
    }

    pub(super) async fn handle_request(
        self: Arc<Self>,
        request: Request<Incoming>,
        arrival_time: Instant,
    ) -> Response<Body> {
        let wait = arrival_time.elapsed();
        self.activity.notify_one();
        let options = &self.server.options;
        // A browser hides a refused preflight from the page, so only the call after it is limited.
        if options.accepts_browsers && request.method() == Method::OPTIONS {
            return answer_preflight();
        }
        if (options.token_check.as_ref()).is_some_and(|has_token| !has_token(request.headers())) {
            return self.answer_without_body(request).await;
        }
        let grpc_content_type = (request.headers().get(header::CONTENT_TYPE).cloned())
            .filter(|value| value.as_bytes().starts_with(b"application/grpc"));
        let result = match self.find_quota(&request) {
            Some(quota) => self
                .admit_request(request, quota, wait)
                .await
                .map_err(Status::from),
            None => Err(Status::unauthenticated(
                "the session is invalid, or the request is a replay",
            )),
        };
        let counter = match result {
            Ok(_) => &options.counters.admitted_requests,
            Err(_) => &options.counters.refused_requests,
        };
        counter.fetch_add(1, Ordering::Relaxed);
        let mut response = result.unwrap_or_else(|status| build_refusal(status, grpc_content_type));
        if options.accepts_browsers {
            response.headers_mut().extend(build_cors_headers());
        }
        response
    }

    async fn answer_without_body(&self, request: Request<Incoming>) -> Response<Body> {
        let (parts, mut body) = request.into_parts();
        // A connection that closes with unread data is reset, and its client may lose the response.
        let discard_body = async { while let Some(Ok(_)) = body.frame().await {} };
        drop(tokio::time::timeout(REQUEST_BODY_TIMEOUT, discard_body).await);
        let request = Request::from_parts(parts, Body::empty());
        let Ok(response) = self.server.router.clone().oneshot(request).await;
        response
    }

    /// Returns the quota of the request's owner, or `None` if it claims an operator without proof.
    fn find_quota(&self, request: &Request<Incoming>) -> Option<Arc<ClientQuota>> {
        let ServerContext {
            options, clients, ..
        } = &*self.server;
        let (path, headers) = (request.uri().path(), request.headers());
        let forwarded_address =
            parse_forwarded_address(headers).filter(|_| options.is_behind_proxy);
        let address = forwarded_address.unwrap_or(self.peer_address);
        if headers.contains_key(SESSION_HEADER) {
            let admit_verification = || {
                clients
                    .probes
                    .get_quota(address)
                    .request_rate
                    .take_tokens(1)
                    == 1
            };
            let authenticator = options.authenticator.as_ref()?;
            let operator_index =
                authenticator.authenticate_request(path, headers, admit_verification)?;
            let quota = clients.operators[operator_index].clone();
            if authenticator.is_own_operator(operator_index)
                && let Some(relayed_quota) = find_relayed_quota(clients, headers)
            {
                // The connection is the operator's, whichever clients it carries.
                self.assign_owner(&quota).ok()?;
                return Some(relayed_quota);
            }
            return Some(quota);
        }
        if PROBE_PATHS.contains(&path) {
            return Some(clients.probes.get_quota(address));
        }
        if options.is_behind_proxy && forwarded_address.is_none() {
            let counter = &options.counters.unattributed_requests;
            let request_count = counter.fetch_add(1, Ordering::Relaxed) + 1;
            if request_count.is_power_of_two() {
                tracing::warn!(
                    request_count,
                    "the proxy sends no usable X-Forwarded-For header, so its clients share one quota"
                );
            }
        }
        Some(clients.unauthenticated.get_quota(address))
    }

    /// Counts this connection against the `client_max_connections` of `quota`.
    ///
    /// Within that limit an operator's connection is exempt from eviction, and beyond it the
    /// connection still works. A proxy's connections belong to none of its unauthenticated clients.
    fn assign_owner(&self, quota: &Arc<ClientQuota>) -> Result<(), ApiError> {
        let mut owner = self.owner.lock().expect("no update panics");
        if quota.operator().is_some() {
            if owner
                .as_ref()
                .is_none_or(|(owner, _)| owner.operator().is_none())
                && let Ok(permit) = quota.connections.clone().try_acquire_owned()
            {
                self.server.connections.remove_connection(&self.handle);
                *owner = Some((quota.clone(), permit));
            }
        } else if owner.is_none() && !self.server.options.is_behind_proxy {
            let limit = quota.pool.limits.client_max_connections;
            let permit =
                quota.acquire_permits(&quota.connections, 1, "client_max_connections", limit)?;
            *owner = Some((quota.clone(), permit));
        }
        Ok(())
    }

    fn get_connection_quota(&self, client: &Arc<ClientQuota>, path: &str) -> Arc<ConnectionQuota> {
        let get_priority = self.server.options.get_priority;
        let priority = get_priority.map_or(Priority::Payment, |get_priority| get_priority(path));
        let mut quotas = self.quotas.lock().expect("no update panics");
        if let Some(quota) = quotas.get(&(client.id(), priority)).and_then(Weak::upgrade) {
            return quota;
        }
        let quota = ConnectionQuota::new(client.clone(), priority);
        quotas.retain(|_, quota| quota.strong_count() > 0);
        quotas.insert((client.id(), priority), Arc::downgrade(&quota));
        quota
    }

    async fn admit_request(
        &self,
        request: Request<Incoming>,
        quota: Arc<ClientQuota>,
        wait: Duration,
    ) -> Result<Response<Body>, ApiError> {
        let limits = &quota.pool.limits;
        let is_probe = PROBE_PATHS.contains(&request.uri().path());
        let is_operator = quota.operator().is_some();
        if !is_probe || is_operator {
            self.assign_owner(&quota)?;
        }
        if (is_probe || is_operator) && !self.has_added_exemption.swap(true, Ordering::Relaxed) {
            self.server.overload_gate.add_exemption(self.peer_address);
        }
        if quota.request_rate.take_tokens(1) == 0 {
            return Err(quota.refuse_request(
                "client_requests_per_second",
                limits.client_requests_per_second,
            ));
        }
        let request_permit = quota.acquire_permits(
            &quota.requests,
            1,
            "client_max_requests",
            limits.client_max_requests,
        )?;
        let (handle, request_reference) = (self.handle.clone(), self.handle.requests.clone());
        let max_request_bytes = self
            .server
            .options
            .max_request_bytes
            .unwrap_or(MAX_REQUEST_BYTES);
        let (mut parts, body) = request.into_parts();
        let (body, _byte_permits) = tokio::time::timeout(
            REQUEST_BODY_TIMEOUT,
            read_body(body, &quota, max_request_bytes),
        )
        .await
        .map_err(|_| ApiError::Unreachable {
            detail: format!("the request body took longer than timeout={REQUEST_BODY_TIMEOUT:?}"),
        })??;
        // The body is read first, because HTTP/2 closes a connection with many reset streams.
        if SUBMISSION_PATHS.contains(&parts.uri.path())
            && self.server.shedder.record_wait(wait, Instant::now())
        {
            return Err(quota.refuse_request("submission_wait_ms", MAX_WAIT.as_millis() as u32));
        }
        let quota = self.get_connection_quota(&quota, parts.uri.path());
        let backlog = self.backlog.clone();
        parts.extensions.insert(quota.clone());
        let Ok(mut response) = self
            .server
            .router
            .clone()
            .oneshot(Request::from_parts(parts, Body::from(body)))
            .await;
        let mut reservation = (response.extensions_mut()).remove::<Arc<ResponseReservation>>();
        Ok(response.map(|body| {
            Body::new(body.map_frame(move |frame| {
                // The request counts against `client_max_requests` until its response body is dropped.
                let _ = (&request_permit, &request_reference);
                let frame = frame.map_data(|data| {
                    Bytes::from_owner(UnsentFrame::new(
                        data,
                        quota.clone(),
                        &handle,
                        backlog.clone(),
                    ))
                });
                drop(reservation.take());
                frame
            }))
        }))
    }
}

/// Answers a gRPC or gRPC-Web request with its own content type, and any other with plain text.
fn build_refusal(status: Status, grpc_content_type: Option<HeaderValue>) -> Response<Body> {
    let Some(content_type) = grpc_content_type else {
        let code = match status.code() {
            Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
            _ => StatusCode::BAD_REQUEST,
        };
        return (code, status.message().to_owned()).into_response();
    };
    let mut response = status.into_http();
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, content_type);
    response
}

/// Returns the address that the nearest proxy appended. The client controls all earlier ones.
fn parse_forwarded_address(headers: &HeaderMap) -> Option<IpAddr> {
    let value = headers.get_all("x-forwarded-for").iter().next_back()?;
    let entry = value.as_bytes().rsplit(|&byte| byte == b',').next()?;
    let entry = str::from_utf8(entry).ok()?.trim();
    // Some proxies append the client's port.
    let parse_with_port = |_| entry.parse().map(|address: SocketAddr| address.ip());
    entry.parse().or_else(parse_with_port).ok()
}

/// Reads a whole request body, and reserves each byte from both budgets as it arrives.
async fn read_body(
    mut body: Incoming,
    quota: &ClientQuota,
    max_request_bytes: usize,
) -> Result<(Bytes, [OwnedSemaphorePermit; 2]), ApiError> {
    let limits = &quota.pool.limits;
    let mut permits = quota.reserve_request_bytes(0)?;
    let mut buffer = BytesMut::new();
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| ApiError::Unreachable {
            detail: error.to_string(),
        })?;
        let Ok(data) = frame.into_data() else {
            continue;
        };
        if buffer.len() + data.len() > max_request_bytes {
            return Err(ApiError::Rejected {
                detail: format!("the request is larger than max_request_bytes={max_request_bytes}"),
            });
        }
        if quota.request_byte_rate.take_tokens(data.len()) < data.len() {
            return Err(
                quota.refuse_request("client_bytes_per_second", limits.client_bytes_per_second)
            );
        }
        for (permit, addition) in permits
            .iter_mut()
            .zip(quota.reserve_request_bytes(data.len() as u32)?)
        {
            permit.merge(addition);
        }
        buffer.extend_from_slice(&data);
    }
    Ok((buffer.freeze(), permits))
}

/// Response bytes that count against their client until the connection has written and dropped them.
struct UnsentFrame {
    data: Bytes,
    quota: Arc<ConnectionQuota>,
    backlog: Arc<Backlog>,
    _timer: SendTimer,
}

impl UnsentFrame {
    fn new(
        data: Bytes,
        quota: Arc<ConnectionQuota>,
        connection: &Arc<ConnectionHandle>,
        backlog: Arc<Backlog>,
    ) -> Self {
        backlog.add_frame(&quota.client, data.len());
        quota.add_unsent_bytes(data.len());
        Self {
            _timer: connection.start_send_timer(data.len()),
            data,
            quota,
            backlog,
        }
    }
}

impl AsRef<[u8]> for UnsentFrame {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for UnsentFrame {
    fn drop(&mut self) {
        self.backlog.remove_frame(self.data.len());
        self.quota.remove_unsent_bytes(self.data.len());
    }
}
