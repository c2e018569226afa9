//! A network of 2 shards that seals an epoch each simulated second, and devices of wallets on it.

use std::{
    collections::{BTreeMap, HashSet},
    ops::Deref,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicI64, Ordering},
    },
    time::Duration,
};

use futures::future::BoxFuture;
use rand::RngExt;
use shardnote_api::{ApiError, Transport};
use shardnote_light_wallet::{LightBackend, ReadMethod, initialize_store};
use shardnote_protocol::{
    builder::{ClearLeg, PlannedOutput, TransactionPlan, UnprovenTransaction, derive_dummy_input},
    chain::{ChainId, NetworkId, ShardId},
    field::FieldElement,
    header::BlockVersion,
    keys::{Diversifier, Mnemonic, WalletKind},
    network::{NETWORK_FILE_VERSION, Network, NodeEndpoint},
    operator::OperatorKey,
    request::{PaymentUri, RequestKind, TAG_PERIOD_MS, TagKey, get_tag_period},
    testing::TestNetwork,
    till::TillKey,
    transaction::{ProofBytes, Shape, Transaction},
};
use shardnote_wallet::MemoryStorage;
use shardnote_wallet_core::{
    KeyDerivation, Operation, PaymentIdOrigin, PaymentOptions, PaymentRequest, PaymentStatus,
    RequestEntry, RequestTerms, WaitTarget, Wallet,
    backend::Backend,
    context::Context,
    error::Result,
    generate_payment_id,
    platform::{BlockingTask, Clock, Connector, Executor, Platform, Prover},
    scan::ScanBackend,
    setup::{KeySource, NewWallet, UnlockedWallet, WalletDefinition},
};
use tokio::time::Instant;

use crate::{
    gateway::{Fault, MemoryGateway},
    ledger::{Ledger, OPERATOR_COUNT},
};

pub const HOME_SHARD: ShardId = ShardId(0);
pub const REMOTE_SHARD: ShardId = ShardId(1);
pub const FEE: u64 = 1;
pub const EPOCH: Duration = Duration::from_secs(1);
const BLOCKS_PER_EPOCH: u32 = 4;

/// One request of a wallet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    pub operator_index: usize,
    pub method: &'static str,
    pub byte_count: usize,
}

pub struct World {
    pub network: Network,
    /// The outputs that break the rules for tags, which no device may show.
    pub hidden_commitments: Mutex<HashSet<FieldElement>>,
    /// How far the devices' clocks are ahead of the ledger.
    pub clock_offset_ms: AtomicI64,
    /// How long the next load of a proving key takes.
    pub key_download_time: Mutex<Option<Duration>>,
    /// Devices download the proving key of this shape from their gateways.
    pub downloaded_shape: OnceLock<Shape>,
    ledger: Mutex<Ledger>,
    faults: Mutex<[Option<Fault>; OPERATOR_COUNT]>,
    calls: Mutex<Vec<Call>>,
    /// By payer index, tag key and day.
    payer_counters: Mutex<BTreeMap<(u64, TagKey, u64), u64>>,
    started_at: Instant,
}

/// The platform and the prover of a device.
struct Host(Arc<World>);

/// One process with an open wallet.
pub struct Device {
    pub world: Arc<World>,
    pub context: Context,
    wallet: Wallet,
    storage: Arc<MemoryStorage>,
    pub mnemonic: Mnemonic,
}

impl World {
    /// Starts the ledger at 08:00 UTC. It runs until the test's runtime ends.
    pub async fn start() -> Arc<Self> {
        Self::start_network(TestNetwork::new(1, 2, 2)).await
    }

    pub async fn start_network(test_network: TestNetwork) -> Arc<Self> {
        Self::start_with_version(test_network, BlockVersion::NEWEST).await
    }

    /// Starts a ledger without ledger time, until [`Self::upgrade_ledger`].
    pub async fn start_before_upgrade() -> Arc<Self> {
        Self::start_with_version(TestNetwork::new(1, 2, 2), BlockVersion::V3).await
    }

    pub async fn upgrade_ledger(&self) {
        self.lock_ledger().chains.block_version = BlockVersion::NEWEST;
        self.wait_for_epochs(2).await;
    }

    pub async fn start_with_version(test_network: TestNetwork, version: BlockVersion) -> Arc<Self> {
        Self::start_with_gateways(test_network, version, 1).await
    }

