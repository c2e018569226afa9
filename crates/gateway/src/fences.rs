//! Rule FENCE-2: batches the nonces of one shard's wallets, and collects the nodes' votes for each
//! batch. The work of nodes and the signature checks do not grow with the number of wallets.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt, stream};
use shardnote_api::ApiError;
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::chain_map::ChainMap;
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::digest::Digest;
use shardnote_protocol::fence::{
    Fence, FenceVote, FencedBlock, MAX_NONCE_COUNT, NoncePath, NonceTree,
};
use shardnote_protocol::genesis::{COMMITTEE_SIZE, QUORUM_SIZE};
use shardnote_protocol::recovery::RecordSummary;
use shardnote_protocol::signature::PublicKey;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::channel::CallClass;
use crate::committee::Committee;
use crate::follower::ChainLateness;
use crate::lag_breaker::LagBreaker;
use crate::ledger::{Ledger, LedgerView};
use crate::paying::PaymentReader;
use crate::upstream::UpstreamPool;

const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// The least time between two batches of any shards. A batch costs 2 to 3 core-ms, so this bounds
/// what syncs take from the followers, for which every payment waits.
const MIN_PROCESS_INTERVAL: Duration = Duration::from_millis(4);
/// The same while most chains are late, so that the followers get the cores.
const OVERLOADED_PROCESS_INTERVAL: Duration = Duration::from_millis(12);
/// The limit of the batches in progress, and of the unanswered calls to each node.
const MAX_OPEN_BATCH_COUNT: usize = 16;
const TIMEOUT_EPOCH_COUNT: u32 = 5;

const GET_FENCES_METHOD: &str = "/shardnote.v1.Ingest/GetFences";

type BatchResult = Result<Arc<FencedBlock>, ApiError>;
type NonceResult = Result<(NoncePath, Arc<FencedBlock>), ApiError>;
/// The fences of a list of nonces: each block with the paths of its consecutive nonces.
type FenceRuns = Vec<(Arc<FencedBlock>, Vec<NoncePath>)>;

/// By followed shard.
pub type FenceBatchers = Arc<ChainMap<FenceBatcher>>;

struct QueuedNonce {
    nonce: [u8; 32],
    reply: oneshot::Sender<NonceResult>,
}

/// The earliest time of the process's next batch. The shards take turns.
#[derive(Clone, Default)]
pub struct BatchPacer(Arc<Mutex<Option<Instant>>>, Arc<ChainLateness>);

impl BatchPacer {
    pub fn new(lateness: Arc<ChainLateness>) -> Self {
        Self(Arc::default(), lateness)
    }

