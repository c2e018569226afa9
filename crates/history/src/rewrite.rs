//! Replaces all files of a complete range by one compressed file, with pruned blocks once it is old.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use shardnote_protocol::block::Block;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::header::Header;
use shardnote_protocol::pruning::{Pruner, compute_active_age_ms, has_pruning_age};
use shardnote_store::ScanLimit;

use crate::catalog::Location;
use crate::file_name::{FileKind, FileName};
use crate::frame::{compress_frame, decode_frame};
use crate::frame_file::FrameWriter;
use crate::history::{History, lock};
use crate::segments::{SEGMENT_LIMIT, find_broken_link, get_heights, join_segments};

/// This many blocks below the head stay whole at any age, because consensus serves them to peers.
const WHOLE_BLOCK_COUNT: u64 = 256;
/// A rewrite never takes the free space below this, so that it cannot make a write of the state fail.
const MIN_FREE_BYTES: u64 = 64 << 20;
/// A rewrite syncs after this many bytes, so that no sync of a vote waits behind a whole file.
const SYNC_INTERVAL_BYTES: u64 = 4 << 20;

/// A range file that is being written. Dropping it deletes the unfinished file.
pub(crate) struct Rewrite {
    history: Arc<History>,
    /// Verifies the certificates that pruning drops.
    committees: CommitteeTracker,
    /// The heights that are not written yet.
    remaining: Range<u64>,
    /// `None` keeps all blocks and certificates.
    pruner: Option<Pruner>,
    /// The Unix time by both the local clock and the newest block.
    now_ms: u64,
    writer: FrameWriter,
    /// The number of frames that were synced and read back, and their size.
    checked_count: usize,
    checked_size: u64,
}

impl History {
    /// Rewrites every range that is due at the Unix time `now_ms`, and returns how many there were.
    pub fn rewrite_ranges(
        self: &Arc<Self>,
        committees: &CommitteeTracker,
        now_ms: u64,
    ) -> io::Result<usize> {
        let (mut range_count, mut min_height) = (0, 1);
        while let Some(mut rewrite) = self.start_rewrite(committees, min_height, now_ms) {
            (range_count, min_height) = (range_count + 1, rewrite.end_height());
            while !rewrite.write_next_frame()? {}
        }
        Ok(range_count)
    }

    /// Starts to rewrite the first range from `min_height` that is complete, and either is not one
    /// range file or can be pruned.
    pub(crate) fn start_rewrite(
        self: &Arc<Self>,
        committees: &CommitteeTracker,
        min_height: u64,
        now_ms: u64,
    ) -> Option<Rewrite> {
        let head = lock(&self.catalog).head.clone()?;
        let now_ms = now_ms.min(head.context.timestamp_ms);
        let mut may_prune = !self.options.keep_whole_blocks;
        let mut candidates = self.list_unfinished_ranges(min_height).into_iter();
        let (range, pruner) = candidates.find_map(|(range, is_one_file)| {
            let mut pruner = None;
            if may_prune && let Some(Block { header: last, .. }) = self.read_block(range.end - 1) {
                match has_pruning_age(&self.genesis.timing, &last, now_ms) {
                    true => pruner = self.create_pruner(committees, &range, &last, &head),
                    // All later ranges are too young as well, unless this one is dated in the future.
                    false => may_prune = last.context.timestamp_ms > now_ms,
                }
            }
            (pruner.is_some() || !is_one_file).then_some((range, pruner))
        })?;
        let name = lock(&self.catalog).create_name(range.start, FileKind::Temporary);
        Some(Rewrite {
            history: self.clone(),
            committees: committees.clone(),
            remaining: range,
            pruner,
            now_ms,
            writer: FrameWriter::new(name),
            checked_count: 0,
            checked_size: 0,
        })
    }

    /// Returns the number of complete ranges that are not one range file. It does not block.
    pub(crate) fn count_fragmented_ranges(&self) -> usize {
        let ranges = self.list_unfinished_ranges(1);
        ranges
            .iter()
            .filter(|(_, is_one_file)| !is_one_file)
            .count()
    }

    /// Returns the complete ranges that are not one pruned file, each with whether it is one whole file.
    fn list_unfinished_ranges(&self, min_height: u64) -> Vec<(Range<u64>, bool)> {
        let catalog = lock(&self.catalog);
        let ranges = catalog
            .files
            .range(min_height..)
            .filter_map(|(&start, names)| {
                let is_only = |kind| matches!(names[..], [name] if name.kind == kind);
                let range = self.get_range(start);
                (!is_only(FileKind::Pruned) && catalog.list_gaps(&range).is_empty())
                    .then(|| (range, is_only(FileKind::Whole)))
            });
        ranges.collect()
    }

