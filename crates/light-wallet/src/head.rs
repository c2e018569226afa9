//! The head: the change note that every transaction of a light wallet spends and replaces.
//!
//! Two devices that pay from one head publish the same nullifier, so the ledger saves only one of
//! their transactions. The saved heads form a chain, from which every device learns all spends.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    address::Address,
    builder::derive_dummy_input,
    encryption::OpenedNote,
    keys::Diversifier,
    note::{Nullifier, derive_rho},
    text::Memo,
    transaction::Shape,
    witness::InputWitness,
};
use shardnote_wallet_core::{account::Account, revision::RECORD_MEMO_RANGE};

use crate::keys::{AddressNonce, KeyId, TagId};

/// The most notes that a transaction spends besides the head.
pub(crate) const MAX_LISTED_NOTE_COUNT: usize = Shape::Sweep.input_count() - 1;

/// The first bytes of a nullifier. Without the viewing key, no payer can aim for a collision.
pub(crate) type NullifierPrefix = [u8; 8];

/// Rule HEAD-8: the bytes of a memo that hold payers' names. They fit the longest one.
pub(crate) type NameRecords = [u8; 53];

const PAYROLL_RECORD_FLAG: u8 = 1;
const NAME_RECORDS_FLAG: u8 = 2;

/// The newest head that a device knows.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    pub nullifier: Nullifier,
}

/// Rule HEAD-3: what the memo of a head says about its transaction.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeadMemo {
    /// Unused entries are zero.
    spent_prefixes: [NullifierPrefix; MAX_LISTED_NOTE_COUNT],
    /// The index of the head among the outputs of its transaction.
    pub output_index: u8,
    pub output_count: u8,
    /// Nonzero if a payroll's record or names take the place of all prefixes but the first.
    record_flag: u8,
    /// The end of the names.
    name_suffix: [u8; 5],
}

pub(crate) fn get_nullifier_prefix(nullifier: Nullifier) -> NullifierPrefix {
    *nullifier
        .0
        .to_bytes()
        .first_chunk()
        .expect("a nullifier is longer than its prefix")
}

/// Returns the zero-value note that the wallet's first transaction spends.
pub(crate) fn derive_first_head_input(account: &Account) -> InputWitness {
    derive_dummy_input(
        &account.viewing_key,
        account.genesis.id(),
        account.shard,
        b"first head",
    )
}

pub(crate) fn derive_head_diversifier(account: &Account) -> Diversifier {
    KeyId::HEAD.derive_diversifier(account, AddressNonce::default())
}

pub(crate) fn derive_head_address(account: &Account) -> Address {
    KeyId::HEAD.derive_address(account, AddressNonce::default())
}

impl Head {
    pub fn derive_first(account: &Account) -> Self {
        let input = derive_first_head_input(account);
        Self {
            nullifier: input
                .note
                .derive_nullifier(account.viewing_key.nullifier_key),
        }
    }

    /// Rule HEAD-2: returns the next head if `opened`, a hit under `tag`, is an output of the
    /// transaction that spent this head. The circuit enforces `rho`, so that takes the spending key.
    pub fn find_successor(
        &self,
        account: &Account,
        tag: TagId,
        opened: &OpenedNote,
    ) -> Option<(Self, HeadMemo)> {
        let memo = HeadMemo::deserialize(&mut opened.memo.as_bytes().as_slice()).ok()?;
        let is_successor = tag.key == KeyId::HEAD
            && opened.diversifier == derive_head_diversifier(account)
            && opened.note.shard == account.shard
            && opened.note.rho
                == derive_rho(account.shard, self.nullifier, memo.output_index.into());
        is_successor.then(|| {
            let nullifier = opened
                .note
                .derive_nullifier(account.viewing_key.nullifier_key);
            (Self { nullifier }, memo)
        })
    }
}

impl HeadMemo {
    /// `spent_notes` are the at most [`MAX_LISTED_NOTE_COUNT`] inputs besides the head and dummies.
    pub fn new(spent_notes: &[Nullifier], output_index: usize, output_count: usize) -> Self {
        let mut memo = Self {
            output_index: output_index as u8,
            output_count: output_count as u8,
            ..Self::default()
        };
        for (index, &nullifier) in spent_notes.iter().enumerate() {
            memo.spent_prefixes[index] = get_nullifier_prefix(nullifier);
        }
        memo
    }

    /// Adds `records`, unless the memo lists more than one note.
    pub fn insert_names(&mut self, records: &NameRecords) {
        if self.list_spent_prefixes().count() <= 1 {
            let (start, suffix) = records.split_at(RECORD_MEMO_RANGE.len());
            self.spent_prefixes.as_flattened_mut()[RECORD_MEMO_RANGE].copy_from_slice(start);
            self.name_suffix.copy_from_slice(suffix);
            self.record_flag = NAME_RECORDS_FLAG;
        }
    }

    /// Returns the bytes of [`Self::insert_names`], or none.
    pub fn read_names(&self) -> Vec<u8> {
        let start = &self.spent_prefixes.as_flattened()[RECORD_MEMO_RANGE];
        match self.record_flag {
            NAME_RECORDS_FLAG => [start, &self.name_suffix].concat(),
            _ => Vec::new(),
        }
    }

    pub fn list_spent_prefixes(&self) -> impl Iterator<Item = NullifierPrefix> {
        let prefix_count = match self.record_flag {
            0 => MAX_LISTED_NOTE_COUNT,
            _ => RECORD_MEMO_RANGE.start / size_of::<NullifierPrefix>(),
        };
        self.spent_prefixes
            .into_iter()
            .take(prefix_count)
            .filter(|prefix| *prefix != NullifierPrefix::default())
    }

    /// `record_memo` is that of a payroll's change, whose record the result keeps.
    pub fn to_memo(&self, record_memo: Option<&Memo>) -> Memo {
        let mut bytes = [0; 64];
        let record_flag = record_memo.map_or(self.record_flag, |_| PAYROLL_RECORD_FLAG);
        (Self {
            record_flag,
            ..*self
        }
        .serialize(&mut bytes.as_mut_slice()))
        .expect("64 bytes fit a memo");
        if let Some(record_memo) = record_memo {
            let record = &mut bytes[RECORD_MEMO_RANGE];
            assert!(
                record.iter().all(|&byte| byte == 0),
                "a payout spends one note"
            );
            record.copy_from_slice(&record_memo.as_bytes()[RECORD_MEMO_RANGE]);
        }
        Memo::from_bytes(bytes)
    }
}
