//! Rule RECORD-7: the stream of a wallet whose shard has stopped minting before the end of an old
//! table. That wallet has missed nothing, so it gets checkpoints without any pass.

use std::time::Duration;

use shardnote_protocol::chain::ShardId;

use super::{
    cohort::HEARTBEAT_EPOCH_PERCENTAGE,
    recent::{CheckpointId, RecentLedger},
};
use crate::records::messages::{RecordReply, RecordRequest};

/// The state of one such stream.
pub struct CheckpointStream {
    shard: ShardId,
    position: u64,
    /// The last checkpoint that the wallet has been sent.
    checkpoint: CheckpointId,
}

impl CheckpointStream {
    pub fn new(request: &RecordRequest) -> Self {
        Self {
            shard: request.shard,
            position: request.next_position,
            checkpoint: CheckpointId {
                height: request.height,
                counts: request.counts,
            },
        }
    }

    /// Returns the time between two replies.
    pub fn get_reply_interval(epoch: Duration) -> Duration {
        epoch * HEARTBEAT_EPOCH_PERCENTAGE / 100
    }

    /// Returns the next reply. [`RecordReply::Expired`] is the last, and follows the mint of an unread table.
    pub fn take_reply(&mut self, ledger: &RecentLedger) -> RecordReply {
        let old = self.checkpoint;
        let Some(new) = (ledger.find_checkpoint(self.shard))
            .filter(|_| ledger.is_table_unminted(self.shard, self.position))
        else {
            return RecordReply::Expired;
        };
        if new.height <= old.height
            || new.counts.local < old.counts.local
            || new.counts.receipt < old.counts.receipt
        {
            return RecordReply::Heartbeat;
        }
        self.checkpoint = new;
        (ledger.build_update(self.shard, old.counts)).map_or(RecordReply::Expired, |update| {
            RecordReply::Update(update.into())
        })
    }
}
