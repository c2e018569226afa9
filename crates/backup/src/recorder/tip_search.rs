//! Asks all sources at once for a stored tip whose file is damaged.

use std::{
    sync::{Arc, mpsc},
    thread,
};

use shardnote_protocol::{chain::ChainId, committee_tracker::CommitteeTracker, header::Header};

use crate::{BackupError, FrameSource, Point, source::download_frames};

/// The search for the header of `tip`, which is unreadable because of `damage`.
pub(super) struct TipSearch {
    pub sources: Vec<Arc<dyn FrameSource>>,
    pub committees: CommitteeTracker,
    pub chain: ChainId,
    pub tip: Point,
    pub damage: BackupError,
}

/// Why one source has not supplied the tip.
struct Failure {
    cause: String,
    /// Whether the source has proved that a record has replaced the tip.
    is_replaced: bool,
}

impl TipSearch {
    /// Returns as soon as a source has supplied the header. Returns `None` if only the branch of a later record is
    /// available, and [`BackupError::Unrepaired`] if neither is.
    pub fn fetch_header(self) -> Result<Option<Header>, BackupError> {
        let ((sender, receiver), chain) = (mpsc::channel(), self.chain);
        for source in self.sources {
            let (sender, committees, tip) =
                (sender.clone(), self.committees.clone(), self.tip.clone());
            // The search may have ended.
            thread::spawn(move || {
                sender
                    .send(query_source(&*source, &committees, chain, &tip))
                    .ok()
            });
        }
        drop(sender);
        let (mut is_replaced, mut failures) = (false, Vec::new());
        for result in receiver {
            match result {
                Ok(header) => return Ok(Some(header)),
                Err(failure) => {
                    is_replaced |= failure.is_replaced;
                    failures.push(failure.cause);
                }
            }
        }
        is_replaced.then_some(None).ok_or(BackupError::Unrepaired {
            damage: Box::new(self.damage),
            cause: Box::new(BackupError::NoSource {
                chain,
                first_height: self.tip.height,
                last_height: self.tip.height,
                failures,
            }),
        })
    }
}

fn query_source(
    source: &dyn FrameSource,
    committees: &CommitteeTracker,
    chain: ChainId,
    tip: &Point,
) -> Result<Header, Failure> {
    let fetch_header = |height: u64| {
        let heights = height.min(u64::MAX - 1)..height.saturating_add(1);
        // Only the header is used, so the block may be pruned at any age.
        let frames = download_frames(source, committees, chain, heights, u64::MAX)?;
        Ok::<_, String>(frames[0].last_header().clone())
    };
    let result = match fetch_header(tip.height) {
        Ok(header) if header.compute_digest() == tip.digest => return Ok(header),
        result => result,
    };
    let replaces_tip = |header: &Header| {
        let is_not_descendant = header.height <= tip.height || header.abandons_view(tip.view);
        header.last_record().is_some()
            && is_not_descendant
            && header.context.timestamp_ms > tip.timestamp_ms
    };
    let offer = (source.fetch_tips().ok()).and_then(|mut tips| tips.remove(&chain));
    let newest =
        (offer.filter(|offer| offer.height > 0)).and_then(|offer| fetch_header(offer.height).ok());
    let is_replaced = result.iter().chain(&newest).any(replaces_tip);
    let cause = result.err().unwrap_or("it has another branch".to_owned());
    Err(Failure {
        cause: format!("{}: {cause}", source.name()),
        is_replaced,
    })
}
