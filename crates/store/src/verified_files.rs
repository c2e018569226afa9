//! Compares each file of the state table with the checksum in fjall's manifest, once.
//!
//! fjall verifies only the blocks that it reads, so it accepts a valid file of another store under the
//! same name. Reading all files at each open would take time in proportion to the state. The store
//! therefore lists the files that it has verified, with their inodes and times. Writing, replacing or
//! restoring a file changes those, and the next open reads that file again.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{AbstractTree, Keyspace};
use shardnote_protocol::encoding::{decode, encode};
use xxhash_rust::xxh3::Xxh3Default;

use crate::StoreError;

const LIST_FILE_NAME: &str = "verified_files";
const CHUNK_SIZE: usize = 16 << 10;

/// A file as it was when it had `checksum`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct FileIdentity {
    checksum: u128,
    inode: u64,
    size: u64,
    /// In seconds and nanoseconds. Unlike the modification time, no program can set it.
    change_time: (i64, i64),
}

pub(crate) struct VerifiedFiles {
    list_path: PathBuf,
    identities: BTreeSet<FileIdentity>,
}

impl VerifiedFiles {
    /// Reads the list in `directory`. A missing or damaged entry only makes its file be read again, so
    /// the list needs no sync and no checksum.
    pub fn load(directory: &Path) -> Self {
        let list_path = directory.join(LIST_FILE_NAME);
        let identities = (fs::read(&list_path).ok()).and_then(|bytes| decode(&bytes).ok());
        Self {
            list_path,
            identities: identities.unwrap_or_default(),
        }
    }

    /// Verifies the files of `keyspace` that are not listed, or have changed. It calls `may_continue`
    /// after each chunk, and lists no further file once that returns false.
    pub fn verify_files(
        &mut self,
        keyspace: &Keyspace,
        mut may_continue: impl FnMut() -> bool,
    ) -> Result<(), StoreError> {
        // The version keeps a compaction from deleting its files.
        let (version, mut identities) = (keyspace.tree.current_version(), BTreeSet::new());
        let mut is_running = true;
        for table in version.iter_tables() {
            let (path, metadata) = (&*table.path, fs::metadata(&*table.path)?);
            let identity = FileIdentity {
                checksum: table.checksum().into_u128(),
                inode: metadata.ino(),
                size: metadata.size(),
                change_time: (metadata.ctime(), metadata.ctime_nsec()),
            };
            if !self.identities.contains(&identity) {
                is_running = is_running && verify_file(path, identity.checksum, &mut may_continue)?;
                if !is_running {
                    continue;
                }
            }
            identities.insert(identity);
        }
        if identities != self.identities {
            self.identities = identities;
            // A full disk must not keep the store from opening.
            if let Err(error) = self.write_list() {
                tracing::warn!(%error, path = ?self.list_path, "cannot list the verified files");
            }
        }
        Ok(())
    }

    fn write_list(&self) -> std::io::Result<()> {
        let temporary_path = self.list_path.with_extension("new");
        fs::write(&temporary_path, encode(&self.identities))?;
        fs::rename(temporary_path, &self.list_path)
    }
}

/// Returns false if `may_continue` has ended the read.
fn verify_file(
    path: &Path,
    checksum: u128,
    may_continue: &mut impl FnMut() -> bool,
) -> Result<bool, StoreError> {
    let (mut file, mut hasher, mut chunk) =
        (File::open(path)?, Xxh3Default::new(), [0; CHUNK_SIZE]);
    while let length @ 1.. = file.read(&mut chunk)? {
        hasher.update(&chunk[..length]);
        if !may_continue() {
            return Ok(false);
        }
    }
    if hasher.digest128() != checksum {
        let detail =
            format!("the file at path={path:?} does not have the checksum in its manifest");
        return Err(StoreError::Corrupt { detail });
    }
    Ok(true)
}
