//! Turns hits into notes and history entries. Applying a hit again changes nothing, so syncs,
//! waits and payments of several processes may overlap.

use shardnote_protocol::{
    encryption::OpenedNote, field::FieldElement, note::Nullifier, settlement::Spender,
    transaction::Effects,
};
use shardnote_wallet_core::{
    account::Account,
    error::{Result, WalletError},
    payment::{Payment, StatusEvent, derive_own_payments, derive_payment_id},
    status::{Direction, PaymentKind},
    store::{NoteOpening, Resource, Store, UndecidedPayment, sql::Blob},
};

use crate::{
    credit::Credit,
    head::{Head, HeadMemo, NullifierPrefix, derive_head_diversifier, get_nullifier_prefix},
    hit::{BatchLocation, Hit},
    keys::{KeyId, Series},
    payers::apply_name_records,
    state::{LightState, record_hit},
};

/// Applies `hits`, which are in ledger order.
pub(crate) fn apply_hits(store: &Store, hits: &[Hit]) -> Result<()> {
    let scanner = store.account.create_scanner();
    for hit in hits {
        if hit.tag.key != KeyId::HEAD {
            record_hit(store, hit.tag, &hit.batch)?;
        }
        if hit.tag.key == KeyId::RETIREMENT {
            store.mark_retired()?;
        }
        if let Series::Return { tag_key } = hit.tag.key.series {
            store.record_refund_notice(tag_key.0)?;
        }
        let Some(opened) = scanner.open_as_payee(&hit.output) else {
            continue;
        };
        if hit.tag.key == KeyId::HEAD {
            apply_head(store, hit, &opened)?;
            apply_decision(store, hit.output.commitment, &hit.batch)?;
        } else if is_income(store.account, &opened, &hit.batch) {
            apply_income(store, hit, &opened)?;
        }
    }
    Ok(())
}

/// Rule WALLET-1: tells whether `opened` is a note of value that the wallet can spend, and no head.
pub(crate) fn is_income(account: &Account, opened: &OpenedNote, batch: &BatchLocation) -> bool {
    opened.note.value > 0
        && opened.diversifier != derive_head_diversifier(account)
        && batch.leaf.get_spender(opened.note.shard) == Some((account.shard, Spender::Owner))
}

/// Records the accept mask of the transaction whose head has `commitment`, if `batch` is minted.
pub(crate) fn apply_decision(
    store: &Store,
    commitment: FieldElement,
    batch: &BatchLocation,
) -> Result<()> {
    let Some(epoch) = batch.epoch else {
        return Ok(());
    };
    let height = store.sql.query_first_row(
        "DELETE FROM light_undecided_heads WHERE commitment = ?1 RETURNING height",
        &[&Blob(commitment)],
        |row| row.get(0),
    )?;
    let Some(height) = height else { return Ok(()) };
    for refund in store.record_decision(height, batch.leaf, epoch)? {
        add_note(store, refund, batch)?;
    }
    Ok(())
}

/// Tells whether the wallet has applied the note of `nullifier`, or a head lists it.
pub(crate) fn is_note_known(store: &Store, nullifier: Nullifier) -> Result<bool> {
    store.sql.has_row(
        "SELECT 1 FROM light_applied_notes WHERE prefix = ?1
         UNION ALL SELECT 1 FROM light_unknown_inputs WHERE prefix = ?1",
        &[&Blob(get_nullifier_prefix(nullifier))],
    )
}

fn apply_income(store: &Store, hit: &Hit, opened: &OpenedNote) -> Result<()> {
    if !add_note(store, create_opening(hit, opened), &hit.batch)? {
        return Ok(());
    }
    let mut payment = Payment::from_incoming_note(store.account, opened, hit.output.commitment);
    // Rule TAG-5: otherwise a payer could test whether two requests belong to one wallet.
    // All addresses of a till show that anyway.
    let key = hit.tag.key;
    let has_own_key = key.matches_diversifier(store.account, opened.diversifier)
        || (store.find_purchase(opened.diversifier)?)
            .is_some_and(|purchase| KeyId::from_return_key(purchase.tag_key) == key);
    if store.account.till_key.is_none() && !has_own_key {
        payment.payee = None;
    }
    let (source_shard, save_time_ms) = (hit.batch.leaf.source_shard, hit.batch.save_time_ms);
    store.record_sale(hit.output.commitment, opened, source_shard, save_time_ms)?;
    store.insert_payment(&mark_saved(store, payment, &hit.batch), None, None)
}

