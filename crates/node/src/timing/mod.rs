//! The timing policy of a node.
//!
//! [`Timeouts`] has every duration, as a pure function of the epoch and one *backoff*. [`Policy`]
//! derives that value from measurements, and is pure too. [`Timing`] shares the result among tasks.

mod policy;
mod polls;
mod seals;
#[cfg(test)]
mod settlement;
mod sizes;
mod timeouts;
mod timestamps;
mod views;

pub(crate) use policy::Observation;
pub use polls::PollSample;
pub(crate) use seals::{
    BatchArrivals, MAX_ROUND_TRANSACTION_COUNT, SealRate, WaitingReports, compute_seal_time_ms,
    compute_zone_time_ms,
};
pub use timeouts::Timeouts;
pub(crate) use timeouts::{
    CONNECTION_TIMEOUT, HANDSHAKE_CLOCK_TOLERANCE, HANDSHAKE_TIMEOUT, MAX_DIAL_PAUSE,
    MAX_TRANSIENT_DISK_FAILURE, PING_INTERVAL, RESTART_DELAY,
};

use crate::watch::Watch;
use commonware_macros::select;
use commonware_runtime::Clock;
use policy::Policy;
use shardnote_protocol::chain::ChainId;
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

/// The current [`Timeouts`] of one node. Clones share them.
#[derive(Clone)]
pub struct Timing(Arc<Watch<State>>);

struct State {
    policy: Policy,
    clock_step_ms: Option<i64>,
    timeouts: Arc<Timeouts>,
}

impl Timing {
    /// Starts with the timeouts of a healthy network.
    pub fn new(epoch_ms: u64) -> Self {
        let timeouts = Timeouts::new(epoch_ms);
        Self(Arc::new(Watch::new(State {
            policy: Policy::new(epoch_ms),
            clock_step_ms: None,
            timeouts: Arc::new(timeouts),
        })))
    }

    /// Returns the durations that apply now. Do not keep those that back off.
    pub fn timeouts(&self) -> Arc<Timeouts> {
        self.0.read(|state| state.timeouts.clone())
    }

    /// Rule TIME-3: returns how far the system clock is ahead of the node's, while the node ignores a step.
    pub fn clock_step_ms(&self) -> Option<i64> {
        self.0.read(|state| state.clock_step_ms)
    }

    pub(crate) fn set_clock_step_ms(&self, step_ms: Option<i64>) {
        if self.clock_step_ms() != step_ms {
            self.0.update(|state| state.clock_step_ms = step_ms);
        }
    }

    /// Rule TIME-1: records the answer of a committee member to a status poll, however late it is.
    pub fn record_poll(&self, sample: PollSample, now: SystemTime) {
        self.record_observation(Observation::Poll(sample, now));
    }

    /// Sleeps for the duration that `select_duration` picks, and follows its changes meanwhile.
    pub async fn sleep(&self, clock: &impl Clock, select_duration: impl Fn(&Timeouts) -> Duration) {
        self.sleep_from(clock, clock.current(), select_duration)
            .await;
    }

    /// Like [`Self::sleep`], for a duration that began at `start_time`.
    pub async fn sleep_from(
        &self,
        clock: &impl Clock,
        start_time: SystemTime,
        select_duration: impl Fn(&Timeouts) -> Duration,
    ) {
        loop {
            let duration = select_duration(&self.timeouts());
            let has_changed =
                |state: &State| (select_duration(&state.timeouts) != duration).then_some(());
            select! {
                _ = self.0.wait_for(has_changed) => {},
                _ = clock.sleep_until(start_time + duration) => return,
            }
        }
    }

    pub(crate) fn record_observation(&self, observation: Observation) {
        self.0.update(|state| {
            state.policy.record_observation(observation);
            state.timeouts = Arc::new(state.policy.compute_timeouts());
        });
    }

    /// Tells whether the peer has answered no status poll for `poll_sample_lifetime`.
    pub(crate) fn is_unreachable(&self, peer_index: u8) -> bool {
        self.0.read(|state| state.policy.is_unreachable(peer_index))
    }

    /// See [`Policy::get_size_limit`].
    pub(crate) fn get_size_limit(&self, chain: ChainId) -> usize {
        self.0.read(|state| state.policy.get_size_limit(chain))
    }
}

/// Returns `duration` in the unit of timestamps.
pub(crate) fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
