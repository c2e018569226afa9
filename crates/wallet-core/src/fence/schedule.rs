//! Rule FENCE-5: a wallet that follows the chain fetches fences on a timer, which depends neither on
//! its users' questions nor on what it finds.

use std::{convert::Infallible, pin::pin, time::Duration};

use futures::future::{Either, select};
use tokio::sync::Mutex;

use super::fetch_fence;
use crate::{context::Context, platform::BoxFuture};

/// The task that fetches the fences. It runs only during [`Self::run_beside`].
pub struct FenceSchedule(Mutex<BoxFuture<'static, Infallible>>);

impl FenceSchedule {
    pub fn new(context: Context, interval: Duration) -> Self {
        Self(Mutex::new(Box::pin(fetch_fences(context, interval))))
    }

    /// Awaits `poll`, and fetches the fences that are due meanwhile. None delays `poll`.
    pub async fn run_beside<T>(&self, poll: impl Future<Output = T>) -> T {
        let fences = async { self.0.lock().await.as_mut().await };
        match select(pin!(fences), pin!(poll)).await {
            Either::Right((value, _)) => value,
        }
    }
}

async fn fetch_fences(context: Context, interval: Duration) -> Infallible {
    let clock = &context.clock;
    let mut due_at = clock.monotonic_time() + interval;
    loop {
        clock.sleep_until(due_at).await;
        if context.fences().read(|state| state.is_suspended) {
            (context.fences().wait_until(|state| !state.is_suspended)).await;
            due_at = clock.monotonic_time();
        }
        let fence = fetch_fence(&context).await;
        let now = clock.monotonic_time();
        context.fences().update(|state| match fence {
            Some(fence) => state.add_scheduled_fence(fence),
            None => state.record_failure(),
        });
        due_at = match fence {
            Some(_) => now.max(due_at + interval),
            // A failure has asked every gateway.
            None => now + interval.max(context.get_epoch_duration(1)),
        };
    }
}