    /// Each operator has `gateway_count` gateways, which share its fault.
    pub async fn start_with_gateways(
        test_network: TestNetwork,
        version: BlockVersion,
        gateway_count: usize,
    ) -> Arc<Self> {
        let genesis = Arc::clone(&test_network.genesis);
        let members = genesis
            .list_chains()
            .flat_map(|chain| &genesis.get_committee(chain).unwrap().members);
        let nodes = members.map(|&public_key| NodeEndpoint {
            public_key,
            peer_address: String::new(),
            api_url: String::new(),
        });
        let operators = (0..OPERATOR_COUNT).map(|index| {
            OperatorKey::from_seed(&[index as u8; 32]).to_operator(
                format!("operator-{index}"),
                Vec::from_iter(
                    (1..=gateway_count).map(|host| format!("http://127.0.0.{host}:{}", index + 1)),
                ),
            )
        });
        let network = Network {
            format_version: NETWORK_FILE_VERSION,
            gateways: Vec::new(),
            operators: operators.collect(),
            nodes: nodes.collect(),
            key_changes: Vec::new(),
            genesis: Arc::clone(&genesis),
        };
        let world = Arc::new(Self {
            network,
            hidden_commitments: Mutex::default(),
            clock_offset_ms: AtomicI64::default(),
            key_download_time: Mutex::default(),
            downloaded_shape: OnceLock::new(),
            ledger: Mutex::new(Ledger::new(test_network)),
            faults: Mutex::default(),
            calls: Mutex::default(),
            payer_counters: Mutex::default(),
            started_at: Instant::now(),
        });
        world.lock_ledger().chains.block_version = version;
        // The root refuses a negative sum of all notes.
        let shield = ClearLeg::Shield {
            nonce: 0,
            debit_amount: 1_000_000,
        };
        world.save_transactions([world.build_with_clear_leg(
            REMOTE_SHARD,
            Vec::new(),
            Some(shield),
        )]);
        tokio::spawn(Arc::clone(&world).run_ledger());
        world.wait_for_epochs(3).await;
        world
    }

