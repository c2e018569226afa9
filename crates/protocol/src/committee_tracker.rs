//! A verifier's knowledge of key changes, with which it finds the keys of a certificate and refuses
//! replaced ones (rules SEAT-4 to SEAT-6).
//!
//! A change that a peer has supplied is a *candidate*: its approvals are valid, but the operators may
//! have abandoned it. It becomes *known* once its key has signed a certificate. Whoever holds 7 replaced
//! keys chooses a certificate's view freely, so the tracker records the height at which each new key has
//! signed.
//!
//! The holder of an abandoned key can add its signature to a real certificate. A node has better
//! evidence in its peers' announcements, and its chain would record the change for good, so its tracker
//! [requires a confirmation](CommitteeTracker::require_confirmation).

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    certificate::{Certificate, CertificateError, CertificateVerifier, HeaderProof, Position},
    chain::ChainId,
    digest::Digest,
    genesis::{COMMITTEE_SIZE, Genesis, MAX_FAULTY_COUNT},
    key_change::{
        ChangeId, KeyChange, MAX_KEY_CHANGE_COUNT, MAX_KEY_CHANGE_PAGE_SIZE, Seats, count_changes,
    },
};

/// Rule SEAT-5: for this many blocks after a new key has signed, the old key may still sign. Nodes that
/// have not restarted with the change count its votes, and a parent cannot skip their blocks.
pub const TRANSITION_BLOCK_COUNT: u64 = 1 << 20;
/// Rule SEAT-3: a committee ends the transition before its verifiers do, so that they accept all its
/// certificates although each has first seen the new key at another height.
pub const COMMITTEE_TRANSITION_BLOCK_COUNT: u64 = TRANSITION_BLOCK_COUNT / 4 * 3;

/// The stored form of one entry of a [`CommitteeTracker`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KnownChange {
    pub change: KeyChange,
    /// The lowest height whose verified certificate was signed by its key or that of a later change.
    pub height: Option<u64>,
}

/// Verifies certificates, and learns the key changes that their signatures need. Clones share what
/// they learn.
#[derive(Clone, Debug)]
pub struct CommitteeTracker {
    genesis: Arc<Genesis>,
    histories: Arc<BTreeMap<ChainId, Mutex<History>>>,
    requires_confirmation: bool,
}

/// The changes of one committee. All their approvals have been verified.
#[derive(Debug)]
struct History {
    /// Oldest first.
    known: Vec<KnownChange>,
    /// At genesis, and after each of `known`.
    seats: Vec<Arc<Seats>>,
    candidates: BTreeMap<ChangeId, Candidate>,
    has_update: bool,
}

#[derive(Debug)]
struct Candidate {
    change: KeyChange,
    previous: Option<ChangeId>,
    seats: Arc<Seats>,
}

impl CommitteeTracker {
    /// `key_changes` are those of a validated network file.
    pub fn new(genesis: Arc<Genesis>, key_changes: &[KeyChange]) -> Self {
        let histories = genesis.list_chains().map(|chain| {
            let seats = Seats::new(&genesis, chain, &[]).expect("the chain is listed");
            let mut history = History {
                known: Vec::new(),
                seats: vec![Arc::new(seats)],
                candidates: BTreeMap::new(),
                has_update: false,
            };
            let changes = key_changes.iter().filter(|change| change.chain == chain);
            history.merge_changes(0, changes.map(|change| (change, None)));
            history.has_update = false;
            (chain, Mutex::new(history))
        });
        let histories = Arc::new(histories.collect());
        Self {
            genesis,
            histories,
            requires_confirmation: false,
        }
    }

    /// Rule SEAT-7: makes a certificate fail with `UnknownKeyChange` until [`Self::confirm_change`]
    /// has covered its last change. A change with an approved successor needs no confirmation, because
    /// those approvers have applied it. So a node that knows too few keys for 4 announcers catches up.
    pub fn require_confirmation(self) -> Self {
        Self {
            requires_confirmation: true,
            ..self
        }
    }

    /// Returns the genesis of the tracked network.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Adds the result of an earlier [`Self::list_changes`]. The network file wins a conflict.
    pub fn restore_changes(&self, stored: &[KnownChange]) {
        for stored in stored.chunk_by(|a, b| a.change.chain == b.change.chain) {
            if let Ok(mut history) = self.lock_history(stored[0].change.chain) {
                let has_update = history.has_update;
                history.merge_changes(0, stored.iter().map(|known| (&known.change, known.height)));
                history.has_update = has_update;
            }
        }
    }

