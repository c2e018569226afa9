//! Open-loop payments between light wallets in memory, and the daily syncs of other wallets.
//!
//! Each payee is a new wallet. After its wait it becomes the next payer of its shard, if this
//! generator owns that shard.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::{RngExt, distr::weighted::WeightedIndex};
use shardnote_checker::{PayeeView, Property};
use shardnote_protocol::{
    amount::Amount,
    builder::PlannedOutput,
    chain::ShardId,
    compact::Checkpoint,
    genesis::Genesis,
    request::{PaymentUri, RequestKind, TAG_PERIOD_MS},
    text::{Memo, PaymentId},
};
use shardnote_wallet::{
    PaymentOptions, PaymentStatus, RequestEntry, RequestStatus, RequestTerms, Transfer,
    TransferAmount, generate_payment_id,
};
use tokio::{task::JoinSet, time::sleep};

use super::{
    Figure, INVOICE_LEAD_MS, OPENING_BALANCE, Recorder, WAIT_MS,
    device::{Device, DeviceFactory, Session},
    join_tasks, plan_opening_payment, propagate_panic,
};
use crate::{network::BenchmarkNetwork, workload::SyntheticTraffic};

/// The opening payers of a shard last for this many epochs in which no payment ends.
const STALL_EPOCH_COUNT: u64 = 4;
const MIN_OPENING_PAYER_COUNT: usize = 8;
/// A payer pays this fraction of its balance.
const AMOUNT_DIVISOR: u64 = 4;
const OPENING_SYNC_CONCURRENCY: usize = 64;
const OPENING_SYNC_ATTEMPT_COUNT: usize = 10;
/// 40 million wallets sync once a day, beside a peak of 20,000 payments a second.
const SYNCS_PER_PAYMENT: f64 = 40e6 / (TAG_PERIOD_MS as f64 / 1000.0) / 20_000.0;
/// A normal day has 5.5 million outputs.
const TRANSFERS_PER_DAY: f64 = 2.75e6;

/// The light wallets of one generator.
pub(crate) struct MemberPayments {
    genesis: Arc<Genesis>,
    traffic: SyntheticTraffic,
    factory: DeviceFactory,
    recorder: Arc<Recorder>,
    /// One for each owned shard.
    pools: BTreeMap<ShardId, PayerPool>,
}

struct PayerPool {
    payments_per_second: f64,
    capacity: usize,
    /// The next payer is the last.
    payers: Mutex<VecDeque<Payer>>,
}

struct Payer {
    device: Device,
    balance: u64,
}

/// One payment of the schedule.
#[derive(Clone, Copy)]
struct Arrival {
    /// When the payer starts, from the start of the run and in Unix time.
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

/// The Unix times at which a payee first showed its payment, and first showed it as settled.
#[derive(Default)]
struct DisplayTimes {
    shown_ms: Option<u64>,
    settled_ms: Option<u64>,
}

/// Tells whether the payee sees the payment of its invoice.
fn is_payment_shown(entry: &RequestEntry) -> bool {
    matches!(entry.status, RequestStatus::Attested | RequestStatus::Paid)
}

impl PayerPool {
    fn lock_payers(&self) -> MutexGuard<'_, VecDeque<Payer>> {
        self.payers.lock().expect("no holder panics")
    }
}

impl MemberPayments {
    /// `checkpoints` has one verified checkpoint for each shard of the network, in order.
    pub fn new(
        network: &BenchmarkNetwork,
        traffic: SyntheticTraffic,
        owned_shards: &[ShardId],
        checkpoints: Vec<Checkpoint>,
        proving_delay_ms: u64,
        recorder: Arc<Recorder>,
    ) -> Self {
        let genesis = Arc::clone(&network.network.genesis);
        let shard_count = genesis.shards.len();
        let member_share =
            traffic.member_transfers_per_second / traffic.compute_total_rate(shard_count);
        let stall_seconds =
            (STALL_EPOCH_COUNT * genesis.timing.epoch_ms + proving_delay_ms) as f64 / 1000.0;
        let pools = owned_shards.iter().map(|&shard| {
            let payments_per_second = traffic.compute_shard_rate(shard, shard_count) * member_share;
            let pool = PayerPool {
                payments_per_second,
                capacity: MIN_OPENING_PAYER_COUNT + (payments_per_second * stall_seconds) as usize,
                payers: Mutex::default(),
            };
            (shard, pool)
        });
        Self {
            pools: pools.collect(),
            factory: DeviceFactory::new(
                network,
                checkpoints,
                proving_delay_ms,
                Arc::clone(&recorder),
            ),
            genesis,
            traffic,
            recorder,
        }
    }

