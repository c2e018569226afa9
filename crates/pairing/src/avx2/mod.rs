//! The kernel on AVX2 and FMA, which multiplies 52-bit limbs exactly in double precision.

#[allow(clippy::duplicate_mod, reason = "one copy for each instruction set")]
#[path = "../kernel/mod.rs"]
pub mod kernel;
mod register;
mod vector;
mod wide_sum;

use std::sync::OnceLock;

use group::CurveAffine;
use shardnote_target_features::enable_avx2 as enable_target_features;

use crate::{
    BlstBackend, FixedBases, PointSet,
    group_sums::{PackedPoints, PairAdder},
};
use kernel::{KernelBackend, windows::WindowTable};

fn is_supported() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
}

fn get_window_tables(bases: &FixedBases) -> &OnceLock<Vec<WindowTable>> {
    &bases.avx2_tables
}

/// The prover's sums stay on blst, because they transpose every operand.
fn prepare_sums<P: CurveAffine>(_: &KernelBackend, points: &[P]) -> Box<dyn PointSet<P>>
where
    BlstBackend: PairAdder<P>,
{
    PackedPoints::create(BlstBackend, points)
}
