//! Rules LOCK-1 and LOCK-2: the zero-value inputs that make two copies of a wallet conflict when
//! they pay the same payee under one id.

use shardnote_protocol::{
    address::Address,
    builder::derive_dummy_input,
    digest::Digest,
    encoding::encode,
    note::Nullifier,
    text::{Memo, PaymentId},
    transaction::{Effects, Shape},
    witness::InputWitness,
};

use crate::{
    account::Account,
    error::Result,
    orders::{compute_order_digest, list_order_attempts},
    payment::{Payment, is_derived_id, is_opening_output},
    plan::Operation,
    status::PaymentKind,
    store::{Lanes, Store},
};

const BOUNDARIES_PER_MEMO: usize = 8;
pub(super) const MAX_LANE_COUNT: usize = BOUNDARIES_PER_MEMO * Shape::Payout.output_count();

/// Every copy of the wallet derives the same lock, and only the spending key can spend it.
pub(super) struct Lock {
    pub input: InputWitness,
    pub nullifier: Nullifier,
}

/// Rule TILL-1: one of the two locks of the till with this index.
#[derive(Clone, Copy, borsh::BorshSerialize)]
pub(crate) enum TillLock {
    Addition(u32),
    Retirement(u32),
}

impl Lock {
    pub fn derive(account: &Account, id: &PaymentId, lane: usize, sequence: u64) -> Self {
        Self::from_label(
            account,
            &encode(&("payment lock", id, lane as u32, sequence)),
        )
    }

    pub fn derive_for_till(account: &Account, lock: TillLock) -> Self {
        Self::from_label(account, &encode(&("till lock", lock)))
    }

    /// Rule LOCK-10: `sequence` is the number of the wallet's saved registrations.
    pub fn derive_for_registration(account: &Account, sequence: usize) -> Self {
        Self::from_label(account, &encode(&("registration lock", sequence as u64)))
    }

    /// Rule LOCK-7: returns the next lock of the order of the invoice with `address`. Its sequence
    /// counts the saved payments in the history, which every release records.
    pub fn derive_for_order(store: &Store, address: &Address) -> Result<Self> {
        let attempts = list_order_attempts(store, address)?;
        let saved_attempts = attempts.iter().filter(|attempt| attempt.height.is_some());
        let sequence = saved_attempts.count() as u64;
        let label = encode(&("order lock", compute_order_digest(address), sequence));
        Ok(Self::from_label(store.account, &label))
    }

    /// Rule LOCK-9: returns the first lock of the id that another copy would give `operation`, if the
    /// payment `id` has skipped that id.
    pub fn derive_for_skipped_id(
        store: &Store,
        id: &PaymentId,
        operation: &Operation,
    ) -> Result<Option<Self>> {
        if !is_derived_id(id) {
            return Ok(None);
        }
        let series = store.read_id_series(operation.compute_terms_digest())?;
        Ok(match series.find_skipped_id(id) {
            Some(skipped_id) if !store.read_lanes(skipped_id)?.is_open() => {
                Some(Self::derive(store.account, skipped_id, 0, 0))
            }
            _ => None,
        })
    }

    fn from_label(account: &Account, label: &[u8]) -> Self {
        let input = derive_dummy_input(
            &account.viewing_key,
            account.genesis.id(),
            account.shard,
            label,
        );
        Self {
            nullifier: input
                .note
                .derive_nullifier(account.viewing_key.nullifier_key),
            input,
        }
    }
}

/// Returns the secret key that places `address` in a lane of `id`. It is never 0, which pads memos.
pub(super) fn compute_address_key(account: &Account, id: &PaymentId, address: &Address) -> u64 {
    let digest = Digest::from_value(
        "shardnote 1 lane key",
        &(&account.viewing_key.outgoing_key, id, address),
    );
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")).max(1)
}

/// Returns the memo of the opening's output `output_index`.
pub(super) fn encode_boundaries(lanes: &Lanes, output_index: usize) -> Memo {
    let mut bytes = [0; 64];
    let boundaries = lanes
        .boundaries
        .iter()
        .skip(output_index * BOUNDARIES_PER_MEMO);
    for (chunk, boundary) in bytes.as_chunks_mut().0.iter_mut().zip(boundaries) {
        *chunk = boundary.to_le_bytes();
    }
    Memo::from_bytes(bytes)
}

/// Returns the payroll id and the lanes of `effects`, if it is an opening.
fn decode_opening(account: &Account, effects: &Effects) -> Option<(PaymentId, Lanes)> {
    let (mut id, mut boundaries) = (None, Vec::new());
    for output in &effects.outputs {
        let sent = output
            .open_as_payer(&account.viewing_key)
            .filter(is_opening_output)?;
        let chunks = sent.opened.memo.as_bytes().as_chunks().0.iter();
        boundaries.extend(
            chunks
                .map(|&chunk| u64::from_le_bytes(chunk))
                .filter(|&boundary| boundary != 0),
        );
        id = Some(sent.record.payment_id.clone());
    }
    Some((id?, Lanes::new(boundaries)))
}

/// Records the locks of payment ids that the wallet's saved transaction `effects` spends.
/// `payment` is any of its history entries.
pub(super) fn record_spent_locks(
    store: &Store,
    effects: &Effects,
    payment: &Payment,
) -> Result<()> {
    let account = store.account;
    let (id, lanes) = match payment.kind {
        PaymentKind::Sweep => match decode_opening(account, effects) {
            Some(opening) => opening,
            None => return Ok(()),
        },
        _ => (payment.id.clone(), store.read_lanes(&payment.id)?),
    };
    let lane = payment.address().map_or(0, |address| {
        lanes.find_lane(compute_address_key(account, &id, address))
    });
    record_lane_lock(store, effects, &id, lanes, lane)?;
    if effects.nullifiers.len() == Shape::Sweep.input_count()
        && is_derived_id(&id)
        && let Some(operation) = Operation::from_payment(payment)
    {
        let series = store.read_id_series(operation.compute_terms_digest())?;
        for skipped_id in series.list_preceding_ids(&id) {
            let lanes = store.read_lanes(skipped_id)?;
            if !lanes.is_open() {
                record_lane_lock(store, effects, skipped_id, lanes, 0)?;
            }
        }
    }
    Ok(())
}

fn record_lane_lock(
    store: &Store,
    effects: &Effects,
    id: &PaymentId,
    mut lanes: Lanes,
    lane: usize,
) -> Result<()> {
    let lock = Lock::derive(store.account, id, lane, lanes.sequences[lane]);
    if effects.nullifiers.contains(&lock.nullifier) {
        lanes.sequences[lane] += 1;
        store.write_lanes(id, &lanes)?;
    }
    Ok(())
}
