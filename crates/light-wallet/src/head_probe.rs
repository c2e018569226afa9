//! Rule HEAD-9: tells whether another device has spent the head, with one lookup for each day.
//!
//! A move is a transaction, so a wallet whose head is unspent has not moved.

use futures::{StreamExt, TryStreamExt, stream};
use shardnote_pir::{Capacity, Lookup, Manifest, Scope};
use shardnote_wallet_core::{error::Result, store::Store};

use crate::{
    blocks::BatchSearcher,
    checkpoint::VerifiedCheckpoint,
    operators::OperatorPool,
    state::{LightState, ReadPosition, are_heads_applied, read_next_head_tag},
};

/// A longer tail shows an outage of the zone or the root, and its download would delay the request.
const MAX_TAIL_BATCH_COUNT: u64 = 32;
/// The most tag tables whose queries are in progress at once.
const MAX_CONCURRENT_QUERY_COUNT: usize = 8;

impl OperatorPool {
    /// Moves the cursor, and returns false if no batch since the last sync has an unknown head. A
    /// device that scans or is restoring sends no request, and gets true.
    pub async fn may_have_unknown_head(&self) -> Result<bool> {
        let read_position = |store: &Store| {
            let position = LightState::read(store)?.position;
            Ok((position, store.read_synced_block()?, store.is_restoring()?))
        };
        let (ReadPosition::Tables(mut cursor), read_block, false) =
            self.context.read_store(read_position).await?
        else {
            return Ok(true);
        };
        loop {
            let (checkpoint, manifest) =
                (self.fetch_manifest(Scope::Sync(cursor), Some(read_block))).await?;
            self.commit_findings(checkpoint.clone(), |_| Ok(())).await?;
            if self.probe_tables(&manifest).await? {
                return Ok(true);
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

    async fn probe_tail(&self, mut checkpoint: VerifiedCheckpoint) -> Result<bool> {
        let leaf_count = checkpoint.cursor.local_frontier.leaf_count();
        if (checkpoint.tail_start)
            .is_some_and(|start| leaf_count.saturating_sub(start.position) > MAX_TAIL_BATCH_COUNT)
        {
            return Ok(false);
        }
        let hits = (self.read_tail(&mut checkpoint, BatchSearcher::new(None, true))).await?;
        let tags = Vec::from_iter(hits.iter().map(|hit| hit.tag));
        let has_unknown_head = move |store: &Store| Ok(!are_heads_applied(store, &tags)?);
        self.context.read_store(has_unknown_head).await
    }
}
