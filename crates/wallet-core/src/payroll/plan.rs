//! Validates and prices a payroll.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use shardnote_protocol::{
    amount::Amount,
    builder::PlannedOutput,
    digest::Digest,
    field::FieldElement,
    request::PaymentUri,
    text::{Memo, PaymentId},
};

use super::{
    deadline::Deadline,
    matching::{Matching, PayrollFile, Row},
    replacements::check_earlier_payments,
    review::{PayrollReview, review_payroll},
    revisions::select_revision,
};
use crate::{
    account::Account,
    chosen_id::check_id_form,
    error::{Result, RowError, WalletError},
    order_tag::compute_order_digest,
    plan::{
        Operation, PaymentIdOrigin, PaymentRequest, PayrollWork, check_invoice, check_lag,
        plan_payment_output,
    },
    revision::{PlanDigest, RevisionKind, compute_wage_digest},
    spend::{Payer, PaymentOptions, Quote, finish_pending_after_sync},
    storage::Lease,
    store::{
        Employee, FileDigests, PayrollVersion, Store, check_unexpired, format_payroll_id,
        parse_claim_page_id,
    },
};

/// One row of a payroll. An empty memo leaves that of the payee's request.
#[derive(Clone, PartialEq, Eq)]
pub struct Wage {
    pub line_number: u64,
    pub payee: PaymentUri,
    /// In minor units.
    pub amount: u64,
    pub memo: Memo,
}

/// The rows of a payroll with their employees.
pub struct NamedWages {
    pub wages: Vec<(Wage, Employee)>,
    /// Whether their source has a field that may tell the employees apart, and that `wages` lack.
    pub has_unread_names: bool,
}

/// What the rows of a payroll pay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PayrollPurpose {
    Wages,
    /// One page of claim codes (rule CLAIM-2). Their set has its own review.
    ClaimCodes,
}

impl From<Vec<Wage>> for NamedWages {
    fn from(wages: Vec<Wage>) -> Self {
        Self {
            wages: (wages.into_iter().map(|wage| (wage, Employee::default()))).collect(),
            has_unread_names: false,
        }
    }
}

/// A validated and priced payroll. While it exists, the wallet refuses other payrolls and sweeps.
pub struct PayrollPlan {
    pub id: PaymentId,
    /// The sum of all wages.
    pub total: Amount,
    pub plan_digest: PlanDigest,
    /// The number of the revision that has these wages, or that the run saves.
    pub revision: u32,
    /// Whether the run saves a new revision.
    pub saves_revision: bool,
    /// The revision whose other wages the run withdraws.
    pub amends_revision: Option<u32>,
    /// The number of wages of the newest revision before the run.
    pub previous_wage_count: Option<usize>,
    /// The wages that earlier runs of `id` have not paid, or that were refunded.
    pub due_count: usize,
    pub due_total: Amount,
    pub quote: Quote,
    /// How many due wages `review.repeats_id` has paid already.
    pub recurring_count: usize,
    pub review: PayrollReview,
    pub(super) file: Arc<PayrollFile>,
    /// The commitments of the refunded wages that are due. The run pays no other wage again.
    pub(super) retried_commitments: HashSet<FieldElement>,
    /// The part of the caller's timeout that the plan has used.
    pub(super) planning_duration: Duration,
    _lease: Lease,
}

shardnote_protocol::impl_redacted_debug!(Wage, PayrollPlan);

impl Wage {
    /// Refuses each of `wages` that repeats an earlier one. It is for callers whose rows have no
    /// other fields, such as a name, that could tell two equal wages from one repeated row.
    pub fn check_distinct<'a>(wages: impl IntoIterator<Item = &'a Self>) -> Result<()> {
        let mut line_numbers = HashMap::new();
        let repeated_rows = wages.into_iter().filter_map(|wage| {
            let key = (&wage.payee.address, wage.amount, &wage.memo);
            let other_line_number = line_numbers.insert(key, wage.line_number)?;
            Some(RowError {
                line_number: wage.line_number,
                cause: WalletError::RepeatedWage { other_line_number },
            })
        });
        let errors: Vec<_> = repeated_rows.collect();
        if errors.is_empty() {
            return Ok(());
        }
        Err(WalletError::InvalidWages { errors })
    }
}

