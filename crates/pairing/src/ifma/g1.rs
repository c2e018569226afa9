//! Eight points of the curve `y^2 = x^3 + 4`.
//!
//! The formulas are those of Renes, Costello and Batina. The curve has odd order, so they are
//! correct for all points: the identity, equal or opposite points, and points outside G1.

use blst::{blst_p1, blst_p1_affine};
use blstrs::{G1Affine, G1Projective};
use group::Group;

use super::{
    constants::{BETA, ONE},
    fp::Fp,
    product::{square_each, sum_products},
    vector::{LANE_COUNT, LaneMask},
};
use crate::CURVE_PARAMETER;

/// The points `(x / z, y / z)`. The identity has `x = z = 0` and a nonzero `y`.
#[derive(Clone, Copy)]
pub(super) struct G1Lanes {
    pub x: Fp,
    pub y: Fp,
    z: Fp,
}

impl G1Lanes {
    #[target_feature(enable = "avx512ifma")]
    pub fn identity() -> Self {
        Self {
            x: Fp::zero(),
            y: Fp::splat(&ONE),
            z: Fp::zero(),
        }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn from_coordinates(x: Fp, y: Fp) -> Self {
        let z = Fp::splat(&ONE);
        Self { x, y, z }
    }

    /// None of `points` is the identity.
    #[target_feature(enable = "avx512ifma")]
    pub fn from_affine(points: &[G1Affine; LANE_COUNT]) -> Self {
        let points: [&blst_p1_affine; LANE_COUNT] = points.each_ref().map(AsRef::as_ref);
        Self::from_coordinates(
            Fp::from_blst(&points.map(|point| point.x)),
            Fp::from_blst(&points.map(|point| point.y)),
        )
    }

    /// Converts to the Jacobian coordinates of blst.
    #[target_feature(enable = "avx512ifma")]
    pub fn to_projective(self) -> [G1Projective; LANE_COUNT] {
        let x = self.x.multiply(&self.z).to_blst();
        let y = self.y.multiply(&self.z.square()).to_blst();
        let z = self.z.to_blst();
        std::array::from_fn(|lane| {
            let (x, y, z) = (x[lane], y[lane], z[lane]);
            let mut point = G1Projective::identity();
            *point.as_mut() = blst_p1 { x, y, z };
            point
        })
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn double(&self) -> Self {
        let Self { x, y, z } = self;
        let [yy, zz] = &square_each([y, z]);
        let [xy, yz] = &sum_products([[(x, y)], [(y, z)]]);
        let difference = (*yy - *zz * 36).reduce();
        let sum = (*yy + *zz * 12).reduce();
        let (xy_2, yy_8, zz_12) = ((*xy * 2).reduce(), (*yy * 8).reduce(), (*zz * 12).reduce());
        let [x, z] = sum_products([[(&xy_2, &difference)], [(&yy_8, yz)]]);
        let [y] = sum_products([[(&difference, &sum), (&yy_8, &zz_12)]]);
        Self { x, y, z }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let add_coordinates =
            |Self { x, y, z }: &Self| [x.add_unreduced(y), y.add_unreduced(z), x.add_unreduced(z)];
        let (left, right) = (add_coordinates(self), add_coordinates(other));
        let [xx, yy] = sum_products([[(&self.x, &other.x)], [(&self.y, &other.y)]]);
        let [zz, xy] = sum_products([[(&self.z, &other.z)], [(&left[0], &right[0])]]);
        let [yz, xz] = sum_products([[(&left[1], &right[1])], [(&left[2], &right[2])]]);
        let (xy, yz) = ((xy - xx - yy).reduce(), (yz - yy - zz).reduce());
        let xz_12 = ((xz - xx - zz) * 12).reduce();
        let (difference, sum) = ((yy - zz * 12).reduce(), (yy + zz * 12).reduce());
        let xx_3 = (xx * 3).reduce();
        let [x, y] = sum_products([
            [(&xy, &difference), (&yz.negate(), &xz_12)],
            [(&sum, &difference), (&xx_3, &xz_12)],
        ]);
        let [z] = sum_products([[(&yz, &sum), (&xx_3, &xy)]]);
        Self { x, y, z }
    }

    /// Multiplies points of G1 by the square of the curve parameter.
    #[target_feature(enable = "avx512ifma")]
    pub fn apply_endomorphism(&self) -> Self {
        Self {
            x: self.x.multiply(&Fp::splat(&BETA)),
            y: self.y.negate(),
            z: self.z,
        }
    }

    /// Returns the lanes that are in G1, for points of the curve with `z = 1`. These are exactly
    /// the points on which the endomorphism equals the multiplication (Scott, ePrint 2021/1130).
    #[target_feature(enable = "avx512ifma")]
    pub fn find_subgroup_members(&self) -> LaneMask {
        let multiple = self.multiply_by_parameter().multiply_by_parameter();
        let image = self.apply_endomorphism();
        let [x, y] = sum_products([[(&image.x, &multiple.z)], [(&image.y, &multiple.z)]]);
        x.find_equal(&multiple.x) & y.find_equal(&multiple.y)
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        Self {
            x: self.x.blend(mask, &other.x),
            y: self.y.blend(mask, &other.y),
            z: self.z.blend(mask, &other.z),
        }
    }

    #[target_feature(enable = "avx512ifma")]
    fn multiply_by_parameter(&self) -> Self {
        let mut multiple = *self;
        for bit_index in (0..CURVE_PARAMETER.ilog2()).rev() {
            multiple = multiple.double();
            if CURVE_PARAMETER >> bit_index & 1 == 1 {
                multiple = multiple.add(self);
            }
        }
        multiple
    }
}
