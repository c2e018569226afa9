//! Distributes blocks inside the committee, without the parts that their receivers already hold.
//!
//! Packet loss limits each TCP connection to about 1 MB/s, which is less than a busy shard's blocks need.
//! Transactions reach every member over many connections, so a block only refers to them.
//!
//! - **A leader proposes.** It replaces each part that has reached the committee by its digest.
//! - **A voter lacks a part.** It waits briefly, and then asks the leader for the parts that it lacks.
//!   It votes only for the restored block.
//! - **A block is certified that this node lacks.** The node asks four signers for the abbreviated
//!   block, and then for the missing parts. If the view is about to expire, it asks for both at once.
//! - **All of that fails.** Marshal fetches the whole block, as it does to fill a gap.

mod marshal;
pub(crate) mod message;
mod quota;
mod requests;

pub(super) use marshal::{BlockBuffer, DelayedResolver};

use super::{
    Digest, Finalization, MarshalMailbox,
    block::{ConsensusBlock, convert_digest},
    progress::Progress,
};
use crate::{
    membership::get_leader_index, metrics::BlockMetrics, replica::Replica, runtime::Runtime,
    transport::CommitteeChannel, watch::Watch,
};
use bytes::Bytes;
use commonware_consensus::{
    Reporter,
    simplex::types::{Activity, Proposal},
};
use commonware_cryptography::{
    Digested, Digestible,
    ed25519::{PublicKey, certificate::Certificate},
};
use commonware_macros::select;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_utils::{channel::oneshot, futures::OptionFuture, sync::Mutex};
use message::{AbbreviatedBlock, Message, Parts};
use quota::ViewQuota;
use requests::{DueRequest, RequestSchedule};
use shardnote_protocol::{
    block::{Block, MAX_BLOCK_TRANSACTION_COUNT},
    digest,
    encoding::{decode, encode, get_encoded_size},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::SystemTime,
};
use tokio::sync::Notify;

/// A smaller block fits TCP's initial congestion window, so digests would save no round trip.
const MIN_ABBREVIATED_SIZE: usize = 12 << 10;
/// How many views before and after its own a node keeps blocks for.
const PAST_VIEW_COUNT: u64 = 32;
const FUTURE_VIEW_COUNT: u64 = 16;

pub(super) struct BlockExchange {
    replica: Arc<Replica>,
    progress: Arc<Watch<Progress>>,
    channel: CommitteeChannel,
    metrics: BlockMetrics,
    state: Mutex<State>,
    /// Notified when a certificate has scheduled a request.
    request_signal: Notify,
}

#[derive(Default)]
struct State {
    /// For each view, at most the first proposal of its leader and the certified block.
    slots: BTreeMap<Digest, Slot>,
    subscribers: Vec<(Digest, oneshot::Sender<Digested<ConsensusBlock>>)>,
    quota: ViewQuota,
    /// By view.
    finalizations: BTreeMap<u64, Finalization>,
}

/// What this node has of one block.
#[derive(Default)]
struct Slot {
    view: u64,
    height: Option<u64>,
    block: Option<Digested<ConsensusBlock>>,
    /// The first message that could not be expanded, and those of its parts that have been found.
    abbreviated: Option<AbbreviatedBlock>,
    parts: Parts,
    /// `parts` covers the references of `abbreviated` below this index.
    next_reference_index: usize,
    requests: RequestSchedule,
}

impl State {
    fn open_slot(&mut self, digest: Digest, view: u64) -> &mut Slot {
        let slot = self.slots.entry(digest).or_default();
        slot.view = slot.view.max(view);
        slot
    }

    fn insert_block(&mut self, block: Digested<ConsensusBlock>) {
        let (digest, header) = (block.digest(), &block.inner().block.header);
        for (_, subscriber) in self.subscribers.extract_if(.., |entry| entry.0 == digest) {
            subscriber.send(block.clone()).ok();
        }
        let slot = Slot {
            view: header.context.view,
            height: Some(header.height),
            block: Some(block),
            ..Slot::default()
        };
        self.slots.insert(digest, slot);
    }
}

impl BlockExchange {
    pub fn new(
        context: &impl Runtime,
        replica: &Arc<Replica>,
        progress: &Arc<Watch<Progress>>,
        channel: &CommitteeChannel,
    ) -> Arc<Self> {
        Arc::new(Self {
            replica: replica.clone(),
            progress: progress.clone(),
            channel: channel.clone(),
            metrics: BlockMetrics::register(context),
            state: Mutex::default(),
            request_signal: Notify::new(),
        })
    }

