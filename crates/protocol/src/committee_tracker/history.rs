//! The known changes and the candidates of one committee.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use super::{KnownChange, legacy};
use crate::{
    certificate::{Certificate, CertificateError, Position, legacy::list_applied_changes},
    genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT},
    key_change::{ChangeId, ChangeKind, KeyChange, MAX_KEY_CHANGE_COUNT, Seats, count_changes},
};

/// The approvals of all its changes have been verified.
#[derive(Debug)]
pub(super) struct History {
    /// Oldest first. The legacy changes are a prefix, and so are those in effect.
    known: Vec<KnownChange>,
    /// At genesis, and after each of `known`.
    seats: Vec<Arc<Seats>>,
    candidates: BTreeMap<ChangeId, Candidate>,
    /// The last candidate that a verified legacy certificate has needed.
    legacy_candidate: Option<ChangeId>,
    pub has_update: bool,
}

#[derive(Debug)]
struct Candidate {
    change: KeyChange,
    previous: Option<ChangeId>,
    seats: Arc<Seats>,
}

impl History {
    pub fn new(genesis_seats: Seats) -> Self {
        Self {
            known: Vec::new(),
            seats: vec![Arc::new(genesis_seats)],
            candidates: BTreeMap::new(),
            legacy_candidate: None,
            has_update: false,
        }
    }

    pub fn known(&self) -> &[KnownChange] {
        &self.known
    }

    /// Returns the seats after the first `change_count` known changes.
    pub fn get_seats(&self, change_count: usize) -> &Arc<Seats> {
        &self.seats[change_count]
    }

    pub fn count_effective(&self) -> usize {
        self.known.partition_point(|known| known.is_in_effect)
    }

    /// Returns the number of changes that no other can displace. A legacy change may be in effect
    /// although no vote names it.
    pub fn count_fixed(&self) -> usize {
        self.count_effective().max(self.list_legacy().len())
    }

    fn list_legacy(&self) -> &[KnownChange] {
        &self.known[..self.known.partition_point(|known| known.change.is_legacy())]
    }

    pub fn is_known(&self, id: ChangeId) -> bool {
        let seats = self.seats.get(id.change_count as usize);
        seats.is_some_and(|seats| seats.last_change() == Some(id))
    }

    pub fn find_seats(&self, id: Option<ChangeId>) -> Result<&Arc<Seats>, CertificateError> {
        match id.filter(|id| !self.is_known(*id)) {
            None => Ok(&self.seats[count_changes(id)]),
            Some(id) => Ok(&self.get_candidate(id)?.seats),
        }
    }

    pub fn includes_change(&self, mut id: ChangeId, ancestor: ChangeId) -> bool {
        while id != ancestor
            && let Some(previous) = self.candidates.get(&id).and_then(|entry| entry.previous)
        {
            id = previous;
        }
        id == ancestor || id > ancestor && self.is_known(id) && self.is_known(ancestor)
    }

    /// Returns the last known change, or a candidate after it that stored legacy certificates need.
    pub fn find_last_served_change(&self) -> Option<ChangeId> {
        let last_known = self.seats[self.known.len()].last_change();
        let is_successor = |id: &ChangeId| {
            self.candidates.contains_key(id)
                && last_known.is_none_or(|known| self.includes_change(*id, known))
        };
        self.legacy_candidate.filter(is_successor).or(last_known)
    }

    /// Returns those of the changes up to `last_change` that have one of `indexes`.
    pub fn list_changes(
        &self,
        indexes: Range<usize>,
        last_change: Option<ChangeId>,
    ) -> Result<Vec<KeyChange>, CertificateError> {
        let (known_count, candidates) = self.list_candidates(last_change)?;
        let known = self.known[..known_count].iter().map(|known| &known.change);
        let changes = known.chain(candidates).skip(indexes.start);
        Ok(changes.take(indexes.len()).cloned().collect())
    }

