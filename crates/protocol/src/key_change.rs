//! The replacement of one node's key, approved by a quorum of its committee.
//!
//! A committee keeps its ten seats and their indexes. A change gives one seat a new key from a view
//! on. The changes of a committee form a hash chain, and a certificate names the last one that its
//! signatures need.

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
    /// The seat's votes are signed with `public_key` from this view on.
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

/// The change that gave a seat its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyOrigin {
    pub id: ChangeId,
    pub first_view: u64,
}

/// A seat as it was before a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplacedSeat {
    member_index: u8,
    public_key: PublicKey,
    origin: Option<KeyOrigin>,
}

/// The keys of a committee's seats after some changes. The size does not depend on their number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seats {
    /// By signer index.
    pub members: Vec<PublicKey>,
    /// By signer index; `None` for a genesis key.
    origins: Vec<Option<KeyOrigin>>,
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
        self.origins.iter().flatten().map(|origin| origin.id).max()
    }

    /// Rule SEAT-1: returns the change that a certificate of `signer_indexes` names.
    pub fn find_needed_change(&self, signer_indexes: impl Iterator<Item = u8>) -> Option<ChangeId> {
        self.find_last_origin(signer_indexes)
            .map(|origin| origin.id)
    }

    pub(crate) fn find_last_origin(&self, indexes: impl Iterator<Item = u8>) -> Option<KeyOrigin> {
        (indexes.filter_map(|index| *self.origins.get(usize::from(index))?)).max()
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
            origin: self.origins[index].replace(KeyOrigin { id, first_view }),
        }
    }

    /// Gives a seat its former key. `seat` must come from [`Self::apply_change`] on this committee.
    pub fn restore_seat(&mut self, seat: &ReplacedSeat) {
        let index = usize::from(seat.member_index);
        (self.members[index], self.origins[index]) = (seat.public_key, seat.origin);
    }

    /// Rule SEAT-2: checks everything but the approvals. The `first_view` of the seat's own last
    /// change is no lower bound, so a further change of that seat corrects one that is too great.
    pub fn check_change(&self, change: &KeyChange) -> Result<(), CertificateError> {
        let KeyChange {
            member_index,
            public_key,
            first_view,
            ..
        } = *change;
        let get_first_view =
            |origin: Option<KeyOrigin>| origin.map_or(0, |origin| origin.first_view);
        let other_indexes = (0..self.members.len() as u8).filter(|index| *index != member_index);
        let own_key = self.members.get(usize::from(member_index));
        let corrects_view = own_key == Some(&public_key)
            && first_view < get_first_view(self.origins[usize::from(member_index)]);
        let cause = if change.chain != self.chain {
            "it belongs to another chain"
        } else if own_key.is_none() {
            "member_index is outside the committee"
        } else if !public_key.is_valid() || (self.members.contains(&public_key) && !corrects_view) {
            "public_key is invalid or already has a seat"
        } else if first_view <= get_first_view(self.find_last_origin(other_indexes)) {
            "first_view is not above that of the last change of another seat"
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
