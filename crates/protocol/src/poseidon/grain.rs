//! The Grain LFSR with which the Poseidon paper (appendix F) derives an instance's constants.

use blstrs::Scalar;
use ff::{Field, PrimeField};

use super::{FULL_ROUND_COUNT, PARTIAL_ROUND_COUNT, WIDTH};

const REGISTER_BITS: u32 = 80;
const TAPS: [u32; 6] = [0, 13, 23, 38, 51, 62];
const DISCARDED_BITS: u32 = 160;

/// A deterministic stream of field elements that depends only on the instance's parameters.
pub(super) struct Grain {
    /// Bit 0 is the oldest.
    register: u128,
}

impl Grain {
    pub(super) fn new() -> Self {
        // (value, bit count): prime field, S-box x^alpha, field size, width, rounds, padding.
        let fields: [(u128, u32); 7] = [
            (1, 2),
            (0, 4),
            (Scalar::NUM_BITS.into(), 12),
            (WIDTH as u128, 12),
            (FULL_ROUND_COUNT as u128, 10),
            (PARTIAL_ROUND_COUNT as u128, 10),
            ((1 << 30) - 1, 30),
        ];
        let seed = fields
            .iter()
            .fold(0, |seed, (value, bit_count)| seed << bit_count | value);
        let mut grain = Self {
            register: seed.reverse_bits() >> (u128::BITS - REGISTER_BITS),
        };
        for _ in 0..DISCARDED_BITS / 2 {
            grain.next_bit_pair();
        }
        grain
    }

    /// Samples a round constant: an integer that is not below the modulus is discarded.
    pub(super) fn sample_with_rejection(&mut self) -> Scalar {
        loop {
            if let Some(element) = Scalar::from_u64s_le(&self.next_integer()).into() {
                return element;
            }
        }
    }

    /// Samples a Cauchy matrix parameter: the integer is reduced modulo the modulus.
    pub(super) fn sample_with_reduction(&mut self) -> Scalar {
        let radix = Scalar::from(u64::MAX) + Scalar::ONE;
        self.next_integer()
            .iter()
            .rev()
            .fold(Scalar::ZERO, |sum, limb| sum * radix + Scalar::from(*limb))
    }

    /// Returns little-endian limbs. The stream supplies the most significant bit first.
    fn next_integer(&mut self) -> [u64; 4] {
        let mut limbs = [0; 4];
        let mut remaining_bits = Scalar::NUM_BITS as usize;
        while remaining_bits > 0 {
            // Self-shrinking: the first bit of a pair decides whether the second is output.
            let pair = self.next_bit_pair();
            let is_output = pair & 1;
            let index = remaining_bits - 1;
            limbs[index / 64] |= (is_output & pair >> 1) << (index % 64);
            remaining_bits -= is_output as usize;
        }
        limbs
    }

    fn next_bit_pair(&mut self) -> u64 {
        let pair = TAPS.iter().fold(0, |sum, tap| sum ^ self.register >> tap) & 0b11;
        self.register = self.register >> 2 | pair << (REGISTER_BITS - 2);
        pair as u64
    }
}
