//! Single-party Groth16 setup. Whoever keeps its secrets can prove false statements.

use blstrs::{G1Affine, G2Affine, Scalar};
use ff::Field;
use rand::CryptoRng;
use rayon::prelude::*;
use shardnote_pairing::FixedBases;
use shardnote_protocol::transaction::Shape;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    circuit::ConstraintSystem,
    curve::FixedBaseTable,
    domain::{EvaluationDomain, compute_powers, invert_nonzero},
    keys::{ProvingKey, VerifyingKey},
};

/// The part of the setup secrets with which the zero-knowledge simulator forges proofs.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Trapdoor {
    /// `alpha * beta`.
    pub alpha_beta: Scalar,
    /// `1 / delta`.
    pub delta_inverse: Scalar,
    /// `beta * u_i + alpha * v_i + w_i` at `tau`, for the constant 1 and each public input.
    pub input_coefficients: Vec<Scalar>,
}

#[derive(ZeroizeOnDrop)]
pub(crate) struct Secrets {
    pub(crate) alpha: Scalar,
    pub(crate) beta: Scalar,
    pub(crate) gamma: Scalar,
    pub(crate) delta: Scalar,
    pub(crate) tau: Scalar,
}

pub(crate) struct GeneratorTables {
    g1: FixedBaseTable<G1Affine>,
    g2: FixedBaseTable<G2Affine>,
}

/// Generates the keys of all shapes, in the order of [`Shape::ALL`], and zeroizes the secrets.
pub fn generate_keys(rng: &mut impl CryptoRng) -> [ProvingKey; 3] {
    generate_keys_with_trapdoor(rng).0
}

/// Like [`generate_keys`], but also returns the trapdoors. Only benchmark networks may use it.
pub fn generate_keys_with_trapdoor(rng: &mut impl CryptoRng) -> ([ProvingKey; 3], [Trapdoor; 3]) {
    let secrets = Shape::ALL.map(|_| Secrets::generate(rng));
    let tables = GeneratorTables::generate();
    let (keys, trapdoors): (Vec<_>, Vec<_>) = (Shape::ALL.par_iter().zip(&secrets))
        .map(|(shape, secrets)| {
            derive_key(*shape, &ConstraintSystem::new(*shape), secrets, &tables)
        })
        .unzip();
    let (Ok(keys), Ok(trapdoors)) = (keys.try_into(), trapdoors.try_into()) else {
        unreachable!("there is one key for each shape");
    };
    (keys, trapdoors)
}

impl Secrets {
    /// A secret of 0, or a `tau` in the domain, has probability below 2^-230.
    pub(crate) fn generate(rng: &mut impl CryptoRng) -> Self {
        Self {
            alpha: Scalar::random(rng),
            beta: Scalar::random(rng),
            gamma: Scalar::random(rng),
            delta: Scalar::random(rng),
            tau: Scalar::random(rng),
        }
    }
}

impl GeneratorTables {
    pub(crate) fn generate() -> Self {
        let (g1, g2) = rayon::join(FixedBaseTable::generate, FixedBaseTable::generate);
        Self { g1, g2 }
    }
}

