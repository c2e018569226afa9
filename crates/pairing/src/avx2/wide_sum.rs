//! Montgomery multiplication in the base field, four lanes at a time.
//!
//! The interface and the bounds are those of `ifma/wide_sum.rs`. The three large functions are not
//! inlined, so that together they fit in the CPU's cache of decoded instructions.

use super::{
    kernel::{
        constants::{LIMB_BITS, LIMB_MASK, Limbs, MODULUS, MONTGOMERY_FACTOR, PRODUCT_OFFSET},
        fp::Fp,
        lanes::{for_each_limb, map_limbs},
    },
    register::{Factor, HIGH_BIAS, LOW_BIAS, Register},
};

/// Entry `i` is `2^(52 * (i - 6)) mod p`.
const FOLDING_FACTORS: [Limbs; 6] = [
    [
        0x1e154a323ce88,
        0xd61b2cc0c1cbf,
        0x932cac668dbfc,
        0x8e53d0ac8c838,
        0x65eb99aaea739,
        0x8eaff4f1222a1,
        0x5825fb3142701,
        0x12311,
    ],
    [
        0x6943cdf9a2659,
        0x7c3c74aaf22e9,
        0x9048df1e16e1c,
        0x83e1e4dadac49,
        0xfd41fff5915dd,
        0x71e8b255b3c49,
        0xb794823a43631,
        0xd2aa,
    ],
    [
        0xe3ab5ec367b1a,
        0x7c3892beb8538,
        0xf7dcb064e43e0,
        0x97151e93d48f0,
        0xc1a5e870900dc,
        0x4aa4512784dfb,
        0x4f91407fd7be8,
        0x1646a,
    ],
    [
        0xd3e1080085afc,
        0x7888869fbc7a3,
        0xebf4b49b83077,
        0x5f1a16fcfbcef,
        0x5bbade978d8d8,
        0x27a3a63d14d97,
        0xa794aa1b82d11,
        0xe718,
    ],
    [
        0x121b460e631b7,
        0x835ef255e8f2f,
        0x49d7621ca5f48,
        0x496dd31acc2eb,
        0xa5cb88ded3e82,
        0x9b6e94a51782f,
        0xc5ca9a937da06,
        0xeeab,
    ],
    [
        0x4be07d2027cb,
        0xd7786e39002d4,
        0xf51047083c4dd,
        0x96079a7670223,
        0x4ca513044b79,
        0x6615d3780ea11,
        0xf9a5623d6a279,
        0x6803,
    ],
];

/// Added to a limb, makes it positive. The next limb subtracts the resulting carry.
const LIMB_OFFSET: u64 = 1 << 62;

type Columns = [Register; 16];

/// A sum of at most 6 integer products of factors less than `4p`, or a Karatsuba combination of
/// such sums. A product adds less than `2^56` to each signed limb, so no limb reaches `2^61`.
#[derive(Clone, Copy)]
pub struct WideSum([Columns; 2]);

