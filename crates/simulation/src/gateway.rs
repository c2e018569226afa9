//! The transport on which the gateway's production forwarding reaches simulated nodes.

use std::{
    future::pending,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use commonware_runtime::{Clock, deterministic::Context};
use commonware_utils::SystemTimeExt;
use shardnote_api::{NodeHandler, SubmitOrigin, SubmitResult};
use shardnote_gateway::forwarding::{ForwardingIo, NodeRequest};
use shardnote_node::{NodeHandle, testing::list_peers};
use shardnote_protocol::{chain::ChainId, genesis::MAX_FAULTY_COUNT, transaction::Transaction};

use super::nodes::Nodes;

/// Carries a batch of one transaction.
pub struct SimulatedIo {
    context: Context,
    /// By node index. A node without a handle is silent.
    handles: Vec<Option<Arc<NodeHandle>>>,
    transaction: Arc<Transaction>,
}

impl SimulatedIo {
    /// A fault also separates its nodes from the gateway, unless too few other nodes remain.
    pub fn new(context: Context, nodes: &Nodes, transaction: Arc<Transaction>) -> Self {
        let peers = list_peers(ChainId::Shard(transaction.effects.shard));
        let other_count = peers.clone().filter(|peer| !nodes.is_victim(*peer)).count();
        let handles = peers.map(|peer| {
            let node = nodes.cluster.nodes.get(&peer)?;
            (other_count <= MAX_FAULTY_COUNT || !nodes.is_victim(peer))
                .then(|| node.services.clone())
        });
        Self {
            context,
            handles: handles.collect(),
            transaction,
        }
    }
}

impl ForwardingIo for SimulatedIo {
    fn time_ms(&self) -> u64 {
        self.context.current().epoch_millis()
    }

    async fn sleep_until(&self, time_ms: u64) {
        (self
            .context
            .sleep_until(UNIX_EPOCH + Duration::from_millis(time_ms)))
        .await;
    }

    async fn send_request(&self, request: &NodeRequest) -> Vec<SubmitResult> {
        let Some(handle) = &self.handles[request.node_index] else {
            return pending().await;
        };
        let origin = SubmitOrigin {
            is_backup: request.is_backup,
            ..SubmitOrigin::from_operator(0)
        };
        (handle.submit_transactions(origin, vec![(*self.transaction).clone()])).await
    }
}
