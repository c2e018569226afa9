//! The entries of a wallet's history, how their status changes, and the balance.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use shardnote_protocol::{
    address::{Address, ClearAddress, TextForm},
    amount::Amount,
    builder::TransactionPlan,
    chain::{NetworkId, ShardId},
    digest::Digest,
    encryption::{CompactOutput, NoteSeed, OpenedNote, OutputRole, SentNote},
    field::FieldElement,
    settlement::{Leaf, Spender},
    tag::LookupKey,
    text::{Memo, PaymentId},
    transaction::Effects,
};
use utoipa::ToSchema;

use crate::{
    account::Account,
    revision::PayrollRecord,
    status::{Direction, PaymentKind, PaymentStatus},
};

/// The number of bytes that a derived payment id encodes.
const DERIVED_ID_LENGTH: usize = 16;

/// The number of characters that an abbreviated address keeps at each end.
const ABBREVIATION_END_LENGTH: usize = 16;

/// A single payment has the part index 0, so the history shows which payments are wages.
pub const FIRST_WAGE_PART_INDEX: u32 = 1;
/// The part index in the payer records of the split that opens a payroll's lanes (rule LOCK-2).
pub const OPENING_PART_INDEX: u32 = u32::MAX;
/// The part index in the payer record of the output that cancels its payment id (rule CANCEL-1).
pub const CANCELLATION_PART_INDEX: u32 = u32::MAX - 1;

/// The address that a payment pays; for an incoming one, an address of this wallet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Payee {
    Private(Address),
    Clear(ClearAddress),
}

/// One entry of the history. Unless it is pending or failed, a restore recovers every field.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    /// The payer's id for the wallet's own payments, except clear transfers, which carry none.
    /// Otherwise it is derived from the commitment or the transaction id.
    pub id: PaymentId,
    /// Distinguishes the payments of one `id`.
    pub part_index: u32,
    pub direction: Direction,
    pub kind: PaymentKind,
    pub status: PaymentStatus,
    /// In minor units, without the fee.
    pub amount: u64,
    /// The fee of a transaction is attributed to its payment with the lowest `part_index`.
    pub fee: u64,
    /// `None` for an internal payment.
    pub payee: Option<Payee>,
    pub memo: Memo,
    /// The commitment and lookup key of the output of a private payment. Only the lookup keys of
    /// outgoing payments are used (rule TAG-2).
    pub output: Option<(FieldElement, LookupKey)>,
    /// The seed of the output of an outgoing private payment, which a disclosure reveals.
    pub seed: Option<NoteSeed>,
    /// The block of the wallet's shard that saved or minted the payment.
    pub height: Option<u64>,
    /// The timestamp of that block, or of the anchor if there is none.
    pub timestamp_ms: u64,
    /// The epoch that decided the batch of an outgoing private payment.
    pub sealed_epoch: Option<u64>,
}

shardnote_protocol::impl_redacted_debug!(Payment);

/// A certified fact about a payment.
#[derive(Clone, Copy)]
pub enum StatusEvent {
    /// A block of the home shard holds its transaction, or has minted it.
    Saved {
        height: Option<u64>,
        timestamp_ms: u64,
    },
    /// The root gave its batch `leaf` in `epoch`, which the home shard has minted.
    Decided { leaf: Leaf, epoch: u64 },
    /// Its destination has reported the mint of `epoch`.
    Minted { epoch: u64 },
    /// Its anchor has expired, or another transaction has spent one of its inputs.
    Invalidated,
}

/// What the wallet holds, assuming that its pending transactions will be saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = Balances)]
pub struct Balance {
    pub private: Amount,
    pub clear: Amount,
    /// The wallet's own payments that are pending or saved. Neither other balance includes them.
    pub pending: Amount,
}

impl Payee {
    /// Returns the text form for `network_id`. If `may_need_tag`, a private address is abbreviated
    /// so that it does not parse: a light wallet does not find a payment to its bare address.
    pub fn to_text(&self, network_id: &NetworkId, may_need_tag: bool) -> String {
        match self {
            Self::Private(address) if may_need_tag || address.diversifier.is_light() => {
                let text = address.to_text(network_id);
                let suffix_index = text.len() - ABBREVIATION_END_LENGTH;
                format!(
                    "{}...{}",
                    &text[..ABBREVIATION_END_LENGTH],
                    &text[suffix_index..]
                )
            }
            Self::Private(address) => address.to_text(network_id),
            Self::Clear(address) => address.to_text(network_id),
        }
    }
}

/// Returns the id that consists of the first 16 of `bytes` in hexadecimal.
pub fn derive_payment_id(bytes: &[u8; 32]) -> PaymentId {
    hex::encode(&bytes[..DERIVED_ID_LENGTH])
        .parse()
        .expect("32 hexadecimal digits are a payment id")
}

