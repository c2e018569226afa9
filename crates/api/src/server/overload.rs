//! Closes new connections before their handshake while the runtime cannot keep up.
//!
//! Every wallet has a connection of its own, so their excess waits in the runtime's queue, where no
//! limit of a handler sees it. A refusal after the TLS handshake would cost a quarter of a payment.

use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures::FutureExt;
use lru::LruCache;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::clients::{CLIENT_PREFIX_LENGTH, mask_address};
use super::limits::TokenBucket;

/// The runtime is *late* while a new task needs longer than this for two turns.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(20);
/// The backlog from which a late runtime refuses connections.
const OVERLOAD_BACKLOG: Duration = Duration::from_millis(400);
const MAX_BACKLOG: Duration = Duration::from_millis(500);
/// The backlog grows while the runtime is late, and otherwise falls this many times as fast. So the
/// bursts after each seal cause no refusal, unless they last for 75% of the time.
const RECOVERY_FACTOR: u32 = 3;
/// A pause of the process, or a gap between connections, adds at most this much.
const MAX_BACKLOG_STEP: Duration = Duration::from_millis(20);
/// The delay may have another cause, so this many connections are admitted in any case.
const MIN_CONNECTIONS_PER_SECOND: u32 = 20;
const MAX_EXEMPT_ADDRESS_COUNT: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
const MAX_EXEMPTION_COUNT: u8 = 32;

/// Measures how long a task waits in the runtime's queues. It costs nothing while no one asks.
#[derive(Default)]
pub(super) struct DelayProbe {
    /// With its start time. It returns its duration.
    task: Option<(Instant, JoinHandle<Duration>)>,
    last_delay: Duration,
}

impl DelayProbe {
    /// Returns the last sample, or the age of an unfinished one that is longer.
    pub(super) fn sample_delay(&mut self) -> Duration {
        if let Some((start_time, task)) = &mut self.task {
            if !task.is_finished() {
                return self.last_delay.max(start_time.elapsed());
            }
            let result = tokio::task::unconstrained(task).now_or_never();
            self.last_delay = result.and_then(Result::ok).unwrap_or_default();
        }
        // The first turn may pass only through the shared queue, and the second through a worker's.
        let start_time = Instant::now();
        let task = tokio::task::yield_now().map(move |()| start_time.elapsed());
        self.task = Some((start_time, tokio::spawn(task)));
        self.last_delay
    }
}

/// Decides which new connections a server takes.
pub(super) struct OverloadGate {
    state: Mutex<GateState>,
    min_rate: TokenBucket,
}

struct GateState {
    backlog: Duration,
    update_time: Instant,
    /// How many connections of each address are admitted in any case.
    exemption_counts: LruCache<IpAddr, u8>,
}

impl Default for OverloadGate {
    fn default() -> Self {
        Self {
            state: Mutex::new(GateState {
                backlog: Duration::ZERO,
                update_time: Instant::now(),
                exemption_counts: LruCache::sparse(MAX_EXEMPT_ADDRESS_COUNT),
            }),
            min_rate: TokenBucket::new(MIN_CONNECTIONS_PER_SECOND),
        }
    }
}

impl OverloadGate {
    fn lock_state(&self) -> MutexGuard<'_, GateState> {
        self.state.lock().expect("no update panics")
    }

    /// Exempts a later connection of `address`, which has made one for a probe or an operator.
    pub(super) fn add_exemption(&self, address: IpAddr) {
        let (key, mut state) = (
            mask_address(address, CLIENT_PREFIX_LENGTH),
            self.lock_state(),
        );
        let count = state.exemption_counts.get_or_insert_mut(key, || 0);
        *count = MAX_EXEMPTION_COUNT.min(*count + 1);
    }

    /// Tells whether to serve a new connection of `address`.
    pub(super) fn admit_connection(&self, address: IpAddr, scheduling_delay: Duration) -> bool {
        let (mut state, now) = (self.lock_state(), Instant::now());
        let elapsed = now - std::mem::replace(&mut state.update_time, now);
        let is_late = scheduling_delay > MAX_SCHEDULING_DELAY;
        state.backlog = match is_late {
            true => MAX_BACKLOG.min(state.backlog + elapsed.min(MAX_BACKLOG_STEP)),
            false => state.backlog.saturating_sub(elapsed * RECOVERY_FACTOR),
        };
        if !is_late || state.backlog < OVERLOAD_BACKLOG {
            return true;
        }
        let key = mask_address(address, CLIENT_PREFIX_LENGTH);
        if let Some(count @ 1..) = state.exemption_counts.get_mut(&key) {
            *count -= 1;
            return true;
        }
        self.min_rate.take_tokens(1) == 1
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const ADDRESS: [u8; 4] = [192, 0, 2, 1];

    /// Returns how many of 2,000 connections `gate` refuses.
    async fn count_refusals(
        gate: &OverloadGate,
        interval_ms: u64,
        get_delay_ms: fn(u64) -> u64,
    ) -> usize {
        let mut refused_count = 0;
        for index in 0..2000 {
            advance(Duration::from_millis(interval_ms)).await;
            let delay = Duration::from_millis(get_delay_ms(index));
            refused_count += usize::from(!gate.admit_connection(ADDRESS.into(), delay));
        }
        refused_count
    }

    #[tokio::test(start_paused = true)]
    async fn refuses_connections_only_under_a_lasting_overload() {
        type GetDelay = fn(u64) -> u64;
        // The interval between the connections; the scheduling delay of each; how many are refused.
        let rows: [(&str, u64, GetDelay, _); 5] = [
            (
                "the connections that a pause has queued",
                0,
                |_| 2000,
                0..=0,
            ),
            (
                "bursts of 350 ms in every 500",
                1,
                |index| 100 * u64::from(index % 500 < 350),
                0..=0,
            ),
            ("a slow server with little load", 60, |_| 500, 0..=0),
            ("overload", 1, |_| 21, 1460..=1480),
            (
                "overload that ends after 1 s",
                1,
                |index| 21 * u64::from(index < 1000),
                480..=500,
            ),
        ];
        for (name, interval_ms, get_delay_ms, expected_counts) in rows {
            let count = count_refusals(&OverloadGate::default(), interval_ms, get_delay_ms).await;
            assert!(expected_counts.contains(&count), "{name}: count={count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_probe_exempts_one_connection_of_its_address() {
        let (gate, prober) = (OverloadGate::default(), [192, 0, 2, 2].into());
        gate.add_exemption(prober);
        count_refusals(&gate, 1, |_| 100).await;
        let admit_connection = |address| gate.admit_connection(address, Duration::from_secs(1));
        let addresses = [ADDRESS.into(), prober, prober];
        assert_eq!(addresses.map(admit_connection), [false, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_delay_includes_a_task_that_has_not_run() {
        let mut probe = DelayProbe::default();
        assert_eq!(probe.sample_delay(), Duration::ZERO);
        // The first poll moves the clock, and gives no other task a turn.
        advance(Duration::from_millis(70)).now_or_never();
        assert_eq!(probe.sample_delay(), Duration::from_millis(70));
        for expected_ms in [70, 0] {
            tokio::time::sleep(Duration::from_millis(1)).await;
            assert_eq!(probe.sample_delay(), Duration::from_millis(expected_ms));
        }
    }
}
