//! The kernel on AVX-512 IFMA, which multiplies 52-bit limbs in one instruction for each half.

mod affine;
#[path = "../kernel/mod.rs"]
pub mod kernel;
mod vector;
mod wide_sum;

use std::sync::OnceLock;

use blst::{blst_fp, blst_fp2};
use blstrs::{G1Affine, G2Affine};
use group::CurveAffine;
use shardnote_target_features::enable_ifma as enable_target_features;

use crate::{
    FixedBases, PointSet, Term,
    group_sums::{PackedPoints, PairAdder},
};
use kernel::{KernelBackend, windows::WindowTable};

fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}

fn get_window_tables(bases: &FixedBases) -> &OnceLock<Vec<WindowTable>> {
    &bases.ifma_tables
}

fn prepare_sums<P: CurveAffine>(backend: &KernelBackend, points: &[P]) -> Box<dyn PointSet<P>>
where
    KernelBackend: PairAdder<P>,
{
    PackedPoints::create(*backend, points)
}

/// `$degree` is the number of base field elements in a coordinate.
macro_rules! impl_pair_adder {
    ($affine:ty, $degree:literal, $split:expr, $join:expr) => {
        // SAFETY: each call requires only the target feature, which `self` proves.
        #[allow(unsafe_code)]
        impl PairAdder<$affine> for KernelBackend {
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
