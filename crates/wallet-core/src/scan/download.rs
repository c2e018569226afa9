//! Downloads and verifies the home shard's blocks, and the epochs that they mint, one segment at a
//! time. It uses neither the wallet's keys nor its database.

use std::{sync::Arc, time::Duration};

use futures::{SinkExt, channel::mpsc::Sender};
use shardnote_api::{ApiError, ChainTip};
use shardnote_protocol::{
    certificate::{CertificateVerifier, Linked, Segment},
    chain::ChainId,
    compact::{CompactBlock, CompactEpoch},
    header::Header,
};

use super::{decrypt::get_minted_epoch, scanner::ScanInput};
use crate::{context::Context, error::GatewayFault, gateways::Gateway, store::Cursor};

/// How long a gateway may take to receive an epoch that the home shard has already minted.
const EPOCH_WAIT_EPOCH_COUNT: u32 = 2;
/// How long a segment may take while another gateway could serve the next one.
const FAILOVER_EPOCH_COUNT: u32 = 3;

/// The gateway of one download.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub gateway: &'a Gateway,
    /// Without one, only the transport's timeout applies.
    pub has_fallback: bool,
}

/// What one sync has downloaded. Another gateway continues where one has failed.
pub(super) struct Download<'a> {
    context: &'a Context,
    queue: Sender<ScanInput>,
    /// The last segment's queued headers, or the cursor's. It is empty at genesis.
    headers: Vec<Header>,
    queued_epoch: u64,
    /// The verified epochs after `queued_epoch`, which no queued block mints.
    later_epochs: Vec<CompactEpoch>,
    /// Whether the last segment took longer than the failover time.
    is_source_slow: bool,
}

impl<'a> Download<'a> {
    pub fn new(context: &'a Context, start: &Cursor, queue: Sender<ScanInput>) -> Self {
        Self {
            context,
            queue,
            headers: Vec::from_iter(start.header.clone()),
            queued_epoch: start.minted_epoch(),
            later_epochs: Vec::new(),
            is_source_slow: false,
        }
    }

    pub fn height(&self) -> u64 {
        self.headers.last().map_or(0, |header| header.height)
    }

    /// Returns the time of the last queued block.
    pub fn timestamp_ms(&self) -> u64 {
        self.headers
            .last()
            .map_or(self.context.genesis().timestamp_ms, |header| {
                header.context.timestamp_ms
            })
    }

    pub async fn queue_input(&mut self, input: ScanInput) {
        // A scanner that has failed ends the sync with its own error.
        let _ = self.queue.send(input).await;
    }

    /// Downloads up to `tip`, which `source` claims to hold, and no further: the statuses that came
    /// with the claim must be as new as the last block.
    pub async fn download_to_tip(
        &mut self,
        source: Source<'_>,
        tip: ChainTip,
    ) -> Result<(), GatewayFault> {
        self.is_source_slow = false;
        if (1..=self.height()).contains(&tip.height) && tip.timestamp_ms > self.timestamp_ms() {
            let blocks = self.require_blocks(source, tip.height).await?;
            if blocks[0].header.context.timestamp_ms > self.timestamp_ms() {
                return Err(GatewayFault::OtherHistory {
                    height: tip.height,
                    verified_height: self.height(),
                });
            }
        }
        for segment_index in 0u64.. {
            self.download_epochs(source, tip.height).await?;
            if self.height() >= tip.height {
                break;
            }
            // A false claim would let the gateway keep the wallet here for as long as the chain
            // grows, so a download of several segments needs a certificate for its target.
            if segment_index == 1 {
                self.require_blocks(source, tip.height).await?;
            }
            let mut blocks = self.require_blocks(source, self.height() + 1).await?;
            blocks.retain(|block| block.header.height <= tip.height);
            self.queue_blocks(blocks, tip.height).await?;
        }
        Ok(())
    }

    /// Tells whether `source` served new blocks within `wait`.
    pub async fn download_next_blocks(
        &mut self,
        source: Source<'_>,
        wait: Duration,
    ) -> Result<bool, GatewayFault> {
        let Some(blocks) = self.fetch_blocks(source, self.height() + 1, wait).await? else {
            return Ok(false);
        };
        self.queue_blocks(blocks, 0).await?;
        self.download_epochs(source, self.height()).await?;
        Ok(true)
    }