    /// Returns a copy of the network whose shards save transactions, and whose root seals no epoch.
    pub fn fork_ledger(&self) -> Arc<Self> {
        let fork = Arc::new(Self {
            network: self.network.clone(),
            hidden_commitments: Mutex::default(),
            clock_offset_ms: AtomicI64::default(),
            key_download_time: Mutex::default(),
            downloaded_shape: OnceLock::new(),
            ledger: Mutex::new(self.lock_ledger().copy_chains()),
            faults: Mutex::default(),
            calls: Mutex::default(),
            payer_counters: Mutex::default(),
            started_at: self.started_at,
        });
        let world = Arc::clone(&fork);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(EPOCH / BLOCKS_PER_EPOCH).await;
                world.lock_ledger().save_mempool();
            }
        });
        fork
    }

    async fn run_ledger(self: Arc<Self>) {
        for block_index in 1.. {
            tokio::time::sleep(EPOCH / BLOCKS_PER_EPOCH).await;
            let mut ledger = self.lock_ledger();
            ledger.save_mempool();
            if block_index % BLOCKS_PER_EPOCH == 0 {
                ledger.advance_epoch();
            }
        }
    }

    pub fn lock_ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().unwrap()
    }

    pub async fn wait_for_epochs(&self, epoch_count: u32) {
        tokio::time::sleep(EPOCH * epoch_count).await;
    }

    /// Returns the day of the root's ledger time.
    pub fn day(&self) -> u64 {
        get_tag_period(self.lock_ledger().get_time_ms(ChainId::Root))
    }

    pub fn home_height(&self) -> u64 {
        self.lock_ledger().get_height(ChainId::Shard(HOME_SHARD))
    }

    /// Makes the next epoch start `offset_seconds` after the midnight of ledger time that is
    /// `day_count` days ahead.
    pub fn skip_to_midnight(&self, day_count: u64, offset_seconds: i64) {
        let midnight_ms = (self.day() + day_count) * TAG_PERIOD_MS;
        let end_ms = midnight_ms.saturating_add_signed((offset_seconds - 1) * 1000);
        let time_ms = self.lock_ledger().get_time_ms(ChainId::Root);
        self.skip_time(end_ms.saturating_sub(time_ms));
    }

    /// Lets `duration_ms` and one epoch pass. Ledger time follows unless the root is cut off.
    pub fn skip_time(&self, duration_ms: u64) {
        let mut ledger = self.lock_ledger();
        let has_ledger_time = ledger.chains.block_version >= BlockVersion::V4;
        if has_ledger_time && !ledger.cut_off_chains.contains(&ChainId::Root) {
            ledger.chains.skip_time(duration_ms);
        } else {
            ledger.chains.now_ms += duration_ms;
        }
        ledger.advance_epoch();
    }

    pub fn cut_off_chains(&self, chains: &[ChainId]) {
        self.lock_ledger().cut_off_chains = chains.to_vec();
    }

    /// Cuts `shard` off until the root refunds payments to it.
    pub async fn start_refunds(&self, shard: ShardId) {
        self.cut_off_chains(&[ChainId::Shard(shard)]);
        let timing = self.network.genesis.timing;
        self.wait_for_epochs((timing.refund_timeout_ms / timing.epoch_ms) as u32 + 3)
            .await;
    }

    pub fn set_fault(&self, operator_index: usize, fault: Option<Fault>) {
        use shardnote_pir::testing::Fault as PeerFault;
        self.faults.lock().unwrap()[operator_index] = fault;
        let peer_fault = match fault {
            Some(Fault::Unreachable | Fault::Silent) => Some(PeerFault::Unreachable),
            Some(Fault::CorruptAnswers) => Some(PeerFault::CorruptAnswers),
            Some(Fault::OtherTables) => Some(PeerFault::OtherTables),
            _ => None,
        };
        self.lock_ledger()
            .operators
            .set_fault(operator_index, peer_fault);
    }

    pub fn set_all_faults(&self, fault: Option<Fault>) {
        (0..OPERATOR_COUNT).for_each(|index| self.set_fault(index, fault));
    }

    /// Logs a call, and returns the fault of its operator.
    pub fn record_call(
        &self,
        operator_index: usize,
        path: &'static str,
        byte_count: usize,
    ) -> Option<Fault> {
        let method = path.rsplit('/').next().unwrap();
        self.calls.lock().unwrap().push(Call {
            operator_index,
            method,
            byte_count,
        });
        self.get_fault(operator_index)
    }

    pub fn get_fault(&self, operator_index: usize) -> Option<Fault> {
        self.faults.lock().unwrap()[operator_index]
    }

    pub fn take_calls(&self) -> Vec<Call> {
        std::mem::take(&mut self.calls.lock().unwrap())
    }

    /// Returns a transaction of another member on `shard`. No node here checks its proof.
    pub fn build_transaction(&self, shard: ShardId, outputs: Vec<PlannedOutput>) -> Transaction {
        self.build_with_clear_leg(shard, outputs, None)
    }

    fn build_with_clear_leg(
        &self,
        shard: ShardId,
        outputs: Vec<PlannedOutput>,
        clear_leg: Option<ClearLeg>,
    ) -> Transaction {
        let (ledger, genesis) = (self.lock_ledger(), &self.network.genesis);
        let key = ledger.chains.network.derive_treasury_key(shard);
        let mut input = derive_dummy_input(
            key.viewing_key(),
            genesis.id(),
            shard,
            &rand::rng().random::<[u8; 16]>(),
        );
        input.note.value = outputs.iter().map(|output| output.value).sum::<u64>() + FEE;
        let plan = TransactionPlan {
            anchor_opening: ledger
                .get_blocks(ChainId::Shard(shard))
                .last()
                .unwrap()
                .header
                .anchor_opening()
                .unwrap(),
            payment_id: generate_payment_id(),
            inputs: vec![input],
            outputs,
            change_address: key
                .viewing_key()
                .derive_address(shard, Diversifier([0; 16])),
            change_tag: None,
            clear_leg,
        };
        plan.build(genesis, &key, &mut rand::rng())
            .unwrap()
            .finish(ProofBytes([0; 192]))
    }

    pub fn save_transactions(&self, transactions: impl IntoIterator<Item = Transaction>) {
        let transactions = Vec::from_iter(transactions);
        let mut ledger = self.lock_ledger();
        ledger.mempool.extend(transactions);
        ledger.save_mempool();
    }

    /// Plans the next payment of an honest payer to `request`, with a tag of `day`.
    pub fn plan_income(
        &self,
        payer_index: u64,
        request: &PaymentUri,
        value: u64,
        day: u64,
    ) -> PlannedOutput {
        let (tag_key, mut counters) = (
            request.tag_key.unwrap(),
            self.payer_counters.lock().unwrap(),
        );
        let counter = counters.entry((payer_index, tag_key, day)).or_default();
        let tag = tag_key.derive_signing_key(self.network.genesis.id(), day, *counter);
        *counter += 1;
        PlannedOutput {
            tag: Some(tag),
            ..request.plan_output(value)
        }
    }

    /// Saves a payment of the honest payer on `shard`.
    pub fn save_income(&self, shard: ShardId, request: &PaymentUri, value: u64) {
        let day = get_tag_period(self.lock_ledger().get_time_ms(ChainId::Shard(shard)));
        let output = self.plan_income(shard.0.into(), request, value, day);
        self.save_transactions([self.build_transaction(shard, vec![output])]);
    }

    /// Pays `request` from the remote shard, and waits until the home shard has minted it.
    pub async fn pay_request(&self, request: &PaymentUri, value: u64) {
        self.save_income(REMOTE_SHARD, request, value);
        self.wait_for_epochs(2).await;
    }

    /// Saves an output that no device may show.
    pub fn save_hidden_output(&self, shard: ShardId, output: PlannedOutput) {
        let transaction = self.build_transaction(shard, vec![output]);
        let commitments = transaction
            .effects
            .outputs
            .iter()
            .map(|output| output.compact.commitment);
        self.hidden_commitments.lock().unwrap().extend(commitments);
        self.save_transactions([transaction]);
    }

    /// Saves `batch_count` batches of 16 unrelated outputs.
    pub fn save_traffic(&self, batch_count: usize) {
        for shard in [REMOTE_SHARD, HOME_SHARD]
            .into_iter()
            .cycle()
            .take(batch_count)
        {
            let outputs = vec![self.create_payee(shard).plan_output(1); 3];
            self.save_transactions([self.build_transaction(shard, outputs)]);
        }
    }

    /// Returns the address of another member on `shard`.
    pub fn create_payee(&self, shard: ShardId) -> PaymentUri {
        let key = self.lock_ledger().chains.network.derive_member_key(1);
        key.viewing_key()
            .derive_address(shard, Diversifier([0; 16]))
            .into()
    }

    pub async fn create_wallet(self: &Arc<Self>) -> Device {
        self.create_wallet_of_kind(WalletKind::Light).await
    }

    pub async fn create_wallet_of_kind(self: &Arc<Self>, kind: WalletKind) -> Device {
        let keys = KeySource::New {
            kind,
            shard: HOME_SHARD,
        };
        self.create_device(keys, ReadMethod::Query, None).await
    }

    /// Returns a synced wallet of `kind` with one note of `value` from its own shard.
    pub async fn create_funded_wallet_of(self: &Arc<Self>, kind: WalletKind, value: u64) -> Device {
        let shard = HOME_SHARD;
        let keys = KeySource::New { kind, shard };
        let device = self.create_device(keys, ReadMethod::Query, None).await;
        let request = device.read_default_request().await.unwrap();
        match kind {
            WalletKind::Light => self.save_income(shard, &request, value),
            WalletKind::Scan => self.save_transactions([
                self.build_transaction(shard, vec![request.plan_output(value)])
            ]),
        }
        self.wait_for_epochs(2).await;
        device.sync().await.unwrap();
        device
    }

    /// Returns a synced wallet with one note of `value`.
    pub async fn create_funded_wallet(self: &Arc<Self>, value: u64) -> Device {
        let device = self.create_wallet().await;
        self.pay_request(&device.read_default_request().await.unwrap(), value)
            .await;
        assert_eq!(device.sync_and_verify().await, value);
        device
    }

    pub async fn prepare_wallet(self: &Arc<Self>, keys: KeySource) -> NewWallet {
        self.try_prepare_wallet(keys).await.unwrap()
    }

    pub async fn try_prepare_wallet(self: &Arc<Self>, keys: KeySource) -> Result<NewWallet> {
        let definition = WalletDefinition {
            network_text: self.network.to_toml(),
            network_location: Vec::new(),
            key_derivation: KeyDerivation::Minimal,
            allow_benchmark_network: false,
            keys,
        };
        definition.prepare_wallet("", &self.create_platform()).await
    }

    /// Returns a device that has only `mnemonic`, and has not synced.
    pub async fn restore_mnemonic(
        self: &Arc<Self>,
        mnemonic: Mnemonic,
        method: ReadMethod,
    ) -> Device {
        let keys = KeySource::Mnemonic {
            mnemonic: mnemonic.clone(),
            shard: None,
        };
        self.create_device(keys, method, Some(mnemonic)).await
    }

    pub async fn create_device(
        self: &Arc<Self>,
        keys: KeySource,
        method: ReadMethod,
        mnemonic: Option<Mnemonic>,
    ) -> Device {
        let new_wallet = self.prepare_wallet(keys).await;
        let storage = MemoryStorage::new().unwrap();
        assert!(
            new_wallet
                .write_to(&storage, |store| match store.account.reads_by_tags() {
                    true => initialize_store(store, method),
                    false => Ok(()),
                })
                .unwrap()
        );
        self.open_device(Arc::new(storage), mnemonic.or(new_wallet.mnemonic).unwrap())
    }

    fn open_device(self: &Arc<Self>, storage: Arc<MemoryStorage>, mnemonic: Mnemonic) -> Device {
        self.open_on_platform(storage, mnemonic, self.create_platform())
    }

    fn open_on_platform(
        self: &Arc<Self>,
        storage: Arc<MemoryStorage>,
        mnemonic: Mnemonic,
        platform: Platform,
    ) -> Device {
        let mut unlocked = UnlockedWallet::open(storage.clone(), "", platform, |_| None).unwrap();
        let backend: Arc<dyn Backend> = match unlocked.context.account.reads_by_tags() {
            true => Arc::new(LightBackend::new(&mut unlocked, None)),
            false => Arc::new(ScanBackend::new(unlocked.context.clone(), None)),
        };
        let context = unlocked.context.clone();
        let wallet = Wallet::new(unlocked, backend, Arc::new(Host(Arc::clone(self))));
        Device {
            world: Arc::clone(self),
            context,
            wallet,
            storage,
            mnemonic,
        }
    }

    pub fn create_platform(self: &Arc<Self>) -> Platform {
        let host = Arc::new(Host(Arc::clone(self)));
        Platform {
            gateway_urls: Vec::new(),
            connector: host.clone(),
            clock: host.clone(),
            executor: host,
        }
    }
}

