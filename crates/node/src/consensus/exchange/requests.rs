//! Decides when to ask whom for a block that this node lacks. It reads no clock.

use crate::timing::Timeouts;
use shardnote_protocol::genesis::WEAK_QUORUM_SIZE;
use std::time::SystemTime;

/// The requests for one block. None is repeated, and none is due before its answer can be useful.
#[derive(Default)]
pub(super) struct RequestSchedule {
    has_references: bool,
    /// The index of the leader, and when to ask it for the missing parts.
    leader_request: Option<(u8, SystemTime)>,
    /// Four signers of a certificate of the block. One of them is correct, and holds it.
    signer_indexes: Vec<u8>,
    /// When to ask the signers for the abbreviated block.
    references_time: Option<SystemTime>,
    /// When to ask the signers for the missing parts.
    parts_time: Option<SystemTime>,
    /// Whether the view expires too soon to wait for the references.
    is_urgent: bool,
    /// The leader, once it has been asked.
    asked_index: Option<u8>,
}

/// What to request, and the committee indexes of the recipients.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum DueRequest {
    References(Vec<u8>),
    Parts(Vec<u8>),
}

impl RequestSchedule {
    pub fn has_certificate(&self) -> bool {
        !self.signer_indexes.is_empty()
    }

    /// Notes that member `sender_index` has sent a block that cannot be expanded yet.
    pub fn record_references(&mut self, sender_index: u8, now: SystemTime, timeouts: &Timeouts) {
        if !self.has_references && !self.has_certificate() {
            self.leader_request = Some((sender_index, now + timeouts.part_transit));
        }
        (self.has_references, self.references_time) = (true, None);
    }

    /// Notes the first certificate. `expiry_time` is when the block's view expires, if that is known.
    pub fn record_certificate(
        &mut self,
        signer_indexes: impl Iterator<Item = u8>,
        expiry_time: Option<SystemTime>,
        now: SystemTime,
        timeouts: &Timeouts,
    ) {
        if self.has_certificate() {
            return;
        }
        let grace_end = now + timeouts.grace_period();
        let urgent_time = expiry_time.filter(|time| *time < grace_end);
        self.signer_indexes = signer_indexes.take(WEAK_QUORUM_SIZE).collect();
        self.is_urgent = urgent_time.is_some();
        self.references_time = (!self.has_references && !self.is_urgent).then_some(now);
        self.parts_time = urgent_time.or(Some(grace_end));
    }

    fn get_parts_time(&self) -> Option<SystemTime> {
        (self.parts_time).filter(|_| self.has_references || self.is_urgent)
    }

    /// Returns when [`Self::take_due_request`] has a result.
    pub fn get_deadline(&self) -> Option<SystemTime> {
        let leader_time = self.leader_request.map(|(_, time)| time);
        let times = [leader_time, self.references_time, self.get_parts_time()];
        times.into_iter().flatten().min()
    }

    pub fn take_due_request(&mut self, now: SystemTime) -> Option<DueRequest> {
        if let Some((index, _)) = self.leader_request.take_if(|(_, time)| *time <= now) {
            self.asked_index = Some(index);
            return Some(DueRequest::Parts(vec![index]));
        }
        let mut indexes = self.signer_indexes.clone();
        indexes.retain(|index| Some(*index) != self.asked_index);
        if self.references_time.take().is_some() {
            return Some(DueRequest::References(indexes));
        }
        self.get_parts_time().filter(|time| *time <= now)?;
        self.parts_time = None;
        Some(DueRequest::Parts(indexes))
    }
}

#[cfg(test)]
mod tests {
    use super::{DueRequest::*, *};
    use std::time::{Duration, UNIX_EPOCH};

    /// The times are those of the references, of the certificate and of the view's expiry, in ms.
    #[test]
    fn asks_each_peer_once_and_four_signers_by_the_expiry_of_the_view() {
        let signers = || vec![1, 2, 3, 4];
        let rows = [
            ("no certificate", (10, 999, 100), vec![(11, Parts(vec![2]))]),
            (
                "the leader does not answer",
                (10, 20, 100),
                vec![(11, Parts(vec![2])), (54, Parts(vec![1, 3, 4]))],
            ),
            (
                "a withheld proposal",
                (40, 20, 100),
                vec![(20, References(signers())), (54, Parts(signers()))],
            ),
            (
                "slow links carry no whole block",
                (300, 20, 100),
                vec![(20, References(signers())), (300, Parts(signers()))],
            ),
            (
                "a late certificate",
                (999, 90, 100),
                vec![(100, Parts(signers()))],
            ),
            (
                "after the expiry",
                (999, 120, 100),
                vec![(120, Parts(signers()))],
            ),
        ];
        let get_time = |time_ms| UNIX_EPOCH + Duration::from_millis(time_ms);
        for (name, (references_ms, certificate_ms, expiry_ms), expected) in rows {
            let (mut schedule, timeouts) = (RequestSchedule::default(), Timeouts::new(1000));
            let mut requests = Vec::new();
            for time_ms in 0..900 {
                let now = get_time(time_ms);
                if time_ms == references_ms {
                    schedule.record_references(2, now, &timeouts);
                }
                if time_ms >= certificate_ms {
                    schedule.record_certificate(1..8, Some(get_time(expiry_ms)), now, &timeouts);
                }
                while schedule.get_deadline().is_some_and(|time| time <= now) {
                    requests.push((time_ms, schedule.take_due_request(now).unwrap()));
                }
            }
            assert_eq!(requests, expected, "{name}");
        }
    }
}
