//! The frozen verifier of certificates whose votes do not name their key changes (rule CERT-5).
//!
//! Format 1 carries those changes, and format 2 names the last one whose key has signed. Anyone can add
//! the signature of an approved key to such a certificate, so it proves no change to be in effect.

use super::{Certificate, CertificateError};
use crate::{
    chain::ChainId,
    digest::Digest,
    genesis::Genesis,
    header::BlockVersion,
    key_change::{ChangeId, KeyChange, Seats, legacy::LegacySeats},
};

/// The newest block version that a legacy certificate can finalize.
pub const LAST_LEGACY_VERSION: BlockVersion = BlockVersion::V3;
/// For this many blocks after a new key has signed a legacy certificate, the old key may sign them too.
pub const TRANSITION_BLOCK_COUNT: u64 = 1 << 20;
/// The most key changes in a certificate of format 1.
const MAX_CARRIED_CHANGE_COUNT: usize = 32;

/// Returns the carried changes up to the last one whose key has signed `certificate`.
pub fn list_applied_changes(certificate: &Certificate) -> &[KeyChange] {
    let has_signed = |change: &KeyChange| {
        (certificate.signer_indexes()).any(|index| index == change.member_index)
    };
    let last_index = certificate.key_changes.iter().rposition(has_signed);
    &certificate.key_changes[..last_index.map_or(0, |index| index + 1)]
}

/// Returns the seats after the changes that a certificate of format 1 carries.
pub(crate) fn derive_seats(
    certificate: &Certificate,
    genesis: &Genesis,
    chain: ChainId,
) -> Result<Seats, CertificateError> {
    if let Some(ChangeId { change_count, .. }) = certificate.last_change {
        return Err(CertificateError::UnknownKeyChange {
            chain,
            change_count,
        });
    }
    if certificate.key_changes.len() > MAX_CARRIED_CHANGE_COUNT {
        return Err(CertificateError::WrongKeyChanges);
    }
    let mut seats = LegacySeats::new(genesis, chain)?;
    for change in &certificate.key_changes {
        seats.apply_change(genesis, change)?;
    }
    Ok(seats.into())
}

/// Checks that 7 distinct `seats` voted to finalize the block of `version`, each from its first view on.
pub fn verify_votes(
    certificate: &Certificate,
    genesis: &Genesis,
    seats: &LegacySeats,
    block_digest: &Digest,
    version: BlockVersion,
) -> Result<(), CertificateError> {
    if certificate.is_legacy() && version > LAST_LEGACY_VERSION {
        return Err(CertificateError::LegacyCertificate);
    }
    let is_self_contained = certificate.format() == 1 && certificate.is_legacy();
    let origin = match is_self_contained {
        true => seats.find_last_origin(0..seats.members.len() as u8),
        false => seats.find_last_origin(certificate.signer_indexes()),
    };
    if certificate.format() == 3
        || !is_self_contained && origin.map(|origin| origin.id) != certificate.last_change
    {
        return Err(CertificateError::WrongKeyChanges);
    }
    let (view, first_view) = (
        certificate.view,
        origin.map_or(0, |origin| origin.first_view),
    );
    if view < first_view {
        return Err(CertificateError::EarlyKeyChange { view, first_view });
    }
    certificate.verify_signatures(genesis, seats.chain(), &seats.members, block_digest)
}
