//! Lets the writer of the root's blocks wait until the process follows the chains that they name.

use tokio::sync::{Notify, watch};

/// How far the process has applied the configurations that its genesis knows.
#[derive(Default)]
pub struct StartedConfigurations {
    number: watch::Sender<u64>,
    request_signal: Notify,
}

impl StartedConfigurations {
    /// Returns the number of the newest configuration whose chains are all started.
    pub fn started_number(&self) -> u64 {
        *self.number.borrow()
    }

    pub fn set_started_number(&self, number: u64) {
        self.number.send_replace(number);
    }

    /// Asks for the start of the chains of the known configuration with `number`.
    pub fn request_start(&self, number: u64) {
        if self.started_number() < number {
            self.request_signal.notify_one();
        }
    }

    /// Like [`Self::request_start`], and returns once they are started.
    pub async fn wait_for_start(&self, number: u64) {
        self.request_start(number);
        // The wait cannot fail, because `self` owns the sender.
        drop(
            (self
                .number
                .subscribe()
                .wait_for(|started| *started >= number))
            .await,
        );
    }

    pub async fn wait_for_request(&self) {
        self.request_signal.notified().await;
    }
}
