//! The parameters that define a network. Their digest is the network id.

use std::{collections::BTreeSet, ops::Deref};

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::{
    amount::Amount,
    chain::{ChainId, MAX_SHARD_COUNT, NetworkId, ShardId, ZoneId},
    configuration::KnownConfigurations,
    digest::Digest,
    header::ShardStatus,
    signature::PublicKey,
    transaction::Shape,
};

/// The number of nodes of every chain.
pub const COMMITTEE_SIZE: usize = 10;
/// The number of signatures that finalize a block.
pub const QUORUM_SIZE: usize = 7;
/// The fault threshold: how many nodes of a committee may be failed or Byzantine.
pub const MAX_FAULTY_COUNT: usize = COMMITTEE_SIZE - QUORUM_SIZE;
/// The smallest number of nodes of a committee that includes a correct one.
pub const WEAK_QUORUM_SIZE: usize = MAX_FAULTY_COUNT + 1;
/// The largest supply, so that a shard's net shielded amount fits an `i64`.
pub const MAX_SUPPLY: u64 = i64::MAX as u64;
/// The size of the LtHash of a shard's entries in bytes.
pub const MULTISET_HASH_SIZE: usize = 2048;
const MAX_TIMEOUT_MS: u64 = 24 * 60 * 60 * 1000;

/// Who may know the Groth16 trapdoor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum NetworkKind {
    /// One process generated the keys and discarded the trapdoor.
    Development,
    /// The load generator keeps the trapdoor and can create money (rule GEN-2).
    Benchmark,
    /// The keys are the result of the ceremony with this digest (rule GEN-4).
    Production { transcript_digest: Digest },
}

/// The durations of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timing {
    /// The unit of the settlement promise. All timeouts of nodes scale with it.
    pub epoch_ms: u64,
    pub refund_timeout_ms: u64,
    pub anchor_window_ms: u64,
}

/// The nodes of one chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Committee {
    pub version: u64,
    /// Sorted; a signer index is a position in this list.
    pub members: Vec<PublicKey>,
}

/// An opening clear balance.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisAccount {
    pub account: PublicKey,
    pub balance: Amount,
}

/// One shard at genesis.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardGenesis {
    pub zone: ZoneId,
    /// The clear account that receives the shard's fees.
    pub treasury: PublicKey,
    pub committee: Committee,
    pub accounts: Vec<GenesisAccount>,
    pub checkpoint: Option<GenesisCheckpoint>,
}

/// Pseudorandom nullifiers and accounts that a shard of a benchmark network opens with.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisCheckpoint {
    pub nullifier_count: u32,
    /// Each account holds one minor unit.
    pub account_count: u32,
    /// The multiset hash of these entries: [`MULTISET_HASH_SIZE`] bytes.
    #[serde(with = "hex")]
    pub entries_hash: Vec<u8>,
}

/// The keys of one circuit shape.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CircuitKeys {
    #[serde(with = "hex")]
    pub verifying_key: Vec<u8>,
    /// See [`Digest::from_file_contents`].
    pub proving_key_digest: Digest,
}

/// A genesis that has not been validated.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisParameters {
    pub name: String,
    pub kind: NetworkKind,
    /// The timestamp of every chain's block 0.
    pub timestamp_ms: u64,
    /// The flat fee of every transaction.
    pub fee: Amount,
    pub timing: Timing,
    /// In the order of [`Shape::ALL`].
    pub circuits: [CircuitKeys; 3],
    pub root: Committee,
    pub zones: Vec<Committee>,
    pub shards: Vec<ShardGenesis>,
}

/// Valid [`GenesisParameters`] with their network id, and the later configurations that are known.
///
/// The fields of the parameters describe configuration 0. The methods that list or find chains answer
/// for the newest known configuration, so their results can grow at any time.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "GenesisParameters", into = "GenesisParameters")]
pub struct Genesis {
    id: NetworkId,
    supply: u64,
    parameters: GenesisParameters,
    pub(crate) configurations: KnownConfigurations,
}

