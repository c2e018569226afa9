//! Keeps the outputs of batches out of a zone's consensus (rules REPORT-3 and REPORT-5).
//!
//! Consensus orders *detached* blocks, which cite shard headers and hold no output. So the work of a view
//! does not grow with its transfers.
//!
//! - **A report arrives.** The node checks its outputs, and puts them in the [`BatchStore`], which syncs
//!   them to a journal.
//! - **A valid proposal cites a batch.** The finalize vote waits until the store has synced it.
//! - **The store lacks that batch.** The node asks the leader, and then the other members in turn. The
//!   shard's nodes keep delivering it too.
//! - **A block is final.** The node attaches the outputs, and the history stores them with the block.
//! - **The history has synced the block.** The store drops the outputs.

mod fetch;
mod server;
mod store;
#[cfg(test)]
mod tests;

pub(super) use server::start_output_servers;
pub use store::BatchStore;

use super::payloads::{BatchId, BatchOutputs, OutputsRequest};
