//! Downloads finalized blocks in height order and executes them, to catch up.

use super::{
    Recovery,
    message::{Request, Response},
};
use crate::{
    NodeError,
    chain::StoredBlock,
    consensus::list_certificates,
    membership::PeerId,
    replica::list_logged_blocks,
    runtime::{Runtime, get_time_ms, run_blocking},
};
use commonware_macros::select;
use futures::{StreamExt, stream::FuturesUnordered};
use shardnote_api::{ApiError, GatewayClient};
use shardnote_history::{SEGMENT_LIMIT, verify_segments};
use shardnote_protocol::{
    block::Block,
    certificate::{Certificate, CertificateError, Certified, Segment},
};
use std::{
    collections::BTreeMap,
    iter::successors,
    sync::Arc,
    time::{Duration, SystemTime},
};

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

    /// Removes the blocks up to the last one that has its own certificate.
    fn take_certified_blocks(&mut self) -> Vec<StoredBlock> {
        let certified = self.certificates.range(..self.next_height).next_back();
        let last_height = certified.map_or(0, |(height, _)| *height);
        let count = (self.blocks).partition_point(|block| block.header.height <= last_height);
        let blocks = self.blocks.drain(..count).map(|block| {
            let certificate = self.certificates.remove(&block.header.height);
            (block, certificate)
        });
        blocks.collect()
    }
}

impl<E: Runtime> Recovery<E> {
    /// Extends `run` with one response of `peer`, and returns whether it had a valid block.
    async fn fetch_blocks(&self, peer: PeerId, run: &mut BlockRun) -> bool {
        let first_height = run.next_height;
        let request = Request::Blocks { first_height };
        let (response, wait) = self.client.send_timed_request(peer, request).await;
        // Rule PRUNE-1: a node whose peers have pruned these blocks installs a snapshot instead.
        let is_whole =
            |segment: &Segment<Block>| !segment.blocks.iter().any(|block| block.body.is_pruned());
        if let Some(Response::Blocks(segments)) = response
            && segments.iter().all(is_whole)
            && let Err(error) = self.extend_run(run, segments).await
        {
            tracing::warn!(%peer, %error, "a peer sent blocks that are not final");
        }
        let block_count = run.next_height - first_height;
        (self.replay_sources).record_response(peer, wait, block_count, self.context.current());
        block_count > 0
    }

    /// Extends `run` from the local history, which can be ahead of the state, and returns whether it
    /// had a block.
    async fn read_local_blocks(&self, run: &mut BlockRun) -> bool {
        let (history, first_height) = (self.replica.chain.history().clone(), run.next_height);
        let read = move || history.read_segments(first_height, SEGMENT_LIMIT);
        let segments = run_blocking(&self.context, read).await;
        self.extend_run(run, segments).await.is_ok() && run.next_height > first_height
    }

    /// Extends `run` with `segments` if all of them are valid.
    async fn extend_run(
        &self,
        run: &mut BlockRun,
        segments: Vec<Segment<Block>>,
    ) -> Result<(), CertificateError> {
        if segments.is_empty() {
            return Ok(());
        }
        let (committees, height) = (self.replica.committees.clone(), run.next_height);
        let (chain, now_ms) = (
            self.replica.membership.local_peer.chain,
            get_time_ms(&self.context),
        );
        let verify = move || verify_segments(segments, &committees, chain, height, now_ms);
        let segments = run_blocking(&self.context, verify).await?;
        segments
            .into_iter()
            .for_each(|segment| run.add_segment(segment));
        Ok(())
    }

    /// Returns the height that `gateway` claims for the local chain, if that is above the head.
    pub(super) async fn fetch_gateway_height(
        &self,
        gateway: &GatewayClient,
    ) -> Result<Option<u64>, ApiError> {
        let tips = gateway.list_chain_tips().await?;
        let head = self.replica.chain.head();
        let tip = tips.iter().find(|tip| tip.chain == head.state.header.chain);
        match tip {
            Some(tip) if tip.height > head.height() => Ok(Some(tip.height)),
            // Rule HISTORY-1.
            Some(tip) if tip.may_exceed(head.height()) => Err(ApiError::NotFound {
                detail: format!(
                    "the gateway cannot read its blocks above height={}",
                    tip.height
                ),
            }),
            _ => Ok(None),
        }
    }

    /// Executes the blocks that the gateways serve until the head has reached `min_view`. It starts no
    /// request, and waits for none, after `deadline`.
    pub(super) async fn import_from_gateways(
        &self,
        min_view: u64,
        deadline: SystemTime,
    ) -> Result<(), NodeError> {
        let gateways = self.replica.gateways.iter();
        let mut tips = FuturesUnordered::from_iter(gateways.map(async |gateway| {
            let height = self.fetch_gateway_height(gateway);
            let timeout = self.context.current() + self.replica.timeouts().bulk_fetch;
            (gateway, self.run_until(deadline.min(timeout), height).await)
        }));
        while self.replica.chain.head().state.header.context.view < min_view
            && let Some((gateway, result)) = tips.next().await
        {
            if let Some(Ok(Some(height))) = result {
                self.replay_gateway_blocks(gateway, height, deadline)
                    .await?;
            }
        }
        Ok(())
    }

