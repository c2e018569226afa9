//! Rule LIGHT-6: a sync runs until it has read every minted batch and the tail.

use std::ops::RangeInclusive;

use futures::future::try_join;
use shardnote_pir::{Cursor, Manifest, Scope};
use shardnote_protocol::{header::Header, request::TAG_PERIOD_MS};
use shardnote_wallet_core::{
    backend::SyncProgress,
    error::Result,
    headers::find_last_header_before,
    platform::Callback,
    store::{Store, SyncedBlock},
};

use crate::{
    apply::{apply_hits, insert_recovered_entries},
    blocks::BatchSearcher,
    checkpoint::VerifiedCheckpoint,
    head::Head,
    hit::Hit,
    issue::skip_unpaid_indexes,
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool, is_manifest_expired},
    search::TagSearch,
    state::{LightState, ReadPosition, ScanStart, are_heads_applied, read_search},
    tables::TableReader,
};

const MAX_RESTART_COUNT: usize = 2;
/// A device that reads by queries can be a phone, so except for a payroll or a sweep it scans at most this much instead.
pub(crate) const MAX_FALLBACK_SCAN_BYTE_COUNT: u64 = 128 << 20;

/// Runs the syncs of one wallet. Any number may run at once.
#[derive(Clone)]
pub(crate) struct Synchronizer {
    pub pool: OperatorPool,
    pub on_progress: Option<Callback<SyncProgress>>,
}

/// The uncommitted result of reading the tables of one manifest.
#[derive(Default)]
struct TableFindings {
    hits: Vec<Hit>,
    search: Option<TagSearch>,
    next_position: Option<ReadPosition>,
}

impl Synchronizer {
    /// Runs a complete sync. It commits as it goes, so an interrupted one resumes.
    pub async fn sync_completely(&self) -> Result<()> {
        let restarting = Self {
            pool: self.pool.clone().with_restart(),
            ..self.clone()
        };
        for _ in 0..MAX_RESTART_COUNT {
            match restarting.read_to_checkpoint().await {
                // Committing the closed days leaves less to read before the next window expires.
                Err(error) if is_manifest_expired(&error) => self.read_closed_days().await?,
                result => return result,
            }
        }
        self.read_to_checkpoint().await
    }

    /// Runs a complete sync that starts before the ledger time `time_ms`, whatever has been read.
    pub async fn sync_again_from(&self, time_ms: u64) -> Result<()> {
        let (position, _) = self.read_position().await?;
        let header = self.find_header_before(time_ms).await?;
        let read_block = SyncedBlock::from_header(header.as_ref());
        (self.read_from(position.move_after(header.as_ref()), read_block)).await
    }

    /// Reads the days that have ended. It reads no tail, so it never fails a transaction. A device
    /// that scans has no closed days, and syncs completely.
    pub async fn sync_closed_days(&self) -> Result<()> {
        match self.read_position().await?.0 {
            ReadPosition::Tables(_) => self.read_closed_days().await,
            ReadPosition::Scan(_) => self.read_to_checkpoint().await,
        }
    }

    /// Runs a complete sync through one gateway, without a query. Returns false if the device always
    /// scans, or if the scan exceeds `max_byte_count`.
    pub async fn scan_since_last_sync(&self, max_byte_count: u64) -> Result<bool> {
        let (ReadPosition::Tables(_), read_block @ SyncedBlock { height: 1.., .. }) =
            self.pool.context.read_store(read_stored_position).await?
        else {
            return Ok(false);
        };
        // A small request finds an answering gateway within a shorter timeout than a download.
        self.pool.fetch_checkpoint(None).await?;
        let blocks = self
            .pool
            .fetch_blocks(read_block.height, read_block.height)
            .await?;
        let Some((_, summary)) = blocks
            .first()
            .and_then(|block| block.header.shard_summary())
        else {
            return Ok(false);
        };
        let start = ScanStart::Epoch(summary.minted_epoch + 1);
        self.scan_ledger(start, read_block, max_byte_count).await
    }

    async fn read_to_checkpoint(&self) -> Result<()> {
        let (position, read_block) = self.read_position().await?;
        self.read_from(position, read_block).await
    }

