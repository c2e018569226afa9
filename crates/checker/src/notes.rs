//! The unspent notes and the receipts in flight.

use std::collections::HashMap;

use shardnote_protocol::{chain::ShardId, field::FieldElement, transaction::TransactionId};

use super::{Property, violations::Violations};

/// 96 bits of a commitment or nullifier. Among 10^9 of them, two are equal with probability 10^-11.
pub(crate) type ShortHash = [u8; 12];

pub(crate) fn shorten_hash(hash: &FieldElement) -> ShortHash {
    *hash.to_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// The inputs of a saved transaction.
pub(crate) struct Spend {
    pub id: TransactionId,
    pub shard: ShardId,
    pub anchor_height: u64,
    pub commitments: Vec<FieldElement>,
    /// The outputs, the clear credit and the fee, minus the clear debit.
    pub required_value: i128,
}

/// Packed, because a long run holds tens of millions.
#[derive(Clone, Copy)]
#[repr(Rust, packed)]
struct NoteState {
    value: u64,
    /// The one shard that may spend the note; `None` for a receipt in flight.
    spending_shard: Option<ShardId>,
    /// The first block of `spending_shard` whose anchor covers the note.
    spendable_height: u64,
}

#[derive(Default)]
pub(crate) struct NoteTable(HashMap<ShortHash, NoteState>);

impl NoteTable {
    /// Adds a note that nobody can spend yet.
    pub fn add_note(&mut self, commitment: &FieldElement, value: u64) {
        let state = NoteState {
            value,
            spending_shard: None,
            spendable_height: 0,
        };
        self.0.insert(shorten_hash(commitment), state);
    }

    pub fn set_spendable(&mut self, commitment: &FieldElement, shard: ShardId, height: u64) {
        if let Some(state) = self.0.get_mut(&shorten_hash(commitment)) {
            state.spending_shard = Some(shard);
            state.spendable_height = height;
        }
    }

    pub fn is_unspent(&self, commitment: &FieldElement) -> bool {
        self.0.contains_key(&shorten_hash(commitment))
    }

    pub fn spend_notes(&mut self, spend: &Spend, violations: &mut Violations) {
        let Spend { id, shard, .. } = spend;
        let mut input_value = 0;
        for commitment in &spend.commitments {
            let Some(state) = self.0.remove(&shorten_hash(commitment)) else {
                violations.add(
                    Property::DoubleSpend,
                    format!("transaction {id} on shard-{shard} spends a note that is already spent or never existed"),
                );
                continue;
            };
            if state.spending_shard != Some(*shard) || spend.anchor_height < state.spendable_height
            {
                violations.add(
                    Property::SingleSpender,
                    format!(
                        "transaction {id} spends a note that shard-{shard} cannot spend at anchor_height={}",
                        spend.anchor_height
                    ),
                );
            }
            input_value += i128::from(state.value);
        }
        if input_value != spend.required_value {
            violations.add(
                Property::Supply,
                format!("transaction {id} on shard-{shard} creates or destroys money"),
            );
        }
    }

    pub fn compute_total(&self) -> i128 {
        self.0.values().map(|state| i128::from(state.value)).sum()
    }
}
