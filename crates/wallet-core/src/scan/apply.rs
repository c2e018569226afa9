//! Applies scanned blocks and epochs to the store, in the order in which the shard did.

use std::collections::{HashMap, HashSet};

use shardnote_protocol::{
    encryption::SentNote,
    field::FieldElement,
    header::Header,
    settlement::{BatchHeader, Leaf},
    till::{TillSecret, derive_owner_diversifier},
    transaction::Effects,
    tree::MerklePath,
    witness::TreeKind,
};

use super::{
    decrypt::{FoundNote, ScannedBlock, ScannedEpoch, build_batch_tree, list_outputs},
    locks::{Lock, TillLock, record_spent_locks},
    tills::TillTracker,
};
use crate::{
    error::Result,
    payment::{Payee, Payment, StatusEvent, derive_own_payments, derive_payment_id},
    status::{Direction, PaymentKind},
    store::{Cursor, NoteOpening, OwnedNote, Resource, Store, Till, UndecidedPayment},
};

/// Applies `blocks`, skipping what another process has applied already, and returns the height.
/// `epochs` must hold every epoch that the blocks mint.
pub(super) fn apply_blocks(
    store: &Store,
    blocks: Vec<ScannedBlock>,
    epochs: Vec<ScannedEpoch>,
) -> Result<u64> {
    let mut cursor = store.read_cursor()?;
    let (start_height, start_epoch) = (cursor.height(), cursor.minted_epoch());
    // Another process has started a rescan, which the next sync continues.
    if blocks
        .first()
        .is_some_and(|scanned| scanned.block.header.height > start_height + 1)
    {
        return Ok(start_height);
    }
    let mut epochs = (epochs.into_iter().filter(|epoch| epoch.epoch > start_epoch)).peekable();
    let mut tracker = TillTracker::new(store.account, store.list_tills()?);
    let mut spent_till_locks = Vec::new();
    for scanned in blocks {
        let header = scanned.block.header.clone();
        if header.height <= start_height {
            continue;
        }
        for till in tracker.observe_block(store.account, &scanned.block) {
            store.write_till(&till)?;
            let lock = match till.retirement {
                None => TillLock::Addition(till.index),
                Some(_) => TillLock::Retirement(till.index),
            };
            spent_till_locks.push(Lock::derive_for_till(store.account, lock).nullifier);
        }
        let mut applier = BlockApplier {
            tills: &tracker.tills,
            store,
            cursor: &mut cursor,
            header: &header,
        };
        while let Some(epoch) = epochs.next_if(|epoch| epoch.epoch <= scanned.minted_epoch) {
            applier.apply_epoch(epoch)?;
        }
        applier.apply_block(scanned)?;
        cursor.header = Some(header);
    }
    // Another copy of the wallet has spent a lock if its holder remains.
    for nullifier in spent_till_locks {
        store.fail_lock_holder(&Resource::Note(nullifier))?;
    }
    if cursor.height() > start_height {
        store.write_cursor(&cursor)?;
        store.fail_expired_reservations(cursor.block_time())?;
        store.settle_payments()?;
    }
    Ok(cursor.height())
}

struct BlockApplier<'a> {
    store: &'a Store<'a>,
    cursor: &'a mut Cursor,
    header: &'a Header,
    tills: &'a [Till],
}

