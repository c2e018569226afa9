//! Checks that the nodes themselves hold every block that the gateways served.

use std::{sync::Mutex, time::Duration};

use futures::{StreamExt, future::join_all};
use shardnote_api::{ClientOptions, NodeClient};
use shardnote_checker::{CheckedSegment, Checker, Replica};
use shardnote_protocol::{chain::ChainId, committee_tracker::CommitteeTracker, network::Network};
use tokio::time::{Instant, sleep, timeout};

/// A node must serve a further block within this time, so it may first repair a damaged one.
const READ_TIMEOUT_EPOCH_COUNT: u32 = 10;

/// Reads the replicas of one chain.
struct ReplicaReader<'a> {
    checker: Mutex<&'a mut Checker>,
    committees: &'a CommitteeTracker,
    heights: std::ops::Range<u64>,
    epoch: Duration,
    now_ms: u64,
}

/// Returns the answer of `/ready`, if the node is serving.
async fn probe_readiness(client: &NodeClient) -> Option<bool> {
    client.get_health().await.ok()?.get_history_claim()
}

impl ReplicaReader<'_> {
    /// Reads up to the first block that the node does not serve in time.
    async fn read_replica(&self, name: String, client: NodeClient) -> Replica {
        let mut replica = Replica::new(name);
        let mut is_ready = probe_readiness(&client).await;
        let read_timeout = self.epoch * READ_TIMEOUT_EPOCH_COUNT;
        let (mut next_height, mut progress_time) = (self.heights.start, Instant::now());
        while next_height < self.heights.end && progress_time.elapsed() < read_timeout {
            let start_height = next_height;
            next_height = self.read_blocks(&client, &mut replica, start_height).await;
            if next_height > start_height {
                progress_time = Instant::now();
            } else {
                sleep(self.epoch / 4).await;
            }
        }
        if is_ready == Some(false) {
            // The node may have completed its history during the read.
            sleep(self.epoch).await;
        }
        if is_ready != probe_readiness(&client).await {
            is_ready = None;
        }
        replica.is_ready = is_ready;
        replica
    }

    /// Reads one stream from `next_height`, and returns the height after its last block.
    async fn read_blocks(
        &self,
        client: &NodeClient,
        replica: &mut Replica,
        mut next_height: u64,
    ) -> u64 {
        let Ok(mut stream) = client.stream_blocks(next_height).await else {
            return next_height;
        };
        while next_height < self.heights.end
            && let Ok(Some(Ok(segment))) = timeout(self.epoch * 5, stream.next()).await
        {
            let (committees, end_height) = (self.committees.clone(), self.heights.end);
            let check =
                move || CheckedSegment::from_observed_blocks(&committees, segment, end_height);
            let segment = (tokio::task::spawn_blocking(check).await).expect("no check panics");
            next_height = segment.next_height().unwrap_or(next_height);
            let mut checker = self.checker.lock().expect("no reader panics");
            checker.observe_replica_segment(self.now_ms, replica, segment);
        }
        next_height
    }
}

/// Reads every observed block of the root, the zones and the owned shards from all their nodes.
pub(crate) async fn check_replicas(network: &Network, checker: &mut Checker, now_ms: u64) {
    let genesis = &network.genesis;
    let committees = CommitteeTracker::new(genesis.clone(), &network.key_changes);
    let owned_shards = checker.list_owned_shards();
    for chain in checker.genesis().list_chains() {
        let heights = checker.get_first_height(chain)..checker.get_next_height(chain);
        let is_foreign = matches!(chain, ChainId::Shard(shard) if !owned_shards.contains(&shard));
        if is_foreign || heights.is_empty() {
            continue;
        }
        let reader = ReplicaReader {
            checker: Mutex::new(checker),
            committees: &committees,
            heights: heights.clone(),
            epoch: Duration::from_millis(genesis.timing.epoch_ms),
            now_ms,
        };
        let nodes = network.list_endpoints(chain).into_iter().enumerate();
        let reads = nodes.filter_map(|(index, node)| {
            let client = NodeClient::new(&node.api_url, genesis.id(), &ClientOptions::default());
            Some(reader.read_replica(format!("{chain}-{index}"), client.ok()?))
        });
        let replicas = join_all(reads).await;
        checker.check_replicas(chain, heights.end, &replicas);
    }
}
