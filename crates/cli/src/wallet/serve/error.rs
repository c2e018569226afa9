//! Every failure is an HTTP status with `{"code", "error", "error_code"}`.

use std::fmt::{self, Display};

use axum::{
    Json,
    extract::rejection::{JsonRejection, PathRejection, QueryRejection},
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::Serialize;
use serde_json::{Value, json};
use shardnote_command::output::Report;
use shardnote_wallet::{ErrorKind, WalletError};
use utoipa::ToSchema;

use super::redaction::redact_error;
use crate::wallet::{
    error_codes,
    messages::remove_rule_ids,
    results::{Failure, PaymentResult, build_report, merge_json},
};

pub(super) struct HttpError {
    status: StatusCode,
    body: Box<ErrorBody>,
    redacted_body: Option<RedactedBody>,
}

/// An extension of a response. It replaces the body for a token without the scope `read`.
#[derive(Clone)]
pub(super) struct RedactedBody(pub Value);

#[derive(Serialize, ToSchema)]
#[schema(as = Error)]
pub(super) struct ErrorBody {
    /// The class of the error.
    code: &'static str,
    /// The approval that the request waits for, or that was rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    approval_id: Option<String>,
    #[serde(flatten)]
    failure: Failure,
}

impl HttpError {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        let failure = Failure {
            error: remove_rule_ids(&message.to_string()),
            error_code: code,
            newest_revision: None,
            payment: None,
        };
        Self::from_failure(status, code, failure)
    }

    fn from_failure(status: StatusCode, code: &'static str, failure: Failure) -> Self {
        let body = Box::new(ErrorBody {
            code,
            approval_id: None,
            failure,
        });
        Self {
            status,
            body,
            redacted_body: None,
        }
    }

    pub fn unauthorized() -> Self {
        let message = "the bearer token is missing, wrong or revoked";
        Self::new(StatusCode::UNAUTHORIZED, error_codes::UNAUTHORIZED, message)
    }

    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, error_codes::NOT_FOUND, message)
    }

    pub fn forbidden(message: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, error_codes::FORBIDDEN, message)
    }

    pub fn conflict(message: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, error_codes::CONFLICT, message)
    }

    pub fn unavailable(message: impl Display) -> Self {
        Self::new(
            StatusCode::SERVICE_UNAVAILABLE,
            error_codes::UNAVAILABLE,
            message,
        )
    }

    /// Tells the client that an earlier request's `payment` may still be made.
    pub fn with_payment(mut self, payment: Option<PaymentResult>) -> Self {
        if let (Some(payment), Some(RedactedBody(body))) = (&payment, &mut self.redacted_body) {
            merge_json(body, payment);
        }
        self.body.failure.payment = payment.or(self.body.failure.payment);
        self
    }

    /// Returns the report of a command that has failed with this error.
    pub fn to_report(&self) -> Report {
        let failure = &self.body.failure;
        build_report(failure, String::new(), Some(failure))
    }

    pub fn with_approval_id(mut self, approval_id: String) -> Self {
        self.body.approval_id = Some(approval_id);
        self
    }

    /// Returns a function that attributes an error to the field or header `name`.
    pub fn from_field<E: Display>(name: impl Display) -> impl Fn(E) -> Self {
        move |cause| {
            Self::new(
                StatusCode::BAD_REQUEST,
                error_codes::INVALID_REQUEST,
                format!("{name}: {cause}"),
            )
        }
    }
}

impl Display for HttpError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.body.failure.error)
    }
}

impl fmt::Debug for HttpError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.body.failure.error_code)
    }
}

impl std::error::Error for HttpError {}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(self.body)).into_response();
        if self.status == StatusCode::UNAUTHORIZED {
            let scheme = HeaderValue::from_static("Bearer");
            (response.headers_mut()).insert(header::WWW_AUTHENTICATE, scheme);
        }
        if let Some(body) = self.redacted_body {
            response.extensions_mut().insert(body);
        }
        response
    }
}

impl From<JsonRejection> for HttpError {
    fn from(rejection: JsonRejection) -> Self {
        match rejection.status() {
            status @ StatusCode::PAYLOAD_TOO_LARGE => {
                Self::new(status, error_codes::TOO_LARGE, rejection.body_text())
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
        let (status, code) = error_codes::get_error_class(error.kind());
        let redacted = Self::from_failure(status, code, redact_error(&error));
        Self {
            redacted_body: Some(RedactedBody(json!(redacted.body))),
            ..Self::from_failure(status, code, Failure::new(&error))
        }
    }
}

impl From<rusqlite::Error> for HttpError {
    fn from(cause: rusqlite::Error) -> Self {
        let (status, class) = error_codes::get_error_class(ErrorKind::Internal);
        let message = format!("cannot use {}: {cause}", super::database::FILE_NAME);
        let mut error = Self::new(status, class, message);
        error.body.failure.error_code = error_codes::API_DATABASE_FAILED;
        error
    }
}
