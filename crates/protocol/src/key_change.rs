//! The replacement of one node's key, approved by a quorum of its committee.
//!
//! A committee keeps its ten seats and their indexes. A change gives one seat a new key from a view
//! on. Certificates carry the changes that their signatures need, so whoever knows the genesis can
//! verify them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    certificate::{CertificateError, verify_quorum},
    chain::ChainId,
    encoding::encode,
    genesis::Genesis,
    signature::{PublicKey, Signature, SigningKey},
};

/// Rule SEAT-2: bounds the size of a certificate and the work to verify it.
pub const MAX_KEY_CHANGE_COUNT: usize = 32;

/// Gives a seat a new key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyChange {
    pub chain: ChainId,
    /// The seat's signer index.
    pub member_index: u8,
    pub public_key: PublicKey,
    /// The seat's votes are signed with `public_key` from this view on.
    pub first_view: u64,
    /// Signer indexes, strictly increasing, with signatures by the keys before the change.
    pub approvals: Vec<(u8, Signature)>,
}

/// The keys of a committee's seats after some changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seats {
    /// By signer index.
    pub members: Vec<PublicKey>,
    /// The `first_view` of the last change; 0 at genesis.
    pub first_view: u64,
    chain: ChainId,
    change_count: usize,
}

impl KeyChange {
    /// Tells whether both are equal apart from their approvals.
    pub fn is_same_replacement(&self, other: &Self) -> bool {
        let get_terms = |c: &Self| (c.chain, c.member_index, c.public_key, c.first_view);
        get_terms(self) == get_terms(other)
    }
}

impl Seats {
    /// Returns the seats of `chain` after those of `changes` that belong to it.
    pub fn new(
        genesis: &Genesis,
        chain: ChainId,
        changes: &[KeyChange],
    ) -> Result<Self, CertificateError> {
        let committee = genesis.get_committee(chain);
        let committee = committee.ok_or(CertificateError::UnknownCommittee {
            chain,
            committee_version: 0,
        })?;
        let mut seats = Self {
            members: committee.members.clone(),
            first_view: 0,
            chain,
            change_count: 0,
        };
        for change in changes.iter().filter(|change| change.chain == chain) {
            seats.apply_change(genesis, change)?;
        }
        Ok(seats)
    }

    /// Rule SEAT-1: 7 of the current keys have signed `change`, these keys and the network id.
    pub fn apply_change(
        &mut self,
        genesis: &Genesis,
        change: &KeyChange,
    ) -> Result<(), CertificateError> {
        self.check_change(change)?;
        let (namespace, message) = self.encode_approval(genesis, change);
        verify_quorum(&self.members, &namespace, &message, &change.approvals).map_err(|cause| {
            let cause = Box::new(cause);
            CertificateError::UnapprovedKeyChange { cause }
        })?;
        self.members[usize::from(change.member_index)] = change.public_key;
        self.first_view = change.first_view;
        self.change_count += 1;
        Ok(())
    }

    /// Rule SEAT-2: checks everything but the approvals.
    pub fn check_change(&self, change: &KeyChange) -> Result<(), CertificateError> {
        let cause = if change.chain != self.chain {
            "it belongs to another chain"
        } else if usize::from(change.member_index) >= self.members.len() {
            "member_index is outside the committee"
        } else if !change.public_key.is_valid() || self.members.contains(&change.public_key) {
            "public_key is invalid or already has a seat"
        } else if change.first_view <= self.first_view {
            "first_view is not above that of the previous change"
        } else if self.change_count == MAX_KEY_CHANGE_COUNT {
            "the committee has had the most changes that a certificate can carry"
        } else {
            return Ok(());
        };
        Err(CertificateError::InvalidKeyChange { cause })
    }

    /// Adds the approval of `key` to `change`, and returns its signer index, if it has a seat.
    pub fn approve_change(
        &self,
        genesis: &Genesis,
        change: &mut KeyChange,
        key: &SigningKey,
    ) -> Option<u8> {
        let public_key = key.public_key();
        let index = self.members.iter().position(|key| *key == public_key)? as u8;
        let (namespace, message) = self.encode_approval(genesis, change);
        change.approvals.retain(|(signer, _)| *signer != index);
        (change.approvals).push((index, key.sign(&namespace, &message)));
        change.approvals.sort_by_key(|(signer, _)| *signer);
        Some(index)
    }

    /// Returns the namespace and the message that approvals sign.
    fn encode_approval(&self, genesis: &Genesis, change: &KeyChange) -> (Vec<u8>, Vec<u8>) {
        let namespace = encode(&("shardnote key change", genesis.id(), self.chain));
        let replacement = (change.member_index, change.public_key, change.first_view);
        (namespace, encode(&(&self.members, replacement)))
    }
}
