//! Detects that a committee has certified a history other than the archived one.
//!
//! Each function verifies what it compares, so no minority of a committee can cause a conflict.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardnote_history::verify_segments;
use shardnote_protocol::compact::ChainHead;
use shardnote_protocol::genesis::WEAK_QUORUM_SIZE;
use shardnote_protocol::header::Header;
use tokio::task::spawn_blocking;

use crate::archive::Archive;
use crate::committee::Committee;

const FRAME_TIMEOUT_EPOCHS: u32 = 5;

/// Whether the verified `header` replaces the block `archived`, or follows another one at its height.
pub fn contradicts_header(header: &Header, archived: &Header) -> bool {
    match header.height.checked_sub(archived.height) {
        Some(0) => header != archived,
        Some(1) => header.parent != archived.compute_digest(),
        _ => false,
    }
}

/// Whether `head` is certified, and differs from the archived block at its height.
pub async fn has_conflicting_head(
    archive: &Archive,
    committee: &Committee,
    head: &ChainHead,
) -> bool {
    let (header, chain) = (&head.proof.header, committee.chain);
    let (history, height) = (archive.get_history(chain).clone(), header.height);
    let archived = match archive.get_state(chain).header.clone() {
        Some(newest) if newest.height > height => {
            let block = spawn_blocking(move || history.read_block(height)).await;
            block.ok().flatten().map(|block| block.header)
        }
        newest => newest,
    };
    archived.is_some_and(|archived| contradicts_header(header, &archived))
        && head.verify(&archive.committees, chain).is_ok()
}

/// How the archive's newest block relates to the history that the committee holds.
pub enum Continuity {
    /// Four nodes, of which one is correct, prove the same block. Or the archive has no block.
    Confirmed,
    /// A node proves another block at its height.
    Contradicted,
    Unknown,
}

/// Asks every node for the block at the archive's height. A checkpoint skips the blocks that would
/// show a conflict.
pub async fn check_continuity(archive: &Archive, committee: &Committee) -> Continuity {
    let chain = committee.chain;
    let Some(archived) = archive.get_state(chain).header.clone() else {
        return Continuity::Confirmed;
    };
    let (height, timeout) = (archived.height, committee.epoch * FRAME_TIMEOUT_EPOCHS);
    let mut frames: FuturesUnordered<_> = (committee.clients.iter())
        .map(|client| client.get_frame(chain, height..height + 1, timeout))
        .collect();
    let mut confirmation_count = 0;
    while let Some(frame) = frames.next().await {
        // Only the header is compared, so the block may be pruned at any age.
        let verified = verify_segments(
            frame.unwrap_or_default(),
            &archive.committees,
            chain,
            height,
            u64::MAX,
        );
        let mut blocks = verified
            .iter()
            .flatten()
            .flat_map(|segment| &segment.blocks);
        let Some(block) = blocks.next() else { continue };
        if contradicts_header(&block.header, &archived) {
            return Continuity::Contradicted;
        }
        confirmation_count += 1;
        if confirmation_count == WEAK_QUORUM_SIZE {
            return Continuity::Confirmed;
        }
    }
    Continuity::Unknown
}
