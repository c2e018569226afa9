//! The messages between a chain and its parent, and who sends them to whom.

use super::payloads::{BatchOutputs, OutputsRequest, ParentProgress, RootRequest, RootResponse};
use crate::{PeerId, timing::Timeouts, transport::ChannelSender};
use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    block::ShardReport,
    certificate::HeaderProof,
    chain::ChainId,
    encoding::encode,
    genesis::{COMMITTEE_SIZE, WEAK_QUORUM_SIZE},
    header::{Header, Summary},
};
use std::{sync::Arc, time::Duration};

/// Each node hears from this many nodes of an adjacent committee, so at least one is correct.
pub(super) const FAN_IN: u8 = WEAK_QUORUM_SIZE as u8;
/// A larger report might not fit a block of the parent, and would block all later ones.
pub(super) const MAX_REPORT_SIZE: usize = 2 << 20;
/// A sender stops adding reports to a message at this size.
pub(super) const TARGET_MESSAGE_SIZE: usize = 1 << 20;
pub(super) const MAX_MESSAGE_REPORT_COUNT: usize = 64;
/// For a report with more descendant headers, a receiver asks its other senders for a shorter proof.
pub(super) const MAX_USUAL_DESCENDANT_COUNT: usize = 8;
/// The rate at which one peer can make this node read its history.
const REQUESTED_BYTES_PER_SECOND: f64 = (16 << 20) as f64;

/// A finalized block as the parent chain records it. A zone's report has no outputs.
pub(crate) type Report = ShardReport;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Message {
    /// Child to parent. Without reports it only announces `head_height`.
    Reports {
        head_height: u64,
        reports: Vec<Arc<Report>>,
    },
    /// Parent to child: send the reports after this cursor once.
    Request(Cursor),
    /// Parent to child: whether to push the report of each new block or only announce it.
    Subscription(bool),
    /// Parent to child: the newest root header.
    Seal(Arc<HeaderProof>),
    /// Parent to child: the parts that are new since the sender's last such message.
    Progress(ParentProgress),
    /// Zone to root.
    RootRequest(RootRequest),
    /// Root to zone.
    RootResponse(RootResponse),
    /// Within a zone.
    OutputsRequest(OutputsRequest),
    /// The answer: the requested batches that the sender has, as far as they fit.
    Outputs(Vec<BatchOutputs>),
}

/// A position in a child chain: a block and the number of batches up to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Cursor {
    pub height: u64,
    pub batch_count: u64,
}

impl Message {
    pub fn send(&self, sender: &ChannelSender, recipients: &[PeerId]) {
        sender.send(recipients, encode(self).into());
    }
}

impl Cursor {
    /// Returns the position after the block of `header`.
    pub fn from_header(header: &Header) -> Self {
        let batch_count = match &header.summary {
            Summary::Shard(summary) => summary.batch_count,
            Summary::Zone(summary) => summary.batch_count,
            Summary::Root(seal) => seal.leaf_count,
        };
        Self {
            height: header.height,
            batch_count,
        }
    }

    /// Rules REPORT-1 and REPORT-2: tells whether `header` is newer and skips no batch.
    pub fn is_continued_by(self, header: &Header) -> bool {
        let next = Self::from_header(header);
        next.height > self.height
            && next.batch_count.checked_sub(count_batches(header)) == Some(self.batch_count)
    }
}

/// Returns how long a peer waits for its next answer after one of `size` bytes.
pub(super) fn compute_answer_pause(size: usize, timeouts: &Timeouts) -> Duration {
    Duration::from_secs_f64(size as f64 / REQUESTED_BYTES_PER_SECOND)
        .max(timeouts.min_pull_interval)
}

/// Returns the number of batches that the block of `header` adds.
pub(super) fn count_batches(header: &Header) -> u64 {
    match &header.summary {
        Summary::Shard(summary) => summary.batch.is_some().into(),
        Summary::Zone(summary) => summary.batches.len() as u64,
        Summary::Root(_) => 0,
    }
}

/// Returns the nodes of `chain` that the node at `sender_index` serves, by rank.
pub(super) fn list_recipients(sender_index: u8, chain: ChainId) -> impl Iterator<Item = PeerId> {
    (0..FAN_IN).map(move |rank| PeerId {
        chain,
        index: (sender_index + rank) % COMMITTEE_SIZE as u8,
    })
}

/// Returns the nodes of `chain` that serve the node at `recipient_index`.
pub(super) fn list_senders(recipient_index: u8, chain: ChainId) -> impl Iterator<Item = PeerId> {
    let is_sender = move |index: &u8| get_rank(*index, recipient_index).is_some();
    (0..COMMITTEE_SIZE as u8)
        .filter(is_sender)
        .map(move |index| PeerId { chain, index })
}

/// Returns the position of the recipient in [`list_recipients`], if it is there.
pub(super) fn get_rank(sender_index: u8, recipient_index: u8) -> Option<u8> {
    let size = COMMITTEE_SIZE as u8;
    Some((recipient_index + size - sender_index) % size).filter(|rank| *rank < FAN_IN)
}
