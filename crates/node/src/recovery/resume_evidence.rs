//! Finds the blocks of a stopped chain that only a gateway or another chain holds (rule RESUME-1).
//!
//! Once 7 nodes have lost their votes, a saved block may have no signer left. The heights that gateways
//! and other nodes claim are not verified, because a false one can only delay the resume. A false
//! view counts only if no correct node knows the view at that height.

use super::{
    Recovery,
    client::RecoveryClient,
    message::{Request, Response},
    resume::{Obstacle, check_held_height},
};
use crate::{
    FinalizedChain, NodeError, Phase,
    chain::{CitedBlock, list_cited_blocks},
    log::Log,
    membership::PeerId,
    replica::Replica,
    runtime::Runtime,
};
use commonware_macros::select;
use futures::{
    StreamExt,
    future::{join_all, ready, try_join_all},
    stream::FuturesUnordered,
};
use shardnote_api::GatewayClient;
use shardnote_protocol::{
    block::Block,
    chain::ChainId,
    genesis::{COMMITTEE_SIZE, QUORUM_SIZE},
};
use std::collections::BTreeMap;

/// Returns the contents of [`Response::LoggedBlocks`].
pub(super) fn list_logged_views(chain: &FinalizedChain, log: &Log) -> Vec<(u64, u64)> {
    let blocks = log.list_blocks_after(chain.head().state.header.context.view);
    let contexts = blocks.iter().map(|block| block.header.context);
    Vec::from_iter(contexts.map(|context| (context.view, context.parent_view)))
}

/// Returns the newest block of `chain` from `min_height` that is cited by the finalized chain or by
/// `logged_blocks`.
fn find_cited_block(
    replica: &Replica,
    logged_blocks: &[Block],
    chain: ChainId,
    min_height: u64,
) -> CitedBlock {
    (logged_blocks.iter().flat_map(list_cited_blocks))
        .filter_map(|(other, block)| (other == chain).then_some(block))
        .chain([replica.chain.get_cited_block(chain)])
        .fold(CitedBlock::from_height(min_height), Ord::max)
}

/// Returns the newest block of `child` that the local chain cites or may still cite.
/// A node that does not vote may lack some of those, and returns `None`.
pub(super) fn get_child_height(replica: &Replica, child: ChainId) -> Option<CitedBlock> {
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
    let height = recorded_height.max(buffered_height);
    Some(find_cited_block(replica, &blocks, child, height))
}

/// Returns the newest root block that the node has received, or that its chain cites or may still cite.
/// A node that is not caught up has it in its log, so this holds in every phase.
fn get_sealed_block(replica: &Replica) -> CitedBlock {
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
    let height = minted_heights.fold(received_height, u64::max);
    find_cited_block(replica, &blocks, ChainId::Root, height)
}

/// Returns the newest root block that the node or a chain below it holds, with the node
/// that has reported it. Fails with a child of which fewer than 7 nodes answer, and their number.
pub(super) async fn find_newest_seal<E: Runtime>(
    context: &E,
    replica: &Replica,
    client: &RecoveryClient<E>,
) -> Result<(CitedBlock, PeerId), (ChainId, usize)> {
    let own_chain = replica.membership.local_peer.chain;
    let (timeout, epoch) = (replica.timeouts().bulk_fetch, replica.timeouts().epoch);
    let poll_child = async |chain| {
        let peers = (0..COMMITTEE_SIZE as u8).map(|index| PeerId { chain, index });
        let poll_peer = async |peer| match client.request_progress(peer, timeout).await {
            Response::ChildHeight(block) => Some((block, peer)),
            _ => None,
        };
        let mut answers = FuturesUnordered::from_iter(peers.map(poll_peer)).filter_map(ready);
        let mut seals: Vec<_> = answers.by_ref().take(QUORUM_SIZE).collect().await;
        // A zone node must answer within the root's timeout, so this wait has no backoff.
        let late_answers = answers.take_until(context.sleep(epoch / 2));
        seals.extend(late_answers.collect::<Vec<_>>().await);
        let answer_count = seals.len();
        (answer_count >= QUORUM_SIZE)
            .then_some(seals)
            .ok_or((chain, answer_count))
    };
    let children = replica.membership.genesis.list_children(own_chain);
    let seals = try_join_all(children.map(poll_child)).await?;
    let local_seal = (get_sealed_block(replica), replica.membership.local_peer);
    Ok((seals.into_iter().flatten()).fold(local_seal, Ord::max))
}

