//! Rule FENCE-2: batches the nonces of one shard's wallets, and collects the nodes' votes for each
//! batch. The work of nodes and the signature checks do not grow with the number of wallets.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use shardnote_api::ApiError;
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::digest::Digest;
use shardnote_protocol::fence::{
    Fence, FenceRequest, FenceVote, FencedBlock, MAX_NONCE_COUNT, NoncePath, NonceTree,
};
use shardnote_protocol::genesis::{COMMITTEE_SIZE, QUORUM_SIZE};
use shardnote_protocol::signature::PublicKey;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use crate::committee::Committee;
use crate::ledger::Ledger;
use crate::paying::PaymentReader;
use crate::upstream::UpstreamPool;

const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// The limit of the batches in progress, and of the unanswered calls to each node.
const MAX_OPEN_BATCH_COUNT: usize = 16;
const TIMEOUT_EPOCH_COUNT: u32 = 5;

type BatchResult = Result<Arc<FencedBlock>, ApiError>;

struct QueuedNonce {
    nonce: [u8; 32],
    reply: oneshot::Sender<(NoncePath, BatchResult)>,
}

/// Where a process gets its fences.
pub enum FenceSource {
    /// By followed shard.
    Nodes(BTreeMap<ShardId, FenceBatcher>),
    /// One ingest process batches the nonces of all of the operator's processes.
    Ingest(Arc<UpstreamPool>, Arc<PaymentReader>),
}

impl FenceSource {
    /// Returns a fence of a followed shard, whose block this process can serve.
    pub async fn fetch_fence(&self, request: FenceRequest) -> Result<Fence, ApiError> {
        match self {
            Self::Nodes(batchers) => batchers[&request.shard].fetch_fence(request.nonce).await,
            Self::Ingest(pool, payments) => {
                let call = pool.call_copies(ChainId::Shard(request.shard), |copy| {
                    copy.client.get_fence(&request, Duration::ZERO)
                });
                let fence = call.await?;
                let tip = payments.wait_for_tip(request.shard, fence.block.proof.header.height);
                (timeout(pool.epoch * TIMEOUT_EPOCH_COUNT, tip).await)
                    .map_err(|_| build_timeout_error())??;
                Ok(fence)
            }
        }
    }
}

/// The queue of one shard's nonces.
pub struct FenceBatcher {
    queue: mpsc::Sender<QueuedNonce>,
    timeout: Duration,
}

struct VoteCollector {
    shard: ShardId,
    committee: Arc<Committee>,
    tracker: CommitteeTracker,
    ledger: Arc<Ledger>,
    payments: Arc<PaymentReader>,
    /// By signer index.
    call_permits: Vec<Arc<Semaphore>>,
}

impl FenceBatcher {
    /// Also returns the task that serves the queue.
    pub fn new(
        shard: ShardId,
        committee: Arc<Committee>,
        tracker: CommitteeTracker,
        ledger: Arc<Ledger>,
        payments: Arc<PaymentReader>,
    ) -> (Self, impl Future<Output = Infallible>) {
        let (queue, receiver) = mpsc::channel(MAX_NONCE_COUNT);
        let timeout = committee.epoch * TIMEOUT_EPOCH_COUNT;
        let create_permits = |_| Arc::new(Semaphore::new(MAX_OPEN_BATCH_COUNT));
        let collector = VoteCollector {
            shard,
            committee,
            tracker,
            ledger,
            payments,
            call_permits: (0..COMMITTEE_SIZE).map(create_permits).collect(),
        };
        (Self { queue, timeout }, collector.serve_queue(receiver))
    }

    /// Returns a fence whose block this gateway can serve.
    async fn fetch_fence(&self, nonce: [u8; 32]) -> Result<Fence, ApiError> {
        let (reply, receiver) = oneshot::channel();
        (self.queue.try_send(QueuedNonce { nonce, reply })).map_err(|_| ApiError::Overloaded {
            detail: format!("FENCE-2: max_nonce_count={MAX_NONCE_COUNT} nonces are waiting"),
        })?;
        let reply = timeout(self.timeout, receiver).await;
        let (path, block) = (reply.ok().and_then(Result::ok)).ok_or_else(build_timeout_error)?;
        let block = FencedBlock::clone(&*block?);
        Ok(Fence { path, block })
    }
}

fn build_timeout_error() -> ApiError {
    ApiError::NotFound {
        detail: format!(
            "FENCE-2: the gateway's newest block has not reached the votes of {QUORUM_SIZE} nodes within timeout_epoch_count={TIMEOUT_EPOCH_COUNT}"
        ),
    }
}

