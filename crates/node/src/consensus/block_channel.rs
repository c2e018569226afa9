//! The channel of blocks. Beside Commonware's block messages it carries requests for a block, and
//! abbreviated proposals.

use super::{
    MarshalMailbox, abbreviation::AbbreviatedBlock, availability::MAX_AWAITED_BLOCK_COUNT,
    block::convert_digest, progress::Progress,
};
use crate::{metrics::BlockMetrics, node::Replica, transport::CommitteeChannel, watch::Watch};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver, Recipients, Sender};
use shardnote_protocol::{
    chain::ChainId,
    digest::Digest,
    encoding::{DecodeError, decode, encode},
};
use std::{collections::BTreeMap, fmt, io, num::NonZeroUsize, ops::RangeInclusive, sync::Arc};

/// A block message starts with its length, which is never zero.
const EXTENSION_MARKER: u8 = 0;
/// How far from its own view a node looks at a message.
const VIEW_WINDOW: u64 = MAX_AWAITED_BLOCK_COUNT as u64;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Extension {
    /// The answer is an ordinary block message.
    Request {
        view: u64,
        digest: Digest,
    },
    Proposal(Box<AbbreviatedBlock>),
}

impl Extension {
    pub fn encode_message(&self) -> Bytes {
        [&[EXTENSION_MARKER], encode(self).as_slice()]
            .concat()
            .into()
    }

    /// Returns `None` for a block message.
    pub fn decode_message(message: &[u8]) -> Option<Result<Self, DecodeError>> {
        message.strip_prefix(&[EXTENSION_MARKER]).map(decode)
    }
}

/// Returns a sender that abbreviates a shard's proposals. The answer to a request stays whole.
pub(super) fn create_sender(channel: &CommitteeChannel, replica: &Replica) -> CommitteeChannel {
    if !matches!(replica.membership.local_peer.chain, ChainId::Shard(_)) {
        return channel.clone();
    }
    let source = replica.source.clone();
    channel.map_broadcasts(move |message| {
        match AbbreviatedBlock::from_message(&message, &*source) {
            Some(block) => Extension::Proposal(Box::new(block)).encode_message(),
            None => message,
        }
    })
}

/// Admits one message from each peer for each view, because a small one can cause much work.
#[derive(Default)]
pub(super) struct ViewQuota(BTreeMap<PublicKey, u64>);

impl ViewQuota {
    fn admit_message(&mut self, peer: &PublicKey, view: u64, range: RangeInclusive<u64>) -> bool {
        let newest_view = self.0.entry(peer.clone()).or_default();
        let is_admitted = range.contains(&view) && view > *newest_view;
        if is_admitted {
            *newest_view = view;
        }
        is_admitted
    }
}

/// Yields block messages, and handles the extensions between them.
pub(super) struct BlockReceiver {
    pub replica: Arc<Replica>,
    pub progress: Arc<Watch<Progress>>,
    pub marshal: MarshalMailbox,
    pub channel: CommitteeChannel,
    pub metrics: BlockMetrics,
    pub requests: ViewQuota,
    pub proposals: ViewQuota,
}

impl BlockReceiver {
    /// Returns the recent views, and up to `lead` views that this node has not reached.
    fn get_view_range(&self, lead: u64) -> RangeInclusive<u64> {
        let view = self.progress.read(|progress| progress.position.view);
        view.saturating_sub(VIEW_WINDOW - 1)..=view + lead
    }

    fn serve_request(&mut self, peer: PublicKey, view: u64, digest: Digest) {
        let range = self.get_view_range(0);
        if self.requests.admit_message(&peer, view, range) {
            let epoch = Epoch::new(self.replica.membership.committee_version);
            let round = Round::new(epoch, View::new(view));
            (self.marshal).forward(round, convert_digest(digest), Recipients::One(peer));
        }
    }

    /// Returns the message of the whole block, or else asks `peer` for it.
    fn expand_proposal(&mut self, peer: &PublicKey, block: AbbreviatedBlock) -> Option<Bytes> {
        let (view, digest) = (block.header.context.view, block.header.compute_digest());
        let range = self.get_view_range(VIEW_WINDOW);
        if !self.proposals.admit_message(peer, view, range) {
            return None;
        }
        let message = block.expand_message(&*self.replica.source);
        if message.is_some() {
            self.metrics.expanded_blocks.inc();
        } else {
            self.metrics.unexpanded_blocks.inc();
            let request = Extension::Request { view, digest }.encode_message();
            (self.channel).send(Recipients::One(peer.clone()), request, true);
        }
        message
    }
}

impl fmt::Debug for BlockReceiver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BlockReceiver")
    }
}

impl Receiver for BlockReceiver {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, io::Error> {
        loop {
            let (peer, message) = self.channel.recv().await?;
            match Extension::decode_message(message.as_ref()) {
                None => return Ok((peer, message)),
                Some(Ok(Extension::Request { view, digest })) => {
                    self.serve_request(peer, view, digest);
                }
                Some(Ok(Extension::Proposal(block))) => {
                    if let Some(message) = self.expand_proposal(&peer, *block) {
                        return Ok((peer, message.into()));
                    }
                }
                Some(Err(error)) => tracing::debug!(%error, "dropped a malformed block message"),
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.channel.capacity()
    }
}
