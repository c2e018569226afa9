//! Downloads finalized blocks in height order, to catch up and to fill gaps in the history.

use super::{
    Recovery,
    message::{Request, Response},
    sources::BlockSources,
};
use crate::{
    NodeError,
    chain::StoredBlock,
    membership::PeerId,
    runtime::{Runtime, get_time_ms, run_blocking},
};
use shardnote_protocol::{
    block::Block,
    certificate::{Certificate, Certified, Segment},
};
use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

/// Verified blocks that wait for the certificate of a descendant, without which they are not stored.
struct BlockRun {
    next_height: u64,
    blocks: Vec<Arc<Block>>,
    certificates: BTreeMap<u64, Certificate>,
}

impl BlockRun {
    fn new(first_height: u64) -> Self {
        Self {
            next_height: first_height,
            blocks: Vec::new(),
            certificates: BTreeMap::new(),
        }
    }

    fn add_segment(&mut self, segment: Certified<Segment<Block>>) {
        let segment = segment.into_inner();
        self.next_height += segment.blocks.len() as u64;
        self.blocks.extend(segment.blocks.into_iter().map(Arc::new));
        let certified_height = self.next_height - 1 + segment.descendants.len() as u64;
        (self.certificates).insert(certified_height, segment.certificate);
    }

    /// Removes the blocks up to and including `last_height`.
    fn take_blocks(&mut self, last_height: u64) -> Vec<StoredBlock> {
        let count = (self.blocks).partition_point(|block| block.header.height <= last_height);
        let blocks = self.blocks.drain(..count).map(|block| {
            let certificate = self.certificates.remove(&block.header.height);
            (block, certificate)
        });
        blocks.collect()
    }

    /// Removes the blocks up to the last one that has its own certificate.
    fn take_certified_blocks(&mut self) -> Vec<StoredBlock> {
        match self.certificates.range(..self.next_height).next_back() {
            Some((&height, _)) => self.take_blocks(height),
            None => Vec::new(),
        }
    }
}

impl<E: Runtime> Recovery<E> {
    /// Extends `run` with one response of `peer`, and returns whether it had a valid block.
    async fn fetch_blocks(&self, sources: &BlockSources, peer: PeerId, run: &mut BlockRun) -> bool {
        let first_height = run.next_height;
        let request = Request::Blocks { first_height };
        let (response, wait) = self.client.send_timed_request(peer, request).await;
        if let Some(Response::Blocks(segments)) = response {
            self.verify_segments(peer, segments, run).await;
        }
        let block_count = run.next_height - first_height;
        sources.record_response(peer, wait, block_count, self.context.current());
        block_count > 0
    }

    /// Extends `run` with `segments` if all of them are valid.
    async fn verify_segments(
        &self,
        peer: PeerId,
        segments: Vec<Segment<Block>>,
        run: &mut BlockRun,
    ) {
        let first_height = run.next_height;
        let committees = self.replica.committees.clone();
        let now_ms = get_time_ms(&self.context);
        let verified = run_blocking(&self.context, move || {
            let mut height = first_height;
            let verify_segment = |segment: Segment<Block>| {
                let segment = segment.verify_history(&committees, peer.chain, height, now_ms)?;
                height += segment.blocks.len() as u64;
                Ok(segment)
            };
            segments.into_iter().map(verify_segment).collect()
        });
        match verified.await {
            Ok::<Vec<_>, shardnote_protocol::certificate::CertificateError>(segments) => {
                segments.into_iter().for_each(|s| run.add_segment(s));
            }
            Err(error) => tracing::warn!(%peer, %error, "a peer sent blocks that are not final"),
        }
    }

    /// Executes the blocks up to at least `target_height`, and returns whether `candidates` had them.
    pub(super) async fn replay_blocks(
        &self,
        mut candidates: Vec<PeerId>,
        target_height: u64,
    ) -> Result<bool, NodeError> {
        let mut height = self.replica.chain.head().height();
        let mut run = BlockRun::new(height + 1);
        while height < target_height {
            let sources = &self.replay_sources;
            let Some(source) = sources.select_source(&candidates, self.context.current()) else {
                return Ok(false);
            };
            if !self.fetch_blocks(sources, source, &mut run).await {
                candidates.retain(|candidate| *candidate != source);
                continue;
            }
            // A pruned block cannot be executed, so the caller installs a snapshot instead.
            if run.blocks.iter().any(|block| block.body.is_pruned()) {
                run = BlockRun::new(height + 1);
                candidates.retain(|candidate| *candidate != source);
                continue;
            }
            let (replica, blocks) = (self.replica.clone(), run.take_certified_blocks());
            let append = move || replica.append_blocks(blocks, |_| None);
            height = run_blocking(&self.context, append).await?;
        }
        Ok(true)
    }

    /// Downloads the blocks that installed snapshots skipped, which gateways and audits read.
    pub(super) async fn backfill_history(&self) -> Result<Infallible, NodeError> {
        let timeouts = self.replica.timeouts();
        let sources = BlockSources::new(&timeouts);
        loop {
            let gap = self.replica.chain.wait_for_history_gap().await;
            let mut run = BlockRun::new(gap.start);
            while run.next_height < gap.end {
                let start_time = self.context.current();
                let source = sources.select_source(&self.client.peers, start_time);
                let source = source.expect("a committee has other members");
                if !self.fetch_blocks(&sources, source, &mut run).await {
                    self.context.sleep(timeouts.recovery_retry).await;
                    continue;
                }
                // The block at `gap.end` is stored with its certificate, which covers the rest.
                let blocks = match run.next_height >= gap.end {
                    true => run.take_blocks(gap.end - 1),
                    false => run.take_certified_blocks(),
                };
                let chain = self.replica.chain.clone();
                run_blocking(&self.context, move || chain.insert_history(&blocks)).await?;
                // Backfill takes at most half of one core and of the source's attention.
                let elapsed = self.context.current().duration_since(start_time);
                self.context.sleep(elapsed.unwrap_or_default()).await;
            }
        }
    }
}
