//! Decides, in one database transaction, what a request needs next, and reserves it.

use std::collections::BTreeSet;

use shardnote_protocol::{
    builder::{ClearLeg, PlannedOutput, TransactionPlan},
    chain::{ChainId, ShardId},
    digest::Digest,
    encryption::OutputRole,
    header::Header,
    note::Nullifier,
    settlement::AnchorOpening,
    signature::PublicKey,
    text::PaymentId,
    transaction::ClearCredit,
};

use super::{
    Operation, PaymentRequest, check_invoice, generate_payment_id,
    selection::{Selection, get_max_input_count, select_notes},
};
use crate::{
    Payee, Payment, PaymentKind, SyncState,
    error::{Result, WalletError},
    store::{Cursor, Reservation, ReservationTerms, Resource, Store},
    sync::MAX_LAG_EPOCH_COUNT,
};

/// What a request needs next.
pub(super) enum Step {
    /// Every part is paid or in progress.
    Skip,
    /// Other reservations hold what the request needs.
    Wait,
    /// These notes must be merged first. Nothing is reserved.
    Sweep(Vec<Vec<Nullifier>>),
    Prove(Box<ReservedPlan>),
}

pub(super) struct ReservedPlan {
    pub reservation: Reservation,
    pub plan: Plan,
}

pub(super) enum Plan {
    Private(Box<TransactionPlan>),
    Clear {
        anchor_opening: AnchorOpening,
        nonce: u64,
        payee: PublicKey,
        amount: u64,
    },
}

pub(super) fn reserve_request(
    store: &Store,
    request: PaymentRequest,
    allow_delay: bool,
) -> Result<Step> {
    store.release_abandoned_reservations()?;
    let PaymentRequest { id, mut operation } = request;
    check_payroll_id(store, &id, &operation)?;
    let Some(resources) = remove_paid_parts(store, &id, &mut operation)? else {
        return Ok(Step::Skip);
    };
    for resource in &resources {
        if store.find_lock_holder(resource)?.is_some() {
            return Ok(Step::Wait);
        }
    }
    let planner = Planner::new(store)?;
    if !allow_delay {
        let outputs = match &operation {
            Operation::Private(outputs) => outputs.as_slice(),
            _ => &[],
        };
        check_lag(store, outputs.iter().map(|output| output.address.shard))?;
    }
    match operation {
        Operation::Private(mut outputs) => {
            let anchor = planner.cursor.header.as_ref();
            store.assign_tags(&mut outputs, anchor.expect("the planner has an anchor"))?;
            planner.reserve_notes(id, resources, outputs, None)
        }
        Operation::Unshield { amount } => {
            let account = store.account.clear_account;
            planner.reserve_notes(
                id,
                resources,
                Vec::new(),
                Some(ClearCredit { account, amount }),
            )
        }
        Operation::Shield { amount } => {
            let clear_leg = ClearLeg::Shield {
                nonce: planner.cursor.clear_nonce,
                debit_amount: planner.compute_debit(amount)?,
            };
            let plan = planner.create_plan(id, &[], Vec::new(), Some(clear_leg))?;
            Ok(Step::Prove(Box::new(
                planner.reserve_plan(plan, resources, amount)?,
            )))
        }
        Operation::Clear { payee, amount } => {
            planner.compute_debit(amount)?;
            let plan = Plan::Clear {
                anchor_opening: planner.anchor_opening,
                nonce: planner.cursor.clear_nonce,
                payee: payee.account,
                amount,
            };
            Ok(Step::Prove(Box::new(
                planner.reserve_plan(plan, resources, 0)?,
            )))
        }
    }
}

