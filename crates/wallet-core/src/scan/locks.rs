//! Rules LOCK-1 and LOCK-2: the zero-value inputs that make two copies of a wallet conflict when
//! they pay the same payee under one id.

use shardnote_protocol::{
    address::Address,
    builder::derive_dummy_input,
    digest::Digest,
    encoding::encode,
    note::Nullifier,
    text::{Memo, PaymentId},
    transaction::Effects,
    witness::InputWitness,
};

use crate::{
    account::Account,
    error::Result,
    order_tag::{derive_order_id, find_lock_id},
    payment::{Payment, is_opening_output},
    plan::Operation,
    revision::PayrollRecord,
    status::PaymentKind,
    store::{Lanes, Store},
};

const BOUNDARIES_PER_MEMO: usize = 8;
/// The memo of an opening's change holds its record.
pub(super) const MAX_LANE_COUNT: usize = BOUNDARIES_PER_MEMO * Operation::MAX_OUTPUT_COUNT;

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

    /// Returns the first lock of lane 0 of `id` that no saved transaction has spent.
    pub fn derive_next(store: &Store, id: &PaymentId) -> Result<Self> {
        let sequence = store.read_lanes(id)?.sequences[0];
        Ok(Self::derive(store.account, id, 0, sequence))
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

/// Returns the payment id, its lanes, and the lane whose lock `effects` may spend, for a transaction
/// that pays nobody. An opening has the boundaries of the lanes in its memos.
fn decode_lane(store: &Store, effects: &Effects) -> Result<Option<(PaymentId, Lanes, usize)>> {
    let (mut id, mut lane, mut boundaries) = (None, 0, Vec::new());
    let outputs = effects.outputs.iter();
    for sent in outputs.filter_map(|output| output.open_as_payer(&store.account.viewing_key)) {
        if let Some(record) = PayrollRecord::from_sent_note(&sent) {
            lane = record.lane();
        } else if is_opening_output(&sent) {
            let chunks = sent.opened.memo.as_bytes().as_chunks().0.iter();
            let values = chunks.map(|&chunk| u64::from_le_bytes(chunk));
            boundaries.extend(values.filter(|&boundary| boundary != 0));
        } else {
            continue;
        }
        id = Some(sent.record.payment_id.clone());
    }
    let Some(id) = id else { return Ok(None) };
    let lanes = match boundaries.is_empty() {
        true => store.read_lanes(&id)?,
        false => Lanes::new(boundaries),
    };
    Ok((lane < lanes.lane_count()).then_some((id, lanes, lane)))
}

/// Records the locks of payment ids that the wallet's saved transaction `effects` spends.
/// `payment` is any of its history entries.
pub(super) fn record_spent_locks(
    store: &Store,
    effects: &Effects,
    payment: &Payment,
) -> Result<()> {
    let account = store.account;
    let id = match payment.kind {
        PaymentKind::Sweep => {
            return decode_lane(store, effects)?.map_or(Ok(()), |(id, lanes, lane)| {
                record_lane_lock(store, effects, &id, lanes, lane)
            });
        }
        _ if payment.is_wage() => payment.id.clone(),
        _ => find_lock_id(payment.cancelled_id().as_ref().unwrap_or(&payment.id)),
    };
    if payment.kind == PaymentKind::Cancellation {
        store.require_barriers(&id)?;
    }
    let lanes = store.read_lanes(&id)?;
    let lane = payment.address().map_or(0, |address| {
        lanes.find_lane(compute_address_key(account, &id, address))
    });
    record_lane_lock(store, effects, &id, lanes, lane)?;
    if let Some(order_id) = payment.address().map(derive_order_id) {
        record_lane_lock(store, effects, &order_id, store.read_lanes(&order_id)?, 0)?;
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
        store.complete_barrier(id, lane)?;
    }
    Ok(())
}
