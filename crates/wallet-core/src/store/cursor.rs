//! How far the wallet has scanned, and what it last saw of the other shards.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    certificate::CertificateVerifier,
    chain::{ChainId, ShardId},
    compact::{Checkpoint, NetworkStatus},
    encoding::{deserialize_trailing, serialize_trailing},
    genesis::{BlockTime, Genesis},
    header::{Header, ShardStatus},
    signature::PublicKey,
    spend_context::compute_shard_lag_ms,
    tree::Frontier,
    witness::TreeKind,
};

use super::{Store, sql::Blob};
use crate::error::{Result, WalletError};

/// The state after one block of the home shard. Both frontiers are the trees of its anchor.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// `None` at genesis.
    pub header: Option<Header>,
    pub local_frontier: Frontier,
    pub receipt_frontier: Frontier,
    pub clear_balance: u64,
    pub clear_nonce: u64,
    /// Set in a former light wallet until its scan from genesis starts.
    pub needs_rescan: bool,
}

/// The block up to which the wallet has read everything. A light wallet's cursor can be newer,
/// because a payment moves it without a sync. During a light wallet's restore, `height` is 0.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct SyncedBlock {
    pub height: u64,
    pub timestamp_ms: u64,
    pub batch_count: u64,
    /// `None` below block version 4.
    #[borsh(
        serialize_with = "serialize_trailing",
        deserialize_with = "deserialize_trailing"
    )]
    pub ledger_time_ms: Option<u64>,
}

impl SyncedBlock {
    pub fn from_cursor(cursor: &Cursor) -> Self {
        Self::from_header(cursor.header.as_ref())
    }

    /// `None` is the genesis.
    pub fn from_header(header: Option<&Header>) -> Self {
        Self {
            height: header.map_or(0, |header| header.height),
            timestamp_ms: header.map_or(0, |header| header.context.timestamp_ms),
            batch_count: (header.and_then(Header::shard_summary))
                .map_or(0, |(_, summary)| summary.batch_count),
            ledger_time_ms: header.and_then(Header::ledger_time_ms),
        }
    }

    pub fn block_time(&self) -> BlockTime {
        BlockTime {
            height: self.height,
            timestamp_ms: self.timestamp_ms,
            ledger_time_ms: self.ledger_time_ms,
        }
    }
}

/// The status of all shards in one certified root block.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ShardStatuses {
    pub epoch: u64,
    pub timestamp_ms: u64,
    pub(super) active_time_ms: u64,
    shards: Vec<ShardStatus>,
    /// Orders root blocks. After a recovery a newer block can have a lower `epoch`, but no lower view.
    /// `None` if release 0.4.0 or earlier has stored the statuses.
    #[borsh(
        serialize_with = "serialize_trailing",
        deserialize_with = "deserialize_trailing"
    )]
    pub(crate) view: Option<u64>,
}

impl Cursor {
    pub fn from_genesis(genesis: &Genesis, shard: ShardId, clear_account: PublicKey) -> Self {
        let opening_entry = (genesis.get_shard(shard).into_iter())
            .flat_map(|shard| &shard.accounts)
            .find(|entry| entry.account == clear_account);
        Self {
            clear_balance: opening_entry.map_or(0, |entry| entry.balance.0),
            ..Self::default()
        }
    }

    /// `checkpoint` must be verified, and older than the wallet's keys.
    pub fn from_checkpoint(checkpoint: Checkpoint) -> Self {
        Self {
            header: Some(checkpoint.proof.header),
            local_frontier: checkpoint.local_frontier,
            receipt_frontier: checkpoint.receipt_frontier,
            ..Self::default()
        }
    }

    pub fn height(&self) -> u64 {
        self.header.as_ref().map_or(0, |header| header.height)
    }

    /// Returns 0 at genesis.
    pub fn timestamp_ms(&self) -> u64 {
        (self.header.as_ref()).map_or(0, |header| header.context.timestamp_ms)
    }

    /// Returns the timestamp below block version 4, as the tags of such blocks use it.
    pub fn ledger_time_ms(&self) -> u64 {
        (self.block_time().ledger_time_ms).unwrap_or(self.timestamp_ms())
    }

    pub fn block_time(&self) -> BlockTime {
        BlockTime {
            height: self.height(),
            timestamp_ms: self.timestamp_ms(),
            ledger_time_ms: self.header.as_ref().and_then(Header::ledger_time_ms),
        }
    }

    pub fn minted_epoch(&self) -> u64 {
        (self.header.as_ref().and_then(Header::shard_summary))
            .map_or(0, |(_, summary)| summary.minted_epoch)
    }

    pub fn get_frontier(&self, tree: TreeKind) -> &Frontier {
        match tree {
            TreeKind::Local => &self.local_frontier,
            TreeKind::Receipt => &self.receipt_frontier,
        }
    }

    pub fn get_frontier_mut(&mut self, tree: TreeKind) -> &mut Frontier {
        match tree {
            TreeKind::Local => &mut self.local_frontier,
            TreeKind::Receipt => &mut self.receipt_frontier,
        }
    }

    fn matches_anchor(&self) -> bool {
        (self.header.as_ref().and_then(Header::anchor_opening)).is_some_and(|anchor| {
            anchor.local_root == self.local_frontier.compute_root()
                && anchor.receipt_root == self.receipt_frontier.compute_root()
        })
    }
}