impl BlockApplier<'_> {
    fn apply_epoch(&mut self, epoch: ScannedEpoch) -> Result<()> {
        for batch in epoch.batches {
            let leaf = batch.decision.leaf();
            if leaf.source_shard == self.store.account.shard {
                let batch_index = batch.decision.batch.index;
                for opening in self.store.record_decision(batch_index, leaf, epoch.epoch)? {
                    self.insert_note(opening, leaf, TreeKind::Receipt)?;
                }
                (self.store).decide_claim_spends(
                    batch_index,
                    epoch.epoch,
                    batch.decision.accept_mask,
                )?;
            }
            self.receive_notes(
                batch.notes,
                leaf,
                TreeKind::Receipt,
                &batch.decision.batch,
                &HashSet::new(),
            )?;
            (self.store).append_leaf(self.cursor, TreeKind::Receipt, batch.leaf_hash)?;
        }
        Ok(())
    }

    fn apply_block(&mut self, scanned: ScannedBlock) -> Result<()> {
        let ScannedBlock {
            block,
            notes,
            mut batch_tree,
            ..
        } = scanned;
        let account = self.store.account;
        self.record_claim_spends(&block.transactions, &notes)?;
        self.store.find_refund_notices(&block.transactions)?;
        let mut change_commitments = HashSet::new();
        let mut first_output_index = 0;
        for effects in &block.transactions {
            if let Some(key) = &account.till_key {
                if effects.nullifiers.contains(&key.retirement_nullifier) {
                    self.store.mark_retired()?;
                }
            } else if self.consume_inputs(effects)? {
                change_commitments.extend(
                    effects
                        .outputs
                        .iter()
                        .map(|output| output.compact.commitment),
                );
                let payments = derive_own_payments(account, effects);
                (self.store).record_own_transaction(effects, self.header.height)?;
                record_spent_locks(self.store, effects, &payments[0].0)?;
                self.store.record_own_notice(effects, &payments[0].0)?;
                for (payment, sent) in payments {
                    if let Some((commitment, _)) = &payment.output {
                        change_commitments.remove(commitment);
                    }
                    let sent = sent.map(|(output_index, sent)| {
                        let batch_tree = batch_tree
                            .get_or_insert_with(|| build_batch_tree(&list_outputs(&block)));
                        (sent, batch_tree.get_path(first_output_index + output_index))
                    });
                    self.record_own_payment(payment, sent)?;
                }
                // An unshield is already recorded, but a clear transfer to oneself has two entries.
                self.receive_credit(effects, effects.debit.is_some())?;
            } else {
                self.receive_credit(effects, true)?;
            }
            first_output_index += effects.outputs.len();
        }
        if account.is_treasury() && !block.transactions.is_empty() {
            let fees = account.genesis.fee.0 * block.transactions.len() as u64;
            self.cursor.clear_balance += fees;
            self.store.add_fee_income(self.header, fees)?;
        }
        if let Some(batch) = self.header.batch_header() {
            let leaf = batch.local_leaf();
            self.receive_notes(notes, leaf, TreeKind::Local, &batch, &change_commitments)?;
            (self.store).append_leaf(self.cursor, TreeKind::Local, leaf.compute_hash())?;
        }
        Ok(())
    }

    /// Rule CLAIM-3. `notes` are those that `transactions` pay to the wallet.
    fn record_claim_spends(&self, transactions: &[Effects], notes: &[FoundNote]) -> Result<()> {
        if transactions.is_empty() || !self.store.has_claim_codes()? {
            return Ok(());
        }
        let values = notes
            .iter()
            .map(|note| (note.commitment, note.opened.note.value));
        let values = HashMap::<_, _>::from_iter(values);
        let batch_index = self.cursor.get_frontier(TreeKind::Local).leaf_count();
        let timestamp_ms = self.header.context.timestamp_ms;
        for effects in transactions {
            let received_total = (effects.outputs.iter())
                .filter_map(|output| values.get(&output.compact.commitment))
                .sum();
            if let Some(&nullifier) = effects.nullifiers.first() {
                (self.store).record_claim_spend(
                    nullifier,
                    received_total,
                    batch_index,
                    timestamp_ms,
                )?;
            }
        }
        Ok(())
    }

    /// Removes what `effects` takes from the wallet, and tells whether it takes anything.
    ///
    /// Only then is the transaction the wallet's own: a payer ciphertext proves nothing, because
    /// a holder of the viewing key can write one.
    fn consume_inputs(&mut self, effects: &Effects) -> Result<bool> {
        let account = self.store.account;
        let mut has_own_note = false;
        for &nullifier in &effects.nullifiers {
            has_own_note |= self.store.delete_note(nullifier)?;
        }
        let debit = (effects.debit).filter(|debit| debit.account == account.clear_account);
        if let Some(debit) = debit {
            self.cursor.clear_balance = self.cursor.clear_balance.saturating_sub(debit.amount);
            self.cursor.clear_nonce = debit.nonce + 1;
        }
        if !has_own_note && debit.is_none() {
            return Ok(false);
        }
        (self.store).complete_reservation(&effects.compute_id(account.genesis.id()))?;
        // Another copy of the wallet made this transaction if a holder of a note or lock remains.
        for &nullifier in &effects.nullifiers {
            self.store.fail_lock_holder(&Resource::Note(nullifier))?;
        }
        if let Some(debit) = debit {
            self.store.fail_nonce_holder(debit.nonce)?;
        }
        Ok(true)
    }

    fn record_own_payment(
        &self,
        payment: Payment,
        sent: Option<(SentNote, MerklePath)>,
    ) -> Result<()> {
        if let (Some((sent, _)), Some(batch)) = (&sent, self.header.batch_header()) {
            self.store.record_purchase(sent, batch.save_time_ms())?;
        }
        let batch_index = self.cursor.get_frontier(TreeKind::Local).leaf_count();
        let undecided = sent.map(|(sent, batch_path)| {
            UndecidedPayment::new(self.store.account.shard, batch_index, &sent, batch_path)
        });
        self.store
            .insert_payment(&self.mark_saved(payment), None, undecided)
    }

    fn receive_credit(&mut self, effects: &Effects, is_incoming_payment: bool) -> Result<()> {
        let account = self.store.account;
        let Some(credit) = effects
            .credit
            .filter(|credit| credit.account == account.clear_account)
        else {
            return Ok(());
        };
        self.cursor.clear_balance += credit.amount;
        if !is_incoming_payment {
            return Ok(());
        }
        let id = derive_payment_id(&effects.compute_id(account.genesis.id()).0);
        let payment = Payment {
            payee: Some(Payee::Clear(account.clear_address())),
            ..Payment::new(id, Direction::Incoming, PaymentKind::Clear, credit.amount)
        };
        self.store
            .insert_payment(&self.mark_saved(payment), None, None)
    }

    /// Inserts `notes`, with an incoming payment for each that is not change.
    fn receive_notes(
        &self,
        notes: Vec<FoundNote>,
        leaf: Leaf,
        tree: TreeKind,
        batch: &BatchHeader,
        change_commitments: &HashSet<FieldElement>,
    ) -> Result<()> {
        let account = self.store.account;
        for FoundNote {
            opened,
            till_index,
            commitment,
            batch_path,
        } in notes
        {
            // Whether a scan opens an output before its till is added depends on the segments.
            let is_added = |index: u32| {
                (self.tills.get(index as usize))
                    .is_some_and(|till| till.added_height <= self.header.height)
            };
            if !till_index.is_none_or(is_added) || !self.store.record_received_output(commitment)? {
                continue;
            }
            let mut payment = Payment::from_incoming_note(account, &opened, commitment);
            if change_commitments.contains(&commitment) {
                // A scan that lacked the transaction's inputs has listed its change as income.
                self.store.take_rescanned_payment(&payment)?;
            } else {
                if let Some(index) = till_index {
                    let secret = TillSecret::derive(&account.viewing_key, index);
                    payment.payee = Some(Payee::Private(
                        secret.derive_address(account.shard, opened.diversifier),
                    ));
                }
                (self.store).record_sale(
                    commitment,
                    &opened,
                    leaf.source_shard,
                    batch.save_time_ms(),
                )?;
                // Every kind of wallet knows the date of the payer's block, and only a scan that of the mint.
                let payment = Payment {
                    timestamp_ms: batch.timestamp_ms,
                    ..self.mark_saved(payment)
                };
                self.store.insert_payment(&payment, None, None)?;
            }
            // A till cannot tell when a note is spent, so it keeps none.
            if account.till_key.is_some() {
                continue;
            }
            let opening = NoteOpening {
                note: opened.note.clone(),
                diversifier: till_index.map_or(opened.diversifier, |index| {
                    derive_owner_diversifier(&account.viewing_key, index)
                }),
                batch_path,
            };
            self.insert_note(opening, leaf, tree)?;
        }
        Ok(())
    }

    /// Inserts a note under `leaf`, which is the next one that `tree` gets.
    fn insert_note(&self, opening: NoteOpening, leaf: Leaf, tree: TreeKind) -> Result<()> {
        self.store.insert_note(&OwnedNote {
            opening,
            leaf,
            tree,
            position: self.cursor.get_frontier(tree).leaf_count(),
        })
    }

    fn mark_saved(&self, mut payment: Payment) -> Payment {
        let event = StatusEvent::Saved {
            height: Some(self.header.height),
            timestamp_ms: self.header.context.timestamp_ms,
        };
        payment.apply_event(self.store.account.shard, event);
        payment
    }
}
