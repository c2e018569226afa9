//! Forwards query keys to the other operators of the network file, and to no other address.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use shardnote_api::{ApiError, ClientOptions, GatewayClient};
use shardnote_pir::messages::{PeerRequest, PublicKeyBytes};
use shardnote_pir::operator::PeerAnswers;
use shardnote_protocol::network::Network;
use shardnote_protocol::operator::OperatorKey;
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

/// The gateways of one operator.
struct Peer {
    /// Each with whether it is silent.
    gateways: Vec<(GatewayClient, watch::Receiver<bool>)>,
    /// The gateway that is tried first.
    preferred_index: AtomicUsize,
}

pub struct Peers {
    peers: BTreeMap<PublicKeyBytes, Peer>,
    epoch: Duration,
    metrics: Arc<WorkloadMetrics>,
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
            if operator.public_key == own_key.public_key() {
                continue;
            }
            let gateways = OperatorGateways::new(network, operator, Some(own_key), client_options);
            let gateways = gateways.clients.into_iter().map(|client| {
                let (sender, is_silent) = watch::channel(false);
                tasks.spawn(probe_gateway(client.clone(), sender, epoch));
                (client, is_silent)
            });
            let peer = Peer {
                gateways: gateways.collect(),
                preferred_index: AtomicUsize::new(0),
            };
            peers.insert(operator.encryption_key.0, peer);
        }
        Self {
            peers,
            epoch,
            metrics: metrics.clone(),
        }
    }

    /// Sends `requests` while `own_part` runs. If that fails, it cancels them. After it, a peer that
    /// is not silent has at least `timeout_epoch_count` epochs, because a retry repeats all 4 passes.
    pub async fn forward_during<T>(
        &self,
        requests: &[PeerRequest],
        timeout_epoch_count: u32,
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
            sleep(self.epoch * timeout_epoch_count + own_duration * PEER_SLOWDOWN_FACTOR).await;
        };
        let expiry = expiry.shared();
        let calls = requests
            .iter()
            .map(|request| self.call_peer(request, expiry.clone()));
        tokio::try_join!(run_own_part, join_all(calls).map(Ok))
    }

    /// Tries the operator's gateways in turn until one answers or `expiry` completes.
    async fn call_peer(
        &self,
        request: &PeerRequest,
        expiry: impl Future<Output = ()> + Clone,
    ) -> Option<Vec<u8>> {
        let Peer {
            gateways,
            preferred_index,
        } = self.peers.get(&request.key.operator_key)?;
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
                    Ok(answer) => return Some(answer),
                    Err(ApiError::NotFound { .. }) => ("peer_behind", false),
                    Err(ApiError::Overloaded { .. }) => ("peer_overloaded", false),
                    Err(_) => ("peer_failed", false),
                },
                () = wait_for_silence => ("peer_silent", false),
                () = expiry.clone() => ("peer_slow", true),
            };
            self.metrics.table_failures.count_event(cause);
            preferred_index.store((index + 1) % gateways.len(), Ordering::Relaxed);
            if has_expired {
                break;
            }
        }
        None
    }
}

async fn probe_gateway(
    client: GatewayClient,
    is_silent: watch::Sender<bool>,
    epoch: Duration,
) -> Task {
    loop {
        let result = timeout(epoch * PROBE_TIMEOUT_EPOCHS, client.get_health()).await;
        match result {
            // An error can be the timeout of a connection that an earlier probe has started.
            Ok(Err(_)) => {}
            _ => _ = is_silent.send_replace(result.is_err()),
        }
        if result.is_ok() {
            sleep(epoch / 2).await;
        }
    }
}