pub(crate) async fn plan_payroll(
    payer: &Payer,
    id: Option<PaymentId>,
    NamedWages {
        wages,
        has_unread_names,
    }: NamedWages,
    purpose: PayrollPurpose,
    options: &PaymentOptions,
) -> Result<PayrollPlan> {
    if wages.is_empty() {
        return Err(WalletError::from_invalid_argument(
            "the payroll has no rows",
        ));
    }
    if id == Some(PaymentId::default()) {
        return Err(WalletError::EmptyPaymentId);
    }
    let (lease, deadline) = (
        payer.lock_payroll()?,
        Deadline::start(payer, options, Duration::ZERO),
    );
    let sync = finish_pending_after_sync(payer, payer.backend.sync_before_payroll(), options);
    let sync = deadline.run(sync).await?;
    let fee = payer.context.genesis().fee;
    let insufficient_funds = move || WalletError::InsufficientPrivateFunds { fee };
    let total = wages
        .iter()
        .try_fold(0u64, |total, (wage, _)| total.checked_add(wage.amount));
    let total = total.ok_or_else(insufficient_funds)?;
    let (rows, errors) = plan_rows(wages);
    let file = Arc::new(PayrollFile {
        hides_earlier_wages: options.hides_earlier_wages,
        ..build_file(&payer.context.account, id, rows, total, has_unread_names)
    });
    let (backend, checked_file) = (Arc::clone(&payer.backend), Arc::clone(&file));
    let PaymentOptions {
        allow_delay,
        repay_refunded,
        amends_revision,
        ..
    } = *options;
    let plan = payer.context.write_store(move |store| {
        let (matching, id, rows) = (Matching::new(store, &file)?, &file.id, &file.rows);
        let due_rows = || matching.list_due_rows(rows).map(|(row, _)| row);
        if purpose == PayrollPurpose::Wages && !file.is_id_derived {
            check_chosen_payroll_id(store, &file, &matching, sync.is_stale)?;
        }
        if file.hides_earlier_wages && !matching.history.is_single_payment() {
            matching.check_guessed_wages(&file)?;
        }
        check_due_rows(store, id, due_rows(), errors)?;
        store.check_wages_not_inherited(id, due_rows())?;
        let mut work = PayrollWork {
            id: id.clone(),
            revision: select_revision(store, &file, &matching, amends_revision)?,
            outputs: matching.list_due_outputs(store, rows, |_| true)?,
        };
        if work.revision.is_some() || !work.outputs.is_empty() {
            store.check_payroll_ownership(id)?;
        }
        check_earlier_payments(store, rows, &matching, file.is_id_derived, repay_refunded)?;
        matching.record_employees(store, &file, false)?;
        let review = match purpose {
            PayrollPurpose::Wages => review_payroll(store, &file, &matching)?,
            PayrollPurpose::ClaimCodes => PayrollReview::default(),
        };
        let mut transaction_count = backend.count_payroll_transactions(store, &work)?;
        // Rule LOCK-12: a payroll of an earlier release that owes nothing can be repeated without funds.
        if transaction_count.is_none()
            && work.outputs.is_empty()
            && amends_revision.is_none()
            && matches!(matching.history.version, PayrollVersion::Legacy(_))
        {
            (work.revision, transaction_count) = (None, Some(0));
        }
        let transaction_count = transaction_count.ok_or_else(|| match sync.is_stale {
            true => store.account.build_stale_error(),
            false => insufficient_funds(),
        })?;
        // Rule FENCE-4: a run without a transaction has no conflict that shows it a newer revision.
        if sync.is_stale && (transaction_count == 0 || !allow_delay) {
            return Err(store.account.build_stale_error());
        }
        if !allow_delay && transaction_count > 0 {
            check_lag(
                store,
                work.outputs.iter().map(|output| output.address.shard),
            )?;
        }
        let is_amendment =
            (work.revision).is_some_and(|revision| revision.kind == RevisionKind::Amendment);
        let revision =
            (work.revision.map(|revision| revision.number)).or(matching.history.version.number());
        Ok(PayrollPlan {
            id: work.id,
            total: Amount(total),
            plan_digest: file.digests.plan_digest,
            revision: revision.expect("a payroll without a revision saves one"),
            saves_revision: work.revision.is_some(),
            amends_revision: amends_revision.filter(|_| is_amendment),
            previous_wage_count: matching.history.version.wage_count(),
            due_count: work.outputs.len(),
            due_total: Amount(work.outputs.iter().map(|output| output.value).sum()),
            quote: Quote::new(transaction_count, fee),
            recurring_count: (review.repetition.as_ref()).map_or(0, |found| found.wage_count),
            review,
            retried_commitments: (matching.list_due_rows(rows))
                .filter_map(|(_, refunded_wage)| Some(refunded_wage?.output?.0))
                .collect(),
            file: Arc::clone(&file),
            planning_duration: Duration::ZERO,
            _lease: lease,
        })
    });
    let plan = plan.await;
    // A refusal and a dry run name lines of this file too.
    let id = match &plan {
        Err(WalletError::AmbiguousPayroll { id, .. } | WalletError::UnfinishedPayroll { id }) => {
            id.clone()
        }
        _ => checked_file.id.clone(),
    };
    let record_file = move |store: &Store| store.record_checked_file(&id, &checked_file.digests);
    payer.context.write_store(record_file).await?;
    plan.map(|plan| PayrollPlan {
        planning_duration: deadline.measure_elapsed(),
        ..plan
    })
}

