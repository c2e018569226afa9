//! The binary and the text form of a key change. A legacy change keeps those of its release.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{ChangeKind, KeyChange};
use crate::{
    chain::ChainId,
    signature::{PublicKey, Signature},
};

/// Follows the chain of a current change. A legacy change has its signer index there.
const CURRENT_KIND_TAG: u8 = 0xff;

/// Encodes a change without its approvals.
pub(super) struct Terms<'a>(pub &'a KeyChange);

impl BorshSerialize for Terms<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (chain, seat) = (self.0.chain, (self.0.member_index, self.0.public_key));
        match self.0.kind {
            ChangeKind::Current {
                previous_change_height,
            } => (chain, CURRENT_KIND_TAG, seat, previous_change_height).serialize(writer),
            ChangeKind::Legacy { first_view } => (chain, seat, first_view).serialize(writer),
        }
    }
}

impl BorshSerialize for KeyChange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (Terms(self), &self.approvals).serialize(writer)
    }
}

impl BorshDeserialize for KeyChange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (chain, tag) = BorshDeserialize::deserialize_reader(reader)?;
        let (member_index, public_key, kind) = if tag == CURRENT_KIND_TAG {
            let (member_index, public_key, previous_change_height) =
                BorshDeserialize::deserialize_reader(reader)?;
            let kind = ChangeKind::Current {
                previous_change_height,
            };
            (member_index, public_key, kind)
        } else {
            let (public_key, first_view) = BorshDeserialize::deserialize_reader(reader)?;
            (tag, public_key, ChangeKind::Legacy { first_view })
        };
        Ok(Self {
            chain,
            member_index,
            public_key,
            kind,
            approvals: BorshDeserialize::deserialize_reader(reader)?,
        })
    }
}

/// A table of a network file or a proposal.
#[derive(serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TextForm {
    chain: ChainId,
    member_index: u8,
    public_key: PublicKey,
    #[serde(skip_serializing_if = "Option::is_none")]
    previous_change_height: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_view: Option<u64>,
    approvals: Vec<(u8, Signature)>,
}

impl From<KeyChange> for TextForm {
    fn from(change: KeyChange) -> Self {
        let (previous_change_height, first_view) = match change.kind {
            ChangeKind::Current {
                previous_change_height,
            } => (previous_change_height, None),
            ChangeKind::Legacy { first_view } => (None, Some(first_view)),
        };
        Self {
            chain: change.chain,
            member_index: change.member_index,
            public_key: change.public_key,
            previous_change_height,
            first_view,
            approvals: change.approvals,
        }
    }
}

impl TryFrom<TextForm> for KeyChange {
    type Error = &'static str;

    fn try_from(form: TextForm) -> Result<Self, Self::Error> {
        let kind = match (form.previous_change_height, form.first_view) {
            (previous_change_height, None) => ChangeKind::Current {
                previous_change_height,
            },
            (None, Some(first_view)) => ChangeKind::Legacy { first_view },
            _ => return Err("a key change has both previous_change_height and first_view"),
        };
        Ok(Self {
            chain: form.chain,
            member_index: form.member_index,
            public_key: form.public_key,
            kind,
            approvals: form.approvals,
        })
    }
}
