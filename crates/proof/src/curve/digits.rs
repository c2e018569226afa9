//! Signed windows of scalars.

use blstrs::Scalar;

/// A scalar shifted left by one bit, in little-endian limbs, with room to read past its end.
#[derive(Clone, Copy, Default)]
pub(crate) struct ScalarDigits([u64; 5]);

impl zeroize::DefaultIsZeroes for ScalarDigits {}

/// Returns the number of windows that cover 255 bits and the carry of the signed recoding.
pub(super) const fn get_window_count(window_bits: usize) -> usize {
    256_usize.div_ceil(window_bits)
}

impl ScalarDigits {
    pub(crate) const BYTE_COUNT: usize = 32;

    pub(crate) fn new(scalar: &Scalar) -> Self {
        let (mut limbs, mut carry) = ([0; 5], 0);
        for (limb, bytes) in limbs.iter_mut().zip(scalar.to_bytes_le().as_chunks().0) {
            let value = u64::from_le_bytes(*bytes);
            (*limb, carry) = (value << 1 | carry, value >> 63);
        }
        Self(limbs)
    }

    pub(crate) fn from_bytes(bytes: &[u8; Self::BYTE_COUNT]) -> Self {
        let mut limbs = [0; 5];
        for (limb, bytes) in limbs.iter_mut().zip(bytes.as_chunks().0) {
            *limb = u64::from_le_bytes(*bytes);
        }
        Self(limbs)
    }

    pub(crate) fn is_zero(&self) -> bool {
        self.0 == [0; 5]
    }

    pub(crate) fn to_bytes(self) -> [u8; Self::BYTE_COUNT] {
        let mut bytes = [0; _];
        for (bytes, limb) in bytes.as_chunks_mut().0.iter_mut().zip(self.0) {
            *bytes = limb.to_le_bytes();
        }
        bytes
    }

    /// Returns the Booth digit of `window`, which is at most `2^(window_bits - 1)` in magnitude.
    #[inline]
    pub(super) fn get_digit(&self, window: usize, window_bits: usize) -> i32 {
        let (index, shift) = (window * window_bits / 64, window * window_bits % 64);
        let limbs = u128::from(self.0[index + 1]) << 64 | u128::from(self.0[index]);
        // The window and the bit below it, which rounds it up.
        let bits = (limbs >> shift) as i32 & ((2 << window_bits) - 1);
        ((bits + 1) >> 1) - (bits >> window_bits << window_bits)
    }
}
