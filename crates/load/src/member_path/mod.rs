//! The member path: light wallets that pay invoices, wait for them and sync, beside a load.
//!
//! | Module | Job |
//! |---|---|
//! | `schedule` | The times of a payment's steps |
//! | `admission` | Leaves out the payments for which the generator has no capacity |
//! | `device`, `prover` | Run the production wallet core in memory, with simulated proofs |
//! | `payments` | Runs and measures the payments of one kind of wallet |
//! | `payers`, `production` | Fund the production wallets, and make their steps |
//! | `storeless`, `transport` | The same steps with wallets that verify and store nothing, and their connections |
//! | `pacing` | Spreads the work of the waits that are already paid |
//! | `syncs` | The daily syncs of other wallets |
//! | `pairs` | The same path with `shardnote wallet` processes and real proofs |
//! | `cpu_samples` | Samples the CPU time of the gateways and the generator |
//! | `causes`, `recorder`, `measurement` | Collect the mergeable figures, and report them |

mod admission;
mod causes;
mod cpu_samples;
mod device;
mod measurement;
mod pacing;
mod pairs;
mod payers;
mod payments;
mod production;
mod prover;
mod recorder;
mod schedule;
mod storeless;
mod syncs;
mod transport;

use std::{iter::repeat_n, ops::Range, sync::Arc, thread::available_parallelism};

use anyhow::{Result, ensure};
use futures::future::{OptionFuture, try_join, try_join_all};
pub use measurement::MemberMeasurement;
pub(crate) use recorder::Recorder;
pub(crate) use schedule::{CONFIRMATION_MS, LEAD_IN_MS, LEAD_OUT_MS};
use shardnote_checker::Checker;
use shardnote_protocol::{builder::PlannedOutput, compact::Checkpoint};

use self::{
    cpu_samples::sample_cpu, device::DeviceFactory, pairs::WalletPairs, payers::PayerPools,
    payments::MemberPayments, production::ProductionSteps, schedule::WAIT_MS,
    storeless::StorelessSteps, syncs::run_daily_syncs,
};
use crate::{
    network::BenchmarkNetwork,
    workload::{SyntheticTraffic, TransactionFactory},
};

/// A storeless wallet makes neither the periodic sync nor the new stream of a longer wait.
const MAX_STORELESS_WAIT_EPOCH_COUNT: u64 = 30;

/// What defines the light wallets of one generator.
pub(crate) struct MemberOptions {
    pub traffic: SyntheticTraffic,
    /// The whole load, without the division among the generators that share a shard.
    pub network_transfers_per_second: f64,
    pub transaction_factory: Arc<TransactionFactory>,
    pub is_first_part: bool,
    /// Of the whole network.
    pub wallet_pair_count: usize,
    /// One verified checkpoint for each shard of the network, in order.
    pub checkpoints: Vec<Checkpoint>,
    pub proving_delay_ms: u64,
}

/// The light wallets of one generator.
pub(crate) struct MemberPath {
    network: BenchmarkNetwork,
    recorder: Arc<Recorder>,
    factory: Arc<DeviceFactory>,
    /// Each is `None` if that kind of wallet makes no payment.
    production: Option<Arc<MemberPayments<ProductionSteps>>>,
    storeless: Option<Arc<MemberPayments<StorelessSteps>>>,
    /// Of both kinds.
    payments_per_second: f64,
    network_transfers_per_second: f64,
    pairs: WalletPairs,
    /// Only one generator samples the gateways.
    is_first_part: bool,
}

/// A runtime that a task of another runtime may drop.
struct BackgroundRuntime(Option<tokio::runtime::Runtime>);

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

