//! Answers the requests of the other members for outputs.

use super::{BatchId, BatchOutputs, BatchStore, OutputsRequest, store::PeerLink};
use crate::{
    FinalizedChain, PeerId,
    delivery::message::{Message, TARGET_MESSAGE_SIZE, compute_answer_pause},
    metrics::DeliveryMetrics,
    runtime::{Runtime, run_blocking},
    timing::Timing,
    transport::ChannelSender,
};
use shardnote_protocol::{
    block::MAX_BLOCK_REPORT_COUNT, encryption::COMPACT_OUTPUT_SIZE, genesis::COMMITTEE_SIZE,
};
use std::{cell::LazyCell, collections::BTreeMap, sync::Arc};
use tokio::sync::mpsc;

/// A correct member has one request in flight for each block that it waits for.
const MAX_QUEUED_REQUEST_COUNT: usize = 4;

/// Connects `store` to the other members of a zone, and returns the queue of each one's requests.
pub(in crate::delivery) fn start_output_servers(
    context: &impl Runtime,
    store: &Arc<BatchStore>,
    chain: &FinalizedChain,
    local_peer: PeerId,
    (sender, timing): (&ChannelSender, &Timing),
    metrics: &DeliveryMetrics,
) -> BTreeMap<PeerId, mpsc::Sender<OutputsRequest>> {
    store.link.get_or_init(|| PeerLink {
        sender: sender.clone(),
        timing: timing.clone(),
        local_index: local_peer.index,
        request_counter: metrics.output_requests.clone(),
    });
    let start_server = |index| {
        let peer = PeerId {
            index,
            ..local_peer
        };
        let (queue, mut requests) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
        let (store, chain) = (store.clone(), chain.clone());
        let (sender, timing) = (sender.clone(), timing.clone());
        context
            .child("output_server")
            .spawn(move |context| async move {
                while let Some(request) = requests.recv().await {
                    let (store, chain) = (store.clone(), chain.clone());
                    let collect = move || collect_outputs(&store, &chain, &request);
                    let (batches, size) = run_blocking(&context, collect).await;
                    Message::Outputs(batches).send(&sender, &[peer]);
                    (context.sleep(compute_answer_pause(size, &timing.timeouts()))).await;
                }
            });
        (peer, queue)
    };
    let indexes = (0..COMMITTEE_SIZE as u8).filter(|index| *index != local_peer.index);
    indexes.map(start_server).collect()
}

/// Returns the requested batches that fit one message, from the store or else from the history, and the
/// number of bytes that it has read.
fn collect_outputs(
    store: &BatchStore,
    chain: &FinalizedChain,
    request: &OutputsRequest,
) -> (Vec<BatchOutputs>, usize) {
    let block = LazyCell::new(|| chain.read_block(request.zone_height));
    let list_reports = || block.iter().flat_map(|block| block.body.zone_reports());
    let stored_outputs = LazyCell::new(|| {
        BTreeMap::from_iter(list_reports().filter_map(|report| {
            let id = BatchId::from_header(&report.proof.header.batch_header()?);
            Some((id, &report.outputs))
        }))
    });
    let (mut batches, mut size, mut read_size) = (Vec::new(), 0, 0);
    for id in request.ids.iter().take(MAX_BLOCK_REPORT_COUNT) {
        let outputs = store.find_outputs(id).or_else(|| {
            let output_count: usize = stored_outputs.values().map(|outputs| outputs.len()).sum();
            read_size = output_count * COMPACT_OUTPUT_SIZE;
            Some(Arc::new(stored_outputs.get(id)?.to_vec()))
        });
        size += (outputs.as_ref()).map_or(0, |outputs| outputs.len() * COMPACT_OUTPUT_SIZE);
        batches.extend(outputs.map(|outputs| (*id, outputs)));
        if size >= TARGET_MESSAGE_SIZE {
            break;
        }
    }
    (batches, size.max(read_size))
}
