//! The storage that simplex and marshal see. All files are in memory, and each has its own instance:
//! marshal's is volatile, and simplex's is backed by the log.

use crate::{
    log::{JournalFiles, Log},
    peers::PeerTable,
    runtime::{Runtime, run_blocking},
};
use bytes::BufMut;
use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, Storage,
    WriteOptions,
    buffer::paged::{CacheRef, page_size},
};
use commonware_utils::{NZUsize, sync::Mutex};
use futures::future::BoxFuture;
use std::{collections::BTreeMap, num::NonZeroUsize, ops::RangeInclusive, sync::Arc};
use tokio::sync::OwnedMutexGuard;

pub(crate) const BUFFER_SIZE: NonZeroUsize = NZUsize!(32 << 10);
/// The only partition in simplex's storage.
pub(crate) const JOURNAL_PARTITION: &str = "journal";

/// The page size is part of the format of the journal files in the log.
pub(crate) fn create_page_cache() -> CacheRef {
    CacheRef::new(page_size(4096), NZUsize!(64))
}

type Contents = Arc<Mutex<Vec<u8>>>;

#[derive(Default)]
pub(crate) struct MemoryStorage {
    /// The files by partition and name.
    partitions: Mutex<BTreeMap<String, BTreeMap<Vec<u8>, Contents>>>,
    backing: Option<Arc<Backing>>,
}

pub(crate) struct MemoryBlob {
    name: Vec<u8>,
    contents: Contents,
    backing: Option<Arc<Backing>>,
}

/// Receives every synced or removed file.
struct Backing {
    log: Arc<Log>,
    sync_log: Box<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>,
    _guard: OwnedMutexGuard<()>,
}

/// Never returns after a failure, which stops the node through [`Log::wait_for_failure`].
async fn sync_log(context: impl Runtime, log: Arc<Log>, peers: Arc<PeerTable>) {
    let start_time = context.current();
    peers.set_local_sync_start(Some(start_time));
    if run_blocking(&context, move || log.sync_changes())
        .await
        .is_err()
    {
        return std::future::pending().await;
    }
    peers.record_local_sync((context.current().duration_since(start_time)).unwrap_or_default());
}

impl MemoryStorage {
    /// Returns a volatile storage with `files` in [`JOURNAL_PARTITION`].
    pub fn from_journal(files: JournalFiles) -> Self {
        let files = (files.into_iter()).map(|(name, bytes)| (name, Arc::new(Mutex::new(bytes))));
        Self {
            partitions: Mutex::new([(JOURNAL_PARTITION.to_owned(), files.collect())].into()),
            backing: None,
        }
    }

    /// Returns the storage of simplex, once that of the previous run has been dropped.
    pub async fn open_journal(context: impl Runtime, log: Arc<Log>, peers: Arc<PeerTable>) -> Self {
        let backing = Backing {
            _guard: log.journal_lock.clone().lock_owned().await,
            log: log.clone(),
            sync_log: Box::new(move || {
                Box::pin(sync_log(context.child("sync"), log.clone(), peers.clone()))
            }),
        };
        // Simplex repeats a replayed nullify vote without a sync, and the previous run may have been
        // stopped before its own.
        (backing.sync_log)().await;
        let storage = Self::from_journal(backing.log.copy_journal());
        Self {
            backing: Some(Arc::new(backing)),
            ..storage
        }
    }
}

impl Storage for MemoryStorage {
    type Blob = MemoryBlob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(MemoryBlob, u64, BlobVersion), Error> {
        let mut partitions = self.partitions.lock();
        let files = partitions.entry(partition.to_owned()).or_default();
        let blob = MemoryBlob {
            name: name.to_vec(),
            contents: files.entry(name.to_vec()).or_default().clone(),
            backing: self.backing.clone(),
        };
        let size = blob.contents.lock().len() as u64;
        Ok((blob, size, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let mut partitions = self.partitions.lock();
        let files = partitions.entry(partition.to_owned()).or_default();
        let is_selected = |key: &Vec<u8>, _: &mut _| name.is_none_or(|name| name == key);
        for (name, _) in files.extract_if(.., is_selected) {
            if let Some(backing) = &self.backing {
                backing.log.set_journal_file(&name, None);
            }
        }
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let partitions = self.partitions.lock();
        let files = partitions.get(partition);
        let files = files.ok_or_else(|| Error::PartitionMissing(partition.to_owned()))?;
        Ok(files.keys().cloned().collect())
    }
}

impl Blob for MemoryBlob {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let (contents, range) = (
            self.contents.lock(),
            offset as usize..offset as usize + length,
        );
        let bytes = contents.get(range).ok_or(Error::BlobInsufficientLength)?;
        // Commonware's journals read into single buffers, so there is no chunk layout to preserve.
        let mut buffer = buffers.into().coalesce();
        buffer.clear();
        buffer.put_slice(bytes);
        Ok(buffer.into())
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let buffer = IoBufMut::with_capacity(length);
        self.read_at_buf(offset, length, buffer, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        {
            let (bytes, mut contents) = (buffers.into().coalesce(), self.contents.lock());
            let range = offset as usize..offset as usize + bytes.len();
            let size = contents.len().max(range.end);
            contents.resize(size, 0);
            contents[range].copy_from_slice(bytes.as_ref());
        }
        match options.contains(WriteOptions::SYNC) {
            true => self.sync().await,
            false => Ok(()),
        }
    }

    async fn resize(&self, size: u64) -> Result<(), Error> {
        self.contents.lock().resize(size as usize, 0);
        Ok(())
    }

    /// Rule LOG-2: only a signature makes this reach the disk.
    async fn sync(&self) -> Result<(), Error> {
        if let Some(backing) = &self.backing {
            let contents = self.contents.lock().clone();
            backing.log.set_journal_file(&self.name, Some(contents));
            if backing.log.needs_sync() {
                (backing.sync_log)().await;
            }
        }
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
