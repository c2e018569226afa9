//! The client's side of a session.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue, Request, Response};
use futures::future::BoxFuture;
use http_body_util::{BodyExt, Full};
use shardnote_protocol::chain::NetworkId;
use shardnote_protocol::operator::OperatorKey;
use tokio::sync::Mutex;
use tokio::time::Instant;
use tonic::body::Body;
use tonic::transport::Channel;
use tonic::{Code, Status};
use tower::{Service, ServiceExt};

use super::{
    Challenge, Credentials, EphemeralKey, Parties, RequestTag, SESSION_HEADER, SIGNATURE_NAMESPACE,
    SessionClaim, SessionKey, TAG_HEADER, encode_header, encode_transcript,
};
use crate::error::sanitize_detail;
use crate::proto::Payload;
use crate::proto::session_client::SessionClient;
use crate::transport::decode_response;

/// How long a client stays unauthenticated after the server has refused its operator.
const REFUSAL_RETRY_DELAY: Duration = Duration::from_secs(30);

pub(super) struct ClientSession {
    key: SessionKey,
    claim: HeaderValue,
    next_counter: AtomicU64,
}

impl ClientSession {
    pub(super) fn new(key: &OperatorKey, parties: Parties, challenge: Challenge) -> Self {
        let ephemeral_key = EphemeralKey::generate();
        let transcript = encode_transcript(parties, challenge, ephemeral_key.share);
        Self {
            key: ephemeral_key.derive_session_key(challenge.server_share, &transcript),
            claim: encode_header(&SessionClaim {
                operator: parties.operator,
                session_id: challenge.session_id,
                client_share: ephemeral_key.share,
                signature: key.signing_key().sign(SIGNATURE_NAMESPACE, &transcript),
            }),
            next_counter: AtomicU64::new(0),
        }
    }

    /// Authenticates one request for `path`.
    pub(super) fn add_headers(&self, path: &str, headers: &mut HeaderMap) {
        let counter = self.next_counter.fetch_add(1, Ordering::Relaxed);
        let mac = self.key.compute_mac(counter, path).into();
        let mut tag = encode_header(&RequestTag { counter, mac });
        // This keeps the tag out of the HPACK table, where it would displace the claim.
        tag.set_sensitive(true);
        headers.insert(SESSION_HEADER, self.claim.clone());
        headers.insert(TAG_HEADER, tag);
    }
}

enum State {
    Closed,
    Open(Arc<ClientSession>),
    /// The server's network file lacks the operator, or the server has no sessions at all.
    Refused {
        retry_time: Instant,
    },
}

struct SessionCache {
    key: OperatorKey,
    parties: Parties,
    state: Mutex<State>,
}

impl SessionCache {
    /// Returns a session other than `rejected`, or `None` if the server refuses the operator.
    async fn get_session(
        &self,
        channel: &Channel,
        rejected: Option<&Arc<ClientSession>>,
    ) -> Result<Option<Arc<ClientSession>>, Status> {
        let mut state = self.state.lock().await;
        match &*state {
            State::Open(session) if rejected.is_none_or(|other| !Arc::ptr_eq(session, other)) => {
                return Ok(Some(session.clone()));
            }
            State::Refused { retry_time } if Instant::now() < *retry_time => return Ok(None),
            _ => {}
        }
        let request = Payload::from_value(&self.parties);
        let mut client = SessionClient::new(channel.clone());
        match client.get_challenge(request).await {
            Ok(response) => {
                let challenge = decode_response(response.into_inner())?;
                let session = Arc::new(ClientSession::new(&self.key, self.parties, challenge));
                *state = State::Open(session.clone());
                Ok(Some(session))
            }
            Err(status)
                if [Code::PermissionDenied, Code::Unimplemented].contains(&status.code()) =>
            {
                if !matches!(*state, State::Refused { .. }) {
                    let (server, cause) = (self.parties.server, sanitize_detail(status.message()));
                    tracing::warn!(
                        ?server,
                        cause,
                        "a server refuses this operator's key: using its quota for unauthenticated clients"
                    );
                }
                let retry_time = Instant::now() + REFUSAL_RETRY_DELAY;
                *state = State::Refused { retry_time };
                Ok(None)
            }
            Err(status) => Err(status),
        }
    }

    /// Sends `request`, and sends it once more if the server has lost the session. That is safe
    /// because the server does not handle a request that it cannot authenticate.
    async fn send_request(
        &self,
        channel: Channel,
        request: Request<Body>,
    ) -> Result<Response<Body>, Status> {
        let (parts, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let send_in_session = |session: Option<&ClientSession>| {
            let mut parts = parts.clone();
            if let Some(session) = session {
                session.add_headers(parts.uri.path(), &mut parts.headers);
            }
            let body = Body::new(Full::new(body.clone()));
            call_channel(channel.clone(), Request::from_parts(parts, body))
        };
        let session = self.get_session(&channel, None).await?;
        let response = send_in_session(session.as_deref()).await?;
        let code = Status::from_header_map(response.headers()).map(|status| status.code());
        if session.is_none() || code != Some(Code::Unauthenticated) {
            return Ok(response);
        }
        drop(response);
        let session = self.get_session(&channel, session.as_ref()).await?;
        send_in_session(session.as_deref()).await
    }
}

async fn call_channel(channel: Channel, request: Request<Body>) -> Result<Response<Body>, Status> {
    (channel.oneshot(request).await).map_err(|error| Status::from_error(Box::new(error)))
}

/// A channel that authenticates every request if it has credentials. Clones share one session.
#[derive(Clone)]
pub(crate) struct AuthenticatedChannel {
    channel: Channel,
    sessions: Option<Arc<SessionCache>>,
}

impl AuthenticatedChannel {
    pub(crate) fn new(
        channel: Channel,
        network_id: NetworkId,
        credentials: Option<Credentials>,
    ) -> Self {
        let sessions = credentials.map(|Credentials { key, server }| {
            let parties = Parties {
                network_id,
                server,
                operator: key.public_key(),
            };
            Arc::new(SessionCache {
                key,
                parties,
                state: Mutex::new(State::Closed),
            })
        });
        Self { channel, sessions }
    }
}

impl Service<Request<Body>> for AuthenticatedChannel {
    type Response = Response<Body>;
    type Error = Status;
    type Future = BoxFuture<'static, Result<Response<Body>, Status>>;

    /// Each call waits for its own clone of the channel.
    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let Self { channel, sessions } = self.clone();
        Box::pin(async move {
            match sessions {
                Some(sessions) => sessions.send_request(channel, request).await,
                None => call_channel(channel, request).await,
            }
        })
    }
}
