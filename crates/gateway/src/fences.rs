//! Rule FENCE-2: batches the nonces of one shard's wallets, and collects the nodes' votes for each
//! batch. The work of nodes and the signature checks do not grow with the number of wallets.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, stream};
use shardnote_api::ApiError;
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::chain_map::ChainMap;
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
/// The least time between two batches of any shards. A batch costs 2 to 3 core-ms, so this bounds
/// what syncs take from the followers, for which every payment waits.
const MIN_PROCESS_INTERVAL: Duration = Duration::from_millis(4);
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
    Nodes(Arc<ChainMap<FenceBatcher>>),
    /// One ingest process batches the nonces of all of the operator's processes.
    Ingest(Arc<UpstreamPool>, Arc<PaymentReader>),
}

impl FenceSource {
    /// Returns a fence of a followed shard, whose block this process can serve.
    pub async fn fetch_fence(&self, request: FenceRequest) -> Result<Fence, ApiError> {
        match self {
            Self::Nodes(batchers) => {
                batchers[&ChainId::Shard(request.shard)]
                    .fetch_fence(request.nonce)
                    .await
            }
            Self::Ingest(pool, payments) => {
                // An earlier hedge would make a second copy collect the votes of a busy shard too.
                let call = pool.call_copies(ChainId::Shard(request.shard), pool.epoch, |copy| {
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

/// The earliest time of the process's next batch. The shards take turns.
#[derive(Clone, Default)]
pub struct BatchPacer(Arc<Mutex<Option<Instant>>>);

impl BatchPacer {
    async fn wait_for_turn(&self) {
        let turn_time = {
            let (mut next_time, now) = (self.0.lock().expect("no update panics"), Instant::now());
            let turn_time = next_time.map_or(now, |time| time.max(now));
            *next_time = Some(turn_time + MIN_PROCESS_INTERVAL);
            turn_time
        };
        sleep_until(turn_time).await;
    }
}

/// Groups the nonces of one shard into batches.
fn stream_batches<T>(receiver: mpsc::Receiver<T>, pacer: BatchPacer) -> impl Stream<Item = Vec<T>> {
    let state = (receiver, pacer, Instant::now());
    stream::unfold(state, |(mut receiver, pacer, due_at)| async move {
        sleep_until(due_at).await;
        let mut batch = vec![receiver.recv().await?];
        pacer.wait_for_turn().await;
        batch.extend(std::iter::from_fn(|| receiver.try_recv().ok()).take(MAX_NONCE_COUNT - 1));
        Some((
            batch,
            (receiver, pacer, Instant::now() + MIN_BATCH_INTERVAL),
        ))
    })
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
        pacer: BatchPacer,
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
        (
            Self { queue, timeout },
            collector.serve_queue(stream_batches(receiver, pacer)),
        )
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
    async fn serve_queue(self, batches: impl Stream<Item = Vec<QueuedNonce>>) -> Infallible {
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

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Each shard has a new nonce every 10 ms.
    #[tokio::test(start_paused = true)]
    async fn busy_shards_share_250_batches_per_second_equally() {
        for (shard_count, expected_batch_counts, max_wait_ms) in
            [(1, 199..=201, 50), (8, 199..=201, 50), (64, 39..=41, 256)]
        {
            let pacer = BatchPacer::default();
            let run_shard = async |_| {
                let (sender, receiver) = mpsc::channel(MAX_NONCE_COUNT);
                let send_nonces = async move {
                    for _ in 0..1000 {
                        sender.try_send(Instant::now()).unwrap();
                        sleep(Duration::from_millis(10)).await;
                    }
                };
                let batches = stream_batches(receiver, pacer.clone())
                    .map(|batch| (batch.len(), batch[0].elapsed()));
                tokio::join!(batches.collect::<Vec<_>>(), send_nonces).0
            };
            for batches in join_all((0..shard_count).map(run_shard)).await {
                assert!(
                    expected_batch_counts.contains(&batches.len()),
                    "batch_count={}",
                    batches.len()
                );
                assert_eq!(batches.iter().map(|batch| batch.0).sum::<usize>(), 1000);
                assert!(
                    batches
                        .iter()
                        .all(|batch| batch.1.as_millis() <= max_wait_ms)
                );
            }
        }
    }
}
