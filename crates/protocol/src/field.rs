//! Elements of the BLS12-381 scalar field.

use std::{cmp::Ordering, fmt, hash, io};

use blstrs::Scalar;
use borsh::{BorshDeserialize, BorshSerialize};
use ff::{Field, PrimeField};
use rand::CryptoRng;
use zeroize::Zeroize;

use crate::{
    digest::derive_secret,
    poseidon::{self, Domain},
};

/// A field element with one valid encoding: 32 little-endian bytes below the modulus.
#[derive(Clone, Copy, Default, PartialEq, Eq, Zeroize)]
pub struct FieldElement(pub Scalar);

/// The bytes are not below the field modulus.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("ENC-1: 32 bytes are not a canonical field element")]
pub struct NonCanonicalFieldElement;

impl FieldElement {
    /// The empty leaf of every tree; it has no known Poseidon preimage.
    pub const ZERO: Self = Self(Scalar::ZERO);

    /// Rule ENC-1: `bytes` must be less than the field modulus.
    /// A second encoding of one nullifier would permit a double spend.
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, NonCanonicalFieldElement> {
        Option::from(Scalar::from_bytes_le(bytes))
            .map(Self)
            .ok_or(NonCanonicalFieldElement)
    }

    /// Returns the canonical encoding.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes_le()
    }

    /// Derives a uniform element from `parts`; see [`derive_secret`].
    pub fn derive(context: &str, parts: &[&[u8]]) -> Self {
        Self(Scalar::from_be_bytes_mod_order(
            derive_secret::<64>(context, parts).as_slice(),
        ))
    }

    /// Draws a uniform element.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(Scalar::random(rng))
    }

    /// Returns the Poseidon hash of `inputs`.
    pub fn hash_elements<const N: usize>(domain: Domain, inputs: [Self; N]) -> Self {
        Self(poseidon::hash(domain, inputs.map(|input| input.0)))
    }

    /// Like [`Self::hash_elements`] for each of `inputs`, and faster.
    pub fn hash_each<const N: usize>(
        domain: Domain,
        inputs: impl Iterator<Item = [Self; N]>,
    ) -> Vec<Self> {
        let inputs = inputs.map(|elements| elements.map(|element| element.0));
        Vec::from_iter(poseidon::hash_each(domain, inputs).into_iter().map(Self))
    }
}

impl From<u64> for FieldElement {
    fn from(value: u64) -> Self {
        Self(Scalar::from(value))
    }
}

impl From<u128> for FieldElement {
    fn from(value: u128) -> Self {
        Self(Scalar::from_u128(value))
    }
}

impl Ord for FieldElement {
    fn cmp(&self, other: &Self) -> Ordering {
        self.to_bytes().cmp(&other.to_bytes())
    }
}

impl PartialOrd for FieldElement {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl hash::Hash for FieldElement {
    fn hash<H: hash::Hasher>(&self, state: &mut H) {
        self.to_bytes().hash(state);
    }
}

impl fmt::Debug for FieldElement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.to_bytes()))
    }
}

impl BorshSerialize for FieldElement {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.to_bytes())
    }
}

impl BorshDeserialize for FieldElement {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_bytes(&<[u8; 32]>::deserialize_reader(reader)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
