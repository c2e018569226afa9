//! The stored form of what a verifier knows of one key change.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::key_change::KeyChange;

/// Follows the change. Releases up to 0.3.0 stored 0, or 1 and `legacy_height`.
const EVIDENCE_TAG: u8 = 2;

/// One entry of a [`CommitteeTracker`](super::CommitteeTracker).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KnownChange {
    pub change: KeyChange,
    /// The committee votes under this change or a later one.
    pub is_in_effect: bool,
    /// The lowest height of a certificate whose votes name this change or a later one.
    pub height: Option<u64>,
    /// The lowest height of a legacy certificate with the key of this change or of a later one.
    pub legacy_height: Option<u64>,
}

impl KnownChange {
    /// Returns the entry of a change that is not shown to be in effect.
    pub fn new(change: KeyChange) -> Self {
        Self {
            change,
            is_in_effect: false,
            height: None,
            legacy_height: None,
        }
    }
}

impl BorshSerialize for KnownChange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let evidence = (self.is_in_effect, self.height, self.legacy_height);
        (&self.change, EVIDENCE_TAG, evidence).serialize(writer)
    }
}

impl BorshDeserialize for KnownChange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let change = KeyChange::deserialize_reader(reader)?;
        let (is_in_effect, height, legacy_height) = match u8::deserialize_reader(reader)? {
            0 => (false, None, None),
            1 => (true, None, Some(u64::deserialize_reader(reader)?)),
            EVIDENCE_TAG => BorshDeserialize::deserialize_reader(reader)?,
            tag => {
                let message = format!("a stored key change has the unsupported tag={tag}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        };
        Ok(Self {
            change,
            is_in_effect,
            height,
            legacy_height,
        })
    }
}