impl Connector for Host {
    fn create_transport(&self, url: &str, _: &NetworkId) -> Result<Arc<dyn Transport>, ApiError> {
        let operator_index = self
            .0
            .network
            .operators
            .iter()
            .position(|operator| operator.urls.iter().any(|other| url.starts_with(other)))
            .unwrap();
        Ok(Arc::new(MemoryGateway {
            world: Arc::clone(&self.0),
            operator_index,
            received_byte_count: Default::default(),
        }))
    }
}

impl Clock for Host {
    fn unix_time_ms(&self) -> u64 {
        self.0
            .lock_ledger()
            .chains
            .now_ms
            .saturating_add_signed(self.0.clock_offset_ms.load(Ordering::Relaxed))
    }

    fn monotonic_time(&self) -> Duration {
        self.0.started_at.elapsed()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        assert!(
            self.monotonic_time() < 20_000 * EPOCH,
            "the test has exceeded its simulated timeout"
        );
        Box::pin(tokio::time::sleep(duration))
    }
}

impl Executor for Host {
    fn run_task(&self, task: Box<dyn BlockingTask>) -> BoxFuture<'static, ()> {
        Box::pin(async { task() })
    }
}

impl Prover for Host {
    fn load_key<'a>(
        &'a self,
        shape: Shape,
        download_key: BoxFuture<'a, Result<()>>,
    ) -> BoxFuture<'a, Result<()>> {
        if self.0.downloaded_shape.get() == Some(&shape) {
            return download_key;
        }
        let download_time = self.0.key_download_time.lock().unwrap().take();
        Box::pin(async move {
            if let Some(duration) = download_time {
                tokio::time::sleep(duration).await;
            }
            Ok(())
        })
    }

    fn prove_transaction(
        &self,
        unproven: UnprovenTransaction,
        _: Option<usize>,
    ) -> BoxFuture<'_, Result<Transaction>> {
        Box::pin(async {
            shardnote_proof::check_witness(&unproven.witness).unwrap();
            tokio::time::sleep(EPOCH / 3).await;
            Ok(unproven.finish(ProofBytes([0; 192])))
        })
    }

    fn parallelism(&self) -> usize {
        1
    }
}

