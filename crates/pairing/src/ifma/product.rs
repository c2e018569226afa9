//! Montgomery multiplication in the base field.
//!
//! `R > 2^35 * p`, so a sum of products needs one reduction and no final subtraction. One
//! reduction is bound by latency, so the functions compute `K` independent results at once.

use super::{
    constants::{LIMB_MASK, MODULUS, MONTGOMERY_FACTOR, PRODUCT_OFFSET, ROOT_EXPONENT_WORDS},
    fp::{Fp, propagate_carries},
    vector::{Vector, for_each_limb},
};

/// A sum of at most 6 integer products of factors less than `4p`, or a Karatsuba combination of
/// such sums. A product adds less than `2^56` to each signed limb, so no limb reaches `2^62`.
#[derive(Clone, Copy)]
pub(super) struct WideSum([Vector; 16]);

impl WideSum {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn zero() -> Self {
        Self([Vector::splat(0); 16])
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_product(left: &Fp, right: &Fp) -> Self {
        let mut sum = Self::zero();
        sum.add_product(left, right);
        sum
    }

    #[inline(always)]
    pub fn add_product(&mut self, left: &Fp, right: &Fp) {
        for_each_limb!(row => for_each_limb!(column => {
            self.add_limb_product(row + column, left.0[row], right.0[column])
        }));
    }

    /// Sets `self`, which is 0, to the square of `value`.
    #[inline(always)]
    fn set_square(&mut self, value: &Fp) {
        for_each_limb!(row => for_each_limb!(column => if row < column {
            self.add_limb_product(row + column, value.0[row], value.0[column])
        }));
        for limb in &mut self.0 {
            *limb = *limb + *limb;
        }
        for_each_limb!(index => self.add_limb_product(2 * index, value.0[index], value.0[index]));
    }

    #[inline(always)]
    fn add_limb_product(&mut self, index: usize, left: Vector, right: Vector) {
        self.0[index] = self.0[index].add_low_product(left, right);
        self.0[index + 1] = self.0[index + 1].add_high_product(left, right);
    }
}

/// Divides each non-negative sum by `R` modulo `p`. Each result is less than `p + sum / R`.
///
/// This is a macro because a function with `#[target_feature]` cannot be `#[inline(always)]`.
macro_rules! reduce_wide_sums {
    ($sums:ident) => {{
        let zero = Vector::splat(0);
        for_each_limb!(row => for sum in &mut $sums {
            let limb = sum.0[row];
            let quotient = zero.add_low_product(limb, Vector::splat(MONTGOMERY_FACTOR));
            // The low product with `MODULUS[0]` rounds `limb` up to a multiple of 2^52.
            let carry = (limb + Vector::splat(LIMB_MASK)).carry();
            let carry = carry.add_high_product(quotient, Vector::splat(MODULUS[0]));
            for_each_limb!(column => if column > 0 {
                sum.add_limb_product(row + column, quotient, Vector::splat(MODULUS[column]))
            });
            sum.0[row + 1] = sum.0[row + 1] + carry;
        });
        $sums.map(
            #[inline(always)]
            |WideSum([.., a, b, c, d, e, f, g, h])| [a, b, c, d, e, f, g, h],
        )
    }};
}

/// Returns the sum of the products in each of the `K` rows of `terms`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
pub fn sum_products<const K: usize, const N: usize>(terms: [[(&Fp, &Fp); N]; K]) -> [Fp; K] {
    const { assert!(N <= 6) };
    let mut sums = [WideSum::zero(); K];
    for_each_limb!(index => if index < K {
        for (left, right) in terms[index] {
            sums[index].add_product(left, right);
        }
    });
    normalize_results(reduce_wide_sums!(sums))
}

/// Returns the square of each of `values`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
pub fn square_each<const K: usize>(values: [&Fp; K]) -> [Fp; K] {
    let mut sums = [WideSum::zero(); K];
    for_each_limb!(index => if index < K {
        sums[index].set_square(values[index]);
    });
    normalize_results(reduce_wide_sums!(sums))
}

/// Returns the components of a product in Fp2 from the sums of `a0 * b0`, `a1 * b1` and
/// `(a0 + a1) * (b0 + b1)`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
pub(super) fn reduce_karatsuba([real, imaginary, mixed]: &[WideSum; 3]) -> [Fp; 2] {
    let mut sums = [WideSum::zero(); 2];
    for index in 0..16 {
        sums[0].0[index] = real.0[index] - imaginary.0[index];
        sums[1].0[index] = mixed.0[index] - real.0[index] - imaginary.0[index];
    }
    for_each_limb!(index => {
        sums[0].0[index + 7] = sums[0].0[index + 7] + Vector::splat(PRODUCT_OFFSET[index])
    });
    normalize_results(reduce_wide_sums!(sums))
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn normalize_results<const K: usize>(limbs: [[Vector; 8]; K]) -> [Fp; K] {
    const { assert!(K <= 8) };
    let mut results = [Fp::zero(); K];
    for index in 0..K {
        results[index] = propagate_carries(limbs[index]);
    }
    results
}

impl Fp {
    /// Returns the product. [`sum_products`] is faster for several independent products.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        sum_products([[(self, other)]])[0]
    }

    /// Returns the square. [`square_each`] is faster for several independent squares.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        square_each([self])[0]
    }
}

/// Raises each of `values` to `(p - 3) / 4`. For a nonzero `value`, the result `t` satisfies
/// `value * t^2 = 1` if `value` is a square, and `value * t^2 = -1` otherwise.
#[target_feature(enable = "avx512ifma")]
pub(super) fn compute_inverse_roots(values: &[Fp]) -> Vec<Fp> {
    let (pairs, remainder) = values.as_chunks::<2>();
    let mut results = Vec::with_capacity(values.len());
    for pair in pairs {
        results.extend(raise_to_root_exponent(pair));
    }
    for value in remainder {
        results.extend(raise_to_root_exponent(&[*value]));
    }
    results
}

/// Uses a sliding window of 5 bits.
#[target_feature(enable = "avx512ifma")]
fn raise_to_root_exponent<const K: usize>(values: &[Fp; K]) -> [Fp; K] {
    let multiply = |left: &[Fp; K], right: &[Fp; K]| {
        sum_products(std::array::from_fn(|index| [(&left[index], &right[index])]))
    };
    let get_bit = |index: usize| (ROOT_EXPONENT_WORDS[index / 64] >> (index % 64) & 1) as usize;
    let squares = square_each(values.each_ref());
    let mut odd_powers = [*values; 16];
    for index in 1..odd_powers.len() {
        odd_powers[index] = multiply(&odd_powers[index - 1], &squares);
    }
    let mut results = *values;
    // The top bit of the exponent has index 378.
    let mut remaining_bit_count = 378_usize;
    while remaining_bit_count > 0 {
        let top_index = remaining_bit_count - 1;
        let window_start = (top_index.saturating_sub(4)..top_index)
            .find(|index| get_bit(top_index) & get_bit(*index) == 1)
            .unwrap_or(top_index);
        let mut window = 0;
        for index in (window_start..=top_index).rev() {
            results = square_each(results.each_ref());
            window = 2 * window + get_bit(index);
        }
        if window != 0 {
            results = multiply(&results, &odd_powers[window / 2]);
        }
        remaining_bit_count = window_start;
    }
    results
}
