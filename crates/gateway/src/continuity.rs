//! Detects that a committee has certified a history other than the archived one.
//!
//! Each function verifies what it compares, so no minority of a committee can cause a conflict.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardnote_protocol::compact::ChainHead;
use shardnote_protocol::header::Header;
use tokio::task::spawn_blocking;

use crate::archive::Archive;
use crate::committee::Committee;
use crate::monitoring::get_age_ms;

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

/// Whether the first node that proves a block at the archive's height has another one there. A
/// checkpoint skips the blocks that would show this.
pub async fn has_conflicting_history(archive: &Archive, committee: &Committee) -> bool {
    let chain = committee.chain;
    let Some(archived) = archive.get_state(chain).header.clone() else {
        return false;
    };
    let (height, timeout) = (archived.height, committee.epoch * FRAME_TIMEOUT_EPOCHS);
    let mut frames: FuturesUnordered<_> = (committee.clients.iter())
        .map(|client| client.get_frame(chain, height..height + 1, timeout))
        .collect();
    while let Some(frame) = frames.next().await {
        // The age of the Unix epoch is the current time.
        let (segments, now_ms) = (frame.unwrap_or_default(), get_age_ms(0));
        let history = archive.get_history(chain);
        let verified = history.verify_segments(segments, &archive.committees, height, now_ms);
        let mut blocks = verified
            .iter()
            .flatten()
            .flat_map(|segment| &segment.blocks);
        if let Some(block) = blocks.next() {
            return contradicts_header(&block.header, &archived);
        }
    }
    false
}
