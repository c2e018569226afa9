//! Downloads the blocks of the tail, however long it is, for a device that sends no query.

use shardnote_protocol::witness::TreeKind;
use shardnote_wallet_core::{
    error::{Result, WalletError},
    store::SyncedBlock,
};

use crate::{
    blocks::{
        Batch, BatchSearcher, PathCollector, attach_transactions, find_purchases, list_outputs,
    },
    checkpoint::VerifiedCheckpoint,
    hit::{BatchLocation, Hit},
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool},
};

/// Searches the tail of one checkpoint, segment by segment.
pub(crate) struct TailReader {
    searcher: BatchSearcher,
    paths: PathCollector,
    next_height: u64,
}

impl TailReader {
    /// Returns `None` if the tail of `checkpoint` has no batch.
    pub fn new(checkpoint: &VerifiedCheckpoint, searcher: BatchSearcher) -> Result<Option<Self>> {
        let leaf_count = checkpoint.cursor.local_frontier.leaf_count();
        let Some(start) = (checkpoint.tail_start).filter(|start| start.position < leaf_count)
        else {
            return Ok(None);
        };
        let (frontier, height) = (
            checkpoint.rewind_frontier(TreeKind::Local, start.position),
            start.height,
        );
        let frontier = frontier.filter(|_| height <= checkpoint.cursor.height());
        Ok(Some(Self {
            searcher,
            paths: PathCollector::new(frontier.ok_or(WalletError::ConflictingBlock { height })?),
            next_height: height,
        }))
    }

    /// Tells whether the segments so far reach the last batch or the block of `checkpoint`.
    pub fn is_complete(&self, checkpoint: &VerifiedCheckpoint) -> bool {
        let cursor = &checkpoint.cursor;
        self.paths.frontier.leaf_count() >= cursor.local_frontier.leaf_count()
            || self.next_height > cursor.height()
    }

    /// Returns the hits of the next segment with its last block, and adds their groups in it to `checkpoint`.
    pub async fn read_segment(
        &mut self,
        pool: &OperatorPool,
        checkpoint: &mut VerifiedCheckpoint,
    ) -> Result<(Vec<Hit>, SyncedBlock)> {
        let (context, height) = (&pool.context, self.next_height);
        let blocks = (pool.fetch_blocks(height, checkpoint.cursor.height())).await?;
        self.next_height += blocks.len() as u64;
        let batches = blocks.iter().filter_map(|block| {
            Some(Batch {
                location: BatchLocation::from_local_batch(&block.header.batch_header()?),
                outputs: list_outputs(block).cloned().collect(),
            })
        });
        let search = self.searcher.search_batches(
            context,
            batches.collect(),
            find_purchases(&context.account, &blocks),
            &mut self.paths,
            &mut checkpoint.groups,
        );
        let mut hits = search.await?;
        attach_transactions(&mut hits, &blocks);
        pool.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
        if self.is_complete(checkpoint) && self.paths.frontier != checkpoint.cursor.local_frontier {
            return Err(WalletError::ConflictingBlock { height });
        }
        let header = &blocks.last().expect("a segment has a block").header;
        let last_block = SyncedBlock {
            height: header.height,
            timestamp_ms: header.context.timestamp_ms,
            batch_count: self.paths.frontier.leaf_count(),
            ledger_time_ms: header.ledger_time_ms(),
        };
        Ok((hits, last_block))
    }
}

impl OperatorPool {
    /// Searches the tail of `checkpoint`, and adds the paths of the hits to it.
    pub async fn scan_tail(
        &self,
        checkpoint: &mut VerifiedCheckpoint,
        searcher: BatchSearcher,
    ) -> Result<Vec<Hit>> {
        let mut hits = Vec::new();
        if let Some(mut reader) = TailReader::new(checkpoint, searcher)? {
            while !reader.is_complete(checkpoint) {
                hits.extend(reader.read_segment(self, checkpoint).await?.0);
            }
        }
        Ok(hits)
    }
}
