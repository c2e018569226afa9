//! The timing policy of a node.
//!
//! [`Timeouts`] has every duration, as a pure function of the epoch and one *backoff*. [`Backoff`]
//! derives that value from measurements, and is pure too. [`Timing`] shares the result among tasks.

mod backoff;
#[cfg(test)]
mod settlement;
mod timeouts;

pub use backoff::PollSample;
pub use timeouts::Timeouts;
pub(crate) use timeouts::{
    CONNECTION_TIMEOUT, HANDSHAKE_CLOCK_TOLERANCE, MAX_TRANSIENT_DISK_FAILURE, PING_INTERVAL,
    RESTART_DELAY,
};

use crate::watch::Watch;
use backoff::Backoff;
use commonware_macros::select;
use commonware_runtime::Clock;
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

/// The current [`Timeouts`] of one node. Clones share them.
#[derive(Clone)]
pub struct Timing(Arc<Watch<State>>);

struct State {
    epoch_ms: u64,
    backoff: Backoff,
    timeouts: Arc<Timeouts>,
}

impl Timing {
    /// Starts with the timeouts of a healthy network.
    pub fn new(epoch_ms: u64) -> Self {
        let timeouts = Timeouts::new(epoch_ms);
        Self(Arc::new(Watch::new(State {
            epoch_ms,
            backoff: Backoff::new(&timeouts),
            timeouts: Arc::new(timeouts),
        })))
    }

    /// Returns the durations that apply now. Do not keep those that back off.
    pub fn timeouts(&self) -> Arc<Timeouts> {
        self.0.read(|state| state.timeouts.clone())
    }

    /// Rule TIME-1: records the answer of a committee member to a status poll, however late it is.
    pub fn record_poll(&self, sample: PollSample, now: SystemTime) {
        self.update_backoff(|backoff| backoff.record_poll(sample, now));
    }

    /// Sleeps for the duration that `select_duration` picks, and follows its changes meanwhile.
    pub async fn sleep(&self, clock: &impl Clock, select_duration: impl Fn(&Timeouts) -> Duration) {
        let start_time = clock.current();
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

    fn update_backoff(&self, writer: impl FnOnce(&mut Backoff)) {
        self.0.update(|state| {
            writer(&mut state.backoff);
            let timeouts = Timeouts::with_backoff(state.epoch_ms, state.backoff.duration());
            state.timeouts = Arc::new(timeouts);
        });
    }
}

/// Returns `duration` in the unit of timestamps.
pub(crate) fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