/// Returns the rows that are valid by themselves, and the errors of the others.
fn plan_rows(wages: Vec<(Wage, Employee)>) -> (Vec<(Row, Employee)>, Vec<RowError>) {
    let (mut rows, mut errors, mut invoice_lines) = (Vec::new(), Vec::new(), HashMap::new());
    for (wage, employee) in wages {
        let line_number = wage.line_number;
        let output = plan_payment_output(&wage.payee, wage.amount, &wage.memo).and_then(|output| {
            if output.is_invoice
                && let Some(other_line_number) =
                    invoice_lines.insert(compute_order_digest(&output.address), line_number)
            {
                return Err(WalletError::RepeatedInvoice { other_line_number });
            }
            Ok(output)
        });
        match output {
            Ok(output) => rows.push(((line_number, output), employee)),
            Err(cause) => errors.push(RowError { line_number, cause }),
        }
    }
    (rows, errors)
}

fn build_file(
    account: &Account,
    id: Option<PaymentId>,
    rows: Vec<(Row, Employee)>,
    total: u64,
    has_unread_names: bool,
) -> PayrollFile {
    let (rows, employees): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
    let wage_digests: Vec<_> = (rows.iter())
        .map(|(_, output)| compute_wage_digest(&output.address, output.value, &output.memo))
        .collect();
    let is_id_derived = id.is_none();
    let id = id.unwrap_or_else(|| derive_payroll_id(wage_digests.clone()));
    PayrollFile {
        digests: FileDigests {
            plan_digest: PlanDigest::compute(account, &id, &wage_digests),
            line_numbers: rows.iter().map(|&(line_number, _)| line_number).collect(),
            wage_digests,
        },
        id,
        is_id_derived,
        rows,
        employees,
        has_unread_names,
        hides_earlier_wages: false,
        total,
    }
}

/// Refuses an id with an internal form, unless the wallet has it or would derive it for these rows.
fn check_chosen_payroll_id(
    store: &Store,
    file: &PayrollFile,
    matching: &Matching,
    is_stale: bool,
) -> Result<()> {
    // A revision of a page of claim codes would pay wages as codes.
    let revises_page = parse_claim_page_id(&file.id).is_some()
        && matching
            .history
            .version
            .plan_digest()
            .is_some_and(|digest| digest != file.digests.plan_digest);
    match check_id_form(store, &file.id) {
        Ok(()) if revises_page => Err(WalletError::ReservedId {
            id: file.id.clone(),
        }),
        Err(WalletError::ReservedId { .. })
            if file.id == derive_payroll_id(file.digests.wage_digests.clone()) =>
        {
            Ok(())
        }
        Err(WalletError::ReservedId { .. }) if is_stale => Err(store.account.build_stale_error()),
        result => result,
    }
}

/// Fails with `errors` and those of `due_rows`, if there are any.
fn check_due_rows<'a>(
    store: &Store,
    id: &PaymentId,
    due_rows: impl Iterator<Item = &'a Row>,
    mut errors: Vec<RowError>,
) -> Result<()> {
    let anchor = store.read_cursor()?.block_time();
    let check_output = |output: &PlannedOutput| {
        let request = PaymentRequest {
            id: id.clone(),
            id_origin: PaymentIdOrigin::Chosen,
            operation: Operation::Private(vec![output.clone()]),
        };
        request.validate(store.account)?;
        request.check_shards(store.account)?;
        check_unexpired(output, anchor)?;
        check_invoice(store, output, id)
    };
    errors.extend(due_rows.filter_map(|(line_number, output)| {
        Some(RowError {
            line_number: *line_number,
            cause: check_output(output).err()?,
        })
    }));
    if errors.is_empty() {
        return Ok(());
    }
    errors.sort_by_key(|error| error.line_number);
    Err(WalletError::InvalidWages { errors })
}

fn derive_payroll_id(mut wage_digests: Vec<Digest>) -> PaymentId {
    wage_digests.sort_unstable();
    format_payroll_id(Digest::from_value("shardnote 1 payroll id", &wage_digests))
}