impl Deref for Device {
    type Target = Wallet;

    fn deref(&self) -> &Wallet {
        &self.wallet
    }
}

pub fn build_options(wait_target: WaitTarget) -> PaymentOptions {
    PaymentOptions {
        wait_target,
        allow_delay: true,
        ..PaymentOptions::default()
    }
}

impl Device {
    /// Opens the same database in another process.
    pub fn open_again(&self) -> Self {
        self.world
            .open_device(Arc::clone(&self.storage), self.mnemonic.clone())
    }

    /// Like [`Self::open_again`], on the platform that `customize` makes.
    pub fn open_with_platform(
        &self,
        customize: impl FnOnce(&mut Platform, Arc<MemoryStorage>),
    ) -> Self {
        let mut platform = self.world.create_platform();
        customize(&mut platform, Arc::clone(&self.storage));
        self.world
            .open_on_platform(Arc::clone(&self.storage), self.mnemonic.clone(), platform)
    }

    /// Opens a copy of the database on `world`.
    pub fn copy_to(&self, world: &Arc<World>) -> Self {
        world.open_device(
            Arc::new(self.storage.try_clone().unwrap()),
            self.mnemonic.clone(),
        )
    }

    pub fn copy_database(&self) -> Self {
        self.copy_to(&self.world)
    }

