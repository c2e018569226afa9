//! Finalization certificates, and the proofs that headers and blocks are final.

use std::{io, ops::Deref, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Write, varint::UInt};

use crate::{
    chain::ChainId,
    digest::Digest,
    genesis::{Genesis, QUORUM_SIZE},
    header::{BlockVersion, Header},
    key_change::{ChangeId, KeyChange, Seats},
    signature::{PublicKey, Signature, verify_all},
};

/// Rule CERT-4: the most headers of a segment, its descendants included. An archive serves no block
/// that is further from a certificate, so it must not store one.
pub const MAX_SEGMENT_HEADER_COUNT: usize = 4096;

/// The most key changes in a certificate of format 1.
const MAX_CARRIED_CHANGE_COUNT: usize = 32;
/// The top byte of an encoded `committee_version` holds the certificate's format minus 1.
const FORMAT_SHIFT: u32 = 56;

/// The finalize votes of a quorum for one block.
///
/// Nodes can hold different signer sets for one block, so its bytes identify nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub committee_version: u64,
    pub view: u64,
    pub parent_view: u64,
    /// Signer indexes, strictly increasing, with their signatures.
    pub signatures: Vec<(u8, Signature)>,
    /// The last key change in effect, which every vote signs. With `None`, the certificate has format 1.
    pub last_change: Option<ChangeId>,
    /// In format 1, all changes from genesis that the signatures need. Otherwise it is empty, except
    /// inside a block: there it holds the changes up to `last_change` that the chain has not recorded.
    pub key_changes: Vec<KeyChange>,
}

/// Shows that a header is final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderProof {
    pub header: Header,
    /// The following headers up to the certified one; empty if `header` itself is certified.
    pub descendants: Vec<Header>,
    pub certificate: Certificate,
}

/// Consecutive final blocks under one certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Segment<T> {
    /// At least one block.
    pub blocks: Vec<T>,
    /// The headers after the last block up to the certified one.
    pub descendants: Vec<Header>,
    pub certificate: Certificate,
}

/// A header with contents that it commits to.
pub trait Linked {
    /// Returns the header.
    fn header(&self) -> &Header;
    /// Tells whether the header commits to the contents.
    fn matches_header(&self) -> bool;
}

/// Where in the network a certified block claims to be.
#[derive(Clone, Copy, Debug)]
pub struct Position {
    pub chain: ChainId,
    /// The greatest height that the certificate covers.
    pub height: u64,
    /// Whether the block is presented as the current state of its chain.
    pub is_tip: bool,
    /// The greatest block version that the certificate covers.
    pub version: BlockVersion,
}

/// What certificates are verified against.
///
/// A [`Genesis`] verifies only format 1, as the execution of a block of version 1 needs. Data from an
/// untrusted source needs a [`CommitteeTracker`](crate::committee_tracker::CommitteeTracker), which
/// knows key changes and refuses replaced keys.
pub trait CertificateVerifier {
    /// Checks that `certificate` finalizes the block with `block_digest` at `position`.
    fn verify_certificate(
        &self,
        certificate: &Certificate,
        block_digest: &Digest,
        position: Position,
    ) -> Result<(), CertificateError>;
}

impl CertificateVerifier for Genesis {
    fn verify_certificate(
        &self,
        certificate: &Certificate,
        block_digest: &Digest,
        position: Position,
    ) -> Result<(), CertificateError> {
        certificate.verify(self, position.chain, block_digest)
    }
}

impl<V: CertificateVerifier> CertificateVerifier for Arc<V> {
    fn verify_certificate(
        &self,
        certificate: &Certificate,
        block_digest: &Digest,
        position: Position,
    ) -> Result<(), CertificateError> {
        V::verify_certificate(self, certificate, block_digest, position)
    }
}

/// A value that a verified certificate covers. Only this crate's verification constructs one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certified<T>(T);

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
    #[error("SEAT-5: view={view} is below the first_view={first_view} of a key change")]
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
    #[error("CERT-4: the header at height={height} does not follow the previous one")]
    BrokenLink { height: u64 },
    #[error("CERT-4: the segment is empty or does not start at expected_height={expected_height}")]
    WrongStart { expected_height: u64 },
    #[error(
        "CERT-4: the segment has header_count={header_count}; the limit is {MAX_SEGMENT_HEADER_COUNT}"
    )]
    SegmentTooLong { header_count: usize },
    #[error("BLOCK-1: the contents at height={height} do not match their header")]
    ContentsMismatch { height: u64 },
    #[error(
        "PRUNE-2: the block at height={height} is pruned, but younger than min_age_epochs={min_age_epochs} by the local clock"
    )]
    PrunedTooEarly { height: u64, min_age_epochs: u64 },
}

