//! The operands of scalar multiplications: batch weights and fixed bases.

use std::{fmt, ops::Deref};

use blstrs::{G1Affine, Scalar};
use rand::{CryptoRng, RngExt};

use crate::CURVE_PARAMETER;

/// The nonzero scalar `low + high * z^2`. Multiplication by `z^2` is an endomorphism of G1 that
/// costs one field multiplication, so a weight needs 64 doublings.
///
/// `low < z^2` and the sum is less than the group order, so all `2^128 - 1` weights are distinct.
#[derive(Clone, Copy)]
pub struct Weight {
    pub(crate) low: u64,
    pub(crate) high: u64,
}

impl Weight {
    /// Samples a uniform weight.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let bits = rng.random_range(1..=u128::MAX);
        Self {
            low: bits as u64,
            high: (bits >> 64) as u64,
        }
    }

    /// Returns the scalar, which is less than `2^192`.
    pub fn to_scalar(self) -> Scalar {
        let parameter = Scalar::from(CURVE_PARAMETER);
        Scalar::from(self.low) + Scalar::from(self.high) * parameter * parameter
    }
}

/// Points of G1, other than the identity, that are multiplied many times. The IFMA kernel caches
/// a table of 24 KiB for each on first use.
#[derive(Clone)]
pub struct FixedBases {
    points: Vec<G1Affine>,
    #[cfg(target_arch = "x86_64")]
    pub(crate) tables: std::sync::OnceLock<Vec<crate::ifma::WindowTable>>,
}

impl FromIterator<G1Affine> for FixedBases {
    fn from_iter<I: IntoIterator<Item = G1Affine>>(points: I) -> Self {
        Self {
            points: points.into_iter().collect(),
            #[cfg(target_arch = "x86_64")]
            tables: Default::default(),
        }
    }
}

impl Deref for FixedBases {
    type Target = [G1Affine];

    fn deref(&self) -> &[G1Affine] {
        &self.points
    }
}

impl PartialEq for FixedBases {
    fn eq(&self, other: &Self) -> bool {
        self.points == other.points
    }
}

impl Eq for FixedBases {}

impl fmt::Debug for FixedBases {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.points.fmt(formatter)
    }
}
