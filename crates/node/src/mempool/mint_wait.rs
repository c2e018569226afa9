//! Holds a shard's transactions back after a stall, until it can mint a recent seal.
//!
//! A batch has the ledger time of the minted seal, so rule MASK-5 would refund every transfer that
//! the shard saved before that mint. The wait is short, because the shard may also be cut off.

use shardnote_protocol::{genesis::Timing, header::Header};

/// The longest wait after the first block that follows a stall.
const MAX_WAIT_EPOCH_COUNT: u64 = 3;

#[derive(Clone, Copy)]
pub(super) struct MintWait {
    epoch_ms: u64,
    /// A longer gap between two blocks is a stall, and an older seal is not recent.
    max_age_ms: u64,
    last_timestamp_ms: u64,
    end_ms: u64,
}

impl MintWait {
    pub fn new(timing: &Timing, head: &Header) -> Self {
        Self {
            epoch_ms: timing.epoch_ms,
            max_age_ms: timing.refund_timeout_ms / 2,
            last_timestamp_ms: head.context.timestamp_ms,
            end_ms: 0,
        }
    }

    /// Records the next block of the chain. A correction ends the wait.
    pub fn record_block(&mut self, timestamp_ms: u64) {
        match timestamp_ms.checked_sub(self.last_timestamp_ms) {
            Some(gap_ms) if gap_ms > self.max_age_ms => {
                self.end_ms = timestamp_ms.saturating_add(MAX_WAIT_EPOCH_COUNT * self.epoch_ms);
            }
            Some(_) => {}
            None => self.end_ms = 0,
        }
        self.last_timestamp_ms = timestamp_ms;
    }

    /// Tells whether a block at `now_ms` omits transactions, if the newest seal has `seal_ms`.
    pub fn is_waiting(mut self, now_ms: u64, seal_ms: u64) -> bool {
        self.record_block(now_ms.max(self.last_timestamp_ms));
        now_ms < self.end_ms && now_ms.saturating_sub(seal_ms) > self.max_age_ms
    }
}
