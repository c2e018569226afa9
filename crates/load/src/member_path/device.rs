//! Light wallets in memory. They run the production core, and only their proofs are simulated.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use shardnote_api::{ApiError, ClientOptions, GrpcTransport, ResponseStream, Transport};
use shardnote_checker::{OutputOpening, Property, Request};
use shardnote_light_wallet::{LightBackend, ReadMethod, initialize_store};
use shardnote_proof::check_witness;
use shardnote_protocol::{
    builder::UnprovenTransaction,
    chain::{NetworkId, ShardId},
    committee_tracker::CommitteeTracker,
    compact::Checkpoint,
    encoding::{decode, encode},
    encryption::OutputRole,
    keys::{WalletKind, WalletProfile},
    network::Network,
    request::get_tag_period,
    transaction::{Shape, Transaction},
};
use shardnote_wallet::{KeyDerivation, MemoryStorage, TokioRuntime};
use shardnote_wallet_core::{
    Wallet,
    account::Account,
    context::Context,
    error::Result,
    gateways::Gateways,
    keystore::{EncryptedSecret, Secret},
    platform::{BlockingTask, BoxFuture, Connector, Executor, Platform, Prover},
    setup::{UnlockedWallet, create_account},
    store::{Cursor, Identity, create_database},
};
use tokio::{task::spawn_blocking, time::sleep};

use super::Recorder;
use crate::{network::BenchmarkNetwork, simulator::Simulator};

/// One transaction in this interval is checked against the real circuit.
const CIRCUIT_CHECK_INTERVAL_MS: u64 = 1000;

/// Creates and opens the wallets of one generator.
pub(super) struct DeviceFactory {
    network: Network,
    committees: CommitteeTracker,
    /// The block at which new wallets start, by shard index.
    cursors: Vec<Cursor>,
    /// Stands for the encrypted keys of every wallet, which stay unlocked in their [`Device`].
    /// Even the minimal key derivation blocks its thread until a thread pool has run it.
    encrypted_secret: Vec<u8>,
    prover: Arc<SimulatedProver>,
}

/// A closed wallet.
pub(super) struct Device {
    secret: Secret,
    account: Arc<Account>,
    storage: Arc<MemoryStorage>,
}

/// An open wallet with connections of its own, like one `shardnote wallet` process.
pub(super) struct Session {
    pub wallet: Wallet,
    byte_count: Arc<AtomicU64>,
}

struct SimulatedProver {
    network_id: NetworkId,
    simulator: Arc<Simulator>,
    delay_ms: u64,
    recorder: Arc<Recorder>,
    last_checked_interval: AtomicU64,
}

/// The database is in memory, so no task of the core blocks for long.
struct InlineExecutor;

struct LazyConnector(ClientOptions);

/// A session uses one of the network's gateways, and each [`GrpcTransport`] costs a task.
struct LazyTransport {
    url: String,
    network_id: NetworkId,
    options: ClientOptions,
    transport: OnceLock<GrpcTransport>,
}

impl DeviceFactory {
    /// `checkpoints` has one verified checkpoint for each shard, in order.
    pub fn new(
        network: &BenchmarkNetwork,
        checkpoints: Vec<Checkpoint>,
        proving_delay_ms: u64,
        recorder: Arc<Recorder>,
    ) -> Self {
        let genesis = &network.network.genesis;
        Self {
            network: Network {
                // Each session copies the network, and no wallet contacts a node.
                nodes: Vec::new(),
                ..network.network.clone()
            },
            committees: CommitteeTracker::new(Arc::clone(genesis), &network.network.key_changes),
            cursors: checkpoints
                .into_iter()
                .map(Cursor::from_checkpoint)
                .collect(),
            encrypted_secret: encode(&EncryptedSecret::encrypt(
                &Secret::Seed([0; _]),
                "",
                KeyDerivation::Minimal,
            )),
            prover: Arc::new(SimulatedProver {
                network_id: *genesis.id(),
                simulator: Arc::clone(&network.simulator),
                delay_ms: proving_delay_ms,
                recorder,
                last_checked_interval: AtomicU64::default(),
            }),
        }
    }

