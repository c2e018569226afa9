//! The messages of the recovery channel, between members of one committee unless stated otherwise.

use super::key_changes::KeyChangeMessage;
use super::{resume::PeerProgress, status::PeerStatus};
use crate::chain::{CitedBlock, HeadRecord};
use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{block::Block, certificate::Segment, chain::ChainId};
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
    /// Asks a member or a node of an adjacent chain how far the sender's chain has advanced.
    Progress,
    /// Asks for the newest blocks of `heights`.
    Frame {
        heights: Range<u64>,
    },
    /// Asks which blocks above its head the peer has in its log. Release 0.2.0 does not answer.
    LoggedBlocks,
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
    Progress(PeerProgress),
    /// The newest block of the requester's chain that a node of its parent holds. From a node of a child
    /// chain: the newest root block that it or a node below it holds.
    ChildHeight(CitedBlock),
    /// The view of each block, and that of its parent.
    LoggedBlocks(Vec<(u64, u64)>),
}
