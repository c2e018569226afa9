//! Rule TICK-6: a wallet cannot tell a corrupt record from an absent one, so operators test each other.

use std::sync::Arc;

use futures::TryStreamExt;
use rand::seq::SliceRandom;
use rand::{RngExt, seq::IndexedRandom};
use shardnote_api::{ClientOptions, GatewayClient};
use shardnote_pir::{Operators, PEER_COUNT, QueryError, StandingQuery};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::operator::Operator;
use tokio::time::{sleep, timeout};

use super::StandingService;
use crate::archive::Archive;
use crate::monitoring::{Monitor, ProbeResult};
use crate::tables::Task;

const PAUSE_EPOCHS: std::ops::Range<u32> = 10..30;
/// A probe ends with its first table that is not empty, or after this time.
const PROBE_EPOCHS: u32 = 4;

/// Sends queries without a key through random groups of operators, as a wallet would.
pub async fn run_probes(
    service: Arc<StandingService>,
    archive: Arc<Archive>,
    monitor: Arc<Monitor>,
) -> Task {
    loop {
        let pause = service.epoch * rand::rng().random_range(PAUSE_EPOCHS);
        sleep(pause).await;
        let mut operators = service.peers.list_operators();
        operators.shuffle(&mut rand::rng());
        let Some(group) = operators.first_chunk() else {
            continue;
        };
        let mut result = ProbeResult::Unanswered;
        let probe = send_probe(group, &archive, &mut result);
        timeout(service.epoch * PROBE_EPOCHS, probe).await.ok();
        let names = group.each_ref().map(|operator| &operator.name);
        if result == ProbeResult::Corrupt {
            tracing::warn!(operators = ?names, "TICK-6: one of these operators corrupts standing queries");
        }
        names
            .iter()
            .for_each(|name| monitor.record_probe(name, result));
    }
}

/// Updates `result` as the replies arrive.
async fn send_probe(
    [entry, peers @ ..]: &[Operator; 1 + PEER_COUNT],
    archive: &Archive,
    result: &mut ProbeResult,
) -> Option<()> {
    let operators = Operators {
        network_id: *archive.genesis.id(),
        peer_keys: peers.each_ref().map(|peer| peer.encryption_key.0),
    };
    let after_epoch = archive.get_state(ChainId::Root).height();
    let (mut query, request) =
        StandingQuery::new(&operators, vec![None], after_epoch, &mut rand::rng()).ok()?;
    let url = entry.urls.choose(&mut rand::rng())?;
    let client = GatewayClient::new(url, &operators.network_id, &ClientOptions::default()).ok()?;
    let mut replies = client.open_standing_query(&request).await.ok()?;
    while matches!(result, ProbeResult::Unanswered | ProbeResult::Empty) {
        *result = match query.accept_reply(replies.try_next().await.ok()??) {
            Ok(None) => continue,
            Ok(Some(tick)) => match tick.are_empty_slots_zero {
                None => ProbeResult::Empty,
                Some(true) => ProbeResult::Correct,
                Some(false) => ProbeResult::Corrupt,
            },
            Err(QueryError::InvalidReply) => ProbeResult::Corrupt,
            Err(_) => return None,
        };
    }
    Some(())
}
