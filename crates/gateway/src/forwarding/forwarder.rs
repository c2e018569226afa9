//! Queues the submissions for one shard, and forwards them in [micro-batches](super::batch).
//!
//! Each traffic class has its own queue and batches, so that a payroll neither fills the queue of
//! retail payments nor delays their replies.

use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use shardnote_api::service::is_retail_payment;
use shardnote_api::{MAX_SUBMIT_COUNT, SubmitError, SubmitErrorCode, SubmitOptions, SubmitResult};
use shardnote_protocol::chain::ShardId;
use shardnote_protocol::encoding::get_encoded_size;
use shardnote_protocol::genesis::Genesis;
use shardnote_protocol::transaction::{TrafficClass, Transaction};
use tokio::sync::{mpsc, oneshot};

use super::batch::{Batch, NodeSelector};
use super::io::{ForwardingIo, await_until};
use super::screening::ProofScreen;
use super::throttle::Throttle;
use crate::queue_share::{Reservation, SharedCapacity};

/// The encoded size of the transactions in progress for all shards. Each has an equal share, of
/// which one client can take half.
const MAX_PENDING_BYTES: usize = 512 << 20;
const MAX_PENDING_BYTES_PER_SHARD: usize = 32 << 20;
/// Payouts and sweeps get one part in this many of a shard's share.
const BULK_SHARE_DIVISOR: usize = 8;
/// What a transaction costs in memory beyond its encoding.
const SUBMISSION_OVERHEAD_BYTES: usize = 512;
const BATCHES_PER_EPOCH: u64 = 100;
/// While a shard is overloaded, a payment gets its reply within this share of an epoch. A client that
/// waits longer submits it again, and so adds to the load.
const OVERLOAD_TIMEOUT_PERCENT: u64 = 50;
/// With this many payments in progress, a shard that answers too slowly is overloaded.
const BACKLOG_PAYMENT_COUNT: usize = 1024;

struct Submission {
    transaction: Arc<Transaction>,
    reply: oneshot::Sender<SubmitResult>,
    permit: Arc<Reservation>,
}

struct Queue {
    /// Bounded by `capacity`.
    sender: mpsc::UnboundedSender<Submission>,
    capacity: SharedCapacity,
}

/// Why the gateway itself refuses a transaction.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum QueueRefusal {
    #[error("this client's share of the queue of class={class:?} for shard={shard} is full")]
    Full { shard: ShardId, class: TrafficClass },
    #[error("shard={shard} is overloaded, and gets more payments than it takes")]
    Throttled { shard: ShardId },
}

impl QueueRefusal {
    pub fn limit_name(self) -> &'static str {
        match self {
            Self::Full { .. } => "forwarding_queue",
            Self::Throttled { .. } => "forwarding_rate",
        }
    }
}

/// The queues of one shard.
pub struct Forwarder {
    retail: Queue,
    bulk: Queue,
    /// Asks the [`Throttle`].
    admit_payment: Box<dyn Fn() -> bool + Send + Sync>,
}

impl Forwarder {
    /// Returns the queues and the task that drains them. That task spawns no other.
    pub fn new<I: ForwardingIo>(
        io: I,
        genesis: &Genesis,
        screen: ProofScreen,
        forward_node_count: usize,
    ) -> (Self, impl Future<Output = Infallible> + Send + use<I>) {
        let capacity = (MAX_PENDING_BYTES / genesis.shard_count()).min(MAX_PENDING_BYTES_PER_SHARD);
        let epoch_ms = genesis.timing.epoch_ms;
        let dispatcher = Arc::new(Dispatcher {
            io,
            screen,
            selector: Mutex::new(NodeSelector::new(epoch_ms, forward_node_count)),
            throttle: Mutex::new(Throttle::new(epoch_ms)),
            epoch_ms,
            retail_count: AtomicUsize::new(0),
        });
        let admit_payment = Box::new({
            let dispatcher = dispatcher.clone();
            move || (dispatcher.lock_throttle()).admit_payment(dispatcher.io.time_ms())
        });
        let create_queue = |capacity| {
            let (sender, receiver) = mpsc::unbounded_channel();
            let capacity = SharedCapacity::new(capacity);
            (Queue { sender, capacity }, receiver)
        };
        let bulk_capacity = capacity / BULK_SHARE_DIVISOR;
        let (retail, retail_receiver) = create_queue(capacity - bulk_capacity);
        let (bulk, bulk_receiver) = create_queue(bulk_capacity);
        let drain_queues = async move {
            let drain_retail = dispatcher.drain_queue(TrafficClass::Retail, retail_receiver);
            let drain_bulk = dispatcher.drain_queue(TrafficClass::Bulk, bulk_receiver);
            futures::future::join(drain_retail, drain_bulk).await.0
        };
        let forwarder = Self {
            retail,
            bulk,
            admit_payment,
        };
        (forwarder, drain_queues)
    }

