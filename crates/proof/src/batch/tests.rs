//! Whole batches on each backend, with simulated proofs under keys with known logarithms.

use blstrs::G2Projective;
use group::Group;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shardnote_pairing::{FixedBases, list_backends};
use shardnote_protocol::transaction::Shape;

use super::*;
use crate::proof::Proof;

/// Every G1 point of the key is the generator, and `beta`, `gamma` and `delta` are equal. With
/// `b = delta`, a proof is valid if `a - c = (2 + sum(inputs)) * generator`.
fn generate_key(input_count: usize, rng: &mut ChaCha20Rng) -> VerifyingKey {
    let delta = G2Projective::random(rng).into();
    VerifyingKey {
        shape: Shape::Pay,
        alpha: FixedBases::from_iter([G1Affine::generator()]),
        beta: delta,
        gamma: delta,
        delta,
        input_query: (0..=input_count).map(|_| G1Affine::generator()).collect(),
    }
}

/// Returns a claim whose `c` is offset from the valid one by `c_offset` times the generator.
fn simulate_claim<'a>(key: &'a VerifyingKey, c_offset: Scalar, rng: &mut ChaCha20Rng) -> Claim<'a> {
    let public_inputs: Vec<_> = (1..key.input_query.len())
        .map(|_| Scalar::random(rng))
        .collect();
    let (a, b) = (Scalar::random(rng), Scalar::random(rng));
    let c = a * b - Scalar::from(2) - public_inputs.iter().sum::<Scalar>() + c_offset;
    let proof = Proof {
        a: (G1Affine::generator() * a).into(),
        b: (key.delta * b).into(),
        c: (G1Affine::generator() * c).into(),
    };
    Claim {
        key,
        public_inputs,
        proof: proof.to_bytes(),
    }
}

fn assert_results(
    claims: &[Claim<'_>],
    expected: &[Result<(), VerifyError>],
    rng: &mut ChaCha20Rng,
) {
    for (_, backend) in list_backends() {
        assert_eq!(verify_claims_with(backend, claims, rng), expected);
    }
}

#[test]
fn backends_agree_on_valid_invalid_and_malformed_claims() {
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    let keys = [1, 9].map(|input_count| generate_key(input_count, rng));
    for batch_size in (0..20).chain([33, 64, 150]) {
        let (mut claims, mut expected) = (Vec::new(), Vec::new());
        for _ in 0..batch_size {
            let mut claim = simulate_claim(&keys[rng.random_range(0..2)], Scalar::ZERO, rng);
            let (start, end) = [(0, 48), (48, 144), (144, 192)][rng.random_range(0..3)];
            let point = &mut claim.proof.0[start..end];
            let mutation = rng.random_range(0..10);
            match mutation {
                0 => claim.public_inputs[0] += Scalar::ONE,
                // The sign flag.
                1 => point[0] ^= 0x20,
                // About half of these are on the curve, but outside the subgroup.
                2 | 3 => point[rng.random_range(1..48)] ^= 1,
                // The identity.
                4 => {
                    point.fill(0);
                    point[0] = 0xc0;
                }
                _ => {}
            }
            expected.push(match mutation {
                0..2 => Err(VerifyError::InvalidProof),
                2..5 => Err(VerifyError::MalformedProof),
                _ => Ok(()),
            });
            claims.push(claim);
        }
        assert_results(&claims, &expected, rng);
    }
}

#[test]
fn errors_that_cancel_are_rejected_and_repeated_claims_are_accepted() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let key = generate_key(2, rng);
    let mut claims = vec![simulate_claim(&key, Scalar::ZERO, rng); 17];
    let mut expected = vec![Ok(()); claims.len()];
    assert_results(&claims, &expected, rng);
    // Both claims are in the same lane.
    for (index, c_offset) in [(3, Scalar::ONE), (11, -Scalar::ONE)] {
        claims[index] = simulate_claim(&key, c_offset, rng);
        expected[index] = Err(VerifyError::InvalidProof);
    }
    assert_results(&claims, &expected, rng);
}

#[test]
fn a_claim_whose_input_term_is_the_identity_is_accepted() {
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    let key = generate_key(1, rng);
    let proof = Proof {
        a: (G1Affine::generator() * Scalar::from(2)).into(),
        b: key.delta,
        c: G1Affine::generator(),
    };
    let claim = Claim {
        key: &key,
        public_inputs: vec![-Scalar::ONE],
        proof: proof.to_bytes(),
    };
    assert_results(&[claim], &[Ok(())], rng);
}
