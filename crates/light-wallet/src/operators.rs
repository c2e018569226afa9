//! Rule LIGHT-1: chooses the entry gateway and the 3 peers of each query, and replaces them.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use shardnote_pir::{Exchange, QueryError};
use shardnote_protocol::{
    digest::Digest,
    keys::ViewingKey,
    network::Network,
    operator::{Operator, QUERY_OPERATOR_COUNT},
};
use shardnote_wallet_core::{
    context::Context,
    error::{GatewayFault, Result, WalletError},
    gateways::{AttemptError, Gateway, fail_over, race_gateways},
};

const PEER_COUNT: usize = QUERY_OPERATOR_COUNT - 1;
/// Rule LIGHT-5: how long a gateway may take for a small reply or the next step of a payment.
pub(crate) const TIMEOUT_EPOCH_COUNT: u32 = 3;
/// The reply to a query takes a pass over a table, and can have megabytes.
const DOWNLOAD_TIMEOUT_FACTOR: u32 = 5;
/// If most gateways time out, the device's link is slow, and the timeout grows by this factor.
const SLOW_LINK_TIMEOUT_FACTOR: u32 = 10;
/// The timer of a call that follows tag lookups has this many ticks in an epoch.
const CALL_TICKS_PER_EPOCH: u32 = 100;
/// The timer of a request that follows the decoding of outputs has this many ticks in an epoch.
pub(crate) const DECODING_TICKS_PER_EPOCH: u32 = 10;

/// The operators of one wallet. Clones share what they learn from failures.
#[derive(Clone)]
pub(crate) struct OperatorPool {
    pub context: Context,
    state: Arc<Mutex<PoolState>>,
}

struct PoolState {
    /// The sequence number of the list that `operators` come from.
    list_sequence: Option<u32>,
    /// In order of preference as peers. A suspected operator moves to the end.
    operators: Vec<Arc<Operator>>,
    timeout: Duration,
    last_reply_at: Duration,
}

/// The 4 operators of one call.
pub(crate) struct QueryGroup {
    pub entry: Arc<Gateway>,
    peers: [Arc<Operator>; PEER_COUNT],
}

/// Returns the operators that serve wallets, in an order that only `viewing_key` determines. All
/// devices of a wallet thus show their connections to the same entry gateway.
fn sort_operators(network: &Network, viewing_key: &ViewingKey) -> Vec<Operator> {
    let compute_rank = |name: &[u8]| {
        Digest::from_value(
            "shardnote 2 operator order",
            &(&viewing_key.diversifier_key, name),
        )
    };
    let mut operators = network.operators.clone();
    operators.retain(|operator| !operator.urls.is_empty());
    operators.sort_by_cached_key(|operator| compute_rank(&operator.encryption_key.0));
    for operator in &mut operators {
        operator
            .urls
            .sort_by_cached_key(|url| compute_rank(url.as_bytes()));
    }
    operators
}

/// Returns the gateway URLs of a light wallet in order of preference. URLs may repeat. The machines
/// of one operator tend to fail together, so each operator's first one precedes all second ones.
fn list_gateway_urls(network: &Network, viewing_key: &ViewingKey) -> Vec<String> {
    let operators = sort_operators(network, viewing_key).into_iter();
    let mut urls =
        Vec::from_iter(operators.flat_map(|operator| operator.urls.into_iter().enumerate()));
    urls.sort_by_key(|&(machine_index, _)| machine_index);
    let urls = urls.into_iter().map(|(_, url)| url);
    urls.chain(network.gateways.iter().cloned()).collect()
}

/// Fails unless `network` has enough operators for a private query.
pub fn check_operator_count(network: &Network) -> Result<()> {
    require_operators(
        network
            .operators
            .iter()
            .filter(|operator| !operator.urls.is_empty())
            .count(),
    )
}

