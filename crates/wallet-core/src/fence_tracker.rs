//! What one process knows from its read fences.

use std::time::Duration;

use shardnote_protocol::{digest::Digest, header::Header};
use tokio::sync::watch;

use crate::platform::Clock;

/// For how many epochs a passed fence keeps a wallet from being stale.
const LIFETIME_EPOCH_COUNT: u32 = 10;

/// A verified fence.
#[derive(Clone, Copy)]
pub(crate) struct VerifiedFence {
    /// The number of the process's earlier requests for a fence.
    pub index: u64,
    pub height: u64,
    /// The monotonic time of its reply, or of the end of the sync that has followed it.
    pub confirmed_at: Duration,
    /// [`read_clock_offset_ms`] at its request.
    pub clock_offset_ms: i128,
}

/// Returns the wall-clock time minus the monotonic time, which grows by each system suspend.
pub(crate) fn read_clock_offset_ms(clock: &dyn Clock) -> i128 {
    i128::from(clock.unix_time_ms()) - clock.monotonic_time().as_millis() as i128
}

impl VerifiedFence {
    /// Includes system suspends, and so also forward steps of the wall clock.
    fn measure_age(&self, clock: &dyn Clock) -> Duration {
        let suspended_ms = read_clock_offset_ms(clock) - self.clock_offset_ms;
        let suspended = Duration::from_millis(suspended_ms.try_into().unwrap_or(0));
        clock.monotonic_time().saturating_sub(self.confirmed_at) + suspended
    }
}

#[derive(Default)]
pub(crate) struct FenceState {
    pub request_count: u64,
    /// One more than the highest index of a passed fence.
    pub passed_count: u64,
    /// The highest block of any verified fence.
    pub final_height: u64,
    /// The digest of the last recovery record in the block of the last verified fence.
    record_digest: Option<Digest>,
    /// Whether the last fence has failed.
    pub has_failed: bool,
    pub poller_count: usize,
    /// Whether the schedule fetches no fence.
    pub is_suspended: bool,
    /// The height up to which the process has seen that the store has everything.
    read_height: u64,
    /// The newest fence that has passed or that a check has reached, unless a later one has failed.
    confirmed: Option<VerifiedFence>,
    /// The oldest and the newest scheduled fence that have not passed.
    scheduled: Vec<VerifiedFence>,
}

/// The fences of one process.
#[derive(Default)]
pub struct FenceTracker(watch::Sender<FenceState>);

impl FenceState {
    /// Records the block of a verified fence.
    pub fn record_block(&mut self, header: &Header) {
        self.final_height = self.final_height.max(header.height);
        self.record_digest = header.last_record().map(|record| record.digest);
    }

    /// Tells whether `header` has the same last record as the block of the last fence. Heights show
    /// nothing otherwise, because two restores can use the same heights and views (rule RESTART-4).
    pub fn is_on_fenced_branch(&self, header: Option<&Header>) -> bool {
        header
            .and_then(Header::last_record)
            .map(|record| record.digest)
            == self.record_digest
    }

    pub fn record_pass(&mut self, fence: VerifiedFence) {
        self.passed_count = self.passed_count.max(fence.index + 1);
        self.read_height = self.read_height.max(fence.height);
        self.confirm_fence(fence);
    }

    fn confirm_fence(&mut self, fence: VerifiedFence) {
        let newer = (self.confirmed).filter(|other| other.confirmed_at > fence.confirmed_at);
        (self.confirmed, self.has_failed) = (newer.or(Some(fence)), false);
    }

    pub fn record_failure(&mut self) {
        (self.confirmed, self.has_failed) = (None, true);
        self.scheduled.clear();
    }

    pub fn add_scheduled_fence(&mut self, fence: VerifiedFence) {
        self.scheduled.truncate(1);
        self.scheduled.push(fence);
        self.pass_scheduled_fences();
    }

    fn pass_scheduled_fences(&mut self) {
        if let Some(fence) = self.take_reached_fence(self.read_height) {
            self.record_pass(fence);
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
    pub(crate) fn get_passed_height(&self, clock: &dyn Clock, epoch: Duration) -> Option<u64> {
        let (fence, read_height) = self.read(|state| (state.confirmed, state.read_height));
        (fence?.measure_age(clock) <= epoch * LIFETIME_EPOCH_COUNT).then_some(read_height)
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
    pub(crate) fn record_read_height(&self, height: u64) {
        self.update(|state| {
            state.read_height = height;
            state.pass_scheduled_fences();
        });
    }

    /// Records a light wallet's records up to `height`. They can miss payments, so the fences that
    /// they have reached keep the wallet from being stale, but answer no question.
    pub fn record_check(&self, height: u64) {
        self.update(|state| {
            if let Some(fence) = state.take_reached_fence(height) {
                state.confirm_fence(fence);
            }
        });
    }
}
