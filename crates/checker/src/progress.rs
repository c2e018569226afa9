//! When each chain advanced, and the `liveness` of chains.

use std::collections::BTreeMap;

use shardnote_protocol::chain::ChainId;

use super::{History, Property, UnhealthyInterval, violations::Violations};

/// A healthy chain finalizes a block within this many epochs. An idle zone takes 4.
const STALL_EPOCH_COUNT: u64 = 10;

/// For each chain, when a height was first seen. Heights and times both increase.
#[derive(Default)]
pub(crate) struct ProgressLog(BTreeMap<ChainId, BTreeMap<u64, u64>>);

impl ProgressLog {
    /// Records that `chain` had reached `height` at `time_ms`. Calls may come in any order.
    pub fn record_height(&mut self, chain: ChainId, height: u64, time_ms: u64) {
        let known_ms = self.find_first_seen_ms(chain, height);
        if known_ms.is_some_and(|known_ms| known_ms <= time_ms) {
            return;
        }
        let times_ms = self.0.entry(chain).or_default();
        while let Some((&lower_height, &seen_ms)) = times_ms.range(..height).next_back()
            && seen_ms >= time_ms
        {
            times_ms.remove(&lower_height);
        }
        times_ms.insert(height, time_ms);
    }

    /// Returns when `chain` was first seen at or above `height`.
    pub fn find_first_seen_ms(&self, chain: ChainId, height: u64) -> Option<u64> {
        Some(*self.0.get(&chain)?.range(height..).next()?.1)
    }

    /// Returns the times at which `chain` was seen to advance, in increasing order.
    pub fn list_advance_times_ms(&self, chain: ChainId) -> impl DoubleEndedIterator<Item = u64> {
        (self.0.get(&chain).into_iter()).flat_map(|times_ms| times_ms.values().copied())
    }
}

impl History {
    /// Requires a block in every [`STALL_EPOCH_COUNT`] healthy epochs. A zone is checked only if
    /// the caller has observed it, because the load generator does not follow zones.
    pub(crate) fn check_chain_progress(
        &self,
        intervals: &[UnhealthyInterval],
        violations: &mut Violations,
    ) {
        let limit_ms = STALL_EPOCH_COUNT * self.genesis.timing.epoch_ms;
        let find_first_ms = |chain| self.progress.list_advance_times_ms(chain).next();
        let Some(first_ms) = self.genesis.list_chains().filter_map(find_first_ms).min() else {
            return violations.add(Property::Liveness, "no block was observed".into());
        };
        for chain in self.genesis.list_chains() {
            if matches!(chain, ChainId::Zone(_)) && find_first_ms(chain).is_none() {
                continue;
            }
            let mut previous_ms = first_ms;
            for time_ms in (self.progress.list_advance_times_ms(chain)).chain([self.end_ms]) {
                let period = (std::mem::replace(&mut previous_ms, time_ms), time_ms);
                if let Some(start_ms) = find_healthy_start_ms(intervals, &[chain], period, limit_ms)
                {
                    violations.add(
                        Property::Liveness,
                        format!("{chain} finalized no block from start_ms={start_ms} to end_ms={time_ms}, although it had 7 connected correct nodes for limit_ms={limit_ms}"),
                    );
                }
            }
        }
    }
}

/// Tells whether all `chains` were healthy in `start_ms..=end_ms`.
pub(crate) fn are_chains_healthy(
    intervals: &[UnhealthyInterval],
    chains: &[ChainId],
    (start_ms, end_ms): (u64, u64),
) -> bool {
    !intervals.iter().any(|interval| {
        interval.start_ms <= end_ms
            && start_ms <= interval.end_ms
            && interval.chain.is_none_or(|chain| chains.contains(&chain))
    })
}

/// Returns the first start of `duration_ms` within `start_ms..end_ms` in which `chains` were healthy.
pub(crate) fn find_healthy_start_ms(
    intervals: &[UnhealthyInterval],
    chains: &[ChainId],
    (start_ms, end_ms): (u64, u64),
    duration_ms: u64,
) -> Option<u64> {
    let recovery_times_ms = (intervals.iter()).map(|interval| interval.end_ms.saturating_add(1));
    (recovery_times_ms.chain([start_ms]))
        .filter(|time_ms| (start_ms..end_ms.saturating_sub(duration_ms)).contains(time_ms))
        .filter(|&time_ms| are_chains_healthy(intervals, chains, (time_ms, time_ms + duration_ms)))
        .min()
}
