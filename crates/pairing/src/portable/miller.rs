//! The Miller loop of the optimal ate pairing, in affine coordinates.
//!
//! All pairs advance together, so each step needs one inversion for the whole batch. The loop
//! multiplies each G2 point by `-z`, which is all the work of its subgroup check.

use std::sync::LazyLock;

use blst::{blst_fp6, blst_fp12};
use blstrs::{G1Affine, G2Affine, Scalar};
use group::CurveAffine;

use super::field::{Fp, Fp2, invert_each, square_fp12};
use crate::CURVE_PARAMETER;

/// The factors of the endomorphism `psi`, which multiplies the conjugate of each coordinate by a
/// constant. It equals the multiplication by `z` on G2, so the generator determines them.
static PSI_FACTORS: LazyLock<[Fp2; 2]> = LazyLock::new(|| {
    let generator = G2Affine::generator();
    let image = get_coordinates(&(generator * -Scalar::from(CURVE_PARAMETER)).into());
    [0, 1].map(|axis| &image[axis] * &get_coordinates(&generator)[axis].conjugate().invert())
});

struct Pair {
    /// `1 / y` of the G1 point.
    constant_factor: Fp,
    /// `-x / y` of the G1 point.
    slope_factor: Fp,
    g2_point: [Fp2; 2],
    /// The current multiple of the G2 point.
    multiple: [Fp2; 2],
}

/// The element `constant + slope * w^2 + w^3` of `Fp12 = Fp2[w] / (w^6 - (1 + u))`.
struct Line {
    constant: Fp2,
    slope: Fp2,
}

#[derive(Clone, Copy)]
enum Step {
    /// Doubles the multiple. The twist has odd order, so no tangent is vertical.
    Double,
    /// Adds the G2 point. The chord is undefined if the multiple is the point or its negation,
    /// which needs an order below `2^64`.
    Add,
}

/// Returns the product of the Miller functions, or `None` if a second point is outside G2.
pub(super) fn run_miller_loop(points: &[(G1Affine, G2Affine)]) -> Option<blst_fp12> {
    let g1_ys: Vec<_> = points.iter().map(|pair| Fp(pair.0.as_ref().y)).collect();
    let inverses = invert_each(&g1_ys).expect("no first point is the identity");
    let mut pairs: Vec<_> = (points.iter().zip(inverses))
        .map(|((g1_point, g2_point), y_inverse)| Pair {
            constant_factor: y_inverse,
            slope_factor: -&(&Fp(g1_point.as_ref().x) * &y_inverse),
            g2_point: get_coordinates(g2_point),
            multiple: get_coordinates(g2_point),
        })
        .collect();
    let mut product = blst_fp12::default();
    for bit_index in (0..CURVE_PARAMETER.ilog2()).rev() {
        product = square_fp12(&product);
        multiply_by_lines(&mut product, &advance_pairs(&mut pairs, Step::Double)?);
        if CURVE_PARAMETER >> bit_index & 1 == 1 {
            multiply_by_lines(&mut product, &advance_pairs(&mut pairs, Step::Add)?);
        }
    }
    // `z` is negative, so the result is the conjugate.
    for coefficient in &mut product.fp6[1].fp2 {
        *coefficient = (-&Fp2(*coefficient)).0;
    }
    pairs.iter().all(Pair::is_in_subgroup).then_some(product)
}

/// Returns the line of `step` for each pair, or `None` if one is undefined.
fn advance_pairs(pairs: &mut [Pair], step: Step) -> Option<Vec<Line>> {
    let runs: Vec<_> = pairs.iter().map(|pair| pair.compute_run(step)).collect();
    let norms: Vec<_> = runs.iter().map(Fp2::compute_norm).collect();
    let lines = (pairs.iter_mut().zip(&runs).zip(invert_each(&norms)?))
        .map(|((pair, run), inverse)| pair.advance(step, &run.conjugate().scale(&inverse)));
    Some(lines.collect())
}

/// The product of two lines takes 3 multiplications in Fp2, and then one in Fp12 serves both.
fn multiply_by_lines(product: &mut blst_fp12, lines: &[Line]) {
    let (zero, one) = (Fp2::default(), Fp::one());
    let (pairs, remainder) = lines.as_chunks::<2>();
    for [left, right] in pairs {
        let (constants, slopes) = (&left.constant * &right.constant, &left.slope * &right.slope);
        let sums = &(&left.constant + &left.slope) * &(&right.constant + &right.slope);
        *product *= create_fp12([
            &constants + &Fp2::new(one, one),
            zero,
            &(&sums - &constants) - &slopes,
            &left.constant + &right.constant,
            slopes,
            &left.slope + &right.slope,
        ]);
    }
    for line in remainder {
        let one = Fp2::new(one, Fp::default());
        *product *= create_fp12([line.constant, zero, line.slope, one, zero, zero]);
    }
}

impl Pair {
    /// Returns the denominator of the slope.
    fn compute_run(&self, step: Step) -> Fp2 {
        let [x, y] = &self.multiple;
        match step {
            Step::Double => y + y,
            Step::Add => x - &self.g2_point[0],
        }
    }

    /// Updates the multiple, and evaluates the line at the G1 point. The final exponentiation
    /// removes the division by `y`.
    fn advance(&mut self, step: Step, run_inverse: &Fp2) -> Line {
        let [x, y] = &self.multiple;
        let (rise, other_x) = match step {
            Step::Double => (x.square().triple(), x),
            Step::Add => (y - &self.g2_point[1], &self.g2_point[0]),
        };
        let slope = &rise * run_inverse;
        let constant = &(&slope * x) - y;
        let next_x = &(&slope.square() - x) - other_x;
        self.multiple = [next_x, &constant - &(&slope * &next_x)];
        Line {
            constant: constant.scale(&self.constant_factor),
            slope: slope.scale(&self.slope_factor),
        }
    }

    /// After the loop, tells whether the point `Q` is in G2, which is equivalent to
    /// `psi(Q) = z * Q` (Scott, ePrint 2021/1130).
    fn is_in_subgroup(&self) -> bool {
        let image = [0, 1].map(|axis| &self.g2_point[axis].conjugate() * &PSI_FACTORS[axis]);
        image == [self.multiple[0], -&self.multiple[1]]
    }
}

fn get_coordinates(point: &G2Affine) -> [Fp2; 2] {
    [Fp2(point.as_ref().x), Fp2(point.as_ref().y)]
}

/// Entry `k` is the coefficient of `w^k`.
fn create_fp12([c0, c1, c2, c3, c4, c5]: [Fp2; 6]) -> blst_fp12 {
    let (even, odd) = ([c0.0, c2.0, c4.0], [c1.0, c3.0, c5.0]);
    let fp6 = [blst_fp6 { fp2: even }, blst_fp6 { fp2: odd }];
    blst_fp12 { fp6 }
}
