//! Rule MOVE-4: the ids and invoices that the predecessors of a wallet have paid, and their known orders.
//!
//! Locks of two wallets never conflict, so the successor refuses these itself. It saves their digests in
//! the memos of its own transactions, from which a restore reads them.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use shardnote_protocol::{
    address::Address,
    builder::PlannedOutput,
    digest::Digest,
    encryption::{OutputRole, SentNote},
    keys::Diversifier,
    request::RequestKind,
    text::{Memo, PaymentId},
    till::TillSecret,
};

use super::{
    Attempt, MoveState, Predecessor, Store, predecessors::PredecessorTag, sql::Blob,
    undecided_ids::UndecidedId,
};
use crate::{
    error::{Result, WalletError},
    fence::PassedFence,
    intent::IntentState,
    order_tag::{
        OrderTag, derive_id_diversifier, derive_invoice_payment_id, derive_order_id, get_order_tag,
        has_terms_marker,
    },
    plan::Operation,
    revision::compute_wage_digest,
    status::{Direction, PaymentKind, PaymentStatus},
};

/// The part index in the payer record of an output whose memo lists digests.
const INHERITANCE_PART_INDEX: u32 = u32::MAX - 3;
/// The part index in the payer record of an output whose memo starts with an [`OrderKey`].
const ORDER_KEY_PART_INDEX: u32 = u32::MAX - 4;
/// The part index in the payer record of an output whose memo starts with a [`Predecessor`].
const PREDECESSOR_PART_INDEX: u32 = u32::MAX - 5;
/// The part index in the payer record of an output whose memo lists [`UndecidedId`]s.
const UNDECIDED_PART_INDEX: u32 = u32::MAX - 8;
const DIGEST_LENGTH: usize = 8;
const DIGESTS_PER_MEMO: usize = size_of::<Memo>() / DIGEST_LENGTH;

/// It has no key, so that a successor can pass it on to its own.
pub(super) type IdDigest = [u8; DIGEST_LENGTH];

/// The diversifier key of a predecessor or its till. The ledger shows only the tag of a paid order, which derives
/// from this key and the order's id.
type OrderKey = [u8; 32];

/// What a wallet passes on to its successor.
pub(crate) struct Inheritance {
    /// That of the wallet itself.
    tag: PredecessorTag,
    /// What is paid or cancelled for good.
    digests: BTreeSet<IdDigest>,
    /// What the wallet has pending or in transit.
    undecided_digests: BTreeSet<IdDigest>,
    /// What its own predecessors had.
    earlier_undecided_ids: Vec<UndecidedId>,
    order_keys: BTreeSet<OrderKey>,
    predecessors: Vec<Predecessor>,
}

