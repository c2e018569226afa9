//! Follows the certified tip of the chain while the node does not vote, and notices when it lags.

use super::Recovery;
use crate::{
    NodeError,
    log::Integrity,
    membership::PeerId,
    peers::PeerReport,
    runtime::{Runtime, run_blocking},
};
use commonware_macros::select;
use shardnote_protocol::{certificate::MAX_SEGMENT_HEADER_COUNT, genesis::MAX_FAULTY_COUNT};

/// A node this many blocks behind counts as caught up. Marshal fetches the rest.
const CAUGHT_UP_BLOCK_COUNT: u64 = 8;
/// A voting node this many blocks behind stops and catches up, which bounds marshal's memory.
const MAX_LAG_BLOCK_COUNT: u64 = 32;
/// After this many local blocks, the node checks whether a peer has a snapshot that is further ahead.
const LOCAL_REPLAY_BLOCK_COUNT: u64 = 4096;

/// Returns a height near the highest of `heights`, which 4 peers have if that many are near it.
///
/// Every height is certified, so faulty peers cannot lower the result by more than that margin.
fn select_target_height(heights: &[(PeerId, u64)]) -> u64 {
    let mut heights = Vec::from_iter(heights.iter().map(|(_, height)| *height));
    heights.sort_unstable_by(|a, b| b.cmp(a));
    let is_near_tip = |height: &u64| heights[0] - height <= CAUGHT_UP_BLOCK_COUNT;
    (heights
        .iter()
        .copied()
        .take(MAX_FAULTY_COUNT + 1)
        .rfind(is_near_tip))
    .unwrap_or(0)
}

impl<E: Runtime> Recovery<E> {
    /// Follows the chain until the node is close to the highest head of a quorum. Returns the highest
    /// height that at most 3 peers claimed and none served, or 0.
    ///
    /// A faulty peer can show a certificate and withhold its block, so such a height delays the node
    /// only once. The block's signers hold it in their logs, and finalize it again when they vote.
    pub(super) async fn catch_up(&self) -> Result<u64, NodeError> {
        let chain = &self.replica.chain;
        let (mut withholders, mut withheld_height) = (Vec::new(), 0);
        let (mut previous_lag, mut search_end_time) = (u64::MAX, None);
        let mut download_count = 0;
        loop {
            self.wait_for_quorum().await?;
            let height = chain.head().height();
            let mut heights = self.list_source_heights();
            heights.retain(|(peer, peer_height)| {
                !withholders.contains(peer) && *peer_height >= height
            });
            let target_height = select_target_height(&heights);
            heights.retain(|(_, height)| *height >= target_height);
            let sources = Vec::from_iter(heights.iter().map(|(peer, _)| *peer));
            let lag = target_height.saturating_sub(height);
            if !chain.has_state() && sources.is_empty() {
                let (now, timeouts) = (self.context.current(), self.replica.timeouts());
                let end_time = *search_end_time.get_or_insert(now + timeouts.snapshot_search);
                if now > end_time || !self.may_any_peer_have_state() {
                    self.reset_state().await?;
                    (withholders, search_end_time) = (Vec::new(), None);
                }
                self.context.sleep(timeouts.recovery_retry).await;
            } else if lag <= LOCAL_REPLAY_BLOCK_COUNT && self.replay_local_blocks().await? {
                continue;
            } else if self.download_chain(sources.clone(), target_height).await? {
                // On a slow link, the chain grows by more than the margin during each attempt. The first 3
                // attempts do not show such a link, because each can have had another faulty source.
                download_count += 1;
                let is_link_slow = lag >= previous_lag && download_count > MAX_FAULTY_COUNT;
                if lag <= CAUGHT_UP_BLOCK_COUNT
                    || is_link_slow && self.get_lag(withheld_height) <= MAX_LAG_BLOCK_COUNT
                {
                    return Ok(withheld_height);
                }
                previous_lag = lag;
            } else if withholders.len() + sources.len() <= MAX_FAULTY_COUNT {
                withholders.extend(sources);
                withheld_height = withheld_height.max(target_height + CAUGHT_UP_BLOCK_COUNT);
            } else if lag <= MAX_LAG_BLOCK_COUNT && self.has_logged_child() {
                // Correct peers lack the blocks that their snapshot has skipped. After a power loss,
                // only the logs of the other nodes may hold them, and only consensus replays those.
                return Ok(withheld_height);
            } else {
                (withholders, withheld_height) = (Vec::new(), 0);
            }
        }
    }

