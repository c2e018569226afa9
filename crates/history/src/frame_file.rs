//! The layout of every history file: frames, then an index of them and a trailer that locates it.
//!
//! Each frame describes itself, so a file whose index is missing or damaged is scanned instead.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::HistoryFiles;
use crate::cells::{CHECKSUM_SIZE, CheckedData, append_cells, check_cells};
use crate::file_name::FileName;
use crate::frame::MAX_FRAME_SIZE;

/// One cell with the file's salt and a [`FrameEntry`].
const HEADER_SIZE: usize = 8 + 24 + CHECKSUM_SIZE;
/// The search for the next frame reads this much at a time, and skips what it cannot read.
const SEARCH_WINDOW_SIZE: u64 = 4096;

/// The position and the heights of a frame. The index is a frame without blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct FrameEntry {
    offset: u64,
    /// With the header and all checksums.
    pub size: u32,
    first_height: u64,
    block_count: u32,
}

impl FrameEntry {
    pub fn heights(&self) -> Range<u64> {
        self.first_height..self.first_height.saturating_add(self.block_count.into())
    }
}

/// Why the heights in a file are not all known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FileFault {
    #[error("a read has failed")]
    Unreadable,
    #[error("it is empty, or has bytes that no frame header describes")]
    Damaged,
}

/// What a file without an index holds.
#[derive(Default)]
pub(crate) struct Scan {
    /// The frames whose checksums match.
    pub entries: Vec<FrameEntry>,
    /// The highest height in a frame header, even if that frame's payload is damaged.
    pub claimed_height: u64,
    pub fault: Option<FileFault>,
}

impl Scan {
    /// An error without a code is a failed checksum or the end of the file, and a retry cannot help.
    fn record_read<T>(&mut self, result: io::Result<T>) -> Option<T> {
        if (result.as_ref()).is_err_and(|error| error.raw_os_error().is_some()) {
            self.fault = Some(FileFault::Unreadable);
        }
        result.ok()
    }
}

/// One file of a history.
#[derive(Clone, Copy)]
pub(crate) struct FrameFile<'a> {
    pub files: &'a dyn HistoryFiles,
    pub name: FileName,
}

/// Appends frames to a file. After a failed write, the next one starts at the same offset.
pub(crate) struct FrameWriter {
    pub name: FileName,
    pub size: u64,
    pub entries: Vec<FrameEntry>,
}

impl FrameWriter {
    pub fn new(name: FileName) -> Self {
        Self {
            name,
            size: 0,
            entries: Vec::new(),
        }
    }

    pub fn append_frame(
        &mut self,
        files: &dyn HistoryFiles,
        heights: Range<u64>,
        payload: &[u8],
    ) -> io::Result<FrameEntry> {
        let (entry, bytes) = self.build_frame(heights, payload);
        files.write_at(&self.name.to_string(), self.size, &bytes)?;
        self.size += bytes.len() as u64;
        self.entries.push(entry);
        Ok(entry)
    }

    /// Ends the file with its index, and with a copy of the index's header as the trailer.
    pub fn append_index(&self, files: &dyn HistoryFiles) -> io::Result<()> {
        let (_, mut bytes) = self.build_frame(0..0, &borsh::to_vec(&self.entries)?);
        bytes.extend_from_within(..HEADER_SIZE);
        files.write_at(&self.name.to_string(), self.size, &bytes)
    }

    fn build_frame(&self, heights: Range<u64>, payload: &[u8]) -> (FrameEntry, Vec<u8>) {
        let (salt, offset) = (self.name.salt, self.size);
        let mut bytes = vec![0; HEADER_SIZE];
        append_cells(&mut bytes, payload, salt.wrapping_add(offset));
        let entry = FrameEntry {
            offset,
            size: bytes.len() as u32,
            first_height: heights.start,
            block_count: (heights.end - heights.start) as u32,
        };
        let fields = borsh::to_vec(&(salt, entry)).expect("writing to a Vec cannot fail");
        let mut header = Vec::new();
        append_cells(&mut header, &fields, salt);
        bytes[..HEADER_SIZE].copy_from_slice(&header);
        (entry, bytes)
    }
}

