//! The error codes that the commands and the HTTP API add to the wallet's, and the page that lists all.

use axum::http::StatusCode;
use shardnote_wallet::ErrorKind;

/// Defines a constant for each code, and the rows of the manual.
macro_rules! define_error_codes {
    ($($name:ident = $code:literal $meaning:literal,)+) => {
        $(#[doc = $meaning] pub(super) const $name: &str = $code;)+

        #[cfg(test)]
        const FRONT_END_CODES: &[(&str, &str)] = &[$(($code, $meaning),)+];
    };
}

define_error_codes! {
    API_DATABASE_FAILED = "api_database_failed"
        "HTTP 500: `api.sqlite` cannot be read or written.",
    APPROVAL_REJECTED = "approval_rejected"
        "HTTP 403: the approval `approval_id` of this request was rejected.",
    APPROVAL_REQUIRED = "approval_required"
        "HTTP 403: the request exceeds `--approval-above`. Repeat it after another token has approved `approval_id`.",
    CONFLICT = "conflict"
        "HTTP 409: the name of a token or webhook is taken, or an approval is rejected or has expired.",
    FORBIDDEN = "forbidden"
        "HTTP 403: the token lacks the operation's scope, or would approve its own request.",
    INVALID_REQUEST = "invalid_request"
        "HTTP 400 or 405: the method, a header, the query or the body is invalid.",
    NOT_CONFIRMED = "not_confirmed"
        "The prompt of `send --confirm` was declined. If an earlier command has used the id, `status` is that payment's.",
    NOT_FOUND = "not_found"
        "HTTP 404: the path, token, webhook or approval does not exist.",
    PAYMENT_FAILED = "payment_failed"
        "The transaction expired or lost its inputs, and cost nothing. Repeat the command, or `cancel` its id.",
    PAYMENT_REFUNDED = "payment_refunded"
        "The amount is back in the wallet, without the fee. Repeat the command, or `cancel` its id.",
    TOO_LARGE = "too_large"
        "HTTP 413: the body exceeds its limit.",
    UNAUTHORIZED = "unauthorized"
        "HTTP 401: the bearer token is missing, wrong or revoked.",
    UNAVAILABLE = "unavailable"
        "HTTP 503: too many requests are in progress or wait for approval, or the first sync has not succeeded.",
    WAGES_UNPAID = "wages_unpaid"
        "Wages of the run were refunded or failed. Repeating the payroll pays only those.",
}

/// Returns the HTTP status and the `code` of the wallet's errors of `kind`.
pub(super) fn get_error_class(kind: ErrorKind) -> (StatusCode, &'static str) {
    match kind {
        ErrorKind::InvalidInput => (StatusCode::BAD_REQUEST, INVALID_REQUEST),
        ErrorKind::InsufficientFunds => (StatusCode::PAYMENT_REQUIRED, "insufficient_funds"),
        ErrorKind::ViewOnly => (StatusCode::FORBIDDEN, "view_only"),
        ErrorKind::NotFound => (StatusCode::NOT_FOUND, NOT_FOUND),
        ErrorKind::Conflict => (StatusCode::CONFLICT, CONFLICT),
        ErrorKind::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, UNAVAILABLE),
        ErrorKind::Internal => (StatusCode::INTERNAL_SERVER_ERROR, "internal"),
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, env, fs};

    use shardnote_wallet::ERROR_CODES;

    use super::*;

    const PAGE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/errors.md");
    const UPDATE_VARIABLE: &str = "SHARDNOTE_UPDATE_DOCS";

    fn format_page() -> String {
        let mut page = format!(
            "# Error codes

A wallet command that fails prints `error`, which is for people, and `error_code`, which is for programs. The HTTP API adds the class
as `code`. An error of the class `unavailable` can succeed later with the same id. An error about a payment has its `id` and `status`.

This page is generated from the source: `{UPDATE_VARIABLE}=1 cargo nextest run --release --lib error_codes` writes it.

## The wallet

| `error_code` | HTTP status and class | Meaning |
|---|---|---|
"
        );
        for error in ERROR_CODES {
            let (status, class) = get_error_class(error.kind);
            let (code, status, meaning) = (error.code, status.as_u16(), error.meaning);
            page += &format!("| `{code}` | {status} `{class}` | {meaning} |\n");
        }
        page += "\n## The commands and the HTTP server\n\n| `error_code` | Meaning |\n|---|---|\n";
        for (code, meaning) in FRONT_END_CODES {
            page += &format!("| `{code}` | {meaning} |\n");
        }
        page
    }

    #[test]
    fn page_is_current() {
        if env::var_os(UPDATE_VARIABLE).is_some() {
            fs::write(PAGE_PATH, format_page()).unwrap();
        }
        assert!(
            fs::read_to_string(PAGE_PATH).unwrap() == format_page(),
            "docs/errors.md is outdated; run this test with {UPDATE_VARIABLE}=1"
        );
    }

    #[test]
    fn codes_are_distinct_and_sorted() {
        let wallet_codes: Vec<_> = ERROR_CODES.iter().map(|error| error.code).collect();
        let front_end_codes: Vec<_> = FRONT_END_CODES.iter().map(|(code, _)| *code).collect();
        assert!(wallet_codes.is_sorted() && front_end_codes.is_sorted());
        let codes = [wallet_codes, front_end_codes].concat();
        assert_eq!(BTreeSet::from_iter(&codes).len(), codes.len());
    }
}
