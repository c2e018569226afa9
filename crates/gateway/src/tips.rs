//! Learns how far a chain really is, from the certified heads of its nodes.

use std::convert::Infallible;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardnote_protocol::compact::ChainHead;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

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
