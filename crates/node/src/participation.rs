//! The evidence of whose votes count: that of the peers, and what keeps the local node from voting.

use shardnote_protocol::genesis::COMMITTEE_SIZE;
use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

/// A member may be too slow for the views of others, but it leads twice in this many.
const VOTE_WINDOW_VIEW_COUNT: u64 = 2 * COMMITTEE_SIZE as u64;
/// The number of finalized blocks whose timestamp checks are counted.
const CHECKED_BLOCK_COUNT: usize = 6;
/// Leaves room for the checks of blocks that are not final yet.
const MAX_STORED_CHECK_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct Participation {
    /// By signer index, the highest view of a vote for a block, and the time of its arrival.
    newest_votes: BTreeMap<u8, (u64, SystemTime)>,
    /// By height, whether the local clock accepted the timestamp of the last proposal.
    timestamp_checks: BTreeMap<u64, bool>,
    /// When simplex last started or finalized a new block. A block that was downloaded does not count.
    pub progress_time: Option<SystemTime>,
    /// Rule SEAT-7: why the node cannot vote with the key changes that it knows.
    pub key_obstacle: Option<String>,
}

impl Participation {
    /// Records a notarize or finalize vote that simplex has admitted.
    pub fn record_vote(&mut self, signer_index: u8, view: u64, now: SystemTime) {
        let newest_vote = self.newest_votes.entry(signer_index).or_insert((view, now));
        if view > newest_vote.0 {
            *newest_vote = (view, now);
        }
    }

    /// Tells whether the member has voted for a block within `max_age`, or in the views before
    /// `head_view`, which is that of the newest finalized block.
    pub fn has_recent_vote(
        &self,
        signer_index: u8,
        head_view: u64,
        now: SystemTime,
        max_age: Duration,
    ) -> bool {
        (self.newest_votes.get(&signer_index)).is_some_and(|&(view, arrival_time)| {
            view.saturating_add(VOTE_WINDOW_VIEW_COUNT) >= head_view
                || now <= arrival_time + max_age
        })
    }

    pub fn record_timestamp_check(&mut self, height: u64, is_accepted: bool) {
        self.timestamp_checks.insert(height, is_accepted);
        if self.timestamp_checks.len() > MAX_STORED_CHECK_COUNT {
            self.timestamp_checks.pop_first();
        }
    }

    /// Tells whether the local clock has refused half of the last checked blocks up to `head_height`.
    /// A quorum has accepted those blocks.
    pub fn refuses_finalized_timestamps(&self, head_height: u64) -> bool {
        let checks = self.timestamp_checks.range(..=head_height).rev();
        let refusals = (checks.take(CHECKED_BLOCK_COUNT)).filter(|(_, is_accepted)| !**is_accepted);
        refusals.count() >= CHECKED_BLOCK_COUNT / 2
    }
}
