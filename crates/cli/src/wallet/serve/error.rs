//! Every failure is an HTTP status with `{"code", "error"}`.

use std::fmt::Display;

use axum::{
    Json,
    extract::rejection::{JsonRejection, PathRejection, QueryRejection},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde_json::json;
use shardnote_wallet::{PayrollError, WalletError};

pub(super) struct HttpError {
    status: StatusCode,
    code: &'static str,
    message: String,
}

impl HttpError {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        Self {
            status,
            code,
            message: message.to_string(),
        }
    }

    /// Returns a function that attributes an error to the field or header `name`.
    pub fn from_field<E: Display>(name: impl Display) -> impl Fn(E) -> Self {
        move |cause| {
            Self::new(
                StatusCode::BAD_REQUEST,
                "invalid_request",
                format!("{name}: {cause}"),
            )
        }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        (
            self.status,
            Json(json!({ "code": self.code, "error": self.message })),
        )
            .into_response()
    }
}

impl From<JsonRejection> for HttpError {
    fn from(rejection: JsonRejection) -> Self {
        match rejection.status() {
            status @ StatusCode::PAYLOAD_TOO_LARGE => {
                Self::new(status, "too_large", rejection.body_text())
            }
            _ => Self::from_field("body")(rejection.body_text()),
        }
    }
}

impl From<QueryRejection> for HttpError {
    fn from(rejection: QueryRejection) -> Self {
        Self::from_field("query")(rejection.body_text())
    }
}

impl From<PathRejection> for HttpError {
    fn from(rejection: PathRejection) -> Self {
        Self::from_field("path")(rejection.body_text())
    }
}

impl From<WalletError> for HttpError {
    fn from(error: WalletError) -> Self {
        use PayrollError::{AmbiguousRun, InProgress, PaidRowChanged, PaidRowMissing};
        use WalletError::*;
        let (status, code) = match error {
            InsufficientPrivateFunds { .. } => (StatusCode::PAYMENT_REQUIRED, "insufficient_funds"),
            ViewOnly => (StatusCode::FORBIDDEN, "view_only"),
            UnknownPayment | UnknownRequest => (StatusCode::NOT_FOUND, "not_found"),
            PaymentIdReused { .. }
            | RequestIdReused
            | InvoiceAlreadyPaid { .. }
            | PayrollIdReused
            | Payroll(PaidRowChanged { .. } | PaidRowMissing { .. } | AmbiguousRun { .. }) => {
                (StatusCode::CONFLICT, "conflict")
            }
            GatewaysFailed { .. }
            | LightSyncFailed { .. }
            | RestoreIncomplete
            | Stale { .. }
            | NotSynced { .. }
            | ChainBehind { .. }
            | FundsLocked { .. }
            | ReservationLost
            | SweepIncomplete { .. }
            | Payroll(InProgress) => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            ZeroAmount
            | MissingAmount
            | AmountMismatch
            | RequestExpired { .. }
            | InvoiceLifetime { .. }
            | TooManyRequests { .. }
            | EmptyPaymentId
            | UnknownShard { .. }
            | Payroll(_) => (StatusCode::BAD_REQUEST, "invalid_request"),
            _ => (StatusCode::INTERNAL_SERVER_ERROR, "internal"),
        };
        Self::new(status, code, error)
    }
}
