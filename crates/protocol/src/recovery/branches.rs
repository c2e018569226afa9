//! Rule RESTART-4: which of two certified branches of a chain is the current one.
//!
//! Release 0.4.0 did not derive first views from the clock, so two of its restores can have the same one,
//! and neither record then abandons the other's views. Only the timestamps order such branches.

use crate::header::Header;

/// A block that is dated further ahead of the verifier's clock is older than any other.
const MAX_CLOCK_LEAD_MS: u64 = 60_000;

impl Header {
    /// Returns a key that is greater for the more recent of two blocks, at the Unix time `now_ms`.
    pub fn get_recency(&self, now_ms: u64) -> (Option<u64>, u64) {
        let timestamp_ms = Some(self.context.timestamp_ms)
            .filter(|timestamp_ms| *timestamp_ms <= now_ms.saturating_add(MAX_CLOCK_LEAD_MS));
        (timestamp_ms, self.context.view)
    }

    /// Tells whether a record has replaced the branch of `other` with that of this header. Both must be
    /// certified. `has_conflict` means that a certified ancestor of this header is known not to follow `other`.
    pub fn replaces_branch(&self, other: &Self, has_conflict: bool, now_ms: u64) -> bool {
        let Some(record) = self.last_record() else {
            return false;
        };
        let is_abandoned = record.abandons_view(other.context.view);
        other.last_record().map_or(is_abandoned, |other_record| {
            let is_not_descendant = is_abandoned
                || has_conflict
                || self.height <= other.height
                || record.first_view() <= other_record.first_view();
            record != other_record
                && is_not_descendant
                && self.get_recency(now_ms) > other.get_recency(now_ms)
        })
    }
}
