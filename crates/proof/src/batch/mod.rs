//! Batch verification of Groth16 proofs, with isolation of the invalid ones.

#[cfg(test)]
mod tests;

use blst::blst_fp12;
use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};
use ff::Field;
use group::CurveAffine;
use rand::CryptoRng;
use shardnote_pairing::{Backend, PairsOutsideSubgroup, Weight, select_backend};
use shardnote_protocol::transaction::ProofBytes;

use crate::{curve::Point, keys::VerifyingKey, proof::split_encoding, verifier::VerifyError};

/// A proof with the statement that it claims to prove.
#[derive(Clone, Debug)]
pub struct Claim<'a> {
    pub key: &'a VerifyingKey,
    pub public_inputs: Vec<Scalar>,
    pub proof: ProofBytes,
}

/// A claim whose verification equation is raised to a secret random power.
struct WeightedClaim<'a> {
    claim_index: usize,
    claim: &'a Claim<'a>,
    weight: Weight,
    /// `a` multiplied by `weight`, and `b`, whose subgroup check may be part of the pairing.
    pair: (G1Affine, G2Affine),
    c: G1Affine,
}

/// Verifies `claims` as one batch and returns one result for each. An invalid claim passes with
/// probability 2^-128 for each subset that is tested.
pub fn verify_claims(claims: &[Claim<'_>]) -> Vec<Result<(), VerifyError>> {
    verify_claims_with(select_backend(), claims, &mut rand::rng())
}

/// Like [`verify_claims`]. The authors of the proofs must be unable to predict `rng`.
pub fn verify_claims_with(
    backend: &dyn Backend,
    claims: &[Claim<'_>],
    rng: &mut impl CryptoRng,
) -> Vec<Result<(), VerifyError>> {
    let mut results = vec![Ok(()); claims.len()];
    let mut batch = decode_claims(backend, claims, rng, &mut results);
    while !batch.is_empty() {
        match compute_residual(backend, &batch) {
            Ok(residual) => {
                let one = blst_fp12::default();
                isolate_invalid_claims(backend, &batch, residual, one, &mut results);
                break;
            }
            // Every such pair is listed, so the second iteration is the last.
            Err(PairsOutsideSubgroup(indexes)) => {
                for index in indexes.into_iter().rev() {
                    results[batch.remove(index).claim_index] = Err(VerifyError::MalformedProof);
                }
            }
        }
    }
    results
}

/// Returns the claims that need a pairing, and writes the errors of the others to `results`.
fn decode_claims<'a>(
    backend: &dyn Backend,
    claims: &'a [Claim<'a>],
    rng: &mut impl CryptoRng,
    results: &mut [Result<(), VerifyError>],
) -> Vec<WeightedClaim<'a>> {
    let (g1_encodings, g2_encodings): (Vec<_>, Vec<_>) = (claims.iter())
        .map(|claim| split_encoding(&claim.proof))
        .map(|(a, b, c)| ([a, c], b))
        .unzip();
    let g1_points = backend.decode_g1(g1_encodings.as_flattened());
    let points = (g1_points.as_chunks().0.iter()).zip(backend.decode_g2(&g2_encodings));
    let mut batch = Vec::with_capacity(claims.len());
    for (claim_index, (claim, points)) in claims.iter().zip(points).enumerate() {
        if claim.public_inputs.len() + 1 != claim.key.input_query.len() {
            results[claim_index] = Err(VerifyError::InvalidProof);
        } else if let (&[Some(a), Some(c)], Some(b)) = points {
            batch.push(WeightedClaim {
                claim_index,
                claim,
                weight: Weight::generate(rng),
                pair: (a, b),
                c,
            });
        } else {
            results[claim_index] = Err(VerifyError::MalformedProof);
        }
    }
    let a_terms: Vec<_> = (batch.iter())
        .map(|weighted| (weighted.pair.0, weighted.weight))
        .collect();
    let products = G1Affine::normalize_batch(&backend.multiply_weighted(&a_terms));
    for (weighted, product) in batch.iter_mut().zip(products) {
        weighted.pair.0 = product;
    }
    batch
}

/// Bisects `batch`, whose residual is `numerator / denominator`. Residuals are multiplicative, so
/// only the left half needs pairings, and `n` invalid claims cost `n` final exponentiations.
fn isolate_invalid_claims(
    backend: &dyn Backend,
    batch: &[WeightedClaim<'_>],
    numerator: blst_fp12,
    denominator: blst_fp12,
    results: &mut [Result<(), VerifyError>],
) {
    if numerator == denominator {
        return;
    }
    if let [weighted] = batch {
        results[weighted.claim_index] = Err(VerifyError::InvalidProof);
        return;
    }
    let (left, right) = batch.split_at(batch.len() / 2);
    let left_residual =
        compute_residual(backend, left).expect("the whole batch passed the subgroup checks");
    isolate_invalid_claims(backend, left, left_residual, blst_fp12::default(), results);
    isolate_invalid_claims(
        backend,
        right,
        numerator,
        denominator * left_residual,
        results,
    );
}

/// Returns the product of `(e(a, b) / (e(alpha, beta) * e(inputs, gamma) * e(c, delta)))^weight`,
/// which is 1 if every claim is valid. An error holds indexes of `batch`: the pairs of the keys
/// come last, and their points were checked when the keys were decoded.
fn compute_residual(
    backend: &dyn Backend,
    batch: &[WeightedClaim<'_>],
) -> Result<blst_fp12, PairsOutsideSubgroup> {
    let mut pairs: Vec<_> = batch.iter().map(|weighted| weighted.pair).collect();
    let mut remaining: Vec<_> = batch.iter().collect();
    while let Some(key) = remaining.first().map(|weighted| weighted.claim.key) {
        let same_key: Vec<_> = remaining
            .extract_if(.., |weighted| std::ptr::eq(weighted.claim.key, key))
            .collect();
        let sums = sum_key_terms(backend, key, &same_key).map(|sum| -sum);
        let key_pairs =
            (G1Affine::normalize_batch(&sums).into_iter()).zip([key.beta, key.gamma, key.delta]);
        pairs.extend(key_pairs.filter(|(sum, _)| !bool::from(sum.is_identity())));
    }
    backend.compute_pairing_product(&pairs)
}

/// Returns the weighted sums that pair with `beta`, `gamma` and `delta` of `key`.
fn sum_key_terms(
    backend: &dyn Backend,
    key: &VerifyingKey,
    claims: &[&WeightedClaim<'_>],
) -> [G1Projective; 3] {
    let mut input_sums = vec![Scalar::ZERO; key.input_query.len()];
    for weighted in claims {
        let weight = weighted.weight.to_scalar();
        input_sums[0] += weight;
        for (sum, input) in (input_sums[1..].iter_mut()).zip(&weighted.claim.public_inputs) {
            *sum += input * weight;
        }
    }
    let c_terms: Vec<_> = (claims.iter())
        .map(|weighted| (weighted.c, weighted.weight))
        .collect();
    [
        backend.sum_fixed_products(&key.alpha, &input_sums[..1]),
        backend.sum_fixed_products(&key.input_query, &input_sums),
        backend.sum_weighted(&c_terms),
    ]
}
