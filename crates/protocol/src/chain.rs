//! Identifiers of networks, shards, zones and chains.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::{digest::Digest, field::FieldElement};

/// A shard index has 7 bits in the circuit, and an accept mask has one bit for each.
pub const MAX_SHARD_COUNT: usize = 128;

/// The digest of a network's genesis.
pub type NetworkId = Digest;

/// The index of a shard. `Genesis::shard` tells whether it exists.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    Zeroize,
)]
pub struct ShardId(pub u8);

/// The index of a zone.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ZoneId(pub u8);

/// One chain of the hierarchy, written `root`, `zone-0` or `shard-0`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub enum ChainId {
    Root,
    Zone(ZoneId),
    Shard(ShardId),
}

/// The text is not the name of a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("chain={text:?} is not \"root\", \"zone-N\" or \"shard-N\"")]
pub struct ParseChainError {
    text: String,
}

impl From<ShardId> for FieldElement {
    fn from(shard: ShardId) -> Self {
        u64::from(shard.0).into()
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for ChainId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Root => formatter.pad("root"),
            Self::Zone(zone) => formatter.pad(&format!("zone-{}", zone.0)),
            Self::Shard(shard) => formatter.pad(&format!("shard-{shard}")),
        }
    }
}

impl FromStr for ChainId {
    type Err = ParseChainError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text
            .split_once('-')
            .map(|(tier, index)| (tier, index.parse()))
        {
            None if text == "root" => Ok(Self::Root),
            Some(("zone", Ok(index))) => Ok(Self::Zone(ZoneId(index))),
            Some(("shard", Ok(index))) => Ok(Self::Shard(ShardId(index))),
            _ => Err(ParseChainError { text: text.into() }),
        }
    }
}

impl TryFrom<String> for ChainId {
    type Error = ParseChainError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<ChainId> for String {
    fn from(chain: ChainId) -> Self {
        chain.to_string()
    }
}