    /// Returns all known changes, by chain and oldest first.
    pub fn list_changes(&self) -> Vec<KnownChange> {
        let histories = self.histories.values();
        histories
            .flat_map(|history| lock(history).known.clone())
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
        self.lock_history(chain).ok()?.seats.last()?.last_change()
    }

    /// Returns the seats of `chain` after all known changes.
    pub fn get_newest_seats(&self, chain: ChainId) -> Result<Arc<Seats>, CertificateError> {
        self.find_seats(chain, self.get_last_change(chain))
    }

    /// Tells whether the change `id` of `chain` is known or a candidate.
    pub fn has_change(&self, chain: ChainId, id: ChangeId) -> bool {
        self.find_seats(chain, Some(id)).is_ok()
    }

    /// Returns at most [`MAX_KEY_CHANGE_PAGE_SIZE`] known changes of `chain` from `first_index`.
    pub fn read_page(&self, chain: ChainId, first_index: usize) -> Vec<KeyChange> {
        let Ok(history) = self.lock_history(chain) else {
            return Vec::new();
        };
        let page = history
            .known
            .iter()
            .skip(first_index)
            .take(MAX_KEY_CHANGE_PAGE_SIZE);
        page.map(|known| known.change.clone()).collect()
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
                let candidates = &mut self.lock_history(chain)?.candidates;
                // Only a holder of 7 keys can create this many, and peers supply them again.
                if candidates.len() >= MAX_KEY_CHANGE_COUNT {
                    candidates.clear();
                    return Err(create_unknown_error(chain, id));
                }
                let change = change.clone();
                candidates.insert(
                    id,
                    Candidate {
                        change,
                        previous,
                        seats,
                    },
                );
            }
            previous = Some(id);
        }
        Ok(previous)
    }

    /// Rule SEAT-7: makes the candidates up to `id` known. A correct member must have applied them.
    pub fn confirm_change(&self, chain: ChainId, id: ChangeId) -> Result<(), CertificateError> {
        let mut history = self.lock_history(chain)?;
        let (first_index, changes) = history.list_candidates(chain, Some(id))?;
        history.check_conflict(chain, first_index, &changes)?;
        history.merge_changes(first_index, changes.iter().map(|change| (change, None)));
        Ok(())
    }

    /// Rule SEAT-3: returns the number of changes whose replaced keys a member of `chain` refuses in
    /// certificates. Records that its head at `height` has a verified certificate with `last_change`.
    pub fn count_completed_changes(
        &self,
        chain: ChainId,
        last_change: Option<ChangeId>,
        height: u64,
    ) -> usize {
        let Ok(mut history) = self.lock_history(chain) else {
            return 0;
        };
        let signed_count = count_changes(last_change.filter(|id| history.is_known(*id)));
        history.record_height(signed_count, height);
        let expired_count = history.known.partition_point(|known| {
            (known.height).is_some_and(|first| first + COMMITTEE_TRANSITION_BLOCK_COUNT <= height)
        });
        expired_count.max(history.known.len().saturating_sub(MAX_FAULTY_COUNT))
    }

    /// Returns the seats that `certificate` of `chain` claims as its signers.
    pub fn find_signing_seats(
        &self,
        chain: ChainId,
        certificate: &Certificate,
    ) -> Result<Arc<Seats>, CertificateError> {
        match (certificate.last_change, certificate.key_changes.is_empty()) {
            (last_change, true) => self.find_seats(chain, last_change),
            (None, false) => certificate.derive_seats(&self.genesis, chain).map(Arc::new),
            (Some(_), false) => Err(CertificateError::WrongKeyChanges),
        }
    }

    /// Rules SEAT-4, SEAT-6 and SEAT-7 for a `proof` inside a block. It verifies no signature and
    /// learns nothing.
    pub fn check_cited_signers(&self, proof: &HeaderProof) -> Result<(), CertificateError> {
        let (chain, certificate) = (proof.header.chain, &proof.certificate);
        let changes = certificate.list_applied_changes();
        let change_count = count_changes(certificate.last_change).max(changes.len());
        let history = self.lock_history(chain)?;
        let first_index = (change_count - changes.len()).min(history.known.len());
        history.check_conflict(chain, first_index, changes)?;
        if !changes.is_empty() {
            self.check_confirmation(&history, chain, change_count)?;
        }
        history.check_replaced_count(certificate, change_count, proof.get_position(chain))
    }

    fn check_confirmation(
        &self,
        history: &History,
        chain: ChainId,
        change_count: usize,
    ) -> Result<(), CertificateError> {
        if self.requires_confirmation && change_count > history.known.len() {
            let change_count = change_count as u32;
            return Err(CertificateError::UnknownKeyChange {
                chain,
                change_count,
            });
        }
        Ok(())
    }

    fn find_seats(
        &self,
        chain: ChainId,
        id: Option<ChangeId>,
    ) -> Result<Arc<Seats>, CertificateError> {
        let history = self.lock_history(chain)?;
        match id.filter(|id| !history.is_known(*id)) {
            None => Ok(history.seats[count_changes(id)].clone()),
            Some(id) => Ok(history.get_candidate(chain, id)?.seats.clone()),
        }
    }

    fn lock_history(&self, chain: ChainId) -> Result<MutexGuard<'_, History>, CertificateError> {
        (self.histories.get(&chain).map(lock)).ok_or(CertificateError::UnknownCommittee {
            chain,
            committee_version: 0,
        })
    }
}

