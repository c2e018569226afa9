//! Creates, restores and opens wallets, and reads their state.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use rand::{RngExt, seq::SliceRandom};
use shardnote_api::ClientOptions;
use shardnote_protocol::{
    address::{Address, ClearAddress},
    chain::ShardId,
    committee_tracker::CommitteeTracker,
    genesis::Genesis,
    keys::{Diversifier, Mnemonic, SpendingKey, ViewingKey},
    network::Network,
    signature::PublicKey,
    text::PaymentId,
};
use zeroize::Zeroizing;

use crate::{
    Balance, KeyDerivation, Payment, ProvingKeyCache, SyncProgress,
    error::{Result, WalletError},
    gateways::Gateways,
    keystore::{EncryptedSecret, Secret, ViewOnlyKey},
    light::{LightState, check_gateway_count},
    spend::SubmissionLog,
    store::{Cursor, Database, Identity, Store},
    sync::SyncLock,
};

/// A function that receives progress reports. It must return quickly.
pub type Callback<T> = Arc<dyn Fn(T) + Send + Sync>;

/// What defines a new or restored wallet.
#[derive(Clone, Debug)]
pub struct WalletSetup {
    pub directory: PathBuf,
    pub network_file: PathBuf,
    pub shard: ShardId,
    pub key_derivation: KeyDerivation,
    /// See rule GEN-2.
    pub allow_benchmark_network: bool,
    /// Finds only payments to its requests, without scanning; see `docs/light-wallet.md`.
    pub is_light: bool,
}

/// The settings of one opening of a wallet.
#[derive(Clone, Default)]
pub struct WalletOptions {
    /// The gateway URLs in order of preference. If empty, the network file's in random order.
    pub gateways: Vec<String>,
    pub client: ClientOptions,
    pub proving_keys: ProvingKeyCache,
    /// Called after each commit of scanned blocks.
    pub on_sync_progress: Option<Callback<SyncProgress>>,
}

/// An open wallet. Clones share its connections and its synchronization.
#[derive(Clone)]
pub struct Wallet(pub(crate) Arc<WalletInner>);

pub(crate) struct WalletInner {
    pub account: Arc<Account>,
    /// `None` in a view-only wallet.
    spending_key: Option<SpendingKey>,
    pub network_file: PathBuf,
    pub options: WalletOptions,
    pub gateways: Gateways,
    pub sync_lock: SyncLock,
    pub submission_log: SubmissionLog,
    database: Database,
}

/// What scanning and the store know of the wallet. It cannot spend.
pub(crate) struct Account {
    pub directory: PathBuf,
    pub genesis: Arc<Genesis>,
    /// Verifies everything that gateways send. Each write of the store saves what it has learned.
    pub committees: CommitteeTracker,
    pub shard: ShardId,
    pub viewing_key: ViewingKey,
    pub clear_account: PublicKey,
    pub is_light: bool,
}

shardnote_protocol::impl_redacted_debug!(Wallet);

impl WalletSetup {
    /// Returns a setup with the standard key derivation that refuses benchmark networks.
    pub fn new(
        directory: impl Into<PathBuf>,
        network_file: impl Into<PathBuf>,
        shard: ShardId,
    ) -> Self {
        Self {
            directory: directory.into(),
            network_file: network_file.into(),
            shard,
            key_derivation: KeyDerivation::Standard,
            allow_benchmark_network: false,
            is_light: false,
        }
    }
}

impl Wallet {
    /// Creates a wallet with new keys, which scans from a certified recent block.
    /// The mnemonic is not stored: the caller must show it.
    pub async fn create(
        setup: &WalletSetup,
        passphrase: &str,
        options: WalletOptions,
    ) -> Result<(Self, Mnemonic)> {
        let mnemonic = Mnemonic::generate(&mut rand::rng());
        let wallet = Self::initialize(
            setup,
            Secret::Seed(*mnemonic.to_seed()),
            passphrase,
            options,
            true,
        )
        .await?;
        Ok((wallet, mnemonic))
    }

    /// Creates the wallet of `mnemonic`. Its first [`Self::sync`] scans from genesis.
    pub async fn restore(
        setup: &WalletSetup,
        mnemonic: &Mnemonic,
        passphrase: &str,
        options: WalletOptions,
    ) -> Result<Self> {
        let secret = Secret::Seed(*mnemonic.to_seed());
        Self::initialize(setup, secret, passphrase, options, false).await
    }

