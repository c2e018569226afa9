//! Reads the ledger either with queries, or only from memory.
//!
//! A read from memory takes microseconds, and a handover to a blocking thread several times that. So a
//! caller first tries a view that never blocks, and repeats a failed read on a blocking thread.

use std::sync::Arc;

use shardnote_api::ApiError;
use shardnote_api::server::ConnectionQuota;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::settlement::BatchHeader;

use super::{Ledger, TreeReader};
use crate::feed::{Batch, FeedBlock};

#[derive(Clone, Copy)]
pub struct LedgerView<'a> {
    pub ledger: &'a Ledger,
    /// Otherwise a read fails unless its result is in memory.
    pub may_block: bool,
}

/// It has no text, because the caller discards it.
pub(super) const NOT_IN_MEMORY: ApiError = ApiError::NotFound {
    detail: String::new(),
};

impl Ledger {
    /// Runs `read` at once from memory. If that fails, it runs again as a blocking read of `quota`. Its
    /// result must be small, because only the client's request rate limits the first attempt.
    pub async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        quota: &Arc<ConnectionQuota>,
        read: impl Fn(LedgerView) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (ledger, may_block) = (self.clone(), false);
        if let Ok(value) = read(LedgerView {
            ledger: self,
            may_block,
        }) {
            return Ok(value);
        }
        quota
            .run_read(move || read(ledger.get_blocking_view()))
            .await
    }

    pub fn get_blocking_view(&self) -> LedgerView<'_> {
        LedgerView {
            ledger: self,
            may_block: true,
        }
    }
}

impl<'a> LedgerView<'a> {
    pub fn read_block(self, chain: ChainId, height: u64) -> Result<Arc<FeedBlock>, ApiError> {
        if self.may_block {
            return self.ledger.read_block(chain, height);
        }
        let entry = self.ledger.get_entry(chain, height);
        let find_old_block = || self.ledger.old_blocks.get(&(chain, height));
        (entry.map(|(block, _)| block).or_else(find_old_block)).ok_or(NOT_IN_MEMORY)
    }

    /// Returns the batch of a followed shard, whose tree the caller may then read.
    pub fn read_batch(self, header: BatchHeader) -> Result<Arc<Batch>, ApiError> {
        if self.may_block {
            return self.ledger.read_batch(header);
        }
        let entry = (self.ledger).get_entry(ChainId::Shard(header.source_shard), header.height);
        let batch = entry.and_then(|(_, batch)| batch);
        batch.filter(|batch| batch.has_tree()).ok_or(NOT_IN_MEMORY)
    }

    /// `chain` is the root or a followed shard.
    pub fn get_tree_reader(self, chain: ChainId) -> TreeReader<'a> {
        TreeReader {
            may_block: self.may_block,
            ..self.ledger.get_tree_reader(chain)
        }
    }
}
