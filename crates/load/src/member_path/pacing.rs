//! Spreads the work of the waits that have shown their payment.
//!
//! All waits receive an update at the same moment. A phone has its own processor, so the many waits
//! that are already paid must not delay those whose latency is being measured. They still do all work.

use std::{
    future::poll_fn,
    pin::pin,
    task::{Context, Poll, Waker},
    time::Duration,
};

use tokio::time::{Instant, sleep};

/// A poll handles one update, so this is below the 400 ms between updates.
const POLL_INTERVAL: Duration = Duration::from_millis(300);

/// Awaits `wait`, which lasts for `duration`. Once `is_paid`, a timer with a random phase polls it
/// instead of its own wakers, until shortly before its end.
pub(super) async fn poll_paid_wait_on_timer<T>(
    wait: impl Future<Output = T>,
    duration: Duration,
    is_paid: impl Fn() -> bool,
) -> T {
    let (mut wait, deadline) = (pin!(wait), Instant::now() + duration);
    let mut poll = poll_fn(|context| match wait.as_mut().poll(context) {
        Poll::Pending if !is_paid() => Poll::Pending,
        poll => Poll::Ready(poll),
    })
    .await;
    let mut delay = POLL_INTERVAL.mul_f64(rand::random());
    while poll.is_pending() && Instant::now() + 2 * POLL_INTERVAL < deadline {
        sleep(std::mem::replace(&mut delay, POLL_INTERVAL)).await;
        poll = wait.as_mut().poll(&mut Context::from_waker(Waker::noop()));
    }
    match poll {
        Poll::Ready(value) => value,
        Poll::Pending => wait.await,
    }
}