    async fn queue_blocks(
        &mut self,
        blocks: Vec<CompactBlock>,
        target_height: u64,
    ) -> Result<(), GatewayFault> {
        let Header { height, parent, .. } = blocks[0].header;
        if self
            .headers
            .last()
            .is_some_and(|header| header.compute_digest() != parent)
        {
            return Err(GatewayFault::ConflictingHistory { height });
        }
        self.headers = blocks.iter().map(|block| block.header.clone()).collect();
        self.queue_input(ScanInput::Blocks {
            blocks,
            target_height,
        })
        .await;
        Ok(())
    }

    /// Queues the epochs that the queued blocks up to `max_height` mint.
    async fn download_epochs(
        &mut self,
        source: Source<'_>,
        max_height: u64,
    ) -> Result<(), GatewayFault> {
        let last_epoch = self
            .headers
            .iter()
            .rfind(|header| header.height <= max_height)
            .map_or(0, get_minted_epoch);
        while self.queued_epoch < last_epoch {
            if self.later_epochs.is_empty() {
                let (height, wait) = (
                    self.queued_epoch + 1,
                    self.context.get_epoch_duration(EPOCH_WAIT_EPOCH_COUNT),
                );
                let request = || source.gateway.client.get_compact_epochs(height, wait);
                let epochs = self
                    .fetch_segment(source, (ChainId::Root, height), wait, request)
                    .await?;
                self.later_epochs = epochs.ok_or(GatewayFault::Withheld {
                    kind: "epoch",
                    height,
                })?;
            }
            let epochs: Vec<_> = self
                .later_epochs
                .extract_if(.., |epoch| epoch.header.height <= last_epoch)
                .collect();
            self.queued_epoch += epochs.len() as u64;
            self.queue_input(ScanInput::Epochs(epochs)).await;
        }
        Ok(())
    }

    async fn require_blocks(
        &mut self,
        source: Source<'_>,
        height: u64,
    ) -> Result<Vec<CompactBlock>, GatewayFault> {
        let blocks = self.fetch_blocks(source, height, Duration::ZERO).await?;
        blocks.ok_or(GatewayFault::Withheld {
            kind: "block",
            height,
        })
    }

    async fn fetch_blocks(
        &mut self,
        source: Source<'_>,
        height: u64,
        wait: Duration,
    ) -> Result<Option<Vec<CompactBlock>>, GatewayFault> {
        let shard = self.context.shard();
        let request = || {
            source
                .gateway
                .client
                .get_compact_blocks(shard, height, wait)
        };
        self.fetch_segment(source, (ChainId::Shard(shard), height), wait, request)
            .await
    }

    /// Returns at least one verified block from `height`, or `None` if there is none after `wait`.
    ///
    /// A slow gateway is left only between segments. The wallet's own link may be the slow one, and
    /// a cancelled response would still occupy it.
    async fn fetch_segment<T: Linked + Send + Sync + 'static, F>(
        &mut self,
        source: Source<'_>,
        (chain, height): (ChainId, u64),
        wait: Duration,
        request: impl Fn() -> F,
    ) -> Result<Option<Vec<T>>, GatewayFault>
    where
        F: Future<Output = Result<Option<Segment<T>>, ApiError>>,
    {
        let (
            context,
            Source {
                gateway,
                has_fallback,
            },
        ) = (self.context, source);
        let timeout = if has_fallback {
            wait + context.get_epoch_duration(FAILOVER_EPOCH_COUNT)
        } else {
            Duration::MAX
        };
        if self.is_source_slow {
            return Err(GatewayFault::Slow(timeout));
        }
        let started_at = context.clock.monotonic_time();
        let segment = gateway
            .await_while_receiving(timeout, gateway.retry_while_overloaded(request))
            .await?;
        self.is_source_slow = context.clock.measure_since(started_at) > timeout;
        let (account, Some(segment)) = (Arc::clone(&context.account), segment) else {
            return Ok(None);
        };
        let verified = context
            .executor
            .run_blocking(move || segment.verify(&account.committees, chain, height));
        let blocks = verified.await?.into_inner().blocks;
        // Rule WALLET-4: a recovery record can abandon the cursor.
        (context.committees()).observe_tip(blocks[blocks.len() - 1].header());
        Ok(Some(blocks))
    }
}
