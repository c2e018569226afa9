//! The errors of certificates and of the key changes that they need.

use crate::{chain::ChainId, genesis::QUORUM_SIZE};

/// Why something is not shown to be final.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("CERT-1: chain={chain} has no committee with committee_version={committee_version}")]
    UnknownCommittee {
        chain: ChainId,
        committee_version: u64,
    },
    #[error("CERT-1: a header belongs to chain={chain}; expected {expected_chain}")]
    WrongChain {
        chain: ChainId,
        expected_chain: ChainId,
    },
    #[error("CERT-2: signer_count={signer_count} is less than quorum_size={QUORUM_SIZE}")]
    InsufficientSigners { signer_count: usize },
    #[error(
        "CERT-2: signer_index={signer_index} is repeated, out of order or outside the committee"
    )]
    InvalidSigner { signer_index: u8 },
    #[error("CERT-3: a signature is not a finalize vote for this block, chain and network")]
    InvalidSignature,
    #[error("SEAT-1: a key change lacks the approval of its committee: {cause}")]
    UnapprovedKeyChange { cause: Box<CertificateError> },
    /// Not a fault of the sender: the certificate may verify once the verifier has the change.
    #[error(
        "SEAT-1: the certificate needs key change number change_count={change_count} of chain={chain}, which is not known"
    )]
    UnknownKeyChange { chain: ChainId, change_count: u32 },
    #[error("SEAT-1: the certificate does not name or carry exactly the key changes that it needs")]
    WrongKeyChanges,
    #[error("SEAT-2: a key change is invalid: {cause}")]
    InvalidKeyChange { cause: &'static str },
    #[error("CERT-5: a certificate of release 0.3.0 or earlier is not valid for this block")]
    LegacyCertificate,
    #[error("CERT-5: view={view} is below the first_view={first_view} of a key change")]
    EarlyKeyChange { view: u64, first_view: u64 },
    #[error(
        "SEAT-4: the key change at change_index={change_index} of chain={chain} differs from the known one"
    )]
    ConflictingKeyChange { chain: ChainId, change_index: usize },
    #[error(
        "SEAT-5: signer_index={signer_index} signed height={height} with a key that has been replaced"
    )]
    ReplacedKey { signer_index: u8, height: u64 },
    #[error("SEAT-6: replaced_count={replaced_count} signers used keys that have been replaced")]
    ReplacedCommittee { replaced_count: usize },
    #[error("RESTART-2: a recovery record has abandoned the block of view={view}")]
    AbandonedView { view: u64 },
    #[error("CERT-4: the header at height={height} does not follow the previous one")]
    BrokenLink { height: u64 },
    #[error("CERT-4: the segment is empty or does not start at expected_height={expected_height}")]
    WrongStart { expected_height: u64 },
    #[error("CERT-4: the segment has header_count={header_count}; the limit is {limit}")]
    SegmentTooLong { header_count: usize, limit: usize },
    #[error("BLOCK-1: the contents at height={height} do not match their header")]
    ContentsMismatch { height: u64 },
    #[error(
        "PRUNE-2: the block at height={height} is pruned, but younger than min_age_epochs={min_age_epochs} by the local clock"
    )]
    PrunedTooEarly { height: u64, min_age_epochs: u64 },
}
