//! Rule REQ-2: the time before which no shard has saved a payment that can still arrive.

use shardnote_protocol::header::{Header, MAX_ACTIVE_EPOCH_COUNT};

use super::Store;
use crate::error::Result;

impl Store<'_> {
    /// The wallet has received every payment to it that any shard saved before the result.
    pub fn read_final_timestamp(&self) -> Result<u64> {
        self.sql
            .query_total("SELECT final_timestamp_ms FROM sync_state")
    }

    /// Advances [`Self::read_final_timestamp`], if the wallet has read everything up to its cursor.
    pub fn advance_final_timestamp(&self) -> Result<()> {
        let (cursor, timing) = (self.read_cursor()?, &self.account.genesis.timing);
        // Rule BLOCK-2: after a correction, blocks of an earlier time save payments again.
        self.sql.execute_statement(
            "UPDATE sync_state SET final_timestamp_ms = 0 WHERE final_timestamp_ms > ?1",
            &[&cursor.timestamp_ms()],
        )?;
        let summary = cursor.header.as_ref().and_then(Header::shard_summary);
        let (Some((_, summary)), Some(statuses)) = (summary, self.read_shard_statuses()?) else {
            return Ok(());
        };
        // A shard's header has only the active time of its minted seal. Between two seals whose
        // active times differ by less than the limit of rule SEAL-2, the timestamps differ equally.
        let minted_active_ms = summary.minted_seal.active_time_ms;
        if statuses.active_time_ms >= minted_active_ms + MAX_ACTIVE_EPOCH_COUNT * timing.epoch_ms
            || self.read_synced_block()?.height != cursor.height()
        {
            return Ok(());
        }
        let min_minted_timestamp_ms =
            (statuses.timestamp_ms + minted_active_ms).saturating_sub(statuses.active_time_ms);
        // Rules MASK-2 and MASK-4: a later seal refunds every older batch. The root may be ahead, and
        // after its correction a shard that is behind this one saves batches that it accepts.
        let final_ms = min_minted_timestamp_ms
            .min(cursor.timestamp_ms())
            .saturating_sub(timing.refund_timeout_ms);
        self.sql.execute_statement(
            "UPDATE sync_state SET final_timestamp_ms = MAX(final_timestamp_ms, ?1)",
            &[&final_ms],
        )
    }
}
