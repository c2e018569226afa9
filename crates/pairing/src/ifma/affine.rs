//! Affine additions of many pairs of points with one inversion.
//!
//! A step works on two [`Fp`] vectors, so that their multiplications overlap. With `DEGREE` 2
//! they are 8 coordinates of G2. With `DEGREE` 1 they are 16 independent coordinates of G1.

use std::array::from_fn;

use blst::blst_fp;
use blstrs::G1Affine;
use ff::BatchInvert;

use super::{
    constants::Limbs,
    convert::fill_lanes,
    fp::Fp,
    fp2::Fp2,
    product::{square_each, sum_products},
    vector::{LANE_COUNT, LaneMask, Vector, map_limbs},
};
use crate::Term;

/// One lane of an [`Fp`], in one cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct PackedFp(Limbs);

/// The components of `x` and of `y`.
pub(super) type Coordinates<T, const DEGREE: usize> = [[T; DEGREE]; 2];

/// The index of a point for each lane of both vectors.
type LaneIndexes = [[usize; LANE_COUNT]; 2];

/// The pairs of one step, by vector and lane.
#[derive(Default)]
struct Step {
    targets: LaneIndexes,
    sources: LaneIndexes,
    negated: [LaneMask; 2],
}

impl Step {
    #[inline(always)]
    fn new<const DEGREE: usize>(pairs: &[(u32, Term)]) -> Self {
        let mut step = Self::default();
        for half in 0..2 {
            for lane in 0..LANE_COUNT {
                let (target, term) =
                    pairs[(half / DEGREE * LANE_COUNT + lane).min(pairs.len() - 1)];
                step.targets[half][lane] = target as usize;
                step.sources[half][lane] = term.index();
                step.negated[half] |= u8::from(term.is_negated()) << lane;
            }
        }
        step
    }
}

const X: usize = 0;
const Y: usize = 1;

#[target_feature(enable = "avx512ifma")]
pub(super) fn pack_points<P, const DEGREE: usize>(
    points: &[P],
    get_coordinates: impl Fn(&P) -> Coordinates<blst_fp, DEGREE>,
) -> Vec<Coordinates<PackedFp, DEGREE>> {
    let mut packed = Vec::with_capacity(points.len());
    for chunk in points.chunks(LANE_COUNT) {
        let lanes = fill_lanes(chunk, &get_coordinates);
        let rows: Coordinates<_, DEGREE> = from_fn(|axis| {
            from_fn(|part| transpose(Fp::from_blst(&from_fn(|lane| lanes[lane][axis][part])).0))
        });
        packed.extend((0..chunk.len()).map(|lane| {
            from_fn(|axis| from_fn(|part| PackedFp(rows[axis][part][lane].to_array())))
        }));
    }
    packed
}

#[target_feature(enable = "avx512ifma")]
pub(super) fn unpack_points<P, const DEGREE: usize>(
    packed: &[Coordinates<PackedFp, DEGREE>],
    create_point: impl Fn(Coordinates<blst_fp, DEGREE>) -> P,
) -> Vec<P> {
    let mut points = Vec::with_capacity(packed.len());
    for chunk in packed.chunks(LANE_COUNT) {
        let elements: Coordinates<_, DEGREE> = from_fn(|axis| {
            from_fn(|part| {
                Fp(transpose(fill_lanes(chunk, |point| {
                    Vector::new(point[axis][part].0)
                })))
                .to_blst()
            })
        });
        points.extend(
            (0..chunk.len()).map(|lane| {
                create_point(from_fn(|axis| from_fn(|part| elements[axis][part][lane])))
            }),
        );
    }
    points
}

