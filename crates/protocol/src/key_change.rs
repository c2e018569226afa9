//! The replacement of one node's key, approved by a quorum of its committee.
//!
//! A committee keeps its ten seats and their indexes. Its changes form a hash chain, and every vote
//! signs the id of the last one in effect, so votes under different changes form no certificate.

mod encoding;
pub mod legacy;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    certificate_error::CertificateError,
    chain::ChainId,
    digest::Digest,
    encoding::encode,
    genesis::Genesis,
    quorum::verify_quorum,
    signature::{PublicKey, Signature, SigningKey},
};
use encoding::Terms;
use legacy::LegacySeats;

/// Rule SEAT-2: bounds what a captured committee can make its verifiers store. It suffices to replace
/// every key weekly for 30 years.
pub const MAX_KEY_CHANGE_COUNT: usize = 16_384;
/// The most key changes in one message.
pub const MAX_KEY_CHANGE_PAGE_SIZE: usize = 64;

/// Gives a seat a new key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "encoding::TextForm", into = "encoding::TextForm")]
pub struct KeyChange {
    pub chain: ChainId,
    /// The seat's signer index.
    pub member_index: u8,
    pub public_key: PublicKey,
    pub kind: ChangeKind,
    /// Signer indexes, strictly increasing, with signatures by the keys before the change.
    pub approvals: Vec<(u8, Signature)>,
}

/// The terms that depend on the release which has proposed a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    Current {
        /// The height of a certificate that names the previous change, if the approvers have verified
        /// one. With it, a network file alone refuses the keys of earlier changes (rule SEAT-5).
        previous_change_height: Option<u64>,
    },
    /// From a release up to 0.3.0. It is valid only before all current changes.
    Legacy {
        /// In a legacy certificate, the new key counts from this view on.
        first_view: u64,
    },
}

/// Identifies a key change with all changes before it, apart from their approvals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ChangeId {
    /// The number of the committee's changes up to this one.
    pub change_count: u32,
    pub digest: Digest,
}

/// The keys of a committee's seats after some changes. The size does not depend on their number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seats {
    /// By signer index.
    pub members: Vec<PublicKey>,
    /// By signer index, the `change_count` of the change that gave the seat its key; 0 at genesis.
    origins: Vec<u32>,
    last_change: Option<ChangeId>,
    chain: ChainId,
    /// `None` after the first change that is not a legacy one.
    legacy: Option<Box<LegacySeats>>,
}

impl KeyChange {
    /// Tells whether both are equal apart from their approvals.
    pub fn has_same_terms(&self, other: &Self) -> bool {
        encode(&Terms(self)) == encode(&Terms(other))
    }

    /// Tells whether release 0.3.0 or an earlier one has proposed the change.
    pub fn is_legacy(&self) -> bool {
        matches!(self.kind, ChangeKind::Legacy { .. })
    }

    /// Returns the id of this change if it follows `previous`.
    pub fn compute_id(&self, previous: Option<ChangeId>) -> ChangeId {
        let context = match self.is_legacy() {
            true => "shardnote 2 key change id",
            false => "shardnote 3 key change id",
        };
        ChangeId {
            change_count: previous.map_or(0, |id| id.change_count) + 1,
            digest: Digest::from_value(context, &(previous, Terms(self))),
        }
    }
}

/// Returns the number of changes up to `last_change`, which is `None` at genesis.
pub fn count_changes(last_change: Option<ChangeId>) -> usize {
    last_change.map_or(0, |id| id.change_count as usize)
}

/// Returns the id of the last of `changes`, which are all those of one committee.
pub fn compute_last_id(changes: &[KeyChange]) -> Option<ChangeId> {
    (changes.iter()).fold(None, |id, change| Some(change.compute_id(id)))
}

/// Rule CERT-3: votes are signed under a namespace that names the network, the chain and the last
/// change in effect.
pub fn get_vote_namespace(
    genesis: &Genesis,
    chain: ChainId,
    last_change: Option<ChangeId>,
) -> Vec<u8> {
    match last_change {
        None => encode(&("shardnote consensus", genesis.id(), chain)),
        Some(id) => encode(&("shardnote 3 consensus", genesis.id(), chain, id)),
    }
}

impl From<LegacySeats> for Seats {
    fn from(legacy: LegacySeats) -> Self {
        let indexes = 0..legacy.members.len() as u8;
        let origins = indexes.map(|index| legacy.find_needed_change([index].into_iter()));
        Self {
            members: legacy.members.clone(),
            origins: origins.map(|id| count_changes(id) as u32).collect(),
            last_change: legacy.last_change(),
            chain: legacy.chain(),
            legacy: Some(Box::new(legacy)),
        }
    }
}

