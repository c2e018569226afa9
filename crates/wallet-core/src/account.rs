//! The public parameters and the viewing keys of one wallet.

use std::sync::Arc;

use rand::RngExt;
use shardnote_protocol::{
    address::{Address, ClearAddress},
    chain::ShardId,
    committee_tracker::CommitteeTracker,
    genesis::Genesis,
    keys::{Diversifier, ViewingKey},
    signature::PublicKey,
};

use crate::error::{Result, WalletError};

/// What scanning and the store know of the wallet. It cannot spend.
pub struct Account {
    pub genesis: Arc<Genesis>,
    /// Verifies everything that gateways send. Each write of the store saves what it has learned.
    pub committees: CommitteeTracker,
    pub shard: ShardId,
    pub viewing_key: ViewingKey,
    pub clear_account: PublicKey,
}

impl Account {
    pub fn derive_default_address(&self) -> Address {
        (self.viewing_key).derive_address(self.shard, self.viewing_key.derive_diversifier(0))
    }

    /// Returns a fresh address that nobody can link to the wallet's others.
    pub fn generate_address(&self) -> Address {
        self.viewing_key
            .derive_address(self.shard, Diversifier(rand::rng().random()))
    }

    pub fn clear_address(&self) -> ClearAddress {
        ClearAddress {
            shard: self.shard,
            account: self.clear_account,
        }
    }
}

/// Fails unless the network has `shard`.
pub fn check_shard(genesis: &Genesis, shard: ShardId) -> Result<()> {
    let shard_count = genesis.shards.len();
    let shard_genesis = genesis.get_shard(shard);
    (shard_genesis.map(drop)).ok_or(WalletError::UnknownShard { shard, shard_count })
}
