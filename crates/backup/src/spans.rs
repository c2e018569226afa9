//! Finds the increments that hold given heights of a chain.
//!
//! Each manifest names only its predecessor, so the index reads them from the newest one, each once, and
//! only as far back as a caller needs.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard, PoisonError},
};

use shardnote_protocol::chain::ChainId;

use crate::{BackupDirectory, BackupError, increment::Span};

/// The spans of one increment and of those that it continues.
pub(crate) struct SpanIndex {
    directory: BackupDirectory,
    /// With `None`, the spans of all chains are kept.
    selected_chain: Option<ChainId>,
    progress: Mutex<Progress>,
}

struct Progress {
    next_sequence: Option<u64>,
    /// Newest first.
    spans: BTreeMap<ChainId, Vec<Span>>,
    /// Those of the unreadable manifests, newest first.
    damaged_sequences: Vec<u64>,
}

impl SpanIndex {
    pub fn new(directory: BackupDirectory, sequence: u64, selected_chain: Option<ChainId>) -> Self {
        Self {
            directory,
            selected_chain,
            progress: Mutex::new(Progress {
                next_sequence: Some(sequence),
                spans: BTreeMap::new(),
                damaged_sequences: Vec::new(),
            }),
        }
    }

    /// Returns the spans of `chain` from that of `first_height`, in ascending order. An unreadable manifest
    /// leaves a gap, and is added to `damage`.
    pub fn list_spans(
        &self,
        chain: ChainId,
        first_height: u64,
        damage: &mut Vec<BackupError>,
    ) -> Vec<Span> {
        let progress = self.read_back_to(chain, first_height.max(1));
        let spans = progress.spans.get(&chain).map_or(&[][..], Vec::as_slice);
        let later_count = spans.partition_point(|span| span.first_height > first_height.max(1));
        let first_sequence = spans.get(later_count).map_or(0, |span| span.sequence);
        let sequences = progress.damaged_sequences.iter();
        let sequences = sequences.take_while(|sequence| **sequence >= first_sequence);
        damage
            .extend(sequences.filter_map(|&sequence| self.directory.read_manifest(sequence).err()));
        spans.iter().take(later_count + 1).rev().copied().collect()
    }

    /// Returns the span of `chain` that has the block at `height`.
    pub fn find_span(&self, chain: ChainId, height: u64) -> Result<Span, BackupError> {
        let mut damage = Vec::new();
        let first_span = self.list_spans(chain, height, &mut damage).first().copied();
        (first_span.filter(|span| (span.first_height..=span.last_height).contains(&height)))
            .ok_or_else(|| (damage.pop()).unwrap_or(BackupError::MissingBlock { chain, height }))
    }

    fn read_back_to(&self, chain: ChainId, height: u64) -> MutexGuard<'_, Progress> {
        let mut progress = self.progress.lock().unwrap_or_else(PoisonError::into_inner);
        while let Some(sequence) = progress.next_sequence
            && (progress.spans.get(&chain).and_then(|spans| spans.last()))
                .is_none_or(|oldest| oldest.first_height > height)
        {
            let Ok((manifest, mut spans)) = self.directory.read_increment(sequence) else {
                progress.damaged_sequences.push(sequence);
                progress.next_sequence = sequence.checked_sub(1);
                continue;
            };
            progress.next_sequence = manifest.previous_sequence;
            spans.retain(|chain, _| {
                self.selected_chain
                    .is_none_or(|selected| selected == *chain)
            });
            for (chain, span) in spans {
                let later_spans = progress.spans.entry(chain).or_default();
                // Only the guess after an unreadable manifest can reach abandoned blocks, which overlap later ones.
                if (later_spans.last()).is_none_or(|later| span.last_height < later.first_height) {
                    later_spans.push(span);
                }
            }
        }
        progress
    }
}