    /// Queues the `transaction` of the client with `client_id` and returns its future result, or
    /// refuses it at once.
    pub fn queue_transaction(
        &self,
        client_id: u64,
        transaction: Transaction,
    ) -> Result<impl Future<Output = SubmitResult> + use<>, QueueRefusal> {
        let (shard, class) = (
            transaction.effects.shard,
            transaction.effects.traffic_class(),
        );
        if is_retail_payment(&transaction) && !(self.admit_payment)() {
            return Err(QueueRefusal::Throttled { shard });
        }
        let queue = match class {
            TrafficClass::Bulk => &self.bulk,
            TrafficClass::Retail => &self.retail,
        };
        let size = get_encoded_size(&transaction) + SUBMISSION_OVERHEAD_BYTES;
        let permit = (queue.capacity.reserve_bytes(client_id, size))
            .ok_or(QueueRefusal::Full { shard, class })?;
        let (sender, permit) = (queue.sender.clone(), Arc::new(permit));
        let transaction = Arc::new(transaction);
        let submit_copy = move || {
            let (reply, receiver) = oneshot::channel();
            // A failed send drops `reply`, which the receiver reports.
            drop(sender.send(Submission {
                transaction: transaction.clone(),
                reply,
                permit: permit.clone(),
            }));
            receiver.unwrap_or_else(|_| {
                Err(SubmitError::new(
                    SubmitErrorCode::Unavailable,
                    "the gateway is stopping",
                ))
            })
        };
        let first_result = submit_copy();
        Ok(async move {
            match first_result.await {
                // That refusal has started the screening, so the copy has the other budget.
                Err(error) if error.is_exhausted_budget() => submit_copy().await,
                result => result,
            }
        })
    }
}

struct Dispatcher<I> {
    io: I,
    screen: ProofScreen,
    selector: Mutex<NodeSelector>,
    throttle: Mutex<Throttle>,
    epoch_ms: u64,
    /// The retail transactions of the unfinished batches.
    retail_count: AtomicUsize,
}

