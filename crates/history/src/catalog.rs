//! Which file holds each height. The catalog is in memory, and every start derives it from the files.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;
use shardnote_protocol::header::Header;

use crate::file_name::{FileKind, FileName};
use crate::frame_file::{FileFault, FrameEntry};

/// How much of a chain's history can be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// The heights up to the head that are not stored, or damaged.
    pub missing_height_count: u64,
    /// The missing heights whose stored copy has failed a read.
    pub damaged_height_count: u64,
    /// The damaged frames and indexes that were found since the start, corrected ones included.
    pub damaged_frame_total: u64,
}

impl Coverage {
    /// Whether every block up to the head is stored, with no known damage.
    pub fn is_complete(&self) -> bool {
        self.missing_height_count == 0
    }
}

/// Where blocks are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Location {
    pub file: FileName,
    /// `None` for a range file, whose index is read on demand.
    pub frame: Option<FrameEntry>,
}

#[derive(Default)]
pub(crate) struct Catalog {
    /// The newest block that is known to be final.
    pub head: Option<Header>,
    pub locations: RangeMap<u64, Location>,
    /// The locations that have failed a read. They are read again, since the failure may be transient.
    pub damaged: RangeMap<u64, Location>,
    /// The files of each range, by its first height.
    pub files: BTreeMap<u64, Vec<FileName>>,
    pub damaged_frame_total: u64,
    /// The highest height that a file's name, an index or a frame header has stated.
    pub claimed_height: u64,
    /// The log files that may hold more than their readable frame headers state.
    pub faulty_logs: BTreeMap<FileName, FileFault>,
    next_sequence: u64,
}

impl Catalog {
    pub fn head_height(&self) -> u64 {
        self.head.as_ref().map_or(0, |header| header.height)
    }

    pub fn raise_head(&mut self, header: &Header) {
        if header.height > self.head_height() {
            self.head = Some(header.clone());
        }
    }

    pub fn create_name(&mut self, range_start: u64, kind: FileKind) -> FileName {
        self.next_sequence += 1;
        FileName {
            range_start,
            sequence: self.next_sequence - 1,
            salt: rand::random(),
            kind,
        }
    }

    pub fn add_file(&mut self, name: FileName) {
        self.next_sequence = self.next_sequence.max(name.sequence.saturating_add(1));
        self.files.entry(name.range_start).or_default().push(name);
    }

    pub fn has_file(&self, range_start: u64, kind: FileKind) -> bool {
        let mut names = self.files.get(&range_start).into_iter().flatten();
        names.any(|name| name.kind == kind)
    }

    pub fn add_location(&mut self, heights: Range<u64>, location: Location) {
        if !heights.is_empty() {
            self.claimed_height = self.claimed_height.max(heights.end - 1);
            self.damaged.remove(heights.clone());
            self.locations.insert(heights, location);
        }
    }

    /// Turns the `heights` that are still at `location` into a gap, and returns whether there were any.
    pub fn mark_damaged(&mut self, heights: &Range<u64>, location: Location) -> bool {
        let spans = list_spans(&self.locations, heights, location);
        for span in &spans {
            self.locations.remove(span.clone());
            self.damaged.insert(span.clone(), location);
        }
        !spans.is_empty()
    }

    /// Reverses [`Self::mark_damaged`] for the `heights` that have no other copy yet.
    pub fn mark_intact(&mut self, heights: &Range<u64>, location: Location) {
        for span in list_spans(&self.damaged, heights, location) {
            self.add_location(span, location);
        }
    }

    /// Returns the parts of `heights` that cannot be read, in ascending order.
    pub fn list_gaps(&self, heights: &Range<u64>) -> Vec<Range<u64>> {
        self.locations.gaps(heights).collect()
    }

    pub fn compute_coverage(&self) -> Coverage {
        let count_heights = |span: &Range<u64>| span.end - span.start;
        let gaps = self.list_gaps(&(1..self.head_height() + 1));
        Coverage {
            missing_height_count: gaps.iter().map(count_heights).sum(),
            damaged_height_count: self
                .damaged
                .iter()
                .map(|(span, _)| count_heights(span))
                .sum(),
            damaged_frame_total: self.damaged_frame_total,
        }
    }
}

/// Returns the parts of `heights` that `map` has at `location`.
pub(crate) fn list_spans(
    map: &RangeMap<u64, Location>,
    heights: &Range<u64>,
    location: Location,
) -> Vec<Range<u64>> {
    let spans = map
        .overlapping(heights)
        .filter(|(_, other)| **other == location);
    spans
        .map(|(span, _)| intersect_ranges(span, heights))
        .collect()
}

pub(crate) fn intersect_ranges(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    left.start.max(right.start)..left.end.min(right.end)
}
