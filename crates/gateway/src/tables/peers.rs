//! Forwards query keys to the other operators of the network file, and to no other address.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use shardnote_api::{ApiError, ClientOptions, GatewayClient};
use shardnote_pir::messages::{PeerFailure, PeerRequest, PeerTask, PublicKeyBytes, Reply};
use shardnote_pir::operator::PeerAnswers;
use shardnote_protocol::network::Network;
use shardnote_protocol::operator::{OperatorKey, QUERY_OPERATOR_COUNT};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::Task;
use crate::committee::OperatorGateways;
use crate::monitoring::WorkloadMetrics;
use crate::pending_calls::PendingCalls;

const ANSWER_PEER_METHOD: &str = "/shardnote.v1.Tables/AnswerPeer";
/// A gateway is *silent* from a probe that takes this many epochs until one that does not.
const PROBE_TIMEOUT_EPOCHS: u32 = 2;
/// A call to a silent gateway has an epoch divided by this, in case it has just returned.
const SILENT_TIMEOUT_DIVISOR: u32 = 4;
/// A peer's timeout grows by this many times the duration of the entry gateway's own part.
const PEER_SLOWDOWN_FACTOR: u32 = 3;
/// An operator counts as unavailable for this many epochs after a call or a probe has failed.
const UNAVAILABLE_EPOCHS: u32 = 2;
/// The time of a peer that responds to probes, in epochs. Both are less than a wallet's timeouts.
const MANIFEST_TIMEOUT_EPOCHS: u32 = 4;
const QUERY_TIMEOUT_EPOCHS: u32 = 12;
/// A peer is *late* if its manifest takes this many epochs longer than the entry gateway's own.
const LATE_MANIFEST_EPOCHS: u32 = 1;
/// It then stays late for this many epochs, or until it attests a manifest in time.
const LATE_EPOCHS: u32 = 8;
/// A call ends after this many gateways of a peer have refused it. Each has asked all of its sync processes.
const MAX_REFUSAL_COUNT: usize = 2;

/// When something has last happened.
#[derive(Default)]
struct LastEvent(Mutex<Option<Instant>>);

/// Why a peer has not answered.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerError {
    Overloaded,
    /// Its tables lack the window: they are behind, or it has no time to build an old one again.
    NotFound,
    Other,
}

struct PeerGateway {
    client: GatewayClient,
    is_silent: watch::Receiver<bool>,
    /// When a probe or a call has last had a reply.
    last_reply: Arc<LastEvent>,
    pending_calls: PendingCalls,
}

/// The gateways of one operator.
struct Peer {
    gateways: Vec<PeerGateway>,
    /// The gateway that is tried first among those with equal costs.
    preferred_index: AtomicUsize,
    /// That of a call.
    last_failure: LastEvent,
    last_late_manifest: LastEvent,
}

pub struct Peers {
    peers: BTreeMap<PublicKeyBytes, Peer>,
    started_at: Instant,
    own_last_refusal: LastEvent,
    epoch: Duration,
    metrics: Arc<WorkloadMetrics>,
}

impl LastEvent {
    fn record_event(&self) {
        *self.0.lock().expect("no holder panics") = Some(Instant::now());
    }

    fn clear(&self) {
        *self.0.lock().expect("no holder panics") = None;
    }

    fn is_within(&self, duration: Duration) -> bool {
        (self.0.lock().expect("no holder panics")).is_some_and(|time| time.elapsed() < duration)
    }
}

impl Peer {
    fn is_silent(&self) -> bool {
        (self.gateways.iter()).all(|gateway| *gateway.is_silent.borrow())
    }

    fn has_reply_within(&self, duration: Duration) -> bool {
        (self.gateways.iter()).any(|gateway| gateway.last_reply.is_within(duration))
    }

    /// Returns the indexes of the gateways in the order in which a call tries them. One without a reply
    /// in the last epoch comes last, before it counts as silent.
    fn sort_gateways(&self, epoch: Duration) -> Vec<usize> {
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let mut indexes = Vec::from_iter((first_index..self.gateways.len()).chain(0..first_index));
        indexes.sort_by_cached_key(|&index| {
            let gateway = &self.gateways[index];
            (
                *gateway.is_silent.borrow(),
                !gateway.last_reply.is_within(epoch),
                gateway.pending_calls.compute_cost(),
            )
        });
        indexes
    }
}

