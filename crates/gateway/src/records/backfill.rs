//! Rule RECORD-12: reads the seals and the batches before the first ones that the feed has delivered,
//! so that the waits of a restarted process need no sync.
//!
//! The feed never waits for it. It goes back in small steps, one at a time, and only as far as a stream
//! has asked. So ingest answers each query once, however many wallets return.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::{StreamExt, stream};
use shardnote_api::ApiError;
use shardnote_pir::MAX_STREAM_EPOCH_COUNT;
use shardnote_pir::operator::records::{BatchOutputs, TableBuilder, is_batch_omitted};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::header::{Header, Seal};
use tokio::sync::watch;
use tokio::task::{JoinError, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};

use super::{RecordState, Task};
use crate::ledger::{Ledger, Seal as LedgerSeal};
use crate::queries::require_record;

/// A step has at least this many seals. The next step reads the first of them again.
const STEP_SEAL_COUNT: u64 = 8;
const CONCURRENT_SEAL_COUNT: usize = 4;
const STEP_BATCH_COUNT: u64 = 16;
const CONCURRENT_SHARD_COUNT: usize = 8;
/// The batches of a shard in about 50 s at the peak.
const MAX_BATCH_COUNT: u64 = 512;
/// After a step has failed for this many epochs, the streams that need it count as expired.
const STEP_TIMEOUT_EPOCH_COUNT: u32 = 10;
const RETRIES_PER_EPOCH: u32 = 4;

/// What streams have asked for, and what can still be read.
#[derive(Default)]
pub(super) struct Backfill {
    demand: Mutex<Demand>,
    /// Changes with each new demand.
    requests: watch::Sender<()>,
    /// Changes with each step.
    progress: watch::Sender<()>,
}

#[derive(Default)]
struct Demand {
    /// The leaves of the receipt tree whose tables can be built and are not.
    missing_positions: Range<u64>,
    /// The seal that ends `missing_positions`. It is the first one of its interval.
    end_epoch: u64,
    /// Whether the start of `missing_positions` is known. Until then it is 0.
    has_start: bool,
    /// For each tree, the least missing position that a stream has asked for.
    receipt_position: Option<u64>,
    local_positions: BTreeMap<ShardId, u64>,
    /// For each shard, the position before which the batches could not be read.
    unreadable_ends: BTreeMap<ShardId, u64>,
}

impl Backfill {
    /// Records that the feed's tables start at `position`, after the seal at `epoch`.
    pub fn restart(&self, epoch: u64, position: u64) {
        let mut demand = self.lock_demand();
        (demand.missing_positions, demand.end_epoch) = (0..position, epoch);
        (demand.has_start, demand.receipt_position) = (false, None);
        self.progress.send_replace(());
    }

    fn lock_demand(&self) -> MutexGuard<'_, Demand> {
        self.demand.lock().expect("no holder panics")
    }
}

impl RecordState {
    /// Asks for the leaves from `position` of the local tree of `shard`, or else of the receipt tree.
    /// Returns whether they are missing and can be read.
    pub(super) fn request_leaf(&self, shard: Option<ShardId>, position: u64) -> bool {
        let local_positions = shard.and_then(|shard| self.read_ledger().get_local_positions(shard));
        let demand = &mut *self.backfill.lock_demand();
        let min_position = match (shard, local_positions) {
            (None, _) if demand.missing_positions.contains(&position) => {
                demand.receipt_position.get_or_insert(position)
            }
            (Some(shard), Some(known))
                if (known.end.saturating_sub(MAX_BATCH_COUNT)..known.start).contains(&position)
                    && demand.unreadable_ends.get(&shard) <= Some(&position) =>
            {
                demand.local_positions.entry(shard).or_insert(position)
            }
            _ => return false,
        };
        *min_position = position.min(*min_position);
        self.backfill.requests.send_replace(());
        true
    }

    /// Returns once [`Self::request_leaf`] is false for each of `leaves`.
    pub(super) async fn wait_for_leaves(&self, leaves: &[(Option<ShardId>, u64)]) {
        let mut progress = self.backfill.progress.subscribe();
        let request = |&&(shard, position): &&_| self.request_leaf(shard, position);
        while leaves.iter().filter(request).count() > 0 {
            // The wait cannot fail, because `self` owns the sender.
            drop(progress.changed().await);
        }
    }
}