    /// `seats` are those after `change`.
    pub fn add_candidate(
        &mut self,
        change: KeyChange,
        previous: Option<ChangeId>,
        seats: Arc<Seats>,
    ) -> Result<(), CertificateError> {
        let id = change.compute_id(previous);
        // Only a holder of 7 keys can create this many, and peers supply them again.
        if self.candidates.len() >= MAX_KEY_CHANGE_COUNT {
            self.candidates.clear();
            return Err(self.create_unknown_error(id));
        }
        let candidate = Candidate {
            change,
            previous,
            seats,
        };
        self.candidates.insert(id, candidate);
        Ok(())
    }

    /// Makes the candidates up to `id` known. If `is_in_effect`, they displace changes that are not fixed.
    pub fn adopt_change(
        &mut self,
        id: ChangeId,
        is_in_effect: bool,
    ) -> Result<(), CertificateError> {
        let (first_index, changes) = self.list_candidates(Some(id))?;
        let changes = Vec::from_iter(changes.into_iter().cloned());
        if changes.is_empty() {
            return Ok(());
        }
        let kept_count = match is_in_effect {
            true => self.count_fixed(),
            false => self.known.len(),
        };
        self.check_conflict(first_index, &changes, kept_count)?;
        self.displace_changes(first_index);
        self.merge_changes(first_index, changes.into_iter().map(KnownChange::new));
        Ok(())
    }

    pub fn activate_change(
        &mut self,
        id: ChangeId,
        height: Option<u64>,
    ) -> Result<(), CertificateError> {
        self.adopt_change(id, true)?;
        self.record_effect(id.change_count as usize, height);
        Ok(())
    }

    /// Rule SEAT-4: `changes`, from `first_index`, agree with the first `known_count` known ones.
    pub fn check_conflict(
        &self,
        first_index: usize,
        changes: &[KeyChange],
        known_count: usize,
    ) -> Result<(), CertificateError> {
        let known = self.known[..known_count].iter().skip(first_index);
        match (known.zip(changes)).position(|(known, change)| !known.change.has_same_terms(change))
        {
            None => Ok(()),
            Some(offset) => Err(CertificateError::ConflictingKeyChange {
                chain: self.seats[0].chain(),
                change_index: first_index + offset,
            }),
        }
    }

    /// Rule SEAT-4: the candidates up to `id` conflict with no fixed change.
    pub fn check_candidates(&self, id: ChangeId) -> Result<(), CertificateError> {
        let (first_index, changes) = self.list_candidates(Some(id))?;
        let changes = Vec::from_iter(changes.into_iter().cloned());
        self.check_conflict(first_index, &changes, self.count_fixed())
    }

    /// Rules SEAT-5 and SEAT-6 for a `certificate` with the keys after the first `change_count` changes.
    pub fn check_signers(
        &self,
        certificate: &Certificate,
        change_count: usize,
        position: Position,
    ) -> Result<(), CertificateError> {
        let height = position.height;
        let mut is_replaced = [false; COMMITTEE_SIZE];
        for known in self.known.iter().skip(change_count) {
            let signer_index = known.change.member_index;
            if let Some(change_height) = known.height
                && (certificate.signer_indexes()).any(|index| index == signer_index)
            {
                if change_height < height {
                    return Err(CertificateError::ReplacedKey {
                        signer_index,
                        height,
                    });
                }
                is_replaced[usize::from(signer_index)] = true;
            }
        }
        let replaced_count = is_replaced.iter().filter(|is_true| **is_true).count();
        if position.is_tip && replaced_count > MAX_FAULTY_COUNT {
            return Err(CertificateError::ReplacedCommittee { replaced_count });
        }
        legacy::check_replaced_count(self.list_legacy(), certificate, change_count, position)
    }