    /// Executes the next blocks of any peer that is ahead. [`Self::catch_up`] leaves the newest blocks to
    /// consensus unless 4 peers have them, and a node that needs them to vote cannot wait for that.
    pub(super) async fn replay_newest_blocks(&self) -> Result<(), NodeError> {
        let (chain, mut heights) = (&self.replica.chain, self.list_source_heights());
        let height = chain.head().height();
        heights.retain(|(_, peer_height)| *peer_height > height);
        if chain.has_state() && !heights.is_empty() {
            let sources = heights.iter().map(|(peer, _)| *peer).collect();
            self.replay_blocks(sources, height + 1).await?;
        }
        Ok(())
    }

    /// Whether the log has a block that the state could execute next.
    pub(super) fn has_logged_child(&self) -> bool {
        let (chain, head) = (&self.replica.chain, self.replica.chain.head());
        let blocks = (self.replica.log).list_blocks_after(head.state.header.context.view);
        chain.has_state() && (blocks.iter()).any(|block| block.header.parent == head.digest)
    }

    /// Returns the reports of the peers that answer polls.
    pub(super) fn list_current_reports(&self) -> Vec<PeerReport> {
        let min_time = self.context.current() - self.replica.timeouts().poll_sample_lifetime;
        let mut reports = self.replica.peers.list_peers();
        reports.retain(|report| report.reply_time > Some(min_time));
        reports
    }

    /// Returns false if every peer reports that it has no state, so that no search can find a snapshot.
    fn may_any_peer_have_state(&self) -> bool {
        let reports = self.list_current_reports();
        reports.len() < self.client.peers.len() || reports.iter().any(|report| report.has_state)
    }

    /// Returns the height of each peer that answers polls and has a state.
    fn list_source_heights(&self) -> Vec<(PeerId, u64)> {
        let mut reports = self.list_current_reports();
        reports.retain(|report| report.has_state);
        reports
            .iter()
            .map(|report| (report.peer, report.height))
            .collect()
    }

    /// Returns how far the peers are ahead. Until the head reaches `withheld_height`, that needs 4 of
    /// them: while this node does not vote, faulty peers can finalize further blocks among themselves.
    pub(super) fn get_lag(&self, withheld_height: u64) -> u64 {
        let mut heights =
            Vec::from_iter(self.list_source_heights().iter().map(|(_, height)| *height));
        heights.sort_unstable_by(|a, b| b.cmp(a));
        let height = self.replica.chain.head().height();
        let highest = heights.first().filter(|_| height >= withheld_height);
        let peer_height = highest.or(heights.get(MAX_FAULTY_COUNT)).unwrap_or(&0);
        peer_height.saturating_sub(height)
    }

    /// Executes blocks of the local history that are above the head, and returns whether it had any.
    async fn replay_local_blocks(&self) -> Result<bool, NodeError> {
        let (chain, height) = (&self.replica.chain, self.replica.chain.head().height());
        if chain.has_state() {
            let target_height =
                (chain.history().head_height()).min(height + LOCAL_REPLAY_BLOCK_COUNT);
            self.replay_blocks(Vec::new(), target_height).await?;
        }
        Ok(chain.head().height() > height)
    }

    /// Rule STATE-3: restarts the node at height 0, unless its history is incomplete.
    async fn reset_state(&self) -> Result<(), NodeError> {
        let replica = self.replica.clone();
        if !replica.chain.has_full_history() {
            tracing::error!("no peer serves a state, and the history is not complete yet");
            return Ok(());
        }
        let reset = move || {
            (replica.chain).write_chain(|writer| writer.reset_state(&replica.membership.genesis))
        };
        run_blocking(&self.context, reset).await?;
        Err(NodeError::StateReset)
    }

