//! Drives a [`Workload`] through the gateways of a running benchmark network.
//!
//! One task owns the workload. Others follow chains and submit, and a thread pool builds
//! transactions; all of them report to it through one channel.

mod affinity;
mod calibration;
mod command;
mod cpu;
mod gateways;
mod histogram;
mod measurement;
mod member_path;
mod metrics_client;
pub mod network;
mod node_metrics;
mod replicas;
mod sharer;
pub mod simulator;
mod sqlite;
mod wallets;
pub mod workload;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
pub use command::{LoadCommand, MergeCommand};
use futures::{
    FutureExt,
    future::{OptionFuture, try_join_all},
};
pub use histogram::{Histogram, LatencySummary};
pub use measurement::{Measurement, split_into_windows};
pub use member_path::MemberMeasurement;
use shardnote_api::{MAX_SUBMIT_COUNT, SubmitResult};
use shardnote_checker::{CheckedSegment, Checker, History, Origin, Property, TransferRecord};
use shardnote_command::{
    get_unix_time_ms,
    output::{describe_error, print_progress},
};
use shardnote_devnet::Devnet;
use shardnote_protocol::{
    chain::{ChainId, ShardId},
    compact::Checkpoint,
    transaction::{Shape, TransactionId},
};
pub use sharer::Sharer;
use tokio::{
    sync::mpsc::{Receiver, Sender, channel},
    task::JoinSet,
    time::{sleep, timeout_at},
};
pub use wallets::create_wallet_report;

use self::{
    calibration::measure_proving_delay_ms,
    cpu::CpuSample,
    gateways::Gateways,
    member_path::{MemberOptions, MemberPath, Recorder},
    node_metrics::MetricsSnapshot,
    replicas::check_replicas,
    wallets::RealWallets,
};
use crate::{
    network::{BenchmarkNetwork, list_interleaved_shards},
    workload::{
        BuiltTransaction, Order, Traffic, TransactionFactory, Workload, WorkloadCounters,
        WorkloadOptions,
    },
};

/// Transactions that are due within one tick share a request.
const TICK: Duration = Duration::from_millis(5);
const CHANNEL_CAPACITY: usize = 4096;
const ORDERS_PER_BUILD_TASK: usize = 8;
/// About this many transactions per second are checked against the real circuit.
const CIRCUIT_CHECKS_PER_SECOND: f64 = 4.0;
const PROGRESS_INTERVAL_MS: u64 = 5000;
/// How long a network may take to start, or to create another opening note.
const SETUP_TIMEOUT_EPOCH_COUNT: u64 = 300;

/// How a [`LoadRun`] runs.
pub struct LoadOptions {
    pub traffic: Traffic,
    pub seed: u64,
    /// This generator pays from the shards that equal `part_index` modulo `part_count`. If that is a
    /// multiple of the shard count, it shares the shard `part_index` modulo the shard count.
    pub part_index: usize,
    pub part_count: usize,
    /// Whether no transaction has been made on the network, so that it is checked from genesis.
    pub is_network_new: bool,
    /// When the first transfer is due. By default, as soon as the opening notes exist.
    pub start_ms: Option<u64>,
    /// By default it is measured on the real prover.
    pub proving_delay_ms: Option<u64>,
    /// The number of wallets that pay each other with real proofs.
    pub wallet_count: usize,
    /// The pairs of `shardnote wallet` processes of the whole network that pay invoices.
    pub wallet_pair_count: usize,
    /// The number of wages that one employer pays when a quarter of the run has passed.
    pub payroll_row_count: usize,
    /// After the traffic, the run ends once no note has become spendable for this many epochs.
    pub drain_timeout_epoch_count: u64,
    /// Whether the blocks of the zones are checked too, from height 1.
    pub follows_zones: bool,
    /// Whether synthetic payers apply rule WALLET-3. Without it, a fault test also loads a stalled route.
    pub follows_statuses: bool,
    /// The caller's own wallets, whose transactions the checker opens with their viewing keys.
    pub external_wallets: Vec<shardnote_wallet::Wallet>,
}

