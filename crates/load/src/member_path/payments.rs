//! Open-loop payments between light wallets of one kind, and their figures.

use std::sync::{Arc, OnceLock};

use anyhow::Result;
use futures::{FutureExt, TryFutureExt};
use rand::{RngExt, distr::weighted::WeightedIndex};
use shardnote_protocol::{chain::ShardId, request::PaymentUri};
use tokio::task::JoinSet;

use super::{
    admission::Admission,
    causes::{UNPAID_CAUSE, get_cause},
    measurement::{Figure, WalletKind},
    prover::PaymentTimes,
    recorder::{Recorder, join_tasks, propagate_panic},
    schedule::{CONFIRMATION_MS, INVOICE_LEAD_MS, list_offsets_ms},
};
use crate::workload::SyntheticTraffic;

/// What the wallets of one kind do for a payment.
pub(super) trait PaymentSteps: Send + Sync + 'static {
    const KIND: WalletKind;
    /// A payee with an open invoice.
    type Payee: Send;

    /// The invoice has no amount, because its payer is chosen later.
    fn create_invoice(
        &self,
        shard: ShardId,
    ) -> impl Future<Output = Result<(Self::Payee, PaymentUri)>> + Send;

    /// It is called when the payer opens its wallet, and submits nothing before `arrival.due_ms`.
    fn pay_invoice(
        &self,
        arrival: Arrival,
        invoice: PaymentUri,
        progress: &mut PayerProgress,
    ) -> impl Future<Output = Result<()>> + Send;

    /// Fails if the wait ends unpaid.
    fn wait_for_payment(
        &self,
        payee: Self::Payee,
        progress: &mut PayeeProgress,
    ) -> impl Future<Output = Result<()>> + Send;
}

pub(super) struct MemberPayments<S> {
    pub steps: S,
    traffic: SyntheticTraffic,
    shard_count: usize,
    rates: Vec<(ShardId, f64)>,
    recorder: Arc<Recorder>,
    admission: Admission,
}

/// One payment of the schedule.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    /// When the payer presses Pay, from the start of the run and in Unix time.
    offset_ms: u64,
    pub due_ms: u64,
    pub source: ShardId,
    pub destination: ShardId,
}

/// What a payer has achieved. A step that has failed leaves its field empty.
#[derive(Default)]
pub(super) struct PayerProgress {
    pub times: Arc<PaymentTimes>,
    pub certified_ms: Arc<OnceLock<u64>>,
    pub settled_ms: Option<u64>,
    pub byte_count: Option<u64>,
}

#[derive(Default)]
pub(super) struct PayeeProgress {
    pub paid_ms: OnceLock<u64>,
    pub byte_count: Option<u64>,
}

impl<S: PaymentSteps> MemberPayments<S> {
    /// `rates` has each owned shard with its payments per second.
    pub fn new(
        steps: S,
        traffic: SyntheticTraffic,
        shard_count: usize,
        rates: Vec<(ShardId, f64)>,
        recorder: &Arc<Recorder>,
    ) -> Arc<Self> {
        Arc::new(Self {
            steps,
            traffic,
            shard_count,
            rates,
            recorder: Arc::clone(recorder),
            admission: Admission::new(),
        })
    }

