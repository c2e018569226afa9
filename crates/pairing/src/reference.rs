//! The oracle of the differential tests. It uses only the high-level routines of blst.

use blst::{MultiPoint, blst_fp12};
use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};
use ff::PrimeField;
use group::{CurveAffine, Group};

use crate::{
    Backend, FixedBases, PairsOutsideSubgroup, PointSet, Weight, group_sums::PackedPoints,
};

/// Runs every operation on blst.
#[derive(Clone, Copy, Debug)]
pub struct BlstBackend;

impl Backend for BlstBackend {
    fn decode_g1(&self, encodings: &[[u8; 48]]) -> Vec<Option<G1Affine>> {
        (encodings.iter())
            .map(|encoding| reject_identity(G1Affine::from_compressed(encoding).into()))
            .collect()
    }

    fn decode_g2(&self, encodings: &[[u8; 96]]) -> Vec<Option<G2Affine>> {
        (encodings.iter())
            .map(|encoding| reject_identity(G2Affine::from_compressed(encoding).into()))
            .collect()
    }

    fn multiply_weighted(&self, terms: &[(G1Affine, Weight)]) -> Vec<G1Projective> {
        (terms.iter())
            .map(|(point, weight)| point * weight.to_scalar())
            .collect()
    }

    fn sum_weighted(&self, terms: &[(G1Affine, Weight)]) -> G1Projective {
        let terms = (terms.iter()).map(|(point, weight)| (point, weight.to_scalar()));
        sum_products(terms, 192)
    }

    fn sum_fixed_products(&self, bases: &FixedBases, scalars: &[Scalar]) -> G1Projective {
        assert_eq!(bases.len(), scalars.len());
        let terms = bases.iter().zip(scalars.iter().copied());
        sum_products(terms, Scalar::NUM_BITS as usize)
    }

    fn prepare_g1_sums(&self, points: &[G1Affine]) -> Box<dyn PointSet<G1Affine>> {
        PackedPoints::create(Self, points)
    }

    fn prepare_g2_sums(&self, points: &[G2Affine]) -> Box<dyn PointSet<G2Affine>> {
        PackedPoints::create(Self, points)
    }

    fn compute_pairing_product(
        &self,
        pairs: &[(G1Affine, G2Affine)],
    ) -> Result<blst_fp12, PairsOutsideSubgroup> {
        if pairs.is_empty() {
            return Ok(blst_fp12::default());
        }
        let (g1_points, g2_points): (Vec<_>, Vec<_>) = (pairs.iter())
            .map(|(g1_point, g2_point)| (*g1_point.as_ref(), *g2_point.as_ref()))
            .unzip();
        Ok(blst_fp12::miller_loop_n(&g2_points, &g1_points).final_exp())
    }
}

pub(crate) fn reject_identity<P: CurveAffine>(point: Option<P>) -> Option<P> {
    point.filter(|point| !bool::from(point.is_identity()))
}

/// Each scalar is less than `2^bit_count`.
fn sum_products<'a>(
    terms: impl Iterator<Item = (&'a G1Affine, Scalar)>,
    bit_count: usize,
) -> G1Projective {
    let (mut points, mut scalar_bytes) = (Vec::new(), Vec::new());
    for (point, scalar) in terms {
        points.push(*point.as_ref());
        scalar_bytes.extend_from_slice(&scalar.to_bytes_le()[..bit_count.div_ceil(8)]);
    }
    let mut sum = G1Projective::identity();
    if !points.is_empty() {
        *sum.as_mut() = points.mult(&scalar_bytes, bit_count);
    }
    sum
}
