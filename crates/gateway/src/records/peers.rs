//! Follows the progress of the other operators' gateways, and streams a cohort's answers from the
//! best of them. It connects to the URLs of the network file, and to no other address.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryFutureExt, stream};
use shardnote_api::{ApiError, ClientOptions, GatewayClient};
use shardnote_pir::messages::PublicKeyBytes;
use shardnote_pir::operator::records::{
    Condition, PeerConditions, PeerTracker, STALL_EPOCH_PERCENTAGE,
};
use shardnote_pir::{CohortRequest, GatewayProgress, TableAnswer};
use shardnote_protocol::network::Network;
use shardnote_protocol::operator::OperatorKey;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::passes::{AnswerStream, PassQueue};
use super::{RecordState, Task};
use crate::committee::OperatorGateways;
use crate::ledger::Ledger;
use crate::monitoring::WorkloadMetrics;

const STREAM_COHORT_ANSWERS_METHOD: &str = "/shardnote.v1.Records/StreamCohortAnswers";
const FOLLOW_PROGRESS_METHOD: &str = "/shardnote.v1.Records/FollowProgress";
const CHECKS_PER_EPOCH: u32 = 20;
const RECONNECTS_PER_EPOCH: u32 = 4;
/// The cohorts leave a late gateway within this percentage of an epoch, and not all at once.
const MOVE_EPOCH_PERCENTAGE: u32 = 15;
/// With a greater lag, the next event of a payment could miss its wallet's timeout of 3 epochs.
const MAX_FEED_LAG_EPOCH_COUNT: u32 = 2;

pub struct CohortPeers {
    /// In the order of [`PeerConditions::operators`], each with the number of its streams so far.
    operators: Vec<(OperatorGateways, AtomicUsize)>,
    tracker: Mutex<PeerTracker>,
    conditions: watch::Sender<Arc<PeerConditions>>,
    created_at: Instant,
    epoch: Duration,
    metrics: Arc<WorkloadMetrics>,
}

/// One cohort's queries at one operator.
struct PeerSource {
    peers: Arc<CohortPeers>,
    operator_index: usize,
    /// Its positions are at least that of the next table.
    request: CohortRequest,
    /// The index of a gateway, and its stream.
    stream: Option<(usize, AnswerStream)>,
    /// The gateways that have refused or ended the stream since the last answer.
    failed_indexes: Vec<usize>,
}

impl CohortPeers {
    pub(super) fn start(
        network: &Network,
        own_key: &OperatorKey,
        client_options: &ClientOptions,
        (state, passes): (&Arc<RecordState>, &PassQueue),
        tasks: &mut JoinSet<Task>,
    ) -> Arc<Self> {
        let operators = (network.list_public_operators())
            .filter(|operator| operator.public_key != own_key.public_key());
        let (keys, operators): (Vec<_>, Vec<_>) = operators
            .map(|operator| {
                let gateways =
                    OperatorGateways::new(network, operator, Some(own_key), client_options);
                let key = (operator.encryption_key.0, gateways.clients.len());
                (key, (gateways, AtomicUsize::new(0)))
            })
            .unzip();
        let mut tracker = PeerTracker::new(state.epoch, keys.into_iter());
        let conditions = tracker.compute_conditions(0, Duration::ZERO, Duration::ZERO);
        let peers = Arc::new(Self {
            operators,
            conditions: watch::Sender::new(conditions.into()),
            tracker: Mutex::new(tracker),
            created_at: Instant::now(),
            epoch: state.epoch,
            metrics: state.metrics.clone(),
        });
        for (operator_index, (gateways, _)) in peers.operators.iter().enumerate() {
            for gateway_index in 0..gateways.clients.len() {
                tasks.spawn(
                    peers
                        .clone()
                        .follow_progress((operator_index, gateway_index)),
                );
            }
        }
        tasks.spawn(
            peers
                .clone()
                .update_conditions(state.clone(), passes.clone()),
        );
        peers
    }

    pub fn conditions(&self) -> Arc<PeerConditions> {
        self.conditions.borrow().clone()
    }

    /// Returns once `is_reached` holds for the conditions.
    pub async fn wait_for_conditions(&self, is_reached: impl Fn(&PeerConditions) -> bool) {
        let mut conditions = self.conditions.subscribe();
        // The wait cannot fail, because `self` owns the sender.
        drop(
            conditions
                .wait_for(|conditions| is_reached(conditions))
                .await,
        );
    }