/// What a [`LoadRun`] observed. Times are milliseconds since the Unix epoch.
pub struct LoadResult {
    pub history: History,
    /// The due times of the measured transfers. It leaves out the lead-in and the lead-out.
    pub measured_period_ms: Range<u64>,
    pub member_path: MemberMeasurement,
    /// When the first measured transfer was due.
    pub start_ms: u64,
    pub duration_ms: u64,
    pub proving_delay_ms: u64,
    pub owned_shards: Vec<ShardId>,
    pub sharer: Sharer,
    pub has_hot_shard: bool,
    pub counters: WorkloadCounters,
    /// See [`Workload::get_funds_waits_ms`].
    pub funds_waits_ms: Vec<u32>,
    /// For each payment of a real wallet, the time until it settled, proving included.
    pub wallet_latencies_ms: Vec<u32>,
    /// The mean number of busy cores of each role that runs on this machine.
    pub cpu_cores: BTreeMap<String, f64>,
    /// The stages and counters of each tier's nodes. Only the first generator reads them.
    pub tiers: Option<serde_json::Value>,
}

/// Unix time that never steps.
#[derive(Clone, Copy)]
struct Clock(Instant, u64);

enum Message {
    /// With the time of its arrival.
    Segment(u64, CheckedSegment),
    Built(Vec<BuiltTransaction>),
    /// An observation of a light wallet.
    Update(Box<dyn FnOnce(&mut Workload) + Send>),
    Replies(Vec<(TransactionId, SubmitResult)>),
}

/// A run whose opening notes exist. It outlasts the failure of any gateway or chain.
pub struct LoadRun {
    network: BenchmarkNetwork,
    clock: Clock,
    workload: Workload,
    factory: Arc<TransactionFactory>,
    /// The second builds payouts, so that a payroll does not delay the payers of other transfers.
    build_pools: [rayon::ThreadPool; 2],
    gateways: Arc<Gateways>,
    /// Until the run starts.
    wallets: Option<RealWallets>,
    member_path: Option<Arc<MemberPath>>,
    /// The unmeasured traffic before `start_ms`.
    lead_in_ms: u64,
    tasks: JoinSet<()>,
    sender: Sender<Message>,
    receiver: Receiver<Message>,
    start_ms: u64,
    duration_ms: u64,
    proving_delay_ms: u64,
    payroll_row_count: usize,
    has_hot_shard: bool,
    sharer: Sharer,
    is_first_part: bool,
    drain_timeout_ms: u64,
    /// The released note count, and when it last changed.
    progress: (u64, u64),
}

impl LoadOptions {
    /// Returns the options of the only generator of a new network, with 2 real wallets.
    pub fn new(traffic: Traffic) -> Self {
        Self {
            traffic,
            seed: 0,
            part_index: 0,
            part_count: 1,
            is_network_new: true,
            start_ms: None,
            proving_delay_ms: None,
            wallet_count: 2,
            wallet_pair_count: 0,
            payroll_row_count: 0,
            drain_timeout_epoch_count: 15,
            follows_zones: false,
            follows_statuses: false,
            external_wallets: Vec::new(),
        }
    }

    /// Returns the duration and the mean rate of the traffic.
    fn describe_traffic(&self, shard_count: usize) -> (u64, f64) {
        match &self.traffic {
            Traffic::Synthetic(traffic) => {
                (traffic.duration_ms, traffic.compute_total_rate(shard_count))
            }
            Traffic::Trace(trace) => {
                let duration_ms = trace.rows.last().map_or(0, |row| row.offset_ms) + 1;
                (
                    duration_ms,
                    trace.rows.len() as f64 * 1000.0 / duration_ms as f64,
                )
            }
        }
    }

    /// Synthetic traffic has only the pay shape.
    fn calibrate_delays(&self, network: &BenchmarkNetwork) -> Result<[u64; 3]> {
        let has_all_shapes =
            matches!(self.traffic, Traffic::Trace(_)) || self.payroll_row_count > 0;
        let mut delays_ms = [self.proving_delay_ms.unwrap_or(0); 3];
        for shape in Shape::ALL {
            if self.proving_delay_ms.is_none() && (has_all_shapes || shape == Shape::Pay) {
                let delay_ms = measure_proving_delay_ms(network, shape)?;
                print_progress(&format!("A real {shape} proof takes {delay_ms} ms"));
                delays_ms[shape as usize] = delay_ms;
            }
        }
        Ok(delays_ms)
    }
}

impl LoadResult {
    fn list_measured_transfers(&self) -> impl Iterator<Item = &TransferRecord> + Clone {
        (self.history.transfers.iter())
            .filter(|record| self.measured_period_ms.contains(&record.scheduled_ms))
    }
}

