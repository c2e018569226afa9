//! Real wallets that scan the load's outputs and pay each other with real proofs.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use shardnote_checker::{Checker, NEVER, WalletReport};
use shardnote_command::output::{describe_error, print_progress};
use shardnote_devnet::{NETWORK_FILE_NAME, WALLET_PASSPHRASE, trace_payment};
use shardnote_protocol::{
    builder::PlannedOutput, chain::ShardId, encryption::OutputRole, text::Memo,
};
use shardnote_wallet::{
    Direction, KeyDerivation, PaymentKind, PaymentStatus, Wallet, WalletError, WalletSetup,
};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use super::Clock;
use crate::network::BenchmarkNetwork;

const OPENING_BALANCE: u64 = 1_000_000_000;
/// Each wallet starts a payment this often, unless its last one takes longer.
const PAYMENT_INTERVAL_EPOCH_COUNT: u64 = 4;
const TIMEOUT_EPOCH_COUNT: u64 = 45;

pub(crate) struct RealWallets {
    wallets: Vec<Wallet>,
    epoch_ms: u64,
    _directory: TempDir,
}

/// What the wallets observed.
#[derive(Default)]
pub(crate) struct WalletResults {
    /// From the start of each payment until its payee could spend it, or [`NEVER`].
    pub latencies_ms: Vec<u32>,
    /// An error says why a wallet could not be read.
    pub reports: Vec<Result<WalletReport>>,
}

/// Synchronizes `wallet`, and returns what it shows. Its balance counts as final unless it has a
/// payment in progress, so nobody may pay it afterwards.
pub async fn create_wallet_report(
    name: &str,
    wallet: &Wallet,
    now_ms: u64,
) -> Result<WalletReport, WalletError> {
    wallet.sync().await?;
    let (payments, balance) = (wallet.list_payments().await?, wallet.get_balance().await?);
    let list_amounts = |direction| {
        let confirmed = payments.iter().filter(|payment| {
            (payment.direction, payment.kind) == (direction, PaymentKind::Private)
                && !matches!(
                    payment.status,
                    PaymentStatus::Pending | PaymentStatus::Failed
                )
        });
        confirmed.map(|payment| payment.amount).collect()
    };
    Ok(WalletReport {
        name: name.into(),
        started_ms: now_ms,
        sent_amounts: list_amounts(Direction::Outgoing),
        received_amounts: list_amounts(Direction::Incoming),
        final_balance: (balance.pending.0 == 0).then_some(balance.private.0),
    })
}

fn get_name(index: usize) -> String {
    format!("load-{index}")
}

impl RealWallets {
    /// Creates the wallets on `shards` in turn, and adds them to `checker`.
    pub async fn create(
        network: &BenchmarkNetwork,
        wallet_count: usize,
        shards: &[ShardId],
        checker: &mut Checker,
    ) -> Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix("shardnote-wallets-")
            .tempdir()?;
        let network_file = network.directory.join(NETWORK_FILE_NAME);
        let options = network.build_wallet_options();
        let mut wallets = Vec::new();
        for (index, shard) in (0..wallet_count).zip(shards.iter().cycle()) {
            let name = get_name(index);
            let setup = WalletSetup {
                key_derivation: KeyDerivation::Minimal,
                allow_benchmark_network: true,
                ..WalletSetup::new(directory.path().join(&name), &network_file, *shard)
            };
            let (wallet, _) = (Wallet::create(&setup, WALLET_PASSPHRASE, options.clone()).await)
                .context(
                    "cannot create a wallet, which needs a gateway that follows every chain",
                )?;
            checker.add_wallet(&name, wallet.viewing_key(), &wallet.address());
            wallets.push(wallet);
        }
        Ok(Self {
            wallets,
            epoch_ms: network.network.genesis.timing.epoch_ms,
            _directory: directory,
        })
    }

    pub fn list_opening_payments(&self) -> Vec<PlannedOutput> {
        let wallets = self.wallets.iter();
        wallets
            .map(|wallet| {
                PlannedOutput::new(wallet.address(), OPENING_BALANCE, OutputRole::Payment)
            })
            .collect()
    }

    /// Lets each wallet pay the next one from `start_ms` to `end_ms`, and then reads them all.
    pub async fn run(self, clock: Clock, start_ms: u64, end_ms: u64) -> WalletResults {
        let payees = self.wallets.iter().cycle().skip(1);
        let payments = (self.wallets.iter().zip(payees))
            .map(|(payer, payee)| self.pay_repeatedly(payer, payee, clock, start_ms..end_ms));
        let latencies_ms = join_all(payments).await.concat();
        let reports = (self.wallets.iter().enumerate())
            .map(|(index, wallet)| self.read_wallet(get_name(index), wallet, clock));
        let mut reports = join_all(reports).await;
        // A payment that its payee has not seen may still arrive.
        if latencies_ms.contains(&NEVER) {
            for report in reports.iter_mut().flatten() {
                report.final_balance = None;
            }
        }
        WalletResults {
            latencies_ms,
            reports,
        }
    }

    fn timeout(&self) -> Duration {
        Duration::from_millis(TIMEOUT_EPOCH_COUNT * self.epoch_ms)
    }

    async fn pay_repeatedly(
        &self,
        payer: &Wallet,
        payee: &Wallet,
        clock: Clock,
        period_ms: std::ops::Range<u64>,
    ) -> Vec<u32> {
        let mut latencies_ms = Vec::new();
        let mut due_ms = period_ms.start;
        while due_ms < period_ms.end {
            // A running wallet keeps up with the ledger between payments.
            let idle_time = Duration::from_millis(due_ms.saturating_sub(clock.time_ms()));
            let follow_chain = async {
                loop {
                    if payer.poll_chain().await.is_err() {
                        sleep(Duration::from_millis(self.epoch_ms)).await;
                    }
                }
            };
            let _ = timeout(idle_time, follow_chain).await;
            let amount = rand::random_range(100..10_000);
            let payment = trace_payment(payer, payee, amount, Memo::default());
            let result = timeout(self.timeout(), payment).await;
            latencies_ms.push(match result.map_err(Into::into).flatten() {
                Ok(timeline) => (timeline.received_at - timeline.started_at).as_millis() as u32,
                Err(error) => {
                    print_progress(&format!(
                        "A wallet's payment failed: {}",
                        describe_error(&error)
                    ));
                    NEVER
                }
            });
            due_ms = (due_ms + PAYMENT_INTERVAL_EPOCH_COUNT * self.epoch_ms).max(clock.time_ms());
        }
        latencies_ms
    }

    /// Retries until the timeout, and waits for the wallet's own payments to settle.
    async fn read_wallet(
        &self,
        name: String,
        wallet: &Wallet,
        clock: Clock,
    ) -> Result<WalletReport> {
        let deadline_ms = clock.time_ms() + TIMEOUT_EPOCH_COUNT * self.epoch_ms;
        loop {
            let result = create_wallet_report(&name, wallet, clock.time_ms()).await;
            if clock.time_ms() > deadline_ms
                || result
                    .as_ref()
                    .is_ok_and(|report| report.final_balance.is_some())
            {
                return result.with_context(|| format!("wallet {name} cannot synchronize"));
            }
            sleep(Duration::from_millis(self.epoch_ms / 2)).await;
        }
    }
}
