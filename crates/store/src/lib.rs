//! Storage for nodes and gateways.
//!
//! [`Store`] is a synchronous key-value interface over a few fixed tables. [`FjallStore`]
//! implements it on disk, and [`MemoryStore`] in memory for simulations.
//! [`archive`] keeps finalized blocks in either.

pub mod archive;
mod error;
mod fjall_store;
mod key_value;
mod memory_store;
mod quarantine;

pub use error::StoreError;
pub use fjall_store::{FORMAT_VERSION, FjallStore};
pub use key_value::{
    Durability, Entry, KeyRange, ScanLimit, Store, StoreReader, Table, WriteBatch,
};
pub use memory_store::MemoryStore;
pub use quarantine::quarantine_store;
