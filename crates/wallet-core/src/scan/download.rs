//! Downloads the home shard's blocks, and the epochs that they mint, from one gateway.

use std::{sync::Arc, time::Duration};

use futures::future::OptionFuture;
use shardnote_protocol::{
    certificate::{Linked, Segment},
    chain::ChainId,
    compact::{CompactBlock, CompactEpoch},
};

use super::{
    ScanBackend,
    apply::apply_blocks,
    decrypt::{ScannedEpoch, scan_blocks, scan_epochs},
};
use crate::{
    backend::SyncProgress,
    error::{GatewayFault, WalletError},
    gateways::{AttemptError, Gateway},
    platform::MaybeSendSync,
    store::Cursor,
};

/// How long a gateway may take to receive an epoch that the home shard has already minted.
const EPOCH_WAIT_EPOCH_COUNT: u32 = 2;

/// How long a segment may take while another gateway could serve it instead.
const FAILOVER_EPOCH_COUNT: u32 = 3;

/// The gateway of one download.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub gateway: &'a Gateway,
    /// Without one, only the client's timeout applies, so that a slow link makes progress.
    pub has_fallback: bool,
}

/// Returns the height after the last block of `segment`, unless that is past `last_height`.
fn find_next_height<T: Linked>(segment: &Segment<T>, last_height: u64) -> Option<u64> {
    let height = segment.blocks.last()?.header().height;
    (height < last_height).then(|| height + 1)
}

impl ScanBackend {
    /// Scans at least up to `target_height`, which `source` claims to hold. Each segment is
    /// downloaded while the one before is scanned.
    pub(super) async fn download_blocks(
        &self,
        source: Source<'_>,
        target_height: u64,
    ) -> Result<(), AttemptError> {
        let start_height = self.read_start_cursor().await?.height();
        let report_progress = |height: u64| {
            if let Some(callback) = &self.on_progress {
                callback(SyncProgress {
                    start_height,
                    height,
                    target_height: target_height.max(height),
                });
            }
        };
        let mut prefetched: Option<(u64, Segment<CompactBlock>)> = None;
        for segment_index in 0u64.. {
            let cursor = self.context.read_cursor().await?;
            if cursor.height() >= target_height {
                break;
            }
            // A false claim would let the gateway keep the wallet here for as long as the chain
            // grows, so a download of several segments needs a certificate for its target.
            if segment_index == 1 {
                let segment = self.fetch_blocks(source, target_height).await?;
                segment.verify(
                    self.context.committees(),
                    ChainId::Shard(self.context.shard()),
                    target_height,
                )?;
            }
            // Another process may have moved the cursor past the prefetched segment.
            let segment = match prefetched.take() {
                Some((height, segment)) if height == cursor.height() + 1 => segment,
                _ => self.fetch_blocks(source, cursor.height() + 1).await?,
            };
            let next_height = find_next_height(&segment, target_height);
            let (applied, next_segment) = futures::join!(
                self.apply_segment(source, &cursor, segment, &report_progress),
                OptionFuture::from(next_height.map(|height| self.fetch_blocks(source, height)))
            );
            applied?;
            prefetched = next_height.zip(next_segment.transpose()?);
        }
        Ok(())
    }

    /// Returns the cursor at which a download starts, which is genesis if a rescan is due.
    pub(super) async fn read_start_cursor(&self) -> Result<Cursor, WalletError> {
        let cursor = self.context.read_cursor().await?;
        if !cursor.needs_rescan {
            return Ok(cursor);
        }
        self.context
            .write_store(|store| {
                if store.read_cursor()?.needs_rescan {
                    store.start_rescan()?;
                }
                store.read_cursor()
            })
            .await
    }

    /// Returns how long `source` may take for a request that it holds for up to `wait`.
    fn get_segment_timeout(&self, source: Source, wait: Duration) -> Duration {
        match source.has_fallback {
            true => wait + self.context.get_epoch_duration(FAILOVER_EPOCH_COUNT),
            false => Duration::MAX,
        }
    }