/// Rules HEAD-2 to HEAD-4: if `opened` is the next head, applies its whole transaction.
fn apply_head(store: &Store, hit: &Hit, opened: &OpenedNote) -> Result<()> {
    let (account, mut state) = (store.account, LightState::read(store)?);
    let Some((next_head, memo)) = state.head.find_successor(account, hit.tag, opened) else {
        return Ok(());
    };
    if hit.transaction_outputs.is_empty() {
        return Err(WalletError::Corrupt {
            detail: "a new head lacks the payer records of its transaction",
        });
    }
    // Without a clear leg, the payments depend only on the outputs.
    let effects = Effects {
        shard: account.shard,
        anchor_height: 0,
        anchor: FieldElement::ZERO,
        nullifiers: Vec::new(),
        outputs: hit
            .transaction_outputs
            .iter()
            .map(|(output, _)| output.clone())
            .collect(),
        debit: None,
        credit: None,
    };
    let payments = derive_own_payments(account, &effects);
    store.record_own_transaction(&effects, hit.batch.height)?;
    resolve_pending_transaction(store, state.head, hit.output.commitment)?;
    let sent_values = payments
        .iter()
        .filter(|(_, sent)| sent.is_some())
        .map(|(payment, _)| payment.amount);
    let input_total = sent_values
        .chain([opened.note.value])
        .fold(account.genesis.fee.0, u64::saturating_add);
    spend_inputs(store, state.head, &memo, input_total, hit)?;
    apply_name_records(store, &memo.read_names())?;
    for (payment, sent) in payments {
        if let Some((_, sent)) = &sent {
            store.record_purchase(sent, hit.batch.save_time_ms)?;
        }
        // Tables do not hold a batch's index, so its block height identifies it.
        let undecided = sent.map(|(output_index, sent)| {
            let batch_path = hit.transaction_outputs[output_index].1.clone();
            UndecidedPayment::new(account.shard, hit.batch.height, &sent, batch_path)
        });
        store.insert_payment(&mark_saved(store, payment, &hit.batch), None, undecided)?;
    }
    store.insert_note(&hit.batch.locate_note(create_opening(hit, opened)))?;
    store.sql.execute_statement(
        "INSERT INTO light_undecided_heads VALUES (?1, ?2, ?3)",
        &[
            &Blob(hit.output.commitment),
            &hit.batch.height,
            &Blob(hit.tag),
        ],
    )?;
    record_hit(store, hit.tag, &hit.batch)?;
    state.head = next_head;
    state.write(store)
}

/// Completes the device's transaction from `head` if it created `successor_commitment`, and
/// otherwise fails it.
fn resolve_pending_transaction(
    store: &Store,
    head: Head,
    successor_commitment: FieldElement,
) -> Result<()> {
    for id in store.list_pending_transaction_ids()? {
        let outputs = store
            .read_pending_transaction(&id)?
            .map(|pending| pending.effects.outputs);
        if outputs
            .iter()
            .flatten()
            .any(|output| output.compact.commitment == successor_commitment)
        {
            store.complete_reservation(&id)?;
        }
    }
    store.fail_lock_holder(&Resource::Note(head.nullifier))
}

/// Deletes `head` and the notes that `memo` lists. The rest of `input_total` is that of notes that
/// this device has not found, and becomes a `recovered` entry, or the payment of a [`Credit`].
fn spend_inputs(
    store: &Store,
    head: Head,
    memo: &HeadMemo,
    input_total: u64,
    hit: &Hit,
) -> Result<()> {
    let (mut nullifiers, mut unknown_prefixes) = (vec![head.nullifier], Vec::new());
    for prefix in memo.list_spent_prefixes() {
        let nullifier = store.sql.query_first_row(
            "SELECT nullifier FROM light_applied_notes WHERE prefix = ?1",
            &[&Blob(prefix)],
            |row| row.get_blob(0),
        )?;
        match nullifier {
            Some(nullifier) => nullifiers.push(nullifier),
            None => unknown_prefixes.push(prefix),
        }
    }
    let mut unknown_total = input_total;
    for nullifier in nullifiers {
        let value = store
            .read_note(nullifier)?
            .map_or(0, |owned| owned.opening.note.value);
        unknown_total = unknown_total.saturating_sub(value);
        store.delete_note(nullifier)?;
    }
    if unknown_prefixes.is_empty() {
        return Ok(());
    }
    let id = derive_payment_id(&hit.output.commitment.to_bytes());
    let payment = Payment::new(
        id,
        Direction::Incoming,
        PaymentKind::Recovered,
        unknown_total,
    );
    let (payment, height) = (mark_saved(store, payment, &hit.batch), hit.batch.height);
    let mut is_own_recovery = true;
    for prefix in unknown_prefixes {
        is_own_recovery &= delete_untagged_note(store, prefix)?;
        store.sql.execute_statement(
            "INSERT OR IGNORE INTO light_unknown_inputs VALUES (?1, ?2)",
            &[&Blob(prefix), &height],
        )?;
    }
    let outputs = hit.transaction_outputs.iter().map(|(output, _)| output);
    if let Some(credit) = Credit::from_outputs(store.account, outputs) {
        return credit.insert_payment(store, unknown_total);
    }
    if is_own_recovery {
        return store.insert_payment(&payment, None, None);
    }
    // A later table can still show these notes as payments, and an incoming entry never changes.
    store.sql.execute_statement(
        "INSERT INTO light_pending_recoveries VALUES (?1, ?2, ?3)",
        &[&height, &Blob(payment), &unknown_total],
    )
}

