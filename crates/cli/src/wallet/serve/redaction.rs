//! What a token without the scope `read` gets: only what its request has supplied, and its status.
//!
//! Both lists name what is shown, so a new key or error stays hidden until it is added.

use serde::Serialize;
use serde_json::{Value, json};
use shardnote_wallet::{ERROR_CODES, ErrorKind, WalletError};
use utoipa::ToSchema;

use super::{extract::Json, tokens::Caller};
use crate::wallet::results::{Failure, PaymentResult};

/// The schemas that hold more than their request, each with the keys that every token gets.
pub(super) const UNRESTRICTED_KEYS: &[(&str, &[&str])] = &[
    ("ClaimLink", &["link"]),
    (
        "FundingSummary",
        &[
            "row_count",
            "total",
            "due_count",
            "due_total",
            "redemption_fees",
            "transaction_count",
            "fees",
            "plan_digest",
        ],
    ),
    (
        "PaymentOutcome",
        &["id", "status", "as_of", "final", "receipt"],
    ),
    (
        "PaymentParts",
        &[
            "id",
            "direction",
            "status",
            "outcome",
            "notice",
            "revision",
            "as_of",
            "final",
        ],
    ),
    (
        "Payroll",
        &[
            "id",
            "payments",
            "total",
            "revision",
            "plan_digest",
            "saves_revision",
            "amends_revision",
            "due_count",
            "due_total",
            "transaction_count",
            "fees",
            "error",
            "error_code",
            "newest_revision",
            "status",
            "as_of",
            "final",
        ],
    ),
    ("Reclamation", &["reclaimed_count", "redeemed_count"]),
    (
        "RefundResult",
        &["id", "status", "repeated", "as_of", "final"],
    ),
];

impl Caller {
    /// Returns the keys of `result` that the token may see. The request has supplied `supplied_keys`.
    pub fn redact_result<T: Serialize + ToSchema>(
        &self,
        result: T,
        supplied_keys: &[&str],
    ) -> Json<Value> {
        let (name, mut value) = (T::name(), json!(result));
        if !self.can_read() {
            let (_, keys) = (UNRESTRICTED_KEYS.iter().find(|(other, _)| *other == name))
                .expect("a redacted schema has a list of keys");
            let object = value.as_object_mut().expect("a result is an object");
            object.retain(|key, _| keys.contains(&&**key) || supplied_keys.contains(&&**key));
        }
        Json(value)
    }
}

/// Tells whether the message of `error` holds nothing about another payment or request.
fn is_message_unrestricted(error: &WalletError) -> bool {
    use WalletError::*;
    match error {
        PaymentIncomplete { cause, .. } | PaymentRefused { cause, .. } => {
            is_message_unrestricted(cause)
        }
        InvalidWages { errors } => errors.iter().all(|row| is_message_unrestricted(&row.cause)),
        AlreadyPaid { .. }
        | AmountMismatch
        | ClaimSpent { .. }
        | EmptyPaymentId
        | InvalidArgument { .. }
        | InvoiceLifetime { .. }
        | LightUnsupported { .. }
        | MissingAmount
        | NoReturnAddress
        | PastExpiry { .. }
        | PaymentCancelled
        | PlanNotApproved { .. }
        | RepeatedInvoice { .. }
        | RepeatedWage { .. }
        | RequestDatedAhead
        | RequestExpired { .. }
        | RequestIdReused
        | ReservedId { .. }
        | TillNeedsScan
        | TillRequest { .. }
        | TotalMismatch
        | ZeroAmount => true,
        _ => !matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Conflict),
    }
}

/// Returns the form of `error` for a token without `read`.
pub(super) fn redact_error(error: &WalletError) -> Failure {
    let failure = Failure::new(error);
    if is_message_unrestricted(error) {
        return failure;
    }
    let code = (ERROR_CODES.iter().find(|code| code.code == error.code()))
        .expect("the table has every code");
    Failure {
        error: format!(
            "{} A token with the scope `read` gets the details.",
            code.meaning
        ),
        payment: (error.unfinished_payment()).map(|(id, state)| PaymentResult::new(id, state)),
        ..failure
    }
}

#[cfg(test)]
mod tests {
    use shardnote_protocol::{amount::Amount, text::PaymentId};
    use shardnote_wallet::{PaymentState, ReviewCause};

    use super::*;

    #[test]
    fn redacted_errors_name_no_other_payment() {
        let (id, amount): (PaymentId, _) = ("marked-77".parse().unwrap(), Amount(7700));
        let repetition = ReviewCause::Repetition {
            id: id.clone(),
            wage_count: 1,
        };
        for error in [
            WalletError::RefundExceedsSale { returnable: amount },
            WalletError::RequestIdPaid {
                received: amount,
                timestamp_ms: 0,
            },
            WalletError::InvoiceAlreadyPaid { id: id.clone() },
            WalletError::ReviewRequired {
                line_number: 1,
                cause: repetition,
            },
            WalletError::TotalRequired {
                line_number: 77,
                cause: "an outlier",
            },
            WalletError::PaymentIncomplete {
                id: "own".parse().unwrap(),
                status: PaymentState::Unknown,
                cause: Box::new(WalletError::UnfinishedPayroll { id: id.clone() }),
            },
        ] {
            let (full, redacted) = (json!(Failure::new(&error)), json!(redact_error(&error)));
            assert!(full.to_string().contains("77"), "{full}");
            assert!(!redacted.to_string().contains("77"), "{redacted}");
            assert_eq!(redacted["error_code"], full["error_code"]);
        }
    }
}
