//! Finds the increment that a recorder can continue, at its start and after a restore.

use std::collections::BTreeMap;

use shardnote_protocol::{chain::ChainId, header::Header};

use super::{RecordedChain, Recorder};
use crate::{BackupError, Manifest, spans::SpanIndex};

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

    /// Returns the header of the tip of `chain`, or `None` if the file that holds it is lost.
    pub(super) fn load_tip_header(
        &mut self,
        chain: ChainId,
    ) -> Result<Option<Header>, BackupError> {
        let recorded = self
            .chains
            .get_mut(&chain)
            .expect("only listed chains have requests");
        if let (None, Some(manifest)) = (&recorded.tip_header, &self.manifest) {
            let index = SpanIndex::new(self.directory.clone(), manifest.sequence, Some(chain));
            let span = index.find_span(chain, recorded.tip().height);
            match span.and_then(|span| self.directory.read_segments(&span)) {
                Ok(segments) => {
                    let block = segments
                        .into_iter()
                        .flat_map(|segment| segment.blocks)
                        .last();
                    recorded.tip_header = (block.map(|block| block.header))
                        .filter(|header| header.compute_digest() == recorded.tip().digest);
                }
                Err(error)
                    if error.is_lost_file()
                        || matches!(error, BackupError::MissingBlock { .. }) =>
                {
                    tracing::warn!("the backup continues after an earlier increment: {error}");
                }
                Err(error) => return Err(error),
            }
        }
        Ok(recorded.tip_header.clone())
    }
}