    /// Creates the opening payers, and returns the outputs that fund them.
    pub async fn create_payers(&self) -> Result<Vec<PlannedOutput>> {
        let mut outputs = Vec::new();
        for (&shard, pool) in &self.pools {
            for _ in 0..pool.capacity {
                let device = self.factory.create_device(shard)?;
                let session = self.factory.open_session(&device)?;
                let request = session.wallet.read_default_request().await?;
                outputs.push(plan_opening_payment(
                    &self.genesis,
                    &request,
                    self.recorder.clock.time_ms(),
                ));
                self.add_payer(Payer {
                    device,
                    balance: OPENING_BALANCE,
                });
            }
        }
        Ok(outputs)
    }

    /// Lets each opening payer find its note.
    pub async fn sync_payers(self: Arc<Self>) -> Result<()> {
        let payers: Vec<_> = self
            .pools
            .values()
            .flat_map(|pool| std::mem::take(&mut *pool.lock_payers()))
            .collect();
        let syncs =
            stream::iter(payers).map(|payer| tokio::spawn(Arc::clone(&self).sync_payer(payer)));
        syncs
            .buffer_unordered(OPENING_SYNC_CONCURRENCY)
            .map(|result| result?)
            .try_collect()
            .await
    }

    async fn sync_payer(self: Arc<Self>, payer: Payer) -> Result<()> {
        let wallet = self.factory.open_session(&payer.device)?.wallet;
        for attempt_count in 1.. {
            let result = wallet.sync().await;
            if wallet.get_balance().await?.private.0 == payer.balance {
                break;
            }
            ensure!(
                attempt_count < OPENING_SYNC_ATTEMPT_COUNT,
                "a light wallet has not found its opening note in attempt_count={attempt_count} syncs; the last error is {:?}",
                result.err().map(|error| error.to_string())
            );
            sleep(Duration::from_millis(self.genesis.timing.epoch_ms)).await;
        }
        self.add_payer(payer);
        Ok(())
    }

    /// Starts the first payer at `start_ms`, and returns after the last wait.
    pub async fn run(self: Arc<Self>, start_ms: u64) {
        tokio::join!(self.run_payments(start_ms), self.run_daily_syncs(start_ms));
    }

    /// Returns the offsets of `factor` evenly spaced events for each payment of this generator.
    fn list_offsets_ms(&self, factor: f64) -> impl Iterator<Item = u64> + use<> {
        let rate: f64 = self
            .pools
            .values()
            .map(|pool| pool.payments_per_second)
            .sum();
        let (duration_ms, phase) = (self.traffic.duration_ms, rand::random::<f64>());
        (0u64..)
            .map(move |index| ((index as f64 + phase) * 1000.0 / (rate * factor)) as u64)
            .take_while(move |&offset_ms| offset_ms < duration_ms)
    }

