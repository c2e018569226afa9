//! Forwards query keys to the other operators of the network file, and to no other address.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use shardnote_api::{ApiError, ClientOptions, GatewayClient};
use shardnote_pir::messages::{PeerRequest, PublicKeyBytes};
use shardnote_pir::operator::PeerAnswers;
use shardnote_protocol::network::Network;
use shardnote_protocol::operator::OperatorKey;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::committee::OperatorGateways;

const ANSWER_PEER_METHOD: &str = "/shardnote.v1.Tables/AnswerPeer";
/// Once the entry gateway has done its own part, a peer has this many epochs, plus
/// [`PEER_SLOWDOWN_FACTOR`] times the duration of that part.
const PEER_TIMEOUT_EPOCHS: u32 = 2;
const PEER_SLOWDOWN_FACTOR: u32 = 3;

/// The gateways of one operator.
struct Peer {
    clients: Vec<GatewayClient>,
    /// The client that is tried first.
    preferred_index: AtomicUsize,
}

pub struct Peers {
    peers: BTreeMap<PublicKeyBytes, Peer>,
    epoch: Duration,
}

impl Peers {
    pub fn new(
        network: &Network,
        own_key: &OperatorKey,
        client_options: &ClientOptions,
        epoch: Duration,
    ) -> Self {
        let mut peers = BTreeMap::new();
        for operator in network.list_public_operators() {
            if operator.public_key == own_key.public_key() {
                continue;
            }
            let peer = Peer {
                clients: OperatorGateways::new(network, operator, Some(own_key), client_options)
                    .clients,
                preferred_index: AtomicUsize::new(0),
            };
            peers.insert(operator.encryption_key.0, peer);
        }
        Self { peers, epoch }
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
            clients,
            preferred_index,
        } = self.peers.get(&request.key.operator_key)?;
        let first_index = preferred_index.load(Ordering::Relaxed);
        for index in (first_index..clients.len()).chain(0..first_index) {
            let has_expired = tokio::select! {
                result = clients[index].call_with_payload(ANSWER_PEER_METHOD, request, Duration::ZERO) => match result {
                    Ok(answer) => return Some(answer),
                    Err(_) => false,
                },
                () = expiry.clone() => true,
            };
            preferred_index.store((index + 1) % clients.len(), Ordering::Relaxed);
            if has_expired {
                break;
            }
        }
        None
    }
}
