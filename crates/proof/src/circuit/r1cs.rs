//! A rank-1 constraint system that is evaluated while it is built.
//!
//! Variable 0 is the constant 1. The public inputs follow it, then the private variables.

use std::collections::BTreeSet;
use std::ops::{Add, Mul, Sub};

use blstrs::Scalar;
use ff::Field;
use rayon::prelude::*;
use shardnote_protocol::digest::Digest;
use zeroize::ZeroizeOnDrop;

use super::Rule;

/// A linear combination, as (variable index, coefficient). An index may repeat.
pub type Terms = Vec<(u32, Scalar)>;

/// The equation `terms[0] * terms[1] = terms[2]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Constraint {
    pub rule: Rule,
    pub terms: [Terms; 3],
}

/// All constraints of one circuit shape.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConstraintSystem {
    /// The number of public variables, including the constant 1.
    pub public_count: usize,
    pub variable_count: usize,
    pub constraints: Vec<Constraint>,
}

/// The values of all variables and constraints for one witness.
#[derive(Default, ZeroizeOnDrop)]
pub(crate) struct Evaluation {
    pub(crate) assignment: Vec<Scalar>,
    /// For each of the three linear combinations, its value in every constraint.
    pub(crate) columns: [Vec<Scalar>; 3],
    #[zeroize(skip)]
    pub(crate) violated_rules: BTreeSet<Rule>,
}

/// A linear combination together with its value.
#[derive(Clone)]
pub(super) struct Expression {
    pub(super) value: Scalar,
    pub(super) terms: Terms,
}

/// Collects variables and constraints.
pub(super) struct Builder {
    pub(super) evaluation: Evaluation,
    /// `None` while proving, which needs only the values.
    pub(super) constraints: Option<Vec<Constraint>>,
}

/// Returns the value of `terms` under `assignment`.
pub(crate) fn evaluate_terms(terms: &Terms, assignment: &[Scalar]) -> Scalar {
    (terms.iter())
        .map(|(variable, coefficient)| assignment[*variable as usize] * coefficient)
        .sum()
}

impl ConstraintSystem {
    /// Hashes everything on which the keys depend.
    pub(crate) fn compute_digest(&self) -> Digest {
        let row_digests = self.constraints.par_iter().map(|row| {
            let terms = row.terms.each_ref().map(|terms| {
                Vec::from_iter(
                    terms
                        .iter()
                        .map(|(index, term)| (*index, term.to_bytes_le())),
                )
            });
            Digest::from_value("shardnote 1 constraint", &terms)
        });
        let contents = (
            self.public_count,
            self.variable_count,
            row_digests.collect::<Vec<_>>(),
        );
        Digest::from_value("shardnote 1 constraint system", &contents)
    }
}

impl Expression {
    pub(super) fn from_constant(value: impl Into<Scalar>) -> Self {
        let value = value.into();
        Self {
            value,
            terms: vec![(0, value)],
        }
    }

    pub(super) fn zero() -> Self {
        Self {
            value: Scalar::ZERO,
            terms: Vec::new(),
        }
    }

    pub(super) fn is_constant(&self) -> bool {
        self.terms.iter().all(|(index, _)| *index == 0)
    }

    /// Returns `1 - self`, the negation of a boolean.
    pub(super) fn negate_boolean(&self) -> Self {
        &Self::from_constant(1) - self
    }
}

impl Add<&Expression> for Expression {
    type Output = Self;

    fn add(mut self, other: &Self) -> Self {
        self.value += other.value;
        self.terms.extend(&other.terms);
        self
    }
}

impl Sub for &Expression {
    type Output = Expression;

    fn sub(self, other: Self) -> Expression {
        other * -Scalar::ONE + self
    }
}

impl Mul<Scalar> for &Expression {
    type Output = Expression;

    fn mul(self, factor: Scalar) -> Expression {
        let terms = self.terms.iter();
        Expression {
            value: self.value * factor,
            terms: terms.map(|(index, term)| (*index, term * factor)).collect(),
        }
    }
}

impl Builder {
    pub(super) fn new(records_constraints: bool) -> Self {
        let mut builder = Self {
            evaluation: Evaluation::default(),
            constraints: records_constraints.then(Vec::new),
        };
        builder.allocate(Scalar::ONE);
        builder
    }

    /// Allocates an unconstrained variable.
    pub(super) fn allocate(&mut self, value: Scalar) -> Expression {
        self.evaluation.assignment.push(value);
        self.get_variable(self.evaluation.assignment.len() - 1)
    }

    /// Adds `x * 0 = 0` for each of the first `public_count` variables. That gives each an
    /// independent polynomial, so a proof binds it even if no other constraint uses it.
    pub(super) fn bind_public_variables(&mut self, public_count: usize) {
        for index in 0..public_count {
            let variable = self.get_variable(index);
            self.enforce_zero_product(Rule::PublicInput, &variable, &Expression::zero());
        }
    }

    fn get_variable(&self, index: usize) -> Expression {
        Expression {
            value: self.evaluation.assignment[index],
            terms: vec![(index as u32, Scalar::ONE)],
        }
    }

    /// Enforces `left * right = product`.
    pub(super) fn enforce(
        &mut self,
        rule: Rule,
        left: &Expression,
        right: &Expression,
        product: &Expression,
    ) {
        if left.value * right.value != product.value {
            self.evaluation.violated_rules.insert(rule);
        }
        let expressions = [left, right, product];
        for (column, expression) in self.evaluation.columns.iter_mut().zip(expressions) {
            column.push(expression.value);
        }
        if let Some(constraints) = &mut self.constraints {
            let terms = expressions.map(|expression| expression.terms.clone());
            constraints.push(Constraint { rule, terms });
        }
    }

    /// Enforces that `left` or `right` is 0.
    pub(super) fn enforce_zero_product(
        &mut self,
        rule: Rule,
        left: &Expression,
        right: &Expression,
    ) {
        self.enforce(rule, left, right, &Expression::zero());
    }

    pub(super) fn enforce_equal(&mut self, rule: Rule, left: &Expression, right: &Expression) {
        self.enforce(rule, left, &Expression::from_constant(1), right);
    }

    /// Allocates a variable that is constrained to `left * right`.
    pub(super) fn multiply(
        &mut self,
        rule: Rule,
        left: &Expression,
        right: &Expression,
    ) -> Expression {
        let product = self.allocate(left.value * right.value);
        self.enforce(rule, left, right, &product);
        product
    }
}
