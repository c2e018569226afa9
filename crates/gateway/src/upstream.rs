//! The other processes of the own operator, to which this one passes what it cannot answer.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use shardnote_api::{
    ApiError, ChainTip, ClientOptions, Credentials, GatewayClient, GrpcTransport, ServerId,
};
use shardnote_health::{Health, UpstreamObservation};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::genesis::Genesis;
use shardnote_protocol::operator::OperatorKey;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::channel::{CallClass, Channels, Connection};
use crate::pending_calls::PendingCalls;
use crate::queries::Query;

const READ_METHOD: &str = "/shardnote.v1.Ingest/Read";
/// The owner of the calls that belong to no client.
const OWN_ID: u64 = u64::MAX;
/// A process that takes longer for `GetHealth` counts as unreachable.
const HEALTH_TIMEOUT_EPOCHS: u32 = 2;
const QUERY_TIMEOUT_EPOCHS: u32 = 5;
/// A query goes to the next copy too after an epoch divided by this.
const HEDGES_PER_EPOCH: u32 = 4;

/// A seal needs up to one query for each shard, and catching up must take less than the 0.1 s of a seal.
const MAX_CONCURRENT_QUERY_COUNT: usize = 16;

/// One entry of `ingest_urls` or `sync_urls`.
pub struct Upstream {
    /// Carries only the feed, and the configurations that it needs.
    pub feed_transport: GrpcTransport,
    channels: Channels,
    pending_calls: PendingCalls,
    /// It has a connection of its own, so that no backlog of calls looks like a failure.
    health_client: GatewayClient,
    /// `None` while it does not answer.
    health: watch::Sender<Option<Health>>,
    /// The timestamp of the newest block that an ingest process has sent of each chain.
    timestamps_ms: Mutex<BTreeMap<ChainId, u64>>,
}

/// Processes with one role.
pub struct UpstreamPool {
    pub upstreams: Vec<Upstream>,
    pub epoch: Duration,
    pub runtime: Handle,
}

/// A thread for the connections to the ingest processes.
///
/// On the main runtime they would be a few among thousands of tasks, so an overload would delay the
/// blocks that every answer waits for. It also lets any other thread block on a query.
pub struct UpstreamRuntime(Option<Runtime>);

impl UpstreamRuntime {
    pub fn start() -> std::io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("upstream");
        Ok(Self(Some(builder.enable_all().build()?)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("only drop takes it").handle()
    }
}

impl Drop for UpstreamRuntime {
    fn drop(&mut self) {
        // An ordinary drop blocks, which the main runtime forbids.
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

impl Upstream {
    fn lock_timestamps(&self) -> MutexGuard<'_, BTreeMap<ChainId, u64>> {
        self.timestamps_ms.lock().expect("no update panics")
    }

    /// Records that the process follows `chain`, and has a block with `timestamp_ms`.
    pub fn record_block(&self, chain: ChainId, timestamp_ms: u64) {
        self.lock_timestamps().insert(chain, timestamp_ms);
    }

    /// Forgets the chains, because a restarted process may follow others.
    pub fn clear_chains(&self) {
        self.lock_timestamps().clear();
    }

    /// Makes `call` on a free stream of `class`, which counts against the share of `owner_id`.
    pub async fn run_call<'a, T, F: Future<Output = Result<T, ApiError>>>(
        &'a self,
        class: CallClass,
        owner_id: u64,
        call: impl FnOnce(&'a Connection) -> F,
    ) -> Result<T, ApiError> {
        let permit = self.channels.reserve_stream(class, owner_id)?;
        self.pending_calls.run_call(call(permit.connection)).await
    }

    /// Awaits `call`, unless the process fails its next health check first, as a paused one does.
    pub async fn await_while_healthy<T>(
        &self,
        call: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let mut health = self.health.subscribe();
        let wait_for_failure =
            async { while health.changed().await.is_ok() && health.borrow().is_some() {} };
        tokio::select! {
            result = call => result,
            () = wait_for_failure => Err(build_unreachable_error()),
        }
    }

    async fn poll_health(&self, epoch: Duration) {
        loop {
            let health = timeout(
                epoch * HEALTH_TIMEOUT_EPOCHS,
                self.health_client.get_health(),
            )
            .await;
            self.health.send_replace(health.ok().and_then(Result::ok));
            sleep(epoch / 4).await;
        }
    }
}

impl UpstreamPool {
    /// Creates clients on the current runtime. They connect on first use, and authenticate with `key`.
    pub fn new(
        urls: &[String],
        genesis: &Genesis,
        key: &OperatorKey,
        client_options: &ClientOptions,
    ) -> Result<Arc<Self>, ApiError> {
        let epoch = Duration::from_millis(genesis.timing.epoch_ms);
        let server = ServerId::Gateway(key.public_key());
        let options = ClientOptions {
            credentials: Some(Credentials {
                key: key.clone(),
                server,
            }),
            ..client_options.clone()
        };
        let create_upstream = |url: &String| {
            Ok(Upstream {
                feed_transport: GrpcTransport::new(url, genesis.id(), &options)?,
                channels: Channels::new(url, genesis.id(), &options)?,
                pending_calls: PendingCalls::default(),
                health_client: GatewayClient::new(url, genesis.id(), &options)?,
                health: watch::Sender::new(None),
                timestamps_ms: Mutex::default(),
            })
        };
        let upstreams = urls
            .iter()
            .map(create_upstream)
            .collect::<Result<_, ApiError>>()?;
        Ok(Arc::new(Self {
            upstreams,
            epoch,
            runtime: Handle::current(),
        }))
    }

