//! Products and powers in the base field.

use super::{
    constants::ROOT_EXPONENT_WORDS,
    enable_target_features,
    fp::Fp,
    wide_sum::{square_each, sum_products},
};

impl Fp {
    /// Returns the product. [`sum_products`] is faster for several independent products.
    #[inline]
    #[enable_target_features]
    pub fn multiply(&self, other: &Self) -> Self {
        sum_products([[(self, other)]])[0]
    }

    /// Returns the square. [`square_each`] is faster for several independent squares.
    #[inline]
    #[enable_target_features]
    pub fn square(&self) -> Self {
        square_each([self])[0]
    }
}

/// Raises each of `values` to `(p - 3) / 4`. For a nonzero `value`, the result `t` satisfies
/// `value * t^2 = 1` if `value` is a square, and `value * t^2 = -1` otherwise.
#[enable_target_features]
pub fn compute_inverse_roots(values: &[Fp]) -> Vec<Fp> {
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
#[enable_target_features]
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
