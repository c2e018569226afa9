//! Forwards query keys to the other operators of the network file, and to no other address.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use shardnote_api::{ApiError, ClientOptions, GatewayClient};
use shardnote_pir::messages::{PeerRequest, PeerTask, PublicKeyBytes};
use shardnote_pir::operator::PeerAnswers;
use shardnote_protocol::network::Network;
use shardnote_protocol::operator::{OperatorKey, QUERY_OPERATOR_COUNT};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::Task;
use crate::committee::OperatorGateways;
use crate::monitoring::WorkloadMetrics;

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

/// When something has last happened.
#[derive(Default)]
struct LastEvent(Mutex<Option<Instant>>);

/// Why a peer has not answered.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerError {
    Overloaded,
    Other,
}

/// The gateways of one operator.
struct Peer {
    /// Each with whether it is silent.
    gateways: Vec<(GatewayClient, watch::Receiver<bool>)>,
    /// When a probe has last had a reply, or else the start.
    last_reply: Arc<LastEvent>,
    /// The gateway that is tried first.
    preferred_index: AtomicUsize,
    /// That of a call.
    last_failure: LastEvent,
    last_late_manifest: LastEvent,
}

pub struct Peers {
    peers: BTreeMap<PublicKeyBytes, Peer>,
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
            let last_reply = Arc::<LastEvent>::default();
            last_reply.record_event();
            let gateways = gateways.clients.into_iter().map(|client| {
                let (sender, is_silent) = watch::channel(false);
                tasks.spawn(probe_gateway(
                    client.clone(),
                    sender,
                    last_reply.clone(),
                    epoch,
                ));
                (client, is_silent)
            });
            let peer = Peer {
                gateways: gateways.collect(),
                preferred_index: AtomicUsize::new(0),
                last_reply,
                last_failure: LastEvent::default(),
                last_late_manifest: LastEvent::default(),
            };
            peers.insert(operator.encryption_key.0, peer);
        }
        Self {
            peers,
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
            peer.last_reply.is_within(duration)
                && !peer.last_failure.is_within(duration)
                && !self.is_late(peer)
        };
        let own_count = usize::from(!self.own_last_refusal.is_within(duration));
        own_count + self.peers.values().filter(is_available).count() >= QUERY_OPERATOR_COUNT
    }

    /// Sends `requests` while `own_part` runs. If that fails, it cancels them. After it, a peer that
    /// is not silent has several epochs, because a retry repeats all 4 passes.
    ///
    /// An overloaded or late peer counts as failed only if the wallet can replace it. Otherwise the call
    /// waits for a late one, and fails as overloaded for an overloaded one, so that the wallet backs off.
    pub async fn forward_during<T>(
        &self,
        requests: &[PeerRequest],
        own_part: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<(T, PeerAnswers), ApiError> {
        let (duration_sender, own_duration) = oneshot::channel();
        let run_own_part = async {
            let start_time = Instant::now();
            let value = own_part.await?;
            // The send fails if all peers have already answered.
            duration_sender.send(start_time.elapsed()).ok();
            Ok::<_, ApiError>(value)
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
        let (value, results) = tokio::try_join!(run_own_part, join_all(calls).map(Ok))?;
        let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
        if !errors.is_empty()
            && errors.iter().all(|&&error| error == PeerError::Overloaded)
            && !self.has_available_group()
        {
            return Err(ApiError::Overloaded {
                detail: format!(
                    "fewer than {QUERY_OPERATOR_COUNT} operators have time for a query"
                ),
            });
        }
        Ok((value, results.into_iter().map(Result::ok).collect()))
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

    /// Tries the operator's gateways in turn until one answers or `expiry` completes.
    async fn call_peer(
        &self,
        peer: &Peer,
        request: &PeerRequest,
        expiry: impl Future<Output = ()>,
    ) -> Result<Vec<u8>, PeerError> {
        let (gateways, preferred_index, mut expiry) =
            (&peer.gateways, &peer.preferred_index, pin!(expiry));
        let mut error = PeerError::Other;
        let first_index = preferred_index.load(Ordering::Relaxed);
        // However many gateways of the operator are silent, they delay a call only once.
        let silent_timeout = sleep(self.epoch / SILENT_TIMEOUT_DIVISOR).shared();
        for index in (first_index..gateways.len()).chain(0..first_index) {
            let (client, mut is_silent) = (&gateways[index].0, gateways[index].1.clone());
            let wait_for_silence = async {
                silent_timeout.clone().await;
                drop(is_silent.wait_for(|&is_silent| is_silent).await);
            };
            let (cause, has_expired) = tokio::select! {
                result = client.call_with_payload(ANSWER_PEER_METHOD, request, Duration::ZERO) => match result {
                    Ok(answer) => return Ok(answer),
                    Err(ApiError::NotFound { .. }) => ("peer_behind", false),
                    Err(ApiError::Overloaded { .. }) => {
                        error = PeerError::Overloaded;
                        ("peer_overloaded", false)
                    }
                    Err(_) => ("peer_failed", false),
                },
                () = wait_for_silence => ("peer_silent", false),
                () = &mut expiry => ("peer_slow", true),
            };
            self.metrics.table_failures.count_event(cause);
            preferred_index.store((index + 1) % gateways.len(), Ordering::Relaxed);
            if has_expired {
                break;
            }
        }
        peer.last_failure.record_event();
        Err(error)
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
        is_overloaded: bool,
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
            match self.is_overloaded {
                true => Err(Status::resource_exhausted("its queue is full")),
                false => Ok(Response::new(Payload::from_value(&vec![7u8]))),
            }
        }
    }

    /// Returns the peers of operator 0, and a request for each of the operators 1 to 3. Operator 3 has `delay`.
    async fn start_peers(
        operator_count: u8,
        overloaded_indexes: &[u8],
        delay: Option<Arc<(Notify, AtomicUsize)>>,
    ) -> (Peers, [PeerRequest; 3], JoinSet<Task>) {
        let keys = Vec::from_iter((0..operator_count).map(|i| OperatorKey::from_seed(&[i; 32])));
        let (mut listeners, mut operators, mut tasks) = (Vec::new(), Vec::new(), JoinSet::new());
        for (index, key) in keys.iter().enumerate() {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
            let url = format!("http://{}", listeners[index].local_addr().unwrap());
            operators.push(key.to_operator(format!("operator-{index}"), vec![url]));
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
            let is_overloaded = overloaded_indexes.contains(&index);
            let delay = delay.clone().filter(|_| index == 3);
            let routes = Routes::new(tables_server::TablesServer::new(MockPeer {
                is_overloaded,
                delay,
            }));
            tasks.spawn(serve_router(listener, routes.into_axum_router(), options).map(Ok));
        }
        let (options, metrics) = (ClientOptions::default(), Arc::default());
        let mut peers = Peers::start(&network, &keys[0], &options, &metrics, &mut tasks);
        // No refusal expires on a slow machine.
        peers.epoch = Duration::from_secs(60);
        if overloaded_indexes.contains(&0) {
            peers.record_own_refusal();
        }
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

    /// Returns which peers have answered.
    async fn forward_requests(
        peers: &Peers,
        requests: &[PeerRequest],
    ) -> Result<Vec<bool>, ApiError> {
        let ((), answers) = (peers.forward_during(requests, async { Ok(()) })).await?;
        Ok(answers.iter().map(Option::is_some).collect())
    }

    async fn forward_call(
        operator_count: u8,
        overloaded_indexes: &[u8],
    ) -> Result<Vec<bool>, ApiError> {
        let (peers, requests, _tasks) = start_peers(operator_count, overloaded_indexes, None).await;
        forward_requests(&peers, &requests).await
    }

    /// The mock peers have no health service, so they refuse every probe.
    #[tokio::test]
    async fn a_refused_probe_ends_the_silence_of_a_gateway() {
        let (peers, requests, mut tasks) = start_peers(4, &[], None).await;
        let (client, _) = &peers.peers[&requests[0].key.operator_key].gateways[0];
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
