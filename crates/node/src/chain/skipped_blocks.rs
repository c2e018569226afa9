//! Rule LOG-4: keeps the logged blocks that a snapshot has skipped, until the history is complete.
//!
//! They may be the only copies of saved blocks. The log does not tell which of them are final, so one
//! enters the history only when that holds its child.

use super::FinalizedChain;
use shardnote_history::SEGMENT_LIMIT;
use shardnote_protocol::{block::Block, certificate::Segment, digest::Digest, encoding::encode};
use shardnote_store::{ScanLimit, StoreError, Table, WriteBatch, read_metadata};
use std::ops::{Bound, Range};

/// The block's digest follows it.
const KEY_PREFIX: &[u8] = b"skipped_block/";
/// The first key above all that start with `KEY_PREFIX`.
const KEY_END: &[u8] = b"skipped_block0";
const DELETION_LIMIT: ScanLimit = ScanLimit {
    max_count: 1024,
    max_bytes: 16 << 20,
};

fn get_key(digest: &Digest) -> Vec<u8> {
    [KEY_PREFIX, &digest.0].concat()
}

impl FinalizedChain {
    /// Adds those of `list_logged_blocks` to `batch` whose heights the history lacks. If it lacks none,
    /// `batch` deletes the retained blocks instead, so the history must be synced before it is written.
    pub(crate) fn retain_skipped_blocks(
        &self,
        list_logged_blocks: impl FnOnce() -> Vec<Block>,
        batch: &mut WriteBatch,
    ) -> Result<(), StoreError> {
        let gaps = self.history().list_gaps(1..self.head().height() + 1);
        if gaps.is_empty() {
            let range = (Bound::Included(KEY_PREFIX), Bound::Excluded(KEY_END));
            for (key, _) in self.store().scan(Table::Metadata, range, DELETION_LIMIT)? {
                batch.delete(Table::Metadata, key);
            }
            return Ok(());
        }
        for block in list_logged_blocks() {
            if gaps.iter().any(|gap| gap.contains(&block.header.height)) {
                let key = get_key(&block.header.compute_digest());
                batch.put(Table::Metadata, key, encode(&block));
            }
        }
        Ok(())
    }

    /// Returns the newest blocks of `heights` that are retained and are ancestors of the history's block
    /// at `heights.end`.
    pub(crate) fn read_skipped_blocks(
        &self,
        heights: Range<u64>,
    ) -> Result<Option<Segment<Block>>, StoreError> {
        let Some(child) = self.read_header_proof(heights.end) else {
            return Ok(None);
        };
        let (mut digest, mut blocks) = (child.header.parent, Vec::new());
        for _ in heights.take(SEGMENT_LIMIT.max_count) {
            let Some(block) = read_metadata::<Block>(self.store(), &get_key(&digest))? else {
                break;
            };
            digest = block.header.parent;
            blocks.push(block);
        }
        blocks.reverse();
        Ok((!blocks.is_empty()).then(|| Segment {
            blocks,
            descendants: [vec![child.header], child.descendants].concat(),
            certificate: child.certificate,
        }))
    }
}
