//! Block headers. A block's digest is the digest of its header.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    chain::{ChainId, ShardId},
    configuration::ApprovedConfiguration,
    digest::Digest,
    field::FieldElement,
    genesis::{BlockTime, Genesis},
    recovery::RecoveryFields,
    settlement::{AcceptMask, AnchorOpening, BatchContents, BatchHeader},
};

/// Each block version has one discriminant for each variant of [`Summary`].
const TIER_COUNT: u8 = 3;
/// The protocol version of configuration 0. Blocks hold it, so it stays when that of programs rises.
const GENESIS_PROTOCOL_VERSION: u32 = 3;

/// What consensus and the proposer's clock contribute to a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockContext {
    /// Milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    pub committee_version: u64,
    /// The consensus view in which the block was proposed.
    pub view: u64,
    pub parent_view: u64,
    /// The proposer's index in the committee.
    pub leader_index: u8,
}

/// Selects the formats and the execution rules of a block. Block 0 always has version 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BlockVersion {
    V1 = 1,
    V2 = 2,
    /// Only on the root, after a correction (rule MASK-4).
    V3 = 3,
    /// Has a [`HeaderExtension`].
    V4 = 4,
}

/// The header of a block of any tier.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// Encoded in the discriminant of `summary`.
    pub version: BlockVersion,
    pub chain: ChainId,
    /// On the root chain, the epoch number.
    pub height: u64,
    /// The parent's digest; the network id at height 0.
    pub parent: Digest,
    pub context: BlockContext,
    pub body_digest: Digest,
    /// Commits to the chain's whole state after this block.
    pub state_digest: Digest,
    pub summary: Summary,
    /// `None` in version 1, and until the chain has recorded a key change of a chain that it cites.
    pub cited_committees: Option<CitedCommitteesDigest>,
    /// Only in version 3, until every shard has reported its mint of the last correction.
    pub uncorrected_clock: Option<Box<UncorrectedClock>>,
    /// Present exactly from version 4 on.
    pub extension: Option<Box<HeaderExtension>>,
}

/// The fields that block version 4 appends to a header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderExtension {
    pub stamp: ConfigurationStamp,
    /// Rule SEAL-4: ledger time minus the root's active time. It is 0 on a zone, which has no
    /// ledger time.
    pub ledger_offset_ms: u64,
    pub recovery: RecoveryFields,
    /// In the order of the shards. Empty except on the root.
    pub draining_shards: Vec<DrainingShard>,
    /// Rule CONFIG-1: the configuration that this root block records. Such a block is never pruned.
    pub configuration: Option<Box<ApprovedConfiguration>>,
}

/// Rule MASK-6: a shard whose backlog the root has recently been deciding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DrainingShard {
    pub shard: ShardId,
    /// Of the last seal that decided a late batch of the shard.
    pub active_time_ms: u64,
}

/// Rule BLOCK-6: names the configuration of the network under which a block is executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConfigurationStamp {
    pub number: u64,
    pub digest: Digest,
    /// In minor units.
    pub fee: u64,
    pub protocol_version: u32,
}

/// Rule MASK-4: the root's clock from before a correction, which still dates the seals for some shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UncorrectedClock {
    /// The height of the last correction.
    pub epoch: u64,
    /// The clock's time minus the root's active time.
    pub offset_ms: u64,
    /// The shards that have not reported a mint of `epoch` or later.
    pub shards: AcceptMask,
}

/// Commits to the keys with which a chain verifies reports or mints (rule SEAT-8).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CitedCommitteesDigest {
    /// The last block that changed them. It is never pruned.
    pub height: u64,
    pub digest: Digest,
}

/// What other chains and wallets need to know of a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Summary {
    Shard(Box<ShardSummary>),
    Zone(ZoneSummary),
    Root(Seal),
}

/// A shard after one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardSummary {
    pub local_root: FieldElement,
    /// The number of leaves of the local tree.
    pub batch_count: u64,
    /// This block's batch, if it has outputs.
    pub batch: Option<BatchContents>,
    pub minted_epoch: u64,
    /// The seal of `minted_epoch`.
    pub minted_seal: Seal,
    /// The sum of all clear balances.
    pub clear_total: u64,
    /// Shielded minus unshielded amounts and private fees. Receipts can make it negative.
    pub net_shielded: i64,
}

/// A zone after one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ZoneSummary {
    /// The number of batches that the zone has certified, `batches` included.
    pub batch_count: u64,
    /// The batches that this block certifies.
    pub batches: Vec<BatchHeader>,
    /// The newest status of each of the zone's shards.
    pub shards: Vec<ShardStatus>,
}

/// Rule SEAL-2: a longer gap between two seals counts as a stall of the root.
pub const MAX_ACTIVE_EPOCH_COUNT: u64 = 2;

/// The receipt tree at the end of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    pub receipt_root: FieldElement,
    /// The number of leaves of the receipt tree.
    pub leaf_count: u64,
    /// The root's running time since genesis, which excludes its stalls (rule SEAL-2).
    pub active_time_ms: u64,
}