pub(crate) fn derive_key(
    shape: Shape,
    system: &ConstraintSystem,
    secrets: &Secrets,
    GeneratorTables { g1, g2 }: &GeneratorTables,
) -> (ProvingKey, Trapdoor) {
    let domain = EvaluationDomain::new(system.constraints.len());
    let lagrange_basis = domain.evaluate_lagrange_basis(secrets.tau);
    let [u, v, w] = [0, 1, 2].map(|side| {
        let mut values = Zeroizing::new(vec![Scalar::ZERO; system.variable_count]);
        for (constraint, lagrange) in system.constraints.iter().zip(lagrange_basis.iter()) {
            for (variable, coefficient) in &constraint.terms[side] {
                values[*variable as usize] += coefficient * lagrange;
            }
        }
        values
    });
    let combine = |index: usize| secrets.beta * u[index] + secrets.alpha * v[index] + w[index];
    let trapdoor = Trapdoor {
        alpha_beta: secrets.alpha * secrets.beta,
        delta_inverse: invert_nonzero(secrets.delta),
        input_coefficients: (0..system.public_count).map(combine).collect(),
    };

    let gamma_inverse = invert_nonzero(secrets.gamma);
    let verifying_key = VerifyingKey {
        shape,
        alpha: FixedBases::from_iter([g1.multiply(&secrets.alpha).into()]),
        beta: g2.multiply(&secrets.beta).into(),
        gamma: g2.multiply(&secrets.gamma).into(),
        delta: g2.multiply(&secrets.delta).into(),
        input_query: (trapdoor.input_coefficients.iter())
            .map(|coefficient| g1.multiply(&(coefficient * gamma_inverse)).into())
            .collect(),
    };
    let quotient_scalars = Zeroizing::new(compute_powers(
        domain.evaluate_vanishing_polynomial(secrets.tau) * trapdoor.delta_inverse,
        secrets.tau,
        domain.size - 1,
    ));
    let c_scalars: Zeroizing<Vec<_>> = Zeroizing::new(
        (system.public_count..system.variable_count)
            .map(|index| combine(index) * trapdoor.delta_inverse)
            .chain(quotient_scalars.iter().copied())
            .collect(),
    );
    let key = ProvingKey {
        verifying_key,
        a_query: g1.multiply_batch(&u),
        b_query: g2.multiply_batch(&v),
        c_query: g1.multiply_batch(&c_scalars),
    };
    (key, trapdoor)
}

#[cfg(test)]
mod tests {
    use bellman::{Circuit, LinearCombination, SynthesisError};
    use blstrs::{Bls12, G1Projective, G2Projective};
    use group::Group;
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;
    use crate::{circuit::Rule, curve::Point};

    /// Replays the constraints into `bellman`, which adds the constant 1 and `Rule::PublicInput`.
    impl Circuit<Scalar> for ConstraintSystem {
        fn synthesize<Target: bellman::ConstraintSystem<Scalar>>(
            self,
            target: &mut Target,
        ) -> Result<(), SynthesisError> {
            let mut variables = vec![Target::one()];
            for index in 1..self.variable_count {
                variables.push(match index < self.public_count {
                    true => target.alloc_input(|| "", || Ok(Scalar::ZERO))?,
                    false => target.alloc(|| "", || Ok(Scalar::ZERO))?,
                });
            }
            for row in (self.constraints.iter()).filter(|row| row.rule != Rule::PublicInput) {
                let [left, right, product] = row.terms.each_ref().map(|terms| {
                    let sum = LinearCombination::zero();
                    terms.iter().fold(sum, |sum, (index, coefficient)| {
                        sum + (*coefficient, variables[*index as usize])
                    })
                });
                target.enforce(|| "", |_| left, |_| right, |_| product);
            }
            Ok(())
        }
    }

    fn remove_identities<P: Point>(points: &[P]) -> Vec<P> {
        (points
            .iter()
            .copied()
            .filter(|point| *point != P::identity()))
        .collect()
    }

    #[test]
    fn key_equals_that_of_groth16_crate() {
        let secrets = Secrets::generate(&mut ChaCha20Rng::seed_from_u64(1));
        let system = ConstraintSystem::new(Shape::Pay);
        let (key, _) = derive_key(Shape::Pay, &system, &secrets, &GeneratorTables::generate());
        let expected = groth16::generate_parameters::<Bls12, _>(
            system,
            G1Projective::generator(),
            G2Projective::generator(),
            secrets.alpha,
            secrets.beta,
            secrets.gamma,
            secrets.delta,
            secrets.tau,
        )
        .unwrap();
        let expected_verifying_key = VerifyingKey {
            shape: Shape::Pay,
            alpha: FixedBases::from_iter([expected.vk.alpha_g1]),
            beta: expected.vk.beta_g2,
            gamma: expected.vk.gamma_g2,
            delta: expected.vk.delta_g2,
            input_query: FixedBases::from_iter(expected.vk.ic),
        };
        assert_eq!(key.verifying_key, expected_verifying_key);
        assert!(remove_identities(&key.a_query) == *expected.a);
        assert!(remove_identities(&key.b_query) == *expected.b_g2);
        assert!(key.c_query == [expected.l.as_slice(), &expected.h].concat());
    }
}
