//! BLAKE3 digests and key derivation, each under its own context string.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::encoding::encode;

/// A BLAKE3 digest.
#[derive(
    Clone,
    Copy,
    Default,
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
pub struct Digest(#[serde(with = "hex")] pub [u8; 32]);

impl Digest {
    /// Hashes the encoding of `value`. Each use has its own `context`.
    pub fn from_value<T: BorshSerialize + ?Sized>(context: &str, value: &T) -> Self {
        Self(blake3::derive_key(context, &encode(value)))
    }

    /// Hashes the contents of a file, as `b3sum` does.
    pub fn from_file_contents(contents: &[u8]) -> Self {
        Self(blake3::hash(contents).into())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Derives `N` secret bytes from `parts`, whose lengths must be fixed for each `context`.
pub fn derive_secret<const N: usize>(context: &str, parts: &[&[u8]]) -> Zeroizing<[u8; N]> {
    let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(context));
    for part in parts {
        hasher.update(part);
    }
    let mut secret = Zeroizing::new([0; N]);
    Zeroizing::new(hasher.finalize_xof()).fill(secret.as_mut_slice());
    secret
}
