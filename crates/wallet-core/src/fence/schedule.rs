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
    let (mut due_at, mut failure_count) = (clock.monotonic_time() + interval, 0);
    loop {
        clock.sleep_until(due_at).await;
        if context.fences().read(|state| state.is_suspended) {
            (context.fences().wait_until(|state| !state.is_suspended)).await;
            due_at = clock.monotonic_time();
        }
        let mut gateways = context.gateways.list_by_preference();
        // All waits of a stalled shard fail together, so each asks only one other gateway, in turn.
        if context.account.reads_by_tags() && gateways.len() > 2 {
            let index = 1 + failure_count % (gateways.len() - 1);
            gateways.swap(1, index);
            gateways.truncate(2);
        }
        let fence = fetch_fence(&context, gateways).await;
        failure_count = fence.map_or(failure_count + 1, |_| 0);
        let now = clock.monotonic_time();
        context.fences().update(|state| match fence {
            Some(fence) => state.add_scheduled_fence(fence),
            None => state.record_failure(),
        });
        due_at = match fence {
            Some(_) => now.max(due_at + interval),
            // A failure has asked several gateways.
            None => now + interval.max(context.get_epoch_duration(1)),
        };
    }
}
