//! The operands of scalar multiplications: batch weights and fixed bases.

use std::{
    fmt,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use blstrs::{G1Affine, Scalar};
use rand::{CryptoRng, RngExt};

use crate::{CURVE_PARAMETER, PointSet};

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

/// Points of G1, other than the identity, that are multiplied many times. On first use, a
/// backend caches a table of up to 24 KiB for each.
#[derive(Clone)]
pub struct FixedBases {
    points: Vec<G1Affine>,
    pub(crate) portable_tables: OnceLock<Arc<dyn PointSet<G1Affine>>>,
    #[cfg(target_arch = "x86_64")]
    pub(crate) ifma_tables: OnceLock<Vec<crate::ifma::WindowTable>>,
}

impl FromIterator<G1Affine> for FixedBases {
    fn from_iter<I: IntoIterator<Item = G1Affine>>(points: I) -> Self {
        Self {
            points: points.into_iter().collect(),
            portable_tables: OnceLock::new(),
            #[cfg(target_arch = "x86_64")]
            ifma_tables: OnceLock::new(),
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
