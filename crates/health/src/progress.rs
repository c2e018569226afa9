//! When a certified block counts as recent.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::header::Header;

/// A block is recent within this many epochs of the observer's clock, in either direction.
const MAX_AGE_EPOCH_COUNT: u64 = 5;

/// The newest block of a chain that someone has verified. Height 0 is the genesis.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Tip {
    pub height: u64,
    pub timestamp_ms: u64,
}

impl From<&Header> for Tip {
    fn from(header: &Header) -> Self {
        Self {
            height: header.height,
            timestamp_ms: header.context.timestamp_ms,
        }
    }
}

/// The observer's clock, and the unit of all thresholds.
#[derive(Clone, Copy, Debug)]
pub struct ObservationTime {
    pub now_ms: u64,
    pub epoch_ms: u64,
}

impl ObservationTime {
    pub(crate) fn max_age_ms(self) -> u64 {
        MAX_AGE_EPOCH_COUNT * self.epoch_ms
    }

    /// Returns 0 for a block from the future.
    pub fn compute_age_ms(self, tip: Tip) -> u64 {
        self.now_ms.saturating_sub(tip.timestamp_ms)
    }

    pub(crate) fn compute_lead_ms(self, tip: Tip) -> u64 {
        tip.timestamp_ms.saturating_sub(self.now_ms)
    }

    pub(crate) fn is_old(self, tip: Tip) -> bool {
        tip.height == 0 || self.compute_age_ms(tip) > self.max_age_ms()
    }

    /// A block from the future never ages, so it proves no progress.
    pub(crate) fn is_future(self, tip: Tip) -> bool {
        self.compute_lead_ms(tip) > self.max_age_ms()
    }

    /// Whether `tip` shows that its chain advances.
    pub fn is_recent(self, tip: Tip) -> bool {
        !self.is_old(tip) && !self.is_future(tip)
    }

    /// Whether the chain has gone on for long after `head`, up to `certified_tip`.
    pub(crate) fn is_behind(self, head: Tip, certified_tip: Tip) -> bool {
        head.height < certified_tip.height
            && head.timestamp_ms.abs_diff(certified_tip.timestamp_ms) > self.max_age_ms()
    }
}
