//! A shared value that tasks can wait on.
//!
//! tokio's `watch` channel picks a waiter list at random, which would make simulations irreproducible.

use commonware_utils::sync::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct Watch<T> {
    value: Mutex<T>,
    change_signal: Notify,
}

impl<T> Watch<T> {
    pub fn new(value: T) -> Self {
        Self {
            value: Mutex::new(value),
            change_signal: Notify::new(),
        }
    }

    pub fn read<R>(&self, reader: impl FnOnce(&T) -> R) -> R {
        reader(&self.value.lock())
    }

    /// Changes the value and wakes all waiters.
    pub fn update<R>(&self, writer: impl FnOnce(&mut T) -> R) -> R {
        let result = writer(&mut self.value.lock());
        self.change_signal.notify_waiters();
        result
    }

    /// Waits until `selector` returns `Some` for the value.
    pub async fn wait_for<R>(&self, mut selector: impl FnMut(&T) -> Option<R>) -> R {
        loop {
            let changed = self.change_signal.notified();
            if let Some(result) = self.read(&mut selector) {
                return result;
            }
            changed.await;
        }
    }
}