impl VoteCollector {
    async fn serve_queue(self, receiver: mpsc::Receiver<QueuedNonce>) -> Infallible {
        let state = (receiver, Instant::now());
        let batches = stream::unfold(state, |(mut receiver, due_at)| async move {
            sleep_until(due_at).await;
            let mut batch = Vec::new();
            let nonce_count = receiver.recv_many(&mut batch, MAX_NONCE_COUNT).await;
            (nonce_count > 0).then(|| (batch, (receiver, Instant::now() + MIN_BATCH_INTERVAL)))
        });
        batches
            .map(|batch| self.answer_batch(batch))
            .buffer_unordered(MAX_OPEN_BATCH_COUNT)
            .collect::<()>()
            .await;
        // The queue closes only while the gateway is being dropped.
        std::future::pending().await
    }

    async fn answer_batch(&self, batch: Vec<QueuedNonce>) {
        let tree = NonceTree::new(batch.iter().map(|queued| &queued.nonce));
        let collection = self.collect_votes(tree.root());
        let result = timeout(self.committee.epoch * TIMEOUT_EPOCH_COUNT, collection).await;
        let result = result.unwrap_or_else(|_| Err(build_timeout_error()));
        for (index, queued) in batch.into_iter().enumerate() {
            // The client may have disconnected.
            let _ = queued.reply.send((tree.get_path(index), result.clone()));
        }
    }

    /// Waits for any 7 votes that a block has reached, so a false view delays nothing.
    async fn collect_votes(&self, root: Digest) -> BatchResult {
        let mut calls: FuturesUnordered<_> = (0..COMMITTEE_SIZE as u8)
            .map(|index| async move { (index, self.fetch_vote(index, root).await) })
            .collect();
        let (mut votes, mut height, mut view) = (BTreeMap::new(), 0, 0);
        loop {
            tokio::select! {
                Some((signer_index, vote)) = calls.next() => {
                    votes.extend(vote.map(|vote| (signer_index, vote)));
                }
                tip = self.payments.wait_for_tip(self.shard, height + 1) => {
                    (height, view) = tip?.get_height_and_view();
                }
            }
            let max_vote_count = votes.len() + calls.len();
            if max_vote_count < QUORUM_SIZE {
                return Err(ApiError::NotFound {
                    detail: format!(
                        "FENCE-2: at most node_count={max_vote_count} nodes of shard={} answer the gateway; expected {QUORUM_SIZE}",
                        self.shard
                    ),
                });
            }
            let mut reached_votes = votes.clone();
            reached_votes.retain(|_, (vote, _)| vote.view <= view);
            if height > 0
                && reached_votes.len() >= QUORUM_SIZE
                && let Some(block) = self.build_block(height, reached_votes).await?
            {
                return Ok(Arc::new(block));
            }
        }
    }

    /// Returns the vote of a seat's newest key, with that key.
    async fn fetch_vote(&self, signer_index: u8, root: Digest) -> Option<(FenceVote, PublicKey)> {
        let index = usize::from(signer_index);
        let permit = self.call_permits[index].clone().acquire_owned().await;
        let client = self.committee.clients.get(index)?.clone();
        // The call outlives its batch: a node closes a connection on which many calls are cancelled.
        let call = tokio::spawn(async move { (client.sign_fence(&root).await, permit).0 });
        let vote = call.await.ok()?.ok()?;
        let seats = self.tracker.get_newest_seats(self.committee.chain);
        let key = seats.ok()?.members[index];
        (vote.is_signed_by(&key, &self.ledger.genesis, self.shard, &root)).then_some((vote, key))
    }

    /// Returns `None` unless the block's certificate shows a wallet the keys of 7 `votes`.
    async fn build_block(
        &self,
        height: u64,
        votes: BTreeMap<u8, (FenceVote, PublicKey)>,
    ) -> Result<Option<FencedBlock>, ApiError> {
        let (ledger, chain) = (self.ledger.clone(), self.committee.chain);
        let read = tokio::task::spawn_blocking(move || ledger.read_header_proof(chain, height));
        let Ok(proof) = read.await else {
            return Ok(None);
        };
        let (proof, committees) = (proof?, &self.tracker);
        let Ok(seats) = committees.find_signing_seats(chain, &proof.certificate) else {
            return Ok(None);
        };
        let votes = (votes.into_iter())
            .filter(|(index, (_, key))| seats.members[usize::from(*index)] == *key)
            .map(|(index, (vote, _))| (index, vote));
        let votes = Vec::from_iter(votes.take(QUORUM_SIZE)).try_into().ok();
        Ok(votes.map(|votes| FencedBlock { votes, proof }))
    }
}
