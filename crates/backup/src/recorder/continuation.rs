//! Finds the increment that a recorder can continue, at its start and after a restore.

use std::collections::BTreeMap;

use shardnote_history::slice_segment;
use shardnote_protocol::{chain::ChainId, header::Header};

use super::{RecordedChain, Recorder, tip_search::TipSearch};
use crate::{BackupError, Manifest, cut::CutFinder, spans::SpanIndex};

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
            (self.chains, self.cut_finder, self.resumed_changes) = Default::default();
            if let Some(manifest) = &self.manifest {
                manifest.load_key_changes(&self.directory, &self.committees)?;
                for &chain in manifest.chains.keys() {
                    let changes = manifest.list_effective_changes(&self.directory, chain);
                    self.resumed_changes.extend(changes);
                }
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
            if self.chains.contains_key(&root)
                && let Err(search) = self.read_tip_header(root)?
            {
                let recorded = self.chains.get_mut(&root).expect("the root is listed");
                recorded.tip_header = search.fetch_header()?;
            }
            if (self.chains.get(&root)).is_none_or(|recorded| recorded.tip_header.is_some()) {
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

    /// Returns the header of the tip of `chain`, or the search for it if its file is damaged or missing.
    pub(super) fn read_tip_header(
        &mut self,
        chain: ChainId,
    ) -> Result<Result<Header, TipSearch>, BackupError> {
        let recorded = self
            .chains
            .get_mut(&chain)
            .expect("only listed chains have requests");
        if let Some(header) = &recorded.tip_header {
            return Ok(Ok(header.clone()));
        }
        let manifest = (self.manifest.as_ref()).expect("only a resumed chain lacks its header");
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
        match stored {
            Ok(header) => Ok(Ok(recorded.tip_header.insert(header).clone())),
            Err(damage)
                if damage.is_lost_file() || matches!(damage, BackupError::MissingBlock { .. }) =>
            {
                Ok(Err(TipSearch {
                    sources: self.requests.list_sources(),
                    committees: self.committees.clone(),
                    chain,
                    tip: tip.clone(),
                    damage,
                }))
            }
            Err(error) => Err(error),
        }
    }

    /// Advances the restore points as far as all stored blocks allow. A round can stop earlier, because it keeps
    /// only some of the blocks after a restore point in memory.
    pub fn advance_restore_points(&mut self) -> Result<(), BackupError> {
        loop {
            let sequence = self.next_sequence;
            self.load_restore_candidates();
            self.write_increment(false)?;
            if self.next_sequence == sequence {
                return Ok(());
            }
        }
    }

    /// Lets each stored block after a restore point become the next one. Otherwise only the tips and new blocks can,
    /// which suffices while the chains grow. It must precede the first round, and follow each one that abandons blocks.
    pub fn load_restore_candidates(&mut self) {
        let Some(manifest) = &self.manifest else {
            return;
        };
        let index = SpanIndex::new(self.directory.clone(), manifest.sequence, None);
        self.cut_finder = CutFinder::default();
        for (&chain, recorded) in &self.chains {
            let first_height = recorded.entry.restore_point.height + 1;
            // The scrub reports the damage.
            let spans = index.list_spans(chain, first_height, &mut Vec::new());
            let segments = (spans
                .iter()
                .map_while(|span| self.directory.read_segments(span).ok()))
            .flatten()
            .filter_map(|segment| slice_segment(&segment, &(first_height..u64::MAX)));
            recorded.add_stored_candidates(chain, segments, &mut self.cut_finder);
        }
    }
}
