//! A shard's pending transactions.
//!
//! - **A client or a peer sends a transaction.** If it is well formed, new and free of conflicts, it
//!   enters its source's queue. A full queue refuses it at once.
//! - **A worker takes a batch**, in turn from all sources. It checks the batch against the finalized
//!   state, verifies the proofs, pools the valid transactions, gossips those of clients and replies.
//! - **A leader proposes** the pooled transactions that its parent block allows.
//! - **A voter verifies a block** through the same cache as the workers, so usually without a pairing.
//! - **A block is finalized.** Its transactions, their conflicts and expired ones leave the pool.

mod admission;
mod gossip;
mod overload;
mod pool;
mod queue;
mod recent;
mod source;
mod verification;

use crate::{
    Channel, ChannelSender, EntrySource, FinalizedChain, PeerId,
    delivery::NewestSeal,
    metrics::MempoolMetrics,
    runtime::{Runtime, get_time_ms},
    watch::Watch,
};
use admission::{Candidate, Client};
use commonware_utils::sync::Mutex;
use overload::OverloadDetector;
use pool::Pool;
use queue::{FairQueue, Source};
use shardnote_api::{SubmitError, SubmitErrorCode, SubmitOrigin, SubmitResult};
use shardnote_proof::{KeyError, Verifier};
use shardnote_protocol::{
    genesis::{COMMITTEE_SIZE, Genesis},
    transaction::Transaction,
};
use source::ShardSource;
use std::{sync::Arc, time::Duration};
use tokio::sync::{Notify, oneshot};
use verification::CachedVerifier;

/// About a third of a second of verification.
const QUEUE_CAPACITY_PER_WORKER: usize = 1024;

pub(crate) struct Mempool {
    genesis: Arc<Genesis>,
    chain: FinalizedChain,
    sender: ChannelSender,
    committee: Vec<PeerId>,
    get_time_ms: Box<dyn Fn() -> u64 + Send + Sync>,
    batch_interval: Duration,
    metrics: Arc<MempoolMetrics>,
    verifier: CachedVerifier,
    queue: Watch<FairQueue<Candidate>>,
    /// Gossip whose anchor this node has not finalized yet.
    deferred: Mutex<Vec<(Source, Candidate)>>,
    pool: Mutex<Pool>,
    overload: Mutex<OverloadDetector>,
    /// Notified when the pool or the newest root header gains an entry.
    change_signal: Notify,
}

/// Starts the mempool of a shard node. Returns it with the source of the shard's blocks.
pub(crate) fn start_mempool(
    context: impl Runtime,
    genesis: &Arc<Genesis>,
    chain: &FinalizedChain,
    seal: Arc<NewestSeal>,
    Channel { sender, receiver }: Channel,
    worker_count: usize,
) -> Result<(Arc<Mempool>, Arc<dyn EntrySource>), KeyError> {
    let (head, epoch_ms) = (chain.get_head(), genesis.timing.epoch_ms);
    let worker_count = worker_count.max(1);
    let metrics = Arc::new(MempoolMetrics::register(&context));
    let clock = context.child("clock");
    let get_peer = |index| PeerId {
        chain: head.state.header.chain,
        index,
    };
    let queue = FairQueue::new(QUEUE_CAPACITY_PER_WORKER * worker_count, epoch_ms);
    let mempool = Arc::new(Mempool {
        genesis: genesis.clone(),
        chain: chain.clone(),
        sender,
        committee: (0..COMMITTEE_SIZE as u8).map(get_peer).collect(),
        get_time_ms: Box::new(move || get_time_ms(&clock)),
        batch_interval: Duration::from_millis(epoch_ms) / 50,
        verifier: CachedVerifier::new(Verifier::new(genesis)?, metrics.clone()),
        metrics,
        queue: Watch::new(queue),
        deferred: Mutex::default(),
        pool: Mutex::new(Pool::new()),
        overload: Mutex::new(OverloadDetector::new(epoch_ms)),
        change_signal: Notify::new(),
    });
    for _ in 0..worker_count {
        let mempool = mempool.clone();
        (context.child("worker")).spawn(|context| mempool.run_worker(context));
    }
    let receive_gossip = mempool.clone().receive_gossip(receiver);
    context.child("gossip").spawn(|_| receive_gossip);
    let relay = mempool
        .clone()
        .relay_transactions(context.child("relay_clock"));
    context.child("relay").spawn(|_| relay);
    let signal_seals = mempool.clone().signal_seals(seal.clone());
    context.child("mints").spawn(|_| signal_seals);
    let source = ShardSource {
        context,
        mempool: mempool.clone(),
        seal,
        worker_count,
        observed_height: head.get_height().into(),
    };
    Ok((mempool, Arc::new(source)))
}

impl Mempool {
    /// Returns one result for each transaction, in order, once it is pooled or has failed.
    pub async fn submit_transactions(
        &self,
        origin: SubmitOrigin,
        transactions: Vec<Transaction>,
    ) -> Vec<SubmitResult> {
        let arrival_ms = (self.get_time_ms)();
        let create_candidate = |transaction: Transaction| {
            let (reply, receiver) = oneshot::channel();
            let is_backup = origin.is_backup;
            let candidate = Candidate {
                id: transaction.effects.compute_id(self.genesis.get_id()),
                transaction: Arc::new(transaction),
                arrival_ms,
                client: Some(Client { is_backup, reply }),
            };
            (candidate, receiver)
        };
        let (candidates, receivers): (_, Vec<_>) =
            transactions.into_iter().map(create_candidate).unzip();
        self.enqueue_candidates(Source::Connection(origin.connection_id), candidates);
        let mut results = Vec::with_capacity(receivers.len());
        for receiver in receivers {
            let result = receiver.await.unwrap_or_else(|_| {
                Err(SubmitError::new(
                    SubmitErrorCode::Unavailable,
                    "the node is stopping",
                ))
            });
            match &result {
                Ok(()) => self.metrics.accepted_submissions.inc(),
                Err(error) if error.is_retryable() => self.metrics.refused_submissions.inc(),
                Err(_) => self.metrics.rejected_submissions.inc(),
            };
            results.push(result);
        }
        results
    }

    pub fn update_gauges(&self) {
        let queue_length = self.queue.read(FairQueue::get_length);
        self.metrics.queued_transactions.set(queue_length as i64);
        (self.metrics.pooled_transactions).set(self.pool.lock().get_size() as i64);
    }

    async fn signal_seals(self: Arc<Self>, seal: Arc<NewestSeal>) {
        let mut epoch = 0;
        loop {
            epoch = seal.wait_after(epoch).await.header.height;
            self.change_signal.notify_waiters();
        }
    }
}
