//! Rule HEAD-9: tells whether the head is spent, with one lookup for each day.
//!
//! While the head is unspent, the wallet has not moved, and its pending transaction is neither saved nor
//! in conflict.

use futures::{StreamExt, TryStreamExt, stream};
use shardnote_pir::{Capacity, Lookup, Manifest, Scope};
use shardnote_wallet_core::{error::Result, store::Store};

use crate::{
    blocks::BatchSearcher,
    checkpoint::VerifiedCheckpoint,
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool},
    state::{LightState, ReadPosition, are_heads_applied, read_next_head_tag},
};

/// The most tag tables whose queries are in progress at once.
const MAX_CONCURRENT_QUERY_COUNT: usize = 8;

/// What the batches since the last sync say about the newest head that the device knows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HeadState {
    Unspent,
    /// Only a sync can tell.
    MayBeSpent,
}

impl OperatorPool {
    /// Moves the cursor, unless the device scans or is restoring.
    pub async fn probe_head(&self) -> Result<HeadState> {
        let read_position = |store: &Store| {
            let position = LightState::read(store)?.position;
            Ok((position, store.read_synced_block()?, store.is_restoring()?))
        };
        let (ReadPosition::Tables(mut cursor), read_block, false) =
            self.context.read_store(read_position).await?
        else {
            return Ok(HeadState::MayBeSpent);
        };
        loop {
            let (checkpoint, manifest) =
                (self.fetch_manifest(Scope::Sync(cursor), Some(read_block))).await?;
            self.commit_findings(checkpoint.clone(), |_| Ok(())).await?;
            if self.probe_tables(&manifest).await? {
                return Ok(HeadState::MayBeSpent);
            }
            if manifest.is_complete() {
                return self.probe_tail(checkpoint).await;
            }
            cursor = manifest.next_cursor();
        }
    }

    /// Tells whether any tag table of `manifest` has the tag of the next head. It queries all of them,
    /// so that no operator learns the day of a match.
    async fn probe_tables(&self, manifest: &Manifest) -> Result<bool> {
        stream::iter(0..manifest.tag_tables().len())
            .map(|table_index| self.probe_table(manifest, table_index))
            .buffer_unordered(MAX_CONCURRENT_QUERY_COUNT)
            .try_fold(false, async |has_earlier_match, has_match| {
                Ok(has_earlier_match || has_match)
            })
            .await
    }

    async fn probe_table(&self, manifest: &Manifest, table_index: usize) -> Result<bool> {
        let days = manifest.tag_tables()[table_index].days.clone();
        let list_lookups = move |store: &Store| {
            let build_lookup = |day| {
                let key = read_next_head_tag(store, day)?.derive_lookup_key(store.account);
                Ok(Lookup { day, key, group: 0 })
            };
            days.into_iter().map(build_lookup).collect()
        };
        let lookups: Vec<_> = self.context.read_store(list_lookups).await?;
        let capacity = Capacity::Plain(lookups.len());
        let results =
            (self.run_query(manifest.look_up_tags(table_index, &lookups, capacity))).await?;
        Ok((results.iter()).any(|matches| !matches.row_indexes.is_empty()))
    }

    async fn probe_tail(&self, mut checkpoint: VerifiedCheckpoint) -> Result<HeadState> {
        let Some(batches) = self.download_tail(checkpoint.get_tail_positions()).await? else {
            let manifest = self.fetch_tail_manifest(&checkpoint).await?;
            return Ok(match self.probe_tables(&manifest).await? {
                true => HeadState::MayBeSpent,
                false => HeadState::Unspent,
            });
        };
        self.record_reply();
        let mut searcher = BatchSearcher::new(None, true);
        let hits = (self.search_download(batches, &mut checkpoint, &mut searcher)).await?;
        self.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
        let tags = Vec::from_iter(hits.iter().map(|hit| hit.tag));
        let read_state = move |store: &Store| match are_heads_applied(store, &tags)? {
            true => Ok(HeadState::Unspent),
            false => Ok(HeadState::MayBeSpent),
        };
        self.context.read_store(read_state).await
    }
}