    async fn wait_for_turn(&self) {
        let turn_time = {
            let (mut next_time, now) = (self.0.lock().expect("no update panics"), Instant::now());
            let turn_time = next_time.map_or(now, |time| time.max(now));
            *next_time = Some(match self.1.is_process_overloaded() {
                true => turn_time + OVERLOADED_PROCESS_INTERVAL,
                false => turn_time + MIN_PROCESS_INTERVAL,
            });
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
    breaker: LagBreaker,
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
        lateness: Arc<ChainLateness>,
    ) -> (Self, impl Future<Output = Infallible>) {
        let epoch = committee.epoch;
        let create_permits = |_| Arc::new(Semaphore::new(MAX_OPEN_BATCH_COUNT));
        let collector = Arc::new(VoteCollector {
            shard,
            committee,
            tracker,
            ledger,
            payments,
            breaker: LagBreaker::new(lateness, epoch),
            call_permits: (0..COMMITTEE_SIZE).map(create_permits).collect(),
        });
        Self::start(epoch, pacer, move |nonces| {
            collector.clone().fetch_fences(nonces)
        })
    }

    /// Like [`Self::new`], for a process that passes each batch to ingest in one call. So a stalled
    /// shard holds at most [`MAX_OPEN_BATCH_COUNT`] streams, however many of its wallets ask.
    pub fn from_ingest(
        shard: ShardId,
        pool: Arc<UpstreamPool>,
        payments: Arc<PaymentReader>,
    ) -> (Self, impl Future<Output = Infallible>) {
        // Ingest paces the shards, so here none waits for another.
        Self::start(pool.epoch, BatchPacer::default(), move |nonces| {
            relay_nonces(pool.clone(), payments.clone(), (shard, nonces))
        })
    }

    fn start<F: Future<Output = Result<FenceRuns, ApiError>>>(
        epoch: Duration,
        pacer: BatchPacer,
        fetch_fences: impl Fn(Vec<[u8; 32]>) -> F,
    ) -> (Self, impl Future<Output = Infallible>) {
        let (queue, receiver) = mpsc::channel(MAX_NONCE_COUNT);
        let batch_timeout = epoch * TIMEOUT_EPOCH_COUNT;
        let answer_batch = move |batch: Vec<QueuedNonce>| {
            let fences = fetch_fences(batch.iter().map(|queued| queued.nonce).collect());
            timeout(batch_timeout, fences).map(|result| {
                send_replies(batch, result.unwrap_or_else(|_| Err(build_timeout_error())))
            })
        };
        let batches = stream_batches(receiver, pacer).map(answer_batch);
        let task = (batches.buffer_unordered(MAX_OPEN_BATCH_COUNT).collect())
            // The queue closes only while the gateway is being dropped.
            .then(|()| std::future::pending());
        let timeout = batch_timeout;
        (Self { queue, timeout }, task)
    }

    /// Returns a fence whose block this gateway can serve.
    pub async fn fetch_fence(&self, nonce: [u8; 32]) -> Result<Fence, ApiError> {
        let (block, mut paths) = self.fetch_fences(&[nonce]).await?.remove(0);
        Ok(Fence {
            path: paths.remove(0),
            block: Arc::unwrap_or_clone(block),
        })
    }

    /// Like [`Self::fetch_fence`], for all of `nonces` or none.
    pub async fn fetch_fences(&self, nonces: &[[u8; 32]]) -> Result<FenceRuns, ApiError> {
        let permits =
            (self.queue.try_reserve_many(nonces.len())).map_err(|_| ApiError::Overloaded {
                detail: format!("FENCE-2: max_nonce_count={MAX_NONCE_COUNT} nonces are waiting"),
            })?;
        let receivers = Vec::from_iter(permits.zip(nonces).map(|(permit, &nonce)| {
            let (reply, receiver) = oneshot::channel();
            permit.send(QueuedNonce { nonce, reply });
            receiver
        }));
        let (deadline, mut runs) = (Instant::now() + self.timeout, FenceRuns::new());
        for receiver in receivers {
            let reply = timeout_at(deadline, receiver).await;
            let (path, block) =
                (reply.ok().and_then(Result::ok)).ok_or_else(build_timeout_error)??;
            match runs.last_mut() {
                Some((last_block, paths)) if Arc::ptr_eq(last_block, &block) => paths.push(path),
                _ => runs.push((block, vec![path])),
            }
        }
        Ok(runs)
    }
}

fn send_replies(batch: Vec<QueuedNonce>, result: Result<FenceRuns, ApiError>) {
    // The client of a reply may have disconnected.
    let mut replies = batch.into_iter().map(|queued| queued.reply);
    match result {
        Ok(runs) => {
            for (block, paths) in runs {
                for (path, reply) in paths.into_iter().zip(&mut replies) {
                    drop(reply.send(Ok((path, block.clone()))));
                }
            }
        }
        Err(error) => replies.for_each(|reply| drop(reply.send(Err(error.clone())))),
    }
}

/// One ingest process batches the nonces of all of the operator's processes.
async fn relay_nonces(
    pool: Arc<UpstreamPool>,
    payments: Arc<PaymentReader>,
    request: (ShardId, Vec<[u8; 32]>),
) -> Result<FenceRuns, ApiError> {
    let shard = request.0;
    // An earlier hedge would make a second copy collect the votes of a busy shard too.
    let call = pool.call_copies(ChainId::Shard(shard), pool.epoch, |copy| {
        copy.run_call(CallClass::Fence, shard.0.into(), |connection| {
            (connection.client).call_with_payload(GET_FENCES_METHOD, &request, Duration::ZERO)
        })
    });
    let runs: FenceRuns = call.await?;
    let heights = runs.iter().map(|(block, _)| block.proof.header.height);
    let height = heights.max().unwrap_or(1);
    payments.wait_for_tip(shard, height).await?;
    Ok(runs)
}

fn build_timeout_error() -> ApiError {
    ApiError::NotFound {
        detail: format!(
            "FENCE-2: the gateway's newest block has not reached the votes of {QUORUM_SIZE} nodes within timeout_epoch_count={TIMEOUT_EPOCH_COUNT}"
        ),
    }
}

impl VoteCollector {
    async fn fetch_fences(self: Arc<Self>, nonces: Vec<[u8; 32]>) -> Result<FenceRuns, ApiError> {
        let tree = NonceTree::new(&nonces);
        let block = (self.breaker.run_batch(self.collect_votes(tree.root()))).await?;
        let paths = (0..nonces.len()).map(|index| tree.get_path(index));
        Ok(vec![(block, paths.collect())])
    }

