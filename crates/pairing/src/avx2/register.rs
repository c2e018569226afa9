//! Four 64-bit lanes, and their exact 52-bit products. This is the only file that uses intrinsics.
//!
//! Only the constructors have `#[target_feature]`, so a [`Register`] or a [`Factor`] proves that the
//! CPU supports AVX2 and FMA. That is the safety argument of every intrinsic call below; none
//! accesses memory.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::{Add, BitAnd, BitOr, Sub};

use super::kernel::constants::{LIMB_BITS, LIMB_MASK};

/// From here to twice this value, consecutive doubles differ by 1.
const RADIX: f64 = (1_u64 << LIMB_BITS) as f64;
/// From here to twice this value, consecutive doubles differ by [`RADIX`].
const RADIX_SQUARED: f64 = RADIX * RADIX;
const LOW_CENTER: f64 = 1.5 * RADIX;

/// See [`Factor::multiply`].
pub const LOW_BIAS: u64 = LOW_CENTER.to_bits();
/// See [`Factor::multiply`].
pub const HIGH_BIAS: u64 = RADIX_SQUARED.to_bits();

/// Four integers with wrapping arithmetic.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Register(__m256i);

/// Four integers in `[0, 2^52)`, as doubles.
#[derive(Clone, Copy)]
pub struct Factor(__m256d);

impl Register {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn new(lanes: [u64; 4]) -> Self {
        // SAFETY: both types have 32 bytes, and every bit pattern is valid for both.
        Self(unsafe { transmute::<[u64; 4], __m256i>(lanes) })
    }

    /// Returns `value` in every lane. `self` only proves the target features.
    #[inline(always)]
    pub fn fill(self, value: u64) -> Self {
        Self(unsafe { _mm256_set1_epi64x(value as i64) })
    }

    #[inline(always)]
    pub fn as_lanes(registers: &[Self; 2]) -> &[u64; 8] {
        // SAFETY: both types have 64 initialized bytes, and a register has the stricter alignment.
        unsafe { transmute::<&[Self; 2], &[u64; 8]>(registers) }
    }

    /// Divides the unsigned lanes by `2^52`, rounding down.
    #[inline(always)]
    pub fn get_unsigned_carry(self) -> Self {
        Self(unsafe { _mm256_srli_epi64::<{ LIMB_BITS as i32 }>(self.0) })
    }

    /// Divides the signed lanes by `2^52`, rounding down. AVX2 has no signed 64-bit shift.
    #[inline(always)]
    pub fn get_carry(self) -> Self {
        (self + self.fill(1 << 63)).get_unsigned_carry() - self.fill(1 << (63 - LIMB_BITS))
    }

    /// Returns a mask whose bit `i` tells whether lane `i` is nonzero.
    #[inline(always)]
    pub fn find_nonzero(self) -> u8 {
        let zeros = unsafe { _mm256_cmpeq_epi64(self.0, _mm256_setzero_si256()) };
        !unsafe { _mm256_movemask_pd(_mm256_castsi256_pd(zeros)) } as u8 & 0b1111
    }

    /// Takes lane `i` from `other` if bit `i` of `mask` is set.
    #[inline(always)]
    pub fn blend(self, mask: u8, other: Self) -> Self {
        unsafe {
            let bits = _mm256_set_epi64x(8, 4, 2, 1);
            let selected = _mm256_and_si256(self.fill(mask.into()).0, bits);
            Self(_mm256_blendv_epi8(
                self.0,
                other.0,
                _mm256_cmpeq_epi64(selected, bits),
            ))
        }
    }

    /// Returns `self`, but stops the compiler from reordering the additions before and after it.
    /// It would otherwise compute all products first and spill them.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn pin_order(mut self) -> Self {
        // SAFETY: the template is a comment.
        unsafe {
            std::arch::asm!("/* {0} */", inout(ymm_reg) self.0, options(nomem, nostack, preserves_flags))
        };
        self
    }

    /// Converts lanes that are less than `2^52`.
    #[inline(always)]
    pub fn to_factor(self) -> Factor {
        let offset_value = self | self.fill(RADIX.to_bits());
        Factor(unsafe { _mm256_sub_pd(_mm256_castsi256_pd(offset_value.0), _mm256_set1_pd(RADIX)) })
    }

    /// Converts the low 52 bits of each lane.
    #[inline(always)]
    pub fn truncate_to_factor(self) -> Factor {
        (self & self.fill(LIMB_MASK)).to_factor()
    }
}

impl Factor {
    /// Returns `value`, which is less than `2^52`, in every lane.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn splat(value: u64) -> Self {
        Self(_mm256_set1_pd(value as f64))
    }

    /// Returns `(LOW_BIAS - low, HIGH_BIAS + high)`, where the product is `low + high * 2^52`,
    /// `|low| <= 2^51` and `0 <= high <= 2^52 - 2`.
    ///
    /// The first operation rounds the product to the nearest multiple of `2^52`, in the rounding
    /// mode that Rust guarantees. The other two are exact: the addend is a multiple of `2^51` below
    /// `2^104`, and the last result is an integer in `[2^52, 2^53]`. Within such a range, the bit
    /// pattern of a double is linear in its value.
    #[inline(always)]
    pub fn multiply(self, other: Self) -> (Register, Register) {
        unsafe {
            let high = _mm256_fmadd_pd(self.0, other.0, _mm256_set1_pd(RADIX_SQUARED));
            let addend = _mm256_sub_pd(high, _mm256_set1_pd(RADIX_SQUARED - LOW_CENTER));
            let low = _mm256_fnmadd_pd(self.0, other.0, addend);
            (
                Register(_mm256_castpd_si256(low)),
                Register(_mm256_castpd_si256(high)),
            )
        }
    }
}

macro_rules! impl_register_operators {
    ($($operator:ident $method:ident $intrinsic:ident),*) => {$(
        impl $operator for Register {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(unsafe { $intrinsic(self.0, other.0) })
            }
        }
    )*};
}

impl_register_operators!(
    Add add _mm256_add_epi64,
    Sub sub _mm256_sub_epi64,
    BitAnd bitand _mm256_and_si256,
    BitOr bitor _mm256_or_si256
);
