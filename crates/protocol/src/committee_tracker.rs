//! A verifier's knowledge of key changes, with which it finds the keys of a certificate and refuses
//! replaced ones (rules SEAT-4 to SEAT-6).
//!
//! | State of a change | Evidence | Meaning |
//! |---|---|---|
//! | Candidate | Valid approvals, from any source | The operators may have abandoned it |
//! | Known | The network file, or 4 announcements | An operator has applied it |
//! | In effect | Votes that name it, or the announcements of rule SEAT-3 | No other change can take its position |

mod abandoned_views;
mod history;
mod known_change;
mod legacy;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::{
    certificate::{
        Certificate, CertificateError, CertificateVerifier, HeaderProof, Position,
        legacy::{LAST_LEGACY_VERSION, derive_seats, list_applied_changes},
    },
    chain::ChainId,
    chain_map::ChainMap,
    digest::Digest,
    genesis::{Genesis, MAX_FAULTY_COUNT},
    header::{BlockVersion, Header},
    key_change::{ChangeId, KeyChange, MAX_KEY_CHANGE_PAGE_SIZE, Seats, count_changes},
};
use abandoned_views::KnownRecords;
use history::History;
pub use known_change::KnownChange;

/// Verifies certificates, and learns the key changes that their votes name. Clones share what they learn.
#[derive(Clone, Debug)]
pub struct CommitteeTracker {
    genesis: Arc<Genesis>,
    histories: Arc<ChainMap<Mutex<History>>>,
    records: Arc<KnownRecords>,
}

impl CommitteeTracker {
    /// `key_changes` are those of a validated network file.
    pub fn new(genesis: Arc<Genesis>, key_changes: &[KeyChange]) -> Self {
        let histories = genesis.list_chains().map(|chain| {
            let seats = Seats::new(&genesis, chain, &[]).expect("the chain is listed");
            let mut history = History::new(seats);
            let changes = key_changes.iter().filter(|change| change.chain == chain);
            history.merge_changes(0, changes.cloned().map(KnownChange::new));
            history.has_update = false;
            (chain, Mutex::new(history))
        });
        let histories = Arc::new(histories.collect());
        Self {
            genesis,
            histories,
            records: Arc::default(),
        }
    }

    /// Returns the genesis of the tracked network.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Adds the result of an earlier [`Self::list_changes`]. The network file wins a conflict, unless only
    /// the stored change is in effect.
    pub fn restore_changes(&self, stored: &[KnownChange]) {
        for stored in stored.chunk_by(|a, b| a.change.chain == b.change.chain) {
            if let Ok(mut history) = self.lock_history(stored[0].change.chain) {
                let has_update = history.has_update;
                history.merge_changes(0, stored.iter().cloned());
                history.has_update = has_update;
            }
        }
    }

    /// Returns all known changes, by chain and oldest first.
    pub fn list_changes(&self) -> Vec<KnownChange> {
        let histories = self.histories.values();
        histories
            .flat_map(|history| lock(history).known().to_vec())
            .collect()
    }

    /// Returns [`Self::list_changes`] if the tracker has learned something since the last call.
    pub fn take_update(&self) -> Option<Vec<KnownChange>> {
        let mut has_update = false;
        for history in self.histories.values() {
            has_update |= std::mem::take(&mut lock(history).has_update);
        }
        has_update.then(|| self.list_changes())
    }

    /// Returns the id of the last known change of `chain`.
    pub fn get_last_change(&self, chain: ChainId) -> Option<ChangeId> {
        self.get_newest_seats(chain).ok()?.last_change()
    }

    /// Returns the id of the last change of `chain` that is in effect.
    pub fn get_effective_change(&self, chain: ChainId) -> Option<ChangeId> {
        let history = self.lock_history(chain).ok()?;
        history.get_seats(history.count_effective()).last_change()
    }

    /// Returns the id of the last change of `chain` that no other can displace. A download starts after it.
    pub fn get_fixed_change(&self, chain: ChainId) -> Option<ChangeId> {
        let history = self.lock_history(chain).ok()?;
        history.get_seats(history.count_fixed()).last_change()
    }

