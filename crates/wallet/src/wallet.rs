//! Creates, restores and opens wallet directories.

use std::{
    ffi::OsStr,
    fs,
    ops::Deref,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use shardnote_api::ClientOptions;
use shardnote_proof::KEY_DIRECTORY_NAME;
use shardnote_protocol::{chain::ShardId, keys::Mnemonic};
use shardnote_wallet_core::{
    Callback, KeyDerivation, SyncProgress, ViewOnlyKey,
    error::{Result, WalletError},
    keystore::Secret,
    platform::Platform,
    scan::ScanBackend,
    setup::{UnlockedWallet, WalletDefinition},
};
use zeroize::Zeroizing;

use crate::{
    platform::{EXECUTOR, GrpcConnector, TokioRuntime},
    prover::{NativeProver, ProvingKeyCache},
    storage::DirectoryStorage,
};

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

/// An open wallet directory. It dereferences to the core's handle, which has the wallet's calls.
#[derive(Clone)]
pub struct Wallet {
    core: shardnote_wallet_core::Wallet,
    was_light: bool,
}

impl Deref for Wallet {
    type Target = shardnote_wallet_core::Wallet;

    fn deref(&self) -> &Self::Target {
        &self.core
    }
}

impl From<&WalletOptions> for Platform {
    fn from(options: &WalletOptions) -> Self {
        Self {
            gateway_urls: options.gateways.clone(),
            connector: Arc::new(GrpcConnector(options.client.clone())),
            clock: Arc::new(TokioRuntime),
            executor: Arc::new(TokioRuntime),
        }
    }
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
        EXECUTOR
            .run_blocking(move || {
                let storage = Arc::new(DirectoryStorage::open(&directory)?);
                let unlocked =
                    UnlockedWallet::open(storage, &passphrase, (&options).into(), |path| {
                        fs::read_to_string(OsStr::from_bytes(path)).ok()
                    })?;
                let UnlockedWallet {
                    context, identity, ..
                } = &unlocked;
                let network_file = Path::new(OsStr::from_bytes(&identity.network_location));
                let prover = NativeProver {
                    genesis: Arc::clone(context.genesis()),
                    cache: options.proving_keys,
                    key_directories: [
                        directory.join(KEY_DIRECTORY_NAME),
                        network_file.with_file_name(KEY_DIRECTORY_NAME),
                    ],
                };
                let backend = ScanBackend::new(context.clone(), options.on_sync_progress);
                Ok(Self {
                    was_light: identity.was_light,
                    core: shardnote_wallet_core::Wallet::new(
                        unlocked,
                        Arc::new(backend),
                        Arc::new(prover),
                    ),
                })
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
        let to_error = WalletError::from_path(&setup.network_file);
        let network_file = std::path::absolute(&setup.network_file).map_err(&to_error)?;
        let definition = WalletDefinition {
            network_text: fs::read_to_string(&network_file).map_err(to_error)?,
            network_location: network_file.into_os_string().into_encoded_bytes(),
            shard: setup.shard,
            key_derivation: setup.key_derivation,
            allow_benchmark_network: setup.allow_benchmark_network,
            secret,
            is_key_new,
        };
        let new_wallet = definition
            .prepare_wallet(passphrase, &(&options).into())
            .await?;
        let directory = setup.directory.clone();
        let creation = EXECUTOR.run_blocking(move || {
            if !new_wallet.write_to(&DirectoryStorage::create(&directory)?)? {
                return Err(WalletError::AlreadyExists { directory });
            }
            Ok(())
        });
        creation.await?;
        Self::open(&setup.directory, passphrase, options).await
    }

    /// Tells whether `directory` holds a wallet.
    pub fn exists(directory: &Path) -> bool {
        !matches!(
            DirectoryStorage::open(directory),
            Err(WalletError::NotFound { .. })
        )
    }

    /// Tells whether an earlier release created this scan wallet as a light wallet.
    pub fn was_light(&self) -> bool {
        self.was_light
    }
}
