//! Asks one node for its health without letting a slow answer delay a report.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use shardnote_api::NodeClient;
use shardnote_health::NodeHealth;
use shardnote_protocol::chain::ChainId;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

/// An answer serves reports for this many epochs, which is as long as a block counts as recent.
const ANSWER_LIFETIME_EPOCHS: u32 = 5;
/// A node that was too slow for a report is polled for this many epochs, for the next report.
const POLLING_EPOCH_COUNT: u32 = 20;

pub struct NodeProbe {
    client: NodeClient,
    chain: ChainId,
    signer_index: u8,
    epoch: Duration,
    /// The result of the request that ended last, if it succeeded.
    last_answer: Mutex<Option<(Instant, NodeHealth)>>,
    /// Holds at most one task.
    poller: Mutex<JoinSet<()>>,
}

impl NodeProbe {
    pub fn new(client: NodeClient, chain: ChainId, signer_index: u8, epoch: Duration) -> Arc<Self> {
        Arc::new(Self {
            client,
            chain,
            signer_index,
            epoch,
            last_answer: Mutex::default(),
            poller: Mutex::default(),
        })
    }

    /// Asks the node, and tells whether it has answered.
    async fn update_answer(self: Arc<Self>) -> bool {
        let request = self.client.get_member_health(self.chain, self.signer_index);
        let answer = request.await.ok().map(|health| (Instant::now(), health));
        let has_answer = answer.is_some();
        *self.last_answer.lock().expect("no update panics") = answer;
        has_answer
    }

    /// Starts a request, and returns the newest answer after at most one epoch.
    pub async fn fetch_health(self: Arc<Self>) -> Option<NodeHealth> {
        let mut request = tokio::spawn(self.clone().update_answer());
        if timeout(self.epoch, &mut request).await.is_err() {
            let probe = self.clone();
            let poll_node = async move {
                let mut has_answer = request.await.unwrap_or(false);
                while has_answer {
                    (has_answer, ()) =
                        tokio::join!(probe.clone().update_answer(), sleep(probe.epoch));
                }
            };
            let mut poller = JoinSet::new();
            poller.spawn(timeout(self.epoch * POLLING_EPOCH_COUNT, poll_node).map(drop));
            *self.poller.lock().expect("no update panics") = poller;
        }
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
