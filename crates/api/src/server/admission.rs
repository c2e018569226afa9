//! Applies the limits to each request before a handler sees it, and accounts for its response.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderMap, Request, Response, StatusCode, header};
use axum::response::IntoResponse;
use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::task::AbortHandle;
use tower::ServiceExt;

use super::limits::{ClientQuota, ClientTable, acquire_permits, build_limit_error};
use crate::{ApiError, MAX_REQUEST_BYTES};

const REQUEST_BODY_TIMEOUT: Duration = Duration::from_secs(20);
/// A connection is closed when a large response frame stays unsent for this long.
const SEND_TIMEOUT: Duration = Duration::from_secs(120);
const LARGE_FRAME_BYTES: usize = 16 << 10;

/// The sequence number of a connection, in the extensions of each of its requests.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionId(pub(crate) u64);

/// What the requests of one connection share.
pub(super) struct ConnectionContext {
    pub(super) id: ConnectionId,
    pub(super) router: Router,
    pub(super) clients: Arc<ClientTable>,
    pub(super) peer_address: IpAddr,
    pub(super) is_behind_proxy: bool,
    /// Notified when a request starts.
    pub(super) activity: Notify,
    /// Notified when the connection must be closed.
    pub(super) send_timeout: Notify,
}

impl ConnectionContext {
    pub(super) async fn handle_request(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Response<Body> {
        self.activity.notify_one();
        let content_type = request.headers().get(header::CONTENT_TYPE);
        let is_grpc =
            content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"));
        let counters = self.clients.shared.counters.clone();
        match self.admit_request(request).await {
            Ok(response) => {
                counters.admitted_requests.fetch_add(1, Ordering::Relaxed);
                response
            }
            Err(error) => {
                counters.refused_requests.fetch_add(1, Ordering::Relaxed);
                match error {
                    error if is_grpc => tonic::Status::from(error).into_http(),
                    ApiError::Overloaded { detail } => {
                        (StatusCode::TOO_MANY_REQUESTS, detail).into_response()
                    }
                    error => (StatusCode::BAD_REQUEST, error.to_string()).into_response(),
                }
            }
        }
    }

    async fn admit_request(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, ApiError> {
        let forwarded_address = self
            .is_behind_proxy
            .then(|| parse_forwarded_address(request.headers()))
            .flatten();
        let quota = self
            .clients
            .get_quota(forwarded_address.unwrap_or(self.peer_address));
        let limits = &quota.shared.limits;
        if quota.request_rate.take_tokens(1) == 0 {
            return Err(build_limit_error(
                "client_requests_per_second",
                limits.client_requests_per_second,
            ));
        }
        let request_permit = acquire_permits(
            &quota.requests,
            1,
            "client_max_requests",
            limits.client_max_requests,
        )?;
        let (mut parts, body) = request.into_parts();
        let (body, _byte_permits) =
            tokio::time::timeout(REQUEST_BODY_TIMEOUT, read_body(body, &quota))
                .await
                .map_err(|_| ApiError::Unreachable {
                    detail: format!(
                        "the request body took longer than timeout={REQUEST_BODY_TIMEOUT:?}"
                    ),
                })??;
        parts.extensions.insert(quota.clone());
        parts.extensions.insert(self.id);
        let Ok(response) = self
            .router
            .clone()
            .oneshot(Request::from_parts(parts, Body::from(body)))
            .await;
        Ok(response.map(|body| {
            Body::new(body.map_frame(move |frame| {
                // The request counts against `client_max_requests` until its response body is dropped.
                let _ = &request_permit;
                frame.map_data(|data| {
                    Bytes::from_owner(UnsentFrame::new(data, quota.clone(), &self))
                })
            }))
        }))
    }
}

/// Returns the address that the nearest proxy appended. The client controls all earlier ones.
fn parse_forwarded_address(headers: &HeaderMap) -> Option<IpAddr> {
    let value = headers.get_all("x-forwarded-for").iter().next_back()?;
    value.to_str().ok()?.rsplit(',').next()?.trim().parse().ok()
}

/// Reads a whole request body, and reserves each byte from both budgets as it arrives.
async fn read_body(
    mut body: Incoming,
    quota: &ClientQuota,
) -> Result<(Bytes, [OwnedSemaphorePermit; 2]), ApiError> {
    let limits = &quota.shared.limits;
    let reserve_bytes = |count| {
        Ok::<_, ApiError>([
            acquire_permits(
                &quota.request_bytes,
                count,
                "client_max_buffered_bytes",
                limits.client_max_buffered_bytes,
            )?,
            acquire_permits(
                &quota.shared.request_bytes,
                count,
                "max_buffered_bytes",
                limits.max_buffered_bytes,
            )?,
        ])
    };
    let mut permits = reserve_bytes(0)?;
    let mut buffer = BytesMut::new();
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| ApiError::Unreachable {
            detail: error.to_string(),
        })?;
        let Ok(data) = frame.into_data() else {
            continue;
        };
        if buffer.len() + data.len() > MAX_REQUEST_BYTES {
            return Err(ApiError::Rejected {
                detail: format!("the request is larger than max_request_bytes={MAX_REQUEST_BYTES}"),
            });
        }
        if quota.request_byte_rate.take_tokens(data.len()) < data.len() {
            return Err(build_limit_error(
                "client_bytes_per_second",
                limits.client_bytes_per_second,
            ));
        }
        for (permit, addition) in permits.iter_mut().zip(reserve_bytes(data.len() as u32)?) {
            permit.merge(addition);
        }
        buffer.extend_from_slice(&data);
    }
    Ok((buffer.freeze(), permits))
}

/// Response bytes that count against their client until the connection has written and dropped them.
struct UnsentFrame {
    data: Bytes,
    quota: Arc<ClientQuota>,
    timer: Option<AbortHandle>,
}

impl UnsentFrame {
    fn new(data: Bytes, quota: Arc<ClientQuota>, connection: &Arc<ConnectionContext>) -> Self {
        quota.add_unsent_bytes(data.len());
        let timer = (data.len() >= LARGE_FRAME_BYTES).then(|| {
            let connection = connection.clone();
            let close_connection = async move {
                tokio::time::sleep(SEND_TIMEOUT).await;
                connection.send_timeout.notify_one();
            };
            tokio::spawn(close_connection).abort_handle()
        });
        Self { data, quota, timer }
    }
}

impl AsRef<[u8]> for UnsentFrame {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for UnsentFrame {
    fn drop(&mut self) {
        self.quota.remove_unsent_bytes(self.data.len());
        if let Some(timer) = &self.timer {
            timer.abort();
        }
    }
}
