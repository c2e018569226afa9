//! The work of an employer, a shop and members with several devices, repeated while faults occur.

use std::fs;

use anyhow::Result;
use futures::future::try_join_all;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_command::get_unix_time_ms;
use shardnote_devnet::Devnet;
use shardnote_protocol::{
    address::TextForm,
    amount::Amount,
    request::{PaymentUri, RequestKind},
    text::PaymentId,
};
use shardnote_wallet::{PaymentStatus, RequestTerms, generate_payment_id};
use tokio::time::sleep;

use super::{
    command::WalletCommand,
    devices::Devices,
    group::{PAYER_INDEX, WalletGroup},
};

/// The shop or the member.
const PAYEE_INDEX: usize = 1;
/// More than one transaction holds, so that a kill can leave a payroll partly paid.
const PAYROLL_ROW_COUNT: usize = 20;
/// The pause between two rounds of a flow, which bounds the CPU time of its proofs.
const PAUSE_EPOCH_COUNT: u32 = 2;
const INVOICES_PER_SWEEP: usize = 3;
const MIN_MEMBER_BALANCE: u64 = 500;

/// One flow. It starts rounds until `end_ms`, at least one, and completes all of them.
pub(super) struct Flow<'a> {
    pub devnet: &'a Devnet,
    pub group: &'a WalletGroup,
    pub end_ms: u64,
    pub rng: ChaCha20Rng,
}

impl<'a> Flow<'a> {
    /// Pays every other wallet of the group. A payroll waits only until it is saved, so that the
    /// next ones meet a shard's outage and have rows refunded.
    pub async fn run_payrolls(mut self) -> Result<()> {
        let (group, mut open_ids) = (self.group, Vec::new());
        loop {
            let id = self.write_payroll_file()?;
            let mut command = self.create_payroll_command(&id, "saved");
            group.kill_command(&mut command, &mut self.rng).await?;
            open_ids.push(id);
            for id in std::mem::take(&mut open_ids) {
                let parts = group.wallets[PAYER_INDEX].list_payment_parts(&id).await?;
                let count_parts = |statuses: &[PaymentStatus]| {
                    let parts = parts.iter();
                    parts.filter(|part| statuses.contains(&part.status)).count()
                };
                if count_parts(&[PaymentStatus::Settled, PaymentStatus::Saved]) < PAYROLL_ROW_COUNT
                {
                    // After a failure, the next round repeats it.
                    self.create_payroll_command(&id, "saved").run_once().await?;
                }
                if count_parts(&[PaymentStatus::Settled]) < PAYROLL_ROW_COUNT {
                    open_ids.push(id);
                }
            }
            if !self.wait_for_next_round().await {
                break;
            }
        }
        for id in open_ids {
            let mut command = self.create_payroll_command(&id, "settled");
            group.complete_command(&mut command, self.end_ms).await?;
        }
        Ok(())
    }

    /// A customer pays invoices, and the shop merges their notes.
    pub async fn run_shop(mut self) -> Result<()> {
        let group = self.group;
        let (shop, shop_name) = (
            &group.wallets[PAYEE_INDEX],
            group.get_wallet_name(PAYEE_INDEX),
        );
        loop {
            for _ in 0..INVOICES_PER_SWEEP {
                self.pay_invoice().await?;
            }
            let mut command = WalletCommand::new(
                self.devnet,
                &shop_name,
                &["sweep"],
                &["Merging", "Submitted"],
            );
            group.kill_command(&mut command, &mut self.rng).await?;
            group.complete_command(&mut command, self.end_ms).await?;
            // A gateway may show the shop its last payment only after the sweep has begun.
            let note_count = shop.sweeper().count_notes().await?;
            group.record_violation(
                (note_count > 2).then(|| format!("a sweep left note_count={note_count}")),
            );
            if !self.wait_for_next_round().await {
                return Ok(());
            }
        }
    }