    /// Makes the share of one of `runner_count` concurrent calls. The first Pay is at `start_ms`.
    /// Returns after the last wait.
    pub async fn run(self: Arc<Self>, start_ms: u64, runner_count: usize) {
        let (sources, rates): (Vec<_>, Vec<_>) = self.rates.iter().copied().unzip();
        let (rate, clock) = (
            rates.iter().sum::<f64>() / runner_count as f64,
            self.recorder.clock,
        );
        let source_index = WeightedIndex::new(rates).expect("a generator owns a shard");
        let (shard_count, mut tasks) = (self.shard_count, JoinSet::new());
        for offset_ms in list_offsets_ms(rate, self.traffic.duration_ms) {
            let due_ms = start_ms + offset_ms;
            clock.sleep_until(due_ms - INVOICE_LEAD_MS.end).await;
            let source = sources[rand::rng().sample(&source_index)];
            let mut destination = usize::from(source.0);
            if shard_count > 1 && rand::random_bool(self.traffic.cross_shard_share) {
                destination = (destination + rand::random_range(1..shard_count)) % shard_count;
            }
            tasks.spawn(Arc::clone(&self).run_payment(Arrival {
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
            offset_ms,
            due_ms,
            source,
            destination,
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
        let [invoice_step, payment_step, wait_step] =
            ["invoice", "payment", "wait"].map(|step| S::KIND.qualify_name(step));
        recorder.clock.sleep_until(invoice_ms).await;
        let creation = recorder.run_step(&invoice_step, due_ms, async {
            (self.admission).admit_payment(recorder.clock.time_ms().saturating_sub(invoice_ms))?;
            self.steps.create_invoice(destination).await
        });
        if let Some((waiting_payee, invoice)) = creation.await {
            self.record_delay(offset_ms, Figure::InvoiceMs, invoice_ms);
            let owner = invoice.address.owner;
            (recorder.update_checker(move |checker| checker.add_invoice(owner))).await;
            let pay = async {
                let scan_ms = due_ms - CONFIRMATION_MS;
                recorder.clock.sleep_until(scan_ms).await;
                self.record_delay(offset_ms, Figure::PayerLagMs, scan_ms);
                let payment = recorder.run_step(
                    &payment_step,
                    due_ms,
                    self.steps.pay_invoice(arrival, invoice, &mut payer),
                );
                payment.await;
            };
            let mut has_said_open = false;
            let wait = (self.steps.wait_for_payment(waiting_payee, &mut payee))
                .inspect_err(|error| has_said_open = get_cause(error) == UNPAID_CAUSE);
            let wait = recorder.run_step(&wait_step, due_ms, wait);
            let ((), wait_end_ms) = tokio::join!(pay, wait.map(|_| recorder.clock.time_ms()));
            if payee.paid_ms.get().is_none()
                && let Some(settled_ms) =
                    (payer.settled_ms).filter(|&time_ms| time_ms <= wait_end_ms)
            {
                let is_unminted = source != destination
                    && recorder.is_unminted_since(destination, settled_ms).await;
                let cause = match (has_said_open, is_unminted) {
                    (false, _) => "unknown",
                    (true, true) => "unminted",
                    (true, false) => "said_open",
                };
                let mut measurement = recorder.lock_measurement();
                measurement.add_missed_payment(offset_ms, cause);
                measurement.add_count(&S::KIND.qualify_name("missed_payments"), 1);
            }
        }
        if payer.times.proved_ms.get().is_none() {
            recorder
                .update_checker(move |checker| {
                    checker.record_unsent_transfer(due_ms, source, destination)
                })
                .await;
        }
        self.record_figures(arrival, &payer, &payee);
    }

    /// Records the time since `start_ms`.
    fn record_delay(&self, offset_ms: u64, figure: Figure, start_ms: u64) {
        let delay_ms = self.recorder.clock.time_ms().saturating_sub(start_ms);
        (self.recorder.lock_measurement()).add_value(offset_ms, S::KIND, figure, Some(delay_ms));
    }

    fn record_figures(&self, arrival: Arrival, payer: &PayerProgress, payee: &PayeeProgress) {
        let Arrival {
            offset_ms, due_ms, ..
        } = arrival;
        let since_pay = |time_ms: Option<u64>| Some(time_ms?.saturating_sub(due_ms));
        let payee_ms = since_pay(payee.paid_ms.get().copied());
        let preparation_ms = (payer.times.proved_ms.get())
            .map(|time_ms| time_ms.saturating_sub(due_ms - CONFIRMATION_MS));
        // `payee_ms` already has the part of the preparation that outlasted the confirmation.
        let hidden_ms = preparation_ms.unwrap_or(0).min(CONFIRMATION_MS);
        let byte_count =
            (payer.byte_count.zip(payee.byte_count)).map(|(first, second)| first + second);
        let (is_production, is_same_shard) = (
            S::KIND == WalletKind::Production,
            arrival.source == arrival.destination,
        );
        let certified_ms = since_pay(payer.certified_ms.get().copied());
        let with_proving_ms = payee_ms.map(|time_ms| time_ms + hidden_ms);
        let mut measurement = self.recorder.lock_measurement();
        for (figure, value, is_measured) in [
            (Figure::PreparationMs, preparation_ms, is_production),
            (Figure::PayerCertifiedMs, certified_ms, is_production),
            (Figure::PayeeWithProvingMs, with_proving_ms, is_production),
            (Figure::PayerMs, since_pay(payer.settled_ms), true),
            (Figure::PayeeMs, payee_ms, true),
            (Figure::PayerBytes, payer.byte_count, true),
            (Figure::SameShardPayeeMs, payee_ms, is_same_shard),
            (Figure::SameShardBytes, byte_count, is_same_shard),
        ] {
            if is_measured {
                measurement.add_value(offset_ms, S::KIND, figure, value);
            }
        }
        measurement.add_wallet_bytes(offset_ms, S::KIND, arrival.destination, byte_count);
    }
}
