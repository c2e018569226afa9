//! The files of permanent tables. They are derived data, so no failure here is an error.
//!
//! A file is a list of sections that are read separately. It starts with the 64-bit offsets of all
//! sections and of its end. A section is Borsh, followed by a BLAKE3 checksum that also covers the
//! network, the geometry, the file's name and the section's index.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    path::PathBuf,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{chain::ShardId, digest::Digest};

const FILE_EXTENSION: &str = "v2";
/// The extensions of the files of earlier releases, and of interrupted writes.
const OBSOLETE_EXTENSIONS: [&str; 2] = ["v1", "tmp"];
/// The tag tables of release 0.3.0, whose successors need only the notes files, and the tails of an
/// earlier process, whose blocks a recovery may have abandoned.
const OBSOLETE_PREFIXES: [&str; 2] = ["tags-", "tail-"];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub(super) enum FileName {
    /// The sections are a page's summary, its note table and its index.
    Notes { page_index: u64 },
    /// The sections are the payer tables of a page, by shard.
    PayerRecords { page_index: u64 },
    /// The sections are the header and the rows of the tag table that a page closed.
    Tags { page_index: u64, day: u64 },
    /// The sections are the note table, the index and the payer table of a page of a shard's tail.
    Tail { shard: ShardId, page_index: u64 },
}

/// The directory in which a gateway keeps its permanent tables.
pub struct TableDirectory(PathBuf);

/// Without a directory, every read misses and every write is dropped.
pub(super) struct TableFiles {
    directory: Option<TableDirectory>,
    checksum_key: Digest,
    /// The damaged files that have not been written again.
    unrepaired_files: Mutex<BTreeSet<FileName>>,
    pub damaged_file_count: AtomicU64,
    pub failed_write_count: AtomicU64,
}

impl TableDirectory {
    /// Opens or creates the directory at `path`, and removes the files of other format versions.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        match fs::create_dir_all(&path) {
            // The first write that finds free space creates it.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => return Ok(Self(path)),
            result => result?,
        }
        for entry in fs::read_dir(&path)? {
            let entry = entry?;
            let file_path = entry.path();
            let extension = file_path.extension().unwrap_or_default();
            if OBSOLETE_EXTENSIONS
                .iter()
                .any(|&obsolete| extension == obsolete)
                || (OBSOLETE_PREFIXES.iter())
                    .any(|prefix| entry.file_name().to_string_lossy().starts_with(prefix))
            {
                fs::remove_file(file_path)?;
            }
        }
        Ok(Self(path))
    }

    fn get_path(&self, name: FileName) -> PathBuf {
        let stem = match name {
            FileName::Notes { page_index } => format!("notes-{page_index}"),
            FileName::PayerRecords { page_index } => format!("payer-records-{page_index}"),
            FileName::Tags { page_index, day } => format!("tag-buckets-{page_index}-{day}"),
            FileName::Tail { shard, page_index } => format!("tail-{}-{page_index}", shard.0),
        };
        self.0.join(stem).with_extension(FILE_EXTENSION)
    }

    fn read_section(&self, name: FileName, section_index: usize) -> io::Result<Vec<u8>> {
        let mut file = File::open(self.get_path(name))?;
        file.seek(SeekFrom::Start((section_index * size_of::<u64>()) as u64))?;
        let (start, end) = <(u64, u64)>::deserialize_reader(&mut file)?;
        if start > end || end > file.metadata()?.len() {
            return Err(io::Error::other("a section is outside the file"));
        }
        let mut section = vec![0; (end - start) as usize];
        file.seek(SeekFrom::Start(start))?;
        file.read_exact(&mut section)?;
        Ok(section)
    }

    fn write_file(&self, name: FileName, sections: &[Vec<u8>]) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        let mut file = tempfile::Builder::new()
            .suffix(".tmp")
            .tempfile_in(&self.0)?;
        let mut offset = (sections.len() + 1) * size_of::<u64>();
        let mut header = (offset as u64).to_le_bytes().to_vec();
        for section in sections {
            offset += section.len();
            header.extend((offset as u64).to_le_bytes());
        }
        for part in std::iter::once(&header).chain(sections) {
            file.write_all(part)?;
        }
        file.as_file().sync_data()?;
        file.persist(self.get_path(name))?;
        Ok(())
    }
}

pub(super) fn encode_section(value: &impl BorshSerialize) -> Vec<u8> {
    let size = borsh::object_length(value).expect("an in-memory value has a length");
    let mut section = Vec::with_capacity(size + blake3::OUT_LEN);
    value
        .serialize(&mut section)
        .expect("writing to a Vec cannot fail");
    section
}

