//! The keys with which a chain verifies the certificates inside its blocks (rule SEAT-8).
//!
//! They are replicated state, so every node gives a report or a mint the same verdict. A key change
//! enters this state with the first cited certificate that names it.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    certificate::{Certificate, CertificateError, CertificateVerifier, HeaderProof, Position},
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    digest::Digest,
    genesis::MAX_FAULTY_COUNT,
    header::{BlockVersion, CitedCommitteesDigest},
    key_change::{MAX_KEY_CHANGE_PAGE_SIZE, ReplacedSeat, Seats, count_changes},
};

use crate::{
    builder::{Slot, check_limit},
    error::LedgerError,
};

/// The cited committees that have changed since genesis.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CitedCommittees {
    /// The last block that changed `committees`.
    height: u64,
    committees: BTreeMap<ChainId, CitedCommittee>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct CitedCommittee {
    seats: Seats,
    /// The last replaced keys, newest first.
    replaced_seats: Vec<ReplacedSeat>,
}

/// The cited committees while a block is built.
pub(crate) struct CitedCommitteesBuilder<'a> {
    slot: Slot<'a>,
    pub state: Arc<CitedCommittees>,
    /// Supplies the changes that a leader attaches. Execution has none.
    pub tracker: Option<&'a CommitteeTracker>,
    attached_change_count: usize,
}

/// Verifies one report or mint.
pub(crate) struct CitedProof<'a> {
    slot: Slot<'a>,
    /// The proof as the block holds it, if that differs from the given one.
    pub rewritten: Option<HeaderProof>,
    /// The committee after the attached changes. `None` if the genesis verifies the proof.
    committee: Option<CitedCommittee>,
    attached_change_count: usize,
    is_recordable: bool,
}

impl CitedCommittees {
    pub fn compute_digest(&self) -> Option<CitedCommitteesDigest> {
        (!self.committees.is_empty()).then(|| CitedCommitteesDigest {
            height: self.height,
            digest: Digest::from_value("shardnote 2 cited committees", &self.committees),
        })
    }
}

impl<'a> CitedCommitteesBuilder<'a> {
    pub fn new(slot: Slot<'a>, state: Arc<CitedCommittees>) -> Self {
        Self {
            slot,
            state,
            tracker: None,
            attached_change_count: 0,
        }
    }

