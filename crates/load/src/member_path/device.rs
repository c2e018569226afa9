//! Light wallets in memory. They run the production core, and only their proofs are simulated.

use std::sync::{Arc, OnceLock, atomic::AtomicU64};

use shardnote_api::{ByteCounter, ClientOptions};
use shardnote_light_wallet::{
    LightBackend, ReadMethod, initialize_store, storeless::StorelessWallet,
};
use shardnote_protocol::{
    builder::PlannedOutput,
    chain::ShardId,
    committee_tracker::CommitteeTracker,
    compact::Checkpoint,
    encoding::{decode, encode},
    genesis::Genesis,
    keys::{WalletKind, WalletProfile},
    network::Network,
    request::{PaymentUri, get_tag_period},
    spend_context::LeafCounts,
};
use shardnote_wallet::{KeyDerivation, MemoryStorage, TokioRuntime, WalletOptions};
use shardnote_wallet_core::{
    Wallet,
    account::Account,
    context::Context,
    error::Result,
    gateways::Gateways,
    keystore::{EncryptedSecret, Secret},
    platform::{BlockingTask, BoxFuture, Executor, Platform},
    setup::{UnlockedWallet, create_account},
    storage::{Access, Lease, LeaseName, SqlTransaction, Storage},
    store::{Cursor, Identity, insert_wallet, migrate_schema},
};

use super::{
    prover::{PaymentTimes, ProverContext, SimulatedProver},
    recorder::Recorder,
    transport::{ConnectionSettings, StorelessConnector},
};
use crate::network::BenchmarkNetwork;

/// The balance of each wallet that pays first.
pub(super) const OPENING_BALANCE: u64 = 10_000_000_000;

/// Creates and opens the wallets of one generator.
pub(super) struct DeviceFactory {
    network: Network,
    client_options: ClientOptions,
    /// The block at which new wallets start, by shard index.
    cursors: Vec<Cursor>,
    /// Stands for the encrypted keys of every wallet, which stay unlocked in their [`Device`].
    encrypted_secret: Vec<u8>,
    /// The tables of a wallet, without rows. A copy is cheaper than all migrations.
    empty_database: MemoryStorage,
    prover_context: Arc<ProverContext>,
    /// Storeless wallets verify almost nothing, so they share one.
    storeless_tracker: CommitteeTracker,
    storeless_settings: Arc<ConnectionSettings>,
}

/// The database of a storeless wallet, which exists only once that falls back to a sync.
struct LazyStorage {
    factory: Arc<DeviceFactory>,
    account: Arc<Account>,
    storage: OnceLock<MemoryStorage>,
}

/// A closed wallet.
pub(super) struct Device {
    pub shard: ShardId,
    secret: Secret,
    storage: Arc<MemoryStorage>,
}

/// An open wallet. Like a new `shardnote wallet` process, it shares no connection or TLS ticket with
/// another. Only the cache of verified signatures belongs to the whole process.
pub(super) struct Session {
    pub wallet: Wallet,
    byte_counter: ByteCounter,
}

/// The database is in memory, so no task of the core blocks for long.
struct InlineExecutor;

impl DeviceFactory {
    /// `checkpoints` has one verified checkpoint for each shard, in order.
    pub fn new(
        network: &BenchmarkNetwork,
        checkpoints: Vec<Checkpoint>,
        proving_delay_ms: u64,
        recorder: Arc<Recorder>,
    ) -> Result<Self> {
        let secret = EncryptedSecret::encrypt(&Secret::Seed([0; _]), "", KeyDerivation::Minimal);
        let empty_database = MemoryStorage::new()?;
        let transaction = empty_database.begin_transaction(Access::Write)?;
        migrate_schema(&*transaction)?;
        transaction.commit()?;
        Ok(Self {
            empty_database,
            storeless_settings: Arc::new(ConnectionSettings::new(
                network.network.genesis.id(),
                &network.client_options,
            )),
            storeless_tracker: CommitteeTracker::new(
                Arc::clone(&network.network.genesis),
                &network.network.key_changes,
            ),
            network: Network {
                // Each session copies the network, and no wallet contacts a node.
                nodes: Vec::new(),
                ..network.network.clone()
            },
            client_options: network.client_options.clone(),
            cursors: (checkpoints.into_iter().map(Cursor::from_checkpoint)).collect(),
            encrypted_secret: encode(&secret),
            prover_context: Arc::new(ProverContext {
                network_id: *network.network.genesis.id(),
                simulator: Arc::clone(&network.simulator),
                delay_ms: proving_delay_ms,
                recorder,
                last_checked_interval: AtomicU64::default(),
            }),
        })
    }

    pub fn genesis(&self) -> &Genesis {
        &self.network.genesis
    }

    pub fn proving_delay_ms(&self) -> u64 {
        self.prover_context.delay_ms
    }

    /// Returns the ledger day at which the new wallets of `shard` start.
    fn get_first_day(&self, shard: ShardId) -> u64 {
        let header = self.cursors[usize::from(shard.0)].header.as_ref();
        let time_ms = header.and_then(|header| header.ledger_time_ms());
        get_tag_period(time_ms.expect("a shard that has minted has a ledger time"))
    }

    /// Returns the tagged output that pays the opening balance to the unpaid `request`.
    pub fn plan_opening_payment(&self, request: &PaymentUri) -> PlannedOutput {
        let (network_id, day) = (
            self.genesis().id(),
            self.get_first_day(request.address.shard),
        );
        PlannedOutput {
            tag: (request.tag_key).map(|key| key.derive_signing_key(network_id, day, 0)),
            ..request.plan_output(OPENING_BALANCE)
        }
    }

    /// Returns the cursor at which the new wallets of `shard` start.
    pub fn get_first_cursor(&self, shard: ShardId) -> &Cursor {
        &self.cursors[usize::from(shard.0)]
    }

