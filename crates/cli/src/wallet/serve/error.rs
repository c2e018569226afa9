//! Every failure is an HTTP status with `{"code", "error", "error_code"}`.

use std::fmt::Display;

use axum::{
    Json,
    extract::rejection::{JsonRejection, PathRejection, QueryRejection},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde_json::json;
use shardnote_wallet::WalletError;

use crate::wallet::{error_codes, messages::remove_rule_ids, results::Failure};

pub(super) struct HttpError {
    status: StatusCode,
    code: &'static str,
    failure: Box<Failure>,
}

impl HttpError {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        Self {
            status,
            code,
            failure: Box::new(Failure {
                error: remove_rule_ids(&message.to_string()),
                error_code: code,
                newest_revision: None,
                payment: None,
            }),
        }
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

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let mut json = json!(self.failure);
        json["code"] = json!(self.code);
        (self.status, Json(json)).into_response()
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
        Self {
            status,
            code,
            failure: Box::new(Failure::new(&error)),
        }
    }
}
