//! Private retrieval of tagged outputs by XOR PIR from 4 operators. `docs/tables.md` describes the
//! design.
//!
//! The receipt tree is cut into *pages*, which are aligned subtrees. Each page has a *note table*,
//! whose rows hold consecutive outputs with their Merkle siblings, and a *payer table* for each
//! shard. A *tag table* maps the lookup keys of some pages to note rows. Every table is a function
//! of the ledger, so honest operators agree on its root, and every row carries a path to that root.
//!
//! A wallet syncs through an [`Exchange`], starting with [`ManifestExchange`], and waits for a payment
//! through a [`RecordReader`]. That part performs no I/O and builds for wasm32.
//! The feature `operator` adds the gateway's side.

mod client;
mod geometry;
mod manifest;
pub mod messages;
mod note_row;
#[cfg(feature = "operator")]
pub mod operator;
mod query_key;
mod range_tree;
mod records;
mod shape;
mod table;
mod tag_row;
#[cfg(feature = "test-support")]
pub mod testing;

pub use client::{
    BatchSlice, Call, Capacity, Exchange, Manifest, ManifestExchange, Matches, Operators,
    PayerRecordId, QueryError,
};
pub use geometry::Geometry;
pub use manifest::{Cursor, Scope, TagTable, TailScope};
pub use messages::{Method, PEER_COUNT};
pub use note_row::BatchInfo;
pub use records::{
    CohortRequest, GatewayProgress, MAX_SLOT_COUNT, MAX_STREAM_EPOCH_COUNT, Record, RecordProgress,
    RecordQuery, RecordReader, RecordReply, RecordRequest, RecordUpdate, TableAnswer, TailAnswers,
    TailRange, TailRequest,
};
pub use table::PayerCiphertext;
pub use tag_row::{GROUP_OCCURRENCE_COUNT, Lookup, list_tag_days};
