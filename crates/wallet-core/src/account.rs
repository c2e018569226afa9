//! The public parameters and the viewing keys of one wallet.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, OnceLock},
};

use rand::RngExt;
use shardnote_protocol::{
    address::{Address, ClearAddress},
    chain::ShardId,
    committee_tracker::CommitteeTracker,
    encryption::OutputScanner,
    genesis::Genesis,
    keys::{Diversifier, ViewingKey, WalletKind, WalletProfile},
    signature::PublicKey,
    text::PaymentId,
    till::TillKey,
};
use zeroize::Zeroizing;

use crate::{
    error::{Result, WalletError},
    fence_tracker::FenceTracker,
    order_tag::{OrderTag, derive_id_diversifier, get_order_tag, insert_terms_checksum},
};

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
    /// Set in a till, whose other keys are derived from it and unrelated to the shop's.
    pub till_key: Option<TillKey>,
    /// Authenticates the memo of forwarded money (rule MOVE-5). `None` without the mnemonic.
    pub(crate) forwarding_key: Option<Zeroizing<[u8; 32]>>,
    /// The other shards on which this process has seen a note of these keys.
    pub other_shards: Mutex<BTreeSet<ShardId>>,
    pub fences: FenceTracker,
    /// Set once this process has confirmed that the network lacks the stored block at this height.
    pub(crate) conflict_height: OnceLock<u64>,
    /// Caches [`Self::derive_default_address`].
    pub default_address: OnceLock<Address>,
}

impl Account {
    pub fn is_light(&self) -> bool {
        self.profile
            .is_some_and(|profile| profile.kind == WalletKind::Light)
    }

    /// Tells whether this is a light wallet, or a till whose invoices have tag keys.
    pub fn reads_by_tags(&self) -> bool {
        self.is_light() || (self.till_key.as_ref()).is_some_and(|key| key.tag_scheme.is_some())
    }

    /// Returns the scanner that opens the payments to the wallet's own addresses.
    pub fn create_scanner(&self) -> OutputScanner {
        match &self.till_key {
            Some(key) => key.secret.create_scanner(),
            None => OutputScanner::new(&self.viewing_key),
        }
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

    /// Returns the error of an answer that needs a read fence.
    pub fn build_stale_error(&self) -> WalletError {
        WalletError::Stale { shard: self.shard }
    }

    /// Fails in a till.
    pub fn check_not_till(&self) -> Result<()> {
        match self.till_key {
            Some(_) => Err(WalletError::TillRestricted),
            None => Ok(()),
        }
    }

    pub fn derive_address(&self, diversifier: Diversifier) -> Address {
        match &self.till_key {
            Some(key) => key.secret.derive_address(self.shard, diversifier),
            None => self.viewing_key.derive_address(self.shard, diversifier),
        }
    }

    /// Tells whether `address` derives from the wallet's keys.
    pub fn owns_address(&self, address: &Address) -> bool {
        self.derive_address(address.diversifier) == *address
    }

    pub fn derive_default_address(&self) -> Address {
        self.default_address
            .get_or_init(|| self.derive_address(self.viewing_key.derive_diversifier(0)))
            .clone()
    }

    /// Rule REQ-1: returns the diversifier that every copy derives from a request's `id` alone.
    pub fn derive_request_diversifier(&self, id: &PaymentId) -> Diversifier {
        derive_id_diversifier(&self.viewing_key.diversifier_key, self.genesis.id(), id)
    }

    /// Returns a fresh address that nobody can link to the wallet's others. Its checksum tells it
    /// from that of an invoice of release 0.1.0.
    pub fn generate_address(&self) -> Address {
        let diversifier = Diversifier(rand::rng().random());
        self.derive_address(self.insert_terms_checksum(diversifier, &[]))
    }

    /// Sets the bytes of `diversifier` that depend on `terms`.
    pub(crate) fn insert_terms_checksum(
        &self,
        diversifier: Diversifier,
        terms: &[u8],
    ) -> Diversifier {
        insert_terms_checksum(&self.viewing_key, self.is_light(), diversifier, terms)
    }

    /// Rule REQ-1: tells whether `address` is a default address, or has the checksum of no terms.
    pub(crate) fn is_standing_address(&self, address: &Address) -> bool {
        let diversifier = address.diversifier;
        *address == self.derive_default_address()
            || self.is_light() && get_order_tag(&diversifier) == OrderTag::default()
            || self.insert_terms_checksum(diversifier, &[]) == diversifier
    }

    /// Tells whether the clear account receives the fees of the home shard.
    pub fn is_treasury(&self) -> bool {
        (self.genesis.get_shard(self.shard))
            .is_some_and(|shard| shard.treasury == self.clear_account)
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
    let shard_count = genesis.shard_count();
    let shard_genesis = genesis.get_shard(shard);
    (shard_genesis.map(drop)).ok_or_else(|| {
        WalletError::from_invalid_argument(format!(
            "shard={shard} does not exist: the network has shard_count={shard_count}"
        ))
    })
}
