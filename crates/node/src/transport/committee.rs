//! Commonware's p2p traits over a channel that is restricted to the own committee.
//!
//! Commonware's actors consume their channel and send to "all peers". These handles can be given to
//! one engine after another. Here
//! "all" means the committee, and a peer is named by its seat's genesis key.

use super::{RawChannel, SendFunction};
use crate::membership::{Membership, PeerId};
use bytes::{Buf, Bytes};
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{
    BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients,
};
use commonware_runtime::IoBufs;
use commonware_utils::sync::Mutex;
use futures::stream::{BoxStream, StreamExt};
use shardnote_protocol::key_change::ChangeId;
use std::{fmt, io, num::NonZeroUsize, sync::Arc, time::SystemTime};

/// Starts a consensus message after a key change, and precedes the id of that change. Commonware's
/// own messages start with a small tag or a big-endian counter.
const KEY_PREFIX_MARKER: [u8; 4] = *b"\xffkey";

/// Returns the key change that the sender of a consensus `message` votes under, and Commonware's message.
pub fn split_key_prefix(message: &Bytes) -> (Option<ChangeId>, Bytes) {
    let mut suffix = &message[..];
    match borsh::BorshDeserialize::deserialize(&mut suffix) {
        Ok((KEY_PREFIX_MARKER, id)) => (Some(id), message.slice_ref(suffix)),
        _ => (None, message.clone()),
    }
}

/// The inverse of [`split_key_prefix`].
pub fn add_key_prefix(last_change: Option<ChangeId>, message: Bytes) -> Bytes {
    let Some(id) = last_change else {
        return message;
    };
    let prefix = borsh::to_vec(&(KEY_PREFIX_MARKER, id)).expect("a vector accepts every write");
    [&prefix[..], &message].concat().into()
}

/// Observes the traffic of a [`CommitteeChannel`], without key prefixes.
pub(crate) trait Tap: Send + Sync {
    /// Runs on the sender's task before `message` is queued.
    fn observe_outbound(&self, message: &Bytes);
    fn observe_inbound(&self, sender: PeerId, message: &Bytes);
}

/// The sender and the receiver of one consensus channel.
#[derive(Clone)]
pub(crate) struct CommitteeChannel {
    send: SendFunction,
    messages: Arc<tokio::sync::Mutex<BoxStream<'static, (PublicKey, Bytes)>>>,
    capacity: NonZeroUsize,
    membership: Arc<Membership>,
    tap: Option<Arc<dyn Tap>>,
    /// The argument of [`Self::restrict_to_keys`].
    last_change: Option<ChangeId>,
}

impl CommitteeChannel {
    pub fn new(
        channel: RawChannel,
        membership: &Arc<Membership>,
        tap: Option<Arc<dyn Tap>>,
    ) -> Self {
        Self {
            send: channel.send,
            messages: Arc::new(tokio::sync::Mutex::new(channel.messages)),
            capacity: channel.capacity,
            membership: membership.clone(),
            tap,
            last_change: None,
        }
    }

    /// Rule SEAT-3: returns a handle that exchanges messages only with peers that vote under
    /// `last_change`. Commonware would block the others for signatures that it cannot verify.
    pub fn restrict_to_keys(&self, last_change: Option<ChangeId>) -> Self {
        Self {
            last_change,
            ..self.clone()
        }
    }

    /// Returns a (sender, receiver) pair.
    pub fn split_channel(&self) -> (Self, Self) {
        (self.clone(), self.clone())
    }

    /// Drops inbound messages until the network stops, so that none pile up while no engine runs.
    pub async fn discard_messages(mut self) {
        while self.recv().await.is_ok() {}
    }
}

impl fmt::Debug for CommitteeChannel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CommitteeChannel")
    }
}

impl Receiver for CommitteeChannel {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, io::Error> {
        let mut messages = self.messages.lock().await;
        while let Some((key, message)) = messages.next().await {
            let Some(sender) = self.membership.committee.find_peer(&key) else {
                continue;
            };
            let (last_change, message) = split_key_prefix(&message);
            if let Some(tap) = &self.tap {
                tap.observe_inbound(sender, &message);
            }
            if last_change != self.last_change {
                continue;
            }
            let genesis_key = &self.membership.committee_keys[usize::from(sender.index)];
            return Ok((genesis_key.clone(), message.into()));
        }
        Err(io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        self.capacity
    }
}

impl LimitedSender for CommitteeChannel {
    type PublicKey = PublicKey;
    type Checked<'a> = AddressedSender<'a>;

    fn check(
        &mut self,
        recipients: Recipients<PublicKey>,
    ) -> Result<AddressedSender<'_>, SystemTime> {
        let recipients = match recipients {
            Recipients::All => self.membership.committee_keys.iter().cloned().collect(),
            Recipients::Some(keys) => keys,
            Recipients::One(key) => vec![key],
        };
        Ok(AddressedSender {
            channel: self,
            recipients,
        })
    }
}

pub(crate) struct AddressedSender<'a> {
    channel: &'a CommitteeChannel,
    recipients: Vec<PublicKey>,
}

impl CheckedSender for AddressedSender<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.recipients.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, is_priority: bool) -> Unreliable<Feedback> {
        let mut buffers: IoBufs = message.into();
        let message = buffers.copy_to_bytes(buffers.remaining());
        if let Some(tap) = &self.channel.tap {
            tap.observe_outbound(&message);
        }
        let message = add_key_prefix(self.channel.last_change, message);
        let membership = &self.channel.membership;
        let keys = (self.recipients.iter()).filter_map(|key| membership.find_connection_key(key));
        (self.channel.send)(keys.collect(), message, is_priority);
        Unreliable::new(Feedback::Ok)
    }
}

/// A [`Blocker`] of any network.
#[derive(Clone)]
pub(crate) struct PeerBlocker {
    block: Arc<dyn Fn(PublicKey) -> Feedback + Send + Sync>,
    subscribe: Arc<dyn Fn() -> BlockedSubscription<PublicKey> + Send + Sync>,
}

impl PeerBlocker {
    pub fn new(blocker: impl Blocker<PublicKey = PublicKey>) -> Self {
        let subscriber = Mutex::new(blocker.clone());
        let blocker = Mutex::new(blocker);
        Self {
            block: Arc::new(move |peer| blocker.lock().block(peer)),
            subscribe: Arc::new(move || subscriber.lock().blocked()),
        }
    }

    /// Returns a blocker that is given the genesis keys of the own committee's seats.
    pub fn address_seats(self, membership: Arc<Membership>) -> Self {
        let block = move |genesis_key| match membership.find_connection_key(&genesis_key) {
            Some(key) => (self.block)(key),
            None => Feedback::Ok,
        };
        Self {
            block: Arc::new(block),
            subscribe: self.subscribe,
        }
    }
}

impl Blocker for PeerBlocker {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        (self.block)(peer)
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        (self.subscribe)()
    }
}
