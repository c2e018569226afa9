//! The keys with which a chain verifies the certificates inside its blocks (rule SEAT-8).
//!
//! They are replicated state, so every node gives a report or a mint the same verdict. A key change
//! enters this state with the first cited certificate whose votes name it.

mod legacy;

use std::{borrow::Cow, collections::BTreeMap, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    certificate::{
        Certificate, CertificateError, CertificateVerifier, HeaderProof, Position,
        legacy::LAST_LEGACY_VERSION,
    },
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    digest::Digest,
    genesis::Genesis,
    header::{BlockVersion, CitedCommitteesDigest},
    key_change::{Seats, count_changes},
    recovery::SignedRecord,
};

use crate::{
    builder::{Slot, check_limit},
    error::LedgerError,
};
use legacy::LegacyCommittee;

/// Rule BLOCK-3. These changes take at most 1.5 MB, which leaves room for the largest report.
const MAX_BLOCK_CHANGE_COUNT: usize = 2048;

/// The cited committees that have changed since genesis.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct CitedCommittees {
    /// The last block that changed them.
    height: u64,
    /// Those that blocks up to version 3 have recorded. The first certificate of format 3 moves one to
    /// `committees`.
    legacy: BTreeMap<ChainId, LegacyCommittee>,
    committees: BTreeMap<ChainId, Seats>,
}

/// The cited committees while a block is built.
pub(crate) struct CitedCommitteesBuilder<'a> {
    pub slot: Slot<'a>,
    pub state: Arc<CitedCommittees>,
    /// Supplies the changes that a leader attaches. Execution has none.
    pub tracker: Option<&'a CommitteeTracker>,
    /// Refuses the entries for which a voter with its knowledge would withhold its vote. Execution has none.
    pub voter: Option<&'a CommitteeTracker>,
    attached_change_count: usize,
}

/// Verifies one report or mint.
pub(crate) struct CitedProof<'a> {
    genesis: &'a Genesis,
    /// The proof as the block holds it, if that differs from the given one.
    pub rewritten: Option<HeaderProof>,
    /// The committee after the attached changes.
    signers: Signers,
    attached_change_count: usize,
    /// Whether `signers` enter the state with the proof.
    is_recorded: bool,
}

enum Signers {
    /// In a block of version 1, a certificate carries all its changes.
    Genesis,
    Legacy(LegacyCommittee),
    Current(Seats),
}

impl CitedCommittees {
    pub fn list_seats(&self) -> impl Iterator<Item = Seats> {
        let legacy_seats = self.legacy.values().map(LegacyCommittee::convert_seats);
        legacy_seats.chain(self.committees.values().cloned())
    }

    pub fn compute_digest(&self) -> Option<CitedCommitteesDigest> {
        let (legacy, committees) = (&self.legacy, &self.committees);
        let digest = match (legacy.is_empty(), committees.is_empty()) {
            (true, true) => return None,
            (false, true) => Digest::from_value("shardnote 2 cited committees", legacy),
            (_, false) => Digest::from_value("shardnote 4 cited committees", &(legacy, committees)),
        };
        let height = self.height;
        Some(CitedCommitteesDigest { height, digest })
    }

    /// Writes the encoding that the state after a block of `version` has.
    pub fn write_state(
        &self,
        version: BlockVersion,
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        (self.height, &self.legacy).serialize(writer)?;
        if version > LAST_LEGACY_VERSION {
            self.committees.serialize(writer)?;
        }
        Ok(())
    }

    /// The inverse of [`Self::write_state`].
    pub fn read_state(version: BlockVersion, reader: &mut impl io::Read) -> io::Result<Self> {
        let (height, legacy) = BorshDeserialize::deserialize_reader(reader)?;
        let committees = match version > LAST_LEGACY_VERSION {
            true => BorshDeserialize::deserialize_reader(reader)?,
            false => BTreeMap::new(),
        };
        Ok(Self {
            height,
            legacy,
            committees,
        })
    }

    fn load_seats(&self, genesis: &Genesis, chain: ChainId) -> Result<Seats, CertificateError> {
        match (self.committees.get(&chain), self.legacy.get(&chain)) {
            (Some(seats), _) => Ok(seats.clone()),
            (None, Some(committee)) => Ok(committee.convert_seats()),
            (None, None) => Seats::new(genesis, chain, &[]),
        }
    }
}

impl<'a> CitedCommitteesBuilder<'a> {
    pub fn new(slot: Slot<'a>, state: Arc<CitedCommittees>) -> Self {
        Self {
            slot,
            state,
            tracker: None,
            voter: None,
            attached_change_count: 0,
        }
    }

