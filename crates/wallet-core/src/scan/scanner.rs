//! Decrypts and commits what the download has queued. It makes no request, and the download does
//! not wait for it, so no request's time depends on what it finds (rule PRIV-3).

use std::sync::Arc;

use futures::{StreamExt, channel::mpsc::Receiver};
use shardnote_protocol::compact::{CompactBlock, CompactEpoch};

use super::{
    apply::apply_blocks,
    decrypt::{scan_blocks, scan_epochs},
};
use crate::{
    backend::SyncProgress,
    context::Context,
    error::Result,
    platform::Callback,
    store::{Cursor, ShardStatuses},
};

/// Verified data. Blocks and epochs are each consecutive, and an epoch follows the block that mints it.
pub(super) enum ScanInput {
    Statuses(ShardStatuses),
    Blocks {
        blocks: Vec<CompactBlock>,
        target_height: u64,
    },
    Epochs(Vec<CompactEpoch>),
}

/// Applies `inputs`, which start after `start`. It commits each block as soon as all epochs that it
/// mints are scanned, so the stored trees always match the stored anchor.
pub(super) async fn run_scanner(
    context: &Context,
    start: &Cursor,
    mut inputs: Receiver<ScanInput>,
    on_progress: Option<&Callback<SyncProgress>>,
) -> Result<()> {
    let (mut blocks, mut epochs, mut scanned_epoch) =
        (Vec::new(), Vec::new(), start.minted_epoch());
    let mut progress = SyncProgress {
        start_height: start.height(),
        height: start.height(),
        target_height: 0,
    };
    let mut tills = context.read_store(|store| store.list_tills()).await?;
    while let Some(input) = inputs.next().await {
        let (account, executor) = (Arc::clone(&context.account), &context.executor);
        match input {
            ScanInput::Statuses(statuses) => {
                let commit = context.write_store(move |store| {
                    store.write_shard_statuses(&statuses)?;
                    store.settle_payments()
                });
                commit.await?;
            }
            ScanInput::Blocks {
                blocks: new_blocks,
                target_height,
            } => {
                progress.target_height = target_height;
                let scan = executor
                    .run_blocking(move || (scan_blocks(&account, &mut tills, new_blocks), tills));
                let (scanned_blocks, new_tills) = scan.await;
                blocks.extend(scanned_blocks);
                tills = new_tills;
            }
            ScanInput::Epochs(new_epochs) => {
                scanned_epoch += new_epochs.len() as u64;
                let tills = tills.clone();
                epochs.extend(
                    executor
                        .run_blocking(move || scan_epochs(&account, &tills, &new_epochs))
                        .await,
                );
            }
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
        let commit = context.write_store(|store| {
            if store.read_cursor()?.needs_rescan {
                store.start_rescan()?;
            }
            apply_blocks(store, ready_blocks, ready_epochs)
        });
        progress.height = commit.await?;
        (context.account.fences).record_read_height(progress.height);
        progress.target_height = progress.target_height.max(progress.height);
        if let Some(callback) = on_progress {
            callback(progress);
        }
    }
    Ok(())
}
