//! Rule TIME-7: how large a block may be, judged by how fast this node receives and verifies blocks.
//!
//! A stall leaves a backlog. If a full block then took longer than the view timeout, every leader would
//! fail in the same way. The samples omit the wait for votes, so a slow voter shrinks no block.

use super::views::get_rotation_index;
use shardnote_protocol::{
    block::MAX_BLOCK_SIZE,
    chain::ChainId,
    genesis::{COMMITTEE_SIZE, QUORUM_SIZE},
};
use std::time::Duration;

/// The limit without samples: about 300 payments.
const INITIAL_SIZE_LIMIT: usize = 384 << 10;
const MIN_SIZE_LIMIT: usize = 96 << 10;

/// Keeps one sample for each leader and ignores the three highest, so faulty leaders cannot raise the
/// limit above what an honest one has shown.
#[derive(Default)]
pub(super) struct SizeEstimator {
    /// By leader, the size of its newest block over the time from its proposal to its verification. That
    /// time has a fixed part, so larger blocks are at least as fast.
    bytes_per_second: [u64; COMMITTEE_SIZE],
}

impl SizeEstimator {
    pub fn record_verification(&mut self, view: u64, size: usize, duration: Duration) {
        let rate = size as u128 * 1_000_000 / duration.as_micros().max(1);
        self.bytes_per_second[get_rotation_index(view)] = rate as u64;
    }

    pub fn record_expiry(&mut self, view: u64) {
        self.bytes_per_second[get_rotation_index(view)] = 0;
    }

    /// Returns how many bytes of entries take `budget`. The result halves `halving_count` times.
    pub fn get_size_limit(&self, chain: ChainId, budget: Duration, halving_count: usize) -> usize {
        let mut rates = self.bytes_per_second;
        rates.sort_unstable();
        let size = match chain {
            // What a seal leaves out can wait half an epoch.
            ChainId::Root => MAX_BLOCK_SIZE,
            _ => (rates[QUORUM_SIZE - 1] as f64 * budget.as_secs_f64()) as usize,
        };
        (size.clamp(INITIAL_SIZE_LIMIT, MAX_BLOCK_SIZE) >> halving_count).max(MIN_SIZE_LIMIT)
    }
}
