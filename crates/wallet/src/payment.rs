//! The entries of a wallet's history, and its balance.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use shardnote_protocol::{
    address::{Address, ClearAddress, TextForm},
    amount::Amount,
    chain::NetworkId,
    encryption::{NoteSeed, OpenedNote, OutputRole, SentNote},
    field::FieldElement,
    tag::LookupKey,
    text::{Memo, PaymentId},
    transaction::Effects,
};

use crate::wallet::Account;

/// The number of characters that an abbreviated address keeps at each end.
const ABBREVIATION_END_LENGTH: usize = 16;

/// Defines an enum whose variants have one name in JSON, messages and the database.
macro_rules! define_named_enum {
    ($(#[$doc:meta])* $name:ident { $($(#[$variant_doc:meta])* $variant:ident = $text:literal,)+ }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
        pub enum $name {
            $($(#[$variant_doc])* #[serde(rename = $text)] $variant,)+
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(match self { $(Self::$variant => $text,)+ })
            }
        }
    };
}

define_named_enum! {
    /// How far a payment has come.
    PaymentStatus {
        /// Stored in the wallet, but in no certified block. Its inputs are locked.
        Pending = "pending",
        /// In a certified block of the source shard, but not yet minted or refunded.
        Saved = "saved",
        /// The payee can spend it.
        Settled = "settled",
        /// The root refused it for its destination, and the payer can spend it again.
        Refunded = "refunded",
        /// A certified block shows that it can never be saved. It cost no fee.
        Failed = "failed",
    }
}

define_named_enum! {
    /// Whether money leaves or enters the wallet.
    Direction {
        Incoming = "incoming",
        Outgoing = "outgoing",
        /// Between the wallet's own notes and clear account.
        Internal = "internal",
    }
}

define_named_enum! {
    /// Which balances a payment moves money between.
    PaymentKind {
        Private = "private",
        Clear = "clear",
        Shield = "shield",
        Unshield = "unshield",
        /// Merges or splits the wallet's own notes.
        Sweep = "sweep",
    }
}

define_named_enum! {
    /// What a payment request has received.
    RequestStatus {
        /// An invoice that has received nothing, or a standing request.
        Open = "open",
        /// An invoice that has received less than its amount.
        Underpaid = "underpaid",
        /// An invoice that has received its amount, or anything if it has none.
        Paid = "paid",
        /// An invoice that has received more than its amount.
        Overpaid = "overpaid",
        /// It was open, and payers' wallets now refuse it. A payment in flight can still arrive.
        Expired = "expired",
    }
}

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
    /// The commitment and lookup key (zeros if it has none) of the output of a private payment.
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

/// What the wallet holds, assuming that its pending transactions will be saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Balance {
    pub private: Amount,
    pub clear: Amount,
    /// The wallet's own payments that are pending or saved. Neither other balance includes them.
    pub pending: Amount,
}

impl PaymentStatus {
    /// Tells whether the payment has reached its payee or still can.
    pub fn is_live(self) -> bool {
        matches!(self, Self::Pending | Self::Saved | Self::Settled)
    }
}

impl Payee {
    /// Returns the text form for `network_id`. If `may_need_tag`, a private address is abbreviated
    /// so that it does not parse: a light wallet does not find a payment to its bare address.
    pub fn to_text(&self, network_id: &NetworkId, may_need_tag: bool) -> String {
        match self {
            Self::Private(address) if may_need_tag => {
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
pub(crate) fn derive_payment_id(bytes: &[u8; 32]) -> PaymentId {
    hex::encode(&bytes[..16])
        .parse()
        .expect("32 hexadecimal digits are a payment id")
}

impl Payment {
    /// Returns the pending payment of a note that the wallet received from an output.
    pub(crate) fn from_incoming_note(
        account: &Account,
        opened: &OpenedNote,
        commitment: FieldElement,
        tag: LookupKey,
    ) -> Self {
        let id = derive_payment_id(&commitment.to_bytes());
        let address = (account.viewing_key).derive_address(account.shard, opened.diversifier);
        Self {
            payee: Some(Payee::Private(address)),
            memo: opened.memo.clone(),
            output: Some((commitment, tag)),
            ..Self::new(
                id,
                Direction::Incoming,
                PaymentKind::Private,
                opened.note.value,
            )
        }
    }

    pub(crate) fn new(id: PaymentId, direction: Direction, kind: PaymentKind, amount: u64) -> Self {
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
pub(crate) fn derive_own_payments(
    account: &Account,
    effects: &Effects,
) -> Vec<(Payment, Option<(usize, SentNote)>)> {
    let sent_notes: Vec<_> = (effects.outputs.iter().enumerate())
        .filter_map(|(index, output)| Some((index, output.open_as_payer(&account.viewing_key)?)))
        .collect();
    let id = match sent_notes.first() {
        Some((_, sent)) => sent.record.payment_id.clone(),
        None => derive_payment_id(&effects.compute_id(account.genesis.id()).0),
    };
    let mut payments = Vec::new();
    let mut change_total = 0u64;
    for (index, sent) in sent_notes {
        let value = sent.opened.note.value;
        if sent.record.role != OutputRole::Payment {
            change_total = change_total.saturating_add(value);
            continue;
        }
        let output = &effects.outputs[index].compact;
        let payment = Payment {
            part_index: sent.record.part_index,
            payee: Some(Payee::Private(sent.record.address.clone())),
            memo: sent.opened.memo.clone(),
            output: Some((
                output.commitment,
                output.recover_lookup_key().unwrap_or_default(),
            )),
            seed: Some(sent.record.seed.clone()),
            ..Payment::new(id.clone(), Direction::Outgoing, PaymentKind::Private, value)
        };
        payments.push((payment, Some((index, sent))));
    }
    let create_internal =
        |kind, amount| Payment::new(id.clone(), Direction::Internal, kind, amount);
    let other_payment = match (effects.debit, effects.credit) {
        (None, Some(credit)) if credit.account == account.clear_account => {
            Some(create_internal(PaymentKind::Unshield, credit.amount))
        }
        (_, Some(credit)) => Some(Payment {
            direction: Direction::Outgoing,
            payee: Some(Payee::Clear(ClearAddress {
                shard: account.shard,
                account: credit.account,
            })),
            ..create_internal(PaymentKind::Clear, credit.amount)
        }),
        (Some(_), None) => Some(create_internal(PaymentKind::Shield, change_total)),
        (None, None) => {
            (payments.is_empty()).then(|| create_internal(PaymentKind::Sweep, change_total))
        }
    };
    payments.extend(other_payment.map(|payment| (payment, None)));
    payments.sort_by_key(|(payment, _)| payment.part_index);
    payments[0].0.fee = account.genesis.fee.0;
    payments
}
