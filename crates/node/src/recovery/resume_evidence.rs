//! Finds the blocks of a stopped chain that only a gateway or the parent chain holds (rule RESUME-1).
//!
//! Once 7 nodes have lost their votes, a saved block may have no signer left. The heights that gateways
//! and parent nodes claim are not verified, because a false one can only delay the resume.

use super::{Recovery, message::Response, resume::Obstacle};
use crate::{NodeError, Phase, membership::PeerId, replica::Replica, runtime::Runtime};
use commonware_macros::select;
use futures::future::join_all;
use shardnote_api::GatewayClient;
use shardnote_protocol::{chain::ChainId, genesis::QUORUM_SIZE};

/// Returns the height of the newest block of `child` that the local chain cites or may still cite.
/// A node that does not vote may lack some of those, and returns `None`.
pub(super) fn get_child_height(replica: &Replica, child: ChainId) -> Option<u64> {
    if replica.chain.phase() != Phase::Voting {
        return None;
    }
    // A report moves from the source to the log and then to the state, so they are read in that order.
    let buffered_height = replica.source.get_report_height(child);
    let head_view = replica.chain.head().state.header.context.view;
    let blocks = replica.log.list_blocks_after(head_view);
    let head = replica.chain.head();
    let mut children = head.state.children().iter();
    let recorded_height = children.find(|progress| progress.chain == child)?.height;
    let logged_heights = (blocks.iter())
        .flat_map(|block| block.body.list_cited_proofs())
        .filter(|proof| proof.header.chain == child)
        .map(|proof| proof.header.height);
    Some(logged_heights.fold(recorded_height.max(buffered_height), u64::max))
}

impl<E: Runtime> Recovery<E> {
    /// Imports the blocks that gateways hold above the head. Returns the height that each gateway
    /// claims, or `None` for one that does not answer.
    pub(super) async fn import_from_gateways(&self) -> Result<Vec<Option<u64>>, NodeError> {
        let chain = self.replica.membership.local_peer.chain;
        let poll_gateway = async |gateway: &GatewayClient| {
            let tips = select! {
                result = gateway.list_chain_tips() => result.ok()?,
                _ = self.context.sleep(self.replica.timeouts().bulk_fetch) => return None,
            };
            Some(tips.iter().find(|tip| tip.chain == chain)?.height)
        };
        let heights = join_all(self.replica.gateways.iter().map(poll_gateway)).await;
        for (gateway, height) in self.replica.gateways.iter().zip(&heights) {
            (self.replay_gateway_blocks(gateway, height.unwrap_or(0))).await?;
        }
        Ok(heights)
    }

    /// Checks that every gateway and a quorum of the parent have answered, and none is above the head.
    pub(super) async fn check_evidence(
        &self,
        gateway_heights: &[Option<u64>],
    ) -> Result<(), Obstacle> {
        let check_height = |holder: String, height| {
            let head_height = self.replica.chain.head().height();
            (height <= head_height)
                .then_some(())
                .ok_or(Obstacle::MissingBlocks {
                    holder,
                    height,
                    head_height,
                })
        };
        for (gateway_index, height) in gateway_heights.iter().enumerate() {
            let height = height.ok_or(Obstacle::UnavailableGateway { gateway_index })?;
            check_height(format!("gateway_index={gateway_index}"), height)?;
        }
        let membership = &self.replica.membership;
        let Some(parent) = membership.genesis.get_parent(membership.local_peer.chain) else {
            return Ok(());
        };
        let poll_parent = async |peer: PeerId| match self.request_progress(peer).await {
            Response::ChildHeight(height) => Some((peer, height)),
            _ => None,
        };
        let mut peers = membership.neighbors.list_peers();
        peers.retain(|peer| peer.chain == parent);
        let answers = join_all(peers.into_iter().map(poll_parent)).await;
        let answer_count = answers.iter().flatten().count();
        for (peer, height) in answers.into_iter().flatten() {
            check_height(format!("peer={peer}"), height)?;
        }
        (answer_count >= QUORUM_SIZE)
            .then_some(())
            .ok_or(Obstacle::UnavailableParent {
                parent,
                answer_count,
            })
    }
}