    /// Returns the seats of `chain` after all known changes.
    pub fn get_newest_seats(&self, chain: ChainId) -> Result<Arc<Seats>, CertificateError> {
        let history = self.lock_history(chain)?;
        Ok(history.get_seats(history.known().len()).clone())
    }

    /// Returns the seats of `chain` without the last changes that are not known to be in effect, which the
    /// operators may have abandoned. It omits 3 at most, because those keys and 3 faulty members are no quorum.
    pub fn get_fixed_seats(&self, chain: ChainId) -> Result<Arc<Seats>, CertificateError> {
        let history = self.lock_history(chain)?;
        let min_count = history.known().len().saturating_sub(MAX_FAULTY_COUNT);
        Ok((history.get_seats(history.count_fixed().max(min_count))).clone())
    }

    /// Tells whether the change `id` of `chain` is known or a candidate.
    pub fn has_change(&self, chain: ChainId, id: ChangeId) -> bool {
        self.find_seats(chain, Some(id)).is_ok()
    }

    /// Tells whether `id` is `ancestor`, or a known change or candidate of `chain` that follows it.
    pub fn includes_change(&self, chain: ChainId, id: ChangeId, ancestor: ChangeId) -> bool {
        (self.lock_history(chain)).is_ok_and(|history| history.includes_change(id, ancestor))
    }

    /// Returns the changes of `chain` from `first_index` up to `id`, which is known or a candidate.
    pub fn list_changes_up_to(
        &self,
        chain: ChainId,
        first_index: usize,
        id: ChangeId,
    ) -> Result<Vec<KeyChange>, CertificateError> {
        let history = self.lock_history(chain)?;
        history.list_changes(first_index..id.change_count as usize, Some(id))
    }

    /// Returns at most [`MAX_KEY_CHANGE_PAGE_SIZE`] changes of `chain` from `first_index`: those that the
    /// certificates which this tracker has verified need, and the other known ones.
    pub fn read_page(&self, chain: ChainId, first_index: usize) -> Vec<KeyChange> {
        let indexes = first_index..first_index.saturating_add(MAX_KEY_CHANGE_PAGE_SIZE);
        (self.lock_history(chain))
            .and_then(|history| history.list_changes(indexes, history.find_last_served_change()))
            .unwrap_or_default()
    }

    /// Rules SEAT-1 and SEAT-2: verifies a `page` of untrusted changes that follow `previous`, and keeps
    /// them as candidates. Returns the id of the last one, or `previous` if there is none.
    pub fn add_candidates(
        &self,
        chain: ChainId,
        mut previous: Option<ChangeId>,
        page: &[KeyChange],
    ) -> Result<Option<ChangeId>, CertificateError> {
        for change in page.iter().take(MAX_KEY_CHANGE_PAGE_SIZE) {
            let mut seats = self.find_seats(chain, previous)?;
            let id = change.compute_id(previous);
            if !self.has_change(chain, id) {
                Arc::make_mut(&mut seats).apply_change(&self.genesis, change)?;
                (self.lock_history(chain)?).add_candidate(change.clone(), previous, seats)?;
            }
            previous = Some(id);
        }
        Ok(previous)
    }

    /// Rule SEAT-3: makes the candidates up to `id` known. A correct member must have applied them.
    pub fn confirm_change(&self, chain: ChainId, id: ChangeId) -> Result<(), CertificateError> {
        self.lock_history(chain)?.adopt_change(id, false)
    }

    /// Rules SEAT-3 and SEAT-7: puts the changes up to `id` in effect. With a `height`, the votes of a
    /// verified certificate of that height name `id`.
    pub fn activate_change(
        &self,
        chain: ChainId,
        id: ChangeId,
        height: Option<u64>,
    ) -> Result<(), CertificateError> {
        self.lock_history(chain)?.activate_change(id, height)
    }

    /// Returns the seats that `certificate` of `chain` claims as its signers.
    pub fn find_signing_seats(
        &self,
        chain: ChainId,
        certificate: &Certificate,
    ) -> Result<Arc<Seats>, CertificateError> {
        match (certificate.last_change, certificate.key_changes.is_empty()) {
            (last_change, true) => self.find_seats(chain, last_change),
            (None, false) => derive_seats(certificate, &self.genesis, chain).map(Arc::new),
            (Some(_), false) => Err(CertificateError::WrongKeyChanges),
        }
    }

