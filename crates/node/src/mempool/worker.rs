//! The threads that verify queued transactions.
//!
//! They have a low scheduling priority. On saturated processors the backlog then forms in their queue,
//! where nothing is acknowledged yet, while views, delivery and the refusals themselves stay fast.

use super::{
    Mempool,
    admission::Candidate,
    queue::{QueueRefusal, Source},
};
use crate::runtime::Runtime;
use std::{sync::Arc, thread, time::SystemTime};

/// A batch of this size is efficient, and starts without delay.
const FULL_BATCH_SIZE: usize = 64;
/// Linux gives a worker about a ninth of the time of a competing thread.
const NICE_INCREMENT: i32 = 10;

/// Linux applies `nice` to the calling thread only.
#[allow(unsafe_code)]
fn lower_thread_priority() {
    let increment = std::env::var("ADM_NICE").map_or(NICE_INCREMENT, |text| text.parse().unwrap());
    // SAFETY: the call takes no pointer. If it fails, the thread keeps its priority.
    unsafe { nix::libc::nice(increment) };
}

impl Mempool {
    pub(super) fn spawn_worker(self: Arc<Self>, context: impl Runtime) {
        let parent_thread = thread::current().id();
        context.dedicated().spawn(move |context| async move {
            // A simulation runs all tasks on one thread.
            if thread::current().id() != parent_thread {
                lower_thread_priority();
            }
            self.run_worker(context).await;
        });
    }

    /// Verifies batches. A batch that is not full starts one `verification_interval` after the previous
    /// one, so an idle node adds no delay and a busy one shares the fixed cost of a batch.
    async fn run_worker(&self, context: impl Runtime) {
        let mut earliest_start = SystemTime::UNIX_EPOCH;
        loop {
            (self.queue)
                .wait_for(|queue| (queue.length() > 0).then_some(()))
                .await;
            if context.current() < earliest_start {
                commonware_macros::select! {
                    _ = self.full_batch_signal.notified() => {},
                    _ = context.sleep_until(earliest_start) => {},
                }
            }
            let batch = self.take_batch();
            if !batch.is_empty() {
                let interval = self.timing.timeouts().verification_interval;
                earliest_start = context.current() + interval;
                self.admit_batch(batch);
                self.signal_full_batch();
            }
            // The runtime can end this task only while it waits.
            commonware_runtime::reschedule().await;
        }
    }

    /// Ends the interval of a waiting worker if a full batch is queued.
    pub(super) fn signal_full_batch(&self) {
        if self.queue.read(|queue| queue.length()) >= FULL_BATCH_SIZE {
            self.full_batch_signal.notify_one();
        }
    }

    /// Takes the next batch, and refuses what it leaves overdue.
    fn take_batch(&self) -> Vec<(Source, Candidate)> {
        let (now_ms, timeouts) = ((self.get_time_ms)(), self.timing.timeouts());
        let (mut batch, overdue) = self.queue.update(|queue| {
            let batch = queue.take_batch(now_ms, &timeouts);
            (batch, queue.take_overdue(now_ms, &timeouts))
        });
        for (source, candidate) in overdue {
            if self.is_gossiped(&candidate) {
                batch.push((source, candidate));
            } else {
                self.record_refusal(QueueRefusal::Overdue.limit_name(), source);
                candidate.send_result(Err(QueueRefusal::Overdue.into()));
            }
        }
        batch
    }
}