impl Clock {
    /// Returns at once if `time_ms` has passed. Even an empty sleep waits for the runtime's timer,
    /// which would limit a schedule to one event for each turn of a busy runtime.
    async fn sleep_until(self, time_ms: u64) {
        if let delay_ms @ 1.. = time_ms.saturating_sub(self.time_ms()) {
            sleep(Duration::from_millis(delay_ms)).await;
        }
    }

    fn time_ms(&self) -> u64 {
        self.1 + self.0.elapsed().as_millis() as u64
    }
}

/// Waits until `shard` mints, and returns a checkpoint that follows every earlier run.
async fn wait_for_checkpoint(
    gateways: &Gateways,
    shard: ShardId,
    epoch_ms: u64,
) -> Result<Checkpoint> {
    let start_ms = get_unix_time_ms();
    loop {
        let result = gateways
            .fetch_checkpoint(shard)
            .await
            .and_then(|checkpoint| {
                let header = &checkpoint.proof.header;
                let minted_epoch = header
                    .shard_status()
                    .map_or(0, |status| status.minted_epoch);
                ensure!(
                    minted_epoch > 0 && header.context.timestamp_ms + epoch_ms >= start_ms,
                    "it has minted_epoch={minted_epoch} and no recent block after height={}",
                    header.height
                );
                Ok(checkpoint)
            });
        if result.is_ok() || get_unix_time_ms() > start_ms + SETUP_TIMEOUT_EPOCH_COUNT * epoch_ms {
            return result.with_context(|| format!("shard-{shard} is not running"));
        }
        sleep(Duration::from_millis(epoch_ms / 4)).await;
    }
}

