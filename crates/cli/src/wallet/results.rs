//! The results that the commands and the HTTP API share. The fields are the keys of their JSON.

use std::collections::HashSet;

use serde::Serialize;
use serde_json::{Value, json};
use shardnote_command::output::{Report, describe_error, print_progress};
use shardnote_protocol::{amount::Amount, text::PaymentId};
use shardnote_wallet::{
    Balance, Direction, ErrorKind, Finality, Outcome, Payment, PaymentOutcome, PaymentState,
    PaymentStatus, PayrollPlan, PayrollReview, PayrollRevision, PlanDigest, Quote, ReceiptNumber,
    SyncState, UnpaidWage, WageResult, Wallet, WalletError,
};
use utoipa::ToSchema;

use super::{
    error_codes,
    messages::{UNUSED_ID_NOTICE, get_advice, remove_rule_ids},
};

/// Why a command or a request failed.
#[derive(Serialize, ToSchema)]
pub(super) struct Failure {
    pub error: String,
    /// The cause. docs/errors.md lists all.
    pub error_code: &'static str,
    /// For `payroll_changed`, the newest revision.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub newest_revision: Option<u32>,
    /// The payment that the error is about. Its `status` tells whether it may still be made.
    #[serde(flatten)]
    pub payment: Option<PaymentResult>,
}

/// How new the wallet's state is, and what needs its user's attention.
#[derive(Serialize, ToSchema)]
pub(super) struct SyncResult {
    pub height: u64,
    /// Equals `height`.
    pub as_of: u64,
    pub timestamp_ms: u64,
    pub stale: bool,
    /// The chains that delay payments between the wallet's shard and the others.
    pub lagging_chains: Vec<String>,
    pub unpaid_wages: Vec<UnpaidWage>,
    #[serde(skip)]
    pub has_moved: bool,
    /// Only a command has one.
    #[serde(flatten)]
    #[schema(ignore)]
    pub failure: Option<Failure>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct BalanceResult {
    #[serde(flatten)]
    pub balance: Balance,
    #[serde(flatten)]
    pub sync: SyncResult,
}

#[derive(Serialize, ToSchema)]
#[schema(as = PaymentOutcome)]
pub(super) struct PaymentResult {
    pub id: String,
    pub status: PaymentState,
    /// `None` after an error, which may have come before the wallet read a block.
    pub as_of: Option<u64>,
    #[serde(rename = "final")]
    pub is_final: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<ReceiptNumber>,
}

/// The answer to a lookup of a payment id.
#[derive(Serialize, ToSchema)]
#[schema(as = PaymentParts)]
pub(super) struct LookupResult {
    pub id: String,
    /// Always `outgoing`: the answer covers no request and no incoming payment with the same id.
    pub direction: Direction,
    pub status: PaymentState,
    pub outcome: Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub notice: Option<&'static str>,
    /// Only a payroll has one.
    #[serde(flatten)]
    pub revision: Option<PayrollRevision>,
    #[serde(flatten)]
    pub finality: Finality,
    pub parts: Vec<PartResult>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = PaymentPart)]
pub(super) struct PartResult {
    pub part_index: u32,
    pub to: Option<String>,
    pub amount: Amount,
    pub status: PaymentStatus,
    pub receipt: Option<ReceiptNumber>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Payroll)]
pub(super) struct PayrollResult {
    pub id: String,
    pub payments: Vec<WageResult>,
    pub total: Amount,
    /// `None` after a run that has not saved it.
    pub revision: Option<u32>,
    #[serde(skip)]
    is_revision_saved: bool,
    pub plan_digest: PlanDigest,
    pub saves_revision: bool,
    pub amends_revision: Option<u32>,
    #[serde(skip)]
    pub previous_wage_count: Option<usize>,
    pub due_count: usize,
    pub due_total: Amount,
    pub recurring_count: usize,
    pub review: PayrollReview,
    /// The refunded wages that are not among `payments`.
    pub unpaid_wages: Vec<UnpaidWage>,
    #[serde(flatten)]
    pub quote: Quote,
    #[serde(flatten)]
    pub failure: Option<Failure>,
    /// It follows `failure`, whose keys it replaces. A payroll that can run is not final.
    #[serde(flatten)]
    pub finality: Finality,
}

