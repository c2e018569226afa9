//! Reads stored frames from the disk, so that damage is found while other copies are intact.

use std::ops::Range;

use crate::file_name::FileName;
use crate::frame_file::FileFault;
use crate::history::{History, lock};

/// A pass takes at most this many epochs, which is 3.5 days of 1 s epochs.
const MAX_PASS_EPOCH_COUNT: u64 = 302_400;
/// A small history is not read more often than this.
const MIN_PASS_EPOCH_COUNT: u64 = 300;

/// The position and the pace of the endless scrub of one history.
pub(crate) struct Scrubber {
    cursor: Cursor,
    min_bytes_per_epoch: u64,
    /// The heights and bytes that are due. A frame is read while either is positive.
    credits: [i64; 2],
    pass_epoch_count: u64,
}

struct Cursor {
    height: u64,
    /// The file of the previous frame.
    file: Option<FileName>,
}

impl Scrubber {
    /// `seed` selects the first height, so that frequent restarts do not leave the same files unread.
    pub fn new(history: &History, min_bytes_per_epoch: u64, seed: u64) -> Self {
        let height = 1 + seed % history.head_height().max(1);
        Self {
            cursor: Cursor { height, file: None },
            min_bytes_per_epoch,
            credits: [0; 2],
            // The first pass is partial, so the second one follows at once.
            pass_epoch_count: MIN_PASS_EPOCH_COUNT,
        }
    }

    /// Checks the frames that are due in one epoch.
    pub fn advance_epoch(&mut self, history: &History) {
        let head_height = history.head_height();
        let quotas = [
            head_height / MAX_PASS_EPOCH_COUNT + 1,
            self.min_bytes_per_epoch,
        ];
        for (credit, quota) in self.credits.iter_mut().zip(quotas) {
            *credit = (*credit).min(0) + quota as i64;
        }
        self.pass_epoch_count += 1;
        if self.cursor.height == u64::MAX && self.pass_epoch_count >= MIN_PASS_EPOCH_COUNT {
            (self.cursor.height, self.cursor.file, self.pass_epoch_count) = (1, None, 0);
        }
        while self.credits.iter().any(|credit| *credit > 0) {
            if self.cursor.height > head_height {
                self.cursor.height = u64::MAX;
                return;
            }
            let costs = history.check_next_frame(&mut self.cursor);
            for (credit, cost) in self.credits.iter_mut().zip(costs) {
                *credit = (*credit).max(0) - cost as i64;
            }
        }
    }
}

impl History {
    /// Checks all frames that hold any of `heights`, without a pause.
    pub fn scrub_heights(&self, heights: Range<u64>) {
        let mut cursor = Cursor {
            height: heights.start,
            file: None,
        };
        while cursor.height < heights.end {
            self.check_next_frame(&mut cursor);
        }
    }

    /// Tells whether [`Self::retry_damaged_frames`] has anything to read. It does not block.
    pub(crate) fn has_failed_reads(&self) -> bool {
        let catalog = lock(&self.catalog);
        !catalog.damaged.is_empty()
            || (catalog.faulty_logs.values()).any(|fault| *fault == FileFault::Unreadable)
    }

    /// Reads the damaged frames and unreadable files again, and serves those whose failure was transient.
    pub fn retry_damaged_frames(&self) {
        self.reload_unreadable_logs();
        let damaged = lock(&self.catalog).damaged.clone();
        let mut previous_file = None;
        for (span, location) in damaged {
            if previous_file.replace(location.file) != Some(location.file) {
                lock(&self.indexes).pop(&location.file);
            }
            let mut height = span.start;
            while height < span.end {
                let entry = self.find_entry(location, height);
                if let Ok(entry) = entry
                    && self.decode_entry(location.file, &entry).is_ok()
                {
                    lock(&self.catalog).mark_intact(&entry.heights(), location);
                    self.evict_false_parent(entry.heights().end.min(span.end));
                }
                height = entry.map_or_else(|gap| gap.end, |entry| entry.heights().end);
            }
        }
        self.raise_head_to_stored_block();
    }

    /// Checks the frame at the cursor, or skips a gap. Returns the numbers of heights and bytes read.
    fn check_next_frame(&self, cursor: &mut Cursor) -> [u64; 2] {
        let next_span = {
            let catalog = lock(&self.catalog);
            let span = catalog
                .locations
                .overlapping(cursor.height..u64::MAX)
                .next();
            span.map(|(span, location)| (span.start.max(cursor.height), location.file))
        };
        let Some((height, file)) = next_span else {
            cursor.height = u64::MAX;
            return [0; 2];
        };
        if cursor.file.replace(file) != Some(file) {
            self.files.evict_cache(&file.to_string());
            lock(&self.indexes).pop(&file);
        }
        let Some(part) = self.find_frame(height) else {
            return [0; 2];
        };
        let payload = self.get_file(part.location.file).read_payload(&part.entry);
        if !payload.is_ok_and(|payload| !payload.is_corrected) {
            self.decode_part(&part);
        }
        cursor.height = part.heights.end;
        [part.heights.end - height, part.entry.size.into()]
    }
}
