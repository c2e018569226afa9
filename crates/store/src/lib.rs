//! Storage for nodes and gateways.
//!
//! [`Store`] is a synchronous key-value interface over a few fixed tables. [`FjallStore`]
//! implements it on disk, and [`MemoryStore`] in memory for simulations.
//! [`archive`] keeps finalized blocks in either.

mod absence_cache;
pub mod archive;
mod background;
mod compaction;
mod error;
mod file_checks;
mod fjall_store;
mod ingestion;
mod key_value;
mod memory_store;
mod page_cache;
mod quarantine;
mod scrub;
mod sync_marker;

pub use compaction::TableFile;
pub use error::StoreError;
pub use file_checks::check_files;
pub use fjall_store::{FORMAT_VERSION, FjallStore};
pub use key_value::{
    Durability, Entry, KeyRange, ScanLimit, Store, StoreReader, Table, WriteBatch,
};
pub use memory_store::MemoryStore;
pub use page_cache::sync_and_evict;
pub use quarantine::quarantine_store;
pub use scrub::Scrub;
