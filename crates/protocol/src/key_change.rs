//! The replacement of one node's key, approved by a quorum of its committee.
//!
//! A committee keeps its ten seats and their indexes, and a change gives one seat a new key. The
//! changes of a committee form a hash chain, and every vote signs the id of the last one in effect.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    certificate::{CertificateError, verify_quorum},
    chain::ChainId,
    digest::Digest,
    encoding::encode,
    genesis::Genesis,
    signature::{PublicKey, Signature, SigningKey},
};

/// Rule SEAT-2: bounds what a captured committee can make its verifiers store. It suffices to replace
/// every key weekly for 30 years.
pub const MAX_KEY_CHANGE_COUNT: usize = 16_384;
/// The most key changes in one message or block.
pub const MAX_KEY_CHANGE_PAGE_SIZE: usize = 64;

/// Gives a seat a new key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyChange {
    pub chain: ChainId,
    /// The seat's signer index.
    pub member_index: u8,
    pub public_key: PublicKey,
    /// The chain's view when the change was proposed (rule SEAT-6). Under release 0.1.0 the change
    /// took effect in this view.
    pub first_view: u64,
    /// Signer indexes, strictly increasing, with signatures by the keys before the change.
    pub approvals: Vec<(u8, Signature)>,
}

/// Identifies a key change with all changes before it, apart from their approvals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ChangeId {
    /// The number of the committee's changes up to this one.
    pub change_count: u32,
    pub digest: Digest,
}

/// A seat as it was before a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplacedSeat {
    member_index: u8,
    public_key: PublicKey,
    origin: Option<ChangeId>,
}

/// The keys of a committee's seats after some changes. The size does not depend on their number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seats {
    /// By signer index.
    pub members: Vec<PublicKey>,
    /// By signer index, the change that gave the seat its key; `None` for a genesis key.
    origins: Vec<Option<ChangeId>>,
    /// The greatest `first_view` of any change; 0 at genesis.
    max_first_view: u64,
    chain: ChainId,
}

impl KeyChange {
    /// Tells whether both are equal apart from their approvals.
    pub fn is_same_replacement(&self, other: &Self) -> bool {
        self.terms() == other.terms()
    }

    /// Returns the id of this change if it follows `previous`.
    pub fn compute_id(&self, previous: Option<ChangeId>) -> ChangeId {
        ChangeId {
            change_count: previous.map_or(0, |id| id.change_count) + 1,
            digest: Digest::from_value("shardnote 2 key change id", &(previous, self.terms())),
        }
    }

    fn terms(&self) -> (ChainId, u8, PublicKey, u64) {
        (
            self.chain,
            self.member_index,
            self.public_key,
            self.first_view,
        )
    }
}

/// Returns the number of changes up to `last_change`, which is `None` at genesis.
pub fn count_changes(last_change: Option<ChangeId>) -> usize {
    last_change.map_or(0, |id| id.change_count as usize)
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
            origins: vec![None; committee.members.len()],
            max_first_view: 0,
            chain,
        };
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
        self.origins.iter().flatten().copied().max()
    }

    /// Tells whether a change after the first `change_count` has replaced the key of `member_index`.
    pub fn is_replaced_after(&self, member_index: u8, change_count: usize) -> bool {
        let origin = self.origins.get(usize::from(member_index));
        origin.is_some_and(|id| count_changes(*id) > change_count)
    }

    /// Rule SEAT-1: 7 of the current keys have signed `change`, these keys and the network id.
    pub fn apply_change(
        &mut self,
        genesis: &Genesis,
        change: &KeyChange,
    ) -> Result<ReplacedSeat, CertificateError> {
        self.check_change(change)?;
        let (namespace, message) = self.encode_approval(genesis, change);
        verify_quorum(&self.members, &namespace, &message, &change.approvals).map_err(|cause| {
            let cause = Box::new(cause);
            CertificateError::UnapprovedKeyChange { cause }
        })?;
        Ok(self.replace_key(change))
    }

    /// Applies a `change` that has passed [`Self::check_change`].
    pub(crate) fn replace_key(&mut self, change: &KeyChange) -> ReplacedSeat {
        let (index, first_view) = (usize::from(change.member_index), change.first_view);
        let id = change.compute_id(self.last_change());
        self.max_first_view = self.max_first_view.max(first_view);
        ReplacedSeat {
            member_index: change.member_index,
            public_key: std::mem::replace(&mut self.members[index], change.public_key),
            origin: self.origins[index].replace(id),
        }
    }

    /// Gives a seat its former key. `seat` must come from [`Self::apply_change`] on this committee.
    pub fn restore_seat(&mut self, seat: &ReplacedSeat) {
        let index = usize::from(seat.member_index);
        (self.members[index], self.origins[index]) = (seat.public_key, seat.origin);
    }

    /// Rule SEAT-2: checks everything but the approvals.
    pub fn check_change(&self, change: &KeyChange) -> Result<(), CertificateError> {
        let cause = if change.chain != self.chain {
            "it belongs to another chain"
        } else if usize::from(change.member_index) >= self.members.len() {
            "member_index is outside the committee"
        } else if !change.public_key.is_valid() || self.members.contains(&change.public_key) {
            "public_key is invalid or already has a seat"
        } else if count_changes(self.last_change()) == MAX_KEY_CHANGE_COUNT {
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

    /// Returns the namespace and the message that approvals sign.
    fn encode_approval(&self, genesis: &Genesis, change: &KeyChange) -> (Vec<u8>, Vec<u8>) {
        let namespace = encode(&("shardnote key change", genesis.id(), self.chain));
        let replacement = (change.member_index, change.public_key, change.first_view);
        // An increasing `first_view` prevents a replay. Without one, the previous change's id does.
        let message = match change.first_view > self.max_first_view {
            true => encode(&(&self.members, replacement)),
            false => encode(&(&self.members, replacement, self.last_change())),
        };
        (namespace, message)
    }
}