    /// Like [`Self::restore`], for a wallet that cannot spend. `key` overrides `setup.shard`.
    pub async fn restore_view_only(
        setup: &WalletSetup,
        key: ViewOnlyKey,
        passphrase: &str,
        options: WalletOptions,
    ) -> Result<Self> {
        let setup = WalletSetup {
            shard: key.shard,
            ..setup.clone()
        };
        Self::initialize(&setup, Secret::ViewOnly(key), passphrase, options, false).await
    }

    /// Opens the wallet in `directory`, without contacting a gateway.
    ///
    /// It takes the gateway list from the network file that it was created with, as long as that
    /// file has the same genesis, and otherwise from its own copy.
    pub async fn open(
        directory: impl Into<PathBuf>,
        passphrase: &str,
        options: WalletOptions,
    ) -> Result<Self> {
        let (directory, passphrase) = (directory.into(), Zeroizing::new(passphrase.to_owned()));
        run_blocking(move || {
            let (database, identity) = Database::open(&directory)?;
            let secret = identity.encrypted_secret.decrypt(&passphrase)?;
            let stored_network = Network::from_toml(&identity.network_text)?;
            let network = (fs::read_to_string(identity.network_file()).ok())
                .filter(|text| *text != identity.network_text)
                .and_then(|text| Network::from_toml(&text).ok())
                .filter(|network| network.genesis == stored_network.genesis)
                .unwrap_or(stored_network);
            let gateways = create_gateways(&network, &options)?;
            let (key, spending_key) = secret.derive_keys(identity.shard);
            let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
            committees.restore_changes(&database.read_key_changes()?);
            let account = Account {
                directory,
                committees,
                genesis: network.genesis,
                shard: identity.shard,
                is_light: identity.is_light,
                viewing_key: key.viewing_key,
                clear_account: key.clear_account,
            };
            Ok(Self(Arc::new(WalletInner {
                account: Arc::new(account),
                spending_key,
                network_file: identity.network_file(),
                options,
                gateways,
                sync_lock: SyncLock::default(),
                submission_log: SubmissionLog::default(),
                database,
            })))
        })
        .await
    }

    async fn initialize(
        setup: &WalletSetup,
        secret: Secret,
        passphrase: &str,
        options: WalletOptions,
        is_key_new: bool,
    ) -> Result<Self> {
        let (directory, shard) = (setup.directory.clone(), setup.shard);
        let to_error = WalletError::from_path(&setup.network_file);
        let network_file = std::path::absolute(&setup.network_file).map_err(&to_error)?;
        let network_text = fs::read_to_string(&network_file).map_err(to_error)?;
        let network = Network::from_toml(&network_text)?;
        network.check_kind(setup.allow_benchmark_network)?;
        let genesis = &network.genesis;
        check_shard(genesis, shard)?;
        let gateways = create_gateways(&network, &options)?;
        let is_light = setup.is_light;
        if is_light {
            check_gateway_count(gateways.list_by_preference().len())?;
        }
        let committees = &CommitteeTracker::new(genesis.clone(), &network.key_changes);
        let mut cursor = if is_key_new {
            let checkpoint = gateways.request_from_any(|client| async move {
                let checkpoint = client.get_checkpoint(shard).await?;
                checkpoint.verify(committees, shard)?;
                Ok(checkpoint)
            });
            Cursor::from_checkpoint(checkpoint.await?)
        } else {
            Cursor::from_genesis(genesis, shard, secret.derive_keys(shard).0.clear_account)
        };
        cursor.light = is_light.then(|| LightState::new(!is_key_new));
        let key_changes = committees.list_changes();
        let (owned_passphrase, key_derivation) =
            (Zeroizing::new(passphrase.to_owned()), setup.key_derivation);
        run_blocking(move || {
            let identity = Identity {
                shard,
                is_light,
                network_text,
                network_file_bytes: network_file.into_os_string().into_encoded_bytes(),
                encrypted_secret: EncryptedSecret::encrypt(
                    &secret,
                    &owned_passphrase,
                    key_derivation,
                ),
            };
            Database::create(&directory, &identity, &cursor, &key_changes)
        })
        .await?;
        Self::open(&setup.directory, passphrase, options).await
    }

