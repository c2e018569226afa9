//! Downloads the new blocks of every chain, and writes them as one increment.

use std::{collections::BTreeMap, fs::File, ops::Range, thread};

use shardnote_history::{compress_frame, verify_segments};
use shardnote_ledger::create_genesis_block;
use shardnote_protocol::{
    block::Block, certificate::Segment, chain::ChainId, committee_tracker::CommitteeTracker,
    header::Header, key_change::KeyChange, recovery::RecordSummary,
};

use crate::{
    BackupDirectory, BackupError, ChainEntry, Manifest, Point,
    cut::{CutFinder, add_cited_heights},
    increment::NewFrames,
};

/// The most heights that are requested at once.
const WINDOW_HEIGHT_COUNT: u64 = 128;
/// A chain's part of an increment ends with the first window after this many bytes.
const MAX_CHAIN_BYTE_COUNT: usize = 8 << 20;

/// An untrusted copy of the chains. Every call must have a timeout.
pub trait FrameSource: Sync {
    /// Returns the name that error messages use.
    fn name(&self) -> &str;

    /// Returns the height of the newest block of each chain.
    fn fetch_tip_heights(&self) -> Result<BTreeMap<ChainId, u64>, String>;

    /// Returns the newest blocks of `heights` with all their certificates, or none without the last one.
    fn fetch_frame(
        &self,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, String>;
}

/// The only writer of a backup's increments.
pub struct Recorder<'a> {
    directory: BackupDirectory,
    committees: &'a CommitteeTracker,
    /// The increment that the next one continues.
    manifest: Option<Manifest>,
    next_sequence: u64,
    cut_finder: CutFinder,
    _lock: File,
}

/// The result of [`Recorder::record_increment`].
#[derive(Debug, Default)]
pub struct Round {
    /// Without a new block, no increment was written.
    pub block_count: u64,
    /// Whether the sources have more blocks than one increment takes.
    pub is_truncated: bool,
    /// The chains of which the backup has every block of some source.
    pub current_chains: Vec<ChainId>,
    /// What has failed at each source.
    pub failures: Vec<String>,
}

/// The new blocks of one chain.
struct Download {
    chain: ChainId,
    tip: Point,
    frames: Vec<Vec<u8>>,
    certified_points: Vec<Point>,
    /// The recovery records that the newest certified header shows.
    records: Vec<RecordSummary>,
    failures: Vec<String>,
}

impl<'a> Recorder<'a> {
    /// Continues the backup in `directory`, or starts one.
    pub fn open(
        directory: BackupDirectory,
        committees: &'a CommitteeTracker,
    ) -> Result<Self, BackupError> {
        let lock = directory.lock_for_writing()?;
        let last_sequence = directory.find_last_sequence()?;
        let mut recorder = Self {
            directory,
            committees,
            manifest: None,
            next_sequence: last_sequence.map_or(0, |sequence| sequence + 1),
            cut_finder: CutFinder::default(),
            _lock: lock,
        };
        recorder.continue_increment(last_sequence)?;
        Ok(recorder)
    }

