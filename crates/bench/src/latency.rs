//! `shardnote-bench latency`: payments with real proofs, one at a time, on an idle network.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, value_parser};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use serde_json::{Value, json};
use shardnote_command::{block_on, cancel_on_signal, output::print_progress};
use shardnote_devnet::{
    Devnet, NetworkPlan, PaymentTimeline, generate_network, pay_address, trace_payment,
};
use shardnote_load::{
    Histogram,
    network::{find_shardnote_executable, open_devnet},
};
use shardnote_proof::setup::generate_keys;
use shardnote_protocol::text::Memo;
use shardnote_wallet::{Wallet, WalletOptions};

const PAYER_FUNDS: u64 = 100_000_000;
const AMOUNT: u64 = 1250;

/// The arguments of `shardnote-bench latency`.
#[derive(Args)]
pub struct LatencyCommand {
    /// The number of shards, at least 2
    #[arg(long = "shards", value_name = "N", default_value_t = 4)]
    shard_count: usize,
    /// The number of zones
    #[arg(long = "zones", value_name = "N", default_value_t = 2)]
    zone_count: usize,
    /// The number of same-shard payments, and of cross-shard payments
    #[arg(long = "payments", value_name = "N", default_value_t = 50, value_parser = value_parser!(u16).range(1..))]
    payment_count: u16,
    /// Seeds the choice of shards and the pauses between payments
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

impl LatencyCommand {
    /// Makes the payments and returns the report.
    pub fn run(self) -> Result<Value> {
        let plan = NetworkPlan::new(self.shard_count, self.zone_count);
        plan.validate()?;
        ensure!(
            self.shard_count > 1,
            "cross-shard payments need --shards 2 or more"
        );
        find_shardnote_executable()?;
        let directory = tempfile::TempDir::with_prefix("shardnote-latency-")?;
        generate_network(directory.path(), &plan, &generate_keys(&mut rand::rng()))?;
        let mut devnet = open_devnet(directory.path())?;
        let _guard = devnet.create_stop_guard(true)?;
        block_on(cancel_on_signal(async {
            devnet.start().await?;
            self.measure_payments(&devnet).await
        }))
    }

    async fn measure_payments(&self, devnet: &Devnet) -> Result<Value> {
        let (payers, payees) = create_wallets(devnet).await?;
        let mut rng = ChaCha20Rng::seed_from_u64(self.seed);
        let (mut same_shard, mut cross_shard) = (Vec::new(), Vec::new());
        for payment_number in 1..=self.payment_count {
            let cross_shard_offset = rng.random_range(1..self.shard_count);
            for (timelines, offset) in
                [(&mut same_shard, 0), (&mut cross_shard, cross_shard_offset)]
            {
                // Without a pause, every payment would start at the same point of the epoch.
                tokio::time::sleep(devnet.epoch().mul_f64(rng.random())).await;
                let source = rng.random_range(0..self.shard_count);
                let payee = &payees[(source + offset) % self.shard_count];
                timelines
                    .push(trace_payment(&payers[source], payee, AMOUNT, Memo::default()).await?);
            }
            if payment_number % 10 == 0 {
                print_progress(&format!("{payment_number} payments of each kind"));
            }
        }

        let epoch = devnet.epoch();
        let checks: [(_, &[_], Delay, _); 2] = [
            (
                "same-shard payments were not saved",
                &same_shard,
                get_save_delay,
                epoch / 2,
            ),
            (
                "cross-shard payments were not settled",
                &cross_shard,
                get_settle_delay,
                epoch * 3,
            ),
        ];
        let violations =
            checks
                .into_iter()
                .filter_map(|(description, timelines, get_delay, limit)| {
                    let late_count = timelines
                        .iter()
                        .filter(|timeline| get_delay(timeline) >= limit)
                        .count();
                    (late_count > 0)
                        .then(|| format!("{late_count} {description} within limit={limit:?}"))
                });
        Ok(json!({
            "epoch_ms": epoch.as_millis(),
            "same_shard": summarize_timelines(&same_shard),
            "cross_shard": summarize_timelines(&cross_shard),
            "violations": violations.collect::<Vec<_>>(),
        }))
    }
}

type Delay = fn(&PaymentTimeline) -> Duration;

fn get_save_delay(timeline: &PaymentTimeline) -> Duration {
    timeline.saved_at - timeline.submitted_at
}

fn get_settle_delay(timeline: &PaymentTimeline) -> Duration {
    timeline.received_at - timeline.submitted_at
}

/// Returns a funded payer and a payee for each shard.
async fn create_wallets(devnet: &Devnet) -> Result<(Vec<Wallet>, Vec<Wallet>)> {
    print_progress("Funding a payer on each shard");
    let options = WalletOptions::default();
    let treasury = devnet.open_treasury(options.clone()).await?;
    let (mut payers, mut payees) = (Vec::new(), Vec::new());
    for shard in devnet.network().genesis.list_shards() {
        for (wallets, role) in [(&mut payers, "payer"), (&mut payees, "payee")] {
            let name = format!("{role}-{shard}");
            wallets.push(devnet.create_wallet(&name, shard, options.clone()).await?);
        }
    }
    for payer in &payers {
        pay_address(&treasury, payer.address(), PAYER_FUNDS).await?;
    }
    Ok((payers, payees))
}

fn summarize_timelines(timelines: &[PaymentTimeline]) -> Value {
    let summarize = |get_delay: Delay| {
        let delays_ms = timelines
            .iter()
            .map(|timeline| get_delay(timeline).as_millis() as u32);
        delays_ms.collect::<Histogram>().to_summary()
    };
    json!({
        "submission_to_saved": summarize(get_save_delay),
        "submission_to_settled": summarize(get_settle_delay),
        "send_to_settled": summarize(|timeline| timeline.received_at - timeline.started_at),
    })
}
