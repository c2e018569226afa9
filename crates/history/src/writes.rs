//! Appends new and fetched blocks to the log files of their ranges.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::{Certificate, CertificateError, Certified, Segment};
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::header::Header;
use shardnote_protocol::pruning::compute_active_age_ms;
use shardnote_store::StoreError;

use crate::catalog::{Location, list_spans};
use crate::file_name::{FileKind, FileName};
use crate::frame::encode_plain_frame;
use crate::frame_file::FrameWriter;
use crate::history::{History, convert_error, lock};
use crate::reads::{FramePart, drop_repeated_headers, slice_frame};
use crate::segments::{BlockBudget, SEGMENT_LIMIT, get_heights, list_blocks, verify_segments};

/// A log file is closed at this size, which bounds what a start must scan.
const MAX_LOG_SIZE: u64 = 8 << 20;

/// The log files that this process writes.
#[derive(Default)]
pub(crate) struct Logs {
    /// By the first height of their range.
    pub open: BTreeMap<u64, FrameWriter>,
    /// These get their index after the next sync, so an index lists only durable frames.
    pub full: Vec<FrameWriter>,
    unsynced: BTreeSet<FileName>,
    has_new_file: bool,
    /// A second sync could succeed without writing what the first one has lost.
    sync_failure: Option<StoreError>,
}

impl Logs {
    /// Stops writing the log files of the range that starts at `range_start`.
    pub fn close_range(&mut self, range_start: u64) {
        self.open.remove(&range_start);
        self.full
            .retain(|writer| writer.name.range_start != range_start);
        self.unsynced.retain(|name| name.range_start != range_start);
    }
}

