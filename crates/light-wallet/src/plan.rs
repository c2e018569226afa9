//! Rule HEAD-1: plans transactions that spend the head as input 0 and create the next one.

use shardnote_protocol::{
    builder::{InputOrder, PlannedOutput, TransactionPlan},
    chain::ChainId,
    encryption::OutputRole,
    genesis::Genesis,
    keys::SpendingKey,
    note::Nullifier,
    request::get_anchor_day,
    text::PaymentId,
    transaction::Shape,
};
use shardnote_wallet_core::{
    error::{Result, WalletError},
    payment::{Payment, derive_history_id},
    plan::{DueRequest, Operation, Plan, ReservedPlan, Step, generate_payment_id},
    revision::PayrollRecord,
    store::{ReservationTerms, Resource, Store, sql::Blob},
};

use crate::{
    credit::Credit,
    funding::{FundingStep, Funds, Requirement},
    head::{Head, HeadMemo, MAX_LISTED_NOTE_COUNT, derive_first_head_input, derive_head_address},
    payers::encode_unsaved_names,
    state::{LightState, read_next_head_tag},
};

/// Bounds the read of [`has_only_unsynced_funds`]. A wait syncs every 30 epochs, so it finds far fewer payments
/// of a wallet that had no money.
const MAX_UNSYNCED_PAYMENT_COUNT: usize = 64;

/// The head, and the largest of the other notes.
pub(crate) struct Holdings {
    head: Head,
    pub head_value: u64,
    pub nullifiers: Vec<Nullifier>,
    pub values: Vec<u64>,
}

impl Holdings {
    /// Reads at most `max_note_count` notes besides the head, or all. It omits those with a [`Credit`].
    pub fn read(store: &Store, max_note_count: Option<usize>) -> Result<Self> {
        let head = LightState::read(store)?.head;
        let notes = store.sql.query_rows(
            "SELECT nullifier, value FROM notes WHERE nullifier != ?1
             AND nullifier NOT IN (SELECT nullifier FROM light_untagged_notes WHERE credit IS NOT NULL)
             ORDER BY value DESC, nullifier DESC LIMIT IFNULL(?2, -1)",
            &[&Blob(head.nullifier), &max_note_count],
            |row| Ok((row.get_blob::<Nullifier>(0)?, row.get::<u64>(1)?)),
        )?;
        let (nullifiers, values) = notes.into_iter().unzip();
        let head_value = store
            .read_note(head.nullifier)?
            .map_or(0, |owned| owned.opening.note.value);
        Ok(Self {
            head,
            head_value,
            nullifiers,
            values,
        })
    }

    fn funds(&self) -> Funds<'_> {
        Funds {
            head_value: self.head_value,
            note_values: &self.values,
        }
    }
}

/// Rule MOVE-5: tells whether only the payments that waits have found since the last complete sync cover a
/// fee. The wallet may then have had no money with which a move into it could spend its head.
pub(crate) fn has_only_unsynced_funds(store: &Store) -> Result<bool> {
    let synced_ms = store.read_synced_block()?.timestamp_ms;
    let newest_income: Vec<Payment> = store.sql.query_rows(
        "SELECT payment FROM payments WHERE id IS NULL ORDER BY sequence DESC LIMIT ?1",
        &[&MAX_UNSYNCED_PAYMENT_COUNT],
        |row| row.get_blob(0),
    )?;
    let unsynced_total = (newest_income.iter())
        .filter(|payment| payment.timestamp_ms > synced_ms)
        .fold(0, |total, payment| payment.amount.saturating_add(total));
    let balance = store.compute_balance()?.private.0;
    Ok(unsynced_total > 0 && balance.saturating_sub(unsynced_total) < store.account.genesis.fee.0)
}

/// Reserves the transaction of `request`, or asks for the sweep that must precede it. Only a
/// transaction of the payout shape has room for a `record` in the memo of its head.
pub(crate) fn plan_transaction(
    store: &Store,
    request: DueRequest,
    record: Option<PayrollRecord>,
) -> Result<Step> {
    let DueRequest {
        id,
        operation,
        resources,
    } = request;
    let Operation::Private(outputs) = operation else {
        return Err(WalletError::NO_CLEAR_ACCOUNT);
    };
    // Other devices would not find any change besides the head.
    if outputs
        .iter()
        .any(|output| output.role == OutputRole::Change)
    {
        return Err(WalletError::LightUnsupported {
            limitation: "cannot split its funds, because its other devices would not find them",
        });
    }
    let (holdings, fee) = (
        Holdings::read(store, Some(MAX_LISTED_NOTE_COUNT))?,
        store.account.genesis.fee,
    );
    if is_reserved(store, holdings.head)? {
        return Ok(Step::Wait);
    }
    match holdings
        .funds()
        .select_step(compute_requirement(store, &outputs), fee.0)
    {
        Some(FundingStep::Pay { note_count }) => {
            let notes = holdings.nullifiers[..note_count].to_vec();
            reserve_transaction(store, id, resources, holdings.head, notes, outputs, record)
        }
        Some(FundingStep::Sweep { note_count })
            if count_transactions(store, [outputs.clone()])?.is_some() =>
        {
            Ok(Step::Sweep(vec![
                holdings.nullifiers[..note_count].to_vec(),
            ]))
        }
        _ => Err(WalletError::InsufficientPrivateFunds { fee }),
    }
}

