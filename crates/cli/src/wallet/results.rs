//! The results that the commands and the HTTP API share. The fields are the keys of their JSON.

use serde::Serialize;
use serde_json::json;
use shardnote_command::output::{Report, describe_error, print_progress};
use shardnote_protocol::{amount::Amount, text::PaymentId};
use shardnote_wallet::{
    Balance, PaymentState, PaymentStatus, PayrollPlan, Quote, SyncState, WageResult, Wallet,
    WalletError,
};

use super::messages::get_advice;

/// Why a command or a request failed.
#[derive(Serialize)]
pub(super) struct Failure {
    pub error: String,
    /// See [`WalletError::code`].
    pub error_code: &'static str,
    /// The payment that may still be made.
    #[serde(flatten)]
    pub payment: Option<PaymentResult>,
}

/// How new the wallet's state is.
#[derive(Serialize)]
pub(super) struct SyncResult {
    pub height: u64,
    pub timestamp_ms: u64,
    pub stale: bool,
    #[serde(flatten)]
    pub failure: Option<Failure>,
}

#[derive(Serialize)]
pub(super) struct BalanceResult {
    #[serde(flatten)]
    pub balance: Balance,
    #[serde(flatten)]
    pub sync: SyncResult,
}

#[derive(Serialize)]
pub(super) struct PaymentResult {
    pub id: String,
    pub status: PaymentState,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<Amount>,
}

/// The answer to a lookup of a payment id.
#[derive(Serialize)]
pub(super) struct LookupResult {
    pub id: String,
    pub status: PaymentState,
    pub parts: Vec<PartResult>,
}

#[derive(Serialize)]
pub(super) struct PartResult {
    pub part_index: u32,
    pub to: Option<String>,
    pub amount: Amount,
    pub status: PaymentStatus,
}

#[derive(Serialize)]
pub(super) struct PayrollResult {
    pub id: String,
    pub payments: Vec<WageResult>,
    pub total: Amount,
    pub due_count: usize,
    pub due_total: Amount,
    pub recurring_count: usize,
    #[serde(flatten)]
    pub quote: Quote,
    #[serde(flatten)]
    pub failure: Option<Failure>,
}

impl Failure {
    pub fn new(error: &WalletError) -> Self {
        Self {
            error: error.to_string(),
            error_code: error.code(),
            payment: error
                .unfinished_payment()
                .map(|(id, status)| PaymentResult::new(id, status)),
        }
    }

    /// Turns an error of the wallet into the report of a failed command, and passes others on.
    pub fn report_error(error: anyhow::Error) -> anyhow::Result<Report> {
        let Some(cause) = error.downcast_ref::<WalletError>() else {
            return Err(error);
        };
        let mut failure = Self {
            error: describe_error(&error),
            ..Self::new(cause)
        };
        if let Some(advice) = get_advice(cause) {
            failure.error += &format!("; {advice}");
        }
        let text = failure.payment.as_ref().map(PaymentResult::format_text);
        Ok(build_report(
            &failure,
            text.unwrap_or_default(),
            Some(&failure),
        ))
    }
}

/// Returns a report that exits with 1 if there is a `failure`, which it prints.
pub(super) fn build_report(
    result: &impl Serialize,
    text: String,
    failure: Option<&Failure>,
) -> Report {
    if let Some(failure) = failure {
        print_progress(&format!("error: {}", failure.error));
    }
    Report::new(json!(result), text).with_success(failure.is_none())
}

impl From<SyncState> for SyncResult {
    fn from(state: SyncState) -> Self {
        Self {
            height: state.height,
            timestamp_ms: state.timestamp_ms,
            stale: state.is_stale,
            failure: None,
        }
    }
}

impl BalanceResult {
    pub async fn read(wallet: &Wallet, sync: SyncResult) -> Result<Self, WalletError> {
        Ok(Self {
            balance: wallet.get_balance().await?,
            sync,
        })
    }

    pub fn format_text(&self) -> String {
        let Balance {
            private,
            clear,
            pending,
        } = self.balance;
        format!("private {private:>18}\nclear   {clear:>18}\npending {pending:>18}\n")
    }
}

impl PaymentResult {
    pub fn new(id: &PaymentId, status: PaymentState) -> Self {
        Self {
            id: id.to_string(),
            status,
            amount: None,
        }
    }

    pub fn format_text(&self) -> String {
        format!("Payment {}: {}", self.id, self.status)
    }
}

impl LookupResult {
    pub async fn read(wallet: &Wallet, id: &PaymentId) -> Result<Self, WalletError> {
        let (status, parts) = wallet.read_payment(id).await?;
        let parts = parts.into_iter().map(|part| PartResult {
            part_index: part.part_index,
            to: part
                .payee
                .map(|payee| payee.to_text(wallet.genesis().id(), true)),
            amount: Amount(part.amount),
            status: part.status,
        });
        Ok(Self {
            id: id.to_string(),
            status,
            parts: parts.collect(),
        })
    }
}

impl PayrollResult {
    pub async fn read(wallet: &Wallet, plan: &PayrollPlan) -> Result<Self, WalletError> {
        Ok(Self {
            id: plan.id.to_string(),
            payments: wallet.list_wage_results(plan).await?,
            total: plan.total,
            due_count: plan.due_count,
            due_total: plan.due_total,
            recurring_count: plan.recurring_count,
            quote: plan.quote,
            failure: None,
        })
    }

    /// Sets `failure` unless the run, which ended with `outcome`, has paid every wage.
    pub fn with_outcome(mut self, outcome: Result<(), WalletError>) -> Self {
        let is_unpaid = |result: &&WageResult| !result.status.is_some_and(PaymentStatus::is_live);
        let (cause, error_code) = match (outcome, self.payments.iter().filter(is_unpaid).count()) {
            (Err(error), _) => (error.to_string(), error.code()),
            (Ok(()), 0) => return self,
            (Ok(()), count) => (
                format!("unpaid_count={count} wages were refunded or failed"),
                "wages_unpaid",
            ),
        };
        let error =
            format!("the payroll is incomplete, and repeating it pays only the rest: {cause}");
        self.failure = Some(Failure {
            error,
            error_code,
            payment: None,
        });
        self
    }
}
