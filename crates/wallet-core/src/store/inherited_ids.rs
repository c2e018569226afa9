//! Rule MOVE-4: the ids and invoices that the predecessors of a wallet have paid.
//!
//! Locks of two wallets never conflict, so the successor refuses these itself. It saves their digests in
//! the memos of its own transactions, from which a restore reads them.

use std::collections::BTreeSet;

use shardnote_protocol::{
    address::Address,
    builder::PlannedOutput,
    digest::Digest,
    encryption::{OutputRole, SentNote},
    text::{Memo, PaymentId},
};

use super::{MoveState, Store, sql::Blob};
use crate::{
    error::{Result, WalletError},
    order_tag::{derive_invoice_payment_id, derive_order_id, has_terms_marker},
    plan::Operation,
    status::{Direction, PaymentKind},
};

/// The part index in the payer record of an output whose memo lists digests.
const INHERITANCE_PART_INDEX: u32 = u32::MAX - 3;
const DIGEST_LENGTH: usize = 8;
const DIGESTS_PER_MEMO: usize = size_of::<Memo>() / DIGEST_LENGTH;

/// It has no key, so that a successor can pass it on to its own.
pub(crate) type IdDigest = [u8; DIGEST_LENGTH];

fn compute_id_digest(id: &PaymentId) -> IdDigest {
    let digest = Digest::from_value("shardnote 4 inherited id", id);
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

/// Rule REQ-1: an address without a terms marker shares its invoice with the others of its order.
fn compute_invoice_digest(address: &Address) -> IdDigest {
    compute_id_digest(&match has_terms_marker(address) {
        true => derive_invoice_payment_id(address),
        false => derive_order_id(address),
    })
}

impl Store<'_> {
    /// Returns what a successor must refuse. The history does not show which payees were invoices, so
    /// it lists all.
    pub(crate) fn list_used_digests(&self) -> Result<BTreeSet<IdDigest>> {
        let sql = "SELECT digest FROM inherited_ids";
        let mut digests =
            BTreeSet::from_iter(self.sql.query_rows(sql, &[], |row| row.get_blob(0))?);
        for payment in self.list_payments()? {
            if payment.direction == Direction::Incoming
                || payment.kind == PaymentKind::Sweep
                || !payment.status.is_live()
                || MoveState::from_payment_id(self.account, &payment.id).is_some()
            {
                continue;
            }
            digests.extend(payment.address().map(compute_invoice_digest));
            digests.insert(compute_id_digest(
                &payment.cancelled_id().unwrap_or(payment.id),
            ));
        }
        Ok(digests)
    }

    pub(crate) fn insert_inherited_digests(&self, digests: &BTreeSet<IdDigest>) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO inherited_ids VALUES (?1, 0)";
        (digests.iter()).try_for_each(|digest| self.sql.execute_statement(sql, &[&Blob(digest)]))
    }

    pub(crate) fn count_unsaved_digests(&self) -> Result<u64> {
        (self.sql).query_total("SELECT COUNT(*) FROM inherited_ids WHERE NOT is_saved")
    }

    /// Returns the outputs of the next transaction that saves digests.
    pub(crate) fn plan_digest_outputs(&self) -> Result<Vec<PlannedOutput>> {
        let digests: Vec<IdDigest> = self.sql.query_rows(
            "SELECT digest FROM inherited_ids WHERE NOT is_saved LIMIT ?1",
            &[&(Operation::MAX_OUTPUT_COUNT * DIGESTS_PER_MEMO)],
            |row| row.get_blob(0),
        )?;
        let outputs = digests.chunks(DIGESTS_PER_MEMO).map(|digests| {
            let get_byte = |index| digests.as_flattened().get(index).copied().unwrap_or(0);
            PlannedOutput {
                part_index: INHERITANCE_PART_INDEX,
                memo: Memo::from_bytes(std::array::from_fn(get_byte)),
                ..PlannedOutput::new(self.account.generate_address(), 0, OutputRole::Padding)
            }
        });
        Ok(outputs.collect())
    }

    /// Records the digests that `sent`, an output of the wallet's own saved transaction, may hold.
    pub(super) fn record_saved_digests(&self, sent: &SentNote) -> Result<()> {
        if (sent.record.role, sent.record.part_index)
            != (OutputRole::Padding, INHERITANCE_PART_INDEX)
        {
            return Ok(());
        }
        let (digests, _) = sent.opened.memo.as_bytes().as_chunks::<DIGEST_LENGTH>();
        let sql = "REPLACE INTO inherited_ids VALUES (?1, 1)";
        (digests
            .iter()
            .filter(|&digest| *digest != IdDigest::default()))
        .try_for_each(|digest| self.sql.execute_statement(sql, &[&Blob(digest)]))
    }

    /// Rules MOVE-3 and MOVE-4: fails if a successor may pay `id`, or a predecessor has used it.
    pub(crate) fn check_id_ownership(&self, id: &PaymentId) -> Result<()> {
        if MoveState::from_payment_id(self.account, id).is_some()
            && self.read_successor()?.is_some()
        {
            return Ok(());
        }
        self.check_not_inherited(compute_id_digest(id))?;
        self.check_not_moved()
    }

    /// Fails if a predecessor has paid the invoice with `address`.
    pub(crate) fn check_invoice_not_inherited(&self, address: &Address) -> Result<()> {
        self.check_not_inherited(compute_invoice_digest(address))
    }

    fn check_not_inherited(&self, digest: IdDigest) -> Result<()> {
        match (self.sql).has_row(
            "SELECT 1 FROM inherited_ids WHERE digest = ?1",
            &[&Blob(digest)],
        )? {
            true => Err(WalletError::InheritedId),
            false => Ok(()),
        }
    }
}