/// Adds the products `$left * $right` that satisfy `$condition` to limb `$row + $column` of `$sum`.
/// It finishes one limb after another, so that only two accumulators need registers.
macro_rules! add_limb_products {
    ($sum:expr, $row:ident, $column:ident, $condition:expr => $left:expr, $right:expr) => {{
        let mut high_sum = Register::new([0; 4]);
        let mut high_bias = 0_u64;
        for_each_limb!(index => if let Some(limb) = $sum.get_mut(index) {
            let mut low_sum = *limb + high_sum;
            let mut bias = high_bias.wrapping_neg();
            (high_sum, high_bias) = (Register::new([0; 4]), 0);
            for_each_limb!($row => {
                let $column = index.wrapping_sub($row);
                if $column < 8 && $condition {
                    let (low, high) = $left.multiply($right);
                    (low_sum, high_sum) = ((low_sum - low).pin_order(), (high_sum + high).pin_order());
                    (bias, high_bias) = (bias.wrapping_add(LOW_BIAS), high_bias.wrapping_add(HIGH_BIAS));
                }
            });
            *limb = low_sum + low_sum.fill(bias);
        }; 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
    }};
}

impl WideSum {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn zero() -> Self {
        Self([[Register::new([0; 4]); 16]; 2])
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn from_product(left: &Fp, right: &Fp) -> Self {
        let mut sum = Self::zero();
        sum.add_product(left, right);
        sum
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn add_product(&mut self, left: &Fp, right: &Fp) {
        for half in 0..2 {
            add_half_product(
                &mut self.0[half],
                &load_factors(left, half),
                &load_factors(right, half),
            );
        }
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn reduce(&self) -> Fp {
        let mut result = Fp::zero();
        for half in 0..2 {
            reduce_half(&self.0[half], &mut result, half);
        }
        result
    }
}

/// Returns the sum of the products in each of the `K` rows of `terms`.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
pub fn sum_products<const K: usize, const N: usize>(terms: [[(&Fp, &Fp); N]; K]) -> [Fp; K] {
    const { assert!(N <= 6) };
    terms.map(|row| {
        let mut sum = WideSum::zero();
        for (left, right) in row {
            sum.add_product(left, right);
        }
        sum.reduce()
    })
}

/// Returns the square of each of `values`.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
pub fn square_each<const K: usize>(values: [&Fp; K]) -> [Fp; K] {
    values.map(|value| {
        WideSum(map_limbs!(half => square_half(&load_factors(value, half)); 0 1)).reduce()
    })
}

/// Returns the components of a product in Fp2 from the sums of `a0 * b0`, `a1 * b1` and
/// `(a0 + a1) * (b0 + b1)`.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
pub fn reduce_karatsuba([real, imaginary, mixed]: &[WideSum; 3]) -> [Fp; 2] {
    let mut sums = [WideSum::zero(); 2];
    for half in 0..2 {
        for index in 0..16 {
            let (real, imaginary) = (real.0[half][index], imaginary.0[half][index]);
            sums[0].0[half][index] = real - imaginary;
            sums[1].0[half][index] = mixed.0[half][index] - real - imaginary;
        }
        for (limb, offset) in sums[0].0[half][7..].iter_mut().zip(PRODUCT_OFFSET) {
            *limb = *limb + limb.fill(offset);
        }
    }
    [sums[0].reduce(), sums[1].reduce()]
}

#[inline(always)]
fn load_factors(value: &Fp, half: usize) -> [Factor; 8] {
    map_limbs!(index => value.0[index].0[half].to_factor())
}

/// The compiler adds up the biases of each limb at compile time.
#[inline(always)]
fn add_limb_product(sum: &mut [Register], index: usize, left: Factor, right: Factor) {
    let (low, high) = left.multiply(right);
    sum[index] = sum[index] - low + low.fill(LOW_BIAS);
    sum[index + 1] = sum[index + 1] + high - high.fill(HIGH_BIAS);
}

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn add_half_product(sum: &mut Columns, left: &[Factor; 8], right: &[Factor; 8]) {
    add_limb_products!(sum, row, column, true => left[row], right[column]);
}

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn square_half(value: &[Factor; 8]) -> Columns {
    let mut sum = [Register::new([0; 4]); 16];
    add_limb_products!(sum, row, column, row < column => value[row], value[column]);
    for limb in &mut sum {
        *limb = *limb + *limb;
    }
    for_each_limb!(index => add_limb_product(&mut sum, 2 * index, value[index], value[index]));
    sum
}

/// Divides the non-negative `sum` by `R` modulo `p`. The result is less than `1.01p + sum / R`.
///
/// A Montgomery round must wait about 30 cycles for the previous one. So the low 6 limbs are
/// multiplied by constants instead, which divides by `2^312` and adds less than `6 * 2^52 * p`, and
/// only the last two limbs take a round each.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn reduce_half(sum: &Columns, result: &mut Fp, half: usize) {
    let zero = Register::new([0; 4]);
    let (offset, offset_carry) = (zero.fill(LIMB_OFFSET), zero.fill(LIMB_OFFSET >> LIMB_BITS));
    let mut carry = offset_carry;
    let mut add_carry = |limb: Register| {
        let limb = limb + (offset - offset_carry) + carry;
        carry = limb.get_unsigned_carry();
        limb & zero.fill(LIMB_MASK)
    };
    let low_limbs = map_limbs!(index => add_carry(sum[index]).to_factor(); 0 1 2 3 4 5);
    let mut limbs = map_limbs!(index => sum[index]; 6 7 8 9 10 11 12 13 14 15);
    let mut high_sum = zero.fill(HIGH_BIAS.wrapping_mul(6));
    for_each_limb!(column => {
        let mut low_sum = limbs[column] + high_sum + zero.fill(LOW_BIAS.wrapping_sub(HIGH_BIAS).wrapping_mul(6));
        high_sum = zero;
        for_each_limb!(row => {
            let (low, high) = low_limbs[row].multiply(Factor::splat(FOLDING_FACTORS[row][column]));
            (low_sum, high_sum) = ((low_sum - low).pin_order(), (high_sum + high).pin_order());
        }; 0 1 2 3 4 5);
        limbs[column] = low_sum;
    });
    limbs[8] = limbs[8] + high_sum - zero.fill(HIGH_BIAS.wrapping_mul(6));
    for_each_limb!(row => {
        let limb = (limbs[row] + carry - offset_carry).truncate_to_factor();
        let (low, _) = limb.multiply(Factor::splat(MONTGOMERY_FACTOR));
        let quotient = (zero.fill(LOW_BIAS) - low).truncate_to_factor();
        for_each_limb!(column => {
            add_limb_product(&mut limbs, row + column, quotient, Factor::splat(MODULUS[column]))
        });
        carry = (limbs[row] + (offset - offset_carry) + carry).get_unsigned_carry();
    }; 0 1);
    for_each_limb!(index => {
        let limb = limbs[index + 2] + (offset - offset_carry) + carry;
        if index < 7 { carry = limb.get_unsigned_carry(); }
        result.0[index].0[half] = limb & zero.fill(LIMB_MASK);
    });
}
