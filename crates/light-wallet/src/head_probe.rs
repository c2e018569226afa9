//! Rule HEAD-9: tells whether the head is spent, with one lookup for each day.
//!
//! While the head is unspent, the wallet has not moved, and its pending transaction is neither saved nor
//! in conflict. Before an invoice, the same queries show which of its next tag keys another device has
//! already been paid under. A payer of such a key would use a counter that the invoice's wait lacks.

use futures::{StreamExt, TryStreamExt, stream};
use shardnote_pir::{Capacity, Lookup, Manifest, Scope};
use shardnote_wallet_core::{
    error::Result,
    store::{Store, SyncedBlock},
};

use crate::{
    blocks::BatchSearcher,
    checkpoint::VerifiedCheckpoint,
    issue::list_next_invoice_keys,
    keys::{KeyId, TagId},
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool},
    state::{LightState, ReadPosition, are_heads_applied, read_next_head_tag, write_next_index},
};

/// The most tag tables whose queries are in progress at once.
const MAX_CONCURRENT_QUERY_COUNT: usize = 8;
/// The keys of the next invoices that a probe looks up in each series. Each costs as much as the head.
const INVOICE_KEY_COUNT: usize = 4;

/// What the batches since the last sync say about the newest head that the device knows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HeadState {
    Unspent,
    /// Only a sync can tell, or can find an unpaid invoice key.
    MayBeSpent,
}

/// The lookups of one probe, and their results so far.
#[derive(Default)]
struct Probe {
    invoice_keys: Vec<KeyId>,
    /// The head's key, if its next tag has matched, and those of `invoice_keys` that are paid.
    matched_keys: Vec<KeyId>,
}

impl OperatorPool {
    /// Moves the cursor, unless the device scans or is restoring.
    pub async fn probe_head(&self) -> Result<HeadState> {
        Ok((self.run_probe(0).await?).map_or(HeadState::MayBeSpent, |_| HeadState::Unspent))
    }

    /// Like [`Self::probe_head`], and makes the next invoice skip the keys that are paid. That causes no
    /// request, unless all the keys that it has looked up in a series are paid. Returns the block up to
    /// which the head is unspent, or `None` for [`HeadState::MayBeSpent`].
    pub async fn probe_before_request(&self) -> Result<Option<SyncedBlock>> {
        self.run_probe(INVOICE_KEY_COUNT).await
    }

    async fn run_probe(&self, invoice_key_count: usize) -> Result<Option<SyncedBlock>> {
        let read_position = |store: &Store| {
            let position = LightState::read(store)?.position;
            Ok((position, store.read_synced_block()?, store.is_restoring()?))
        };
        let (ReadPosition::Tables(mut cursor), read_block, false) =
            self.context.read_store(read_position).await?
        else {
            return Ok(None);
        };
        let mut probe = Probe::default();
        while !probe.matched_keys.contains(&KeyId::HEAD) {
            let (checkpoint, manifest) =
                (self.fetch_manifest(Scope::Sync(cursor), Some(read_block))).await?;
            self.commit_findings(checkpoint.clone(), |_| Ok(())).await?;
            if probe.invoice_keys.is_empty() && invoice_key_count > 0 {
                let list_keys =
                    move |store: &Store| list_next_invoice_keys(store, invoice_key_count);
                probe.invoice_keys = self.context.read_store(list_keys).await?;
            }
            self.probe_tables(&manifest, &mut probe).await?;
            if manifest.is_complete() && !probe.matched_keys.contains(&KeyId::HEAD) {
                let block = SyncedBlock::from_cursor(&checkpoint.cursor);
                self.probe_tail(checkpoint, &mut probe).await?;
                return Ok((self.finish_probe(probe).await? == HeadState::Unspent).then_some(block));
            }
            cursor = manifest.next_cursor();
        }
        Ok(None)
    }

