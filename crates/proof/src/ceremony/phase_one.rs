//! Phase 1: powers of `tau`, which all circuits share.

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use group::{CurveAffine, Group};
use zeroize::Zeroizing;

use super::contribution::Secrets;
use super::points::{Points, have_same_ratio};
use crate::{
    curve::{Point, compute_msm},
    domain::compute_powers,
};

/// `n` is the size of the largest circuit's domain.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Powers {
    /// `tau^i` for `i < 2n - 1`.
    pub(super) tau_g1: Points<G1Affine>,
    /// `tau^i` for `i < n`.
    pub(super) tau_g2: Points<G2Affine>,
    /// `alpha * tau^i` for `i < n`.
    pub(super) alpha_tau_g1: Points<G1Affine>,
    /// `beta * tau^i` for `i < n`.
    pub(super) beta_tau_g1: Points<G1Affine>,
    /// One point.
    pub(super) beta_g2: Points<G2Affine>,
}

impl Powers {
    /// Returns the powers in which every secret is 1.
    pub(super) fn new(domain_size: usize) -> Self {
        let g1_points = |count| Points(vec![G1Affine::generator(); count]);
        let g2_points = |count| Points(vec![G2Affine::generator(); count]);
        Self {
            tau_g1: g1_points(2 * domain_size - 1),
            tau_g2: g2_points(domain_size),
            alpha_tau_g1: g1_points(domain_size),
            beta_tau_g1: g1_points(domain_size),
            beta_g2: g2_points(1),
        }
    }

    pub(super) fn apply_secrets(&mut self, secrets: &Secrets) {
        let [tau, alpha, beta] = &**secrets;
        let powers = Zeroizing::new(compute_powers(Scalar::ONE, *tau, self.tau_g1.len()));
        self.tau_g1.scale(|index| powers[index]);
        self.tau_g2.scale(|index| powers[index]);
        self.alpha_tau_g1.scale(|index| powers[index] * alpha);
        self.beta_tau_g1.scale(|index| powers[index] * beta);
        self.beta_g2.scale(|_| *beta);
    }

    /// Tells whether these are the powers of the secrets behind `running_points`.
    pub(super) fn is_valid(&self, domain_size: usize, running_points: &[G1Affine; 3]) -> bool {
        let g1_lists = [&self.tau_g1, &self.alpha_tau_g1, &self.beta_tau_g1];
        if g1_lists.map(|points| points.len()) != [2 * domain_size - 1, domain_size, domain_size]
            || [self.tau_g2.len(), self.beta_g2.len()] != [domain_size, 1]
        {
            return false;
        }
        let (g1, g2) = (G1Projective::generator(), G2Projective::generator());
        let [tau, _, beta] = running_points.map(G1Projective::from);
        self.tau_g1[0] == G1Affine::generator()
            && self.tau_g2[0] == G2Affine::generator()
            && [self.tau_g1[1], self.alpha_tau_g1[0], self.beta_tau_g1[0]] == *running_points
            && have_same_ratio([g1, beta], [g2, self.beta_g2[0].into()])
            && have_same_ratio([g1, tau], combine_neighbours(&self.tau_g2))
            && (g1_lists.iter()).all(|points| {
                have_same_ratio(combine_neighbours(points), [g2, self.tau_g2[1].into()])
            })
    }
}

/// Returns one random combination of all but the last point, and of all but the first. They have
/// the ratio `tau` if all neighbours do, and otherwise with probability below 2^-230.
fn combine_neighbours<P: Point>(points: &[P]) -> [P::Curve; 2] {
    let base = Scalar::random(&mut rand::rng());
    let weights = compute_powers(Scalar::ONE, base, points.len());
    let sum = compute_msm(points, &weights);
    let last_index = points.len() - 1;
    [
        (sum - points[last_index] * weights[last_index]) * base,
        sum - points[0],
    ]
}
