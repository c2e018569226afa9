//! The changes to a running network that the root chain records (rules CONFIG-1 to CONFIG-4).
//!
//! Configuration 0 is the genesis. Each later one names the digest of its predecessor, so the stamp in a
//! certified root header authenticates all configurations up to its own.

mod download;
mod known;
mod rules;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::download::ConfigurationDownload;
pub(crate) use self::known::KnownConfigurations;
use crate::{
    certificate::CertificateError,
    chain::{ChainId, MAX_SHARD_COUNT, NetworkId, ShardId, ZoneId},
    digest::Digest,
    encoding::encode,
    genesis::COMMITTEE_SIZE,
    header::Header,
    key_change::Seats,
    network::NodeEndpoint,
    quorum::verify_quorum,
    signature::{PublicKey, Signature, SigningKey},
};

/// A configuration is in one root header, which shards and wallets receive. This fits 40 committees.
pub const MAX_CONFIGURATION_SIZE: usize = 48 << 10;
/// Bounds what every verifier stores.
pub const MAX_CONFIGURATION_COUNT: u64 = 1024;
/// A zone or the root gains no child beyond this count. Its nodes reserve the connections at their start.
pub const MAX_GROWN_CHILD_COUNT: usize = 16;
/// Rule CONFIG-1. An approval cannot be withdrawn, so it must expire within 90 days.
pub const MAX_APPROVAL_LIFETIME_MS: u64 = 90 * 24 * 3_600_000;
/// The weight of a shard for which no configuration has set one.
pub const DEFAULT_SHARD_WEIGHT: u16 = 100;

/// The difference between two consecutive configurations.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Configuration {
    pub number: u64,
    /// The network id in configuration 1.
    pub previous_digest: Digest,
    /// The approvals count only in a block with an earlier timestamp.
    pub expires_at_ms: u64,
    pub changes: Vec<Change>,
}

/// One change of a configuration. A new chain takes the next free index.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Change {
    AddZone {
        /// Sorted by key.
        nodes: Vec<NodeEndpoint>,
    },
    /// Rule GROW-1: the shard opens without money.
    AddShard {
        zone: ZoneId,
        treasury: PublicKey,
        /// Sorted by key.
        nodes: Vec<NodeEndpoint>,
    },
    /// New wallets choose a shard with a probability in proportion to its weight.
    SetWeight { shard: ShardId, weight: u16 },
}

/// A configuration with the signatures of the root's seats.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApprovedConfiguration {
    /// Signer indexes, strictly increasing, with their signatures.
    pub approvals: Vec<(u8, Signature)>,
    pub configuration: Configuration,
}

/// Rule CONFIG-1: the branch of the root on which approvals count. A recovery of the root can undo a
/// configuration, and its operators may then delete the keys of its chains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ApprovalScope {
    pub network_id: NetworkId,
    /// The digest of the root's last recovery record.
    pub root_record: Option<Digest>,
}

/// Why a configuration cannot be recorded or adopted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigurationError {
    /// Not a verdict: the caller must fetch the configuration.
    #[error("CONFIG-3: the configuration with number={number} is not known yet")]
    Unknown { number: u64 },
    #[error("CONFIG-3: another configuration has number={number}")]
    Conflict { number: u64 },
    #[error(
        "CONFIG-1: the configuration with number={number} does not follow the one with previous_number={previous_number}"
    )]
    NotNext { number: u64, previous_number: u64 },
    #[error("CONFIG-1: the approvals have expired at expires_at_ms={expires_at_ms}")]
    Expired { expires_at_ms: u64 },
    #[error("CONFIG-1: expires_at_ms={expires_at_ms} is more than 90 days after now_ms={now_ms}")]
    DistantExpiry { expires_at_ms: u64, now_ms: u64 },
    #[error(
        "CONFIG-1: the root's current keys have not approved the configuration since its last recovery: {cause}"
    )]
    Unapproved { cause: Box<CertificateError> },
    #[error("CONFIG-2: the configuration has no change")]
    Empty,
    #[error(
        "CONFIG-2: the configuration has size={size} bytes; the limit is {MAX_CONFIGURATION_SIZE}, so split it"
    )]
    TooLarge { size: usize },
    #[error(
        "CONFIG-2: the network has reached its limit of {MAX_CONFIGURATION_COUNT} configurations"
    )]
    TooMany,
    #[error("CONFIG-2: the network would have more than {MAX_SHARD_COUNT} shards")]
    TooManyShards,
    #[error("CONFIG-2: chain={chain} would have more than {MAX_GROWN_CHILD_COUNT} children")]
    TooManyChildren { chain: ChainId },
    #[error("CONFIG-2: chain={chain} does not exist")]
    UnknownChain { chain: ChainId },
    #[error("CONFIG-2: the new chain={chain} has no shard")]
    EmptyZone { chain: ChainId },
    #[error(
        "CONFIG-2: the committee of chain={chain} must have {COMMITTEE_SIZE} valid public keys in sorted order"
    )]
    Committee { chain: ChainId },
    #[error("CONFIG-2: public_key={key:?} of chain={chain} has had a seat before")]
    RepeatedKey { chain: ChainId, key: PublicKey },
    #[error("CONFIG-2: the treasury of chain={chain} is not a curve point or has small order")]
    InvalidTreasury { chain: ChainId },
    #[error("CONFIG-2: every shard would have weight=0, so nobody could create a wallet")]
    NoOpenShard,
}

