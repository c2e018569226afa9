//! Sums many groups of points at once, so that their affine additions share field inversions.
//!
//! An addition then costs 6 field multiplications; a projective one costs 10 or more.

use ff::Field;

use super::Point;

/// The number of points in the work buffer, which should stay in the L2 cache.
const CHUNK_SIZE: usize = 4096;

/// A point of a [`PointSet`], or its negation.
#[derive(Clone, Copy, Default)]
pub(super) struct Term(u32);

/// Points that can be summed in groups.
pub(super) struct PointSet<P> {
    points: Vec<P>,
}

impl Term {
    /// `point_index` must be below 2^31 and must not refer to the identity.
    pub(super) fn new(point_index: usize, is_negated: bool) -> Self {
        Self((point_index as u32) << 1 | u32::from(is_negated))
    }

    fn get_index(self) -> usize {
        (self.0 >> 1) as usize
    }

    fn is_negated(self) -> bool {
        self.0 & 1 == 1
    }
}

impl zeroize::DefaultIsZeroes for Term {}

impl<P: Point> PointSet<P> {
    pub(super) fn new(points: Vec<P>) -> Self {
        Self { points }
    }

    /// Returns the point that `term` denotes.
    pub(super) fn get_point(&self, term: Term) -> P {
        let point = self.points[term.get_index()];
        if term.is_negated() { -point } else { point }
    }

    /// Splits `terms` into consecutive groups of `group_sizes`, and returns the sum of each.
    pub(super) fn sum_groups(&self, mut terms: &[Term], mut group_sizes: &[u32]) -> Vec<P> {
        let mut sums = Vec::with_capacity(group_sizes.len());
        while !group_sizes.is_empty() {
            let (mut group_count, mut term_count) = (0, 0);
            while group_count < group_sizes.len() && term_count < CHUNK_SIZE {
                term_count += group_sizes[group_count] as usize;
                group_count += 1;
            }
            let (chunk_sizes, chunk_terms);
            (chunk_sizes, group_sizes) = group_sizes.split_at(group_count);
            (chunk_terms, terms) = terms.split_at(term_count);
            let chunk_sums = self.sum_affine(chunk_terms, chunk_sizes);
            sums.extend(
                chunk_sums.unwrap_or_else(|| self.sum_projective(chunk_terms, chunk_sizes)),
            );
        }
        sums
    }

    /// Returns `None` if an addition meets two points with the same `x`.
    fn sum_affine(&self, terms: &[Term], group_sizes: &[u32]) -> Option<Vec<P>> {
        let buffer = terms.iter().map(|term| self.get_point(*term)).collect();
        let sums = reduce_groups(buffer, group_sizes, P::add_pairs)?;
        let mut sums = sums.into_iter();
        let get_sum = |size: &u32| match size {
            0 => Some(P::identity()),
            _ => sums.next(),
        };
        group_sizes.iter().map(get_sum).collect()
    }

    /// Handles doublings and cancellations, which need equal or related points.
    fn sum_projective(&self, terms: &[Term], group_sizes: &[u32]) -> Vec<P> {
        let mut points = terms.iter().map(|term| self.get_point(*term).to_curve());
        let sum_group = |size: &u32| points.by_ref().take(*size as usize).sum();
        P::normalize_batch(&group_sizes.iter().map(sum_group).collect::<Vec<_>>())
    }
}

/// Sums each group as a binary tree, one level of all trees at a time. Skips empty groups.
fn reduce_groups<T: Copy>(
    mut buffer: Vec<T>,
    group_sizes: &[u32],
    add_pairs: impl Fn(&mut [T], &[[u32; 2]]) -> Option<()>,
) -> Option<Vec<T>> {
    let mut end = 0;
    let groups: Vec<_> = (group_sizes.iter().filter(|size| **size > 0))
        .map(|size| {
            end += size;
            end - size..end
        })
        .collect();
    let mut pairs = Vec::with_capacity(buffer.len() / 2);
    for stride in (0..u32::BITS).map(|level| 1 << level) {
        pairs.clear();
        for group in &groups {
            let mut target = group.start;
            while target + stride < group.end {
                pairs.push([target, target + stride]);
                target += 2 * stride;
            }
        }
        if pairs.is_empty() {
            break;
        }
        add_pairs(&mut buffer, &pairs)?;
    }
    Some(
        groups
            .iter()
            .map(|group| buffer[group.start as usize])
            .collect(),
    )
}

/// Implements [`Point::add_pairs`] with one inversion. `blstrs` does not export its base fields,
/// so the coordinates are reached through closures.
pub(super) fn add_affine_pairs<P, F: Field>(
    points: &mut [P],
    pairs: &[[u32; 2]],
    get_coordinates: impl Fn(&P) -> (F, F),
    create_point: impl Fn(F, F) -> P,
) -> Option<()> {
    let mut product = F::ONE;
    let mut prefix_products = Vec::with_capacity(pairs.len());
    for pair in pairs {
        let [(x1, _), (mut run, _)] = pair.map(|index| get_coordinates(&points[index as usize]));
        run -= &x1;
        prefix_products.push((product, run));
        product *= &run;
    }
    let mut inverse = product.invert().into_option()?;
    for (pair, (slope, run)) in pairs.iter().zip(&mut prefix_products).rev() {
        let [(mut x1, y1), (x2, mut rise)] =
            pair.map(|index| get_coordinates(&points[index as usize]));
        rise -= &y1;
        *slope *= &inverse;
        *slope *= &rise;
        inverse *= &*run;
        let mut x3 = slope.square();
        x3 -= &x1;
        x3 -= &x2;
        x1 -= &x3;
        *slope *= &x1;
        *slope -= &y1;
        points[pair[0] as usize] = create_point(x3, *slope);
    }
    Some(())
}
