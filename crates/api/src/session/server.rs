//! The server's side of sessions. It stores nothing for a client that has not authenticated.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};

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

struct OperatorEntry {
    operator: Operator,
    is_listed: bool,
    sessions: Arc<Mutex<SessionTable>>,
}

/// Issues challenges, and tells which operator has sent a request.
pub struct OperatorAuthenticator {
    network_id: NetworkId,
    server: ServerId,
    key: EphemeralKey,
    next_session_id: AtomicU64,
    /// By operator index. A removed operator keeps its entry, so that no index changes its owner.
    entries: RwLock<Vec<OperatorEntry>>,
}

impl OperatorAuthenticator {
    /// Creates the authenticator of `server`, which accepts the keys of `operators`.
    pub fn new(network_id: NetworkId, server: ServerId, operators: &[Operator]) -> Self {
        let authenticator = Self {
            network_id,
            server,
            key: EphemeralKey::generate(),
            next_session_id: AtomicU64::new(0),
            entries: RwLock::default(),
        };
        authenticator.set_operators(operators);
        authenticator
    }

    /// Accepts only the keys of `operators` from now on, also in open sessions.
    pub fn set_operators(&self, operators: &[Operator]) {
        let mut entries = self.entries.write().expect("no update panics");
        entries.iter_mut().for_each(|entry| entry.is_listed = false);
        for operator in operators.iter().cloned() {
            match entries
                .iter_mut()
                .find(|entry| entry.operator.public_key == operator.public_key)
            {
                Some(entry) => (entry.operator, entry.is_listed) = (operator, true),
                None => entries.push(OperatorEntry {
                    operator,
                    is_listed: true,
                    sessions: Arc::default(),
                }),
            }
        }
    }

    /// Returns the operator with an `index` that this authenticator has assigned.
    pub fn get_operator(&self, index: usize) -> Operator {
        self.read_entries()[index].operator.clone()
    }

    pub(crate) fn listed_count(&self) -> usize {
        self.read_entries()
            .iter()
            .filter(|entry| entry.is_listed)
            .count()
    }

    fn read_entries(&self) -> RwLockReadGuard<'_, Vec<OperatorEntry>> {
        self.entries.read().expect("no update panics")
    }

    /// Returns the index and the sessions of the listed operator with `key`.
    fn find_operator(&self, key: PublicKey) -> Option<(usize, Arc<Mutex<SessionTable>>)> {
        let entries = self.read_entries();
        let index = (entries.iter())
            .position(|entry| entry.is_listed && entry.operator.public_key == key)?;
        Some((index, entries[index].sessions.clone()))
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
        if self.find_operator(parties.operator).is_none() {
            return Err(Status::permission_denied(format!(
                "the server lists no operator with public_key={:?}",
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
        let (operator_index, sessions) = self.find_operator(claim.operator)?;
        let lock_table = || sessions.lock().expect("no update panics");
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
