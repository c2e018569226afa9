//! Rule LIGHT-7: finds by trial decryption the notes that no lookup has found.

use std::{cell::LazyCell, ops::RangeInclusive, sync::Arc};

use shardnote_pir::list_tag_days;
use shardnote_protocol::{
    chain::ChainId,
    encryption::{CompactOutput, OpenedNote, OutputScanner},
    header::Header,
    request::TAG_PERIOD_MS,
    tree::MerklePath,
};
use shardnote_wallet_core::{
    account::Account,
    error::Result,
    headers::search_headers,
    store::{NoteOpening, Store, sql::Blob},
};

use crate::{
    apply::{is_income, is_note_known},
    blocks::{Batch, process_batches},
    checkpoint::VerifiedCheckpoint,
    credit::Credit,
    epochs::EpochRange,
    head::get_nullifier_prefix,
    hit::BatchLocation,
    keys::{KeyId, Series, TagId},
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool},
    state::read_search,
};

/// A note counts for its request if its tag has a lower counter.
const MAX_COUNTER_COUNT: u64 = 1024;

/// An output that pays the wallet.
struct DecryptedOutput {
    output: CompactOutput,
    opened: OpenedNote,
    batch_path: MerklePath,
}

impl OperatorPool {
    /// Trial-decrypts the outputs that were sealed on the UTC `days` and that `newest` has minted,
    /// and stores the spendable notes that no hit has shown. `report_epoch` receives the last epoch
    /// of each segment, and the whole range.
    pub async fn find_untagged_notes(
        &self,
        newest: &VerifiedCheckpoint,
        days: RangeInclusive<u64>,
        report_epoch: impl Fn(u64, RangeInclusive<u64>),
    ) -> Result<()> {
        let first_epoch = self.find_first_epoch(newest, *days.start()).await?;
        let end_day = days.end().saturating_add(1);
        let end_epoch = self.find_first_epoch(newest, end_day).await?;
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
            let decrypt = move |batch: &Batch| decrypt_batch(&account, &scanner, batch);
            let mut found = Vec::new();
            for (Batch { location, .. }, outputs) in
                process_batches(&self.context, batches, decrypt).await
            {
                paths.append_leaf(&location, !outputs.is_empty(), &mut checkpoint.groups)?;
                found.extend(outputs.into_iter().map(|output| (location, output)));
            }
            self.commit_findings(checkpoint, move |store| {
                (found.iter()).try_for_each(|(batch, output)| insert_note(store, batch, output))
            })
            .await?;
            self.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
            epoch = next_epoch;
            report_epoch(epoch.min(end_epoch), first_epoch..=end_epoch);
        }
        Ok(())
    }

    /// Returns the first epoch that is dated on `day` or later, or the one after those that
    /// `checkpoint` has minted. The user knows a date, and no ledger time.
    async fn find_first_epoch(&self, checkpoint: &VerifiedCheckpoint, day: u64) -> Result<u64> {
        let (context, timestamp_ms) = (&self.context, day.saturating_mul(TAG_PERIOD_MS));
        let header = search_headers(
            &context.gateways,
            context.committees(),
            ChainId::Root,
            checkpoint.cursor.minted_epoch(),
            |header: &Header| header.context.timestamp_ms < timestamp_ms,
        );
        Ok(header.await?.map_or(0, |header| header.height) + 1)
    }
}

/// Returns the income in `batch` that is worth more than a fee.
fn decrypt_batch(
    account: &Account,
    scanner: &OutputScanner,
    batch: &Batch,
) -> Vec<DecryptedOutput> {
    let tree = LazyCell::new(|| batch.build_tree());
    let outputs = batch.outputs.iter().enumerate();
    let outputs = outputs.filter_map(|(index, output)| {
        let opened = scanner.open_as_payee(output)?;
        let is_worth_fee = opened.note.value > account.genesis.fee.0;
        (is_worth_fee && is_income(account, &opened, &batch.location)).then(|| DecryptedOutput {
            output: output.clone(),
            opened,
            batch_path: tree.get_path(index),
        })
    });
    outputs.collect()
}

/// Stores a note that the wallet does not know, for the sweep that gives it to every device.
fn insert_note(store: &Store, batch: &BatchLocation, found: &DecryptedOutput) -> Result<()> {
    let nullifier = (found.opened.note).derive_nullifier(store.account.viewing_key.nullifier_key);
    if is_note_known(store, nullifier)? {
        return Ok(());
    }
    // No hit is recorded, because the lookups of all devices must stay the same.
    let credit = find_request_tag(store, batch, found)?
        .map(|_| Blob(Credit::new(store.account, &found.opened, batch)));
    let is_new = store.sql.has_row(
        "INSERT OR IGNORE INTO light_untagged_notes VALUES (?1, ?2, ?3) RETURNING 1",
        &[
            &Blob(get_nullifier_prefix(nullifier)),
            &Blob(nullifier),
            &credit,
        ],
    )?;
    if is_new {
        store.insert_note(&batch.locate_note(NoteOpening {
            note: found.opened.note.clone(),
            diversifier: found.opened.diversifier,
            batch_path: found.batch_path.clone(),
        }))?;
    }
    Ok(())
}

/// Rule TAG-5: returns the tag of `found` if the key of the request that it pays has signed it.
fn find_request_tag(
    store: &Store,
    batch: &BatchLocation,
    found: &DecryptedOutput,
) -> Result<Option<TagId>> {
    let account = store.account;
    let Some(lookup_key) = found.output.recover_lookup_key() else {
        return Ok(None);
    };
    for day in list_tag_days(&account.genesis.timing, batch.save_time_ms) {
        let search = read_search(store, day)?;
        let mut keys = Series::list_payable(day).into_iter().flat_map(|series| {
            let index_count = search.get_unused_index(series) + series.gap_limit();
            (0..index_count).map(move |index| KeyId { series, index })
        });
        let key = keys.find(|key| key.matches_diversifier(account, found.opened.diversifier));
        let tag = key.and_then(|key| {
            let mut tags = (0..MAX_COUNTER_COUNT).map(|counter| TagId { day, key, counter });
            tags.find(|tag| tag.derive_lookup_key(account) == lookup_key)
        });
        if tag.is_some() {
            return Ok(tag);
        }
    }
    Ok(None)
}
