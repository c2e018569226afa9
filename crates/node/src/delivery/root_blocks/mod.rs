//! Copies the root's blocks to the zones, so that wallets can sync while the root is down.
//!
//! A shard's anchor commits to its minted seal, and only the root's blocks hold the leaves of that
//! seal's tree. Rule RELAY-1 therefore lets a zone node relay a seal only once it has those blocks.
//!
//! - **A root node builds or verifies a proposal.** It pushes the block to its subscribers, before its
//!   finalize vote. The block is thus usually there first, and delays nothing.
//! - **A seal arrives without its block.** The zone node asks each sender of that seal, and subscribes
//!   to the one that answers first.
//! - **A zone node has a block.** It relays the seal, and writes and syncs the block meanwhile.
//! - **Older blocks are missing.** With each seal, the zone node asks one sender for some of them.

mod archive;
mod collector;
mod publisher;
#[cfg(test)]
mod tests;

pub use archive::RootArchive;
pub(super) use collector::{RootBlockCollector, RootBlockError};
pub(super) use publisher::{RootBlockPublisher, RootDemand};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{block::Block, certificate::Segment};
use std::{ops::Range, sync::Arc};

/// Rule RELAY-1: a relayed seal needs this many of the newest blocks. It also limits one request.
const WINDOW_BLOCK_COUNT: u64 = 32;

/// From a zone node to a root node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RootRequest {
    /// Send the newest blocks of these heights that fit one message.
    Blocks(Range<u64>),
    /// Whether to push each proposal.
    Subscription(bool),
}

/// From a root node to a zone node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RootResponse {
    /// A block that may never become final. Only a seal can verify it.
    Proposal(Arc<Block>),
    /// Empty if the sender lacks the last requested height.
    Blocks(Vec<Segment<Block>>),
}
