//! The server's side of sessions. It stores nothing for a client that has not authenticated.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::http::HeaderMap;
use shardnote_protocol::chain::NetworkId;
use shardnote_protocol::encoding::decode;
use shardnote_protocol::operator::Operator;
use shardnote_protocol::signature::PublicKey;
use tonic::{Request, Response, Status};

use super::{
    Challenge, EphemeralKey, Parties, RequestTag, SESSION_HEADER, SIGNATURE_NAMESPACE, ServerId,
    SessionClaim, SessionKey, TAG_HEADER, decode_header, encode_transcript,
};
use crate::proto::{Payload, session_server};

/// Each gateway of an operator has one session with a server.
pub(super) const MAX_SESSIONS_PER_OPERATOR: usize = 256;
/// A request is refused once this many later ones of its session have overtaken it.
pub(super) const REPLAY_WINDOW_SIZE: usize = 1024;

/// Accepts each number at most once, in bounded memory.
#[derive(Default)]
struct ReplayWindow(BTreeSet<u64>);

impl ReplayWindow {
    fn accept_number(&mut self, number: u64) -> bool {
        self.0.insert(number)
            && (self.0.len() <= REPLAY_WINDOW_SIZE || self.0.pop_first() != Some(number))
    }
}

struct Session {
    id: u64,
    key: SessionKey,
    counters: ReplayWindow,
}

/// The sessions of one operator.
#[derive(Default)]
struct SessionTable {
    /// The most recently used is first.
    sessions: VecDeque<Session>,
    /// Keeps a recorded claim from reopening a session that was evicted.
    session_ids: ReplayWindow,
}

/// Issues challenges, and tells which operator has sent a request.
pub struct OperatorAuthenticator {
    network_id: NetworkId,
    server: ServerId,
    operators: Vec<Operator>,
    key: EphemeralKey,
    next_session_id: AtomicU64,
    /// By operator index.
    tables: Vec<Mutex<SessionTable>>,
}

impl OperatorAuthenticator {
    /// Creates the authenticator of `server`, which accepts the keys of `operators`.
    pub fn new(network_id: NetworkId, server: ServerId, operators: &[Operator]) -> Self {
        Self {
            network_id,
            server,
            operators: operators.to_vec(),
            key: EphemeralKey::generate(),
            next_session_id: AtomicU64::new(0),
            tables: operators.iter().map(|_| Mutex::default()).collect(),
        }
    }

    pub(crate) fn operators(&self) -> &[Operator] {
        &self.operators
    }

    /// Whether the server is a gateway of the operator at `operator_index`.
    pub(crate) fn is_own_operator(&self, operator_index: usize) -> bool {
        self.server == ServerId::Gateway(self.operators[operator_index].public_key)
    }

    fn find_operator_index(&self, key: PublicKey) -> Option<usize> {
        (self.operators.iter()).position(|operator| operator.public_key == key)
    }

    fn build_parties(&self, operator: PublicKey) -> Parties {
        Parties {
            network_id: self.network_id,
            server: self.server,
            operator,
        }
    }

    pub(super) fn create_challenge(&self, parties: Parties) -> Result<Challenge, Status> {
        if parties != self.build_parties(parties.operator) {
            return Err(Status::permission_denied(format!(
                "this is server={:?} of network_id={}",
                self.server, self.network_id
            )));
        }
        if self.find_operator_index(parties.operator).is_none() {
            return Err(Status::permission_denied(format!(
                "the server's network file has no operator with public_key={:?}",
                parties.operator
            )));
        }
        Ok(Challenge {
            server_share: self.key.share,
            session_id: self.next_session_id.fetch_add(1, Ordering::Relaxed),
        })
    }

    /// Returns the index of the operator whose session `headers` authenticate a new request for
    /// `path`. `admit_verification` limits the rate at which signatures are verified.
    pub(crate) fn authenticate_request(
        &self,
        path: &str,
        headers: &HeaderMap,
        admit_verification: impl FnOnce() -> bool,
    ) -> Option<usize> {
        let claim: SessionClaim = decode_header(headers.get(SESSION_HEADER))?;
        let tag: RequestTag = decode_header(headers.get(TAG_HEADER))?;
        let operator_index = self.find_operator_index(claim.operator)?;
        let lock_table = || {
            self.tables[operator_index]
                .lock()
                .expect("no update panics")
        };
        let is_claimed = |session: &Session| session.id == claim.session_id;
        let mut table = lock_table();
        if !table.sessions.iter().any(is_claimed) {
            // Forged claims must not delay the operator's requests.
            drop(table);
            let session = admit_verification().then(|| self.verify_claim(&claim))??;
            table = lock_table();
            if table.session_ids.accept_number(session.id) {
                table.sessions.push_front(session);
                table.sessions.truncate(MAX_SESSIONS_PER_OPERATOR);
            }
        }
        let session_index = table.sessions.iter().position(is_claimed)?;
        let session = &mut table.sessions[session_index];
        if session.key.compute_mac(tag.counter, path) != tag.mac
            || !session.counters.accept_number(tag.counter)
        {
            return None;
        }
        let session = table.sessions.remove(session_index)?;
        table.sessions.push_front(session);
        Some(operator_index)
    }

    fn verify_claim(&self, claim: &SessionClaim) -> Option<Session> {
        let challenge = Challenge {
            server_share: self.key.share,
            session_id: claim.session_id,
        };
        let parties = self.build_parties(claim.operator);
        let transcript = encode_transcript(parties, challenge, claim.client_share);
        let is_valid = claim.session_id < self.next_session_id.load(Ordering::Relaxed)
            && (claim.operator).verify(SIGNATURE_NAMESPACE, &transcript, &claim.signature);
        is_valid.then(|| Session {
            id: claim.session_id,
            key: self.key.derive_session_key(claim.client_share, &transcript),
            counters: ReplayWindow::default(),
        })
    }
}

#[tonic::async_trait]
impl session_server::Session for OperatorAuthenticator {
    async fn get_challenge(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        let parties = decode(&request.get_ref().data)
            .map_err(|error| Status::invalid_argument(error.to_string()))?;
        let challenge = self.create_challenge(parties)?;
        Ok(Response::new(Payload::from_value(&challenge)))
    }
}