fn compute_id_digest(id: &PaymentId) -> IdDigest {
    let digest = Digest::from_value("shardnote 4 inherited id", id);
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

/// Stands for the unfinished payroll `id`, or for one of its paid wages: its digest, and how many equal
/// ones precede it.
fn compute_payroll_digest(id: &PaymentId, wage: Option<(Digest, u64)>) -> IdDigest {
    let digest = Digest::from_value("shardnote 5 inherited payroll", &(id, wage));
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

/// Rule REQ-1: an address without a terms marker shares its invoice with the others of its order. The
/// default requests of all light wallets have one order tag, and belong to no order.
fn compute_invoice_digest(address: &Address) -> IdDigest {
    let is_default_request = get_order_tag(&address.diversifier) == OrderTag::default();
    compute_id_digest(&match has_terms_marker(address) || is_default_request {
        true => derive_invoice_payment_id(address),
        false => derive_order_id(address),
    })
}

/// Rule REQ-1: 4 bytes of a light wallet's order tag derive from the id, and all of a scan wallet's.
fn compute_order_digest(key: &OrderKey, diversifier: &Diversifier, is_light: bool) -> IdDigest {
    let tag = get_order_tag(diversifier);
    let id_bytes = if is_light { &tag[..4] } else { &tag[..] };
    let digest = Digest::from_value("shardnote 4 inherited order", &(key, id_bytes));
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

impl Store<'_> {
    /// Returns what a successor must refuse. The history does not show which payees were invoices, so
    /// it lists all.
    pub(crate) fn read_inheritance(&self) -> Result<Inheritance> {
        let (account, own_key) = (self.account, self.account.viewing_key.diversifier_key);
        let mut order_keys = BTreeSet::from_iter(self.list_order_keys()?);
        let sql = "SELECT digest FROM inherited_ids";
        let mut digests =
            BTreeSet::from_iter(self.sql.query_rows(sql, &[], |row| row.get_blob(0))?);
        let mut insert_order = |key: OrderKey, diversifier: &Diversifier| {
            order_keys.insert(key);
            compute_order_digest(&key, diversifier, account.is_light())
        };
        for (id, request) in self.list_requests()? {
            if request.kind == RequestKind::Invoice {
                digests.insert(insert_order(
                    own_key,
                    &account.derive_request_diversifier(&id),
                ));
            }
        }
        let till_keys = BTreeMap::from_iter(self.list_tills()?.iter().map(|till| {
            let keys = TillSecret::derive(&account.viewing_key, till.index).derive_local_keys();
            (till.owner.to_bytes(), keys.viewing_key().diversifier_key)
        }));
        let (mut undecided_digests, open_ids) = (BTreeSet::new(), self.list_open_payrolls()?);
        for id in &open_ids {
            let mut history = self.read_payroll_history(id)?;
            if !self.can_successor_continue(&history)? {
                digests.insert(compute_id_digest(id));
                continue;
            }
            digests.insert(compute_payroll_digest(id, None));
            let is_settled = |wage: &Attempt| {
                wage.compute_state() == IntentState::Attempted(PaymentStatus::Settled)
            };
            // Of equal wages, the settled ones have the lowest indexes, which never change.
            history.wages.sort_by_key(|wage| !is_settled(wage));
            let mut counts = HashMap::<Digest, u64>::new();
            for wage in history.wages.iter().filter(|wage| wage.is_paid()) {
                let Some(digest) = wage.compute_digest() else {
                    continue;
                };
                let count = counts.entry(digest).or_default();
                let set = if is_settled(wage) {
                    &mut digests
                } else {
                    &mut undecided_digests
                };
                set.insert(compute_payroll_digest(id, Some((digest, *count))));
                *count += 1;
            }
        }
        for payment in self.list_payments()? {
            if payment.direction == Direction::Incoming {
                if let Some(address) = payment.address() {
                    let is_own_order =
                        || !account.is_standing_address(address) && account.owns_address(address);
                    let key = (till_keys.get(&address.owner.to_bytes()).copied())
                        .or_else(|| is_own_order().then_some(own_key));
                    digests.extend(key.map(|key| insert_order(key, &address.diversifier)));
                }
                continue;
            }
            if payment.kind == PaymentKind::Sweep
                || MoveState::from_payment_id(self.account, &payment.id).is_some()
            {
                continue;
            }
            let set = match IntentState::from_attempts(std::slice::from_ref(&payment)) {
                state if state.is_due() => continue,
                IntentState::Attempted(PaymentStatus::Settled) => &mut digests,
                _ => &mut undecided_digests,
            };
            set.extend(payment.address().map(compute_invoice_digest));
            if open_ids.contains(&payment.id) {
                continue;
            }
            set.insert(compute_id_digest(
                &payment.cancelled_id().unwrap_or(payment.id),
            ));
        }
        Ok(Inheritance {
            tag: Predecessor::from_account(account).tag,
            undecided_digests: &undecided_digests - &digests,
            earlier_undecided_ids: self.list_undecided_ids(false)?,
            digests,
            order_keys,
            predecessors: self.list_predecessors(false)?,
        })
    }

    fn list_order_keys(&self) -> Result<Vec<OrderKey>> {
        let sql = "SELECT order_key FROM inherited_order_keys";
        self.sql.query_rows(sql, &[], |row| row.get_blob(0))
    }

    /// Like [`Self::insert_inheritance`], and releases what its wallet no longer has in transit. The fence
    /// is of that wallet, and has passed before `inheritance` was read.
    pub(crate) fn replace_inheritance(
        &self,
        inheritance: &Inheritance,
        state: MoveState,
        _: &PassedFence,
    ) -> Result<()> {
        self.release_undecided_ids(inheritance.tag)?;
        self.insert_inheritance(inheritance, state)
    }

    /// Adds refusals, and removes none of its wallet. `state` is that of the move to this wallet.
    pub(crate) fn insert_inheritance(
        &self,
        inheritance: &Inheritance,
        state: MoveState,
    ) -> Result<()> {
        let shares_mnemonic = state.derived_first_day.is_some();
        self.inherit_predecessors(inheritance.tag, &inheritance.predecessors, shares_mnemonic)?;
        self.inherit_undecided_ids(&inheritance.earlier_undecided_ids)?;
        self.insert_undecided_ids(inheritance.tag, &inheritance.undecided_digests)?;
        for key in &inheritance.order_keys {
            let sql = "INSERT OR IGNORE INTO inherited_order_keys VALUES (?1, 0)";
            self.sql.execute_statement(sql, &[&Blob(key)])?;
        }
        let sql = "INSERT OR IGNORE INTO inherited_ids VALUES (?1, 0)";
        (inheritance.digests.iter())
            .try_for_each(|digest| self.sql.execute_statement(sql, &[&Blob(digest)]))
    }

    /// An order key and a predecessor each count as one digest.
    pub(crate) fn count_unsaved_digests(&self) -> Result<u64> {
        self.sql.query_total(
            "SELECT (SELECT COUNT(*) FROM inherited_ids WHERE NOT is_saved)
                  + (SELECT COUNT(*) FROM inherited_order_keys WHERE NOT is_saved)
                  + (SELECT COUNT(*) FROM undecided_ids WHERE is_undecided IS NOT is_saved_as_undecided)
                  + (SELECT COUNT(*) FROM predecessors WHERE NOT is_saved)",
        )
    }

    /// Returns the outputs of the next transaction that saves order keys and digests. Rule MOVE-5: the
    /// predecessors follow all of those.
    pub(crate) fn plan_digest_outputs(&self) -> Result<Vec<PlannedOutput>> {
        let keys: Vec<OrderKey> = self.sql.query_rows(
            "SELECT order_key FROM inherited_order_keys WHERE NOT is_saved LIMIT ?1",
            &[&Operation::MAX_OUTPUT_COUNT],
            |row| row.get_blob(0),
        )?;
        let digests: Vec<IdDigest> = self.sql.query_rows(
            "SELECT digest FROM inherited_ids WHERE NOT is_saved LIMIT ?1",
            &[&((Operation::MAX_OUTPUT_COUNT - keys.len()) * DIGESTS_PER_MEMO)],
            |row| row.get_blob(0),
        )?;
        let plan_output = |part_index, bytes: &[u8]| self.plan_record_output(part_index, bytes);
        let key_outputs = (keys.iter()).map(|key| plan_output(ORDER_KEY_PART_INDEX, key));
        let digest_outputs = (digests.chunks(DIGESTS_PER_MEMO))
            .map(|digests| plan_output(INHERITANCE_PART_INDEX, digests.as_flattened()));
        // A release follows the digest of a payment that has arrived.
        let undecided_outputs = (self.encode_undecided_records()?.into_iter())
            .map(|record| plan_output(UNDECIDED_PART_INDEX, &record));
        let predecessor_outputs = (self.list_predecessors(true)?.into_iter())
            .map(|predecessor| plan_output(PREDECESSOR_PART_INDEX, &predecessor.encode_record()));
        let outputs =
            (key_outputs.chain(digest_outputs).chain(undecided_outputs)).chain(predecessor_outputs);
        Ok(outputs.take(Operation::MAX_OUTPUT_COUNT).collect())
    }

    /// Returns the outputs that save only the incomplete predecessors, which may precede the digests.
    pub(crate) fn plan_incomplete_outputs(&self) -> Result<Vec<PlannedOutput>> {
        let predecessors = self.list_predecessors(true)?.into_iter();
        let outputs = (predecessors.filter(|predecessor| !predecessor.is_inherited))
            .map(|row| self.plan_record_output(PREDECESSOR_PART_INDEX, &row.encode_record()));
        Ok(outputs.take(Operation::MAX_OUTPUT_COUNT).collect())
    }

    pub(crate) fn count_unsaved_incomplete_moves(&self) -> Result<u64> {
        (self.sql).query_total(
            "SELECT COUNT(*) FROM predecessors WHERE NOT is_saved AND NOT is_inherited",
        )
    }

    fn plan_record_output(&self, part_index: u32, bytes: &[u8]) -> PlannedOutput {
        PlannedOutput {
            part_index,
            memo: Memo::from_bytes(std::array::from_fn(|index| {
                bytes.get(index).copied().unwrap_or(0)
            })),
            ..PlannedOutput::new(self.account.generate_address(), 0, OutputRole::Padding)
        }
    }

    /// Records the order key, the digests or the predecessor that `sent`, an output of the wallet's own saved transaction,
    /// may hold.
    pub(super) fn record_saved_digests(&self, sent: &SentNote) -> Result<()> {
        let memo = sent.opened.memo.as_bytes();
        match (sent.record.role, sent.record.part_index) {
            (OutputRole::Padding, ORDER_KEY_PART_INDEX) => {
                let key: &OrderKey = memo.first_chunk().expect("a memo is longer than a key");
                let sql = "REPLACE INTO inherited_order_keys VALUES (?1, 1)";
                self.sql.execute_statement(sql, &[&Blob(key)])
            }
            (OutputRole::Padding, INHERITANCE_PART_INDEX) => {
                let (digests, _) = memo.as_chunks::<DIGEST_LENGTH>();
                let sql = "REPLACE INTO inherited_ids VALUES (?1, 1)";
                (digests
                    .iter()
                    .filter(|&digest| *digest != IdDigest::default()))
                .try_for_each(|digest| self.sql.execute_statement(sql, &[&Blob(digest)]))
            }
            (OutputRole::Padding, UNDECIDED_PART_INDEX) => self.apply_undecided_record(memo),
            (OutputRole::Padding, PREDECESSOR_PART_INDEX) => Predecessor::decode_record(memo)
                .map_or(Ok(()), |predecessor| {
                    self.write_predecessor(predecessor, true)
                }),
            _ => Ok(()),
        }
    }

    /// Rules MOVE-3 and MOVE-4: fails if a successor may pay `id`, or a predecessor has used it.
    pub(crate) fn check_id_ownership(&self, id: &PaymentId) -> Result<()> {
        if MoveState::from_payment_id(self.account, id).is_some()
            && self.read_successor()?.is_some()
        {
            return Ok(());
        }
        self.check_not_inherited(compute_id_digest(id))?;
        if self.is_payroll_inherited(id)? && self.read_payroll_state(id, false)?.is_none() {
            return Err(WalletError::InheritedId);
        }
        self.check_no_successor_pays()
    }

    /// Like [`Self::check_chosen_id`], for a payroll, which may continue that of a predecessor.
    pub(crate) fn check_payroll_ownership(&self, id: &PaymentId) -> Result<()> {
        self.check_not_inherited(compute_id_digest(id))?;
        self.check_no_successor_pays()?;
        self.check_inheritance_complete()
    }

    /// Tells whether a predecessor has left the payroll `id` unfinished.
    pub(crate) fn is_payroll_inherited(&self, id: &PaymentId) -> Result<bool> {
        self.is_inherited(compute_payroll_digest(id, None))
    }

    /// Fails with the lines of those `rows` that a predecessor's unfinished payroll `id` has paid, or may still.
    pub(crate) fn check_wages_not_inherited<'a>(
        &self,
        id: &PaymentId,
        rows: impl Iterator<Item = &'a (u64, PlannedOutput)>,
    ) -> Result<()> {
        let is_refused = |wage| {
            let digest = compute_payroll_digest(id, wage);
            Ok::<_, WalletError>(self.is_inherited(digest)? || self.is_undecided(digest)?)
        };
        if !self.is_payroll_inherited(id)? {
            return Ok(());
        }
        let (mut line_numbers, mut equal_line_numbers) = (Vec::new(), Vec::new());
        let mut counts = HashMap::<Digest, u64>::new();
        for (line_number, output) in rows {
            let digest = compute_wage_digest(&output.address, output.value, &output.memo);
            let count = counts.entry(digest).or_default();
            if is_refused(Some((digest, *count)))? {
                line_numbers.push(*line_number);
                *count += 1;
            } else if *count > 0 {
                equal_line_numbers.push(*line_number);
            }
        }
        equal_line_numbers.sort_unstable();
        line_numbers.sort_unstable();
        match line_numbers.is_empty() {
            true => Ok(()),
            false => Err(WalletError::InheritedWages {
                line_numbers,
                equal_line_numbers,
            }),
        }
    }

    /// Fails if a predecessor has paid the invoice with `address`.
    pub(crate) fn check_invoice_not_inherited(&self, address: &Address) -> Result<()> {
        self.check_not_inherited(compute_invoice_digest(address))?;
        self.check_inheritance_complete()
    }

    /// Tells whether a predecessor has paid `address`, or another address with its order tag.
    pub(crate) fn is_payee_inherited(&self, address: &Address) -> Result<bool> {
        let digest = compute_invoice_digest(address);
        // Release 0.4.0 saved one digest for all default requests of a shard.
        let old_digest =
            (!has_terms_marker(address)).then(|| compute_id_digest(&derive_order_id(address)));
        Ok(self.is_inherited(digest)?
            || self.is_undecided(digest)?
            || old_digest.map_or(Ok(false), |digest| self.is_inherited(digest))?)
    }

    /// Fails if a predecessor of either kind is known to have issued the order `id`.
    pub(crate) fn check_order_not_inherited(&self, id: &PaymentId) -> Result<()> {
        for key in self.list_order_keys()? {
            let diversifier = derive_id_diversifier(&key, self.account.genesis.id(), id);
            for is_light in [false, true] {
                self.check_not_inherited(compute_order_digest(&key, &diversifier, is_light))?;
            }
        }
        Ok(())
    }

    fn is_inherited(&self, digest: IdDigest) -> Result<bool> {
        let sql = "SELECT 1 FROM inherited_ids WHERE digest = ?1";
        self.sql.has_row(sql, &[&Blob(digest)])
    }

    fn check_not_inherited(&self, digest: IdDigest) -> Result<()> {
        match self.is_inherited(digest)? {
            true => Err(WalletError::InheritedId),
            false if self.is_undecided(digest)? => Err(WalletError::InheritedIdInTransit),
            false => Ok(()),
        }
    }
}
