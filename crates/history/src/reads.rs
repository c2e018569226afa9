//! Reads blocks. A read never fails: a frame that cannot be read becomes a gap.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::{HeaderProof, Segment};
use shardnote_protocol::encoding::get_encoded_size;
use shardnote_protocol::header::Header;
use shardnote_store::ScanLimit;

use crate::catalog::{Location, intersect_ranges};
use crate::file_name::FileName;
use crate::frame::decode_frame;
use crate::frame_file::FrameEntry;
use crate::history::{Frame, History, lock};
use crate::segments::{BlockBudget, SEGMENT_LIMIT, join_segments, list_blocks, slice_segment};

/// The heights that are read from one frame. A later frame may have replaced its other ones.
pub(crate) struct FramePart {
    pub location: Location,
    pub entry: FrameEntry,
    pub heights: Range<u64>,
}

impl History {
    /// Returns the block at `height`, which may be pruned.
    pub fn read_block(&self, height: u64) -> Option<Block> {
        let (frame, _) = self.load_frame(height)?;
        let block = list_blocks(&frame).find(|block| block.header.height == height);
        block.cloned()
    }

    /// Returns the header at `height` with the headers up to the nearest stored certificate.
    pub fn read_header_proof(&self, height: u64) -> Option<HeaderProof> {
        let (frame, _) = self.load_frame(height)?;
        frame.iter().find_map(|segment| {
            let index = height.checked_sub(segment.blocks.first()?.header.height)?;
            segment.get_header_proof(index as usize)
        })
    }

    /// Returns consecutive blocks from `first_height` under one certificate: at least one block, and
    /// otherwise within `limit`.
    pub fn read_segment(&self, first_height: u64, limit: ScanLimit) -> Option<Segment<Block>> {
        let mut segments = self.read_segments(first_height, limit);
        let is_certified = |segment: &Segment<Block>| segment.descendants.is_empty();
        if let Some(index) = segments.iter().rposition(is_certified) {
            segments.truncate(index + 1);
        }
        join_segments(segments).into_iter().next()
    }

    /// Like [`Self::read_segment`], without the bodies. They still count towards `limit`.
    pub fn read_headers(&self, first_height: u64, limit: ScanLimit) -> Option<Segment<Header>> {
        let segment = self.read_segment(first_height, limit)?;
        Some(Segment {
            blocks: segment
                .blocks
                .into_iter()
                .map(|block| block.header)
                .collect(),
            descendants: segment.descendants,
            certificate: segment.certificate,
        })
    }

    /// Like [`Self::read_segment`], with one segment for each stored certificate.
    pub fn read_segments(&self, first_height: u64, limit: ScanLimit) -> Vec<Segment<Block>> {
        let (mut segments, mut budget) = (Vec::new(), BlockBudget::new(limit));
        let mut height = first_height;
        while !budget.is_used_up()
            && let Some((frame, heights)) = self.load_frame(height)
        {
            let blocks = select_blocks(&frame, height..heights.end);
            let block_count = blocks.take_while(|block| budget.add_block(block)).count();
            let heights = height..height + block_count as u64;
            segments.extend(slice_frame(&frame, &heights));
            height = heights.end;
        }
        drop_repeated_headers(segments)
    }

    /// Returns the newest blocks of `heights` that fit one message, with all their certificates. The
    /// result is empty if the last of `heights` is not stored.
    pub fn read_frame(&self, heights: Range<u64>) -> Vec<Segment<Block>> {
        let (mut parts, mut budget) = (Vec::new(), BlockBudget::new(SEGMENT_LIMIT));
        let mut end = heights.end;
        while end > heights.start
            && !budget.is_used_up()
            && let Some((frame, stored_heights)) = self.load_frame(end - 1)
        {
            let part = intersect_ranges(&stored_heights, &(heights.start..end));
            let blocks = select_blocks(&frame, part.clone()).rev();
            let block_count = blocks.take_while(|block| budget.add_block(block)).count();
            let start = end - block_count as u64;
            // The next request then ends with a stored frame, and needs no descendants.
            if start > part.start && !parts.is_empty() {
                break;
            }
            parts.push(slice_frame(&frame, &(start..end)));
            end = start;
            // Another full frame would be decoded only to find that it does not fit.
            if get_encoded_size(&*frame) > SEGMENT_LIMIT.max_bytes / 2 {
                break;
            }
        }
        drop_repeated_headers(parts.into_iter().rev().flatten().collect())
    }

