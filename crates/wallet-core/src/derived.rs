//! Secrets of a wallet's spending key, and temporary wallets that share its connections and its prover.

use std::sync::Arc;

use shardnote_protocol::{chain::ShardId, digest::derive_secret, network::Network};
use zeroize::Zeroizing;

use crate::{
    Wallet,
    account::check_shard,
    backend::Backend,
    context::Context,
    error::Result,
    keystore::{EncryptedSecret, KeyDerivation, Secret},
    setup::{UnlockedWallet, create_account},
    storage::Storage,
    store::{Cursor, Identity, Store, create_database},
};

impl Wallet {
    /// Rule CLAIM-1: returns the secret from which every copy that can spend derives its claim codes.
    pub fn derive_claim_secret(&self) -> Result<Zeroizing<[u8; 32]>> {
        let secret = self.payer().get_spending_key()?.spend_authority_secret();
        let parts = [&*Zeroizing::new(secret.to_bytes()), &self.genesis().id().0];
        let parts = parts.map(|part| &part[..]);
        Ok(derive_secret("shardnote 4 claim secret", &parts))
    }

    /// Returns how many proofs the wallet makes at once.
    pub fn parallelism(&self) -> usize {
        self.payer().prover.parallelism()
    }

    /// Restores the wallet of `secret` on `shard` into the empty `storage`, without a request. It has no
    /// passphrase, so `storage` must be in memory.
    pub async fn open_temporary_wallet(
        &self,
        (secret, shard): (Secret, ShardId),
        (network, storage): (Network, Arc<dyn Storage>),
        initialize: impl FnOnce(&Store) -> Result<()> + crate::platform::MaybeSend + 'static,
        create_backend: impl FnOnce(&mut UnlockedWallet) -> Arc<dyn Backend>,
    ) -> Result<Self> {
        check_shard(self.genesis(), shard)?;
        let parent = self.context().clone();
        let restore = move || -> Result<_> {
            let (key, spending_key) = secret.derive_keys(shard);
            let account = Arc::new(create_account(key, &secret, parent.committees().clone()));
            let identity = Identity {
                shard,
                was_light: false,
                network_text: String::new(),
                network_location: Vec::new(),
                encrypted_secret: EncryptedSecret::encrypt(&secret, "", KeyDerivation::Minimal),
            };
            let cursor = Cursor::from_genesis(&account.genesis, shard, account.clear_account);
            create_database(&*storage, &identity, &cursor, &account, initialize)?;
            Ok(UnlockedWallet {
                context: Context {
                    account,
                    storage,
                    ..parent
                },
                network,
                // Another order would change that of the shared gateways.
                has_chosen_gateways: true,
                identity,
                spending_key,
            })
        };
        let mut unlocked = self.context().executor.run_blocking(restore).await?;
        let backend = create_backend(&mut unlocked);
        Ok(Self::new(
            unlocked,
            backend,
            Arc::clone(&self.payer().prover),
        ))
    }
}