/// Why parameters do not define a network.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("GEN-1: shard_count={shard_count} is not between 1 and {MAX_SHARD_COUNT}")]
    ShardCount { shard_count: usize },
    #[error(
        "GEN-1: each of the zone_count={zone_count} zones needs a shard, and each shard one of these zones"
    )]
    Topology { zone_count: usize },
    #[error(
        "GEN-1: the committee of chain={chain} must have {COMMITTEE_SIZE} valid public keys in sorted order"
    )]
    Committee { chain: ChainId },
    #[error("GEN-1: public key {key:?} appears twice on chain={chain} or on another chain")]
    RepeatedKey { chain: ChainId, key: PublicKey },
    #[error(
        "GEN-1: the treasury or account {key:?} of shard={shard} is not a curve point or has small order"
    )]
    InvalidAccount { shard: ShardId, key: PublicKey },
    #[error(
        "GEN-1: the supply must be more than the fee and at most {}",
        Amount(MAX_SUPPLY)
    )]
    Supply,
    #[error(
        "GEN-1: in {timing:?}, both timeouts must be between 4 epochs and one day, and the epoch at least 10 ms"
    )]
    Timing { timing: Timing },
    #[error(
        "GEN-3: a checkpoint needs a benchmark network and an entries_hash of {MULTISET_HASH_SIZE} bytes"
    )]
    Checkpoint,
}

impl BorshSerialize for Amount {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        BorshSerialize::serialize(&self.0, writer)
    }
}

impl NetworkKind {
    /// Returns the name of the variant, as in the network file.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Development => "development",
            Self::Benchmark => "benchmark",
            Self::Production { .. } => "production",
        }
    }
}

/// The position of a block in its chain and in time. Only the timestamp can decrease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockTime {
    pub height: u64,
    pub timestamp_ms: u64,
    /// `None` below block version 4.
    pub ledger_time_ms: Option<u64>,
}

impl BlockTime {
    /// Rule TAG-3: tells whether the block is after one of a request's two expiries.
    pub fn is_after(&self, expires_at_ms: Option<u64>, ledger_expiry_ms: Option<u64>) -> bool {
        expires_at_ms.is_some_and(|expiry_ms| self.timestamp_ms > expiry_ms)
            || (ledger_expiry_ms.is_some() && self.ledger_time_ms > ledger_expiry_ms)
    }
}

impl Timing {
    /// Returns the standard profile, scaled to `epoch_ms`. Production uses 1000.
    pub fn from_epoch_ms(epoch_ms: u64) -> Self {
        Self {
            epoch_ms,
            refund_timeout_ms: epoch_ms.saturating_mul(10),
            anchor_window_ms: epoch_ms.saturating_mul(120),
        }
    }

    /// Rule BLOCK-2: returns the least distance by which a timestamp may go back.
    pub fn min_correction_ms(&self) -> u64 {
        self.epoch_ms.saturating_mul(4)
    }

    /// Rules ANCHOR-2 and ANCHOR-3: tells whether neither `block` nor any descendant accepts the
    /// anchor of `anchor`. A later block with an earlier timestamp follows a correction, which
    /// expires all anchors, as the first block with a ledger time does.
    pub fn has_anchor_expired_at(&self, anchor: BlockTime, block: BlockTime) -> bool {
        let exceeds_window = |anchor_ms: Option<u64>, block_ms: u64| {
            let age_ms = anchor_ms.and_then(|anchor_ms| block_ms.checked_sub(anchor_ms));
            age_ms.is_none_or(|age_ms| age_ms > self.anchor_window_ms)
        };
        block.height > anchor.height
            && (exceeds_window(Some(anchor.timestamp_ms), block.timestamp_ms)
                || (block.ledger_time_ms)
                    .is_some_and(|block_ms| exceeds_window(anchor.ledger_time_ms, block_ms)))
    }
}

