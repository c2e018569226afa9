//! Decompression of points. A malformed lane computes unused values and affects no other lane.

use std::array::from_fn;

use blst::{blst_p1_affine, blst_p2_affine};
use blstrs::{G1Affine, G2Affine};
use group::CurveAffine;

use super::{
    constants::{HALF, MODULUS_WORDS, ONE},
    convert::{Words, collect_mask, fill_lanes},
    fp::Fp,
    fp2::Fp2,
    g1::G1Lanes,
    product::{compute_inverse_roots, sum_products},
    vector::{LANE_COUNT, LaneMask},
};

const COMPRESSED_FLAG: u8 = 0x80;
const IDENTITY_FLAG: u8 = 0x40;
const SIGN_FLAG: u8 = 0x20;

/// Up to 8 parsed encodings, whose `x` has `N` components.
struct CompressedLanes<const N: usize> {
    /// The real component is first.
    x: [Fp; N],
    /// The lanes with a canonical `x` and the flags of a compressed point other than the identity.
    well_formed: LaneMask,
    negative: LaneMask,
}

/// See [`crate::Backend::decode_g1`].
#[target_feature(enable = "avx512ifma")]
pub(super) fn decode_g1(encodings: &[[u8; 48]]) -> Vec<Option<G1Affine>> {
    let groups = parse_encodings::<1, 48>(encodings);
    let y_squares: Vec<_> = (groups.iter())
        .map(|CompressedLanes { x: [x], .. }| {
            (x.square().multiply(x) + Fp::splat(&ONE) * 4).reduce()
        })
        .collect();
    let mut points = Vec::with_capacity(groups.len() * LANE_COUNT);
    for (group, (y, on_curve)) in groups.iter().zip(compute_roots(&y_squares)) {
        let y = y.blend(y.find_negative() ^ group.negative, &y.negate());
        let in_subgroup = G1Lanes::from_coordinates(group.x[0], y).find_subgroup_members();
        let valid = group.well_formed & on_curve & in_subgroup;
        let coordinates = group.x[0].to_blst().into_iter().zip(y.to_blst());
        let raw_points = coordinates.map(|(x, y)| blst_p1_affine { x, y });
        points.extend(filter_points(raw_points, valid));
    }
    points.truncate(encodings.len());
    points
}

/// Returns points of the twist `y^2 = x^3 + 4 * (1 + u)`, which may be outside G2.
#[target_feature(enable = "avx512ifma")]
pub(super) fn decompress_g2(encodings: &[[u8; 96]]) -> Vec<Option<G2Affine>> {
    let groups = parse_encodings::<2, 96>(encodings);
    let y_squares: Vec<_> = (groups.iter().map(|group| Fp2(group.x)))
        .map(|x| (x.square().multiply(&x) + Fp2::splat(&[ONE, ONE]) * 4).reduce())
        .collect();
    let mut points = Vec::with_capacity(groups.len() * LANE_COUNT);
    for (group, (y, on_curve)) in groups.iter().zip(compute_fp2_roots(&y_squares)) {
        let [real, imaginary] = &y.0;
        let negative = imaginary.find_negative() | imaginary.find_zeros() & real.find_negative();
        let y = y.blend(negative ^ group.negative, &y.negate());
        let coordinates = Fp2(group.x).to_blst().into_iter().zip(y.to_blst());
        let raw_points = coordinates.map(|(x, y)| blst_p2_affine { x, y });
        points.extend(filter_points(raw_points, group.well_formed & on_curve));
    }
    points.truncate(encodings.len());
    points
}

/// Returns a root of each of `values`, and the lanes in which one exists. In the other lanes, the
/// result is a root of the negation.
#[target_feature(enable = "avx512ifma")]
fn compute_roots(values: &[Fp]) -> Vec<(Fp, LaneMask)> {
    (values.iter().zip(compute_inverse_roots(values)))
        .map(|(value, inverse_root)| {
            let root = value.multiply(&inverse_root);
            (root, root.square().find_equal(value))
        })
        .collect()
}

/// Returns a root of each of `values`, and the lanes in which one exists.
///
/// With `n` a root of the norm of `a + b * u` and `d = (a + n) / 2`, a root is `s + b / (2s) * u`
/// if `s^2 = d`, and `b / (2s) + s * u` if `s^2 = -d`.
#[target_feature(enable = "avx512ifma")]
pub(super) fn compute_fp2_roots(values: &[Fp2]) -> Vec<(Fp2, LaneMask)> {
    let half = Fp::splat(&HALF);
    let norms: Vec<_> = (values.iter())
        .map(|Fp2([a, b])| sum_products([[(a, a), (b, b)]])[0])
        .collect();
    let means: Vec<_> = (values.iter().zip(compute_roots(&norms)))
        .map(|(Fp2([a, _]), (norm_root, _))| {
            let mean = a.add_unreduced(&norm_root).multiply(&half);
            // If `n = -a`, the other root of the norm gives `d = a`.
            mean.blend(mean.find_zeros(), a)
        })
        .collect();
    (values.iter().zip(&means).zip(compute_inverse_roots(&means)))
        .map(|((value, mean), inverse_root)| {
            let mean_root = mean.multiply(&inverse_root);
            let quotient = value.0[1].multiply(&inverse_root).multiply(&half);
            let root = Fp2([quotient.negate(), mean_root]).blend(
                mean_root.square().find_equal(mean),
                &Fp2([mean_root, quotient]),
            );
            (root, root.square().find_equal(value))
        })
        .collect()
}

#[target_feature(enable = "avx512ifma")]
fn parse_encodings<const N: usize, const SIZE: usize>(
    encodings: &[[u8; SIZE]],
) -> Vec<CompressedLanes<N>> {
    let parse_group = |encodings: &[[u8; SIZE]]| {
        let flags = fill_lanes(encodings, |encoding| encoding[0]);
        let integers = fill_lanes(encodings, read_components::<N, SIZE>);
        let is_canonical = |words: &Words| words.iter().rev().lt(MODULUS_WORDS.iter().rev());
        CompressedLanes {
            x: from_fn(|index| Fp::from_integers(&integers.map(|components| components[index]))),
            well_formed: collect_mask(|lane| {
                flags[lane] & (COMPRESSED_FLAG | IDENTITY_FLAG) == COMPRESSED_FLAG
                    && integers[lane].iter().all(is_canonical)
            }),
            negative: collect_mask(|lane| flags[lane] & SIGN_FLAG != 0),
        }
    };
    encodings.chunks(LANE_COUNT).map(parse_group).collect()
}

/// Reads the big-endian components without the flags. The last one encoded is returned first.
fn read_components<const N: usize, const SIZE: usize>(encoding: &[u8; SIZE]) -> [Words; N] {
    let mut bytes = *encoding;
    bytes[0] &= !(COMPRESSED_FLAG | IDENTITY_FLAG | SIGN_FLAG);
    bytes.reverse();
    let words = bytes.as_chunks().0;
    from_fn(|component| from_fn(|index| u64::from_le_bytes(words[6 * component + index])))
}

fn filter_points<P: CurveAffine + AsMut<Raw>, Raw>(
    raw_points: impl Iterator<Item = Raw>,
    valid: LaneMask,
) -> impl Iterator<Item = Option<P>> {
    raw_points.enumerate().map(move |(lane, raw_point)| {
        let mut point = P::identity();
        *point.as_mut() = raw_point;
        (valid >> lane & 1 == 1).then_some(point)
    })
}
