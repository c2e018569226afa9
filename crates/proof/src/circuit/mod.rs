//! The transaction circuit, generic over the number of inputs and outputs.

mod advice;
mod gadgets;
mod r1cs;
#[cfg(test)]
mod tests;

use blstrs::Scalar;
use ff::Field;
use shardnote_protocol::{poseidon::Domain, transaction::Shape, witness::Witness};

pub(crate) use advice::Advice;
use advice::{InputAdvice, OutputAdvice};
use r1cs::{Builder, Expression};
pub use r1cs::{Constraint, ConstraintSystem, Terms};
pub(crate) use r1cs::{Evaluation, evaluate_terms};

/// The number of public inputs before the nullifiers.
const FIXED_INPUT_COUNT: usize = 5;

/// The purpose of a constraint. `docs/circuit.md` gives the equations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// TX-5: the proof binds every public input.
    PublicInput,
    /// A Poseidon S-box.
    Hash,
    /// TREE-3: the anchor opens to both roots and the public shard.
    Anchor,
    /// VALUE-1: inputs and the clear input equal outputs and the clear output.
    Balance,
    /// NOTE-1: an input's value has 64 bits.
    InputValueRange,
    /// NOTE-1: an input's shard has 7 bits.
    InputShardRange,
    /// NOTE-3: the public nullifier belongs to the input.
    Nullifier,
    /// TREE-1: each node of a path is a child of the next.
    MerklePath,
    /// INPUT-1: the path ends in a root of the anchor, unless the value is 0.
    Membership,
    /// TREE-2: the accept mask has 128 bits.
    MaskRange,
    /// SPEND-1: reads the mask bit of the note's shard.
    MaskLookup,
    /// SPEND-1: an accepted note is spent on its own shard.
    AcceptedShard,
    /// SPEND-1: an accepted note is spent with its owner's key.
    AcceptedKey,
    /// SPEND-1: a refunded note is spent on its source shard.
    RefundShard,
    /// SPEND-1: a refunded note is spent with its refund owner's key.
    RefundKey,
    /// SPEND-1: a same-shard note is never refunded.
    RefundCrossShard,
    /// NOTE-1: an output's value has 64 bits.
    OutputValueRange,
    /// NOTE-1: an output's shard has 7 bits.
    OutputShardRange,
    /// NOTE-1 and NOTE-2: the public commitment opens to the value, shard and derived `rho`.
    OutputCommitment,
}

/// Why a witness has no proof. No variant holds a private value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WitnessError {
    #[error("the witness's input and output counts do not match shape={shape}")]
    ShapeMismatch { shape: Shape },
    #[error("a Merkle path has depth={depth}; expected {expected_depth}")]
    PathDepth { depth: usize, expected_depth: usize },
    #[error("the witness violates the circuit rules {rules:?}")]
    Unsatisfied { rules: Vec<Rule> },
}

/// The variables that all inputs and outputs of a transaction share.
struct Context {
    shard: Expression,
    local_root: Expression,
    receipt_root: Expression,
    authority_key: Expression,
    nullifier_key: Expression,
}

/// Checks `witness` against every constraint of the circuit, without proving.
pub fn check_witness(witness: &Witness) -> Result<(), WitnessError> {
    evaluate_witness(witness).map(drop)
}

/// Returns the number of public inputs of `shape`, excluding the constant 1.
pub const fn get_public_input_count(shape: Shape) -> usize {
    FIXED_INPUT_COUNT + shape.input_count() + shape.output_count()
}

pub(crate) fn evaluate_witness(witness: &Witness) -> Result<Evaluation, WitnessError> {
    let evaluation = evaluate_advice(&Advice::from_witness(witness)?);
    if !evaluation.violated_rules.is_empty() {
        let rules = evaluation.violated_rules.iter().copied().collect();
        return Err(WitnessError::Unsatisfied { rules });
    }
    Ok(evaluation)
}

pub(crate) fn evaluate_advice(advice: &Advice) -> Evaluation {
    let mut builder = Builder::new(false);
    synthesize_transaction(&mut builder, advice);
    builder.evaluation
}

impl ConstraintSystem {
    /// Returns the constraints of `shape`.
    pub fn new(shape: Shape) -> Self {
        let mut builder = Builder::new(true);
        synthesize_transaction(&mut builder, &Advice::from_fn(shape, || Scalar::ZERO));
        Self {
            public_count: 1 + get_public_input_count(shape),
            variable_count: builder.evaluation.assignment.len(),
            constraints: builder.constraints.expect("the builder records"),
        }
    }
}

