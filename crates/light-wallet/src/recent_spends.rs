//! Rule HEAD-10: tells without a query whether a recent block has spent the head.
//!
//! The head is the first input of each of the wallet's transactions, so one gateway can list a prefix of
//! the first nullifier of every transaction of the home shard. The request names no nullifier.

use std::{
    ops::Range,
    sync::{Mutex, MutexGuard},
};

use shardnote_api::{SpendPrefix, SpendPrefixesRequest, get_spend_prefix};
use shardnote_wallet_core::{
    error::Result,
    store::{Store, SyncedBlock},
};

use crate::{head_probe::HeadState, operators::OperatorPool, state::LightState};

/// Bounds the download. An application that is open syncs at least twice in this time.
const MAX_UNCHECKED_EPOCH_COUNT: u64 = 120;

/// Remembers how far this process has checked the home shard's blocks.
#[derive(Default)]
pub(crate) struct SpendMonitor {
    checked_block: Mutex<Option<SyncedBlock>>,
}

impl OperatorPool {
    /// Returns `None` if the gateway does not list the home shard's blocks at `heights`.
    pub async fn fetch_spend_prefixes(
        &self,
        heights: Range<u64>,
    ) -> Result<Option<Vec<SpendPrefix>>> {
        let shard = self.context.shard();
        let request = &SpendPrefixesRequest { shard, heights };
        let prefixes = self.run_with_hedge(|gateway| async move {
            let call =
                gateway.retry_while_overloaded(|| gateway.client.get_spend_prefixes(request));
            Ok(gateway.await_with_timeout(self.timeout(), call).await?)
        });
        prefixes.await
    }
}

impl SpendMonitor {
    /// Checks the blocks up to the cursor that follow the last sync and the last check. Returns `None` if
    /// they are too many.
    pub async fn check_head(&self, pool: &OperatorPool) -> Result<Option<HeadState>> {
        let read = |store: &Store| {
            let (head, cursor) = (LightState::read(store)?.head, store.read_cursor()?);
            Ok((
                head,
                store.read_synced_block()?,
                SyncedBlock::from_cursor(&cursor),
            ))
        };
        // A check that ends during the read can be about a later head.
        let checked_block = *self.lock_checked_block();
        let (head, synced_block, last_block) = pool.context.read_store(read).await?;
        let start = (checked_block.filter(|block| block.height > synced_block.height))
            .unwrap_or(synced_block);
        if start.height >= last_block.height {
            return Ok(Some(HeadState::Unspent));
        }
        let max_age_ms = MAX_UNCHECKED_EPOCH_COUNT * pool.context.genesis().timing.epoch_ms;
        if last_block.timestamp_ms.saturating_sub(start.timestamp_ms) > max_age_ms {
            return Ok(None);
        }
        let prefixes = pool.fetch_spend_prefixes(start.height + 1..last_block.height + 1);
        Ok(prefixes.await?.map(|prefixes| {
            if prefixes.contains(&get_spend_prefix(head.nullifier)) {
                return HeadState::MayBeSpent;
            }
            self.skip_blocks(last_block);
            HeadState::Unspent
        }))
    }

    /// Makes the next check start after `last_block`.
    pub fn skip_blocks(&self, last_block: SyncedBlock) {
        let mut checked_block = self.lock_checked_block();
        if checked_block.is_none_or(|block| block.height < last_block.height) {
            *checked_block = Some(last_block);
        }
    }

    fn lock_checked_block(&self) -> MutexGuard<'_, Option<SyncedBlock>> {
        self.checked_block.lock().expect("no holder panics")
    }
}
