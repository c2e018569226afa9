//! How much slower than a healthy one the node's committee is.

use super::Timeouts;
use shardnote_protocol::genesis::{MAX_FAULTY_COUNT, QUORUM_SIZE};
use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

/// What one answer to a status poll has shown.
#[derive(Clone, Copy, Debug)]
pub struct PollSample {
    /// The committee index of the node that answered.
    pub peer_index: u8,
    pub round_trip: Duration,
    /// The recent duration of one disk sync, on the slower of that node and this one.
    pub sync_time: Duration,
}

pub(super) struct Backoff {
    healthy: Timeouts,
    /// By peer, its round trip plus two syncs, and when that measurement expires.
    exchanges: BTreeMap<u8, (Duration, SystemTime)>,
}

impl Backoff {
    pub fn new(healthy: &Timeouts) -> Self {
        Self {
            healthy: healthy.clone(),
            exchanges: BTreeMap::new(),
        }
    }

    pub fn duration(&self) -> Duration {
        let excess = (self.get_quorum_exchange()).saturating_sub(self.healthy.healthy_exchange);
        excess.min(self.healthy.max_backoff)
    }

    pub fn record_poll(&mut self, sample: PollSample, now: SystemTime) {
        let exchange = (sample.round_trip).saturating_add(sample.sync_time.saturating_mul(2));
        let expiry = now + self.healthy.poll_sample_lifetime + sample.round_trip;
        self.exchanges.insert(sample.peer_index, (exchange, expiry));
        self.exchanges.retain(|_, (_, expiry)| *expiry > now);
    }

    /// Rule TIME-1: returns the exchange with the slowest member of the fastest quorum. While no
    /// quorum answers, returns the slowest exchange that faulty nodes alone cannot have caused.
    fn get_quorum_exchange(&self) -> Duration {
        let mut exchanges: Vec<_> = self.exchanges.values().map(|entry| entry.0).collect();
        exchanges.sort_unstable();
        // The local node is the quorum's first member.
        let exchange = (exchanges.get(QUORUM_SIZE - 2))
            .or_else(|| exchanges.iter().nth_back(MAX_FAULTY_COUNT));
        exchange.copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::UNIX_EPOCH;

    fn record_polls(backoff: &mut Backoff, round_trips_ms: &[u64], sync_ms: u64, time_ms: u64) {
        for (peer_index, round_trip_ms) in (1..).zip(round_trips_ms) {
            let sample = PollSample {
                peer_index,
                round_trip: Duration::from_millis(*round_trip_ms),
                sync_time: Duration::from_millis(sync_ms),
            };
            backoff.record_poll(sample, UNIX_EPOCH + Duration::from_millis(time_ms));
        }
    }

    #[test]
    fn follows_the_fastest_quorum() {
        let three_slow = [9000, 9000, 9000, 20, 20, 20, 20, 20, 20];
        let rows: [(&str, &[u64], u64, u128); 9] = [
            ("healthy", &[20; 9], 15, 0),
            ("three slow peers", &three_slow, 0, 0),
            ("only three slow peers answer", &[9000; 3], 0, 0),
            ("only four slow peers answer", &[500; 4], 0, 450),
            (
                "a quorum needs a slow peer",
                &[20, 20, 20, 20, 20, 500],
                0,
                450,
            ),
            ("long round trips", &[2000; 9], 0, 1950),
            ("slow syncs", &[20; 9], 200, 370),
            ("beyond the limit", &[60_000; 9], 0, 8000),
            ("an absurd sync time", &[20; 9], u64::MAX, 8000),
        ];
        for (name, round_trips_ms, sync_ms, expected_ms) in rows {
            let mut backoff = Backoff::new(&Timeouts::new(1000));
            record_polls(&mut backoff, round_trips_ms, sync_ms, 0);
            assert_eq!(backoff.duration().as_millis(), expected_ms, "{name}");
        }
    }

    #[test]
    fn returns_after_one_poll_and_forgets_silent_peers() {
        let mut backoff = Backoff::new(&Timeouts::new(1000));
        let one_slow = [20, 20, 20, 20, 20, 500];
        let rows: [(u64, &[u64], u128); 4] = [
            (0, &[2000; 9], 1950),
            (1000, &[20; 9], 0),
            (2000, &one_slow, 0),
            (5000, &one_slow, 450),
        ];
        for (time_ms, round_trips_ms, expected_ms) in rows {
            record_polls(&mut backoff, round_trips_ms, 0, time_ms);
            assert_eq!(
                backoff.duration().as_millis(),
                expected_ms,
                "time_ms={time_ms}"
            );
        }
    }
}