impl<E: Runtime> Recovery<E> {
    /// Imports the blocks that gateways hold above the head. Returns the height that each gateway
    /// claims: 0 if it does not follow the chain, and `None` for one that does not answer.
    pub(super) async fn import_from_gateways(&self) -> Result<Vec<Option<u64>>, NodeError> {
        let chain = self.replica.membership.local_peer.chain;
        let poll_gateway = async |gateway: &GatewayClient| {
            let tips = select! {
                result = gateway.list_chain_tips() => result.ok()?,
                _ = self.context.sleep(self.replica.timeouts().bulk_fetch) => return None,
            };
            let tip = tips.iter().find(|tip| tip.chain == chain);
            tip.map_or(Some(0), |tip| tip.claimed_height)
        };
        let heights = join_all(self.replica.gateways.iter().map(poll_gateway)).await;
        for (gateway, height) in self.replica.gateways.iter().zip(&heights) {
            (self.replay_gateway_blocks(gateway, height.unwrap_or(0))).await?;
        }
        Ok(heights)
    }

    /// Tells whether the logs of the committee have the block of `view` and its ancestors above the head.
    /// Fails with a peer that has not answered, if the other logs do not have them.
    async fn is_branch_logged(&self, mut view: u64) -> Result<bool, PeerId> {
        let poll_peer = async |&peer: &PeerId| match self
            .client
            .send_request(peer, Request::LoggedBlocks)
            .await
        {
            Some(Response::LoggedBlocks(views)) => Ok(views),
            _ => Err(peer),
        };
        let mut lists = join_all(self.client.peers.iter().map(poll_peer)).await;
        let silent_peer = lists.iter().find_map(|list| list.as_ref().err().copied());
        lists.push(Ok(list_logged_views(
            &self.replica.chain,
            &self.replica.log,
        )));
        let mut parent_views = BTreeMap::from_iter(lists.into_iter().flatten().flatten());
        let head_view = self.replica.chain.head().state.header.context.view;
        while view > head_view
            && let Some(parent_view) = parent_views.remove(&view)
        {
            view = parent_view;
        }
        match silent_peer {
            Some(peer) if view != head_view => Err(peer),
            _ => Ok(view == head_view),
        }
    }

    /// A block below `resume_view` may be above the head if the logs have it. No resumed node signs
    /// there, so it is finalized again.
    async fn check_cited_block(
        &self,
        holder: String,
        block: CitedBlock,
        resume_view: u64,
    ) -> Result<(), Obstacle> {
        let result = check_held_height(&self.replica, holder, block.height);
        match block.view {
            Some(view) if result.is_err() && view < resume_view => {
                match self.is_branch_logged(view).await {
                    Ok(true) => Ok(()),
                    Ok(false) => result,
                    Err(peer) => Err(Obstacle::UnknownLog {
                        peer,
                        height: block.height,
                    }),
                }
            }
            _ => result,
        }
    }

    /// Checks that every gateway and a quorum of the parent have answered, and none is above the head. On
    /// the root, a quorum of every other chain takes the place of the parent.
    pub(super) async fn check_evidence(
        &self,
        gateway_heights: &[Option<u64>],
        resume_view: u64,
    ) -> Result<(), Obstacle> {
        for (gateway_index, height) in gateway_heights.iter().enumerate() {
            let height = height.ok_or(Obstacle::UnavailableGateway { gateway_index })?;
            check_held_height(
                &self.replica,
                format!("gateway_index={gateway_index}"),
                height,
            )?;
        }
        let membership = &self.replica.membership;
        let Some(parent) = membership.genesis.get_parent(membership.local_peer.chain) else {
            let result = find_newest_seal(&self.context, &self.replica, &self.client).await;
            let (block, peer) = result
                .map_err(|(zone, answer_count)| Obstacle::UnavailableZone { zone, answer_count })?;
            let holder = format!("peer={peer} or a node of its shards");
            return self.check_cited_block(holder, block, resume_view).await;
        };
        let poll_parent = async |peer: PeerId| match self.request_progress(peer).await {
            Response::ChildHeight(block) => Some((block, peer)),
            _ => None,
        };
        let mut peers = membership.neighbors.list_peers();
        peers.retain(|peer| peer.chain == parent);
        let answers = join_all(peers.into_iter().map(poll_parent)).await;
        let answer_count = answers.iter().flatten().count();
        if let Some((block, peer)) = answers.into_iter().flatten().max() {
            let holder = format!("peer={peer}");
            self.check_cited_block(holder, block, resume_view).await?;
        }
        (answer_count >= QUORUM_SIZE)
            .then_some(())
            .ok_or(Obstacle::UnavailableParent {
                parent,
                answer_count,
            })
    }
}
