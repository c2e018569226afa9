//! Scalar multiplication in G1. Scalars are split into 64-bit words that share their doublings,
//! and each word is written in signed odd digits that select from a table of affine multiples.

use std::iter::{from_fn, successors};
use std::sync::LazyLock;

use blst::p1_affines;
use blstrs::{G1Affine, G1Projective, Scalar};
use group::{CurveAffine, Group};

use super::field::Fp;
use crate::{Backend, BlstBackend, CURVE_PARAMETER, FixedBases, PointSet, Term, Weight};

/// The number of odd multiples in a table that serves one word.
const WEIGHT_TABLE_SIZE: usize = 4;
/// The number of odd multiples in a cached table.
const FIXED_TABLE_SIZE: usize = 64;

/// The multiplication by `z^2` maps `(x, y)` in G1 to `(BETA * x, -y)`.
static BETA: LazyLock<Fp> = LazyLock::new(|| {
    let (generator, parameter) = (G1Affine::generator(), Scalar::from(CURVE_PARAMETER));
    let image = G1Affine::from(generator * (parameter * parameter));
    &Fp(image.as_ref().x) * &Fp(generator.as_ref().x).invert()
});

/// Entry `i` lists the table entries that are added with the factor `2^i`.
type Schedule = [Vec<Term>; 65];

/// See [`Backend::multiply_weighted`].
pub(super) fn multiply_weighted(terms: &[(G1Affine, Weight)]) -> Vec<G1Projective> {
    let mut schedule: Schedule = [const { Vec::new() }; _];
    let tables = create_weight_tables(terms);
    (tables.chunks(2 * WEIGHT_TABLE_SIZE).zip(terms))
        .map(|(tables, (_, weight))| {
            schedule.iter_mut().for_each(Vec::clear);
            add_digits(&mut schedule, [weight.low, weight.high], WEIGHT_TABLE_SIZE);
            let mut product = G1Projective::identity();
            for entries in schedule.iter().rev() {
                product = product.double();
                for entry in entries {
                    product += entry.resolve(tables);
                }
            }
            product
        })
        .collect()
}

/// See [`Backend::sum_weighted`].
pub(super) fn sum_weighted(terms: &[(G1Affine, Weight)]) -> G1Projective {
    let tables = BlstBackend.prepare_g1_sums(&create_weight_tables(terms));
    let words = (terms.iter()).flat_map(|(_, weight)| [weight.low, weight.high]);
    sum_word_products(&*tables, WEIGHT_TABLE_SIZE, words)
}

/// See [`Backend::sum_fixed_products`].
pub(super) fn sum_fixed_products(bases: &FixedBases, scalars: &[Scalar]) -> G1Projective {
    assert_eq!(bases.len(), scalars.len());
    let tables = bases.portable_tables.get_or_init(|| {
        let shift_word =
            |point: &G1Projective| Some((0..64).fold(*point, |point, _| point.double()));
        let points =
            (bases.iter()).flat_map(|base| successors(Some(base.into()), shift_word).take(4));
        BlstBackend
            .prepare_g1_sums(&create_tables(points, FIXED_TABLE_SIZE))
            .into()
    });
    let bytes: Vec<_> = scalars.iter().map(Scalar::to_bytes_le).collect();
    let words = bytes.as_flattened().as_chunks().0.iter().copied();
    sum_word_products(&**tables, FIXED_TABLE_SIZE, words.map(u64::from_le_bytes))
}

/// Returns the sum of `words[i]` times the first point of table `i`.
fn sum_word_products(
    tables: &dyn PointSet<G1Affine>,
    table_size: usize,
    words: impl Iterator<Item = u64>,
) -> G1Projective {
    let mut schedule: Schedule = [const { Vec::new() }; _];
    add_digits(&mut schedule, words, table_size);
    let group_sizes = schedule.each_ref().map(|entries| entries.len() as u32);
    (tables
        .sum_groups(&schedule.concat(), &group_sizes)
        .iter()
        .rev())
    .fold(G1Projective::identity(), |sum, addend| {
        sum.double() + addend
    })
}

/// Adds the digits of `words[i]`, which select from table `i`.
fn add_digits(schedule: &mut Schedule, words: impl IntoIterator<Item = u64>, table_size: usize) {
    for (table_index, word) in words.into_iter().enumerate() {
        for (bit_index, digit) in list_digits(word, table_size) {
            let entry_index = table_index * table_size + digit.unsigned_abs() as usize / 2;
            schedule[bit_index].push(Term::new(entry_index, digit < 0));
        }
    }
}

/// Returns the non-adjacent form: `word` is the sum of `digit * 2^bit_index`, where each digit is
/// odd and its absolute value is less than `2 * table_size`, a power of 2.
fn list_digits(word: u64, table_size: usize) -> impl Iterator<Item = (usize, i128)> {
    let (mut remainder, limit) = (i128::from(word), 2 * table_size as i128);
    from_fn(move || {
        let bit_index = (remainder != 0).then(|| remainder.trailing_zeros())?;
        let digit = (((remainder >> bit_index) + limit) & (2 * limit - 1)) - limit;
        remainder -= digit << bit_index;
        Some((bit_index as usize, digit))
    })
}

/// Returns two tables for each term: that of its point, and that of `z^2` times its point.
fn create_weight_tables(terms: &[(G1Affine, Weight)]) -> Vec<G1Affine> {
    let points = terms.iter().map(|(point, _)| point.into());
    let mut tables = Vec::with_capacity(2 * WEIGHT_TABLE_SIZE * terms.len());
    for table in create_tables(points, WEIGHT_TABLE_SIZE).chunks(WEIGHT_TABLE_SIZE) {
        tables.extend_from_slice(table);
        tables.extend(table.iter().map(|point| {
            let mut image = -point;
            image.as_mut().x = (&Fp(point.as_ref().x) * &BETA).0;
            image
        }));
    }
    tables
}

/// Returns the first `table_size` odd multiples of each point. None is the identity.
fn create_tables(points: impl Iterator<Item = G1Projective>, table_size: usize) -> Vec<G1Affine> {
    let mut multiples = Vec::new();
    for mut point in points {
        let step = point.double();
        multiples.push(*point.as_ref());
        for _ in 1..table_size {
            point += step;
            multiples.push(*point.as_ref());
        }
    }
    if multiples.is_empty() {
        return Vec::new();
    }
    (p1_affines::from(&multiples).as_slice().iter())
        .map(|point| G1Affine::from_raw_unchecked(point.x.into(), point.y.into(), false))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weights_at_the_word_bounds_equal_scalar_multiplication() {
        let words = [0, 1, 7, 9, 1 << 63, u64::MAX / 3, u64::MAX - 7, u64::MAX];
        let terms: Vec<_> = (words.iter())
            .flat_map(|low| words.map(|high| (G1Affine::generator(), Weight { low: *low, high })))
            .collect();
        assert_eq!(
            multiply_weighted(&terms),
            BlstBackend.multiply_weighted(&terms)
        );
        assert_eq!(sum_weighted(&terms), BlstBackend.sum_weighted(&terms));
    }
}
