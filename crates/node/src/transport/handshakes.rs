//! Bounds the inbound connections that have not authenticated yet.

use commonware_utils::sync::Mutex;
use std::collections::VecDeque;
use tokio::sync::oneshot;

/// More than the 99 neighbors of a zone node, which may all connect at once.
pub(super) const MAX_HANDSHAKE_COUNT: usize = 128;

/// A new handshake evicts the oldest, so idle connections cannot keep a peer out.
#[derive(Default)]
pub(super) struct HandshakeSlots(Mutex<VecDeque<oneshot::Sender<()>>>);

impl HandshakeSlots {
    /// Takes a slot until the result is dropped. The result completes when it is evicted.
    pub fn acquire_slot(&self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let mut slots = self.0.lock();
        slots.retain(|slot| !slot.is_closed());
        if slots.len() == MAX_HANDSHAKE_COUNT {
            slots.pop_front();
        }
        slots.push_back(sender);
        receiver
    }
}
