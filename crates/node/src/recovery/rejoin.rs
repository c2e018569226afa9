//! Decides when a starting node can vote without contradicting a vote that it sent earlier.

use super::{
    message::PeerStatus,
    vote_mark::{VoteId, VoteMark},
};
use crate::PeerId;
use shardnote_protocol::genesis::QUORUM_SIZE;
use std::collections::{BTreeMap, BTreeSet};

/// What the vote journal on disk holds.
#[derive(Clone, Debug, Default)]
pub(crate) struct JournalSummary {
    /// The view of its highest finalization. The engine signs nothing at or below it.
    pub finalized_view: u64,
    pub votes: BTreeSet<VoteId>,
}

/// What a quorum of the committee reported after this node started.
#[derive(Clone, Debug, Default)]
pub(crate) struct PeerEvidence {
    /// This node's votes that peers hold, with verified signatures.
    pub held_votes: Vec<VoteId>,
    /// See [`MarkedViews::bound`].
    pub marked_view: Option<u64>,
}

/// The marked view that each peer first reported after this node started. Later reports keep
/// rising, so the chain would never pass them.
#[derive(Default)]
pub(super) struct MarkedViews(BTreeMap<PeerId, u64>);

impl MarkedViews {
    pub fn add_statuses(&mut self, statuses: &[(PeerId, PeerStatus)]) {
        for (peer, status) in statuses {
            if let Some(view) = status.marked_view {
                self.0.entry(*peer).or_insert(view);
            }
        }
    }

    /// Returns the highest view of the quorum with the lowest views. Any quorum gives a safe bound,
    /// and this one leaves out the peers that inflate theirs.
    ///
    /// The local node cannot be part of the quorum, because it has lost its own mark: 6 peers may
    /// share only 3 Byzantine members with the signers of a certificate.
    pub fn bound(&self) -> Option<u64> {
        let mut views: Vec<_> = self.0.values().copied().collect();
        views.sort_unstable();
        views.get(QUORUM_SIZE - 1).copied()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum VoteHistory {
    /// The journal holds every vote that matters. The node has not voted above `last_view`.
    Intact { last_view: u64 },
    /// Votes are missing from the journal, but none above `last_view`.
    Lost { last_view: u64 },
    /// Neither the journal nor the mark is current. The peers' marks give `last_view`, which a
    /// Byzantine peer can inflate until 7 honest ones have answered.
    Unknown { last_view: Option<u64> },
}

/// `journal` is `None` if the journal is empty or corrupt.
pub(crate) fn assess_vote_history(
    mark: Option<&VoteMark>,
    journal: Option<&JournalSummary>,
    evidence: &PeerEvidence,
) -> VoteHistory {
    let held_votes = || evidence.held_votes.iter().copied();
    if let Some(mark) = mark {
        let last_view = mark.marked_view;
        let is_journal_current = journal.is_some_and(|journal| {
            let recent_votes = mark.recent_votes.iter().copied();
            (recent_votes.chain(held_votes()))
                .all(|vote| vote.view <= journal.finalized_view || journal.votes.contains(&vote))
                && journal.last_view() >= mark.evicted_view
        });
        // A mark that is behind a current journal was restored by itself, and bounds nothing.
        let last_journal_view = journal.map_or(0, JournalSummary::last_vote_view);
        if is_journal_current {
            let last_view = last_view.max(last_journal_view);
            return VoteHistory::Intact { last_view };
        }
        if last_journal_view <= last_view && held_votes().all(|vote| mark.covers_vote(vote)) {
            return VoteHistory::Lost { last_view };
        }
    }
    // A vote in view v needs a certificate of view v - 1. Its signers and the peers that answered
    // share an honest member, whose mark covers v - 1.
    let last_held_view = held_votes().map(|vote| vote.view).max().unwrap_or(0);
    VoteHistory::Unknown {
        last_view: (evidence.marked_view).map(|view| view.saturating_add(1).max(last_held_view)),
    }
}

impl JournalSummary {
    fn last_vote_view(&self) -> u64 {
        self.votes.last().map_or(0, |vote| vote.view)
    }

    fn last_view(&self) -> u64 {
        self.last_vote_view().max(self.finalized_view)
    }
}

#[cfg(test)]
mod tests {
    use super::{VoteHistory::*, *};
    use crate::recovery::vote_mark::VoteKind::{Finalize, Notarize};

    /// Returns the bound after each (peer index, marked view) of `reports`.
    fn list_bounds<const N: usize>(reports: [(u8, u64); N]) -> [Option<u64>; N] {
        let mut marked_views = MarkedViews::default();
        reports.map(|(index, view)| {
            let status = PeerStatus {
                height: 0,
                marked_view: Some(view),
                held_vote: None,
            };
            let chain = shardnote_protocol::chain::ChainId::Root;
            marked_views.add_statuses(&[(PeerId { chain, index }, status)]);
            marked_views.bound()
        })
    }

    #[test]
    fn inflated_marked_views_count_only_until_a_quorum_without_them_has_answered() {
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
        assert_eq!(bounds[6..], [None, Some(u64::MAX), Some(900), Some(34)]);
    }

    /// The local node and peers 0 to 5 signed view 500. Peers 0 to 2 are Byzantine and report 0, and
    /// peers 6 to 8 have been partitioned since view 30.
    #[test]
    fn three_byzantine_and_three_stale_peers_do_not_lower_the_bound() {
        let bounds = list_bounds([(0, 0), (1, 0), (2, 0), (6, 30), (7, 30), (8, 30), (3, 510)]);
        assert_eq!(bounds[5..], [None, Some(510)]);
    }

    #[test]
    fn classifies_each_combination_of_journal_mark_and_peers() {
        let votes = [(9, Notarize), (9, Finalize), (10, Notarize), (10, Finalize)]
            .map(|(view, kind)| VoteId { view, kind });
        // Each row gives how many of `votes` the mark, the journal and the peers have seen.
        let unknown = Unknown {
            last_view: Some(31),
        };
        let rows = [
            ("restart", Some(4), Some(4), 4, Intact { last_view: 10 }),
            ("power loss", Some(1), Some(4), 4, Intact { last_view: 10 }),
            ("empty disk", Some(4), None, 4, Lost { last_view: 10 }),
            ("old disk", Some(4), Some(3), 0, Lost { last_view: 10 }),
            ("old disk and mark", Some(3), Some(3), 4, unknown),
            ("empty disk, old mark", Some(3), None, 4, unknown),
            ("no mark", None, Some(4), 4, unknown),
            ("new node", Some(0), None, 0, Lost { last_view: 0 }),
        ];
        for (name, mark_count, journal_count, held_count, expected) in rows {
            let mark = mark_count.map(|count| {
                let mut mark = VoteMark::new(0);
                for vote in &votes[..count] {
                    mark.add_vote(*vote);
                }
                mark
            });
            let journal = journal_count.map(|count| JournalSummary {
                finalized_view: 8,
                votes: votes[..count].iter().copied().collect(),
            });
            let evidence = PeerEvidence {
                held_votes: votes[..held_count].last().copied().into_iter().collect(),
                marked_view: Some(30),
            };
            let history = assess_vote_history(mark.as_ref(), journal.as_ref(), &evidence);
            assert_eq!(history, expected, "{name}");
        }
    }
}
