//! Rule LIGHT-9: how far a wait has read the home shard's blocks while their batches are not minted.

use shardnote_protocol::header::Header;

pub(super) struct TailProgress {
    read_height: u64,
    /// The height and the batch count of a later block, until the tail tables have reached it.
    unread_block: Option<(u64, u64)>,
}

impl TailProgress {
    /// Starts after the block at `height`.
    pub fn new(height: u64) -> Self {
        Self {
            read_height: height,
            unread_block: None,
        }
    }

    /// Returns the height up to which the records leave out no payment for longer than a mint takes.
    pub fn read_height(&self) -> u64 {
        self.read_height
    }

    /// Records the update with `header`, after which the local leaves before `tail_position` are read.
    pub fn record_update(&mut self, header: &Header, is_tail_long: bool, tail_position: u64) {
        let batch_count = (header.shard_summary()).map_or(0, |(_, summary)| summary.batch_count);
        let blocks = [self.unread_block.take(), Some((header.height, batch_count))];
        for (height, batch_count) in blocks.into_iter().flatten() {
            if is_tail_long && batch_count > tail_position {
                return self.unread_block = Some((height, batch_count));
            }
            self.read_height = height;
        }
    }
}
