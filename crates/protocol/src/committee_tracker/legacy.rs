//! The frozen rules for keys that a legacy change has replaced (rule CERT-5).
//!
//! `changes` are a committee's known legacy changes, and `certificate` has the keys after the first
//! `change_count` of all its changes.

use super::KnownChange;
use crate::{
    certificate::{Certificate, CertificateError, Position, legacy::TRANSITION_BLOCK_COUNT},
    genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT},
    key_change::ChangeKind,
};

/// Returns the index in `changes` of each one that has replaced the key of a signer.
fn list_replacements<'a>(
    changes: &'a [KnownChange],
    certificate: &'a Certificate,
    change_count: usize,
) -> impl Iterator<Item = usize> + 'a {
    let find_change = move |signer_index| {
        (change_count..changes.len())
            .find(|&index| changes[index].change.member_index == signer_index)
    };
    // An unverified certificate may repeat its signers.
    (certificate.signer_indexes().take(COMMITTEE_SIZE)).filter_map(find_change)
}

/// Once a new key has signed, the old key signs only during the transition, and until 3 further changes.
pub(super) fn check_transitions(
    changes: &[KnownChange],
    certificate: &Certificate,
    change_count: usize,
    height: u64,
) -> Result<(), CertificateError> {
    for index in list_replacements(changes, certificate, change_count) {
        let later_count = changes.len() - index - 1;
        if let Some(change_height) = changes[index].legacy_height.filter(|first| *first < height)
            && (later_count >= MAX_FAULTY_COUNT || height - change_height > TRANSITION_BLOCK_COUNT)
        {
            return Err(CertificateError::ReplacedKey {
                signer_index: changes[index].change.member_index,
                height,
            });
        }
    }
    Ok(())
}

/// At most 3 signers use a replaced key: from its change's first view, and at any view in a tip.
pub(super) fn check_replaced_count(
    changes: &[KnownChange],
    certificate: &Certificate,
    change_count: usize,
    Position { height, is_tip, .. }: Position,
) -> Result<(), CertificateError> {
    let is_in_effect = |&index: &usize| {
        // A height is never above its view.
        let (known, view) = (&changes[index], certificate.view.max(height));
        matches!(known.change.kind, ChangeKind::Legacy { first_view } if view >= first_view)
            || known.legacy_height.is_some_and(|first| first < height)
            || is_tip
    };
    let replacements = list_replacements(changes, certificate, change_count);
    let replaced_count = replacements.filter(is_in_effect).count();
    if replaced_count > MAX_FAULTY_COUNT {
        return Err(CertificateError::ReplacedCommittee { replaced_count });
    }
    Ok(())
}
