//! Makes Commonware's fixed timeouts follow the timing policy.
//!
//! Commonware has no interface for a timeout that changes. So its configuration gets a *placeholder*
//! for each: a duration far longer than any real one. The runtime context recognizes a sleep until
//! such a deadline, and ends it when the policy's timeout has passed instead.
//!
//! This relies on one behavior of the pinned release: simplex's voter and the resolver treat the end
//! of their sleep as the timeout, without reading the clock again. The cluster tests
//! `three_consecutive_dead_leaders_cost_three_short_views_once` (voter) and
//! `the_resolver_repeats_a_request_when_its_placeholder_sleep_ends` fail if that changes.

use super::progress::{Deadline, Progress};
use crate::{
    runtime::{ClockLayer, Layer, Layered, Runtime},
    timing::{Observation, Timeouts, Timing},
    watch::Watch,
};
use commonware_macros::select;
use futures::future::{BoxFuture, FutureExt};
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Timer {
    Fetch = 1,
    Leader,
    Certification,
    BlockFetch,
    NullifyRetry,
}

impl Timer {
    const ALL: [Self; 5] = [
        Self::Fetch,
        Self::Leader,
        Self::Certification,
        Self::BlockFetch,
        Self::NullifyRetry,
    ];

    pub fn get_placeholder(self, timeouts: &Timeouts) -> Duration {
        timeouts.placeholder_step * self as u32
    }

    /// Returns the timer whose placeholder is nearest to `remaining`.
    fn from_remaining(remaining: Duration, timeouts: &Timeouts) -> Option<Self> {
        let is_near = |timer: &Self| {
            timer.get_placeholder(timeouts).abs_diff(remaining) <= timeouts.placeholder_step / 2
        };
        Self::ALL.into_iter().find(is_near)
    }

    fn select_timeout(self, timeouts: &Timeouts) -> Duration {
        match self {
            Self::Fetch => timeouts.fetch,
            Self::BlockFetch => timeouts.block_fetch,
            Self::NullifyRetry => timeouts.nullify_retry,
            Self::Leader => timeouts.leader,
            Self::Certification => timeouts.certification,
        }
    }
}

pub(super) struct Timers<E> {
    clock: E,
    timing: Timing,
    progress: Arc<Watch<Progress>>,
}

impl<E: Runtime> Layer for Timers<E> {
    fn override_sleep(self: &Arc<Self>, deadline: SystemTime) -> Option<BoxFuture<'static, ()>> {
        let remaining = deadline.duration_since(self.clock.current()).ok()?;
        let timeouts = self.timing.timeouts();
        let timer = Timer::from_remaining(remaining, &timeouts)?;
        let start_time = deadline - timer.get_placeholder(&timeouts);
        Some(self.clone().wait_for_timeout(timer, start_time).boxed())
    }
}

impl<E: Runtime> ClockLayer for Timers<E> {}

impl<E: Runtime> Timers<E> {
    /// Returns a context below which the placeholders follow `timing` and `progress`.
    pub fn wrap_context(
        context: E,
        timing: &Timing,
        progress: &Arc<Watch<Progress>>,
    ) -> Layered<E, Self> {
        let timers = Self {
            clock: context.child("timers"),
            timing: timing.clone(),
            progress: progress.clone(),
        };
        Layered::new(context, timers)
    }

    async fn wait_for_timeout(self: Arc<Self>, timer: Timer, start_time: SystemTime) {
        let select_timeout = |timeouts: &Timeouts| timer.select_timeout(timeouts);
        let sleep = (self.timing).sleep_from(&self.clock, start_time, select_timeout);
        if matches!(timer, Timer::Fetch | Timer::BlockFetch) {
            return sleep.await;
        }
        let is_retry = timer == Timer::NullifyRetry;
        let is_expired = |progress: &Progress| match progress.deadline {
            Deadline::Permitted => Some(()),
            Deadline::Expired if !is_retry => Some(()),
            _ => None,
        };
        select! {
            _ = sleep => {},
            _ = self.progress.wait_for(is_expired) => {},
        }
        // A node that has voted to nullify no longer votes to notarize, so it would end its own wait.
        let find_vote_time = |progress: &Progress| {
            (progress.delayed_vote).filter(|(view, _)| *view == progress.position.view)
        };
        if let Some((_, vote_time)) = self.progress.read(find_vote_time) {
            (self
                .timing
                .sleep_from(&self.clock, vote_time, |timeouts| timeouts.view))
            .await;
        }
        let (previous, view) = self.progress.update(|progress| {
            let previous = std::mem::replace(&mut progress.deadline, Deadline::Delivered);
            (previous, progress.position.view)
        });
        if previous == Deadline::Open && !is_retry {
            self.timing.record_observation(Observation::Expiry { view });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recognizes_a_placeholder_after_a_pause_of_any_length() {
        for epoch_ms in [100, 1000, 60_000] {
            let healthy = Timeouts::new(epoch_ms);
            let longest = Timeouts::with_backoff(epoch_ms, healthy.max_backoff, Duration::ZERO);
            for timer in Timer::ALL {
                let pauses = [0, 63, 200, 300 * 365 * 86_400].map(Duration::from_secs);
                for elapsed in pauses.into_iter().chain([timer.select_timeout(&longest)]) {
                    let remaining = timer.get_placeholder(&healthy) - elapsed;
                    assert_eq!(Timer::from_remaining(remaining, &longest), Some(timer));
                }
            }
            for remaining in [longest.fetch_retry, Duration::MAX] {
                assert_eq!(Timer::from_remaining(remaining, &longest), None);
            }
        }
    }
}
