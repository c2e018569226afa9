//! Rule LIGHT-9: how far a wait has read the home shard's blocks while their batches are not minted.

use shardnote_protocol::header::Header;

/// `T` identifies a block, by its height or by its time.
pub(super) struct TailProgress<T> {
    read_block: T,
    /// A later block with its batch count, until the tail tables have reached it.
    unread_block: Option<(T, u64)>,
}

impl<T: Copy> TailProgress<T> {
    /// Starts after `block`.
    pub fn new(block: T) -> Self {
        Self {
            read_block: block,
            unread_block: None,
        }
    }

    /// Returns the block up to which the records leave out no payment for longer than a mint takes.
    pub fn read_block(&self) -> T {
        self.read_block
    }

    /// Records the update of `block` with `header`, after which the local leaves before `tail_position` are read.
    pub fn record_update(
        &mut self,
        block: T,
        header: &Header,
        is_tail_long: bool,
        tail_position: u64,
    ) {
        let batch_count = (header.shard_summary()).map_or(0, |(_, summary)| summary.batch_count);
        let blocks = [self.unread_block.take(), Some((block, batch_count))];
        for (block, batch_count) in blocks.into_iter().flatten() {
            if is_tail_long && batch_count > tail_position {
                return self.unread_block = Some((block, batch_count));
            }
            self.read_block = block;
        }
    }
}
