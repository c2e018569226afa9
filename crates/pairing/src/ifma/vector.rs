//! Eight 64-bit lanes. This is the only file that uses intrinsics.
//!
//! Operators and `#[inline(always)]` functions cannot have `#[target_feature]`. Instead, only the
//! constructors have it, so a [`Vector`] value proves that the CPU supports AVX-512 F and IFMA.
//! That is the safety argument of every intrinsic call below; none accesses memory.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::{Add, BitAnd, BitOr, Sub};

use super::constants::LIMB_BITS;

/// The number of independent values in each vector.
pub const LANE_COUNT: usize = 8;

/// Bit `i` refers to lane `i`.
pub type LaneMask = u8;

/// Eight integers with wrapping arithmetic.
#[derive(Clone, Copy)]
pub struct Vector(__m512i);

impl Vector {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn new(lanes: [u64; LANE_COUNT]) -> Self {
        // SAFETY: both types have 64 bytes, and every bit pattern is valid for both.
        Self(unsafe { transmute::<[u64; LANE_COUNT], __m512i>(lanes) })
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn splat(value: u64) -> Self {
        Self(_mm512_set1_epi64(value as i64))
    }

    #[inline(always)]
    pub fn to_array(self) -> [u64; LANE_COUNT] {
        // SAFETY: as in `new`.
        unsafe { transmute::<__m512i, [u64; LANE_COUNT]>(self.0) }
    }

    /// Adds bits 0 to 51 of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    pub fn add_low_product(self, left: Self, right: Self) -> Self {
        Self(unsafe { _mm512_madd52lo_epu64(self.0, left.0, right.0) })
    }

    /// Adds bits 52 to 103 of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    pub fn add_high_product(self, left: Self, right: Self) -> Self {
        Self(unsafe { _mm512_madd52hi_epu64(self.0, left.0, right.0) })
    }

    /// Divides the signed lanes by `2^52`, rounding down.
    #[inline(always)]
    pub fn carry(self) -> Self {
        Self(unsafe { _mm512_srai_epi64::<LIMB_BITS>(self.0) })
    }

    /// Returns the lanes that have a set bit in common with `bits`.
    #[inline(always)]
    pub fn test_bits(self, bits: Self) -> LaneMask {
        unsafe { _mm512_test_epi64_mask(self.0, bits.0) }
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub fn blend(self, mask: LaneMask, other: Self) -> Self {
        Self(unsafe { _mm512_mask_blend_epi64(mask, self.0, other.0) })
    }

    /// Sets lane `i` to lane `indexes[i]` of `self`.
    #[inline(always)]
    pub fn permute(self, indexes: Self) -> Self {
        Self(unsafe { _mm512_permutexvar_epi64(indexes.0, self.0) })
    }

    /// Like [`Self::permute`], where the indexes 8 to 15 select the lanes of `other`.
    #[inline(always)]
    pub fn permute_with(self, other: Self, indexes: Self) -> Self {
        Self(unsafe { _mm512_permutex2var_epi64(self.0, indexes.0, other.0) })
    }
}

macro_rules! impl_operator {
    ($operator:ident, $method:ident, $intrinsic:ident) => {
        impl $operator for Vector {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(unsafe { $intrinsic(self.0, other.0) })
            }
        }
    };
}

impl_operator!(Add, add, _mm512_add_epi64);
impl_operator!(Sub, sub, _mm512_sub_epi64);
impl_operator!(BitAnd, bitand, _mm512_and_si512);
impl_operator!(BitOr, bitor, _mm512_or_si512);

/// Repeats `$body` for each limb index, so that arrays of vectors stay in registers.
macro_rules! for_each_limb {
    ($index:ident => $body:expr) => {
        for_each_limb!($index => $body; 0 1 2 3 4 5 6 7)
    };
    ($index:ident => $body:expr; $($value:literal)*) => {{
        $({
            let $index: usize = $value;
            $body;
        })*
    }};
}

/// Returns the array of `$body` for each limb index.
macro_rules! map_limbs {
    ($index:ident => $body:expr) => {
        map_limbs!($index => $body; 0 1 2 3 4 5 6 7)
    };
    ($index:ident => $body:expr; $($value:literal)*) => {
        [$({
            let $index: usize = $value;
            $body
        }),*]
    };
}

pub(super) use {for_each_limb, map_limbs};
