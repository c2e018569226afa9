//! The signed record with which a committee gives up lost votes (rule RESTART-1).
//!
//! A record names a *base* block and a *first view* far above every earlier vote. The chain continues
//! with an empty child of the base in that view, and the views between the two are *abandoned*.

mod acceptance;
mod branches;
mod first_view;

use std::{fmt, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    certificate::{Certificate, CertificateError, HeaderProof, Position},
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    digest::Digest,
    genesis::{COMMITTEE_SIZE, Genesis},
    header::{BlockVersion, Header},
};
pub use acceptance::{Acceptance, list_citing_chains};
pub use first_view::select_first_view;
use first_view::{MAX_ABANDONED_VIEW_COUNT, MIN_ABANDONED_VIEW_COUNT};

/// Bounds the abandoned ranges, which every later header holds, and the unknown sources of a record.
pub const MAX_RECORD_LIST_SIZE: usize = 1024;

/// Where a block of a stopped chain, or a citation of it, may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Source {
    Node {
        chain: ChainId,
        index: u8,
    },
    /// By index in the network file.
    Gateway(u16),
    /// By position on the proposer's command line.
    Backup(u16),
    /// A citing chain, or for the root a zone.
    Chain(ChainId),
}

/// Why a source may hold, or have held, a block after the base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum UnknownCause {
    /// It does not answer.
    Silent,
    /// It cannot read a file, or knows of a later block that nobody can supply.
    Damaged,
    /// It has no block of the chain.
    Empty,
    /// The node has lost votes, and with them the blocks that only its log held.
    LostLog,
}

/// What 7 seats sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryRecord {
    pub chain: ChainId,
    pub base_height: u64,
    pub base_digest: Digest,
    /// Those of the earlier records below the base, and last the views from the base to the first view.
    pub abandoned_views: Vec<Range<u64>>,
    pub unknown_sources: Vec<(Source, UnknownCause)>,
    /// By seat, the random number of the node's current start. It dates the record after a lost log.
    pub nonces: [u64; COMMITTEE_SIZE],
    /// The records of other chains whose acceptance the abandoned blocks may have held. The record's
    /// block accepts them again. That of a stopped root is only signed, and not applied yet.
    pub inherited_records: Vec<RecordSummary>,
}

/// A record with the signatures of its seats.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedRecord {
    pub record: RecoveryRecord,
    /// Certifies the record's digest in view 0, in which consensus has no votes.
    pub approval: Certificate,
}

/// What a header remembers of a record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordSummary {
    pub chain: ChainId,
    pub digest: Digest,
    pub abandoned_views: Vec<Range<u64>>,
}

/// How far a chain has cited another one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CitedBranch {
    pub chain: ChainId,
    /// The highest view of a cited certificate.
    pub view: u64,
    pub accepted_record: Option<RecordSummary>,
    /// On a zone, the digest of the root's last record that the shard has accepted. Until the zone cites
    /// the branch of `accepted_record`, it is the one which that record inherits.
    pub accepted_root_record: Option<Digest>,
}

/// The part of a header that rule RESTART-1 needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryFields {
    /// The last record of the chain itself.
    pub last_record: Option<RecordSummary>,
    /// In the order of the chains.
    pub cited_branches: Vec<CitedBranch>,
    /// A block with an entry is never pruned.
    pub entry: Option<Box<RecoveryEntry>>,
}

/// A record in a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecoveryEntry {
    /// The block is the first of this record, whose signers have certified it.
    Own(RecoveryRecord),
    /// The block accepts the record of a chain that it cites.
    Accepted(SignedRecord),
}

/// Why a ledger refuses a record, or a block of another chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error("RESTART-1: the record of chain={chain} is malformed, or does not follow its base")]
    Malformed { chain: ChainId },
    #[error("RESTART-1: chain={chain} needs block_version=4 for a record")]
    OldBlockVersion { chain: ChainId },
    #[error("RESTART-1: chain={citing_chain} does not cite chain={chain}")]
    NotCited {
        chain: ChainId,
        citing_chain: ChainId,
    },
    #[error(
        "RESTART-1: the record of chain={chain} omits a cited block; cited_view={cited_view}. Restore a copy of it, and propose again"
    )]
    OmittedBlock { chain: ChainId, cited_view: u64 },
    #[error(
        "RESTART-1: a record of chain={chain} with first_view={first_view} is already accepted. Propose again"
    )]
    SupersededRecord { chain: ChainId, first_view: u64 },
    #[error(
        "RESTART-1: the record of chain={chain} does not inherit that of applied_chain={applied_chain}. Propose again while that chain and the root answer"
    )]
    MissingInheritance {
        chain: ChainId,
        applied_chain: ChainId,
    },
    #[error(
        "RESTART-1: an accepted record of chain={chain} excludes the certificate of view={view}"
    )]
    AbandonedView { chain: ChainId, view: u64 },
    #[error(
        "RESTART-4: first_view={first_view} is not between min_view={min_view} and max_view={max_view}, so the clocks of proposer and signer differ, or a release before 0.5.0 wrote the proposal. Propose again"
    )]
    MisdatedFirstView {
        first_view: u64,
        min_view: u64,
        max_view: u64,
    },
}