impl Committee {
    /// Returns the committee of a new chain.
    pub fn new(mut members: Vec<PublicKey>) -> Self {
        members.sort();
        Self {
            version: 0,
            members,
        }
    }
}

impl ShardGenesis {
    /// Returns the sum of the balances in the checkpoint.
    pub fn checkpoint_total(&self) -> u64 {
        self.checkpoint
            .as_ref()
            .map_or(0, |checkpoint| checkpoint.account_count.into())
    }

    /// Returns the sum of the opening balances, saturating.
    pub fn opening_total(&self) -> u64 {
        self.accounts
            .iter()
            .fold(self.checkpoint_total(), |total, account| {
                total.saturating_add(account.balance.0)
            })
    }
}

impl TryFrom<GenesisParameters> for Genesis {
    type Error = GenesisError;

    /// Rule GEN-1.
    fn try_from(parameters: GenesisParameters) -> Result<Self, GenesisError> {
        let (shard_count, zone_count) = (parameters.shards.len(), parameters.zones.len());
        if !(1..=MAX_SHARD_COUNT).contains(&shard_count) {
            return Err(GenesisError::ShardCount { shard_count });
        }
        let used_zones: BTreeSet<_> = parameters
            .shards
            .iter()
            .map(|shard| usize::from(shard.zone.0))
            .collect();
        if !used_zones.into_iter().eq(0..zone_count) {
            return Err(GenesisError::Topology { zone_count });
        }
        let timing = parameters.timing;
        let timeout_range = timing.epoch_ms.saturating_mul(4)..=MAX_TIMEOUT_MS;
        if timing.epoch_ms < 10
            || !timeout_range.contains(&timing.refund_timeout_ms)
            || !timeout_range.contains(&timing.anchor_window_ms)
        {
            return Err(GenesisError::Timing { timing });
        }
        let mut checkpoints = parameters.shards.iter().flat_map(|shard| &shard.checkpoint);
        if checkpoints.any(|checkpoint| {
            parameters.kind != NetworkKind::Benchmark
                || checkpoint.entries_hash.len() != MULTISET_HASH_SIZE
        }) {
            return Err(GenesisError::Checkpoint);
        }
        let supply = parameters
            .shards
            .iter()
            .map(ShardGenesis::opening_total)
            .fold(0, u64::saturating_add);
        if supply <= parameters.fee.0 || supply > MAX_SUPPLY {
            return Err(GenesisError::Supply);
        }
        let genesis = Self {
            id: Digest::from_value("shardnote 1 genesis", &parameters),
            supply,
            parameters,
            configurations: KnownConfigurations::default(),
        };
        genesis.check_keys()?;
        Ok(genesis)
    }
}

impl Genesis {
    /// Rule BLOCK-2: a timestamp is after its parent's, or is a correction.
    pub fn allows_timestamp(&self, parent_timestamp_ms: u64, timestamp_ms: u64) -> bool {
        timestamp_ms > parent_timestamp_ms || self.is_correction(parent_timestamp_ms, timestamp_ms)
    }

    /// Tells whether `timestamp_ms` is so far before its parent's that no voter accepts both unless
    /// its clock has stepped. A clock that was reset to before the genesis corrects nothing.
    pub fn is_correction(&self, parent_timestamp_ms: u64, timestamp_ms: u64) -> bool {
        timestamp_ms > self.timestamp_ms
            && parent_timestamp_ms.saturating_sub(timestamp_ms) >= self.timing.min_correction_ms()
    }

    /// Returns the network id.
    pub fn id(&self) -> &NetworkId {
        &self.id
    }

    /// Returns the total of all money, which never changes.
    pub fn supply(&self) -> u64 {
        self.supply
    }

    /// Returns the keys of `shape`.
    pub fn get_circuit_keys(&self, shape: Shape) -> &CircuitKeys {
        &self.circuits[shape as usize]
    }

    /// Returns `None` if the shard does not exist.
    pub fn get_shard(&self, shard: ShardId) -> Option<&ShardGenesis> {
        self.list_shards_at(u64::MAX).nth(shard.0.into())
    }

