//! The values that a prover chooses freely. The circuit computes all other variables.
//!
//! Every field is a field element, bits included, so tests can express any dishonest choice.

use std::array::from_fn;

use blstrs::Scalar;
use shardnote_protocol::{
    chain::MAX_SHARD_COUNT,
    field::FieldElement,
    note::Note,
    poseidon::{self, Domain},
    settlement::{AcceptMask, Leaf},
    transaction::Shape,
    tree::{ARITY, BATCH_TREE_DEPTH, LEDGER_TREE_DEPTH, MerklePath},
    witness::{InputWitness, Witness},
};
use zeroize::{Zeroize, ZeroizeOnDrop};

use super::{FIXED_INPUT_COUNT, WitnessError};

const VALUE_BIT_COUNT: usize = u64::BITS as usize;
const SHARD_BIT_COUNT: usize = MAX_SHARD_COUNT.ilog2() as usize;

type Path<const DEPTH: usize> = [[Scalar; ARITY]; DEPTH];

#[derive(Clone, ZeroizeOnDrop)]
pub(crate) struct Advice {
    /// Anchor, shard, clear input, clear output and digest.
    pub(super) fixed_inputs: [Scalar; FIXED_INPUT_COUNT],
    pub(super) local_root: Scalar,
    pub(super) receipt_root: Scalar,
    pub(super) height: Scalar,
    pub(super) spend_authority_secret: Scalar,
    pub(super) nullifier_key: Scalar,
    pub(super) inputs: Vec<InputAdvice>,
    pub(super) outputs: Vec<OutputAdvice>,
}

#[derive(Clone, Zeroize)]
pub(super) struct InputAdvice {
    /// Public.
    pub(super) nullifier: Scalar,
    pub(super) value_bits: [Scalar; VALUE_BIT_COUNT],
    pub(super) shard_bits: [Scalar; SHARD_BIT_COUNT],
    pub(super) owner: Scalar,
    pub(super) refund_owner: Scalar,
    pub(super) rho: Scalar,
    pub(super) blinding: Scalar,
    pub(super) diversifier: Scalar,
    pub(super) batch_path: Path<BATCH_TREE_DEPTH>,
    pub(super) source_shard: Scalar,
    pub(super) mask_bits: [Scalar; MAX_SHARD_COUNT],
    pub(super) tree_path: Path<LEDGER_TREE_DEPTH>,
}

#[derive(Clone, Zeroize)]
pub(super) struct OutputAdvice {
    /// Public.
    pub(super) commitment: Scalar,
    pub(super) value_bits: [Scalar; VALUE_BIT_COUNT],
    pub(super) shard_bits: [Scalar; SHARD_BIT_COUNT],
    /// `H(owner, refund_owner, blinding)`. No rule restricts these, so the circuit does not open it.
    pub(super) owners_hash: Scalar,
}

impl Advice {
    /// Fills every field from `next`. The constraints do not depend on the values.
    pub(crate) fn from_fn(shape: Shape, mut next: impl FnMut() -> Scalar) -> Self {
        let inputs = (0..shape.input_count()).map(|_| InputAdvice {
            nullifier: next(),
            value_bits: from_fn(|_| next()),
            shard_bits: from_fn(|_| next()),
            owner: next(),
            refund_owner: next(),
            rho: next(),
            blinding: next(),
            diversifier: next(),
            batch_path: from_fn(|_| from_fn(|_| next())),
            source_shard: next(),
            mask_bits: from_fn(|_| next()),
            tree_path: from_fn(|_| from_fn(|_| next())),
        });
        let inputs = inputs.collect();
        let outputs = (0..shape.output_count()).map(|_| OutputAdvice {
            commitment: next(),
            value_bits: from_fn(|_| next()),
            shard_bits: from_fn(|_| next()),
            owners_hash: next(),
        });
        Self {
            inputs,
            outputs: outputs.collect(),
            fixed_inputs: from_fn(|_| next()),
            local_root: next(),
            receipt_root: next(),
            height: next(),
            spend_authority_secret: next(),
            nullifier_key: next(),
        }
    }