impl CertificateVerifier for CommitteeTracker {
    fn verify_certificate(
        &self,
        certificate: &Certificate,
        block_digest: &Digest,
        position: Position,
    ) -> Result<(), CertificateError> {
        let Position { chain, height, .. } = position;
        let seats = self.find_signing_seats(chain, certificate)?;
        certificate.verify_votes(&self.genesis, &seats, block_digest)?;
        let mut history = self.lock_history(chain)?;
        let (first_index, mut changes) = history.list_candidates(chain, certificate.last_change)?;
        changes.extend_from_slice(certificate.list_applied_changes());
        history.check_conflict(chain, first_index, &changes)?;
        let change_count = first_index + changes.len();
        history.check_transitions(certificate, change_count, height)?;
        history.check_replaced_count(certificate, change_count, position)?;
        let confirmation = match self.check_confirmation(&history, chain, change_count) {
            Err(_) if history.has_successor(first_index, &changes) => Ok(()),
            result => result,
        };
        if confirmation.is_err() {
            changes.pop();
        }
        history.merge_changes(first_index, changes.iter().map(|change| (change, None)));
        confirmation?;
        history.record_height(change_count, height);
        Ok(())
    }
}

impl History {
    fn is_known(&self, id: ChangeId) -> bool {
        let seats = self.seats.get(id.change_count as usize);
        seats.is_some_and(|seats| seats.last_change() == Some(id))
    }

    fn get_candidate(&self, chain: ChainId, id: ChangeId) -> Result<&Candidate, CertificateError> {
        self.candidates
            .get(&id)
            .ok_or(create_unknown_error(chain, id))
    }

    /// Returns the changes up to `last_change` that are not known, with the index of the first.
    fn list_candidates(
        &self,
        chain: ChainId,
        mut last_change: Option<ChangeId>,
    ) -> Result<(usize, Vec<KeyChange>), CertificateError> {
        let mut changes = Vec::new();
        while let Some(id) = last_change.filter(|id| !self.is_known(*id)) {
            let candidate = self.get_candidate(chain, id)?;
            changes.push(candidate.change.clone());
            last_change = candidate.previous;
        }
        changes.reverse();
        Ok((count_changes(last_change), changes))
    }

    /// Tells whether a candidate follows `changes`, which start at `first_index`.
    fn has_successor(&self, first_index: usize, changes: &[KeyChange]) -> bool {
        let previous = self.seats[first_index].last_change();
        let id = (changes.iter()).fold(previous, |id, change| Some(change.compute_id(id)));
        (self.candidates.values()).any(|candidate| candidate.previous == id)
    }

