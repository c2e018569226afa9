//! Rules LOCK-6 and LOCK-11: what a payroll writes to the ledger besides its wages.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, Serializer};
use shardnote_protocol::{
    address::Address,
    builder::PlannedOutput,
    digest::Digest,
    encryption::{OutputRole, SentNote},
    text::{Memo, PaymentId},
};

use crate::{account::Account, error::WalletError};

/// The part index in the payer record of a change output whose memo holds a [`PayrollRecord`].
pub const RECORD_PART_INDEX: u32 = u32::MAX - 2;

/// The bytes of that memo which hold the record. A light wallet's head uses the others (rule HEAD-3).
pub const RECORD_MEMO_RANGE: std::ops::Range<usize> = 8..56;

/// Identifies the multiset of a payroll's wages. Computing it requires the viewing key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, utoipa::ToSchema)]
#[schema(value_type = String)]
pub struct PlanDigest([u8; 16]);

/// How a revision relates to its predecessor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RevisionKind {
    /// It has every wage of its predecessor, if there is one.
    Append,
    /// It withdraws the wages of its predecessor that it lacks.
    Amendment,
}

/// One immutable version of a payroll's wages.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revision {
    /// The first revision has the number 1.
    pub number: u32,
    pub kind: RevisionKind,
    pub wage_count: u32,
    /// The sum of the wages, in minor units.
    pub total: u64,
    pub digest: PlanDigest,
}

/// What the change of a payroll's transaction states.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PayrollRecord {
    /// The transaction saves this revision, and spends the next lock of lane 0 or the head.
    Revision(Revision),
    /// The transaction pays no wage, and spends this lock.
    Barrier { lane: u32, sequence: u64 },
}

shardnote_protocol::impl_redacted_debug!(Revision, PayrollRecord);

/// Returns the identity of a wage.
pub fn compute_wage_digest(address: &Address, amount: u64, memo: &Memo) -> Digest {
    Digest::from_value("shardnote 1 wage", &(address, amount, memo))
}

impl PlanDigest {
    /// `wage_digests` are values of [`compute_wage_digest`], in any order.
    pub fn compute(account: &Account, id: &PaymentId, wage_digests: &[Digest]) -> Self {
        let mut wage_digests = wage_digests.to_vec();
        wage_digests.sort_unstable();
        let key = &account.viewing_key.outgoing_key;
        let digest = Digest::from_value("shardnote 3 payroll plan", &(key, id, wage_digests));
        Self(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

impl fmt::Display for PlanDigest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl FromStr for PlanDigest {
    type Err = WalletError;

    fn from_str(text: &str) -> Result<Self, WalletError> {
        hex::FromHex::from_hex(text.trim()).map(Self).map_err(|_| {
            WalletError::from_invalid_argument(
                "expected the 32 hexadecimal digits of a plan_digest",
            )
        })
    }
}

impl Serialize for PlanDigest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl PayrollRecord {
    /// Returns the change output that holds the record.
    pub fn plan_change(&self, address: Address, value: u64) -> PlannedOutput {
        let mut bytes = [0; 64];
        self.serialize(&mut &mut bytes[RECORD_MEMO_RANGE])
            .expect("34 bytes fit RECORD_MEMO_RANGE");
        PlannedOutput {
            part_index: RECORD_PART_INDEX,
            memo: Memo::from_bytes(bytes),
            ..PlannedOutput::new(address, value, OutputRole::Change)
        }
    }

    /// Returns the record that `sent`, an output of the wallet's own transaction, holds.
    pub(crate) fn from_sent_note(sent: &SentNote) -> Option<Self> {
        if sent.record.role != OutputRole::Change || sent.record.part_index != RECORD_PART_INDEX {
            return None;
        }
        Self::deserialize(&mut &sent.opened.memo.as_bytes()[RECORD_MEMO_RANGE]).ok()
    }

    /// Returns the lane whose lock a scan wallet's transaction with this record spends.
    pub(crate) fn lane(&self) -> usize {
        match *self {
            Self::Revision(_) => 0,
            Self::Barrier { lane, .. } => lane as usize,
        }
    }
}
