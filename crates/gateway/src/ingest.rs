//! The ingest role: follows chains into the archive, and serves the operator's other processes.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt, stream};
use shardnote_api::proto::ingest_server::Ingest;
use shardnote_api::proto::{Empty, Payload};
use shardnote_api::server::{Priority, Scheduler};
use shardnote_api::service::{PayloadStream, decode_request, get_client_quota};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::signature::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, broadcast};
use tokio::time::{Instant, sleep_until};
use tonic::{Request, Response, Status};

use crate::chains::ChainStarter;
use crate::committee::Committees;
use crate::feed::FeedUpdate;
use crate::fences::FenceBatchers;
use crate::follower::{ChainLateness, Follower, VerificationQueue};
use crate::history::HistoryTasks;
use crate::ledger::Ledger;
use crate::monitoring::Monitor;
use crate::publisher::Publisher;
use crate::queries::{ArchiveReader, find_query_handler, require_record};
use crate::trees::maintain_tree;

/// About 10 s and 170 MB of the peak. A subscriber that is further behind must subscribe again. Its
/// queries for the lost updates cost both sides more than the updates would have.
const MAX_UNSENT_UPDATE_COUNT: usize = 8192;
const MIN_SEND_INTERVAL: Duration = Duration::from_millis(3);

/// Adds the tasks that extend and maintain the archive of `reader` to `chains`.
pub fn start_following(
    reader: ArchiveReader,
    ledger: Arc<Ledger>,
    monitor: Arc<Monitor>,
    lateness: Arc<ChainLateness>,
    committees: &Arc<Committees>,
    chains: &mut ChainStarter,
) -> Arc<Publisher> {
    let trees = reader.trees.clone();
    chains.add_following_part(move |chain| {
        (!matches!(chain, ChainId::Zone(_))).then(|| maintain_tree(trees.clone(), chain).boxed())
    });
    let history_tasks = Arc::new(HistoryTasks::new(reader.archive.clone(), monitor.clone()));
    let (tasks, trees) = (history_tasks.clone(), reader.trees.clone());
    // Every archive follows the root.
    chains.add_following_part(move |chain| {
        (chain == ChainId::Root).then(|| tasks.clone().sync_periodically(trees.clone()).boxed())
    });
    let subscribers = broadcast::Sender::new(MAX_UNSENT_UPDATE_COUNT);
    let publisher = Arc::new(Publisher {
        reader,
        ledger,
        monitor,
        subscribers,
    });
    let sources = committees.clone();
    chains.add_following_part(move |chain| {
        let committee = sources.get_committee(chain);
        Some(history_tasks.clone().maintain_chain(committee).boxed())
    });
    let (sources, writer) = (committees.clone(), publisher.clone());
    let verification_queue = Arc::<VerificationQueue>::default();
    chains.add_following_part(move |chain| {
        let follower = Follower::new(
            sources.get_committee(chain),
            writer.clone(),
            lateness.clone(),
            verification_queue.clone(),
        );
        Some(follower.follow_chain().boxed())
    });
    publisher
}

/// An update after a pause leaves at once. Later ones leave together, and so share their system calls.
fn stream_updates<T: Clone>(
    receiver: broadcast::Receiver<T>,
) -> impl Stream<Item = Result<T, Status>> {
    let state = (receiver, Instant::now());
    stream::try_unfold(state, async |(mut receiver, mut next_send_time)| {
        let is_first = receiver.is_empty();
        if is_first && next_send_time > Instant::now() {
            sleep_until(next_send_time).await;
        }
        let update = (receiver.recv().await)
            .map_err(|error| Status::unavailable(format!("the subscription has ended: {error}")))?;
        if is_first {
            next_send_time = Instant::now() + MIN_SEND_INTERVAL;
        }
        Ok(Some((update, (receiver, next_send_time))))
    })
}

