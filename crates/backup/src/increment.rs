//! The file of one increment: a record with the [`Manifest`], and a record with the frames of each chain.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Seek, SeekFrom},
};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_history::decode_frame;
use shardnote_protocol::{
    block::Block,
    certificate::Segment,
    chain::{ChainId, NetworkId},
    digest::Digest,
    header::Header,
    key_change::KeyChange,
};

use crate::{
    BackupDirectory, BackupError,
    files::{encode_record, read_record},
};

/// What a backup holds up to one increment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub network_id: NetworkId,
    pub sequence: u64,
    /// The increment whose blocks this one continues. After a recovery record, it can be an earlier one
    /// than `sequence - 1`.
    pub previous_sequence: Option<u64>,
    pub chains: BTreeMap<ChainId, ChainEntry>,
    /// Those that the certificates need, by chain and oldest first.
    pub key_changes: Vec<KeyChange>,
}

/// One chain in a [`Manifest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainEntry {
    /// The newest stored block.
    pub tip: Point,
    /// Whether `tip` has a certificate of its own, so that it can become the restore point.
    pub(crate) has_certified_tip: bool,
    /// Its own frames or a report of the parent have its certificate. It cites no block after the restore point of another chain.
    pub restore_point: Point,
    /// `None` if the increment has no block of the chain.
    pub(crate) frames: Option<FramesLocation>,
}

/// Where an increment has the blocks of one chain, which end with its tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FramesLocation {
    pub first_height: u64,
    /// From the end of the manifest.
    offset: u64,
}

/// The heights of one chain in one increment.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub sequence: u64,
    pub first_height: u64,
    pub last_height: u64,
    /// From the start of the file.
    offset: u64,
}

/// The compressed new blocks of one chain.
pub(crate) struct NewFrames {
    pub first_height: u64,
    pub payloads: Vec<Vec<u8>>,
}

/// A block, with what it and its ancestors cite.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Point {
    pub height: u64,
    pub digest: Digest,
    pub view: u64,
    pub timestamp_ms: u64,
    /// The greatest cited height of each other chain.
    pub(crate) cited_heights: BTreeMap<ChainId, u64>,
    /// The greatest view of a cited certificate of each other chain, which can be that of a later block.
    cited_views: Vec<(ChainId, u64)>,
}

impl Point {
    pub(crate) fn new(header: &Header, cited_heights: BTreeMap<ChainId, u64>) -> Self {
        Self {
            height: header.height,
            digest: header.compute_digest(),
            view: header.context.view,
            timestamp_ms: header.context.timestamp_ms,
            cited_heights,
            cited_views: (header.recovery_fields().into_iter())
                .flat_map(|fields| &fields.cited_branches)
                .map(|branch| (branch.chain, branch.view))
                .collect(),
        }
    }

    pub(crate) fn get_cited_height(&self, chain: ChainId) -> u64 {
        self.cited_heights.get(&chain).copied().unwrap_or(0)
    }

    /// Returns a chain of which this block cites more than `find_point` keeps.
    pub(crate) fn find_missing_citation<'a>(
        &self,
        find_point: impl Fn(ChainId) -> Option<&'a Self>,
    ) -> Option<ChainId> {
        let by_height = (self.cited_heights.iter())
            .find(|&(&chain, &height)| height > find_point(chain).map_or(0, |point| point.height));
        let by_view = (self.cited_views.iter())
            .find(|&&(chain, view)| view > find_point(chain).map_or(0, |point| point.view));
        (by_height.map(|(&chain, _)| chain)).or(by_view.map(|&(chain, _)| chain))
    }
}

impl Manifest {
    /// Returns the Unix time up to which a restore keeps the blocks of every chain.
    pub fn get_restore_time_ms(&self) -> u64 {
        let entries = self.chains.values();
        (entries.map(|entry| entry.restore_point.timestamp_ms).min()).unwrap_or(0)
    }
}

impl BackupDirectory {
    /// Writes the increment of `manifest`, with the `frames` of each chain.
    pub(crate) fn write_increment(
        &self,
        manifest: &mut Manifest,
        frames: &BTreeMap<ChainId, NewFrames>,
    ) -> Result<(), BackupError> {
        let mut records = Vec::new();
        for (chain, entry) in &mut manifest.chains {
            entry.frames = (frames
                .get(chain)
                .filter(|frames| !frames.payloads.is_empty()))
            .map(|frames| {
                let (first_height, offset) = (frames.first_height, records.len() as u64);
                records.extend(encode_record(&frames.payloads));
                FramesLocation {
                    first_height,
                    offset,
                }
            });
        }
        self.publish_file(&self.get_increment_path(manifest.sequence), |file| {
            file.write_all(&encode_record(manifest))?;
            file.write_all(&records)
        })
    }

    pub(crate) fn read_manifest(&self, sequence: u64) -> Result<Manifest, BackupError> {
        Ok(self.read_increment(sequence)?.0)
    }

    /// Returns the manifest of one increment, and the span of each chain that has blocks in it.
    pub(crate) fn read_increment(
        &self,
        sequence: u64,
    ) -> Result<(Manifest, BTreeMap<ChainId, Span>), BackupError> {
        let path = self.get_increment_path(sequence);
        let read_file = || -> io::Result<(Manifest, u64)> {
            let mut file = File::open(&path)?;
            Ok((read_record(&mut file)?, file.stream_position()?))
        };
        let (manifest, manifest_size) = read_file().map_err(BackupError::from_io(&path))?;
        if manifest.sequence != sequence || manifest.previous_sequence >= Some(sequence) {
            return Err(BackupError::from_damage(&path, "it is another increment"));
        }
        let spans = manifest.chains.iter().filter_map(|(&chain, entry)| {
            let span = entry.frames.map(|frames| Span {
                sequence,
                first_height: frames.first_height,
                last_height: entry.tip.height,
                offset: manifest_size.saturating_add(frames.offset),
            });
            Some((chain, span?))
        });
        let spans = spans.collect();
        Ok((manifest, spans))
    }

    /// Returns the compressed frames of `span`, whose checksum is right.
    pub(crate) fn read_payloads(&self, span: &Span) -> Result<Vec<Vec<u8>>, BackupError> {
        let path = self.get_increment_path(span.sequence);
        let read_file = || {
            let mut file = File::open(&path)?;
            file.seek(SeekFrom::Start(span.offset))?;
            read_record(&mut file)
        };
        read_file().map_err(BackupError::from_io(&path))
    }

    /// Returns the unverified segments of `span`.
    pub(crate) fn read_segments(&self, span: &Span) -> Result<Vec<Segment<Block>>, BackupError> {
        let (path, mut segments) = (self.get_increment_path(span.sequence), Vec::new());
        for payload in self.read_payloads(span)? {
            segments.extend(decode_frame(&payload).map_err(BackupError::from_io(&path))?);
        }
        Ok(segments)
    }
}
