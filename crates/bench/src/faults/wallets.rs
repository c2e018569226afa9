//! Kills `shardnote wallet send` at each of its steps, repeats it, and checks that it paid once.

use std::{process::Stdio, sync::Mutex, time::Duration};

use anyhow::{Context, Result};
use rand::{Rng, RngExt, seq::IndexedRandom};
use serde_json::Value;
use shardnote::devnet::{Devnet, WALLET_PASSPHRASE, pay_address};
use shardnote_protocol::{address::TextForm, amount::Amount, chain::ShardId};
use shardnote_wallet::{PaymentStatus, Wallet, WalletOptions};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
    time::sleep,
};

const PAYER_NAME: &str = "victim-payer";
const PAYEE_NAME: &str = "victim-payee";
const PAYER_FUNDS: u64 = 100_000_000_000;
/// Each payment's amount is this plus its fault's index, which identifies it to the payee.
const BASE_AMOUNT: u64 = 1000;
/// The starts of the progress lines after which the process is killed.
const STEPS: [&str; 3] = ["Proving", "Submitted", "Saved"];
const MAX_KILL_DELAY_MS: u64 = 50;
/// Lets a payment be repeated after a refund or a refusal during an outage.
const MAX_ATTEMPT_COUNT: usize = 30;

/// A payer whose process is killed, and its payee on another shard.
pub(super) struct WalletVictim {
    payer: Wallet,
    payee: Wallet,
    treasury: Wallet,
    /// Each payment's amount, with the last error if it never settled.
    results: Mutex<Vec<(u64, Option<String>)>>,
}

impl WalletVictim {
    /// Creates the wallets and funds the payer.
    pub async fn create(devnet: &Devnet) -> Result<Self> {
        let last_shard = devnet.get_network().genesis.list_shards().last();
        let options = WalletOptions::default();
        let payer = devnet
            .create_wallet(PAYER_NAME, ShardId(0), options.clone())
            .await?;
        let payee_shard = last_shard.context("the network has no shard")?;
        let payee = devnet
            .create_wallet(PAYEE_NAME, payee_shard, options.clone())
            .await?;
        let treasury = devnet.open_treasury(options).await?;
        pay_address(&treasury, payer.get_address(), PAYER_FUNDS).await?;
        Ok(Self {
            payer,
            payee,
            treasury,
            results: Mutex::default(),
        })
    }

    /// Returns every wallet that has made or received a transaction.
    pub fn list_wallets(&self) -> impl Iterator<Item = &Wallet> {
        [&self.payer, &self.payee, &self.treasury].into_iter()
    }

    /// Starts a payment, kills it and runs it again until it is settled.
    /// Returns a description, or `None` if the process ended before it could be killed.
    pub async fn interrupt_payment(
        &self,
        devnet: &Devnet,
        fault_index: u64,
        rng: &mut impl Rng,
    ) -> Result<Option<String>> {
        let amount = BASE_AMOUNT + fault_index;
        let address = self
            .payee
            .get_address()
            .to_text(self.payee.get_genesis().get_id());
        let mut command = Command::new(devnet.get_executable());
        command
            .args(["--json", "wallet", "--dir"])
            .arg(devnet.get_wallet_directory(PAYER_NAME))
            .args(["send", "--allow-delay", "--to", &address])
            .args([
                "--amount",
                &Amount(amount).to_string(),
                "--id",
                &format!("fault-{fault_index}"),
            ])
            .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true);

        let step = *STEPS.choose(rng).expect("there are steps");
        let delay_ms = rng.random_range(0..=MAX_KILL_DELAY_MS);
        let mut child = command.spawn()?;
        let mut lines = BufReader::new(child.stderr.take().expect("stderr is piped")).lines();
        while (lines.next_line().await?).is_some_and(|line| !line.starts_with(step)) {}
        sleep(Duration::from_millis(delay_ms)).await;
        let was_running = child.try_wait()?.is_none();
        child.kill().await?;

        let mut error = None;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let output = command.output().await?;
            let result: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            error = (result["status"] != "settled").then(|| format!("{}: {result}", output.status));
            if error.is_none() {
                break;
            }
            sleep(devnet.get_epoch()).await;
        }
        self.results
            .lock()
            .expect("no holder panics")
            .push((amount, error));
        Ok(was_running.then(|| format!("killed delay_ms={delay_ms} after step={step}")))
    }

    /// Checks that the payee has each payment once, and that the payer lost nothing else.
    pub async fn list_violations(&self) -> Result<Vec<String>> {
        let results = self.results.lock().expect("no holder panics").clone();
        self.payer.sync().await?;
        self.payee.sync().await?;
        let receipts = self.payee.list_payments().await?;
        let mut violations = Vec::new();
        for (amount, error) in &results {
            let receipt_count = (receipts.iter())
                .filter(|receipt| {
                    receipt.amount == *amount && receipt.status == PaymentStatus::Settled
                })
                .count();
            if receipt_count != 1 || error.is_some() {
                violations.push(format!(
                    "the killed payment of fault_index={} has receipt_count={receipt_count}; expected 1 (last error: {error:?})",
                    amount - BASE_AMOUNT
                ));
            }
        }
        let payments = self.payer.list_payments().await?;
        let charged = payments
            .iter()
            .filter(|payment| payment.status != PaymentStatus::Failed);
        let fee_total: u64 = charged.map(|payment| payment.fee).sum();
        let total = fee_total
            + self.payer.get_balance().await?.private.0
            + self.payee.get_balance().await?.private.0;
        if total != PAYER_FUNDS {
            violations.push(format!(
                "the killed wallet, its payee and the fees hold total={total}; expected {PAYER_FUNDS}"
            ));
        }
        Ok(violations)
    }
}