    /// Returns the manifest that the next increment continues.
    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifest.as_ref()
    }

    /// Stores the blocks that `sources` have after the last increment. `now_ms` is the Unix time, which
    /// decides how young a pruned block may be. After an error, the recorder must be opened again.
    pub fn record_increment(
        &mut self,
        sources: &[&dyn FrameSource],
        now_ms: u64,
    ) -> Result<Round, BackupError> {
        let mut round = Round::default();
        let answers = map_concurrently(sources, |source| source.fetch_tip_heights());
        let mut offers = BTreeMap::<_, Vec<_>>::new();
        for (&source, answer) in sources.iter().zip(answers) {
            let record_failure = |cause| round.failures.push(format!("{}: {cause}", source.name()));
            for (chain, height) in answer.map_err(record_failure).unwrap_or_default() {
                offers.entry(chain).or_default().push((source, height));
            }
        }
        let mut entries = self.list_entries(|chain| {
            offers
                .get(&chain)
                .is_some_and(|offers| offers.iter().any(|&(_, height)| height > 0))
        });
        let downloads = map_concurrently(entries.iter(), |(&chain, entry)| {
            let mut download = Download::new(chain, entry.tip.clone());
            let offers = offers.get(&chain).cloned().unwrap_or_default();
            download.fetch_from_sources(self.committees, offers, now_ms);
            download
        });
        for download in &downloads {
            round.failures.extend_from_slice(&download.failures);
            download
                .records
                .iter()
                .for_each(|record| self.committees.adopt_record(record));
        }
        let is_abandoned = |download: &Download| {
            self.committees
                .is_abandoned(download.chain, download.tip.view)
        };
        if self.has_abandoned_tip() || downloads.iter().any(is_abandoned) {
            while self.has_abandoned_tip() {
                self.continue_increment(
                    self.manifest()
                        .and_then(|manifest| manifest.previous_sequence),
                )?;
            }
            let sequence = self.manifest().map(|manifest| manifest.sequence);
            tracing::warn!(
                sequence,
                "RESTART-2: a recovery record has abandoned blocks, so the backup continues after an earlier increment"
            );
            return Ok(Round {
                is_truncated: true,
                ..round
            });
        }

        let mut frames = BTreeMap::new();
        for download in downloads {
            let entry = entries
                .get_mut(&download.chain)
                .expect("the chain is listed");
            round.block_count += download.tip.height - entry.tip.height;
            let mut offered_heights = offers.get(&download.chain).into_iter().flatten();
            if offered_heights.any(|&(_, height)| height <= download.tip.height) {
                round.current_chains.push(download.chain);
            }
            round.is_truncated |= download.is_full();
            let first_height = entry.tip.height + 1;
            if entry.tip != download.tip {
                entry.has_certified_tip = download.certified_points.last() == Some(&download.tip);
            }
            entry.tip = download.tip;
            for point in download.certified_points {
                self.cut_finder.add_point(download.chain, point);
            }
            let payloads = download.frames;
            frames.insert(
                download.chain,
                NewFrames {
                    first_height,
                    payloads,
                },
            );
        }
        if round.block_count > 0 {
            self.write_increment(entries, &frames)?;
        }
        Ok(round)
    }

    fn continue_increment(&mut self, sequence: Option<u64>) -> Result<(), BackupError> {
        self.manifest = sequence
            .map(|sequence| self.directory.read_manifest(sequence))
            .transpose()?;
        self.cut_finder = CutFinder::default();
        if let Some(manifest) = &self.manifest {
            manifest.load_key_changes(&self.directory, self.committees)?;
            for (&chain, entry) in &manifest.chains {
                self.cut_finder
                    .add_point(chain, entry.restore_point.clone());
                // A stalled chain brings no later candidate, and would hold back the chains that cite its tip.
                if entry.has_certified_tip {
                    self.cut_finder.add_point(chain, entry.tip.clone());
                }
            }
        }
        Ok(())
    }

    fn has_abandoned_tip(&self) -> bool {
        let mut entries = self.manifest.iter().flat_map(|manifest| &manifest.chains);
        entries.any(|(&chain, entry)| self.committees.is_abandoned(chain, entry.tip.view))
    }

    /// Returns the entries of the last manifest, and block 0 of each chain that it lacks. A chain that a
    /// configuration has added may have no block for long, and is left out until it `is_offered`.
    fn list_entries(
        &mut self,
        is_offered: impl Fn(ChainId) -> bool,
    ) -> BTreeMap<ChainId, ChainEntry> {
        let genesis = self.committees.genesis();
        let mut entries =
            (self.manifest().map(|manifest| manifest.chains.clone())).unwrap_or_default();
        let has_started = |&chain: &ChainId| {
            genesis.find_first_configuration(chain) == Some(0) || is_offered(chain)
        };
        for chain in genesis.list_chains().filter(has_started) {
            entries.entry(chain).or_insert_with(|| {
                let header = create_genesis_block(genesis, chain).block.header;
                let point = Point::new(&header, BTreeMap::new());
                self.cut_finder.add_point(chain, point.clone());
                ChainEntry {
                    tip: point.clone(),
                    has_certified_tip: false,
                    restore_point: point,
                    frames: None,
                }
            });
        }
        entries
    }

    /// After a restart, the tracker knows a stored change only once a new certificate has named it.
    fn list_key_changes(&self) -> Vec<KeyChange> {
        let known = Vec::from_iter(
            self.committees
                .list_changes()
                .into_iter()
                .map(|known| known.change),
        );
        let stored = self
            .manifest()
            .map_or(&[][..], |manifest| &manifest.key_changes);
        let select_longer = |chain| {
            let [stored, known] = [stored, &known].map(|changes| {
                Vec::from_iter(
                    changes
                        .iter()
                        .filter(|change| change.chain == chain)
                        .cloned(),
                )
            });
            std::cmp::max_by_key(stored, known, Vec::len)
        };
        self.committees
            .genesis()
            .list_chains()
            .flat_map(select_longer)
            .collect()
    }

    fn write_increment(
        &mut self,
        mut chains: BTreeMap<ChainId, ChainEntry>,
        frames: &BTreeMap<ChainId, NewFrames>,
    ) -> Result<(), BackupError> {
        for (chain, point) in self.cut_finder.advance_cut() {
            chains
                .get_mut(&chain)
                .expect("the chain is listed")
                .restore_point = point;
        }
        let mut manifest = Manifest {
            network_id: *self.committees.genesis().id(),
            sequence: self.next_sequence,
            previous_sequence: self.manifest().map(|manifest| manifest.sequence),
            chains,
            key_changes: self.list_key_changes(),
        };
        self.directory.write_increment(&mut manifest, frames)?;
        (self.manifest, self.next_sequence) = (Some(manifest), self.next_sequence + 1);
        Ok(())
    }
}

