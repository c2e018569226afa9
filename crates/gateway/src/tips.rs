//! Learns how far a chain really is, from the certified heads of its nodes.

use std::convert::Infallible;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use shardnote_api::NodeClient;
use shardnote_protocol::compact::ChainHead;
use shardnote_protocol::header::Header;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::GatewayError;
use crate::archive::Archive;
use crate::committee::{Committee, SAMPLE_SIZE};
use crate::continuity::{check_abandonment, has_conflicting_head};
use crate::monitoring::Monitor;

/// The highest verified head that was ahead of the archive when it arrived.
pub type CertifiedTip = Option<Arc<ChainHead>>;

/// Asks [`SAMPLE_SIZE`] nodes from `first_index` at once, and then the next node in each epoch. No
/// request waits for another, so a correct node answers within that many epochs. Fails once a recovery
/// record has abandoned the archive's newest block.
pub async fn poll_tips(
    committee: Arc<Committee>,
    archive: Arc<Archive>,
    monitor: Arc<Monitor>,
    first_index: usize,
    tip: watch::Sender<CertifiedTip>,
) -> Result<Infallible, GatewayError> {
    let chain = committee.chain;
    let mut clients = committee
        .clients
        .iter()
        .enumerate()
        .cycle()
        .skip(first_index);
    let (mut requests, mut request_count) = (FuturesUnordered::new(), SAMPLE_SIZE);
    let mut ticks = interval(committee.epoch);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = ticks.tick() => {
                for (node_index, client) in clients.by_ref().take(std::mem::replace(&mut request_count, 1)) {
                    requests.push(async move { (node_index, client.get_head().await) });
                }
            }
            Some((node_index, response)) = requests.next() => {
                let tip_height = tip.borrow().as_ref().map_or(0, |head| head.proof.header.height);
                let known_height = tip_height.max(archive.get_state(chain).height());
                let Ok::<ChainHead, _>(head) = response else { continue };
                monitor.record_node_contact(chain, node_index, true);
                check_abandonment(&archive, chain, &head)?;
                if has_conflicting_head(&archive, &committee, &head).await {
                    monitor.record_conflict(chain);
                } else if head.proof.header.height > known_height {
                    match head.verify(&archive.committees, chain) {
                        Ok(()) => {
                            monitor.record_certified_tip(&head.proof.header);
                            tip.send_replace(Some(Arc::new(head)));
                        }
                        Err(error) => {
                            tracing::warn!(%chain, %error, "a node sent a head that is not final");
                            monitor.record_invalid_response(chain);
                        }
                    }
                }
            }
        }
    }
}

/// Returns the highest certified block that the nodes show within an epoch. The restarted nodes of a
/// stopped chain serve no head, but they serve their histories.
pub async fn fetch_newest_header(committee: &Committee, archive: &Archive) -> Option<Header> {
    let Committee { chain, epoch, .. } = *committee;
    let fetch_header = |client: NodeClient| async move {
        let height = client.get_status().await.ok()?.height;
        let frame = client.get_frame(chain, height..height.checked_add(1)?, epoch);
        let proof = frame.await.ok()?.first()?.get_header_proof(0)?;
        proof.verify_tip(&archive.committees, chain).ok()?;
        Some(proof.header)
    };
    let calls =
        (committee.clients.iter().cloned()).map(|client| timeout(epoch, fetch_header(client)));
    let headers = join_all(Vec::from_iter(calls))
        .await
        .into_iter()
        .flatten()
        .flatten();
    headers.max_by_key(|header| header.height)
}
