//! Follows the certified tip of the chain while the node does not vote, and notices when it lags.

use super::{Recovery, snapshot, status::Statuses};
use crate::{NodeError, membership::PeerId, runtime::Runtime};
use commonware_macros::select;
use shardnote_protocol::genesis::MAX_FAULTY_COUNT;

/// A node this many blocks behind counts as caught up. Marshal fetches the rest.
const CAUGHT_UP_BLOCK_COUNT: u64 = 8;
/// A voting node this many blocks behind stops and catches up, which bounds marshal's memory.
const MAX_LAG_BLOCK_COUNT: u64 = 32;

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

/// The result of one attempt to reach a height.
#[derive(PartialEq, Eq)]
pub(super) enum Download {
    /// The node was already close to the height, and has reached it.
    CaughtUp,
    /// The node has reached the height, and the chain may have grown meanwhile.
    Advanced,
    Failed,
}

impl<E: Runtime> Recovery<E> {
    /// Follows the chain until the node is close to the highest head of a quorum. Returns the highest
    /// height that at most 3 peers claimed and none served, or 0.
    ///
    /// A faulty peer can show a certificate and withhold its block, so such a height delays the node
    /// only once. The block's signers hold it in their logs, and finalize it again when they vote.
    pub(super) async fn catch_up(&self) -> Result<u64, NodeError> {
        let (mut withholders, mut withheld_height) = (Vec::new(), 0);
        loop {
            let statuses = self.wait_for_quorum().await?;
            let mut heights =
                Vec::from_iter(statuses.iter().map(|(peer, status)| (*peer, status.height)));
            heights.retain(|(peer, _)| !withholders.contains(peer));
            let target_height = select_target_height(&heights);
            heights.retain(|(_, height)| *height >= target_height);
            let sources = Vec::from_iter(heights.iter().map(|(peer, _)| *peer));
            match self.download_chain(sources.clone(), target_height).await? {
                Download::CaughtUp => return Ok(withheld_height),
                Download::Advanced => {}
                Download::Failed if withholders.len() + sources.len() <= MAX_FAULTY_COUNT => {
                    withholders.extend(sources);
                    withheld_height = withheld_height.max(target_height + CAUGHT_UP_BLOCK_COUNT);
                }
                Download::Failed => (withholders, withheld_height) = (Vec::new(), 0),
            }
        }
    }

    async fn wait_for_quorum(&self) -> Result<Statuses, NodeError> {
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
            statuses = self.poll_quorum() => statuses,
            never = log_cause => never,
        }
    }

    /// Makes one attempt to reach `target_height` from `sources`.
    pub(super) async fn download_chain(
        &self,
        mut sources: Vec<PeerId>,
        target_height: u64,
    ) -> Result<Download, NodeError> {
        let chain = &self.replica.chain;
        let head = chain.head();
        let lag = target_height.saturating_sub(head.height());
        let prefers_snapshot = !chain.has_state() || snapshot::is_faster_than_replay(&head, lag);
        drop(head);
        sources.sort();
        if !prefers_snapshot && self.replay_blocks(sources.clone(), target_height).await? {
            return Ok(match lag <= CAUGHT_UP_BLOCK_COUNT {
                true => Download::CaughtUp,
                false => Download::Advanced,
            });
        }
        let needs_snapshot = prefers_snapshot || lag > MAX_LAG_BLOCK_COUNT;
        if needs_snapshot && self.install_snapshot(&sources, target_height).await? {
            return Ok(Download::Advanced);
        }
        self.context
            .sleep(self.replica.timeouts().recovery_retry)
            .await;
        Ok(Download::Failed)
    }

    /// Returns once the node must catch up again, or has found its log to be lost. A height up to
    /// `withheld_height` counts only if 4 peers claim it.
    pub(super) async fn wait_until_behind(&self, withheld_height: u64) {
        let (mut previous_height, mut progress_time) = (0, self.context.current());
        while self.replica.log.is_intact() {
            self.context
                .sleep(self.replica.timeouts().status_interval)
                .await;
            let mut heights = Vec::from_iter(
                self.replica
                    .peers
                    .list_peers()
                    .iter()
                    .map(|report| report.height),
            );
            heights.sort_unstable_by(|a, b| b.cmp(a));
            let peer_height = heights[if heights[0] > withheld_height {
                0
            } else {
                MAX_FAULTY_COUNT
            }];
            let height = self.replica.chain.head().height();
            let is_stalled = height == previous_height && height < peer_height;
            let now = self.context.current();
            if !is_stalled {
                progress_time = now;
            }
            previous_height = height;
            if peer_height > height + MAX_LAG_BLOCK_COUNT
                || now >= progress_time + self.replica.timeouts().max_stall
            {
                return tracing::warn!(height, peer_height, "fell behind the committee");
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