    /// Waits for any 7 votes that a block has reached, so a false view delays nothing.
    async fn collect_votes(&self, root: Digest) -> BatchResult {
        let state = self.ledger.get_state(self.committee.chain);
        let record = (state.header.as_ref()).and_then(|header| header.last_record().cloned());
        drop(state);
        let record = record.as_ref();
        let mut calls: FuturesUnordered<_> = (0..COMMITTEE_SIZE as u8)
            .map(|index| async move { (index, self.fetch_vote(index, root, record).await) })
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
                && block.proof.header.last_record() == record
            {
                return Ok(Arc::new(block));
            }
        }
    }

    /// Returns the vote of a seat's newest key for the branch of `record`, with that key.
    async fn fetch_vote(
        &self,
        signer_index: u8,
        root: Digest,
        record: Option<&RecordSummary>,
    ) -> Option<(FenceVote, PublicKey)> {
        let index = usize::from(signer_index);
        let permit = self.call_permits[index].clone().acquire_owned().await;
        let client = self.committee.clients.get(index)?.clone();
        // The call outlives its batch: a node closes a connection on which many calls are cancelled.
        let call = tokio::spawn(async move { (client.sign_fence(&root).await, permit).0 });
        let vote = call.await.ok()?.ok()?;
        let seats = self.tracker.get_newest_seats(self.committee.chain);
        let key = seats.ok()?.members[index];
        (vote.is_signed_by(&key, &self.ledger.genesis, self.shard, &root, record))
            .then_some((vote, key))
    }

    /// Returns `None` unless the block's certificate shows a wallet the keys of 7 `votes`.
    async fn build_block(
        &self,
        height: u64,
        votes: BTreeMap<u8, (FenceVote, PublicKey)>,
    ) -> Result<Option<FencedBlock>, ApiError> {
        let (ledger, chain) = (self.ledger.clone(), self.committee.chain);
        let view = LedgerView {
            ledger: &self.ledger,
            may_block: false,
        };
        let block = match view.read_block(chain, height) {
            Ok(block) => block,
            Err(_) => match spawn_blocking(move || ledger.read_block(chain, height)).await {
                Ok(block) => block?,
                Err(_) => return Ok(None),
            },
        };
        let (proof, committees) = (block.proof.clone(), &self.tracker);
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
    use crate::follower::LatenessFlag;

    /// Each shard has a new nonce every 10 ms. While the chains are late, the shards get a third of the batches.
    #[tokio::test(start_paused = true)]
    async fn busy_shards_share_250_batches_per_second_equally() {
        for (shard_count, is_late, expected_batch_counts, max_wait_ms) in [
            (1, false, 199..=201, 50),
            (8, false, 199..=201, 50),
            (64, false, 39..=41, 256),
            (64, true, 13..=15, 768),
        ] {
            let lateness = Arc::<ChainLateness>::default();
            let mut flags = [(); 8].map(|()| LatenessFlag::new(lateness.clone()));
            flags.iter_mut().for_each(|flag| flag.set_late(is_late));
            let pacer = BatchPacer::new(lateness);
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
