//! Why a payroll or a set of claim codes needs a person's approval.

use serde::Serialize;
use shardnote_protocol::text::PaymentId;
use utoipa::ToSchema;

/// The finding that only an approval confirms.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReviewCause {
    #[error("the employee has a new address")]
    ChangedAddress,
    #[error("the address was not checked, because {0}")]
    Unchecked(UncheckedCause),
    #[error("payroll \"{id}\" has paid {wage_count} of these wages, and this id pays them again")]
    Repetition { id: PaymentId, wage_count: usize },
    #[error(
        "the set \"{id}\" has funded these references with the same amounts, and this id funds them again"
    )]
    ClaimRepetition { id: String },
    #[error("a wallet that has moved to this one may have funded these references")]
    ClaimsOfPredecessor,
}

/// Why a review cannot tell whether the address of a wage has changed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum UncheckedCause {
    #[error("this directory lacks the names or numbers of an earlier payroll's employees")]
    EarlierNamesUnknown,
    #[error("the column that tells the employees apart has an unknown header")]
    UnreadColumn,
    #[error("no name or number tells the employees apart, and a wage may have moved")]
    NoNames,
    #[error("earlier payrolls have paid these addresses under other names or numbers")]
    NamesDiffer,
    #[error("the row may replace an unsent wage of the newest revision at another address")]
    UnsentWage,
    #[error("the earlier payrolls are in a wallet that has moved to this one")]
    WalletMoved,
    #[error("a later payroll has not paid this address, and may have paid its employee at another")]
    LaterPayroll,
}
