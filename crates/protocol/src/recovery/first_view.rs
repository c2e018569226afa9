//! Rule RESTART-4: the first view of a record follows the clock.
//!
//! Nodes that are restored from a backup know no later record. The clock advances faster than consensus, so
//! their record still abandons the views of every branch that the restore undoes.

use super::{RecordError, RecoveryRecord};

/// No chain has this many views in a millisecond.
const VIEWS_PER_MS: u64 = 256;
/// The most by which the clocks of a proposer and of a signer may differ.
const MAX_CLOCK_SKEW_MS: u64 = 60_000;
/// The least distance from the base to the first view. It is about 1 s of the clock.
pub(super) const MIN_ABANDONED_VIEW_COUNT: u64 = 1 << 18;
/// The greatest such distance. It lasts until the year 2248, and keeps views exact in a JSON number.
pub(super) const MAX_ABANDONED_VIEW_COUNT: u64 = 1 << 51;

fn convert_time_to_view(time_ms: u64) -> u64 {
    time_ms.saturating_mul(VIEWS_PER_MS)
}

/// Returns the highest view that is at most `lead_ms` after both `last_view` and the Unix time `now_ms`.
fn get_max_view(last_view: u64, now_ms: u64, lead_ms: u64) -> u64 {
    (last_view.max(convert_time_to_view(now_ms))).saturating_add(convert_time_to_view(lead_ms))
}

/// Returns the first view for a proposal at the Unix time `now_ms`. `last_view` is the highest of the base
/// and of the accepted records. `signed_views` are the first views that single nodes claim to have signed,
/// so those far ahead of the clock are ignored.
pub fn select_first_view(
    last_view: u64,
    signed_views: impl Iterator<Item = u64>,
    now_ms: u64,
) -> u64 {
    let max_view = get_max_view(last_view, now_ms, MAX_CLOCK_SKEW_MS / 2);
    let last_view = (signed_views.filter(|view| *view <= max_view)).fold(last_view, u64::max);
    convert_time_to_view(now_ms).max(last_view.saturating_add(MIN_ABANDONED_VIEW_COUNT))
}

impl RecoveryRecord {
    /// A signer's check that the first view matches its own clock. `signed_view` is the first view of the
    /// last record that it has signed, or 0. It remembers all its votes since the Unix time `start_ms`.
    pub fn check_first_view(
        &self,
        signed_view: u64,
        start_ms: u64,
        now_ms: u64,
    ) -> Result<(), RecordError> {
        let first_view = self.first_view();
        let min_view = convert_time_to_view(start_ms.min(now_ms).saturating_sub(MAX_CLOCK_SKEW_MS));
        let max_view = get_max_view(self.base_view().max(signed_view), now_ms, MAX_CLOCK_SKEW_MS);
        match (min_view..=max_view).contains(&first_view) {
            true => Ok(()),
            false => Err(RecordError::MisdatedFirstView {
                first_view,
                min_view,
                max_view,
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_view_follows_the_clock_and_every_plausible_record() {
        let now_ms = 1_800_000_000_000;
        let clock_view = convert_time_to_view(now_ms);
        let [near_view, far_view] = [20_000, 40_000].map(|ms| convert_time_to_view(now_ms + ms));
        let rows = [
            (100, 0, clock_view),
            (3 << 40, 4 << 40, clock_view),
            (100, near_view, near_view + MIN_ABANDONED_VIEW_COUNT),
            (100, far_view, clock_view),
            (100, u64::MAX, clock_view),
            (far_view, 0, far_view + MIN_ABANDONED_VIEW_COUNT),
        ];
        for (last_view, signed_view, expected_view) in rows {
            let first_view = select_first_view(last_view, [signed_view].into_iter(), now_ms);
            assert_eq!(first_view, expected_view, "{last_view} {signed_view}");
        }
    }
}
