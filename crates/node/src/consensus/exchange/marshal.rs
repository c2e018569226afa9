//! Connects the exchange of blocks to marshal's public interfaces.

use super::BlockExchange;
use crate::{
    consensus::{Digest, block::ConsensusBlock},
    runtime::Runtime,
    watch::Watch,
};
use commonware_actor::Feedback;
use commonware_consensus::{
    marshal::{
        core::Buffer,
        resolver::{
            handler::{Annotation, Key},
            p2p::Mailbox,
        },
        standard::Standard,
    },
    types::Round,
};
use commonware_cryptography::{Digested, ed25519::PublicKey};
use commonware_p2p::Recipients;
use commonware_resolver::{Fetch, Resolver, TargetedResolver};
use commonware_utils::{channel::oneshot, vec::NonEmptyVec};
use std::{collections::VecDeque, sync::Arc, time::SystemTime};

type MarshalBlock = Digested<ConsensusBlock>;
type BlockFetch = Fetch<Key<Digest>, Annotation>;

#[derive(Clone)]
pub(crate) struct BlockBuffer(pub(in crate::consensus) Arc<BlockExchange>);

impl Buffer<Standard<ConsensusBlock>> for BlockBuffer {
    type PublicKey = PublicKey;

    async fn find_by_digest(&self, digest: Digest) -> Option<MarshalBlock> {
        self.0.find_block(&digest)
    }

    async fn find_by_commitment(&self, digest: Digest) -> Option<MarshalBlock> {
        self.0.find_block(&digest)
    }

    fn subscribe_by_digest(&self, digest: Digest) -> Option<oneshot::Receiver<MarshalBlock>> {
        let ((sender, receiver), mut state) = (oneshot::channel(), self.0.state.lock());
        state.subscribers.retain(|(_, sender)| !sender.is_closed());
        match state.slots.get(&digest).and_then(|slot| slot.block.clone()) {
            Some(block) => drop(sender.send(block)),
            None => state.subscribers.push((digest, sender)),
        }
        Some(receiver)
    }

    fn subscribe_by_commitment(&self, digest: Digest) -> Option<oneshot::Receiver<MarshalBlock>> {
        self.subscribe_by_digest(digest)
    }

    fn send(&self, _round: Round, block: MarshalBlock, recipients: Recipients<PublicKey>) {
        self.0.state.lock().insert_block(block.clone());
        self.0.send_proposal(&block.inner().block, recipients);
    }
}

/// Delays marshal's fetch of a whole block while the exchange is obtaining it. Marshal cancels the
/// fetch once the block is stored.
#[derive(Clone)]
pub(crate) struct DelayedResolver {
    exchange: Arc<BlockExchange>,
    resolver: Mailbox<Digest, PublicKey>,
    /// Each with the time at which marshal requested it.
    delayed_fetches: Arc<Watch<VecDeque<(SystemTime, BlockFetch)>>>,
    get_time: Arc<dyn Fn() -> SystemTime + Send + Sync>,
}

impl DelayedResolver {
    pub(in crate::consensus) fn start(
        context: impl Runtime,
        exchange: Arc<BlockExchange>,
        resolver: Mailbox<Digest, PublicKey>,
    ) -> Self {
        let clock = context.child("clock");
        let delayed = Self {
            exchange,
            resolver,
            delayed_fetches: Arc::default(),
            get_time: Arc::new(move || clock.current()),
        };
        let task = delayed.clone();
        context.spawn(|context| task.release_fetches(context));
        delayed
    }

    async fn release_fetches(self, context: impl Runtime) {
        let (fetches, timing) = (&self.delayed_fetches, &self.exchange.replica.timing);
        loop {
            let start_time = fetches.wait_for(|fetches| Some(fetches.front()?.0)).await;
            (timing.sleep_from(&context, start_time, |timeouts| timeouts.fetch)).await;
            let due =
                fetches.update(|fetches| fetches.pop_front_if(|(time, _)| *time <= start_time));
            if let Some((_, fetch)) = due {
                self.start_fetch_now(fetch);
            }
        }
    }

    fn start_fetch_now(&self, fetch: BlockFetch) -> Feedback {
        self.exchange.metrics.block_fetches.inc();
        self.resolver.clone().fetch(fetch)
    }

    fn is_in_exchange(&self, key: &Key<Digest>) -> bool {
        let state = self.exchange.state.lock();
        state.slots.iter().any(|(digest, slot)| match key {
            Key::Block(requested) => requested == digest,
            Key::Finalized { height } => slot.height == Some(height.get()),
            Key::Notarized { round } => slot.view == round.view().get(),
        })
    }
}

impl Resolver for DelayedResolver {
    type Key = Key<Digest>;
    type Subscriber = Annotation;

    fn fetch<F: Into<BlockFetch> + Send>(&mut self, fetch: F) -> Feedback {
        let (fetch, now) = (fetch.into(), (self.get_time)());
        if !self.is_in_exchange(&fetch.key) {
            return self.start_fetch_now(fetch);
        }
        self.delayed_fetches.update(|fetches| {
            if fetches.iter().all(|(_, delayed)| *delayed != fetch) {
                fetches.push_back((now, fetch));
            }
        });
        Feedback::Ok
    }

    fn fetch_all<F: Into<BlockFetch> + Send>(&mut self, fetches: Vec<F>) -> Feedback {
        // The worst feedback counts.
        (fetches.into_iter()).fold(Feedback::Ok, |worst, fetch| {
            match (worst, self.fetch(fetch)) {
                (Feedback::Closed, _) | (_, Feedback::Ok) => worst,
                (_, feedback) => feedback,
            }
        })
    }

    fn retain(
        &mut self,
        predicate: impl Fn(&Key<Digest>, &Annotation) -> bool + Send + 'static,
    ) -> Feedback {
        (self.delayed_fetches).update(|fetches| {
            fetches.retain(|(_, fetch)| predicate(&fetch.key, &fetch.subscriber))
        });
        self.resolver.retain(predicate)
    }
}

impl TargetedResolver for DelayedResolver {
    type PublicKey = PublicKey;

    fn fetch_targeted(
        &mut self,
        fetch: impl Into<BlockFetch> + Send,
        targets: NonEmptyVec<PublicKey>,
    ) -> Feedback {
        self.resolver.fetch_targeted(fetch, targets)
    }

    fn fetch_all_targeted<F: Into<BlockFetch> + Send>(
        &mut self,
        fetches: Vec<(F, NonEmptyVec<PublicKey>)>,
    ) -> Feedback {
        self.resolver.fetch_all_targeted(fetches)
    }
}
