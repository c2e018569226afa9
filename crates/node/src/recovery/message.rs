//! The messages of the recovery channel, between members of one committee unless stated otherwise.

use crate::chain::HeadRecord;
use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    block::Block,
    certificate::{HeaderProof, Segment},
    chain::ChainId,
    configuration::Configuration,
    genesis::COMMITTEE_SIZE,
    key_change::{ChangeId, KeyChange},
};
use shardnote_store::Entry;
use std::ops::Range;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Message {
    Request {
        id: u64,
        request: Request,
    },
    Response {
        id: u64,
        response: Response,
    },
    /// Between any neighbors, about the committee of one chain.
    KeyChanges(ChainId, KeyChangeMessage),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Request {
    /// The sender has verified a certificate of `known_height`.
    Status {
        known_height: u64,
    },
    Blocks {
        first_height: u64,
    },
    /// Asks the peer to retain its current state for this node.
    SnapshotHead,
    /// Asks for the entries after `previous_key` of the retained state at `height`.
    SnapshotChunk {
        height: u64,
        previous_key: Vec<u8>,
    },
    /// Asks a node of an adjacent chain for the newest block of the sender's chain that it knows.
    CitedBlock,
    /// Asks for the newest blocks of `heights`.
    Frame {
        heights: Range<u64>,
    },
    /// Asks the peer to be a witness of the sender's start.
    Testimony,
    /// Asks whether the peer has no finalize vote in `view`, and will sign none. The sender votes for no
    /// block in that view.
    IsViewClosed {
        view: u64,
    },
    /// Asks any neighbor for a configuration that it knows.
    Configuration {
        number: u64,
    },
}

impl Request {
    /// Tells whether a member of the own committee may send it, or otherwise one of an adjacent chain.
    pub fn is_allowed(&self, is_own_committee: bool) -> bool {
        match self {
            Self::Configuration { .. } => true,
            Self::CitedBlock => !is_own_committee,
            _ => is_own_committee,
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Response {
    Status(PeerStatus),
    /// Consecutive blocks, with one segment for each stored certificate. Empty if there are none.
    Blocks(Vec<Segment<Block>>),
    SnapshotHead(Box<HeadRecord>, Box<Block>),
    /// Empty at the end of the state.
    SnapshotChunk(Vec<Entry>),
    Unavailable,
    CitedBlock(Option<Box<HeaderProof>>),
    /// `None` if the peer is no witness.
    Testimony(Option<Testimony>),
    IsViewClosed(bool),
    Configuration(Configuration),
}

/// What a peer claims about itself and the requester.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerStatus {
    /// The requester lowers it to the highest height that a certificate has proved.
    pub height: u64,
    /// The peer's head, if that is above the height in the request.
    pub head: Option<Box<HeaderProof>>,
    /// The last vote that the peer received from the requester.
    pub held_vote: Option<Vec<u8>>,
    pub is_voting: bool,
    pub has_state: bool,
    pub has_full_history: bool,
    pub sync_time_us: u64,
    /// By seat, the random id of the process that answers the peer's polls; 0 if none does.
    pub process_ids: [u64; COMMITTEE_SIZE],
    /// The peer's clock.
    pub time_ms: u64,
}

/// Rule START-1: the answer of a witness.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Testimony {
    /// The peer's notarization, nullification or finalization of the highest view, if it has one.
    pub certificate: Option<Vec<u8>>,
    /// Whether that view has reached the peer's own start bound.
    pub has_passed_bound: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum KeyChangeMessage {
    Announcement(Announcement),
    /// Asks for the changes from `first_index`.
    Request {
        first_index: u32,
    },
    Page(Vec<KeyChange>),
}

/// What the sender knows of one committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Announcement {
    /// Only between members of that committee can it be a change that is not in effect.
    pub last_change: ChangeId,
    pub effective_change: Option<ChangeId>,
}
