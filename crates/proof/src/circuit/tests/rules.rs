//! For each rule outside SPEND-1, a witness that violates only that rule.

use shardnote_protocol::{field::FieldElement, note::Nullifier};

use super::*;

/// Calls `check` with a valid witness of each shape, once for each index below `get_count`.
fn check_every_index(get_count: fn(Shape) -> usize, check: impl Fn(Witness, usize)) {
    for shape in Shape::ALL {
        let witness = build_witness(SpendScenario::new(shape));
        (0..get_count(shape)).for_each(|index| check(witness.clone(), index));
    }
}

/// Makes a bit non-boolean and keeps the integer that `bits` represent.
fn move_weight_down(bits: &mut [Scalar], index: usize) {
    bits[index] += Scalar::from(4);
    bits[index + 1] -= Scalar::from(2);
}

/// Commits to an output whose value may be any field element.
fn set_output_value(advice: &mut Advice, witness: &Witness, index: usize, value: Scalar) {
    let (output, note) = (&mut advice.outputs[index], &witness.outputs[index]);
    output.value_bits.fill(Scalar::ZERO);
    output.value_bits[0] = value;
    let shard = FieldElement::from(note.shard).0;
    let fields = [value, shard, note.rho.0, output.owners_hash];
    output.commitment = poseidon::hash(Domain::NoteCommitment, fields);
}

/// VALUE-1
#[test]
fn rejects_unbalanced_values() {
    check_every_index(Shape::output_count, |mut witness, index| {
        witness.outputs[index].value += 1;
        recompute_public_inputs(&mut witness);
        assert_witness_violates(&witness, &[Rule::Balance]);
    });
    let mut witness = build_dummy_witness();
    witness.public_inputs.clear_output += 1;
    assert_witness_violates(&witness, &[Rule::Balance]);
}

/// VALUE-1 holds over the integers: the outputs may not wrap around 2^64 or the modulus.
#[test]
fn rejects_value_overflow() {
    let witness = build_witness(SpendScenario::new(Shape::Pay));
    let total = witness.outputs[0].value + witness.outputs[1].value;

    let mut wrapped = witness.clone();
    wrapped.outputs[0].value = u64::MAX;
    wrapped.outputs[1].value = total + 1;
    recompute_public_inputs(&mut wrapped);
    assert_witness_violates(&wrapped, &[Rule::Balance]);

    let mut advice = Advice::from_witness(&witness).unwrap();
    set_output_value(&mut advice, &witness, 0, -Scalar::from(1_000_000));
    set_output_value(&mut advice, &witness, 1, Scalar::from(total + 1_000_000));
    assert_violates(&advice, &[Rule::OutputValueRange]);
}

/// NOTE-1
#[test]
fn rejects_output_value_of_65_bits() {
    let mut witness = build_dummy_witness();
    witness.public_inputs.clear_input = u64::MAX;
    witness.public_inputs.clear_output = 0;
    witness.outputs[0].value = u64::MAX;
    witness.outputs[1].value = 0;
    recompute_public_inputs(&mut witness);
    let mut advice = Advice::from_witness(&witness).unwrap();
    assert_violates(&advice, &[]);

    let [_, _, clear_input, _, _] = &mut advice.fixed_inputs;
    *clear_input += Scalar::ONE;
    set_output_value(
        &mut advice,
        &witness,
        0,
        Scalar::from(u64::MAX) + Scalar::ONE,
    );
    assert_violates(&advice, &[Rule::OutputValueRange]);
}

/// NOTE-1
#[test]
fn rejects_output_shard_of_8_bits() {
    check_every_index(Shape::output_count, |mut witness, index| {
        witness.outputs[index].shard = ShardId(128);
        recompute_public_inputs(&mut witness);
        assert_witness_violates(&witness, &[Rule::OutputShardRange]);
    });
}

