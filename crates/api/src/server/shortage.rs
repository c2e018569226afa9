//! Tells stalled connections that a request waits for their memory.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// The period in which a waiting request renews its [`Shortage`], and a stalled connection checks it.
pub(super) const SHORTAGE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// When a request last waited for the memory of other connections.
#[derive(Default)]
pub(super) struct Shortage(Mutex<Option<Instant>>);

impl Shortage {
    pub fn renew(&self) {
        *self.0.lock().expect("no update panics") = Some(Instant::now());
    }

    pub fn is_current(&self) -> bool {
        (self.0.lock().expect("no update panics"))
            .is_some_and(|time| time.elapsed() < 2 * SHORTAGE_POLL_INTERVAL)
    }
}
