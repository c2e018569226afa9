//! The statuses and kinds of payments and requests.

use std::{borrow::Cow, fmt};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, Serializer};
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{Object, RefOr, Schema, Type},
};

/// Defines an enum whose variants have one name in JSON, messages and the database.
macro_rules! define_named_enum {
    ($(#[$doc:meta])* $name:ident { $($(#[$variant_doc:meta])* $variant:ident = $text:tt,)+ }) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, ToSchema)]
        $(#[$doc])*
        pub enum $name {
            $($(#[$variant_doc])* #[serde(rename = $text)] $variant,)+
        }

        impl std::str::FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                match text {
                    $($text => Ok(Self::$variant),)+
                    _ => Err(format!("expected one of {}", [$($text),+].join(", "))),
                }
            }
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
    #[schema(as = Status)]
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
        /// The value of untagged notes that a light wallet has spent.
        Recovered = "recovered",
        /// Cancels the payment id in its memo.
        Cancellation = "cancellation",
        /// The clear balance that the genesis gives the account. Only a statement lists it.
        Opening = "opening",
        /// What a shard's treasury has received in fees on one day. Only a statement lists it.
        Fees = "fees",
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
        /// An invoice that has received its amount after its cancellation, or so late that it may have been
        /// reported as unpaid.
        PaidLate = "paid_late",
        /// The payee has withdrawn the invoice. A payer who holds it can still pay it until it expires.
        Cancelled = "cancelled",
    }
}

define_named_enum! {
    /// What a cashier or a customer does about an invoice or its payment (rule REQ-2).
    Outcome {
        /// The payee has the whole amount.
        Paid = "paid",
        /// A payment can still arrive, so paying in another way may pay twice.
        Wait = "wait",
        /// Nothing more will arrive.
        Unpaid = "unpaid",
    }
}

/// What the wallet knows of one payment id. Its JSON form is its text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentState {
    /// A call is selecting funds or proving. Nothing is stored yet.
    Preparing,
    /// The wallet cannot tell whether the payment is stored, or whether a payroll has more wages.
    /// Repeating its id is safe.
    Unknown,
    /// A payroll has unsent wages or due barriers. Another copy may be running it.
    Incomplete,
    /// A payroll has paid a wage that an amendment withdrew. Another amendment must include it.
    Conflict,
    Stored(PaymentStatus),
    /// What is unpaid of the id stays unpaid: no copy of the wallet can pay it (rule CANCEL-1).
    Cancelled,
}

impl PaymentState {
    pub fn outcome(self) -> Outcome {
        match self {
            Self::Stored(PaymentStatus::Settled) => Outcome::Paid,
            Self::Stored(status) if !status.is_live() => Outcome::Unpaid,
            Self::Cancelled => Outcome::Unpaid,
            _ => Outcome::Wait,
        }
    }

    /// Tells whether the ledger prevents any change of the state.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Stored(PaymentStatus::Settled) | Self::Cancelled)
    }
}

impl fmt::Display for PaymentState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Preparing => formatter.pad("preparing"),
            Self::Unknown => formatter.pad("unknown"),
            Self::Incomplete => formatter.pad("incomplete"),
            Self::Conflict => formatter.pad("conflict"),
            Self::Cancelled => formatter.pad("cancelled"),
            Self::Stored(status) => status.fmt(formatter),
        }
    }
}

impl Serialize for PaymentState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl PartialSchema for PaymentState {
    fn schema() -> RefOr<Schema> {
        use PaymentStatus::{Failed, Pending, Refunded, Saved, Settled};
        let states = [
            Self::Preparing,
            Self::Unknown,
            Self::Incomplete,
            Self::Conflict,
            Self::Cancelled,
        ];
        let stored_states = [Pending, Saved, Settled, Refunded, Failed].map(Self::Stored);
        build_enum_schema(states.iter().chain(&stored_states).map(Self::to_string)).into()
    }
}

impl ToSchema for PaymentState {
    fn name() -> Cow<'static, str> {
        "State".into()
    }
}

/// Returns the JSON schema of a string that is one of `names`.
pub(crate) fn build_enum_schema(names: impl IntoIterator<Item = impl Into<String>>) -> Object {
    let names = names.into_iter().map(Into::<String>::into);
    Object::builder()
        .schema_type(Type::String)
        .enum_values(Some(names))
        .build()
}

impl PaymentStatus {
    /// Returns the least advanced of `statuses`, which is the status of a payment with several parts.
    pub fn combine(statuses: impl Iterator<Item = Self> + Clone) -> Option<Self> {
        [
            Self::Pending,
            Self::Saved,
            Self::Failed,
            Self::Refunded,
            Self::Settled,
        ]
        .into_iter()
        .find(|status| statuses.clone().any(|other| other == *status))
    }

    /// Tells whether the payment has reached its payee or still can.
    pub fn is_live(self) -> bool {
        matches!(self, Self::Pending | Self::Saved | Self::Settled)
    }
}