    /// Handles messages, new parts and timers until the network stops.
    pub async fn run(self: Arc<Self>, context: impl Runtime, mut marshal: MarshalMailbox) {
        let mut receiver = self.channel.clone();
        loop {
            let new_part = self.replica.source.part_signal().notified();
            let (blocks, lacks_parts) = self.expand_waiting_blocks();
            for block in blocks {
                self.deliver_block(block, &mut marshal);
            }
            let deadline = self.send_due_requests(context.current());
            let (peer, bytes) = select! {
                received = receiver.recv() => match received {
                    Ok(received) => received,
                    Err(_) => return,
                },
                _ = self.request_signal.notified() => continue,
                _ = OptionFuture::from(lacks_parts.then_some(new_part)) => continue,
                _ = OptionFuture::from(deadline.map(|time| context.sleep_until(time))) => continue,
            };
            match decode(bytes.as_ref()) {
                Ok(Message::Block(block)) => {
                    if let Some(block) = self.receive_block(&peer, *block, context.current()) {
                        self.deliver_block(block, &mut marshal);
                    }
                }
                Ok(Message::Request {
                    view,
                    digest,
                    held_parts,
                }) => {
                    if let Some(block) = self.create_answer(&peer, view, digest, held_parts) {
                        self.send_message(Recipients::One(peer), Message::Block(block.into()));
                    }
                }
                Err(error) => tracing::debug!(%error, "dropped a malformed block message"),
            }
        }
    }

    /// Schedules the requests for the block of a verified certificate, if this node lacks it.
    pub fn record_certificate(
        &self,
        proposal: &Proposal<Digest>,
        votes: &Certificate,
        now: SystemTime,
    ) {
        let (view, timeouts) = (proposal.round.view().get(), self.replica.timeouts());
        let expiry_time =
            (self.progress).read(|progress| progress.get_expiry_time(view, &timeouts));
        let (views, mut state) = (self.get_view_range(), self.state.lock());
        // The chain may be far ahead of a node that waits for one block.
        let first_view = (*views.start()).max(view.saturating_sub(4 * PAST_VIEW_COUNT));
        state.slots.retain(|_, slot| slot.view >= first_view);
        state.finalizations.retain(|view, _| *view >= first_view);
        let slot = state.open_slot(proposal.payload, view);
        if slot.block.is_none() {
            let local_index = self.replica.membership.local_peer.index;
            let mut indexes = Vec::from_iter(votes.signers.iter().map(|signer| signer.get() as u8));
            indexes.retain(|index| *index != local_index);
            // This spreads the answers over all connections.
            let offset = (view as usize + usize::from(local_index)) % indexes.len();
            indexes.rotate_left(offset);
            (slot.requests).record_certificate(indexes.into_iter(), expiry_time, now, &timeouts);
            self.request_signal.notify_one();
        }
    }

    pub fn record_finalization(&self, finalization: Finalization, now: SystemTime) {
        self.record_certificate(&finalization.proposal, &finalization.certificate, now);
        let view = finalization.proposal.round.view().get();
        self.state.lock().finalizations.insert(view, finalization);
    }

    fn get_view_range(&self) -> RangeInclusive<u64> {
        let view = self.progress.read(|progress| progress.position.view);
        view.saturating_sub(PAST_VIEW_COUNT)..=view + FUTURE_VIEW_COUNT
    }

    fn find_block(&self, digest: &Digest) -> Option<Digested<ConsensusBlock>> {
        self.state.lock().slots.get(digest)?.block.clone()
    }

    /// Returns the committee index of `peer`, if it may send another message about `view`.
    fn admit_message(&self, peer: &PublicKey, view: u64) -> Option<u8> {
        let index = self.replica.membership.committee_keys.position(peer)? as u8;
        let (views, mut state) = (self.get_view_range(), self.state.lock());
        state.slots.retain(|_, slot| slot.view >= *views.start());
        (state.quota.admit_message(index, view, views)).then_some(index)
    }

    fn send_proposal(&self, block: &Block, recipients: Recipients<PublicKey>) {
        let proposal = self.abbreviate_proposal(block);
        self.send_message(recipients, Message::Block(proposal.into()));
    }

    fn send_message(&self, recipients: Recipients<PublicKey>, message: Message) {
        let is_priority = !matches!(message, Message::Block(_));
        (self.channel.clone()).send(recipients, Bytes::from(encode(&message)), is_priority);
    }

    fn abbreviate_proposal(&self, block: &Block) -> AbbreviatedBlock {
        let is_large = get_encoded_size(block) >= MIN_ABBREVIATED_SIZE;
        AbbreviatedBlock::new(block, |digest| {
            is_large && self.replica.source.is_shared(digest)
        })
    }

    fn create_answer(
        &self,
        peer: &PublicKey,
        view: u64,
        digest: digest::Digest,
        held_parts: Option<Vec<digest::Digest>>,
    ) -> Option<AbbreviatedBlock> {
        self.admit_message(peer, view)?;
        let block = self
            .find_block(&convert_digest(digest))?
            .inner()
            .block
            .clone();
        let Some(held_parts) = held_parts else {
            return Some(self.abbreviate_proposal(&block));
        };
        let held_parts = BTreeSet::from_iter(held_parts.iter().take(MAX_BLOCK_TRANSACTION_COUNT));
        Some(AbbreviatedBlock::new(&block, |digest| {
            held_parts.contains(digest)
        }))
    }