pub(super) async fn rebuild_tables(ledger: Arc<Ledger>, state: Arc<RecordState>) -> Task {
    let backfill = &state.backfill;
    let mut requests = backfill.requests.subscribe();
    loop {
        let step = {
            let demand = &mut *backfill.lock_demand();
            let (missing, position) = (&demand.missing_positions, &mut demand.receipt_position);
            position.take_if(|position| !missing.contains(position));
            position.map(|_| (missing.clone(), demand.end_epoch, demand.has_start))
        };
        let Some((missing, end_epoch, has_start)) = step else {
            drop(requests.changed().await);
            continue;
        };
        // Once the process has dropped a table, no older one is of use.
        let result = if state.read_ledger().first_table_position() > missing.end {
            None
        } else if has_start {
            (prepend_tables(&ledger, &state, end_epoch).await?)
                .map(|(epoch, position)| (missing.start..position, epoch))
        } else {
            let find = move |ledger: &Ledger| find_min_position(ledger, end_epoch);
            (run_read(&ledger, find).await?).map(|start| (start..missing.end, end_epoch))
        };
        let mut demand = backfill.lock_demand();
        // Otherwise the feed has restarted.
        if demand.end_epoch == end_epoch {
            (demand.missing_positions, demand.end_epoch) = result.unwrap_or_default();
            demand.has_start = true;
        }
        backfill.progress.send_replace(());
    }
}

pub(super) async fn read_batches(ledger: Arc<Ledger>, state: Arc<RecordState>) -> Task {
    let mut requests = state.backfill.requests.subscribe();
    loop {
        drop(requests.changed().await);
        let positions = std::mem::take(&mut state.backfill.lock_demand().local_positions);
        let mut steps = stream::iter(positions)
            .map(|(shard, position)| prepend_batches(&ledger, &state, shard, position))
            .buffer_unordered(CONCURRENT_SHARD_COUNT);
        while let Some(result) = steps.next().await {
            result?;
            state.backfill.progress.send_replace(());
        }
    }
}

/// Adds one step of the batches of `shard`, unless `position` is known, and asks for the rest.
async fn prepend_batches(
    ledger: &Arc<Ledger>,
    state: &Arc<RecordState>,
    shard: ShardId,
    position: u64,
) -> Result<(), JoinError> {
    let known_positions = state.read_ledger().get_local_positions(shard);
    let Some(end) = (known_positions.map(|known| known.start)).filter(|&end| position < end) else {
        return Ok(());
    };
    let owner = state.clone();
    let read = move |ledger: &Ledger| {
        let (chain, start) = (ChainId::Shard(shard), end.saturating_sub(STEP_BATCH_COUNT));
        let blocks =
            (ledger.get_blocking_view()).read_local_batches(chain, start..end, usize::MAX)?;
        let headers = || blocks.iter().map(|(block, _)| &block.proof.header);
        let outputs = blocks.iter().map(|(_, batch)| batch.clone() as _);
        (owner.lock_tails()).prepend_batches(shard, headers().zip(outputs), owner.measure_age());
        let batches = Vec::from_iter(headers().filter_map(Header::batch_header));
        owner.write_ledger().prepend_batches(&batches);
        require_record((batches.len() as u64 == end - start).then_some(()))
    };
    if run_read(ledger, read).await?.is_none() {
        (state.backfill.lock_demand().unreadable_ends).insert(shard, end);
    }
    state.request_leaf(Some(shard), position);
    Ok(())
}

/// Builds one step of the tables that the seal at `end_epoch` ends. Returns the seal before those tables
/// and their first position, or `None` if no further step is possible.
async fn prepend_tables(
    ledger: &Arc<Ledger>,
    state: &Arc<RecordState>,
    end_epoch: u64,
) -> Result<Option<(u64, u64)>, JoinError> {
    let find = move |ledger: &Ledger| find_interval_start(ledger, end_epoch);
    let Some((start_epoch, previous_header)) = run_read(ledger, find).await? else {
        return Ok(None);
    };
    let epoch_ms = ledger.genesis.timing.epoch_ms;
    let is_needed = move |decision: &_, header: &_| !is_batch_omitted(decision, header, epoch_ms);
    let seals = stream::iter(start_epoch..=end_epoch)
        .map(|epoch| ledger.wait_for_partial_seal(epoch, is_needed))
        .buffered(CONCURRENT_SEAL_COUNT)
        .collect::<Vec<_>>();
    let Ok(seals) = timeout(get_step_timeout(ledger), seals).await else {
        tracing::warn!(
            start_epoch,
            end_epoch,
            "cannot read these seals, so the waits that need them must sync"
        );
        return Ok(None);
    };
    let (state, ledger) = (state.clone(), ledger.clone());
    let build_tables = move || {
        restore_minted_leaves(&ledger, &state, &seals);
        let mut builder = TableBuilder::new(epoch_ms);
        if let Some(header) = previous_header {
            builder.skip_seal(&header);
        }
        let seals = Vec::from_iter(seals.iter().filter_map(|seal| {
            let batches = (seal.batches.iter()).map(|(decision, batch)| batch.to_sealed(decision));
            builder.append_seal(&seal.status.proof.header, &seal.status.shards, batches)
        }));
        let position = seals.first()?.get_start_position()?;
        let _old_tables = (state.write_ledger()).prepend_seals(seals, state.measure_age())?;
        Some((start_epoch, position))
    };
    spawn_blocking(build_tables).await
}

