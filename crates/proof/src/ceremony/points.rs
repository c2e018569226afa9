//! Untrusted lists of points, and the operations that both phases apply to them.

use std::io::{self, Read};
use std::ops::Deref;

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar, pairing};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use crate::curve::Point;

/// The number of points in one parallel task.
const TASK_SIZE: usize = 256;

/// Points of the prime-order subgroup, the identity included. Decoding checks each of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Points<P>(pub(super) Vec<P>);

impl<P: Point> Points<P> {
    /// Computes point `index` for each index below `count`, on all threads of the current pool.
    pub(super) fn from_fn(count: usize, compute: impl Fn(usize) -> P::Curve + Sync) -> Self {
        let chunks = (0..count).into_par_iter().chunks(TASK_SIZE).with_max_len(1);
        let points = chunks.flat_map_iter(|indexes| {
            P::normalize_batch(&indexes.into_iter().map(&compute).collect::<Vec<_>>())
        });
        Self(points.collect())
    }

    /// Multiplies point `index` by `get_factor(index)`. blst does that in constant time.
    pub(super) fn scale(&mut self, get_factor: impl Fn(usize) -> Scalar + Sync) {
        *self = Self::from_fn(self.len(), |index| self[index] * get_factor(index));
    }
}

impl<P> Deref for Points<P> {
    type Target = [P];

    fn deref(&self) -> &[P] {
        &self.0
    }
}

impl<P: Point> BorshSerialize for Points<P> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.len() as u32).serialize(writer)?;
        (self.iter()).try_for_each(|point| writer.write_all(point.to_bytes().as_ref()))
    }
}

impl<P: Point> BorshDeserialize for Points<P> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let point_size = P::Repr::default().as_ref().len();
        let byte_count = u64::from(u32::deserialize_reader(reader)?) * point_size as u64;
        let mut bytes = Vec::new();
        if reader.take(byte_count).read_to_end(&mut bytes)? as u64 != byte_count {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let points = bytes.par_chunks(point_size).map(|bytes| {
            let mut encoding = P::Repr::default();
            encoding.as_mut().copy_from_slice(bytes);
            P::from_bytes(&encoding).into_option()
        });
        let message = "a point is non-canonical or outside its subgroup";
        (points.collect::<Option<_>>().map(Self))
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, message))
    }
}

/// Tells whether one scalar maps the first point of each pair to the second.
pub(super) fn have_same_ratio(g1_pair: [G1Projective; 2], g2_pair: [G2Projective; 2]) -> bool {
    let (g1_pair, g2_pair) = (g1_pair.map(G1Affine::from), g2_pair.map(G2Affine::from));
    pairing(&g1_pair[0], &g2_pair[1]) == pairing(&g1_pair[1], &g2_pair[0])
}
