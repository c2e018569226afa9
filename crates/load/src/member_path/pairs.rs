//! Pairs of light wallets whose commands are `shardnote wallet` processes, with real proofs.
//!
//! In each round the payee runs `request --wait`, and the payer runs `send`. After its wait, the
//! payee sends all that it has received back to the payer.

use std::{ops::Range, path::PathBuf, process::Stdio, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use serde_json::Value;
use shardnote_checker::{Checker, Property};
use shardnote_devnet::{CA_CERTIFICATE_FILE_NAME, NETWORK_FILE_NAME, WALLET_PASSPHRASE};
use shardnote_protocol::{
    amount::Amount,
    chain::ShardId,
    genesis::Genesis,
    request::{PaymentUri, RequestKind},
};
use shardnote_wallet::{RequestTerms, Wallet, WalletOptions, WalletSetup};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

use super::{
    device::OPENING_BALANCE,
    measurement::Figure,
    recorder::Recorder,
    schedule::{INVOICE_LEAD_MS, WAIT_MS},
};
use crate::{
    create_wallet_report,
    network::{BenchmarkNetwork, find_shardnote_executable},
};

/// The payer of a pair starts a payment this often, unless the previous round takes longer.
const ROUND_INTERVAL_MS: u64 = WAIT_MS + 5000;
/// Of every 5 pairs, those with these indexes span two shards.
const CROSS_SHARD_INDEXES: [usize; 2] = [0, 3];

/// The pairs of one generator. Both wallets of a pair are on its owned shards.
pub(super) struct WalletPairs {
    pairs: Vec<Pair>,
    genesis: Arc<Genesis>,
    recorder: Arc<Recorder>,
    executable: PathBuf,
    options: WalletOptions,
    ca_certificate_file: Option<PathBuf>,
    directory: TempDir,
}

struct Pair {
    /// The names of the wallets, which are also those of their directories.
    payer: String,
    payee: String,
    /// The payer's requests for its opening balance, and for what the payee sends back.
    requests: [PaymentUri; 2],
}

impl WalletPairs {
    /// Of the network's `pair_count` pairs, creates those whose index modulo the shard count is
    /// an owned shard of `checker`, and adds them to it.
    pub async fn create(
        network: &BenchmarkNetwork,
        pair_count: usize,
        checker: &mut Checker,
        recorder: Arc<Recorder>,
    ) -> Result<Self> {
        let genesis = Arc::clone(&network.network.genesis);
        let (owned_shards, options) = (checker.list_owned_shards(), network.build_wallet_options());
        let directory = tempfile::Builder::new()
            .prefix("shardnote-pairs-")
            .tempdir()?;
        let mut create_wallet = async |name: &str, shard| {
            let setup = WalletSetup {
                is_light: true,
                allow_benchmark_network: true,
                ..WalletSetup::new(
                    directory.path().join(name),
                    network.directory.join(NETWORK_FILE_NAME),
                    shard,
                )
            };
            let (wallet, _) = Wallet::create(&setup, WALLET_PASSPHRASE, options.clone()).await?;
            let request = wallet.read_default_request().await?;
            checker.add_wallet(name, wallet.viewing_key(), &request.address);
            anyhow::Ok((wallet, request))
        };
        let mut pairs = Vec::new();
        for index in 0..pair_count {
            let source = ShardId((index % genesis.shards.len()) as u8);
            let Some(shard_index) = owned_shards.iter().position(|&shard| shard == source) else {
                continue;
            };
            let distance = usize::from(CROSS_SHARD_INDEXES.contains(&(index % 5)));
            let (payer, payee) = (format!("payer-{index}"), format!("payee-{index}"));
            create_wallet(
                &payee,
                owned_shards[(shard_index + distance) % owned_shards.len()],
            )
            .await?;
            let (wallet, opening_request) = create_wallet(&payer, source).await?;
            let terms = RequestTerms {
                id: payee.parse()?,
                kind: RequestKind::Standing,
                amount: None,
                memo: None,
                lifetime: None,
            };
            let uri = wallet.create_new_sale(terms).await?.uri;
            pairs.push(Pair {
                payer,
                payee,
                requests: [
                    opening_request,
                    PaymentUri::parse_payee(&uri, genesis.id())?,
                ],
            });
        }
        Ok(Self {
            pairs,
            genesis,
            recorder,
            ca_certificate_file: (options.client.ca_certificate_pem.as_ref())
                .map(|_| network.directory.join(CA_CERTIFICATE_FILE_NAME)),
            options,
            executable: find_shardnote_executable()?,
            directory,
        })
    }

    /// Returns the requests that must receive the opening balances.
    pub fn list_opening_requests(&self) -> impl Iterator<Item = PaymentUri> {
        self.pairs.iter().map(|pair| pair.requests[0].clone())
    }

    /// Lets each payer find its opening note.
    pub async fn sync_payers(&self) -> Result<()> {
        for pair in &self.pairs {
            self.check_balance(&pair.payer, OPENING_BALANCE).await?;
        }
        Ok(())
    }

    /// Runs the rounds whose payers start in `period_ms`, and then checks every balance.
    pub async fn run(&self, period_ms: Range<u64>) {
        join_all(
            self.pairs
                .iter()
                .map(|pair| self.run_pair(pair, period_ms.clone())),
        )
        .await;
    }

    async fn run_pair(&self, pair: &Pair, period_ms: Range<u64>) {
        let (recorder, fee) = (&self.recorder, self.genesis.fee.0);
        let mut due_ms = rand::random_range(
            period_ms.start..period_ms.end.min(period_ms.start + ROUND_INTERVAL_MS),
        );
        // After a failed round, only the checker knows the balances.
        let mut expected_balances = Some([OPENING_BALANCE, 0]);
        while due_ms < period_ms.end {
            let mut latencies_ms = [None; 3];
            let round = self.run_round(pair, due_ms, &mut latencies_ms);
            let result = recorder.run_step("process_round", due_ms, round).await;
            let figures = [
                Figure::ProcessSendMs,
                Figure::ProcessPayeeMs,
                Figure::ProcessSpendMs,
            ];
            for (figure, latency_ms) in figures.into_iter().zip(latencies_ms) {
                recorder.record_value(due_ms - period_ms.start, figure, latency_ms);
            }
            expected_balances = result
                .and(expected_balances)
                .map(|[payer_balance, _]| [payer_balance - 2 * fee, 0]);
            due_ms =
                (due_ms + ROUND_INTERVAL_MS).max(recorder.clock.time_ms() + INVOICE_LEAD_MS.end);
        }
        let checks = [&pair.payer, &pair.payee]
            .into_iter()
            .enumerate()
            .map(|(index, name)| {
                let check =
                    self.check_wallet(name, expected_balances.map(|balances| balances[index]));
                recorder.run_step("process_balance", recorder.clock.time_ms(), check)
            });
        let checked_count = join_all(checks).await.into_iter().flatten().count();
        (recorder.lock_measurement()).add_count("checked_process_balances", checked_count as u64);
    }

    /// Sets the duration of the payer's `send`, the time from its start until the payee printed
    /// the payment, and the duration of the payee's `send`.
    async fn run_round(
        &self,
        pair: &Pair,
        due_ms: u64,
        [send_ms, payee_ms, spend_ms]: &mut [Option<u64>; 3],
    ) -> Result<()> {
        let (clock, fee) = (self.recorder.clock, self.genesis.fee.0);
        let amount = fee + rand::random_range(100..10_000);
        clock
            .sleep_until(due_ms - rand::random_range(INVOICE_LEAD_MS))
            .await;
        let arguments = [
            "request",
            "--amount",
            &Amount(amount).to_string(),
            &format!("--wait={}", WAIT_MS / 1000),
        ];
        let mut payee = self.create_command(&pair.payee, &arguments).spawn()?;
        let mut stdout = BufReader::new(payee.stdout.take().context("stdout is piped")?).lines();
        let mut stderr = BufReader::new(payee.stderr.take().context("stderr is piped")?).lines();
        let (mut started_ms, mut shown_ms, mut last_line) = (due_ms, None, String::new());
        let read_progress = async {
            while let Ok(Some(line)) = stderr.next_line().await {
                if line.starts_with("Request ") && line.contains(": paid") {
                    shown_ms.get_or_insert(clock.time_ms());
                }
                last_line = line;
            }
        };
        let pay_invoice = async {
            let invoice = stdout
                .next_line()
                .await?
                .context("`request` printed no invoice")?;
            clock.sleep_until(due_ms).await;
            started_ms = clock.time_ms();
            self.send_payment(&pair.payer, &invoice, amount).await
        };
        let ((), sent) = tokio::join!(read_progress, pay_invoice);
        *payee_ms = shown_ms.map(|shown_ms| shown_ms.saturating_sub(started_ms));
        *send_ms = Some(sent.with_context(|| format!("the payee printed {last_line:?}"))?);
        ensure!(
            payee.wait().await?.success(),
            "`request --wait` failed: {last_line}"
        );
        let request = pair.requests[1].to_uri(self.genesis.id());
        *spend_ms = Some(
            self.send_payment(&pair.payee, &request, amount - fee)
                .await?,
        );
        Ok(())
    }

    /// Returns the time from the start of the process until its exit.
    async fn send_payment(&self, name: &str, request: &str, amount: u64) -> Result<u64> {
        let started_ms = self.recorder.clock.time_ms();
        let arguments = [
            "send",
            "--to",
            request,
            "--amount",
            &Amount(amount).to_string(),
        ];
        let status = self.run_command(name, &arguments).await?["status"].take();
        ensure!(status == "settled", "`send` returned status={status}");
        Ok(self.recorder.clock.time_ms() - started_ms)
    }

    async fn check_balance(&self, name: &str, expected: u64) -> Result<()> {
        let (balance, expected) = (
            self.run_command(name, &["balance"]).await?,
            Amount(expected).to_string(),
        );
        if balance["private"] != expected {
            let detail = format!("wallet {name} shows {balance}; expected private={expected}");
            self.recorder
                .record_violation(Property::WalletView, detail)
                .await;
        }
        Ok(())
    }

    /// Also passes the wallet's history and balance to the checker.
    async fn check_wallet(&self, name: &str, expected_balance: Option<u64>) -> Result<()> {
        if let Some(expected) = expected_balance {
            self.check_balance(name, expected).await?;
        }
        let wallet = Wallet::open(
            self.directory.path().join(name),
            WALLET_PASSPHRASE,
            self.options.clone(),
        )
        .await?;
        let report = create_wallet_report(name, &wallet, self.recorder.clock.time_ms()).await?;
        self.recorder
            .update_checker(|checker| checker.record_wallet_report(report))
            .await;
        Ok(())
    }

    async fn run_command(&self, name: &str, arguments: &[&str]) -> Result<Value> {
        let output = self
            .create_command(name, arguments)
            .arg("--json")
            .output()
            .await?;
        let text = String::from_utf8_lossy(&output.stdout);
        ensure!(
            output.status.success(),
            "`{}` of wallet {name} failed: {}",
            arguments[0],
            text.trim()
        );
        Ok(serde_json::from_str(&text)?)
    }

    fn create_command(&self, name: &str, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.executable);
        command
            .args(["wallet", "--dir"])
            .arg(self.directory.path().join(name))
            .args(arguments)
            .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
            .envs((self.ca_certificate_file.iter()).map(|path| ("SHARDNOTE_CA_CERTIFICATE", path)))
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        command
    }
}