/// Rule RECORD-9: a shard that has stalled at one of `seals` can have minted only a part of a tick.
fn restore_minted_leaves(ledger: &Ledger, state: &RecordState, seals: &[LedgerSeal]) {
    for shard in ledger.genesis.list_shards() {
        let chain = ChainId::Shard(shard);
        let minted_epoch = (ledger.is_followed(chain).then(|| ledger.get_state(chain)))
            .and_then(|state| Some(state.header.as_ref()?.shard_summary()?.1.minted_epoch));
        let is_minted = |seal: &LedgerSeal| Some(seal.status.proof.header.height) == minted_epoch;
        if let Some(last_index) = seals.iter().position(is_minted) {
            let seals = seals[..=last_index].iter().map(|seal| {
                let batches = seal.batches.iter();
                let batches = batches.map(|(decision, batch)| (*decision, batch.clone() as _));
                (&seal.status.proof.header, batches)
            });
            state.lock_tails().restore_minted_leaves(shard, seals);
        }
    }
}

/// Repeats `read` until it succeeds. Returns `None` after the timeout of a step.
async fn run_read<T: Send + 'static>(
    ledger: &Arc<Ledger>,
    read: impl Fn(&Ledger) -> Result<T, ApiError> + Clone + Send + 'static,
) -> Result<Option<T>, JoinError> {
    let deadline = Instant::now() + get_step_timeout(ledger);
    loop {
        let (owner, read) = (ledger.clone(), read.clone());
        match spawn_blocking(move || read(&owner)).await? {
            Ok(value) => return Ok(Some(value)),
            Err(error) if Instant::now() >= deadline => {
                tracing::warn!(%error, "cannot read older blocks, so the waits that need them must sync");
                return Ok(None);
            }
            Err(_) => sleep(ledger.epoch() / RETRIES_PER_EPOCH).await,
        }
    }
}

fn get_step_timeout(ledger: &Ledger) -> Duration {
    ledger.epoch() * STEP_TIMEOUT_EPOCH_COUNT
}

fn read_header(ledger: &Ledger, epoch: u64) -> Result<Header, ApiError> {
    Ok(ledger.read_header_proof(ChainId::Root, epoch)?.header)
}

fn read_seal(ledger: &Ledger, epoch: u64) -> Result<Seal, ApiError> {
    require_record(
        read_header(ledger, epoch)?
            .seal()
            .map(|seal| seal.to_owned()),
    )
}

/// Returns the leaf count of the newest seal that is older than the one at `end_epoch` by the lifetime of
/// a stream, in active time. A wait that is further behind is due for a sync anyway.
fn find_min_position(ledger: &Ledger, end_epoch: u64) -> Result<u64, ApiError> {
    let lifetime_ms = u64::from(MAX_STREAM_EPOCH_COUNT) * ledger.genesis.timing.epoch_ms;
    let end_ms = read_seal(ledger, end_epoch)?.active_time_ms;
    // The seal at `old_epoch` is old enough, and that at `new_epoch` is not.
    let (mut old_epoch, mut leaf_count, mut new_epoch, mut step) = (0, 0, end_epoch, 1);
    while new_epoch - old_epoch > 1 {
        let epoch = new_epoch - step.min((new_epoch - old_epoch) / 2);
        let seal = read_seal(ledger, epoch)?;
        match seal.active_time_ms + lifetime_ms <= end_ms {
            true => (old_epoch, leaf_count) = (epoch, seal.leaf_count),
            false => (new_epoch, step) = (epoch, 2 * step),
        }
    }
    Ok(leaf_count)
}

/// Returns the first seal of the step that ends at `end_epoch`, which is also the first of its interval,
/// and the header of the seal before it.
fn find_interval_start(ledger: &Ledger, end_epoch: u64) -> Result<(u64, Option<Header>), ApiError> {
    let builder = TableBuilder::new(ledger.genesis.timing.epoch_ms);
    for epoch in (2..=end_epoch.saturating_sub(STEP_SEAL_COUNT)).rev() {
        let (header, previous) = (read_header(ledger, epoch)?, read_header(ledger, epoch - 1)?);
        if builder.get_interval_index(&header) != builder.get_interval_index(&previous) {
            return Ok((epoch, Some(previous)));
        }
    }
    Ok((1, None))
}