    /// Gives `proof` exactly the key changes that the state lacks, and verifies their approvals.
    pub fn prepare_proof(&self, proof: &HeaderProof) -> Result<CitedProof<'a>, LedgerError> {
        let (genesis, chain) = (self.slot.genesis, proof.header.chain);
        let is_legacy_block = self.slot.version <= LAST_LEGACY_VERSION;
        let is_current = self.state.committees.contains_key(&chain);
        let has_format_3 = proof.certificate.format() == 3;
        let mut certificate = Cow::Borrowed(&proof.certificate);
        let (signers, is_recorded) = if self.slot.version == BlockVersion::V1 {
            (Signers::Genesis, false)
        } else if is_legacy_block
            || !is_current
                && !has_format_3
                && proof.get_position(chain).version <= LAST_LEGACY_VERSION
        {
            let mut committee = match self.state.legacy.get(&chain) {
                Some(committee) => committee.clone(),
                None => LegacyCommittee::new(genesis, chain)?,
            };
            let recorded_count = committee.count_changes();
            legacy::convert_to_format_2(&mut certificate, recorded_count);
            self.attach_changes(chain, &mut certificate, recorded_count)?;
            committee.apply_changes(genesis, &certificate.key_changes, proof.header.height)?;
            // No vote names these changes, so the operators may have abandoned one.
            let is_recorded = is_legacy_block && !certificate.key_changes.is_empty();
            (Signers::Legacy(committee), is_recorded)
        } else if certificate.is_legacy() {
            return Err(CertificateError::LegacyCertificate.into());
        } else {
            let mut seats = self.state.load_seats(genesis, chain)?;
            let recorded_count = count_changes(seats.last_change());
            self.attach_changes(chain, &mut certificate, recorded_count)?;
            for change in &certificate.key_changes {
                seats.apply_change(genesis, change)?;
            }
            let has_changes = !certificate.key_changes.is_empty();
            if has_changes && seats.last_change() != certificate.last_change {
                return Err(CertificateError::WrongKeyChanges.into());
            }
            let is_recorded = has_changes || has_format_3 && !is_current;
            (Signers::Current(seats), is_recorded)
        };
        let attached_change_count = certificate.key_changes.len();
        let rewritten = match certificate {
            Cow::Borrowed(_) => None,
            Cow::Owned(certificate) => Some(HeaderProof {
                certificate,
                ..proof.clone()
            }),
        };
        if let Some(voter) = self.voter {
            voter.check_cited_signers(rewritten.as_ref().unwrap_or(proof), self.slot.version)?;
        }
        Ok(CitedProof {
            genesis,
            attached_change_count,
            rewritten,
            signers,
            // A certificate of a descendant says nothing about the keys of the blocks before it, which
            // the chain may still have to cite.
            is_recorded: is_recorded && proof.descendants.is_empty(),
        })
    }

    /// Returns `signed` with exactly the key changes that the state lacks, once its approval is verified.
    /// They are not recorded, because the chain may still have to cite blocks from before them.
    pub fn verify_record(&self, signed: &SignedRecord) -> Result<SignedRecord, LedgerError> {
        let (genesis, chain) = (self.slot.genesis, signed.record.chain);
        let mut seats = self.state.load_seats(genesis, chain)?;
        let mut approval = Cow::Borrowed(&signed.approval);
        self.attach_changes(chain, &mut approval, count_changes(seats.last_change()))?;
        for change in &approval.key_changes {
            seats.apply_change(genesis, change)?;
        }
        if approval.is_legacy() || approval.last_change != seats.last_change() {
            return Err(CertificateError::WrongKeyChanges.into());
        }
        let (record, approval) = (signed.record.clone(), approval.into_owned());
        approval.verify_votes(genesis, &seats, &record.compute_digest(), BlockVersion::V4)?;
        let signed = SignedRecord { record, approval };
        (self.voter).map_or(Ok(()), |voter| signed.verify(voter))?;
        Ok(signed)
    }

    /// Records the key changes of a proof that has entered the block.
    pub fn record_proof(&mut self, cited: CitedProof) {
        self.attached_change_count += cited.attached_change_count;
        if !cited.is_recorded {
            return;
        }
        let state = Arc::make_mut(&mut self.state);
        state.height = self.slot.height;
        match cited.signers {
            Signers::Genesis => {}
            Signers::Legacy(committee) => _ = state.legacy.insert(committee.chain(), committee),
            Signers::Current(seats) => {
                state.legacy.remove(&seats.chain());
                state.committees.insert(seats.chain(), seats);
            }
        }
    }

    /// Makes `certificate` carry the changes that it needs after the first `recorded_count`.
    fn attach_changes(
        &self,
        chain: ChainId,
        certificate: &mut Cow<'_, Certificate>,
        recorded_count: usize,
    ) -> Result<(), LedgerError> {
        let missing_count = count_changes(certificate.last_change).saturating_sub(recorded_count);
        let limit = match self.slot.version > LAST_LEGACY_VERSION {
            true => MAX_BLOCK_CHANGE_COUNT,
            false => legacy::MAX_BLOCK_CHANGE_COUNT,
        };
        if missing_count > limit {
            let cause = "more changes follow the last recorded one than a block can hold";
            return Err(CertificateError::InvalidKeyChange { cause }.into());
        }
        check_limit(
            self.attached_change_count + missing_count,
            limit,
            "key changes",
        )?;
        if let Some(id) = certificate.last_change
            && missing_count > 0
            && certificate.key_changes.is_empty()
        {
            let tracker = self.tracker.ok_or(CertificateError::UnknownKeyChange {
                chain,
                change_count: id.change_count,
            })?;
            certificate.to_mut().key_changes =
                tracker.list_changes_up_to(chain, recorded_count, id)?;
        }
        if certificate.key_changes.len() != missing_count {
            return Err(CertificateError::WrongKeyChanges.into());
        }
        Ok(())
    }
}

impl CertificateVerifier for CitedProof<'_> {
    fn verify_certificate(
        &self,
        certificate: &Certificate,
        block_digest: &Digest,
        position: Position,
    ) -> Result<(), CertificateError> {
        let genesis = self.genesis;
        match &self.signers {
            Signers::Genesis => genesis.verify_certificate(certificate, block_digest, position),
            Signers::Legacy(committee) => {
                committee.verify_certificate(genesis, certificate, block_digest, position)
            }
            Signers::Current(seats) => {
                // Rule SEAT-5: a certificate from before a recorded change has no replaced key.
                let change_count = count_changes(certificate.last_change);
                let is_replaced = |index: &u8| seats.is_replaced_after(*index, change_count);
                if let Some(signer_index) = certificate.signer_indexes().find(is_replaced) {
                    return Err(CertificateError::ReplacedKey {
                        signer_index,
                        height: position.height,
                    });
                }
                certificate.verify_votes(genesis, seats, block_digest, position.version)
            }
        }
    }
}