impl BorshSerialize for Certificate {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let format_bits = u64::from(self.last_change.is_some()) << FORMAT_SHIFT;
        (
            self.committee_version | format_bits,
            self.view,
            self.parent_view,
        )
            .serialize(writer)?;
        (&self.signatures, &self.key_changes).serialize(writer)?;
        self.last_change.map_or(Ok(()), |id| id.serialize(writer))
    }
}

impl BorshDeserialize for Certificate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let tagged_version = u64::deserialize_reader(reader)?;
        let format = (tagged_version >> FORMAT_SHIFT) + 1;
        if format > 2 {
            let message = format!("certificate_format={format} is not supported by this release");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let (view, parent_view, signatures, key_changes) =
            BorshDeserialize::deserialize_reader(reader)?;
        let last_change = (format == 2).then(|| ChangeId::deserialize_reader(reader));
        Ok(Self {
            committee_version: tagged_version % (1 << FORMAT_SHIFT),
            view,
            parent_view,
            signatures,
            last_change: last_change.transpose()?,
            key_changes,
        })
    }
}

impl Certificate {
    /// Returns the index of each signer.
    pub fn signer_indexes(&self) -> impl Iterator<Item = u8> {
        self.signatures.iter().map(|(index, _)| *index)
    }

    /// Tells whether the certificate has format 1 and carries changes, which its votes do not name.
    pub fn has_unsigned_changes(&self) -> bool {
        self.last_change.is_none() && !self.key_changes.is_empty()
    }

    /// Rule SEAT-4: returns the carried changes. In format 1 they end at the last one whose key has
    /// signed, because anyone can append a change that was approved but never applied.
    pub fn list_applied_changes(&self) -> &[KeyChange] {
        if !self.has_unsigned_changes() {
            return &self.key_changes;
        }
        let has_signed = |change: &KeyChange| {
            self.signer_indexes()
                .any(|index| index == change.member_index)
        };
        let last_index = self.key_changes.iter().rposition(has_signed);
        &self.key_changes[..last_index.map_or(0, |index| index + 1)]
    }

    /// Returns the namespace under which the committee of `chain` has signed the votes.
    pub fn get_finalize_namespace(&self, genesis: &Genesis, chain: ChainId) -> Vec<u8> {
        [
            genesis
                .get_signing_namespace(chain, self.last_change)
                .as_slice(),
            b"_FINALIZE",
        ]
        .concat()
    }

    /// Returns the signed message: the simplex proposal for `block_digest`.
    pub fn encode_message(&self, block_digest: &Digest) -> Vec<u8> {
        let mut message = Vec::new();
        for number in [self.committee_version, self.view, self.parent_view] {
            UInt(number).write(&mut message);
        }
        message.extend(block_digest.0);
        message
    }

    /// Verifies a certificate of format 1, which needs nothing but the genesis.
    pub fn verify(
        &self,
        genesis: &Genesis,
        chain: ChainId,
        block_digest: &Digest,
    ) -> Result<(), CertificateError> {
        self.verify_votes(genesis, &self.derive_seats(genesis, chain)?, block_digest)
    }

    /// Rules SEAT-1, SEAT-2 and SEAT-5: returns the seats after the changes of a certificate of format 1.
    pub fn derive_seats(
        &self,
        genesis: &Genesis,
        chain: ChainId,
    ) -> Result<Seats, CertificateError> {
        if let Some(ChangeId { change_count, .. }) = self.last_change {
            return Err(CertificateError::UnknownKeyChange {
                chain,
                change_count,
            });
        }
        if self.key_changes.len() > MAX_CARRIED_CHANGE_COUNT {
            return Err(CertificateError::WrongKeyChanges);
        }
        let mut seats = Seats::new(genesis, chain, &[])?;
        for change in &self.key_changes {
            seats.apply_change(genesis, change)?;
            let (view, first_view) = (self.view, change.first_view);
            if view < first_view {
                return Err(CertificateError::EarlyKeyChange { view, first_view });
            }
        }
        Ok(seats)
    }

    /// Rules CERT-1 to CERT-3: 7 distinct `seats` voted to finalize the block.
    pub fn verify_votes(
        &self,
        genesis: &Genesis,
        seats: &Seats,
        block_digest: &Digest,
    ) -> Result<(), CertificateError> {
        let (chain, committee_version) = (seats.chain(), self.committee_version);
        if genesis
            .get_committee(chain)
            .map(|committee| committee.version)
            != Some(committee_version)
        {
            return Err(CertificateError::UnknownCommittee {
                chain,
                committee_version,
            });
        }
        let namespace = self.get_finalize_namespace(genesis, chain);
        let message = self.encode_message(block_digest);
        verify_quorum(&seats.members, &namespace, &message, &self.signatures)
    }

