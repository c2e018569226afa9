//! Forwards query keys to the other listed operators, and to no other address.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use shardnote_api::server::OperatorRegistry;
use shardnote_api::{ApiError, ClientOptions, Credentials, GatewayClient, ServerId};
use shardnote_pir::messages::{PeerRequest, PublicKeyBytes};
use shardnote_pir::operator::PeerAnswers;
use shardnote_protocol::chain::NetworkId;
use shardnote_protocol::genesis::Genesis;
use shardnote_protocol::operator::{Operator, OperatorKey};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

const ANSWER_PEER_METHOD: &str = "/shardnote.v1.Tables/AnswerPeer";
/// Once the entry gateway has done its own part, a peer has this many epochs, plus
/// [`PEER_SLOWDOWN_FACTOR`] times the duration of that part.
const PEER_TIMEOUT_EPOCHS: u32 = 2;
const PEER_SLOWDOWN_FACTOR: u32 = 3;
/// A machine that sends nothing for this part of an epoch is raced against its operator's next one.
const HEDGES_PER_EPOCH: u32 = 2;
/// For this many epochs, a machine that failed where another one succeeded is tried last.
const BACKOFF_EPOCHS: u32 = 10;

/// One gateway of another operator.
struct Machine {
    client: GatewayClient,
    backoff_end: Mutex<Instant>,
}

/// The gateways of one operator. Each has all tables, so calls go to them in turn.
struct Peer {
    operator: Operator,
    machines: Vec<Machine>,
    call_count: AtomicUsize,
}

impl Peer {
    /// Returns the machines in the order in which the next call tries them.
    fn order_machines(&self) -> Vec<&Machine> {
        let now = Instant::now();
        let (mut machines, failed_machines): (Vec<_>, Vec<_>) = (self.machines.iter())
            .partition(|machine| *machine.backoff_end.lock().expect("no update panics") <= now);
        let first_index = self.call_count.fetch_add(1, Ordering::Relaxed) % machines.len().max(1);
        machines.rotate_left(first_index);
        machines.extend(failed_machines);
        machines
    }
}

type PeerMap = BTreeMap<PublicKeyBytes, Arc<Peer>>;

pub struct Peers {
    registry: Arc<OperatorRegistry>,
    network_id: NetworkId,
    own_key: OperatorKey,
    /// The sequence number of a list, and its peers.
    peers: Mutex<(Option<u32>, PeerMap)>,
    epoch: Duration,
}

impl Peers {
    pub fn new(registry: Arc<OperatorRegistry>, genesis: &Genesis, own_key: &OperatorKey) -> Self {
        Self {
            registry,
            network_id: *genesis.id(),
            own_key: own_key.clone(),
            peers: Mutex::default(),
            epoch: Duration::from_millis(genesis.timing.epoch_ms),
        }
    }

    /// Returns the operators that serve wallets, this one included.
    pub fn list_operators(&self) -> Vec<Operator> {
        let mut operators = self.registry.list().operators.clone();
        operators.retain(|operator| !operator.urls.is_empty());
        operators
    }

    /// Passes the peers of the newest operator list to `read`. An unchanged peer keeps its connections.
    fn read_peers<T>(&self, read: impl FnOnce(&PeerMap) -> T) -> T {
        let (sequence, peers) = &mut *self.peers.lock().expect("no update panics");
        let list = self.registry.list();
        if sequence.replace(list.sequence()) != Some(list.sequence()) {
            let operators = (list.operators.iter()).filter(|operator| {
                !operator.urls.is_empty() && operator.public_key != self.own_key.public_key()
            });
            let get_entry = |operator: &Operator| {
                let key = operator.encryption_key.0;
                let peer = peers.remove(&key).filter(|peer| peer.operator == *operator);
                (key, peer.unwrap_or_else(|| self.create_peer(operator)))
            };
            *peers = operators.map(get_entry).collect();
        }
        read(peers)
    }

    fn create_peer(&self, operator: &Operator) -> Arc<Peer> {
        let options = ClientOptions {
            credentials: Some(Credentials {
                key: self.own_key.clone(),
                server: ServerId::Gateway(operator.public_key),
            }),
            ..ClientOptions::default()
        };
        let create_machine = |url: &String| {
            let client = GatewayClient::new(url, &self.network_id, &options).inspect_err(
                |error| tracing::warn!(%error, operator.name, "an operator's URL is unusable"),
            );
            Some(Machine {
                client: client.ok()?,
                backoff_end: Mutex::new(Instant::now()),
            })
        };
        Arc::new(Peer {
            operator: operator.clone(),
            machines: operator.urls.iter().filter_map(create_machine).collect(),
            call_count: AtomicUsize::new(0),
        })
    }

    /// Sends `requests` while `own_part` runs. If that fails, it cancels them.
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
            Ok(value)
        };
        let expiry = async {
            let own_duration: Duration = own_duration.await.unwrap_or_default();
            sleep(self.epoch * PEER_TIMEOUT_EPOCHS + own_duration * PEER_SLOWDOWN_FACTOR).await;
        };
        let expiry = expiry.shared();
        let calls = requests.iter().map(|request| async {
            let request = &*request;
            let call = move |client: GatewayClient| async move {
                (client.call_with_payload(ANSWER_PEER_METHOD, request, Duration::ZERO)).await
            };
            tokio::select! {
                answer = self.call_operator(&request.key.operator_key, call) => answer,
                () = expiry.clone() => None,
            }
        });
        tokio::try_join!(run_own_part, join_all(calls).map(Ok))
    }

    /// Runs `call` on the machines of the operator with `encryption_key` until it succeeds on one.
    /// The next machine starts after an error, or while the last one is silent. There is no timeout.
    pub async fn call_operator<T, F>(
        &self,
        encryption_key: &PublicKeyBytes,
        call: impl Fn(GatewayClient) -> F,
    ) -> Option<T>
    where
        F: Future<Output = Result<T, ApiError>>,
    {
        let peer = self.read_peers(|peers| peers.get(encryption_key).cloned())?;
        let machines = peer.order_machines();
        let (mut calls, mut started_count) = (FuturesUnordered::new(), 0);
        let (index, value) = loop {
            let finished_call = match machines.get(started_count) {
                None => calls.next().await,
                Some(Machine { client, .. }) => {
                    let index = started_count;
                    started_count += 1;
                    calls.push(call(client.clone()).map(move |result| (index, result)));
                    match self.await_while_receiving(client, calls.next()).await {
                        Some(finished_call) => finished_call,
                        None => continue,
                    }
                }
            };
            if let (index, Ok(value)) = finished_call? {
                break (index, value);
            }
        };
        for machine in &machines[..index] {
            *machine.backoff_end.lock().expect("no update panics") =
                Instant::now() + self.epoch * BACKOFF_EPOCHS;
        }
        Some(value)
    }

    /// Awaits `future` while `client` receives answers to any call. Racing a machine that is only
    /// busy would double the load of its operator.
    async fn await_while_receiving<T>(
        &self,
        client: &GatewayClient,
        mut future: impl Future<Output = T> + Unpin,
    ) -> Option<T> {
        loop {
            let byte_count = client.transport().received_byte_count();
            match timeout(self.epoch / HEDGES_PER_EPOCH, &mut future).await {
                Err(_) if client.transport().received_byte_count() > byte_count => {}
                result => return result.ok(),
            }
        }
    }
}
