//! Checks of fjall's files before it opens them, for the cases that fjall gets wrong.
//!
//! - It does not verify a manifest's checksum, so a flipped bit can hide a file of entries.
//! - It drops the rest of a journal after most kinds of damage, even if those batches were synced.
//! - It refuses a journal in which a power loss has left a hole inside a value.
//! - It reports a truncated file of entries, or a damaged offset in its trailer, only as `EINVAL`.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use fjall::{AbstractTree, KvSeparationOptions, SeqNo};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::sync_marker::{SECTOR_SIZE, SyncMarker, is_zero};
use crate::{StoreError, sync_and_evict};

// The journal format of fjall 3. Integers are little-endian, and unwritten space is zero.
const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
const END_MAGIC: &[u8] = b"FJL\x03";
/// The tag, the item count and the sequence number.
const START_SIZE: usize = 13;
/// The tag, the value type, the compression, the keyspace id and three lengths.
const ITEM_HEADER_SIZE: usize = 21;
/// The trailer of a file of entries. It ends with the offset and the size of the table of contents.
const TRAILER_SIZE: u64 = 38;
/// How long a process that is exiting may keep the store's lock.
const LOCK_TIMEOUT: Duration = Duration::from_millis(200);

/// Checks the store in `directory`, if there is one, and removes a torn batch from its journal.
///
/// It changes no journal of a store that it finds corrupt, so a later call has the same result.
pub fn check_files(directory: &Path) -> Result<(), StoreError> {
    let lock_path = directory.join("lock");
    if !lock_path.try_exists()? {
        if !directory.join("keyspaces").try_exists()? {
            return Ok(());
        }
        File::create(&lock_path)?;
    }
    // Without fjall's lock, the batch that another process is writing would look torn.
    let (lock_file, deadline) = (File::open(lock_path)?, Instant::now() + LOCK_TIMEOUT);
    while let Err(error) = lock_file.try_lock() {
        match error {
            TryLockError::Error(error) => return Err(error.into()),
            TryLockError::WouldBlock if Instant::now() > deadline => {
                return Err(StoreError::Locked);
            }
            TryLockError::WouldBlock => std::thread::sleep(LOCK_TIMEOUT / 10),
        }
    }
    let result = check_manifests(directory).and_then(|()| repair_journals(directory));
    // Closing the file would not release the lock while a forked child shares it.
    lock_file.unlock()?;
    result
}

/// Classifies a failure to open the store in `directory`. `EINVAL` is damage only if a file shows it.
pub(crate) fn classify_open_error(directory: &Path, error: fjall::Error) -> StoreError {
    if let fjall::Error::Io(cause) | fjall::Error::Storage(fjall::LsmError::Io(cause)) = &error
        && cause.kind() == ErrorKind::InvalidInput
        && let Err(error) = check_trailers(directory)
    {
        return error;
    }
    error.into()
}

fn check_trailers(directory: &Path) -> Result<(), StoreError> {
    for keyspace_directory in list_keyspaces(directory)? {
        let [tables, blobs] = ["tables", "blobs"].map(|name| keyspace_directory.join(name));
        for path in [list_directory(&tables)?, list_directory(&blobs)?].concat() {
            let (file, mut offset) = (File::open(&path)?, [0xff; 8]);
            let size = file.metadata()?.len();
            if size >= TRAILER_SIZE {
                file.read_exact_at(&mut offset, size - 16)?;
            }
            if u64::from_le_bytes(offset) > size {
                let detail = format!("the file at path={path:?} has no valid trailer");
                return Err(StoreError::Corrupt { detail });
            }
        }
    }
    Ok(())
}

/// Fails unless the current manifest of each keyspace has the checksum that fjall recorded.
fn check_manifests(directory: &Path) -> Result<(), StoreError> {
    for keyspace_directory in list_keyspaces(directory)? {
        let pointer_path = keyspace_directory.join("current");
        let (version, checksum): (u64, u128) =
            borsh::BorshDeserialize::deserialize(&mut &fs::read(pointer_path)?[..])?;
        let path = keyspace_directory.join(format!("v{version}"));
        if xxh3_128(&fs::read(&path)?) != checksum {
            let detail = format!("the manifest at path={path:?} fails its checksum");
            return Err(StoreError::Corrupt { detail });
        }
    }
    Ok(())
}