impl Seats {
    /// Returns the seats of `chain` after those of `changes` that belong to it.
    pub fn new(
        genesis: &Genesis,
        chain: ChainId,
        changes: &[KeyChange],
    ) -> Result<Self, CertificateError> {
        let mut seats = Self::from(LegacySeats::new(genesis, chain)?);
        for change in changes.iter().filter(|change| change.chain == chain) {
            seats.apply_change(genesis, change)?;
        }
        Ok(seats)
    }

    /// Returns the chain of the committee.
    pub fn chain(&self) -> ChainId {
        self.chain
    }

    /// Returns the id of the last change, or `None` at genesis.
    pub fn last_change(&self) -> Option<ChangeId> {
        self.last_change
    }

    /// Returns the seats as release 0.3.0 has them, if every change is a legacy one.
    pub fn legacy(&self) -> Option<&LegacySeats> {
        self.legacy.as_deref()
    }

    /// Tells whether a change after the first `change_count` has replaced the key of `member_index`.
    pub fn is_replaced_after(&self, member_index: u8, change_count: usize) -> bool {
        (self.origins.get(usize::from(member_index)))
            .is_some_and(|origin| *origin as usize > change_count)
    }

    /// Rule SEAT-1: 7 of the current keys have signed `change`.
    pub fn apply_change(
        &mut self,
        genesis: &Genesis,
        change: &KeyChange,
    ) -> Result<(), CertificateError> {
        self.check_change(change)?;
        verify_approvals(&self.members, self.encode_approval(genesis, change), change)?;
        self.replace_key(change);
        Ok(())
    }

    /// Applies a `change` that has passed [`Self::check_change`], without verifying its approvals.
    pub fn replace_key(&mut self, change: &KeyChange) {
        let id = change.compute_id(self.last_change);
        self.last_change = Some(id);
        let index = usize::from(change.member_index);
        (self.members[index], self.origins[index]) = (change.public_key, id.change_count);
        match (&mut self.legacy, change.kind) {
            (Some(seats), ChangeKind::Legacy { first_view }) => {
                seats.replace_key(change, first_view);
            }
            _ => self.legacy = None,
        }
    }

    /// Rule SEAT-2: checks everything but the approvals.
    pub fn check_change(&self, change: &KeyChange) -> Result<(), CertificateError> {
        let ChangeKind::Current {
            previous_change_height,
        } = change.kind
        else {
            let cause = "a change with a first_view follows one without";
            let seats = self
                .legacy()
                .ok_or(CertificateError::InvalidKeyChange { cause })?;
            return seats.check_change(change).map(drop);
        };
        let cause = if change.chain != self.chain {
            "it belongs to another chain"
        } else if usize::from(change.member_index) >= self.members.len() {
            "member_index is outside the committee"
        } else if !change.public_key.is_valid() || self.members.contains(&change.public_key) {
            "public_key is invalid or already has a seat"
        } else if previous_change_height.is_some() && self.last_change.is_none() {
            "the first change has a previous_change_height"
        } else if count_changes(self.last_change) == MAX_KEY_CHANGE_COUNT {
            "the committee has reached its limit of 16,384 changes"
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

    /// Tells whether `approval` is a signature of `change` by the key that its signer index has here.
    pub fn verify_approval(
        &self,
        genesis: &Genesis,
        change: &KeyChange,
        (signer_index, signature): &(u8, Signature),
    ) -> bool {
        let (namespace, message) = self.encode_approval(genesis, change);
        (self.members.get(usize::from(*signer_index)))
            .is_some_and(|key| key.verify(&namespace, &message, signature))
    }

    /// Returns the namespace and the message that approvals sign.
    fn encode_approval(&self, genesis: &Genesis, change: &KeyChange) -> (Vec<u8>, Vec<u8>) {
        match (&self.legacy, change.kind) {
            (Some(seats), ChangeKind::Legacy { first_view }) => {
                seats.encode_approval(genesis, change, first_view)
            }
            _ => (
                encode(&("shardnote 3 key change", genesis.id(), self.chain)),
                encode(&change.compute_id(self.last_change)),
            ),
        }
    }
}

fn verify_approvals(
    members: &[PublicKey],
    (namespace, message): (Vec<u8>, Vec<u8>),
    change: &KeyChange,
) -> Result<(), CertificateError> {
    verify_quorum(members, &namespace, &message, &change.approvals).map_err(|cause| {
        let cause = Box::new(cause);
        CertificateError::UnapprovedKeyChange { cause }
    })
}