    /// Asks each process for its health four times in an epoch.
    pub async fn poll_health(self: Arc<Self>) -> Infallible {
        join_all((self.upstreams.iter()).map(|upstream| upstream.poll_health(self.epoch))).await;
        std::future::pending().await
    }

    pub fn list_observations(&self) -> Vec<UpstreamObservation> {
        let observe = |upstream: &Upstream| UpstreamObservation {
            health: upstream.health.borrow().clone(),
            chains: upstream.lock_timestamps().keys().copied().collect(),
        };
        self.upstreams.iter().map(observe).collect()
    }

    /// Returns all processes, the answering ones first, by their [`PendingCalls`]. `rotation`
    /// spreads callers over those with equal costs.
    pub fn list_replicas(&self, rotation: u64) -> Vec<&Upstream> {
        let (mut answering, silent): (Vec<_>, Vec<_>) =
            (self.upstreams.iter()).partition(|upstream| upstream.health.borrow().is_some());
        let first_index = rotation.checked_rem(answering.len() as u64).unwrap_or(0);
        answering.rotate_left(first_index as usize);
        answering.sort_by_cached_key(|upstream| upstream.pending_calls.compute_cost());
        [answering, silent].concat()
    }

    /// Returns the ingest processes that follow `chain`, those that are behind last. Every process of
    /// the operator prefers the same copy, so only that one collects the votes for the shard's fences.
    pub fn list_copies(&self, chain: ChainId) -> Vec<&Upstream> {
        let get_timestamp = |upstream: &Upstream| upstream.lock_timestamps().get(&chain).copied();
        let mut copies = Vec::from_iter(
            (self.upstreams.iter())
                .filter_map(|upstream| Some((upstream, get_timestamp(upstream)?))),
        );
        if let ChainId::Shard(shard) = chain {
            let first_index = usize::from(shard.0).checked_rem(copies.len()).unwrap_or(0);
            copies.rotate_left(first_index);
        }
        let newest_ms = copies.iter().map(|copy| copy.1).max().unwrap_or(0);
        let max_lag_ms = (self.epoch * 3 / 2).as_millis() as u64;
        copies.sort_by_key(|(_, timestamp_ms)| newest_ms - timestamp_ms > max_lag_ms);
        copies.into_iter().map(|(upstream, _)| upstream).collect()
    }

    /// Makes `call` to the first copy of `chain`, and to a further one after each failure or `hedge_delay`.
    pub async fn call_copies<'a, T, F: Future<Output = Result<T, ApiError>>>(
        &'a self,
        chain: ChainId,
        hedge_delay: Duration,
        call: impl Fn(&'a Upstream) -> F,
    ) -> Result<T, ApiError> {
        let calls = call_in_turn(self.list_copies(chain), hedge_delay, call);
        let result = timeout(self.epoch * QUERY_TIMEOUT_EPOCHS, calls).await;
        result.unwrap_or_else(|_| Err(build_unreachable_error()))
    }

    /// Asks the copies of the chain of each of `queries`, up to [`MAX_CONCURRENT_QUERY_COUNT`] at once. It blocks.
    pub fn run_queries<Q: Query>(
        self: &Arc<Self>,
        queries: Vec<(ChainId, Q)>,
    ) -> Result<Vec<Q::Answer>, ApiError> {
        let pool = self.clone();
        let run_query = move |(chain, query)| {
            let pool = pool.clone();
            async move {
                let request = (Q::KIND, chain, query);
                pool.call_copies(chain, pool.epoch / HEDGES_PER_EPOCH, |copy| {
                    copy.run_call(CallClass::Query(Q::PRIORITY), OWN_ID, |connection| {
                        (connection.client).call_with_payload(READ_METHOD, &request, Duration::ZERO)
                    })
                })
                .await
            }
        };
        let calls = Vec::from_iter(queries.into_iter().map(run_query));
        let answers = stream::iter(calls).buffered(MAX_CONCURRENT_QUERY_COUNT);
        let task = self.runtime.spawn(answers.try_collect());
        futures::executor::block_on(task).unwrap_or_else(|_| Err(build_unreachable_error()))
    }