/// Truncates the newest journal at its first torn batch, and fails on any other damage.
fn repair_journals(directory: &Path) -> Result<(), StoreError> {
    let parse_id = |path: &Path| {
        path.file_name()?
            .to_str()?
            .strip_suffix(".jnl")?
            .parse()
            .ok()
    };
    let mut journals: Vec<(u64, PathBuf)> = (list_directory(directory)?.into_iter())
        .filter_map(|path| Some((parse_id(&path)?, path)))
        .collect();
    journals.sort();
    let marker = SyncMarker::load(directory)?;
    for (index, (_, path)) in journals.iter().enumerate() {
        let file = File::open(path)?;
        sync_and_evict(&file)?;
        let mut reader = JournalReader {
            file: BufReader::new(file),
            offset: 0,
            batch: Vec::new(),
        };
        reader.skip_valid_batches()?;
        let offset = reader.offset;
        let cause = if index + 1 < journals.len() {
            if reader.is_rest_unwritten()? {
                continue;
            }
            "a later journal exists"
        } else if !(reader.has_unwritten_end()? || marker.is_some() && reader.may_have_hole()) {
            "no unwritten sector explains it"
        } else if let Some(marker) = &marker
            && reader.has_later_marker(marker)?
        {
            "a later marker shows that it was synced"
        } else if let Some(seqno) = reader.seqno()
            && has_flushed_batch(directory, seqno)?
        {
            "a flushed file shows that it was synced"
        } else {
            reader.truncate_journal(path)?;
            break;
        };
        let detail = format!("the journal at path={path:?} is damaged at offset={offset}: {cause}");
        return Err(StoreError::Corrupt { detail });
    }
    Ok(())
}

