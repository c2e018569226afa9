//! Phase 2: the key of one circuit, and its own secret `delta`. `gamma` is 1.

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use group::{CurveAffine, Group};
use shardnote_protocol::transaction::Shape;
use zeroize::Zeroizing;

use super::phase_one::Powers;
use super::points::{Points, have_same_ratio};
use crate::{
    circuit::{ConstraintSystem, Terms, evaluate_terms},
    curve::{Point, compute_msm},
    domain::{EvaluationDomain, compute_powers, invert_nonzero},
    keys::{ProvingKey, VerifyingKey},
};

/// The fields of a [`ProvingKey`] that depend on the circuit.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Queries {
    /// One point.
    pub(super) delta: Points<G2Affine>,
    pub(super) input_query: Points<G1Affine>,
    pub(super) a_query: Points<G1Affine>,
    pub(super) b_query: Points<G2Affine>,
    pub(super) c_query: Points<G1Affine>,
}

/// The Lagrange polynomials of one domain, evaluated at the secrets of [`Powers`].
pub(super) struct LagrangeBases {
    g1: Points<G1Affine>,
    g2: Points<G2Affine>,
    alpha_g1: Points<G1Affine>,
    beta_g1: Points<G1Affine>,
}

impl LagrangeBases {
    pub(super) fn new(powers: &Powers, domain: &EvaluationDomain) -> Self {
        fn transform<P: Point>(powers: &[P], domain: &EvaluationDomain) -> Points<P> {
            let basis = domain.interpolate(powers[..domain.size].iter().map(P::to_curve).collect());
            Points::from_fn(domain.size, |index| basis[index])
        }
        Self {
            g1: transform(&powers.tau_g1, domain),
            g2: transform(&powers.tau_g2, domain),
            alpha_g1: transform(&powers.alpha_tau_g1, domain),
            beta_g1: transform(&powers.beta_tau_g1, domain),
        }
    }
}

impl Queries {
    /// Returns the key of `system` in which `delta` is 1.
    pub(super) fn new(system: &ConstraintSystem, powers: &Powers, bases: &LagrangeBases) -> Self {
        // For each variable and side: (constraint index, coefficient).
        let mut columns = vec![[Terms::new(), Terms::new(), Terms::new()]; system.variable_count];
        for (row, constraint) in system.constraints.iter().enumerate() {
            for (side, terms) in constraint.terms.iter().enumerate() {
                for (variable, coefficient) in terms {
                    columns[*variable as usize][side].push((row as u32, *coefficient));
                }
            }
        }
        let combine = |variable: usize| {
            let sides = [&bases.beta_g1, &bases.alpha_g1, &bases.g1].into_iter();
            let terms = sides.zip(&columns[variable]);
            G1Affine::sum_products(terms.flat_map(|(basis, column)| list_terms(basis, column)))
        };
        let domain_size = bases.g1.len();
        let private_count = system.variable_count - system.public_count;
        Self {
            delta: Points(vec![G2Affine::generator()]),
            input_query: Points::from_fn(system.public_count, combine),
            a_query: Points::from_fn(system.variable_count, |variable| {
                G1Affine::sum_products(list_terms(&bases.g1, &columns[variable][0]))
            }),
            b_query: Points::from_fn(system.variable_count, |variable| {
                G2Affine::sum_products(list_terms(&bases.g2, &columns[variable][1]))
            }),
            c_query: Points::from_fn(private_count + domain_size - 1, |index| {
                match index.checked_sub(private_count) {
                    None => combine(system.public_count + index),
                    Some(power) => {
                        powers.tau_g1[domain_size + power].to_curve() - powers.tau_g1[power]
                    }
                }
            }),
        }
    }

    pub(super) fn apply_secret(&mut self, delta: &Scalar) {
        let inverse = Zeroizing::new(invert_nonzero(*delta));
        self.delta.scale(|_| *delta);
        self.c_query.scale(|_| *inverse);
    }

    /// Tells whether this is the key of `system` for `powers` and the secret behind `delta_g1`.
    ///
    /// It compares one random combination of all variables, so it needs FFTs only of scalars.
    pub(super) fn is_valid(
        &self,
        system: &ConstraintSystem,
        powers: &Powers,
        delta_g1: G1Affine,
    ) -> bool {
        let domain = EvaluationDomain::new(system.constraints.len());
        let (size, variable_count) = (domain.size, system.variable_count);
        let weight_count = variable_count + size - 1;
        if [self.a_query.len(), self.b_query.len()] != [variable_count; 2]
            || [self.delta.len(), self.input_query.len()] != [1, system.public_count]
            || self.c_query.len() != weight_count - system.public_count
        {
            return false;
        }
        let weights = compute_powers(Scalar::ONE, Scalar::random(&mut rand::rng()), weight_count);
        let (variable_weights, quotient_weights) = weights.split_at(variable_count);
        let (input_weights, c_weights) = weights.split_at(system.public_count);
        let [u, v, w] = [0, 1, 2].map(|side| {
            let rows = system.constraints.iter();
            let mut values: Vec<_> = rows
                .map(|row| evaluate_terms(&row.terms[side], &weights))
                .collect();
            values.resize(size, Scalar::ZERO);
            domain.interpolate(values)
        });
        // The coefficients of `w + quotient * (x^size - 1)`.
        let mut coefficients = [&w, quotient_weights].concat();
        for (coefficient, weight) in coefficients.iter_mut().zip(quotient_weights) {
            *coefficient -= weight;
        }
        let expected_c = compute_msm(&powers.beta_tau_g1[..size], &u)
            + compute_msm(&powers.alpha_tau_g1[..size], &v)
            + compute_msm(&powers.tau_g1[..coefficients.len()], &coefficients)
            - compute_msm(&self.input_query, input_weights);

        let delta_ratio = [G2Projective::generator(), self.delta[0].into()];
        have_same_ratio([G1Projective::generator(), delta_g1.into()], delta_ratio)
            && have_same_ratio(
                [compute_msm(&self.c_query, c_weights), expected_c],
                delta_ratio,
            )
            && compute_msm(&self.a_query, variable_weights)
                == compute_msm(&powers.tau_g1[..size], &u)
            && compute_msm(&self.b_query, variable_weights)
                == compute_msm(&powers.tau_g2[..size], &v)
    }

    pub(super) fn to_proving_key(&self, shape: Shape, powers: &Powers) -> ProvingKey {
        ProvingKey {
            verifying_key: VerifyingKey {
                shape,
                alpha: [powers.alpha_tau_g1[0]].into_iter().collect(),
                beta: powers.beta_g2[0],
                gamma: G2Affine::generator(),
                delta: self.delta[0],
                input_query: self.input_query.iter().copied().collect(),
            },
            a_query: self.a_query.to_vec(),
            b_query: self.b_query.to_vec(),
            c_query: self.c_query.to_vec(),
        }
    }
}

fn list_terms<'a, P>(
    basis: &'a [P],
    column: &'a Terms,
) -> impl Iterator<Item = (&'a P, &'a Scalar)> {
    (column.iter()).map(|(row, coefficient)| (&basis[*row as usize], coefficient))
}
