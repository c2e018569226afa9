//! The disks of a simulated node.

use super::{DiskLatency, MemoryLogFiles};
use crate::{
    Membership,
    log::{Bounds, JournalFiles, Log, derive_checksum_key},
};
use commonware_runtime::deterministic::Context;
use shardnote_history::MemoryFiles;
use shardnote_store::MemoryStore;
use std::sync::{Arc, atomic::AtomicBool};

/// A copy of a data directory. The default is an empty one.
#[derive(Clone, Default)]
pub struct DataImage {
    pub store: MemoryStore,
    pub history: MemoryFiles,
}

/// What a simulated node keeps across restarts.
pub struct Disk {
    pub store: Arc<MemoryStore>,
    pub history: Arc<MemoryFiles>,
    /// A cache in the data directory, which a [`DataImage`] omits.
    pub root_blocks: Arc<MemoryFiles>,
    /// Lives beside the key, outside the data directory.
    pub log: Arc<MemoryLogFiles>,
    /// The journal of a zone node's outputs, which is beside the log.
    pub batches: Arc<MemoryFiles>,
    pub has_free_space: Arc<AtomicBool>,
    pub latency: Arc<DiskLatency>,
}

impl Disk {
    /// Returns the disk of a node that has been initialized.
    pub(super) fn new(clock: Context, membership: &Membership) -> Self {
        let files = Arc::<MemoryLogFiles>::default();
        let log = Log::open(files.clone(), derive_checksum_key(membership)).unwrap();
        log.replace_votes(Bounds::new(0).into(), JournalFiles::new())
            .unwrap();
        Self {
            store: Arc::default(),
            history: Arc::default(),
            root_blocks: Arc::default(),
            log: files,
            batches: Arc::default(),
            latency: Arc::new(DiskLatency::new(clock, membership.local_peer)),
            has_free_space: Arc::new(AtomicBool::new(true)),
        }
    }

    /// Copies the data directory of a stopped node.
    pub fn copy_data(&self) -> DataImage {
        let store = (*self.store).clone();
        let history = (*self.history).clone();
        DataImage { store, history }
    }

    /// Replaces the data directory of a stopped node.
    pub fn restore_data(&mut self, image: DataImage) {
        self.store = Arc::new(image.store);
        self.history = Arc::new(image.history);
        self.root_blocks = Arc::default();
    }
}
