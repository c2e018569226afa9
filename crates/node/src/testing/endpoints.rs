//! Lets the coordinator of a recovery reach simulated nodes and archives.

use super::Cluster;
use crate::{FinalizedChain, PeerId, RecordRequests};
use commonware_runtime::{Clock, Supervisor, deterministic::Context};
use shardnote_api::{
    ApiError, ChainTip,
    recovery::{RecoveryHandler, RecoveryRequest, RecoveryResponse},
};
use shardnote_history::History;
use shardnote_protocol::{block::Block, certificate::Segment, chain::ChainId, recovery::Source};
use shardnote_recovery::Endpoints;
use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

/// The nodes that ran when it was created. It reaches them whatever their links are.
pub struct ClusterEndpoints {
    context: Context,
    epoch: Duration,
    pub nodes: BTreeMap<PeerId, (RecordRequests, FinalizedChain)>,
    /// The root's blocks on zone nodes.
    pub root_histories: BTreeMap<PeerId, Arc<History>>,
    /// `None` is a gateway that does not answer.
    pub gateways: Vec<Option<Arc<History>>>,
}

impl<S> Cluster<S> {
    pub fn create_endpoints(&self) -> ClusterEndpoints {
        let nodes = self.nodes.iter();
        ClusterEndpoints {
            context: self.context.child("endpoints"),
            epoch: Duration::from_millis(self.network.genesis.timing.epoch_ms),
            nodes: (nodes
                .map(|(peer, node)| (*peer, (node.record_requests.clone(), node.chain.clone()))))
            .collect(),
            root_histories: (self
                .nodes
                .iter()
                .filter_map(|(peer, node)| Some((*peer, node.root_history.clone()?))))
            .collect(),
            gateways: Vec::new(),
        }
    }
}

impl ClusterEndpoints {
    fn get_history(&self, source: Source) -> Result<&History, ApiError> {
        let history = match source {
            Source::Node { chain, index } => {
                (self.nodes.get(&PeerId { chain, index })).map(|(_, chain)| chain.history())
            }
            Source::Gateway(index) => self.gateways[usize::from(index)].as_ref(),
            Source::Backup(_) | Source::Chain(_) => None,
        };
        history.map(Arc::as_ref).ok_or_else(|| create_error(source))
    }
}

fn create_error(source: Source) -> ApiError {
    let detail = format!("source={source} is stopped");
    ApiError::Unreachable { detail }
}

impl Endpoints for ClusterEndpoints {
    async fn call_node(
        &self,
        chain: ChainId,
        index: u8,
        request: RecoveryRequest,
    ) -> Result<RecoveryResponse, ApiError> {
        let node = self.nodes.get(&PeerId { chain, index });
        let (requests, _) = node.ok_or_else(|| create_error(Source::Node { chain, index }))?;
        requests.handle_recovery(0, request).await
    }

    fn list_archives(&self) -> Vec<Source> {
        (0..self.gateways.len() as u16)
            .map(Source::Gateway)
            .collect()
    }

    async fn fetch_tip(
        &self,
        archive: Source,
        chain: ChainId,
    ) -> Result<Option<ChainTip>, ApiError> {
        let history = self.get_history(archive)?;
        Ok((history.chain() == chain).then(|| ChainTip {
            chain,
            height: history.head_height(),
            timestamp_ms: history.head().map_or(0, |head| head.context.timestamp_ms),
            claimed_height: history.get_claimed_height().ok(),
        }))
    }

    async fn fetch_frame(
        &self,
        source: Source,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, ApiError> {
        if let (
            Source::Node {
                chain: seat_chain,
                index,
            },
            ChainId::Root,
        ) = (source, chain)
            && let Some(history) = self.root_histories.get(&PeerId {
                chain: seat_chain,
                index,
            })
        {
            return Ok(history.read_frame(heights));
        }
        let history = Some(self.get_history(source)?).filter(|history| history.chain() == chain);
        Ok(history
            .map(|history| history.read_frame(heights))
            .unwrap_or_default())
    }

    async fn sleep_one_epoch(&self) {
        self.context.sleep(self.epoch).await;
    }

    fn get_time_ms(&self) -> u64 {
        crate::runtime::get_time_ms(&self.context)
    }
}
