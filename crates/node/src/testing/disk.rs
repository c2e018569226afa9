//! The disks of a simulated node.

use crate::{MarkStorage, consensus::Partitions, recovery::VoteMark};
use commonware_runtime::{
    Blob, BlobVersion, ReadOptions, Storage, WriteOptions, deterministic::Context,
};
use commonware_utils::sync::Mutex;
use shardnote_store::MemoryStore;
use std::{
    io,
    sync::{Arc, atomic::AtomicBool},
};

/// A vote mark in memory. A clone is an independent copy.
#[derive(Default)]
pub struct MemoryMark(Mutex<Option<Vec<u8>>>);

impl Clone for MemoryMark {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }
}

impl MarkStorage for MemoryMark {
    fn read_record(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().clone())
    }

    fn write_record(&self, record: &[u8]) -> io::Result<()> {
        *self.0.lock() = Some(record.to_vec());
        Ok(())
    }
}

/// One file of simplex or marshal.
#[derive(Clone)]
pub struct ConsensusFile {
    pub partition: String,
    pub name: Vec<u8>,
    pub contents: Vec<u8>,
    version: BlobVersion,
}

/// A copy of a data directory. The default is an empty one.
#[derive(Clone, Default)]
pub struct DataImage {
    pub store: MemoryStore,
    pub files: Vec<ConsensusFile>,
}

/// What a simulated node keeps across restarts.
pub struct Disk {
    pub store: Arc<MemoryStore>,
    /// Lives beside the key, outside the data directory.
    pub mark: Arc<MemoryMark>,
    pub has_free_space: Arc<AtomicBool>,
    pub(super) partition_prefix: String,
}

impl Disk {
    /// Returns the disk of a node that has been initialized.
    pub(super) fn new(partition_prefix: String) -> Self {
        let mark = MemoryMark::default();
        VoteMark::new(0).save(&mark).unwrap();
        Self {
            store: Arc::default(),
            mark: Arc::new(mark),
            has_free_space: Arc::new(AtomicBool::new(true)),
            partition_prefix,
        }
    }

    /// Copies the data directory of a stopped node.
    pub async fn copy_data(&self, context: &Context) -> DataImage {
        let mut files = Vec::new();
        for partition in Partitions::new(self.partition_prefix.clone()).list_names() {
            for name in context.scan(&partition).await.unwrap_or_default() {
                let versions = BlobVersion::new(0)..=BlobVersion::new(u16::MAX);
                let opened = context.open_versioned(&partition, &name, versions).await;
                let (blob, size, version) = opened.unwrap();
                let contents = blob.read_at(0, size as usize, ReadOptions::default());
                files.push(ConsensusFile {
                    contents: contents.await.unwrap().coalesce().as_ref().to_vec(),
                    partition: partition.clone(),
                    name,
                    version,
                });
            }
        }
        let store = (*self.store).clone();
        DataImage { store, files }
    }

    /// Replaces the data directory of a stopped node.
    pub async fn restore_data(&mut self, context: &Context, image: DataImage) {
        self.store = Arc::new(image.store);
        let partitions = Partitions::new(self.partition_prefix.clone());
        partitions.remove_all(context).await.unwrap();
        for file in image.files {
            let versions = file.version..=file.version;
            let opened = context.open_versioned(&file.partition, &file.name, versions);
            let (blob, ..) = opened.await.unwrap();
            let written = blob.write_at(0, file.contents, WriteOptions::default());
            written.await.unwrap();
            blob.sync().await.unwrap();
        }
    }
}
