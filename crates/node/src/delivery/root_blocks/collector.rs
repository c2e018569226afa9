//! A zone node's side: joins seals with their blocks, and decides which seal to relay. It performs no
//! I/O and reads no clock.

use super::{RootArchive, RootRequest, WINDOW_BLOCK_COUNT};
use crate::delivery::message::{FAN_IN, get_rank};
use shardnote_protocol::{
    block::Block,
    certificate::{HeaderProof, Linked, Segment},
    digest::Digest,
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};

/// The proposals that are kept of each sender. A healthy root has one or two unfinalized blocks.
const MAX_PROPOSAL_COUNT: usize = 4;
const MAX_WAITING_SEAL_COUNT: usize = 64;
/// A node that has missed blocks fetches at most this many: over 8 minutes at the peak.
const MAX_BACKFILL_BLOCK_COUNT: u64 = 4096;

/// Something that no correct root node sends.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(in crate::delivery) enum RootBlockError {
    #[error("BLOCK-1: the proposal at height={height} is pruned, or does not match its header")]
    InvalidProposal { height: u64 },
    #[error("the answer has block_count={block_count}; the limit is {WINDOW_BLOCK_COUNT}")]
    LongAnswer { block_count: usize },
}

/// One of the four root nodes that serve this node.
#[derive(Default)]
struct Sender {
    /// With their digests, oldest first.
    proposals: VecDeque<(Digest, Arc<Block>)>,
    /// The greatest height of a seal that it has sent.
    claimed_height: u64,
    /// While it owes an answer, when the request may be repeated.
    retry_time: Option<SystemTime>,
}

pub(in crate::delivery) struct RootBlockCollector {
    archive: Arc<RootArchive>,
    local_index: u8,
    epoch: Duration,
    /// By signer index.
    senders: BTreeMap<u8, Sender>,
    /// The verified seals that are not relayed yet, by height.
    waiting_seals: BTreeMap<u64, Arc<HeaderProof>>,
    newest_height: u64,
    /// The newest heights that were passed to the archive, which may not have written them yet.
    received_heights: BTreeSet<u64>,
    /// Each with the signer index of its recipient.
    requests: Vec<(u8, RootRequest)>,
}

impl RootBlockCollector {
    pub fn new(
        archive: Arc<RootArchive>,
        local_index: u8,
        epoch: Duration,
        sender_indexes: impl Iterator<Item = u8>,
    ) -> Self {
        Self {
            archive,
            local_index,
            epoch,
            senders: sender_indexes
                .map(|index| (index, Sender::default()))
                .collect(),
            waiting_seals: BTreeMap::new(),
            newest_height: 0,
            received_heights: BTreeSet::new(),
            requests: Vec::new(),
        }
    }

    pub fn archive(&self) -> &RootArchive {
        &self.archive
    }

    /// Whether `index` is one of this node's senders.
    pub fn has_sender(&self, index: u8) -> bool {
        self.senders.contains_key(&index)
    }

    /// The height of the newest verified seal.
    pub fn newest_height(&self) -> u64 {
        self.newest_height
    }

    /// Adds a verified seal that is newer than all others.
    pub fn add_seal(&mut self, proof: Arc<HeaderProof>) {
        self.newest_height = proof.header.height;
        self.certify_proposals(&proof);
        if self.waiting_seals.len() == MAX_WAITING_SEAL_COUNT {
            // The oldest ones stay, because they become overdue first.
            self.waiting_seals.pop_last();
        }
        self.waiting_seals.insert(proof.header.height, proof);
    }

    /// Records that the sender at `index` has the blocks up to `height`, and asks it for missing ones.
    pub fn record_claim(&mut self, index: u8, height: u64, now: SystemTime) {
        let Some(sender) = self.senders.get_mut(&index) else {
            return;
        };
        sender.claimed_height = height;
        // The senders take turns, so that an old block is downloaded once.
        let rank = (height % u64::from(FAN_IN)) as u8;
        let may_backfill =
            get_rank(index, self.local_index) == Some(rank) && self.archive.is_idle();
        let block_count = if may_backfill {
            MAX_BACKFILL_BLOCK_COUNT
        } else {
            WINDOW_BLOCK_COUNT
        };
        self.request_blocks(index, block_count, now);
    }

    pub fn add_proposal(&mut self, index: u8, block: Arc<Block>) -> Result<(), RootBlockError> {
        if block.body.is_pruned() || !block.matches_header() {
            let height = block.header.height;
            return Err(RootBlockError::InvalidProposal { height });
        }
        if let Some(Sender { proposals, .. }) = self.senders.get_mut(&index) {
            proposals.push_back((block.header.compute_digest(), block.clone()));
            proposals.drain(..proposals.len().saturating_sub(MAX_PROPOSAL_COUNT));
        }
        // The seal may have arrived first, on another connection.
        let later_seal = self.waiting_seals.range(block.header.height..).next();
        if let Some(proof) = later_seal.map(|(_, proof)| proof.clone()) {
            self.certify_proposals(&proof);
        }
        Ok(())
    }

    /// Ends the request to the sender at `index`. Returns whether its unverified `segments` are
    /// whole blocks of which one is missing, so that they are worth verifying.
    pub fn record_answer(
        &mut self,
        index: u8,
        segments: &[Segment<Block>],
    ) -> Result<bool, RootBlockError> {
        let mut blocks = segments.iter().flat_map(|segment| &segment.blocks);
        let block_count = blocks.clone().count();
        if block_count as u64 > WINDOW_BLOCK_COUNT {
            return Err(RootBlockError::LongAnswer { block_count });
        }
        let was_asked =
            (self.senders.get_mut(&index)).is_some_and(|sender| sender.retry_time.take().is_some());
        let heights = list_last_heights(self.newest_height, MAX_BACKFILL_BLOCK_COUNT);
        let is_missing = |height| heights.contains(&height) && !self.has_block(height);
        Ok(was_asked
            && blocks.clone().all(|block| !block.body.is_pruned())
            && blocks.any(|block| is_missing(block.header.height)))
    }