    /// Rule CERT-4: `first` and `rest` are a hash chain whose last header this certifies.
    fn verify_chain<'a>(
        &self,
        verifier: &impl CertificateVerifier,
        position: Position,
        first: &Header,
        rest: impl Iterator<Item = &'a Header>,
    ) -> Result<(), CertificateError> {
        let expected_chain = position.chain;
        if first.chain != expected_chain {
            return Err(CertificateError::WrongChain {
                chain: first.chain,
                expected_chain,
            });
        }
        let mut digest = first.compute_digest();
        for header in rest {
            if header.parent != digest {
                return Err(CertificateError::BrokenLink {
                    height: header.height,
                });
            }
            digest = header.compute_digest();
        }
        if self.has_unsigned_changes() && position.version != BlockVersion::V1 {
            return Err(CertificateError::WrongKeyChanges);
        }
        verifier.verify_certificate(self, &digest, position)
    }
}

impl Position {
    /// A forger need not increase the heights along a hash chain, so the greatest one counts.
    fn from_headers<'a>(chain: ChainId, headers: impl Iterator<Item = &'a Header> + Clone) -> Self {
        Self {
            chain,
            version: (headers.clone().map(|header| header.version))
                .fold(BlockVersion::V1, Ord::max),
            height: headers.map(|header| header.height).max().unwrap_or(0),
            is_tip: false,
        }
    }
}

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

impl HeaderProof {
    /// Checks that the header is a final header of `chain`.
    pub fn verify(
        &self,
        verifier: &impl CertificateVerifier,
        chain: ChainId,
    ) -> Result<Certified<&Header>, CertificateError> {
        self.verify_position(verifier, self.get_position(chain))
    }

    /// Rule SEAT-6: like [`Self::verify`], for a header that is presented as the newest of `chain`.
    pub fn verify_tip(
        &self,
        verifier: &impl CertificateVerifier,
        chain: ChainId,
    ) -> Result<Certified<&Header>, CertificateError> {
        let mut position = self.get_position(chain);
        position.is_tip = true;
        self.verify_position(verifier, position)
    }

    fn verify_position(
        &self,
        verifier: &impl CertificateVerifier,
        position: Position,
    ) -> Result<Certified<&Header>, CertificateError> {
        self.certificate
            .verify_chain(verifier, position, &self.header, self.descendants.iter())?;
        Ok(Certified(&self.header))
    }

    pub(crate) fn get_position(&self, chain: ChainId) -> Position {
        Position::from_headers(chain, self.descendants.iter().chain([&self.header]))
    }
}

impl Linked for Header {
    fn header(&self) -> &Header {
        self
    }

    fn matches_header(&self) -> bool {
        true
    }
}

impl<T: Linked> Segment<T> {
    /// Checks that the blocks are the final blocks of `chain` from `first_height`, unaltered.
    pub fn verify(
        self,
        verifier: &impl CertificateVerifier,
        chain: ChainId,
        first_height: u64,
    ) -> Result<Certified<Self>, CertificateError> {
        self.verify_with(verifier, chain, first_height, T::matches_header)
    }

    pub(crate) fn verify_with(
        self,
        verifier: &impl CertificateVerifier,
        chain: ChainId,
        first_height: u64,
        matches_header: impl Fn(&T) -> bool,
    ) -> Result<Certified<Self>, CertificateError> {
        let header_count = self.blocks.len() + self.descendants.len();
        if header_count > MAX_SEGMENT_HEADER_COUNT {
            return Err(CertificateError::SegmentTooLong { header_count });
        }
        let mut headers = (self.blocks.iter().map(T::header)).chain(&self.descendants);
        let position = Position::from_headers(chain, headers.clone());
        let first = headers
            .next()
            .filter(|header| header.height == first_height && !self.blocks.is_empty())
            .ok_or(CertificateError::WrongStart {
                expected_height: first_height,
            })?;
        self.certificate
            .verify_chain(verifier, position, first, headers)?;
        match self.blocks.iter().find(|block| !matches_header(block)) {
            Some(block) => Err(CertificateError::ContentsMismatch {
                height: block.header().height,
            }),
            None => Ok(Certified(self)),
        }
    }

    /// Returns the proof of the header of `self.blocks[block_index]`.
    pub fn get_header_proof(&self, block_index: usize) -> Option<HeaderProof> {
        let mut headers = self.blocks.get(block_index..)?.iter().map(T::header);
        Some(HeaderProof {
            header: headers.next()?.clone(),
            descendants: headers.chain(&self.descendants).cloned().collect(),
            certificate: self.certificate.clone(),
        })
    }
}

impl<T> Certified<T> {
    /// Returns the value.
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Certified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}
