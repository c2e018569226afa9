//! Times the two longest wallet commands as whole processes, with real proofs.

use std::{collections::HashMap, fs, path::PathBuf, process::Stdio, time::Instant};

use anyhow::{Result, ensure};
use clap::Args;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::Serialize;
use serde_json::Value;
use shardnote_command::{block_on, get_core_count, get_unix_time_ms};
use shardnote_devnet::{Devnet, WALLET_PASSPHRASE, pay_address};
use shardnote_load::network::open_devnet;
use shardnote_protocol::{address::TextForm, amount::Amount, chain::ShardId};
use shardnote_wallet::{Direction, HistoryQuery, Payee, Wallet, WalletOptions};

/// The arguments of `shardnote-bench payroll` and `shardnote-bench sweep`.
#[derive(Args)]
pub struct PaydayCommand {
    /// The directory of a running devnet
    #[arg(long = "dir")]
    directory: PathBuf,
    /// The number of wages, or of small notes
    #[arg(long = "count", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..=200_000))]
    payment_count: u32,
}

/// One timed command.
#[derive(Serialize)]
pub struct PaydayReport {
    payment_count: u32,
    /// From the start of the process until everything is settled and it has exited.
    seconds: f64,
    transaction_count: usize,
    fees: Amount,
    core_count: usize,
    proofs: &'static str,
    violations: Vec<String>,
}

/// The wallets of one measurement. Their names start with `prefix`, so a devnet can be reused.
struct Run {
    devnet: Devnet,
    prefix: String,
    payment_count: u32,
}

impl PaydayCommand {
    /// Pays distinct addresses on all shards from one note.
    pub fn measure_payroll(self) -> Result<PaydayReport> {
        block_on(async {
            let run = self.start_run()?;
            let mut payees = Vec::new();
            for shard in run.devnet.network().genesis.list_shards() {
                payees.push(
                    run.create_wallet(&format!("workers-{shard}"), shard)
                        .await?,
                );
            }
            run.pay_wages(&payees, 10_000..500_000).await
        })
    }

    /// Gives a shop its small notes through a payroll, and sends them to another shard.
    pub fn measure_sweep(self) -> Result<PaydayReport> {
        block_on(async {
            let run = self.start_run()?;
            let last_shard = run.devnet.network().genesis.list_shards().last();
            let shop = run.create_wallet("shop", ShardId(0)).await?;
            let supplier = run
                .create_wallet("supplier", last_shard.unwrap_or(ShardId(0)))
                .await?;
            let mut violations = run
                .pay_wages(std::slice::from_ref(&shop), 100..5000)
                .await?
                .violations;
            let opening_balance = shop.get_balance().await?.private;
            let address = supplier.address().to_text(shop.genesis().id());
            let seconds = run
                .time_command("shop", &["send", "--all", "--to", &address])
                .await?;
            let mut report = run.build_report(&shop, seconds).await?;
            supplier.sync().await?;
            let received = supplier.get_balance().await?.private;
            if received.0 + report.fees.0 != opening_balance.0 {
                violations.push(format!(
                    "received={received} and fees={} differ from opening_balance={opening_balance}",
                    report.fees
                ));
            }
            report.violations = violations;
            Ok(report)
        })
    }

    fn start_run(&self) -> Result<Run> {
        Ok(Run {
            devnet: open_devnet(&self.directory)?,
            prefix: format!("bench-{}", get_unix_time_ms()),
            payment_count: self.payment_count,
        })
    }
}

impl Run {
    fn get_path(&self, name: &str) -> PathBuf {
        (self.devnet.directory()).join(format!("wallets/{}-{name}", self.prefix))
    }

    async fn create_wallet(&self, name: &str, shard: ShardId) -> Result<Wallet> {
        let name = format!("{}-{name}", self.prefix);
        self.devnet
            .create_wallet(&name, shard, WalletOptions::default())
            .await
    }

    /// Times a payroll to fresh addresses of `payees`, and checks that each gets its wage once.
    async fn pay_wages(
        &self,
        payees: &[Wallet],
        amounts: std::ops::Range<u64>,
    ) -> Result<PaydayReport> {
        let genesis = &self.devnet.network().genesis;
        let mut rng = StdRng::seed_from_u64(1);
        let mut wages = HashMap::new();
        let mut csv = String::from("address,amount\n");
        for payee in payees.iter().cycle().take(self.payment_count as usize) {
            let address = Payee::Private(payee.generate_address());
            let amount = Amount(rng.random_range(amounts.clone()));
            csv += &format!("{},{amount}\n", address.to_text(genesis.id(), false));
            wages.insert(address.to_text(genesis.id(), true), amount);
        }
        let employer = self.create_wallet("employer", ShardId(0)).await?;
        let funds = wages.values().map(|amount| amount.0 + genesis.fee.0).sum();
        let treasury = self.devnet.open_treasury(WalletOptions::default()).await?;
        pay_address(&treasury, employer.address(), funds).await?;
        let path = self.get_path("wages.csv");
        fs::write(&path, csv)?;
        let seconds = self
            .time_command("employer", &["payroll", "--yes", &path.to_string_lossy()])
            .await?;

        let mut report = self.build_report(&employer, seconds).await?;
        let mut wrong_count = 0;
        for payee in payees {
            payee.sync().await?;
            for entry in payee.list_history(HistoryQuery::default()).await? {
                wrong_count += usize::from(
                    entry.to.and_then(|address| wages.remove(&address)) != Some(entry.amount),
                );
            }
        }
        if wrong_count + wages.len() > 0 {
            report.violations.push(format!("wrong_count={wrong_count} payments match no wage, and missing_count={} wages did not arrive", wages.len()));
        }
        Ok(report)
    }

    /// Runs a command of the wallet `name`, with its progress on stderr, and returns its seconds.
    async fn time_command(&self, name: &str, arguments: &[&str]) -> Result<f64> {
        let mut command = tokio::process::Command::new(self.devnet.executable());
        command
            .args(["--json", "wallet", "--dir"])
            .arg(self.get_path(name))
            .args(arguments);
        command
            .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
            .stdout(Stdio::piped());
        let started_at = Instant::now();
        let output = command.spawn()?.wait_with_output().await?;
        let seconds = started_at.elapsed().as_secs_f64();
        let json: Value = serde_json::from_slice(&output.stdout)?;
        ensure!(
            output.status.success(),
            "`wallet {}` failed: {}",
            arguments[0],
            json["error"]
        );
        Ok(seconds)
    }

    async fn build_report(&self, payer: &Wallet, seconds: f64) -> Result<PaydayReport> {
        let mut payments = payer.list_payments().await?;
        payments.retain(|payment| payment.direction != Direction::Incoming && payment.fee > 0);
        Ok(PaydayReport {
            payment_count: self.payment_count,
            seconds,
            transaction_count: payments.len(),
            fees: Amount(payments.iter().map(|payment| payment.fee).sum()),
            core_count: get_core_count(),
            proofs: "real",
            violations: Vec::new(),
        })
    }
}
