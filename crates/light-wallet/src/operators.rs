//! Rule LIGHT-1: chooses the entry gateway and the 3 peers of each query, and replaces them.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures::future::{Either, join_all, select};
use shardnote_api::ApiError;
use shardnote_pir::{Exchange, QueryError};
use shardnote_protocol::{
    network::Network,
    operator::{Operator, QUERY_OPERATOR_COUNT},
};
use shardnote_wallet_core::{
    backoff::Backoff,
    context::Context,
    error::{GatewayFault, Result, WalletError},
    gateway_order::sort_operators,
    gateways::{AttemptError, Gateway, fail_over_with_hedge},
};

const PEER_COUNT: usize = QUERY_OPERATOR_COUNT - 1;
/// Rule LIGHT-5: how long a gateway may take for a small reply or the next step of a payment.
pub(crate) const TIMEOUT_EPOCH_COUNT: u32 = 3;
/// The longest mean delay before a stream that has failed is opened again.
pub(crate) const MAX_RETRY_EPOCH_COUNT: u32 = 2;
/// The reply to a query takes a pass over a table, and can have megabytes.
const DOWNLOAD_TIMEOUT_FACTOR: u32 = 5;
/// If most gateways time out, the device's link is slow, and the timeout grows by this factor.
const SLOW_LINK_TIMEOUT_FACTOR: u32 = 10;
/// For this many epochs after an operator has failed as a peer or was silent, it is the last choice as an entry gateway.
const SUSPICION_EPOCH_COUNT: u32 = 32;
/// A table call tries this many gateways of one operator. The others have the same sync processes and peers.
const MAX_TABLE_GATEWAY_COUNT: usize = 2;
/// The timer of a call that follows tag lookups has this many ticks in an epoch.
pub(crate) const CALL_TICKS_PER_EPOCH: u32 = 100;
/// The timer of a request that follows the decoding of outputs has this many ticks in an epoch.
pub(crate) const DECODING_TICKS_PER_EPOCH: u32 = 10;

/// The operators of one wallet. Clones share what they learn from failures.
#[derive(Clone)]
pub(crate) struct OperatorPool {
    pub context: Context,
    state: Arc<Mutex<PoolState>>,
    /// With affinity, the URL of the gateway that answered last.
    affinity_url: Option<Arc<Mutex<String>>>,
    /// A query ends once an entry gateway lacks its window, because the caller then fetches a new manifest.
    has_restart: bool,
}

struct PoolState {
    /// In order of preference as peers. A suspected operator moves to the end.
    operators: Vec<Arc<Operator>>,
    /// When each operator was last replaced as a peer or silent as an entry gateway, by its name.
    suspicion_times: BTreeMap<String, Duration>,
    timeout: Duration,
    last_reply_at: Duration,
}

/// The 4 operators of one call.
#[derive(Clone)]
pub(crate) struct QueryGroup {
    pub entry: Arc<Gateway>,
    entry_operator: Arc<Operator>,
    peers: [Arc<Operator>; PEER_COUNT],
}

/// Fails unless `network` has enough operators for a private query.
pub fn check_operator_count(network: &Network) -> Result<()> {
    require_operators(network.count_serving_operators())
}

fn require_operators(operator_count: usize) -> Result<()> {
    if operator_count < QUERY_OPERATOR_COUNT {
        return Err(WalletError::TooFewOperators { operator_count });
    }
    Ok(())
}

fn has_gateway(operator: &Operator, gateway: &Gateway) -> bool {
    operator.urls.iter().any(|url| gateway.has_url(url))
}

/// Operators answer queries on the window of a manifest only for a limited time.
pub(crate) fn is_manifest_expired(error: &WalletError) -> bool {
    let WalletError::GatewaysFailed { failures } = error else {
        return false;
    };
    failures
        .iter()
        .any(|failure| matches!(failure.fault, GatewayFault::Api(ApiError::NotFound { .. })))
}