/// The newest block of a shard that a parent chain knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub height: u64,
    pub timestamp_ms: u64,
    pub batch_count: u64,
    pub minted_epoch: u64,
    /// The `active_time_ms` of the seal of `minted_epoch`.
    pub minted_active_time_ms: u64,
    pub clear_total: u64,
    pub net_shielded: i64,
}

/// How much of a child chain its parent has recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChildProgress {
    pub chain: ChainId,
    /// The height of the newest reported block.
    pub height: u64,
    /// The number of batches up to that block.
    pub batch_count: u64,
}

/// Rule BLOCK-4: returns the `state_digest` of a chain whose state is `state`.
pub fn compute_state_digest(state: &impl BorshSerialize) -> Digest {
    Digest::from_value("shardnote 1 state", state)
}

/// Rule SUPPLY-3: returns the value of all notes. It is negative only if a committee has created money.
pub fn compute_private_pool(shards: &[ShardStatus]) -> i128 {
    shards
        .iter()
        .map(|status| i128::from(status.net_shielded))
        .sum()
}

impl ConfigurationStamp {
    /// Returns the stamp of configuration 0, which is the genesis.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self {
            number: 0,
            digest: *genesis.id(),
            fee: genesis.fee.0,
            protocol_version: GENESIS_PROTOCOL_VERSION,
        }
    }
}

impl ChildProgress {
    /// Returns the progress of `chain` before its first report.
    pub fn at_genesis(chain: ChainId) -> Self {
        Self {
            chain,
            height: 0,
            batch_count: 0,
        }
    }
}

impl ShardStatus {
    /// Rule GROW-1: returns the status of a shard that a configuration has added, before its first report.
    pub fn create_unreported(shard: ShardId) -> Self {
        Self {
            shard,
            height: 0,
            timestamp_ms: 0,
            batch_count: 0,
            minted_epoch: 0,
            minted_active_time_ms: 0,
            clear_total: 0,
            net_shielded: 0,
        }
    }

    /// Returns what the zone records of the shard's chain with this status.
    pub fn progress(&self) -> ChildProgress {
        ChildProgress {
            chain: ChainId::Shard(self.shard),
            height: self.height,
            batch_count: self.batch_count,
        }
    }

    /// Returns how far the shard's reported mint is behind the root at `active_time_ms`.
    pub fn get_mint_lag_ms(&self, active_time_ms: u64) -> u64 {
        active_time_ms.saturating_sub(self.minted_active_time_ms)
    }
}

impl BlockVersion {
    /// The highest version that this release supports.
    pub const NEWEST: Self = Self::V4;
}

impl fmt::Display for BlockVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (*self as u8).fmt(formatter)
    }
}

impl BorshSerialize for Header {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.chain, self.height, self.parent, self.context).serialize(writer)?;
        (self.body_digest, self.state_digest).serialize(writer)?;
        let first_discriminant = (self.version as u8 - 1) * TIER_COUNT;
        match &self.summary {
            Summary::Shard(summary) => (first_discriminant, summary).serialize(writer),
            Summary::Zone(summary) => (first_discriminant + 1, summary).serialize(writer),
            Summary::Root(seal) => (first_discriminant + 2, seal).serialize(writer),
        }?;
        match self.version {
            BlockVersion::V1 => Ok(()),
            BlockVersion::V2 => self.cited_committees.serialize(writer),
            BlockVersion::V3 => (self.cited_committees, &self.uncorrected_clock).serialize(writer),
            BlockVersion::V4 => {
                let extension = (self.extension.as_ref())
                    .ok_or_else(|| io::Error::other("a header of version 4 lacks its extension"))?;
                (self.cited_committees, extension).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (chain, height, parent, context, body_digest, state_digest) =
            BorshDeserialize::deserialize_reader(reader)?;
        let discriminant = u8::deserialize_reader(reader)?;
        let version = match discriminant / TIER_COUNT + 1 {
            1 => BlockVersion::V1,
            2 => BlockVersion::V2,
            3 => BlockVersion::V3,
            4 => BlockVersion::V4,
            version => {
                let newest = BlockVersion::NEWEST;
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    format!(
                        "block_version={version} is above {newest}, the newest that this release supports"
                    ),
                ));
            }
        };
        let summary = match discriminant % TIER_COUNT {
            0 => Summary::Shard(BorshDeserialize::deserialize_reader(reader)?),
            1 => Summary::Zone(BorshDeserialize::deserialize_reader(reader)?),
            _ => Summary::Root(BorshDeserialize::deserialize_reader(reader)?),
        };
        Ok(Self {
            version,
            chain,
            height,
            parent,
            context,
            body_digest,
            state_digest,
            summary,
            cited_committees: match version {
                BlockVersion::V1 => None,
                _ => BorshDeserialize::deserialize_reader(reader)?,
            },
            uncorrected_clock: match version {
                BlockVersion::V3 => BorshDeserialize::deserialize_reader(reader)?,
                _ => None,
            },
            extension: (version >= BlockVersion::V4)
                .then(|| BorshDeserialize::deserialize_reader(reader))
                .transpose()?,
        })
    }
}

