//! The evidence on which the signers of a record certify its block (rule RESTART-1 (c)).
//!
//! The record of a zone or a shard needs a final block of the root. So no chain resumes on an acceptance
//! that the recovery of a zone could undo, and the root resumes first.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{RecordError, RecordSummary, SignedRecord};
use crate::{
    certificate::{CertificateError, HeaderProof},
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    genesis::Genesis,
    header::Header,
    key_change::{KeyChange, MAX_KEY_CHANGE_PAGE_SIZE},
};

/// Shows that the chains which cite a record's chain have accepted the record.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acceptance {
    /// One of the root. For the root's record, one of each zone, and of the shards of a stopped zone.
    pub headers: Vec<HeaderProof>,
    /// For the root's record, those of the stopped zones and shards, which inherit it.
    pub stopped_records: Vec<SignedRecord>,
    /// By chain, all changes that the certificates and approvals above need. The root's nodes, for
    /// example, do not follow those of the shards.
    pub key_changes: Vec<KeyChange>,
}

/// Returns the chains that must accept a record of `chain`: its ancestors, or every shard for the root.
pub fn list_citing_chains(genesis: &Genesis, chain: ChainId) -> Vec<ChainId> {
    match genesis.get_parent(chain) {
        Some(ChainId::Root) => vec![ChainId::Root],
        Some(zone) => vec![zone, ChainId::Root],
        None => genesis.list_shards().map(ChainId::Shard).collect(),
    }
}

/// Returns the last record that was applied before `record`, without its digest.
fn get_previous_record(record: &RecordSummary) -> RecordSummary {
    let mut previous = record.clone();
    previous.abandoned_views.pop();
    previous
}

impl Acceptance {
    /// Attaches the key changes of `headers` and `stopped_records`, which `committees` has verified.
    pub fn new(
        committees: &CommitteeTracker,
        headers: Vec<HeaderProof>,
        stopped_records: Vec<SignedRecord>,
    ) -> Result<Self, CertificateError> {
        let certificates = (headers
            .iter()
            .map(|proof| (proof.header.chain, &proof.certificate)))
        .chain((stopped_records.iter()).map(|signed| (signed.record.chain, &signed.approval)));
        let mut last_changes = BTreeMap::new();
        for (chain, certificate) in certificates {
            if let Some(id) = certificate.last_change {
                let last_change = last_changes.entry(chain).or_insert(id);
                *last_change = id.max(*last_change);
            }
        }
        let mut key_changes = Vec::new();
        for (chain, id) in last_changes {
            key_changes.extend(committees.list_changes_up_to(chain, 0, id)?);
        }
        Ok(Self {
            headers,
            stopped_records,
            key_changes,
        })
    }

    /// Verifies the key changes, the certificates of the headers and the approvals of the records.
    pub fn verify(&self, committees: &CommitteeTracker) -> Result<(), CertificateError> {
        for changes in (self.key_changes).chunk_by(|first, second| first.chain == second.chain) {
            (changes.chunks(MAX_KEY_CHANGE_PAGE_SIZE)).try_fold(None, |previous, page| {
                committees.add_candidates(page[0].chain, previous, page)
            })?;
        }
        for proof in &self.headers {
            proof.verify_tip(committees, proof.header.chain)?;
        }
        (self.stopped_records.iter()).try_for_each(|signed| signed.verify(committees))
    }

    /// Returns the citing chains whose acceptance of `record` is not shown.
    pub fn list_missing_chains(&self, genesis: &Genesis, record: &RecordSummary) -> Vec<ChainId> {
        let has_accepted = |chain| {
            self.list_headers(chain).any(|header| {
                header
                    .get_cited_branch(record.chain)
                    .accepted_record
                    .as_ref()
                    == Some(record)
            })
        };
        let has_stopped = |chain| {
            let mut records = self.stopped_records.iter().map(|signed| &signed.record);
            records.any(|other| other.chain == chain && other.find_root_record() == Some(record))
        };
        // Either form shows the zone after the root has stopped, as `check_inheritance` needs.
        let has_root_record = |shard, zone| {
            self.list_headers(zone).any(|header| {
                header.get_cited_branch(shard).accepted_root_record == Some(record.digest)
            }) || has_stopped(zone) && (has_accepted(shard) || has_stopped(shard))
        };
        let mut chains = list_citing_chains(genesis, record.chain);
        chains.retain(|&chain| match (chain, genesis.get_parent(chain)) {
            (ChainId::Shard(_), Some(zone)) => !has_root_record(chain, zone),
            _ => !has_accepted(chain) && !has_accepted(ChainId::Root),
        });
        chains
    }

    /// Rule RESTART-3: `header`, of the block of the root's record, accepts the last applied record of every
    /// zone and shard, unless it cites that chain's old branch. The evidence shows those records even if
    /// their chains were silent during the proposal.
    pub fn check_inheritance(&self, header: &Header) -> Result<(), RecordError> {
        let headers = self.headers.iter().map(|proof| &proof.header);
        let own_records = (headers.clone()).filter_map(|header| header.last_record().cloned());
        let cited_records = headers
            .flat_map(Header::cited_branches)
            .filter_map(|branch| {
                let record = branch.accepted_record.as_ref()?;
                Some(match branch.view >= record.first_view() {
                    true => record.clone(),
                    false => get_previous_record(record),
                })
            });
        let earlier_records = (self.stopped_records.iter())
            .map(|signed| get_previous_record(&signed.record.summarize()));
        let is_missing = |record: &RecordSummary| {
            header.chain == ChainId::Root
                && record.chain != ChainId::Root
                && (header.get_cited_branch(record.chain).check_record(record)).is_ok()
        };
        let mut records = own_records.chain(cited_records).chain(earlier_records);
        records.find(is_missing).map_or(Ok(()), |record| {
            Err(RecordError::MissingInheritance {
                chain: header.chain,
                applied_chain: record.chain,
            })
        })
    }

    fn list_headers(&self, chain: ChainId) -> impl Iterator<Item = &Header> {
        (self.headers.iter().map(|proof| &proof.header)).filter(move |header| header.chain == chain)
    }
}
