//! The threads that verify queued transactions.
//!
//! They have a low scheduling priority. On saturated processors the backlog then forms in their queue,
//! where nothing is acknowledged yet, while views, delivery and the refusals themselves stay fast.
//!
//! A batch has the fixed cost of about ten proofs, so only what others wait for is *urgent*: a client's
//! first copy, which this node must gossip, and everything while this node leads. After a block, a voter
//! verifies the other transactions together with the next block, or when they would make that block due.

use super::Mempool;
use crate::{
    runtime::Runtime,
    timing::{Timeouts, convert_to_ms},
};
use std::{
    sync::Arc,
    thread,
    time::{Duration, UNIX_EPOCH},
};

/// A batch of this size is efficient, and starts without delay.
const FULL_BATCH_SIZE: usize = 64;
/// Linux gives a worker about a third of the time of a competing thread.
const NICE_INCREMENT: i32 = 5;

/// What decides when the next batch starts. All workers share it.
#[derive(Default)]
pub(super) struct BatchSchedule {
    last_start_ms: u64,
    /// The number of queued transactions, as of the last change.
    queue_length: usize,
    /// Whether an urgent transaction is queued.
    has_urgent: bool,
    /// Replaces `verification_interval` from a block until the next one is due, or this node leads.
    lazy_interval: Option<Duration>,
}

impl BatchSchedule {
    /// Returns `None` while nothing is queued. An idle node adds no delay, and a busy one shares the
    /// fixed cost of a batch.
    fn get_start_ms(&self, timeouts: &Timeouts) -> Option<u64> {
        let interval = match (self.queue_length, self.lazy_interval) {
            (0, _) => return None,
            (FULL_BATCH_SIZE.., _) => return Some(0),
            (_, Some(interval)) if !self.has_urgent => interval,
            _ => timeouts.verification_interval,
        };
        Some(self.last_start_ms + convert_to_ms(interval))
    }
}

static NO_LAZY: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("NO_LAZY").is_ok());

/// Linux applies `nice` to the calling thread only.
#[allow(unsafe_code)]
fn lower_thread_priority() {
    // SAFETY: the call takes no pointer. If it fails, the thread keeps its priority.
    unsafe { nix::libc::nice(NICE_INCREMENT) };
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

    async fn run_worker(&self, context: impl Runtime) {
        loop {
            let changed = self.schedule_signal.notified();
            let start_ms = self.schedule.lock().get_start_ms(&self.timing.timeouts());
            match start_ms {
                None => changed.await,
                Some(start_ms) if start_ms > (self.get_time_ms)() => commonware_macros::select! {
                    _ = changed => {},
                    _ = context.sleep_until(UNIX_EPOCH + Duration::from_millis(start_ms)) => {},
                },
                Some(_) => {
                    self.verify_next_batch();
                    // The runtime can end this task only while it waits.
                    commonware_runtime::reschedule().await;
                }
            }
        }
    }

    /// Applies `change`, and wakes a worker if the next batch now starts earlier.
    fn change_schedule(&self, change: impl FnOnce(&mut BatchSchedule)) {
        let timeouts = self.timing.timeouts();
        let mut schedule = self.schedule.lock();
        let old_start_ms = schedule.get_start_ms(&timeouts).unwrap_or(u64::MAX);
        change(&mut schedule);
        schedule.queue_length = self.queue.lock().length();
        schedule.has_urgent &= schedule.queue_length > 0;
        let start_ms = schedule.get_start_ms(&timeouts).unwrap_or(u64::MAX);
        if start_ms < old_start_ms || start_ms == 0 {
            self.schedule_signal.notify_one();
        }
    }

    /// Records that transactions were queued.
    pub(super) fn schedule_batch(&self, has_urgent: bool) {
        self.change_schedule(|schedule| schedule.has_urgent |= has_urgent);
    }

    /// Sets how long after the last batch the transactions that are not urgent start the next one.
    pub(super) fn set_lazy_interval(&self, interval: Option<Duration>) {
        if !*NO_LAZY {
        self.change_schedule(|schedule| schedule.lazy_interval = interval);
        }
    }

    /// Verifies the queue on the calling thread. The workers are already taking a longer one.
    pub(super) fn verify_short_queue(&self) {
        let queue_length = self.queue.lock().length();
        if !*NO_LAZY && (1..FULL_BATCH_SIZE).contains(&queue_length) {
            self.verify_next_batch();
        }
    }

    /// Blocks the calling thread. Refuses what the batch leaves overdue.
    fn verify_next_batch(&self) {
        let (now_ms, timeouts) = ((self.get_time_ms)(), self.timing.timeouts());
        let batch = self.queue.lock().take_batch(now_ms, &timeouts);
        self.refuse_overdue(now_ms);
        self.change_schedule(|schedule| {
            let elapsed = Duration::from_millis(now_ms.saturating_sub(schedule.last_start_ms));
            schedule.lazy_interval.take_if(|interval| elapsed >= *interval);
            schedule.last_start_ms = now_ms;
        });
        if !batch.is_empty() {
            self.admit_batch(batch);
        }
    }
}