impl ShardStatuses {
    /// `status` must be verified.
    pub fn new(status: NetworkStatus) -> Self {
        let header = &status.proof.header;
        Self {
            epoch: header.height,
            timestamp_ms: header.context.timestamp_ms,
            active_time_ms: header.seal().map_or(0, |seal| seal.active_time_ms),
            view: Some(header.context.view),
            shards: status.shards,
        }
    }

    /// Rule GROW-2: returns the shards that can have members.
    pub fn list_active_shards(&self, genesis: &Genesis) -> impl Iterator<Item = ShardId> {
        let statuses = self
            .shards
            .iter()
            .filter(|status| !genesis.is_pending(status));
        statuses.map(|status| status.shard)
    }

    /// Returns the newest epoch that `shard` has reported as minted.
    pub fn get_minted_epoch(&self, shard: ShardId) -> u64 {
        (self.shards.get(usize::from(shard.0))).map_or(0, |status| status.minted_epoch)
    }

    /// Like [`Self::get_lag_ms`]. If `header` is a block of `shard`, the backlog before it also counts.
    pub fn get_lag_at_ms(&self, shard: ShardId, header: Option<&Header>, epoch_ms: u64) -> u64 {
        let header = header.filter(|header| header.chain == ChainId::Shard(shard));
        match header.zip(self.shards.get(usize::from(shard.0))) {
            Some((header, status)) => {
                compute_shard_lag_ms(header, status, self.active_time_ms, epoch_ms)
            }
            None => self.get_lag_ms(shard),
        }
    }

    /// Returns how far the reported mint of `shard` is behind the root. A shard without a status has
    /// reported none since the genesis.
    pub fn get_lag_ms(&self, shard: ShardId) -> u64 {
        (self.shards.get(usize::from(shard.0))).map_or(self.active_time_ms, |status| {
            status.get_mint_lag_ms(self.active_time_ms)
        })
    }
}

impl Store<'_> {
    /// Rule RESTART-2: the process then refuses the certificates that the cursor's header abandons.
    pub fn read_cursor(&self) -> Result<Cursor> {
        let cursor: Option<Cursor> =
            self.sql
                .query_first_row("SELECT cursor FROM sync_state", &[], |row| row.get_blob(0))?;
        let cursor = cursor.ok_or(WalletError::Corrupt {
            detail: "the sync cursor is missing",
        })?;
        if let Some(header) = &cursor.header {
            self.account.committees.observe_tip(header);
        }
        Ok(cursor)
    }

    /// Returns the age of the cursor by this machine's clock, if that exceeds `refund_timeout`.
    pub fn read_cursor_lag(&self) -> Result<Option<u64>> {
        let genesis = &self.account.genesis;
        let timestamp_ms = self.read_cursor()?.timestamp_ms().max(genesis.timestamp_ms);
        let age_ms = self.now_ms.saturating_sub(timestamp_ms);
        Ok((age_ms > genesis.timing.refund_timeout_ms).then_some(age_ms))
    }

    pub fn read_synced_block(&self) -> Result<SyncedBlock> {
        let sql = "SELECT synced_block FROM sync_state WHERE synced_block IS NOT NULL";
        match self.sql.query_first_row(sql, &[], |row| row.get_blob(0))? {
            Some(block) => Ok(block),
            None => Ok(SyncedBlock::from_cursor(&self.read_cursor()?)),
        }
    }

    pub fn write_synced_block(&self, block: SyncedBlock) -> Result<()> {
        self.sql
            .execute_statement("UPDATE sync_state SET synced_block = ?1", &[&Blob(block)])
    }

    /// Tells whether a light wallet lacks its first complete sync, so that it may hold spent notes.
    pub fn is_restoring(&self) -> Result<bool> {
        Ok(self.account.reads_by_tags() && self.read_synced_block()?.height == 0)
    }

    /// Fails while [`Self::is_restoring`].
    pub fn check_restored(&self) -> Result<()> {
        if self.is_restoring()? {
            return Err(WalletError::RestoreIncomplete);
        }
        Ok(())
    }

    /// Discards the deferred checkpoints, which extend the old cursor.
    pub fn write_cursor(&self, cursor: &Cursor) -> Result<()> {
        self.delete_deferred_checkpoints()?;
        self.replace_cursor(cursor)
    }

    pub(super) fn replace_cursor(&self, cursor: &Cursor) -> Result<()> {
        if !cursor.matches_anchor() {
            return Err(WalletError::Corrupt {
                detail: "its trees do not match the certified anchor",
            });
        }
        self.sql
            .execute_statement("UPDATE sync_state SET cursor = ?1", &[&Blob(cursor)])?;
        Ok(())
    }

    pub fn read_shard_statuses(&self) -> Result<Option<ShardStatuses>> {
        self.sql.query_first_row(
            "SELECT shard_statuses FROM sync_state WHERE shard_statuses IS NOT NULL",
            &[],
            |row| row.get_blob(0),
        )
    }

    /// Keeps the stored statuses unless `statuses` are newer.
    pub fn write_shard_statuses(&self, statuses: &ShardStatuses) -> Result<()> {
        if (self.read_shard_statuses()?).is_none_or(|stored| stored.view < statuses.view) {
            self.sql.execute_statement(
                "UPDATE sync_state SET shard_statuses = ?1",
                &[&Blob(statuses)],
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_without_a_status_lags_by_the_active_time() {
        let statuses = ShardStatuses {
            epoch: 60,
            timestamp_ms: 1_000_000,
            active_time_ms: 60_000,
            shards: Vec::new(),
            view: None,
        };
        assert_eq!(statuses.get_lag_ms(ShardId(2)), 60_000);
    }
}
