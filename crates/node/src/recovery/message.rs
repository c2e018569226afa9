//! The messages of the recovery channel, between members of one committee unless stated otherwise.

use crate::chain::HeadRecord;
use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{block::Block, certificate::Segment, key_change::KeyChange};
use shardnote_store::Entry;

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
    /// To the parent and child committees: all changes of the sender's committee, oldest first.
    KeyChanges(Vec<KeyChange>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Request {
    Status,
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
    Progress,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Response {
    Status(PeerStatus),
    /// One segment for each consecutive block.
    Blocks(Vec<Segment<Block>>),
    SnapshotHead(Box<HeadRecord>, Box<Block>),
    /// Empty at the end of the state.
    SnapshotChunk(Vec<Entry>),
    Unavailable,
    Progress(PeerProgress),
}

/// What a peer claims about itself and the requester.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerStatus {
    pub height: u64,
    /// From the peer's vote mark, if it has one.
    pub marked_view: Option<u64>,
    /// The last vote that the peer received from the requester.
    pub held_vote: Option<Vec<u8>>,
}

/// What a resuming node needs to know of each peer (rule RESUME-1).
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerProgress {
    pub is_voting: bool,
    pub height: u64,
    /// The peer knows of no vote above this view, and of no finalize vote in it.
    pub open_view: u64,
    /// Whether the peer has received a vote from the requester since its own start.
    pub holds_vote: bool,
}