/// See `PairAdder::add_pairs`. Unused lanes repeat the last pair and store the same sum.
#[target_feature(enable = "avx512ifma")]
pub(super) fn add_pairs<const DEGREE: usize>(
    points: &mut [Coordinates<PackedFp, DEGREE>],
    pairs: &[(u32, Term)],
) -> Option<()> {
    let steps = pairs.chunks(2 * LANE_COUNT / DEGREE);
    // Entry `i` is the product of `x2 - x1` over the steps 0 to `i`.
    let mut products: Vec<Fp2> = Vec::with_capacity(steps.len());
    for step in steps.clone() {
        let Step {
            targets, sources, ..
        } = Step::new::<DEGREE>(step);
        let run = (load(points, &sources, X) - load(points, &targets, X)).reduce();
        let product = match products.last() {
            Some(product) => multiply::<DEGREE>(product, &run),
            None => run,
        };
        products.push(product);
    }
    let mut inverse = invert::<DEGREE>(&products.pop()?)?;

    for step in steps.rev() {
        let Step {
            targets,
            sources,
            negated,
        } = Step::new::<DEGREE>(step);
        let (x1, y1) = (load(points, &targets, X), load(points, &targets, Y));
        let (x2, y2) = (load(points, &sources, X), load(points, &sources, Y));
        let mut run_inverse = inverse;
        if let Some(prefix_product) = products.pop() {
            run_inverse = multiply::<DEGREE>(&inverse, &prefix_product);
            inverse = multiply::<DEGREE>(&inverse, &(x2 - x1).reduce());
        }
        // The rise is `y2 - y1`, or `-y2 - y1` in the lanes of negated terms.
        let rise = Fp2(map_limbs!(half => {
            let (y2, zero) = (&y2.0[half], &Fp::zero());
            (y2.blend(negated[half], zero) - zero.blend(negated[half], y2) - y1.0[half]).reduce()
        }; 0 1));
        let slope = multiply::<DEGREE>(&rise, &run_inverse);
        let x3 = (square::<DEGREE>(&slope) - x1 - x2).reduce();
        let y3 = (multiply::<DEGREE>(&slope, &(x1 - x3).reduce()) - y1).reduce();
        store(points, &targets, X, &x3);
        store(points, &targets, Y, &y3);
    }
    Some(())
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn multiply<const DEGREE: usize>(left: &Fp2, right: &Fp2) -> Fp2 {
    match DEGREE {
        1 => Fp2(sum_products([
            [(&left.0[0], &right.0[0])],
            [(&left.0[1], &right.0[1])],
        ])),
        _ => left.multiply(right),
    }
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn square<const DEGREE: usize>(value: &Fp2) -> Fp2 {
    match DEGREE {
        1 => Fp2(square_each(value.0.each_ref())),
        _ => value.square(),
    }
}

/// Returns `None` if any lane is 0.
#[target_feature(enable = "avx512ifma")]
fn invert<const DEGREE: usize>(value: &Fp2) -> Option<Fp2> {
    if DEGREE == 1 {
        return invert_lanes(value.0).map(Fp2);
    }
    let [real, imaginary] = &value.0;
    let [norm_inverse] = invert_lanes(sum_products([[(real, real), (imaginary, imaginary)]]))?;
    Some(value.conjugate().scale(&norm_inverse))
}

#[target_feature(enable = "avx512ifma")]
fn invert_lanes<const K: usize>(values: [Fp; K]) -> Option<[Fp; K]> {
    if values.iter().any(|value| value.find_zeros() != 0) {
        return None;
    }
    // `blstrs` exposes its base field only as the coordinate of a point.
    let to_field = |x| {
        let mut point = G1Affine::default();
        point.as_mut().x = x;
        point.x()
    };
    let mut elements = values.map(|value| value.to_blst().map(to_field));
    elements.as_flattened_mut().batch_invert();
    Some(elements.map(|lanes| Fp::from_blst(&lanes.map(blst_fp::from))))
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn load<const DEGREE: usize>(
    points: &[Coordinates<PackedFp, DEGREE>],
    indexes: &LaneIndexes,
    axis: usize,
) -> Fp2 {
    Fp2(map_limbs!(half => Fp(transpose(map_limbs!(lane => {
        Vector::new(points[indexes[half][lane]][axis][half % DEGREE].0)
    }))); 0 1))
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn store<const DEGREE: usize>(
    points: &mut [Coordinates<PackedFp, DEGREE>],
    indexes: &LaneIndexes,
    axis: usize,
    value: &Fp2,
) {
    for half in 0..2 {
        for (index, row) in indexes[half].iter().zip(transpose(value.0[half].0)) {
            points[*index][axis][half % DEGREE] = PackedFp(row.to_array());
        }
    }
}

/// Exchanges lanes and vectors. Each of the three rounds rotates the 6-bit position by one bit.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn transpose(mut rows: [Vector; 8]) -> [Vector; 8] {
    let interleavings = [
        Vector::new([0, 8, 1, 9, 2, 10, 3, 11]),
        Vector::new([4, 12, 5, 13, 6, 14, 7, 15]),
    ];
    for _ in 0..3 {
        rows = map_limbs!(row => rows[row / 2].permute_with(rows[row / 2 + 4], interleavings[row % 2]));
    }
    rows
}