    /// Gives `proof` exactly the key changes that the state lacks, and verifies their approvals.
    pub fn prepare_proof(&self, proof: &HeaderProof) -> Result<CitedProof<'a>, LedgerError> {
        let mut cited = CitedProof {
            slot: self.slot,
            rewritten: None,
            committee: None,
            attached_change_count: 0,
            is_recordable: proof.descendants.is_empty() && proof.header.version != BlockVersion::V1,
        };
        let (genesis, chain) = (self.slot.genesis, proof.header.chain);
        if self.slot.version == BlockVersion::V1
            || proof.certificate.has_unsigned_changes()
                && !self.state.committees.contains_key(&chain)
        {
            let change_count = proof.certificate.key_changes.len();
            if self.slot.version != BlockVersion::V1 {
                self.check_change_count(change_count)?;
            }
            cited.attached_change_count = change_count;
            return Ok(cited);
        }
        let mut committee = match self.state.committees.get(&chain) {
            Some(committee) => committee.clone(),
            None => CitedCommittee {
                seats: Seats::new(genesis, chain, &[])?,
                replaced_seats: Vec::new(),
            },
        };
        let recorded_count = count_changes(committee.seats.last_change());
        let certificate = self.attach_changes(chain, &proof.certificate, recorded_count)?;
        for change in &certificate.key_changes {
            let seat = committee.seats.apply_change(genesis, change)?;
            committee.replaced_seats.insert(0, seat);
            committee.replaced_seats.truncate(MAX_FAULTY_COUNT);
        }
        if !certificate.key_changes.is_empty()
            && committee.seats.last_change() != certificate.last_change
        {
            return Err(CertificateError::WrongKeyChanges.into());
        }
        cited.attached_change_count = certificate.key_changes.len();
        cited.committee = Some(committee);
        if let Cow::Owned(certificate) = certificate {
            cited.rewritten = Some(HeaderProof {
                certificate,
                ..proof.clone()
            });
        }
        Ok(cited)
    }

    /// Records the key changes of a proof that has entered the block. After a certificate of a
    /// descendant, or of a block of version 1, the chain may still have to cite older certificates.
    pub fn record_proof(&mut self, cited: CitedProof) {
        self.attached_change_count += cited.attached_change_count;
        if let Some(committee) = cited.committee
            && cited.attached_change_count > 0
            && cited.is_recordable
        {
            let state = Arc::make_mut(&mut self.state);
            state.height = self.slot.height;
            state.committees.insert(committee.seats.chain(), committee);
        }
    }

    /// Rule BLOCK-3.
    fn check_change_count(&self, added_count: usize) -> Result<(), LedgerError> {
        let count = self.attached_change_count + added_count;
        check_limit(count, MAX_KEY_CHANGE_PAGE_SIZE, "key changes")
    }

    fn attach_changes<'c>(
        &self,
        chain: ChainId,
        original: &'c Certificate,
        recorded_count: usize,
    ) -> Result<Cow<'c, Certificate>, LedgerError> {
        let mut certificate = Cow::Borrowed(original);
        let change_count = count_changes(certificate.last_change);
        let missing_count = change_count.saturating_sub(recorded_count);
        if missing_count > MAX_KEY_CHANGE_PAGE_SIZE {
            let cause = "more than 64 changes follow the last one that this chain has recorded";
            return Err(CertificateError::InvalidKeyChange { cause }.into());
        }
        self.check_change_count(missing_count)?;
        if missing_count > 0 && certificate.key_changes.is_empty() {
            let page = self
                .tracker
                .map(|tracker| tracker.read_page(chain, recorded_count));
            let changes = page.as_ref().and_then(|page| page.get(..missing_count));
            let change_count = change_count as u32;
            let changes = changes.ok_or(CertificateError::UnknownKeyChange {
                chain,
                change_count,
            })?;
            certificate.to_mut().key_changes = changes.to_vec();
        }
        if certificate.key_changes.len() != missing_count {
            return Err(CertificateError::WrongKeyChanges.into());
        }
        Ok(certificate)
    }
}

impl CitedCommittee {
    /// Rule SEAT-8: returns the seats without the changes after the one that `certificate` names.
    fn find_signing_seats(
        &self,
        certificate: &Certificate,
    ) -> Result<Cow<'_, Seats>, CertificateError> {
        let count_replaced_signers = |seats: &Seats| {
            let change_count = count_changes(certificate.last_change);
            let indexes = certificate.signer_indexes();
            indexes
                .filter(|&index| seats.is_replaced_after(index, change_count))
                .count()
        };
        let mut seats = Cow::Borrowed(&self.seats);
        let mut replaced_seats = self.replaced_seats.iter();
        while count_replaced_signers(&seats) > 0 {
            let seat =
                replaced_seats
                    .next()
                    .ok_or_else(|| CertificateError::ReplacedCommittee {
                        replaced_count: count_replaced_signers(&self.seats),
                    })?;
            seats.to_mut().restore_seat(seat);
        }
        Ok(seats)
    }
}

impl CertificateVerifier for CitedProof<'_> {
    fn verify_certificate(
        &self,
        certificate: &Certificate,
        block_digest: &Digest,
        position: Position,
    ) -> Result<(), CertificateError> {
        let genesis = self.slot.genesis;
        let Some(committee) = &self.committee else {
            return genesis.verify_certificate(certificate, block_digest, position);
        };
        let seats = committee.find_signing_seats(certificate)?;
        certificate.verify_votes(genesis, &seats, block_digest)
    }
}