    /// Returns the sizes of the trees at which the new wallets of `shard` start.
    pub fn get_first_counts(&self, shard: ShardId) -> LeafCounts {
        let cursor = self.get_first_cursor(shard);
        LeafCounts {
            local: cursor.local_frontier.leaf_count(),
            receipt: cursor.receipt_frontier.leaf_count(),
        }
    }

    /// Creates a light wallet with new keys on `shard`, without a request.
    pub fn create_device(&self, shard: ShardId) -> Result<Device> {
        let secret = self.generate_secret(shard);
        let account = create_account(secret.derive_keys(shard).0, &secret, self.create_tracker());
        Ok(Device {
            shard,
            secret,
            storage: Arc::new(self.create_database(&account)?),
        })
    }

    /// Opens a storeless wallet with new keys on `shard`, and returns it with its connector.
    pub fn create_storeless_wallet(
        self: &Arc<Self>,
        shard: ShardId,
    ) -> Result<(StorelessWallet, StorelessConnector)> {
        let (secret, committees) = (self.generate_secret(shard), &self.storeless_tracker);
        let account = Arc::new(create_account(
            secret.derive_keys(shard).0,
            &secret,
            committees.clone(),
        ));
        let connector = StorelessConnector::new(Arc::clone(&self.storeless_settings));
        let platform = Platform {
            gateway_urls: Vec::new(),
            connector: Arc::new(connector.clone()),
            clock: Arc::new(TokioRuntime),
            executor: Arc::new(InlineExecutor),
        };
        let context = Context {
            gateways: Gateways::new(&self.network, committees, &platform)?,
            account: Arc::clone(&account),
            clock: platform.clock,
            executor: platform.executor,
            storage: Arc::new(LazyStorage {
                factory: Arc::clone(self),
                account,
                storage: OnceLock::new(),
            }),
        };
        Ok((StorelessWallet::new(context, &self.network), connector))
    }

    fn generate_secret(&self, shard: ShardId) -> Secret {
        let profile = WalletProfile {
            kind: WalletKind::Light,
            shard,
            first_day: self.get_first_day(shard) as u16,
        };
        Secret::ProfiledSeed(rand::random(), profile)
    }

    fn create_database(&self, account: &Account) -> Result<MemoryStorage> {
        let (shard, storage) = (account.shard, self.empty_database.try_clone()?);
        insert_wallet(
            &storage,
            storage.begin_transaction(Access::Write)?,
            &self.create_identity(shard),
            &self.cursors[usize::from(shard.0)],
            account,
            |store| initialize_store(store, ReadMethod::Query),
        )?;
        Ok(storage)
    }

    fn create_tracker(&self) -> CommitteeTracker {
        CommitteeTracker::new(Arc::clone(&self.network.genesis), &self.network.key_changes)
    }

    fn create_identity(&self, shard: ShardId) -> Identity {
        Identity {
            shard,
            was_light: false,
            network_text: String::new(),
            network_location: Vec::new(),
            encrypted_secret: decode(&self.encrypted_secret).expect("the factory has encoded it"),
        }
    }

    /// Opens `device` for a call that pays nothing.
    pub fn open_session(&self, device: &Device) -> Result<Session> {
        self.open_paying_session(device, Arc::default())
    }

    /// Opens `device` for a payment that it submits at `times.pay_ms`, or once it has its proof.
    pub fn open_paying_session(
        &self,
        device: &Device,
        times: Arc<PaymentTimes>,
    ) -> Result<Session> {
        let byte_counter = ByteCounter::default();
        let options = WalletOptions {
            client: ClientOptions {
                tcp_byte_counter: Some(byte_counter.clone()),
                ..self.client_options.clone()
            },
            ..WalletOptions::default()
        };
        let (platform, committees) = (Platform::from(&options), self.create_tracker());
        let (key, spending_key) = device.secret.derive_keys(device.shard);
        let mut unlocked = UnlockedWallet {
            context: Context {
                gateways: Gateways::new(&self.network, &committees, &platform)?,
                account: Arc::new(create_account(key, &device.secret, committees)),
                clock: platform.clock,
                executor: Arc::new(InlineExecutor),
                storage: device.storage.clone(),
            },
            network: self.network.clone(),
            has_chosen_gateways: false,
            identity: self.create_identity(device.shard),
            spending_key,
        };
        let backend = Arc::new(LightBackend::new(&mut unlocked, None));
        let prover = Arc::new(SimulatedProver {
            context: Arc::clone(&self.prover_context),
            times,
        });
        Ok(Session {
            wallet: Wallet::new(unlocked, backend, prover),
            byte_counter,
        })
    }
}

impl Session {
    /// Returns the TCP payload that the session has sent and received, which includes TLS.
    pub fn byte_count(&self) -> u64 {
        self.byte_counter.byte_count()
    }
}

impl LazyStorage {
    fn open_database(&self) -> Result<&MemoryStorage> {
        if let Some(storage) = self.storage.get() {
            return Ok(storage);
        }
        let storage = self.factory.create_database(&self.account)?;
        Ok(self.storage.get_or_init(|| storage))
    }
}

impl Storage for LazyStorage {
    fn begin_transaction(&self, access: Access) -> Result<Box<dyn SqlTransaction + '_>> {
        self.open_database()?.begin_transaction(access)
    }

    fn try_acquire_lease(&self, name: LeaseName) -> Result<Option<Lease>> {
        self.open_database()?.try_acquire_lease(name)
    }
}

impl Executor for InlineExecutor {
    fn run_task(&self, task: Box<dyn BlockingTask>) -> BoxFuture<'static, ()> {
        task();
        Box::pin(async {})
    }
}
