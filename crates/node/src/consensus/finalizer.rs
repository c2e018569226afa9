//! Writes the blocks that marshal finalizes to the store, and acknowledges them once they are synced.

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

/// Holds marshal's acknowledgements, of which at most `max_pending_acks` exist.
#[derive(Clone)]
pub(super) struct AcknowledgementQueue(Arc<Mutex<QueueState>>);

struct QueueState {
    synced_height: u64,
    waiting: VecDeque<(u64, Exact)>,
}

impl QueueState {
    fn acknowledge_synced_blocks(&mut self) {
        let synced_height = self.synced_height;
        let is_synced = |(height, _): &mut (u64, Exact)| *height <= synced_height;
        while let Some((_, acknowledgement)) = self.waiting.pop_front_if(is_synced) {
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
            state.acknowledge_synced_blocks();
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
        synced_height: replica.chain.head().height(),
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
        loop {
            let run = self.archive.wait_for_run().await;
            let (replica, pending) = (self.replica.clone(), self.pending.clone());
            let height = run_blocking(context, move || {
                replica.append_blocks(run, |digest| pending.get_execution(digest))
            })
            .await?;
            self.archive.release_blocks(height);
            self.pending.remove_finalized(height);
            let mut state = self.queue.0.lock();
            state.synced_height = height;
            state.acknowledge_synced_blocks();
        }
    }
}
