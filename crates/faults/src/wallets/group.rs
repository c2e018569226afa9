//! Wallets that pay only each other, and the check of what they show at the end.

use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use rand::Rng;
use serde::Serialize;
use shardnote_devnet::{Devnet, WALLET_PASSPHRASE};
use shardnote_protocol::{chain::ShardId, request::PaymentUri};
use shardnote_wallet::{
    Direction, KeyDerivation, PaymentKind, PaymentStatus, RequestStatus, Wallet, WalletOptions,
    WalletSetup,
};

use super::command::WalletCommand;

/// What the wallet at [`PAYER_INDEX`] has at the start.
pub(super) const PAYER_FUNDS: u64 = 100_000_000_000;
pub(super) const PAYER_INDEX: usize = 0;
/// The amounts of a group's payments count up from here, which identifies each to its payee.
const BASE_AMOUNT: u64 = 1000;

pub(super) struct WalletGroup {
    pub name: &'static str,
    pub wallets: Vec<Wallet>,
    /// The mnemonic of each wallet.
    pub phrases: Vec<String>,
    log: Mutex<GroupLog>,
}

#[derive(Default)]
struct GroupLog {
    /// For each payment, the index of its payee.
    payee_indexes: Vec<usize>,
    kill_count: usize,
    restore_count: usize,
    violations: Vec<String>,
}

/// What a group's wallets did, according to their histories.
#[derive(Default, Serialize)]
pub(crate) struct GroupReport {
    payment_count: usize,
    refund_count: usize,
    /// Splits included.
    sweep_count: usize,
    kill_count: usize,
    restore_count: usize,
    #[serde(skip)]
    pub violations: Vec<String>,
}

impl WalletGroup {
    /// Creates one wallet for each shard and `is_light` of `members`.
    pub async fn create(
        devnet: &Devnet,
        name: &'static str,
        members: impl IntoIterator<Item = (ShardId, bool)>,
    ) -> Result<Self> {
        let mut group = Self {
            name,
            wallets: Vec::new(),
            phrases: Vec::new(),
            log: Mutex::default(),
        };
        for (shard, is_light) in members {
            let directory =
                devnet.get_wallet_directory(&group.get_wallet_name(group.wallets.len()));
            let setup = WalletSetup {
                key_derivation: KeyDerivation::Minimal,
                allow_benchmark_network: true,
                is_light,
                ..WalletSetup::new(directory, devnet.network_file(), shard)
            };
            let creation = Wallet::create(&setup, WALLET_PASSPHRASE, WalletOptions::default());
            let (wallet, mnemonic) = creation.await?;
            group.wallets.push(wallet);
            group.phrases.push(mnemonic.to_phrase().to_string());
        }
        Ok(group)
    }

    pub fn get_wallet_name(&self, wallet_index: usize) -> String {
        format!("{}-{wallet_index}", self.name)
    }

    /// Returns a new amount, which the wallet at `payee_index` must receive exactly once.
    pub fn expect_payment(&self, payee_index: usize) -> u64 {
        let payee_indexes = &mut self.lock_log().payee_indexes;
        payee_indexes.push(payee_index);
        BASE_AMOUNT + payee_indexes.len() as u64 - 1
    }

    pub fn record_restore(&self, error: Option<String>) {
        self.lock_log().restore_count += usize::from(error.is_none());
        self.record_violation(error.map(|error| format!("a restore still fails with {error}")));
    }

    pub fn record_violation(&self, violation: Option<String>) {
        self.lock_log().violations.extend(violation);
    }

    /// Returns how the process of `command` was killed, unless it ended before that.
    pub async fn kill_command(
        &self,
        command: &mut WalletCommand<'_>,
        rng: &mut impl Rng,
    ) -> Result<Option<String>> {
        let description = command.run_until_killed(rng).await?;
        self.lock_log().kill_count += usize::from(description.is_some());
        Ok(description)
    }

    /// Repeats `command` until it succeeds. It is a violation if it never does.
    pub async fn complete_command(
        &self,
        command: &mut WalletCommand<'_>,
        end_ms: u64,
    ) -> Result<()> {
        let error = command.run_until_success(end_ms).await?;
        self.record_violation(error.map(|error| format!("a command still fails with {error}")));
        Ok(())
    }

    /// Starts `send`, kills it and runs it again until the payment is settled.
    pub async fn interrupt_payment(
        &self,
        devnet: &Devnet,
        (payer_name, payee, amount): (&str, &PaymentUri, u64),
        end_ms: u64,
        rng: &mut impl Rng,
    ) -> Result<Option<String>> {
        let mut command = WalletCommand::from_payment(devnet, payer_name, payee, amount);
        let description = self.kill_command(&mut command, rng).await?;
        self.complete_command(&mut command, end_ms).await?;
        Ok(description)
    }

    /// Checks that each payee has each payment once, that every invoice is paid, and that the
    /// wallets have lost nothing but fees.
    pub async fn check_wallets(&self) -> Result<GroupReport> {
        let (mut report, payee_indexes) = {
            let log = self.lock_log();
            let report = GroupReport {
                kill_count: log.kill_count,
                restore_count: log.restore_count,
                violations: log.violations.clone(),
                ..GroupReport::default()
            };
            (report, log.payee_indexes.clone())
        };
        let mut total = 0;
        for (wallet_index, wallet) in self.wallets.iter().enumerate() {
            if let Err(error) = wallet.sync().await {
                (report.violations)
                    .push(format!("wallet_index={wallet_index} cannot sync: {error}"));
            }
            let mut received_amounts = Vec::new();
            for payment in wallet.list_payments().await? {
                match (payment.direction, payment.status) {
                    (_, PaymentStatus::Failed) => continue,
                    (Direction::Incoming, _) => received_amounts.push(payment.amount),
                    (_, PaymentStatus::Refunded) => report.refund_count += 1,
                    _ if payment.kind == PaymentKind::Sweep => report.sweep_count += 1,
                    _ => report.payment_count += 1,
                }
                total += payment.fee;
            }
            total += wallet.get_balance().await?.private.0;
            for (amount, _) in (BASE_AMOUNT..)
                .zip(&payee_indexes)
                .filter(|&(_, &payee_index)| payee_index == wallet_index)
            {
                let receipts = received_amounts.iter().filter(|&&other| other == amount);
                let receipt_count = receipts.count();
                if receipt_count != 1 {
                    report.violations.push(format!(
                        "payment_index={} has receipt_count={receipt_count}; expected 1",
                        amount - BASE_AMOUNT
                    ));
                }
            }
            for request in wallet.list_requests().await? {
                if request.status != RequestStatus::Paid {
                    report.violations.push(format!(
                        "an invoice has status={}; expected paid",
                        request.status
                    ));
                }
            }
        }
        if total != PAYER_FUNDS {
            report.violations.push(format!(
                "the wallets and the fees hold total={total}; expected {PAYER_FUNDS}"
            ));
        }
        Ok(report)
    }

    fn lock_log(&self) -> MutexGuard<'_, GroupLog> {
        self.log.lock().expect("no holder panics")
    }
}