    /// Returns the number of shards.
    pub fn shard_count(&self) -> usize {
        self.list_shards_at(u64::MAX).count()
    }

    /// Returns the number of zones.
    pub fn zone_count(&self) -> usize {
        self.list_zones_at(u64::MAX).count()
    }

    /// Rule GROW-2: tells whether a configuration has added the shard of `status`, and the shard has not
    /// reported a mint yet.
    pub fn is_pending(&self, status: &ShardStatus) -> bool {
        status.minted_epoch == 0 && usize::from(status.shard.0) >= self.shards.len()
    }

    /// Returns all shards in order.
    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shard_count() as u8).map(ShardId)
    }

    /// Returns the root, then the zones, then the shards.
    pub fn list_chains(&self) -> impl Iterator<Item = ChainId> + use<> {
        self.list_chains_at(self.newest_stamp().number)
    }

    /// Returns `None` if the chain does not exist.
    pub fn get_committee(&self, chain: ChainId) -> Option<&Committee> {
        match chain {
            ChainId::Root => Some(&self.root),
            ChainId::Zone(zone) => self.list_zones_at(u64::MAX).nth(zone.0.into()),
            ChainId::Shard(shard) => self.get_shard(shard).map(|shard| &shard.committee),
        }
    }

    /// Returns the chain that certifies `chain`.
    pub fn get_parent(&self, chain: ChainId) -> Option<ChainId> {
        match chain {
            ChainId::Root => None,
            ChainId::Zone(_) => self.get_committee(chain).map(|_| ChainId::Root),
            ChainId::Shard(shard) => self.get_shard(shard).map(|shard| ChainId::Zone(shard.zone)),
        }
    }

    /// Returns the chains that `chain` certifies, in order.
    pub fn list_children(&self, chain: ChainId) -> impl Iterator<Item = ChainId> {
        self.list_chains()
            .filter(move |child| self.get_parent(*child) == Some(chain))
    }

    /// Rule GEN-1 for a new network. One of release 0.1.0 may have such an account in its id.
    pub fn check_accounts(&self) -> Result<(), GenesisError> {
        for (shard, shard_genesis) in self.list_shards().zip(&self.shards) {
            let keys = shard_genesis.accounts.iter().map(|entry| entry.account);
            if let Some(key) = keys
                .chain([shard_genesis.treasury])
                .find(|key| !key.is_valid())
            {
                return Err(GenesisError::InvalidAccount { shard, key });
            }
        }
        Ok(())
    }

    fn check_keys(&self) -> Result<(), GenesisError> {
        let mut node_keys = BTreeSet::new();
        for chain in self.list_chains() {
            let members = &self
                .get_committee(chain)
                .expect("the chain is listed")
                .members;
            if members.len() != COMMITTEE_SIZE
                || !members.is_sorted()
                || !members.iter().all(PublicKey::is_valid)
            {
                return Err(GenesisError::Committee { chain });
            }
            if let Some(&key) = members.iter().find(|key| !node_keys.insert(**key)) {
                return Err(GenesisError::RepeatedKey { chain, key });
            }
        }
        for (shard, shard_genesis) in self.list_shards().zip(&self.shards) {
            let mut accounts = BTreeSet::new();
            if let Some(entry) = shard_genesis
                .accounts
                .iter()
                .find(|entry| !accounts.insert(entry.account))
            {
                return Err(GenesisError::RepeatedKey {
                    chain: ChainId::Shard(shard),
                    key: entry.account,
                });
            }
        }
        Ok(())
    }
}

/// Two values are equal if they define one network, however many of its configurations each knows.
impl PartialEq for Genesis {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for Genesis {}

impl Deref for Genesis {
    type Target = GenesisParameters;

    fn deref(&self) -> &GenesisParameters {
        &self.parameters
    }
}

impl From<Genesis> for GenesisParameters {
    fn from(genesis: Genesis) -> Self {
        genesis.parameters
    }
}
