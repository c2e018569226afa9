//! The reserve's public key, and one officer's share of its secret.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use frost_ed25519::{
    Identifier, VerifyingKey,
    keys::{KeyPackage, PublicKeyPackage, SigningShare, VerifyingShare},
};
use shardnote_protocol::{digest::Digest, signature::PublicKey};
use zeroize::ZeroizeOnDrop;

use crate::error::Result;

pub const MAX_OFFICER_COUNT: u16 = 32;

/// The public result of a key generation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReserveKey {
    pub account: PublicKey,
    /// The number of officers that a signature needs.
    pub threshold: u16,
    /// The public key of each officer's share, from officer 1.
    pub(crate) verifying_shares: Vec<[u8; 32]>,
    /// The digest of all announcements.
    pub(crate) transcript: Digest,
}

/// All that an officer stores. It never changes and holds no nonce, so a backup of it is never outdated.
#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct OfficerKey {
    /// From 1.
    pub officer: u16,
    pub(crate) signing_share: [u8; 32],
    #[zeroize(skip)]
    pub reserve: ReserveKey,
}

shardnote_protocol::impl_redacted_debug!(OfficerKey);

pub(crate) fn to_identifier(officer: u16) -> Result<Identifier> {
    Ok(officer.try_into()?)
}

pub(crate) fn to_array<const N: usize>(bytes: impl AsRef<[u8]>) -> [u8; N] {
    (bytes.as_ref().try_into()).expect("the ciphersuite fixes the length")
}

impl ReserveKey {
    pub fn officer_count(&self) -> u16 {
        self.verifying_shares.len() as u16
    }

    /// Returns what the officers compare by voice. Equal accounts are not enough: a courier who has
    /// replaced the encryption keys has read every share, and changed only the transcript.
    pub fn compute_fingerprint(&self) -> String {
        let digest = Digest::from_value("shardnote 4 reserve fingerprint", self);
        let groups = (digest.0.chunks(2)).map(|pair| format!("{:02x}{:02x}", pair[0], pair[1]));
        groups.collect::<Vec<_>>().join("-")
    }

    pub(crate) fn to_package(&self) -> Result<PublicKeyPackage> {
        let shares = (1..).zip(&self.verifying_shares).map(|(officer, bytes)| {
            Ok((to_identifier(officer)?, VerifyingShare::deserialize(bytes)?))
        });
        Ok(PublicKeyPackage::new(
            shares.collect::<Result<BTreeMap<_, _>>>()?,
            VerifyingKey::deserialize(&self.account.0)?,
            Some(self.threshold),
        ))
    }
}

impl OfficerKey {
    pub(crate) fn to_package(&self) -> Result<KeyPackage> {
        let signing_share = SigningShare::deserialize(&self.signing_share)?;
        Ok(KeyPackage::new(
            to_identifier(self.officer)?,
            signing_share,
            signing_share.into(),
            VerifyingKey::deserialize(&self.reserve.account.0)?,
            self.reserve.threshold,
        ))
    }
}
