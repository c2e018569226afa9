//! Downloads finalized blocks in height order and executes them, to catch up.
//!
//! One TCP connection can be slower than the chain grows: under packet loss, and during its slow start
//! on a long link. So each round requests consecutive ranges from several peers at once.

use super::{
    Recovery,
    message::{Request, Response},
    reads::REPLAY_LIMIT,
};
use crate::{
    NodeError,
    chain::StoredBlock,
    membership::PeerId,
    runtime::{Runtime, get_time_ms, run_blocking},
};
use futures::future::join_all;
use shardnote_history::{SEGMENT_LIMIT, verify_segments};
use shardnote_protocol::{
    block::Block,
    certificate::{Certificate, CertificateError, Certified, Segment},
};
use std::{collections::BTreeMap, ops::Range, sync::Arc};

type Segments = Vec<Certified<Segment<Block>>>;

/// Verified blocks that wait for the certificate of a descendant, without which they are not stored.
struct BlockRun {
    next_height: u64,
    /// By height. Those above `next_height` follow a gap.
    blocks: BTreeMap<u64, Arc<Block>>,
    certificates: BTreeMap<u64, Certificate>,
}

impl BlockRun {
    fn new(first_height: u64) -> Self {
        Self {
            next_height: first_height,
            blocks: BTreeMap::new(),
            certificates: BTreeMap::new(),
        }
    }

    /// Returns the number of blocks in `segments`.
    fn add_segments(&mut self, segments: Segments) -> u64 {
        let mut block_count = 0;
        for segment in segments.into_iter().map(Certified::into_inner) {
            let mut last_height = 0;
            for block in segment.blocks {
                (last_height, block_count) = (block.header.height, block_count + 1);
                self.blocks.insert(last_height, Arc::new(block));
            }
            let certified_height = last_height + segment.descendants.len() as u64;
            (self.certificates).insert(certified_height, segment.certificate);
        }
        while self.blocks.contains_key(&self.next_height) {
            self.next_height += 1;
        }
        block_count
    }

    /// Divides the first missing heights into ranges of at most `max_length`, about one for each source.
    fn list_missing_ranges(
        &self,
        target_height: u64,
        source_count: u64,
        max_length: u64,
    ) -> Vec<Range<u64>> {
        let height_count = target_height.saturating_sub(self.next_height) + 1;
        let length = height_count.div_ceil(source_count).min(max_length);
        let heights = self.next_height..self.next_height + height_count.min(length * source_count);
        let mut ranges = Vec::<Range<u64>>::new();
        for height in heights.filter(|height| !self.blocks.contains_key(height)) {
            match ranges.last_mut() {
                Some(last) if last.end == height && height - last.start < length => last.end += 1,
                _ => ranges.push(height..height + 1),
            }
        }
        ranges
    }

    /// Removes the blocks up to the last one that has its own certificate.
    fn take_certified_blocks(&mut self) -> Vec<StoredBlock> {
        let certified = self.certificates.range(..self.next_height).next_back();
        let last_height = certified.map_or(0, |(height, _)| *height);
        let blocks = self
            .blocks
            .extract_if(..=last_height, |_, _| true)
            .map(|(_, block)| {
                let certificate = self.certificates.remove(&block.header.height);
                (block, certificate)
            });
        blocks.collect()
    }
}

impl<E: Runtime> Recovery<E> {
    /// Extends `run` with one response of each of `sources`. Returns those that sent no valid block.
    async fn fetch_blocks(
        &self,
        sources: &[PeerId],
        run: &mut BlockRun,
        target_height: u64,
    ) -> Vec<PeerId> {
        let block_size = self.replica.chain.head().block_size.max(1);
        let max_length = (REPLAY_LIMIT.max_bytes / 2 / block_size).clamp(1, REPLAY_LIMIT.max_count);
        let ranges =
            run.list_missing_ranges(target_height, sources.len() as u64, max_length as u64);
        // Rule PRUNE-1: a node whose peers have pruned these blocks installs a snapshot instead.
        let is_whole =
            |segment: &Segment<Block>| !segment.blocks.iter().any(|block| block.body.is_pruned());
        let fetch_range = |(peer, heights): (PeerId, Range<u64>)| async move {
            let (first_height, request) = (heights.start, Request::Blocks { heights });
            let (response, wait) = self.client.send_timed_request(peer, request).await;
            let result = match response {
                Some(Response::Blocks(segments)) if segments.iter().all(is_whole) => {
                    self.verify_blocks(segments, first_height).await
                }
                _ => Ok(Vec::new()),
            };
            (peer, wait, result)
        };
        let mut failed_sources = Vec::new();
        let fetches = Vec::from_iter(sources.iter().copied().zip(ranges).map(fetch_range));
        for (peer, wait, result) in join_all(fetches).await {
            if let Err(error) = &result {
                tracing::warn!(%peer, %error, "a peer sent blocks that are not final");
            }
            let block_count = run.add_segments(result.unwrap_or_default());
            (self.replay_sources).record_response(peer, wait, block_count, self.context.current());
            failed_sources.extend((block_count == 0).then_some(peer));
        }
        failed_sources
    }

    /// Extends `run` from the local history, which can be ahead of the state, and returns whether it
    /// had a block.
    async fn read_local_blocks(&self, run: &mut BlockRun) -> bool {
        let (history, first_height) = (self.replica.chain.history().clone(), run.next_height);
        let read = move || history.read_segments(first_height, SEGMENT_LIMIT);
        let segments = run_blocking(&self.context, read).await;
        let result = self.verify_blocks(segments, first_height).await;
        run.add_segments(result.unwrap_or_default()) > 0
    }

    /// Checks that `segments` are the finalized blocks from `height` on.
    async fn verify_blocks(
        &self,
        segments: Vec<Segment<Block>>,
        height: u64,
    ) -> Result<Segments, CertificateError> {
        if segments.is_empty() {
            return Ok(Vec::new());
        }
        let committees = self.replica.committees.clone();
        let (chain, now_ms) = (
            self.replica.membership.local_peer.chain,
            get_time_ms(&self.context),
        );
        let verify = move || verify_segments(segments, &committees, chain, height, now_ms);
        run_blocking(&self.context, verify).await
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
            if !self.read_local_blocks(&mut run).await {
                let now = self.context.current();
                let sources = self.replay_sources.select_sources(&candidates, now);
                if sources.is_empty() {
                    return Ok(false);
                }
                let failed_sources = self.fetch_blocks(&sources, &mut run, target_height).await;
                candidates.retain(|candidate| !failed_sources.contains(candidate));
            }
            let (replica, blocks) = (self.replica.clone(), run.take_certified_blocks());
            let append = move || replica.append_blocks(blocks, |_| None);
            height = run_blocking(&self.context, append).await?;
        }
        Ok(true)
    }
}
