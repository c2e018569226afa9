//! Finds damaged increments by their checksums, and writes them again with blocks from the sources.
//!
//! The intact neighbours of a damaged increment say which blocks it held, so no source is trusted.

use std::{collections::BTreeMap, sync::Arc};

use shardnote_ledger::create_genesis_block;
use shardnote_protocol::{chain::ChainId, digest::Digest};

use crate::{
    Backup, BackupError, FrameSource, Manifest,
    cut::CutFinder,
    increment::{NewFrames, Span},
    recorder::RecordedChain,
    source::{Frame, download_frames},
};

/// The height and the digest of a block.
type BlockId = (u64, Digest);

/// A pass over the increments of a backup, from the opened one to the first.
pub struct Scrub<'a> {
    backup: &'a Backup,
    sources: &'a [Arc<dyn FrameSource>],
    next_sequence: Option<u64>,
    /// The increment that continues that of `next_sequence`, if it is intact.
    later_sequence: Option<u64>,
}

/// The result for one increment.
pub struct ScrubbedIncrement {
    pub sequence: u64,
    /// Its [`Manifest::get_restore_time_ms`], or why it stays damaged.
    pub result: Result<u64, BackupError>,
}

impl Backup {
    /// Returns a pass that repairs each increment as it reaches it. A [`crate::Recorder`] must be open.
    pub fn scrub_increments<'a>(&'a self, sources: &'a [Arc<dyn FrameSource>]) -> Scrub<'a> {
        Scrub {
            backup: self,
            sources,
            next_sequence: Some(self.manifest().sequence),
            later_sequence: None,
        }
    }
}

impl Iterator for Scrub<'_> {
    type Item = ScrubbedIncrement;

    fn next(&mut self) -> Option<ScrubbedIncrement> {
        let (sequence, directory) = (self.next_sequence?, &self.backup.directory);
        let increment = directory.read_increment(sequence).or_else(|error| {
            repair_damage(error, || self.rebuild_increments(sequence))?;
            directory.read_increment(sequence)
        });
        self.next_sequence = (increment.as_ref())
            .map_or(sequence.checked_sub(1), |(manifest, _)| {
                manifest.previous_sequence
            });
        let result = increment.and_then(|(manifest, spans)| {
            if let Some(error) = spans
                .values()
                .find_map(|span| directory.read_payloads(span).err())
            {
                repair_damage(error, || self.replace_blocks(manifest.clone(), &spans))?;
            }
            Ok(manifest.get_restore_time_ms())
        });
        self.later_sequence = result.is_ok().then_some(sequence);
        Some(ScrubbedIncrement { sequence, result })
    }
}

fn repair_damage(
    damage: BackupError,
    repair: impl FnOnce() -> Result<(), BackupError>,
) -> Result<(), BackupError> {
    match repair() {
        Ok(()) => {
            tracing::warn!("repaired an increment: {damage}");
            Ok(())
        }
        Err(cause) => Err(BackupError::Unrepaired {
            damage: Box::new(damage),
            cause: Box::new(cause),
        }),
    }
}