impl MemberPath {
    /// Creates the wallets for the owned shards of `checker`, and returns the outputs that fund them.
    pub async fn create(
        network: &BenchmarkNetwork,
        options: MemberOptions,
        checker: &mut Checker,
        recorder: Recorder,
    ) -> Result<(Arc<Self>, Vec<PlannedOutput>)> {
        shardnote_light_wallet::check_operator_count(&network.network)?;
        let (recorder, shards) = (Arc::new(recorder), checker.list_owned_shards());
        let MemberOptions { traffic, .. } = options;
        let factory = DeviceFactory::new(
            network,
            options.checkpoints,
            options.proving_delay_ms,
            Arc::clone(&recorder),
        )?;
        let pair_count = options.wallet_pair_count;
        let pairs =
            WalletPairs::create(network, pair_count, checker, Arc::clone(&recorder)).await?;
        let mut requests: Vec<_> = pairs.list_opening_requests().collect();
        let factory = Arc::new(factory);
        let (shard_count, epoch_ms) = (
            factory.genesis().shards.len(),
            factory.genesis().timing.epoch_ms,
        );
        let list_rates =
            |share| Vec::from_iter(traffic.list_member_rates(&shards, shard_count, share));
        let has_payments = |share| traffic.member_transfers_per_second * share > 0.0;
        let (mut production, mut storeless) = (None, None);
        if has_payments(traffic.production_share) {
            let rates = list_rates(traffic.production_share);
            let pools = PayerPools::new(&rates, Arc::clone(&factory));
            requests.extend(pools.create_payers().await?);
            let steps = ProductionSteps {
                pools: Arc::new(pools),
                factory: Arc::clone(&factory),
                recorder: Arc::clone(&recorder),
            };
            production = Some(MemberPayments::new(
                steps,
                traffic,
                shard_count,
                rates,
                &recorder,
            ));
        }
        if has_payments(1.0 - traffic.production_share) {
            let min_epoch_ms = WAIT_MS / MAX_STORELESS_WAIT_EPOCH_COUNT;
            ensure!(
                epoch_ms >= min_epoch_ms,
                "storeless wallets need an epoch_ms of at least {min_epoch_ms}, but epoch_ms={epoch_ms}"
            );
            let steps = StorelessSteps {
                factory: Arc::clone(&factory),
                transaction_factory: options.transaction_factory,
                recorder: Arc::clone(&recorder),
            };
            let rates = list_rates(1.0 - traffic.production_share);
            storeless = Some(MemberPayments::new(
                steps,
                traffic,
                shard_count,
                rates,
                &recorder,
            ));
        }
        let outputs = (requests.iter()).map(|request| factory.plan_opening_payment(request));
        let outputs = outputs.collect();
        let member_path = Self {
            network: network.clone(),
            recorder,
            factory,
            production,
            storeless,
            payments_per_second: list_rates(1.0).iter().map(|(_, rate)| rate).sum(),
            network_transfers_per_second: options.network_transfers_per_second,
            pairs,
            is_first_part: options.is_first_part,
        };
        Ok((Arc::new(member_path), outputs))
    }

    /// Lets each opening payer find its note.
    pub async fn sync_payers(self: Arc<Self>) -> Result<()> {
        if let Some(payments) = &self.production {
            payments.steps.pools.sync_payers().await?;
        }
        self.pairs.sync_payers().await
    }

    /// Runs the payments whose Pay is in `period_ms`, and returns after the last wait.
    ///
    /// Wallets compute inline, so they get runtimes of their own. On the caller's they would delay its
    /// submissions and observations, which would then time out.
    pub async fn run(self: Arc<Self>, period_ms: Range<u64>) -> Result<MemberMeasurement> {
        self.recorder.set_start(period_ms.start);
        let core_count = available_parallelism()?.get();
        // All storeless wallets receive an update at the same moment, so they leave a quarter of the cores
        // to the wallets that are timed. With one thread in a runtime, no update wakes another thread.
        let runtime_count = core_count - core_count / 4;
        let storeless =
            (self.storeless.iter()).flat_map(|payments| repeat_n(payments, runtime_count));
        let storeless = storeless.map(|payments| {
            let run = Arc::clone(payments).run(period_ms.start, runtime_count);
            run_on_new_runtime("storeless", 1, run)
        });
        let storeless = try_join_all(Vec::from_iter(storeless));
        let wallets = Arc::clone(&self).run_wallets(period_ms);
        try_join(
            storeless,
            run_on_new_runtime("wallets", core_count, wallets),
        )
        .await?;
        Ok(self.recorder.lock_measurement().clone())
    }

    async fn run_wallets(self: Arc<Self>, period_ms: Range<u64>) {
        let (recorder, rate) = (&self.recorder, self.payments_per_second);
        let payments = (self.production.clone()).map(|payments| payments.run(period_ms.start, 1));
        let syncs_and_samples = (rate > 0.0).then_some(async {
            let times_ms = MemberMeasurement::list_sample_times_ms(&period_ms);
            let network = self.is_first_part.then_some(&self.network);
            let network_rate = self.network_transfers_per_second;
            tokio::join!(
                run_daily_syncs(
                    network_rate,
                    rate,
                    &self.factory,
                    recorder,
                    period_ms.clone()
                ),
                sample_cpu(network, recorder, &times_ms),
            )
        });
        tokio::join!(
            OptionFuture::from(payments),
            OptionFuture::from(syncs_and_samples),
            self.pairs.run(period_ms.clone())
        );
    }
}

async fn run_on_new_runtime(
    thread_name: &str,
    thread_count: usize,
    task: impl Future<Output = ()> + Send + 'static,
) -> Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let builder = builder.enable_all().worker_threads(thread_count);
    let runtime = builder.thread_name(thread_name).build()?;
    let task = runtime.spawn(task);
    let _runtime = BackgroundRuntime(Some(runtime));
    Ok(task.await?)
}