/// Tells whether `id` has the form of the results of [`derive_payment_id`].
pub(crate) fn is_derived_id(id: &PaymentId) -> bool {
    hex::decode(id.to_string()).is_ok_and(|bytes| bytes.len() == DERIVED_ID_LENGTH)
}

/// Returns the lowest part index above those that `attempts` of one payroll keep (rule LOCK-4).
pub fn find_next_part_index(attempts: &[Payment]) -> u32 {
    let attempts = attempts
        .iter()
        .filter(|attempt| attempt.status != PaymentStatus::Failed);
    attempts
        .map(|attempt| attempt.part_index + 1)
        .fold(FIRST_WAGE_PART_INDEX, u32::max)
}

/// Tells whether `sent` is an output of the split that opens a payroll's lanes.
pub fn is_opening_output(sent: &SentNote) -> bool {
    sent.record.role != OutputRole::Payment && sent.record.part_index == OPENING_PART_INDEX
}

/// Returns the id under which the history lists a transaction of `payroll_id` that has `record` and no
/// wage. The parts of a payroll's own id are wages only.
fn derive_record_id(payroll_id: &PaymentId, record: &PayrollRecord) -> PaymentId {
    derive_payment_id(&Digest::from_value("shardnote 3 payroll record id", &(payroll_id, record)).0)
}

/// Returns the id under which the history will list `plan`, whose change holds `record`.
pub fn derive_history_id(plan: &TransactionPlan, record: Option<PayrollRecord>) -> PaymentId {
    let has_wage = (plan.outputs.iter()).any(|output| output.role == OutputRole::Payment);
    match record {
        Some(record) if !has_wage => derive_record_id(&plan.payment_id, &record),
        _ => plan.payment_id.clone(),
    }
}

/// Returns the id under which the history lists an opening of release 0.3.0 or earlier.
pub fn derive_opening_id(payroll_id: &PaymentId) -> PaymentId {
    derive_payment_id(&Digest::from_value("shardnote 1 payroll opening id", payroll_id).0)
}

/// Returns the id under which the history lists the cancellation of `id`.
pub fn derive_cancellation_id(id: &PaymentId) -> PaymentId {
    derive_payment_id(&Digest::from_value("shardnote 3 cancellation id", id).0)
}

impl Payment {
    /// Returns the pending entry of the transaction that cancels `id`. Its memo is that id.
    fn from_cancelled_id(id: &PaymentId) -> Self {
        let get_byte = |index| id.as_bytes().get(index).copied().unwrap_or(0);
        Self {
            memo: Memo::from_bytes(std::array::from_fn(get_byte)),
            ..Self::new(
                derive_cancellation_id(id),
                Direction::Internal,
                PaymentKind::Cancellation,
                0,
            )
        }
    }

    /// Returns the id that this entry cancels, if it is a cancellation.
    pub fn cancelled_id(&self) -> Option<PaymentId> {
        let bytes = self.memo.as_bytes().first_chunk()?;
        (self.kind == PaymentKind::Cancellation).then(|| PaymentId::from_bytes(*bytes))
    }

    /// The only function that changes a status. It ignores an event that is repeated or out of order.
    pub fn apply_event(&mut self, home_shard: ShardId, event: StatusEvent) {
        use PaymentStatus::{Failed, Pending, Refunded, Saved, Settled};
        let destination = self.address().map_or(home_shard, |address| address.shard);
        self.status = match (self.status, event) {
            (
                Pending,
                StatusEvent::Saved {
                    height,
                    timestamp_ms,
                },
            ) => {
                (self.height, self.timestamp_ms) = (height, timestamp_ms);
                if destination == home_shard {
                    Settled
                } else {
                    Saved
                }
            }
            (Pending, StatusEvent::Invalidated) => {
                self.fee = 0;
                Failed
            }
            (Saved | Settled, StatusEvent::Decided { leaf, epoch })
                if self.sealed_epoch.is_none() =>
            {
                self.sealed_epoch = Some(epoch);
                match leaf.get_spender(destination) {
                    Some((_, Spender::RefundOwner)) => Refunded,
                    _ => self.status,
                }
            }
            (Saved, StatusEvent::Minted { epoch })
                if self
                    .sealed_epoch
                    .is_some_and(|sealed_epoch| sealed_epoch <= epoch) =>
            {
                Settled
            }
            (status, _) => status,
        };
    }

    /// Tells whether this is a part of a payroll.
    pub fn is_wage(&self) -> bool {
        self.part_index >= FIRST_WAGE_PART_INDEX
    }

    /// Tells whether this attempt has no value, and records that its refunded wage was paid otherwise.
    pub fn is_paid_otherwise(&self) -> bool {
        self.amount == 0 && self.is_wage()
    }