impl Scrub<'_> {
    /// Writes the increment of the intact `manifest` again.
    fn replace_blocks(
        &self,
        mut manifest: Manifest,
        spans: &BTreeMap<ChainId, Span>,
    ) -> Result<(), BackupError> {
        let (directory, mut frames) = (&self.backup.directory, BTreeMap::new());
        for (&chain, span) in spans {
            let (first_height, tip) = (span.first_height, &manifest.chains[&chain].tip);
            let payloads = directory.read_payloads(span).or_else(|_| {
                let frames =
                    self.fetch_frames(chain, (first_height, tip.height), (tip.height, tip.digest))?;
                Ok::<_, BackupError>(frames.into_iter().map(|frame| frame.payload).collect())
            })?;
            frames.insert(
                chain,
                NewFrames {
                    first_height,
                    payloads,
                },
            );
        }
        directory.write_increment(&mut manifest, &frames)
    }

    /// Replaces the unreadable manifests up to `last_sequence`. They share the missing blocks evenly, and have
    /// the restore points of the increment before them.
    fn rebuild_increments(&self, last_sequence: u64) -> Result<(), BackupError> {
        let (directory, genesis) = (&self.backup.directory, self.backup.committees.genesis());
        let later_sequence = self.later_sequence.ok_or(BackupError::NoLaterIncrement)?;
        let (later, spans) = directory.read_increment(later_sequence)?;
        let mut targets = BTreeMap::new();
        for (&chain, entry) in &later.chains {
            let target = match spans.get(&chain) {
                None => (entry.tip.height, entry.tip.digest),
                Some(span) => (
                    span.first_height - 1,
                    self.backup.read_span(chain, span)?[0].blocks[0]
                        .header
                        .parent,
                ),
            };
            targets.insert(chain, target);
        }
        let readable = self.find_readable_manifest(last_sequence.checked_sub(1));
        let first_sequence = readable
            .as_ref()
            .map_or(0, |manifest| manifest.sequence + 1);
        let mut previous = self.find_ancestor(readable, &targets)?;

        let (mut chains, mut cut_finder) = (BTreeMap::new(), CutFinder::default());
        for &chain in targets.keys() {
            let recorded = match previous
                .as_ref()
                .and_then(|manifest| manifest.chains.get(&chain))
            {
                Some(entry) => RecordedChain::resume(chain, entry.clone(), &mut cut_finder),
                None => RecordedChain::start(
                    create_genesis_block(genesis, chain).block.header,
                    &mut cut_finder,
                ),
            };
            chains.insert(chain, recorded);
        }
        for sequence in first_sequence..=last_sequence {
            let (mut entries, mut frames) = (BTreeMap::new(), BTreeMap::new());
            for (&chain, recorded) in &mut chains {
                let (height, target) = (recorded.tip().height, targets[&chain]);
                let block_count = (target.0 - height).div_ceil(last_sequence - sequence + 1);
                for frame in self.fetch_frames(chain, (height + 1, height + block_count), target)? {
                    if frame.first_header().parent != recorded.tip().digest {
                        return Err(BackupError::MissingBlock { chain, height });
                    }
                    recorded.add_frame(frame, &mut cut_finder);
                }
                if recorded.is_listed(genesis, chain) {
                    entries.insert(chain, recorded.entry.clone());
                    frames.insert(chain, recorded.take_new_frames());
                }
            }
            let mut manifest = Manifest {
                sequence,
                previous_sequence: previous.map(|manifest| manifest.sequence),
                chains: entries,
                ..later.clone()
            };
            directory.write_increment(&mut manifest, &frames)?;
            previous = Some(manifest);
        }
        Ok(())
    }

    /// Returns the newest of `manifest` and its predecessors whose tips are ancestors of `targets`. A lost
    /// manifest may have continued an earlier increment than the one before it.
    fn find_ancestor(
        &self,
        mut manifest: Option<Manifest>,
        targets: &BTreeMap<ChainId, BlockId>,
    ) -> Result<Option<Manifest>, BackupError> {
        let is_ancestor = |candidate: &Manifest| {
            for (&chain, entry) in candidate
                .chains
                .iter()
                .filter(|(_, entry)| entry.tip.height > 0)
            {
                let height = entry.tip.height;
                let digest = match targets.get(&chain) {
                    Some(&(target_height, digest)) if target_height == height => digest,
                    Some(&target) if target.0 > height => {
                        self.fetch_frames(chain, (height + 1, height + 1), target)?[0]
                            .first_header()
                            .parent
                    }
                    _ => return Ok(false),
                };
                if digest != entry.tip.digest {
                    return Ok(false);
                }
            }
            Ok::<_, BackupError>(true)
        };
        while let Some(candidate) = &manifest
            && !is_ancestor(candidate)?
        {
            manifest = self.find_readable_manifest(candidate.previous_sequence);
        }
        Ok(manifest)
    }

    /// Returns the newest one up to `max_sequence`.
    fn find_readable_manifest(&self, max_sequence: Option<u64>) -> Option<Manifest> {
        let mut sequences = (0..=max_sequence?).rev();
        sequences.find_map(|sequence| self.backup.directory.read_manifest(sequence).ok())
    }

    /// Returns the blocks from `first_height` to `last_height`, from a source that has their descendant `anchor`.
    fn fetch_frames(
        &self,
        chain: ChainId,
        (first_height, last_height): (u64, u64),
        (anchor_height, anchor_digest): BlockId,
    ) -> Result<Vec<Frame>, BackupError> {
        if first_height > last_height {
            return Ok(Vec::new());
        }
        let fetch_from_source = |source: &dyn FrameSource| {
            let download = |heights| {
                download_frames(
                    source,
                    &self.backup.committees,
                    chain,
                    heights,
                    self.backup.now_ms,
                )
            };
            let frames = download(first_height..last_height + 1)?;
            let later_frames = match last_height < anchor_height {
                true => download(anchor_height..anchor_height + 1)?,
                false => Vec::new(),
            };
            let get_digest = |frame: &Frame| frame.last_header().compute_digest();
            let is_linked = (frames.windows(2))
                .all(|pair| pair[1].first_header().parent == get_digest(&pair[0]));
            match is_linked
                && later_frames.last().or(frames.last()).map(get_digest) == Some(anchor_digest)
            {
                true => Ok(frames),
                false => Err("it has another branch".to_owned()),
            }
        };
        let mut failures = Vec::new();
        let frames = self.sources.iter().find_map(|source| {
            let record_failure = |cause| failures.push(format!("{}: {cause}", source.name()));
            fetch_from_source(&**source).map_err(record_failure).ok()
        });
        frames.ok_or(BackupError::NoSource {
            chain,
            first_height,
            last_height,
            failures,
        })
    }
}
