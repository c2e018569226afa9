//! Bounds, for each peer, the bytes that wait in Commonware's queues.
//!
//! Commonware counts only messages, and all peers share one inbound queue for each channel. Here a
//! message owns a part of its peer's budget until its buffer is dropped, wherever that happens.

use super::{ChannelId, RawChannel, handshakes::HandshakeSlots};
use crate::membership::{PeerDirectory, PeerId};
use bytes::{Buf, Bytes};
use commonware_cryptography::ed25519::PublicKey;
use commonware_macros::select;
use commonware_runtime::{Clock, IoBufs, Sink, Stream, telemetry::metrics::Counter};
use commonware_stream::{Receiver, Upgrader};
use futures::StreamExt;
use rand::CryptoRng;
use shardnote_protocol::{chain::ChainId, chain_map::ChainMap, genesis::COMMITTEE_SIZE};
use std::{sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The unsent bytes for one peer, over all channels.
pub(super) const MAX_OUTBOUND_BYTE_COUNT: usize = 32 << 20;
/// Commonware's limit of 256 unsent messages for each priority is enough up to this size.
const SMALL_MESSAGE_SIZE: usize = 16 << 10;
/// Commonware's data frame is this byte, the channel number, the payload's length and the payload.
const DATA_FRAME_PREFIX: u8 = 0;
/// An empty payload would keep no reference to its frame, and so escape the budget.
const EMPTY_DATA_FRAME_SIZE: usize = 3;

/// A buffer that returns its share of a budget when it is dropped.
struct ChargedBuffer {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ChargedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn attach_permit(bytes: Bytes, _permit: OwnedSemaphorePermit) -> Bytes {
    Bytes::from_owner(ChargedBuffer { bytes, _permit })
}

/// The received messages of one peer on one channel that the node has not read yet.
pub(super) struct InboundBudget {
    max_byte_count: usize,
    /// Keeps a peer within one burst of messages, which is its share of Commonware's queue.
    min_charge: usize,
    available_bytes: Arc<Semaphore>,
}

impl InboundBudget {
    pub fn new(channel: ChannelId, is_own_committee: bool) -> Self {
        let max_byte_count = channel.get_max_inbound_byte_count(is_own_committee);
        Self {
            max_byte_count,
            min_charge: max_byte_count / channel.get_quota().burst_size().get() as usize,
            available_bytes: Arc::new(Semaphore::new(max_byte_count)),
        }
    }

    /// Returns `None` if `frame` does not fit within `timeout`.
    pub async fn charge_frame(&self, frame: Bytes, timeout: Duration) -> Option<Bytes> {
        if frame.len() > self.max_byte_count {
            return None;
        }
        let (bytes, charge) = (
            self.available_bytes.clone(),
            frame.len().max(self.min_charge),
        );
        let permit = match timeout {
            Duration::ZERO => bytes.try_acquire_many_owned(charge as u32).ok()?,
            _ => {
                let permit = tokio::time::timeout(timeout, bytes.acquire_many_owned(charge as u32));
                permit.await.ok()?.ok()?
            }
        };
        Some(attach_permit(frame, permit))
    }
}

struct PeerBudget {
    /// By channel number.
    inbound: [InboundBudget; ChannelId::ALL.len()],
    outbound_bytes: Arc<Semaphore>,
}

/// The budgets of all neighbors. They belong to seats, so a new connection does not renew them.
pub(super) struct Budgets {
    neighbors: Arc<PeerDirectory>,
    local_chain: ChainId,
    /// By signer index. A committee gets its budgets on first use.
    committees: ChainMap<[PeerBudget; COMMITTEE_SIZE]>,
    /// How long a connection waits for its budget before it drops a message.
    inbound_timeout: Duration,
    dropped_messages: Counter,
}

impl Budgets {
    pub fn new(
        local_peer: PeerId,
        neighbors: Arc<PeerDirectory>,
        inbound_timeout: Duration,
        dropped_messages: Counter,
    ) -> Self {
        Self {
            local_chain: local_peer.chain,
            committees: ChainMap::default(),
            neighbors,
            inbound_timeout,
            dropped_messages,
        }
    }

    /// Charges what `channel` sends, and releases what it has received once that is read.
    pub fn wrap_channel(self: &Arc<Self>, channel: RawChannel) -> RawChannel {
        let (budgets, send) = (self.clone(), channel.send);
        let send = move |keys: Vec<PublicKey>, message: Bytes, is_priority| {
            if message.len() <= SMALL_MESSAGE_SIZE {
                return send(keys, message, is_priority);
            }
            for key in keys {
                match budgets.charge_outbound(&key, &message) {
                    Some(message) => send(vec![key], message, is_priority),
                    None => drop(budgets.dropped_messages.inc()),
                }
            }
        };
        // A reader may keep a slice of the message, as the block caches do, so it gets a copy.
        let copy_message = |(key, message): (_, Bytes)| (key, Bytes::copy_from_slice(&message));
        RawChannel {
            send: Arc::new(send),
            messages: channel.messages.map(copy_message).boxed(),
            capacity: channel.capacity,
        }
    }

    fn get_budget(&self, PeerId { chain, index }: PeerId) -> &PeerBudget {
        let create_budget = |_| PeerBudget {
            inbound: ChannelId::ALL.map(|id| InboundBudget::new(id, chain == self.local_chain)),
            outbound_bytes: Arc::new(Semaphore::new(MAX_OUTBOUND_BYTE_COUNT)),
        };
        let create_budgets = || std::array::from_fn(create_budget);
        &self.committees.get_or_insert_with(chain, create_budgets)[usize::from(index)]
    }

    fn charge_outbound(&self, key: &PublicKey, message: &Bytes) -> Option<Bytes> {
        let budget = self.get_budget(self.neighbors.find_peer(key)?);
        let permit = (budget.outbound_bytes.clone()).try_acquire_many_owned(message.len() as u32);
        Some(attach_permit(message.clone(), permit.ok()?))
    }
}

/// Applies [`Budgets`] to the connections that `upgrader` authenticates.
#[derive(Clone)]
pub(super) struct BudgetedUpgrader<U> {
    pub upgrader: U,
    pub budgets: Arc<Budgets>,
    pub handshakes: Arc<HandshakeSlots>,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum UpgradeError<E> {
    #[error(transparent)]
    Handshake(#[from] E),
    #[error("a newer connection has taken the handshake's slot")]
    Evicted,
}

pub(super) struct BudgetedReceiver<R> {
    receiver: R,
    budgets: Arc<Budgets>,
    /// `None` if the key was replaced during the handshake.
    peer: Option<PeerId>,
    /// By channel number: whether the last message was dropped. The next one then does not wait, so
    /// that a stalled reader does not delay the peer's other channels.
    is_dropping: [bool; ChannelId::ALL.len()],
}

impl<R> BudgetedReceiver<R> {
    fn new(receiver: R, budgets: Arc<Budgets>, key: &PublicKey) -> Self {
        Self {
            receiver,
            peer: budgets.neighbors.find_peer(key),
            budgets,
            is_dropping: Default::default(),
        }
    }

    async fn admit_frame(&mut self, frame: Bytes) -> Option<Bytes> {
        let channel = match frame[..] {
            [DATA_FRAME_PREFIX, channel, ..] if usize::from(channel) < ChannelId::ALL.len() => {
                usize::from(channel)
            }
            // A ping, or a frame for which Commonware closes the connection. Neither is queued.
            _ => return Some(frame),
        };
        if frame.len() <= EMPTY_DATA_FRAME_SIZE {
            return None;
        }
        let timeout = match self.is_dropping[channel] {
            true => Duration::ZERO,
            false => self.budgets.inbound_timeout,
        };
        let budget = &self.budgets.get_budget(self.peer?).inbound[channel];
        let frame = budget.charge_frame(frame, timeout).await;
        self.is_dropping[channel] = frame.is_none();
        frame
    }
}

impl<R: Receiver> Receiver for BudgetedReceiver<R> {
    type Error = R::Error;

    async fn recv(&mut self) -> Result<IoBufs, R::Error> {
        loop {
            let mut frame = self.receiver.recv().await?;
            let frame = frame.copy_to_bytes(frame.remaining());
            if let Some(frame) = self.admit_frame(frame).await {
                return Ok(frame.into());
            }
            self.budgets.dropped_messages.inc();
            // A dropped frame never reaches Commonware's rate limit, so this one replaces it.
            tokio::time::sleep(ChannelId::Votes.get_quota().replenish_interval()).await;
        }
    }
}

impl<U: Upgrader<PublicKey = PublicKey>> Upgrader for BudgetedUpgrader<U> {
    const MAX_SIZE: u32 = U::MAX_SIZE;

    type PublicKey = PublicKey;
    type Error = UpgradeError<U::Error>;
    type Sender<I: Stream, O: Sink> = U::Sender<I, O>;
    type Receiver<I: Stream, O: Sink> = BudgetedReceiver<U::Receiver<I, O>>;

    fn public_key(&self) -> PublicKey {
        self.upgrader.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        context: C,
        namespace: &[u8],
        max_size: u32,
        key: PublicKey,
        stream: I,
        sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), Self::Error> {
        let upgrade = (self.upgrader).dial(context, namespace, max_size, key.clone(), stream, sink);
        let (sender, receiver) = upgrade.await?;
        Ok((sender, BudgetedReceiver::new(receiver, self.budgets, &key)))
    }

    async fn listen<C, I, O, B, F>(
        self,
        context: C,
        namespace: &[u8],
        max_size: u32,
        bouncer: B,
        stream: I,
        sink: O,
    ) -> Result<(PublicKey, Self::Sender<I, O>, Self::Receiver<I, O>), Self::Error>
    where
        C: Clock + CryptoRng,
        I: Stream,
        O: Sink,
        B: FnOnce(PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let upgrade = (self.upgrader).listen(context, namespace, max_size, bouncer, stream, sink);
        let (key, sender, receiver) = select! {
            result = upgrade => result?,
            _ = self.handshakes.acquire_slot() => return Err(UpgradeError::Evicted),
        };
        let receiver = BudgetedReceiver::new(receiver, self.budgets, &key);
        Ok((key, sender, receiver))
    }
}
