//! The keys with which a chain verifies the certificates inside its blocks (rule SEAT-8).
//!
//! They are replicated state, so every node gives a report or a mint the same verdict. A key change
//! enters this state with the first cited certificate that needs it.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    certificate::{Certificate, CertificateError, CertificateVerifier, HeaderProof, Position},
    chain::ChainId,
    committee_tracker::{CommitteeTracker, TRANSITION_BLOCK_COUNT},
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
    /// The last replaced keys, newest first, each with the last height that it may sign.
    replaced_seats: Vec<(ReplacedSeat, u64)>,
}

/// The cited committees while a block is built.
pub(crate) struct CitedCommitteesBuilder<'a> {
    pub slot: Slot<'a>,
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
    /// The committee after the attached changes. `None` in a block of version 1.
    committee: Option<CitedCommittee>,
    attached_change_count: usize,
    has_descendants: bool,
}

impl CitedCommittees {
    pub fn list_seats(&self) -> impl Iterator<Item = &Seats> {
        self.committees.values().map(|committee| &committee.seats)
    }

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
            has_descendants: !proof.descendants.is_empty(),
        };
        if self.slot.version == BlockVersion::V1 {
            return Ok(cited);
        }
        let (genesis, chain) = (self.slot.genesis, proof.header.chain);
        let mut committee = match self.state.committees.get(&chain) {
            Some(committee) => committee.clone(),
            None => CitedCommittee {
                seats: Seats::new(genesis, chain, &[])?,
                replaced_seats: Vec::new(),
            },
        };
        let recorded_count = count_changes(committee.seats.last_change());
        let certificate = self.attach_changes(chain, &proof.certificate, recorded_count)?;
        let last_height = proof.header.height.saturating_add(TRANSITION_BLOCK_COUNT);
        for change in &certificate.key_changes {
            let seat = committee.seats.apply_change(genesis, change)?;
            committee.replaced_seats.insert(0, (seat, last_height));
            committee.replaced_seats.truncate(MAX_FAULTY_COUNT);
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

    /// Records the key changes of a proof that has entered the block. A certificate of a descendant
    /// says nothing about the keys of the blocks before it, which the chain may still have to cite.
    pub fn record_proof(&mut self, cited: CitedProof) {
        self.attached_change_count += cited.attached_change_count;
        if let Some(committee) = cited.committee
            && cited.attached_change_count > 0
            && !cited.has_descendants
        {
            let state = Arc::make_mut(&mut self.state);
            state.height = self.slot.height;
            state.committees.insert(committee.seats.chain(), committee);
        }
    }

    fn attach_changes<'c>(
        &self,
        chain: ChainId,
        original: &'c Certificate,
        recorded_count: usize,
    ) -> Result<Cow<'c, Certificate>, LedgerError> {
        let mut certificate = Cow::Borrowed(original);
        if original.last_change.is_none() && !original.key_changes.is_empty() {
            let (certificate, changes) = (certificate.to_mut(), original.list_applied_changes());
            certificate.last_change = changes
                .iter()
                .fold(None, |id, change| Some(change.compute_id(id)));
            certificate.key_changes = changes.get(recorded_count..).unwrap_or_default().to_vec();
        }
        let change_count = count_changes(certificate.last_change);
        let missing_count = change_count.saturating_sub(recorded_count);
        if missing_count > MAX_KEY_CHANGE_PAGE_SIZE {
            let cause = "more than 64 changes follow the last one that this chain has recorded";
            return Err(CertificateError::InvalidKeyChange { cause }.into());
        }
        check_limit(
            self.attached_change_count + missing_count,
            MAX_KEY_CHANGE_PAGE_SIZE,
            "key changes",
        )?;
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
    /// Rule SEAT-5: returns the seats without the changes after the one that `certificate` names, as
    /// far as their old keys may still sign at `height`.
    fn find_signing_seats(
        &self,
        certificate: &Certificate,
        height: u64,
    ) -> Result<Cow<'_, Seats>, CertificateError> {
        let mut seats = Cow::Borrowed(&self.seats);
        let mut replaced_seats = self.replaced_seats.iter();
        let is_replaced = |seats: &Seats, signer_index| {
            count_changes(seats.find_needed_change([signer_index].into_iter()))
                > count_changes(certificate.last_change)
        };
        while let Some(signer_index) = certificate
            .signer_indexes()
            .find(|&index| is_replaced(&seats, index))
        {
            let (seat, _) = (replaced_seats.next())
                .filter(|(_, last_height)| height <= *last_height)
                .ok_or(CertificateError::ReplacedKey {
                    signer_index,
                    height,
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
        let seats = committee.find_signing_seats(certificate, position.height)?;
        certificate.verify_votes(genesis, &seats, block_digest)
    }
}
