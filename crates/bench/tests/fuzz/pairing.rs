//! The point decoders of every backend that this CPU supports.

use blstrs::{G1Affine, G2Affine};
use shardnote_pairing::{Backend, BlstBackend, list_backends};

use crate::formats::{Fixture, Target};

/// A backend may defer the subgroup check of the second point to the pairing.
fn decode_pair(backend: &dyn Backend, bytes: &[u8]) -> Option<(G1Affine, G2Affine)> {
    let (first, rest) = bytes.split_first_chunk()?;
    let pair = (
        backend.decode_g1(&[*first])[0]?,
        backend.decode_g2(&[*rest.first_chunk()?])[0]?,
    );
    backend.compute_pairing_product(&[pair]).ok().map(|_| pair)
}

/// An input starts with the first two points of a proof. All backends must accept the same inputs.
pub fn create_target(fixture: &Fixture) -> Target {
    let proof = fixture.transactions[0].authorization.proof.unwrap();
    Target::new("pairing_points", vec![proof.0[..144].to_vec()], |bytes| {
        let expected = decode_pair(&BlstBackend, bytes);
        for (name, backend) in list_backends() {
            assert_eq!(decode_pair(backend, bytes), expected, "backend={name}");
        }
        expected.is_some()
    })
}