/// NOTE-1 and TREE-2. The shard and mask bits are the circuit's only selectors.
#[test]
fn rejects_each_non_boolean_bit() {
    type GetBits = fn(&mut Advice) -> &mut [Scalar];
    let cases: [(Rule, GetBits); 5] = [
        (Rule::InputValueRange, |advice| {
            &mut advice.inputs[1].value_bits
        }),
        (Rule::InputShardRange, |advice| {
            &mut advice.inputs[1].shard_bits
        }),
        (Rule::MaskRange, |advice| {
            &mut advice.inputs[1].mask_bits[1..]
        }),
        (Rule::OutputValueRange, |advice| {
            &mut advice.outputs[1].value_bits
        }),
        (Rule::OutputShardRange, |advice| {
            &mut advice.outputs[1].shard_bits
        }),
    ];
    let valid = build_advice(SpendScenario::new(Shape::Pay));
    for (rule, get_bits) in cases {
        let bit_count = get_bits(&mut valid.clone()).len();
        for index in 0..bit_count - 1 {
            let mut advice = valid.clone();
            move_weight_down(get_bits(&mut advice), index);
            let assignment = &evaluate_advice(&advice).assignment;
            let constraints = get_system(&advice).constraints.iter();
            let violated_count = constraints
                .filter(|row| row.rule == rule && !is_satisfied(row, assignment))
                .count();
            assert_eq!(violated_count, 2, "{rule:?} at index={index}");
            if index == 0 {
                assert_violates(&advice, &[rule]);
            }
        }
    }
}

/// NOTE-1
#[test]
fn rejects_commitment_to_other_value_or_shard() {
    check_every_index(Shape::output_count, |mut witness, index| {
        let mut note = witness.outputs[index].clone();
        match index % 2 {
            0 => note.value += 1,
            _ => note.shard = OTHER,
        }
        witness.public_inputs.commitments[index] = note.compute_commitment();
        assert_witness_violates(&witness, &[Rule::OutputCommitment]);
    });
}

/// NOTE-2: two outputs with one `rho` could share a nullifier.
#[test]
fn rejects_rho_of_other_shard_nullifier_or_index() {
    let valid = build_witness(SpendScenario::new(Shape::Pay));
    let (shard, nullifiers) = (valid.public_inputs.shard, &valid.public_inputs.nullifiers);
    for rho in [
        derive_rho(OTHER, nullifiers[0], 1),
        derive_rho(shard, nullifiers[1], 1),
        derive_rho(shard, nullifiers[0], 0),
    ] {
        let mut witness = valid.clone();
        witness.outputs[1].rho = rho;
        witness.public_inputs.commitments[1] = witness.outputs[1].compute_commitment();
        assert_witness_violates(&witness, &[Rule::OutputCommitment]);
    }
}

/// INPUT-1 and TREE-3
#[test]
fn rejects_wrong_anchor_opening_with_only_dummy_inputs() {
    let valid = build_dummy_witness();
    let edits: [fn(&mut Witness); 4] = [
        |witness| witness.anchor_opening.local_root = FieldElement::ZERO,
        |witness| witness.anchor_opening.receipt_root = FieldElement::ZERO,
        |witness| witness.anchor_opening.height += 1,
        |witness| {
            witness.anchor_opening.shard = OTHER;
            witness.public_inputs.anchor = witness.anchor_opening.compute_anchor();
        },
    ];
    for edit in edits {
        let mut witness = valid.clone();
        edit(&mut witness);
        assert_witness_violates(&witness, &[Rule::Anchor]);
    }
}

/// INPUT-1
#[test]
fn rejects_input_with_value_but_without_membership() {
    check_every_index(Shape::input_count, |mut witness, index| {
        witness.inputs[index].membership = None;
        assert_witness_violates(&witness, &[Rule::Membership]);
    });
}

/// INPUT-1: the path is genuine, but belongs to a note of lower value.
#[test]
fn rejects_note_that_is_not_in_its_batch() {
    check_every_index(Shape::input_count, |mut witness, index| {
        let genuine_path = Advice::from_witness(&witness).unwrap().inputs[index].batch_path;
        witness.inputs[index].note.value += 1;
        witness.outputs[0].value += 1;
        recompute_public_inputs(&mut witness);
        let mut advice = Advice::from_witness(&witness).unwrap();
        advice.inputs[index].batch_path = genuine_path;
        assert_violates(&advice, &[Rule::MerklePath]);
    });
}

