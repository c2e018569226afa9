//! Why a step of the key generation or of signing is refused.

use shardnote_protocol::{amount::Amount, chain::NetworkId, signature::PublicKey};

use crate::keys::MAX_OFFICER_COUNT;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReserveError {
    #[error(
        "threshold={threshold} and officer_count={officer_count} must satisfy 2 <= threshold <= officer_count <= {MAX_OFFICER_COUNT}"
    )]
    InvalidThreshold { threshold: u16, officer_count: u16 },
    #[error("officer={officer} is not between 1 and officer_count={officer_count}")]
    UnknownOfficer { officer: u16, officer_count: u16 },
    #[error(
        "the announcement of officer={officer} is invalid, or belongs to another key generation"
    )]
    InvalidAnnouncement { officer: u16 },
    #[error(
        "an announcement has changed since this officer sent its shares; start again with new directories"
    )]
    AnnouncementChanged,
    #[error("the shares from officer={officer} are invalid, or belong to another key generation")]
    InvalidShares { officer: u16 },
    #[error("the order is for network_id={network_id}, and the network file has {expected_id}")]
    WrongNetwork {
        network_id: NetworkId,
        expected_id: NetworkId,
    },
    #[error("the order debits account={account:?}, which is not this reserve")]
    WrongAccount { account: PublicKey },
    #[error(
        "the order needs a number from 1, an existing shard, a valid payee, and an amount between 0.01 and the supply"
    )]
    InvalidOrder,
    #[error(
        "amount={amount} is no round tranche: it must be a multiple of 100.00 with at most 2 significant digits, because it is public"
    )]
    UnroundTranche { amount: Amount },
    #[error("a key or a message is invalid: {0}")]
    Frost(#[from] frost_ed25519::Error),
}

pub(crate) type Result<T> = std::result::Result<T, ReserveError>;
