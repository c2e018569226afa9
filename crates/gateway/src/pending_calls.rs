//! Ranks equivalent servers by their latency and their unanswered calls.
//!
//! A sync makes dozens of calls, and each round waits for its slowest. With an even distribution, the slowest
//! process of all operators would delay every round.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use shardnote_api::ApiError;
use tokio::time::Instant;

/// Lower latencies count as equal.
const MIN_LATENCY: Duration = Duration::from_millis(10);
/// A failed call counts as this slow, so that a server that refuses at once attracts no calls.
const FAILURE_LATENCY: Duration = Duration::from_secs(2);
/// The weight of the newest call in the mean latency.
const SAMPLE_WEIGHT: f64 = 0.25;
/// Without a result the mean latency decays, so that a slow server is tried again.
const HALF_LIFE: Duration = Duration::from_secs(2);

/// The calls to one server.
pub struct PendingCalls {
    created_at: Instant,
    state: Mutex<State>,
}

/// Times are durations since `created_at`.
#[derive(Default)]
struct State {
    call_count: u32,
    start_time_sum: Duration,
    mean_latency: Duration,
    last_result_time: Duration,
}

/// Counts one call from its start time until it is dropped.
struct PendingCall<'a>(&'a PendingCalls, Duration);

impl Default for PendingCalls {
    fn default() -> Self {
        Self {
            created_at: Instant::now(),
            state: Mutex::default(),
        }
    }
}

impl State {
    fn compute_latency(&self, now: Duration) -> Duration {
        let idle_time = now.saturating_sub(self.last_result_time);
        (self.mean_latency).mul_f64((-idle_time.div_duration_f64(HALF_LIFE)).exp2())
    }
}

impl PendingCalls {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Awaits `call`, and records its latency.
    pub async fn run_call<T>(
        &self,
        call: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let start_time = self.created_at.elapsed();
        let _pending_call = {
            let mut state = self.lock_state();
            state.call_count += 1;
            state.start_time_sum += start_time;
            PendingCall(self, start_time)
        };
        let result = call.await;
        let now = self.created_at.elapsed();
        let latency = match result {
            Ok(_) => now - start_time,
            Err(_) => FAILURE_LATENCY.max(now - start_time),
        };
        let mut state = self.lock_state();
        state.mean_latency = state.compute_latency(now).mul_f64(1.0 - SAMPLE_WEIGHT)
            + latency.mul_f64(SAMPLE_WEIGHT);
        state.last_result_time = now;
        drop(state);
        result
    }

    /// A new call goes to the server with the lowest cost.
    pub fn compute_cost(&self) -> Duration {
        let (state, now) = (self.lock_state(), self.created_at.elapsed());
        let age_sum = (now * state.call_count).saturating_sub(state.start_time_sum);
        age_sum.max(state.compute_latency(now).max(MIN_LATENCY) * (state.call_count + 1))
    }
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        let mut state = self.0.lock_state();
        state.call_count -= 1;
        state.start_time_sum -= self.1;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// 4 servers get 3,000 calls in 30 s. The first 3 have a latency of 300 ms.
    #[tokio::test(start_paused = true)]
    async fn a_slow_or_silent_server_gets_few_calls_and_equal_servers_get_equal_shares() {
        for (last_latency_ms, expected_counts) in
            [(300, 700..=800), (1500, 10..=100), (60_000, 1..=30)]
        {
            let servers = [300, 300, 300, last_latency_ms].map(|ms| (PendingCalls::default(), ms));
            let run_call = async |call_index: u64| {
                sleep(Duration::from_millis(10 * call_index)).await;
                let index = (0..4).min_by_key(|&index| servers[index].0.compute_cost());
                let (calls, latency_ms) = &servers[index.unwrap()];
                let call = async {
                    sleep(Duration::from_millis(*latency_ms)).await;
                    Ok(index == Some(3))
                };
                calls.run_call(call).await.unwrap()
            };
            let results = join_all((0..3000).map(run_call)).await;
            let call_count = results.into_iter().filter(|&is_last| is_last).count();
            assert!(
                expected_counts.contains(&call_count),
                "last_latency_ms={last_latency_ms} call_count={call_count}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_that_has_refused_a_call_is_avoided_only_for_seconds() {
        let (calls, detail) = (PendingCalls::default(), "its queue is full".into());
        let call = async { Err::<(), _>(ApiError::Overloaded { detail }) };
        calls.run_call(call).await.unwrap_err();
        assert_eq!(calls.compute_cost(), Duration::from_millis(500));
        sleep(6 * HALF_LIFE).await;
        assert_eq!(calls.compute_cost(), MIN_LATENCY);
    }
}