/// Why fetched blocks were not stored.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InsertError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the frame has heights={heights:?}, which is not a suffix of requested={requested:?}")]
    WrongHeights {
        heights: Range<u64>,
        requested: Range<u64>,
    },
    #[error("the block at height={height} is pruned, and keep_whole_blocks=true")]
    Pruned { height: u64 },
    #[error("the block at height={height} is pruned, but a shard may still need its outputs")]
    MissingOutputs { height: u64 },
    /// Like [`Self::Pruned`], it is not the source's fault.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl History {
    /// Stores consecutive final blocks, each with its own certificate if it has one, without a sync.
    ///
    /// # Panics
    /// If the last block has no certificate.
    pub fn append_blocks<'a>(
        &self,
        blocks: impl IntoIterator<Item = (&'a Block, Option<&'a Certificate>)>,
    ) -> Result<(), StoreError> {
        let (mut segments, mut run) = (Vec::new(), Vec::new());
        for (block, certificate) in blocks {
            run.push(block.clone());
            segments.extend(certificate.map(|certificate| Segment {
                blocks: std::mem::take(&mut run),
                descendants: Vec::new(),
                certificate: certificate.clone(),
            }));
        }
        assert!(run.is_empty(), "the last block has a certificate");
        self.append_segments(&segments)
    }

    /// Stores the blocks of consecutive final `segments` that are not stored yet, without a sync.
    pub fn append_segments(&self, segments: &[Segment<Block>]) -> Result<(), StoreError> {
        let mut logs = lock(&self.logs);
        for gap in self.list_gaps(get_heights(segments)) {
            let locations = self.write_frames(&mut logs, &slice_frame(segments, &gap))?;
            self.publish_frames(locations);
        }
        if let Some(block) = list_blocks(segments).next_back() {
            self.raise_head(&block.header);
        }
        Ok(())
    }

    /// Checks `segments` like [`verify_segments`], and against [`keep_whole_blocks`].
    ///
    /// [`keep_whole_blocks`]: crate::HistoryOptions::keep_whole_blocks
    pub fn verify_segments(
        &self,
        segments: Vec<Segment<Block>>,
        committees: &CommitteeTracker,
        first_height: u64,
        now_ms: u64,
    ) -> Result<Vec<Segment<Block>>, InsertError> {
        if self.options.keep_whole_blocks
            && let Some(block) = list_blocks(&segments).find(|block| block.body.is_pruned())
        {
            let height = block.header.height;
            return Err(InsertError::Pruned { height });
        }
        let segments = verify_segments(segments, committees, self.chain, first_height, now_ms)?;
        Ok(segments.into_iter().map(Certified::into_inner).collect())
    }

    /// Verifies and durably stores what an untrusted source returned from [`Self::read_frame`] for
    /// `requested`. Returns the number of blocks.
    pub fn insert_frame(
        &self,
        requested: Range<u64>,
        segments: Vec<Segment<Block>>,
        committees: &CommitteeTracker,
        now_ms: u64,
    ) -> Result<u64, InsertError> {
        let heights = get_heights(&segments);
        if !requested.contains(&heights.start) || heights.end != requested.end {
            return Err(InsertError::WrongHeights { heights, requested });
        }
        // Rule PRUNE-2: a clock that is ahead must not make a young block look old.
        let head = lock(&self.catalog).head.clone();
        let now_ms = now_ms.min(head.as_ref().map_or(0, |head| head.context.timestamp_ms));
        let segments = self.verify_segments(segments, committees, heights.start, now_ms)?;
        self.check_outputs(&segments, None)?;
        self.check_links(&segments)?;
        let segments = drop_repeated_headers(segments);
        let locations = self.write_frames(&mut lock(&self.logs), &segments)?;
        self.sync()?;
        self.publish_frames(locations);
        // A concurrent insertion may have stored a neighbor meanwhile.
        self.evict_false_parent(heights.end);
        self.evict_false_parent(heights.start);
        Ok(heights.end - heights.start)
    }

    /// Makes all blocks durable that were appended before the call. After a failure, the history must
    /// be opened again.
    pub fn sync(&self) -> Result<(), StoreError> {
        let _guard = lock(&self.sync_lock);
        let mut logs = lock(&self.logs);
        logs.sync_failure.clone().map_or(Ok(()), Err)?;
        let (unsynced, full) = (
            std::mem::take(&mut logs.unsynced),
            std::mem::take(&mut logs.full),
        );
        let has_new_file = std::mem::take(&mut logs.has_new_file);
        drop(logs);
        let sync_files = || -> io::Result<()> {
            (unsynced.iter()).try_for_each(|name| self.files.sync_file(&name.to_string()))?;
            if has_new_file {
                self.files.sync_directory()?;
            }
            (full.iter()).try_for_each(|writer| writer.append_index(&*self.files))
        };
        let result = sync_files().map_err(convert_error);
        result.inspect_err(|error| lock(&self.logs).sync_failure = Some(error.clone()))
    }

    /// Rule PRUNE-2: a zone block with batches may be pruned only if the history's head, or a newer
    /// `certified_head`, shows that their shards have minted for `min_active_epoch_count` epochs since.
    pub fn check_outputs(
        &self,
        segments: &[Segment<Block>],
        certified_head: Option<&Header>,
    ) -> Result<(), InsertError> {
        let own_head = lock(&self.catalog).head.clone();
        let head = (own_head.iter().chain(certified_head)).max_by_key(|head| head.height);
        let min_age_ms = self.options.min_active_epoch_count * self.genesis.timing.epoch_ms;
        for Block { header, body } in list_blocks(segments) {
            if body.is_pruned()
                && (header.zone_summary()).is_some_and(|summary| !summary.batches.is_empty())
                && head.map_or(0, |head| compute_active_age_ms(header, header, head)) < min_age_ms
            {
                let height = header.height;
                return Err(InsertError::MissingOutputs { height });
            }
        }
        Ok(())
    }

    /// Rule CERT-4: the stored block after `segments` must be the child of their last one. Whoever has
    /// 7 replaced keys can certify other old blocks, but cannot make them ancestors of the head.
    fn check_links(&self, segments: &[Segment<Block>]) -> Result<(), CertificateError> {
        let height = get_heights(segments).end;
        let parent = list_blocks(segments).next_back();
        match parent.zip(self.read_block(height)) {
            Some((parent, child)) if child.header.parent != parent.header.compute_digest() => {
                Err(CertificateError::BrokenLink { height })
            }
            _ => Ok(()),
        }
    }

    /// Turns the frame before `height` into a gap if it does not hold that block's parent, and returns
    /// whether it did so.
    pub(crate) fn evict_false_parent(&self, height: u64) -> bool {
        let Some(part) = self.find_frame(height - 1) else {
            return false;
        };
        let blocks = self.read_block(height - 1).zip(self.read_block(height));
        let is_false = blocks
            .is_some_and(|(parent, child)| child.header.parent != parent.header.compute_digest());
        if is_false {
            let cause = format!("CERT-4: it lacks the parent of the block at height={height}");
            self.record_loss(part.heights.start..height, part.location, &cause);
        }
        is_false
    }

    /// Stores the corrected copy of `part`, unless its heights have been moved meanwhile.
    pub(crate) fn replace_corrected_part(&self, part: &FramePart, segments: &[Segment<Block>]) {
        let mut logs = lock(&self.logs);
        let spans = list_spans(&lock(&self.catalog).locations, &part.heights, part.location);
        if spans == [part.heights.clone()] {
            match self.write_frames(&mut logs, segments) {
                Ok(locations) => self.publish_frames(locations),
                Err(error) => tracing::warn!(%error, "cannot store a corrected frame"),
            }
        }
    }

    /// Appends consecutive `segments` as frames that are within [`SEGMENT_LIMIT`] and one range each.
    fn write_frames(
        &self,
        logs: &mut Logs,
        segments: &[Segment<Block>],
    ) -> Result<Vec<Location>, StoreError> {
        let (mut locations, mut blocks) = (Vec::new(), list_blocks(segments).peekable());
        while let Some(first) = blocks.peek() {
            let (start, mut budget) = (first.header.height, BlockBudget::new(SEGMENT_LIMIT));
            let (range, mut end) = (self.get_range(start), start);
            while end < range.end && blocks.next_if(|block| budget.add_block(block)).is_some() {
                end += 1;
            }
            let payload = encode_plain_frame(&slice_frame(segments, &(start..end)));
            let writer = logs.open.entry(range.start).or_insert_with(|| {
                let mut catalog = lock(&self.catalog);
                let name = catalog.create_name(range.start, FileKind::Log);
                catalog.add_file(name);
                FrameWriter::new(name)
            });
            let entry = writer.append_frame(&*self.files, start..end, &payload);
            let (file, frame) = (writer.name, Some(entry.map_err(convert_error)?));
            logs.has_new_file |= writer.entries.len() == 1;
            if writer.size >= MAX_LOG_SIZE {
                logs.full.extend(logs.open.remove(&range.start));
            }
            logs.unsynced.insert(file);
            locations.push(Location { file, frame });
        }
        Ok(locations)
    }

    /// Makes frames readable, unless a rewrite has deleted their file meanwhile.
    fn publish_frames(&self, locations: Vec<Location>) {
        let mut catalog = lock(&self.catalog);
        for location @ Location { file, frame } in locations {
            if let Some(entry) = frame
                && catalog.files[&file.range_start].contains(&file)
            {
                catalog.add_location(entry.heights(), location);
            }
        }
    }
}