impl FrameFile<'_> {
    pub fn read_size(&self) -> io::Result<u64> {
        self.files.read_size(&self.name.to_string())
    }

    /// Returns the payload of a frame, if its checksums match.
    pub fn read_payload(&self, entry: &FrameEntry) -> io::Result<CheckedData> {
        let bytes = self.read_at(entry.offset, entry.size as usize)?;
        let seed = self.name.salt.wrapping_add(entry.offset);
        let payload = (bytes.split_at_checked(HEADER_SIZE)).and_then(|(header, cells)| {
            let mut payload = check_cells(cells, seed)?;
            payload.is_corrected |= self.decode_header(header) != Some((*entry, false));
            Some(payload)
        });
        payload.ok_or_else(|| {
            io::Error::other(format!(
                "the frame at offset={} fails its checksum",
                entry.offset
            ))
        })
    }

    /// Returns the index, unless any of its bytes is missing or wrong.
    pub fn read_index(&self) -> Option<Vec<FrameEntry>> {
        let offset = self.read_size().ok()?.checked_sub(HEADER_SIZE as u64)?;
        let (entry, is_corrected) = self.read_header(offset)?;
        let payload = self.read_payload(&entry).ok()?;
        let is_intact = !is_corrected && !payload.is_corrected && entry.block_count == 0;
        borsh::from_slice(is_intact.then_some(&payload.bytes)?).ok()
    }

    /// Reads the whole file, and returns its intact frames with what the other bytes may hold.
    pub fn scan_frames(&self) -> Scan {
        let mut scan = Scan::default();
        let file_size = scan.record_read(self.read_size()).unwrap_or(0);
        // Frame headers account for all bytes below `described_size`.
        let (mut offset, mut described_size) = (0, 0);
        while offset < file_size {
            let header = scan.record_read(self.read_at(offset, HEADER_SIZE));
            let entry = (header.and_then(|bytes| self.decode_header(&bytes)))
                .map(|(entry, _)| entry)
                .filter(|entry| entry.offset == offset);
            if let Some(entry) = entry {
                let end = offset + u64::from(entry.size);
                if offset <= described_size {
                    let is_index = entry.block_count == 0;
                    described_size = described_size.max(if is_index { file_size } else { end });
                }
                scan.claimed_height =
                    (scan.claimed_height).max(entry.heights().end.saturating_sub(1));
                if scan.record_read(self.read_payload(&entry)).is_some() {
                    scan.entries
                        .extend((entry.block_count > 0).then_some(entry));
                    offset = end;
                    continue;
                }
            }
            offset = (self.find_salt(offset + 1..file_size, &mut scan)).unwrap_or(file_size);
        }
        if described_size < file_size.max(1) {
            scan.fault.get_or_insert(FileFault::Damaged);
        }
        scan
    }

    fn find_salt(&self, offsets: Range<u64>, scan: &mut Scan) -> Option<u64> {
        let (salt, end) = (self.name.salt.to_le_bytes(), offsets.end);
        (offsets.step_by(SEARCH_WINDOW_SIZE as usize)).find_map(|start| {
            let size = (end - start).min(SEARCH_WINDOW_SIZE + salt.len() as u64);
            let window = scan.record_read(self.read_at(start, size as usize))?;
            Some(start + memchr::memmem::find(&window, &salt)? as u64)
        })
    }

    fn read_header(&self, offset: u64) -> Option<(FrameEntry, bool)> {
        self.decode_header(&self.read_at(offset, HEADER_SIZE).ok()?)
    }

    /// Returns the entry of a header, and whether it needed a correction.
    fn decode_header(&self, bytes: &[u8]) -> Option<(FrameEntry, bool)> {
        let header = check_cells(bytes, self.name.salt)?;
        let (_, entry): (u64, FrameEntry) = borsh::from_slice(&header.bytes).ok()?;
        (entry.size as usize <= MAX_FRAME_SIZE).then_some((entry, header.is_corrected))
    }

    fn read_at(&self, offset: u64, size: usize) -> io::Result<Vec<u8>> {
        self.files.read_at(&self.name.to_string(), offset, size)
    }
}