/// Reserves the sweep of `inputs`. Returns `None` if another transaction has taken one of them.
pub(super) fn reserve_sweep(store: &Store, inputs: Vec<Nullifier>) -> Result<Option<ReservedPlan>> {
    let values = inputs.iter().map(|&input| store.read_free_value(input));
    let Some(input_total) = values.sum::<Result<Option<u64>>>()? else {
        return Ok(None);
    };
    let planner = Planner::new(store)?;
    let plan = planner.create_plan(generate_payment_id(), &inputs, Vec::new(), None)?;
    let resources = inputs.into_iter().map(Resource::Note).collect();
    let change_total = input_total - store.account.genesis.fee.0;
    planner
        .reserve_plan(plan, resources, change_total)
        .map(Some)
}

/// Refuses a single payment, which has only `part_index` 0, under an id whose parts start above 0.
fn check_payroll_id(store: &Store, id: &PaymentId, operation: &Operation) -> Result<()> {
    let is_single_payment = match operation {
        Operation::Private(outputs) => outputs.iter().all(|output| output.part_index == 0),
        Operation::Shield { .. } | Operation::Unshield { .. } => true,
        Operation::Clear { .. } => false,
    };
    if is_single_payment && (store.list_parts(id)?.first()).is_some_and(|part| part.part_index > 0)
    {
        return Err(WalletError::PayrollIdReused);
    }
    Ok(())
}

/// Removes the parts that are paid or in progress from `operation`. Returns what the rest must
/// lock besides notes, or `None` if no part remains.
fn remove_paid_parts(
    store: &Store,
    id: &PaymentId,
    operation: &mut Operation,
) -> Result<Option<Vec<Resource>>> {
    let mut resources = Vec::new();
    let mut claim_part = |part_index, is_same_payment: &dyn Fn(&Payment) -> bool| match store
        .read_part(id, part_index)?
    {
        Some(attempt) if !is_same_payment(&attempt) => {
            Err(WalletError::PaymentIdReused { part_index })
        }
        Some(attempt) if attempt.status.is_live() => Ok(false),
        _ => {
            resources.push(Resource::Part(id.clone(), part_index));
            Ok(true)
        }
    };
    let is_payment = |output: &PlannedOutput| output.role == OutputRole::Payment;
    let is_unpaid = match operation {
        Operation::Private(outputs) if outputs.iter().any(is_payment) => {
            for output in std::mem::take(outputs) {
                let payee = Some(Payee::Private(output.address.clone()));
                let is_same_payment =
                    |attempt: &Payment| attempt.payee == payee && attempt.amount == output.value;
                if !is_payment(&output) || claim_part(output.part_index, &is_same_payment)? {
                    outputs.push(output);
                }
            }
            outputs.iter().any(is_payment)
        }
        Operation::Private(_) => claim_part(0, &|attempt| attempt.kind == PaymentKind::Sweep)?,
        Operation::Shield { amount } => claim_part(0, &|attempt| {
            (attempt.kind, attempt.amount) == (PaymentKind::Shield, *amount)
        })?,
        Operation::Unshield { amount } => claim_part(0, &|attempt| {
            (attempt.kind, attempt.amount) == (PaymentKind::Unshield, *amount)
        })?,
        Operation::Clear { .. } => true,
    };
    if matches!(
        operation,
        Operation::Shield { .. } | Operation::Clear { .. }
    ) {
        resources.push(Resource::ClearNonce);
    }
    if let Operation::Private(outputs) = operation {
        let tag_keys: BTreeSet<_> = outputs.iter().filter_map(|output| output.tag_key).collect();
        resources.extend(tag_keys.into_iter().map(Resource::TagCounter));
        // The history lacks a payment that is still being proved, so the invoice is locked too.
        let mut invoices = BTreeSet::new();
        for output in outputs.iter().filter(|output| output.is_invoice) {
            check_invoice(store, output, id)?;
            invoices.insert(Digest::from_value("shardnote 1 invoice", &output.address));
        }
        resources.extend(invoices.into_iter().map(Resource::Invoice));
    }
    Ok(is_unpaid.then_some(resources))
}

