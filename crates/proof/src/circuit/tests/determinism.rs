//! No variable is under-constrained.

use super::*;

/// Returns the private variables that can take another value while all others keep theirs.
fn find_unconstrained_variables(system: &ConstraintSystem, assignment: &[Scalar]) -> Vec<usize> {
    let mut rows_by_variable = vec![Vec::new(); system.variable_count];
    for row in &system.constraints {
        for (variable, _) in row.terms.iter().flatten() {
            rows_by_variable[*variable as usize].push(row);
        }
    }
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let mut assignment = assignment.to_vec();
    let is_unconstrained = |variable: &usize| {
        let original = assignment[*variable];
        // A bit flip, the other square root, a neighbour and an arbitrary value.
        let mutations = [
            Scalar::ONE - original,
            -original,
            original + Scalar::ONE,
            Scalar::random(rng),
        ];
        let is_free = (mutations.into_iter().filter(|value| *value != original)).any(|value| {
            assignment[*variable] = value;
            (rows_by_variable[*variable].iter()).all(|row| is_satisfied(row, &assignment))
        });
        assignment[*variable] = original;
        is_free
    };
    (system.public_count..system.variable_count)
        .filter(is_unconstrained)
        .collect()
}

/// Counts the variables that no constraint defines as a product of earlier variables.
fn count_free_variables(system: &ConstraintSystem) -> usize {
    let mut defined_variables = BTreeSet::new();
    for Constraint {
        terms: [left, right, product],
        ..
    } in &system.constraints
    {
        if let [(variable, coefficient)] = product.as_slice()
            && *coefficient == Scalar::ONE
            && left
                .iter()
                .chain(right)
                .all(|(factor, _)| factor < variable)
        {
            defined_variables.insert(*variable);
        }
    }
    system.variable_count - defined_variables.len()
}

#[test]
fn mutating_any_private_variable_violates_a_constraint() {
    let scenarios = Shape::ALL.map(SpendScenario::new).into_iter();
    let scenarios = scenarios.chain([create_mint_scenario(), create_refund_scenario()]);
    for witness in scenarios.map(build_witness).chain([build_dummy_witness()]) {
        let assignment = &evaluate_witness(&witness).unwrap().assignment;
        let system = &SYSTEMS[witness.shape as usize];
        assert_eq!(find_unconstrained_variables(system, assignment), [0; 0]);
    }
}

/// Stronger than single mutations: once the advice is fixed, no set of variables can change.
#[test]
fn advice_determines_all_other_variables() {
    for shape in Shape::ALL {
        let mut advice_count = 0;
        Advice::from_fn(shape, || {
            advice_count += 1;
            Scalar::ZERO
        });
        // The constant 1, and the inverse that `Rule::RefundCrossShard` fixes for each input.
        let expected_count = advice_count + 1 + shape.input_count();
        assert_eq!(
            count_free_variables(&SYSTEMS[shape as usize]),
            expected_count
        );
    }
}

#[test]
fn both_checks_detect_a_removed_constraint() {
    let witness = build_witness(SpendScenario::new(Shape::Pay));
    let assignment = &evaluate_witness(&witness).unwrap().assignment;
    let complete = &SYSTEMS[Shape::Pay as usize];
    let remove_last_row = |rule| {
        let mut system = complete.clone();
        let index = system.constraints.iter().rposition(|row| row.rule == rule);
        system.constraints.remove(index.unwrap());
        system
    };
    let system = remove_last_row(Rule::RefundCrossShard);
    assert_eq!(find_unconstrained_variables(&system, assignment).len(), 1);
    let system = remove_last_row(Rule::Hash);
    assert_eq!(
        count_free_variables(&system),
        count_free_variables(complete) + 1
    );
}
