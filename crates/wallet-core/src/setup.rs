//! Creates and unlocks the database of a wallet.

use std::sync::Arc;

use shardnote_protocol::{
    chain::ShardId,
    committee_tracker::{CommitteeTracker, KnownChange},
    keys::SpendingKey,
    network::Network,
};
use zeroize::Zeroizing;

use crate::{
    account::{Account, check_shard},
    context::Context,
    error::Result,
    gateways::{Gateways, fail_over},
    keystore::{EncryptedSecret, KeyDerivation, Secret},
    platform::Platform,
    storage::Storage,
    store::{Cursor, Identity, create_database, open_database},
};

/// What defines a new or restored wallet.
pub struct WalletDefinition {
    pub network_text: String,
    /// See [`Identity::network_location`].
    pub network_location: Vec<u8>,
    pub shard: ShardId,
    pub key_derivation: KeyDerivation,
    /// See rule GEN-2.
    pub allow_benchmark_network: bool,
    pub secret: Secret,
    /// A wallet with new keys starts at a certified recent block, and any other at genesis.
    pub is_key_new: bool,
}

/// The first state of a wallet that is not stored yet.
pub struct NewWallet {
    identity: Identity,
    cursor: Cursor,
    key_changes: Vec<KnownChange>,
}

/// A decrypted wallet that has no backend yet.
pub struct UnlockedWallet {
    pub context: Context,
    pub identity: Identity,
    /// `None` in a view-only wallet.
    pub spending_key: Option<SpendingKey>,
}

impl WalletDefinition {
    /// Checks the definition, finds the first block and encrypts the secret. It stores nothing.
    pub async fn prepare_wallet(self, passphrase: &str, platform: &Platform) -> Result<NewWallet> {
        let (network, shard) = (Network::from_toml(&self.network_text)?, self.shard);
        network.check_kind(self.allow_benchmark_network)?;
        let genesis = &network.genesis;
        check_shard(genesis, shard)?;
        let committees = &CommitteeTracker::new(genesis.clone(), &network.key_changes);
        let gateways = Gateways::new(&network, committees, platform)?.list_by_preference();
        let cursor = if self.is_key_new {
            let checkpoint = fail_over(gateways, |gateway| async move {
                let checkpoint = gateway.client.get_checkpoint(shard).await?;
                checkpoint.verify(committees, shard)?;
                Ok(checkpoint)
            });
            Cursor::from_checkpoint(checkpoint.await?)
        } else {
            Cursor::from_genesis(
                genesis,
                shard,
                self.secret.derive_keys(shard).0.clear_account,
            )
        };
        let passphrase = Zeroizing::new(passphrase.to_owned());
        let identity = platform.executor.run_blocking(move || Identity {
            shard,
            was_light: false,
            network_text: self.network_text,
            network_location: self.network_location,
            encrypted_secret: EncryptedSecret::encrypt(
                &self.secret,
                &passphrase,
                self.key_derivation,
            ),
        });
        Ok(NewWallet {
            identity: identity.await,
            cursor,
            key_changes: committees.list_changes(),
        })
    }
}

impl NewWallet {
    /// Returns false, and changes nothing, if `storage` already holds a wallet. It blocks.
    pub fn write_to(&self, storage: &dyn Storage) -> Result<bool> {
        create_database(storage, &self.identity, &self.cursor, &self.key_changes)
    }
}

impl UnlockedWallet {
    /// Opens the wallet that `storage` holds, without contacting a gateway. It blocks.
    ///
    /// `read_network` returns the text at [`Identity::network_location`]. That replaces the stored
    /// network file if it has the same genesis.
    pub fn open(
        storage: Arc<dyn Storage>,
        passphrase: &str,
        platform: Platform,
        read_network: impl FnOnce(&[u8]) -> Option<String>,
    ) -> Result<Self> {
        let (identity, key_changes) = open_database(&*storage)?;
        let secret = identity.encrypted_secret.decrypt(passphrase)?;
        let stored_network = Network::from_toml(&identity.network_text)?;
        let network = read_network(&identity.network_location)
            .filter(|text| *text != identity.network_text)
            .and_then(|text| Network::from_toml(&text).ok())
            .filter(|network| network.genesis == stored_network.genesis)
            .unwrap_or(stored_network);
        let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
        let gateways = Gateways::new(&network, &committees, &platform)?;
        let (key, spending_key) = secret.derive_keys(identity.shard);
        committees.restore_changes(&key_changes);
        let account = Arc::new(Account {
            committees,
            genesis: network.genesis,
            shard: identity.shard,
            viewing_key: key.viewing_key,
            clear_account: key.clear_account,
        });
        let context = Context {
            account,
            gateways,
            clock: platform.clock,
            executor: platform.executor,
            storage,
        };
        Ok(Self {
            context,
            identity,
            spending_key,
        })
    }
}