impl<I: ForwardingIo> Dispatcher<I> {
    fn lock_selector(&self) -> MutexGuard<'_, NodeSelector> {
        self.selector.lock().expect("no update panics")
    }

    fn lock_throttle(&self) -> MutexGuard<'_, Throttle> {
        self.throttle.lock().expect("no update panics")
    }

    /// Tells whether load is why a batch is slow. Without an acceptance, the shard may be unreachable.
    fn is_overloaded(&self, has_acceptance: bool, now_ms: u64) -> bool {
        self.lock_throttle().is_active(now_ms)
            || (has_acceptance && self.retail_count.load(Ordering::Relaxed) > BACKLOG_PAYMENT_COUNT)
    }

    /// A submission to an idle queue leaves at once. Later ones wait for the next batch interval.
    async fn drain_queue(
        &self,
        class: TrafficClass,
        receiver: mpsc::UnboundedReceiver<Submission>,
    ) -> Infallible {
        let batches = futures::stream::unfold((receiver, 0), |(mut receiver, due_ms)| async move {
            self.io.sleep_until(due_ms).await;
            let mut submissions = Vec::new();
            let due_ms = match receiver.recv_many(&mut submissions, MAX_SUBMIT_COUNT).await {
                0 => return None,
                MAX_SUBMIT_COUNT => 0,
                _ => self.io.time_ms() + self.epoch_ms.div_ceil(BATCHES_PER_EPOCH),
            };
            Some((submissions, (receiver, due_ms)))
        });
        let dispatch_batch = |submissions: Vec<_>| async move {
            let count = submissions.len() * usize::from(class == TrafficClass::Retail);
            self.retail_count.fetch_add(count, Ordering::Relaxed);
            self.dispatch_batch(class, submissions).await;
            self.retail_count.fetch_sub(count, Ordering::Relaxed);
        };
        batches.for_each_concurrent(None, dispatch_batch).await;
        std::future::pending().await
    }

    async fn dispatch_batch(&self, class: TrafficClass, mut submissions: Vec<Submission>) {
        let is_screened = self.screen.is_screening(self.io.time_ms());
        if is_screened {
            submissions = self.remove_invalid(submissions).await;
        }
        let (transactions, mut replies, _permits): (Vec<_>, Vec<_>, Vec<_>) = (submissions
            .into_iter())
        .map(|entry| (entry.transaction, Some(entry.reply), entry.permit))
        .collect();
        let (count, start_ms) = (transactions.len(), self.io.time_ms());
        let mut batch = Batch::new(&mut self.lock_selector(), class, count, start_ms);
        let (mut responses, mut has_acceptance) = (FuturesUnordered::new(), false);
        let overload_timeout_ms = start_ms + self.epoch_ms * OVERLOAD_TIMEOUT_PERCENT / 100;
        loop {
            let now_ms = self.io.time_ms();
            let is_refused = class == TrafficClass::Retail
                && now_ms >= overload_timeout_ms
                && self.is_overloaded(has_acceptance, now_ms);
            let actions = match is_refused {
                true => batch.refuse_undecided(),
                false => batch.advance_time(&mut self.lock_selector(), now_ms),
            };
            for (index, result) in actions.results {
                if is_retail_payment(&transactions[index]) {
                    self.lock_throttle().record_result(&result, now_ms);
                }
                // The client may have disconnected.
                drop(replies[index].take().map(|reply| reply.send(result)));
            }
            for request in actions.requests {
                let selected = (request.transaction_indexes.iter())
                    .map(|index| Arc::clone(&transactions[*index]))
                    .collect();
                let options = SubmitOptions {
                    is_backup: request.is_backup,
                    is_screened,
                };
                let response = (self.io).submit_transactions(request.node_index, selected, options);
                responses.push(async move { (response.await, request) });
            }
            let Some(timer_ms) = batch.get_timer_ms() else {
                return;
            };
            let timer_ms = match now_ms < overload_timeout_ms {
                true => timer_ms.min(overload_timeout_ms),
                false => timer_ms,
            };
            if let Some(Some((answers, request))) =
                await_until(&self.io, timer_ms, responses.next()).await
            {
                let now_ms = self.io.time_ms();
                has_acceptance |= answers.iter().any(Result::is_ok);
                self.screen.record_answers(&answers, now_ms);
                batch.record_answers(&mut self.lock_selector(), &request, answers, now_ms);
            }
        }
    }

    /// Answers the submissions that fail the screen, and returns the others.
    async fn remove_invalid(&self, submissions: Vec<Submission>) -> Vec<Submission> {
        let transactions = (submissions.iter()).map(|entry| entry.transaction.clone());
        let results = (self.screen).check_transactions(&self.io, transactions.collect());
        let results = results.await;
        let mut valid = Vec::new();
        for (submission, result) in submissions.into_iter().zip(results) {
            match result {
                Ok(()) => valid.push(submission),
                // The client may have disconnected.
                Err(_) => drop(submission.reply.send(result)),
            }
        }
        valid
    }
}