/// Rule WALLET-3. It uses the stored status of all shards, so it causes no request (PRIV-3).
pub(crate) fn check_lag(
    store: &Store,
    destinations: impl Iterator<Item = ShardId> + Clone,
) -> Result<()> {
    let cursor = &store.read_cursor()?;
    let (genesis, shard) = (&store.account.genesis, store.account.shard);
    let SyncState {
        age_ms, is_stale, ..
    } = SyncState::new(genesis, cursor);
    if is_stale {
        return Err(WalletError::Stale { shard, age_ms });
    }
    if destinations.clone().all(|destination| destination == shard) {
        return Ok(());
    }
    let statuses = store.read_shard_statuses()?;
    let statuses = statuses.ok_or(WalletError::NotSynced {
        chain: ChainId::Root,
    })?;
    let root_lag_ms = cursor.timestamp_ms().saturating_sub(statuses.timestamp_ms);
    let shard_lags = (destinations.chain([shard]))
        .map(|shard| (ChainId::Shard(shard), statuses.get_lag_ms(shard)));
    let mut lags = [(ChainId::Root, root_lag_ms)].into_iter().chain(shard_lags);
    match lags.find(|&(_, lag_ms)| lag_ms > MAX_LAG_EPOCH_COUNT * genesis.timing.epoch_ms) {
        Some((chain, lag_ms)) => Err(WalletError::ChainBehind { chain, lag_ms }),
        None => Ok(()),
    }
}

/// Builds plans under the newest anchor (rule PRIV-2).
struct Planner<'a> {
    store: &'a Store<'a>,
    cursor: Cursor,
    anchor_opening: AnchorOpening,
}

impl<'a> Planner<'a> {
    fn new(store: &'a Store<'a>) -> Result<Self> {
        let cursor = store.read_cursor()?;
        let anchor_opening = cursor.header.as_ref().and_then(Header::anchor_opening);
        let anchor_opening = anchor_opening.ok_or(WalletError::NotSynced {
            chain: ChainId::Shard(store.account.shard),
        })?;
        Ok(Self {
            store,
            cursor,
            anchor_opening,
        })
    }

    /// Returns `amount` plus the fee, if the clear balance covers it.
    fn compute_debit(&self, amount: u64) -> Result<u64> {
        let fee = self.store.account.genesis.fee;
        (amount.checked_add(fee.0))
            .filter(|&debit| debit <= self.cursor.clear_balance)
            .ok_or(WalletError::InsufficientClearFunds { fee })
    }

    fn reserve_notes(
        &self,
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
        match select_notes(
            &values,
            required_total,
            get_max_input_count(outputs.len()),
            fee.0,
        ) {
            Some(Selection::Inputs(indexes)) => {
                let (inputs, input_total) = resolve_notes(&indexes);
                // Rule LIGHT-4: a light wallet finds the transaction by its change or padding.
                let account = self.store.account;
                if account.is_light && u128::from(input_total) == required_total {
                    let address = account.derive_default_address();
                    outputs.push(PlannedOutput::new(address, 0, OutputRole::Padding));
                }
                let plan =
                    self.create_plan(id, &inputs, outputs, credit.map(ClearLeg::Unshield))?;
                resources.extend(inputs.into_iter().map(Resource::Note));
                let change_total = input_total - spent_total as u64;
                Ok(Step::Prove(Box::new(self.reserve_plan(
                    plan,
                    resources,
                    change_total,
                )?)))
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
            .map(|&nullifier| self.store.build_input(&self.cursor, nullifier));
        Ok(Plan::Private(Box::new(TransactionPlan {
            anchor_opening: self.anchor_opening,
            payment_id,
            inputs: inputs.collect::<Result<_>>()?,
            outputs,
            change_address: self.store.account.derive_default_address(),
            change_tag: None,
            clear_leg,
        })))
    }

    fn reserve_plan(
        &self,
        plan: Plan,
        resources: Vec<Resource>,
        change_total: u64,
    ) -> Result<ReservedPlan> {
        let reservation = self.store.insert_reservation(&ReservationTerms {
            resources,
            anchor_timestamp_ms: self.cursor.timestamp_ms(),
            change_total,
        })?;
        Ok(ReservedPlan { reservation, plan })
    }
}
