//! The public parameters and the viewing keys of one wallet.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

use rand::RngExt;
use shardnote_protocol::{
    address::{Address, ClearAddress},
    chain::ShardId,
    committee_tracker::CommitteeTracker,
    genesis::Genesis,
    keys::{Diversifier, ViewingKey, WalletKind, WalletProfile},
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
    /// `None` for keys that do not carry one, which are a scan wallet's.
    pub profile: Option<WalletProfile>,
    /// The other shards on which this process has seen a note of these keys.
    pub other_shards: Mutex<BTreeSet<ShardId>>,
}

impl Account {
    pub fn is_light(&self) -> bool {
        self.profile
            .is_some_and(|profile| profile.kind == WalletKind::Light)
    }

    /// Tells whether `shard`, on which the keys own a note, is the home shard, and records it if not.
    pub fn accept_note_shard(&self, shard: ShardId) -> bool {
        if shard != self.shard && self.profile.is_none() {
            self.other_shards
                .lock()
                .expect("no holder panics")
                .insert(shard);
        }
        shard == self.shard
    }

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
