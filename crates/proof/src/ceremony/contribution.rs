//! The hash chain of contributions.
//!
//! A contribution multiplies three running points of G1 by three secrets, and proves knowledge of
//! them with a Schnorr proof. It therefore cannot cancel an earlier contributor's secrets.

use std::array::from_fn;

use blstrs::{G1Affine, G1Projective, Scalar};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use group::CurveAffine;
use rand::CryptoRng;
use shardnote_protocol::{digest::Digest, field::FieldElement};
use zeroize::Zeroizing;

use super::points::Points;

/// The longest contributor name, in bytes.
pub const MAX_NAME_SIZE: usize = 64;

/// `tau`, `alpha` and `beta` in phase 1; the `delta` of each circuit in phase 2.
pub(super) type Secrets = Zeroizing<[Scalar; 3]>;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Contribution {
    pub(super) name: String,
    /// The running points after this contribution.
    pub(super) points: Points<G1Affine>,
    pub(super) challenge: FieldElement,
    pub(super) responses: [FieldElement; 3],
}

/// The end of a valid chain.
#[derive(Clone, Copy)]
pub(super) struct ChainHead {
    /// Covers the circuits and every contribution, in order.
    pub(super) digest: Digest,
    /// The generator times the product of all contributors' secrets.
    pub(super) points: [G1Affine; 3],
}

pub(super) fn generate_secrets(rng: &mut impl CryptoRng) -> Secrets {
    Zeroizing::new(from_fn(|_| Scalar::random(rng)))
}

/// A name is shown to everyone who verifies, so it may hold no control or look-alike characters.
pub(super) fn is_valid_name(name: &str) -> bool {
    (1..=MAX_NAME_SIZE).contains(&name.len())
        && name.bytes().all(|byte| matches!(byte, b' '..=b'~'))
}

impl ChainHead {
    /// Starts a phase after `previous_digest`.
    pub(super) fn new(phase: u8, previous_digest: Digest) -> Self {
        Self {
            digest: Digest::from_value("shardnote 1 ceremony phase", &(phase, previous_digest)),
            points: [G1Affine::generator(); 3],
        }
    }

    pub(super) fn create_contribution(
        &self,
        name: &str,
        secrets: &Secrets,
        rng: &mut impl CryptoRng,
    ) -> Contribution {
        let nonces = generate_secrets(rng);
        let points = Points::from_fn(3, |index| self.points[index] * secrets[index]);
        let commitments = from_fn(|index| self.points[index] * nonces[index]);
        let challenge = self.derive_challenge(name, &points, commitments);
        Contribution {
            name: name.to_owned(),
            points,
            challenge,
            responses: from_fn(|index| FieldElement(nonces[index] + challenge.0 * secrets[index])),
        }
    }

    /// Returns the head after `contribution`, or `None` if it was not made for this head.
    pub(super) fn append(&self, contribution: &Contribution) -> Option<Self> {
        let Contribution {
            name,
            challenge,
            responses,
            ..
        } = contribution;
        let points: [G1Affine; 3] = (*contribution.points).try_into().ok()?;
        let commitments =
            from_fn(|index| self.points[index] * responses[index].0 - points[index] * challenge.0);
        let is_valid = is_valid_name(name)
            && !points.contains(&G1Affine::identity())
            && self.derive_challenge(name, &contribution.points, commitments) == *challenge;
        is_valid.then(|| Self {
            digest: Digest::from_value(
                "shardnote 1 ceremony contribution",
                &(self.digest, contribution),
            ),
            points,
        })
    }

    fn derive_challenge(
        &self,
        name: &str,
        points: &Points<G1Affine>,
        commitments: [G1Projective; 3],
    ) -> FieldElement {
        let commitments = commitments.map(|commitment| commitment.to_compressed());
        let statement = (self.digest, name, points, commitments);
        let digest = Digest::from_value("shardnote 1 ceremony statement", &statement);
        FieldElement::derive("shardnote 1 ceremony challenge", &[&digest.0])
    }
}
