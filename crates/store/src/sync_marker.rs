//! The batch that follows each sync in the journal, and proves that all earlier bytes were synced.
//!
//! The marker itself needs no sync: it is written only after the sync has returned, so it is true
//! whenever it reaches the disk. Damage hides the batch boundaries, so recovery searches the raw
//! bytes for it. Clients choose some of those bytes, so a marker holds a secret token of its store.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;

/// The unit in which a disk keeps or loses a write.
pub(crate) const SECTOR_SIZE: usize = 512;
const TOKEN_FILE_NAME: &str = "sync_token";
const TOKEN_SIZE: usize = 16;
const SEARCH_CHUNK_SIZE: usize = 64 << 10;

/// The marker of one store.
pub(crate) struct SyncMarker {
    token: [u8; TOKEN_SIZE],
}

impl SyncMarker {
    /// The key of the marker's only entry, which is in [`crate::Table::Metadata`].
    pub const KEY: &[u8] = b"store_journal_sync_marker";
    /// The bytes of the key and the value that precede the token.
    pub const PREFIX_SIZE: usize = Self::KEY.len() + SECTOR_SIZE;

    /// Returns `None` if the store in `directory` has no token yet, as in format version 1.
    pub fn load(directory: &Path) -> io::Result<Option<Self>> {
        let bytes = match fs::read(directory.join(TOKEN_FILE_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        // A power loss during `load_or_create` can leave a short or a zeroed file.
        let token = bytes
            .try_into()
            .ok()
            .filter(|token: &[_; _]| !is_zero(token));
        Ok(token.map(|token| Self { token }))
    }

    /// The caller must hold the lock of the store in `directory`.
    pub fn load_or_create(directory: &Path) -> io::Result<Self> {
        if let Some(marker) = Self::load(directory)? {
            return Ok(marker);
        }
        let token: [u8; TOKEN_SIZE] = rand::random();
        let mut file = File::create(directory.join(TOKEN_FILE_NAME))?;
        file.write_all(&token)?;
        file.sync_all()?;
        File::open(directory)?.sync_all()?;
        Ok(Self { token })
    }

    /// The padding keeps the token out of the last sector of the synced batch, so that one damaged
    /// sector cannot destroy both.
    pub fn build_value(&self) -> Vec<u8> {
        [&[0xff; SECTOR_SIZE][..], &self.token].concat()
    }

    /// Whether the token is anywhere in the rest of `reader`.
    pub fn is_in(&self, mut reader: impl Read) -> io::Result<bool> {
        let mut buffer = Vec::new();
        while ((&mut reader).take(SEARCH_CHUNK_SIZE as u64)).read_to_end(&mut buffer)? > 0 {
            if !is_zero(&buffer) && buffer.windows(TOKEN_SIZE).any(|bytes| bytes == self.token) {
                return Ok(true);
            }
            buffer.drain(..buffer.len().saturating_sub(TOKEN_SIZE - 1));
        }
        Ok(false)
    }
}

/// Has no early exit, so that it is vectorized: a new journal has 64 MiB of zeros.
pub(crate) fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |bits, byte| bits | byte) == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_token_across_the_boundary_of_two_chunks() {
        let marker = SyncMarker { token: [9; _] };
        for offset in SEARCH_CHUNK_SIZE - TOKEN_SIZE..=SEARCH_CHUNK_SIZE {
            let bytes = [&vec![0; offset][..], &marker.token].concat();
            assert!(marker.is_in(&bytes[..]).unwrap(), "offset={offset}");
            assert!(!marker.is_in(&bytes[..bytes.len() - 1]).unwrap());
        }
    }
}
