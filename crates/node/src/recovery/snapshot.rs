//! Replaces the local state with a peer's, verified against a certified header.
//!
//! The entries stream in key order. Each part is hashed and compared with the state table while the
//! next one downloads. The differences are staged in a file, and reach the table only once the hash of
//! all entries matches (rule STATE-3).

use super::{
    Recovery,
    message::{Request, Response},
    staging::{Part, StagedChanges},
};
use crate::{
    NodeError,
    chain::{Head, HeadRecord},
    membership::PeerId,
    runtime::{Runtime, run_blocking},
};
use commonware_macros::select;
use futures::future::join_all;
use shardnote_ledger::EntriesHash;
use shardnote_protocol::{
    block::Block,
    certificate::{HeaderProof, Linked},
};
use shardnote_store::{Entry, StoreError};
use std::{sync::Arc, time::Duration};

/// Replay is preferred for this many blocks, and for one more per `ENTRIES_PER_REPLAYED_BLOCK`.
const MIN_SNAPSHOT_LAG: u64 = 256;
const ENTRIES_PER_REPLAYED_BLOCK: u64 = 1000;
/// The entries that are staged at once. Two parts are in memory.
const PART_ENTRY_COUNT: usize = 256 << 10;
const HASH_TASK_ENTRY_COUNT: usize = PART_ENTRY_COUNT / 4;
/// Every chunk but the last has at least this many entries.
pub(super) const MIN_CHUNK_ENTRY_COUNT: usize = 16 << 10;
pub(super) const MAX_CHUNK_ENTRY_COUNT: usize = 4 * MIN_CHUNK_ENTRY_COUNT;
/// No entry of the ledger has more bytes of key and value.
pub(super) const MAX_ENTRY_SIZE: usize = 128;
/// One lost message must not restart a long download.
const MAX_CHUNK_ATTEMPT_COUNT: u32 = 3;

/// The position of a download.
struct Cursor {
    source: PeerId,
    height: u64,
    previous_key: Vec<u8>,
    /// From the certified state, so a peer cannot fill the disk.
    remaining_count: u64,
    /// In entries per second.
    min_rate: u64,
    /// The longest wait for one chunk.
    chunk_timeout: Duration,
    /// How much longer the node waits for the source. Each entry adds `1 / min_rate` seconds.
    wait_budget: Duration,
}

impl<E: Runtime> Recovery<E> {
    /// Whether a snapshot is worth its download, during which the chain grows too.
    pub(super) fn is_snapshot_faster_than_replay(&self, head: &Head, lag: u64) -> bool {
        let entry_count = head.state.entries_hash().entry_count();
        let download_time = self.snapshot_sources.last_download_time();
        let growth = download_time.div_duration_f64(self.replica.timeouts().block_interval);
        lag > MIN_SNAPSHOT_LAG + (entry_count / ENTRIES_PER_REPLAYED_BLOCK).max(growth as u64)
    }

    /// Tries the state of one of `candidates`, and returns whether it is installed.
    pub(super) async fn install_snapshot(
        &self,
        candidates: &[PeerId],
        min_height: u64,
    ) -> Result<bool, NodeError> {
        let Some(source) = self.snapshot_sources.select_source(candidates) else {
            return Ok(false);
        };
        let start_time = self.context.current();
        let is_installed = self.install_from_source(source, min_height).await?;
        if is_installed {
            let elapsed = self.context.current().duration_since(start_time);
            (self.snapshot_sources).record_download_time(elapsed.unwrap_or_default());
        }
        self.snapshot_sources.record_result(source, is_installed);
        Ok(is_installed)
    }

    /// Installs the state of `source`, and returns whether it was valid and at `min_height` or above.
    async fn install_from_source(
        &self,
        source: PeerId,
        min_height: u64,
    ) -> Result<bool, NodeError> {
        let Some((record, block)) = self.fetch_snapshot_head(source, min_height).await else {
            return Ok(false);
        };
        let expected_hash = record.state.entries_hash();
        let (height, entry_count) = (block.header.height, expected_hash.entry_count());
        tracing::info!(%source, height, entry_count, "downloading a snapshot");
        let (timeouts, min_rate) = (self.replica.timeouts(), self.snapshot_sources.min_rate());
        let transfer_time = Duration::from_secs(MAX_CHUNK_ENTRY_COUNT as u64) / min_rate as u32;
        // The source drops a snapshot whose next chunk is not requested within `snapshot_retention`.
        let chunk_timeout = (timeouts.bulk_fetch * MAX_CHUNK_ATTEMPT_COUNT + transfer_time)
            .min(timeouts.snapshot_retention);
        let cursor = Cursor {
            source,
            height,
            previous_key: Vec::new(),
            remaining_count: entry_count,
            min_rate,
            chunk_timeout,
            wait_budget: chunk_timeout,
        };
        let chain = self.replica.chain.clone();
        let read_version = move || (chain.head().height(), chain.has_state());
        let base_version = read_version();
        let Some(changes) = self.download_changes(cursor, expected_hash).await? else {
            tracing::warn!(%source, height, "BLOCK-4: the snapshot is incomplete or invalid");
            return Ok(false);
        };
        let replica = self.replica.clone();
        let is_installed = run_blocking(&self.context, move || {
            replica.chain.write_chain(|writer| {
                // The last write of a stopped consensus run can overlap the download.
                if read_version() != base_version {
                    return Ok(false);
                }
                changes.write_changes(writer.modify_entries()?)?;
                let state = record.state.clone();
                writer.finish_snapshot(record, &block)?;
                replica.source.observe_finalized(&block, &state);
                tracing::info!(height, entry_count, "installed the snapshot");
                Ok::<_, StoreError>(true)
            })
        })
        .await?;
        Ok(is_installed)
    }