    /// Returns the highest tip of each chain among the ingest processes that answer in time. While
    /// one does not, every chain of `genesis` is listed, and none has a claimed height.
    pub async fn list_stored_tips(&self, genesis: &Genesis) -> Vec<ChainTip> {
        let answering =
            (self.upstreams.iter()).filter(|upstream| upstream.health.borrow().is_some());
        let calls = answering.map(|upstream| {
            upstream.await_while_healthy(upstream.run_call(
                CallClass::Metadata,
                OWN_ID,
                |connection| connection.client.list_chain_tips(),
            ))
        });
        let answers = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        // Rule HISTORY-1: a process that does not answer may hold any height.
        let is_complete = answers.len() == self.upstreams.len();
        let create_unknown_tip = |chain| ChainTip {
            chain,
            height: 0,
            timestamp_ms: genesis.timestamp_ms,
            claimed_height: None,
        };
        let unknown_chains = genesis.list_chains().filter(|_| !is_complete);
        let mut tips =
            BTreeMap::from_iter(unknown_chains.map(|chain| (chain, create_unknown_tip(chain))));
        for tip in answers.into_iter().flatten() {
            let other = *tips.get(&tip.chain).unwrap_or(&tip);
            let claims = (tip.claimed_height.zip(other.claimed_height)).filter(|_| is_complete);
            let newest = std::cmp::max_by_key(tip, other, |tip| tip.height);
            let claimed_height = claims.map(|(first, second)| first.max(second));
            tips.insert(
                tip.chain,
                ChainTip {
                    claimed_height,
                    ..newest
                },
            );
        }
        tips.into_values().collect()
    }
}

/// Returns the first success. The next of `upstreams` is called after a failure or `hedge_delay`.
pub async fn call_in_turn<U, T, F: Future<Output = Result<T, ApiError>>>(
    upstreams: Vec<U>,
    hedge_delay: Duration,
    call: impl Fn(U) -> F,
) -> Result<T, ApiError> {
    let (mut upstreams, mut calls) = (upstreams.into_iter(), FuturesUnordered::new());
    let mut last_error = build_unreachable_error();
    loop {
        calls.extend(upstreams.next().map(&call));
        match timeout(hedge_delay, calls.next()).await {
            Ok(Some(Ok(value))) => return Ok(value),
            Ok(None) => return Err(last_error),
            // Its text can name an internal address.
            Ok(Some(Err(ApiError::Unreachable { .. }))) | Err(_) => {}
            Ok(Some(Err(error))) => last_error = error,
        }
    }
}

fn build_unreachable_error() -> ApiError {
    ApiError::NotFound {
        detail: "no process of this gateway that holds the data answers".into(),
    }
}

#[cfg(test)]
mod tests {
    use shardnote_protocol::chain::ShardId;
    use shardnote_protocol::testing::TestNetwork;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test]
    async fn all_processes_prefer_the_same_copy_of_a_shard_unless_it_is_behind() {
        let genesis = TestNetwork::with_parameters(1, 2, 1, |_| {}).genesis;
        // No call is made, so nothing connects to the URLs.
        let (urls, key) = (
            vec!["http://127.0.0.1:1".into(); 3],
            OperatorKey::from_seed(&[1; 32]),
        );
        let epoch_ms = genesis.timing.epoch_ms;
        // The timestamp of each copy's newest block, in epochs.
        for (shard, timestamps, expected) in [
            (0, [Some(9), Some(10), None], vec![0, 1]),
            (1, [Some(10), Some(9), None], vec![1, 0]),
            (0, [Some(8), Some(10), Some(10)], vec![1, 2, 0]),
            (0, [None; 3], vec![]),
        ] {
            let pool = UpstreamPool::new(&urls, &genesis, &key, &ClientOptions::default()).unwrap();
            let chain = ChainId::Shard(ShardId(shard));
            for (upstream, timestamp) in pool.upstreams.iter().zip(timestamps) {
                (timestamp.iter())
                    .for_each(|timestamp| upstream.record_block(chain, timestamp * epoch_ms));
            }
            let find_index = |copy| {
                pool.upstreams
                    .iter()
                    .position(|other| std::ptr::eq(other, copy))
            };
            let indexes = pool
                .list_copies(chain)
                .into_iter()
                .filter_map(|copy| find_index(std::ptr::from_ref(copy)));
            assert_eq!(Vec::from_iter(indexes), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn calls_the_next_copy_after_a_failure_or_the_hedge_delay() {
        let refusal = ApiError::Overloaded {
            detail: "full".into(),
        };
        let reset = ApiError::Unreachable {
            detail: "10.0.0.1".into(),
        };
        // Each copy has a latency in milliseconds and a result.
        for (copies, expected) in [
            (vec![(10, Ok(0)), (1, Ok(1))], (10, Ok(0))),
            (vec![(10, Err(reset.clone())), (1, Ok(1))], (11, Ok(1))),
            (vec![(9000, Ok(0)), (1, Ok(1))], (251, Ok(1))),
            (vec![(300, Ok(0)), (1, Err(reset.clone()))], (300, Ok(0))),
            (
                vec![(1, Err(refusal.clone())), (1, Err(reset.clone()))],
                (2, Err(refusal)),
            ),
            (vec![(1, Err(reset))], (1, Err(build_unreachable_error()))),
            (vec![], (0, Err(build_unreachable_error()))),
        ] {
            let start_time = Instant::now();
            let call = async |(latency_ms, result)| {
                sleep(Duration::from_millis(latency_ms)).await;
                result
            };
            let result = call_in_turn(copies, Duration::from_millis(250), call).await;
            assert_eq!((start_time.elapsed().as_millis(), result), expected);
        }
    }
}