    async fn fetch_blocks(
        &self,
        source: Source<'_>,
        height: u64,
    ) -> Result<Segment<CompactBlock>, GatewayFault> {
        let request = source.gateway.retry_while_overloaded(|| {
            (source.gateway.client).get_compact_blocks(self.context.shard(), height, Duration::ZERO)
        });
        let request = source
            .gateway
            .await_with_timeout(self.get_segment_timeout(source, Duration::ZERO), request);
        request.await?.ok_or(GatewayFault::Withheld {
            kind: "block",
            height,
        })
    }

    /// Verifies and applies the blocks after `cursor`. It commits each block as soon as all
    /// epochs that it mints are scanned, so the stored trees always match the stored anchor, and
    /// memory holds the outputs of two segments of each chain.
    pub(super) async fn apply_segment(
        &self,
        source: Source<'_>,
        cursor: &Cursor,
        segment: Segment<CompactBlock>,
        report_progress: &(impl Fn(u64) + MaybeSendSync),
    ) -> Result<(), AttemptError> {
        let (account, first_height) = (Arc::clone(&self.context.account), cursor.height() + 1);
        let mut tills = self.context.read_store(|store| store.list_tills()).await?;
        let (mut blocks, tills) = self
            .context
            .executor
            .run_blocking(move || {
                scan_blocks(&account, &mut tills, segment, first_height)
                    .map(|blocks| (blocks, tills))
            })
            .await?;
        let mut scanned_epoch = cursor.minted_epoch();
        let mut epochs: Vec<ScannedEpoch> = Vec::new();
        let mut prefetched = None;
        while let Some(last_epoch) = blocks.last().map(|block| block.minted_epoch) {
            if scanned_epoch < last_epoch {
                let (account, first_epoch) = (Arc::clone(&self.context.account), scanned_epoch + 1);
                let segment = match prefetched.take() {
                    Some(segment) => segment?,
                    None => self.fetch_epochs(source, first_epoch).await?,
                };
                let tills = tills.clone();
                let next_epoch = find_next_height(&segment, last_epoch);
                let (new_epochs, next_segment) = futures::join!(
                    self.context.executor.run_blocking(move || scan_epochs(
                        &account,
                        &tills,
                        segment,
                        first_epoch,
                        last_epoch
                    )),
                    OptionFuture::from(next_epoch.map(|epoch| self.fetch_epochs(source, epoch)))
                );
                let new_epochs = new_epochs?;
                prefetched = next_segment;
                scanned_epoch += new_epochs.len() as u64;
                epochs.extend(new_epochs);
            }
            let ready_blocks: Vec<_> = blocks
                .extract_if(.., |block| block.minted_epoch <= scanned_epoch)
                .collect();
            let Some(minted_epoch) = ready_blocks.last().map(|block| block.minted_epoch) else {
                continue;
            };
            let ready_epochs = epochs
                .extract_if(.., |epoch| epoch.epoch <= minted_epoch)
                .collect();
            let commit = self
                .context
                .write_store(|store| apply_blocks(store, ready_blocks, ready_epochs));
            report_progress(commit.await?);
        }
        Ok(())
    }

    async fn fetch_epochs(
        &self,
        source: Source<'_>,
        first_epoch: u64,
    ) -> Result<Segment<CompactEpoch>, GatewayFault> {
        let wait = self.context.get_epoch_duration(EPOCH_WAIT_EPOCH_COUNT);
        let request = source.gateway.retry_while_overloaded(|| {
            (source.gateway.client).get_compact_epochs(first_epoch, wait)
        });
        let segment = source
            .gateway
            .await_with_timeout(self.get_segment_timeout(source, wait), request)
            .await?;
        segment.ok_or(GatewayFault::Withheld {
            kind: "epoch",
            height: first_epoch,
        })
    }
}