impl LoadRun {
    /// Calibrates the proving delay, and creates the opening notes with real transactions.
    pub async fn prepare(network: BenchmarkNetwork, mut options: LoadOptions) -> Result<Self> {
        let genesis = Arc::clone(&network.network.genesis);
        let (shard_count, epoch_ms) = (genesis.shards.len(), genesis.timing.epoch_ms);
        let sharer = Sharer::from_part(options.part_index, options.part_count, shard_count)?;
        let (part_index, part_count) = (
            options.part_index % shard_count,
            options.part_count.min(shard_count),
        );
        let (is_first_part, members) = (
            options.part_index == 0,
            network.members.with_sharer_index(sharer.index),
        );
        let (duration_ms, rate) = options.describe_traffic(shard_count);
        ensure!(
            sharer.count == 1 || matches!(options.traffic, Traffic::Synthetic(_)),
            "a trace needs a part_count of at most shard_count={shard_count}"
        );
        if let Traffic::Synthetic(traffic) = &mut options.traffic {
            *traffic = (traffic.divide_rates(sharer.count)).balance_member_rate(
                part_index,
                part_count,
                shard_count,
            );
            ensure!(
                traffic.member_count >= shard_count as u64,
                "member_count={} is less than shard_count={shard_count}",
                traffic.member_count
            );
        }
        let owned_shards = list_interleaved_shards(shard_count, part_index, part_count);
        let gateways = Arc::new(Gateways::new(&network, owned_shards[0])?);
        let proving_delays_ms = options.calibrate_delays(&network)?;
        let synthetic_traffic = match options.traffic {
            Traffic::Synthetic(traffic) => Some(traffic),
            Traffic::Trace(_) => None,
        };
        let member_traffic = synthetic_traffic.filter(|traffic| {
            traffic.member_transfers_per_second > 0.0 || options.wallet_pair_count > 0
        });
        let mut checkpoints = Vec::new();
        if !options.is_network_new || member_traffic.is_some() {
            print_progress("Waiting until every shard mints");
            let waits = (genesis.list_shards())
                .map(|shard| wait_for_checkpoint(&gateways, shard, epoch_ms));
            checkpoints = try_join_all(waits).await?;
        }
        let origin = match options.is_network_new {
            true => Origin::genesis(),
            false => Origin::from_checkpoints(checkpoints.clone()),
        };
        let mut checker = Checker::new(Arc::clone(&genesis), origin, owned_shards.clone());
        if sharer.count > 1 {
            checker.share_shards();
        }
        for (index, wallet) in options.external_wallets.iter().enumerate() {
            let name = format!("external-{index}");
            checker.add_wallet(&name, wallet.viewing_key(), &wallet.address());
        }
        let wallets =
            RealWallets::create(&network, options.wallet_count, &owned_shards, &mut checker)
                .await?;

        let clock = Clock(Instant::now(), get_unix_time_ms());
        let (sender, receiver) = channel(CHANNEL_CAPACITY);
        let (mut member_path, mut external_payments) = (None, wallets.list_opening_payments());
        let simulator = Arc::clone(&network.simulator);
        let factory = Arc::new(TransactionFactory::new(genesis, members.clone(), simulator));
        if let Some(traffic) = member_traffic {
            let member_options = MemberOptions {
                traffic,
                network_transfers_per_second: rate,
                transaction_factory: Arc::clone(&factory),
                is_first_part,
                wallet_pair_count: match sharer.index {
                    0 => options.wallet_pair_count,
                    _ => 0,
                },
                checkpoints,
                proving_delay_ms: proving_delays_ms[Shape::Pay as usize],
            };
            let recorder = Recorder::new(clock, sender.clone());
            let (path, outputs) =
                MemberPath::create(&network, member_options, &mut checker, recorder).await?;
            member_path = Some(path);
            external_payments.extend(outputs);
        }
        let mut tasks = JoinSet::new();
        let is_followed =
            |chain: &ChainId| options.follows_zones || !matches!(chain, ChainId::Zone(_));
        for chain in checker.genesis().list_chains().filter(is_followed) {
            let is_owned = matches!(chain, ChainId::Shard(shard) if owned_shards.contains(&shard));
            let (next_height, sender) = (checker.get_next_height(chain), sender.clone());
            tasks.spawn(Arc::clone(&gateways).follow_chain(
                chain,
                is_owned,
                next_height,
                clock,
                sender,
            ));
        }
        if options.follows_statuses {
            tasks.spawn(Arc::clone(&gateways).follow_statuses(sender.clone()));
        }
        let has_hot_shard = synthetic_traffic
            .is_some_and(|traffic| traffic.hot_shard_transfers_per_second.is_some());
        let workload_options = WorkloadOptions {
            members,
            seed: options.seed.wrapping_add(sharer.index as u64),
            proving_delays_ms,
            circuit_check_period: (rate / options.part_count as f64 / CIRCUIT_CHECKS_PER_SECOND)
                .ceil()
                .max(1.0) as u64,
            external_payments,
        };
        let mut run = Self {
            workload: Workload::new(checker, options.traffic, workload_options),
            factory,
            build_pools: [
                rayon::ThreadPoolBuilder::new().build()?,
                rayon::ThreadPoolBuilder::new().build()?,
            ],
            network,
            clock,
            gateways,
            wallets: Some(wallets),
            member_path,
            lead_in_ms: synthetic_traffic.map_or(0, |traffic| traffic.lead_in_ms),
            tasks,
            sender,
            receiver,
            start_ms: 0,
            duration_ms,
            proving_delay_ms: proving_delays_ms[Shape::Pay as usize],
            payroll_row_count: options.payroll_row_count,
            has_hot_shard,
            sharer,
            is_first_part,
            drain_timeout_ms: options.drain_timeout_epoch_count * epoch_ms,
            progress: (0, clock.time_ms()),
        };
        run.create_opening_notes(SETUP_TIMEOUT_EPOCH_COUNT * epoch_ms)
            .await?;
        if let Some(member_path) = run.member_path.clone() {
            print_progress("Syncing the light wallets that pay first");
            let task = tokio::spawn(member_path.sync_payers());
            while !task.is_finished() {
                run.run_tick().await;
            }
            task.await??;
        }
        let earliest_start_ms =
            clock.time_ms() + run.lead_in_ms + run.proving_delay_ms + epoch_ms / 2;
        run.start_ms = options.start_ms.unwrap_or(earliest_start_ms);
        ensure!(
            run.start_ms >= earliest_start_ms,
            "the opening notes were ready {} ms too late for the start time; choose a later one",
            earliest_start_ms.saturating_sub(run.start_ms)
        );
        Ok(run)
    }

    /// Returns when the first transfer is due. [`Self::run`] must follow at once.
    pub fn start_ms(&self) -> u64 {
        self.start_ms
    }

    /// Returns the checker, so that a caller can add its own wallets.
    pub fn checker_mut(&mut self) -> &mut Checker {
        self.workload.checker_mut()
    }