impl Peers {
    /// Adds a task that probes each gateway of the other operators to `tasks`.
    pub fn start(
        network: &Network,
        own_key: &OperatorKey,
        client_options: &ClientOptions,
        metrics: &Arc<WorkloadMetrics>,
        tasks: &mut JoinSet<Task>,
    ) -> Self {
        let epoch = Duration::from_millis(network.genesis.timing.epoch_ms);
        let mut peers = BTreeMap::new();
        for operator in network.list_public_operators() {
            if operator.encryption_key == own_key.encryption_key() {
                continue;
            }
            let gateways = OperatorGateways::new(network, operator, Some(own_key), client_options);
            let gateways = gateways.clients.into_iter().map(|client| {
                let (sender, is_silent) = watch::channel(false);
                let last_reply = Arc::<LastEvent>::default();
                tasks.spawn(probe_gateway(
                    client.clone(),
                    sender,
                    last_reply.clone(),
                    epoch,
                ));
                PeerGateway {
                    client,
                    is_silent,
                    last_reply,
                    pending_calls: PendingCalls::default(),
                }
            });
            let peer = Peer {
                gateways: gateways.collect(),
                preferred_index: AtomicUsize::new(0),
                last_failure: LastEvent::default(),
                last_late_manifest: LastEvent::default(),
            };
            peers.insert(operator.encryption_key.0, peer);
        }
        Self {
            peers,
            started_at: Instant::now(),
            own_last_refusal: LastEvent::default(),
            epoch,
            metrics: metrics.clone(),
        }
    }

    /// Records that this process has refused a call for its load.
    pub fn record_own_refusal(&self) {
        self.own_last_refusal.record_event();
    }

    fn is_late(&self, peer: &Peer) -> bool {
        (peer.last_late_manifest).is_within(self.epoch * LATE_EPOCHS)
    }

    /// Tells whether enough operators for a query are reachable, and neither overloaded nor late.
    fn has_available_group(&self) -> bool {
        let duration = self.epoch * UNAVAILABLE_EPOCHS;
        let is_available = |peer: &&Peer| {
            (self.started_at.elapsed() < duration || peer.has_reply_within(duration))
                && !peer.last_failure.is_within(duration)
                && !self.is_late(peer)
        };
        let own_count = usize::from(!self.own_last_refusal.is_within(duration));
        own_count + self.peers.values().filter(is_available).count() >= QUERY_OPERATOR_COUNT
    }

    /// Returns the index of a request for a silent peer, unless a query needs that peer. It may have just returned.
    fn find_replaceable_silent_peer(&self, requests: &[PeerRequest]) -> Option<usize> {
        let responsive_count = 1 + self.peers.values().filter(|peer| !peer.is_silent()).count();
        let is_silent = |request: &PeerRequest| {
            (self.peers.get(&request.key.operator_key)).is_some_and(Peer::is_silent)
        };
        (requests.iter().position(is_silent)).filter(|_| responsive_count >= QUERY_OPERATOR_COUNT)
    }