impl UnknownCause {
    pub const ALL: [Self; 4] = [Self::Silent, Self::Damaged, Self::Empty, Self::LostLog];

    pub fn name(self) -> &'static str {
        match self {
            Self::Silent => "silent",
            Self::Damaged => "damaged",
            Self::Empty => "empty",
            Self::LostLog => "lost-log",
        }
    }
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node { chain, index } => write!(formatter, "{chain}-{index}"),
            Self::Gateway(index) => write!(formatter, "gateway-{index}"),
            Self::Backup(index) => write!(formatter, "backup-{index}"),
            Self::Chain(chain) => chain.fmt(formatter),
        }
    }
}

impl RecoveryRecord {
    pub fn compute_digest(&self) -> Digest {
        Digest::from_value("shardnote 4 recovery record", self)
    }

    pub fn base_view(&self) -> u64 {
        (self.abandoned_views.last()).map_or(0, |views| views.start.saturating_sub(1))
    }

    pub fn first_view(&self) -> u64 {
        self.abandoned_views.last().map_or(0, |views| views.end)
    }

    pub fn summarize(&self) -> RecordSummary {
        RecordSummary {
            chain: self.chain,
            digest: self.compute_digest(),
            abandoned_views: self.abandoned_views.clone(),
        }
    }

    /// Returns the position at which the approval is verified.
    pub fn get_position(&self) -> Position {
        Position {
            chain: self.chain,
            height: self.base_height.saturating_add(1),
            is_tip: true,
            version: BlockVersion::V4,
        }
    }

    /// Returns the record of the root that this one inherits.
    pub fn find_root_record(&self) -> Option<&RecordSummary> {
        (self.inherited_records.iter()).find(|record| record.chain == ChainId::Root)
    }

    /// The root accepts this record only if it inherits all of [`Header::list_required_records`].
    pub fn check_inheritance(&self, required: &[RecordSummary]) -> Result<(), RecordError> {
        let is_missing = |record: &&RecordSummary| !self.inherited_records.contains(record);
        required.iter().find(is_missing).map_or(Ok(()), |record| {
            Err(RecordError::MissingInheritance {
                chain: self.chain,
                applied_chain: record.chain,
            })
        })
    }

    /// Checks the distance from the base to the first view, and the sizes of the lists.
    pub fn check_format(&self) -> Result<(), RecordError> {
        let view_count = self.first_view().saturating_sub(self.base_view());
        let is_valid = (MIN_ABANDONED_VIEW_COUNT..=MAX_ABANDONED_VIEW_COUNT).contains(&view_count)
            && self.abandoned_views.len().max(self.unknown_sources.len()) <= MAX_RECORD_LIST_SIZE
            && self.inherited_records.len() <= MAX_RECORD_LIST_SIZE;
        let chain = self.chain;
        is_valid
            .then_some(())
            .ok_or(RecordError::Malformed { chain })
    }
}

impl SignedRecord {
    /// Checks that 7 seats have signed the record. `committees` must know their keys, and learns nothing,
    /// because a later record may replace this one.
    pub fn verify(&self, committees: &CommitteeTracker) -> Result<(), CertificateError> {
        let (digest, position) = (self.record.compute_digest(), self.record.get_position());
        committees.verify_approval(&self.approval, &digest, position)
    }
}

impl RecordSummary {
    pub fn first_view(&self) -> u64 {
        self.abandoned_views.last().map_or(0, |views| views.end)
    }

    pub fn abandons_view(&self, view: u64) -> bool {
        (self.abandoned_views.iter()).any(|views| views.contains(&view))
    }

    /// Tells whether the last record of `header` is another one with the same first view, as two restores
    /// by release 0.4.0 can have. No branch has both (rule RESTART-4).
    pub fn has_rival_in(&self, header: &Header) -> bool {
        (header.last_record())
            .is_some_and(|other| other != self && other.first_view() == self.first_view())
    }
}