    async fn finish_probe(&self, probe: Probe) -> Result<HeadState> {
        let (keys, matched_keys) = (probe.invoice_keys, probe.matched_keys);
        let unpaid_keys: Option<Vec<_>> = (keys
            .chunk_by(|first, second| first.series == second.series))
        .map(|keys| keys.iter().copied().find(|key| !matched_keys.contains(key)))
        .collect();
        let Some(unpaid_keys) = unpaid_keys.filter(|_| !matched_keys.contains(&KeyId::HEAD)) else {
            return Ok(HeadState::MayBeSpent);
        };
        // It writes also if no key is paid, so that the next request has the same delay.
        if !unpaid_keys.is_empty() {
            let write = move |store: &Store| {
                (unpaid_keys.iter())
                    .try_for_each(|key| write_next_index(store, key.series, key.index))
            };
            self.context.write_store(write).await?;
        }
        Ok(HeadState::Unspent)
    }

    /// Queries all tag tables of `manifest`, so that no operator learns the day of a match.
    async fn probe_tables(&self, manifest: &Manifest, probe: &mut Probe) -> Result<()> {
        let keys: Vec<_> = stream::iter(0..manifest.tag_tables().len())
            .map(|table_index| self.probe_table(manifest, table_index, probe.invoice_keys.clone()))
            .buffer_unordered(MAX_CONCURRENT_QUERY_COUNT)
            .try_concat()
            .await?;
        probe.matched_keys.extend(keys);
        Ok(())
    }

    /// Returns the keys that match. It looks up `invoice_keys` only under the days that a payer may still use.
    async fn probe_table(
        &self,
        manifest: &Manifest,
        table_index: usize,
        invoice_keys: Vec<KeyId>,
    ) -> Result<Vec<KeyId>> {
        let days = manifest.tag_tables()[table_index].days.clone();
        let list_lookups = move |store: &Store| {
            let oldest_day = store.get_oldest_tag_day(store.read_cursor()?.ledger_time_ms());
            let mut tags = Vec::new();
            for day in days {
                tags.push(read_next_head_tag(store, day)?);
                let keys = invoice_keys.iter().filter(|_| day >= oldest_day);
                tags.extend(keys.map(|&key| TagId {
                    day,
                    key,
                    counter: 0,
                }));
            }
            let lookups = Vec::from_iter(tags.iter().map(|tag| Lookup {
                day: tag.day,
                key: tag.derive_lookup_key(store.account),
                group: 0,
            }));
            Ok((tags, lookups))
        };
        let (tags, lookups) = self.context.read_store(list_lookups).await?;
        let capacity = Capacity::Plain(lookups.len());
        let results =
            (self.run_query(manifest.look_up_tags(table_index, &lookups, capacity))).await?;
        let matches = tags.iter().zip(results);
        Ok(Vec::from_iter(matches.filter_map(|(tag, matches)| {
            (!matches.row_indexes.is_empty()).then_some(tag.key)
        })))
    }

    async fn probe_tail(
        &self,
        mut checkpoint: VerifiedCheckpoint,
        probe: &mut Probe,
    ) -> Result<()> {
        let Some(batches) = self.download_tail(checkpoint.get_tail_positions()).await? else {
            let manifest = self.fetch_tail_manifest(&checkpoint).await?;
            return self.probe_tables(&manifest, probe).await;
        };
        self.record_reply();
        let mut searcher = BatchSearcher::new(None, true);
        let hits = (self.search_download(batches, &mut checkpoint, &mut searcher)).await?;
        self.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
        let tags = Vec::from_iter(hits.iter().map(|hit| hit.tag));
        let keys = tags.iter().map(|tag| tag.key);
        (probe.matched_keys).extend(keys.filter(|&key| key != KeyId::HEAD));
        if !(self
            .context
            .read_store(move |store| are_heads_applied(store, &tags)))
        .await?
        {
            probe.matched_keys.push(KeyId::HEAD);
        }
        Ok(())
    }
}
