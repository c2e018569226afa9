//! Channels that address peers by chain and committee index.

use super::{MAX_MESSAGE_SIZE, RawChannel, SendFunction};
use crate::membership::{PeerDirectory, PeerId};
use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use futures::stream::{BoxStream, StreamExt};
use std::sync::Arc;

/// Both directions of a channel between a fixed set of peers.
pub struct Channel {
    pub sender: ChannelSender,
    pub receiver: ChannelReceiver,
}

impl Channel {
    /// Restricts `channel` to the peers of `directory`.
    pub(crate) fn new(channel: RawChannel, directory: &Arc<PeerDirectory>) -> Self {
        Self {
            sender: ChannelSender {
                send: channel.send,
                directory: directory.clone(),
            },
            receiver: ChannelReceiver {
                messages: channel.messages,
                directory: directory.clone(),
            },
        }
    }
}

#[derive(Clone)]
pub struct ChannelSender {
    send: SendFunction,
    directory: Arc<PeerDirectory>,
}

impl ChannelSender {
    /// Queues `message` without blocking. It is lost if a recipient is offline or over its quota.
    /// The local node and peers outside the channel are skipped.
    pub fn send(&self, recipients: &[PeerId], message: Bytes) {
        if message.len() > MAX_MESSAGE_SIZE {
            tracing::error!(
                message_size = message.len(),
                MAX_MESSAGE_SIZE,
                "dropped an oversized message"
            );
            return;
        }
        let keys = recipients
            .iter()
            .filter_map(|peer| self.directory.get_key(*peer));
        (self.send)(keys.collect(), message, false);
    }
}

pub struct ChannelReceiver {
    messages: BoxStream<'static, (PublicKey, Bytes)>,
    directory: Arc<PeerDirectory>,
}

impl ChannelReceiver {
    /// Returns the next message and its authenticated sender, or `None` once the network has
    /// stopped. It is safe to cancel.
    pub async fn receive(&mut self) -> Option<(PeerId, Bytes)> {
        loop {
            let (key, message) = self.messages.next().await?;
            if let Some(peer) = self.directory.find_peer(&key) {
                return Some((peer, message));
            }
        }
    }
}