    pub(crate) fn from_witness(witness: &Witness) -> Result<Self, WitnessError> {
        let (shape, public_inputs) = (witness.shape, &witness.public_inputs);
        if [witness.inputs.len(), public_inputs.nullifiers.len()] != [shape.input_count(); 2]
            || [witness.outputs.len(), public_inputs.commitments.len()] != [shape.output_count(); 2]
        {
            return Err(WitnessError::ShapeMismatch { shape });
        }
        let public_scalars = public_inputs.to_scalars();
        let inputs = witness.inputs.iter().zip(&public_inputs.nullifiers);
        let outputs = witness.outputs.iter().zip(&public_inputs.commitments);
        Ok(Self {
            fixed_inputs: from_fn(|index| public_scalars[index]),
            local_root: witness.anchor_opening.local_root.0,
            receipt_root: witness.anchor_opening.receipt_root.0,
            height: witness.anchor_opening.height.into(),
            spend_authority_secret: witness.spend_authority_secret.0,
            nullifier_key: witness.nullifier_key.0,
            inputs: inputs
                .map(|(input, nullifier)| InputAdvice::new(input, nullifier.0.0))
                .collect::<Result<_, _>>()?,
            outputs: outputs
                .map(|(note, commitment)| OutputAdvice::new(note, commitment.0))
                .collect(),
        })
    }
}

impl InputAdvice {
    fn new(input: &InputWitness, nullifier: Scalar) -> Result<Self, WitnessError> {
        let (note, membership) = (&input.note, input.membership.as_ref());
        let (batch_path, batch_root) = expand_path(
            Domain::BatchNode,
            note.compute_commitment(),
            membership.map(|membership| &membership.batch_path),
        )?;
        // A dummy obeys the spend rule too, under a leaf that is in no tree.
        let dummy_leaf = Leaf {
            batch_root,
            source_shard: note.shard,
            accept_mask: AcceptMask::ALL,
        };
        let leaf = membership.map_or(dummy_leaf, |membership| membership.leaf);
        let (tree_path, _) = expand_path(
            Domain::TreeNode,
            leaf.compute_hash(),
            membership.map(|membership| &membership.tree_path),
        )?;
        Ok(Self {
            nullifier,
            value_bits: split_bits(note.value),
            shard_bits: split_bits(note.shard.0),
            owner: note.owner.0,
            refund_owner: note.refund_owner.0,
            rho: note.rho.0,
            blinding: note.blinding.0,
            diversifier: FieldElement::from(input.diversifier).0,
            batch_path,
            source_shard: FieldElement::from(leaf.source_shard).0,
            mask_bits: split_bits(leaf.accept_mask.0),
            tree_path,
        })
    }
}

impl OutputAdvice {
    fn new(note: &Note, commitment: Scalar) -> Self {
        Self {
            commitment,
            value_bits: split_bits(note.value),
            shard_bits: split_bits(note.shard.0),
            owners_hash: poseidon::hash(
                Domain::NoteOwners,
                [note.owner.0, note.refund_owner.0, note.blinding.0],
            ),
        }
    }
}

/// The last element takes all remaining bits, so an `integer` that is too large fails the range
/// check instead of being truncated.
fn split_bits<const N: usize>(integer: impl Into<u128>) -> [Scalar; N] {
    let integer = integer.into();
    from_fn(|index| {
        let rest = (integer >> index) as u64;
        Scalar::from(if index + 1 < N { rest & 1 } else { rest })
    })
}

/// Returns the children of every ancestor of `node`, and the root. A dummy has no `path`.
fn expand_path<const DEPTH: usize>(
    domain: Domain,
    mut node: FieldElement,
    path: Option<&MerklePath>,
) -> Result<(Path<DEPTH>, FieldElement), WitnessError> {
    let dummy_path = MerklePath {
        position: 0,
        siblings: vec![[FieldElement::ZERO; ARITY - 1]; DEPTH],
    };
    let path = path.unwrap_or(&dummy_path);
    if path.siblings.len() != DEPTH {
        return Err(WitnessError::PathDepth {
            depth: path.siblings.len(),
            expected_depth: DEPTH,
        });
    }
    let groups = from_fn(|level| {
        let group = path.get_group(level, node);
        node = FieldElement::hash_elements(domain, group);
        group.map(|child| child.0)
    });
    Ok((groups, node))
}