    /// Runs the traffic and waits for its outcomes. The processes of `devnet` are timed too.
    pub async fn run(self, devnet: Option<&Devnet>) -> Result<LoadResult> {
        self.run_beside(devnet, std::future::ready(())).await
    }

    /// Like [`Self::run`], but observes the chains at least until `completion` is ready.
    pub async fn run_beside(
        mut self,
        devnet: Option<&Devnet>,
        mut completion: impl Future + Unpin,
    ) -> Result<LoadResult> {
        let (start_ms, end_ms) = (self.start_ms, self.start_ms + self.duration_ms);
        let proving_delay_ms = self.proving_delay_ms;
        self.workload
            .start_traffic(start_ms - self.lead_in_ms - proving_delay_ms);
        let member_path = self.member_path.take();
        let member_run = OptionFuture::from(member_path.map(|path| path.run(start_ms..end_ms)));
        let member_task = tokio::spawn(member_run);
        let wallets = self.wallets.take().expect("a run starts once");
        let wallet_task = tokio::spawn(wallets.run(self.clock, start_ms, end_ms));
        let tier_task = tokio::spawn(self.observe_tiers());
        self.run_until(start_ms).await;
        let first_sample = CpuSample::take(devnet);
        self.run_until(start_ms + self.duration_ms / 4).await;
        (self.workload).start_payroll(self.clock.time_ms(), self.payroll_row_count);
        // The generator works ahead by the proving delay, and is idle from here on.
        self.run_until(end_ms - proving_delay_ms.min(self.duration_ms / 2))
            .await;
        let cpu_cores = CpuSample::take(devnet).compute_core_counts(&first_sample);
        self.run_until(end_ms).await;
        while !wallet_task.is_finished()
            || !member_task.is_finished()
            || (&mut completion).now_or_never().is_none()
        {
            self.run_tick().await;
        }
        let wallet_results = wallet_task.await?;
        // The checker must see every block that a wallet has seen.
        let min_finish_ms = self.clock.time_ms() + self.network.network.genesis.timing.epoch_ms;
        self.run_until(min_finish_ms).await;
        while !self.workload.is_drained()
            && self.clock.time_ms() < self.progress.1.max(end_ms) + self.drain_timeout_ms
        {
            self.run_tick().await;
        }
        let finish_ms = self.clock.time_ms();
        self.tasks.abort_all();
        let checker = self.workload.checker_mut();
        check_replicas(&self.network.network, checker, finish_ms).await;
        for report in wallet_results.reports {
            match report {
                Ok(report) => checker.record_wallet_report(report),
                Err(error) => {
                    checker.record_violation(Property::WalletView, describe_error(&error))
                }
            }
        }
        Ok(LoadResult {
            member_path: member_task.await?.transpose()?.unwrap_or_default(),
            // A payroll or a trace may end after `end_ms`.
            measured_period_ms: match self.lead_in_ms {
                0 => 0..u64::MAX,
                _ => start_ms..end_ms,
            },
            start_ms,
            duration_ms: self.duration_ms,
            proving_delay_ms,
            owned_shards: self.workload.checker().list_owned_shards(),
            sharer: self.sharer,
            has_hot_shard: self.has_hot_shard,
            counters: self.workload.counters().clone(),
            funds_waits_ms: self.workload.get_funds_waits_ms().to_vec(),
            wallet_latencies_ms: wallet_results.latencies_ms,
            cpu_cores,
            tiers: tier_task.await?,
            history: self.workload.finish(finish_ms),
        })
    }

    /// Describes what the nodes do between the first and the last transfer's due time.
    fn observe_tiers(&self) -> impl Future<Output = Option<serde_json::Value>> + use<> {
        let (clock, start_ms, duration_ms) = (self.clock, self.start_ms, self.duration_ms);
        let processes = self.is_first_part.then(|| self.network.processes.clone());
        let client = self.network.metrics_client.clone();
        async move {
            let processes = processes?;
            clock.sleep_until(start_ms).await;
            let earlier = MetricsSnapshot::fetch(&client, &processes).await;
            clock.sleep_until(start_ms + duration_ms).await;
            Some(
                MetricsSnapshot::fetch(&client, &processes)
                    .await
                    .describe_since(&earlier),
            )
        }
    }

