//! Stateless verification of transactions, with batched proof verification.

use shardnote_protocol::{
    genesis::Genesis,
    transaction::{Shape, Transaction, TransactionError},
};

use crate::{
    batch::{Claim, verify_claims},
    keys::{KeyError, VerifyingKey},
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
        transaction.check_signature(self.genesis.id())?;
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
