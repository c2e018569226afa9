//! Writes the blocks that marshal finalizes to the store, acknowledges them, and syncs the store.

use super::{archive::MarshalArchive, block::ConsensusBlock, pending::PendingBlocks};
use crate::{
    NodeError,
    replica::Replica,
    runtime::{Runtime, run_blocking},
};
use commonware_actor::Feedback;
use commonware_consensus::{Reporter, marshal::Update};
use commonware_utils::{Acknowledgement, acknowledgement::Exact, sync::Mutex};
use std::{collections::VecDeque, convert::Infallible, sync::Arc};

/// Rule LOG-3: the store is synced after this many blocks, or when the log and the batch store hold
/// this many bytes of blocks. Both keep them in memory, and the log copies them at each rotation.
const SYNC_BLOCK_COUNT: u64 = 32;
const SYNC_BYTE_COUNT: usize = 8 << 20;

/// Holds marshal's acknowledgements, of which at most `max_pending_acks` exist.
#[derive(Clone)]
pub(super) struct AcknowledgementQueue(Arc<Mutex<QueueState>>);

struct QueueState {
    stored_height: u64,
    waiting: VecDeque<(u64, Exact)>,
}

impl QueueState {
    fn acknowledge_stored_blocks(&mut self) {
        let stored_height = self.stored_height;
        let is_stored = |(height, _): &mut (u64, Exact)| *height <= stored_height;
        while let Some((_, acknowledgement)) = self.waiting.pop_front_if(is_stored) {
            acknowledgement.acknowledge();
        }
    }
}

impl Reporter for AcknowledgementQueue {
    type Activity = Update<ConsensusBlock>;

    fn report(&mut self, update: Self::Activity) -> Feedback {
        if let Update::Block(block, acknowledgement) = update {
            let height = block.inner().block.header.height;
            let mut state = self.0.lock();
            state.waiting.push_back((height, acknowledgement));
            state.acknowledge_stored_blocks();
        }
        Feedback::Ok
    }
}

pub(super) struct Finalizer {
    replica: Arc<Replica>,
    archive: MarshalArchive,
    pending: Arc<PendingBlocks>,
    queue: AcknowledgementQueue,
}

pub(super) fn create_finalizer(
    replica: &Arc<Replica>,
    archive: &MarshalArchive,
    pending: &Arc<PendingBlocks>,
) -> (AcknowledgementQueue, Finalizer) {
    let queue = AcknowledgementQueue(Arc::new(Mutex::new(QueueState {
        stored_height: replica.chain.head().height(),
        waiting: VecDeque::new(),
    })));
    let finalizer = Finalizer {
        replica: replica.clone(),
        archive: archive.clone(),
        pending: pending.clone(),
        queue: queue.clone(),
    };
    (queue, finalizer)
}

impl Finalizer {
    pub async fn run(self, context: &impl Runtime) -> Result<Infallible, NodeError> {
        let mut synced_height = self.replica.chain.head().height();
        loop {
            let run = self.archive.wait_for_run().await;
            (self
                .replica
                .prepare_configurations(run.iter().map(|(block, _)| &block.header)))
            .await;
            for (block, _) in &run {
                self.replica.batches.fetch_outputs(context, block).await;
            }
            let (replica, pending) = (self.replica.clone(), self.pending.clone());
            let height = run_blocking(context, move || {
                let blocks = Vec::from_iter(run.iter().map(|(block, _)| block.clone()));
                blocks.iter().for_each(|block| replica.log.add_block(block));
                let result = replica.append_blocks(run, |digest| pending.get_execution(digest));
                (blocks.iter()).for_each(|block| replica.metrics.observe_stored_block(block));
                result
            })
            .await?;
            self.archive.release_blocks(height);
            self.pending.remove_finalized(height);
            {
                let mut state = self.queue.0.lock();
                state.stored_height = height;
                state.acknowledge_stored_blocks();
            }
            let state = self.replica.chain.head().state.clone();
            let output_byte_count = self.replica.batches.count_certified_bytes(&state);
            if height >= synced_height + SYNC_BLOCK_COUNT
                || self.replica.log.block_byte_count() + output_byte_count >= SYNC_BYTE_COUNT
            {
                let replica = self.replica.clone();
                run_blocking(context, move || replica.sync_store()).await?;
                synced_height = height;
            }
        }
    }
}