impl Download {
    fn new(chain: ChainId, tip: Point) -> Self {
        Self {
            chain,
            tip,
            frames: Vec::new(),
            certified_points: Vec::new(),
            records: Vec::new(),
            failures: Vec::new(),
        }
    }

    fn is_full(&self) -> bool {
        self.frames.iter().map(Vec::len).sum::<usize>() >= MAX_CHAIN_BYTE_COUNT
    }

    /// Asks each source up to the height that it offers, the highest first.
    fn fetch_from_sources(
        &mut self,
        committees: &CommitteeTracker,
        mut offers: Vec<(&dyn FrameSource, u64)>,
        now_ms: u64,
    ) {
        offers.sort_by_key(|&(_, height)| std::cmp::Reverse(height));
        for (source, offered_height) in offers {
            while self.tip.height < offered_height && !self.is_full() {
                let end = offered_height.min(self.tip.height + WINDOW_HEIGHT_COUNT) + 1;
                let result =
                    fetch_window(source, self.chain, self.tip.height + 1..end).and_then(|frames| {
                        frames
                            .into_iter()
                            .try_for_each(|frame| self.add_frame(committees, frame, now_ms))
                    });
                if let Err(cause) = result {
                    (self.failures).push(format!(
                        "{}: chain={}: {cause}",
                        source.name(),
                        self.chain
                    ));
                    break;
                }
            }
        }
    }

    fn add_frame(
        &mut self,
        committees: &CommitteeTracker,
        frame: Vec<Segment<Block>>,
        now_ms: u64,
    ) -> Result<(), String> {
        let first_height = self.tip.height + 1;
        let verified = verify_segments(frame, committees, self.chain, first_height, now_ms);
        let verified = verified.map_err(|error| error.to_string())?.into_iter();
        let segments = Vec::from_iter(verified.map(|segment| segment.into_inner()));
        let mut headers = segments
            .iter()
            .flat_map(|segment| &segment.blocks)
            .map(|block| &block.header);
        let parent = headers.clone().next().map(|header| header.parent);
        self.records = headers.next_back().map(list_records).unwrap_or_default();
        if parent != Some(self.tip.digest) {
            return Err(format!(
                "the certified block at height={first_height} is on another branch than the backup"
            ));
        }
        for block in segments.iter().flat_map(|segment| &segment.blocks) {
            (committees
                .genesis()
                .adopt_recorded_configuration(&block.header))
            .map_err(|error| error.to_string())?;
        }
        self.frames
            .push(compress_frame(&segments).map_err(|error| error.to_string())?);
        for segment in &segments {
            let mut cited_heights = std::mem::take(&mut self.tip.cited_heights);
            add_cited_heights(&mut cited_heights, &segment.blocks);
            let last = segment
                .blocks
                .last()
                .expect("a verified segment has a block");
            self.tip = Point::new(&last.header, cited_heights);
            if segment.descendants.is_empty() {
                self.certified_points.push(self.tip.clone());
            }
        }
        Ok(())
    }
}

/// Returns the chain's own last record, and those of other chains that it has accepted.
fn list_records(header: &Header) -> Vec<RecordSummary> {
    let branches =
        (header.extension.iter()).flat_map(|extension| &extension.recovery.cited_branches);
    let accepted_records = branches.filter_map(|branch| branch.accepted_record.as_ref());
    header
        .last_record()
        .into_iter()
        .chain(accepted_records)
        .cloned()
        .collect()
}

/// Returns frames that start at the first of `heights`, oldest first.
fn fetch_window(
    source: &dyn FrameSource,
    chain: ChainId,
    mut heights: Range<u64>,
) -> Result<Vec<Vec<Segment<Block>>>, String> {
    let mut frames = Vec::new();
    while !heights.is_empty() {
        let frame = source.fetch_frame(chain, heights.clone())?;
        let first_block = frame.first().and_then(|segment| segment.blocks.first());
        heights.end = (first_block.map(|block| block.header.height))
            .filter(|height| heights.contains(height))
            .ok_or_else(|| format!("it lacks the block at height={}", heights.end - 1))?;
        frames.push(frame);
    }
    frames.reverse();
    Ok(frames)
}

/// Calls `convert` for each of `items` on a thread of its own.
fn map_concurrently<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    convert: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| convert(item))));
        let results = threads.into_iter().map(thread::ScopedJoinHandle::join);
        results
            .map(|result| result.expect("a download does not panic"))
            .collect()
    })
}