    /// Checks the signers of a verified `certificate` of release 0.3.0 or earlier. It makes no change known.
    pub fn record_legacy_certificate(
        &mut self,
        certificate: &Certificate,
        position: Position,
    ) -> Result<(), CertificateError> {
        let (first_index, candidates) = self.list_candidates(certificate.last_change)?;
        let changes = (candidates.into_iter()).chain(list_applied_changes(certificate));
        let changes = Vec::from_iter(changes.cloned());
        self.check_conflict(first_index, &changes, self.known.len())?;
        let change_count = first_index + changes.len();
        legacy::check_transitions(
            self.list_legacy(),
            certificate,
            change_count,
            position.height,
        )?;
        self.check_signers(certificate, change_count, position)?;
        if change_count > self.known.len() {
            self.legacy_candidate = self.legacy_candidate.max(certificate.last_change);
        }
        for known in self.known.iter_mut().take(change_count) {
            self.has_update |= lower_height(&mut known.legacy_height, Some(position.height));
        }
        Ok(())
    }

    /// Merges approved `changes` from `first_index`, up to the first conflict that they lose.
    pub fn merge_changes(
        &mut self,
        first_index: usize,
        changes: impl Iterator<Item = KnownChange>,
    ) {
        for (index, entry) in (first_index..).zip(changes) {
            let known = self.known.get(index);
            if known.is_none_or(|known| !known.change.has_same_terms(&entry.change)) {
                let wins_conflict =
                    entry.is_in_effect && !entry.change.is_legacy() && index >= self.count_fixed();
                if known.is_some() && !wins_conflict
                    || self.seats[index].check_change(&entry.change).is_err()
                {
                    break;
                }
                self.displace_changes(index);
                self.append_change(entry.change);
            }
            lower_height(&mut self.known[index].legacy_height, entry.legacy_height);
            if entry.is_in_effect {
                self.record_effect(index + 1, entry.height);
            }
        }
    }

    fn append_change(&mut self, change: KeyChange) {
        let previous_count = self.known.len();
        let mut seats = Seats::clone(&self.seats[previous_count]);
        (self.candidates).remove(&change.compute_id(seats.last_change()));
        seats.replace_key(&change);
        if let ChangeKind::Current {
            previous_change_height: height @ Some(_),
        } = change.kind
        {
            self.record_effect(previous_count, height);
        }
        self.seats.push(Arc::new(seats));
        self.known.push(KnownChange::new(change));
        self.has_update = true;
    }

    /// Turns the known changes from `first_index` into candidates.
    fn displace_changes(&mut self, first_index: usize) {
        while self.known.len() > first_index
            && let Some((KnownChange { change, .. }, seats)) =
                self.known.pop().zip(self.seats.pop())
        {
            let previous = self.seats[self.known.len()].last_change();
            self.add_candidate(change, previous, seats).ok();
        }
    }

    /// Records that the first `change_count` changes are in effect, at the latest at `height`.
    fn record_effect(&mut self, change_count: usize, height: Option<u64>) {
        for known in self.known[..change_count].iter_mut().rev() {
            let was_in_effect = std::mem::replace(&mut known.is_in_effect, true);
            if !lower_height(&mut known.height, height) && was_in_effect {
                break;
            }
            self.has_update = true;
        }
    }

    /// Returns the changes up to `last_change` that are not known, with the index of the first.
    fn list_candidates(
        &self,
        mut last_change: Option<ChangeId>,
    ) -> Result<(usize, Vec<&KeyChange>), CertificateError> {
        let mut changes = Vec::new();
        while let Some(id) = last_change.filter(|id| !self.is_known(*id)) {
            let candidate = self.get_candidate(id)?;
            changes.push(&candidate.change);
            last_change = candidate.previous;
        }
        changes.reverse();
        Ok((count_changes(last_change), changes))
    }

    fn get_candidate(&self, id: ChangeId) -> Result<&Candidate, CertificateError> {
        (self.candidates.get(&id)).ok_or_else(|| self.create_unknown_error(id))
    }

    fn create_unknown_error(&self, id: ChangeId) -> CertificateError {
        CertificateError::UnknownKeyChange {
            chain: self.seats[0].chain(),
            change_count: id.change_count,
        }
    }
}

/// Sets `lowest` to the lower of both heights, and tells whether that has changed it.
fn lower_height(lowest: &mut Option<u64>, height: Option<u64>) -> bool {
    let minimum = lowest.iter().copied().chain(height).min();
    std::mem::replace(lowest, minimum) != minimum
}
