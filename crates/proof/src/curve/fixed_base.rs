//! Multiplication of a group's generator by table look-ups.

use std::iter::successors;
use std::sync::OnceLock;

use blstrs::Scalar;
use group::{Curve, Group};
use rayon::prelude::*;
use shardnote_pairing::{PointSet, Term};
use zeroize::Zeroizing;

use super::Point;
use super::digits::{ScalarDigits, get_window_count};

const WINDOW_BITS: usize = 13;
const WINDOW_COUNT: usize = get_window_count(WINDOW_BITS);
const MAX_DIGIT: usize = 1 << (WINDOW_BITS - 1);
/// The number of scalars in one parallel task.
const TASK_SIZE: usize = 1024;

/// The multiples `digit * 2^(13 * window) * generator`: 81,920 points.
pub struct FixedBaseTable<P: Point> {
    multiples: Vec<P>,
    /// `multiples` as [`Self::multiply_batch`] needs them.
    point_set: OnceLock<Box<dyn PointSet<P>>>,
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
        let multiples = bases.par_iter().flat_map_iter(|base| {
            let multiples = successors(Some(base.to_curve()), |sum| Some(*sum + base));
            P::normalize_batch(&multiples.take(MAX_DIGIT).collect::<Vec<_>>())
        });
        Self {
            multiples: multiples.collect(),
            point_set: OnceLock::new(),
        }
    }

    /// Returns `scalar * generator`.
    pub fn multiply(&self, scalar: &Scalar) -> P::Curve {
        let points = list_terms(scalar).map(|term| term.resolve(&self.multiples));
        // Collecting first lets the cache misses overlap.
        let points: Vec<_> = points.collect();
        points
            .iter()
            .fold(P::Curve::identity(), |sum, point| sum + point)
    }

    /// Multiplies the generator by each of `scalars`, on all threads of the current pool.
    pub fn multiply_batch(&self, scalars: &[Scalar]) -> Vec<P> {
        let point_set = self
            .point_set
            .get_or_init(|| P::prepare_sums(&self.multiples));
        let points = scalars.par_chunks(TASK_SIZE).flat_map_iter(|scalars| {
            let mut terms = Zeroizing::new(Vec::with_capacity(scalars.len() * WINDOW_COUNT));
            let sizes: Vec<_> = (scalars.iter())
                .map(|scalar| {
                    let start = terms.len();
                    terms.extend(list_terms(scalar));
                    (terms.len() - start) as u32
                })
                .collect();
            point_set.sum_groups(&terms, &sizes)
        });
        points.collect()
    }
}

/// Returns the table entries that sum to `scalar * generator`.
fn list_terms(scalar: &Scalar) -> impl Iterator<Item = Term> {
    let digits = ScalarDigits::new(scalar);
    (0..WINDOW_COUNT).filter_map(move |window| {
        let digit = digits.get_digit(window, WINDOW_BITS);
        let offset = (digit.unsigned_abs() as usize).checked_sub(1)?;
        Some(Term::new(window * MAX_DIGIT + offset, digit < 0))
    })
}
