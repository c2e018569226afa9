//! Storage for nodes and gateways.
//!
//! [`Store`] is a synchronous key-value interface over a few fixed tables. [`FjallStore`]
//! implements it on disk, and [`MemoryStore`] in memory for simulations.

mod abandoned;
mod absence_cache;
mod background;
mod compaction;
mod continuity;
mod error;
mod file_checks;
mod fjall_store;
mod ingestion;
mod key_value;
mod memory_store;
mod metadata;
mod page_cache;
mod quarantine;
mod state_label;
mod sync_marker;
mod verification;
mod verified_files;

pub use abandoned::move_abandoned_files;
pub use compaction::TableFile;
pub use error::{StoreError, is_disk_fault};
pub use file_checks::check_files;
pub use fjall_store::{FORMAT_VERSION, FjallStore};
pub use key_value::{
    Durability, Entry, EntryIterator, KeyRange, ScanLimit, Store, StoreReader, Table, WriteBatch,
};
pub use memory_store::MemoryStore;
pub use metadata::read_metadata;
pub use page_cache::{evict_pages, sync_and_evict};
pub use quarantine::{get_quarantine_path, quarantine_store};
pub use state_label::STATE_LABEL_KEY;
pub use verification::StoreVerifier;