impl CitedBranch {
    /// A record must include every cited block, and follow the last accepted record.
    ///
    /// Views suffice: a notarized block descends from every block that is certified in a lower view,
    /// unless a record between the two abandons that view.
    pub fn check_record(&self, record: &RecordSummary) -> Result<(), RecordError> {
        let (chain, cited_view) = (self.chain, self.view);
        let first_view = (self.accepted_record.as_ref()).map_or(0, RecordSummary::first_view);
        if record.first_view() <= first_view {
            return Err(RecordError::SupersededRecord { chain, first_view });
        }
        if record.first_view() <= cited_view || record.abandons_view(cited_view) {
            return Err(RecordError::OmittedBlock { chain, cited_view });
        }
        Ok(())
    }

    /// Tells whether `record` or a later one is accepted.
    pub fn has_accepted(&self, record: &RecordSummary) -> bool {
        (self.accepted_record.as_ref()).is_some_and(|accepted| {
            accepted == record || accepted.first_view() > record.first_view()
        })
    }

    /// Refuses a proof of the old branch. The view of the certificate counts, because a record's block
    /// also certifies ancestors that were only notarized.
    ///
    /// Another shard may refuse the root's record, and a later record may then restore the old branch
    /// for some shards only. So a shard mints no seal at all below the first view.
    pub fn check_proof(&self, proof: &HeaderProof) -> Result<(), RecordError> {
        let (chain, view) = (self.chain, proof.certificate.view);
        let is_refused = |record: &RecordSummary| {
            record.abandons_view(view)
                || chain == ChainId::Root && view < record.first_view()
                || record.has_rival_in(proof.descendants.last().unwrap_or(&proof.header))
        };
        if self.accepted_record.as_ref().is_some_and(is_refused) {
            return Err(RecordError::AbandonedView { chain, view });
        }
        // This chain's own recovery may have removed the block that accepted the record.
        let cited_view = self.view;
        match proof.header.abandons_view(cited_view) {
            true => Err(RecordError::OmittedBlock { chain, cited_view }),
            false => Ok(()),
        }
    }
}

impl RecoveryFields {
    pub fn get_cited_branch(&self, chain: ChainId) -> CitedBranch {
        let branch = (self.cited_branches.iter()).find(|branch| branch.chain == chain);
        branch.cloned().unwrap_or(CitedBranch {
            chain,
            view: 0,
            accepted_record: None,
            accepted_root_record: None,
        })
    }
}

impl Header {
    /// `None` below block version 4.
    pub fn recovery_fields(&self) -> Option<&RecoveryFields> {
        self.extension.as_ref().map(|extension| &extension.recovery)
    }

    /// Returns the last record of this chain up to this block.
    pub fn last_record(&self) -> Option<&RecordSummary> {
        self.recovery_fields()?.last_record.as_ref()
    }

    /// Rule RESTART-3: returns the records that one of `chain` must inherit before the root accepts it after
    /// this block: the root's last one, and for a zone those of its shards. Other tiers require none.
    pub fn list_required_records(&self, genesis: &Genesis, chain: ChainId) -> Vec<RecordSummary> {
        if self.chain != ChainId::Root {
            return Vec::new();
        }
        let shard_records = (self.cited_branches().iter())
            .filter(|branch| genesis.get_parent(branch.chain) == Some(chain))
            .filter_map(|branch| branch.accepted_record.as_ref());
        Vec::from_iter(self.last_record().into_iter().chain(shard_records).cloned())
    }

    pub fn recovery_entry(&self) -> Option<&RecoveryEntry> {
        self.recovery_fields()?.entry.as_deref()
    }

    /// Tells whether a record up to this block has removed the block of `view` from this chain.
    pub fn abandons_view(&self, view: u64) -> bool {
        (self.last_record()).is_some_and(|record| record.abandons_view(view))
    }

    /// Returns how far this block and its ancestors cite each chain.
    pub fn cited_branches(&self) -> &[CitedBranch] {
        (self.recovery_fields()).map_or(&[], |fields| &fields.cited_branches)
    }

    /// Returns how far this block and its ancestors cite `chain`.
    pub fn get_cited_branch(&self, chain: ChainId) -> CitedBranch {
        match self.recovery_fields() {
            Some(fields) => fields.get_cited_branch(chain),
            None => RecoveryFields::default().get_cited_branch(chain),
        }
    }
}