    /// Sends `requests` while `own_part` runs. The first failure cancels the rest. After `own_part`, a peer
    /// that is not silent has several epochs, because a retry repeats all 4 passes.
    ///
    /// A peer that is overloaded, is late or lacks an old window counts as failed only if the wallet can replace
    /// it. Otherwise the call waits for a late one, and fails with the error of any other, so that the wallet
    /// backs off or starts again.
    pub async fn forward_during<T>(
        &self,
        requests: &[PeerRequest],
        has_old_window: bool,
        own_part: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<Reply<(T, PeerAnswers)>, ApiError> {
        let name_peer = |index: usize| {
            Ok(Err(PeerFailure {
                peer_index: index as u8,
            }))
        };
        if let Some(index) = self.find_replaceable_silent_peer(requests) {
            self.metrics.table_failures.count_event("peer_silent");
            return name_peer(index);
        }
        let (duration_sender, own_duration) = oneshot::channel();
        let run_own_part = async {
            let start_time = Instant::now();
            let value = own_part.await.map_err(Err)?;
            // The send fails if all peers have already answered.
            duration_sender.send(start_time.elapsed()).ok();
            Ok(value)
        };
        let own_duration = own_duration
            .map(Result::<Duration, _>::unwrap_or_default)
            .shared();
        let calls = requests.iter().map(async |request| {
            let peer = (self.peers.get(&request.key.operator_key)).ok_or(PeerError::Other)?;
            let expire_after = async |epoch_count| {
                sleep(self.epoch * epoch_count + own_duration.clone().await * PEER_SLOWDOWN_FACTOR)
                    .await
            };
            let PeerTask::Attest(id) = request.task else {
                return (self.call_peer(peer, request, expire_after(QUERY_TIMEOUT_EPOCHS))).await;
            };
            let call = self.call_peer(peer, request, expire_after(MANIFEST_TIMEOUT_EPOCHS));
            let lateness = async {
                own_duration
                    .clone()
                    .then(|_| sleep(self.epoch * LATE_MANIFEST_EPOCHS))
                    .await
            };
            self.await_manifest(peer, id.window_end > 0, call, lateness)
                .await
        });
        let calls = calls
            .enumerate()
            .map(async |(index, call)| match call.await {
                Ok(answer) => Ok(Some(answer)),
                // The other peers' replies tell whether the wallet can replace this one.
                Err(PeerError::Overloaded) if self.has_available_group() => Ok(None),
                Err(PeerError::Overloaded) => Err(Err(build_overload_error())),
                Err(PeerError::NotFound) if has_old_window && !self.has_available_group() => {
                    let detail = "a peer no longer has the window of the manifest".into();
                    Err(Err(ApiError::NotFound { detail }))
                }
                Err(PeerError::NotFound | PeerError::Other) => Err(name_peer(index)),
            });
        tokio::try_join!(run_own_part, try_join_all(calls))
            .map_or_else(|reply| reply, |parts| Ok(Ok(parts)))
    }

    /// Awaits `call`, which attests a manifest, unless `peer` is late and can be replaced. So the tables of one
    /// operator that is behind delay few syncs, and none by more than `lateness`.
    async fn await_manifest(
        &self,
        peer: &Peer,
        has_window: bool,
        call: impl Future<Output = Result<Vec<u8>, PeerError>>,
        lateness: impl Future<Output = ()>,
    ) -> Result<Vec<u8>, PeerError> {
        let mut call = pin!(call);
        if !(self.is_late(peer) && self.has_available_group()) {
            tokio::select! {
                biased;
                result = &mut call => {
                    if result.is_ok() && has_window {
                        peer.last_late_manifest.clear();
                    }
                    return result;
                }
                () = lateness => peer.last_late_manifest.record_event(),
            }
            if !self.has_available_group() {
                return call.await;
            }
        }
        self.metrics.table_failures.count_event("peer_late");
        Err(PeerError::Other)
    }

    /// Tries the operator's gateways in turn until one answers, [`MAX_REFUSAL_COUNT`] refuse, or `expiry` completes.
    async fn call_peer(
        &self,
        peer: &Peer,
        request: &PeerRequest,
        expiry: impl Future<Output = ()>,
    ) -> Result<Vec<u8>, PeerError> {
        let (gateways, preferred_index, mut expiry) =
            (&peer.gateways, &peer.preferred_index, pin!(expiry));
        let (mut error, mut refusal_count) = (PeerError::Other, 0);
        // However many gateways of the operator are silent, they delay a call only once.
        let silent_timeout = sleep(self.epoch / SILENT_TIMEOUT_DIVISOR).shared();
        for index in peer.sort_gateways(self.epoch) {
            let gateway = &gateways[index];
            let (client, mut is_silent) = (&gateway.client, gateway.is_silent.clone());
            let call = client.call_with_payload(ANSWER_PEER_METHOD, request, Duration::ZERO);
            let wait_for_silence = async {
                silent_timeout.clone().await;
                drop(is_silent.wait_for(|&is_silent| is_silent).await);
            };
            let (cause, has_expired) = tokio::select! {
                result = gateway.pending_calls.run_call(call) => match result {
                    Ok(answer) => {
                        gateway.last_reply.record_event();
                        return Ok(answer);
                    }
                    Err(ApiError::NotFound { .. }) => {
                        (error, refusal_count) = (PeerError::NotFound, refusal_count + 1);
                        ("peer_behind", false)
                    }
                    Err(ApiError::Overloaded { .. }) => {
                        (error, refusal_count) = (PeerError::Overloaded, refusal_count + 1);
                        ("peer_overloaded", false)
                    }
                    Err(_) => ("peer_failed", false),
                },
                () = wait_for_silence => ("peer_silent", false),
                () = &mut expiry => ("peer_slow", true),
            };
            self.metrics.table_failures.count_event(cause);
            preferred_index.store((index + 1) % gateways.len(), Ordering::Relaxed);
            if has_expired || refusal_count == MAX_REFUSAL_COUNT {
                break;
            }
        }
        peer.last_failure.record_event();
        Err(error)
    }
}

fn build_overload_error() -> ApiError {
    ApiError::Overloaded {
        detail: format!("fewer than {QUERY_OPERATOR_COUNT} operators have time for a query"),
    }
}

async fn probe_gateway(
    client: GatewayClient,
    is_silent: watch::Sender<bool>,
    last_reply: Arc<LastEvent>,
    epoch: Duration,
) -> Task {
    loop {
        let result = timeout(epoch * PROBE_TIMEOUT_EPOCHS, client.get_health()).await;
        match result {
            Err(_) => _ = is_silent.send_replace(true),
            // This can be the timeout of a connection that an earlier probe has started.
            Ok(Err(ApiError::Unreachable { .. })) => {}
            Ok(_) => {
                is_silent.send_replace(false);
                last_reply.record_event();
            }
        }
        if result.is_ok() {
            sleep(epoch / 2).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use shardnote_api::proto::{Payload, tables_server};
    use shardnote_api::server::{ServerOptions, serve_router};
    use shardnote_pir::messages::{ManifestId, SealedKey};
    use shardnote_pir::{Cursor, Scope};
    use shardnote_protocol::network::NETWORK_FILE_VERSION;
    use shardnote_protocol::testing::TestNetwork;
    use tokio::net::TcpListener;
    use tokio::sync::Notify;
    use tonic::service::Routes;
    use tonic::{Request, Response, Status};

    use super::*;

    type Reply = Result<Response<Payload>, Status>;

    struct MockPeer {
        refusal: Option<Status>,
        call_count: Arc<AtomicUsize>,
        /// It answers only after a notification, and counts its calls.
        delay: Option<Arc<(Notify, AtomicUsize)>>,
    }

    #[tonic::async_trait]
    impl tables_server::Tables for MockPeer {
        async fn get_manifest(&self, _: Request<Payload>) -> Reply {
            unreachable!("a peer gets no call of a wallet")
        }

        async fn query(&self, _: Request<Payload>) -> Reply {
            unreachable!("a peer gets no call of a wallet")
        }

        async fn answer_peer(&self, _: Request<Payload>) -> Reply {
            if let Some((notify, call_count)) = self.delay.as_deref() {
                call_count.fetch_add(1, Ordering::Relaxed);
                notify.notified().await;
            }
            self.call_count.fetch_add(1, Ordering::Relaxed);
            match self.refusal.clone() {
                Some(status) => Err(status),
                None => Ok(Response::new(Payload::from_value(&vec![7u8]))),
            }
        }
    }

    /// Returns the peers of operator 0, and a request for each of the operators 1 to 3. Operator 3 has `delay`.
    async fn start_peers(
        operator_count: u8,
        overloaded_indexes: &[u8],
        delay: Option<Arc<(Notify, AtomicUsize)>>,
    ) -> (Peers, [PeerRequest; 3], JoinSet<Task>) {
        let create_mock = |index| MockPeer {
            refusal: (overloaded_indexes.contains(&index))
                .then(|| Status::resource_exhausted("its queue is full")),
            call_count: Arc::default(),
            delay: delay.clone().filter(|_| index == 3),
        };
        let (peers, requests, tasks) = start_mocks(operator_count, 1, create_mock).await;
        if overloaded_indexes.contains(&0) {
            peers.record_own_refusal();
        }
        (peers, requests, tasks)
    }

    /// Like [`start_peers`]. The `gateway_count` gateways of an operator share its mock.
    async fn start_mocks(
        operator_count: u8,
        gateway_count: usize,
        create_mock: impl Fn(u8) -> MockPeer,
    ) -> (Peers, [PeerRequest; 3], JoinSet<Task>) {
        let keys = Vec::from_iter((0..operator_count).map(|i| OperatorKey::from_seed(&[i; 32])));
        let (mut listeners, mut operators, mut tasks) = (Vec::new(), Vec::new(), JoinSet::new());
        for (index, key) in keys.iter().enumerate() {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
            let url = format!("http://{}", listeners[index].local_addr().unwrap());
            operators.push(key.to_operator(format!("operator-{index}"), vec![url; gateway_count]));
        }
        let network = Network {
            format_version: NETWORK_FILE_VERSION,
            gateways: Vec::new(),
            operators,
            nodes: Vec::new(),
            key_changes: Vec::new(),
            genesis: TestNetwork::new(1, 1, 1).genesis,
        };
        for ((listener, key), index) in listeners.into_iter().zip(&keys).zip(0..) {
            let mut options = ServerOptions::default();
            crate::config::add_network_options(&mut options, &network, Some(key));
            let routes = Routes::new(tables_server::TablesServer::new(create_mock(index)));
            tasks.spawn(serve_router(listener, routes.into_axum_router(), options).map(Ok));
        }
        let (options, metrics) = (ClientOptions::default(), Arc::default());
        let mut peers = Peers::start(&network, &keys[0], &options, &metrics, &mut tasks);
        // No refusal expires on a slow machine.
        peers.epoch = Duration::from_secs(60);
        let requests = [1, 2, 3].map(|index| PeerRequest {
            key: SealedKey {
                operator_key: keys[index].encryption_key().0,
                ..SealedKey::default()
            },
            task: PeerTask::Attest(ManifestId {
                scope: Scope::Sync(Cursor::FirstLeaf(0)),
                minted_page_count: 0,
                window_end: 1,
                payer_shard: None,
            }),
        });
        (peers, requests, tasks)
    }

    /// Returns which peers have not failed.
    async fn forward_requests(
        peers: &Peers,
        requests: &[PeerRequest],
    ) -> Result<Vec<bool>, ApiError> {
        let reply = peers.forward_during(requests, true, async { Ok(()) });
        Ok(match reply.await? {
            Ok(((), answers)) => answers.iter().map(Option::is_some).collect(),
            Err(failure) => (0..3).map(|index| index != failure.peer_index).collect(),
        })
    }

    async fn forward_call(
        operator_count: u8,
        overloaded_indexes: &[u8],
    ) -> Result<Vec<bool>, ApiError> {
        let (peers, requests, _tasks) = start_peers(operator_count, overloaded_indexes, None).await;
        forward_requests(&peers, &requests).await
    }

    /// Returns 4 peers with 8 gateways each, and the number of calls of each operator.
    async fn start_large_peers(
        first_refusal: Option<Status>,
    ) -> (
        Peers,
        [PeerRequest; 3],
        JoinSet<Task>,
        [Arc<AtomicUsize>; 5],
    ) {
        let call_counts = <[Arc<AtomicUsize>; 5]>::default();
        let create_mock = |index| MockPeer {
            refusal: first_refusal.clone().filter(|_| index == 1),
            call_count: Arc::clone(&call_counts[usize::from(index)]),
            delay: None,
        };
        let (peers, requests, tasks) = start_mocks(5, 8, create_mock).await;
        (peers, requests, tasks, call_counts)
    }

    fn mark_silent(peers: &mut Peers, operator_index: u8) {
        let key = OperatorKey::from_seed(&[operator_index; 32]).encryption_key();
        let peer = peers.peers.get_mut(&key.0).unwrap();
        peer.last_failure.record_event();
        for gateway in &mut peer.gateways {
            gateway.is_silent = watch::channel(true).1;
        }
    }

    #[tokio::test]
    async fn a_silent_peer_is_named_without_any_work_unless_a_query_needs_it() {
        let (mut peers, requests, _tasks, call_counts) = start_large_peers(None).await;
        mark_silent(&mut peers, 2);
        let reply = peers.forward_during(&requests, false, std::future::pending::<Result<(), _>>());
        assert_eq!(
            reply.now_or_never(),
            Some(Ok(Err(PeerFailure { peer_index: 1 })))
        );
        mark_silent(&mut peers, 4);
        assert_eq!(forward_requests(&peers, &requests).await, Ok(vec![true; 3]));
        let call_counts = call_counts.map(|count| count.load(Ordering::Relaxed));
        assert_eq!(call_counts, [0, 1, 1, 1, 0]);
    }

    #[tokio::test]
    async fn a_peer_without_an_old_window_is_asked_twice_and_named_only_if_it_has_a_replacement() {
        let refusal = Status::not_found("it has no time to build the window again");
        let (mut peers, requests, _tasks, call_counts) = start_large_peers(Some(refusal)).await;
        let answers = forward_requests(&peers, &requests).await;
        assert_eq!(answers, Ok(vec![false, true, true]));
        assert_eq!(call_counts[1].load(Ordering::Relaxed), 2);
        mark_silent(&mut peers, 4);
        // With a current window the peer is only behind, so the wallet keeps its manifest.
        let reply = peers.forward_during(&requests, false, async { Ok(()) });
        assert_eq!(reply.await, Ok(Err(PeerFailure { peer_index: 0 })));
        let result = forward_requests(&peers, &requests).await;
        assert!(
            matches!(result, Err(ApiError::NotFound { .. })),
            "{result:?}"
        );
    }

    /// The mock peers have no health service, so they refuse every probe.
    #[tokio::test]
    async fn a_refused_probe_ends_the_silence_of_a_gateway() {
        let (peers, requests, mut tasks) = start_peers(4, &[], None).await;
        let client = &peers.peers[&requests[0].key.operator_key].gateways[0].client;
        let (sender, mut is_silent) = watch::channel(true);
        tasks.spawn(probe_gateway(
            client.clone(),
            sender,
            Arc::default(),
            peers.epoch,
        ));
        let wait = is_silent.wait_for(|is_silent| !is_silent);
        assert!(timeout(Duration::from_secs(30), wait).await.is_ok());
    }

    #[tokio::test]
    async fn a_late_peer_is_named_at_once_only_if_the_wallet_can_replace_it() {
        for (operator_count, expected_answer, expected_call_count) in [(5, false, 1), (4, true, 2)]
        {
            let delay = Arc::<(Notify, AtomicUsize)>::default();
            let (peers, requests, _tasks) =
                start_peers(operator_count, &[], Some(delay.clone())).await;
            let peer = &peers.peers[&requests[2].key.operator_key];
            let call = peers.call_peer(peer, &requests[2], std::future::pending());
            let become_late = async {
                while delay.1.load(Ordering::Relaxed) == 0 {
                    sleep(Duration::from_millis(1)).await;
                }
            };
            let mut manifest = pin!(peers.await_manifest(peer, true, call, become_late));
            let result = tokio::select! {
                biased;
                result = &mut manifest => result,
                () = async { while !peers.is_late(peer) { sleep(Duration::from_millis(1)).await } } => {
                    delay.0.notify_one();
                    manifest.await
                }
            };
            assert_eq!(result.is_ok(), expected_answer);
            assert!(peers.is_late(peer));
            delay.0.notify_one();
            let answers = forward_requests(&peers, &requests).await;
            assert_eq!(answers, Ok(vec![true, true, expected_answer]));
            assert_eq!(delay.1.load(Ordering::Relaxed), expected_call_count);
            assert_eq!(peers.is_late(peer), !expected_answer);
            if !expected_answer {
                // A named peer cancels the other calls, so only the wallet's next call shows their answers.
                let (mut requests, key) = (requests, OperatorKey::from_seed(&[4; 32]));
                requests[2].key.operator_key = key.encryption_key().0;
                assert_eq!(forward_requests(&peers, &requests).await, Ok(vec![true; 3]));
            }
        }
    }

    #[tokio::test]
    async fn an_overloaded_peer_counts_as_failed_only_if_the_wallet_can_replace_it() {
        assert_eq!(forward_call(5, &[0]).await, Ok(vec![true; 3]));
        assert_eq!(forward_call(5, &[2]).await, Ok(vec![true, false, true]));
        for (operator_count, overloaded_indexes) in [(5, &[1, 2][..]), (5, &[0, 2]), (4, &[2])] {
            let result = forward_call(operator_count, overloaded_indexes).await;
            assert!(
                matches!(result, Err(ApiError::Overloaded { .. })),
                "operator_count={operator_count} overloaded_indexes={overloaded_indexes:?} result={result:?}"
            );
        }
    }
}
