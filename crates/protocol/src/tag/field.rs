//! The base field of secp256k1 on AVX-512 IFMA, with 8 independent elements in a vector.
//!
//! The modulus p is 2^256 - [`FOLD`]. Its inputs are public, so the running time may depend on them.

use std::arch::x86_64::*;
use std::array::from_fn;

pub const LANE_COUNT: usize = 8;
const LIMB_COUNT: usize = 5;
const LIMB_MASK: u64 = (1 << 52) - 1;
const TOP_MASK: u64 = (1 << 48) - 1;
/// 2^256 modulo p.
const FOLD: u64 = 0x1_0000_03d1;
const MODULUS: [u64; LIMB_COUNT] = [
    LIMB_MASK + 1 - FOLD,
    LIMB_MASK,
    LIMB_MASK,
    LIMB_MASK,
    TOP_MASK,
];

/// A big-endian integer.
pub type Bytes = [u8; 32];

/// Each element is below 2^256 + 2^216, in limbs of 52 bits.
#[derive(Clone, Copy)]
pub struct Elements([__m512i; LIMB_COUNT]);

/// A linear combination of elements. Its limbs have at most 58 bits.
#[derive(Clone, Copy)]
pub struct Sum([__m512i; LIMB_COUNT]);

#[inline]
#[target_feature(enable = "avx512f")]
fn broadcast(value: u64) -> __m512i {
    _mm512_set1_epi64(value as i64)
}

#[inline]
#[target_feature(enable = "avx512f")]
pub fn load_words(words: [u64; LANE_COUNT]) -> __m512i {
    let [a, b, c, d, e, f, g, h] = words.map(|word| word as i64);
    _mm512_setr_epi64(a, b, c, d, e, f, g, h)
}

/// Moves the bits above 52 of each limb to the next one.
#[inline]
#[target_feature(enable = "avx512f")]
fn carry_limbs(mut limbs: [__m512i; LIMB_COUNT]) -> [__m512i; LIMB_COUNT] {
    for index in 1..LIMB_COUNT {
        limbs[index] = _mm512_add_epi64(limbs[index], _mm512_srli_epi64::<52>(limbs[index - 1]));
        limbs[index - 1] = _mm512_and_si512(limbs[index - 1], broadcast(LIMB_MASK));
    }
    limbs
}

impl Sum {
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn add(mut self, other: Self) -> Self {
        for index in 0..LIMB_COUNT {
            self.0[index] = _mm512_add_epi64(self.0[index], other.0[index]);
        }
        self
    }

    /// `other` must be a sum of at most 15 elements. Adding 16 p keeps every limb positive.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn subtract(mut self, other: Self) -> Self {
        for (index, limb) in MODULUS.into_iter().enumerate() {
            let negation = _mm512_sub_epi64(broadcast(16 * limb), other.0[index]);
            self.0[index] = _mm512_add_epi64(self.0[index], negation);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn reduce(self) -> Elements {
        self.reduce_with(_mm512_setzero_si512())
    }

    /// Adds `excess` times 2^256. `excess` has at most 51 bits.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn reduce_with(self, excess: __m512i) -> Elements {
        let mut limbs = self.0;
        let excess = _mm512_add_epi64(excess, _mm512_srli_epi64::<48>(limbs[4]));
        limbs[4] = _mm512_and_si512(limbs[4], broadcast(TOP_MASK));
        limbs[0] = _mm512_madd52lo_epu64(limbs[0], excess, broadcast(FOLD));
        limbs[1] = _mm512_madd52hi_epu64(limbs[1], excess, broadcast(FOLD));
        Elements(carry_limbs(limbs))
    }
}

impl Elements {
    #[target_feature(enable = "avx512f")]
    pub fn from_integer(value: u32) -> Self {
        let zero = _mm512_setzero_si512();
        Self([broadcast(value.into()), zero, zero, zero, zero])
    }

