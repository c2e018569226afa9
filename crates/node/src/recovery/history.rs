//! Runs the background tasks of the history on the node's runtime.

use super::{
    Recovery,
    message::{Request, Response},
};
use crate::{
    NodeError, Phase,
    runtime::{Runtime, run_blocking},
};
use commonware_macros::select;
use shardnote_history::{Environment, FrameSources, run_backfill, run_maintenance};
use shardnote_protocol::{block::Block, certificate::Segment, genesis::QUORUM_SIZE};
use std::{
    convert::Infallible,
    ops::Range,
    time::{Duration, SystemTime},
};

/// The backfill takes at most half of one core.
const BACKFILL_PAUSE_RATIO: u32 = 1;
/// A rewrite takes at most a third of one core.
const REWRITE_PAUSE_RATIO: u32 = 2;
/// A catch-up that never ends delays each frame only this long.
const MAX_CATCH_UP_WAIT_EPOCH_COUNT: u32 = 30;
/// The same limit until a quorum has answered, before which a catch-up downloads nothing.
const MAX_QUORUM_WAIT_EPOCH_COUNT: u32 = 2;
const MIN_SCRUB_BYTES_PER_EPOCH: u64 = 1 << 20;

impl<E: Runtime> Recovery<E> {
    /// Backfills, scrubs, repairs and prunes the history until a write fails.
    pub(super) async fn maintain_history(&self) -> Result<Infallible, NodeError> {
        let (history, committees) = (self.replica.chain.history(), &self.replica.committees);
        select! {
            result = run_backfill(self, self, history, committees, BACKFILL_PAUSE_RATIO) => Ok(result?),
            never = run_maintenance(self, history, committees, MIN_SCRUB_BYTES_PER_EPOCH, REWRITE_PAUSE_RATIO) => Ok(never),
        }
    }
}

impl<E: Runtime> Environment for Recovery<E> {
    fn now(&self) -> SystemTime {
        self.context.current()
    }

    async fn sleep(&self, duration: Duration) {
        self.context.sleep(duration).await;
    }

    async fn run_blocking<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        run_blocking(&self.context, job).await
    }
}

impl<E: Runtime> FrameSources for Recovery<E> {
    fn node_count(&self) -> usize {
        self.client.peers.len()
    }

    /// The blocks that the node has retained from its log count as the last gateway.
    fn gateway_count(&self) -> usize {
        self.replica.gateways.len() + 1
    }

    /// A catch-up goes first, unless it needs the history to rebuild the state.
    async fn wait_for_link(&self, heights: &Range<u64>) {
        let (chain, timeouts) = (&self.replica.chain, self.replica.timeouts());
        let start_time = self.context.current();
        let get_max_wait = || {
            let reports = self.replica.peers.list_peers();
            let reply_count = reports
                .iter()
                .filter_map(|report| report.reply_time)
                .count();
            if reply_count + 1 >= QUORUM_SIZE {
                timeouts.epoch * MAX_CATCH_UP_WAIT_EPOCH_COUNT
            } else {
                timeouts.epoch * MAX_QUORUM_WAIT_EPOCH_COUNT
            }
        };
        while chain.phase() == Phase::CatchingUp
            && chain.has_state()
            && heights.end <= chain.head().height()
            && self.context.current() < start_time + get_max_wait()
        {
            self.context.sleep(timeouts.recovery_retry).await;
        }
    }

    fn get_hedge_delay(&self) -> Option<Duration> {
        Some(self.replica.timeouts().bulk_fetch)
    }

    async fn fetch_frame(
        &self,
        source: usize,
        heights: Range<u64>,
        failure_count: u32,
    ) -> Vec<Segment<Block>> {
        if !(self.replica.has_free_space)() {
            return Vec::new();
        }
        let Some(&peer) = self.client.peers.get(source) else {
            let Some(gateway) = self.replica.gateways.get(source - self.node_count()) else {
                let chain = self.replica.chain.clone();
                let read_blocks = move || chain.read_skipped_blocks(heights);
                let result = run_blocking(&self.context, read_blocks).await;
                let result = result
                    .inspect_err(|error| tracing::warn!(%error, "cannot read the skipped blocks"));
                return Vec::from_iter(result.unwrap_or_default());
            };
            let chain = self.replica.membership.local_peer.chain;
            return gateway.get_frame(chain, heights).await.unwrap_or_default();
        };
        match self
            .client
            .send_probed_request(peer, Request::Frame { heights }, failure_count)
            .await
        {
            Some(Response::Blocks(segments)) => segments,
            _ => Vec::new(),
        }
    }
}