    async fn run_payments(self: &Arc<Self>, start_ms: u64) {
        let sources: Vec<_> = self.pools.keys().copied().collect();
        let weights = self.pools.values().map(|pool| pool.payments_per_second);
        let source_index = WeightedIndex::new(weights).expect("a generator owns a shard");
        let (shard_count, mut tasks) = (self.genesis.shards.len(), JoinSet::new());
        for offset_ms in self.list_offsets_ms(1.0) {
            let due_ms = start_ms + offset_ms;
            self.recorder
                .clock
                .sleep_until(due_ms - INVOICE_LEAD_MS.end)
                .await;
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

    /// Latencies start at `arrival.due_ms`, also if the invoice or the generator is late.
    async fn run_payment(self: Arc<Self>, arrival: Arrival) {
        let Arrival {
            offset_ms,
            due_ms,
            source,
            destination,
        } = arrival;
        let (recorder, mut times) = (&self.recorder, DisplayTimes::default());
        let invoice_due_ms = due_ms - rand::random_range(INVOICE_LEAD_MS);
        recorder.clock.sleep_until(invoice_due_ms).await;
        let mut payer_result = None;
        if let Some(payee) = recorder
            .run_step("invoice", due_ms, self.create_invoice(destination))
            .await
        {
            recorder.record_delay(offset_ms, Figure::InvoiceMs, invoice_due_ms);
            let invoice = payee.invoice.clone();
            let payee_byte_count;
            (payer_result, payee_byte_count) = tokio::join!(
                recorder.run_step("payment", due_ms, self.pay_invoice(arrival, invoice)),
                recorder.run_step("wait", due_ms, self.wait_for_payment(payee, &mut times))
            );
            if let Some(((_, payer_byte_count), payee_byte_count)) =
                payer_result.zip(payee_byte_count)
            {
                recorder.record_value(offset_ms, Figure::PayerBytes, Some(payer_byte_count));
                recorder.record_value(
                    offset_ms,
                    Figure::WalletBytes,
                    Some(payer_byte_count + payee_byte_count),
                );
            }
        } else {
            recorder
                .update_checker(move |checker| {
                    checker.record_unsent_transfer(due_ms, source, destination)
                })
                .await;
        }
        for (figure, time_ms) in [
            (Figure::PayerMs, payer_result.map(|(time_ms, _)| time_ms)),
            (Figure::PayeeMs, times.shown_ms),
            (Figure::PayeeSettledMs, times.settled_ms),
        ] {
            recorder.record_value(
                offset_ms,
                figure,
                time_ms.map(|time_ms| time_ms.saturating_sub(due_ms)),
            );
        }
    }

    /// The invoice has no amount, because its payer is chosen when the payment is due.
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
        let uri = session.wallet.create_request(terms).await?.uri;
        Ok(Payee {
            invoice: PaymentUri::parse_payee(&uri, self.genesis.id())?,
            device,
            session,
            id,
        })
    }

    /// Returns the time at which the payer's call returned, and its bytes.
    async fn pay_invoice(&self, arrival: Arrival, invoice: PaymentUri) -> Result<(u64, u64)> {
        let Arrival {
            due_ms,
            source,
            destination,
            ..
        } = arrival;
        let (recorder, owner) = (&self.recorder, invoice.address.owner);
        recorder
            .update_checker(move |checker| checker.add_invoice(owner))
            .await;
        recorder.clock.sleep_until(due_ms).await;
        recorder.record_delay(arrival.offset_ms, Figure::PayerLagMs, due_ms);
        let payer = self.pools[&source].lock_payers().pop_back();
        if payer.is_none() {
            recorder
                .update_checker(move |checker| {
                    checker.record_unsent_transfer(due_ms, source, destination)
                })
                .await;
        }
        let Payer { device, balance } = payer
            .with_context(|| format!("every payer of shard-{source} has a payment in progress"))?;
        let (session, options) = (
            self.factory.open_session(&device)?,
            PaymentOptions::default(),
        );
        let transfer = Transfer {
            id: None,
            payee: invoice,
            amount: TransferAmount::Exact(balance / AMOUNT_DIVISOR),
            memo: Memo::default(),
        };
        let (request, amount) = session.wallet.prepare_transfer(transfer, &options).await?;
        let status = session.wallet.pay(&request, &options).await?.status;
        let returned_ms = recorder.clock.time_ms();
        ensure!(
            status == PaymentStatus::Settled,
            "the payment has status={status}"
        );
        let balance = balance - amount.0 - self.genesis.fee.0;
        if session.wallet.get_balance().await?.private != Amount(balance) {
            let detail = "a light wallet's balance has not fallen by its payment and one fee";
            recorder
                .record_violation(Property::WalletView, detail.into())
                .await;
        }
        let mut payers = self.pools[&source].lock_payers();
        if self.can_pay(balance) && payers.len() < self.pools[&source].capacity {
            payers.push_front(Payer { device, balance });
        }
        Ok((returned_ms, session.byte_count()))
    }

    /// Returns the payee's bytes. A payee whose wait has missed the payment then syncs, as its user
    /// would, so the checker can always tell what it must show.
    async fn wait_for_payment(&self, payee: Payee, times: &mut DisplayTimes) -> Result<u64> {
        let (wallet, clock) = (&payee.session.wallet, self.recorder.clock);
        let mut record_times = |entry: &RequestEntry| {
            if is_payment_shown(entry) {
                times.shown_ms.get_or_insert(clock.time_ms());
            }
            if entry.status == RequestStatus::Paid {
                times.settled_ms.get_or_insert(clock.time_ms());
            }
        };
        let wait = wallet.wait_for_request(
            payee.id.clone(),
            Duration::from_millis(WAIT_MS),
            &mut record_times,
        );
        let result = wait.await.map_err(Into::into).and_then(|entry| {
            ensure!(
                entry.status == RequestStatus::Paid,
                "the wait ended with status={}",
                entry.status
            );
            Ok(())
        });
        let started_ms = clock.time_ms();
        if self
            .recorder
            .count_failure("unpaid_after_wait", result)
            .is_none()
        {
            wallet.sync().await?;
        }
        let entry = wallet.get_request(payee.id).await?;
        record_times(&entry);
        let view = PayeeView {
            owner: payee.invoice.address.owner,
            started_ms,
            has_shown_payment: times.shown_ms.is_some(),
            received: entry.received.0,
            balance: wallet.get_balance().await?.private.0,
        };
        self.recorder
            .update_checker(move |checker| checker.record_payee_view(view))
            .await;
        self.add_payer(Payer {
            device: payee.device,
            balance: view.balance,
        });
        Ok(payee.session.byte_count())
    }

    fn can_pay(&self, balance: u64) -> bool {
        balance / AMOUNT_DIVISOR > self.genesis.fee.0
    }

    /// Makes `payer` the next payer of its shard, if that is owned.
    fn add_payer(&self, payer: Payer) {
        if let Some(pool) = self.pools.get(&payer.device.shard())
            && self.can_pay(payer.balance)
        {
            pool.lock_payers().push_back(payer);
        }
    }

    /// A wallet syncs again once the ledger has grown by a normal day. Its first sync reads all
    /// that the ledger holds of the current day.
    async fn run_daily_syncs(self: &Arc<Self>, start_ms: u64) {
        let shard_count = self.genesis.shards.len();
        let day_ms =
            (TRANSFERS_PER_DAY * 1000.0 / self.traffic.compute_total_rate(shard_count)) as u64;
        let mut tasks = JoinSet::new();
        for first_offset_ms in self.list_offsets_ms(SYNCS_PER_PAYMENT) {
            if first_offset_ms >= day_ms {
                break;
            }
            self.recorder
                .clock
                .sleep_until(start_ms + first_offset_ms)
                .await;
            let shard = ShardId(rand::random_range(0..shard_count) as u8);
            let device = self.factory.create_device(shard).map_err(Into::into);
            let (Some(device), members) = (
                self.recorder.count_failure("sync", device),
                Arc::clone(self),
            ) else {
                continue;
            };
            tasks.spawn(async move {
                for offset_ms in
                    (first_offset_ms..members.traffic.duration_ms).step_by(day_ms as usize)
                {
                    let (recorder, due_ms) = (&members.recorder, start_ms + offset_ms);
                    recorder.clock.sleep_until(due_ms).await;
                    let byte_count = recorder
                        .run_step("sync", due_ms, members.sync_device(&device))
                        .await;
                    let latency_ms =
                        byte_count.map(|_| recorder.clock.time_ms().saturating_sub(due_ms));
                    recorder.record_value(offset_ms, Figure::SyncMs, latency_ms);
                    recorder.record_value(offset_ms, Figure::SyncBytes, byte_count);
                }
            });
        }
        join_tasks(tasks).await;
    }

    async fn sync_device(&self, device: &Device) -> Result<u64> {
        let session = self.factory.open_session(device)?;
        session.wallet.sync().await?;
        Ok(session.byte_count())
    }
}
