//! The recent epochs that added leaves. A window can end only at one of them.

use std::collections::VecDeque;

use super::source::SealedEpoch;

/// A window stays available for this many epochs after the next seal, so that a slow sync can end.
const RETENTION_EPOCHS: u64 = 900;
/// With more outputs in [`LOAD_EPOCHS`], entry gateways offer [`WINDOWS_PER_EPOCH`] windows in each epoch's
/// duration instead of one for each seal, because every window rebuilds the open page.
const MAX_UNPACED_OUTPUT_COUNT: u64 = 1 << 14;
const LOAD_EPOCHS: u64 = 30;
/// The most windows that an entry gateway offers in an epoch's duration under load.
const WINDOWS_PER_EPOCH: u32 = 2;
/// A new manifest gets one of this many newest windows. The cache has about 30, so that its queries find it there.
const CURRENT_WINDOW_COUNT: usize = 6;

#[derive(Clone, Copy)]
pub(super) struct Seal {
    pub epoch: u64,
    pub time_ms: u64,
    pub first_position: u64,
    pub leaf_count: u64,
    output_count: u64,
    is_offered: bool,
}

pub(super) struct Seals {
    epoch_ms: u64,
    seals: VecDeque<Seal>,
}

impl Seals {
    pub fn new(epoch_ms: u64) -> Self {
        Self {
            epoch_ms,
            seals: VecDeque::new(),
        }
    }

    pub fn leaf_count(&self) -> u64 {
        self.seals.back().map_or(0, |seal| seal.leaf_count)
    }

    /// `epoch` must add leaves.
    pub fn append_epoch(&mut self, epoch: &SealedEpoch) {
        let output_count = epoch
            .batches
            .iter()
            .map(|(_, outputs)| outputs.len() as u64)
            .sum();
        let is_recent =
            |seal: &&Seal| seal.time_ms.abs_diff(epoch.time_ms) <= LOAD_EPOCHS * self.epoch_ms;
        let recent_seals = self.seals.iter().rev().take_while(is_recent);
        let is_paced =
            recent_seals.map(|seal| seal.output_count).sum::<u64>() > MAX_UNPACED_OUTPUT_COUNT;
        let get_interval =
            |time_ms: u64| time_ms / self.epoch_ms.div_ceil(WINDOWS_PER_EPOCH.into());
        let previous_interval = self.seals.back().map(|seal| get_interval(seal.time_ms));
        self.seals.push_back(Seal {
            epoch: epoch.epoch,
            time_ms: epoch.time_ms,
            first_position: epoch.first_position(),
            leaf_count: epoch.leaf_count,
            output_count,
            is_offered: !is_paced || previous_interval != Some(get_interval(epoch.time_ms)),
        });
    }

    /// Removes the expired seals that end before `open_page_start`.
    pub fn remove_expired(&mut self, open_page_start: u64) {
        while let (Some(next), Some(newest)) = (self.seals.get(1), self.seals.back())
            && next.first_position < open_page_start
            && newest.time_ms.abs_diff(next.time_ms) > RETENTION_EPOCHS * self.epoch_ms
        {
            self.seals.pop_front();
        }
    }

    /// Returns the seals with at least `leaf_count` leaves, oldest first.
    pub fn list_seals_from(&self, leaf_count: u64) -> impl DoubleEndedIterator<Item = Seal> {
        let index = self
            .seals
            .partition_point(|seal| seal.leaf_count < leaf_count);
        self.seals.range(index..).copied()
    }

    /// Returns the seal that added the leaf at `position`.
    pub fn find_seal_of_leaf(&self, position: u64) -> Option<Seal> {
        self.list_seals_from(position + 1)
            .next()
            .filter(|seal| seal.first_position <= position)
    }

    /// Returns the seal that ends at `leaf_count`.
    pub fn find_seal(&self, leaf_count: u64) -> Option<Seal> {
        self.list_seals_from(leaf_count)
            .next()
            .filter(|seal| seal.leaf_count == leaf_count)
    }

    /// Returns the end of the first offered window that reaches `min_leaf_count`. If that is not a current
    /// one, as for a sync that starts again or a shard that is cut off from the root, it returns the end of the newest.
    pub fn select_window_end(&self, min_leaf_count: u64) -> Option<u64> {
        let offered_seals = (self.list_seals_from(min_leaf_count)).filter(|seal| seal.is_offered);
        let newest_seals = Vec::from_iter(offered_seals.rev().take(CURRENT_WINDOW_COUNT + 1));
        let is_current =
            newest_seals.len() <= CURRENT_WINDOW_COUNT && self.find_seal(min_leaf_count).is_some();
        let seal = match is_current {
            true => newest_seals.last(),
            false => newest_seals.first(),
        };
        Some(seal?.leaf_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_before_the_current_windows_gets_the_newest() {
        let create_seal = |leaf_count| Seal {
            epoch: leaf_count,
            time_ms: 0,
            first_position: leaf_count - 1,
            leaf_count,
            output_count: 1,
            is_offered: true,
        };
        let mut seals = Seals::new(1000);
        seals.seals.extend((3..=20).map(create_seal));
        let ends = [1, 14, 15, 20, 21].map(|leaf_count| seals.select_window_end(leaf_count));
        assert_eq!(ends, [Some(20), Some(20), Some(15), Some(20), None]);
    }
}
