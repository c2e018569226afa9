//! Finds the blocks of a stopped chain that only a gateway or another chain holds (rule RESUME-1).
//!
//! Once 7 nodes have lost their votes, a saved block may have no signer left. The heights that gateways
//! and other nodes claim are not verified, because a false one can only delay the resume.

use super::{Recovery, client::RecoveryClient, message::Response, resume::Obstacle};
use crate::{NodeError, Phase, membership::PeerId, replica::Replica, runtime::Runtime};
use commonware_macros::select;
use futures::future::{join_all, try_join_all};
use shardnote_api::GatewayClient;
use shardnote_protocol::{
    chain::ChainId,
    genesis::{COMMITTEE_SIZE, QUORUM_SIZE},
};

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

/// Returns the newest root block that the node has received, or that its chain cites or may still cite.
/// A node that is not caught up has it in its log, so this holds in every phase.
fn get_seal_height(replica: &Replica) -> u64 {
    let received_height = replica.chain.received_seal_height();
    let blocks = replica.log.list_blocks_after(0);
    let head = replica.chain.head();
    let headers = (blocks.iter().map(|block| &block.header)).chain([&head.state.header]);
    let minted_heights = headers.flat_map(|header| {
        let statuses = header
            .zone_summary()
            .into_iter()
            .flat_map(|zone| &zone.shards);
        (statuses.copied().chain(header.shard_status())).map(|status| status.minted_epoch)
    });
    minted_heights.fold(received_height, u64::max)
}

/// Returns the height of the newest root block that the node or a chain below it holds, with the node
/// that has reported it. Fails with a child of which fewer than 7 nodes answer, and their number.
pub(super) async fn find_newest_seal<E: Runtime>(
    replica: &Replica,
    client: &RecoveryClient<E>,
) -> Result<(u64, PeerId), (ChainId, usize)> {
    let own_chain = replica.membership.local_peer.chain;
    // A zone node must answer within the timeout of the root's request.
    let timeout = replica.timeouts().bulk_fetch / if own_chain == ChainId::Root { 1 } else { 2 };
    let poll_child = async |chain| {
        let peers = (0..COMMITTEE_SIZE as u8).map(|index| PeerId { chain, index });
        let poll_peer = async |peer| match client.request_progress(peer, timeout).await {
            Response::ChildHeight(height) => Some((height, peer)),
            _ => None,
        };
        let seals = Vec::from_iter(join_all(peers.map(poll_peer)).await.into_iter().flatten());
        let answer_count = seals.len();
        (answer_count >= QUORUM_SIZE)
            .then_some(seals)
            .ok_or((chain, answer_count))
    };
    let children = replica.membership.genesis.list_children(own_chain);
    let seals = try_join_all(children.map(poll_child)).await?;
    let local_seal = (get_seal_height(replica), replica.membership.local_peer);
    Ok((seals.into_iter().flatten()).fold(local_seal, Ord::max))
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

    /// Checks that every gateway and a quorum of the parent have answered, and none is above the head. On
    /// the root, a quorum of every other chain takes the place of the parent.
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
            let result = find_newest_seal(&self.replica, &self.client).await;
            let (height, peer) = result
                .map_err(|(zone, answer_count)| Obstacle::UnavailableZone { zone, answer_count })?;
            return check_height(format!("peer={peer} or a node of its shards"), height);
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
