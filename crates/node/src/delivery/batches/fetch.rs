//! Pulls the outputs that a valid zone block cites from the other members.

use super::{
    BatchId, BatchOutputs, BatchStore, OutputsRequest,
    store::{AwaitedBatch, PeerLink, State},
};
use crate::{
    PeerId,
    delivery::message::{Message, TARGET_MESSAGE_SIZE},
    runtime::Runtime,
};
use commonware_macros::select;
use shardnote_ledger::LedgerError;
use shardnote_protocol::{block::Block, encryption::COMPACT_OUTPUT_SIZE, genesis::COMMITTEE_SIZE};
use std::{
    future::pending,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// The timeout of a request doubles at most this often, so that slow links get few duplicates.
const MAX_DOUBLING_COUNT: u32 = 5;

/// The result of one request.
enum Outcome {
    /// The requested batches have filled a message, so the member probably has the rest too.
    FullAnswer,
    PartialAnswer,
    Timeout,
}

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
        let mut indexes =
            Vec::from_iter((1..size).map(|offset| (link.local_index + offset) % size));
        indexes.sort_by_key(|index| *index != leader_index);
        context.sleep(link.timing.timeouts().batch_transit).await;
        let mut doubling_count = 0;
        loop {
            for &index in &indexes {
                let peer = PeerId {
                    chain: header.chain,
                    index,
                };
                while !link.timing.is_unreachable(index) {
                    let timeout = link.timing.timeouts().pull_step * (1 << doubling_count);
                    let request = OutputsRequest {
                        zone_height: header.height,
                        ids: ids.to_vec(),
                    };
                    match self.ask_member(context, link, peer, request, timeout).await {
                        Outcome::FullAnswer => continue,
                        Outcome::PartialAnswer => {}
                        Outcome::Timeout => {
                            doubling_count = MAX_DOUBLING_COUNT.min(doubling_count + 1);
                        }
                    }
                    break;
                }
            }
            context.sleep(link.timing.timeouts().pull_step).await;
        }
    }

    /// Asks `peer` for those batches of `request` that are missing and in no other pending request. It
    /// first waits until there is one.
    async fn ask_member(
        &self,
        context: &impl Runtime,
        link: &PeerLink,
        peer: PeerId,
        request: OutputsRequest,
        timeout: Duration,
    ) -> Outcome {
        let index = usize::from(peer.index);
        let (ids, answer_count) = loop {
            let (now, mut ids) = (context.current(), request.ids.clone());
            let answer_count = self.state.update(|state| {
                ids.retain(|id| !state.has_batch(id) && state.awaited[id].request_deadline <= now);
                set_request_deadline(state, &ids, now + timeout);
                state.answer_counts[index]
            });
            if !ids.is_empty() {
                break (ids, answer_count);
            }
            context.sleep(link.timing.timeouts().batch_transit).await;
        };
        let request = OutputsRequest {
            ids: ids.clone(),
            ..request
        };
        Message::OutputsRequest(request).send(&link.sender, &[peer]);
        link.request_counter.inc();
        let has_answered =
            |state: &State| (state.answer_counts[index] > answer_count).then_some(());
        select! {
            _ = self.state.wait_for(has_answered) => {},
            _ = context.sleep(timeout) => return Outcome::Timeout,
        }
        (self.state).update(|state| set_request_deadline(state, &ids, UNIX_EPOCH));
        let outputs = ids.iter().filter_map(|id| self.find_outputs(id));
        let output_count: usize = outputs.map(|outputs| outputs.len()).sum();
        match output_count * COMPACT_OUTPUT_SIZE >= TARGET_MESSAGE_SIZE {
            true => Outcome::FullAnswer,
            false => Outcome::PartialAnswer,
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
