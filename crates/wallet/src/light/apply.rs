//! Applies what a light sync retrieved to the store.

use std::collections::{HashMap, HashSet};

use shardnote_pir::{BatchSlice, Retrieved};
use shardnote_protocol::{
    compact::{Checkpoint, NetworkStatus},
    encoding::encode,
    encryption::OutputScanner,
    field::FieldElement,
    keys::Diversifier,
    note::Note,
    transaction::Effects,
    witness::TreeKind,
};

use crate::{
    Payment, PaymentStatus,
    error::{Result, WalletError},
    payment::derive_own_payments,
    store::{Cursor, NoteOpening, OwnedNote, RetrievalState, ShardStatuses, Store},
};

/// The verified result of one sync.
pub(super) struct Update {
    /// [`RetrievalState::revision`] when the retrieval started.
    pub revision: u64,
    /// The size of the cursor's receipt tree then.
    pub cursor_leaf_count: u64,
    pub checkpoint: Checkpoint,
    pub status: NetworkStatus,
    /// `None` if the receipt tree has no new leaf, and the lookback covers none.
    pub retrieved: Option<Retrieved>,
}

/// A retrieved output: its slice and its index there.
type Location<'a> = (&'a BatchSlice, usize);

impl Update {
    /// Returns false, and changes nothing, if the update is newer than the cursor but another
    /// retrieval has been applied since it started.
    pub fn apply(self, store: &Store) -> Result<bool> {
        let (mut cursor, state) = (store.read_cursor()?, store.read_retrieval_state()?);
        let is_newer = self.checkpoint.proof.header.height > cursor.height();
        let leaf_count = cursor.get_frontier(TreeKind::Receipt).leaf_count();
        if (state.revision, leaf_count) != (self.revision, self.cursor_leaf_count) {
            if is_newer {
                return Ok(false);
            }
        } else if let Some(retrieved) = self.retrieved {
            store.insert_sync_point(&cursor)?;
            apply_retrieved(store, retrieved, state)?;
        }
        if is_newer {
            cursor = Cursor {
                light: cursor.light,
                ..Cursor::from_checkpoint(self.checkpoint)
            };
        }
        fail_expired_transactions(store, &mut cursor, &self.status)?;
        store.write_cursor(&cursor)?;
        store.write_shard_statuses(&ShardStatuses::new(self.status))?;
        store.settle_payments()?;
        Ok(true)
    }
}

/// Rule LIGHT-5: a transaction has failed if it is in no batch up to the end of its anchor window.
/// The wallet has seen those batches once it has reached an epoch that reports a later block,
/// unless the search for the transaction is in the backlog.
fn fail_expired_transactions(
    store: &Store,
    cursor: &mut Cursor,
    status: &NetworkStatus,
) -> Result<()> {
    let minted_epoch = cursor.minted_epoch();
    let home_status = status.shards.get(usize::from(store.account.shard.0));
    let new_horizon = home_status.map(|home| (status.proof.header.height, home.timestamp_ms));
    let light = cursor.get_light_state_mut()?;
    for horizon in [light.horizon.take(), new_horizon].into_iter().flatten() {
        let (epoch, timestamp_ms) = horizon;
        if epoch <= minted_epoch {
            store.fail_expired_reservations(timestamp_ms)?;
        } else {
            light.horizon.get_or_insert(horizon);
        }
    }
    Ok(())
}