fn synthesize_transaction(builder: &mut Builder, advice: &Advice) {
    let [anchor, shard, clear_input, clear_output, _digest] =
        advice.fixed_inputs.map(|value| builder.allocate(value));
    let nullifiers: Vec<_> = (advice.inputs.iter())
        .map(|input| builder.allocate(input.nullifier))
        .collect();
    let commitments: Vec<_> = (advice.outputs.iter())
        .map(|output| builder.allocate(output.commitment))
        .collect();
    let public_count = builder.evaluation.assignment.len();

    let [local_root, receipt_root, height] =
        [advice.local_root, advice.receipt_root, advice.height]
            .map(|value| builder.allocate(value));
    let opened_anchor = builder.hash(
        Domain::Anchor,
        [&local_root, &receipt_root, &shard, &height],
    );
    builder.enforce_equal(Rule::Anchor, &opened_anchor, &anchor);

    // KEY-2: a viewing key holds `ak` but not its preimage.
    let spend_authority_secret = builder.allocate(advice.spend_authority_secret);
    let context = Context {
        shard,
        local_root,
        receipt_root,
        authority_key: builder.hash(Domain::SpendAuthority, [&spend_authority_secret]),
        nullifier_key: builder.allocate(advice.nullifier_key),
    };

    // Each total has at most 17 terms below 2^64, so neither wraps around the modulus.
    let (mut input_total, mut output_total) = (clear_input, clear_output);
    for (input, nullifier) in advice.inputs.iter().zip(&nullifiers) {
        input_total = input_total + &synthesize_input(builder, &context, input, nullifier);
    }
    for (index, (output, commitment)) in advice.outputs.iter().zip(&commitments).enumerate() {
        let index = Expression::from_constant(index as u64);
        let rho = builder.hash(Domain::Rho, [&context.shard, &nullifiers[0], &index]);
        output_total = output_total + &synthesize_output(builder, output, &rho, commitment);
    }
    builder.enforce_equal(Rule::Balance, &input_total, &output_total);
    builder.bind_public_variables(public_count);
}

/// Returns the value of the input.
fn synthesize_input(
    builder: &mut Builder,
    context: &Context,
    input: &InputAdvice,
    nullifier: &Expression,
) -> Expression {
    let value = builder
        .allocate_integer(Rule::InputValueRange, &input.value_bits)
        .value;
    let note_shard = builder.allocate_integer(Rule::InputShardRange, &input.shard_bits);
    let [owner, refund_owner, rho, blinding] =
        [input.owner, input.refund_owner, input.rho, input.blinding]
            .map(|value| builder.allocate(value));
    let owners_hash = builder.hash(Domain::NoteOwners, [&owner, &refund_owner, &blinding]);
    let commitment = builder.hash(
        Domain::NoteCommitment,
        [&value, &note_shard.value, &rho, &owners_hash],
    );
    let derived_nullifier = builder.hash(
        Domain::Nullifier,
        [&context.nullifier_key, &rho, &commitment],
    );
    builder.enforce_equal(Rule::Nullifier, &derived_nullifier, nullifier);

    let batch_root = builder.compute_merkle_root(Domain::BatchNode, commitment, &input.batch_path);
    let source_shard = builder.allocate(input.source_shard);
    let mask = builder.allocate_integer(Rule::MaskRange, &input.mask_bits);
    let leaf = builder.hash(Domain::Leaf, [&batch_root, &source_shard, &mask.value]);
    let root = builder.compute_merkle_root(Domain::TreeNode, leaf, &input.tree_path);
    let root_mismatch = builder.multiply(
        Rule::Membership,
        &(&root - &context.local_root),
        &(&root - &context.receipt_root),
    );
    builder.enforce_zero_product(Rule::Membership, &value, &root_mismatch);

    // SPEND-1: the mask bit of the note's shard selects one shard and one key.
    let diversifier = builder.allocate(input.diversifier);
    let spender = builder.hash(
        Domain::Owner,
        [&context.authority_key, &context.nullifier_key, &diversifier],
    );
    let is_accepted = builder.select_bit(&mask, &note_shard);
    let is_refunded = is_accepted.negate_boolean();
    let shard_difference = &context.shard - &note_shard.value;
    for (rule, condition, difference) in [
        (Rule::AcceptedShard, &is_accepted, &shard_difference),
        (Rule::AcceptedKey, &is_accepted, &(&spender - &owner)),
        (
            Rule::RefundShard,
            &is_refunded,
            &(&context.shard - &source_shard),
        ),
        (Rule::RefundKey, &is_refunded, &(&spender - &refund_owner)),
    ] {
        builder.enforce_zero_product(rule, difference, condition);
    }
    // A refund needs an inverse of the difference. The second constraint only makes it unique.
    let inverse = shard_difference.value.invert().unwrap_or(Scalar::ZERO);
    let inverse = builder.allocate(inverse * is_refunded.value);
    builder.enforce(
        Rule::RefundCrossShard,
        &shard_difference,
        &inverse,
        &is_refunded,
    );
    builder.enforce_zero_product(Rule::RefundCrossShard, &is_accepted, &inverse);
    value
}

/// Returns the value of the output.
fn synthesize_output(
    builder: &mut Builder,
    output: &OutputAdvice,
    rho: &Expression,
    commitment: &Expression,
) -> Expression {
    let value = builder.allocate_integer(Rule::OutputValueRange, &output.value_bits);
    let shard = builder.allocate_integer(Rule::OutputShardRange, &output.shard_bits);
    let owners_hash = builder.allocate(output.owners_hash);
    let derived_commitment = builder.hash(
        Domain::NoteCommitment,
        [&value.value, &shard.value, rho, &owners_hash],
    );
    builder.enforce_equal(Rule::OutputCommitment, &derived_commitment, commitment);
    value.value
}
