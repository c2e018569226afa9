//! A Groth16 proof and its encoding.

use std::array::from_fn;

use blstrs::{G1Affine, G2Affine};
use group::{CurveAffine, GroupEncoding};
use shardnote_protocol::transaction::ProofBytes;

/// Three points of the prime-order subgroups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proof {
    pub a: G1Affine,
    pub b: G2Affine,
    pub c: G1Affine,
}

impl Proof {
    /// Returns `None` for a non-canonical encoding, the identity or a point outside its subgroup.
    pub fn from_bytes(bytes: &ProofBytes) -> Option<Self> {
        let mut bytes = bytes.0.as_slice();
        Some(Self {
            a: read_compressed_point(&mut bytes)?,
            b: read_compressed_point(&mut bytes)?,
            c: read_compressed_point(&mut bytes)?,
        })
    }

    /// Returns the compressed points `a`, `b` and `c`.
    pub fn to_bytes(&self) -> ProofBytes {
        let mut bytes = [0; 192];
        bytes[..48].copy_from_slice(&self.a.to_compressed());
        bytes[48..144].copy_from_slice(&self.b.to_compressed());
        bytes[144..].copy_from_slice(&self.c.to_compressed());
        ProofBytes(bytes)
    }
}

/// Returns the encodings of `a`, `b` and `c`.
pub(crate) fn split_encoding(ProofBytes(bytes): &ProofBytes) -> ([u8; 48], [u8; 96], [u8; 48]) {
    (
        from_fn(|index| bytes[index]),
        from_fn(|index| bytes[48 + index]),
        from_fn(|index| bytes[144 + index]),
    )
}

/// Consumes a canonical compressed point of the prime-order subgroup, other than the identity.
pub(crate) fn read_compressed_point<P: CurveAffine + GroupEncoding>(
    bytes: &mut &[u8],
) -> Option<P> {
    let mut encoding = P::Repr::default();
    let size = encoding.as_ref().len();
    encoding.as_mut().copy_from_slice(bytes.split_off(..size)?);
    Option::<P>::from(P::from_bytes(&encoding)).filter(|point| !bool::from(point.is_identity()))
}
