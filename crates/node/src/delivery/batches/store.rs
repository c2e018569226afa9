//! The checked outputs that a zone node holds until its history has synced their block.

use super::{BatchId, BatchOutputs};
use crate::{
    LogError,
    runtime::{Runtime, run_blocking},
    timing::Timing,
    transport::ChannelSender,
    watch::Watch,
};
use commonware_utils::sync::Mutex;
use shardnote_history::{HistoryFiles, Journal, JournalFileId};
use shardnote_ledger::{ChainState, LedgerError, check_outputs};
use shardnote_protocol::{
    block::Block,
    encoding::{decode, encode},
    encryption::{COMPACT_OUTPUT_SIZE, CompactOutput},
    genesis::COMMITTEE_SIZE,
    settlement::BatchHeader,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, OnceLock},
    time::SystemTime,
};

/// Outputs are synced once this many bytes wait, or a block cites them. So a vote waits for a small
/// write at any load, and a low load costs one sync for each block.
const SYNC_BYTE_COUNT: usize = 256 << 10;

/// Only that of a zone node ever holds a batch.
#[derive(Default)]
pub struct BatchStore {
    pub(super) state: Watch<State>,
    /// Set when delivery starts on a zone.
    pub(super) link: OnceLock<PeerLink>,
    journal: Mutex<Option<Journal>>,
    sync_start_time: Mutex<Option<SystemTime>>,
    failure: Watch<Option<LogError>>,
}

/// How the store reaches the other members.
pub(super) struct PeerLink {
    pub sender: ChannelSender,
    pub timing: Timing,
    pub local_index: u8,
    pub request_counter: commonware_runtime::telemetry::metrics::Counter,
}

#[derive(Default)]
pub(super) struct State {
    batches: BTreeMap<BatchId, StoredBatch>,
    /// The batches without a file.
    unsynced_ids: BTreeSet<BatchId>,
    unsynced_byte_count: usize,
    /// Whether a vote waits for one of `unsynced_ids`.
    is_sync_due: bool,
    /// The missing batches of valid blocks.
    pub awaited: BTreeMap<BatchId, AwaitedBatch>,
    /// By committee index.
    pub answer_counts: [u64; COMMITTEE_SIZE],
}

struct StoredBatch {
    outputs: Arc<Vec<CompactOutput>>,
    /// `None` until it is synced.
    file_id: Option<JournalFileId>,
}

pub(super) struct AwaitedBatch {
    pub header: BatchHeader,
    pub waiter_count: usize,
    /// Until then a request for it is in flight.
    pub request_deadline: SystemTime,
}

impl StoredBatch {
    fn byte_count(&self) -> usize {
        self.outputs.len() * COMPACT_OUTPUT_SIZE
    }
}

impl State {
    pub fn has_batch(&self, id: &BatchId) -> bool {
        self.batches.contains_key(id)
    }

    fn list_file_ids(&self) -> BTreeSet<JournalFileId> {
        (self.batches.values().filter_map(|batch| batch.file_id)).collect()
    }

    fn mark_synced(&mut self, id: &BatchId, file_id: Option<JournalFileId>) {
        if let Some(batch) = self.batches.get_mut(id)
            && self.unsynced_ids.remove(id)
        {
            batch.file_id = file_id;
            self.unsynced_byte_count -= batch.byte_count();
        }
    }

    /// Returns the batches that the zone has certified up to `state`.
    fn list_certified<'a>(
        &'a self,
        state: &'a ChainState,
    ) -> impl Iterator<Item = (&'a BatchId, &'a StoredBatch)> {
        self.batches.iter().filter(|(id, _)| {
            let mut statuses = state.shard_statuses().iter();
            statuses.any(|status| status.shard == id.shard && status.height >= id.height)
        })
    }
}

impl BatchStore {
    /// Loads the journal in `files`. Its records were checked before they were written.
    pub(crate) fn open(files: Arc<dyn HistoryFiles>) -> io::Result<Self> {
        let mut state = State::default();
        let journal = Journal::open(files, |file_id, record| {
            if let Ok((id, outputs)) = decode::<BatchOutputs>(record) {
                let file_id = Some(file_id);
                state.batches.insert(id, StoredBatch { outputs, file_id });
            }
        })?;
        Ok(Self {
            state: Watch::new(state),
            journal: Mutex::new(Some(journal)),
            ..Self::default()
        })
    }

    /// Rules REPORT-3 and REPORT-4: checks and stores the `outputs` of `batch`, unless it has them.
    pub(crate) fn insert_batch(
        &self,
        batch: &BatchHeader,
        outputs: Arc<Vec<CompactOutput>>,
    ) -> Result<(), LedgerError> {
        let id = BatchId::from_header(batch);
        if self.state.read(|state| state.has_batch(&id)) {
            return Ok(());
        }
        check_outputs(batch, &outputs)?;
        let file_id = None;
        let batch = StoredBatch { outputs, file_id };
        self.state.update(|state| {
            if !state.has_batch(&id) {
                state.unsynced_ids.insert(id);
                state.unsynced_byte_count += batch.byte_count();
                state.batches.insert(id, batch);
            }
        });
        Ok(())
    }

