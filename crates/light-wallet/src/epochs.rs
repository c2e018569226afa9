//! Downloads every minted batch: for a device that reads by scanning, and for a recovery.

use shardnote_protocol::{
    chain::ChainId, compact::CompactBlock, spend_context::LeafCounts, tree::Frontier,
    witness::TreeKind,
};
use shardnote_wallet_core::error::{GatewayFault, Result, WalletError};

use crate::{
    apply::apply_hits,
    blocks::{Batch, BatchSearcher, PathCollector, attach_transactions, find_purchases},
    checkpoint::{VerifiedCheckpoint, get_leaf_counts},
    hit::BatchLocation,
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool},
    state::{LightState, ReadPosition, ScanStart},
};

/// The batches of consecutive epochs, with what gives their notes a path.
pub(crate) struct EpochRange {
    pub batches: Vec<Batch>,
    pub next_epoch: u64,
    pub paths: PathCollector,
    pub checkpoint: VerifiedCheckpoint,
}

impl OperatorPool {
    /// Searches and commits one segment of the epochs that `checkpoint` has minted. Returns the next epoch.
    pub async fn scan_epochs(&self, checkpoint: &VerifiedCheckpoint, epoch: u64) -> Result<u64> {
        let EpochRange {
            batches,
            next_epoch,
            mut paths,
            mut checkpoint,
        } = self.fetch_epochs(checkpoint, epoch).await?;
        let home_batches = batches
            .iter()
            .filter(|batch| batch.location.leaf.source_shard == self.context.shard());
        let mut home_heights: Vec<_> = home_batches.map(|batch| batch.location.height).collect();
        let mut home_blocks = Vec::new();
        // Only shard blocks hold payer records. Fetching all of them hides which has an own transaction.
        while let Some(&height) = home_heights.first() {
            self.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
            let blocks = self.fetch_blocks(height, u64::MAX).await?;
            let end_height = height + blocks.len() as u64;
            let is_needed = |block: &CompactBlock| home_heights.contains(&block.header.height);
            home_blocks.extend(blocks.into_iter().filter(is_needed));
            home_heights.retain(|&other| other >= end_height);
        }
        let purchases = find_purchases(&self.context.account, &home_blocks);
        let mut hits = BatchSearcher::new(None, true)
            .search_batches(
                &self.context,
                batches,
                purchases,
                &mut paths,
                &mut checkpoint.groups,
            )
            .await?;
        attach_transactions(&mut hits, &home_blocks);
        self.commit_findings(checkpoint, move |store| {
            apply_hits(store, &hits)?;
            LightState::write_position(store, ReadPosition::Scan(ScanStart::Epoch(next_epoch)))
        })
        .await?;
        self.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
        Ok(next_epoch)
    }

    /// Returns one segment of the epochs from `epoch` that `checkpoint` has minted.
    pub async fn fetch_epochs(
        &self,
        checkpoint: &VerifiedCheckpoint,
        epoch: u64,
    ) -> Result<EpochRange> {
        let context = &self.context;
        let segment = self.run_on_gateway(|gateway| async move {
            let wait = context.get_epoch_duration(1);
            let call =
                gateway.retry_while_overloaded(|| gateway.client.get_compact_epochs(epoch, wait));
            let segment = gateway
                .await_with_timeout(self.download_timeout(), call)
                .await?;
            let segment = segment.ok_or(GatewayFault::Withheld {
                kind: "epoch",
                height: epoch,
            })?;
            Ok(segment.verify(context.committees(), ChainId::Root, epoch)?)
        });
        let mut epochs = segment.await?.into_inner().blocks;
        self.record_reply();
        epochs.retain(|compact| compact.header.height <= checkpoint.cursor.minted_epoch());
        let (next_epoch, mut batches) = (epoch + epochs.len() as u64, Vec::new());
        for compact in epochs {
            let leaf_count = compact.header.seal().map_or(0, |seal| seal.leaf_count);
            let positions = leaf_count.saturating_sub(compact.decisions.len() as u64)..;
            batches.extend(
                compact
                    .decisions
                    .iter()
                    .zip(compact.outputs)
                    .zip(positions)
                    .map(|((decision, outputs), position)| Batch {
                        location: BatchLocation::from_decision(
                            decision,
                            compact.header.height,
                            position,
                        ),
                        outputs,
                    }),
            );
        }
        let (mut checkpoint, mut frontier) = (checkpoint.clone(), Frontier::default());
        if let Some(first_position) = batches.first().map(|batch| batch.location.position) {
            frontier = self
                .fetch_receipt_frontier(&mut checkpoint, first_position)
                .await?;
            // That path holds the groups above these batches that later leaves complete.
            self.fetch_receipt_frontier(&mut checkpoint, first_position + batches.len() as u64)
                .await?;
        }
        Ok(EpochRange {
            batches,
            next_epoch,
            paths: PathCollector::new(frontier),
            checkpoint,
        })
    }

    /// Returns the receipt tree at `leaf_count`, after adding the path of that leaf to `checkpoint`.
    async fn fetch_receipt_frontier(
        &self,
        checkpoint: &mut VerifiedCheckpoint,
        leaf_count: u64,
    ) -> Result<Frontier> {
        let height = checkpoint.cursor.height();
        if checkpoint
            .rewind_frontier(TreeKind::Receipt, leaf_count)
            .is_none()
        {
            let counts = LeafCounts {
                receipt: leaf_count,
                ..get_leaf_counts(&checkpoint.cursor)
            };
            checkpoint
                .groups
                .extend(self.fetch_groups(counts, height).await?);
        }
        checkpoint
            .rewind_frontier(TreeKind::Receipt, leaf_count)
            .ok_or(WalletError::ConflictingBlock { height })
    }
}