fn have_most_timed_out(error: &WalletError) -> bool {
    let WalletError::GatewaysFailed { failures } = error else {
        return false;
    };
    let timeouts = failures
        .iter()
        .filter(|failure| matches!(failure.fault, GatewayFault::Timeout(_)));
    2 * timeouts.count() > failures.len()
}

impl OperatorPool {
    pub fn new(context: Context, network: &Network) -> Self {
        let operators = sort_operators(network, &context.account.viewing_key);
        let state = PoolState {
            operators: operators.into_iter().map(Arc::new).collect(),
            timeout: context.get_epoch_duration(TIMEOUT_EPOCH_COUNT),
            last_reply_at: Duration::ZERO,
            suspicion_times: BTreeMap::new(),
        };
        Self {
            context,
            state: Arc::new(Mutex::new(state)),
            affinity_url: None,
            has_restart: false,
        }
    }

    /// Returns a pool that first asks the gateway that answered it last. A query marks a gateway as
    /// failed also for its peers, which a scan does not need.
    pub fn with_affinity(self) -> Self {
        Self {
            affinity_url: Some(Arc::default()),
            ..self
        }
    }

    /// Returns a pool for a caller that starts again after [`is_manifest_expired`].
    pub fn with_restart(self) -> Self {
        Self {
            has_restart: true,
            ..self
        }
    }

    /// Returns how long a gateway may take for a small reply.
    pub fn timeout(&self) -> Duration {
        self.lock_state().timeout
    }

    /// Returns how long a gateway may take for a query or a segment.
    pub fn download_timeout(&self) -> Duration {
        self.timeout() * DOWNLOAD_TIMEOUT_FACTOR
    }

