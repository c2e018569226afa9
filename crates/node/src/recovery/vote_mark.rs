//! The vote high-water mark, which is stored beside the key and outlives the data directory.

use crate::consensus::Vote;
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_consensus::Viewable;
use commonware_utils::sync::Mutex;
use std::{
    collections::VecDeque,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

const MAX_RECENT_VOTE_COUNT: usize = 48;
/// One disk sector, so that an overwrite is atomic.
const RECORD_SIZE: usize = 512;
const CHECKSUM_SIZE: usize = blake3::OUT_LEN;
const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum VoteKind {
    Notarize,
    Nullify,
    Finalize,
}

/// Identifies one of a node's votes: an honest node signs each at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteId {
    pub view: u64,
    pub kind: VoteKind,
}

impl From<&Vote> for VoteId {
    fn from(vote: &Vote) -> Self {
        let kind = match vote {
            Vote::Notarize(_) => VoteKind::Notarize,
            Vote::Nullify(_) => VoteKind::Nullify,
            Vote::Finalize(_) => VoteKind::Finalize,
        };
        let view = vote.view().get();
        Self { view, kind }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteMark {
    /// No vote above this view has left the node. Release 0.1.0 stored a bound up to 16 views higher.
    pub marked_view: u64,
    /// Every vote above this view that has left the node is in `recent_votes`.
    pub evicted_view: u64,
    /// The newest votes, oldest first.
    pub recent_votes: VecDeque<VoteId>,
    /// Rule RESUME-1: the node signs nothing below this view, and only a nullify vote in it. In a record
    /// without this field, the padding reads as 0.
    pub resume_view: u64,
}

impl VoteMark {
    /// Returns the mark of a node that has not voted above `view`.
    pub fn new(view: u64) -> Self {
        Self {
            marked_view: view,
            evicted_view: view,
            recent_votes: VecDeque::new(),
            resume_view: 0,
        }
    }

    /// Returns the mark of a node that gives up its lost votes, and resumes in `resume_view`.
    pub fn for_resume(resume_view: u64) -> Self {
        Self {
            resume_view,
            ..Self::new(resume_view)
        }
    }

    /// Returns the lowest view with no vote above it and no finalize vote in it.
    pub fn open_view(&self) -> u64 {
        let get_view = |vote: &VoteId| vote.view + u64::from(vote.kind == VoteKind::Finalize);
        (self.recent_votes.iter().map(get_view)).fold(self.evicted_view, u64::max)
    }

    /// Whether this mark was written after `vote` was sent.
    pub fn covers_vote(&self, vote: VoteId) -> bool {
        vote.view <= self.evicted_view || self.recent_votes.contains(&vote)
    }

    /// Adds `vote`, and tells whether the mark changed and must be synced before the vote is sent.
    pub fn add_vote(&mut self, vote: VoteId) -> bool {
        if self.recent_votes.contains(&vote) {
            return false;
        }
        if self.recent_votes.len() == MAX_RECENT_VOTE_COUNT
            && let Some(evicted) = self.recent_votes.pop_front()
        {
            self.evicted_view = self.evicted_view.max(evicted.view);
        }
        self.recent_votes.push_back(vote);
        self.marked_view = self.marked_view.max(vote.view);
        true
    }

    /// Returns `None` if there is no record or if it is damaged.
    pub fn load(storage: &dyn MarkStorage) -> io::Result<Option<Self>> {
        Ok(storage.read_record()?.and_then(|record| {
            let (checksum, payload) = record.split_at_checked(CHECKSUM_SIZE)?;
            let (&version, mut fields) = payload.split_first()?;
            if blake3::hash(payload).as_bytes() != checksum || version != FORMAT_VERSION {
                return None;
            }
            Self::deserialize(&mut fields).ok()
        }))
    }

    /// Overwrites the record with one that [`Self::load`] reads as damaged.
    pub fn erase(storage: &dyn MarkStorage) -> io::Result<()> {
        storage.write_record(&[0; RECORD_SIZE])
    }

    pub fn save(&self, storage: &dyn MarkStorage) -> io::Result<()> {
        let mut record = [0; RECORD_SIZE];
        let (checksum, payload) = record.split_at_mut(CHECKSUM_SIZE);
        borsh::to_writer(&mut *payload, &(FORMAT_VERSION, self))?;
        checksum.copy_from_slice(blake3::hash(payload).as_bytes());
        storage.write_record(&record)
    }
}

/// Holds the one record of a vote mark.
pub trait MarkStorage: Send + Sync {
    /// Returns the record, or `None` if none was ever written.
    fn read_record(&self) -> io::Result<Option<Vec<u8>>>;
    /// Replaces and syncs the record. Its size never changes.
    fn write_record(&self, record: &[u8]) -> io::Result<()>;
}

/// The file `<key_file>.votes`. It is overwritten in place, which also works on a full disk.
pub(crate) struct MarkFile {
    path: PathBuf,
    file: Mutex<Option<File>>,
}

impl MarkFile {
    pub fn new(key_file: &Path) -> Self {
        Self {
            path: key_file.with_added_extension("votes"),
            file: Mutex::new(None),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    fn open_file(&self) -> io::Result<File> {
        let mut options = File::options();
        let file = options.create(true).write(true).mode(0o600);
        let file = file.open(&self.path)?;
        file.set_len(RECORD_SIZE as u64)?;
        let path = std::path::absolute(&self.path)?;
        File::open(path.parent().unwrap_or(&path))?.sync_all()?;
        Ok(file)
    }
}

impl MarkStorage for MarkFile {
    fn read_record(&self) -> io::Result<Option<Vec<u8>>> {
        match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    fn write_record(&self, record: &[u8]) -> io::Result<()> {
        let mut slot = self.file.lock();
        let file = match &mut *slot {
            Some(file) => file,
            None => slot.insert(self.open_file()?),
        };
        file.write_all_at(record, 0)?;
        file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_vote(view: u64) -> VoteId {
        let kind = VoteKind::Nullify;
        VoteId { view, kind }
    }

    #[test]
    fn every_new_vote_changes_the_mark() {
        let mut mark = VoteMark::new(0);
        let rows = [(1, true), (1, false), (17, true), (18, true), (900, true)];
        for (view, expected) in rows {
            assert_eq!(mark.add_vote(create_vote(view)), expected, "view={view}");
            assert_eq!(mark.marked_view, view);
        }
    }

    #[test]
    fn the_open_view_is_above_every_finalize_vote() {
        let mut mark = VoteMark::for_resume(5);
        assert_eq!(mark.open_view(), 5);
        let rows = [
            (7, VoteKind::Notarize, 7),
            (7, VoteKind::Finalize, 8),
            (6, VoteKind::Nullify, 8),
        ];
        for (view, kind, expected) in rows {
            mark.add_vote(VoteId { view, kind });
            assert_eq!(mark.open_view(), expected);
        }
    }

    #[test]
    fn reads_a_full_record_of_the_first_release() {
        let recent_votes: VecDeque<_> = (53..=100).map(create_vote).collect();
        let mut payload = borsh::to_vec(&(1_u8, 116_u64, 52_u64, &recent_votes)).unwrap();
        payload.resize(RECORD_SIZE - CHECKSUM_SIZE, 0);
        let storage = crate::testing::MemoryMark::default();
        let record = [blake3::hash(&payload).as_bytes(), &payload[..]].concat();
        storage.write_record(&record).unwrap();
        let expected = VoteMark {
            marked_view: 116,
            evicted_view: 52,
            recent_votes,
            resume_view: 0,
        };
        assert_eq!(VoteMark::load(&storage).unwrap(), Some(expected));
    }

    #[test]
    fn reads_a_file_that_the_first_release_wrote() {
        let record = include_bytes!("../../../cli/tests/fixtures/v1/node.key.votes");
        let storage = crate::testing::MemoryMark::default();
        storage.write_record(record).unwrap();
        let mark = VoteMark::load(&storage).unwrap().unwrap();
        let views = [mark.marked_view, mark.evicted_view, mark.resume_view];
        assert_eq!((views, mark.recent_votes.len()), ([51, 8, 0], 48));
        let (view, kind) = (46, VoteKind::Finalize);
        assert_eq!(mark.recent_votes.back(), Some(&VoteId { view, kind }));
    }

    #[test]
    fn full_mark_round_trips_and_any_damaged_byte_is_detected() {
        let directory = tempfile::tempdir().unwrap();
        let file = MarkFile::new(&directory.path().join("node.key"));
        assert_eq!(VoteMark::load(&file).unwrap(), None);
        let mut mark = VoteMark::for_resume(1);
        for view in 1..200 {
            mark.add_vote(create_vote(view));
        }
        assert!((1..200).all(|view| mark.covers_vote(create_vote(view))));
        assert!(!mark.covers_vote(create_vote(200)));
        mark.save(&file).unwrap();
        assert_eq!(VoteMark::load(&file).unwrap(), Some(mark));

        let record = fs::read(file.path()).unwrap();
        for index in 0..record.len() {
            let mut damaged = record.clone();
            damaged[index] ^= 1;
            fs::write(file.path(), damaged).unwrap();
            assert_eq!(VoteMark::load(&file).unwrap(), None, "index={index}");
        }
    }
}