impl Header {
    /// Returns the block digest, which certificates sign.
    pub fn compute_digest(&self) -> Digest {
        let context = match self.version {
            BlockVersion::V1 => "shardnote 1 header",
            BlockVersion::V2 => "shardnote 2 header",
            BlockVersion::V3 => "shardnote 3 header",
            BlockVersion::V4 => "shardnote 4 header",
        };
        Digest::from_value(context, self)
    }

    /// Tells whether the block records a key change of a chain that it cites.
    pub fn records_key_change(&self) -> bool {
        (self.cited_committees).is_some_and(|cited| cited.height == self.height)
    }

    /// Returns the stamp, or `None` below version 4.
    pub fn stamp(&self) -> Option<&ConfigurationStamp> {
        Some(&self.extension.as_ref()?.stamp)
    }

    /// Returns the number of the block's configuration.
    pub fn configuration_number(&self) -> u64 {
        self.stamp().map_or(0, |stamp| stamp.number)
    }

    /// Returns [`HeaderExtension::configuration`].
    pub fn recorded_configuration(&self) -> Option<&ApprovedConfiguration> {
        self.extension.as_ref()?.configuration.as_deref()
    }

    /// Returns the shard and its summary, or `None` on another tier.
    pub fn shard_summary(&self) -> Option<(ShardId, &ShardSummary)> {
        match (self.chain, &self.summary) {
            (ChainId::Shard(shard), Summary::Shard(summary)) => Some((shard, summary)),
            _ => None,
        }
    }

    /// Returns the zone summary, or `None` on another tier.
    pub fn zone_summary(&self) -> Option<&ZoneSummary> {
        match &self.summary {
            Summary::Zone(summary) => Some(summary),
            _ => None,
        }
    }

    /// Returns the seal of a root block, or `None` on another tier.
    pub fn seal(&self) -> Option<&Seal> {
        match &self.summary {
            Summary::Root(seal) => Some(seal),
            _ => None,
        }
    }

    /// Returns the root's active time in a seal or in the seal that a shard has minted, or `None`
    /// on a zone.
    pub fn active_time_ms(&self) -> Option<u64> {
        match &self.summary {
            Summary::Root(seal) => Some(seal.active_time_ms),
            Summary::Shard(summary) => Some(summary.minted_seal.active_time_ms),
            Summary::Zone(_) => None,
        }
    }

    /// Rule SEAL-4: returns the ledger time, which never decreases along a chain. It is `None` on a
    /// zone and below version 4.
    pub fn ledger_time_ms(&self) -> Option<u64> {
        Some(
            self.active_time_ms()?
                .saturating_add(self.ledger_offset_ms()?),
        )
    }

    /// Returns [`HeaderExtension::ledger_offset_ms`], or `None` below version 4.
    pub fn ledger_offset_ms(&self) -> Option<u64> {
        Some(self.extension.as_ref()?.ledger_offset_ms)
    }

    /// Returns [`HeaderExtension::draining_shards`], or none below version 4.
    pub fn draining_shards(&self) -> &[DrainingShard] {
        (self.extension.as_ref()).map_or(&[], |extension| &extension.draining_shards)
    }

    /// Returns what decides the expiry of the block's anchor.
    pub fn block_time(&self) -> BlockTime {
        BlockTime {
            height: self.height,
            timestamp_ms: self.context.timestamp_ms,
            ledger_time_ms: self.ledger_time_ms(),
        }
    }

    /// Returns the anchor of a shard block.
    pub fn anchor_opening(&self) -> Option<AnchorOpening> {
        let (shard, summary) = self.shard_summary()?;
        Some(AnchorOpening {
            local_root: summary.local_root,
            receipt_root: summary.minted_seal.receipt_root,
            shard,
            height: self.height,
        })
    }

    /// Returns the batch of a shard block that has outputs.
    pub fn batch_header(&self) -> Option<BatchHeader> {
        let (source_shard, summary) = self.shard_summary()?;
        Some(BatchHeader {
            source_shard,
            index: summary.batch_count.checked_sub(1)?,
            height: self.height,
            timestamp_ms: self.context.timestamp_ms,
            ledger_time_ms: self.ledger_time_ms(),
            contents: summary.batch?,
        })
    }

    /// Returns the status that a shard block reports.
    pub fn shard_status(&self) -> Option<ShardStatus> {
        let (shard, summary) = self.shard_summary()?;
        Some(ShardStatus {
            shard,
            height: self.height,
            timestamp_ms: self.context.timestamp_ms,
            batch_count: summary.batch_count,
            minted_epoch: summary.minted_epoch,
            minted_active_time_ms: summary.minted_seal.active_time_ms,
            clear_total: summary.clear_total,
            net_shielded: summary.net_shielded,
        })
    }
}