    /// Reads the minted batches from `position`, and the tail after `read_block`.
    async fn read_from(&self, position: ReadPosition, read_block: SyncedBlock) -> Result<()> {
        let pool = &self.pool;
        let mut cursor = match position {
            ReadPosition::Tables(cursor) => cursor,
            ReadPosition::Scan(start) => {
                return self
                    .scan_ledger(start, read_block, u64::MAX)
                    .await
                    .map(drop);
            }
        };
        let mut first_leaf = None;
        // The cursor of the first manifest with an unlinked head, and the newest head before it.
        let mut retry: Option<(Cursor, Head)> = None;
        loop {
            let (mut checkpoint, manifest) = pool
                .fetch_manifest(Scope::Sync(cursor), Some(read_block))
                .await?;
            let first_leaf = *first_leaf.get_or_insert(manifest.leaf_range().start);
            let leaves = first_leaf..=checkpoint.cursor.receipt_frontier.leaf_count();
            self.report_progress(manifest.leaf_range().start, leaves.clone());
            let head = self.read_head().await?;
            if retry.is_none() && manifest.is_complete() {
                self.finish_sync(&manifest, checkpoint).await?;
                self.report_progress(*leaves.end(), leaves);
                return Ok(());
            }
            let mut findings = self.read_tables(&manifest, &mut checkpoint).await?;
            if retry.is_some() {
                findings.next_position = None;
            }
            let are_heads_linked = self.commit_tables(checkpoint, findings, None).await?;
            if !manifest.is_complete() {
                if !are_heads_linked {
                    retry.get_or_insert((cursor, head));
                }
                cursor = manifest.next_cursor();
            } else if let Some((retry_cursor, old_head)) = retry.take()
                && self.read_head().await? != old_head
            {
                cursor = retry_cursor;
            }
        }
    }

    async fn read_closed_days(&self) -> Result<()> {
        let (ReadPosition::Tables(mut cursor), _) = self.read_position().await? else {
            return Ok(());
        };
        loop {
            let (mut checkpoint, manifest) = self
                .pool
                .fetch_manifest(Scope::ClosedDays(cursor), None)
                .await?;
            if manifest.tag_tables().is_empty() {
                return Ok(());
            }
            let findings = self.read_tables(&manifest, &mut checkpoint).await?;
            let are_heads_linked = self.commit_tables(checkpoint, findings, None).await?;
            // The cursor stays before a closed table whose batches are not all minted.
            match manifest.next_cursor() {
                next_cursor if next_cursor != cursor && are_heads_linked => cursor = next_cursor,
                _ => return Ok(()),
            }
        }
    }

    /// Reports that the sync has reached `position` in `range`.
    pub fn report_progress(&self, position: u64, range: RangeInclusive<u64>) {
        let (start, end) = (*range.start().min(range.end()), *range.end());
        if let Some(callback) = &self.on_progress {
            callback(SyncProgress {
                start_height: start,
                height: position.clamp(start, end),
                target_height: end,
            });
        }
    }

    async fn read_head(&self) -> Result<Head> {
        Ok(self.pool.context.read_store(LightState::read).await?.head)
    }

    /// Rule KEY-3: the first call of a restore locates the wallet's first day.
    async fn read_position(&self) -> Result<(ReadPosition, SyncedBlock)> {
        let context = &self.pool.context;
        let (position, read_block) = context.read_store(read_stored_position).await?;
        let Some(day) = position.get_unlocated_day() else {
            return Ok((position, read_block));
        };
        let header = (self.find_header_before(day.saturating_mul(TAG_PERIOD_MS))).await?;
        let position = position.move_after(header.as_ref());
        let write = move |store: &Store| LightState::write_position(store, position);
        context.write_store(write).await?;
        Ok((position, read_block))
    }

    /// Returns the home shard's last header before the ledger time `time_ms`, or `None` for the genesis.
    async fn find_header_before(&self, time_ms: u64) -> Result<Option<Header>> {
        let context = &self.pool.context;
        if time_ms > context.genesis().timestamp_ms
            && let Some(tip) = self.pool.fetch_checkpoint(None).await?.cursor.header
        {
            return find_last_header_before(&context.gateways, context.committees(), &tip, time_ms)
                .await;
        }
        Ok(None)
    }

    /// Returns false, with the sync incomplete, once it has downloaded more than `max_byte_count`.
    async fn scan_ledger(
        &self,
        start: ScanStart,
        read_block: SyncedBlock,
        max_byte_count: u64,
    ) -> Result<bool> {
        let gateways = &self.pool.context.gateways;
        let initial_byte_count = gateways.count_received_bytes();
        let mut checkpoint = self.pool.fetch_checkpoint(Some(read_block)).await?;
        let first_epoch = match start {
            ScanStart::Epoch(epoch) => epoch,
            ScanStart::Day(_) => 1,
        };
        let (mut epoch, mut segment_count) = (first_epoch, 0);
        while epoch <= checkpoint.cursor.minted_epoch() {
            if gateways.count_received_bytes() - initial_byte_count > max_byte_count {
                return Ok(false);
            }
            epoch = self.pool.scan_epochs(&checkpoint, epoch).await?;
            segment_count += 1;
            self.report_progress(epoch - 1, first_epoch..=checkpoint.cursor.minted_epoch());
            // The ledger has grown during a long scan.
            if epoch > checkpoint.cursor.minted_epoch() && segment_count > 1 {
                (checkpoint, segment_count) =
                    (self.pool.fetch_checkpoint(Some(read_block)).await?, 0);
            }
        }
        let searcher = BatchSearcher::new(None, true);
        let findings = TableFindings {
            hits: self.pool.scan_tail(&mut checkpoint, searcher).await?,
            search: None,
            next_position: Some(ReadPosition::Scan(ScanStart::Epoch(epoch))),
        };
        self.commit_complete_sync(checkpoint, findings).await?;
        Ok(true)
    }

