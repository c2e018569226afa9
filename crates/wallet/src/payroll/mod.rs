//! Pays many wages under one id, each exactly once.
//!
//! A run has no state of its own: each wage is a part of the payment, and the history, which a
//! restore recovers, says which parts are paid. `matching` compares the wages with the history,
//! and `funding` gives each payout transaction its own note.

mod funding;
mod matching;

use std::fs::{File, TryLockError};

use serde::{Serialize, Serializer};
use shardnote_payroll_file::PayrollRow;
use shardnote_protocol::{
    amount::Amount, builder::PlannedOutput, encryption::OutputRole, request::PaymentUri,
    text::PaymentId,
};

use self::{
    funding::{Funding, Node},
    matching::{Matching, match_wages},
};
use crate::{
    Operation, Payee, PaymentOptions, PaymentRequest, PaymentStatus, Quote, Wallet,
    error::{Result, WalletError},
    spend::{BatchSize, check_lag},
    spreadsheet::{escape_text, format_csv},
    store::open_private_file,
};

const LOCK_FILE_NAME: &str = "payroll.lock";

/// One row of a payroll. An empty memo leaves that of the payee's request.
pub type Wage = PayrollRow<PaymentUri>;

/// Why a payroll is refused before anything is paid.
#[derive(Debug, thiserror::Error)]
pub enum PayrollError {
    #[error("the payroll has no rows")]
    Empty,
    #[error("a payroll is running in this wallet; wait for it to end")]
    InProgress,
    #[error("line {line_number}: {cause}")]
    Row {
        line_number: u64,
        cause: Box<WalletError>,
    },
    #[error("line {line_number}: the payment request has expired; ask for a new one")]
    ExpiredRequest { line_number: u64 },
    #[error("line {line_number}: the one-time invoice is also on line {other_line_number}")]
    RepeatedInvoice {
        line_number: u64,
        other_line_number: u64,
    },
    #[error(
        "line {line_number}: payroll \"{id}\" has already paid this address another amount; put that amount back, and pay a difference or another period with a new --id"
    )]
    PaidRowChanged { line_number: u64, id: PaymentId },
    #[error(
        "payroll \"{id}\" has paid missing_row_count={missing_row_count} wages that this file lacks or sends to another address, such as part_index={part_index} of the history; put those rows back, and pay a correction or another period with a new --id"
    )]
    PaidRowMissing {
        id: PaymentId,
        missing_row_count: usize,
        part_index: u32,
    },
    #[error(
        "line {line_number}: payroll \"{id}\" has already paid this address; pass --id \"{id}\" if this file corrects that payroll, or a new --id if it is for another period"
    )]
    AmbiguousRun { line_number: u64, id: PaymentId },
}

/// A validated and priced payroll. While it exists, the wallet refuses other payrolls and sweeps.
pub struct PayrollPlan {
    pub id: PaymentId,
    /// The sum of all wages.
    pub total: Amount,
    /// The wages that earlier runs of `id` have not paid, or that were refunded.
    pub due_count: usize,
    pub due_total: Amount,
    pub quote: Quote,
    /// How many due wages equal, in address and amount, a wage of a payroll with another id.
    pub recurring_count: usize,
    /// The line number and output of every wage, in the caller's order.
    rows: Vec<(u64, PlannedOutput)>,
    payouts: Vec<Vec<PlannedOutput>>,
    _lock_file: File,
}

/// The state of one wage. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct WageResult {
    pub line: u64,
    /// The address, abbreviated if the payee is a light wallet.
    pub to: String,
    pub amount: Amount,
    pub memo: String,
    /// `None`, written as `unpaid`, until a transaction is stored.
    #[serde(serialize_with = "serialize_status")]
    pub status: Option<PaymentStatus>,
    /// Names the wage in the history and in a disclosure.
    pub part_index: u32,
}

shardnote_protocol::impl_redacted_debug!(PayrollPlan, WageResult);

fn format_status(status: Option<PaymentStatus>) -> String {
    status.map_or_else(|| "unpaid".into(), |status| status.to_string())
}

fn serialize_status<S: Serializer>(
    status: &Option<PaymentStatus>,
    serializer: S,
) -> std::result::Result<S::Ok, S::Error> {
    serializer.serialize_str(&format_status(*status))
}

/// Returns `results` as CSV that is safe to open in a spreadsheet. If `is_run_starting`, every
/// wage that the run may change is `unknown`, which stays true if the run is killed.
pub fn format_payroll_csv(
    id: &PaymentId,
    results: &[WageResult],
    is_run_starting: bool,
) -> Vec<u8> {
    let rows = results.iter().map(|result| {
        let is_unknown = is_run_starting && result.status != Some(PaymentStatus::Settled);
        [
            result.line.to_string(),
            if is_unknown {
                "unknown".into()
            } else {
                format_status(result.status)
            },
            result.amount.to_string(),
            result.to.clone(),
            escape_text(&result.memo),
            escape_text(&id.to_string()),
            result.part_index.to_string(),
        ]
    });
    format_csv(
        ["line", "status", "amount", "to", "memo", "id", "part_index"],
        rows,
    )
}

