//! Finds the increment that a recorder can continue, at its start and after a restore.

use std::collections::BTreeMap;

use shardnote_protocol::{chain::ChainId, committee_tracker::CommitteeTracker, header::Header};

use super::{RecordedChain, Recorder};
use crate::{BackupError, FrameSource, Manifest, Point, source::download_frames, spans::SpanIndex};

impl Recorder {
    pub(super) fn has_lost_tip(&self, first_lost_views: &BTreeMap<ChainId, u64>) -> bool {
        (self.chains.iter())
            .any(|(&chain, recorded)| self.is_lost(chain, recorded.tip().view, first_lost_views))
    }

    /// Tells whether the stored block of `view` cannot be continued.
    fn is_lost(
        &self,
        chain: ChainId,
        view: u64,
        first_lost_views: &BTreeMap<ChainId, u64>,
    ) -> bool {
        (first_lost_views.get(&chain)).is_some_and(|&first_view| view >= first_view)
            || (self.branches.get(&chain)).is_some_and(|branch| branch.abandons_view(view))
    }

    /// Drops the new blocks, and continues the newest increment up to `sequence` that is readable and has no lost tip.
    pub(super) fn continue_increment(
        &mut self,
        mut sequence: Option<u64>,
        mut first_lost_views: BTreeMap<ChainId, u64>,
    ) -> Result<(), BackupError> {
        loop {
            self.manifest = self.find_continuable_manifest(sequence, &first_lost_views)?;
            (self.chains, self.cut_finder) = Default::default();
            if let Some(manifest) = &self.manifest {
                manifest.load_key_changes(&self.directory, &self.committees)?;
                for (&chain, entry) in manifest
                    .chains
                    .iter()
                    .filter(|(_, entry)| entry.tip.height > 0)
                {
                    let recorded =
                        RecordedChain::resume(chain, entry.clone(), &mut self.cut_finder);
                    self.chains.insert(chain, recorded);
                }
            }
            // The root's tip names the configuration.
            let root = ChainId::Root;
            if !self.chains.contains_key(&root) || self.load_tip_header(root)?.is_some() {
                self.open_recorded_chains();
                return Ok(());
            }
            first_lost_views.insert(root, self.chains[&root].tip().view);
            sequence = self.manifest().map(|manifest| manifest.sequence);
        }
    }

    fn find_continuable_manifest(
        &self,
        mut next_sequence: Option<u64>,
        first_lost_views: &BTreeMap<ChainId, u64>,
    ) -> Result<Option<Manifest>, BackupError> {
        while let Some(sequence) = next_sequence {
            match self.directory.read_manifest(sequence) {
                Ok(manifest) => {
                    let mut entries = manifest.chains.iter();
                    if !entries.any(|(&chain, entry)| {
                        self.is_lost(chain, entry.tip.view, first_lost_views)
                    }) {
                        return Ok(Some(manifest));
                    }
                    next_sequence = manifest.previous_sequence;
                }
                Err(error) if error.is_lost_file() => {
                    tracing::warn!("the backup continues after an earlier increment: {error}");
                    next_sequence = sequence.checked_sub(1);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Returns the header of the tip of `chain`, from the sources if its file is damaged or missing. Returns
    /// `None` if only the branch of a later record is available, and [`BackupError::Unrepaired`] if neither is.
    pub(super) fn load_tip_header(
        &mut self,
        chain: ChainId,
    ) -> Result<Option<Header>, BackupError> {
        let recorded = self
            .chains
            .get_mut(&chain)
            .expect("only listed chains have requests");
        if let (None, Some(manifest)) = (&recorded.tip_header, &self.manifest) {
            let tip = recorded.tip();
            let index = SpanIndex::new(self.directory.clone(), manifest.sequence, Some(chain));
            let stored = index.find_span(chain, tip.height).and_then(|span| {
                let segments = self.directory.read_segments(&span)?.into_iter();
                let block = segments.flat_map(|segment| segment.blocks).last();
                let height = tip.height;
                (block.map(|block| block.header))
                    .filter(|header| header.compute_digest() == tip.digest)
                    .ok_or(BackupError::MissingBlock { chain, height })
            });
            recorded.tip_header = match stored {
                Ok(header) => Some(header),
                Err(damage)
                    if damage.is_lost_file()
                        || matches!(damage, BackupError::MissingBlock { .. }) =>
                {
                    let sources = self.requests.list_sources();
                    fetch_tip_header(sources, &self.committees, chain, tip).map_err(|cause| {
                        BackupError::Unrepaired {
                            damage: Box::new(damage),
                            cause: Box::new(cause),
                        }
                    })?
                }
                Err(error) => return Err(error),
            };
        }
        Ok(recorded.tip_header.clone())
    }
}

/// Returns the header of the stored `tip`. If no source has it, returns `None` if one proves that a record has replaced it.
fn fetch_tip_header<'a>(
    sources: impl Iterator<Item = &'a dyn FrameSource>,
    committees: &CommitteeTracker,
    chain: ChainId,
    tip: &Point,
) -> Result<Option<Header>, BackupError> {
    let replaces_tip = |header: &Header| {
        let is_not_descendant = header.height <= tip.height || header.abandons_view(tip.view);
        header.last_record().is_some()
            && is_not_descendant
            && header.context.timestamp_ms > tip.timestamp_ms
    };
    let (mut is_replaced, mut failures) = (false, Vec::new());
    for source in sources {
        let fetch_header = |height: u64| {
            let heights = height.min(u64::MAX - 1)..height.saturating_add(1);
            // Only the header is used, so the block may be pruned at any age.
            let frames = download_frames(source, committees, chain, heights, u64::MAX)?;
            Ok::<_, String>(frames[0].last_header().clone())
        };
        match fetch_header(tip.height) {
            Ok(header) if header.compute_digest() == tip.digest => return Ok(Some(header)),
            result => {
                let offer = (source.fetch_tips().ok()).and_then(|mut tips| tips.remove(&chain));
                let newest = (offer.filter(|offer| offer.height > 0))
                    .and_then(|offer| fetch_header(offer.height).ok());
                is_replaced |= result.iter().chain(&newest).any(replaces_tip);
                let cause = result.err().unwrap_or("it has another branch".to_owned());
                failures.push(format!("{}: {cause}", source.name()));
            }
        }
    }
    is_replaced.then_some(None).ok_or(BackupError::NoSource {
        chain,
        first_height: tip.height,
        last_height: tip.height,
        failures,
    })
}