    async fn read_tables(
        &self,
        manifest: &Manifest,
        checkpoint: &mut VerifiedCheckpoint,
    ) -> Result<TableFindings> {
        let next_position = Some(ReadPosition::Tables(manifest.next_cursor()));
        let Some(&first_day) = manifest
            .tag_tables()
            .iter()
            .flat_map(|table| &table.days)
            .min()
        else {
            return Ok(TableFindings {
                next_position,
                ..TableFindings::default()
            });
        };
        let mut search = self
            .pool
            .context
            .read_store(move |store| read_search(store, first_day))
            .await?;
        if let Some(hours) = &mut search.sale_hours {
            hours.limit_to_checkpoint(checkpoint.cursor.ledger_time_ms());
        }
        let hits = TableReader::new(&self.pool, manifest)
            .read_tables(&mut search, &mut checkpoint.groups)
            .await?;
        Ok(TableFindings {
            hits,
            search: Some(search),
            next_position,
        })
    }

    /// Reads the tables of `manifest`, which reach the minted leaf count, and the tail, and commits both.
    async fn finish_sync(
        &self,
        manifest: &Manifest,
        mut checkpoint: VerifiedCheckpoint,
    ) -> Result<()> {
        let (pool, positions) = (&self.pool, checkpoint.get_tail_positions());
        let (download, mut findings) = try_join(
            pool.download_tail(positions),
            self.read_tables(manifest, &mut checkpoint),
        )
        .await?;
        let searcher = BatchSearcher::new(findings.search.take(), true);
        let tail_hits =
            (pool.search_tail(download, &mut checkpoint, searcher, &findings.hits)).await?;
        findings.hits.extend(tail_hits);
        self.commit_complete_sync(checkpoint, findings).await
    }

    async fn commit_complete_sync(
        &self,
        checkpoint: VerifiedCheckpoint,
        findings: TableFindings,
    ) -> Result<()> {
        let synced_block = SyncedBlock::from_cursor(&checkpoint.cursor);
        self.commit_tables(checkpoint, findings, Some(synced_block))
            .await
            .map(drop)
    }

    /// Rule HEAD-7: tells whether every head of `findings` is applied. Otherwise only a complete sync
    /// moves the stored position.
    async fn commit_tables(
        &self,
        checkpoint: VerifiedCheckpoint,
        findings: TableFindings,
        synced_block: Option<SyncedBlock>,
    ) -> Result<bool> {
        let tags: Vec<_> = findings.hits.iter().map(|hit| hit.tag).collect();
        let are_heads_linked = move |store: &Store| are_heads_applied(store, &tags);
        let may_advance = are_heads_linked.clone();
        let apply = move |store: &Store| {
            apply_hits(store, &findings.hits)?;
            if let Some(position) = findings.next_position
                && (synced_block.is_some() || may_advance(store)?)
            {
                LightState::write_position(store, position)?;
            }
            synced_block.map_or(Ok(()), |block| record_complete_sync(store, block))
        };
        self.pool.commit_findings(checkpoint, apply).await?;
        let result = self.pool.context.read_store(are_heads_linked).await;
        self.pool.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
        result
    }
}

fn read_stored_position(store: &Store) -> Result<(ReadPosition, SyncedBlock)> {
    let position = LightState::read(store)?.position;
    Ok((position, store.read_synced_block()?))
}

/// Rule HEAD-6: only a complete sync shows that no block up to `block` holds a transaction.
fn record_complete_sync(store: &Store, block: SyncedBlock) -> Result<()> {
    store.fail_expired_reservations(block.block_time())?;
    insert_recovered_entries(store, block.height)?;
    let previous_height = store.read_synced_block()?.height;
    if previous_height == 0 {
        skip_unpaid_indexes(store)?;
    }
    if block.height > previous_height {
        store.write_synced_block(block)?;
    }
    Ok(())
}