    /// Rule BLOCK-4: returns a state that a certified header commits to, with that header's block.
    async fn fetch_snapshot_head(
        &self,
        source: PeerId,
        min_height: u64,
    ) -> Option<(HeadRecord, Block)> {
        let response = self.client.send_request(source, Request::SnapshotHead);
        let Response::SnapshotHead(record, block) = response.await? else {
            return None;
        };
        let header = &record.state.header;
        let proof = HeaderProof {
            header: header.clone(),
            descendants: Vec::new(),
            certificate: record.certificate.clone()?,
        };
        let is_valid = header.height >= min_height.max(self.replica.chain.head().height())
            && block.header == *header
            && block.matches_header()
            && record.state.matches_header()
            && (proof.verify_tip(&self.replica.committees, source.chain)).is_ok();
        is_valid.then_some((*record, *block))
    }

    /// Stages the source's entries. Returns `None` unless they have `expected_hash`.
    async fn download_changes(
        &self,
        mut cursor: Cursor,
        expected_hash: &EntriesHash,
    ) -> Result<Option<StagedChanges>, StoreError> {
        let directory = self.replica.staging_directory.clone();
        let mut changes =
            run_blocking(&self.context, move || StagedChanges::create(&directory)).await?;
        let mut hash = EntriesHash::default();
        let mut next_part = self.download_part(&mut cursor).await;
        while let Some(part) = next_part.map(Arc::new) {
            let (chain, staged_part) = (self.replica.chain.clone(), part.clone());
            let stage_part = move || {
                changes
                    .add_part(chain.store(), &staged_part)
                    .map(|()| changes)
            };
            let (part_hashes, result);
            (part_hashes, result, next_part) = futures::join!(
                self.hash_part(&part),
                run_blocking(&self.context, stage_part),
                self.download_part(&mut cursor)
            );
            changes = result?;
            part_hashes.iter().for_each(|other| hash.add_all(other));
            if part.is_last {
                return Ok((hash == *expected_hash).then_some(changes));
            }
        }
        Ok(None)
    }

    /// Returns `None` if the source fails, or sends entries that no valid state has.
    async fn download_part(&self, cursor: &mut Cursor) -> Option<Part> {
        let previous_key = cursor.previous_key.clone();
        let mut entries = Vec::new();
        while cursor.remaining_count > 0 && entries.len() < PART_ENTRY_COUNT {
            let chunk = self.fetch_chunk(cursor).await?;
            cursor.remaining_count = cursor.remaining_count.checked_sub(chunk.len() as u64)?;
            let is_valid = (chunk.len() >= MIN_CHUNK_ENTRY_COUNT || cursor.remaining_count == 0)
                && chunk.first()?.0 > cursor.previous_key
                && chunk.is_sorted_by(|(a, _), (b, _)| a < b)
                && (chunk.iter()).all(|(key, value)| key.len() + value.len() <= MAX_ENTRY_SIZE);
            cursor.previous_key.clone_from(&chunk.last()?.0);
            entries.extend(is_valid.then_some(chunk)?);
        }
        Some(Part {
            previous_key,
            entries,
            is_last: cursor.remaining_count == 0,
        })
    }

    /// Returns `None` if the source fails, or exceeds `cursor.chunk_timeout` or `cursor.wait_budget`.
    async fn fetch_chunk(&self, cursor: &mut Cursor) -> Option<Vec<Entry>> {
        let request = Request::SnapshotChunk {
            height: cursor.height,
            previous_key: cursor.previous_key.clone(),
        };
        let Cursor {
            source, min_rate, ..
        } = *cursor;
        let receive_response = async {
            loop {
                if let Some(response) = self.client.send_request(source, request.clone()).await {
                    return response;
                }
            }
        };
        let start_time = self.context.current();
        let response = select! {
            response = receive_response => response,
            _ = self.context.sleep(cursor.chunk_timeout.min(cursor.wait_budget)) => {
                tracing::warn!(%source, min_rate, "the snapshot source is too slow");
                self.snapshot_sources.record_timeout();
                return None;
            },
        };
        let Response::SnapshotChunk(entries) = response else {
            return None;
        };
        let wait = self.context.current().duration_since(start_time);
        cursor.wait_budget = cursor.wait_budget.saturating_sub(wait.unwrap_or_default())
            + Duration::from_secs(entries.len() as u64) / min_rate as u32;
        Some(entries)
    }

    /// Hashes slices of `part` in parallel.
    async fn hash_part(&self, part: &Arc<Part>) -> Vec<EntriesHash> {
        let starts = (0..part.entries.len()).step_by(HASH_TASK_ENTRY_COUNT);
        let hash_tasks = starts.map(|start| {
            let part = part.clone();
            run_blocking(&self.context, move || {
                let mut hash = EntriesHash::default();
                for (key, value) in part.entries[start..].iter().take(HASH_TASK_ENTRY_COUNT) {
                    hash.add_entry(key, value);
                }
                hash
            })
        });
        join_all(hash_tasks).await
    }
}
