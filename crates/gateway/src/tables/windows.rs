//! Lets one request build the tables of a window, while the others wait without a thread.
//!
//! At the peak, a build takes tens of milliseconds and every sync needs it. If the waiting requests
//! blocked in the cache, they would hold all permits, and stop the passes and every other build.
//!
//! An old window may have left the cache, and its build takes up to seconds. Such builds therefore run
//! one at a time. Otherwise delayed syncs would delay all others until their windows were old too.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardnote_api::ApiError;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::timeout;

use super::caller::Caller;
use crate::monitoring::WorkloadMetrics;

/// About as many as the cache keeps. A request for an older window blocks in the cache.
const MAX_WINDOW_COUNT: usize = 32;
/// A window is old once this many later ones are built.
const RECENT_WINDOW_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum BuildState {
    Missing,
    Running,
    Complete,
}

pub struct WindowBuilds {
    /// By the end of the window.
    states: Mutex<BTreeMap<u64, watch::Sender<BuildState>>>,
    old_window_permits: Semaphore,
    epoch: Duration,
    metrics: Arc<WorkloadMetrics>,
}

/// Publishes the state after a build, also if that panics.
struct BuildGuard(watch::Sender<BuildState>, BuildState);

impl Drop for BuildGuard {
    fn drop(&mut self) {
        self.0.send_replace(self.1);
    }
}

impl WindowBuilds {
    pub fn new(epoch: Duration, metrics: Arc<WorkloadMetrics>) -> Self {
        Self {
            states: Mutex::default(),
            old_window_permits: Semaphore::new(1),
            epoch,
            metrics,
        }
    }

    /// Runs `read`, which resolves a manifest with `window_end`, as a read of `caller`. A build starts
    /// only on a thread, so a client that waits for its own quota delays no other.
    pub async fn run_read<T: Send + 'static>(
        &self,
        caller: &Caller,
        window_end: u64,
        mut read: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let state = self.get_state(window_end);
        loop {
            let mut states = state.subscribe();
            // The wait cannot fail, because `state` is a sender.
            drop(states.wait_for(|state| *state != BuildState::Running).await);
            let (state, metrics) = (state.clone(), self.metrics.clone());
            match (caller.run_read(move || try_read(state, &metrics, read))).await? {
                Ok(value) => return Ok(value),
                Err(unused_read) => read = unused_read,
            }
        }
    }

    /// Returns the permit for an old window that has left the cache. After an epoch without one, the window
    /// counts as expired, so the wallet starts again with a current manifest.
    pub async fn admit_read(
        &self,
        window_end: u64,
        is_cached: impl FnOnce() -> bool,
    ) -> Result<Option<SemaphorePermit<'_>>, ApiError> {
        if !self.is_old(window_end) || is_cached() {
            return Ok(None);
        }
        let permit = timeout(self.epoch, self.old_window_permits.acquire()).await;
        permit.map(Result::ok).map_err(|_| {
            self.metrics.table_failures.count_event("old_window");
            ApiError::NotFound {
                detail: format!("the gateway has no time to build window_end={window_end} again"),
            }
        })
    }

    pub fn is_old(&self, window_end: u64) -> bool {
        let states = self.states.lock().expect("no holder panics");
        (states.range(window_end..))
            .filter(|(end, state)| **end > window_end && *state.borrow() == BuildState::Complete)
            .count()
            >= RECENT_WINDOW_COUNT
    }

    fn get_state(&self, window_end: u64) -> watch::Sender<BuildState> {
        let mut states = self.states.lock().expect("no holder panics");
        let create_state = || watch::Sender::new(BuildState::Missing);
        let state = states
            .entry(window_end)
            .or_insert_with(create_state)
            .clone();
        if states.len() > MAX_WINDOW_COUNT {
            // Nothing is lost with the windows that no request has built, whose ends may be false.
            states.retain(|_, state| {
                *state.borrow() != BuildState::Missing || state.sender_count() > 1
            });
        }
        while states.len() > MAX_WINDOW_COUNT {
            states.pop_first();
        }
        state
    }
}

/// Returns `read` unused if another request is building its window.
fn try_read<T, F: FnOnce() -> Result<T, ApiError>>(
    state: watch::Sender<BuildState>,
    metrics: &WorkloadMetrics,
    read: F,
) -> Result<Result<T, F>, ApiError> {
    let mut old_state = BuildState::Missing;
    state.send_if_modified(|state| {
        old_state = *state;
        if old_state == BuildState::Missing {
            *state = BuildState::Running;
        }
        false
    });
    match old_state {
        BuildState::Running => Ok(Err(read)),
        BuildState::Complete => read().map(Ok),
        BuildState::Missing => {
            let mut guard = BuildGuard(state, BuildState::Missing);
            let value = metrics.window_builds.measure_duration(read)?;
            guard.1 = BuildState::Complete;
            Ok(Ok(value))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_build_of_an_old_window_delays_only_other_such_builds() {
        let builds = WindowBuilds::new(Duration::from_secs(1), Arc::default());
        for window_end in 1..=RECENT_WINDOW_COUNT as u64 + 2 {
            let result = try_read(builds.get_state(window_end), &builds.metrics, || Ok(()));
            assert!(result.unwrap().is_ok());
        }
        let permit = builds.admit_read(1, || false).await.unwrap();
        assert!(builds.admit_read(3, || false).await.is_ok());
        assert!(builds.admit_read(2, || true).await.is_ok());
        let result = builds.admit_read(2, || false).await;
        assert!(matches!(result, Err(ApiError::NotFound { .. })));
        drop(permit);
        assert!(builds.admit_read(2, || false).await.is_ok());
    }

    #[test]
    fn only_one_read_runs_until_one_has_succeeded() {
        let builds = WindowBuilds::new(Duration::from_secs(1), Arc::default());
        let can_read = |window_end| {
            let result = try_read(builds.get_state(window_end), &builds.metrics, || Ok(()));
            result.unwrap().is_ok()
        };
        for (window_end, succeeds, expected) in
            [(7, false, false), (7, true, false), (7, true, true)]
        {
            let read = || {
                assert_eq!((can_read(window_end), can_read(8)), (expected, true));
                let detail = "a block is missing".into();
                succeeds.then_some(()).ok_or(ApiError::NotFound { detail })
            };
            let result = try_read(builds.get_state(window_end), &builds.metrics, read);
            assert_eq!(result.is_ok_and(|value| value.is_ok()), succeeds);
        }
    }
}
