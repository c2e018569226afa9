//! Pulls the outputs that a valid zone block cites from the other members.

use super::{
    BatchId, BatchOutputs, BatchStore, OutputsRequest,
    store::{AwaitedBatch, State},
};
use crate::{PeerId, delivery::message::Message, runtime::Runtime};
use commonware_macros::select;
use shardnote_ledger::LedgerError;
use shardnote_protocol::{block::Block, genesis::COMMITTEE_SIZE};
use std::{
    future::pending,
    time::{SystemTime, UNIX_EPOCH},
};

/// The timeout of a request doubles at most this often, so that slow links get few duplicates.
const MAX_DOUBLING_COUNT: u32 = 5;

/// Keeps batches in [`State::awaited`] until it is dropped.
struct Wait<'a> {
    store: &'a BatchStore,
    ids: Vec<BatchId>,
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.store.state.update(|state| {
            for id in &self.ids {
                let awaited = state.awaited.get_mut(id).expect("this waiter is counted");
                awaited.waiter_count -= 1;
                if awaited.waiter_count == 0 {
                    state.awaited.remove(id);
                }
            }
        });
    }
}

impl BatchStore {
    /// Returns once the store has every batch that `block` lacks. The block must be valid or final, because
    /// the store keeps whatever it cites.
    pub(crate) async fn fetch_outputs(&self, context: &impl Runtime, block: &Block) {
        let mut missing = Vec::from_iter(
            (block.list_detached_batches()).map(|batch| (BatchId::from_header(&batch), batch)),
        );
        (self.state).read(|state| missing.retain(|(id, _)| !state.has_batch(id)));
        if missing.is_empty() {
            return;
        }
        let wait = self.state.update(|state| {
            for &(id, header) in &missing {
                let awaited = state.awaited.entry(id).or_insert(AwaitedBatch {
                    header,
                    waiter_count: 0,
                    request_deadline: UNIX_EPOCH,
                });
                awaited.waiter_count += 1;
            }
            let ids = missing.iter().map(|(id, _)| *id).collect();
            Wait { store: self, ids }
        });
        let has_all = |state: &State| wait.ids.iter().all(|id| state.has_batch(id)).then_some(());
        select! {
            _ = self.state.wait_for(has_all) => {},
            _ = self.request_batches(context, block, &wait.ids) => {},
        }
    }

    /// Asks the leader of `block` for the missing ones of `ids`, and then each other member. Never returns.
    async fn request_batches(&self, context: &impl Runtime, block: &Block, ids: &[BatchId]) {
        let Some(link) = self.link.get() else {
            return pending().await;
        };
        let (header, size) = (&block.header, COMMITTEE_SIZE as u8);
        let leader_index = header.context.leader_index % size;
        // Each member has another order, which spreads the answers over all connections.
        let other_indexes = (1..size).map(|offset| (link.local_index + offset) % size);
        let indexes = (Some(leader_index)
            .filter(|index| *index != link.local_index)
            .into_iter())
        .chain(other_indexes.filter(|index| *index != leader_index));
        context.sleep(link.timing.timeouts().batch_transit).await;
        let mut doubling_count = 0;
        loop {
            for index in indexes.clone() {
                let (now, timeouts) = (context.current(), link.timing.timeouts());
                let deadline = now + timeouts.pull_step * (1 << doubling_count);
                let (ids, answer_count) = self.state.update(|state| {
                    let mut ids = ids.to_vec();
                    ids.retain(|id| {
                        !state.has_batch(id) && state.awaited[id].request_deadline <= now
                    });
                    set_request_deadline(state, &ids, deadline);
                    (ids, state.answer_counts[usize::from(index)])
                });
                // The waiter of another block has asked for all of them.
                if ids.is_empty() {
                    context.sleep(timeouts.batch_transit).await;
                    continue;
                }
                let request = OutputsRequest {
                    zone_height: header.height,
                    ids: ids.clone(),
                };
                let chain = header.chain;
                Message::OutputsRequest(request).send(&link.sender, &[PeerId { chain, index }]);
                link.request_counter.inc();
                let has_answered = |state: &State| {
                    (state.answer_counts[usize::from(index)] > answer_count).then_some(())
                };
                select! {
                    _ = self.state.wait_for(has_answered) => {
                        (self.state).update(|state| set_request_deadline(state, &ids, now));
                    },
                    _ = context.sleep_until(deadline) => {
                        doubling_count = MAX_DOUBLING_COUNT.min(doubling_count + 1);
                    },
                }
            }
            context.sleep(link.timing.timeouts().pull_step).await;
        }
    }

    /// Checks and stores the awaited batches in the answer of the member at `index`.
    pub(in crate::delivery) fn record_answer(
        &self,
        index: u8,
        batches: Vec<BatchOutputs>,
    ) -> Result<(), LedgerError> {
        let result = batches.into_iter().try_for_each(|(id, outputs)| {
            let header = self
                .state
                .read(|state| Some(state.awaited.get(&id)?.header));
            header.map_or(Ok(()), |header| self.insert_batch(&header, outputs))
        });
        (self.state).update(|state| state.answer_counts[usize::from(index)] += 1);
        result
    }
}

fn set_request_deadline(state: &mut State, ids: &[BatchId], deadline: SystemTime) {
    for id in ids {
        if let Some(awaited) = state.awaited.get_mut(id) {
            awaited.request_deadline = deadline;
        }
    }
}