    pub(super) async fn run_until<T>(
        &self,
        deadline: SystemTime,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        select! {
            _ = self.context.sleep_until(deadline) => None,
            output = future => Some(output),
        }
    }

    /// Executes the blocks of `gateway` up to `target_height`, as far as it serves whole blocks that
    /// continue the local chain.
    async fn replay_gateway_blocks(
        &self,
        gateway: &GatewayClient,
        target_height: u64,
        deadline: SystemTime,
    ) -> Result<(), NodeError> {
        let gateway = gateway.clone().with_committees(&self.replica.committees);
        let (chain, head) = (&self.replica.chain, self.replica.chain.head());
        let (chain_id, mut parent) = (head.state.header.chain, head.digest);
        let mut run = BlockRun::new(head.height() + 1);
        drop(head);
        while chain.has_state() && run.next_height <= target_height {
            let height = run.next_height;
            let request = gateway.get_blocks(chain_id, height, Duration::ZERO);
            let Some(response) = self.run_until(deadline, request).await else {
                break;
            };
            let cause = match response {
                Err(error) => error.to_string(),
                Ok(Some(segment)) if segment.blocks.iter().any(|block| block.body.is_pruned()) => {
                    "it has pruned them".to_owned()
                }
                Ok(Some(segment))
                    if (segment.blocks.first()).is_some_and(|b| b.header.parent == parent) =>
                {
                    match self.extend_run(&mut run, vec![segment]).await {
                        Ok(()) => {
                            let last_block = run.blocks.last().expect("the segment has a block");
                            parent = last_block.header.compute_digest();
                            self.append_run(&mut run).await?;
                            continue;
                        }
                        Err(error) => error.to_string(),
                    }
                }
                Ok(_) => "it has none that continues the local chain".to_owned(),
            };
            tracing::warn!(height, cause, "cannot import blocks from a gateway");
            break;
        }
        Ok(())
    }

    /// Executes and stores the blocks of untrusted, whole `segments` up to their last certificate. They
    /// must reach the head or its child.
    pub(super) async fn import_segments(
        &self,
        segments: Vec<Segment<Block>>,
    ) -> Result<Result<(), CertificateError>, NodeError> {
        let first_block = segments.first().and_then(|segment| segment.blocks.first());
        let mut run = BlockRun::new(first_block.map_or(0, |block| block.header.height));
        if let Err(error) = self.extend_run(&mut run, segments).await {
            return Ok(Err(error));
        }
        self.append_run(&mut run).await.map(|_| Ok(()))
    }

    /// Rule LOG-5: executes the blocks above the head whose finalization is in the log. Consensus does that
    /// too, but it does not start on a stopped chain, whose other nodes may have no copy of them.
    pub(super) async fn replay_logged_blocks(&self) -> Result<(), NodeError> {
        let (replica, head) = (&self.replica, self.replica.chain.head());
        // The start has read the same journal, and has marked the log as lost if that failed.
        let Ok(certificates) = list_certificates(self.context.child("journal"), &replica.log).await
        else {
            return Ok(());
        };
        let (mut digest, head_view) = (head.digest, head.state.header.context.view);
        drop(head);
        let logged_blocks = list_logged_blocks(&replica.log, &replica.batches, head_view);
        let mut blocks = BTreeMap::from_iter(
            (logged_blocks.into_iter()).map(|block| (block.header.compute_digest(), block)),
        );
        for finalization in certificates.iter().filter(|inner| inner.is_finalization()) {
            let Some(last_digest) = finalization.block_digest() else {
                continue;
            };
            let get_parent = |digest: &_| Some(blocks.get(digest)?.header.parent);
            let mut digests = Vec::from_iter(successors(Some(last_digest), get_parent));
            if digests.pop() != Some(digest) || digests.is_empty() {
                continue;
            }
            let header = &blocks[&last_digest].header;
            let Some(certificate) = finalization.convert_finalization(header, replica) else {
                continue;
            };
            let segment = Segment {
                blocks: Vec::from_iter(digests.iter().rev().filter_map(|key| blocks.remove(key))),
                descendants: Vec::new(),
                certificate,
            };
            if let Err(error) = self.import_segments(vec![segment]).await? {
                tracing::debug!(%error, "a finalization in the log no longer verifies");
                break;
            }
            digest = last_digest;
        }
        Ok(())
    }

    /// Executes and stores the certified blocks of `run`, and returns the new height.
    async fn append_run(&self, run: &mut BlockRun) -> Result<u64, NodeError> {
        let (replica, blocks) = (self.replica.clone(), run.take_certified_blocks());
        (replica.prepare_configurations(blocks.iter().map(|(block, _)| &block.header))).await;
        let append = move || replica.append_blocks(blocks, |_| None);
        run_blocking(&self.context, append).await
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
                let Some(source) = self.replay_sources.select_source(candidates.clone(), now)
                else {
                    return Ok(false);
                };
                if !self.fetch_blocks(source, &mut run).await {
                    candidates.retain(|candidate| *candidate != source);
                    continue;
                }
            }
            height = self.append_run(&mut run).await?;
        }
        Ok(true)
    }
}