    /// Adds the verified `segments` for which [`Self::record_answer`] has returned true.
    pub fn add_answer(&mut self, index: u8, segments: Vec<Segment<Block>>, now: SystemTime) {
        let is_awaited = |block: &Block| self.waiting_seals.contains_key(&block.header.height);
        if segments
            .iter()
            .flat_map(|segment| &segment.blocks)
            .any(is_awaited)
        {
            // All four are told, because a sender that restarts forgets its subscribers.
            let create_request = |other: &u8| (*other, RootRequest::Subscription(*other == index));
            self.requests
                .extend(self.senders.keys().map(create_request));
        }
        self.store_segments(segments);
        self.request_blocks(index, WINDOW_BLOCK_COUNT, now);
    }

    /// Returns the messages to send, each with the signer index of its recipient.
    pub fn take_requests(&mut self) -> Vec<(u8, RootRequest)> {
        std::mem::take(&mut self.requests)
    }

    /// Rule RELAY-1: returns the newest seal whose blocks this node has, or that the root has outlived
    /// by an epoch. Without the second case, a link that is too slow for whole blocks would stop settlement.
    pub fn take_ready_seal(&mut self) -> Option<Arc<HeaderProof>> {
        let newest_ms = self
            .waiting_seals
            .last_key_value()?
            .1
            .header
            .context
            .timestamp_ms;
        let is_ready = |proof: &&Arc<HeaderProof>| {
            // A correction of the root's clock moves timestamps back.
            let age = Duration::from_millis(newest_ms.abs_diff(proof.header.context.timestamp_ms));
            age >= self.epoch || self.has_window(proof.header.height)
        };
        let proof = self.waiting_seals.values().rev().find(is_ready)?.clone();
        self.waiting_seals = self.waiting_seals.split_off(&(proof.header.height + 1));
        Some(proof)
    }

    /// Whether this node has the blocks that rule RELAY-1 requires for the seal at `height`.
    pub fn has_window(&self, height: u64) -> bool {
        self.find_newest_gap(height, WINDOW_BLOCK_COUNT).is_none()
    }

    fn has_block(&self, height: u64) -> bool {
        self.find_newest_gap(height, 1).is_none()
    }

    /// Returns the newest missing heights, at most one request's, of the `block_count` up to `last_height`.
    fn find_newest_gap(&self, last_height: u64, block_count: u64) -> Option<Range<u64>> {
        let gaps = self
            .archive
            .list_gaps(list_last_heights(last_height, block_count));
        let heights = gaps.into_iter().flatten().rev();
        let mut heights = heights.filter(|height| !self.received_heights.contains(height));
        let last = heights.next()?;
        let run = heights
            .zip(1..WINDOW_BLOCK_COUNT)
            .take_while(|(height, offset)| height + offset == last);
        Some(last - run.count() as u64..last + 1)
    }

    /// Asks the sender at `index` for missing ones of its newest `block_count` blocks, unless it owes an answer.
    fn request_blocks(&mut self, index: u8, block_count: u64, now: SystemTime) {
        let sender = &self.senders[&index];
        // A sender that is far behind has none of the blocks that matter.
        let skipped_count = self.newest_height.saturating_sub(sender.claimed_height);
        let last_height = self.newest_height - skipped_count;
        if sender.retry_time.is_none_or(|time| time <= now)
            && let Some(heights) =
                self.find_newest_gap(last_height, block_count.saturating_sub(skipped_count))
        {
            self.requests.push((index, RootRequest::Blocks(heights)));
            let retry_time = Some(now + self.epoch);
            self.senders.entry(index).or_default().retry_time = retry_time;
        }
    }

    /// Stores the missing proposals that are the block of `proof` and its ancestors.
    fn certify_proposals(&mut self, proof: &HeaderProof) {
        let (mut blocks, mut digest) = (Vec::new(), proof.header.compute_digest());
        let proposals = self.senders.values().flat_map(|sender| &sender.proposals);
        while let Some((_, block)) = proposals.clone().find(|(other, _)| *other == digest) {
            blocks.push(block.clone());
            digest = block.header.parent;
        }
        while blocks
            .pop_if(|block| self.has_block(block.header.height))
            .is_some()
        {}
        if !blocks.is_empty() {
            self.store_segments(vec![Segment {
                blocks: blocks.into_iter().rev().map(Arc::unwrap_or_clone).collect(),
                descendants: Vec::new(),
                certificate: proof.certificate.clone(),
            }]);
        }
    }

    fn store_segments(&mut self, segments: Vec<Segment<Block>>) {
        let blocks = segments.iter().flat_map(|segment| &segment.blocks);
        (self.received_heights).extend(blocks.map(|block| block.header.height));
        let oldest_seal_height = self.waiting_seals.keys().next().copied();
        let first_height = list_last_heights(
            oldest_seal_height.unwrap_or(self.newest_height),
            WINDOW_BLOCK_COUNT,
        )
        .start;
        self.received_heights = self.received_heights.split_off(&first_height);
        self.archive.queue_segments(segments);
    }
}

/// Returns the `block_count` heights up to `last_height`, without the genesis.
fn list_last_heights(last_height: u64, block_count: u64) -> Range<u64> {
    let end = last_height.saturating_add(1);
    end.saturating_sub(block_count).max(1)..end
}
