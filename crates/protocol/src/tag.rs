//! Tags, by which a payee looks an output up without scanning (rule TAG-1).
//!
//! A tag is a recoverable ECDSA signature of the output's commitment under a one-time secp256k1 key.
//! Tables list the output under a hash of that key. A tag that is copied to another output recovers
//! an unrelated key, so only a holder of the one-time key can create an output under its lookup key.

#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(target_arch = "x86_64")]
mod ifma;
#[cfg(target_arch = "x86_64")]
mod split;

use rand::{CryptoRng, RngExt};
use secp256k1::{
    Message, PublicKey, SecretKey,
    ecdsa::{RecoverableSignature, RecoveryId},
};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::{digest::derive_secret, field::FieldElement};

/// The size of a signed tag in bytes.
pub const SIGNED_TAG_SIZE: usize = 64;
/// The index of the most significant byte of `s`.
const PARITY_BYTE_INDEX: usize = 32;
const PARITY_MASK: u8 = 0x80;

/// What tables list an output under: a hash of the public key that its tag recovers.
pub type LookupKey = [u8; 16];

/// The tag of an output. Nodes check only its variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Tag {
    /// The tag of an output in a block of version 1. It has no lookup key.
    Unsigned([u8; 16]),
    /// Big-endian `r` and `s`. The top bit of `s` is the parity of the nonce point.
    Signed([u8; SIGNED_TAG_SIZE]),
}

/// The one-time secp256k1 key that signs a tag.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct TagSigningKey([u8; 32]);

crate::impl_redacted_debug!(TagSigningKey);

impl Tag {
    /// Returns the bytes as an output encodes them.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Unsigned(bytes) => bytes,
            Self::Signed(bytes) => bytes,
        }
    }

    /// Rule TAG-1: returns the lookup key of the output with `commitment`, or `None` unless the
    /// tag is signed, `0 < r < n`, `0 < s < n/2`, and `r` is the x-coordinate of a point.
    pub fn recover_lookup_key(&self, commitment: &FieldElement) -> Option<LookupKey> {
        let signature = self.parse_signature()?;
        let message = Message::from_digest(derive_message(commitment));
        Some(hash_public_key(
            &signature.recover_ecdsa(message).ok()?.serialize(),
        ))
    }

    fn parse_signature(&self) -> Option<RecoverableSignature> {
        let Self::Signed(mut bytes) = *self else {
            return None;
        };
        let parity = RecoveryId::from_u8_masked(bytes[PARITY_BYTE_INDEX] / PARITY_MASK);
        bytes[PARITY_BYTE_INDEX] &= !PARITY_MASK;
        let signature = RecoverableSignature::from_compact(&bytes, parity).ok()?;
        let mut normalized = signature.to_standard();
        normalized.normalize_s();
        (normalized.serialize_compact() == bytes).then_some(signature)
    }
}

/// Returns [`Tag::recover_lookup_key`] of each pair. With AVX-512 IFMA it is several times as fast.
pub fn recover_lookup_keys(tags: &[(Tag, FieldElement)]) -> Vec<Option<LookupKey>> {
    let mut public_keys: Vec<Option<[u8; 33]>> = vec![None; tags.len()];
    #[cfg(target_arch = "x86_64")]
    {
        let inputs = tags
            .iter()
            .zip(&mut public_keys)
            .filter_map(|((tag, commitment), key)| {
                let input =
                    ifma::SignedMessage::new(&tag.parse_signature()?, derive_message(commitment));
                Some((input?, key))
            });
        let (inputs, keys): (Vec<_>, Vec<_>) = inputs.unzip();
        for (key, result) in keys.into_iter().zip(ifma::recover_keys(&inputs)) {
            *key = result;
        }
    }
    let results = tags
        .iter()
        .zip(&mut public_keys)
        .map(|((tag, commitment), key)| match key {
            Some(key) => Some(hash_public_key(key)),
            None => tag.recover_lookup_key(commitment),
        });
    results.collect()
}

impl TagSigningKey {
    /// Draws a key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let seed = Zeroizing::new(rng.random::<[u8; 32]>());
        Self::derive("shardnote 2 random tag signing key", &[seed.as_slice()])
    }

    /// Derives a key from `parts`; see [`derive_secret`].
    pub(crate) fn derive(context: &str, parts: &[&[u8]]) -> Self {
        Self(*derive_secret(context, parts))
    }

    /// Returns the tag of the output with `commitment`. The nonce is that of RFC 6979.
    pub fn sign(&self, commitment: &FieldElement) -> Tag {
        let message = Message::from_digest(derive_message(commitment));
        let signature =
            self.with_secret_key(|key| RecoverableSignature::sign_ecdsa_recoverable(message, key));
        let (recovery_id, mut bytes) = signature.serialize_compact();
        bytes[PARITY_BYTE_INDEX] |= (recovery_id.to_u8() & 1) * PARITY_MASK;
        Tag::Signed(bytes)
    }

    /// Returns the lookup key of every tag that this key signs.
    pub fn compute_lookup_key(&self) -> LookupKey {
        hash_public_key(&self.with_secret_key(PublicKey::from_secret_key).serialize())
    }

    fn with_secret_key<T>(&self, use_key: impl FnOnce(&SecretKey) -> T) -> T {
        let mut key = SecretKey::from_secret_bytes(self.0)
            .expect("a hash is outside the group order with probability below 2^-127");
        let result = use_key(&key);
        key.non_secure_erase();
        result
    }
}

fn derive_message(commitment: &FieldElement) -> [u8; 32] {
    blake3::derive_key("shardnote 2 tag message", &commitment.to_bytes())
}

fn hash_public_key(public_key: &[u8; 33]) -> LookupKey {
    *derive_secret("shardnote 2 lookup key", &[public_key])
}
