//! The member path: light wallets that pay invoices, wait for them and sync, beside a load.
//!
//! | Module | Job |
//! |---|---|
//! | `schedule` | The times of a payment's steps |
//! | `device`, `prover` | Run the production wallet core in memory, with simulated proofs |
//! | `payers`, `payments` | Fund these wallets, and run their invoices and payments |
//! | `pacing` | Spreads the work of the waits that are already paid |
//! | `syncs` | The daily syncs of other wallets |
//! | `pairs` | The same path with `shardnote wallet` processes and real proofs |
//! | `cpu_samples` | Samples the CPU time of the gateways and the generator |
//! | `causes`, `recorder`, `measurement` | Collect the mergeable figures, and report them |

mod causes;
mod cpu_samples;
mod device;
mod measurement;
mod pacing;
mod pairs;
mod payers;
mod payments;
mod prover;
mod recorder;
mod schedule;
mod syncs;

use std::{ops::Range, sync::Arc};

use anyhow::Result;
use futures::future::OptionFuture;
pub use measurement::MemberMeasurement;
pub(crate) use recorder::Recorder;
pub(crate) use schedule::{LEAD_IN_MS, LEAD_OUT_MS};
use shardnote_checker::Checker;
use shardnote_protocol::{builder::PlannedOutput, chain::ShardId, compact::Checkpoint};

use self::{
    cpu_samples::sample_cpu, device::DeviceFactory, pairs::WalletPairs, payers::PayerPools,
    payments::MemberPayments, syncs::run_daily_syncs,
};
use crate::{network::BenchmarkNetwork, workload::SyntheticTraffic};

/// What defines the light wallets of one generator.
pub(crate) struct MemberOptions {
    pub traffic: SyntheticTraffic,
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
    /// `None` if the run has only wallet pairs.
    payments: Option<Arc<MemberPayments>>,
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
        let mut payments = None;
        if traffic.member_transfers_per_second > 0.0 {
            let pools = PayerPools::new(&traffic, &shards, Arc::clone(&factory));
            requests.extend(pools.create_payers().await?);
            payments = Some(Arc::new(MemberPayments {
                traffic,
                pools: Arc::new(pools),
                factory: Arc::clone(&factory),
                recorder: Arc::clone(&recorder),
            }));
        }
        let outputs = (requests.iter()).map(|request| factory.plan_opening_payment(request));
        let member_path = Self {
            network: network.clone(),
            recorder,
            payments,
            pairs,
            is_first_part: shards.contains(&ShardId(0)),
        };
        Ok((Arc::new(member_path), outputs.collect()))
    }

    /// Lets each opening payer find its note.
    pub async fn sync_payers(self: Arc<Self>) -> Result<()> {
        if let Some(payments) = &self.payments {
            payments.pools.sync_payers().await?;
        }
        self.pairs.sync_payers().await
    }

    /// Runs the payments whose Pay is in `period_ms`, and returns after the last wait.
    ///
    /// The wallets get a runtime of their own. They compute inline, so on the caller's runtime they would
    /// delay its submissions and observations, which would then time out.
    pub async fn run(self: Arc<Self>, period_ms: Range<u64>) -> Result<MemberMeasurement> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.enable_all().thread_name("wallets").build()?;
        let task = runtime.spawn(self.run_wallets(period_ms));
        let _runtime = BackgroundRuntime(Some(runtime));
        Ok(task.await?)
    }

    async fn run_wallets(self: Arc<Self>, period_ms: Range<u64>) -> MemberMeasurement {
        let (recorder, start_ms) = (&self.recorder, period_ms.start);
        recorder.set_start(start_ms);
        let members = self.payments.as_ref().map(|payments| async {
            let times_ms = MemberMeasurement::list_sample_times_ms(&period_ms);
            let network = self.is_first_part.then_some(&self.network);
            let rate = payments.pools.payments_per_second();
            tokio::join!(
                payments.run(start_ms),
                run_daily_syncs(
                    &payments.traffic,
                    rate,
                    &payments.factory,
                    recorder,
                    start_ms
                ),
                sample_cpu(network, recorder, &times_ms),
            )
        });
        tokio::join!(
            OptionFuture::from(members),
            self.pairs.run(period_ms.clone())
        );
        recorder.lock_measurement().clone()
    }
}
