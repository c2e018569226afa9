//! Downloads every minted batch: for a device that reads by scanning, and for a recovery.

use std::{ops::RangeInclusive, sync::Arc};

use shardnote_protocol::{
    chain::ChainId, encryption::OutputScanner, request::TAG_PERIOD_MS, spend_context::LeafCounts,
    tree::Frontier, witness::TreeKind,
};
use shardnote_wallet_core::{
    error::{GatewayFault, Result, WalletError},
    headers::find_last_epoch_before,
    store::{NoteOpening, OwnedNote, Store, sql::Blob},
};

use crate::{
    apply::{apply_hits, is_income, is_note_known},
    blocks::{Batch, BatchSearcher, PathCollector, attach_transactions, process_batches},
    checkpoint::{VerifiedCheckpoint, get_leaf_counts},
    head::get_nullifier_prefix,
    hit::BatchLocation,
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool},
    state::{LightState, ReadPosition, ScanStart},
};

/// The batches of consecutive epochs, with what gives their notes a path.
struct EpochRange {
    batches: Vec<Batch>,
    next_epoch: u64,
    paths: PathCollector,
    checkpoint: VerifiedCheckpoint,
}

impl OperatorPool {
    /// Returns the first epoch of `day` or a later day, or the one after those that `checkpoint` has minted.
    pub async fn find_first_epoch(&self, checkpoint: &VerifiedCheckpoint, day: u64) -> Result<u64> {
        let (context, timestamp_ms) = (&self.context, day.saturating_mul(TAG_PERIOD_MS));
        let last_epoch = checkpoint.cursor.minted_epoch();
        let epoch = find_last_epoch_before(
            &context.gateways,
            context.committees(),
            last_epoch,
            timestamp_ms,
        );
        Ok(epoch.await? + 1)
    }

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
        let mut searcher = BatchSearcher::new(None, true);
        let mut hits = searcher
            .search_batches(&self.context, batches, &mut paths, &mut checkpoint.groups)
            .await?;
        // Only shard blocks hold payer records. Fetching all of them hides which has an own transaction.
        while let Some(&height) = home_heights.first() {
            self.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
            let blocks = self.fetch_blocks(height, u64::MAX).await?;
            attach_transactions(&mut hits, &blocks);
            home_heights.retain(|&other| other >= height + blocks.len() as u64);
        }
        self.commit_findings(checkpoint, move |store| {
            apply_hits(store, &hits)?;
            LightState::write_position(store, ReadPosition::Scan(ScanStart::Epoch(next_epoch)))
        })
        .await?;
        self.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
        Ok(next_epoch)
    }

    /// Rule LIGHT-7: trial-decrypts the outputs of `days` that `newest` has minted, and stores the
    /// spendable notes that no hit has shown. `report_epoch` receives the last epoch of each segment,
    /// and the whole range.
    pub async fn find_untagged_notes(
        &self,
        newest: &VerifiedCheckpoint,
        days: RangeInclusive<u64>,
        report_epoch: impl Fn(u64, RangeInclusive<u64>),
    ) -> Result<()> {
        let first_epoch = self.find_first_epoch(newest, *days.start()).await?;
        let end_epoch = self
            .find_first_epoch(newest, days.end().saturating_add(1))
            .await?;
        let scanner = Arc::new(OutputScanner::new(&self.context.account.viewing_key));
        let mut epoch = first_epoch;
        while epoch < end_epoch {
            let EpochRange {
                batches,
                next_epoch,
                mut paths,
                mut checkpoint,
            } = self.fetch_epochs(newest, epoch).await?;
            let (account, scanner) = (Arc::clone(&self.context.account), Arc::clone(&scanner));
            let open_notes = move |batch: &Batch| -> Vec<NoteOpening> {
                let tree = std::cell::LazyCell::new(|| batch.build_tree());
                let openings = batch
                    .outputs
                    .iter()
                    .enumerate()
                    .filter_map(|(index, output)| {
                        let opened = scanner.open_as_payee(output)?;
                        let is_worth_fee = opened.note.value > account.genesis.fee.0;
                        (is_worth_fee && is_income(&account, &opened, &batch.location)).then(|| {
                            NoteOpening {
                                note: opened.note.clone(),
                                diversifier: opened.diversifier,
                                batch_path: tree.get_path(index),
                            }
                        })
                    });
                openings.collect()
            };
            let mut notes = Vec::new();
            for (Batch { location, .. }, openings) in
                process_batches(&self.context, batches, open_notes).await
            {
                paths.append_leaf(&location, !openings.is_empty(), &mut checkpoint.groups)?;
                notes.extend(
                    openings
                        .into_iter()
                        .map(|opening| location.locate_note(opening)),
                );
            }
            self.commit_findings(checkpoint, move |store| {
                notes
                    .iter()
                    .try_for_each(|note| insert_untagged_note(store, note))
            })
            .await?;
            self.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
            epoch = next_epoch;
            report_epoch(epoch.min(end_epoch), first_epoch..=end_epoch);
        }
        Ok(())
    }

    /// Returns one segment of the epochs from `epoch` that `checkpoint` has minted.
    async fn fetch_epochs(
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
            .ok_or(WalletError::HistoryConflict { height })
    }
}

fn insert_untagged_note(store: &Store, owned: &OwnedNote) -> Result<()> {
    let nullifier = owned
        .opening
        .note
        .derive_nullifier(store.account.viewing_key.nullifier_key);
    let sql = "INSERT OR IGNORE INTO light_untagged_notes VALUES (?1, ?2) RETURNING 1";
    if !is_note_known(store, nullifier)?
        && store.sql.has_row(
            sql,
            &[&Blob(get_nullifier_prefix(nullifier)), &Blob(nullifier)],
        )?
    {
        store.insert_note(owned)?;
    }
    Ok(())
}