    /// Returns the messages of `request`. If a gateway fails or is late, they continue without a gap
    /// from another one of the same operator.
    pub fn stream_answers(self: &Arc<Self>, request: CohortRequest) -> AnswerStream {
        let operator_key = request.queries.first().map(|(_, key)| key.operator_key);
        let Some(operator_index) =
            (self.conditions().operators.iter()).position(|(key, _)| Some(*key) == operator_key)
        else {
            let detail = "the network file lists no gateway of the peer".into();
            return stream::iter([Err(ApiError::NotFound { detail })]).boxed();
        };
        let source = PeerSource {
            peers: self.clone(),
            operator_index,
            request,
            stream: None,
            failed_indexes: Vec::new(),
        };
        let messages = stream::try_unfold(source, |mut source| async move {
            Ok(Some((source.receive_message().await?, source)))
        });
        messages.boxed()
    }

    /// Calls `method` at the timely gateway of an operator that `route` selects, and after a failure at
    /// the next ones. Returns `None` if none answers within the time that a peer may stall.
    pub async fn call_operator<T: BorshDeserialize>(
        &self,
        operator_key: &PublicKeyBytes,
        route: usize,
        method: &'static str,
        request: &(impl BorshSerialize + Sync),
    ) -> Option<T> {
        let conditions = self.conditions();
        let operator_index =
            (conditions.operators.iter()).position(|(key, _)| key == operator_key)?;
        let get_condition = |conditions: &PeerConditions, index: usize| {
            conditions.operators[operator_index].1[index].condition
        };
        let mut indexes = Vec::from_iter(0..conditions.operators[operator_index].1.len());
        let first_index = route.checked_rem(indexes.len())?;
        indexes.rotate_left(first_index);
        indexes.sort_by_key(|&index| get_condition(&conditions, index).max(Condition::Recovering));
        let call_gateways = async {
            for index in indexes {
                let client = self.get_client((operator_index, index));
                tokio::select! {
                    biased;
                    () = self.wait_for_conditions(|new| get_condition(new, index) == Condition::Down) => {}
                    result = client.call_with_payload(method, request, Duration::ZERO) => {
                        if let Ok(response) = result {
                            return Some(response);
                        }
                    }
                }
            }
            None
        };
        timeout(self.epoch * STALL_EPOCH_PERCENTAGE / 100, call_gateways)
            .await
            .ok()?
    }

    fn get_client(&self, (operator_index, gateway_index): (usize, usize)) -> &GatewayClient {
        &self.operators[operator_index].0.clients[gateway_index]
    }

    async fn follow_progress(self: Arc<Self>, gateway: (usize, usize)) -> Task {
        let accept_progress = |progress: Option<GatewayProgress>| {
            (self.lock_tracker()).accept_progress(gateway, progress, self.created_at.elapsed())
        };
        loop {
            let call = (self.get_client(gateway)).stream_with_payload(FOLLOW_PROGRESS_METHOD, &());
            if let Ok(mut reports) = call.await {
                while let Some(Ok(progress)) = reports.next().await {
                    accept_progress(Some(progress));
                }
            }
            accept_progress(None);
            sleep(self.epoch / RECONNECTS_PER_EPOCH).await;
        }
    }

    async fn update_conditions(
        self: Arc<Self>,
        state: Arc<RecordState>,
        passes: PassQueue,
    ) -> Task {
        let interval = self.epoch / CHECKS_PER_EPOCH;
        loop {
            let started_at = Instant::now();
            sleep(interval).await;
            // After a pause of this process, the peers' reports must be read before their timeouts.
            let delay = started_at.elapsed().saturating_sub(4 * interval);
            if !delay.is_zero() {
                sleep(delay.min(self.epoch / 2)).await;
            }
            let own_position = passes.progress().answered_position;
            let (own_delay, now) = (state.measure_delay(own_position), self.created_at.elapsed());
            let conditions = (self.lock_tracker()).compute_conditions(own_position, own_delay, now);
            for ((operator, _), (_, statuses)) in self.operators.iter().zip(&conditions.operators) {
                for condition in statuses.iter().map(|status| status.condition) {
                    if condition != Condition::Current {
                        (self.metrics).add_peer_time(&operator.name, condition.name(), interval);
                    }
                }
            }
            // Every stream of a cohort waits for a change of the statuses, and none for the allowance.
            self.conditions.send_if_modified(|old| {
                let is_changed = old.operators != conditions.operators;
                *old = conditions.into();
                is_changed
            });
        }
    }