    /// Rule SEAT-4: `changes`, from `first_index`, agree with the known ones.
    fn check_conflict(
        &self,
        chain: ChainId,
        first_index: usize,
        changes: &[KeyChange],
    ) -> Result<(), CertificateError> {
        let mut pairs = self.known[first_index..].iter().zip(changes);
        match pairs.position(|(known, change)| !known.change.is_same_replacement(change)) {
            None => Ok(()),
            Some(offset) => Err(CertificateError::ConflictingKeyChange {
                chain,
                change_index: first_index + offset,
            }),
        }
    }

    /// For a certificate whose keys are those after `change_count` changes, returns the index in
    /// `known` of each change that has replaced the key of a signer.
    fn list_replacements(&self, certificate: &Certificate, change_count: usize) -> Vec<usize> {
        let newest_seats = &self.seats[self.known.len()];
        let is_replaced = |&signer_index: &u8| {
            count_changes(newest_seats.find_needed_change([signer_index].into_iter()))
                > change_count
        };
        let find_change = |signer_index| {
            (change_count..self.known.len())
                .find(|&index| self.known[index].change.member_index == signer_index)
                .expect("a later change has replaced the signer's key")
        };
        // An unverified certificate may repeat its signers.
        let signer_indexes = certificate.signer_indexes().take(COMMITTEE_SIZE);
        signer_indexes
            .filter(is_replaced)
            .map(find_change)
            .collect()
    }

    /// Rule SEAT-5.
    fn check_transitions(
        &self,
        certificate: &Certificate,
        change_count: usize,
        height: u64,
    ) -> Result<(), CertificateError> {
        for index in self.list_replacements(certificate, change_count) {
            let (known, later_count) = (&self.known[index], self.known.len() - index - 1);
            let change_height = known.height.filter(|change_height| *change_height < height);
            if let Some(change_height) = change_height
                && (later_count >= MAX_FAULTY_COUNT
                    || height - change_height > TRANSITION_BLOCK_COUNT)
            {
                return Err(CertificateError::ReplacedKey {
                    signer_index: known.change.member_index,
                    height,
                });
            }
        }
        Ok(())
    }

    /// Rule SEAT-6.
    fn check_replaced_count(
        &self,
        certificate: &Certificate,
        change_count: usize,
        Position { height, is_tip, .. }: Position,
    ) -> Result<(), CertificateError> {
        let is_in_effect = |known: &&KnownChange| {
            // A height is never above its view.
            certificate.view.max(height) >= known.change.first_view
                || known
                    .height
                    .is_some_and(|change_height| change_height < height)
                || is_tip
        };
        let indexes = self.list_replacements(certificate, change_count);
        let changes = indexes.into_iter().map(|index| &self.known[index]);
        let replaced_count = changes.filter(is_in_effect).count();
        if replaced_count > MAX_FAULTY_COUNT {
            return Err(CertificateError::ReplacedCommittee { replaced_count });
        }
        Ok(())
    }

    /// Records that the key of change number `change_count` has signed at `height`.
    fn record_height(&mut self, change_count: usize, height: u64) {
        for known in self.known[..change_count].iter_mut().rev() {
            if known.height.is_some_and(|lowest| lowest <= height) {
                break;
            }
            known.height = Some(height);
            self.has_update = true;
        }
    }

    /// Merges approved `changes` from `first_index`, up to the first conflict.
    fn merge_changes<'a>(
        &mut self,
        first_index: usize,
        changes: impl Iterator<Item = (&'a KeyChange, Option<u64>)>,
    ) {
        for (index, (change, height)) in (first_index..).zip(changes) {
            if let Some(known) = self.known.get_mut(index) {
                if !known.change.is_same_replacement(change) {
                    break;
                }
                known.height = known.height.into_iter().chain(height).min();
                continue;
            }
            let mut seats = Seats::clone(&self.seats[index]);
            if seats.check_change(change).is_err() {
                break;
            }
            self.candidates
                .remove(&change.compute_id(seats.last_change()));
            seats.replace_key(change);
            self.seats.push(Arc::new(seats));
            self.known.push(KnownChange {
                change: change.clone(),
                height,
            });
            self.has_update = true;
        }
    }
}

fn lock(history: &Mutex<History>) -> MutexGuard<'_, History> {
    history.lock().unwrap_or_else(PoisonError::into_inner)
}

fn create_unknown_error(chain: ChainId, id: ChangeId) -> CertificateError {
    let change_count = id.change_count;
    CertificateError::UnknownKeyChange {
        chain,
        change_count,
    }
}