pub struct IngestService {
    pub publisher: Arc<Publisher>,
    pub fences: FenceBatchers,
    pub operator: PublicKey,
    pub scheduler: Arc<Scheduler>,
    pub query_permits: QueryPermits,
}

/// Leaves half of the cores to the feed. A late feed causes queries, which must not make it later.
pub struct QueryPermits {
    waits: Arc<Semaphore>,
    syncs: Arc<Semaphore>,
}

impl Default for QueryPermits {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let [waits, syncs] = [(); 2].map(|()| Arc::new(Semaphore::new(core_count.div_ceil(4))));
        Self { waits, syncs }
    }
}

impl QueryPermits {
    /// A payment's query reads one block or a few tree groups, and needs no permit.
    async fn acquire_permit(&self, priority: Priority) -> Option<OwnedSemaphorePermit> {
        let permits = match priority {
            Priority::Payment => return None,
            Priority::Wait => &self.waits,
            Priority::Sync | Priority::TablePass => &self.syncs,
        };
        permits.clone().acquire_owned().await.ok()
    }
}

impl IngestService {
    fn check_operator<T>(&self, request: &Request<T>) -> Result<(), Status> {
        if get_client_quota(request)?.operator() == Some(self.operator) {
            return Ok(());
        }
        Err(Status::failed_precondition(
            "only a process with the key_file of this gateway may use its feed",
        ))
    }
}

#[tonic::async_trait]
impl Ingest for IngestService {
    type SubscribeStream = PayloadStream;

    async fn subscribe(&self, request: Request<Empty>) -> Result<Response<PayloadStream>, Status> {
        self.check_operator(&request)?;
        // The states are read afterwards, so that no update falls between the two.
        let (receiver, ledger) = (
            self.publisher.subscribers.subscribe(),
            &self.publisher.ledger,
        );
        let encode_state =
            |chain| Ok(FeedUpdate::from_state(chain, ledger.get_state(chain)).to_payload());
        let states = Vec::from_iter(ledger.list_chains().map(encode_state));
        let updates = stream_updates(receiver);
        Ok(Response::new(stream::iter(states).chain(updates).boxed()))
    }

    async fn get_fences(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        self.check_operator(&request)?;
        let (shard, nonces): (ShardId, Vec<[u8; 32]>) = decode_request(request.get_ref())?;
        let batcher = require_record(self.fences.get(ChainId::Shard(shard)))?;
        let fences = batcher.fetch_fences(&nonces).await?;
        Ok(Response::new(Payload::from_value(&fences)))
    }

    /// The sender has already applied the limits of its client.
    async fn read(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        self.check_operator(&request)?;
        let (publisher, (priority, answer)) = (
            self.publisher.clone(),
            find_query_handler(request.get_ref())?,
        );
        let permit = self.query_permits.acquire_permit(priority).await;
        // The closure owns the permit, because a cancelled request does not stop a blocking task.
        let read = move || (answer(&publisher.reader, request.get_ref()), permit).0;
        let answer = self.scheduler.run_task(priority, read).await;
        Ok(Response::new(
            answer.map_err(|_| Status::internal("the query failed"))??,
        ))
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_updates_that_follow_another_closely_wait() {
        let ((sender, receiver), start_time) = (broadcast::channel(8), Instant::now());
        let send_updates = async {
            for time_ms in [10, 11, 12, 14, 30] {
                sleep_until(start_time + Duration::from_millis(time_ms)).await;
                sender.send(time_ms).unwrap();
            }
        };
        let updates = stream_updates(receiver).take(5);
        let arrivals = updates.map_ok(|time_ms| (time_ms, start_time.elapsed().as_millis()));
        let (arrivals, ()) = tokio::join!(arrivals.try_collect::<Vec<_>>(), send_updates);
        assert_eq!(
            arrivals.unwrap(),
            [(10, 10), (11, 13), (12, 13), (14, 16), (30, 30)]
        );
    }
}