    /// Returns a device that has only the mnemonic, and has not synced.
    pub async fn restore_mnemonic(&self, method: ReadMethod) -> Self {
        (self.world.restore_mnemonic(self.mnemonic.clone(), method)).await
    }

    /// Returns a till of this shop that has only `key`, and has not synced.
    pub async fn import_till_key(&self, key: &TillKey, method: ReadMethod) -> Self {
        let (keys, mnemonic) = (KeySource::Till(key.clone()), Some(self.mnemonic.clone()));
        self.world.create_device(keys, method, mnemonic).await
    }

    pub async fn import_viewing_key(&self) -> Self {
        self.world
            .create_device(
                KeySource::ViewOnly(self.view_only_key()),
                ReadMethod::Query,
                Some(self.mnemonic.clone()),
            )
            .await
    }

    pub async fn issue_entry(
        &self,
        kind: RequestKind,
        lifetime: Option<Duration>,
    ) -> Result<(RequestEntry, PaymentUri)> {
        let entry = self
            .create_new_sale(RequestTerms {
                id: generate_payment_id(),
                kind,
                amount: None,
                memo: None,
                lifetime: lifetime.map(Into::into),
            })
            .await?;
        let request = PaymentUri::parse_payee(&entry.uri, self.genesis().id()).unwrap();
        Ok((entry, request))
    }

    pub async fn issue_request(&self, kind: RequestKind) -> PaymentUri {
        self.issue_entry(kind, None).await.unwrap().1
    }

    pub fn build_payment(&self, id: &str, shard: ShardId, value: u64) -> PaymentRequest {
        PaymentRequest {
            id: id.parse().unwrap(),
            id_origin: PaymentIdOrigin::Chosen,
            operation: Operation::Private(vec![self.world.create_payee(shard).plan_output(value)]),
        }
    }

    /// Pays a member of `shard`, and waits until the payment is settled, refunded or failed.
    pub async fn pay_member(&self, id: &str, shard: ShardId, value: u64) -> PaymentStatus {
        self.pay(
            &self.build_payment(id, shard, value),
            &build_options(WaitTarget::Settled),
        )
        .await
        .unwrap()
        .status
    }

    /// Stores and submits a payment in a process that ends at once.
    pub async fn submit_and_exit(&self, id: &str, shard: ShardId, value: u64) {
        let (process, options) = (self.open_again(), build_options(WaitTarget::Saved));
        let proven = process
            .prove_transaction(&self.build_payment(id, shard, value), &options)
            .await
            .unwrap();
        process
            .submit_transaction(proven.unwrap(), &options)
            .await
            .unwrap();
    }

    pub async fn read_status(&self, id: &str) -> PaymentStatus {
        self.list_payment_parts(&id.parse().unwrap()).await.unwrap()[0].status
    }

    /// Returns the stored history as sorted lines of "direction kind amount status".
    pub async fn read_history(&self) -> Vec<String> {
        let payments = self.list_payments().await.unwrap().into_iter();
        let mut lines: Vec<_> = payments
            .map(|payment| {
                format!(
                    "{} {} {} {}",
                    payment.direction, payment.kind, payment.amount, payment.status
                )
            })
            .collect();
        lines.sort();
        lines
    }

    /// Checks that a restore from the mnemonic finds `expected_balance`, by queries and by scanning.
    pub async fn verify_restore(&self, expected_balance: u64) {
        for method in [ReadMethod::Query, ReadMethod::Scan] {
            assert_eq!(
                self.restore_mnemonic(method).await.sync_and_verify().await,
                expected_balance,
                "{method:?}"
            );
        }
    }
}