/// TREE-1: the children of the root are genuine, but a node below them is replaced.
#[test]
fn rejects_break_at_each_level_of_a_path() {
    let valid = build_advice(create_mint_scenario());
    let InputAdvice {
        batch_path,
        tree_path,
        ..
    } = &valid.inputs[0];
    for level in 0..batch_path.len() + tree_path.len() - 1 {
        let mut advice = valid.clone();
        let input = &mut advice.inputs[0];
        let mut groups = input.batch_path.iter_mut().chain(&mut input.tree_path);
        groups.nth(level).unwrap().rotate_left(1);
        assert_violates(&advice, &[Rule::MerklePath]);
    }
}

/// NOTE-3
#[test]
fn rejects_wrong_nullifier() {
    check_every_index(Shape::input_count, |mut witness, index| {
        let public_inputs = &mut witness.public_inputs;
        public_inputs.nullifiers[index] = Nullifier(FieldElement::from(7_u64));
        for (output_index, note) in witness.outputs.iter_mut().enumerate() {
            note.rho = derive_rho(
                public_inputs.shard,
                public_inputs.nullifiers[0],
                output_index,
            );
            public_inputs.commitments[output_index] = note.compute_commitment();
        }
        assert_witness_violates(&witness, &[Rule::Nullifier]);
    });
}

/// INPUT-1: a dummy that could choose its nullifier would block another member's note.
#[test]
fn rejects_dummy_with_wrong_nullifier_or_owner() {
    let mut witness = build_dummy_witness();
    witness.public_inputs.nullifiers[1] = Nullifier(FieldElement::from(7_u64));
    assert_witness_violates(&witness, &[Rule::Nullifier]);

    witness.inputs[1].note.owner = FieldElement::from(7_u64);
    recompute_public_inputs(&mut witness);
    assert_witness_violates(&witness, &[Rule::AcceptedKey]);
}

/// NULL-1: both inputs must show the same nullifier, which the verifier then rejects.
#[test]
fn one_note_in_two_inputs_has_no_second_nullifier() {
    let mut witness = build_witness(SpendScenario::new(Shape::Pay));
    witness.public_inputs.clear_input += witness.inputs[1].note.value;
    witness.public_inputs.clear_output += witness.inputs[0].note.value;
    witness.inputs[1] = witness.inputs[0].clone();
    assert_witness_violates(&witness, &[Rule::Nullifier]);
}

/// KEY-2: another `nk` would give a spent note a fresh nullifier.
#[test]
fn rejects_other_nullifier_key() {
    let mut witness = build_witness(SpendScenario::new(Shape::Pay));
    witness.nullifier_key = FieldElement::from(7_u64);
    recompute_public_inputs(&mut witness);
    assert_witness_violates(&witness, &[Rule::AcceptedKey]);
}

/// KEY-2: a viewing key holds `ak` and `nk`, but not `ask`.
#[test]
fn rejects_spending_with_viewing_key() {
    for (scenario, rule) in [
        (create_mint_scenario(), Rule::AcceptedKey),
        (create_refund_scenario(), Rule::RefundKey),
    ] {
        let mut advice = build_advice(scenario);
        advice.spend_authority_secret =
            poseidon::hash(Domain::SpendAuthority, [advice.spend_authority_secret]);
        assert_violates(&advice, &[rule]);
    }
}

/// The prover claims another nullifier and adjusts the last S-box of its hash to match.
#[test]
fn rejects_forged_sbox_output() {
    let mut advice = build_advice(SpendScenario::new(Shape::Pay));
    advice.inputs[1].nullifier += Scalar::ONE;
    let system = get_system(&advice);
    let mut assignment = evaluate_advice(&advice).assignment.clone();
    let row = (system.constraints.iter()).rfind(|row| row.rule == Rule::Nullifier);
    let (variable, coefficient) = *row.unwrap().terms[0].last().unwrap();
    assignment[variable as usize] += coefficient.invert().unwrap();
    assert_eq!(find_violated_rules(system, &assignment), [Rule::Hash]);
}