    /// Returns the frame that holds `height`, and the heights to take from it.
    fn load_frame(&self, height: u64) -> Option<(Frame, Range<u64>)> {
        // Each failure either removes `height` from the catalog, or follows a rewrite that moved it.
        loop {
            let part = self.find_frame(height)?;
            let cache = &self.frames[usize::from(part.location.frame.is_none())];
            let key = (part.location.file, part.entry);
            if let Some(frame) = lock(cache).get(&key) {
                return Some((frame.clone(), part.heights));
            }
            if let Some(frame) = self.decode_part(&part) {
                lock(cache).put(key, frame.clone());
                return Some((frame, part.heights));
            }
        }
    }

    /// Reads a frame from its file. A corrected frame is stored again, and a damaged one becomes a gap.
    pub(crate) fn decode_part(&self, part: &FramePart) -> Option<Frame> {
        let file = part.location.file;
        match self.decode_entry(file, &part.entry) {
            Ok((frame, is_corrected)) => {
                if is_corrected {
                    let (chain, heights) = (self.chain, &part.heights);
                    tracing::warn!(%chain, %file, ?heights, "corrected a damaged frame");
                    self.record_damage(file);
                    self.replace_corrected_part(part, &slice_frame(&frame, heights));
                }
                Some(frame)
            }
            Err(error) => {
                self.record_loss(part.entry.heights(), part.location, &error);
                None
            }
        }
    }

    /// Returns a frame, and whether it needed a correction.
    pub(crate) fn decode_entry(
        &self,
        file: FileName,
        entry: &FrameEntry,
    ) -> io::Result<(Frame, bool)> {
        let payload = self.get_file(file).read_payload(entry)?;
        let frame = decode_frame(&payload.bytes)?;
        let heights = list_blocks(&frame).map(|block| block.header.height);
        if !heights.eq(entry.heights()) {
            return Err(io::Error::other(
                "the frame holds other heights than its entry",
            ));
        }
        Ok((Arc::new(frame), payload.is_corrected))
    }

    /// Returns where `height` is stored.
    pub(crate) fn find_frame(&self, height: u64) -> Option<FramePart> {
        loop {
            let (span, location) = {
                let catalog = lock(&self.catalog);
                let (span, location) = catalog.locations.get_key_value(&height)?;
                (span.clone(), *location)
            };
            match self.find_entry(location, height) {
                Ok(entry) => {
                    let heights = intersect_ranges(&span, &entry.heights());
                    return Some(FramePart {
                        location,
                        entry,
                        heights,
                    });
                }
                Err(heights) => self.record_loss(heights, location, &"the file lacks these frames"),
            }
        }
    }

    /// Returns the frame of `location` that holds `height`, or else the heights around it that it lacks.
    pub(crate) fn find_entry(
        &self,
        location: Location,
        height: u64,
    ) -> Result<FrameEntry, Range<u64>> {
        if let Some(entry) = location.frame {
            return Ok(entry);
        }
        let (entries, range) = (self.load_index(location.file), self.get_range(height));
        let index = entries.partition_point(|entry| entry.heights().end <= height);
        match entries.get(index) {
            Some(entry) if entry.heights().contains(&height) => Ok(*entry),
            next => {
                let start =
                    (entries[..index].last()).map_or(range.start, |entry| entry.heights().end);
                Err(start..next.map_or(range.end, |entry| entry.heights().start))
            }
        }
    }

    fn load_index(&self, name: FileName) -> Arc<Vec<FrameEntry>> {
        if let Some(entries) = lock(&self.indexes).get(&name) {
            return entries.clone();
        }
        let file = self.get_file(name);
        let entries = Arc::new(file.read_index().unwrap_or_else(|| {
            let entries = file.scan_frames().entries;
            // A rewrite may just have deleted the file.
            if !entries.is_empty() {
                tracing::warn!(chain = %self.chain, file = %name, "rebuilt a damaged index");
                self.record_damage(name);
            }
            entries
        }));
        lock(&self.indexes).put(name, entries.clone());
        entries
    }
}

fn select_blocks(frame: &Frame, heights: Range<u64>) -> impl DoubleEndedIterator<Item = &Block> {
    list_blocks(frame).filter(move |block| heights.contains(&block.header.height))
}

pub(crate) fn slice_frame(frame: &[Segment<Block>], heights: &Range<u64>) -> Vec<Segment<Block>> {
    let segments = frame
        .iter()
        .filter_map(|segment| slice_segment(segment, heights));
    segments.collect()
}

/// Joins each segment that has descendants with the next one, which repeats them as blocks.
pub(crate) fn drop_repeated_headers(segments: Vec<Segment<Block>>) -> Vec<Segment<Block>> {
    let (mut joined, mut run) = (Vec::new(), Vec::new());
    for segment in segments {
        let is_certified = segment.descendants.is_empty();
        run.push(segment);
        if is_certified {
            joined.extend(join_segments(std::mem::take(&mut run)));
        }
    }
    joined.extend(join_segments(run));
    joined
}
