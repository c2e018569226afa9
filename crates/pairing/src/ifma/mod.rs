//! The 8-lane AVX-512 IFMA kernel.
//!
//! Its functions have `#[target_feature]`, so the compiler permits safe calls only between them.
//! [`IfmaBackend`] is the entry point, and exists only if the CPU supports the instructions.
#![allow(
    clippy::missing_safety_doc,
    reason = "the only requirement of each function is its target feature"
)]

mod affine;
mod constants;
mod convert;
mod decode;
mod fp;
mod fp12;
mod fp2;
mod g1;
mod miller;
mod product;
#[cfg(test)]
mod tests;
mod vector;
mod windows;

use blst::{blst_fp, blst_fp2, blst_fp12};
use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};

use crate::{
    Backend, FixedBases, PairsOutsideSubgroup, PointSet, Term, Weight,
    group_sums::{PackedPoints, PairAdder},
};

pub use fp::{Fp, FpSum};
pub use fp2::{Fp2, Fp2Sum};
pub use product::{square_each, sum_products};
pub use vector::{LANE_COUNT, LaneMask};
pub(crate) use windows::WindowTable;

/// Proves that the CPU supports AVX-512 F and IFMA.
#[derive(Debug)]
pub struct IfmaBackend(());

impl IfmaBackend {
    /// Returns `None` if the CPU or the operating system lacks support.
    pub fn detect() -> Option<&'static Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma"))
            .then_some(&Self(()))
    }
}

// SAFETY: each call requires only the target feature, which `self` proves.
#[allow(unsafe_code)]
impl Backend for IfmaBackend {
    fn decode_g1(&self, encodings: &[[u8; 48]]) -> Vec<Option<G1Affine>> {
        unsafe { decode::decode_g1(encodings) }
    }

    fn decode_g2(&self, encodings: &[[u8; 96]]) -> Vec<Option<G2Affine>> {
        unsafe { decode::decompress_g2(encodings) }
    }

    fn multiply_weighted(&self, terms: &[(G1Affine, Weight)]) -> Vec<G1Projective> {
        unsafe { windows::multiply_weighted(terms) }
    }

    fn sum_weighted(&self, terms: &[(G1Affine, Weight)]) -> G1Projective {
        unsafe { windows::sum_weighted(terms) }
    }

    fn sum_fixed_products(&self, bases: &FixedBases, scalars: &[Scalar]) -> G1Projective {
        unsafe { windows::sum_fixed_products(bases, scalars) }
    }

    fn prepare_g1_sums(&self, points: &[G1Affine]) -> Box<dyn PointSet<G1Affine>> {
        PackedPoints::create(Self(()), points)
    }

    fn prepare_g2_sums(&self, points: &[G2Affine]) -> Box<dyn PointSet<G2Affine>> {
        PackedPoints::create(Self(()), points)
    }

    fn compute_pairing_product(
        &self,
        pairs: &[(G1Affine, G2Affine)],
    ) -> Result<blst_fp12, PairsOutsideSubgroup> {
        unsafe { miller::compute_pairing_product(pairs) }
    }
}

/// `$degree` is the number of base field elements in a coordinate.
macro_rules! impl_pair_adder {
    ($affine:ty, $degree:literal, $split:expr, $join:expr) => {
        // SAFETY: as above.
        #[allow(unsafe_code)]
        impl PairAdder<$affine> for IfmaBackend {
            type Packed = affine::Coordinates<affine::PackedFp, $degree>;

            fn pack(&self, points: &[$affine]) -> Vec<Self::Packed> {
                let split = |point: &$affine| [point.as_ref().x, point.as_ref().y].map($split);
                unsafe { affine::pack_points(points, split) }
            }

            fn unpack(&self, points: &[Self::Packed]) -> Vec<$affine> {
                let join = |coordinates: affine::Coordinates<blst_fp, $degree>| {
                    let [x, y] = coordinates.map($join);
                    <$affine>::from_raw_unchecked(x.into(), y.into(), false)
                };
                unsafe { affine::unpack_points(points, join) }
            }

            fn add_pairs(&self, points: &mut [Self::Packed], pairs: &[(u32, Term)]) -> Option<()> {
                unsafe { affine::add_pairs(points, pairs) }
            }
        }
    };
}

impl_pair_adder!(G1Affine, 1, |element| [element], |[element]| element);
impl_pair_adder!(G2Affine, 2, |element| element.fp, |fp| blst_fp2 { fp });
