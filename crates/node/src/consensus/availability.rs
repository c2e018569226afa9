//! Fetches a notarized block that its leader has withheld from this node.
//!
//! Marshal asks one peer at a time and waits a fetch timeout for each that stays silent. The next
//! view may need this node's vote, so the node also asks four signers at once, of which one is honest.
//! A request travels on the channel of blocks, and its answer is an ordinary block message.

use super::{
    Digest, Finalization, MarshalMailbox, Scheme,
    block::convert_digest,
    pending::PendingBlocks,
    progress::{Deadline, Progress},
};
use crate::{node::Replica, runtime::Runtime, transport::CommitteeChannel, watch::Watch};
use commonware_consensus::{
    Reporter,
    marshal::core::DigestFallback,
    simplex::types::{Activity, Notarization, Proposal},
    types::{Epoch, Round, View},
};
use commonware_cryptography::ed25519::{PublicKey, certificate::Certificate};
use commonware_macros::select;
use commonware_p2p::{Message, Receiver, Recipients, Sender};
use futures::StreamExt;
use shardnote_protocol::{
    digest,
    encoding::{DecodeError, decode, encode},
    genesis::{COMMITTEE_SIZE, QUORUM_SIZE},
};
use std::{collections::BTreeMap, fmt, io, num::NonZeroUsize, sync::Arc};
use tokio::sync::mpsc;

/// How many blocks may be awaited at once.
pub(super) const MAX_AWAITED_BLOCK_COUNT: usize = 16;
/// A block message starts with its length, which is never zero.
const REQUEST_MARKER: u8 = 0;
const REQUEST_PEER_COUNT: usize = COMMITTEE_SIZE - QUORUM_SIZE + 1;

/// The certificate of a block that this node may lack.
pub(super) enum BlockCertificate {
    Notarization(Notarization<Scheme, Digest>),
    Finalization(Finalization),
}

/// Returns the view and digest that `message` asks for, or `None` if it is not a request.
pub(crate) fn decode_request(message: &[u8]) -> Option<Result<(u64, digest::Digest), DecodeError>> {
    message.strip_prefix(&[REQUEST_MARKER]).map(decode)
}

pub(super) struct BlockRequester {
    pub replica: Arc<Replica>,
    pub pending: Arc<PendingBlocks>,
    pub progress: Arc<Watch<Progress>>,
    pub marshal: MarshalMailbox,
    pub channel: CommitteeChannel,
}

impl BlockRequester {
    /// Requests the block of each of `certificates` that does not arrive by itself.
    pub async fn run(
        self,
        context: impl Runtime,
        mut certificates: mpsc::Receiver<BlockCertificate>,
    ) {
        futures::stream::poll_fn(|task| certificates.poll_recv(task))
            .for_each_concurrent(MAX_AWAITED_BLOCK_COUNT, |certificate| {
                self.fetch_missing_block(&context, certificate)
            })
            .await;
    }

    async fn fetch_missing_block(&self, context: &impl Runtime, certificate: BlockCertificate) {
        let (proposal, votes) = match &certificate {
            BlockCertificate::Notarization(inner) => (&inner.proposal, &inner.certificate),
            BlockCertificate::Finalization(inner) => (&inner.proposal, &inner.certificate),
        };
        let digest = proposal.payload;
        let is_executed = self
            .pending
            .get_execution(&digest::Digest(digest.0))
            .is_some();
        if is_executed || self.marshal.get_block(&digest).await.is_some() {
            return;
        }
        let timeouts = &self.replica.timeouts;
        let send_request = async {
            let grace_period = (self.progress).read(|progress| progress.get_grace_period(timeouts));
            let has_expired =
                |progress: &Progress| (progress.deadline != Deadline::Open).then_some(());
            select! {
                _ = context.sleep(grace_period) => {},
                _ = self.progress.wait_for(has_expired) => {},
            }
            self.send_request(proposal, votes);
            context.sleep(timeouts.fetch).await;
        };
        select! {
            _ = self.marshal.subscribe_by_digest(digest, DigestFallback::Wait) => {},
            _ = send_request => return,
        }
        // Marshal looks for a finalized block among the received ones only when it gets a finalization.
        if let BlockCertificate::Finalization(finalization) = certificate {
            (self.marshal.clone()).report(Activity::Finalization(finalization));
        }
    }

    fn send_request(&self, proposal: &Proposal<Digest>, votes: &Certificate) {
        let membership = &self.replica.membership;
        let local_index = usize::from(membership.local_peer.index);
        let mut indexes: Vec<_> = votes.signers.iter().map(usize::from).collect();
        // Each node starts at its successor, which spreads the answers over the signers.
        indexes.sort_by_key(|index| (index + COMMITTEE_SIZE - 1 - local_index) % COMMITTEE_SIZE);
        let keys = (indexes.iter().take(REQUEST_PEER_COUNT))
            .map(|index| membership.committee_keys[*index].clone());
        let request = encode(&(
            proposal.round.view().get(),
            digest::Digest(proposal.payload.0),
        ));
        let message = [&[REQUEST_MARKER], request.as_slice()].concat();
        (self.channel.clone()).send(Recipients::Some(keys.collect()), message, true);
    }
}

/// Receives the channel of blocks, and answers the requests on it.
pub(super) struct BlockReceiver {
    pub replica: Arc<Replica>,
    pub progress: Arc<Watch<Progress>>,
    pub marshal: MarshalMailbox,
    pub channel: CommitteeChannel,
    /// By peer, the newest view that it has asked for. A peer gets at most one block for each view.
    pub requested_views: BTreeMap<PublicKey, u64>,
}

impl BlockReceiver {
    fn serve_request(&mut self, peer: PublicKey, view: u64, digest: digest::Digest) {
        let current_view = self.progress.read(|progress| progress.position.view);
        let requested_view = self.requested_views.entry(peer.clone()).or_default();
        let oldest_view = current_view.saturating_sub(MAX_AWAITED_BLOCK_COUNT as u64);
        if view <= oldest_view.max(*requested_view) || view > current_view {
            return;
        }
        *requested_view = view;
        let epoch = Epoch::new(self.replica.membership.committee_version);
        let round = Round::new(epoch, View::new(view));
        (self.marshal).forward(round, convert_digest(digest), Recipients::One(peer));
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
            match decode_request(message.as_ref()) {
                None => return Ok((peer, message)),
                Some(Ok((view, digest))) => self.serve_request(peer, view, digest),
                Some(Err(error)) => tracing::debug!(%error, "dropped a malformed block request"),
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.channel.capacity()
    }
}