    /// A member is paid, and pays a larger amount back, which takes an older note too. It pays that
    /// id from three devices at once: the wallet, a copy from before the round, and a new restore.
    pub async fn run_member(mut self) -> Result<()> {
        let (devnet, group, end_ms) = (self.devnet, self.group, self.end_ms);
        let devices = Devices::new(devnet, &group.get_wallet_name(PAYEE_INDEX));
        self.pay_invoice().await?;
        loop {
            devices.copy_wallet().await?;
            let request = group.wallets[PAYEE_INDEX].read_default_request().await?;
            self.interrupt_payment(&request, group.expect_payment(PAYEE_INDEX))
                .await?;
            group.record_restore(
                devices
                    .restore_wallet(&group.phrases[PAYEE_INDEX], end_ms)
                    .await?,
            );

            let request = group.wallets[PAYER_INDEX].read_default_request().await?;
            let amount = group.expect_payment(PAYER_INDEX);
            let payments = devices.names.iter().map(|name| {
                let (payment, mut rng) = (
                    (&**name, &request, amount),
                    ChaCha20Rng::from_rng(&mut self.rng),
                );
                async move {
                    group
                        .interrupt_payment(devnet, payment, end_ms, &mut rng)
                        .await
                }
            });
            try_join_all(payments).await?;
            // A round costs the member 1 more than it receives, and a fee for each attempt.
            if group.wallets[PAYEE_INDEX].get_balance().await?.private.0 < MIN_MEMBER_BALANCE {
                self.pay_invoice().await?;
            }
            if !self.wait_for_next_round().await {
                group.record_violation(devices.compare_balances(end_ms).await?);
                return Ok(());
            }
        }
    }

    async fn pay_invoice(&mut self) -> Result<()> {
        let amount = self.group.expect_payment(PAYEE_INDEX);
        let terms = RequestTerms {
            id: generate_payment_id(),
            kind: RequestKind::Invoice,
            amount: Some(Amount(amount)),
            memo: None,
            lifetime: None,
        };
        let payee = &self.group.wallets[PAYEE_INDEX];
        let uri = payee.create_new_sale(terms).await?.uri;
        let invoice = PaymentUri::parse_payee(&uri, payee.genesis().id())?;
        self.interrupt_payment(&invoice, amount).await
    }

    async fn interrupt_payment(&mut self, payee: &PaymentUri, amount: u64) -> Result<()> {
        let payer_name = self.group.get_wallet_name(PAYER_INDEX);
        let payment = (&*payer_name, payee, amount);
        let interruption =
            (self.group).interrupt_payment(self.devnet, payment, self.end_ms, &mut self.rng);
        interruption.await.map(drop)
    }

    fn get_payroll_path(&self, id: &PaymentId) -> String {
        let directory =
            (self.devnet).get_wallet_directory(&self.group.get_wallet_name(PAYER_INDEX));
        directory.join(format!("{id}.csv")).display().to_string()
    }

    fn write_payroll_file(&self) -> Result<PaymentId> {
        let (wallets, id) = (&self.group.wallets, generate_payment_id());
        let mut text = String::from("address,amount\n");
        for payee_index in (PAYEE_INDEX..wallets.len()).cycle().take(PAYROLL_ROW_COUNT) {
            let payee = &wallets[payee_index];
            text += &format!(
                "{},{}\n",
                (payee.generate_address()).to_text(payee.genesis().id()),
                Amount(self.group.expect_payment(payee_index))
            );
        }
        fs::write(self.get_payroll_path(&id), text)?;
        Ok(id)
    }

    fn create_payroll_command(&self, id: &PaymentId, wait_target: &str) -> WalletCommand<'a> {
        let (path, id) = (self.get_payroll_path(id), id.to_string());
        WalletCommand::new(
            self.devnet,
            &self.group.get_wallet_name(PAYER_INDEX),
            &[
                "payroll",
                &path,
                "--id",
                &id,
                "--yes",
                "--wait",
                wait_target,
            ],
            &["To pay", "Submitted 1 ", "Submitted 2 "],
        )
    }

    /// Pauses, and tells whether another round starts.
    async fn wait_for_next_round(&self) -> bool {
        sleep(self.devnet.epoch() * PAUSE_EPOCH_COUNT).await;
        get_unix_time_ms() < self.end_ms
    }
}
