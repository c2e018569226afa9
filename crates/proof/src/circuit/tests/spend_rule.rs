//! Rule SPEND-1.

use rayon::prelude::*;
use shardnote_protocol::{field::FieldElement, settlement::Leaf};

use super::*;

/// The ledger's property tests use `Leaf::get_spender` in place of the circuit.
#[test]
fn circuit_is_satisfiable_exactly_when_get_spender_allows() {
    let mut scenarios = Vec::new();
    let shards = [SOURCE, DESTINATION, OTHER];
    let select_shards = |bits: usize| {
        let selected = (0..shards.len()).filter(|index| bits >> index & 1 == 1);
        selected.fold(AcceptMask::NONE, |mask, index| {
            mask.with_shard(shards[index])
        })
    };
    // The source is fixed, because only equality between the three shards matters.
    for tree in [TreeKind::Local, TreeKind::Receipt] {
        for accept_mask in (0..8).map(select_shards) {
            for note_shard in [SOURCE, DESTINATION] {
                for spending_shard in shards {
                    let spenders = [Some(Spender::Owner), Some(Spender::RefundOwner), None];
                    scenarios.extend(spenders.map(|spender| SpendScenario {
                        shape: Shape::Pay,
                        tree,
                        source_shard: SOURCE,
                        accept_mask,
                        note_shard,
                        spending_shard,
                        spender,
                    }));
                }
            }
        }
    }
    let valid_scenarios = scenarios.par_iter().filter(|scenario| {
        let leaf = Leaf {
            batch_root: FieldElement::ZERO,
            source_shard: scenario.source_shard,
            accept_mask: scenario.accept_mask,
        };
        let is_allowed = (scenario.spender).is_some_and(|spender| {
            leaf.get_spender(scenario.note_shard) == Some((scenario.spending_shard, spender))
        });
        let result = check_witness(&build_witness(**scenario));
        assert_eq!(result.is_ok(), is_allowed, "{scenario:?}");
        is_allowed
    });
    // In each tree: 8 masks for a receipt, and the 4 with the source's bit for a same-shard note.
    assert_eq!(valid_scenarios.count(), 2 * (8 + 4));
}

#[test]
fn mask_lookup_reads_the_bit_of_every_shard() {
    let to_bits = |integer: u128, bit_count| -> Vec<_> {
        (0..bit_count)
            .map(|index| Scalar::from((integer >> index) as u64 & 1))
            .collect()
    };
    for shard in 0..128 {
        for (mask, expected) in [(1 << shard, Scalar::ONE), (!(1 << shard), Scalar::ZERO)] {
            let mut builder = Builder::new(false);
            let mask = builder.allocate_integer(Rule::MaskRange, &to_bits(mask, 128));
            let index = builder.allocate_integer(Rule::InputShardRange, &to_bits(shard, 7));
            let bit = builder.select_bit(&mask, &index);
            assert_eq!(
                evaluate_terms(&bit.terms, &builder.evaluation.assignment),
                expected
            );
        }
    }
}

#[test]
fn rejects_spending_receipt_on_wrong_shard() {
    for spending_shard in [SOURCE, OTHER] {
        let scenario = SpendScenario {
            spending_shard,
            ..create_mint_scenario()
        };
        assert_violates(&build_advice(scenario), &[Rule::AcceptedShard]);
    }
}

#[test]
fn rejects_accepted_receipt_spent_by_payer_on_destination() {
    let scenario = SpendScenario {
        spender: Some(Spender::RefundOwner),
        ..create_mint_scenario()
    };
    assert_violates(&build_advice(scenario), &[Rule::AcceptedKey]);
}

#[test]
fn rejects_refunding_accepted_receipt() {
    let advice = build_advice(SpendScenario {
        accept_mask: create_mint_scenario().accept_mask,
        ..create_refund_scenario()
    });
    assert_violates(&advice, &[Rule::AcceptedShard, Rule::AcceptedKey]);

    // The prover now also clears the result of each look-up, and supplies the refund's inverse.
    let system = get_system(&advice);
    let mut assignment = evaluate_advice(&advice).assignment.clone();
    for [first, second] in system.constraints.array_windows() {
        if first.rule == Rule::MaskLookup && second.rule != Rule::MaskLookup {
            assignment[first.terms[2][0].0 as usize] -= Scalar::ONE;
        }
        if first.rule == Rule::RefundCrossShard && second.rule == Rule::RefundCrossShard {
            let inverse = evaluate_terms(&first.terms[0], &assignment)
                .invert()
                .unwrap();
            assignment[first.terms[1][0].0 as usize] = inverse;
        }
    }
    assert_eq!(find_violated_rules(system, &assignment), [Rule::MaskLookup]);
}

#[test]
fn rejects_minting_refunded_receipt() {
    let scenario = SpendScenario {
        accept_mask: create_refund_scenario().accept_mask,
        ..create_mint_scenario()
    };
    // The difference of the shards is 0 on the destination, so it has no inverse either.
    let expected_rules = [Rule::RefundShard, Rule::RefundKey, Rule::RefundCrossShard];
    assert_violates(&build_advice(scenario), &expected_rules);
}

#[test]
fn rejects_refund_on_third_shard() {
    let scenario = SpendScenario {
        spending_shard: OTHER,
        ..create_refund_scenario()
    };
    assert_violates(&build_advice(scenario), &[Rule::RefundShard]);
}

#[test]
fn rejects_refund_to_payee() {
    let scenario = SpendScenario {
        spender: Some(Spender::Owner),
        ..create_refund_scenario()
    };
    assert_violates(&build_advice(scenario), &[Rule::RefundKey]);
}

#[test]
fn rejects_refunding_from_local_tree() {
    let scenario = SpendScenario {
        tree: TreeKind::Local,
        accept_mask: AcceptMask::ALL,
        ..create_refund_scenario()
    };
    let mut advice = build_advice(scenario);
    assert_violates(&advice, &[Rule::AcceptedShard, Rule::AcceptedKey]);

    // With a cleared bit the spend rule holds, but the leaf is not in the tree.
    for input in &mut advice.inputs {
        input.mask_bits[usize::from(DESTINATION.0)] = Scalar::ZERO;
    }
    assert_violates(&advice, &[Rule::MerklePath]);
}

/// MASK-3 keeps the root from clearing this bit; the circuit does not rely on that.
#[test]
fn rejects_refunding_same_shard_note_under_cleared_source_bit() {
    let scenario = SpendScenario {
        accept_mask: AcceptMask::NONE,
        note_shard: SOURCE,
        ..create_refund_scenario()
    };
    assert_violates(&build_advice(scenario), &[Rule::RefundCrossShard]);
}