fn require_operators(operator_count: usize) -> Result<()> {
    if operator_count < QUERY_OPERATOR_COUNT {
        return Err(WalletError::TooFewOperators { operator_count });
    }
    Ok(())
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
    /// Also puts the gateways of `context` in the wallet's own order.
    pub fn new(context: Context) -> Self {
        let viewing_key = context.account.viewing_key.clone();
        (context.gateways).set_order(Box::new(move |network| {
            list_gateway_urls(network, &viewing_key)
        }));
        let state = PoolState {
            list_sequence: None,
            operators: Vec::new(),
            timeout: context.get_epoch_duration(TIMEOUT_EPOCH_COUNT),
            last_reply_at: Duration::ZERO,
        };
        Self {
            context,
            state: Arc::new(Mutex::new(state)),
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
        let gateways = &self.context.gateways;
        self.adapt_timeout(|| fail_over(gateways.list_by_preference(), &attempt))
            .await
    }

    /// Like [`Self::run_on_gateway`], for the steps of a payment: a gateway that is silent for one
    /// epoch is raced against the next one.
    pub async fn race_gateways<T, F>(&self, attempt: impl Fn(Arc<Gateway>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let gateways = &self.context.gateways;
        self.adapt_timeout(|| {
            race_gateways(
                gateways.list_by_preference(),
                self.timeout() / TIMEOUT_EPOCH_COUNT,
                &attempt,
            )
        })
        .await
    }

    /// Repeats `run_attempts` with the timeout of a slow link if most gateways time out.
    async fn adapt_timeout<T, F>(&self, run_attempts: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let fast_timeout = self.context.get_epoch_duration(TIMEOUT_EPOCH_COUNT);
        let mut result = run_attempts().await;
        if self.timeout() == fast_timeout && result.as_ref().is_err_and(have_most_timed_out) {
            self.lock_state().timeout = fast_timeout * SLOW_LINK_TIMEOUT_FACTOR;
            result = run_attempts().await;
            if result.is_err() {
                self.lock_state().timeout = fast_timeout;
            }
        }
        result
    }

    /// Runs `attempt` until a group of operators succeeds. It replaces a peer that is reported
    /// unreachable. After an invalid reply it omits each peer in turn, and then the entry gateway.
    pub async fn run_on_group<T, F>(&self, attempt: impl Fn(QueryGroup) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let operator_count = self.list_operators().len();
        require_operators(operator_count)?;
        let max_attempt_count = if operator_count == QUERY_OPERATOR_COUNT {
            1
        } else {
            operator_count - 1
        };
        let attempt = &attempt;
        self.run_on_gateway(|entry| async move {
            let mut attempt_count = 0;
            loop {
                let (entry_operator, peers) = self.select_operators(&entry)?;
                let result = attempt(QueryGroup {
                    entry: Arc::clone(&entry),
                    peers: peers.clone(),
                })
                .await;
                attempt_count += 1;
                let suspected_peer = match &result {
                    Ok(_) | Err(AttemptError::Wallet(_)) => return result,
                    Err(AttemptError::Gateway(GatewayFault::PeerFailed { operator, .. })) => {
                        peers.iter().find(|peer| peer.name == *operator)
                    }
                    Err(AttemptError::Gateway(GatewayFault::InvalidQueryReply)) => peers.first(),
                    Err(AttemptError::Gateway(_)) => None,
                };
                match suspected_peer.filter(|_| attempt_count < max_attempt_count) {
                    Some(peer) => self.demote_operator(peer),
                    None => {
                        self.demote_operator(&entry_operator);
                        return result;
                    }
                }
            }
        })
        .await
    }

    /// Sends each call of the query `exchange`, to other operators after a failure.
    pub async fn run_query<E: Exchange>(&self, exchange: E) -> Result<E::Output> {
        let exchange = futures::lock::Mutex::new(exchange);
        let shared_exchange = &exchange;
        let entry = self.run_on_group(|group| async move {
            let timeout = self.download_timeout();
            self.send_calls(&group, &mut *shared_exchange.lock().await, timeout)
                .await?;
            Ok(group.entry)
        });
        let entry = entry.await?;
        exchange
            .into_inner()
            .finish()
            .map_err(|_| blame_all_operators(&entry))
    }

    /// Sends the remaining calls of `exchange` to `group`.
    pub async fn send_calls(
        &self,
        group: &QueryGroup,
        exchange: &mut impl Exchange,
        timeout: Duration,
    ) -> Result<(), GatewayFault> {
        let operators = group.list_peer_keys(&self.context);
        let mut overload_delay = self.context.get_epoch_duration(1) / 16;
        loop {
            let call = exchange.create_call(&operators, &mut rand::rng());
            let Some(call) = call.map_err(|error| group.attribute_error(error))? else {
                return Ok(());
            };
            self.wait_for_tick(CALL_TICKS_PER_EPOCH).await;
            let reply = group
                .entry
                .await_with_timeout(timeout, group.entry.client.call_tables(&call))
                .await;
            self.record_reply();
            match reply {
                // A retry needs fresh query keys, so it creates the call again.
                Err(GatewayFault::Api(shardnote_api::ApiError::Overloaded { .. }))
                    if overload_delay < timeout =>
                {
                    self.context.clock.sleep(overload_delay).await;
                    overload_delay *= 2;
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
        let last_reply_at = self.lock_state().last_reply_at;
        self.wait_for_tick_since(last_reply_at, ticks_per_epoch)
            .await;
    }

    /// Like [`Self::wait_for_tick`], for a timer that has started at `start`.
    pub async fn wait_for_tick_since(&self, start: Duration, ticks_per_epoch: u32) {
        let (clock, tick) = (
            &self.context.clock,
            self.context.get_epoch_duration(1) / ticks_per_epoch,
        );
        let elapsed = clock.measure_since(start);
        let phase_ns = elapsed.as_nanos() % tick.as_nanos().max(1);
        clock
            .sleep(tick - Duration::from_nanos(phase_ns as u64))
            .await;
    }

    /// Returns the operator of `entry`, and the preferred peers among the others.
    fn select_operators(
        &self,
        entry: &Gateway,
    ) -> Result<(Arc<Operator>, [Arc<Operator>; PEER_COUNT]), AttemptError> {
        let mut operators = self.list_operators();
        // A new list may have arrived since the caller counted them.
        require_operators(operators.len())?;
        let is_entry =
            |operator: &Arc<Operator>| operator.urls.iter().any(|url| entry.has_url(url));
        let entry_operator = operators.remove(
            operators
                .iter()
                .position(is_entry)
                .ok_or(GatewayFault::UnknownOperator)?,
        );
        Ok((
            entry_operator,
            std::array::from_fn(|index| Arc::clone(&operators[index])),
        ))
    }

    /// Returns the operators of the newest list, in order of preference as peers.
    fn list_operators(&self) -> Vec<Arc<Operator>> {
        let mut state = self.lock_state();
        self.context.gateways.read_network(|network| {
            let sequence = network.operator_approval.sequence;
            if state.list_sequence.replace(sequence) != Some(sequence) {
                let operators = sort_operators(network, &self.context.account.viewing_key);
                state.operators = operators.into_iter().map(Arc::new).collect();
            }
        });
        state.operators.clone()
    }

    fn demote_operator(&self, operator: &Arc<Operator>) {
        self.lock_state()
            .operators
            .sort_by_key(|other| Arc::ptr_eq(other, operator));
    }

    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().expect("no holder panics")
    }
}

/// Returns the error for data that all 4 operators of a query have vouched for, and that is wrong.
pub(crate) fn blame_all_operators(entry: &Gateway) -> WalletError {
    WalletError::GatewaysFailed {
        failures: vec![entry.record_fault(GatewayFault::InvalidQueryReply)],
    }
}

impl QueryGroup {
    pub fn list_peer_keys(&self, context: &Context) -> shardnote_pir::Operators {
        shardnote_pir::Operators {
            network_id: *context.genesis().id(),
            peer_keys: self.peers.each_ref().map(|peer| peer.encryption_key.0),
        }
    }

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
