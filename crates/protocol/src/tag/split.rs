//! Splits a scalar k of secp256k1 into halves with k = k1 + k2 * lambda, which share their doublings.
//!
//! Multiplying a point by lambda multiplies its x-coordinate by [`BETA`]. The vectors (a1, b1) and
//! (a2, b2) satisfy a + b * lambda = 0, so subtracting any multiples of them from (k, 0) keeps the sum.

use std::array::from_fn;

use super::field::Bytes;

pub const WINDOW_BIT_COUNT: usize = 5;
/// Each half is below 2^130 in magnitude.
pub const WINDOW_COUNT: usize = 26;

/// A cube root of 1 in the base field, as its high and low word.
pub const BETA: [u128; 2] = [
    0x7ae9_6a2b_657c_0710_6e64_479e_ac34_34e9,
    0x9cf0_4975_12f5_8995_c139_6c28_7195_01ee,
];
/// Also b2. It is odd, as is [`MINUS_B1`].
const A1: u128 = 0x3086_d221_a7d4_6bcd_e86c_90e4_9284_eb15;
const MINUS_B1: u128 = 0xe443_7ed6_010e_8828_6f54_7fa9_0abf_e4c3;
/// a2 less 2^128. It is even.
const A2_LOW: u128 = 0x14ca_50f7_a8e2_f3f6_57c1_108d_9d44_cfd8;

/// Odd digits from -31 to 31, least significant first, so that no step adds the identity.
pub type Digits = [i8; WINDOW_COUNT];

/// The low and the high word of an integer modulo 2^256.
type Wide = (u128, u128);

fn multiply_words(left: u128, right: u128) -> Wide {
    left.carrying_mul(right, 0)
}

fn subtract_wide(left: Wide, right: Wide) -> Wide {
    let (low, has_borrow) = left.0.overflowing_sub(right.0);
    (
        low,
        (left.1.wrapping_sub(right.1)).wrapping_sub(has_borrow.into()),
    )
}

/// Returns the digits of k1 and of k2.
pub fn split_scalar(scalar: &Bytes) -> [Digits; 2] {
    let [high, low] = from_fn(|index| u128::from_be_bytes(scalar.as_chunks().0[index]));
    // The exact factors are k * b2 / n and -k * b1 / n. These are at most 1 above them, and at most 1.5
    // and 3.1 below. So k1 is below 3.7 * 2^128 in magnitude, and k2 below 2^129.
    let [mut c1, mut c2] = [A1, MINUS_B1].map(|factor| multiply_words(high, factor).1);
    // Both halves become odd.
    c1 += !(low ^ c1) & 1;
    c2 += !(c1 ^ c2) & 1;
    let terms = [multiply_words(c1, A1), multiply_words(c2, A2_LOW), (0, c2)];
    let k1 = terms.into_iter().fold((low, high), subtract_wide);
    let k2 = subtract_wide(multiply_words(c1, MINUS_B1), multiply_words(c2, A1));
    [k1, k2].map(list_digits)
}

/// The windows of (k + 2^130 - 1) / 2 are (digit + 31) / 2.
fn list_digits((low, high): Wide) -> Digits {
    let high = high.wrapping_add(4);
    debug_assert!(high < 8 && low & 1 == 1);
    from_fn(|index| {
        let shift = 1 + index * WINDOW_BIT_COUNT;
        let window = (low >> shift | high << (128 - shift)) & 31;
        2 * window as i8 - 31
    })
}
