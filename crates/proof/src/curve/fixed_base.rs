//! Multiplication of a group's generator by table look-ups.

use std::iter::successors;

use blstrs::Scalar;
use group::{Curve, Group};
use rayon::prelude::*;

use super::Point;

const WINDOW_BITS: usize = 13;
/// Covers 255 scalar bits and the carry of the signed recoding.
const WINDOW_COUNT: usize = 256_usize.div_ceil(WINDOW_BITS);
const MAX_DIGIT: usize = 1 << (WINDOW_BITS - 1);
const NORMALIZATION_BATCH_SIZE: usize = 1024;

/// The multiples `digit * 2^(13 * window) * generator`: 8 MB in G1 and 16 MB in G2.
pub struct FixedBaseTable<P> {
    windows: Vec<Vec<P>>,
}

impl<P: Point> FixedBaseTable<P> {
    /// Computes the table on all threads of the current pool.
    pub fn generate() -> Self {
        let radix = Scalar::from(1 << WINDOW_BITS);
        let bases: Vec<P> = successors(Some(P::generator()), |base| {
            Some((*base * radix).to_affine())
        })
        .take(WINDOW_COUNT)
        .collect();
        let windows = bases.par_iter().map(|base| {
            let multiples = successors(Some(base.to_curve()), |sum| Some(*sum + base));
            P::normalize_batch(&multiples.take(MAX_DIGIT).collect::<Vec<_>>())
        });
        Self {
            windows: windows.collect(),
        }
    }

    /// Returns `scalar * generator`.
    pub fn multiply(&self, scalar: &Scalar) -> P::Curve {
        let mut sum = P::Curve::identity();
        let bytes = scalar.to_bytes_le();
        for (window, multiples) in self.windows.iter().enumerate() {
            match get_signed_digit(&bytes, window, WINDOW_BITS) {
                0 => {}
                digit @ 1.. => sum += multiples[digit as usize - 1],
                digit => sum -= multiples[-digit as usize - 1],
            }
        }
        sum
    }

    /// Multiplies the generator by each of `scalars`, on all threads of the current pool.
    pub fn multiply_batch(&self, scalars: &[Scalar]) -> Vec<P> {
        let chunks = scalars.par_chunks(NORMALIZATION_BATCH_SIZE);
        let points = chunks.flat_map_iter(|chunk| {
            let products: Vec<_> = chunk.iter().map(|scalar| self.multiply(scalar)).collect();
            P::normalize_batch(&products)
        });
        points.collect()
    }
}

/// Returns the Booth digit of little-endian `bytes`, at most `2^(window_bits - 1)` in magnitude.
fn get_signed_digit(bytes: &[u8], window: usize, window_bits: usize) -> i32 {
    let get_byte = |index: usize| u32::from(bytes.get(index).copied().unwrap_or(0));
    let get_bits = |start: usize| {
        (0..4).fold(0, |bits, index| {
            bits | get_byte(start / 8 + index) << (8 * index)
        }) >> (start % 8)
    };
    // The window with the bit below it, which rounds it up.
    let bits = match (window * window_bits).checked_sub(1) {
        Some(start) => get_bits(start),
        None => get_bits(0) << 1,
    } & ((2 << window_bits) - 1);
    ((bits + 1) >> 1) as i32 - (bits >> window_bits << window_bits) as i32
}