    #[target_feature(enable = "avx512f")]
    pub fn from_bytes(integers: [Bytes; LANE_COUNT]) -> Self {
        let limbs = integers.map(|bytes| {
            let [d, c, b, a] = from_fn(|index| u64::from_be_bytes(bytes.as_chunks().0[index]));
            [
                a,
                a >> 52 | b << 12,
                b >> 40 | c << 24,
                c >> 28 | d << 36,
                d >> 16,
            ]
        });
        Self(from_fn(|index| {
            load_words(limbs.map(|limbs| limbs[index] & LIMB_MASK))
        }))
    }

    /// Returns the integers below p.
    #[target_feature(enable = "avx512f")]
    pub fn to_bytes(self) -> [Bytes; LANE_COUNT] {
        let mut reduced = self.0;
        reduced[0] = _mm512_add_epi64(reduced[0], broadcast(FOLD));
        reduced = carry_limbs(reduced);
        let large_lanes = _mm512_cmpgt_epu64_mask(reduced[4], broadcast(TOP_MASK));
        let Self(limbs) = self.blend(large_lanes, &Self(reduced));
        from_fn(|lane| {
            let [a, b, c, d, e] =
                limbs.map(|limb| _mm512_mask_reduce_add_epi64(1 << lane, limb) as u64);
            // The shift of `e` drops bit 256.
            let words = [
                d >> 36 | e << 16,
                c >> 24 | d << 28,
                b >> 12 | c << 40,
                a | b << 52,
            ];
            words.map(u64::to_be_bytes).as_flattened().as_chunks().0[0]
        })
    }

