//! Rule START-1: what a node tells a starting member of its committee.

use super::message::Testimony;
use crate::{consensus::ViewCertificate, log::EncodedCertificate, replica::Replica};

/// Returns the certificate of the highest view in the journal and the head.
pub(super) fn find_newest_certificate(replica: &Replica) -> Option<EncodedCertificate> {
    let head = replica.chain.head();
    let finalization = (head.certificate.as_ref())
        .map(|certificate| ViewCertificate::from_block(certificate, head.digest).encode());
    let certificates = (replica.log.newest_certificate().into_iter()).chain(finalization);
    certificates.max_by_key(|certificate| certificate.view)
}

/// Returns `None` if the node is no witness: its log is lost, or it has lost the certificate that bounds
/// the votes up to its floor.
pub(super) fn create_testimony(replica: &Replica) -> Option<Testimony> {
    let (log, certificate) = (&replica.log, find_newest_certificate(replica));
    let view = certificate.as_ref().map_or(0, |newest| newest.view);
    (log.is_intact() && view >= log.bounds().stored_view).then(|| Testimony {
        certificate: certificate.map(|newest| newest.encoding.to_vec()),
        has_passed_bound: log.start_bound().is_some_and(|bound| view >= bound.view),
    })
}
