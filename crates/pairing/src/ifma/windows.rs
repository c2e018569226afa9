//! Scalar multiplication in G1 with 4-bit digits and shared doublings.

use std::array::from_fn;

use blstrs::{G1Affine, G1Projective, Scalar};
use group::Group;

use super::{
    convert::{collect_mask, fill_lanes},
    g1::G1Lanes,
    vector::LANE_COUNT,
};
use crate::{FixedBases, Weight};

/// The number of weighted terms that share doublings. Their tables take 384 KiB of the L2 cache.
const MAX_SHARED_TERM_COUNT: usize = 128;

/// The bits of a fixed-base scalar that each lane multiplies.
const SEGMENT_BITS: usize = 256 / LANE_COUNT;

/// The points that each digit selects.
#[derive(Clone)]
pub(crate) struct WindowTable(Vec<G1Lanes>);

impl WindowTable {
    /// The digit `4 * high + low` selects `(low + high * z^2) * points`.
    #[target_feature(enable = "avx512ifma")]
    fn from_weighted_points(points: &G1Lanes) -> Self {
        let doubled = points.double();
        let mut entries = Vec::with_capacity(16);
        entries.extend([G1Lanes::identity(), *points, doubled, doubled.add(points)]);
        for high in 1..4 {
            let image = entries[high].apply_endomorphism();
            entries.push(image);
            for low in 1..4 {
                entries.push(image.add(&entries[low]));
            }
        }
        Self(entries)
    }

    /// In lane `i`, the digit `d` selects `d * 2^(32 * i) * base`.
    #[target_feature(enable = "avx512ifma")]
    fn from_fixed_base(base: &G1Affine) -> Self {
        let mut points = G1Lanes::from_affine(&[*base; LANE_COUNT]);
        for bit_index in 0..SEGMENT_BITS * (LANE_COUNT - 1) {
            let mask = collect_mask(|lane| bit_index < SEGMENT_BITS * lane);
            points = points.blend(mask, &points.double());
        }
        let mut entries = vec![G1Lanes::identity(); 16];
        for digit in 1..16 {
            entries[digit] = entries[digit - 1].add(&points);
        }
        Self(entries)
    }

    #[target_feature(enable = "avx512ifma")]
    fn select(&self, digits: [usize; LANE_COUNT]) -> G1Lanes {
        let mut points = self.0[digits[0]];
        for (lane, digit) in digits.into_iter().enumerate().skip(1) {
            points = points.blend(1 << lane, &self.0[digit]);
        }
        points
    }
}

/// See [`crate::Backend::multiply_weighted`].
#[target_feature(enable = "avx512ifma")]
pub(super) fn multiply_weighted(terms: &[(G1Affine, Weight)]) -> Vec<G1Projective> {
    (terms.chunks(LANE_COUNT))
        .flat_map(|terms| sum_weighted_by_lane(terms).into_iter().take(terms.len()))
        .collect()
}

/// See [`crate::Backend::sum_weighted`].
#[target_feature(enable = "avx512ifma")]
pub(super) fn sum_weighted(terms: &[(G1Affine, Weight)]) -> G1Projective {
    (terms.chunks(MAX_SHARED_TERM_COUNT))
        .flat_map(|terms| sum_weighted_by_lane(terms))
        .sum()
}

/// See [`crate::Backend::sum_fixed_products`].
#[target_feature(enable = "avx512ifma")]
pub(super) fn sum_fixed_products(bases: &FixedBases, scalars: &[Scalar]) -> G1Projective {
    assert_eq!(bases.len(), scalars.len());
    let tables = bases.ifma_tables.get_or_init(|| {
        let tables = bases.iter().map(|base| WindowTable::from_fixed_base(base));
        tables.collect()
    });
    let scalars: Vec<_> = scalars.iter().map(Scalar::to_bytes_le).collect();
    let sums = sum_windows(tables, SEGMENT_BITS, 4, |table_index, lane, shift| {
        let bit_index = SEGMENT_BITS * lane + shift;
        usize::from(scalars[table_index][bit_index / 8] >> (bit_index % 8) & 15)
    });
    sums.iter().fold(G1Projective::identity(), |a, b| a + b)
}

/// Entry `lane` of the result is the sum of the terms whose index is `lane` modulo 8.
#[target_feature(enable = "avx512ifma")]
fn sum_weighted_by_lane(terms: &[(G1Affine, Weight)]) -> [G1Projective; LANE_COUNT] {
    let tables: Vec<_> = (terms.chunks(LANE_COUNT))
        .map(|terms| G1Lanes::from_affine(&fill_lanes(terms, |term| term.0)))
        .map(|points| WindowTable::from_weighted_points(&points))
        .collect();
    sum_windows(&tables, 64, 2, |table_index, lane, shift| {
        (terms.get(LANE_COUNT * table_index + lane)).map_or(0, |(_, weight)| {
            (4 * (weight.high >> shift & 3) + (weight.low >> shift & 3)) as usize
        })
    })
}

/// For each lane, sums `2^shift * tables[table_index][get_digit(table_index, lane, shift)]` over
/// all tables and over the multiples `shift` of `window_bits` below `scalar_bits`.
#[target_feature(enable = "avx512ifma")]
fn sum_windows(
    tables: &[WindowTable],
    scalar_bits: usize,
    window_bits: usize,
    get_digit: impl Fn(usize, usize, usize) -> usize,
) -> [G1Projective; LANE_COUNT] {
    let mut sum = G1Lanes::identity();
    for shift in (0..scalar_bits).step_by(window_bits).rev() {
        for (table_index, table) in tables.iter().enumerate() {
            let digits = from_fn(|lane| get_digit(table_index, lane, shift));
            if digits != [0; LANE_COUNT] {
                sum = sum.add(&table.select(digits));
            }
        }
        for _ in 0..window_bits.min(shift) {
            sum = sum.double();
        }
    }
    sum.to_projective()
}