/// Reserves the transaction that merges the first of `inputs` into the head, or only the first that has
/// a [`Credit`].
pub(crate) fn plan_sweep(store: &Store, inputs: &[Nullifier]) -> Result<Step> {
    let head = LightState::read(store)?.head;
    if is_reserved(store, head)? {
        return Ok(Step::Wait);
    }
    let notes = inputs
        .iter()
        .copied()
        .filter(|&input| input != head.nullifier);
    let mut notes: Vec<_> = notes.take(MAX_LISTED_NOTE_COUNT).collect();
    let mut outputs = Vec::new();
    for nullifier in notes.clone() {
        if store.read_note(nullifier)?.is_none() {
            return Ok(Step::Skip);
        }
        if let Some(credit) = Credit::read(store, nullifier)? {
            (notes, outputs) = (vec![nullifier], credit.plan_outputs(store.account));
            break;
        }
    }
    let id = generate_payment_id();
    reserve_transaction(store, id, Vec::new(), head, notes, outputs, None)
}

/// Counts `transactions` and the sweeps that they need. Returns `None` if the funds are lacking.
pub(crate) fn count_transactions(
    store: &Store,
    transactions: impl IntoIterator<Item = Vec<PlannedOutput>>,
) -> Result<Option<usize>> {
    let requirements = transactions
        .into_iter()
        .map(|outputs| compute_requirement(store, &outputs));
    Ok(Holdings::read(store, None)?
        .funds()
        .count_transactions(requirements, store.account.genesis.fee.0))
}

/// Returns the most inputs, the head included, of a transaction with `output_count` other outputs.
pub(crate) fn get_max_input_count(output_count: usize) -> usize {
    let shapes = Shape::ALL
        .into_iter()
        .filter(|shape| output_count < shape.output_count());
    shapes.map(Shape::input_count).max().unwrap_or(1)
}

fn compute_requirement(store: &Store, outputs: &[PlannedOutput]) -> Requirement {
    let values = outputs
        .iter()
        .map(|output| output.value)
        .chain([store.account.genesis.fee.0]);
    Requirement {
        total: values.map(u128::from).sum(),
        max_note_count: get_max_input_count(outputs.len()) - 1,
    }
}

fn is_reserved(store: &Store, head: Head) -> Result<bool> {
    Ok(store
        .find_lock_holder(&Resource::Note(head.nullifier))?
        .is_some())
}

fn reserve_transaction(
    store: &Store,
    id: PaymentId,
    mut resources: Vec<Resource>,
    head: Head,
    notes: Vec<Nullifier>,
    mut outputs: Vec<PlannedOutput>,
    record: Option<PayrollRecord>,
) -> Result<Step> {
    store.check_restored()?;
    let (account, cursor) = (store.account, store.read_cursor()?);
    let (anchor, anchor_opening) = (cursor.header.as_ref())
        .and_then(|header| Some((header, header.anchor_opening()?)))
        .ok_or(WalletError::NotSynced {
            chain: ChainId::Shard(account.shard),
        })?;
    let day = get_anchor_day(anchor).map_err(|_| WalletError::ShardNotUpgraded)?;
    let head_tag = read_next_head_tag(store, day)?;
    store.assign_tags(&mut outputs, anchor)?;
    let mut inputs = vec![match store.read_note(head.nullifier)? {
        Some(_) => store.build_input(&cursor, head.nullifier)?,
        None => derive_first_head_input(account),
    }];
    for &nullifier in &notes {
        inputs.push(store.build_input(&cursor, nullifier)?);
    }
    let mut plan = TransactionPlan {
        anchor_opening,
        payment_id: id.clone(),
        inputs,
        outputs,
        change_address: derive_head_address(account),
        change_tag: None,
        clear_leg: None,
    };
    // The builder would omit change of value 0.
    let change_total = plan.compute_change(&account.genesis)?;
    let change_address = plan.change_address.clone();
    let change = match record {
        Some(record) => record.plan_change(change_address, change_total),
        None => PlannedOutput::new(change_address, change_total, OutputRole::Change),
    };
    let record_memo = record.map(|_| change.memo.clone());
    plan.outputs.push(PlannedOutput {
        tag: Some(head_tag.derive_signing_key(account)),
        ..change
    });
    resources.extend(record.and_then(|record| Resource::from_record(&id, &record)));
    let id = derive_history_id(&plan, record);
    resources.extend(
        notes
            .iter()
            .chain([&head.nullifier])
            .copied()
            .map(Resource::Note),
    );
    let reservation = store.insert_reservation(&ReservationTerms {
        resources,
        anchor: cursor.block_time(),
        change_total,
    })?;
    let names = encode_unsaved_names(store)?.filter(|_| record.is_none());
    let build = move |genesis: &Genesis, key: &SpendingKey| {
        let rng = &mut rand::rng();
        let mut arranged = plan.arrange(genesis, key.viewing_key(), InputOrder::KeepFirst, rng)?;
        let outputs = arranged.outputs();
        let head_index = outputs
            .iter()
            .position(|output| output.role == OutputRole::Change);
        let head_index = head_index.expect("the plan has a head");
        let mut memo = HeadMemo::new(&notes, head_index, outputs.len());
        if let Some(names) = &names {
            memo.insert_names(names);
        }
        arranged.set_memo(head_index, memo.to_memo(record_memo.as_ref()));
        arranged.encrypt(genesis, key, rng)
    };
    let plan = Plan::Private {
        id,
        build: Box::new(build),
    };
    Ok(Step::Prove(Box::new(ReservedPlan { reservation, plan })))
}
