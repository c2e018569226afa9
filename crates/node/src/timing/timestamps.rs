//! Rule BLOCK-2: the timestamps that a leader proposes and that a voter accepts.

use super::Timeouts;
use shardnote_protocol::genesis::Genesis;
use std::time::Duration;

impl Timeouts {
    /// Rule TIME-8: accepts without a delay what a correct peer whose clock is `lead` ahead does.
    pub(super) fn allow_clock_lead(&mut self, lead: Duration) {
        self.prompt_timestamp_lead += lead;
        self.max_timestamp_lead = self.max_timestamp_lead.max(self.prompt_timestamp_lead);
    }

    /// Tells whether a voter accepts `timestamp_ms`. The allowed lag backs off only if `follows_parent`,
    /// that is, if the timestamp is known to be no correction.
    pub(crate) fn is_timestamp_current(
        &self,
        timestamp_ms: u64,
        now_ms: u64,
        follows_parent: bool,
    ) -> bool {
        let bound = match timestamp_ms > now_ms {
            true => self.max_timestamp_lead,
            false if follows_parent => self.max_timestamp_lag,
            false => self.max_correction_lag,
        };
        Duration::from_millis(timestamp_ms.abs_diff(now_ms)) <= bound
    }

    /// Returns a timestamp that both the ledger and a voter with the same clock accept, if any.
    pub(crate) fn choose_timestamp(
        &self,
        genesis: &Genesis,
        parent_timestamp_ms: u64,
        now_ms: u64,
    ) -> Option<u64> {
        [now_ms, parent_timestamp_ms.saturating_add(1)]
            .into_iter()
            .find(|&timestamp_ms| {
                genesis.allows_timestamp(parent_timestamp_ms, timestamp_ms)
                    && self.is_timestamp_current(
                        timestamp_ms,
                        now_ms,
                        timestamp_ms > parent_timestamp_ms,
                    )
            })
    }

    /// Later blocks inherit a timestamp from the future, and the root's seal waits for it, so such a
    /// proposal should miss the view timeout.
    pub(crate) fn get_vote_delay(&self, timestamp_ms: u64, now_ms: u64) -> Duration {
        let lead = Duration::from_millis(timestamp_ms.saturating_sub(now_ms));
        (lead.saturating_sub(self.prompt_timestamp_lead)).min(self.max_vote_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use shardnote_protocol::{genesis::Timing, testing::TestNetwork};

    #[test]
    fn the_allowed_lag_backs_off_and_the_allowed_lead_does_not() {
        let rows = [
            (0, 7999, false),
            (0, 8000, true),
            (0, 10_500, true),
            (0, 10_501, false),
            (2000, 3999, false),
            (2000, 4000, true),
            (2000, 10_501, false),
        ];
        for (backoff_ms, timestamp_ms, expected) in rows {
            let timeouts =
                Timeouts::with_backoff(1000, Duration::from_millis(backoff_ms), Duration::ZERO);
            let is_current = timeouts.is_timestamp_current(timestamp_ms, 10_000, true);
            assert_eq!(is_current, expected, "timestamp_ms={timestamp_ms}");
        }
    }

    #[test]
    fn delays_the_vote_for_a_future_timestamp_up_to_a_limit() {
        for (timestamp_ms, expected_ms) in [(9000, 0), (10_100, 0), (10_150, 50), (10_500, 120)] {
            let delay = Timeouts::new(1000).get_vote_delay(timestamp_ms, 10_000);
            assert_eq!(
                delay.as_millis(),
                expected_ms,
                "timestamp_ms={timestamp_ms}"
            );
        }
    }

    #[test]
    fn a_leader_follows_waits_for_or_corrects_a_parent_in_the_future() {
        let genesis = TestNetwork::new(0, 1, 1).genesis;
        let start_ms = genesis.timestamp_ms;
        // The parent's timestamp, the clock and the expected timestamp, after the genesis.
        let rows = [
            (900, 1000, Some(1000)),
            (1499, 1000, Some(1500)),
            (1500, 1000, None),
            (4999, 1000, None),
            (5000, 1000, Some(1000)),
            (5000, 0, None),
        ];
        for (parent_ms, now_ms, expected_ms) in rows {
            let chosen = Timeouts::new(1000).choose_timestamp(
                &genesis,
                start_ms + parent_ms,
                start_ms + now_ms,
            );
            assert_eq!(
                chosen,
                expected_ms.map(|ms| start_ms + ms),
                "parent_ms={parent_ms}"
            );
        }
    }

    /// A correction expires all anchors, so a Byzantine leader must not get votes for one.
    #[test]
    fn voters_with_correct_clocks_accept_no_correction_at_any_backoff() {
        let timeouts =
            Timeouts::with_backoff(1000, Timeouts::new(1000).max_backoff, Duration::ZERO);
        // The parent has the greatest lead, on clocks that are as far ahead again.
        let (now_ms, parent_ms) = (
            100_000,
            100_000 + 2 * timeouts.max_timestamp_lead.as_millis() as u64,
        );
        let timestamp_ms = parent_ms - Timing::from_epoch_ms(1000).min_correction_ms();
        assert!(!timeouts.is_timestamp_current(timestamp_ms, now_ms, false));
    }
}