/// Whether a file has an entry of batch `seqno` or a later one. fjall syncs the journal before each
/// flush. This opens the trees alone, because opening the database would truncate the journal.
fn has_flushed_batch(directory: &Path, seqno: SeqNo) -> Result<bool, StoreError> {
    for path in list_keyspaces(directory)? {
        let open_tree = |has_blobs: bool| {
            lsm_tree::Config::new(&path, Default::default(), Default::default())
                .with_kv_separation(has_blobs.then(KvSeparationOptions::default))
                .open()
        };
        // A copy of a store may lack the directory `blobs` if that was empty.
        let tree = open_tree(path.join("blobs").try_exists()?)
            .or_else(|_| open_tree(true))
            .map_err(|error| classify_open_error(directory, error.into()))?;
        if tree.get_highest_persisted_seqno() >= Some(seqno) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn list_keyspaces(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for path in list_directory(&directory.join("keyspaces"))? {
        // A crash during the creation of a keyspace leaves it without a manifest.
        if fs::metadata(&path)?.is_dir() && path.join("current").try_exists()? {
            paths.push(path);
        }
    }
    Ok(paths)
}

fn list_directory(directory: &Path) -> io::Result<Vec<PathBuf>> {
    match directory.try_exists()? {
        true => (fs::read_dir(directory)?.map(|entry| Ok(entry?.path()))).collect(),
        false => Ok(Vec::new()),
    }
}

struct JournalReader {
    file: BufReader<File>,
    /// Where the current batch starts.
    offset: usize,
    /// What has been read of the current batch.
    batch: Vec<u8>,
}

impl JournalReader {
    fn skip_valid_batches(&mut self) -> io::Result<()> {
        let mut previous_seqno = None;
        loop {
            match self.read_batch() {
                // The checksum does not cover the sequence number.
                Ok(true) if self.seqno() > previous_seqno => previous_seqno = self.seqno(),
                Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error),
                // What is missing at the end of the file counts as unwritten.
                Err(_) => {
                    self.batch.push(0);
                    return Ok(());
                }
                Ok(_) => return Ok(()),
            }
            self.offset += self.batch.len();
            self.batch.clear();
        }
    }

    /// Reads one batch, or up to its first invalid field, and returns whether it is valid.
    fn read_batch(&mut self) -> io::Result<bool> {
        if self.read_integer(1)? != u64::from(START_TAG) {
            return Ok(false);
        }
        let item_count = self.read_integer(4)?;
        self.read_bytes(size_of::<SeqNo>() as u64)?;
        for _ in 0..item_count {
            if self.read_integer(1)? != u64::from(ITEM_TAG) {
                return Ok(false);
            }
            // The value type, the compression, which is always off, and the keyspace id.
            self.read_bytes(10)?;
            let key_length = self.read_integer(2)?;
            let value_length = self.read_integer(4)?;
            if self.read_integer(4)? != value_length {
                return Ok(false);
            }
            self.read_bytes(key_length + value_length)?;
        }
        let checksum = xxh3_64(&self.batch[START_SIZE..]);
        if self.read_integer(1)? != u64::from(END_TAG) {
            return Ok(false);
        }
        let stored_checksum = self.read_integer(8)?;
        Ok(self.read_bytes(END_MAGIC.len() as u64)? == END_MAGIC && stored_checksum == checksum)
    }

    fn read_bytes(&mut self, length: u64) -> io::Result<&[u8]> {
        let start = self.batch.len();
        match (&mut self.file).take(length).read_to_end(&mut self.batch)? as u64 == length {
            true => Ok(&self.batch[start..]),
            false => Err(ErrorKind::UnexpectedEof.into()),
        }
    }

    fn read_integer(&mut self, length: u64) -> io::Result<u64> {
        let bytes = self.read_bytes(length)?.iter().rev();
        Ok(bytes.fold(0, |value, &byte| value << 8 | u64::from(byte)))
    }

    /// Returns the batch's sequence number if the byte after it was written.
    fn seqno(&self) -> Option<SeqNo> {
        let (start, rest) = self.batch.split_at_checked(START_SIZE)?;
        let seqno = SeqNo::from_le_bytes(*start.last_chunk()?);
        (rest.first() == Some(&ITEM_TAG)).then_some(seqno)
    }

    /// Whether the sector is zero from the last byte that was read of the invalid batch.
    fn has_unwritten_end(&mut self) -> io::Result<bool> {
        let end = self.offset + self.batch.len();
        let mut last_bytes = self.batch[self.batch.len() - 1..].to_vec();
        let padding = end.next_multiple_of(SECTOR_SIZE) - end;
        ((&mut self.file).take(padding as u64)).read_to_end(&mut last_bytes)?;
        Ok(is_zero(&last_bytes))
    }

    /// Whether a sector of the invalid batch ends in a zero, as one does whose last write was lost.
    /// Many synced batches have such a sector too, so only a journal with markers may rely on this.
    fn may_have_hole(&self) -> bool {
        let first_index = SECTOR_SIZE - 1 - self.offset % SECTOR_SIZE;
        (self.batch.iter().skip(first_index).step_by(SECTOR_SIZE)).any(|&byte| byte == 0)
    }

    /// Whether a sync marker starts after the start of the invalid batch, which may itself be one.
    fn has_later_marker(&mut self, marker: &SyncMarker) -> io::Result<bool> {
        let own_token_offset =
            self.offset + START_SIZE + ITEM_HEADER_SIZE + SyncMarker::PREFIX_SIZE;
        self.file
            .seek(SeekFrom::Start(own_token_offset as u64 + 1))?;
        marker.is_in(&mut self.file)
    }

    /// Whether only zeros follow the last valid batch.
    fn is_rest_unwritten(&mut self) -> io::Result<bool> {
        self.file.seek(SeekFrom::Start(self.offset as u64))?;
        while !self.file.fill_buf()?.is_empty() {
            if !is_zero(self.file.buffer()) {
                return Ok(false);
            }
            self.file.consume(self.file.buffer().len());
        }
        Ok(true)
    }

    /// Removes all written bytes after the last valid batch. fjall removes the unwritten ones.
    fn truncate_journal(&mut self, path: &Path) -> io::Result<()> {
        if self.is_rest_unwritten()? {
            return Ok(());
        }
        let (offset, seqno) = (self.offset, self.seqno());
        tracing::warn!(
            ?path,
            offset,
            seqno,
            "truncating the journal at a torn batch"
        );
        let file = File::options().write(true).open(path)?;
        file.set_len(offset as u64)?;
        file.sync_all()
    }
}
