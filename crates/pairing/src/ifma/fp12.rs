//! One element of `Fp12 = Fp2[w] / (w^6 - (1 + u))`, with the coefficient of `w^k` in lane `k`.
//!
//! A batch has one Miller accumulator and one final exponentiation, so the lanes hold
//! coefficients here and not proofs. Lanes 6 and 7 hold field elements that are never read.

use blst::blst_fp12;

use super::{
    convert::fill_lanes,
    fp::Fp,
    fp2::Fp2,
    product::{WideSum, reduce_karatsuba},
    vector::{LANE_COUNT, Vector, map_limbs},
};
use crate::CURVE_PARAMETER;

/// Added to a lane index of a [`Multiplier`], selects that lane multiplied by `w^6`.
const WRAPPED: u64 = LANE_COUNT as u64;

#[derive(Clone, Copy)]
pub(super) struct Fp12(pub Fp2);

/// Eight Fp2 values prepared as right factors: the Karatsuba operands of each value and of the
/// value multiplied by `w^6`.
pub(super) struct Multiplier {
    plain: [Fp; 3],
    wrapped: [Fp; 3],
}

/// Lane `k` of a term is the product of lanes `left_lanes[k]` and `right_lanes[k]`.
struct Term<'a> {
    left_lanes: Vector,
    right: &'a Multiplier,
    right_lanes: Vector,
}

impl Multiplier {
    #[target_feature(enable = "avx512ifma")]
    pub fn new(values: &Fp2) -> Self {
        Self {
            plain: expand_operands(values),
            wrapped: expand_operands(&values.multiply_by_nonresidue().reduce()),
        }
    }

    /// Returns the term that multiplies by `w^power` and by the value in `lane`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn select_monomial(&self, lane: u64, power: u64) -> Term<'_> {
        let offsets = map_limbs!(index => if (index as u64) < power { WRAPPED } else { 0 });
        Term {
            left_lanes: Vector::new(map_limbs!(index => (index as u64 + 6 - power) % 6)),
            right: self,
            right_lanes: Vector::new(offsets) + Vector::splat(lane),
        }
    }
}