    /// Accepts a certified block from anyone, and otherwise the first proposal of a view's leader.
    /// Returns the block if it is new and all its parts are here.
    fn receive_block(
        &self,
        peer: &PublicKey,
        abbreviated: AbbreviatedBlock,
        now: SystemTime,
    ) -> Option<ConsensusBlock> {
        let header = &abbreviated.block.header;
        let (view, height) = (header.context.view, header.height);
        let sender_index = self.admit_message(peer, view)?;
        let digest = convert_digest(header.compute_digest());
        let leader_index = get_leader_index(self.replica.membership.committee_version, view);
        let mut parts = {
            let mut state = self.state.lock();
            let is_leader = sender_index == leader_index;
            let is_expected = match state.slots.get(&digest) {
                Some(slot) => {
                    slot.block.is_none() && (is_leader || slot.requests.has_certificate())
                }
                None => is_leader && state.slots.values().all(|slot| slot.view != view),
            };
            if !is_expected || abbreviated.has_too_many_references() {
                return None;
            }
            state.open_slot(digest, view).parts.clone()
        };
        let is_complete = abbreviated.collect_parts(&*self.replica.source, &mut parts);
        if is_complete && let Some(block) = self.expand_block(&abbreviated, &parts) {
            return Some(block);
        }
        let (timeouts, mut state) = (self.replica.timeouts(), self.state.lock());
        let slot = state.open_slot(digest, view);
        slot.height = Some(height);
        slot.requests
            .record_references(sender_index, now, &timeouts);
        if !is_complete && slot.abbreviated.is_none() {
            (slot.abbreviated, slot.parts) = (Some(abbreviated), parts);
            slot.next_reference_index = 0;
        }
        None
    }

    /// Rule BLOCK-1: returns `None` unless the references were those of the block.
    fn expand_block(
        &self,
        abbreviated: &AbbreviatedBlock,
        parts: &Parts,
    ) -> Option<ConsensusBlock> {
        let block = abbreviated.expand_block(|digest| parts.get(digest).cloned())?;
        let (encoding, committee) = (encode(&block), &self.replica.membership.committee_keys);
        let block = ConsensusBlock::from_untrusted(block, encoding.into(), committee).ok()?;
        (self.metrics.expanded_blocks).inc_by((!abbreviated.references.is_empty()).into());
        Some(block)
    }

    /// Returns the blocks whose last part has arrived, and whether others still wait for one.
    fn expand_waiting_blocks(&self) -> (Vec<ConsensusBlock>, bool) {
        let (mut blocks, mut lacks_parts) = (Vec::new(), false);
        for slot in self.state.lock().slots.values_mut() {
            let is_complete = |abbreviated: &mut AbbreviatedBlock| {
                let find_part = |digest: &_| self.replica.source.find_part(digest);
                abbreviated.collect_next_parts(
                    find_part,
                    &mut slot.parts,
                    &mut slot.next_reference_index,
                )
            };
            if let Some(abbreviated) = slot.abbreviated.take_if(is_complete) {
                blocks.extend(self.expand_block(&abbreviated, &slot.parts));
            }
            lacks_parts |= slot.abbreviated.is_some();
        }
        (blocks, lacks_parts)
    }

    fn deliver_block(&self, block: ConsensusBlock, marshal: &mut MarshalMailbox) {
        let (view, mut state) = (block.block.header.context.view, self.state.lock());
        state.insert_block(block.into_digested());
        // Marshal looks for a finalized block and its ancestors only when it gets a finalization.
        if let Some((_, finalization)) = state.finalizations.range(view..).next() {
            marshal.report(Activity::Finalization(finalization.clone()));
        }
    }

    /// Returns when the next request is due.
    fn send_due_requests(&self, now: SystemTime) -> Option<SystemTime> {
        let (keys, mut state) = (&self.replica.membership.committee_keys, self.state.lock());
        for (digest, slot) in &mut state.slots {
            while let Some(request) = slot.requests.take_due_request(now) {
                let (indexes, held_parts) = match request {
                    DueRequest::References(indexes) => {
                        self.metrics.proposal_requests.inc();
                        (indexes, None)
                    }
                    DueRequest::Parts(indexes) => {
                        self.metrics.part_requests.inc();
                        if let Some(abbreviated) = &slot.abbreviated {
                            abbreviated.collect_parts(&*self.replica.source, &mut slot.parts);
                        }
                        (indexes, Some(slot.parts.keys().copied().collect()))
                    }
                };
                let (view, digest) = (slot.view, digest::Digest(digest.0));
                let recipients = indexes
                    .iter()
                    .map(|index| keys[usize::from(*index)].clone());
                let request = Message::Request {
                    view,
                    digest,
                    held_parts,
                };
                self.send_message(Recipients::Some(recipients.collect()), request);
            }
        }
        let slots = state.slots.values();
        slots.filter_map(|slot| slot.requests.get_deadline()).min()
    }
}
