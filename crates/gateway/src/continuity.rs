//! Detects that a committee has certified a history other than the archived one.
//!
//! Each function verifies what it compares, so no minority of a committee can cause a conflict.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardnote_history::verify_segments;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::compact::ChainHead;
use shardnote_protocol::header::Header;
use tokio::task::spawn_blocking;

use crate::GatewayError;
use crate::archive::Archive;
use crate::committee::{Committee, SAMPLE_SIZE};
use crate::monitoring::get_age_ms;

pub const FRAME_TIMEOUT_EPOCHS: u32 = 5;

/// Whether the nodes' history contains the archive's newest block.
pub enum Continuity {
    /// So many nodes have proved that block that one of them is correct.
    Confirmed,
    /// A node has proved another block at its height.
    Contradicted,
    Unknown,
}

/// Whether the verified `header` replaces the block `archived`, or follows another one at its height.
pub fn contradicts_header(header: &Header, archived: &Header) -> bool {
    match header.height.checked_sub(archived.height) {
        Some(0) => header != archived,
        Some(1) => header.parent != archived.compute_digest(),
        _ => false,
    }
}

/// Rule RESTART-2: learns the recovery record in `head`, and fails if the archive's newest block is on
/// a branch that a known record abandons.
pub fn check_abandonment(
    archive: &Archive,
    chain: ChainId,
    head: &ChainHead,
) -> Result<(), GatewayError> {
    let committees = &archive.committees;
    if (head.proof.header.last_record()).is_some_and(|record| committees.is_new_record(record)) {
        // A head that verifies gives the tracker its record.
        head.verify(committees, chain).ok();
    }
    match archive.get_newest_header(chain) {
        Some(header) if committees.is_abandoned(chain, header.context.view) => {
            let height = header.height;
            Err(GatewayError::AbandonedBranch { chain, height })
        }
        _ => Ok(()),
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
    let archived = match archive.get_newest_header(chain) {
        Some(newest) if newest.height > height => {
            let block = spawn_blocking(move || history.read_block(height)).await;
            block.ok().flatten().map(|block| block.header)
        }
        newest => newest,
    };
    archived.is_some_and(|archived| contradicts_header(header, &archived))
        && head.verify(&archive.committees, chain).is_ok()
}

/// Asks every node for its block at the archive's height. A checkpoint skips the blocks that would
/// show a conflict.
pub async fn check_continuity(archive: &Archive, committee: &Committee) -> Continuity {
    let chain = committee.chain;
    let Some(archived) = archive.get_newest_header(chain) else {
        return Continuity::Confirmed;
    };
    let (height, timeout) = (archived.height, committee.epoch * FRAME_TIMEOUT_EPOCHS);
    let mut frames: FuturesUnordered<_> = (committee.clients.iter())
        .map(|client| client.get_frame(chain, height..height + 1, timeout))
        .map(|frame| tokio::time::timeout(timeout, frame))
        .collect();
    let mut confirmation_count = 0;
    while let Some(frame) = frames.next().await {
        // The age of the Unix epoch is the current time.
        let (segments, now_ms) = (
            frame.ok().and_then(Result::ok).unwrap_or_default(),
            get_age_ms(0),
        );
        let verified = verify_segments(segments, &archive.committees, chain, height, now_ms);
        let mut blocks = verified
            .iter()
            .flatten()
            .flat_map(|segment| &segment.blocks);
        if let Some(block) = blocks.next() {
            if contradicts_header(&block.header, &archived) {
                return Continuity::Contradicted;
            }
            confirmation_count += 1;
            if confirmation_count == SAMPLE_SIZE {
                return Continuity::Confirmed;
            }
        }
    }
    Continuity::Unknown
}
