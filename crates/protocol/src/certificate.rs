//! Finalization certificates, and the proofs that headers and blocks are final.

pub mod legacy;

use std::{io, ops::Deref, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Write, varint::UInt};

pub use crate::certificate_error::CertificateError;
use crate::{
    chain::ChainId,
    digest::Digest,
    genesis::Genesis,
    header::{BlockVersion, Header},
    key_change::{ChangeId, KeyChange, Seats, get_vote_namespace},
    quorum::verify_quorum,
    signature::{PublicKey, Signature},
};

/// Rule CERT-4: the most headers of a segment, its descendants included. An archive serves no block
/// that is further from a certificate, so it must not store one.
pub const MAX_SEGMENT_HEADER_COUNT: usize = 4096;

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
    /// Makes `last_change` the last change whose key has signed. No vote of format 2 names it.
    pub has_format_2: bool,
    /// In format 1, the [`legacy`] changes that the signatures need. Otherwise it is empty, except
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

    /// Receives each verified header that is presented as the newest of its chain.
    fn observe_tip(&self, _header: &Header) {}
}

impl CertificateVerifier for Genesis {
    fn verify_certificate(
        &self,
        certificate: &Certificate,
        block_digest: &Digest,
        position: Position,
    ) -> Result<(), CertificateError> {
        let seats = legacy::derive_seats(certificate, self, position.chain)?;
        certificate.verify_votes(self, &seats, block_digest, position.version)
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

    fn observe_tip(&self, header: &Header) {
        V::observe_tip(self, header);
    }
}

/// A value that a verified certificate covers. Only this crate's verification constructs one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certified<T>(T);

impl BorshSerialize for Certificate {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let format_bits = u64::from(self.format() - 1) << FORMAT_SHIFT;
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
        if format > 3 {
            let message = format!("certificate_format={format} is not supported by this release");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let (view, parent_view, signatures, key_changes) =
            BorshDeserialize::deserialize_reader(reader)?;
        let last_change = (format > 1).then(|| ChangeId::deserialize_reader(reader));
        Ok(Self {
            committee_version: tagged_version % (1 << FORMAT_SHIFT),
            view,
            parent_view,
            signatures,
            last_change: last_change.transpose()?,
            has_format_2: format == 2,
            key_changes,
        })
    }
}

impl Certificate {
    /// Returns the index of each signer.
    pub fn signer_indexes(&self) -> impl Iterator<Item = u8> {
        self.signatures.iter().map(|(index, _)| *index)
    }

    /// Returns the number of the certificate's format, from 1 to 3.
    pub fn format(&self) -> u8 {
        match (self.last_change, self.has_format_2) {
            (None, _) => 1,
            (Some(_), true) => 2,
            (Some(_), false) => 3,
        }
    }

    /// Tells whether the certificate needs key changes that its votes do not name (rule CERT-5).
    pub fn is_legacy(&self) -> bool {
        self.format() == 2 || self.format() == 1 && !self.key_changes.is_empty()
    }

    /// Returns the namespace under which the committee of `chain` has signed the votes.
    pub fn get_finalize_namespace(&self, genesis: &Genesis, chain: ChainId) -> Vec<u8> {
        let named_change = self.last_change.filter(|_| !self.has_format_2);
        let namespace = get_vote_namespace(genesis, chain, named_change);
        [namespace.as_slice(), b"_FINALIZE"].concat()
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

    /// Rules CERT-1 to CERT-3 and CERT-5: 7 distinct `seats` voted to finalize the block of `version`.
    pub fn verify_votes(
        &self,
        genesis: &Genesis,
        seats: &Seats,
        block_digest: &Digest,
        version: BlockVersion,
    ) -> Result<(), CertificateError> {
        if self.is_legacy() {
            let seats = seats.legacy().ok_or(CertificateError::WrongKeyChanges)?;
            return legacy::verify_votes(self, genesis, seats, block_digest, version);
        }
        self.verify_signatures(genesis, seats.chain(), &seats.members, block_digest)
    }

    fn verify_signatures(
        &self,
        genesis: &Genesis,
        chain: ChainId,
        members: &[PublicKey],
        block_digest: &Digest,
    ) -> Result<(), CertificateError> {
        let committee_version = self.committee_version;
        let committee = genesis.get_committee(chain);
        if committee.is_none_or(|committee| committee.version != committee_version) {
            return Err(CertificateError::UnknownCommittee {
                chain,
                committee_version,
            });
        }
        let namespace = self.get_finalize_namespace(genesis, chain);
        let message = self.encode_message(block_digest);
        verify_quorum(members, &namespace, &message, &self.signatures)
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
        verifier.verify_certificate(self, &digest, position)
    }
}

impl Position {
    /// A forger need not increase heights or versions along a hash chain, so the greatest ones count.
    fn from_headers<'a>(chain: ChainId, headers: impl Iterator<Item = &'a Header>) -> Self {
        let (height, version) = headers.fold((0, BlockVersion::V1), |(height, version), header| {
            (height.max(header.height), version.max(header.version))
        });
        Self {
            chain,
            height,
            version,
            is_tip: false,
        }
    }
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
        (self.verify_position(verifier, position)).inspect(|header| verifier.observe_tip(header))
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

    /// Returns the position that the proof claims on `chain`.
    pub fn get_position(&self, chain: ChainId) -> Position {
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
            return Err(CertificateError::SegmentTooLong {
                header_count,
                limit: MAX_SEGMENT_HEADER_COUNT,
            });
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