    /// Returns the address that a private payment pays.
    pub fn address(&self) -> Option<&Address> {
        match &self.payee {
            Some(Payee::Private(address)) => Some(address),
            _ => None,
        }
    }

    /// Returns the pending payment of an output with the role `Payment` that the wallet created.
    pub fn from_sent_note(sent: &SentNote, output: &CompactOutput) -> Self {
        let (record, lookup_key) = (
            &sent.record,
            output.recover_lookup_key().unwrap_or_default(),
        );
        Self {
            part_index: record.part_index,
            payee: Some(Payee::Private(record.address.clone())),
            memo: sent.opened.memo.split_reference().0,
            output: Some((output.commitment, lookup_key)),
            seed: Some(record.seed.clone()),
            ..Self::new(
                record.payment_id.clone(),
                Direction::Outgoing,
                PaymentKind::Private,
                sent.opened.note.value,
            )
        }
    }

    /// Returns the pending payment of a note that the wallet received from an output.
    pub fn from_incoming_note(
        account: &Account,
        opened: &OpenedNote,
        commitment: FieldElement,
    ) -> Self {
        let id = derive_payment_id(&commitment.to_bytes());
        let address = account.derive_address(opened.diversifier);
        Self {
            payee: Some(Payee::Private(address)),
            memo: opened.memo.split_reference().0,
            output: Some((commitment, LookupKey::default())),
            ..Self::new(
                id,
                Direction::Incoming,
                PaymentKind::Private,
                opened.note.value,
            )
        }
    }

    /// Returns a pending payment without a payee.
    pub fn new(id: PaymentId, direction: Direction, kind: PaymentKind, amount: u64) -> Self {
        Self {
            id,
            part_index: 0,
            direction,
            kind,
            status: PaymentStatus::Pending,
            amount,
            fee: 0,
            payee: None,
            memo: Memo::default(),
            output: None,
            seed: None,
            height: None,
            timestamp_ms: 0,
            sealed_epoch: None,
        }
    }
}

/// Returns the pending payments of one of the wallet's own transactions, each with the index of
/// its output, if it has one. It reads only what the ledger holds, so a restore gets the same.
pub fn derive_own_payments(
    account: &Account,
    effects: &Effects,
) -> Vec<(Payment, Option<(usize, SentNote)>)> {
    let sent_notes: Vec<_> = (effects.outputs.iter().enumerate())
        .filter_map(|(index, output)| Some((index, output.open_as_payer(&account.viewing_key)?)))
        .collect();
    let record = (sent_notes.iter()).find_map(|(_, sent)| PayrollRecord::from_sent_note(sent));
    let id = match sent_notes.first() {
        Some((_, sent)) if let Some(record) = &record => {
            derive_record_id(&sent.record.payment_id, record)
        }
        Some((_, sent)) if is_opening_output(sent) => derive_opening_id(&sent.record.payment_id),
        Some((_, sent)) => sent.record.payment_id.clone(),
        None => derive_payment_id(&effects.compute_id(account.genesis.id()).0),
    };
    let is_cancellation = sent_notes.iter().any(|(_, sent)| {
        sent.record.role != OutputRole::Payment && sent.record.part_index == CANCELLATION_PART_INDEX
    });
    let mut payments = Vec::new();
    let mut change_total = 0u64;
    for (index, sent) in sent_notes {
        let value = sent.opened.note.value;
        if sent.record.role != OutputRole::Payment {
            change_total = change_total.saturating_add(value);
            continue;
        }
        let payment = Payment::from_sent_note(&sent, &effects.outputs[index].compact);
        payments.push((payment, Some((index, sent))));
    }
    let create_internal =
        |kind, amount| Payment::new(id.clone(), Direction::Internal, kind, amount);
    let other_payment = match (effects.debit, effects.credit) {
        (None, Some(credit)) if credit.account == account.clear_account => {
            Some(create_internal(PaymentKind::Unshield, credit.amount))
        }
        (debit, Some(credit)) => Some(Payment {
            direction: Direction::Outgoing,
            payee: Some(Payee::Clear(ClearAddress {
                shard: account.shard,
                account: credit.account,
            })),
            ..create_internal(
                debit.map_or(PaymentKind::Unshield, |_| PaymentKind::Clear),
                credit.amount,
            )
        }),
        (Some(_), None) => Some(create_internal(PaymentKind::Shield, change_total)),
        (None, None) if is_cancellation => Some(Payment::from_cancelled_id(&id)),
        (None, None) => {
            (payments.is_empty()).then(|| create_internal(PaymentKind::Sweep, change_total))
        }
    };
    payments.extend(other_payment.map(|payment| (payment, None)));
    payments.sort_by_key(|(payment, _)| payment.part_index);
    payments[0].0.fee = account.genesis.fee.0;
    payments
}
