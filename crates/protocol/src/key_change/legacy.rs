//! The key changes of releases up to 0.3.0, which took effect in a view that their approvers chose.
//!
//! Stored blocks depend on these rules and encodings, so they are frozen (rule CERT-5).

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    ChangeId, ChangeKind, KeyChange, MAX_KEY_CHANGE_COUNT, count_changes, verify_approvals,
};
use crate::{
    certificate_error::CertificateError, chain::ChainId, encoding::encode, genesis::Genesis,
    signature::PublicKey,
};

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

/// The keys of a committee's seats after some legacy changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LegacySeats {
    /// By signer index.
    pub members: Vec<PublicKey>,
    /// By signer index; `None` for a genesis key.
    origins: Vec<Option<KeyOrigin>>,
    /// The greatest `first_view` of any change; 0 at genesis.
    max_first_view: u64,
    chain: ChainId,
}

impl LegacySeats {
    /// Returns the seats of `chain` at genesis.
    pub fn new(genesis: &Genesis, chain: ChainId) -> Result<Self, CertificateError> {
        let committee = genesis.get_committee(chain);
        let committee = committee.ok_or(CertificateError::UnknownCommittee {
            chain,
            committee_version: 0,
        })?;
        Ok(Self {
            members: committee.members.clone(),
            origins: vec![None; committee.members.len()],
            max_first_view: 0,
            chain,
        })
    }

    /// Returns the chain of the committee.
    pub fn chain(&self) -> ChainId {
        self.chain
    }

    /// Returns the id of the last change, or `None` at genesis.
    pub fn last_change(&self) -> Option<ChangeId> {
        self.origins.iter().flatten().map(|origin| origin.id).max()
    }

    /// Returns the change that a certificate of format 2 with `signer_indexes` names.
    pub fn find_needed_change(&self, signer_indexes: impl Iterator<Item = u8>) -> Option<ChangeId> {
        self.find_last_origin(signer_indexes)
            .map(|origin| origin.id)
    }

    pub(crate) fn find_last_origin(&self, indexes: impl Iterator<Item = u8>) -> Option<KeyOrigin> {
        (indexes.filter_map(|index| *self.origins.get(usize::from(index))?)).max()
    }

    /// Checks that 7 of the current keys have signed `change`, these keys and the network id.
    pub fn apply_change(
        &mut self,
        genesis: &Genesis,
        change: &KeyChange,
    ) -> Result<ReplacedSeat, CertificateError> {
        let first_view = self.check_change(change)?;
        let approval = self.encode_approval(genesis, change, first_view);
        verify_approvals(&self.members, approval, change)?;
        Ok(self.replace_key(change, first_view))
    }

    /// Applies a `change` that has passed [`Self::check_change`].
    pub(super) fn replace_key(&mut self, change: &KeyChange, first_view: u64) -> ReplacedSeat {
        let (index, id) = (
            usize::from(change.member_index),
            change.compute_id(self.last_change()),
        );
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

    /// Checks everything but the approvals, and returns the change's `first_view`. That of the seat's own
    /// last change is no lower bound, so a further change of that seat corrects one that is too great.
    pub(super) fn check_change(&self, change: &KeyChange) -> Result<u64, CertificateError> {
        let KeyChange {
            member_index,
            public_key,
            kind: ChangeKind::Legacy { first_view },
            ..
        } = *change
        else {
            let cause = "a legacy certificate or block carries a change without a first_view";
            return Err(CertificateError::InvalidKeyChange { cause });
        };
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
            return Ok(first_view);
        };
        Err(CertificateError::InvalidKeyChange { cause })
    }

    /// Returns the namespace and the message that approvals sign.
    pub(super) fn encode_approval(
        &self,
        genesis: &Genesis,
        change: &KeyChange,
        first_view: u64,
    ) -> (Vec<u8>, Vec<u8>) {
        let namespace = encode(&("shardnote key change", genesis.id(), self.chain));
        let seat = (change.member_index, change.public_key, first_view);
        // An increasing `first_view` prevents a replay. Without one, the previous change's id does.
        let message = match first_view > self.max_first_view {
            true => encode(&(&self.members, seat)),
            false => encode(&(&self.members, seat, self.last_change())),
        };
        (namespace, message)
    }
}
