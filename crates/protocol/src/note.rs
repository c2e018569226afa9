//! Notes, their commitments and their nullifiers.

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::{chain::ShardId, field::FieldElement, poseidon::Domain};

/// A hidden amount of money. The ledger holds only its commitment.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize, ZeroizeOnDrop)]
pub struct Note {
    pub value: u64,
    /// The one shard on which `owner` may spend the note.
    pub shard: ShardId,
    pub owner: FieldElement,
    /// May spend the note on the source shard if the root refunds it.
    pub refund_owner: FieldElement,
    pub rho: FieldElement,
    pub blinding: FieldElement,
}

crate::impl_redacted_debug!(Note);

/// Marks a note as spent.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Nullifier(pub FieldElement);

impl Note {
    /// Rule NOTE-1: the commitment binds every field and hides all of them.
    pub fn compute_commitment(&self) -> FieldElement {
        let owners = FieldElement::hash_elements(
            Domain::NoteOwners,
            [self.owner, self.refund_owner, self.blinding],
        );
        FieldElement::hash_elements(
            Domain::NoteCommitment,
            [self.value.into(), self.shard.into(), self.rho, owners],
        )
    }

    /// Rule NOTE-3: `nullifier = H(nk, rho, commitment)`.
    pub fn derive_nullifier(&self, nullifier_key: FieldElement) -> Nullifier {
        Nullifier(FieldElement::hash_elements(
            Domain::Nullifier,
            [nullifier_key, self.rho, self.compute_commitment()],
        ))
    }
}

/// Rule NOTE-2: `rho` is unique across the ledger, so no two notes share a nullifier.
pub fn derive_rho(
    source_shard: ShardId,
    first_nullifier: Nullifier,
    output_index: usize,
) -> FieldElement {
    FieldElement::hash_elements(
        Domain::Rho,
        [
            source_shard.into(),
            first_nullifier.0,
            (output_index as u64).into(),
        ],
    )
}
