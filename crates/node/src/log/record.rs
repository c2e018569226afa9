//! The contents of a log, and their translation to and from the frames in its two files.

use super::{
    Bounds, Integrity, LogError, LogFiles, VoteId, VoteKind, Votes,
    legacy::RecordV1,
    page::{ChecksumKey, FORMAT_VERSION, FrameReader, PAGE_SIZE, append_frame},
};
use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    digest::Digest,
    encoding::{decode, encode},
};
use std::{collections::BTreeMap, sync::Arc};

/// How far a file grows beyond twice its snapshot before the other file may take over.
const ROTATION_SIZE: u64 = 1 << 20;

/// The files of simplex's journal, by name.
pub(crate) type JournalFiles = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LoggedBlock {
    pub view: u64,
    pub encoding: Arc<[u8]>,
}

/// Everything that a log holds.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Contents {
    pub votes: Votes,
    pub journal: JournalFiles,
    pub blocks: BTreeMap<Digest, LoggedBlock>,
}

/// The changes since the previous record, without the blocks.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Record {
    /// A snapshot replaces all earlier records.
    pub is_snapshot: bool,
    pub bounds: Bounds,
    pub votes: Vec<VoteId>,
    /// The new contents of journal files. `None` removes one.
    pub files: Vec<(Vec<u8>, Option<Vec<u8>>)>,
}

/// Each block has its own frame, so that damage to it loses no vote.
#[derive(BorshSerialize, BorshDeserialize)]
enum Frame {
    RecordV1(RecordV1),
    Block(Digest, LoggedBlock),
    Record(Record),
}

impl From<RecordV1> for Record {
    fn from(old: RecordV1) -> Self {
        Self {
            is_snapshot: old.is_snapshot,
            bounds: old.bounds.into(),
            votes: old.votes,
            files: old.files,
        }
    }
}

impl Contents {
    fn apply_record(&mut self, record: Record) {
        if record.is_snapshot {
            self.votes.ids.clear();
            self.journal.clear();
        }
        self.votes.bounds = record.bounds;
        self.votes.ids.extend(record.votes);
        for (name, contents) in record.files {
            match contents {
                Some(contents) => self.journal.insert(name, contents),
                None => self.journal.remove(&name),
            };
        }
    }

    /// Rule LOG-4. Simplex prunes the journal.
    pub fn prune_to_bounds(&mut self) {
        let bounds = self.votes.bounds;
        self.votes.ids.retain(|vote| vote.view > bounds.floor_view);
        (self.blocks).retain(|_, block| block.view > bounds.stored_view);
    }
}

/// Writes records. Only one is in flight, so only the last one can be torn.
pub(super) struct Writer {
    files: Arc<dyn LogFiles>,
    key: ChecksumKey,
    /// The number of the last write.
    sequence: u64,
    /// The file with the newest snapshot.
    file_index: usize,
    offset: u64,
    /// 0 until the first snapshot after opening, which leaves a torn or damaged page behind.
    rotation_offset: u64,
    /// Whether a file was missing, or neither had a snapshot, when the log was opened.
    pub is_unwritten: bool,
    /// Why a file could not be read when the log was opened, until the first write.
    pub read_error: Option<LogError>,
}

/// Rule LOG-5: reads what is on the disk. Returns `None` for a missing or empty file.
///
/// It stops at the second unreadable page, and stores that error in `read_error`.
fn read_file(
    files: &dyn LogFiles,
    key: &ChecksumKey,
    file_index: usize,
    read_error: &mut Option<LogError>,
) -> Result<Option<FrameReader>, LogError> {
    let page_count = files.prepare_read(file_index)? / PAGE_SIZE as u64;
    let (mut reader, mut page) = (FrameReader::default(), [0; PAGE_SIZE]);
    let mut has_unreadable_page = false;
    for page_index in 0..page_count {
        match files.read_at(file_index, page_index * PAGE_SIZE as u64, &mut page) {
            Ok(()) => reader.add_page(key, &page),
            // Two failed reads could make an intact last record look torn.
            Err(error) if has_unreadable_page => {
                *read_error = Some(error.into());
                break;
            }
            Err(error) => {
                tracing::warn!(file_index, page_index, %error, "a page of the log is unreadable");
                has_unreadable_page = true;
            }
        }
    }
    match reader.unsupported_version {
        Some(format_version) => Err(LogError::UnsupportedVersion {
            format_version,
            supported_version: FORMAT_VERSION,
        }),
        None => Ok((page_count > 0).then_some(reader)),
    }
}

