//! Which votes a node has signed, and which it may sign.

use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum VoteKind {
    Notarize,
    Nullify,
    Finalize,
}

/// Identifies one of a node's votes: an honest node sends each with at most one payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteId {
    pub view: u64,
    pub kind: VoteKind,
}

/// Whether a log holds every vote that the node has sent above its floor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Integrity {
    Intact,
    /// Rule LOG-6. Only the vote mark of an earlier release can supply `last_view`, the view of the
    /// last vote.
    Lost {
        last_view: Option<u64>,
    },
}

/// The values that every record of the log repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bounds {
    pub integrity: Integrity,
    /// Rule LOG-4: the node signs only above this view, and has forgotten its other votes.
    pub floor_view: u64,
    /// The view of the store's synced head. The log has dropped the blocks up to it.
    pub stored_view: u64,
    /// Rule RESUME-1: the node may also nullify this view while it is the floor.
    pub resume_view: Option<u64>,
}

impl Bounds {
    /// The bounds of a node that has not voted above `view`, and has stored the block of that view.
    pub fn new(view: u64) -> Self {
        Self {
            integrity: Integrity::Intact,
            floor_view: view,
            stored_view: view,
            resume_view: None,
        }
    }
}

/// The votes of one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Votes {
    pub bounds: Bounds,
    /// The signed votes above the floor.
    pub ids: BTreeSet<VoteId>,
}

impl From<Bounds> for Votes {
    fn from(bounds: Bounds) -> Self {
        let ids = BTreeSet::new();
        Self { bounds, ids }
    }
}

impl Votes {
    /// Whether the bounds allow `vote`. Simplex avoids conflicts among the votes above the floor.
    pub fn allows_vote(&self, vote: VoteId) -> bool {
        let Bounds { floor_view, .. } = self.bounds;
        let is_resuming = vote.kind == VoteKind::Nullify
            && vote.view == floor_view
            && self.bounds.resume_view == Some(floor_view);
        self.bounds.integrity == Integrity::Intact && (vote.view > floor_view || is_resuming)
    }

    /// Whether the log is at least as new as `vote`.
    pub fn covers_vote(&self, vote: VoteId) -> bool {
        vote.view <= self.bounds.floor_view || self.ids.contains(&vote)
    }

    /// A view above which the node has not voted, if it knows one.
    pub fn last_view(&self) -> Option<u64> {
        let last_vote_view = self.ids.last().map_or(0, |vote| vote.view);
        match self.bounds.integrity {
            Integrity::Intact => Some(last_vote_view.max(self.bounds.floor_view)),
            Integrity::Lost { last_view } => last_view,
        }
    }

    /// The view of the last finalize vote, or the floor if that is later.
    pub fn last_finalize_view(&self) -> u64 {
        let vote = (self.ids.iter()).rfind(|vote| vote.kind == VoteKind::Finalize);
        vote.map_or(self.bounds.floor_view, |vote| vote.view)
    }

    /// The lowest view from the floor on with no vote above it and no finalize vote in it.
    pub fn open_view(&self) -> u64 {
        let get_view = |vote: &VoteId| vote.view + u64::from(vote.kind == VoteKind::Finalize);
        (self.ids.iter().map(get_view)).fold(self.bounds.floor_view, u64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::{VoteKind::*, *};

    /// Rules LOG-4, LOG-6 and RESUME-1.
    #[test]
    fn allows_votes_only_above_the_floor_and_a_nullify_vote_in_the_resume_view() {
        let lost = Integrity::Lost { last_view: Some(3) };
        let rows = [
            (Integrity::Intact, None, 10, [false; 3]),
            (Integrity::Intact, None, 11, [true; 3]),
            (Integrity::Intact, Some(10), 9, [false; 3]),
            (Integrity::Intact, Some(10), 10, [false, true, false]),
            (Integrity::Intact, Some(9), 9, [false; 3]),
            (lost, None, 11, [false; 3]),
        ];
        for (integrity, resume_view, view, expected) in rows {
            let bounds = Bounds {
                integrity,
                resume_view,
                ..Bounds::new(10)
            };
            let votes = Votes::from(bounds);
            let results =
                [Notarize, Nullify, Finalize].map(|kind| votes.allows_vote(VoteId { view, kind }));
            assert_eq!(results, expected, "bounds={bounds:?} view={view}");
        }
    }

    #[test]
    fn the_open_view_is_above_every_finalize_vote() {
        let mut votes = Votes::from(Bounds::new(5));
        assert_eq!(votes.open_view(), 5);
        for (view, kind, expected) in [(7, Notarize, 7), (7, Finalize, 8), (6, Nullify, 8)] {
            votes.ids.insert(VoteId { view, kind });
            assert_eq!((votes.open_view(), votes.last_view()), (expected, Some(7)));
        }
    }
}
