//! Asks one node for its health without letting a slow answer delay a report.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardnote_api::NodeClient;
use shardnote_health::NodeHealth;
use shardnote_protocol::chain::ChainId;
use tokio::time::{Instant, timeout};

/// An answer that came too late for its own report serves later ones for this many epochs.
const ANSWER_LIFETIME_EPOCHS: u32 = 20;

pub struct NodeProbe {
    client: NodeClient,
    chain: ChainId,
    signer_index: u8,
    epoch: Duration,
    /// The result of the request that ended last, if it succeeded.
    last_answer: Mutex<Option<(Instant, NodeHealth)>>,
}

impl NodeProbe {
    pub fn new(client: NodeClient, chain: ChainId, signer_index: u8, epoch: Duration) -> Arc<Self> {
        Arc::new(Self {
            client,
            chain,
            signer_index,
            epoch,
            last_answer: Mutex::default(),
        })
    }

    /// Starts a request, and returns the newest answer after at most one epoch.
    pub async fn fetch_health(self: Arc<Self>) -> Option<NodeHealth> {
        let probe = self.clone();
        let request = tokio::spawn(async move {
            let answer = (probe.client)
                .get_member_health(probe.chain, probe.signer_index)
                .await
                .ok();
            *probe.last_answer.lock().expect("no update panics") =
                answer.map(|health| (Instant::now(), health));
        });
        drop(timeout(self.epoch, request).await);
        let (answer_time, mut health) =
            self.last_answer.lock().expect("no update panics").clone()?;
        let age = answer_time.elapsed();
        // The answer's age is not the node's lag.
        health.head.timestamp_ms = health
            .head
            .timestamp_ms
            .saturating_add(age.as_millis() as u64);
        (age < self.epoch * ANSWER_LIFETIME_EPOCHS).then_some(health)
    }
}
