//! Limits the messages that each member may send about one view.

use std::{collections::BTreeMap, ops::RangeInclusive};

/// A small message can cause much work. For one view, a correct peer sends a proposal and two
/// answers, or two requests.
const MAX_MESSAGE_COUNT_PER_VIEW: u8 = 3;

/// The number of messages by view and member index.
#[derive(Default)]
pub(super) struct ViewQuota(BTreeMap<(u64, u8), u8>);

impl ViewQuota {
    /// Tells whether `view` is in `views`, and member `index` may send another message about it.
    pub fn admit_message(&mut self, index: u8, view: u64, views: RangeInclusive<u64>) -> bool {
        self.0.retain(|(view, _), _| view >= views.start());
        if !views.contains(&view) {
            return false;
        }
        let count = self.0.entry((view, index)).or_default();
        *count = count.saturating_add(1);
        *count <= MAX_MESSAGE_COUNT_PER_VIEW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_admits_three_messages_of_each_member_and_view_of_the_range_in_any_order() {
        let mut quota = ViewQuota::default();
        for repeat_index in 0..300 {
            for (index, view) in [(0, 7), (0, 5), (1, 7), (0, 8), (0, 4), (0, 9)] {
                assert_eq!(
                    quota.admit_message(index, view, 5..=8),
                    repeat_index < 3 && view != 4 && view != 9,
                    "repeat_index={repeat_index}, index={index}, view={view}"
                );
            }
        }
        let admissions = [7, 8, 9].map(|view| quota.admit_message(0, view, 8..=11));
        assert_eq!(admissions, [false, false, true]);
        assert_eq!(Vec::from_iter(quota.0.into_keys()), [(8, 0), (9, 0)]);
    }
}
