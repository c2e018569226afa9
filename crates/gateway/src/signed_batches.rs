//! Rule REPORT-7: fetches a decided batch that no zone block holds, because its shard has forked.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::select_ok;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::encryption::CompactOutput;
use shardnote_protocol::settlement::BatchHeader;
use tokio::runtime::Handle;

use crate::committee::Committees;

/// Reaches the batch stores of the zones' nodes.
pub struct SignedBatches {
    pub committees: Arc<Committees>,
    pub runtime: Handle,
}

impl SignedBatches {
    /// Returns the first answer of a node of `zone` that matches `batch`. It blocks.
    pub fn fetch_outputs(&self, zone: ChainId, batch: BatchHeader) -> Option<Vec<CompactOutput>> {
        let committee = self.committees.get_committee(zone);
        let task = self.runtime.spawn(async move {
            let requests = committee.clients.iter().map(|client| {
                let check_outputs =
                    |outputs: Vec<_>| batch.contents.matches(&outputs).then_some(outputs);
                (client.get_batch(&batch))
                    .map(move |result| result.ok().and_then(check_outputs).ok_or(()))
                    .boxed()
            });
            select_ok(requests).await.ok().map(|(outputs, _)| outputs)
        });
        futures::executor::block_on(task).ok().flatten()
    }
}
