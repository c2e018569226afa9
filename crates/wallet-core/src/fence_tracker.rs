//! What one process knows from its read fences. All times are monotonic.

use std::time::Duration;

use tokio::sync::watch;

/// For how many epochs a passed fence keeps a wallet from being stale.
const LIFETIME_EPOCH_COUNT: u32 = 10;

/// A verified fence.
#[derive(Clone, Copy)]
pub(crate) struct VerifiedFence {
    /// The number of the process's earlier requests for a fence.
    pub index: u64,
    pub height: u64,
}

#[derive(Default)]
pub(crate) struct FenceState {
    pub request_count: u64,
    /// One more than the highest index of a passed fence.
    pub passed_count: u64,
    /// The highest block of any verified fence.
    pub final_height: u64,
    /// Whether the last fence has failed.
    pub has_failed: bool,
    pub poller_count: usize,
    /// Whether the schedule fetches no fence.
    pub is_suspended: bool,
    /// The height up to which the process has seen that the store has everything.
    read_height: u64,
    /// When the last fence passed or a check reached one, unless a later one has failed.
    confirmed_at: Option<Duration>,
    /// The oldest and the newest scheduled fence that have not passed.
    scheduled: Vec<VerifiedFence>,
}

/// The fences of one process.
#[derive(Default)]
pub struct FenceTracker(watch::Sender<FenceState>);

impl FenceState {
    pub fn record_pass(&mut self, fence: VerifiedFence, now: Duration) {
        self.passed_count = self.passed_count.max(fence.index + 1);
        self.read_height = self.read_height.max(fence.height);
        (self.confirmed_at, self.has_failed) = (Some(now), false);
    }

    pub fn record_failure(&mut self) {
        (self.confirmed_at, self.has_failed) = (None, true);
        self.scheduled.clear();
    }

    pub fn add_scheduled_fence(&mut self, fence: VerifiedFence, now: Duration) {
        self.scheduled.truncate(1);
        self.scheduled.push(fence);
        self.pass_scheduled_fences(now);
    }

    fn pass_scheduled_fences(&mut self, now: Duration) {
        if let Some(fence) = self.take_reached_fence(self.read_height) {
            self.record_pass(fence, now);
        }
    }

    /// Removes the scheduled fences up to `height`, and returns the newest of them.
    fn take_reached_fence(&mut self, height: u64) -> Option<VerifiedFence> {
        (self
            .scheduled
            .extract_if(.., |fence| fence.height <= height))
        .last()
    }
}

impl FenceTracker {
    pub(crate) fn read<T>(&self, read: impl FnOnce(&FenceState) -> T) -> T {
        read(&self.0.borrow())
    }

    pub(crate) fn update(&self, update: impl FnOnce(&mut FenceState)) {
        self.0.send_modify(update);
    }

    pub(crate) async fn wait_until(&self, condition: impl FnMut(&FenceState) -> bool) {
        // The wait cannot fail, because `self` is the sender.
        drop(self.0.subscribe().wait_for(condition).await);
    }

    /// Returns the index of a new fence.
    pub(crate) fn begin_request(&self) -> u64 {
        let mut index = 0;
        self.update(|state| {
            index = state.request_count;
            state.request_count += 1;
        });
        index
    }

    /// Returns the height that the store must have for the wallet not to be stale, or `None` if the
    /// process has no recent fence.
    pub(crate) fn get_passed_height(&self, now: Duration, epoch: Duration) -> Option<u64> {
        self.read(|state| {
            let age = now.saturating_sub(state.confirmed_at?);
            (age <= epoch * LIFETIME_EPOCH_COUNT).then_some(state.read_height)
        })
    }

    /// Returns a height of the home shard that some gateway has shown to be final.
    pub fn final_height(&self) -> u64 {
        self.read(|state| state.final_height)
    }

    /// Tells whether a [`crate::fence::PollingGuard`] exists.
    pub fn is_polled(&self) -> bool {
        self.read(|state| state.poller_count > 0)
    }

    /// Rule FENCE-5: suspends or resumes the scheduled fences. That must not depend on a payment.
    pub fn set_suspended(&self, is_suspended: bool) {
        (self.0).send_if_modified(|state| {
            std::mem::replace(&mut state.is_suspended, is_suspended) != is_suspended
        });
    }

    /// Records that the store has everything up to `height`, which passes scheduled fences.
    pub(crate) fn record_read_height(&self, height: u64, now: Duration) {
        self.update(|state| {
            state.read_height = height;
            state.pass_scheduled_fences(now);
        });
    }

    /// Records a light wallet's records up to `height`. They can miss payments, so the fences that
    /// they have reached keep the wallet from being stale, but answer no question.
    pub fn record_check(&self, height: u64, now: Duration) {
        self.update(|state| {
            if state.take_reached_fence(height).is_some() {
                (state.confirmed_at, state.has_failed) = (Some(now), false);
            }
        });
    }
}
