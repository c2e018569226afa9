//! What the exchange records about each member's messages. It reads no clock.

use shardnote_protocol::genesis::COMMITTEE_SIZE;
use std::{collections::BTreeMap, ops::RangeInclusive, time::SystemTime};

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

/// By member index, when its last announcement expires. A member without one runs release 0.2.0.
#[derive(Default)]
pub(super) struct Announcements([Option<SystemTime>; COMMITTEE_SIZE]);

impl Announcements {
    pub fn record_announcement(&mut self, index: usize, expiry_time: SystemTime) {
        self.0[index] = Some(expiry_time);
    }

    /// Only another message ends an announcement, so a downgraded member gets whole blocks, and a
    /// paused or congested one does not.
    pub fn record_other_message(&mut self, index: usize, now: SystemTime) {
        self.0[index].take_if(|expiry_time| *expiry_time <= now);
    }

    pub fn has_announced(&self, index: usize) -> bool {
        self.0[index].is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::{Duration, UNIX_EPOCH};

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

    #[test]
    fn an_announcement_ends_with_the_first_other_message_after_its_expiry() {
        let get_time = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        let mut announcements = Announcements::default();
        (1..4).for_each(|index| announcements.record_announcement(index, get_time(4)));
        announcements.record_other_message(2, get_time(3));
        announcements.record_other_message(3, get_time(4));
        let results = [0, 1, 2, 3].map(|index| announcements.has_announced(index));
        assert_eq!(results, [false, true, true, false]);
    }
}
