//! Which votes a node has signed, and which it may sign.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::digest::Digest;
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
    /// Rule LOG-6.
    Lost,
    /// Rule RESTART-1: the node signs nothing until the chain has continued, with or without the record.
    Stopped(RecordPromise),
}

/// What a node must remember of the recovery record that it has signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordPromise {
    pub record_digest: Digest,
    pub first_view: u64,
    /// Whether the log was lost before the signature.
    pub has_lost_votes: bool,
    /// The base view and the first view of the last record whose block the node has voted for.
    pub voted_record: Option<(u64, u64)>,
}

impl Integrity {
    pub fn has_lost_votes(self) -> bool {
        match self {
            Self::Intact => false,
            Self::Lost => true,
            Self::Stopped(promise) => promise.has_lost_votes,
        }
    }
}

/// The values that every record of the log repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bounds {
    pub integrity: Integrity,
    /// Rule LOG-4: the node signs only above this view, and has forgotten its other votes.
    pub floor_view: u64,
    /// The view of the store's synced head. The log has dropped the blocks up to it.
    pub stored_view: u64,
    /// Rule START-1: up to this view the node signs only the nullify votes that the log already has.
    pub start_view: u64,
}

impl Bounds {
    /// The bounds of a node that has not voted above `view`, and has stored the block of that view.
    pub fn new(view: u64) -> Self {
        Self {
            integrity: Integrity::Intact,
            floor_view: view,
            stored_view: view,
            start_view: 0,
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
    /// Whether the log knows all votes of `view`, so that the node may sign there.
    pub fn is_view_active(&self, view: u64) -> bool {
        self.bounds.integrity == Integrity::Intact && view > self.bounds.floor_view
    }

    /// Whether a nullify vote in `view` would contradict no vote that the log has or had.
    pub fn may_nullify(&self, view: u64) -> bool {
        let kind = VoteKind::Finalize;
        self.is_view_active(view) && !self.ids.contains(&VoteId { view, kind })
    }

    /// Whether the log is at least as new as `vote`.
    pub fn covers_vote(&self, vote: VoteId) -> bool {
        vote.view <= self.bounds.floor_view || self.ids.contains(&vote)
    }

    /// The view of the last vote, or the floor if that is later. `None` if the log is lost.
    pub fn last_view(&self) -> Option<u64> {
        let view = (self.ids.last()).map_or(self.bounds.floor_view, |vote| vote.view);
        (self.bounds.integrity == Integrity::Intact).then_some(view.max(self.bounds.floor_view))
    }

    /// The view of the last finalize vote, or the floor if that is later.
    pub fn last_finalize_view(&self) -> u64 {
        let vote = (self.ids.iter()).rfind(|vote| vote.kind == VoteKind::Finalize);
        vote.map_or(self.bounds.floor_view, |vote| vote.view)
    }
}