    /// Rules SEAT-4 to SEAT-6 for a `proof` inside a proposed block of `block_version`. It verifies no
    /// signature and learns nothing.
    pub fn check_cited_signers(
        &self,
        proof: &HeaderProof,
        block_version: BlockVersion,
    ) -> Result<(), CertificateError> {
        let (chain, certificate) = (proof.header.chain, &proof.certificate);
        let changes = match certificate.format() {
            1 => list_applied_changes(certificate),
            _ => &certificate.key_changes,
        };
        let change_count = count_changes(certificate.last_change).max(changes.len());
        let history = self.lock_history(chain)?;
        history.check_conflict(change_count - changes.len(), changes, history.count_fixed())?;
        // Such a block would record a change that no vote names.
        if block_version <= LAST_LEGACY_VERSION
            && !changes.is_empty()
            && change_count > history.known().len()
        {
            let change_count = change_count as u32;
            return Err(CertificateError::UnknownKeyChange {
                chain,
                change_count,
            });
        }
        history.check_signers(certificate, change_count, proof.get_position(chain))
    }

    /// Checks that 7 seats have signed `digest`, with keys that rules SEAT-4 to SEAT-6 allow at `position`.
    ///
    /// It learns nothing. An `approval` certifies no block, so it shows neither that its key change is in
    /// effect, nor from which height.
    pub fn verify_approval(
        &self,
        approval: &Certificate,
        digest: &Digest,
        position: Position,
    ) -> Result<(), CertificateError> {
        if approval.has_format_2 {
            return Err(CertificateError::LegacyCertificate);
        }
        let (chain, last_change) = (position.chain, approval.last_change);
        let seats = self.find_seats(chain, last_change)?;
        let approval = Certificate {
            key_changes: Vec::new(),
            ..approval.clone()
        };
        approval.verify_votes(&self.genesis, &seats, digest, position.version)?;
        let history = self.lock_history(chain)?;
        match last_change.filter(|id| !history.is_known(*id)) {
            Some(id) => history.check_candidates(id),
            None => history.check_signers(&approval, count_changes(last_change), position),
        }
    }

    fn find_seats(
        &self,
        chain: ChainId,
        id: Option<ChangeId>,
    ) -> Result<Arc<Seats>, CertificateError> {
        self.lock_history(chain)?.find_seats(id).cloned()
    }

    fn lock_history(&self, chain: ChainId) -> Result<MutexGuard<'_, History>, CertificateError> {
        if let Some(history) = self.histories.get(chain) {
            return Ok(lock(history));
        }
        // A configuration may have added the chain.
        let history = Mutex::new(History::new(Seats::new(&self.genesis, chain, &[])?));
        Ok(lock(self.histories.get_or_insert_with(chain, || history)))
    }
}

impl CertificateVerifier for CommitteeTracker {
    fn observe_tip(&self, header: &Header) {
        if let Some(record) = header
            .last_record()
            .filter(|record| record.chain == header.chain)
        {
            self.adopt_record(record);
        }
    }

    fn verify_certificate(
        &self,
        certificate: &Certificate,
        block_digest: &Digest,
        position: Position,
    ) -> Result<(), CertificateError> {
        if self.is_abandoned(position.chain, certificate.view) {
            let view = certificate.view;
            return Err(CertificateError::AbandonedView { view });
        }
        let seats = self.find_signing_seats(position.chain, certificate)?;
        certificate.verify_votes(&self.genesis, &seats, block_digest, position.version)?;
        let mut history = self.lock_history(position.chain)?;
        match certificate
            .last_change
            .filter(|_| certificate.format() == 3)
        {
            Some(id) => {
                if history.is_known(id) {
                    history.check_signers(certificate, id.change_count as usize, position)?;
                }
                history.activate_change(id, Some(position.height))
            }
            None if position.version > LAST_LEGACY_VERSION => {
                history.check_signers(certificate, 0, position)
            }
            None => history.record_legacy_certificate(certificate, position),
        }
    }
}

fn lock(history: &Mutex<History>) -> MutexGuard<'_, History> {
    history.lock().unwrap_or_else(PoisonError::into_inner)
}
