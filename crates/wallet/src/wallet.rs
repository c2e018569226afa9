//! Creates, restores and opens wallet directories.

use std::{
    ffi::OsStr,
    fs, io,
    ops::Deref,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
};

use shardnote_api::ClientOptions;
use shardnote_light_wallet::{
    LightBackend, ReadMethod, check_operator_count, claims::Claims, initialize_store,
    issue_default_request,
};
use shardnote_proof::KEY_DIRECTORY_NAME;
use shardnote_protocol::{
    chain::ShardId,
    keys::{Mnemonic, WalletKind},
    network::Network,
    till::TillKey,
};
use shardnote_wallet_core::{
    Callback, KeyDerivation, SyncProgress, ViewOnlyKey,
    backend::Backend,
    error::{Result, WalletError},
    platform::Platform,
    scan::ScanBackend,
    setup::{KeySource, UnlockedWallet, WalletDefinition},
    store::Store,
};
use zeroize::Zeroizing;

use crate::{
    MemoryStorage,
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
    /// A new wallet ignores `shard`, and draws one by the weights of the current configuration.
    pub has_random_shard: bool,
    pub key_derivation: KeyDerivation,
    /// See rule GEN-2.
    pub allow_benchmark_network: bool,
    /// Finds only payments to its requests, without scanning; see `docs/light-wallet.md`.
    /// A restore takes the kind from the keys, and fails if this is set for those of a scan wallet.
    pub is_light: bool,
    /// How this device reads, if the wallet is light or a till with tag keys.
    pub read_method: ReadMethod,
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
    /// What a successor inherits.
    network_file: PathBuf,
    network: Arc<Network>,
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
            has_random_shard: false,
            key_derivation: KeyDerivation::Standard,
            allow_benchmark_network: false,
            is_light: false,
            read_method: ReadMethod::Query,
        }
    }
}

impl Wallet {
    /// Creates a wallet with new keys, which starts at a certified recent block.
    /// The mnemonic is not stored: the caller must show it.
    pub async fn create(
        setup: &WalletSetup,
        passphrase: &str,
        options: WalletOptions,
    ) -> Result<(Self, Mnemonic)> {
        let (sender, receiver) = mpsc::channel();
        let keep_mnemonic = move |mnemonic: &Mnemonic, _: &str| {
            sender.send(mnemonic.clone()).map_err(io::Error::other)
        };
        let wallet = Self::create_and_show(setup, passphrase, options, keep_mnemonic).await?;
        Ok((
            wallet,
            receiver
                .recv()
                .expect("a new wallet has shown its mnemonic"),
        ))
    }

    /// Like [`Self::create`], but stores the wallet only after `show_mnemonic` has succeeded. That
    /// receives the mnemonic and the text of the wallet's address.
    pub async fn create_and_show(
        setup: &WalletSetup,
        passphrase: &str,
        options: WalletOptions,
        show_mnemonic: impl FnOnce(&Mnemonic, &str) -> io::Result<()> + Send + 'static,
    ) -> Result<Self> {
        let kind = if setup.is_light {
            WalletKind::Light
        } else {
            WalletKind::Scan
        };
        let keys = match setup.has_random_shard {
            true => KeySource::NewOnRandomShard { kind },
            false => KeySource::New {
                kind,
                shard: setup.shard,
            },
        };
        Self::initialize(setup, keys, passphrase, options, show_mnemonic).await
    }

    /// Creates the wallet of `mnemonic`. Its first sync reads the ledger from the mnemonic's first
    /// day, or from genesis if it has none.
    pub async fn restore(
        setup: &WalletSetup,
        mnemonic: &Mnemonic,
        passphrase: &str,
        options: WalletOptions,
    ) -> Result<Self> {
        let keys = KeySource::Mnemonic {
            mnemonic: mnemonic.clone(),
            shard: Some(setup.shard),
        };
        Self::initialize(setup, keys, passphrase, options, |_, _| Ok(())).await
    }

    /// Like [`Self::restore`], for a wallet that cannot spend. `key` overrides `setup.shard`.
    pub async fn restore_view_only(
        setup: &WalletSetup,
        key: ViewOnlyKey,
        passphrase: &str,
        options: WalletOptions,
    ) -> Result<Self> {
        Self::initialize(
            setup,
            KeySource::ViewOnly(key),
            passphrase,
            options,
            |_, _| Ok(()),
        )
        .await
    }