    /// Keeps [`Ledger::is_behind`] current. The other operators' tables measure the lag without a clock.
    pub(super) async fn report_feed_lag(
        self: Arc<Self>,
        ledger: Arc<Ledger>,
        state: Arc<RecordState>,
    ) -> Task {
        loop {
            sleep(self.epoch / CHECKS_PER_EPOCH).await;
            let table_end = *state.table_end.borrow();
            let lag = (self.lock_tracker()).measure_group_lag(table_end, self.created_at.elapsed());
            let is_behind = lag >= self.epoch * MAX_FEED_LAG_EPOCH_COUNT;
            (ledger.is_behind)
                .send_if_modified(|old| std::mem::replace(old, is_behind) != is_behind);
        }
    }

    fn lock_tracker(&self) -> MutexGuard<'_, PeerTracker> {
        self.tracker.lock().expect("no holder panics")
    }
}

impl PeerSource {
    async fn receive_message(&mut self) -> Result<Option<TableAnswer>, ApiError> {
        loop {
            let (gateway_index, mut stream) = match self.stream.take() {
                Some(stream) => stream,
                None => self.open_stream()?,
            };
            let message = tokio::select! {
                biased;
                message = stream.next() => message,
                () = Self::wait_for_better_gateway(
                    &self.peers,
                    (self.operator_index, gateway_index),
                    &self.failed_indexes,
                ) => {
                    self.peers.metrics.peer_stream_ends.count_event("late");
                    continue;
                }
            };
            if let Some(Ok(answer)) = message {
                if let Some(answer) = &answer {
                    for (position, _) in &mut self.request.queries {
                        *position = answer.end_position().max(*position);
                    }
                    self.failed_indexes.clear();
                }
                self.stream = Some((gateway_index, stream));
                return Ok(answer);
            }
            (self.peers.metrics.peer_stream_ends).count_event(match message {
                Some(Err(ApiError::Overloaded { .. })) => "overloaded",
                Some(Err(ApiError::NotFound { .. })) => "expired",
                _ => "failed",
            });
            self.failed_indexes.push(gateway_index);
        }
    }

    /// Consecutive cohorts use the operator's best gateways in turn.
    fn open_stream(&self) -> Result<(usize, AnswerStream), ApiError> {
        let conditions = self.peers.conditions();
        let candidates = || list_candidates(&conditions, self.operator_index, &self.failed_indexes);
        let best = candidates().map(|(_, condition)| condition).min();
        let indexes = Vec::from_iter(
            candidates()
                .filter_map(|(index, condition)| (Some(condition) == best).then_some(index)),
        );
        let turn = (self.peers.operators[self.operator_index].1).fetch_add(1, Ordering::Relaxed);
        let Some(&index) = indexes.get(turn % indexes.len().max(1)) else {
            let detail = "every gateway of the peer has failed".into();
            return Err(ApiError::Unreachable { detail });
        };
        let client = self.peers.get_client((self.operator_index, index)).clone();
        let request = self.request.clone();
        let call = async move {
            (client.stream_with_payload(STREAM_COHORT_ANSWERS_METHOD, &request)).await
        };
        Ok((index, call.try_flatten_stream().boxed()))
    }

    async fn wait_for_better_gateway(
        peers: &CohortPeers,
        (operator_index, gateway_index): (usize, usize),
        failed_indexes: &[usize],
    ) {
        let has_better_gateway = |conditions: &PeerConditions| {
            let condition = conditions.operators[operator_index].1[gateway_index].condition;
            condition >= Condition::Late
                && list_candidates(conditions, operator_index, failed_indexes)
                    .any(|(_, other)| condition.justifies_move_to(other))
        };
        loop {
            peers.wait_for_conditions(has_better_gateway).await;
            sleep((peers.epoch * MOVE_EPOCH_PERCENTAGE / 100).mul_f64(rand::random())).await;
            if has_better_gateway(&peers.conditions()) {
                return;
            }
        }
    }
}

/// Returns the index and the condition of each gateway of an operator, except `failed_indexes`.
fn list_candidates(
    conditions: &PeerConditions,
    operator_index: usize,
    failed_indexes: &[usize],
) -> impl Iterator<Item = (usize, Condition)> {
    let statuses = conditions.operators[operator_index].1.iter().enumerate();
    (statuses.filter(|(index, _)| !failed_indexes.contains(index)))
        .map(|(index, status)| (index, status.condition_for_new_query()))
}
