//! Simplex's certificates as evidence of how far a chain has come (rule START-1).

use super::{
    Digest, Scheme, Vote,
    block::{convert_digest, convert_to_finalization},
    journal::read_artifacts,
};
use crate::{
    log::{EncodedCertificate, Log},
    replica::Replica,
    runtime::Runtime,
};
use commonware_codec::{Copying, Decode, Encode};
use commonware_consensus::{
    Viewable,
    simplex::types::{Artifact, Certificate, Finalize, Notarize, Nullify},
};
use commonware_cryptography::certificate::Attestation;
use commonware_parallel::Sequential;
use commonware_storage::journal;
use rand::CryptoRng;
use shardnote_protocol::{certificate, digest, genesis::COMMITTEE_SIZE, header::Header};

/// A notarization, nullification or finalization of the node's chain.
pub(crate) struct ViewCertificate(pub(super) Certificate<Scheme, Digest>);

impl ViewCertificate {
    /// The result is not verified.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Certificate::decode_cfg(Copying(bytes), &COMMITTEE_SIZE)
            .ok()
            .map(Self)
    }

    /// Converts a verified `certificate` of the block with `digest`.
    pub fn from_block(certificate: &certificate::Certificate, digest: digest::Digest) -> Self {
        let finalization = convert_to_finalization(certificate, convert_digest(digest));
        Self(Certificate::Finalization(finalization))
    }

    pub fn view(&self) -> u64 {
        self.0.view().get()
    }

    /// Returns the block that is notarized or finalized.
    pub fn block_digest(&self) -> Option<digest::Digest> {
        match &self.0 {
            Certificate::Notarization(inner) => Some(digest::Digest(inner.proposal.payload.0)),
            Certificate::Finalization(inner) => Some(digest::Digest(inner.proposal.payload.0)),
            Certificate::Nullification(_) => None,
        }
    }

    pub fn is_finalization(&self) -> bool {
        matches!(self.0, Certificate::Finalization(_))
    }

    pub fn encode(&self) -> EncodedCertificate {
        let (view, encoding) = (self.view(), self.0.encode()[..].into());
        EncodedCertificate { view, encoding }
    }

    /// Verifies the certificate as the node's next run of simplex would.
    pub fn verify(&self, rng: &mut impl CryptoRng, replica: &Replica) -> bool {
        let head_view = replica.chain.head().state.header.context.view;
        (self.0).verify(
            rng,
            &Scheme::new(&replica.membership, head_view),
            &Sequential,
        )
    }

    /// Converts a verified finalization of `header`, and returns `None` for any other certificate.
    pub fn convert_finalization(
        &self,
        header: &Header,
        replica: &Replica,
    ) -> Option<certificate::Certificate> {
        let Certificate::Finalization(finalization) = &self.0 else {
            return None;
        };
        let head_view = replica.chain.head().state.header.context.view;
        (self.block_digest() == Some(header.compute_digest())).then_some(())?;
        Scheme::new(&replica.membership, head_view).convert_finalization(finalization, header)
    }

    /// Returns the encoded vote of the seat `index`, if that is among the signers.
    pub fn extract_vote(&self, index: u8) -> Option<Vec<u8>> {
        let votes = match &self.0 {
            Certificate::Notarization(inner) => &inner.certificate,
            Certificate::Nullification(inner) => &inner.certificate,
            Certificate::Finalization(inner) => &inner.certificate,
        };
        let mut votes = votes.signers.iter().zip(votes.signatures.iter().cloned());
        let (signer, signature) = votes.find(|(signer, _)| signer.get() == u32::from(index))?;
        let attestation = Attestation { signer, signature };
        let vote = match &self.0 {
            Certificate::Notarization(inner) => Vote::Notarize(Notarize {
                proposal: inner.proposal.clone(),
                attestation,
            }),
            Certificate::Nullification(inner) => Vote::Nullify(Nullify {
                round: inner.round,
                attestation,
            }),
            Certificate::Finalization(inner) => Vote::Finalize(Finalize {
                proposal: inner.proposal.clone(),
                attestation,
            }),
        };
        Some(vote.encode().to_vec())
    }

    /// Tells `log` that its journal has this certificate.
    pub(super) fn record(&self, log: &Log) {
        log.record_certificate(self.view(), || self.encode().encoding);
    }
}

/// Returns the certificates in the journal of `log`, by view.
pub(crate) async fn list_certificates(
    context: impl Runtime,
    log: &Log,
) -> Result<Vec<ViewCertificate>, journal::Error> {
    let artifacts = read_artifacts(context, log.copy_journal()).await?;
    let certificates = artifacts.into_iter().filter_map(|artifact| match artifact {
        Artifact::Notarization(inner) => Some(Certificate::Notarization(inner)),
        Artifact::Nullification(inner) => Some(Certificate::Nullification(inner)),
        Artifact::Finalization(inner) => Some(Certificate::Finalization(inner)),
        _ => None,
    });
    Ok(certificates.map(ViewCertificate).collect())
}

/// Finds the newest certificate in the journal of a `log` that has just been opened.
pub(crate) async fn load_newest_certificate(
    context: impl Runtime,
    log: &Log,
) -> Result<(), journal::Error> {
    let certificates = list_certificates(context, log).await?;
    (certificates.iter()).for_each(|certificate| certificate.record(log));
    Ok(())
}
