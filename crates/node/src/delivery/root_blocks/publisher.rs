//! The root's side: sends proposals and finalized blocks to the zone nodes that it serves.

use super::{RootRequest, RootResponse, WINDOW_BLOCK_COUNT};
use crate::{
    FinalizedChain, PeerId,
    delivery::{
        buffer::ReportBuffer,
        message::{Message, compute_answer_pause},
    },
    runtime::{Runtime, run_blocking},
    timing::Timing,
    transport::ChannelSender,
    watch::Watch,
};
use shardnote_protocol::encoding::get_encoded_size;
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// What one zone node has asked for.
pub(in crate::delivery) struct RootDemand {
    is_subscribed: bool,
    /// The newest request that has not been served.
    heights: Option<Range<u64>>,
}

impl RootDemand {
    pub fn record_request(&mut self, request: RootRequest) {
        match request {
            RootRequest::Subscription(is_subscribed) => self.is_subscribed = is_subscribed,
            RootRequest::Blocks(Range { start, end }) => {
                self.heights = Some(start.max(end.saturating_sub(WINDOW_BLOCK_COUNT))..end);
            }
        }
    }
}

#[derive(Clone)]
pub(in crate::delivery) struct RootBlockPublisher {
    pub chain: FinalizedChain,
    pub sender: ChannelSender,
    pub timing: Timing,
}

impl RootBlockPublisher {
    /// Starts the tasks that serve `recipients`, and returns the demand of each. At first the
    /// recipients with `local_index` are subscribed.
    pub fn start(
        self,
        context: impl Runtime,
        local_index: u8,
        recipients: &[PeerId],
        buffer: Arc<ReportBuffer>,
    ) -> BTreeMap<PeerId, Arc<Watch<RootDemand>>> {
        let mut demands = BTreeMap::new();
        for &recipient in recipients {
            let demand = Arc::new(Watch::new(RootDemand {
                is_subscribed: recipient.index == local_index,
                heights: None,
            }));
            demands.insert(recipient, demand.clone());
            let publisher = self.clone();
            (context.child("answers"))
                .spawn(move |context| publisher.answer_requests(context, recipient, demand));
        }
        let all_demands = demands.clone();
        context.child("proposals").spawn(|_| async move {
            loop {
                let block = buffer.take_proposal().await;
                let subscribers = (all_demands.iter())
                    .filter(|(_, demand)| demand.read(|demand| demand.is_subscribed));
                let subscribers = Vec::from_iter(subscribers.map(|(peer, _)| *peer));
                Message::RootResponse(RootResponse::Proposal(block))
                    .send(&self.sender, &subscribers);
            }
        });
        demands
    }

    async fn answer_requests(
        self,
        context: impl Runtime,
        recipient: PeerId,
        demand: Arc<Watch<RootDemand>>,
    ) {
        loop {
            demand
                .wait_for(|demand| demand.heights.as_ref().map(drop))
                .await;
            let heights = demand
                .update(|demand| demand.heights.take())
                .unwrap_or_default();
            let history = self.chain.history().clone();
            let segments = run_blocking(&context, move || history.read_frame(heights)).await;
            let pause = compute_answer_pause(get_encoded_size(&segments), &self.timing.timeouts());
            Message::RootResponse(RootResponse::Blocks(segments)).send(&self.sender, &[recipient]);
            context.sleep(pause).await;
        }
    }
}