    /// Rule PRUNE-2: returns the pruner of `range`, if the chain has really run for two days since its
    /// `last` block.
    fn create_pruner(
        &self,
        committees: &CommitteeTracker,
        range: &Range<u64>,
        last: &Header,
        head: &Header,
    ) -> Option<Pruner> {
        let min_age_ms = self.options.min_active_epoch_count * self.genesis.timing.epoch_ms;
        let first = self.read_block(range.start)?.header;
        if head.height < last.height + WHOLE_BLOCK_COUNT
            || compute_active_age_ms(&first, last, head) < min_age_ms
        {
            return None;
        }
        let mut pruner = Pruner::new(&self.genesis);
        if self.chain == ChainId::Root {
            // The root's state comes from the nearest pruned block, normally the one before the range.
            let mut height = range.start;
            while height > 0 && !self.read_block(height)?.body.is_pruned() {
                height -= 1;
            }
            for height in height.max(1)..range.start {
                pruner.prune_block(committees, &self.read_block(height)?);
            }
        }
        Some(pruner)
    }
}

impl Rewrite {
    /// Returns the first height after the range.
    pub fn end_height(&self) -> u64 {
        self.remaining.end
    }

    /// Writes one frame, and returns whether the new file has replaced the old ones.
    pub fn write_next_frame(&mut self) -> io::Result<bool> {
        let (history, height) = (&*self.history, self.remaining.start);
        if history.files.read_free_space()? < MIN_FREE_BYTES {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let limit = ScanLimit {
            max_count: SEGMENT_LIMIT
                .max_count
                .min((self.remaining.end - height) as usize),
            ..SEGMENT_LIMIT
        };
        let mut segments = history.read_segments(height, limit);
        // A frame that ends with a certificate needs no descendants.
        if segments.len() > 1 {
            segments.pop_if(|segment| !segment.descendants.is_empty());
        }
        let heights = get_heights(&segments);
        let link_height = find_broken_link(&segments).map_or(heights.end, |height| height + 1);
        if heights.is_empty() || history.evict_false_parent(link_height) {
            return Err(io::Error::other(format!(
                "the frame at height={height} is damaged"
            )));
        }
        if let Some(pruner) = &mut self.pruner {
            segments = join_segments(segments);
            let mut blocks = segments
                .iter_mut()
                .flat_map(|segment| &mut segment.blocks)
                .peekable();
            while let Some(block) = blocks.next() {
                // Of consecutive pruned blocks, the pruner needs only the last one's state.
                if block.body.is_pruned() && blocks.peek().is_some_and(|next| next.body.is_pruned())
                {
                    continue;
                }
                if let Some(pruned) = pruner.prune_block(&self.committees, block)
                    && has_pruning_age(&history.genesis.timing, &block.header, self.now_ms)
                {
                    *block = pruned;
                }
            }
        }
        let payload = compress_frame(&segments)?;
        if decode_frame(&payload)? != segments {
            let detail = format!("the frame at height={height} does not decode to its blocks");
            return Err(io::Error::other(detail));
        }
        self.remaining.start = heights.end;
        self.writer
            .append_frame(&*history.files, heights, &payload)?;
        if self.remaining.is_empty() {
            self.replace_files()?;
        } else if self.writer.size >= self.checked_size + SYNC_INTERVAL_BYTES {
            self.check_written_frames()?;
        }
        Ok(self.remaining.is_empty())
    }

    /// Syncs the file, and reads its new frames back from the disk.
    fn check_written_frames(&mut self) -> io::Result<()> {
        let (files, name) = (&self.history.files, self.writer.name);
        files.sync_file(&name.to_string())?;
        files.evict_cache(&name.to_string());
        for entry in &self.writer.entries[self.checked_count..] {
            self.history.get_file(name).read_payload(entry)?;
        }
        (self.checked_count, self.checked_size) = (self.writer.entries.len(), self.writer.size);
        Ok(())
    }

    /// Deletes the other files of the range, once the new one is durable and has been read back.
    fn replace_files(&mut self) -> io::Result<()> {
        self.writer.append_index(&*self.history.files)?;
        self.check_written_frames()?;
        let (history, temporary) = (&*self.history, self.writer.name);
        let kind = match self.pruner {
            Some(_) => FileKind::Pruned,
            None => FileKind::Whole,
        };
        let file = FileName { kind, ..temporary };
        history
            .files
            .rename_file(&temporary.to_string(), &file.to_string())?;
        history.files.sync_directory()?;
        let old_files = {
            let (_guard, mut logs) = (lock(&history.sync_lock), lock(&history.logs));
            logs.close_range(file.range_start);
            let mut catalog = lock(&history.catalog);
            let range = history.get_range(file.range_start);
            catalog.add_location(range, Location { file, frame: None });
            catalog.files.insert(file.range_start, vec![file])
        };
        (old_files.into_iter().flatten()).for_each(|name| history.remove_file(name));
        tracing::debug!(chain = %history.chain, %file, "wrote a range file");
        Ok(())
    }
}

impl Drop for Rewrite {
    fn drop(&mut self) {
        self.history.remove_file(self.writer.name);
    }
}