impl Fp12 {
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(element: &blst_fp12) -> Self {
        let coefficients = fill_lanes(&[0, 1, 2, 3, 4, 5], |k| element.fp6[k % 2].fp2[k / 2]);
        Self(Fp2::from_blst(&coefficients))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn to_blst(self) -> blst_fp12 {
        let mut element = blst_fp12::default();
        for (k, coefficient) in self.0.to_blst().into_iter().take(6).enumerate() {
            element.fp6[k % 2].fp2[k / 2] = coefficient;
        }
        element
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        let right = Multiplier::new(&other.0);
        let terms = [0, 1, 2, 3, 4, 5].map(|power| right.select_monomial(power, power));
        Self(sum_terms(&expand_operands(&self.0), &terms))
    }

    /// Multiplies by `line[0] + line[1] * w^2 + line[2] * w^3`, read from `lane`.
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply_by_line(&self, line: &[Multiplier; 3], lane: usize) -> Self {
        let terms = [
            line[0].select_monomial(lane as u64, 0),
            line[1].select_monomial(lane as u64, 2),
            line[2].select_monomial(lane as u64, 3),
        ];
        Self(sum_terms(&expand_operands(&self.0), &terms))
    }

    /// Raises to the power `p^6`, which inverts an element of the cyclotomic subgroup.
    #[target_feature(enable = "avx512ifma")]
    pub fn conjugate(&self) -> Self {
        Self(self.0.blend(0b10_1010, &self.0.negate()))
    }

    /// Raises to `3 * (p^12 - 1) / r` for the group order `r`, as blst does.
    #[target_feature(enable = "avx512ifma")]
    pub fn compute_final_exponentiation(&self) -> Self {
        let unitary = self.conjugate().multiply(&self.invert());
        let base = unitary.apply_frobenius(2).multiply(&unitary);
        // The remaining exponent is (z - 1)^2 * (z + p) * (z^2 + p^2 - 1) + 3.
        let mut power = base;
        for _ in 0..2 {
            power = power.raise_to_parameter().multiply(&power.conjugate());
        }
        power = (power.raise_to_parameter()).multiply(&power.apply_frobenius(1));
        (power.raise_to_parameter().raise_to_parameter())
            .multiply(&power.apply_frobenius(2))
            .multiply(&power.conjugate())
            .multiply(&base.square_cyclotomic())
            .multiply(&base)
    }

    /// Raises an element of the cyclotomic subgroup to `z`.
    #[target_feature(enable = "avx512ifma")]
    fn raise_to_parameter(&self) -> Self {
        let mut power = *self;
        for bit_index in (0..CURVE_PARAMETER.ilog2()).rev() {
            power = power.square_cyclotomic();
            if CURVE_PARAMETER >> bit_index & 1 == 1 {
                power = power.multiply(self);
            }
        }
        power.conjugate()
    }

    /// Granger-Scott squaring: 3 times the squares of three Fp4 elements, whose coefficients are
    /// `k` and `k + 3`, minus 2 times the conjugate.
    #[target_feature(enable = "avx512ifma")]
    fn square_cyclotomic(&self) -> Self {
        let right = Multiplier::new(&self.0);
        let create_term = |left_lanes, right_lanes| Term {
            left_lanes: Vector::new(left_lanes),
            right: &right,
            right_lanes: Vector::new(right_lanes),
        };
        let [w3, w4, w5] = [WRAPPED + 3, WRAPPED + 4, WRAPPED + 5];
        let terms = [
            create_term([0, 2, 1, 0, 2, 1, 0, 0], [0, w5, 1, 3, 2, 4, 0, 0]),
            create_term([3, 2, 4, 0, 5, 1, 0, 0], [w3, w5, w4, 3, w5, 4, 0, 0]),
        ];
        let conjugate = self.conjugate();
        Self((sum_terms(&right.plain, &terms) * 3 - conjugate.0 * 2).reduce())
    }

    #[allow(unsafe_code)]
    #[target_feature(enable = "avx512ifma")]
    fn invert(&self) -> Self {
        let mut inverse = blst_fp12::default();
        // SAFETY: both pointers come from references to initialized elements.
        unsafe { blst::blst_fp12_inverse(&mut inverse, &self.to_blst()) };
        Self::from_blst(&inverse)
    }

    /// Raises to `p^power`.
    #[allow(unsafe_code)]
    #[target_feature(enable = "avx512ifma")]
    fn apply_frobenius(&self, power: usize) -> Self {
        assert!((1..=3).contains(&power));
        let mut image = blst_fp12::default();
        // SAFETY: as in `invert`, and blst has coefficients for the powers 1 to 3.
        unsafe { blst::blst_fp12_frobenius_map(&mut image, &self.to_blst(), power) };
        Self::from_blst(&image)
    }
}

/// Returns the two components and their sum.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn expand_operands(Fp2([real, imaginary]): &Fp2) -> [Fp; 3] {
    [*real, *imaginary, real.add_unreduced(imaginary)]
}

/// Adds at most 6 `terms`, with one reduction for each component.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn sum_terms(left: &[Fp; 3], terms: &[Term<'_>]) -> Fp2 {
    let sum_operand = |operand: usize| {
        let mut sum = WideSum::zero();
        for term in terms {
            let (plain, wrapped) = (&term.right.plain[operand], &term.right.wrapped[operand]);
            sum.add_product(
                &Fp(map_limbs!(index => left[operand].0[index].permute(term.left_lanes))),
                &Fp(map_limbs!(index => {
                    plain.0[index].permute_with(wrapped.0[index], term.right_lanes)
                })),
            );
        }
        sum
    };
    Fp2(reduce_karatsuba(&[
        sum_operand(0),
        sum_operand(1),
        sum_operand(2),
    ]))
}
