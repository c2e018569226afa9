//! Rule LIGHT-7: shows every device the request that a recovered note has paid.
//!
//! No lookup finds such a note, so the transaction that merges it spends no other, and describes it in the
//! memos of two outputs. Every device, the recovering one included, lists the payment from those.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    builder::PlannedOutput,
    encryption::{OpenedNote, Output, OutputRole},
    field::FieldElement,
    keys::Diversifier,
    note::Nullifier,
    text::Memo,
};
use shardnote_wallet_core::{
    account::Account,
    error::Result,
    payment::{Payee, Payment, StatusEvent, derive_payment_id},
    status::{Direction, PaymentKind},
    store::{Store, sql::Blob},
};

use crate::hit::BatchLocation;

/// The part indexes in the payer records of the outputs with the payment's memo and with its [`Origin`].
const MEMO_PART_INDEX: u32 = u32::MAX - 6;
const ORIGIN_PART_INDEX: u32 = u32::MAX - 7;

/// The payment of a request that only trial decryption has found, without its amount.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Credit {
    diversifier: Diversifier,
    memo: Memo,
    origin: Origin,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Origin {
    commitment: FieldElement,
    /// `None` for a receipt.
    height: Option<u64>,
    timestamp_ms: u64,
    save_time_ms: u64,
}

impl Credit {
    pub fn new(account: &Account, opened: &OpenedNote, batch: &BatchLocation) -> Self {
        Self {
            diversifier: opened.diversifier,
            memo: opened.memo.clone(),
            origin: Origin {
                commitment: opened.note.compute_commitment(),
                height: (batch.leaf.source_shard == account.shard).then_some(batch.height),
                timestamp_ms: batch.timestamp_ms,
                save_time_ms: batch.save_time_ms,
            },
        }
    }

    /// Returns the credit of the stored note with `nullifier`, if it has one.
    pub fn read(store: &Store, nullifier: Nullifier) -> Result<Option<Self>> {
        store.sql.query_first_row(
            "SELECT credit FROM light_untagged_notes WHERE nullifier = ?1 AND credit IS NOT NULL",
            &[&Blob(nullifier)],
            |row| row.get_blob(0),
        )
    }

    pub fn plan_outputs(&self, account: &Account) -> Vec<PlannedOutput> {
        let mut origin = [0; size_of::<Memo>()];
        (self.origin.serialize(&mut origin.as_mut_slice())).expect("57 bytes fit a memo");
        let address = account.derive_address(self.diversifier);
        let plan_output = |part_index, memo| PlannedOutput {
            part_index,
            memo,
            ..PlannedOutput::new(address.clone(), 0, OutputRole::Padding)
        };
        vec![
            plan_output(MEMO_PART_INDEX, self.memo.clone()),
            plan_output(ORIGIN_PART_INDEX, Memo::from_bytes(origin)),
        ]
    }

    /// Returns the credit that `outputs` of the wallet's own transaction hold, if any.
    pub fn from_outputs<'a>(
        account: &Account,
        outputs: impl Iterator<Item = &'a Output>,
    ) -> Option<Self> {
        let sent_notes =
            Vec::from_iter(outputs.filter_map(|output| output.open_as_payer(&account.viewing_key)));
        let find_note = |part_index| {
            let expected = (OutputRole::Padding, part_index);
            (sent_notes.iter())
                .find(|sent| (sent.record.role, sent.record.part_index) == expected)
                .map(|sent| &sent.opened)
        };
        let (opened, origin) = (find_note(MEMO_PART_INDEX)?, find_note(ORIGIN_PART_INDEX)?);
        Some(Self {
            diversifier: opened.diversifier,
            memo: opened.memo.clone(),
            origin: Origin::deserialize(&mut origin.memo.as_bytes().as_slice()).ok()?,
        })
    }

    /// Adds the entry that a hit of the note, whose value is `amount`, would have added.
    pub fn insert_payment(self, store: &Store, amount: u64) -> Result<()> {
        let (account, origin) = (store.account, self.origin);
        let id = derive_payment_id(&origin.commitment.to_bytes());
        let mut payment = Payment {
            payee: Some(Payee::Private(account.derive_address(self.diversifier))),
            memo: self.memo,
            output: Some((origin.commitment, Default::default())),
            ..Payment::new(id, Direction::Incoming, PaymentKind::Private, amount)
        };
        let event = StatusEvent::Saved {
            height: origin.height,
            timestamp_ms: origin.timestamp_ms,
        };
        payment.apply_event(account.shard, event);
        store.write_save_time(origin.commitment, origin.save_time_ms)?;
        store.insert_payment(&payment, None, None)
    }
}
