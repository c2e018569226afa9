//! The gateway's side: builds tables from sealed epochs, describes them and answers queries.
//!
//! Every table is a function of the archive. [`Tables`] finds one in its cache, or else in a
//! checksummed file, or else builds it. So building, repairing and running with a full disk are
//! one code path.

mod answer;
mod cache;
mod catalog;
mod files;
mod kernel;
mod key_receiver;
mod load_budget;
mod manifests;
mod note_table;
mod pass;
mod protocol;
pub mod records;
mod rows;
mod runs;
mod seals;
mod source;
mod span_rows;
mod tables;
mod tag_table;
mod tail;

use shardnote_protocol::{chain::ShardId, encoding::DecodeError};

pub use self::{
    answer::{Job, JobInfo, MAX_BATCH_JOB_COUNT, PassKey},
    files::TableDirectory,
    protocol::{OperatorIdentity, PeerAnswers, combine_answers},
    source::{EpochSource, SealedEpoch},
    tables::{TableMetrics, Tables},
    tail::{LocalBatch, TailSource},
};

/// Why an operator cannot answer a request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("{0}")]
    InvalidRequest(String),
    #[error(
        "the tables reach leaf_count={leaf_count}, and the request needs {required_leaf_count}"
    )]
    NotBuilt {
        leaf_count: u64,
        required_leaf_count: u64,
    },
    #[error(
        "window_end={window_end} is not the leaf count of a recent seal; request a new manifest"
    )]
    UnknownWindow { window_end: u64 },
    #[error(
        "the tables lack page_count={page_count} pages of the unminted batches of shard={shard}"
    )]
    TailNotBuilt { shard: ShardId, page_count: usize },
    #[error("the gateway keeps no record table with the leaf at position={position}")]
    NoRecordTable { position: u64 },
    #[error("a table cannot be built from the archive: {0}")]
    Source(String),
}

type Result<T> = std::result::Result<T, TableError>;

/// Tells whether `SHARDNOTE_WITHOUT` names the change `name`, to measure its own gain.
pub fn is_disabled(name: &str) -> bool {
    static NAMES: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("SHARDNOTE_WITHOUT").unwrap_or_default());
    NAMES.split(',').any(|other| other == name)
}
