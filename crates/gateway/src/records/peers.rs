//! Opens the streams of a cohort at the other operators of the network file, and at no other address.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use shardnote_api::{ApiError, ClientOptions, GatewayClient};
use shardnote_pir::CohortRequest;
use shardnote_pir::messages::PublicKeyBytes;
use shardnote_protocol::network::Network;
use shardnote_protocol::operator::OperatorKey;
use tokio::time::{Instant, timeout};

use super::passes::AnswerStream;
use crate::committee::OperatorGateways;

const ANSWER_COHORT_METHOD: &str = "/shardnote.v1.Records/AnswerCohort";
/// For this many epochs after a failure, a gateway is tried only after the operator's others.
const BACKOFF_EPOCH_COUNT: u32 = 10;

/// The gateways of one operator, each with the time of its last failure.
struct Peer {
    gateways: Vec<(GatewayClient, Mutex<Option<Instant>>)>,
    cohort_count: AtomicUsize,
}

pub struct CohortPeers {
    peers: BTreeMap<PublicKeyBytes, Peer>,
    epoch: Duration,
}

impl CohortPeers {
    pub fn new(
        network: &Network,
        own_key: &OperatorKey,
        client_options: &ClientOptions,
        epoch: Duration,
    ) -> Self {
        let operators = (network.list_public_operators())
            .filter(|operator| operator.public_key != own_key.public_key());
        let peers = operators.map(|operator| {
            let gateways = OperatorGateways::new(network, operator, Some(own_key), client_options);
            let gateways = gateways
                .clients
                .into_iter()
                .map(|client| (client, Mutex::default()));
            let peer = Peer {
                gateways: gateways.collect(),
                cohort_count: AtomicUsize::new(0),
            };
            (operator.encryption_key.0, peer)
        });
        Self {
            peers: peers.collect(),
            epoch,
        }
    }

    /// Opens the stream of `request`. Consecutive cohorts use the operator's gateways in turn.
    pub async fn open_stream(&self, request: &CohortRequest) -> Result<AnswerStream, ApiError> {
        let mut error = ApiError::NotFound {
            detail: "the network file lists no gateway of the peer".into(),
        };
        let operator_key = request.queries.first().map(|(_, key)| key.operator_key);
        let Some(peer) = operator_key.and_then(|key| self.peers.get(&key)) else {
            return Err(error);
        };
        let (mut healthy, failed): (Vec<_>, Vec<_>) =
            peer.gateways.iter().partition(|(_, failed_at)| {
                let failed_at = *failed_at.lock().expect("no holder panics");
                failed_at.is_none_or(|time| time.elapsed() > self.epoch * BACKOFF_EPOCH_COUNT)
            });
        let first_index = peer.cohort_count.fetch_add(1, Ordering::Relaxed) % healthy.len().max(1);
        healthy.rotate_left(first_index);
        for (client, failed_at) in healthy.into_iter().chain(failed) {
            let call = client.stream_with_payload(ANSWER_COHORT_METHOD, request);
            error = match timeout(self.epoch, call).await {
                Ok(Ok(stream)) => return Ok(stream),
                Ok(Err(error)) => error,
                Err(_) => ApiError::Unreachable {
                    detail: format!("no response within timeout={:?}", self.epoch),
                },
            };
            *failed_at.lock().expect("no holder panics") = Some(Instant::now());
        }
        Err(error)
    }
}
