//! Bounds the views in which a node has voted, once its log is lost (rule LOG-6).

use crate::PeerId;
use shardnote_protocol::genesis::{MAX_FAULTY_COUNT, QUORUM_SIZE};
use std::{collections::BTreeMap, time::SystemTime};

/// What peers have reported since the node last signed a vote.
pub(super) struct RejoinBound {
    /// When the node started, or found its log to be lost.
    start_time: SystemTime,
    /// The view of its last vote that each peer first reported. Later reports keep rising, so the
    /// chain would never pass them.
    peer_views: BTreeMap<PeerId, u64>,
    /// For each peer, the first final block that it has proposed above its entry of `peer_views`.
    proposal_views: BTreeMap<PeerId, u64>,
    last_held_view: u64,
}

impl RejoinBound {
    pub fn new(start_time: SystemTime) -> Self {
        Self {
            start_time,
            peer_views: BTreeMap::new(),
            proposal_views: BTreeMap::new(),
            last_held_view: 0,
        }
    }

    pub fn add_peer_view(&mut self, peer: PeerId, view: u64, request_time: SystemTime) {
        if request_time >= self.start_time {
            self.peer_views.entry(peer).or_insert(view);
        }
    }

    /// Records that a peer holds a vote of this node in `view`.
    pub fn add_own_vote(&mut self, view: u64) {
        self.last_held_view = self.last_held_view.max(view);
    }

    /// Records that the block which `leader` has proposed in `view` is final.
    pub fn add_final_block(&mut self, leader: PeerId, view: u64) {
        if self
            .peer_views
            .get(&leader)
            .is_some_and(|reported| *reported < view)
        {
            self.proposal_views.entry(leader).or_insert(view);
        }
    }

    /// Returns a view above which the node has not voted, once 7 peers have reported or 4 of them have
    /// proposed since their reports.
    ///
    /// A vote in view v needs a certificate of view v - 1, whose signers share an honest member with
    /// any 7 peers. The 7 lowest reports leave out the peers that inflate theirs. The local node
    /// cannot be one of the 7: 6 peers may share only 3 Byzantine members with the signers.
    ///
    /// Three peers can inflate the 7th report. But one of 4 leaders is honest, so it proposed its view u
    /// after the loss. Seven peers then notarized u, and an honest one of them had signed the
    /// certificate of v - 1 before. It votes for no earlier proposal, so v is at most u + 1.
    pub fn last_view(&self) -> Option<u64> {
        let views = [
            select_view(&self.peer_views, QUORUM_SIZE - 1),
            select_view(&self.proposal_views, MAX_FAULTY_COUNT),
        ];
        let view = views.into_iter().flatten().min()?;
        Some(view.saturating_add(1).max(self.last_held_view))
    }

    /// Rule LOG-5: returns a view above which no block was final at the start, given one above which
    /// the node had no finalize vote then. The node and 6 peers share an honest member with the signers
    /// of any certificate.
    pub fn find_max_final_view(&self, own_view: Option<u64>) -> Option<u64> {
        let peer_count = QUORUM_SIZE - usize::from(own_view.is_some());
        let view = select_view(&self.peer_views, peer_count - 1)?;
        Some(view.max(own_view.unwrap_or(0)))
    }
}

/// Returns the view that has `rank` lower ones.
fn select_view(views: &BTreeMap<PeerId, u64>, rank: usize) -> Option<u64> {
    let mut views = Vec::from_iter(views.values().copied());
    views.sort_unstable();
    views.get(rank).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bound after each (peer index, view) of `reports`.
    fn list_bounds<const N: usize>(reports: [(u8, u64); N]) -> [Option<u64>; N] {
        let mut bound = RejoinBound::new(SystemTime::UNIX_EPOCH);
        reports.map(|(index, view)| {
            let chain = shardnote_protocol::chain::ChainId::Root;
            bound.add_peer_view(PeerId { chain, index }, view, SystemTime::UNIX_EPOCH);
            bound.last_view()
        })
    }

    #[test]
    fn inflated_views_count_only_until_a_quorum_without_them_has_answered() {
        let bounds = list_bounds([
            (0, u64::MAX),
            (1, 900),
            (2, 30),
            (3, 34),
            (4, 31),
            (2, 50),
            (5, 32),
            (6, 33),
            (7, 30),
            (8, 30),
        ]);
        assert_eq!(bounds[6..], [None, Some(u64::MAX), Some(901), Some(35)]);
    }

    /// Peers 0 to 2 understate their views, so that their old blocks seem new.
    #[test]
    fn only_four_leaders_that_have_proposed_since_their_reports_give_a_bound() {
        let chain = shardnote_protocol::chain::ChainId::Root;
        let mut bound = RejoinBound::new(SystemTime::UNIX_EPOCH);
        for (index, view) in (0..).zip([0, 0, 0, 503]) {
            bound.add_peer_view(PeerId { chain, index }, view, SystemTime::UNIX_EPOCH);
        }
        for view in [490, 491, 492, 500, 503, 504, 513] {
            let index = (view % 10) as u8;
            bound.add_final_block(PeerId { chain, index }, view);
            assert_eq!(bound.last_view(), (view == 513).then_some(514));
        }
    }

    /// The local node and peers 0 to 5 signed view 500. Peers 0 to 2 are Byzantine and report 0, and
    /// peers 6 to 8 have been partitioned since view 30.
    #[test]
    fn three_byzantine_and_three_stale_peers_do_not_lower_the_bound() {
        let bounds = list_bounds([(0, 0), (1, 0), (2, 0), (6, 30), (7, 30), (8, 30), (3, 510)]);
        assert_eq!(bounds[5..], [None, Some(511)]);
    }
}