impl Writer {
    /// Replays the newest snapshot and the consecutive records after it. It writes nothing.
    pub fn open(files: Arc<dyn LogFiles>, key: ChecksumKey) -> Result<(Self, Contents), LogError> {
        let mut contents = Contents {
            votes: Bounds::new(0).into(),
            journal: JournalFiles::new(),
            blocks: BTreeMap::new(),
        };
        let (mut records, mut max_sequence, mut has_missing_file) = (Vec::new(), 0, false);
        let mut read_error = None;
        for file_index in [0, 1] {
            let reader = read_file(&*files, &key, file_index, &mut read_error)?;
            has_missing_file |= reader.is_none();
            let reader = reader.unwrap_or_default();
            max_sequence = reader.max_sequence().max(max_sequence);
            for (sequence, content) in reader.into_frames() {
                match decode(&content) {
                    Ok(Frame::Record(record)) => records.push((sequence, file_index, record)),
                    Ok(Frame::RecordV1(old)) => records.push((sequence, file_index, old.into())),
                    Ok(Frame::Block(digest, block)) => drop(contents.blocks.insert(digest, block)),
                    Err(_) => return Err(LogError::MalformedFrame { sequence }),
                }
            }
        }
        records.sort_by_key(|(sequence, _, record)| (*sequence, record.is_snapshot));
        let mut end = None;
        for (sequence, file_index, record) in records {
            if record.is_snapshot || end == Some((sequence.wrapping_sub(1), file_index)) {
                contents.apply_record(record);
                end = Some((sequence, file_index));
            }
        }
        contents.prune_to_bounds();
        let (mut sequence, file_index) = end.unwrap_or_default();
        let is_unwritten = end.is_none() || has_missing_file;
        // Rule LOG-6. Write `sequence + 1` may be torn, but a later one starts only after its sync.
        if is_unwritten || read_error.is_some() || max_sequence - sequence > 1 {
            contents.votes.bounds.integrity = Integrity::Lost;
            sequence = max_sequence;
        }
        let writer = Self {
            files,
            key,
            sequence,
            file_index,
            offset: 0,
            rotation_offset: 0,
            is_unwritten,
            read_error,
        };
        Ok((writer, contents))
    }

    /// Reads the files again, and returns whether [`Self::open`] would now have no `read_error`.
    pub fn are_files_readable(&self) -> bool {
        let mut read_error = None;
        let is_read =
            |file_index| read_file(&*self.files, &self.key, file_index, &mut read_error).is_ok();
        [0, 1].into_iter().all(is_read) && read_error.is_none()
    }

    /// Whether the next record must be a snapshot. One is smallest when the floor `has_just_risen`.
    pub fn needs_snapshot(&self, has_just_risen: bool) -> bool {
        self.offset >= self.rotation_offset * if has_just_risen { 1 } else { 2 }
    }

    /// Makes `record` and `blocks` durable. After an error the log must be reopened.
    pub fn write_record(
        &mut self,
        record: Record,
        blocks: Vec<(Digest, LoggedBlock)>,
    ) -> Result<(), LogError> {
        // An unread page may hold a higher sequence number, and become readable again. A log with an
        // empty file is lost, so a crash at any point cannot make it look intact.
        if self.read_error.take().is_some() {
            self.files.clear_file(0)?;
            self.files.clear_file(1)?;
        }
        self.sequence += 1;
        let (is_snapshot, mut pages) = (record.is_snapshot, Vec::new());
        // Rule LOG-3: a torn write could keep a finalize vote and lose its block or an ancestor.
        let oldest_view = blocks.iter().map(|(_, block)| block.view).min();
        let has_dependent_vote = (record.votes.iter())
            .any(|vote| vote.kind == VoteKind::Finalize && Some(vote.view) >= oldest_view);
        for (digest, block) in blocks {
            self.encode_frame(&Frame::Block(digest, block), &mut pages);
        }
        if is_snapshot {
            (self.file_index, self.offset) = (1 - self.file_index, 0);
        }
        // Once a snapshot is readable, a rotation may overwrite the old copies of its blocks.
        if (is_snapshot || has_dependent_vote) && !pages.is_empty() {
            self.write_pages(&std::mem::take(&mut pages))?;
        }
        self.encode_frame(&Frame::Record(record), &mut pages);
        self.write_pages(&pages)?;
        if is_snapshot {
            self.rotation_offset = 2 * self.offset + ROTATION_SIZE;
        }
        Ok(())
    }

    fn encode_frame(&self, frame: &Frame, pages: &mut Vec<u8>) {
        append_frame(&self.key, self.sequence, &encode(frame), pages);
    }

    fn write_pages(&mut self, pages: &[u8]) -> Result<(), LogError> {
        self.files.write_at(self.file_index, self.offset, pages)?;
        self.files.sync_file(self.file_index)?;
        self.offset += pages.len() as u64;
        Ok(())
    }
}
