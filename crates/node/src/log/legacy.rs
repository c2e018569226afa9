//! The records of format 1, which releases 0.2.0 and 0.3.0 wrote.

use super::votes::{Bounds, Integrity, VoteId};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RecordV1 {
    pub is_snapshot: bool,
    pub bounds: BoundsV1,
    pub votes: Vec<VoteId>,
    pub files: Vec<(Vec<u8>, Option<Vec<u8>>)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct BoundsV1 {
    /// `Some` if the log is lost, with the view of the last vote if that is known.
    pub loss: Option<Option<u64>>,
    pub floor_view: u64,
    pub stored_view: u64,
    pub resume_view: Option<u64>,
}

impl Bounds {
    /// Applies the resume view of an earlier release: the node signs nothing below it, and only a
    /// nullify vote in it.
    pub fn apply_resume_view(&mut self, resume_view: u64) {
        if resume_view >= self.floor_view && resume_view > self.stored_view {
            (self.floor_view, self.start_view) = (resume_view - 1, resume_view);
        }
    }
}

impl From<BoundsV1> for Bounds {
    fn from(old: BoundsV1) -> Self {
        let mut bounds = Self {
            integrity: old.loss.map_or(Integrity::Intact, |_| Integrity::Lost),
            floor_view: old.floor_view,
            ..Self::new(old.stored_view)
        };
        bounds.apply_resume_view(old.resume_view.unwrap_or(0));
        bounds
    }
}
