//! Open-loop payments between light wallets in memory.
//!
//! Each payee is a new wallet. After its wait it becomes the next payer of its shard, if this
//! generator owns that shard.

use std::{
    future::pending,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::FutureExt;
use rand::{RngExt, distr::weighted::WeightedIndex};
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
use tokio::task::JoinSet;

use super::{
    causes::StepError,
    device::{Device, DeviceFactory, Session},
    measurement::Figure,
    pacing::poll_paid_wait_on_timer,
    payers::{Payer, PayerPools},
    prover::PaymentTimes,
    recorder::{Recorder, join_tasks, propagate_panic},
    schedule::{CONFIRMATION_MS, INVOICE_LEAD_MS, WAIT_MS, list_offsets_ms},
};
use crate::workload::SyntheticTraffic;

pub(super) struct MemberPayments {
    pub traffic: SyntheticTraffic,
    pub pools: Arc<PayerPools>,
    pub factory: Arc<DeviceFactory>,
    pub recorder: Arc<Recorder>,
}

/// One payment of the schedule.
#[derive(Clone, Copy)]
struct Arrival {
    /// When the payer presses Pay, from the start of the run and in Unix time.
    offset_ms: u64,
    due_ms: u64,
    source: ShardId,
    destination: ShardId,
}

/// A payee with an open invoice.
struct Payee {
    device: Device,
    session: Session,
    id: PaymentId,
    invoice: PaymentUri,
}

/// What a payer has achieved. A step that has failed leaves its field empty.
#[derive(Default)]
struct PayerProgress {
    times: Arc<PaymentTimes>,
    certified_ms: Arc<OnceLock<u64>>,
    settled_ms: Option<u64>,
    byte_count: Option<u64>,
    /// The payer, until it is back in its pool.
    payer: Option<Payer>,
    id: Option<PaymentId>,
}

#[derive(Default)]
struct PayeeProgress {
    paid_ms: OnceLock<u64>,
    byte_count: Option<u64>,
}

impl MemberPayments {
    /// The first Pay is at `start_ms`. Returns after the last wait.
    pub async fn run(self: &Arc<Self>, start_ms: u64) {
        let (sources, rates): (Vec<_>, Vec<_>) = self.pools.list_rates().unzip();
        let source_index = WeightedIndex::new(rates).expect("a generator owns a shard");
        let (shard_count, mut tasks) = (self.factory.genesis().shards.len(), JoinSet::new());
        let (rate, clock) = (self.pools.payments_per_second(), self.recorder.clock);
        for offset_ms in list_offsets_ms(rate, self.traffic.duration_ms) {
            let due_ms = start_ms + offset_ms;
            clock.sleep_until(due_ms - INVOICE_LEAD_MS.end).await;
            let source = sources[rand::rng().sample(&source_index)];
            let mut destination = usize::from(source.0);
            if shard_count > 1 && rand::random_bool(self.traffic.cross_shard_share) {
                destination = (destination + rand::random_range(1..shard_count)) % shard_count;
            }
            tasks.spawn(Arc::clone(self).run_payment(Arrival {
                offset_ms,
                due_ms,
                source,
                destination: ShardId(destination as u8),
            }));
            while let Some(result) = tasks.try_join_next() {
                propagate_panic(result);
            }
        }
        join_tasks(tasks).await;
    }

    /// Latencies start at `arrival.due_ms`, also if the invoice, the proof or the generator is late.
    async fn run_payment(self: Arc<Self>, arrival: Arrival) {
        let Arrival {
            offset_ms, due_ms, ..
        } = arrival;
        let mut payer = PayerProgress {
            times: Arc::new(PaymentTimes {
                pay_ms: due_ms,
                ..PaymentTimes::default()
            }),
            ..PayerProgress::default()
        };
        let mut payee = PayeeProgress::default();
        let (recorder, invoice_ms) = (&self.recorder, due_ms - rand::random_range(INVOICE_LEAD_MS));
        recorder.clock.sleep_until(invoice_ms).await;
        let creation = self.create_invoice(arrival.destination);
        if let Some(waiting_payee) = recorder.run_step("invoice", due_ms, creation).await {
            recorder.record_delay(offset_ms, Figure::InvoiceMs, invoice_ms);
            let invoice = waiting_payee.invoice.clone();
            let wait = self.wait_for_payment(waiting_payee, &mut payee);
            let (_, wait_end_ms) = tokio::join!(
                async {
                    let payment = self.pay_invoice(arrival, invoice, &mut payer);
                    recorder.run_step("payment", due_ms, payment).await;
                    if let Some(failed_payer) = payer.payer.take() {
                        // The run does not wait for it.
                        let pools = Arc::clone(&self.pools);
                        tokio::spawn(pools.recover_payer(failed_payer, payer.id.take()));
                    }
                },
                (recorder.run_step("wait", due_ms, wait)).map(|_| recorder.clock.time_ms())
            );
            if payee.paid_ms.get().is_none()
                && (payer.settled_ms).is_some_and(|settled_ms| settled_ms <= wait_end_ms)
            {
                recorder.lock_measurement().add_missed_payment(offset_ms);
            }
        }
        let proved_ms = payer.times.proved_ms.get();
        if proved_ms.is_none() {
            let Arrival {
                source,
                destination,
                ..
            } = arrival;
            recorder
                .update_checker(move |checker| {
                    checker.record_unsent_transfer(due_ms, source, destination)
                })
                .await;
        }
        let since_pay = |time_ms: Option<u64>| Some(time_ms?.saturating_sub(due_ms));
        let payee_ms = since_pay(payee.paid_ms.get().copied());
        let preparation_ms =
            proved_ms.map(|time_ms| time_ms.saturating_sub(due_ms - CONFIRMATION_MS));
        // `payee_ms` already has the part of the preparation that outlasted the confirmation.
        let hidden_ms = preparation_ms.unwrap_or(0).min(CONFIRMATION_MS);
        let byte_counts = payer.byte_count.zip(payee.byte_count);
        let mut measurement = recorder.lock_measurement();
        for (figure, value) in [
            (Figure::PreparationMs, preparation_ms),
            (
                Figure::PayerCertifiedMs,
                since_pay(payer.certified_ms.get().copied()),
            ),
            (Figure::PayerMs, since_pay(payer.settled_ms)),
            (Figure::PayeeMs, payee_ms),
            (
                Figure::PayeeWithProvingMs,
                payee_ms.map(|time_ms| time_ms + hidden_ms),
            ),
            (Figure::PayerBytes, payer.byte_count),
        ] {
            measurement.add_value(offset_ms, figure, value);
        }
        let byte_count = byte_counts.map(|(first, second)| first + second);
        measurement.add_wallet_bytes(offset_ms, arrival.destination, byte_count);
    }

    /// The invoice has no amount, because its payer is chosen later.
    async fn create_invoice(&self, shard: ShardId) -> Result<Payee> {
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
        let owner = invoice.address.owner;
        (self
            .recorder
            .update_checker(move |checker| checker.add_invoice(owner)))
        .await;
        Ok(Payee {
            device,
            session,
            id,
            invoice,
        })
    }

    async fn pay_invoice(
        &self,
        arrival: Arrival,
        invoice: PaymentUri,
        progress: &mut PayerProgress,
    ) -> Result<()> {
        let Arrival {
            offset_ms,
            due_ms,
            source,
            ..
        } = arrival;
        let (recorder, clock) = (&self.recorder, self.recorder.clock);
        let scan_ms = due_ms - CONFIRMATION_MS;
        clock.sleep_until(scan_ms).await;
        recorder.record_delay(offset_ms, Figure::PayerLagMs, scan_ms);
        let payer = self.pools.take_payer(source).ok_or_else(|| StepError {
            cause: "generator_no_payer",
            detail: format!("every payer of shard-{source} has a payment in progress"),
        })?;
        let payer = progress.payer.insert(payer);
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
            id: progress.id.insert(id).clone(),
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
        if let Some(payer) = progress.payer.take() {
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
                cause: "unpaid",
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
        (recorder.update_checker(move |checker| checker.record_payee_view(view))).await;
        recorder
            .lock_measurement()
            .add_count("checked_payee_views", 1);
        self.pools.add_payee(Payer {
            device: payee.device,
            balance: view.balance,
        });
        Ok(())
    }
}
