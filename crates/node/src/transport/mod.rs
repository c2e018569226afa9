//! The channels between nodes, independent of the network that carries them.
//!
//! A node is connected to its own committee, its parent committee and its child committees. Only the
//! delivery channel leaves the own committee.

mod addresses;
mod authenticated;
mod budget;
mod channel;
mod committee;
mod dials;
mod handshakes;
mod resolver;
mod sockets;
mod tcp;
#[cfg(test)]
mod tests;
mod version;

pub(crate) use authenticated::start_network;
pub use channel::{Channel, ChannelReceiver, ChannelSender};
pub(crate) use committee::{CommitteeChannel, PeerBlocker, Tap};
pub use committee::{add_key_prefix, split_key_prefix};

use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Blocker, Receiver, Recipients, Sender};
use commonware_runtime::Quota;
use commonware_utils::NZU32;
use futures::stream::{self, BoxStream, StreamExt};
use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc};

/// The largest message on any channel: one block and its certificates.
pub const MAX_MESSAGE_SIZE: usize = shardnote_protocol::block::MAX_ATTACHED_BLOCK_SIZE + (1 << 20);

/// The channels of the peer network. The discriminant is the channel number on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChannelId {
    Votes = 0,
    Certificates = 1,
    CertificateRequests = 2,
    Blocks = 3,
    BlockRequests = 4,
    Recovery = 5,
    Gossip = 6,
    Delivery = 7,
    TimeoutNotices = 8,
}

impl ChannelId {
    pub const ALL: [Self; 9] = [
        Self::Votes,
        Self::Certificates,
        Self::CertificateRequests,
        Self::Blocks,
        Self::BlockRequests,
        Self::Recovery,
        Self::Gossip,
        Self::Delivery,
        Self::TimeoutNotices,
    ];

    /// Returns the message rate per peer. The inbound queue holds one burst for each peer.
    pub const fn get_quota(self) -> Quota {
        let burst_size = match self {
            Self::Blocks => NZU32!(16),
            _ => NZU32!(64),
        };
        Quota::per_second(NZU32!(1000)).allow_burst(burst_size)
    }

    /// Returns how many bytes of one peer's messages may wait for the channel's reader.
    const fn get_max_inbound_byte_count(self, is_own_committee: bool) -> usize {
        match (self, is_own_committee) {
            (Self::Votes | Self::Certificates | Self::CertificateRequests, true) => 256 << 10,
            (Self::TimeoutNotices, true) => 16 << 10,
            (Self::Delivery, _) | (_, true) => 8 << 20,
            // The announcement of 32 key changes.
            (Self::Recovery, false) => 64 << 10,
            (_, false) => 0,
        }
    }
}

/// Queues a message for the given recipients, with priority if the flag is set. Delivery is not
/// guaranteed.
pub type SendFunction = Arc<dyn Fn(Vec<PublicKey>, Bytes, bool) + Send + Sync>;

/// Both directions of one channel.
pub struct RawChannel {
    pub send: SendFunction,
    /// Messages with their authenticated senders.
    pub messages: BoxStream<'static, (PublicKey, Bytes)>,
    /// The size of the queue behind `messages`.
    pub capacity: NonZeroUsize,
}

impl RawChannel {
    /// Wraps a channel registered on a Commonware network.
    pub fn new(
        (sender, receiver): (
            impl Sender<PublicKey = PublicKey>,
            impl Receiver<PublicKey = PublicKey>,
        ),
    ) -> Self {
        Self {
            send: Arc::new(move |recipients, message, is_priority| {
                let recipients = Recipients::Some(recipients);
                sender.clone().send(recipients, message, is_priority);
            }),
            capacity: receiver.capacity(),
            messages: stream::unfold(receiver, |mut receiver| async move {
                let (sender, message) = receiver.recv().await.ok()?;
                Some(((sender, message.into()), receiver))
            })
            .fuse()
            .boxed(),
        }
    }
}

/// A node's end of the peer network.
pub struct Transport {
    /// One entry for each of [`ChannelId::ALL`].
    pub channels: BTreeMap<ChannelId, RawChannel>,
    pub(crate) blocker: PeerBlocker,
}

impl Transport {
    /// `blocker` disconnects peers that send invalid consensus messages.
    pub fn new(
        channels: BTreeMap<ChannelId, RawChannel>,
        blocker: impl Blocker<PublicKey = PublicKey>,
    ) -> Self {
        Self {
            channels,
            blocker: PeerBlocker::new(blocker),
        }
    }

    pub(crate) fn take_channel(&mut self, id: ChannelId) -> RawChannel {
        self.channels
            .remove(&id)
            .unwrap_or_else(|| panic!("the transport has no channel={id:?}"))
    }
}