impl ApprovalScope {
    /// Returns the scope of the root block with `header`, and of its children up to the next record.
    pub fn from_header(network_id: NetworkId, header: &Header) -> Self {
        Self {
            network_id,
            root_record: header.last_record().map(|record| record.digest),
        }
    }
}

impl Change {
    /// The nodes of the chain that the change adds.
    pub fn nodes(&self) -> &[NodeEndpoint] {
        match self {
            Self::AddZone { nodes } | Self::AddShard { nodes, .. } => nodes,
            Self::SetWeight { .. } => &[],
        }
    }
}

impl Configuration {
    /// Returns the digest that stamps and approvals name.
    pub fn compute_digest(&self) -> Digest {
        Digest::from_value("shardnote 4 configuration", self)
    }

    /// Rule CONFIG-1: the expiry is after `now_ms`, by at most [`MAX_APPROVAL_LIFETIME_MS`].
    pub fn check_expiry(&self, now_ms: u64) -> Result<(), ConfigurationError> {
        let expires_at_ms = self.expires_at_ms;
        match expires_at_ms.saturating_sub(now_ms) {
            0 => Err(ConfigurationError::Expired { expires_at_ms }),
            1..=MAX_APPROVAL_LIFETIME_MS => Ok(()),
            _ => Err(ConfigurationError::DistantExpiry {
                expires_at_ms,
                now_ms,
            }),
        }
    }

    /// Returns the nodes of the new chains.
    pub fn list_nodes(&self) -> impl Iterator<Item = &NodeEndpoint> {
        self.changes.iter().flat_map(Change::nodes)
    }

    /// Returns the number of new zones.
    pub fn count_zones(&self) -> usize {
        (self.changes.iter())
            .filter(|change| matches!(change, Change::AddZone { .. }))
            .count()
    }
}

impl ApprovedConfiguration {
    /// Returns `configuration` without an approval.
    pub fn new(configuration: Configuration) -> Self {
        Self {
            approvals: Vec::new(),
            configuration,
        }
    }

    /// Adds the approval of `key`, and returns its signer index, if it has one of the root's `seats`.
    pub fn add_approval(
        &mut self,
        scope: &ApprovalScope,
        seats: &Seats,
        key: &SigningKey,
    ) -> Option<u8> {
        let public_key = key.public_key();
        let index = seats.members.iter().position(|key| *key == public_key)? as u8;
        let (namespace, message) = self.encode_approval(scope);
        self.approvals.retain(|(signer, _)| *signer != index);
        (self.approvals).push((index, key.sign(&namespace, &message.0)));
        self.approvals.sort_by_key(|(signer, _)| *signer);
        Some(index)
    }

    /// Tells whether `approval` is a signature by the key that its signer index has in `seats`.
    pub fn verify_approval(
        &self,
        scope: &ApprovalScope,
        seats: &Seats,
        (signer_index, signature): &(u8, Signature),
    ) -> bool {
        let (namespace, message) = self.encode_approval(scope);
        (seats.members.get(usize::from(*signer_index)))
            .is_some_and(|key| key.verify(&namespace, &message.0, signature))
    }

    /// Rule CONFIG-1: 7 of the root's `seats` have approved, with an expiry that is valid at `timestamp_ms`.
    pub fn verify_approvals(
        &self,
        scope: &ApprovalScope,
        seats: &Seats,
        timestamp_ms: u64,
    ) -> Result<(), ConfigurationError> {
        self.configuration.check_expiry(timestamp_ms)?;
        let (namespace, message) = self.encode_approval(scope);
        verify_quorum(&seats.members, &namespace, &message.0, &self.approvals).map_err(|cause| {
            let cause = Box::new(cause);
            ConfigurationError::Unapproved { cause }
        })
    }

    /// Returns the namespace and the message that approvals sign.
    fn encode_approval(&self, scope: &ApprovalScope) -> (Vec<u8>, Digest) {
        let mut namespace = encode(&("shardnote 4 configuration approval", scope.network_id));
        namespace.extend(scope.root_record.iter().flat_map(|digest| digest.0));
        (namespace, self.configuration.compute_digest())
    }
}
