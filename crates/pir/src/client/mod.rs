//! The wallet's side: creates requests and checks replies, without I/O.

mod manifest;
mod notes;
mod payer_records;
mod plan;
mod rows;
mod tags;

use borsh::BorshDeserialize;
use rand::CryptoRng;
use shardnote_protocol::{chain::NetworkId, encoding::decode};

pub use self::{
    manifest::{Manifest, ManifestExchange},
    notes::BatchSlice,
    payer_records::PayerRecordId,
    plan::Capacity,
    tags::Matches,
};
use crate::{
    messages::{Method, PEER_COUNT, PublicKeyBytes, Reply, SealedKey},
    query_key::QueryKey,
};

/// The peers of one call. The entry gateway must be a fourth operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operators {
    pub network_id: NetworkId,
    /// The X25519 keys from the network file.
    pub peer_keys: [PublicKeyBytes; PEER_COUNT],
}

/// A request for the entry gateway.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    pub method: Method,
    /// The `data` of the request's `Payload`.
    pub request: Vec<u8>,
}

/// Why an exchange did not advance. No variant depends on the selected rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    #[error("the entry gateway reports that peer_index={peer_index} did not answer")]
    PeerUnreachable { peer_index: usize },
    #[error("the reply is invalid: an operator has other tables, or corrupted its answer")]
    InvalidReply,
    #[error("the operator key of peer_index={peer_index} is repeated or has small order")]
    InvalidOperatorKey { peer_index: usize },
    #[error("the exchange has a call without an accepted reply")]
    Incomplete,
}

/// A read that takes zero or more calls, one after another.
pub trait Exchange {
    type Output;

    /// Returns the first call without an accepted reply, or `None` if there is none. Each result
    /// has 3 fresh keys, so a failed call is repeated by calling this again, with any `operators`.
    fn create_call(
        &mut self,
        operators: &Operators,
        rng: &mut impl CryptoRng,
    ) -> Result<Option<Call>, QueryError>;

    /// Rule LIGHT-2: checks every byte of the reply to the newest call.
    fn accept_reply(&mut self, reply: &[u8]) -> Result<(), QueryError>;

    /// Decodes the accepted replies. They are invalid only if all 4 operators agreed on false tables.
    fn finish(self) -> Result<Self::Output, QueryError>;
}

pub(crate) type QueryKeys = [QueryKey; PEER_COUNT];

impl Operators {
    pub(crate) fn generate_keys(
        &self,
        rng: &mut impl CryptoRng,
    ) -> Result<(QueryKeys, [SealedKey; PEER_COUNT]), QueryError> {
        let (mut keys, mut sealed_keys) = <(QueryKeys, [SealedKey; PEER_COUNT])>::default();
        for (peer_index, &operator_key) in self.peer_keys.iter().enumerate() {
            (keys[peer_index], sealed_keys[peer_index]) =
                QueryKey::generate(&self.network_id, operator_key, rng)
                    .filter(|_| !self.peer_keys[..peer_index].contains(&operator_key))
                    .ok_or(QueryError::InvalidOperatorKey { peer_index })?;
        }
        Ok((keys, sealed_keys))
    }
}

fn decode_reply<T: BorshDeserialize>(reply: &[u8]) -> Result<T, QueryError> {
    let reply: Reply<T> = decode(reply).map_err(|_| QueryError::InvalidReply)?;
    reply.map_err(|failure| match failure.peer_index.into() {
        peer_index @ ..PEER_COUNT => QueryError::PeerUnreachable { peer_index },
        _ => QueryError::InvalidReply,
    })
}
