//! A second token's approval of what exceeds `--approval-above`.
//!
//! 1. The limit applies to the sum of what all tokens spend without approval in any 24 hours, so
//!    splitting a payment gains nothing.
//! 2. A charge against the limit, and an approval, belong to one path, id and list of payees. The
//!    wallet pays an id once, so a repetition needs no second charge and cannot pay twice.
//! 3. A request is judged before it starts, and again before each of its transactions is stored. Only
//!    the later check charges the limit, durably. So a refused payment uses none of it, and a
//!    rejection or a revocation stops a request in progress.

mod lost_charges;
mod store;
#[cfg(test)]
mod tests;

use std::sync::{Arc, Mutex};

use axum::{
    extract::FromRequestParts,
    http::{StatusCode, request::Parts},
};
use serde::{Deserialize, Serialize};
use shardnote_protocol::{amount::Amount, text::PaymentId, transaction::Transaction};
use shardnote_wallet::{PaymentOptions, PaymentState, WalletError};
use utoipa::ToSchema;

use self::store::{Stage, Terms, Verdict};
pub(super) use self::{
    lost_charges::restore_lost_charges,
    store::{
        Approval, ApprovalStatus, decide_approval, expire_approvals, list_approvals, read_approval,
    },
};
use super::{
    database::{Database, get_time_ms},
    error::HttpError,
    service::Service,
    tokens::{Caller, Scope},
};
use crate::wallet::{error_codes, results::PaymentResult};

/// The argument of a handler that spends. The handler calls [`Self::authorize_spending`] after
/// its checks, and before its first call that can make a transaction.
pub(super) struct Spender {
    service: Service,
    pub caller: Caller,
    path: String,
}

/// A request that may start. It makes its transactions with [`Self::guard_options`].
#[must_use]
#[derive(Clone)]
pub(super) struct Authorization(Arc<AuthorizationState>);

struct AuthorizationState {
    database: Database,
    caller: Caller,
    /// `None` if the server has no limit.
    terms: Option<(Terms, Amount)>,
    /// Why the guard has refused a transaction.
    refusal: Mutex<Option<HttpError>>,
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
    ) -> Result<Authorization, HttpError> {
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
        let mut terms = None;
        if let Some(limit) = *approval_limit {
            terms = Some((Terms::new(describe_spending.await?, &self.path)?, limit));
            restore_lost_charges(&self.service).await?;
        }
        let authorization = Authorization(Arc::new(AuthorizationState {
            database: database.clone(),
            caller: self.caller.clone(),
            terms,
            refusal: Mutex::default(),
        }));
        authorization.run_check(Stage::Admission).await?;
        Ok(authorization)
    }
}

impl Authorization {
    /// Returns `options` with a guard that judges and charges each transaction.
    pub fn guard_options(&self, options: &PaymentOptions) -> PaymentOptions {
        let state = Arc::clone(&self.0);
        let guard = move |transaction: &Transaction| match state
            .check_spending(Stage::Execution, Some(transaction))
        {
            Ok(()) => true,
            Err(refusal) => {
                *state.refusal.lock().expect("no holder panics") = Some(refusal);
                false
            }
        };
        PaymentOptions {
            submission_guard: Some(Arc::new(guard)),
            ..options.clone()
        }
    }

    /// Judges and charges a request that spends without a transaction.
    pub async fn charge_spending(&self) -> Result<(), HttpError> {
        self.run_check(Stage::Execution).await
    }

    /// Returns the guard's refusal, if that has caused `error`.
    pub fn take_refusal(&self, error: &WalletError) -> Option<HttpError> {
        let refusal = self.0.refusal.lock().expect("no holder panics").take()?;
        // The refused transaction is not stored, but earlier ones of a payroll may be.
        let payment = (error.unfinished_payment())
            .filter(|&(_, state)| state != PaymentState::Unknown)
            .map(|(id, state)| PaymentResult::new(id, state));
        Some(refusal.with_payment(payment))
    }

    /// Converts the `result` of a call with [`Self::guard_options`].
    pub fn convert_result<T>(&self, result: Result<T, WalletError>) -> Result<T, HttpError> {
        result.map_err(|error| self.take_refusal(&error).unwrap_or_else(|| error.into()))
    }

    async fn run_check(&self, stage: Stage) -> Result<(), HttpError> {
        let state = Arc::clone(&self.0);
        let check = tokio::task::spawn_blocking(move || state.check_spending(stage, None));
        check.await.expect("no check panics")
    }
}

impl AuthorizationState {
    /// `spending_transaction` is the one that the wallet is about to store, if any.
    fn check_spending(
        &self,
        stage: Stage,
        spending_transaction: Option<&Transaction>,
    ) -> Result<(), HttpError> {
        let verdict = self.database.run_blocking_transaction(|transaction| {
            self.caller.check_not_revoked(transaction)?;
            let Some((terms, limit)) = &self.terms else {
                return Ok(None);
            };
            let (caller, now_ms) = (&self.caller, get_time_ms());
            let verdict = store::judge_spending(transaction, terms, caller, *limit, stage, now_ms)?;
            if let (Verdict::Allowed, Some(allowed)) = (&verdict, spending_transaction) {
                lost_charges::record_judged_outputs(transaction, allowed, now_ms)?;
            }
            Ok(Some((verdict, *limit)))
        });
        let Some((verdict, limit)) = verdict? else {
            return Ok(());
        };
        let (code, message, approval_id) = match verdict {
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