fn apply_retrieved(store: &Store, retrieved: Retrieved, mut state: RetrievalState) -> Result<()> {
    let account = store.account;
    let locations: Vec<Location> = (retrieved.slices.iter())
        .flat_map(|slice| (0..slice.outputs.len()).map(move |index| (slice, index)))
        .collect();
    let location_by_commitment: HashMap<_, _> = (locations.iter())
        .map(|&(slice, index)| (slice.outputs[index].commitment, (slice, index)))
        .collect();
    let pending_transactions = store.list_pending_transactions()?;
    let pending_by_commitment: HashMap<_, _> = (pending_transactions.iter())
        .filter_map(|(transaction, _)| {
            let effects = &transaction.effects;
            Some((effects.outputs.first()?.compact.commitment, effects))
        })
        .collect();

    for (transaction, _) in &pending_transactions {
        let effects = &transaction.effects;
        let backlog_start = (effects.outputs.iter())
            .filter_map(|output| {
                retrieved
                    .own_backlog_starts
                    .get(&output.compact.recover_lookup_key()?)
                    .copied()
            })
            .min();
        store.set_backlog_start(&effects.compute_id(account.genesis.id()), backlog_start)?;
    }

    let scanner = OutputScanner::new(&account.viewing_key);
    let mut change_commitments = HashSet::new();
    for (slice, index) in locations {
        let output = &slice.outputs[index];
        if let Some(effects) = pending_by_commitment.get(&output.commitment) {
            change_commitments =
                apply_own_transaction(store, effects, slice, &location_by_commitment)?;
        }
        // Rule WALLET-1. The cursor is a block of the home shard that has minted the leaf.
        let opened = scanner.open_as_payee(output).filter(|opened| {
            opened.note.shard == account.shard
                && opened.note.value > 0
                && slice.leaf.accept_mask.accepts(account.shard)
        });
        let Some(opened) = opened else { continue };
        if !mark_applied(&mut state, (slice, index)) {
            continue;
        }
        if !change_commitments.contains(&output.commitment) {
            let payment = Payment::from_incoming_note(
                account,
                &opened,
                output.commitment,
                output.recover_lookup_key().unwrap_or_default(),
            );
            store.insert_payment(&mark_sealed(store, payment, slice), None, None)?;
        }
        insert_note(store, &opened.note, opened.diversifier, (slice, index))?;
    }
    for (&id, &group) in &retrieved.groups {
        store.write_needed_group(TreeKind::Receipt, id, group)?;
    }
    (retrieved.found_tags.iter()).try_for_each(|tag| store.insert_ledger_tag(tag))?;
    let backlog_start = (retrieved.backlog.as_ref()).map_or(u64::MAX, |backlog| backlog.start);
    (state.applied_outputs).retain(|_, position| *position >= backlog_start);
    state.backlog = retrieved.backlog;
    state.revision += 1;
    store.write_retrieval_state(&state)
}

/// Returns false if an earlier retrieval has applied the output.
fn mark_applied(state: &mut RetrievalState, (slice, index): Location) -> bool {
    let commitment = encode(&slice.outputs[index].commitment);
    (state.applied_outputs.insert(commitment, slice.position)).is_none()
}

/// Records a transaction that the batch of `slice` holds, and returns its change commitments.
fn apply_own_transaction(
    store: &Store,
    effects: &Effects,
    slice: &BatchSlice,
    location_by_commitment: &HashMap<FieldElement, Location>,
) -> Result<HashSet<FieldElement>> {
    let account = store.account;
    let outputs = effects.outputs.iter();
    let mut change_commitments: HashSet<_> =
        outputs.map(|output| output.compact.commitment).collect();
    if !(change_commitments.iter())
        .all(|commitment| location_by_commitment.contains_key(commitment))
    {
        return Err(WalletError::LightSyncFailed {
            causes: "LIGHT-2: the gateways served only part of a transaction".into(),
        });
    }
    for &nullifier in &effects.nullifiers {
        store.delete_note(nullifier)?;
    }
    store.complete_reservation(&effects.compute_id(account.genesis.id()))?;
    for (payment, sent) in derive_own_payments(account, effects) {
        let mut payment = mark_sealed(store, payment, slice);
        if let Some((output_index, sent)) = sent {
            let (note, commitment) = (
                &sent.opened.note,
                effects.outputs[output_index].compact.commitment,
            );
            change_commitments.remove(&commitment);
            payment.sealed_epoch = Some(slice.info.epoch);
            if !slice.leaf.accept_mask.accepts(note.shard) {
                payment.status = PaymentStatus::Refunded;
                let diversifier = sent.record.seed.derive_refund_diversifier();
                insert_note(
                    store,
                    note,
                    diversifier,
                    location_by_commitment[&commitment],
                )?;
            } else if note.shard != account.shard {
                payment.status = PaymentStatus::Saved;
            }
        }
        store.insert_payment(&payment, None, None)?;
    }
    Ok(change_commitments)
}

/// A row does not say which block of the home shard minted a receipt, so that has no height.
fn mark_sealed(store: &Store, payment: Payment, slice: &BatchSlice) -> Payment {
    Payment {
        status: PaymentStatus::Settled,
        height: (slice.leaf.source_shard == store.account.shard).then_some(slice.info.height),
        timestamp_ms: slice.info.timestamp_ms,
        ..payment
    }
}

fn insert_note(
    store: &Store,
    note: &Note,
    diversifier: Diversifier,
    (slice, index): Location,
) -> Result<()> {
    store.insert_note(&OwnedNote {
        opening: NoteOpening {
            note: note.clone(),
            diversifier,
            batch_path: slice.get_batch_path(index),
        },
        leaf: slice.leaf,
        tree: TreeKind::Receipt,
        position: slice.position,
    })
}