    /// Takes `lanes` from `other`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn blend(mut self, lanes: u8, other: &Self) -> Self {
        for index in 0..LIMB_COUNT {
            self.0[index] = _mm512_mask_blend_epi64(lanes, self.0[index], other.0[index]);
        }
        self
    }

    /// Multiplies by 2^`EXPONENT`, which is at most 8.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn shift<const EXPONENT: u32>(mut self) -> Sum {
        for limb in &mut self.0 {
            *limb = _mm512_slli_epi64::<EXPONENT>(*limb);
        }
        Sum(self.0)
    }

    #[inline]
    pub fn to_sum(self) -> Sum {
        Sum(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn subtract(self, other: Self) -> Self {
        self.to_sum().subtract(other.to_sum()).reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn negate_lanes(self, lanes: u8) -> Self {
        self.blend(lanes, &Self::from_integer(0).subtract(self))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        // Separate sums for the two halves of the products halve the chains of dependent instructions.
        let mut halves = [[_mm512_setzero_si512(); 2 * LIMB_COUNT]; 2];
        for (i, &a) in self.0.iter().enumerate() {
            for (j, &b) in other.0.iter().enumerate() {
                halves[0][i + j] = _mm512_madd52lo_epu64(halves[0][i + j], a, b);
                halves[1][i + j + 1] = _mm512_madd52hi_epu64(halves[1][i + j + 1], a, b);
            }
        }
        let [mut limbs, high_halves] = halves;
        for (limb, half) in limbs.iter_mut().zip(high_halves) {
            *limb = _mm512_add_epi64(*limb, half);
        }
        Self::reduce_product(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn reduce_product(limbs: [__m512i; 2 * LIMB_COUNT]) -> Self {
        let [a, b, c, d, e, upper @ ..] = limbs;
        // The upper limbs count in units of 2^260, which is 16 times `FOLD`.
        let (mut lower, factor) = (
            [a, b, c, d, e, _mm512_setzero_si512()],
            broadcast(16 * FOLD),
        );
        for (index, limb) in carry_limbs(upper).into_iter().enumerate() {
            lower[index] = _mm512_madd52lo_epu64(lower[index], limb, factor);
            lower[index + 1] = _mm512_madd52hi_epu64(lower[index + 1], limb, factor);
        }
        let [lower @ .., excess] = lower;
        Sum(lower).reduce_with(_mm512_slli_epi64::<4>(excess))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn square(&self) -> Self {
        let mut limbs = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
        for i in 0..LIMB_COUNT {
            for j in i + 1..LIMB_COUNT {
                let (a, b) = (self.0[i], self.0[j]);
                limbs[i + j] = _mm512_madd52lo_epu64(limbs[i + j], a, b);
                limbs[i + j + 1] = _mm512_madd52hi_epu64(limbs[i + j + 1], a, b);
            }
        }
        // Each product of two different limbs occurs twice.
        for (i, &a) in self.0.iter().enumerate() {
            let (low, high) = (limbs[2 * i], limbs[2 * i + 1]);
            limbs[2 * i] = _mm512_madd52lo_epu64(_mm512_add_epi64(low, low), a, a);
            limbs[2 * i + 1] = _mm512_madd52hi_epu64(_mm512_add_epi64(high, high), a, a);
        }
        Self::reduce_product(limbs)
    }

    /// Returns the power (p - 3) / 4. Its product with an element is a square root, if that has one.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn compute_inverse_root(&self) -> Self {
        // The exponent is 223 ones, a zero, 22 ones and the bits 00001011.
        let append = |mut power: Self, bit_count: usize, suffix: &Self| {
            for _ in 0..bit_count {
                power = power.square();
            }
            power.multiply(suffix)
        };
        let ones_2 = append(*self, 1, self);
        let ones_3 = append(ones_2, 1, self);
        let ones_11 = append(append(append(ones_3, 3, &ones_3), 3, &ones_3), 2, &ones_2);
        let ones_22 = append(ones_11, 11, &ones_11);
        let ones_220 = (0..9).fold(ones_22, |power, _| append(power, 22, &ones_22));
        let prefix = append(append(ones_220, 3, &ones_3), 23, &ones_22);
        append(append(prefix, 5, self), 3, &ones_2)
    }

    /// Returns the power p - 2, which is 0 for 0.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn invert(&self) -> Self {
        self.compute_inverse_root().square().square().multiply(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns p + `offset`.
    fn add_to_modulus(offset: i64) -> Bytes {
        let low_word = (FOLD.wrapping_neg()).wrapping_add_signed(offset);
        [u64::MAX, u64::MAX, u64::MAX, low_word]
            .map(u64::to_be_bytes)
            .as_flattened()
            .as_chunks()
            .0[0]
    }

    /// The elements near p and up to 2^256 - 1 have the largest limbs, and stand for small integers.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn check_largest_elements() {
        let offsets = [-3, -1, 0, 1, 2, 977, 1 << 20, FOLD as i64 - 1];
        let to_integer = |value: i128| match value {
            ..0 => add_to_modulus(value as i64),
            _ => {
                [0, value as u128]
                    .map(u128::to_be_bytes)
                    .as_flattened()
                    .as_chunks()
                    .0[0]
            }
        };
        let elements = Elements::from_bytes(offsets.map(add_to_modulus));
        let expect =
            |compute: fn(i128) -> i128| offsets.map(|offset| to_integer(compute(offset.into())));
        assert_eq!(elements.to_bytes(), expect(|value| value));
        assert_eq!(elements.square().to_bytes(), expect(|value| value * value));
        assert_eq!(
            elements.negate_lanes(u8::MAX).to_bytes(),
            expect(|value| -value)
        );
        let difference = elements.to_sum().subtract(elements.shift::<3>()).reduce();
        assert_eq!(difference.to_bytes(), expect(|value| -7 * value));
        assert_eq!(
            elements.invert().multiply(&elements).to_bytes(),
            expect(|value| (value != 0).into())
        );
    }

    #[test]
    #[allow(unsafe_code)]
    fn elements_near_the_modulus_reduce_to_small_integers() {
        if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma") {
            // SAFETY: the CPU has the target features of the function.
            unsafe { check_largest_elements() }
        }
    }
}