    async fn create_opening_notes(&mut self, timeout_ms: u64) -> Result<()> {
        print_progress("Creating the opening notes");
        while !self.workload.is_funded() {
            ensure!(
                self.clock.time_ms() < self.progress.1 + timeout_ms,
                "no opening note has become spendable for timeout_ms={timeout_ms}; `shardnote status` shows which chain is stalled"
            );
            self.run_tick().await;
        }
        Ok(())
    }

    async fn run_until(&mut self, end_ms: u64) {
        let get_interval_index =
            |now_ms: u64| now_ms.saturating_sub(self.start_ms) / PROGRESS_INTERVAL_MS;
        let mut interval_index = get_interval_index(self.clock.time_ms());
        while self.clock.time_ms() < end_ms {
            self.run_tick().await;
            let elapsed_ms = self.clock.time_ms().saturating_sub(self.start_ms);
            if elapsed_ms / PROGRESS_INTERVAL_MS > interval_index {
                interval_index = elapsed_ms / PROGRESS_INTERVAL_MS;
                let (submitted_count, open_count) = (
                    self.workload.checker().transfers().len(),
                    self.workload.count_unsaved(),
                );
                print_progress(&format!(
                    "{:>4} s: {submitted_count} transfers, {open_count} transactions being proved or saved",
                    elapsed_ms / 1000
                ));
            }
        }
    }

    /// Handles messages for one tick, and then starts what is due.
    async fn run_tick(&mut self) {
        let deadline = tokio::time::Instant::now() + TICK;
        while let Ok(Some(message)) = timeout_at(deadline, self.receiver.recv()).await {
            self.handle_message(message);
            if tokio::time::Instant::now() >= deadline {
                break;
            }
        }
        while self.tasks.try_join_next().is_some() {}
        let now_ms = self.clock.time_ms();
        let released_count = self.workload.counters().released_note_count;
        if released_count != self.progress.0 {
            self.progress = (released_count, now_ms);
        }
        self.submit_transactions(now_ms);
        self.build_transactions(now_ms);
    }

    fn handle_message(&mut self, message: Message) {
        match message {
            Message::Segment(observed_ms, segment) => {
                self.workload.observe_segment(observed_ms, segment)
            }
            Message::Built(transactions) => {
                for transaction in transactions {
                    self.workload.add_transaction(transaction);
                }
            }
            Message::Update(update) => update(&mut self.workload),
            Message::Replies(replies) => {
                let now_ms = self.clock.time_ms();
                for (id, reply) in replies {
                    self.workload.record_result(now_ms, id, reply);
                }
            }
        }
    }

    fn build_transactions(&mut self, now_ms: u64) {
        let orders = self.workload.plan_orders(now_ms).into_iter();
        let (payouts, others) = orders.partition(Order::is_payout);
        for (pool, orders) in self.build_pools.iter().zip([others, payouts]) {
            self.spawn_builds(pool, orders);
        }
    }

    fn spawn_builds(&self, pool: &rayon::ThreadPool, orders: Vec<Order>) {
        let mut orders = orders.into_iter().peekable();
        while orders.peek().is_some() {
            let chunk: Vec<_> = orders.by_ref().take(ORDERS_PER_BUILD_TASK).collect();
            let (factory, sender) = (Arc::clone(&self.factory), self.sender.clone());
            pool.spawn_fifo(move || {
                let built = chunk
                    .into_iter()
                    .map(|order| factory.build_transaction(order));
                // The receiver is gone once the run has ended.
                let _ = sender.blocking_send(Message::Built(built.collect()));
            });
        }
    }

    /// Each shard and class gets its own requests, so that a slow one delays no other's replies.
    fn submit_transactions(&mut self, now_ms: u64) {
        let mut entries_by_shard = BTreeMap::<_, Vec<_>>::new();
        for entry in self.workload.take_due_transactions(now_ms) {
            let key = (entry.1.effects.shard, entry.1.effects.is_bulk());
            entries_by_shard.entry(key).or_default().push(entry);
        }
        for ((shard, _), entries) in entries_by_shard {
            for chunk in entries.chunks(MAX_SUBMIT_COUNT).map(<[_]>::to_vec) {
                let (gateways, sender) = (Arc::clone(&self.gateways), self.sender.clone());
                self.tasks.spawn(async move {
                    let replies = gateways.submit_transactions(shard, chunk).await;
                    let _ = sender.send(Message::Replies(replies)).await;
                });
            }
        }
    }
}