    /// Runs `attempt` on the entry gateway, and after a fault on each other gateway.
    pub async fn run_on_gateway<T, F>(&self, attempt: impl Fn(Arc<Gateway>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        self.run_attempts(false, usize::MAX, attempt).await
    }

    /// Like [`Self::run_on_gateway`], for a small call that a member waits for. After a third of the
    /// timeout it also asks the next gateway.
    pub async fn run_with_hedge<T, F>(&self, attempt: impl Fn(Arc<Gateway>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let (gateways, attempt) = (&self.list_gateways(), &attempt);
        self.run_attempts(true, usize::MAX, |gateway| async move {
            let value = attempt(Arc::clone(&gateway)).await?;
            // An operator that has lost as an entry gateway would also delay a query as a peer.
            let losers = (gateways.iter()).take_while(|other| !Arc::ptr_eq(other, &gateway));
            let losers = losers.chain(gateways.iter().filter(|other| !other.is_healthy()));
            let is_loser =
                |operator: &Arc<Operator>| losers.clone().any(|loser| has_gateway(operator, loser));
            self.lock_state().operators.sort_by_key(is_loser);
            self.suspect_operators(is_loser);
            Ok(value)
        })
        .await
    }

    /// Tries at most `max_gateway_count` gateways of each operator.
    async fn run_attempts<T, F>(
        &self,
        has_hedge: bool,
        max_gateway_count: usize,
        attempt: impl Fn(Arc<Gateway>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let fast_timeout = self.context.get_epoch_duration(TIMEOUT_EPOCH_COUNT);
        let attempt = &attempt;
        let run_attempts = || {
            let mut gateways = self.list_gateways();
            if let Some(url) = self.lock_affinity_url() {
                gateways.sort_by_key(|gateway| gateway.url != *url);
            }
            for operator in &self.lock_state().operators {
                let mut ranks = 0..;
                gateways.retain(|gateway| {
                    !has_gateway(operator, gateway) || ranks.next() < Some(max_gateway_count)
                });
            }
            let hedge_delay = match has_hedge {
                true => self.timeout() / TIMEOUT_EPOCH_COUNT,
                false => Duration::MAX,
            };
            fail_over_with_hedge(gateways, hedge_delay, move |gateway| async move {
                let result = attempt(Arc::clone(&gateway)).await;
                if let Err(AttemptError::Gateway(GatewayFault::Timeout(_))) = result {
                    self.suspect_operators(|operator| has_gateway(operator, &gateway));
                }
                let value = result?;
                if let Some(mut url) = self.lock_affinity_url() {
                    url.clone_from(&gateway.url);
                }
                Ok(value)
            })
        };
        let mut result = run_attempts().await;
        if self.timeout() == fast_timeout && result.as_ref().is_err_and(have_most_timed_out) {
            self.lock_state().timeout = fast_timeout * SLOW_LINK_TIMEOUT_FACTOR;
            result = run_attempts().await;
            if result.is_err() {
                self.lock_state().timeout = fast_timeout;
            }
        }
        match result {
            Err(error) => Err(self.context.confirm_conflict(error).await),
            result => result,
        }
    }

    /// Runs `attempt` until a group of operators succeeds. It replaces a peer that is reported
    /// unreachable. After an invalid reply it omits each peer in turn, and then the entry gateway.
    pub async fn run_on_group<T, F>(&self, attempt: impl Fn(QueryGroup) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        self.run_group_attempts(usize::MAX, attempt).await
    }

    /// Like [`Self::run_on_group`], for the calls of a sync.
    pub async fn run_on_table_group<T, F>(&self, attempt: impl Fn(QueryGroup) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        (self.run_group_attempts(MAX_TABLE_GATEWAY_COUNT, attempt)).await
    }

    async fn run_group_attempts<T, F>(
        &self,
        max_gateway_count: usize,
        attempt: impl Fn(QueryGroup) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        require_operators(self.lock_state().operators.len())?;
        let attempt = &attempt;
        self.run_attempts(false, max_gateway_count, |entry| async move {
            let mut fault_count = 0;
            loop {
                let group = self.select_group(&entry)?;
                let result = attempt(group.clone()).await;
                fault_count += 1;
                match &result {
                    Err(AttemptError::Gateway(fault))
                        if self.replace_suspect(&group, fault, fault_count) => {}
                    _ => return result,
                }
            }
        })
        .await
    }

    /// Demotes the operator of `group` that is suspected of `fault`, after `fault_count` consecutive
    /// faults at its entry gateway. Returns false if that is the entry gateway itself.
    pub fn replace_suspect(
        &self,
        group: &QueryGroup,
        fault: &GatewayFault,
        fault_count: usize,
    ) -> bool {
        let operator_count = self.lock_state().operators.len();
        let has_other_peers =
            operator_count > QUERY_OPERATOR_COUNT && fault_count < operator_count - 1;
        let suspected_peer = match fault {
            GatewayFault::PeerFailed { operator, .. } => {
                group.peers.iter().find(|peer| peer.name == *operator)
            }
            GatewayFault::InvalidQueryReply => group.peers.first(),
            _ => None,
        };
        let suspected_peer = suspected_peer.filter(|_| has_other_peers);
        if let Some(peer) = suspected_peer {
            self.suspect_operators(|operator| Arc::ptr_eq(operator, peer));
        }
        self.demote_operator(suspected_peer.unwrap_or(&group.entry_operator));
        suspected_peer.is_some()
    }

    /// Returns what a query needs to know of the peers of `group`.
    pub fn get_peer_keys(&self, group: &QueryGroup) -> shardnote_pir::Operators {
        shardnote_pir::Operators {
            network_id: *self.context.genesis().id(),
            peer_keys: group.peers.each_ref().map(|peer| peer.encryption_key.0),
        }
    }

    /// Sends each call of the query `exchange`, to other operators after a failure.
    pub async fn run_query<E: Exchange>(&self, exchange: E) -> Result<E::Output> {
        Ok(self.run_queries(vec![exchange]).await?.remove(0))
    }

    /// Like [`Self::run_query`] for all `exchanges` at once. They share each group of operators, so one
    /// faulty operator is replaced once.
    pub async fn run_queries<E: Exchange>(&self, exchanges: Vec<E>) -> Result<Vec<E::Output>> {
        let exchanges = futures::lock::Mutex::new(exchanges);
        let shared_exchanges = &exchanges;
        let entry = self.run_on_table_group(|group| async move {
            let (timeout, mut exchanges) = (self.download_timeout(), shared_exchanges.lock().await);
            // Rule LIGHT-4: the timer hides the preparation of all exchanges.
            let ticks_per_epoch = (CALL_TICKS_PER_EPOCH / exchanges.len().max(1) as u32).max(1);
            let mut calls = Vec::new();
            for exchange in exchanges.iter_mut() {
                calls.push(self.send_timed_calls(&group, exchange, timeout, ticks_per_epoch));
            }
            let (shard, epoch) = (self.context.shard(), self.context.get_epoch_duration(1));
            let silence = (group.entry).wait_for_silence(shard, 2 * epoch, self.timeout());
            // A reply that arrives after another call's fault is kept, so a slow link makes progress.
            let result = match select(pin!(join_all(calls)), pin!(silence)).await {
                Either::Left((results, _)) => results.into_iter().collect(),
                Either::Right((fault, _)) => Err(fault),
            };
            match result {
                Ok(()) => Ok(group.entry),
                // The window only ages while other gateways try, and each attempt repeats all 4 passes.
                Err(fault @ GatewayFault::Api(ApiError::NotFound { .. })) if self.has_restart => {
                    let failures = vec![group.entry.record_fault(fault)];
                    Err(WalletError::GatewaysFailed { failures }.into())
                }
                Err(fault) => Err(fault.into()),
            }
        });
        let entry = entry.await?;
        (exchanges.into_inner().into_iter())
            .map(|exchange| exchange.finish().map_err(|_| blame_all_operators(&entry)))
            .collect()
    }

    /// Sends the remaining calls of `exchange` to `group`.
    pub async fn send_calls(
        &self,
        group: &QueryGroup,
        exchange: &mut impl Exchange,
        timeout: Duration,
    ) -> Result<(), GatewayFault> {
        (self.send_timed_calls(group, exchange, timeout, CALL_TICKS_PER_EPOCH)).await
    }

    async fn send_timed_calls(
        &self,
        group: &QueryGroup,
        exchange: &mut impl Exchange,
        timeout: Duration,
        ticks_per_epoch: u32,
    ) -> Result<(), GatewayFault> {
        let (operators, epoch) = (
            self.get_peer_keys(group),
            self.context.get_epoch_duration(1),
        );
        let (mut backoff, mut total_delay) = (Backoff::new(epoch / 8, 2 * epoch), Duration::ZERO);
        loop {
            let call = exchange.create_call(&operators, &mut rand::rng());
            let Some(call) = call.map_err(|error| group.attribute_error(error))? else {
                return Ok(());
            };
            self.wait_for_tick(ticks_per_epoch).await;
            let reply = group
                .entry
                .await_with_timeout(timeout, group.entry.client.call_tables(&call))
                .await;
            self.record_reply();
            match reply {
                // A retry needs fresh query keys, so it creates the call again.
                Err(GatewayFault::Api(ApiError::Overloaded { .. })) if total_delay < timeout => {
                    let delay = backoff.take_delay();
                    self.context.clock.sleep(delay).await;
                    total_delay += delay;
                }
                reply => exchange
                    .accept_reply(&reply?)
                    .map_err(|error| group.attribute_error(error))?,
            }
        }
    }

    /// Starts the timer of [`Self::wait_for_tick`].
    pub fn record_reply(&self) {
        self.lock_state().last_reply_at = self.context.clock.monotonic_time();
    }

    /// Rule LIGHT-4: waits until a whole number of ticks has passed since the last reply. Work that
    /// takes less than a tick then has no effect on the time of the next request.
    pub async fn wait_for_tick(&self, ticks_per_epoch: u32) {
        let (clock, tick) = (
            &self.context.clock,
            self.context.get_epoch_duration(1) / ticks_per_epoch,
        );
        let last_reply_at = self.lock_state().last_reply_at;
        (clock.sleep_until(round_up_to_tick(
            last_reply_at,
            clock.monotonic_time(),
            tick,
        )))
        .await;
    }

    /// Returns all gateways in order of preference. Those of a suspected operator could cost a timeout, so
    /// the latest suspect is last.
    fn list_gateways(&self) -> Vec<Arc<Gateway>> {
        let (context, state) = (&self.context, self.lock_state());
        let duration = context.get_epoch_duration(SUSPICION_EPOCH_COUNT);
        let suspects = Vec::from_iter(state.operators.iter().filter_map(|operator| {
            let time = *state.suspicion_times.get(&operator.name)?;
            (context.clock.measure_since(time) < duration).then_some((operator, time))
        }));
        let mut gateways = context.gateways.list_by_preference();
        gateways.sort_by_cached_key(|gateway| {
            (suspects.iter())
                .find_map(|(operator, time)| has_gateway(operator, gateway).then_some(*time))
        });
        gateways
    }

    fn suspect_operators(&self, is_suspected: impl Fn(&Arc<Operator>) -> bool) {
        let (state, now) = (&mut *self.lock_state(), self.context.clock.monotonic_time());
        let suspects = state
            .operators
            .iter()
            .filter(|operator| is_suspected(operator));
        (state.suspicion_times).extend(suspects.map(|operator| (operator.name.clone(), now)));
    }

    /// Returns `entry` with the preferred peers among the other operators.
    fn select_group(&self, entry: &Arc<Gateway>) -> Result<QueryGroup, GatewayFault> {
        let mut operators = self.lock_state().operators.clone();
        let is_entry = |operator: &Arc<Operator>| has_gateway(operator, entry);
        let entry_operator = operators.remove(
            operators
                .iter()
                .position(is_entry)
                .ok_or(GatewayFault::UnknownOperator)?,
        );
        Ok(QueryGroup {
            entry: Arc::clone(entry),
            entry_operator,
            peers: std::array::from_fn(|index| Arc::clone(&operators[index])),
        })
    }

    fn demote_operator(&self, operator: &Arc<Operator>) {
        self.lock_state()
            .operators
            .sort_by_key(|other| Arc::ptr_eq(other, operator));
    }

    fn lock_affinity_url(&self) -> Option<MutexGuard<'_, String>> {
        Some(
            self.affinity_url
                .as_ref()?
                .lock()
                .expect("no holder panics"),
        )
    }

    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().expect("no holder panics")
    }
}

/// Returns the first time after `now` that is a whole number of ticks after `start`.
pub(crate) fn round_up_to_tick(start: Duration, now: Duration, tick: Duration) -> Duration {
    let phase_ns = now.saturating_sub(start).as_nanos() % tick.as_nanos().max(1);
    now + tick - Duration::from_nanos(phase_ns as u64)
}

/// Returns the error for data that all 4 operators of a query have vouched for, and that is wrong.
pub(crate) fn blame_all_operators(entry: &Gateway) -> WalletError {
    WalletError::GatewaysFailed {
        failures: vec![entry.record_fault(GatewayFault::InvalidQueryReply)],
    }
}

impl QueryGroup {
    /// Returns the fault that names the peer with `peer_index`.
    pub fn blame_peer(&self, peer_index: usize, cause: &'static str) -> GatewayFault {
        self.peers
            .get(peer_index)
            .map_or(GatewayFault::InvalidQueryReply, |peer| {
                GatewayFault::PeerFailed {
                    operator: peer.name.clone(),
                    cause,
                }
            })
    }

    pub fn attribute_error(&self, error: QueryError) -> GatewayFault {
        match error {
            QueryError::PeerUnreachable { peer_index } => {
                self.blame_peer(peer_index, "is unreachable or lacks the tables")
            }
            QueryError::InvalidOperatorKey { peer_index } => {
                self.blame_peer(peer_index, "has an invalid encryption_key")
            }
            _ => GatewayFault::InvalidQueryReply,
        }
    }
}
