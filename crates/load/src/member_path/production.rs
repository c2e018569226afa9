//! The steps of a payment between production wallets in memory.
//!
//! Each payee is a new wallet. After its wait it becomes the next payer of its shard, if this
//! generator owns that shard.

use std::{future::pending, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::FutureExt;
use shardnote_checker::{PayeeView, Property};
use shardnote_protocol::{
    amount::Amount,
    chain::ShardId,
    request::{PaymentUri, RequestKind},
    text::{Memo, PaymentId},
};
use shardnote_wallet::{
    PaymentEvent, PaymentIdOrigin, PaymentOptions, PaymentStatus, RequestEntry, RequestStatus,
    RequestTerms, Transfer, TransferAmount, generate_payment_id,
};

use super::{
    causes::{StepError, UNPAID_CAUSE},
    device::{Device, DeviceFactory, Session},
    measurement::WalletKind,
    pacing::poll_paid_wait_on_timer,
    payers::{Payer, PayerPools},
    payments::{Arrival, PayeeProgress, PayerProgress, PaymentSteps},
    recorder::Recorder,
    schedule::WAIT_MS,
};

pub(super) struct ProductionSteps {
    pub pools: Arc<PayerPools>,
    pub factory: Arc<DeviceFactory>,
    pub recorder: Arc<Recorder>,
}

/// A payee with an open invoice.
pub(super) struct Payee {
    device: Device,
    session: Session,
    id: PaymentId,
    invoice: PaymentUri,
}

/// A payer that is out of its pool. If it is dropped, its step has failed or timed out.
struct BorrowedPayer<'a> {
    pools: &'a Arc<PayerPools>,
    payer: Option<Payer>,
    id: Option<PaymentId>,
}

impl Drop for BorrowedPayer<'_> {
    fn drop(&mut self) {
        if let Some(payer) = self.payer.take() {
            // The run does not wait for it.
            tokio::spawn(Arc::clone(self.pools).recover_payer(payer, self.id.take()));
        }
    }
}

impl PaymentSteps for ProductionSteps {
    const KIND: WalletKind = WalletKind::Production;
    type Payee = Payee;

    async fn create_invoice(&self, shard: ShardId) -> Result<(Payee, PaymentUri)> {
        let device = self.factory.create_device(shard)?;
        let (session, id) = (self.factory.open_session(&device)?, generate_payment_id());
        let terms = RequestTerms {
            id: id.clone(),
            kind: RequestKind::Invoice,
            amount: None,
            memo: None,
            lifetime: None,
        };
        let uri = session.wallet.create_new_sale(terms).await?.uri;
        let invoice = PaymentUri::parse_payee(&uri, self.factory.genesis().id())?;
        let payee = Payee {
            device,
            session,
            id,
            invoice: invoice.clone(),
        };
        Ok((payee, invoice))
    }

    async fn pay_invoice(
        &self,
        arrival: Arrival,
        invoice: PaymentUri,
        progress: &mut PayerProgress,
    ) -> Result<()> {
        let Arrival { due_ms, source, .. } = arrival;
        let (recorder, clock) = (&self.recorder, self.recorder.clock);
        let payer = self.pools.take_payer(source).ok_or_else(|| StepError {
            cause: "generator_no_payer",
            detail: format!("every payer of shard-{source} has a payment in progress"),
        })?;
        let mut borrowed = BorrowedPayer {
            pools: &self.pools,
            payer: None,
            id: None,
        };
        let payer = borrowed.payer.insert(payer);
        let session = self
            .factory
            .open_paying_session(&payer.device, Arc::clone(&progress.times))?;
        let certified_ms = Arc::clone(&progress.certified_ms);
        let record_event = move |event| {
            if matches!(event, PaymentEvent::Certified { .. }) {
                certified_ms.get_or_init(|| clock.time_ms());
            }
        };
        let (wallet, options) = (
            &session.wallet,
            PaymentOptions {
                on_event: Some(Arc::new(record_event)),
                ..PaymentOptions::default()
            },
        );
        let id = wallet.select_payment_id(&invoice).await?;
        let transfer = Transfer {
            id: borrowed.id.insert(id).clone(),
            id_origin: PaymentIdOrigin::Generated,
            payee: invoice,
            amount: TransferAmount::Exact(payer.next_amount()),
            memo: Memo::default(),
        };
        let review = wallet.review_transfer(transfer, &options).await?;
        let amount = review.amount;
        let press_pay = clock.sleep_until(due_ms).map(|()| true);
        let payment = wallet
            .prove_until_confirmed(review, &options, press_pay)
            .await;
        let payment = payment.expect("the payer confirms");
        let status = (wallet
            .pay_confirmed(payment, &options, pending(), |_| true)
            .await?)
            .status;
        ensure!(
            status == PaymentStatus::Settled,
            StepError {
                cause: match status {
                    PaymentStatus::Refunded => "refunded",
                    PaymentStatus::Failed => "failed",
                    _ => "unsettled",
                },
                detail: format!("the payment has status={status}"),
            }
        );
        progress.settled_ms = Some(clock.time_ms());
        progress.byte_count = Some(session.byte_count());
        let balance = payer.balance - amount.0 - self.factory.genesis().fee.0;
        if wallet.get_balance().await?.private != Amount(balance) {
            let detail = "a light wallet's balance has not fallen by its payment and one fee";
            (recorder.record_violation(Property::WalletView, detail.into())).await;
        }
        if let Some(payer) = borrowed.payer.take() {
            self.pools.return_payer(Payer { balance, ..payer });
        }
        Ok(())
    }

    /// A payee whose wait has missed the payment does not sync, because many such syncs would hide the
    /// cause of their failure.
    async fn wait_for_payment(&self, payee: Payee, progress: &mut PayeeProgress) -> Result<()> {
        let (wallet, recorder) = (&payee.session.wallet, &self.recorder);
        let paid_ms = &progress.paid_ms;
        let record_status = |entry: &RequestEntry| {
            if entry.status == RequestStatus::Paid {
                paid_ms.get_or_init(|| recorder.clock.time_ms());
            }
        };
        let duration = Duration::from_millis(WAIT_MS);
        let wait = wallet.watch_request_between_syncs(payee.id.clone(), duration, record_status);
        let wait = poll_paid_wait_on_timer(wait, duration, || paid_ms.get().is_some());
        let entry = wait.await?;
        progress.byte_count = Some(payee.session.byte_count());
        let (status, started_ms) = (entry.status, recorder.clock.time_ms());
        ensure!(
            status == RequestStatus::Paid,
            StepError {
                cause: UNPAID_CAUSE,
                detail: format!("the wait ended with status={status}"),
            }
        );
        record_status(&entry);
        let view = PayeeView {
            owner: payee.invoice.address.owner,
            started_ms,
            has_shown_payment: paid_ms.get().is_some(),
            received: entry.received.0,
            balance: wallet.get_balance().await?.private.0,
        };
        recorder.record_payee_view(Self::KIND, view).await;
        self.pools.add_payee(Payer {
            device: payee.device,
            balance: view.balance,
        });
        Ok(())
    }
}