/// Rule LIGHT-7: adds the `recovered` entries of the heads up to `synced_height` to the history.
pub(crate) fn insert_recovered_entries(store: &Store, synced_height: u64) -> Result<()> {
    let payments = store.sql.query_rows(
        "DELETE FROM light_pending_recoveries WHERE head_height <= ?1 RETURNING payment, amount",
        &[&synced_height],
        |row| {
            Ok(Payment {
                amount: row.get(1)?,
                ..row.get_blob(0)?
            })
        },
    )?;
    (payments.iter().filter(|payment| payment.amount > 0))
        .try_for_each(|payment| store.insert_payment(payment, None, None))
}

/// Stores a note unless a head has spent it. Returns false if the history counts it already: the
/// wallet has applied it before, or a `recovered` entry holds its value.
fn add_note(store: &Store, opening: NoteOpening, batch: &BatchLocation) -> Result<bool> {
    let nullifier = opening
        .note
        .derive_nullifier(store.account.viewing_key.nullifier_key);
    let prefix = get_nullifier_prefix(nullifier);
    let is_new = store.sql.has_row(
        "INSERT OR IGNORE INTO light_applied_notes VALUES (?1, ?2) RETURNING 1",
        &[&Blob(prefix), &Blob(nullifier)],
    )?;
    if !is_new {
        return Ok(false);
    }
    delete_untagged_note(store, prefix)?;
    let head_height = store.sql.query_first_row(
        "DELETE FROM light_unknown_inputs WHERE prefix = ?1 RETURNING head_height",
        &[&Blob(prefix)],
        |row| row.get::<u64>(0),
    )?;
    if let Some(height) = head_height {
        return store.sql.has_row(
            "UPDATE light_pending_recoveries SET amount = MAX(amount - ?2, 0)
             WHERE head_height = ?1 RETURNING 1",
            &[&height, &opening.note.value],
        );
    }
    // A till cannot tell when a note is spent, so it keeps none.
    if store.account.till_key.is_none() {
        store.insert_note(&batch.locate_note(opening))?;
    }
    Ok(true)
}

/// Deletes the note with `prefix` if a recovery has stored it, and tells whether one has.
fn delete_untagged_note(store: &Store, prefix: NullifierPrefix) -> Result<bool> {
    let nullifier = store.sql.query_first_row(
        "DELETE FROM light_untagged_notes WHERE prefix = ?1 RETURNING nullifier",
        &[&Blob(prefix)],
        |row| row.get_blob(0),
    )?;
    nullifier.map_or(Ok(false), |nullifier| {
        store.delete_note(nullifier).map(|_| true)
    })
}

fn create_opening(hit: &Hit, opened: &OpenedNote) -> NoteOpening {
    NoteOpening {
        note: opened.note.clone(),
        diversifier: opened.diversifier,
        batch_path: hit.batch_path.clone(),
    }
}

/// No table says which block of the home shard minted a receipt, so a receipt has no height.
fn mark_saved(store: &Store, mut payment: Payment, batch: &BatchLocation) -> Payment {
    let home_shard = store.account.shard;
    let height = (batch.leaf.source_shard == home_shard).then_some(batch.height);
    payment.apply_event(
        home_shard,
        StatusEvent::Saved {
            height,
            timestamp_ms: batch.timestamp_ms,
        },
    );
    payment
}
