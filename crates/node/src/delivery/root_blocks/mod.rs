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

use super::payloads::{RootRequest, RootResponse};

/// Rule RELAY-1: a relayed seal needs this many of the newest blocks. It also limits one request.
const WINDOW_BLOCK_COUNT: u64 = 32;
