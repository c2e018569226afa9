//! Downloads the home shard's blocks, and the epochs that they mint, from one gateway.

use std::{sync::Arc, time::Duration};

use shardnote_protocol::{certificate::Segment, chain::ChainId, compact::CompactBlock};

use super::{
    SyncProgress,
    apply::apply_blocks,
    scan::{ScannedEpoch, scan_blocks, scan_epochs},
};
use crate::{
    Wallet, WalletError,
    gateways::{Gateway, GatewayFault, retry_while_overloaded},
    store::Cursor,
    wallet::run_blocking,
};

/// How long a gateway may take to receive an epoch that the home shard has already minted.
const EPOCH_WAIT_EPOCH_COUNT: u32 = 2;

/// Separates the faults of a gateway, after which another one is tried, from the wallet's own.
pub(super) enum DownloadError {
    Gateway(GatewayFault),
    Wallet(WalletError),
}

impl<T: Into<GatewayFault>> From<T> for DownloadError {
    fn from(fault: T) -> Self {
        Self::Gateway(fault.into())
    }
}

impl From<WalletError> for DownloadError {
    fn from(error: WalletError) -> Self {
        Self::Wallet(error)
    }
}

impl Wallet {
    /// Scans at least up to `target_height`, which `gateway` claims to hold.
    pub(super) async fn download_blocks(
        &self,
        gateway: &Gateway,
        target_height: u64,
    ) -> Result<(), DownloadError> {
        let start_height = self.read_cursor().await?.get_height();
        let report_progress = |height: u64| {
            if let Some(callback) = &self.0.options.on_sync_progress {
                callback(SyncProgress {
                    start_height,
                    height,
                    target_height: target_height.max(height),
                });
            }
        };
        for segment_index in 0u64.. {
            let cursor = self.read_cursor().await?;
            if cursor.get_height() >= target_height {
                break;
            }
            // A false claim would let the gateway keep the wallet here for as long as the chain
            // grows, so a download of several segments needs a certificate for its target.
            if segment_index == 1 {
                let segment = self.fetch_blocks(gateway, target_height).await?;
                segment.verify(
                    self.get_genesis(),
                    ChainId::Shard(self.get_shard()),
                    target_height,
                )?;
            }
            let segment = self.fetch_blocks(gateway, cursor.get_height() + 1).await?;
            self.apply_segment(gateway, &cursor, segment, &report_progress)
                .await?;
        }
        Ok(())
    }

    async fn fetch_blocks(
        &self,
        gateway: &Gateway,
        height: u64,
    ) -> Result<Segment<CompactBlock>, GatewayFault> {
        let request = retry_while_overloaded(|| {
            (gateway.client).get_compact_blocks(self.get_shard(), height, Duration::ZERO)
        });
        request.await?.ok_or(GatewayFault::Withheld {
            kind: "block",
            height,
        })
    }

    /// Verifies and applies the blocks after `cursor`. It commits each block as soon as all
    /// epochs that it mints are scanned, so the stored trees always match the stored anchor, and
    /// memory holds the outputs of one segment of each chain.
    pub(super) async fn apply_segment(
        &self,
        gateway: &Gateway,
        cursor: &Cursor,
        segment: Segment<CompactBlock>,
        report_progress: &(impl Fn(u64) + Sync),
    ) -> Result<(), DownloadError> {
        let (account, first_height) = (Arc::clone(&self.0.account), cursor.get_height() + 1);
        let mut blocks = run_blocking(move || scan_blocks(&account, segment, first_height)).await?;
        let mut scanned_epoch = cursor.get_minted_epoch();
        let mut epochs: Vec<ScannedEpoch> = Vec::new();
        while let Some(last_epoch) = blocks.last().map(|block| block.minted_epoch) {
            if scanned_epoch < last_epoch {
                let new_epochs = self
                    .fetch_epochs(gateway, scanned_epoch + 1, last_epoch)
                    .await?;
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
            let commit = self.write_store(|store| apply_blocks(store, ready_blocks, ready_epochs));
            report_progress(commit.await?);
        }
        Ok(())
    }

    /// Returns at least `first_epoch`, and nothing after `last_epoch`.
    async fn fetch_epochs(
        &self,
        gateway: &Gateway,
        first_epoch: u64,
        last_epoch: u64,
    ) -> Result<Vec<ScannedEpoch>, GatewayFault> {
        let wait = self.get_epoch_duration(EPOCH_WAIT_EPOCH_COUNT);
        let segment =
            retry_while_overloaded(|| gateway.client.get_compact_epochs(first_epoch, wait)).await?;
        let segment = segment.ok_or(GatewayFault::Withheld {
            kind: "epoch",
            height: first_epoch,
        })?;
        let account = Arc::clone(&self.0.account);
        Ok(run_blocking(move || scan_epochs(&account, segment, first_epoch, last_epoch)).await?)
    }
}
