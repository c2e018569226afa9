//! Authenticates a gateway's requests to nodes and to other gateways by its operator's key.
//!
//! - **The client has no session.** It asks for a challenge: a new session id and an X25519 key that
//!   the server generated at its start. It signs both, together with the network, the server that it
//!   means to reach and an X25519 key of its own. The two X25519 keys give the session key.
//! - **The client sends a request.** One header repeats the signed session. Another holds a new
//!   counter and a MAC of that counter and the method.
//! - **The server gets a request.** It verifies the signature once for each session, and accepts
//!   each counter once. Otherwise it answers `UNAUTHENTICATED`, and the client starts a new session.
//!
//! So a recorded request is valid neither a second time, nor after a restart, nor on another server.
//! Nothing depends on a clock or on the connection, which a proxy may share among clients. The MAC
//! does not cover the body: a party that can alter traffic can deny the operator service anyway.

mod client;
mod server;

use axum::http::HeaderValue;
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::MontgomeryPoint;
use shardnote_protocol::chain::{ChainId, NetworkId};
use shardnote_protocol::encoding::{decode, encode};
use shardnote_protocol::operator::OperatorKey;
use shardnote_protocol::signature::{PublicKey, Signature};
use zeroize::Zeroizing;

pub(crate) use client::AuthenticatedChannel;
pub use server::OperatorAuthenticator;

pub(crate) const CHALLENGE_PATH: &str = "/shardnote.v1.Session/GetChallenge";
pub(crate) const SESSION_HEADER: &str = "shardnote-session";
const TAG_HEADER: &str = "shardnote-request-tag";
const SIGNATURE_NAMESPACE: &[u8] = b"shardnote 1 operator session";

/// The server for which a session is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ServerId {
    /// A seat of a committee, which stays the same when its key is replaced.
    Node { chain: ChainId, signer_index: u8 },
    /// A gateway of the operator with this key.
    Gateway(PublicKey),
}

/// What a client needs to authenticate as an operator.
#[derive(Clone, Debug)]
pub struct Credentials {
    pub key: OperatorKey,
    /// The server that the client's URL is expected to reach.
    pub server: ServerId,
}

impl PartialEq for Credentials {
    fn eq(&self, other: &Self) -> bool {
        (self.key.public_key(), self.server) == (other.key.public_key(), other.server)
    }
}

impl Eq for Credentials {}

/// The parties of a session. It is also the request for a [`Challenge`].
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Parties {
    network_id: NetworkId,
    server: ServerId,
    operator: PublicKey,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Challenge {
    server_share: [u8; 32],
    session_id: u64,
}

/// The value of [`SESSION_HEADER`].
#[derive(BorshSerialize, BorshDeserialize)]
struct SessionClaim {
    operator: PublicKey,
    session_id: u64,
    client_share: [u8; 32],
    /// Signs the result of [`encode_transcript`].
    signature: Signature,
}

/// The value of [`TAG_HEADER`].
#[derive(BorshSerialize, BorshDeserialize)]
struct RequestTag {
    counter: u64,
    mac: [u8; 32],
}

fn encode_transcript(parties: Parties, challenge: Challenge, client_share: [u8; 32]) -> Vec<u8> {
    encode(&(parties, challenge, client_share))
}

/// An X25519 key that is never stored.
struct EphemeralKey {
    secret: Zeroizing<[u8; 32]>,
    share: [u8; 32],
}

impl EphemeralKey {
    fn generate() -> Self {
        let secret = Zeroizing::new(rand::random());
        let share = MontgomeryPoint::mul_base_clamped(*secret).to_bytes();
        Self { secret, share }
    }

    fn derive_session_key(&self, other_share: [u8; 32], transcript: &[u8]) -> SessionKey {
        let shared_secret = MontgomeryPoint(other_share).mul_clamped(*self.secret);
        let mut hasher = blake3::Hasher::new_derive_key("shardnote 1 operator session key");
        hasher.update(shared_secret.as_bytes()).update(transcript);
        SessionKey(Zeroizing::new(hasher.finalize().into()))
    }
}

struct SessionKey(Zeroizing<[u8; 32]>);

impl SessionKey {
    /// Comparing the result takes constant time.
    fn compute_mac(&self, counter: u64, path: &str) -> blake3::Hash {
        blake3::keyed_hash(&self.0, &encode(&(counter, path)))
    }
}

fn encode_header(value: &impl BorshSerialize) -> HeaderValue {
    HeaderValue::try_from(hex::encode(encode(value))).expect("hexadecimal digits are allowed")
}

fn decode_header<T: BorshDeserialize>(header: Option<&HeaderValue>) -> Option<T> {
    decode(&hex::decode(header?.as_bytes()).ok()?).ok()
}

#[cfg(test)]
mod tests;
