//! Private retrieval of tagged outputs by XOR PIR from 4 gateways. `docs/light-wallet.md`
//! describes the design.
//!
//! The receipt tree is cut into *pages*, which are aligned subtrees. Each page has a *note table*
//! whose rows hold consecutive outputs with their Merkle siblings. A *tag table* maps the tags of
//! some pages to note rows. Every table is a function of the ledger, so honest gateways agree on
//! its digest, and every row carries a path to that digest.
//!
//! [`Tables`] is the gateway's side and [`Retrieval`] the wallet's. Neither uses the network.

mod backlog;
mod kernel;
mod lookups;
mod manifest;
mod own_transactions;
mod page;
mod query;
mod range_tree;
mod retrieval;
mod storage;
mod table;
mod tables;
mod tag_table;
#[cfg(feature = "test-support")]
pub mod testing;

use std::io;

pub use backlog::Backlog;
pub use lookups::{WatchList, WatchedKey};
pub use manifest::{Geometry, LeafRange, Manifest};
pub use own_transactions::OwnTransaction;
pub use page::{BatchInfo, BatchSlice, SealedBatch};
pub use query::{GATEWAY_COUNT, Query, Share, TableKind};
pub use retrieval::{Retrieval, Retrieved};
pub use storage::{DirectoryStorage, MemoryStorage, RecordKey, Storage};
pub use tables::{MAX_BATCH_QUERY_COUNT, Tables};

/// Why a gateway cannot answer a request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    #[error("{0}")]
    InvalidRequest(&'static str),
    #[error("end={end} is outside the servable leaf counts {min_end}..={max_end}")]
    Unavailable {
        end: u64,
        min_end: u64,
        max_end: u64,
    },
    #[error("the table storage failed: {0}")]
    Storage(String),
}

/// Why a wallet refuses what the gateways sent. No variant depends on the queried row.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RetrievalError {
    #[error("LIGHT-2: the manifest is invalid: {0}")]
    InvalidManifest(&'static str),
    #[error(
        "LIGHT-2: a retrieved row does not match its table's digest: a gateway omitted or corrupted data"
    )]
    CorruptRow,
    #[error("LIGHT-3: a retrieved row is not under the certified receipt root")]
    UncertifiedRow,
}

impl From<io::Error> for TableError {
    fn from(error: io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}
