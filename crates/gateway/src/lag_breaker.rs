//! Refuses the fences of a shard at once while an overloaded process is behind its nodes.
//!
//! A fence needs a block as new as the votes. Without one, each batch would time out, and its calls would
//! take the processor from the followers. Lateness alone proves nothing, because the clock may be wrong.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use shardnote_api::ApiError;
use tokio::time::{Instant, timeout};

use crate::follower::ChainLateness;

/// A circuit breaker for the batches of one shard.
pub struct LagBreaker {
    lateness: Arc<ChainLateness>,
    epoch: Duration,
    /// Set after a batch has timed out: when the next one may try.
    retry_time: Mutex<Option<Instant>>,
}

impl LagBreaker {
    pub fn new(lateness: Arc<ChainLateness>, epoch: Duration) -> Self {
        Self {
            lateness,
            epoch,
            retry_time: Mutex::default(),
        }
    }

    fn lock_retry_time(&self) -> MutexGuard<'_, Option<Instant>> {
        self.retry_time.lock().expect("no update panics")
    }

    /// Under an overload `batch` has one epoch. After a timeout, only one batch in 2 epochs is started.
    pub async fn run_batch<T>(
        &self,
        batch: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        if !self.lateness.is_process_overloaded() {
            *self.lock_retry_time() = None;
            return batch.await;
        }
        let build_error = || ApiError::Overloaded {
            detail: "FENCE-2: the gateway is overloaded, and over an epoch behind the nodes".into(),
        };
        let next_retry_time = Instant::now() + self.epoch * 2;
        match &mut *self.lock_retry_time() {
            Some(time) if Instant::now() < *time => return Err(build_error()),
            Some(time) => *time = next_retry_time,
            None => {}
        }
        let result = timeout(self.epoch, batch).await;
        *self.lock_retry_time() = result.is_err().then_some(next_retry_time);
        result.map_err(|_| build_error())?
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;
    use crate::follower::LatenessFlag;

    #[tokio::test(start_paused = true)]
    async fn refuses_at_once_only_after_a_timeout_under_overload() {
        let lateness = Arc::<ChainLateness>::default();
        let mut flags = [(); 8].map(|()| LatenessFlag::new(lateness.clone()));
        let breaker = LagBreaker::new(lateness, Duration::from_secs(1));
        // The pause before a batch; whether the chains are late; the batch's duration; its result and time.
        for (pause_ms, is_late, duration_ms, expected) in [
            (0, false, 3000, (true, 3000)),
            (0, true, 900, (true, 900)),
            (0, true, 3000, (false, 1000)),
            (900, true, 10, (false, 0)),
            (100, true, 3000, (false, 1000)),
            (1000, true, 10, (true, 10)),
            (0, true, 3000, (false, 1000)),
            (0, false, 10, (true, 10)),
        ] {
            sleep(Duration::from_millis(pause_ms)).await;
            flags.iter_mut().for_each(|flag| flag.set_late(is_late));
            let start_time = Instant::now();
            let batch = sleep(Duration::from_millis(duration_ms)).map(Ok);
            let is_ok = breaker.run_batch(batch).await.is_ok();
            assert_eq!((is_ok, start_time.elapsed().as_millis()), expected);
        }
    }
}
