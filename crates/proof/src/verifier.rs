//! Stateless verification of transactions, with batched proof verification.

use blst::blst_fp12;
use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};
use ff::{Field, PrimeField};
use group::CurveAffine;
use rand::RngExt;
use shardnote_protocol::{
    genesis::Genesis,
    transaction::{ProofBytes, Shape, Transaction, TransactionError},
};

use crate::{
    curve::Point,
    keys::{KeyError, VerifyingKey},
    proof::Proof,
};

/// Checks everything about a transaction that does not depend on the ledger's state.
#[derive(Debug)]
pub struct Verifier {
    genesis: Genesis,
    /// In the order of [`Shape::ALL`].
    keys: Vec<VerifyingKey>,
}

/// Why a transaction is invalid in every state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error(transparent)]
    Transaction(#[from] TransactionError),
    #[error("TX-5: a point of the proof is non-canonical, the identity or outside its subgroup")]
    MalformedProof,
    #[error("TX-5: the proof is invalid for this transaction and network")]
    InvalidProof,
}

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
    weight: Scalar,
    /// `a` is multiplied by `weight`.
    proof: Proof,
}

impl Verifier {
    /// Decodes the verifying keys of `genesis`.
    pub fn new(genesis: &Genesis) -> Result<Self, KeyError> {
        let keys = (Shape::ALL.into_iter().zip(&genesis.circuits))
            .map(|(shape, circuit)| VerifyingKey::from_bytes(shape, &circuit.verifying_key));
        Ok(Self {
            keys: keys.collect::<Result<_, _>>()?,
            genesis: genesis.clone(),
        })
    }

    /// Rules TX-1, TX-2, TX-4, TX-5 and NULL-1. Returns one result for each transaction, which
    /// does not depend on the others. Runs on the calling thread; batches of 64 are efficient.
    pub fn verify_transactions(
        &self,
        transactions: &[&Transaction],
    ) -> Vec<Result<(), VerifyError>> {
        let mut results = vec![Ok(()); transactions.len()];
        let (mut claims, mut transaction_indexes) = (Vec::new(), Vec::new());
        for (index, transaction) in transactions.iter().enumerate() {
            match self.extract_claim(transaction) {
                Ok(None) => {}
                Ok(Some(claim)) => {
                    claims.push(claim);
                    transaction_indexes.push(index);
                }
                Err(error) => results[index] = Err(error.into()),
            }
        }
        for (index, result) in transaction_indexes.into_iter().zip(verify_claims(&claims)) {
            results[index] = result;
        }
        results
    }

    /// Checks all but the proof. A clear transfer has no claim.
    fn extract_claim(
        &self,
        transaction: &Transaction,
    ) -> Result<Option<Claim<'_>>, TransactionError> {
        let shape = transaction.check_structure(&self.genesis)?;
        transaction.check_signature(self.genesis.get_id())?;
        let Some(shape) = shape else {
            return Ok(None);
        };
        let public_inputs = transaction.effects.compute_public_inputs(&self.genesis);
        Ok(Some(Claim {
            key: &self.keys[shape as usize],
            public_inputs: public_inputs.to_scalars(),
            proof: (transaction.authorization.proof)
                .ok_or(TransactionError::AuthorizationMismatch)?,
        }))
    }
}

/// Verifies `claims` as one batch and returns one result for each. An invalid claim passes with
/// probability 2^-128 for each subset that is tested.
pub fn verify_claims(claims: &[Claim<'_>]) -> Vec<Result<(), VerifyError>> {
    let mut rng = rand::rng();
    let mut results = vec![Ok(()); claims.len()];
    let mut batch = Vec::with_capacity(claims.len());
    for (claim_index, claim) in claims.iter().enumerate() {
        let Some(mut proof) = Proof::from_bytes(&claim.proof) else {
            results[claim_index] = Err(VerifyError::MalformedProof);
            continue;
        };
        if claim.public_inputs.len() + 1 != claim.key.input_query.len() {
            results[claim_index] = Err(VerifyError::InvalidProof);
            continue;
        }
        let weight = Scalar::from_u128(rng.random_range(1..=u128::MAX));
        proof.a = (proof.a * weight).into();
        batch.push(WeightedClaim {
            claim_index,
            claim,
            weight,
            proof,
        });
    }
    if !batch.is_empty() {
        let one = blst_fp12::default();
        isolate_invalid_claims(&batch, compute_residual(&batch), one, &mut results);
    }
    results
}

/// Bisects `batch`, whose residual is `numerator / denominator`. Residuals are multiplicative, so
/// only the left half needs pairings, and `n` invalid claims cost `n` final exponentiations.
fn isolate_invalid_claims(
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
    let left_residual = compute_residual(left);
    isolate_invalid_claims(left, left_residual, blst_fp12::default(), results);
    isolate_invalid_claims(right, numerator, denominator * left_residual, results);
}

/// Returns the product of `(e(a, b) / (e(alpha, beta) * e(inputs, gamma) * e(c, delta)))^weight`,
/// which is 1 if every claim is valid.
fn compute_residual(batch: &[WeightedClaim<'_>]) -> blst_fp12 {
    let mut pairs: Vec<(G1Affine, G2Affine)> = (batch.iter())
        .map(|weighted| (weighted.proof.a, weighted.proof.b))
        .collect();
    let mut remaining: Vec<_> = batch.iter().collect();
    while let Some(key) = remaining.first().map(|weighted| weighted.claim.key) {
        let same_key: Vec<_> = remaining
            .extract_if(.., |weighted| std::ptr::eq(weighted.claim.key, key))
            .collect();
        let sums = G1Affine::normalize_batch(&sum_key_terms(key, &same_key).map(|sum| -sum));
        pairs.extend(sums.into_iter().zip([key.beta, key.gamma, key.delta]));
    }
    let (g1_points, g2_points): (Vec<_>, Vec<_>) = (pairs.iter())
        .filter(|(g1_point, _)| !bool::from(g1_point.is_identity()))
        .map(|(g1_point, g2_point)| (*g1_point.as_ref(), *g2_point.as_ref()))
        .unzip();
    blst_fp12::miller_loop_n(&g2_points, &g1_points).final_exp()
}

/// Returns the weighted sums that pair with `beta`, `gamma` and `delta` of `key`.
fn sum_key_terms(key: &VerifyingKey, claims: &[&WeightedClaim<'_>]) -> [G1Projective; 3] {
    let mut input_sums = vec![Scalar::ZERO; key.input_query.len()];
    for weighted in claims {
        input_sums[0] += weighted.weight;
        for (sum, input) in input_sums[1..]
            .iter_mut()
            .zip(&weighted.claim.public_inputs)
        {
            *sum += input * weighted.weight;
        }
    }
    let c_terms = (claims.iter()).map(|weighted| (&weighted.proof.c, &weighted.weight));
    [
        key.alpha * input_sums[0],
        G1Affine::sum_products(key.input_query.iter().zip(&input_sums)),
        G1Affine::sum_products(c_terms),
    ]
}
