//! Checks of fjall's files before it opens them, for the cases that fjall gets wrong.
//!
//! - It does not verify a manifest's checksum, so a flipped bit can hide a file of entries.
//! - It drops the rest of a journal after most kinds of damage, even if those batches were synced.
//! - It refuses a journal in which a power loss has left a hole inside a value.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use fjall::SeqNo;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::StoreError;

/// The unit in which a disk keeps or loses a write.
const SECTOR_SIZE: usize = 512;
// The journal format of fjall 3. Integers are little-endian, and unwritten space is zero.
const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
const END_MAGIC: &[u8] = b"FJL\x03";
/// The tag, the item count and the sequence number.
const START_SIZE: usize = 13;
/// How long a process that is exiting may keep the store's lock.
const LOCK_TIMEOUT: Duration = Duration::from_millis(200);

/// Checks the store in `directory`, if there is one, and removes a torn batch from its journal.
///
/// Returns the sequence number of that batch, if it is readable. fjall syncs the journal before
/// each flush, so the store is corrupt if a file has an entry of that batch or a later one.
pub(crate) fn check_files(directory: &Path) -> Result<Option<SeqNo>, StoreError> {
    let lock_path = directory.join("lock");
    if !lock_path.try_exists()? {
        return Ok(None);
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

/// Fails unless the current manifest of each keyspace has the checksum that fjall recorded.
fn check_manifests(directory: &Path) -> Result<(), StoreError> {
    for keyspace_directory in list_directory(&directory.join("keyspaces"))? {
        let pointer_path = keyspace_directory.join("current");
        // A crash during the creation of a keyspace leaves none.
        if !pointer_path.is_file() {
            continue;
        }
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
fn repair_journals(directory: &Path) -> Result<Option<SeqNo>, StoreError> {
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
    for (index, (_, path)) in journals.iter().enumerate() {
        let mut reader = JournalReader {
            file: BufReader::new(File::open(path)?),
            offset: 0,
            batch: Vec::new(),
        };
        reader.skip_valid_batches()?;
        let offset = reader.offset;
        if index + 1 == journals.len() {
            if reader.is_batch_torn()? {
                if reader.batch.len() > 1 {
                    let file = File::options().write(true).open(path)?;
                    file.set_len(offset as u64)?;
                    file.sync_all()?;
                }
                return Ok(reader.get_seqno());
            }
        } else if reader.is_rest_unwritten()? {
            continue;
        }
        let detail = format!("the journal at path={path:?} is damaged at offset={offset}");
        return Err(StoreError::Corrupt { detail });
    }
    Ok(None)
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
                Ok(true) if self.get_seqno() > previous_seqno => previous_seqno = self.get_seqno(),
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
        if self.read_integer(1)? != START_TAG.into() {
            return Ok(false);
        }
        let item_count = self.read_integer(4)?;
        self.read_bytes(size_of::<SeqNo>() as u64)?;
        for _ in 0..item_count {
            if self.read_integer(1)? != ITEM_TAG.into() {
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
        if self.read_integer(1)? != END_TAG.into() {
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
    fn get_seqno(&self) -> Option<SeqNo> {
        let (start, rest) = self.batch.split_at_checked(START_SIZE)?;
        let seqno = SeqNo::from_le_bytes(*start.last_chunk()?);
        (rest.first() == Some(&ITEM_TAG)).then_some(seqno)
    }

    /// Whether an unwritten sector, or the unwritten end of one, can explain the invalid batch.
    fn is_batch_torn(&mut self) -> io::Result<bool> {
        let end = self.offset + self.batch.len();
        let mut last_bytes = self.batch[self.batch.len() - 1..].to_vec();
        let padding = end.next_multiple_of(SECTOR_SIZE) - end;
        ((&mut self.file).take(padding as u64)).read_to_end(&mut last_bytes)?;
        let unaligned_count = self.offset.next_multiple_of(SECTOR_SIZE) - self.offset;
        let sectors = self.batch.get(unaligned_count..).unwrap_or_default();
        Ok(is_zero(&last_bytes) || sectors.chunks_exact(SECTOR_SIZE).any(is_zero))
    }

    fn is_rest_unwritten(&mut self) -> io::Result<bool> {
        while is_zero(&self.batch) && !self.file.fill_buf()?.is_empty() {
            self.batch = self.file.buffer().to_vec();
            self.file.consume(self.batch.len());
        }
        Ok(is_zero(&self.batch))
    }
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}
