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

/// Computes [`Digest::from_file_contents`] from consecutive chunks.
#[derive(Clone, Default)]
pub struct FileHasher(blake3::Hasher);

impl FileHasher {
    pub fn append_chunk(&mut self, chunk: &[u8]) {
        self.0.update(chunk);
    }

    /// Returns the total length of the chunks.
    pub fn byte_count(&self) -> u64 {
        self.0.count()
    }

    pub fn compute_digest(&self) -> Digest {
        Digest(self.0.finalize().into())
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
