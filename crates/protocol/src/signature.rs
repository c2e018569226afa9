//! Ed25519 keys of nodes and clear accounts.
//!
//! Verification uses the code that consensus uses, so a certificate that a committee accepts
//! is accepted by its parents, gateways and wallets too.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt, Write};
use commonware_cryptography::{BatchEntry, BatchVerifier, Signer, Verifier, ed25519};
use commonware_parallel::Sequential;
use commonware_utils::union_unique;
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY, scalar::clamp_integer};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

use crate::{
    digest::{Digest, derive_secret},
    signature_cache::SIGNATURE_CACHE,
    verdict_cache::verify_claims,
};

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

    /// Like [`Self::sign`], but each value of `entropy` gives another signature. It is Ed25519 with
    /// a hedged nonce, which derives from the secret key, `entropy` and the message. So a repeated
    /// or known `entropy` reveals nothing.
    pub fn sign_with_entropy(
        &self,
        namespace: &[u8],
        message: &[u8],
        entropy: &[u8; 32],
    ) -> Signature {
        let mut seed = Zeroizing::new([0; 32]);
        self.0.write(&mut &mut seed[..]);
        let expanded_key = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(&seed[..])));
        let scalar_bytes = expanded_key.first_chunk().expect("a hash has 64 bytes");
        let secret = Zeroizing::new(Scalar::from_bytes_mod_order(clamp_integer(*scalar_bytes)));
        let payload = union_unique(namespace, message);
        let nonce_bytes = derive_secret(
            "shardnote 2 signature nonce",
            &[&seed[..], entropy, &payload],
        );
        let nonce = Zeroizing::new(Scalar::from_bytes_mod_order_wide(&nonce_bytes));
        let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
        let challenge = Sha512::digest([&commitment[..], &self.public_key().0, &payload].concat());
        let response = *nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * *secret;
        let bytes = [commitment, response.to_bytes()].concat();
        Signature(bytes.try_into().expect("a signature has 64 bytes"))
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
    verify_claims(claims, || {
        let verify = |uncached: &[_]| verify_batch(namespace, message, uncached);
        SIGNATURE_CACHE.verify_uncached(namespace, message, signatures, verify)
    })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signatures_with_other_entropy_differ_and_verify() {
        for byte in 0..32 {
            let key = SigningKey::from_seed(&[byte; 32]);
            let signatures = [(b"a", 0), (b"a", 1), (b"b", 0)].map(|(message, entropy)| {
                let signature = key.sign_with_entropy(b"test", message, &[entropy; 32]);
                assert!(key.public_key().verify(b"test", message, &signature));
                signature
            });
            // A nonce that repeated for another message would reveal the key.
            for other in &signatures[1..] {
                assert_ne!(signatures[0].0[..32], other.0[..32]);
            }
        }
    }
}