/// Adds to `message` what the user needs of `cause` and its own message may not hold.
fn format_error_message(message: &str, cause: &WalletError) -> String {
    let message = remove_rule_ids(message);
    match cause.root_cause() {
        WalletError::RequestIdPaid { received, .. } => {
            format!("{message}, with received={received}")
        }
        WalletError::RefundExceedsSale { returnable } => {
            format!("{message}; returnable={returnable} is left")
        }
        _ => message,
    }
}

impl Failure {
    pub fn new(error: &WalletError) -> Self {
        Self {
            error: format_error_message(&error.to_string(), error),
            error_code: error.code(),
            newest_revision: match error {
                WalletError::PayrollChanged { revision, .. } => Some(*revision),
                _ => None,
            },
            payment: error
                .cited_payment()
                .map(|(id, status)| PaymentResult::new(id, status)),
        }
    }

    /// Turns an error of the wallet into the report of a failed command, and passes others on.
    pub fn report_error(error: anyhow::Error, has_allow_delay: bool) -> anyhow::Result<Report> {
        let message = describe_error(&error);
        let Some(cause) = error.downcast_ref::<WalletError>() else {
            anyhow::bail!(remove_rule_ids(&message));
        };
        let mut failure = Self {
            error: format_error_message(&message, cause),
            ..Self::new(cause)
        };
        if let Some(advice) = get_advice(cause, has_allow_delay) {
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

impl SyncResult {
    /// Fails with the sync's failure in place of "not found", which only a current history shows.
    pub fn report_lookup_error(&self, error: WalletError) -> anyhow::Result<Report> {
        match &self.failure {
            Some(failure)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Unavailable) =>
            {
                Ok(build_report(self, String::new(), Some(failure)))
            }
            _ => Err(error.into()),
        }
    }

    pub fn state(&self) -> SyncState {
        SyncState {
            height: self.height,
            timestamp_ms: self.timestamp_ms,
            is_stale: self.stale,
        }
    }

    pub async fn read(wallet: &Wallet, state: SyncState) -> Result<Self, WalletError> {
        let lags = wallet.list_lagging_chains(vec![wallet.shard()]).await?;
        Ok(Self {
            height: state.height,
            as_of: state.height,
            timestamp_ms: state.timestamp_ms,
            stale: state.is_stale,
            lagging_chains: lags.iter().map(|lag| lag.chain.to_string()).collect(),
            unpaid_wages: wallet.list_unpaid_wages().await?,
            has_moved: wallet.moves().read_state().await?.is_some(),
            failure: None,
        })
    }
}

/// Returns whole lines, or nothing if there are no `wages`.
pub(super) fn describe_unpaid_wages(wages: &[UnpaidWage], has_moved: bool) -> String {
    const MAX_LINE_COUNT: usize = 20;
    if wages.is_empty() {
        return String::new();
    }
    let advice = match has_moved {
        true => {
            "the new wallet has not paid these amounts to these addresses, so repeat their payroll there, with the same id"
        }
        false => "repeat or amend their payroll, or record another payment with `mark-paid`",
    };
    let mut text = format!("Unpaid:  {} refunded wage(s); {advice}\n", wages.len());
    for UnpaidWage {
        id,
        part_index,
        to,
        amount,
        may_be_withdrawn,
        ..
    } in wages.iter().take(MAX_LINE_COUNT)
    {
        text += &format!("         {amount} to {to} (--id \"{id}\" --part {part_index})");
        text += match may_be_withdrawn {
            true => {
                ", unless an amendment has withdrawn it; --dry-run with the newest file tells\n"
            }
            false => "\n",
        };
    }
    if wages.len() > MAX_LINE_COUNT {
        text += "         --json lists all of them\n";
    }
    text
}

/// Adds the fields of `fields` to the object `json`.
pub(super) fn merge_json(json: &mut Value, fields: &impl Serialize) {
    for (key, value) in json!(fields).as_object().into_iter().flatten() {
        json[key] = value.clone();
    }
}

/// Says which wages the status of a payroll at the block `height` is about.
pub(super) fn describe_revision(revision: &PayrollRevision, height: u64) -> String {
    let mut text = format!("Revision {} at block {height}", revision.revision);
    if let Some(wage_count) = revision.wage_count {
        text += &format!(", with {wage_count} wages");
    }
    if revision.differs_from_last_run {
        text += ". The last file that ran in this directory has other wages";
    }
    text + "."
}

impl PartResult {
    pub fn new(wallet: &Wallet, part: &Payment) -> Self {
        Self {
            part_index: part.part_index,
            to: part
                .payee
                .as_ref()
                .map(|payee| payee.to_text(wallet.genesis().id(), true)),
            amount: Amount(part.amount),
            status: part.status,
            receipt: part.receipt(),
        }
    }

    pub fn format_text(&self) -> String {
        format!(
            "{} to {}",
            self.amount,
            self.to.as_deref().unwrap_or("the wallet itself")
        )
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
            + &describe_unpaid_wages(&self.sync.unpaid_wages, self.sync.has_moved)
    }
}

impl PaymentResult {
    pub fn new(id: &PaymentId, status: PaymentState) -> Self {
        Self {
            id: id.to_string(),
            status,
            as_of: None,
            is_final: status.is_final(),
            amount: None,
            receipt: None,
        }
    }

    pub fn from_outcome(outcome: &PaymentOutcome) -> Self {
        Self {
            as_of: Some(outcome.finality.as_of),
            receipt: outcome.receipt,
            ..Self::new(&outcome.id, PaymentState::Stored(outcome.status))
        }
    }

    pub fn format_text(&self) -> String {
        let receipt =
            (self.receipt).map_or_else(String::new, |number| format!("\nReceipt {number}"));
        format!("Payment {}: {}{receipt}", self.id, self.status)
    }
}

impl LookupResult {
    /// See [`Wallet::look_up_payment`].
    pub async fn read(
        wallet: &Wallet,
        id: &PaymentId,
        sync: SyncState,
    ) -> Result<Self, WalletError> {
        let lookup = wallet.look_up_payment(id, sync).await?;
        let parts = (lookup.parts.iter()).map(|part| PartResult::new(wallet, part));
        let is_unused = lookup.state == PaymentState::Cancelled && lookup.parts.is_empty();
        Ok(Self {
            id: id.to_string(),
            direction: Direction::Outgoing,
            notice: is_unused.then_some(UNUSED_ID_NOTICE),
            status: lookup.state,
            outcome: lookup.outcome,
            finality: lookup.finality,
            revision: wallet.read_payroll_revision(id).await?,
            parts: parts.collect(),
        })
    }
}

impl PayrollResult {
    pub async fn read(wallet: &Wallet, plan: &PayrollPlan) -> Result<Self, WalletError> {
        let (id, mut unpaid_wages) = (plan.id.to_string(), wallet.list_unpaid_wages().await?);
        let as_of = wallet.read_sync_state().await?.height;
        let payments = wallet.list_wage_results(plan).await?;
        let part_indexes: HashSet<_> = payments.iter().filter_map(|wage| wage.part_index).collect();
        unpaid_wages.retain(|wage| wage.id != id || !part_indexes.contains(&wage.part_index));
        Ok(Self {
            id,
            payments,
            total: plan.total,
            revision: Some(plan.revision),
            is_revision_saved: wallet.is_revision_saved(plan).await?,
            plan_digest: plan.plan_digest,
            saves_revision: plan.saves_revision,
            amends_revision: plan.amends_revision,
            previous_wage_count: plan.previous_wage_count,
            due_count: plan.due_count,
            due_total: plan.due_total,
            recurring_count: plan.recurring_count,
            review: plan.review.clone(),
            unpaid_wages,
            quote: plan.quote,
            finality: Finality {
                as_of,
                is_final: false,
            },
            failure: None,
        })
    }

    /// Sets `failure` unless the run, which may have ended with `run_failure`, has paid every wage.
    pub fn with_outcome(mut self, run_failure: Option<Failure>) -> Self {
        self.revision = self.revision.filter(|_| self.is_revision_saved);
        let unpaid_count = self.payments.iter().filter(|wage| wage.is_due()).count();
        let mut failure = match run_failure {
            Some(failure) => failure,
            None if unpaid_count == 0 => return self,
            None => Failure {
                error: format!("unpaid_count={unpaid_count} wages were refunded or failed"),
                error_code: error_codes::WAGES_UNPAID,
                newest_revision: None,
                payment: None,
            },
        };
        failure.error.insert_str(
            0,
            "the payroll is incomplete, and repeating it pays no wage twice: ",
        );
        self.failure = Some(failure);
        self
    }
}
