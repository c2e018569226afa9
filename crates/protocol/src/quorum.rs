//! The signatures of 7 members of a committee.

use crate::{
    certificate_error::CertificateError,
    genesis::QUORUM_SIZE,
    signature::{PublicKey, Signature, verify_all},
};

/// Rules CERT-2 and CERT-3: at least 7 distinct `members` have signed `message`.
pub(crate) fn verify_quorum(
    members: &[PublicKey],
    namespace: &[u8],
    message: &[u8],
    signatures: &[(u8, Signature)],
) -> Result<(), CertificateError> {
    if signatures.len() < QUORUM_SIZE {
        return Err(CertificateError::InsufficientSigners {
            signer_count: signatures.len(),
        });
    }
    let mut previous_index = None;
    let mut entries = Vec::new();
    for &(signer_index, signature) in signatures {
        let member = members
            .get(usize::from(signer_index))
            .filter(|_| previous_index < Some(signer_index))
            .ok_or(CertificateError::InvalidSigner { signer_index })?;
        entries.push((*member, signature));
        previous_index = Some(signer_index);
    }
    if !verify_all(namespace, message, &entries) {
        return Err(CertificateError::InvalidSignature);
    }
    Ok(())
}
