//! When a certified block counts as recent.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::header::Header;

use crate::Health;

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

/// Decides from repeated answers of one gateway whether each chain advances now. One block alone
/// proves nothing: the last block of a stopped chain stays recent for some epochs, and an old one
/// looks recent to a clock that is behind.
#[derive(Default)]
pub struct ProgressWatch {
    first_heights: BTreeMap<ChainId, u64>,
}

impl ProgressWatch {
    /// Returns whether `chain` advances, or `None` if only a later answer can tell. `tip` and
    /// `gateway` are the gateway's newest answers.
    pub fn observe_tip(
        &mut self,
        time: ObservationTime,
        chain: ChainId,
        tip: Tip,
        gateway: &Health,
    ) -> Option<bool> {
        let first_height = *self.first_heights.entry(chain).or_insert(tip.height);
        // Payments settle through a zone and the root whether or not the gateway reaches them.
        let is_lost =
            matches!(chain, ChainId::Shard(_)) && gateway.lists_subject("nodes_lost", chain);
        if !time.is_recent(tip) {
            Some(false)
        } else if tip.height > first_height {
            Some(true)
        } else {
            is_lost.then_some(false)
        }
    }
}
