//! Chooses the peer to download a snapshot from, so that a slow one delays recovery only by a bounded time.

use crate::membership::PeerId;
use commonware_utils::sync::Mutex;
use shardnote_protocol::genesis::{MAX_FAULTY_COUNT, WEAK_QUORUM_SIZE};
use std::{collections::BTreeMap, time::Duration};

/// About 4 MB/s. A source that only just meets it sends 31 million entries in 5 minutes.
const MIN_SNAPSHOT_ENTRIES_PER_SECOND: u64 = 100_000;

/// The failed snapshot downloads since the last successful one.
#[derive(Default)]
pub(super) struct SnapshotSources {
    failure_counts: Mutex<BTreeMap<PeerId, u32>>,
    /// The failures in which the source was too slow.
    timeout_count: Mutex<u32>,
    /// How long the last successful download took.
    last_download_time: Mutex<Duration>,
}

impl SnapshotSources {
    /// Returns the candidate with the fewest failures.
    pub fn select_source(&self, candidates: &[PeerId]) -> Option<PeerId> {
        let failure_counts = self.failure_counts.lock();
        (candidates.iter().copied()).min_by_key(|peer| failure_counts.get(peer).copied())
    }

    /// Returns the entries per second that a source must average. Of 4 failed sources one is honest,
    /// and the local link may be the cause, so every 4 failures halve the rate, or every timeout after the
    /// third if that lowers it more.
    pub fn min_rate(&self) -> u64 {
        let failure_count: u32 = self.failure_counts.lock().values().sum();
        let honest_timeout_count =
            (self.timeout_count.lock()).saturating_sub(MAX_FAULTY_COUNT as u32);
        let halving_count = (failure_count / WEAK_QUORUM_SIZE as u32).max(honest_timeout_count);
        let rate = MIN_SNAPSHOT_ENTRIES_PER_SECOND.checked_shr(halving_count);
        rate.unwrap_or(0).max(1)
    }

    pub fn last_download_time(&self) -> Duration {
        *self.last_download_time.lock()
    }

    pub fn record_download_time(&self, duration: Duration) {
        *self.last_download_time.lock() = duration;
    }

    pub fn record_timeout(&self) {
        *self.timeout_count.lock() += 1;
    }

    pub fn record_result(&self, peer: PeerId, is_installed: bool) {
        let mut failure_counts = self.failure_counts.lock();
        match is_installed {
            true => {
                failure_counts.clear();
                *self.timeout_count.lock() = 0;
            }
            false => *failure_counts.entry(peer).or_default() += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use shardnote_protocol::chain::ChainId;

    fn list_peers() -> [PeerId; 4] {
        let chain = ChainId::Root;
        [0, 1, 2, 3].map(|index| PeerId { chain, index })
    }

    #[test]
    fn three_failed_snapshot_sources_do_not_lower_the_rate_but_four_do() {
        let (peers, sources) = (list_peers(), SnapshotSources::default());
        for peer in peers {
            assert_eq!(sources.min_rate(), 100_000);
            assert_eq!(sources.select_source(&peers), Some(peer));
            sources.record_result(peer, false);
        }
        assert_eq!(sources.min_rate(), 50_000);
        for expected in [50_000, 50_000, 50_000, 50_000, 25_000, 12_500] {
            sources.record_timeout();
            assert_eq!(sources.min_rate(), expected);
        }
        sources.record_result(peers[0], true);
        assert_eq!(sources.min_rate(), 100_000);
    }
}