impl Wallet {
    /// Syncs, validates every wage against the history and the balance, and prices the run.
    /// Without `id`, one is derived from the set of wages.
    pub async fn plan_payroll(
        &self,
        id: Option<PaymentId>,
        wages: Vec<Wage>,
        options: &PaymentOptions,
    ) -> Result<PayrollPlan> {
        let lock_file = self.lock_payroll()?;
        self.finish_pending_transactions(options).await?;
        let allow_delay = options.allow_delay;
        self.write_store(move |store| {
            let fee = store.account.genesis.fee;
            let insufficient_funds = || WalletError::InsufficientPrivateFunds { fee };
            let total = (wages.iter()).try_fold(0u64, |total, wage| total.checked_add(wage.amount));
            let total = total.ok_or_else(insufficient_funds)?;
            let Matching {
                id,
                rows,
                due_outputs,
                recurring_count,
            } = match_wages(store, id, &wages)?;
            let payouts: Vec<_> = due_outputs
                .chunks(Operation::MAX_OUTPUT_COUNT)
                .map(<[_]>::to_vec)
                .collect();
            let funding = Funding::new(
                list_payout_nodes(&payouts, fee),
                store.list_expected_values()?,
                fee.0,
            );
            let transaction_count = funding
                .count_transactions()
                .ok_or_else(insufficient_funds)?;
            if !allow_delay && !due_outputs.is_empty() {
                check_lag(store, due_outputs.iter().map(|output| output.address.shard))?;
            }
            Ok(PayrollPlan {
                id,
                total: Amount(total),
                due_count: due_outputs.len(),
                due_total: Amount(due_outputs.iter().map(|output| output.value).sum()),
                quote: Quote::new(transaction_count, fee),
                recurring_count,
                rows,
                payouts,
                _lock_file: lock_file,
            })
        })
        .await
    }

    /// Makes one attempt at each due wage, and waits for `options.wait_target`.
    /// After an error too, [`Self::list_wage_results`] tells what was paid.
    ///
    /// It reports one `Submitted` or `SweepSubmitted` event for each transaction of the quote.
    pub async fn run_payroll(&self, plan: &PayrollPlan, options: &PaymentOptions) -> Result<()> {
        self.get_spending_key()?;
        // The confirmation may have taken longer than the anchor window.
        self.sync().await?;
        let fee = self.genesis().fee;
        let mut payouts = list_payout_nodes(&plan.payouts, fee);
        while !payouts.is_empty() {
            let notes = self.read_store(|store| store.list_free_notes()).await?;
            let values = notes.into_iter().map(|(_, value)| value).collect();
            let nodes = Funding::new(payouts.clone(), values, fee.0).into_next_round();
            let batch = BatchSize(nodes.len());
            let jobs = nodes
                .iter()
                .map(|node| self.submit_node(plan, node, batch, options));
            let mut split_ids = self.run_batch(jobs.collect()).await?;
            split_ids.retain(|id| *id != plan.id);
            self.wait_for_sweeps(&split_ids, options).await?;
            payouts.retain(|payout| !nodes.contains(payout));
        }
        self.wait_for_payment(&plan.id, options).await.map(drop)
    }

    /// Returns the state of every wage as of the last [`Self::sync`], in the caller's order.
    pub async fn list_wage_results(&self, plan: &PayrollPlan) -> Result<Vec<WageResult>> {
        let parts = self.list_payment_parts(&plan.id).await?;
        let results = plan.rows.iter().map(|(line_number, output)| {
            let index = parts.binary_search_by_key(&output.part_index, |part| part.part_index);
            WageResult {
                line: *line_number,
                to: Payee::Private(output.address.clone())
                    .to_text(self.genesis().id(), output.tag_key.is_some()),
                amount: Amount(output.value),
                memo: output.memo.to_string(),
                status: index.ok().map(|index| parts[index].status),
                part_index: output.part_index,
            }
        });
        Ok(results.collect())
    }

    /// Fails while a plan of any process exists.
    pub(crate) fn lock_payroll(&self) -> Result<File> {
        let path = self.0.account.directory.join(LOCK_FILE_NAME);
        let file = open_private_file(&path)?;
        match file.try_lock() {
            Ok(()) => Ok(file),
            Err(TryLockError::WouldBlock) => Err(PayrollError::InProgress.into()),
            Err(TryLockError::Error(error)) => Err(WalletError::from_path(&path)(error)),
        }
    }

    async fn submit_node(
        &self,
        plan: &PayrollPlan,
        node: &Node,
        batch: BatchSize,
        options: &PaymentOptions,
    ) -> Result<Option<PaymentId>> {
        let request = match node.payout_index {
            Some(index) => PaymentRequest {
                id: plan.id.clone(),
                operation: Operation::Private(plan.payouts[index].clone()),
            },
            None => {
                let address = self.address();
                let plan_note =
                    |&value| PlannedOutput::new(address.clone(), value, OutputRole::Change);
                PaymentRequest::new(Operation::Private(
                    node.output_values.iter().map(plan_note).collect(),
                ))
            }
        };
        match self.prove_request(&request, options, Some(batch)).await? {
            Some(proven) => self.submit_transaction(proven, options).await.map(Some),
            None => Ok(None),
        }
    }
}

fn list_payout_nodes(payouts: &[Vec<PlannedOutput>], fee: Amount) -> Vec<Node> {
    let nodes = payouts.iter().enumerate().map(|(index, outputs)| {
        Node::new(
            Some(index),
            outputs.iter().map(|output| output.value).collect(),
            fee.0,
        )
    });
    nodes.collect()
}