    async fn wait_for_quorum(&self) -> Result<(), NodeError> {
        let log_cause = async {
            loop {
                self.context
                    .sleep(self.replica.timeouts().status_interval * 10)
                    .await;
                let mut reports = self.replica.peers.list_peers();
                reports.retain(|report| report.pending_since.is_some());
                let silent_indexes = Vec::from_iter(reports.iter().map(|report| report.peer.index));
                tracing::warn!(
                    ?silent_indexes,
                    "fewer than 6 peers answer. They are down or unreachable, or they refuse this process because its key runs twice"
                );
            }
        };
        select! {
            result = self.poll_quorum() => result,
            never = log_cause => never,
        }
    }

    /// Makes one attempt to reach `target_height` from `sources`, and returns whether it has.
    async fn download_chain(
        &self,
        mut sources: Vec<PeerId>,
        target_height: u64,
    ) -> Result<bool, NodeError> {
        let chain = &self.replica.chain;
        let head = chain.head();
        let lag = target_height.saturating_sub(head.height());
        // Rule STATE-3: a snapshot skips blocks, which only a backfill supplies. If all sources may be
        // faulty and the node can vote, its own votes finalize the blocks that they withhold.
        let bounds = self.replica.log.bounds();
        let keeps_state = chain.has_state()
            && sources.len() <= MAX_FAULTY_COUNT
            && lag <= MAX_SEGMENT_HEADER_COUNT as u64
            && bounds.integrity == Integrity::Intact
            && head.state.header.context.view >= bounds.stored_view;
        let prefers_snapshot =
            !chain.has_state() || !keeps_state && self.is_snapshot_faster_than_replay(&head, lag);
        drop(head);
        sources.sort();
        if !prefers_snapshot && self.replay_blocks(sources.clone(), target_height).await? {
            return Ok(true);
        }
        // The caller stops asking a few sources after one failure, so each of them gets an attempt.
        let needs_snapshot = prefers_snapshot || !keeps_state && lag > MAX_LAG_BLOCK_COUNT;
        for _ in 0..sources.len().min(MAX_FAULTY_COUNT) {
            if needs_snapshot && self.install_snapshot(&sources, target_height).await? {
                return Ok(true);
            }
        }
        self.context
            .sleep(self.replica.timeouts().recovery_retry)
            .await;
        Ok(false)
    }

    /// Returns once the node must catch up again, or has found its log to be lost.
    pub(super) async fn wait_until_behind(&self, withheld_height: u64) {
        let (mut previous_height, mut progress_time) = (0, self.context.current());
        while self.replica.log.is_intact() {
            self.context
                .sleep(self.replica.timeouts().status_interval)
                .await;
            let lag = self.get_lag(withheld_height);
            let height = self.replica.chain.head().height();
            let is_stalled = height == previous_height && lag > 0;
            let now = self.context.current();
            if !is_stalled {
                progress_time = now;
            }
            previous_height = height;
            if lag > MAX_LAG_BLOCK_COUNT || now >= progress_time + self.replica.timeouts().max_stall
            {
                return tracing::warn!(height, lag, "fell behind the committee");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use shardnote_protocol::chain::ChainId;

    #[test]
    fn low_heights_do_not_lower_the_target() {
        let rows: [(&[u64], u64); 4] = [
            (&[100, 101, 99, 100, 98, 100], 100),
            (&[0, 0, 0, 1513, 1512, 1513], 1512),
            (&[0, 0, 0, 1250, 1250, 1513], 1513),
            (&[], 0),
        ];
        for (heights, expected) in rows {
            let peers = (0..).map(|index| PeerId {
                chain: ChainId::Root,
                index,
            });
            let heights = Vec::from_iter(peers.zip(heights.iter().copied()));
            assert_eq!(select_target_height(&heights), expected);
        }
    }
}