    /// Creates a light wallet with new keys on `shard`, without a request.
    pub fn create_device(&self, shard: ShardId) -> Result<Device> {
        let cursor = &self.cursors[usize::from(shard.0)];
        let profile = WalletProfile {
            kind: WalletKind::Light,
            shard,
            first_day: get_tag_period(cursor.timestamp_ms()) as u16,
        };
        let secret = Secret::ProfiledSeed(rand::random(), profile);
        let (key, _) = secret.derive_keys(shard);
        let device = Device {
            account: Arc::new(create_account(key, &secret, self.committees.clone())),
            storage: Arc::new(MemoryStorage::new()?),
            secret,
        };
        let identity = self.create_identity(shard);
        create_database(
            &*device.storage,
            &identity,
            cursor,
            &device.account,
            |store| initialize_store(store, ReadMethod::Query),
        )?;
        Ok(device)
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

    pub fn open_session(&self, device: &Device) -> Result<Session> {
        let byte_count = Arc::<AtomicU64>::default();
        let platform = Platform {
            gateway_urls: Vec::new(),
            connector: Arc::new(LazyConnector(ClientOptions {
                tcp_byte_count: Some(Arc::clone(&byte_count)),
                ..ClientOptions::default()
            })),
            clock: Arc::new(TokioRuntime),
            executor: Arc::new(InlineExecutor),
        };
        let mut unlocked = UnlockedWallet {
            context: Context {
                account: Arc::clone(&device.account),
                gateways: Gateways::new(&self.network, &self.committees, &platform)?,
                clock: platform.clock,
                executor: platform.executor,
                storage: device.storage.clone(),
            },
            network: self.network.clone(),
            identity: self.create_identity(device.shard()),
            spending_key: device.secret.derive_keys(device.shard()).1,
        };
        let backend = Arc::new(LightBackend::new(&mut unlocked, None));
        Ok(Session {
            wallet: Wallet::new(unlocked, backend, self.prover.clone()),
            byte_count,
        })
    }
}

impl Device {
    pub fn shard(&self) -> ShardId {
        self.account.shard
    }
}

impl Session {
    /// Returns the TCP payload that the session has sent and received.
    pub fn byte_count(&self) -> u64 {
        self.byte_count.load(Ordering::Relaxed)
    }
}

impl Prover for SimulatedProver {
    fn load_key<'a>(
        &'a self,
        _: Shape,
        _: BoxFuture<'a, Result<Vec<u8>>>,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// Also passes the openings to the checker.
    fn prove_transaction(
        &self,
        unproven: UnprovenTransaction,
        _: Option<usize>,
    ) -> BoxFuture<'_, Result<Transaction>> {
        Box::pin(async move {
            let (now_ms, witness) = (self.recorder.clock.time_ms(), &unproven.witness);
            let delay = sleep(Duration::from_millis(self.delay_ms));
            let id = unproven.effects.compute_id(&self.network_id);
            let interval = now_ms / CIRCUIT_CHECK_INTERVAL_MS;
            if self
                .last_checked_interval
                .fetch_max(interval, Ordering::Relaxed)
                < interval
            {
                let (witness, recorder) = (witness.clone(), Arc::clone(&self.recorder));
                tokio::spawn(async move {
                    if let Ok(Err(error)) = spawn_blocking(move || check_witness(&witness)).await {
                        let detail = format!(
                            "transaction {id} of a light wallet does not satisfy the circuit: {error}"
                        );
                        recorder.record_violation(Property::Circuit, detail).await;
                    }
                });
            }
            let inputs = witness.inputs.iter().filter(|input| input.note.value > 0);
            let outputs = unproven.sent_notes.iter().map(|sent| OutputOpening {
                note: sent.opened.note.clone(),
                is_transfer: sent.record.role == OutputRole::Payment,
            });
            let request = Request {
                id,
                shard: unproven.effects.shard,
                scheduled_ms: now_ms + self.delay_ms,
                inputs: inputs
                    .map(|input| input.note.compute_commitment())
                    .collect(),
                outputs: outputs.collect(),
            };
            let proof =
                (self.simulator).prove(witness.shape, &witness.public_inputs, &mut rand::rng());
            delay.await;
            let submitted_ms = self.recorder.clock.time_ms();
            (self.recorder)
                .update_checker(move |checker| checker.record_request(submitted_ms, request))
                .await;
            Ok(unproven.finish(proof))
        })
    }

    fn parallelism(&self) -> usize {
        1
    }
}

impl Executor for InlineExecutor {
    fn run_task(&self, task: Box<dyn BlockingTask>) -> BoxFuture<'static, ()> {
        task();
        Box::pin(async {})
    }
}

impl Connector for LazyConnector {
    fn create_transport(
        &self,
        url: &str,
        network_id: &NetworkId,
    ) -> Result<Arc<dyn Transport>, ApiError> {
        Ok(Arc::new(LazyTransport {
            url: url.into(),
            network_id: *network_id,
            options: self.0.clone(),
            transport: OnceLock::new(),
        }))
    }
}

impl LazyTransport {
    fn get_transport(&self) -> &GrpcTransport {
        self.transport.get_or_init(|| {
            GrpcTransport::new(&self.url, &self.network_id, &self.options)
                .expect("the generator has created a client for each gateway URL")
        })
    }
}

impl Transport for LazyTransport {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        wait: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        self.get_transport().call(method, request, wait)
    }

    fn open_stream(
        &self,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        self.get_transport().open_stream(method, request)
    }

    fn received_byte_count(&self) -> u64 {
        self.get_transport().received_byte_count()
    }

    fn reconnect(&self) {
        self.get_transport().reconnect();
    }
}
