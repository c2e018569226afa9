//! Selects and reserves the inputs of a scan wallet's transactions.

use shardnote_protocol::{
    builder::{ClearLeg, PlannedOutput, TransactionPlan},
    chain::ChainId,
    encryption::OutputRole,
    header::{BlockVersion, Header},
    note::Nullifier,
    settlement::AnchorOpening,
    text::PaymentId,
    transaction::ClearCredit,
};

use super::locks::{Lock, TillLock};
use crate::{
    error::{Result, WalletError},
    order_tag::derive_order_id,
    payment::derive_history_id,
    plan::{
        DueRequest, Operation, Plan, ReservedPlan, Step, generate_payment_id,
        selection::{Selection, get_max_input_count, select_notes},
    },
    revision::PayrollRecord,
    store::{Cursor, ReservationTerms, Resource, Store},
};

/// Builds plans under the newest anchor (rule PRIV-2).
pub(super) struct Planner<'a> {
    store: &'a Store<'a>,
    cursor: Cursor,
    anchor_opening: AnchorOpening,
    /// The locks that the transaction spends.
    locks: Vec<Lock>,
    /// What the memo of the change holds.
    record: Option<PayrollRecord>,
}

/// Rule TILL-4: plans `request` as the transaction that spends `lock`.
pub(crate) fn plan_till_change(store: &Store, request: DueRequest, lock: TillLock) -> Result<Step> {
    Planner::new(store)?.plan_with_lock(request, Lock::derive_for_till(store.account, lock))
}

/// Rule LOCK-1: returns the block version from which on no transaction of an earlier release can be
/// saved that lacks the lock of `operation`. Release 0.1.0 spent no lock. Release 0.3.0 spent other locks
/// of orders, and none in a shield, which a cancellation must exclude.
fn get_min_anchor_version(operation: &Operation) -> BlockVersion {
    match operation.find_invoice().is_some() || operation.is_cancellation() {
        true => BlockVersion::V4,
        false => BlockVersion::V2,
    }
}

impl<'a> Planner<'a> {
    pub fn new(store: &'a Store<'a>) -> Result<Self> {
        let cursor = store.read_cursor()?;
        let anchor_opening = cursor.header.as_ref().and_then(Header::anchor_opening);
        let anchor_opening = anchor_opening.ok_or(WalletError::NotSynced {
            chain: ChainId::Shard(store.account.shard),
        })?;
        Ok(Self {
            store,
            cursor,
            anchor_opening,
            locks: Vec::new(),
            record: None,
        })
    }

    /// Plans a transaction that is not part of a payroll run.
    pub fn plan_transaction(mut self, request: DueRequest) -> Result<Step> {
        let lock_ids = request.operation.list_lock_ids(&request.id);
        let Some((lock_id, order_ids)) = lock_ids.split_first() else {
            return self.plan_operation(request);
        };
        // Rule LOCK-7: a payout has no input for the lock of an order.
        if matches!(&request.operation, Operation::Private(outputs) if outputs.len() > 1)
            && request.operation.find_invoice().is_some()
        {
            return Err(WalletError::InvoiceInPayout);
        }
        if self.store.read_lanes(&request.id)?.lane_count() > 1
            && !request.operation.is_cancellation()
        {
            return Err(WalletError::PayrollIdReused);
        }
        for order_id in order_ids {
            self.locks.push(Lock::derive_next(self.store, order_id)?);
        }
        let lock = Lock::derive_next(self.store, lock_id)?;
        self.plan_with_lock(request, lock)
    }

    /// Rule LOCK-3: `sequence` must be that of the history in which `request` is due.
    pub fn plan_in_lane(mut self, request: DueRequest, lane: usize, sequence: u64) -> Result<Step> {
        if let Some(invoice) = request.operation.find_invoice() {
            let order_id = derive_order_id(&invoice.address);
            self.locks.push(Lock::derive_next(self.store, &order_id)?);
        }
        let lock = Lock::derive(self.store.account, &request.id, lane, sequence);
        self.plan_with_lock(request, lock)
    }

    /// Plans `request` with `lock` besides the locks that the planner has.
    pub fn plan_with_lock(mut self, request: DueRequest, lock: Lock) -> Result<Step> {
        let min_version = get_min_anchor_version(&request.operation);
        if (self.cursor.header.as_ref()).is_some_and(|header| header.version < min_version) {
            return Err(WalletError::ShardNotUpgraded);
        }
        self.locks.push(lock);
        for lock in &self.locks {
            let resource = Resource::Note(lock.nullifier);
            if self.store.find_lock_holder(&resource)?.is_some() {
                return Ok(Step::Wait);
            }
        }
        self.plan_operation(request)
    }

    /// Makes the change of the transaction hold `record`, if there is one.
    pub fn with_record(self, record: Option<PayrollRecord>) -> Self {
        Self { record, ..self }
    }

    fn plan_operation(self, request: DueRequest) -> Result<Step> {
        let DueRequest {
            id,
            operation,
            resources,
        } = request;
        let nonce = self.cursor.clear_nonce;
        match operation {
            Operation::Private(mut outputs) => {
                let anchor = self
                    .cursor
                    .header
                    .as_ref()
                    .expect("`new` requires an anchor");
                self.store.assign_tags(&mut outputs, anchor)?;
                self.reserve_notes(id, resources, outputs, None)
            }
            Operation::Unshield { amount } => {
                let account = self.store.account.clear_account;
                let credit = ClearCredit { account, amount };
                self.reserve_notes(id, resources, Vec::new(), Some(credit))
            }
            Operation::UnshieldTo { payee, amount } => {
                let account = payee.account;
                self.reserve_notes(
                    id,
                    resources,
                    Vec::new(),
                    Some(ClearCredit { account, amount }),
                )
            }
            Operation::Shield { amount } => {
                let clear_leg = ClearLeg::Shield {
                    nonce,
                    debit_amount: self.compute_debit(amount)?,
                };
                let plan = self.create_plan(id, &[], Vec::new(), Some(clear_leg))?;
                self.reserve_plan(plan, resources, amount)
            }
            Operation::Clear { payee, amount } => {
                self.compute_debit(amount)?;
                let plan = Plan::Clear {
                    anchor_opening: self.anchor_opening,
                    nonce,
                    payee: payee.account,
                    amount,
                };
                self.reserve_plan(plan, resources, 0)
            }
        }
    }

