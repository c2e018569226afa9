//! Eight elements of the base field, with lazy addition. The products are in `product.rs`.

use std::ops::{Add, Mul, Sub};

use super::{
    constants::{LIMB_BITS, LIMB_MASK, Limbs, MODULUS, NEGATED_MODULUS, SUM_OFFSET},
    vector::{LaneMask, Vector, for_each_limb, map_limbs},
};

/// Eight field elements in Montgomery form. Each is less than `2p`, in limbs less than `2^52`.
#[derive(Clone, Copy)]
pub struct Fp(pub(super) [Vector; 8]);

/// A linear combination of [`Fp`] values, in signed limbs without carry propagation. The absolute
/// values of its coefficients must total at most 1024; no formula in this crate exceeds 100.
#[derive(Clone, Copy)]
pub struct FpSum([Vector; 8]);

impl Fp {
    /// Sets every lane to `limbs`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn splat(limbs: &Limbs) -> Self {
        Self(map_limbs!(index => Vector::splat(limbs[index])))
    }

    /// Returns 0 in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn zero() -> Self {
        Self::splat(&[0; 8])
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        Self(map_limbs!(index => self.0[index].blend(mask, other.0[index])))
    }

    /// Returns the additive inverse.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negate(&self) -> Self {
        (Self::zero() - *self).reduce()
    }

    /// Returns the lanes that are 0 modulo `p`.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_zeros(&self) -> LaneMask {
        let limbs = self.canonicalize().0;
        let mut bits = limbs[0];
        for_each_limb!(index => bits = bits | limbs[index]);
        !bits.test_bits(bits)
    }

    /// Returns the lanes that are equal modulo `p`.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_equal(&self, other: &Self) -> LaneMask {
        (*self - *other).reduce().find_zeros()
    }

    /// Returns the representative that is less than `p`.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn canonicalize(&self) -> Self {
        let (difference, borrows) = self.subtract_integer(&MODULUS);
        difference.blend(borrows, self)
    }

    /// Returns the integer difference, and the lanes in which it is negative and so invalid.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn subtract_integer(&self, limbs: &Limbs) -> (Self, LaneMask) {
        let difference = propagate_carries((*self - Self::splat(limbs)).0);
        let borrows = difference.0[7].test_bits(Vector::splat(1 << 63));
        (difference, borrows)
    }

    /// Returns the integer sum. It is less than `4p`, so it is valid only as a factor.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn add_unreduced(&self, other: &Self) -> Self {
        propagate_carries((*self + *other).0)
    }

    /// Returns the integer `self + 2p - other`, which is valid only as a factor.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn subtract_unreduced(&self, other: &Self) -> Self {
        propagate_carries((Self::splat(&MODULUS) * 2 + *self - *other).0)
    }
}

impl FpSum {
    /// Subtracts a multiple of `p`, estimated from the top limb, and propagates the carries.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce(self) -> Fp {
        // The lower limbs carry at most 2^10 + 1 into the top limb in either direction. With this
        // margin and a rounded-up divisor, `value / p - quotient` is in [0, 1.2).
        const CARRY_MARGIN: u64 = 1 << 11;
        const RECIPROCAL: u64 = (1 << LIMB_BITS) / (MODULUS[7] + 1);
        let mut limbs = (self + Fp::splat(&SUM_OFFSET)).0;
        let top_limb = limbs[7] - Vector::splat(CARRY_MARGIN);
        let quotient = Vector::splat(0).add_high_product(top_limb, Vector::splat(RECIPROCAL));
        // Adds `quotient * (R - p)` modulo `R`.
        for_each_limb!(index => {
            let factor = Vector::splat(NEGATED_MODULUS[index]);
            limbs[index] = limbs[index].add_low_product(quotient, factor);
            if let Some(next_limb) = limbs.get_mut(index + 1) {
                *next_limb = next_limb.add_high_product(quotient, factor);
            }
        });
        let mut result = propagate_carries(limbs);
        result.0[7] = result.0[7] & Vector::splat(LIMB_MASK);
        result
    }
}

/// Brings the lower 7 signed limbs into `[0, 2^52)`. The top limb has the sign of the value.
#[inline]
#[target_feature(enable = "avx512ifma")]
pub(super) fn propagate_carries(mut limbs: [Vector; 8]) -> Fp {
    for index in 0..7 {
        limbs[index + 1] = limbs[index + 1] + limbs[index].carry();
        limbs[index] = limbs[index] & Vector::splat(LIMB_MASK);
    }
    Fp(limbs)
}

macro_rules! impl_linear_operators {
    ($($operand:ty),*) => {$(
        impl_linear_operators!($operand: Add add Fp, Add add FpSum, Sub sub Fp, Sub sub FpSum);

        impl Mul<u32> for $operand {
            type Output = FpSum;

            /// `coefficient` is a positive constant, so the loop compiles to shifts and additions.
            #[inline(always)]
            fn mul(self, coefficient: u32) -> FpSum {
                let mut sum = FpSum(self.0);
                for bit_index in (0..coefficient.ilog2()).rev() {
                    sum = sum + sum;
                    if coefficient >> bit_index & 1 == 1 {
                        sum = sum + self;
                    }
                }
                sum
            }
        }
    )*};
    ($left:ty: $($operator:ident $method:ident $right:ty),*) => {$(
        impl $operator<$right> for $left {
            type Output = FpSum;

            #[inline(always)]
            fn $method(self, other: $right) -> FpSum {
                FpSum(map_limbs!(index => self.0[index].$method(other.0[index])))
            }
        }
    )*};
}

impl_linear_operators!(Fp, FpSum);