    /// Tells whether `directory` holds a wallet.
    pub fn exists(directory: &Path) -> bool {
        !matches!(Database::open(directory), Err(WalletError::NotFound { .. }))
    }

    /// Returns the genesis of the wallet's network.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.0.account.genesis
    }

    pub(crate) fn committees(&self) -> &CommitteeTracker {
        &self.0.account.committees
    }

    /// Returns the wallet's home shard.
    pub fn shard(&self) -> ShardId {
        self.0.account.shard
    }

    /// Returns the key that reveals all of the wallet's payments but cannot spend.
    pub fn viewing_key(&self) -> &ViewingKey {
        &self.0.account.viewing_key
    }

    /// Returns the default address, which is the same after a restore.
    pub fn address(&self) -> Address {
        self.0.account.derive_default_address()
    }

    /// Returns a fresh address that nobody can link to the wallet's others.
    pub fn generate_address(&self) -> Address {
        let diversifier = Diversifier(rand::rng().random());
        (self.0.account.viewing_key).derive_address(self.shard(), diversifier)
    }

    /// Returns the address of the clear account.
    pub fn clear_address(&self) -> ClearAddress {
        self.0.account.clear_address()
    }

    /// Returns the key from which [`Self::restore_view_only`] makes a wallet.
    pub fn view_only_key(&self) -> ViewOnlyKey {
        ViewOnlyKey {
            shard: self.shard(),
            viewing_key: self.0.account.viewing_key.clone(),
            clear_account: self.0.account.clear_account,
        }
    }

    /// Tells whether the wallet lacks its spending key.
    pub fn is_view_only(&self) -> bool {
        self.0.spending_key.is_none()
    }

    pub(crate) fn get_spending_key(&self) -> Result<&SpendingKey> {
        self.0.spending_key.as_ref().ok_or(WalletError::ViewOnly)
    }

    /// Returns the balance as of the last [`Self::sync`].
    pub async fn get_balance(&self) -> Result<Balance> {
        self.read_store(|store| store.compute_balance()).await
    }

    /// Returns the history as of the last [`Self::sync`], oldest first.
    pub async fn list_payments(&self) -> Result<Vec<Payment>> {
        self.read_store(|store| store.list_payments()).await
    }

    /// Returns the latest attempt of each part of the wallet's own payment `id`, by part index.
    pub async fn list_payment_parts(&self, id: &PaymentId) -> Result<Vec<Payment>> {
        let id = id.clone();
        self.read_store(move |store| store.list_parts(&id)).await
    }

    /// Returns the length of `epoch_count` epochs.
    pub(crate) fn get_epoch_duration(&self, epoch_count: u32) -> Duration {
        Duration::from_millis(self.genesis().timing.epoch_ms) * epoch_count
    }

    /// Runs `read` on one snapshot of the store.
    pub(crate) async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let inner = Arc::clone(&self.0);
        run_blocking(move || inner.database.read(&inner.account, read)).await
    }

    /// Runs `write` in one transaction, which is on disk when this returns.
    pub(crate) async fn write_store<T: Send + 'static>(
        &self,
        write: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let inner = Arc::clone(&self.0);
        run_blocking(move || inner.database.write(&inner.account, write)).await
    }
}

impl Account {
    pub fn derive_default_address(&self) -> Address {
        (self.viewing_key).derive_address(self.shard, self.viewing_key.derive_diversifier(0))
    }

    pub fn clear_address(&self) -> ClearAddress {
        ClearAddress {
            shard: self.shard,
            account: self.clear_account,
        }
    }
}

pub(crate) fn check_shard(genesis: &Genesis, shard: ShardId) -> Result<()> {
    let shard_count = genesis.shards.len();
    let shard_genesis = genesis.get_shard(shard);
    (shard_genesis.map(drop)).ok_or(WalletError::UnknownShard { shard, shard_count })
}

pub(crate) fn create_gateways(network: &Network, options: &WalletOptions) -> Result<Gateways> {
    let mut urls = options.gateways.clone();
    if urls.is_empty() {
        urls.clone_from(&network.gateways);
        urls.shuffle(&mut rand::rng());
    }
    Gateways::new(urls, &network.genesis, &options.client)
}

/// Runs `work` on a blocking thread and propagates its panic.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match tokio::task::spawn_blocking(work)
        .await
        .map_err(|error| error.try_into_panic())
    {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down and is about to drop this future.
        Err(Err(_)) => std::future::pending().await,
    }
}
