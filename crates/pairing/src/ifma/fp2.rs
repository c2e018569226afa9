//! Eight elements of `Fp2 = Fp[u] / (u^2 + 1)`. The non-residue of the tower is `1 + u`.

use std::ops::{Add, Mul, Sub};

use super::{
    constants::Limbs,
    fp::{Fp, FpSum},
    product::{WideSum, reduce_karatsuba, sum_products},
    vector::LaneMask,
};

/// The real and imaginary components.
#[derive(Clone, Copy)]
pub struct Fp2(pub [Fp; 2]);

/// A linear combination of [`Fp2`] values, with the limits of [`FpSum`].
#[derive(Clone, Copy)]
pub struct Fp2Sum([FpSum; 2]);

impl Fp2 {
    /// Sets every lane to the components `limbs`.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn splat(limbs: &[Limbs; 2]) -> Self {
        Self([Fp::splat(&limbs[0]), Fp::splat(&limbs[1])])
    }

    /// Returns the product.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        let ([a0, a1], [b0, b1]) = (&self.0, &other.0);
        let (left_sum, right_sum) = (a0.add_unreduced(a1), b0.add_unreduced(b1));
        Self(reduce_karatsuba(&[
            WideSum::from_product(a0, b0),
            WideSum::from_product(a1, b1),
            WideSum::from_product(&left_sum, &right_sum),
        ]))
    }

    /// Returns the square.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        let [real, imaginary] = &self.0;
        let sum = real.add_unreduced(imaginary);
        let difference = real.subtract_unreduced(imaginary);
        let doubled = real.add_unreduced(real);
        Self(sum_products([
            [(&sum, &difference)],
            [(&doubled, imaginary)],
        ]))
    }

    /// Multiplies by an element of the base field.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn scale(&self, factor: &Fp) -> Self {
        Self(sum_products([
            [(&self.0[0], factor)],
            [(&self.0[1], factor)],
        ]))
    }

    /// Multiplies by `1 + u`, which doubles the total of the coefficients.
    #[inline(always)]
    pub(super) fn multiply_by_nonresidue(&self) -> Fp2Sum {
        Fp2Sum([self.0[0] - self.0[1], self.0[0] + self.0[1]])
    }

    /// Returns the additive inverse.
    #[target_feature(enable = "avx512ifma")]
    pub fn negate(&self) -> Self {
        Self([self.0[0].negate(), self.0[1].negate()])
    }

    /// Raises to the power `p`.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn conjugate(&self) -> Self {
        Self([self.0[0], self.0[1].negate()])
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        let ([a0, a1], [b0, b1]) = (&self.0, &other.0);
        Self([a0.blend(mask, b0), a1.blend(mask, b1)])
    }

    /// Returns the lanes that are 0.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_zeros(&self) -> LaneMask {
        self.0[0].find_zeros() & self.0[1].find_zeros()
    }

    /// Returns the lanes that are equal.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_equal(&self, other: &Self) -> LaneMask {
        (*self - *other).reduce().find_zeros()
    }
}

impl Fp2Sum {
    /// See [`FpSum::reduce`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce(self) -> Fp2 {
        Fp2([self.0[0].reduce(), self.0[1].reduce()])
    }
}

macro_rules! impl_componentwise_operators {
    ($($operand:ty),*) => {$(
        impl_componentwise_operators!(
            $operand: Add add Fp2, Add add Fp2Sum, Sub sub Fp2, Sub sub Fp2Sum
        );

        impl Mul<u32> for $operand {
            type Output = Fp2Sum;

            #[inline(always)]
            fn mul(self, coefficient: u32) -> Fp2Sum {
                Fp2Sum([self.0[0] * coefficient, self.0[1] * coefficient])
            }
        }
    )*};
    ($left:ty: $($operator:ident $method:ident $right:ty),*) => {$(
        impl $operator<$right> for $left {
            type Output = Fp2Sum;

            #[inline(always)]
            fn $method(self, other: $right) -> Fp2Sum {
                Fp2Sum([self.0[0].$method(other.0[0]), self.0[1].$method(other.0[1])])
            }
        }
    )*};
}

impl_componentwise_operators!(Fp2, Fp2Sum);
