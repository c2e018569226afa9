//! Replaces the local state with a peer's, verified against a certified header.
//!
//! The entries stream in key order. Each part is hashed and merged into the state table while the
//! next one downloads, so memory does not depend on the size of the state. The table counts as
//! invalid until the hash of all entries matches, and another attempt simply merges over it.
//!
//! A node with an intact state instead stages the differences in memory, up to a limit, and writes
//! them only once the hash matches (rule STATE-3).

use super::{
    Recovery,
    message::{Request, Response},
};
use crate::{
    NodeError,
    chain::{Head, HeadRecord, get_lower_bound},
    membership::PeerId,
    runtime::{Runtime, run_blocking},
};
use commonware_macros::select;
use commonware_utils::sync::Mutex;
use futures::future::join_all;
use shardnote_ledger::EntriesHash;
use shardnote_protocol::{
    block::Block,
    certificate::{HeaderProof, Linked},
};
use shardnote_store::{Durability, Entry, ScanLimit, Store, StoreError, Table, WriteBatch};
use std::{ops::Bound, sync::Arc, time::Duration};

/// Replay is preferred for this many blocks, and for one more per `ENTRIES_PER_REPLAYED_BLOCK`.
const MIN_SNAPSHOT_LAG: u64 = 256;
const ENTRIES_PER_REPLAYED_BLOCK: u64 = 1000;
/// The entries that are merged at once. Two parts are in memory.
const PART_ENTRY_COUNT: usize = 256 << 10;
const HASH_TASK_ENTRY_COUNT: usize = PART_ENTRY_COUNT / 4;
/// Every chunk but the last has at least this many entries.
pub(super) const MIN_CHUNK_ENTRY_COUNT: usize = 16 << 10;
pub(super) const MAX_CHUNK_ENTRY_COUNT: usize = 4 * MIN_CHUNK_ENTRY_COUNT;
/// No entry of the ledger has more bytes of key and value.
pub(super) const MAX_ENTRY_SIZE: usize = 128;
/// One lost message must not restart a long download.
const MAX_CHUNK_ATTEMPT_COUNT: u32 = 3;
/// The most deleted keys and changed entries that are staged.
const MAX_STAGED_CHANGE_COUNT: usize = 1 << 20;
const LOCAL_SCAN_LIMIT: ScanLimit = ScanLimit {
    max_count: 16 << 10,
    max_bytes: 4 << 20,
};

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

/// Consecutive entries of a snapshot.
struct Part {
    /// The last key of the previous part; empty for the first.
    previous_key: Vec<u8>,
    entries: Vec<Entry>,
    is_last: bool,
}

/// The differences between the state table and an unverified snapshot, in key order.
#[derive(Default)]
struct StagedChanges {
    deleted_keys: Vec<Vec<u8>>,
    entries: Vec<Entry>,
}

/// `None` makes a download write to the state table directly.
type Staging = Option<Arc<Mutex<StagedChanges>>>;

impl StagedChanges {
    /// Once this is true, the changes are incomplete.
    fn has_overflowed(&self) -> bool {
        self.deleted_keys.len() + self.entries.len() > MAX_STAGED_CHANGE_COUNT
    }

    fn add_part(&mut self, store: &dyn Store, part: &Part) -> Result<(), StoreError> {
        let entries = compare_part(store, part, |keys| {
            if !self.has_overflowed() {
                self.deleted_keys.extend(keys);
            }
            Ok(())
        })?;
        self.entries.extend(entries.into_iter().cloned());
        Ok(())
    }

    fn write_changes(self, store: &dyn Store) -> Result<(), StoreError> {
        (self.deleted_keys.chunks(LOCAL_SCAN_LIMIT.max_count))
            .try_for_each(|keys| delete_keys(store, keys.to_vec()))?;
        ingest_entries(store, self.entries.into_iter())
    }
}

