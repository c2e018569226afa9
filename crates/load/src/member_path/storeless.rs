//! The steps of a payment between storeless wallets, which load gateways like production wallets at a
//! fraction of their cost. A payer spends a note of the workload, so it needs no funding and no first sync.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use shardnote_checker::PayeeView;
use shardnote_light_wallet::storeless::{PaymentEnd, StorelessInvoice, StorelessWallet};
use shardnote_protocol::{
    builder::PlannedOutput,
    chain::ShardId,
    request::{PaymentUri, get_anchor_day},
    spend_context::FollowRequest,
};
use tokio::sync::oneshot;

use super::{
    causes::{StepError, UNPAID_CAUSE},
    device::DeviceFactory,
    measurement::WalletKind,
    payments::{Arrival, PayeeProgress, PayerProgress, PaymentSteps},
    recorder::Recorder,
    schedule::WAIT_MS,
    transport::StorelessConnector,
};
use crate::workload::TransactionFactory;

/// The interval of an open web wallet's syncs.
const WEB_SYNC_EPOCH_COUNT: u64 = 60;

pub(super) struct StorelessSteps {
    pub factory: Arc<DeviceFactory>,
    pub transaction_factory: Arc<TransactionFactory>,
    pub recorder: Arc<Recorder>,
}

/// A payee with an open invoice.
pub(super) struct Payee {
    wallet: StorelessWallet,
    connector: StorelessConnector,
    invoice: StorelessInvoice,
}

impl StorelessSteps {
    /// Makes the calls before Pay, and returns the submission, which the checker then knows.
    async fn prepare_payment(
        &self,
        wallet: &StorelessWallet,
        arrival: Arrival,
        invoice: PaymentUri,
    ) -> Result<FollowRequest> {
        let Arrival { due_ms, source, .. } = arrival;
        let (recorder, clock) = (&self.recorder, self.recorder.clock);
        let mut spend_context =
            (wallet.fetch_spend_context(self.factory.get_first_counts(source))).await?;
        if wallet
            .check_lag(&spend_context, arrival.destination)
            .is_err()
        {
            // A production wallet that cannot prove early starts again at Pay.
            clock.sleep_until(due_ms).await;
            let old_counts = spend_context.update.checkpoint.leaf_counts();
            spend_context = wallet.fetch_spend_context(old_counts).await?;
            wallet.check_lag(&spend_context, arrival.destination)?;
        }
        let checkpoint = &spend_context.update.checkpoint;
        let (network_id, day) = (
            self.factory.genesis().id(),
            get_anchor_day(&checkpoint.proof.header)?,
        );
        let output = PlannedOutput {
            tag: (invoice.tag_key).map(|key| key.derive_signing_key(network_id, day, 0)),
            ..invoice.plan_output(0)
        };
        let (sender, receiver) = oneshot::channel();
        recorder
            .update_workload(move |workload| {
                drop(sender.send(workload.plan_member_order(clock.time_ms(), source, output)));
            })
            .await;
        let order = (receiver.await.context("the run has ended")?).ok_or_else(|| StepError {
            cause: "generator_no_payer",
            detail: format!("every note of shard-{source} is in a pending transaction"),
        })?;
        let built = self.transaction_factory.build_transaction(order);
        let transaction = built.transaction().clone();
        recorder
            .update_workload(move |workload| {
                workload.add_member_transaction(clock.time_ms(), due_ms, built);
            })
            .await;
        Ok(FollowRequest {
            transaction,
            old_counts: checkpoint.leaf_counts(),
        })
    }
}

impl PaymentSteps for StorelessSteps {
    const KIND: WalletKind = WalletKind::Storeless;
    type Payee = Box<Payee>;

    async fn create_invoice(&self, shard: ShardId) -> Result<(Box<Payee>, PaymentUri)> {
        let (wallet, connector) = self.factory.create_storeless_wallet(shard)?;
        let invoice = (wallet.issue_invoice(self.factory.get_first_counts(shard))).await?;
        let max_age_ms = WEB_SYNC_EPOCH_COUNT * self.factory.genesis().timing.epoch_ms;
        let (first_cursor, sync_age_ms) = (
            self.factory.get_first_cursor(shard),
            rand::random_range(0..=max_age_ms),
        );
        Box::pin(wallet.download_spend_prefixes(&invoice, first_cursor, sync_age_ms)).await;
        let request = invoice.request.clone();
        let payee = Payee {
            wallet,
            connector,
            invoice,
        };
        Ok((Box::new(payee), request))
    }

    async fn pay_invoice(
        &self,
        arrival: Arrival,
        invoice: PaymentUri,
        progress: &mut PayerProgress,
    ) -> Result<()> {
        let clock = self.recorder.clock;
        let (wallet, connector) = self.factory.create_storeless_wallet(arrival.source)?;
        let request = self.prepare_payment(&wallet, arrival, invoice).await?;
        let proved_ms = *(progress.times.proved_ms)
            .get_or_init(|| clock.time_ms() + self.factory.proving_delay_ms());
        clock.sleep_until(arrival.due_ms.max(proved_ms)).await;
        ensure!(
            wallet.pay(request, arrival.destination).await == PaymentEnd::Settled,
            StepError {
                cause: "refunded",
                detail: "the payment has status=refunded".into(),
            }
        );
        progress.settled_ms = Some(clock.time_ms());
        progress.byte_count = Some(connector.byte_count());
        Ok(())
    }

    async fn wait_for_payment(
        &self,
        payee: Box<Payee>,
        progress: &mut PayeeProgress,
    ) -> Result<()> {
        let Payee {
            wallet,
            connector,
            invoice,
        } = *payee;
        let (owner, clock) = (invoice.request.address.owner, self.recorder.clock);
        let record_time = || _ = progress.paid_ms.get_or_init(|| clock.time_ms());
        let duration = Duration::from_millis(WAIT_MS);
        let received = (wallet.wait_for_payment(invoice, duration, record_time)).await?;
        progress.byte_count = Some(connector.byte_count());
        ensure!(
            received > 0,
            StepError {
                cause: UNPAID_CAUSE,
                detail: "the wait ended with status=unpaid".into(),
            }
        );
        let view = PayeeView {
            owner,
            started_ms: clock.time_ms(),
            has_shown_payment: true,
            received,
            balance: received,
        };
        self.recorder.record_payee_view(Self::KIND, view).await;
        Ok(())
    }
}
