//! The optimal ate pairing. Each lane computes the lines of one pair, and all pairs share one
//! accumulator and its squarings.
//!
//! The loop multiplies each G2 point by `-z`, which is all the work of its subgroup check.

use blst::{blst_fp12, blst_p2_affine};
use blstrs::{G1Affine, G2Affine};

use super::{
    constants::{ONE, PSI_X, PSI_Y},
    convert::fill_lanes,
    fp::Fp,
    fp2::Fp2,
    fp12::{Fp12, Multiplier},
    g1::G1Lanes,
    vector::{LANE_COUNT, LaneMask},
};
use crate::{CURVE_PARAMETER, PairsOutsideSubgroup};

/// The coefficients of 1, `w^2` and `w^3`.
type Line = [Multiplier; 3];

/// The state of up to 8 pairs.
struct PairLanes {
    pair_count: usize,
    g1_negated_x: Fp,
    g1_y: Fp,
    g2_x: Fp2,
    g2_y: Fp2,
    /// The current multiple of the G2 point, in homogeneous coordinates.
    multiple: [Fp2; 3],
}

/// See [`crate::Backend::compute_pairing_product`].
#[target_feature(enable = "avx512ifma")]
pub(super) fn compute_pairing_product(
    pairs: &[(G1Affine, G2Affine)],
) -> Result<blst_fp12, PairsOutsideSubgroup> {
    let mut groups: Vec<_> = (pairs.chunks(LANE_COUNT))
        .map(|pairs| PairLanes::new(pairs))
        .collect();
    let mut product = Fp12::from_blst(&blst_fp12::default());
    for bit_index in (0..CURVE_PARAMETER.ilog2()).rev() {
        product = product.multiply(&product);
        for group in &mut groups {
            multiply_by_lines(&mut product, &group.double(), group.pair_count);
            if CURVE_PARAMETER >> bit_index & 1 == 1 {
                multiply_by_lines(&mut product, &group.add_base(), group.pair_count);
            }
        }
    }
    let members: Vec<_> = (groups.iter().map(|group| group.find_subgroup_members())).collect();
    let rejected_indexes: Vec<_> = (0..pairs.len())
        .filter(|index| members[index / LANE_COUNT] >> (index % LANE_COUNT) & 1 == 0)
        .collect();
    if !rejected_indexes.is_empty() {
        return Err(PairsOutsideSubgroup(rejected_indexes));
    }
    Ok(product.conjugate().compute_final_exponentiation().to_blst())
}

#[target_feature(enable = "avx512ifma")]
fn multiply_by_lines(product: &mut Fp12, line: &Line, pair_count: usize) {
    for lane in 0..pair_count {
        *product = product.multiply_by_line(line, lane);
    }
}

impl PairLanes {
    #[target_feature(enable = "avx512ifma")]
    fn new(pairs: &[(G1Affine, G2Affine)]) -> Self {
        let g1_points = G1Lanes::from_affine(&fill_lanes(pairs, |pair| pair.0));
        let g2_points: [blst_p2_affine; LANE_COUNT] = fill_lanes(pairs, |pair| *pair.1.as_ref());
        let g2_x = Fp2::from_blst(&g2_points.map(|point| point.x));
        let g2_y = Fp2::from_blst(&g2_points.map(|point| point.y));
        Self {
            pair_count: pairs.len(),
            g1_negated_x: g1_points.x.negate(),
            g1_y: g1_points.y,
            g2_x,
            g2_y,
            multiple: [g2_x, g2_y, Fp2::splat(&[ONE, [0; 8]])],
        }
    }

    /// Doubles the multiple and returns its tangent. The twist has odd order, so the formula is
    /// correct for every point, and it preserves `z = 0`.
    #[target_feature(enable = "avx512ifma")]
    fn double(&mut self) -> Line {
        let [x, y, z] = &self.multiple;
        let (xx, yy) = (x.square(), y.square());
        // 3 times the constant of the twist, times z^2.
        let scaled_zz = (z.square().multiply_by_nonresidue() * 12).reduce();
        let (xy, yz_2) = (x.multiply(y), (y.multiply(z) * 2).reduce());
        let sum = (yy + scaled_zz * 3).reduce();
        self.multiple = [
            xy.multiply(&(yy * 2 - scaled_zz * 6).reduce()),
            (sum.square() - scaled_zz.square() * 12).reduce(),
            yz_2.multiply(&(yy * 4).reduce()),
        ];
        self.evaluate_line(&(yy - scaled_zz).reduce(), &(xx * 3).reduce(), &yz_2)
    }

    /// Adds the G2 point to the multiple and returns their chord. If the multiple is the identity,
    /// the point or its negation, the result has `z = 0`; a point of G2 reaches none of these.
    #[target_feature(enable = "avx512ifma")]
    fn add_base(&mut self) -> Line {
        let [x, y, z] = &self.multiple;
        let dy = (*y - self.g2_y.multiply(z)).reduce();
        let dx = (*x - self.g2_x.multiply(z)).reduce();
        let dx_squared = dx.square();
        let (dx_cubed, scaled_x) = (dx_squared.multiply(&dx), dx_squared.multiply(x));
        let next_x = (dx_cubed + dy.square().multiply(z) - scaled_x * 2).reduce();
        self.multiple = [
            dx.multiply(&next_x),
            (dy.multiply(&(scaled_x - next_x).reduce()) - dx_cubed.multiply(y)).reduce(),
            dx_cubed.multiply(z),
        ];
        let constant = (dy.multiply(&self.g2_x) - dx.multiply(&self.g2_y)).reduce();
        self.evaluate_line(&constant, &dy, &dx)
    }

    /// Evaluates the line with slope `dy / dx` at the G1 point, up to a factor in Fp4, which the
    /// final exponentiation removes.
    #[target_feature(enable = "avx512ifma")]
    fn evaluate_line(&self, constant: &Fp2, dy: &Fp2, dx: &Fp2) -> Line {
        [
            Multiplier::new(constant),
            Multiplier::new(&dy.scale(&self.g1_negated_x)),
            Multiplier::new(&dx.scale(&self.g1_y)),
        ]
    }

    /// After the loop, returns the lanes whose point `Q` is in G2, which is equivalent to
    /// `psi(Q) = z * Q` (Scott, ePrint 2021/1130). Every exceptional addition leaves `z = 0`.
    #[target_feature(enable = "avx512ifma")]
    fn find_subgroup_members(&self) -> LaneMask {
        let [x, y, z] = &self.multiple;
        let image_x = self.g2_x.conjugate().multiply(&Fp2::splat(&PSI_X));
        let image_y = self.g2_y.conjugate().multiply(&Fp2::splat(&PSI_Y));
        !z.find_zeros()
            & image_x.multiply(z).find_equal(x)
            & image_y.multiply(z).find_equal(&y.negate())
    }
}
