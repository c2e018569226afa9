//! A second token's approval of what exceeds `--approval-above`.
//!
//! 1. The limit applies to the sum of what all tokens spend without approval in any 24 hours, so
//!    splitting a payment gains nothing.
//! 2. A charge against the limit, and an approval, belong to one path, id and list of payees. The
//!    wallet pays an id once, so a repetition needs no second charge and cannot pay twice.
//! 3. The charge is durable before anything is spent.

mod store;
#[cfg(test)]
mod tests;

use axum::{
    extract::FromRequestParts,
    http::{StatusCode, request::Parts},
};
use serde::{Deserialize, Serialize};
use shardnote_protocol::{amount::Amount, text::PaymentId};
use shardnote_wallet::WalletError;
use utoipa::ToSchema;

use self::store::Verdict;
pub(super) use self::store::{
    Approval, ApprovalStatus, decide_approval, expire_approvals, list_approvals, read_approval,
};
use super::{
    database::get_time_ms,
    error::HttpError,
    service::Service,
    tokens::{Caller, Scope},
};
use crate::wallet::error_codes;

/// The argument of a handler that spends. The handler calls [`Self::authorize_spending`] after
/// its checks, and before its first call that can make a transaction.
pub(super) struct Spender {
    service: Service,
    caller: Caller,
    path: String,
}

/// What one request spends.
pub(super) struct Spending {
    /// The wallet must pay it at most once.
    pub id: PaymentId,
    /// What the request can still pay to others. It is zero once the id is paid.
    pub due_amount: Amount,
    /// They count only if they exceed `due_amount`, which bounds what requests can waste in fees.
    pub fees: Amount,
    /// The amount can change until the proof is made, so no limit covers it.
    pub is_whole_balance: bool,
    /// What the approver sees. A repetition must have the same, in any order.
    pub payees: Vec<SpendingPayee>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[schema(as = ApprovalPayee)]
pub struct SpendingPayee {
    pub to: String,
    pub amount: Amount,
    pub memo: String,
}

impl FromRequestParts<Service> for Spender {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, service: &Service) -> Result<Self, HttpError> {
        let caller =
            (parts.extensions.get::<Caller>().cloned()).expect("a route with a scope has a caller");
        Ok(Self {
            service: service.clone(),
            caller,
            path: parts.uri.path().into(),
        })
    }
}

impl Spender {
    /// Returns once the caller may spend what `describe_spending` returns. That is awaited only
    /// if the server has a limit.
    pub async fn authorize_spending(
        &self,
        describe_spending: impl Future<Output = Result<Spending, HttpError>>,
    ) -> Result<(), HttpError> {
        self.caller.check_scopes(&[Scope::Spend])?;
        let Service {
            wallet,
            database,
            approval_limit,
            ..
        } = &self.service;
        if wallet.is_till() {
            return Err(WalletError::TillRestricted.into());
        }
        if wallet.is_view_only() {
            return Err(WalletError::ViewOnly.into());
        }
        let Some(limit) = *approval_limit else {
            return Ok(());
        };
        let (spending, caller, path) = (
            describe_spending.await?,
            self.caller.clone(),
            self.path.clone(),
        );
        let verdict = database.run_transaction(move |transaction| {
            store::judge_spending(transaction, spending, &path, &caller, limit, get_time_ms())
        });
        let (code, message, approval_id) = match verdict.await? {
            Verdict::Allowed => return Ok(()),
            Verdict::Pending(approval_id) => (
                error_codes::APPROVAL_REQUIRED,
                format!(
                    "without an approval, the API spends at most {limit} in 24 hours, and never the whole balance; repeat this request after another token has called POST /v1/approvals/{approval_id}/approve"
                ),
                approval_id,
            ),
            Verdict::Rejected(approval_id) => (
                error_codes::APPROVAL_REJECTED,
                "the approval of this request was rejected".into(),
                approval_id,
            ),
        };
        Err(HttpError::new(StatusCode::FORBIDDEN, code, message).with_approval_id(approval_id))
    }
}