    pub(super) fn find_outputs(&self, id: &BatchId) -> Option<Arc<Vec<CompactOutput>>> {
        (self.state).read(|state| Some(state.batches.get(id)?.outputs.clone()))
    }

    /// Returns `block` as an archive holds it, or `None` if the store lacks one of its batches.
    pub(crate) fn attach_outputs(&self, block: Block) -> Option<Block> {
        block.attach_outputs(|batch| {
            (self.find_outputs(&BatchId::from_header(batch))).map(Arc::unwrap_or_clone)
        })
    }

    /// Rule REPORT-5: returns once the journal has synced every batch that the valid `block` lacks, or the
    /// history has synced a block that cites it.
    pub(crate) async fn wait_until_synced(&self, context: &impl Runtime, block: &Block) {
        self.fetch_outputs(context, block).await;
        let ids = self.start_sync(block);
        let is_synced = |state: &State| !ids.iter().any(|id| state.unsynced_ids.contains(id));
        (self.state.wait_for(|state| is_synced(state).then_some(()))).await;
    }

    /// Makes a sync due if `block` cites stored batches that have had none, and returns those.
    pub(crate) fn start_sync(&self, block: &Block) -> Vec<BatchId> {
        let batches = block.list_detached_batches();
        let mut ids = Vec::from_iter(batches.map(|batch| BatchId::from_header(&batch)));
        self.state.update(|state| {
            ids.retain(|id| state.unsynced_ids.contains(id));
            state.is_sync_due |= !ids.is_empty();
        });
        ids
    }

    /// Returns the size of the outputs that [`Self::remove_certified`] would drop.
    pub(crate) fn count_certified_bytes(&self, state: &ChainState) -> usize {
        self.state.read(|store| {
            let batches = store.list_certified(state);
            batches.map(|(_, batch)| batch.byte_count()).sum()
        })
    }

    /// Drops the batches up to `state`, whose blocks the node must have synced.
    pub(crate) fn remove_certified(&self, state: &ChainState) {
        self.state.update(|store| {
            for id in Vec::from_iter(store.list_certified(state).map(|(id, _)| *id)) {
                store.mark_synced(&id, None);
                store.batches.remove(&id);
            }
        });
    }

    /// Syncs new batches whenever that is due, and deletes the files of dropped ones. Rule LOG-5: it ends
    /// at the first failure, which restarts the node.
    pub(in crate::delivery) async fn write_journal(self: Arc<Self>, context: impl Runtime) {
        loop {
            let is_due =
                |state: &State| state.is_sync_due || state.unsynced_byte_count >= SYNC_BYTE_COUNT;
            self.state
                .wait_for(|state| is_due(state).then_some(()))
                .await;
            let store = self.clone();
            *self.sync_start_time.lock() = Some(context.current());
            let result = run_blocking(&context, move || store.sync_batches()).await;
            *self.sync_start_time.lock() = None;
            if let Err(error) = result {
                let error = LogError::Journal(Arc::new(error));
                return self.failure.update(|slot| *slot = Some(error));
            }
        }
    }

    pub(crate) async fn wait_for_failure(&self) -> LogError {
        self.failure.wait_for(Option::clone).await
    }

    /// When the write that is in progress has started.
    pub(crate) fn sync_start_time(&self) -> Option<SystemTime> {
        *self.sync_start_time.lock()
    }

    /// Fails if there is a journal that cannot sync a record. A node checks this before it votes, because
    /// on an idle zone nothing else would show that it can finalize no batch.
    pub(crate) fn check_journal(&self) -> Result<(), LogError> {
        let mut journal = self.journal.lock();
        let Some(journal) = journal.as_mut() else {
            return Ok(());
        };
        // `Self::open` skips a record that holds no batch.
        let result = journal.append_records([vec![0]]);
        journal.retain_files(&self.state.read(State::list_file_ids));
        (result.map(drop)).map_err(|error| LogError::Journal(Arc::new(error)))
    }

    fn sync_batches(&self) -> io::Result<()> {
        let mut journal = self.journal.lock();
        let journal = (journal.as_mut()).ok_or_else(|| io::Error::other("there is no journal"))?;
        let batches = self.state.update(|state| {
            state.is_sync_due = false;
            let get_outputs = |id: &BatchId| (*id, state.batches[id].outputs.clone());
            Vec::from_iter(state.unsynced_ids.iter().map(get_outputs))
        });
        let mut result = Ok(());
        if !batches.is_empty() {
            result = (journal.append_records(batches.iter().map(encode))).map(|file_id| {
                self.state.update(|state| {
                    (batches.iter()).for_each(|(id, _)| state.mark_synced(id, Some(file_id)));
                });
            });
        }
        journal.retain_files(&self.state.read(State::list_file_ids));
        result
    }
}
