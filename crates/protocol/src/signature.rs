//! Ed25519 keys of nodes and clear accounts.
//!
//! Verification uses the code that consensus uses, so a certificate that a committee accepts
//! is accepted by its parents, gateways and wallets too.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier, Signer, Verifier, ed25519};
use commonware_parallel::Sequential;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};

use crate::{digest::Digest, verdict_cache::verify_claims};

/// An Ed25519 public key. It may be an invalid point, under which nothing verifies.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

/// An Ed25519 signature.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);

/// An Ed25519 private key, zeroized on drop.
#[derive(Clone)]
pub struct SigningKey(ed25519::PrivateKey);

crate::impl_redacted_debug!(SigningKey);

impl SigningKey {
    /// Expands a 32-byte seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(ed25519::PrivateKey::decode(Copying(seed)).expect("every 32-byte seed is a key"))
    }

    /// Returns the public key.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(
            self.0.public_key()[..]
                .try_into()
                .expect("a public key has 32 bytes"),
        )
    }

    /// Signs `message` under `namespace`.
    pub fn sign(&self, namespace: &[u8], message: &[u8]) -> Signature {
        Signature(
            self.0.sign(namespace, message)[..]
                .try_into()
                .expect("a signature has 64 bytes"),
        )
    }
}

impl PublicKey {
    /// Tells whether the bytes encode a curve point that does not have small order. Anyone can sign
    /// for a point of small order.
    pub fn is_valid(&self) -> bool {
        let point = CompressedEdwardsY(self.0).decompress();
        point.is_some_and(|point| !point.is_small_order())
    }

    /// Tells whether `signature` signs `message` under `namespace`.
    pub fn verify(&self, namespace: &[u8], message: &[u8], signature: &Signature) -> bool {
        verify_claims(
            [(namespace, message, &self.0[..], &signature.0[..])],
            || {
                (self.decode())
                    .is_some_and(|key| key.verify(namespace, message, &signature.decode()))
            },
        )
    }

    fn decode(&self) -> Option<ed25519::PublicKey> {
        ed25519::PublicKey::decode(Copying(&self.0)).ok()
    }
}

impl Signature {
    fn decode(&self) -> ed25519::Signature {
        ed25519::Signature::decode(Copying(&self.0)).expect("a signature is any 64 bytes")
    }
}

/// Tells whether every signature in `signatures` signs `message` under `namespace`.
pub(crate) fn verify_all(
    namespace: &[u8],
    message: &[u8],
    signatures: &[(PublicKey, Signature)],
) -> bool {
    let claims = (signatures.iter())
        .map(|(key, signature)| (namespace, message, &key.0[..], &signature.0[..]));
    verify_claims(claims, || verify_batch(namespace, message, signatures))
}

/// The batch weights are derived from all inputs, so the verdict is deterministic and a
/// forger cannot choose signatures after seeing them.
fn verify_batch(namespace: &[u8], message: &[u8], signatures: &[(PublicKey, Signature)]) -> bool {
    let decoded: Option<Vec<_>> = signatures
        .iter()
        .map(|(key, signature)| Some((key.decode()?, signature.decode())))
        .collect();
    let seed = Digest::from_value(
        "shardnote 1 signature weights",
        &(namespace, message, signatures),
    );
    decoded.is_some_and(|decoded| {
        ed25519::PublicKey::verify_batch(
            &mut ChaCha20Rng::from_seed(seed.0),
            &decoded,
            |_, (public_key, signature)| BatchEntry {
                namespace,
                message,
                public_key,
                signature,
            },
            &Sequential,
        )
    })
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}