    /// Like [`Self::restore`], for a till. `key` overrides `setup.shard`.
    pub async fn restore_till(
        setup: &WalletSetup,
        key: TillKey,
        passphrase: &str,
        options: WalletOptions,
    ) -> Result<Self> {
        Self::initialize(setup, KeySource::Till(key), passphrase, options, |_, _| {
            Ok(())
        })
        .await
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
                let storage = Arc::new(DirectoryStorage::open_migrated(&directory)?);
                let mut unlocked =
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
                    downloads: Default::default(),
                    key_directories: [
                        directory.join(KEY_DIRECTORY_NAME),
                        network_file.with_file_name(KEY_DIRECTORY_NAME),
                    ],
                };
                let backend: Arc<dyn Backend> = if context.account.reads_by_tags() {
                    Arc::new(LightBackend::new(&mut unlocked, options.on_sync_progress))
                } else {
                    Arc::new(ScanBackend::new(context.clone(), options.on_sync_progress))
                };
                Ok(Self {
                    network_file: OsStr::from_bytes(&unlocked.identity.network_location).into(),
                    network: Arc::new(unlocked.network.clone()),
                    was_light: unlocked.identity.was_light,
                    core: shardnote_wallet_core::Wallet::new(unlocked, backend, Arc::new(prover)),
                })
            })
            .await
    }

    async fn initialize(
        setup: &WalletSetup,
        keys: KeySource,
        passphrase: &str,
        options: WalletOptions,
        show_mnemonic: impl FnOnce(&Mnemonic, &str) -> io::Result<()> + Send + 'static,
    ) -> Result<Self> {
        let to_error = WalletError::from_path(&setup.network_file);
        let network_file = std::path::absolute(&setup.network_file).map_err(&to_error)?;
        let definition = WalletDefinition {
            network_text: fs::read_to_string(&network_file).map_err(to_error)?,
            network_location: network_file.into_os_string().into_encoded_bytes(),
            key_derivation: setup.key_derivation,
            allow_benchmark_network: setup.allow_benchmark_network,
            keys,
        };
        Self::create_directory(setup, definition, passphrase, options, show_mnemonic).await
    }

    /// Restores `mnemonic`, the result of `derive_successor`, into `directory`, on this wallet's network.
    pub async fn restore_successor(
        &self,
        directory: &Path,
        mnemonic: &Mnemonic,
        passphrase: &str,
        options: WalletOptions,
    ) -> Result<Self> {
        let keys = KeySource::Mnemonic {
            mnemonic: mnemonic.clone(),
            shard: None,
        };
        let mut setup = WalletSetup::new(directory, &self.network_file, keys.resolve_shard()?);
        if check_operator_count(&self.network).is_err() {
            setup.read_method = ReadMethod::Scan;
        }
        let definition = WalletDefinition {
            network_text: self.network.to_toml(),
            network_location: self.network_file.as_os_str().as_bytes().into(),
            key_derivation: setup.key_derivation,
            // The user has accepted the network for this wallet.
            allow_benchmark_network: true,
            keys,
        };
        Self::create_directory(&setup, definition, passphrase, options, |_, _| Ok(())).await
    }

    async fn create_directory(
        setup: &WalletSetup,
        definition: WalletDefinition,
        passphrase: &str,
        options: WalletOptions,
        show_mnemonic: impl FnOnce(&Mnemonic, &str) -> io::Result<()> + Send + 'static,
    ) -> Result<Self> {
        let new_wallet = definition
            .prepare_wallet(passphrase, &(&options).into())
            .await?;
        let (directory, read_method) = (setup.directory.clone(), setup.read_method);
        let is_light = new_wallet.account.is_light();
        if setup.is_light && !is_light {
            return Err(WalletError::NotLight);
        }
        let reads_by_tags = new_wallet.account.reads_by_tags();
        if reads_by_tags && read_method == ReadMethod::Query {
            check_operator_count(&new_wallet.network)?;
        }
        let creation = EXECUTOR.run_blocking(move || {
            let initialize = |store: &Store| {
                if reads_by_tags {
                    initialize_store(store, read_method)?;
                }
                let Some(mnemonic) = &new_wallet.mnemonic else {
                    return Ok(());
                };
                let request = if is_light {
                    issue_default_request(store)?
                } else {
                    store.account.derive_default_address().into()
                };
                show_mnemonic(mnemonic, &request.to_payee_text(store.account.genesis.id()))
                    .map_err(WalletError::MnemonicNotShown)
            };
            if !new_wallet.write_to(&DirectoryStorage::create(&directory)?, initialize)? {
                return Err(WalletError::AlreadyExists { directory });
            }
            Ok(())
        });
        creation.await?;
        Self::open(&setup.directory, passphrase, options).await
    }

    /// Returns the calls that fund, redeem and reclaim claim codes.
    pub fn claims(&self) -> Claims<'_> {
        Claims {
            wallet: &self.core,
            network: &self.network,
            create_storage: || Ok(Arc::new(MemoryStorage::new()?)),
        }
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
