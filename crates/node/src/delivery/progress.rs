//! Tells each shard how far its zone and the root have got with its batches.
//!
//! Both parts are certified, so a faulty sender can only withhold them. Like seals, they are pushed
//! by all four senders and only the newest matters.

use super::{
    message::{Cursor, Message},
    payloads::ParentProgress,
};
use crate::{
    FinalizedChain, PeerId,
    runtime::{Runtime, run_blocking},
    transport::ChannelSender,
    watch::Watch,
};
use shardnote_protocol::{
    block::Body, certificate::HeaderProof, compact::NetworkStatus, header::Summary,
};
use std::{sync::Arc, time::Duration};

/// On a zone or the root: sends its progress to the child chains.
pub(super) struct ProgressPublisher {
    pub chain: FinalizedChain,
    pub sender: ChannelSender,
    pub recipients: Vec<PeerId>,
    /// On a zone, what the root has sent.
    pub received: Arc<Watch<ParentProgress>>,
    pub interval: Duration,
}

impl ProgressPublisher {
    /// Sends at most one message in each interval, and none while there are no new batches.
    pub async fn run(self, context: impl Runtime) {
        let (mut known, mut sent_batch_count) = (ParentProgress::default(), 0);
        loop {
            context.sleep(self.interval).await;
            let mut progress = self.received.read(Clone::clone);
            let head = self.chain.head();
            let header = &head.state.header;
            let batch_count = Cursor::from_header(header).batch_count;
            if batch_count > sent_batch_count
                && let Some(certificate) = head.certificate.clone()
            {
                sent_batch_count = batch_count;
                let proof = HeaderProof {
                    header: header.clone(),
                    descendants: Vec::new(),
                    certificate,
                };
                match header.summary {
                    Summary::Root(_) => progress.root = self.read_status(&context, proof).await,
                    _ => progress.zone = Some(Arc::new(proof)),
                }
            }
            if let Some(newer) = progress.select_newer(&known) {
                known.merge_newer(newer.clone());
                Message::Progress(newer).send(&self.sender, &self.recipients);
            }
        }
    }

    async fn read_status(
        &self,
        context: &impl Runtime,
        proof: HeaderProof,
    ) -> Option<Arc<NetworkStatus>> {
        let (chain, height) = (self.chain.clone(), proof.header.height);
        let block = run_blocking(context, move || chain.read_block(height)).await;
        match block?.body {
            Body::Root(body) => Some(Arc::new(NetworkStatus::new(proof, &body))),
            _ => None,
        }
    }
}
