//! Decides whether a node may be stopped, from votes that were cast after the question.

use std::collections::BTreeSet;

use crate::{NodeHealth, NodeState, ObservationTime, Tip, assess_committee};

/// A node reports a wrong clock once it has refused this many blocks.
const MIN_BLOCK_COUNT: u64 = 3;

/// Watches a committee until each fault from before the first observation has become visible.
///
/// A node's report and its peers' count of its votes lag a hung log by 5 epochs, and a wrong clock by 3 blocks.
#[derive(Debug)]
pub struct StopCheck {
    signer_index: usize,
    /// The time and the tip of the first observation.
    start: Option<(u64, Tip)>,
    /// The seats that have not voted in some observation. Their evidence is too new.
    excluded_indexes: BTreeSet<usize>,
}

impl StopCheck {
    /// Starts the check for the stop of the node at `signer_index`.
    pub fn new(signer_index: usize) -> Self {
        Self {
            signer_index,
            start: None,
            excluded_indexes: BTreeSet::new(),
        }
    }

    /// Returns whether the stop is safe, or `None` while that needs later `reports`.
    pub fn observe_reports(
        &mut self,
        time: ObservationTime,
        reports: &[Option<NodeHealth>],
    ) -> Option<bool> {
        let mut reports = reports.to_vec();
        let committee = assess_committee(time, None, &reports);
        for (index, member) in committee.members.iter().enumerate() {
            if member.state != NodeState::Voting {
                self.excluded_indexes.insert(index);
            }
            if self.excluded_indexes.contains(&index) {
                reports[index] = None;
            }
        }
        if !assess_committee(time, None, &reports).members[self.signer_index].is_safe_to_stop {
            return Some(false);
        }
        let (start_ms, start_tip) = *self.start.get_or_insert((time.now_ms, committee.tip));
        let has_advanced = time.now_ms > start_ms + time.max_age_ms()
            && committee.tip.height >= start_tip.height + MIN_BLOCK_COUNT;
        has_advanced.then_some(true)
    }
}
