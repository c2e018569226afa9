//! Delays the blocking of peers whose messages do not verify (rule SEAT-7).
//!
//! A peer's journal or store can hold a valid certificate that needs a key change which the node lacks,
//! and a blocked peer cannot announce it. Once it takes effect, consensus restarts and blocks nobody.

use crate::{runtime::Runtime, timing::Timing, transport::PeerBlocker};
use commonware_actor::Feedback;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{BlockedSubscription, Blocker};
use commonware_utils::sync::Mutex;
use std::{collections::BTreeSet, sync::Arc};

/// Enough announcement intervals to receive a change, to apply it, and to repeat a lost request.
const DELAY_INTERVAL_COUNT: u32 = 4;

/// Passes each peer to `blocker` after the delay, unless the task that owns `context` has ended.
pub(super) struct DelayedBlocker<E> {
    context: Arc<E>,
    blocker: PeerBlocker,
    timing: Timing,
    pending_peers: Arc<Mutex<BTreeSet<PublicKey>>>,
}

impl<E> DelayedBlocker<E> {
    pub fn new(context: E, blocker: PeerBlocker, timing: Timing) -> Self {
        Self {
            context: Arc::new(context),
            blocker,
            timing,
            pending_peers: Arc::default(),
        }
    }
}

impl<E: Runtime> Clone for DelayedBlocker<E> {
    fn clone(&self) -> Self {
        Self {
            context: self.context.clone(),
            blocker: self.blocker.clone(),
            timing: self.timing.clone(),
            pending_peers: self.pending_peers.clone(),
        }
    }
}

impl<E: Runtime> Blocker for DelayedBlocker<E> {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        if self.pending_peers.lock().insert(peer.clone()) {
            let (mut blocker, pending_peers) = (self.blocker.clone(), self.pending_peers.clone());
            let delay = self.timing.timeouts().key_announcement_interval * DELAY_INTERVAL_COUNT;
            self.context
                .child("delay")
                .spawn(move |context| async move {
                    context.sleep(delay).await;
                    pending_peers.lock().remove(&peer);
                    blocker.block(peer);
                });
        }
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        self.blocker.blocked()
    }
}
