//! The 8-lane kernel, which is compiled once as a child of `ifma` and once as a child of `avx2`.
//!
//! The parent supplies the vector type and the Montgomery multiplication. Functions have
//! `#[target_feature]`, so the compiler permits safe calls only between them. [`KernelBackend`] is
//! the entry point, and exists only if the CPU supports the instructions.

pub mod constants;
pub mod convert;
mod decode;
pub mod fp;
mod fp12;
pub mod fp2;
mod g1;
pub mod lanes;
mod miller;
mod product;
#[cfg(test)]
mod tests;
pub mod windows;

use blst::blst_fp12;
use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};

use super::{
    enable_target_features, get_window_tables, is_supported, prepare_sums, vector, wide_sum,
};
use crate::{Backend, FixedBases, PairsOutsideSubgroup, PointSet, Weight};

/// Proves that the CPU supports the target features of the kernel.
#[derive(Clone, Copy, Debug)]
pub struct KernelBackend(());

impl KernelBackend {
    /// Returns `None` if the CPU or the operating system lacks support.
    pub fn detect() -> Option<&'static dyn Backend> {
        is_supported().then_some(&Self(()))
    }
}

// SAFETY: each call requires only the target feature, which `self` proves.
#[allow(unsafe_code)]
impl Backend for KernelBackend {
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
        prepare_sums(self, points)
    }

    fn prepare_g2_sums(&self, points: &[G2Affine]) -> Box<dyn PointSet<G2Affine>> {
        prepare_sums(self, points)
    }

    fn compute_pairing_product(
        &self,
        pairs: &[(G1Affine, G2Affine)],
    ) -> Result<blst_fp12, PairsOutsideSubgroup> {
        unsafe { miller::compute_pairing_product(pairs) }
    }
}