impl TableFiles {
    pub fn new(directory: Option<TableDirectory>, checksum_key: Digest) -> Self {
        Self {
            directory,
            checksum_key,
            unrepaired_files: Mutex::default(),
            damaged_file_count: AtomicU64::new(0),
            failed_write_count: AtomicU64::new(0),
        }
    }

    fn lock_unrepaired_files(&self) -> MutexGuard<'_, BTreeSet<FileName>> {
        self.unrepaired_files.lock().expect("no holder panics")
    }

    /// Returns the page of each damaged file that has not been written again.
    pub fn list_unrepaired_pages(&self) -> Vec<u64> {
        let get_page_index = |name: &FileName| match *name {
            FileName::Notes { page_index }
            | FileName::PayerRecords { page_index }
            | FileName::Tags { page_index, .. } => Some(page_index),
            FileName::Tail { .. } => None,
        };
        self.lock_unrepaired_files()
            .iter()
            .filter_map(get_page_index)
            .collect()
    }

    fn compute_checksum(&self, name: FileName, section_index: usize, value: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.checksum_key.0);
        hasher
            .update(value)
            .update(&encode_section(&(name, section_index)))
            .finalize()
    }

    /// Returns `None` if the file is missing or damaged. A damaged file is counted once.
    pub fn read_section<T: BorshDeserialize>(
        &self,
        name: FileName,
        section_index: usize,
    ) -> Option<T> {
        borsh::from_slice(&self.read_bytes(name, section_index)?).ok()
    }

    /// Returns the number of sections that the file claims, or 0. The first one fails its checksum if that
    /// is wrong.
    pub fn count_sections(&self, name: FileName) -> usize {
        let read_offset = |directory: &TableDirectory| {
            u64::deserialize_reader(&mut File::open(directory.get_path(name)).ok()?).ok()
        };
        let first_offset = self.directory.as_ref().and_then(read_offset);
        (first_offset.unwrap_or(0) as usize / size_of::<u64>()).saturating_sub(1)
    }

    /// Tells whether the file has `section_count` intact sections.
    pub fn verify_file(&self, name: FileName, section_count: usize) -> bool {
        (0..section_count).all(|index| self.read_bytes(name, index).is_some())
    }

    fn read_bytes(&self, name: FileName, section_index: usize) -> Option<Vec<u8>> {
        let directory = self.directory.as_ref()?;
        let result = directory
            .read_section(name, section_index)
            .and_then(|mut section| {
                let checksum = section.split_off(section.len().saturating_sub(blake3::OUT_LEN));
                (self.compute_checksum(name, section_index, &section) == *checksum)
                    .then_some(section)
                    .ok_or_else(|| io::Error::other("a checksum does not match"))
            });
        if let Err(error) = &result
            && !matches!(
                error.kind(),
                io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
            )
            && self.lock_unrepaired_files().insert(name)
        {
            let path = directory.get_path(name);
            self.damaged_file_count.fetch_add(1, Ordering::Relaxed);
            tracing::error!(?path, %error, "a table file is damaged; rebuilding it from the archive");
        }
        result.ok()
    }

    /// Removes a file of a tail. If that fails, the next start removes it.
    pub fn remove_file(&self, name: FileName) {
        if let Some(directory) = &self.directory {
            drop(fs::remove_file(directory.get_path(name)));
        }
        self.lock_unrepaired_files().remove(&name);
    }

    /// Stores a file atomically, and returns whether that succeeded. A failure is counted.
    pub fn write_file(
        &self,
        name: FileName,
        encode_sections: impl FnOnce() -> Vec<Vec<u8>>,
    ) -> bool {
        let Some(directory) = &self.directory else {
            return false;
        };
        let mut sections = encode_sections();
        for (section_index, section) in sections.iter_mut().enumerate() {
            let checksum = self.compute_checksum(name, section_index, section);
            section.extend(checksum.as_bytes());
        }
        let result = directory.write_file(name, &sections);
        if let Err(error) = &result {
            let failure_count = self.failed_write_count.fetch_add(1, Ordering::Relaxed) + 1;
            if failure_count.is_power_of_two() {
                let path = directory.get_path(name);
                tracing::error!(?path, %error, failure_count, "cannot write a table file; building its tables on request");
            }
        } else {
            self.lock_unrepaired_files().remove(&name);
        }
        result.is_ok()
    }
}