    pub fn plan_sweep(&self, inputs: &[Nullifier]) -> Result<Step> {
        let values = inputs
            .iter()
            .map(|&input| self.store.read_free_value(input));
        let Some(input_total) = values.sum::<Result<Option<u64>>>()? else {
            return Ok(Step::Skip);
        };
        let plan = self.create_plan(generate_payment_id(), inputs, Vec::new(), None)?;
        let resources = inputs.iter().copied().map(Resource::Note).collect();
        self.reserve_plan(
            plan,
            resources,
            input_total - self.store.account.genesis.fee.0,
        )
    }

    /// Returns `amount` plus the fee, if the clear balance covers it.
    fn compute_debit(&self, amount: u64) -> Result<u64> {
        let fee = self.store.account.genesis.fee;
        (amount.checked_add(fee.0))
            .filter(|&debit| debit <= self.cursor.clear_balance)
            .ok_or(WalletError::InsufficientClearFunds { fee })
    }

    fn reserve_notes(
        self,
        id: PaymentId,
        mut resources: Vec<Resource>,
        mut outputs: Vec<PlannedOutput>,
        credit: Option<ClearCredit>,
    ) -> Result<Step> {
        let fee = self.store.account.genesis.fee;
        let sum_outputs = |is_counted: fn(OutputRole) -> bool| -> u128 {
            let counted = outputs.iter().filter(|output| is_counted(output.role));
            counted.map(|output| u128::from(output.value)).sum()
        };
        let spent_total = sum_outputs(|role| role == OutputRole::Payment)
            + u128::from(credit.map_or(0, |credit| credit.amount))
            + u128::from(fee.0);
        let required_total = spent_total + sum_outputs(|role| role != OutputRole::Payment);
        let (nullifiers, values): (Vec<_>, Vec<_>) =
            self.store.list_free_notes()?.into_iter().unzip();
        let resolve_notes = |indexes: &[usize]| -> (Vec<Nullifier>, u64) {
            let total = indexes.iter().map(|&index| values[index]).sum();
            (
                indexes.iter().map(|&index| nullifiers[index]).collect(),
                total,
            )
        };
        let max_note_count =
            get_max_input_count(outputs.len()) - self.locks.len().saturating_sub(1);
        match select_notes(&values, required_total, max_note_count, fee.0) {
            Some(Selection::Inputs(indexes)) => {
                let (inputs, input_total) = resolve_notes(&indexes);
                let change = input_total - required_total as u64;
                if let Some(record) = self.record {
                    let address = self.store.account.derive_default_address();
                    outputs.push(record.plan_change(address, change));
                    resources.extend(Resource::from_record(&id, &record));
                }
                let plan =
                    self.create_plan(id, &inputs, outputs, credit.map(ClearLeg::Unshield))?;
                resources.extend(inputs.into_iter().map(Resource::Note));
                let change_total = input_total - spent_total as u64;
                self.reserve_plan(plan, resources, change_total)
            }
            Some(Selection::Sweeps(groups)) => {
                let groups = groups.iter().map(|indexes| resolve_notes(indexes).0);
                Ok(Step::Sweep(groups.collect()))
            }
            None => {
                let expected_change = self.store.compute_expected_change()?;
                let expected_total = values.iter().sum::<u64>() + expected_change;
                if expected_change > 0 && u128::from(expected_total) >= required_total {
                    Ok(Step::Wait)
                } else {
                    Err(WalletError::InsufficientPrivateFunds { fee })
                }
            }
        }
    }

    fn create_plan(
        &self,
        payment_id: PaymentId,
        inputs: &[Nullifier],
        outputs: Vec<PlannedOutput>,
        clear_leg: Option<ClearLeg>,
    ) -> Result<Plan> {
        let inputs = inputs
            .iter()
            .map(|&nullifier| self.store.build_input(&self.cursor, nullifier))
            .chain(self.locks.iter().map(|lock| Ok(lock.input.clone())));
        let anchor = (self.cursor.header.as_ref()).expect("`new` requires an anchor");
        let plan = TransactionPlan {
            change_tag: self.store.select_refund_notice(&payment_id, anchor)?,
            anchor_opening: self.anchor_opening,
            payment_id,
            inputs: inputs.collect::<Result<_>>()?,
            outputs,
            change_address: self.store.account.derive_default_address(),
            clear_leg,
        };
        Ok(Plan::Private {
            id: derive_history_id(&plan, self.record),
            build: Box::new(|genesis, key| plan.build(genesis, key, &mut rand::rng())),
        })
    }

    fn reserve_plan(
        &self,
        plan: Plan,
        mut resources: Vec<Resource>,
        change_total: u64,
    ) -> Result<Step> {
        resources.extend(self.locks.iter().map(|lock| Resource::Note(lock.nullifier)));
        let reservation = self.store.insert_reservation(&ReservationTerms {
            resources,
            anchor: self.cursor.block_time(),
            change_total,
        })?;
        Ok(Step::Prove(Box::new(ReservedPlan { reservation, plan })))
    }
}