fn has_overflowed(staging: &Staging) -> bool {
    (staging.as_ref()).is_some_and(|changes| changes.lock().has_overflowed())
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
        let may_stage = self.snapshot_sources.may_stage(candidates);
        let start_time = self.context.current();
        let is_installed = (self.install_from_source(source, min_height, may_stage)).await?;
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
        may_stage: bool,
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
        let (base_height, base_count) = {
            let head = self.replica.chain.head();
            (head.height(), head.state.entries_hash().entry_count())
        };
        let is_staged = may_stage
            && self.replica.chain.has_state()
            && entry_count.abs_diff(base_count) <= MAX_STAGED_CHANGE_COUNT as u64;
        let staging: Staging = is_staged.then(Arc::default);
        let hash = self.download_entries(cursor, &staging).await?;
        if has_overflowed(&staging) {
            tracing::warn!(%source, height, "STATE-3: the snapshot has too many changes to stage");
            self.snapshot_sources.record_overflow(source);
            return Ok(false);
        }
        if hash.as_ref() != Some(expected_hash) {
            tracing::warn!(%source, height, "BLOCK-4: the snapshot is incomplete or invalid");
            return Ok(false);
        }
        let replica = self.replica.clone();
        let is_installed = run_blocking(&self.context, move || {
            replica.chain.write_chain(|writer| {
                if let Some(changes) = staging {
                    // The last write of a stopped consensus run can overlap the download.
                    if replica.chain.head().height() != base_height {
                        return Ok(false);
                    }
                    let changes = std::mem::take(&mut *changes.lock());
                    changes.write_changes(writer.modify_entries()?)?;
                }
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

    /// Merges or stages the source's entries, and returns their hash.
    async fn download_entries(
        &self,
        mut cursor: Cursor,
        staging: &Staging,
    ) -> Result<Option<EntriesHash>, NodeError> {
        let mut hash = EntriesHash::default();
        let mut next_part = self.download_part(&mut cursor).await;
        while let Some(part) = next_part {
            let is_last = part.is_last;
            let part_hash;
            (part_hash, next_part) = futures::join!(
                self.merge_part(part, staging.clone()),
                self.download_part(&mut cursor)
            );
            hash.add_all(&part_hash?);
            if has_overflowed(staging) {
                break;
            }
            if is_last {
                return Ok(Some(hash));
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

    /// Writes `part` to `staging` or the state table, and returns its hash.
    async fn merge_part(&self, part: Part, staging: Staging) -> Result<EntriesHash, StoreError> {
        let part = Arc::new(part);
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
        let (chain, written_part) = (self.replica.chain.clone(), part.clone());
        let write_task = run_blocking(&self.context, move || match staging {
            Some(changes) => changes.lock().add_part(chain.store(), &written_part),
            None => chain.write_chain(|writer| write_part(writer.modify_entries()?, &written_part)),
        });
        let (hashes, written) = futures::join!(join_all(hash_tasks), write_task);
        let mut total = EntriesHash::default();
        hashes.iter().for_each(|hash| total.add_all(hash));
        written.map(|()| total)
    }
}

/// Deletes the local keys in the range of `part` that it lacks, and loads the entries that differ.
fn write_part(store: &dyn Store, part: &Part) -> Result<(), StoreError> {
    let entries = compare_part(store, part, |keys| delete_keys(store, keys))?;
    ingest_entries(store, entries.into_iter().cloned())
}

fn delete_keys(store: &dyn Store, keys: Vec<Vec<u8>>) -> Result<(), StoreError> {
    let mut batch = WriteBatch::new();
    for key in keys {
        batch.delete(Table::State, key);
    }
    store.write(batch, Durability::Buffered)
}

fn ingest_entries(
    store: &dyn Store,
    mut entries: impl ExactSizeIterator<Item = Entry>,
) -> Result<(), StoreError> {
    match entries.len() {
        0 => Ok(()),
        _ => store.ingest(Table::State, &mut entries),
    }
}

/// Returns the entries of `part` that differ from `store`. Passes the local keys in its range that it
/// lacks to `handle_deletions`, in batches.
fn compare_part<'a>(
    store: &dyn Store,
    part: &'a Part,
    mut handle_deletions: impl FnMut(Vec<Vec<u8>>) -> Result<(), StoreError>,
) -> Result<Vec<&'a Entry>, StoreError> {
    let upper_bound = match part.entries.last() {
        Some((key, _)) if !part.is_last => Bound::Included(&key[..]),
        _ => Bound::Unbounded,
    };
    let mut is_stored = vec![false; part.entries.len()];
    let mut previous_key = part.previous_key.clone();
    loop {
        let range = (get_lower_bound(&previous_key), upper_bound);
        let local_entries = store.scan(Table::State, range, LOCAL_SCAN_LIMIT)?;
        let Some((last_key, _)) = local_entries.last() else {
            break;
        };
        previous_key.clone_from(last_key);
        let mut deletions = Vec::new();
        for (key, value) in local_entries {
            match part.entries.binary_search_by(|(other, _)| other.cmp(&key)) {
                Ok(index) => is_stored[index] = part.entries[index].1 == value,
                Err(_) => deletions.push(key),
            }
        }
        if !deletions.is_empty() {
            handle_deletions(deletions)?;
        }
    }
    let changed = (part.entries.iter().zip(is_stored)).filter(|(_, is_stored)| !is_stored);
    Ok(changed.map(|(entry, _)| entry).collect())
}
