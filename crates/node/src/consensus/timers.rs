//! Makes Commonware's fixed timeouts follow the timing policy.
//!
//! Commonware has no interface for a timeout that changes. So its configuration gets a *placeholder*
//! for each: a duration far longer than any real one. The runtime context recognizes a sleep until
//! such a deadline, and ends it when the policy's timeout has passed, or when the node has decided to
//! nullify its view.
//!
//! This relies on one behavior of the pinned release: simplex's voter and the resolver treat the end
//! of their sleep as the timeout, without reading the clock again. The cluster tests
//! `three_consecutive_dead_leaders_cost_three_short_views_once` (voter) and
//! `the_resolver_repeats_a_request_when_its_placeholder_sleep_ends` fail if that changes.

use super::progress::{Deadline, Progress};
use crate::{
    runtime::{ClockLayer, Layer, Layered, Runtime},
    timing::{Timeouts, Timing},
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
        let sleep = |select_timeout: fn(&Timeouts) -> Duration| {
            (self.timing).sleep_from(&self.clock, start_time, select_timeout)
        };
        let wait_for_deadline = |deadlines: &'static [Deadline]| {
            (self.progress)
                .wait_for(|progress| deadlines.contains(&progress.deadline).then_some(()))
        };
        match timer {
            Timer::Fetch => return sleep(|timeouts| timeouts.fetch).await,
            Timer::BlockFetch => return sleep(|timeouts| timeouts.block_fetch).await,
            Timer::Leader | Timer::Certification => {
                wait_for_deadline(&[Deadline::Expired, Deadline::Permitted]).await;
            }
            Timer::NullifyRetry => select! {
                _ = sleep(|timeouts| timeouts.nullify_retry) => {},
                _ = wait_for_deadline(&[Deadline::Permitted]) => {},
            },
        }
        (self.progress).update(|progress| progress.deadline = Deadline::Delivered);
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
                for elapsed in pauses.into_iter().chain([longest.block_fetch]) {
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
