//! A verifier's knowledge of key changes, with which it refuses replaced keys (rules SEAT-4 to SEAT-6).
//!
//! A certificate is valid from the genesis even if it omits later changes, and whoever holds 7 replaced
//! keys chooses its view freely. So the tracker records the height at which each new key has signed.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    certificate::{Certificate, CertificateError, CertificateVerifier, HeaderProof, Position},
    chain::ChainId,
    digest::Digest,
    genesis::{COMMITTEE_SIZE, Genesis, QUORUM_SIZE},
    key_change::{KeyChange, Seats},
};

/// The stored form of one entry of a [`CommitteeTracker`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KnownChange {
    pub change: KeyChange,
    /// The lowest height whose verified certificate was signed by its key or that of a later change.
    pub height: Option<u64>,
}

/// Verifies certificates, and learns the key changes that their signatures need.
#[derive(Debug)]
pub struct CommitteeTracker {
    genesis: Arc<Genesis>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// Oldest first. Their approvals have been verified.
    changes: BTreeMap<ChainId, Vec<KnownChange>>,
    has_update: bool,
}

impl CommitteeTracker {
    /// `key_changes` are those of a validated network file.
    pub fn new(genesis: Arc<Genesis>, key_changes: &[KeyChange]) -> Self {
        let mut state = State::default();
        for change in key_changes.iter().cloned() {
            let known = state.changes.entry(change.chain).or_default();
            let height = None;
            known.push(KnownChange { change, height });
        }
        let state = Mutex::new(state);
        Self { genesis, state }
    }

    /// Returns the genesis of the tracked network.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Adds the result of an earlier [`Self::list_changes`]. The network file wins a conflict.
    pub fn restore_changes(&self, stored: &[KnownChange]) {
        let mut state = self.lock_state();
        for stored in stored.chunk_by(|a, b| a.change.chain == b.change.chain) {
            let known = state.changes.entry(stored[0].change.chain).or_default();
            merge_changes(known, stored.iter().map(|s| (&s.change, s.height)));
        }
    }

    /// Returns all known changes, by chain and oldest first.
    pub fn list_changes(&self) -> Vec<KnownChange> {
        let state = self.lock_state();
        state.changes.values().flatten().cloned().collect()
    }

    /// Returns [`Self::list_changes`] if the tracker has learned something since the last call.
    pub fn take_update(&self) -> Option<Vec<KnownChange>> {
        let has_update = std::mem::take(&mut self.lock_state().has_update);
        has_update.then(|| self.list_changes())
    }

    /// Returns the number of known changes of `chain`.
    pub fn count_changes(&self, chain: ChainId) -> usize {
        self.lock_state().changes.get(&chain).map_or(0, Vec::len)
    }

    /// Rules SEAT-1 and SEAT-2: appends `change` if the newest known committee has approved it.
    pub fn add_change(&self, change: &KeyChange) -> Result<(), CertificateError> {
        let mut state = self.lock_state();
        let known = state.changes.get(&change.chain).into_iter().flatten();
        let changes = known.map(|known| &known.change).chain([change]);
        let changes: Vec<_> = changes.cloned().collect();
        Seats::new(&self.genesis, change.chain, &changes)?;
        state.record_changes(change.chain, &changes, None);
        Ok(())
    }

    /// Rules SEAT-4 to SEAT-6 alone: verifies no signature and learns nothing.
    pub fn check_signers(&self, proof: &HeaderProof) -> Result<(), CertificateError> {
        let position = proof.get_position(proof.header.chain);
        (self.lock_state()).check_signers(&proof.certificate, position)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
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
        certificate.verify(&self.genesis, chain, block_digest)?;
        let mut state = self.lock_state();
        state.check_signers(certificate, position)?;
        state.record_changes(chain, list_applied_changes(certificate), Some(height));
        Ok(())
    }
}

impl State {
    fn check_signers(
        &self,
        certificate: &Certificate,
        position: Position,
    ) -> Result<(), CertificateError> {
        let Position { chain, height, .. } = position;
        let known = self.changes.get(&chain).map_or(&[][..], Vec::as_slice);
        let carried = &certificate.key_changes;
        let is_conflict = |(a, b): (&KnownChange, _)| !a.change.is_same_replacement(b);
        if let Some(change_index) = known.iter().zip(carried).position(is_conflict) {
            return Err(CertificateError::ConflictingKeyChange {
                chain,
                change_index,
            });
        }
        let omitted = known.get(carried.len()..).unwrap_or_default();
        let mut replaced_count = 0;
        for &(signer_index, _) in &certificate.signatures {
            let is_seat = |known: &&KnownChange| known.change.member_index == signer_index;
            let Some(known) = omitted.iter().find(is_seat) else {
                continue;
            };
            if let Some(change_height) = known.height.filter(|known| *known < height) {
                return Err(CertificateError::ReplacedKey {
                    signer_index,
                    height,
                    change_height,
                });
            }
            // A height is never above its view. A stolen key may have signed a real certificate while
            // the committee was restarting, so up to 3 such signers count as its faulty members.
            let is_due = certificate.view.max(height) >= known.change.first_view;
            replaced_count += usize::from(is_due || position.is_tip);
        }
        if replaced_count > COMMITTEE_SIZE - QUORUM_SIZE {
            return Err(CertificateError::ReplacedCommittee { replaced_count });
        }
        Ok(())
    }

    fn record_changes(&mut self, chain: ChainId, changes: &[KeyChange], height: Option<u64>) {
        if !changes.is_empty() {
            let known = self.changes.entry(chain).or_default();
            self.has_update |= merge_changes(known, changes.iter().map(|change| (change, height)));
        }
    }
}

/// Rule SEAT-4: returns the changes up to the last one whose key has signed `certificate`. The
/// signatures do not cover the list, so anyone can append a change that was approved but never applied.
fn list_applied_changes(certificate: &Certificate) -> &[KeyChange] {
    let changes = &certificate.key_changes;
    let has_signed = |change: &KeyChange| {
        (certificate.signatures.iter()).any(|(index, _)| *index == change.member_index)
    };
    &changes[..changes
        .iter()
        .rposition(has_signed)
        .map_or(0, |index| index + 1)]
}

/// Merges another history from the genesis up to its first conflict, and tells whether `known` changed.
fn merge_changes<'a>(
    known: &mut Vec<KnownChange>,
    changes: impl Iterator<Item = (&'a KeyChange, Option<u64>)>,
) -> bool {
    let mut is_changed = false;
    for (index, (change, height)) in changes.enumerate() {
        match known.get_mut(index) {
            Some(entry) if !entry.change.is_same_replacement(change) => break,
            Some(entry) => {
                let lowest = entry.height.into_iter().chain(height).min();
                is_changed |= std::mem::replace(&mut entry.height, lowest) != lowest;
            }
            None => {
                let change = change.clone();
                known.push(KnownChange { change, height });
                is_changed = true;
            }
        }
    }
    is_changed
}
