//! `send`, `shield`, `unshield`, `send-clear`, `sweep`, `payment` and `cancel`.

use std::{num::NonZeroUsize, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use serde_json::json;
use shardnote_command::{
    output::{Report, print_progress},
    wait_for_signal,
};
use shardnote_protocol::{
    address::{ClearAddress, TextForm},
    amount::Amount,
    request::PaymentUri,
    text::{Memo, PaymentId},
};
use shardnote_wallet::{
    Callback, ConfirmedPayment, ErrorKind, Operation, Outcome, PaymentEvent, PaymentIdOrigin,
    PaymentOptions, PaymentOutcome, PaymentRequest, PaymentState, PaymentStatus, Quote, Transfer,
    TransferAmount, WaitTarget, Wallet, WalletError,
};

use super::{
    account::sync_or_read_stored_state,
    confirmation::{Answer, confirm_transfer, report_declined_payment},
    error_codes,
    messages::{STALE_WARNING, WHOLE_BALANCE_NOTICE},
    progress::ProgressPrinter,
    results::{Failure, LookupResult, PaymentResult, build_report},
    results::{describe_revision, merge_json},
};

#[derive(Args)]
pub(super) struct SendArguments {
    /// The payee's private address or payment request
    #[arg(long, value_name = "ADDRESS_OR_REQUEST")]
    to: String,
    /// The amount, such as 12.50; the network's fee is added [default: that of the request]
    #[arg(long, allow_hyphen_values = true)]
    amount: Option<Amount>,
    /// Send the whole private balance, less the fees, to another wallet of your own
    #[arg(long = "all", conflicts_with = "amount")]
    sends_all: bool,
    /// A text of up to 64 bytes that only you and the payee can read [default: that of the request]
    #[arg(long, allow_hyphen_values = true)]
    memo: Option<Memo>,
    /// An idempotency key of up to 48 bytes: repeating the command with it pays once
    #[arg(long, value_name = "KEY")]
    id: Option<PaymentId>,
    /// Print the amount and the fees, and pay nothing
    #[arg(long = "dry-run")]
    is_dry_run: bool,
    /// Print the amount and the fees, and ask before paying; the proof is made meanwhile
    #[arg(long = "confirm", conflicts_with = "is_dry_run")]
    needs_confirmation: bool,
    /// Give the payee no one-time address for a refund
    #[arg(long = "no-return-address")]
    omits_return_address: bool,
    #[command(flatten)]
    common: WaitArguments,
}

#[derive(Args)]
pub(super) struct LookupArguments {
    /// The id of a payment or a payroll
    #[arg(long, value_name = "KEY")]
    id: PaymentId,
}

#[derive(Args)]
pub(super) struct CancelArguments {
    /// The id of an outgoing payment or a payroll, never of an invoice. This copy of the wallet need not know it
    #[arg(long, value_name = "KEY")]
    id: PaymentId,
    /// Stop waiting after this many seconds [default: 150 epochs]
    #[arg(long = "timeout", value_name = "SECONDS")]
    timeout_seconds: Option<u64>,
}

#[derive(Args)]
pub(super) struct ShieldArguments {
    /// The amount, such as 12.50; the network's fee is added
    #[arg(long, allow_hyphen_values = true)]
    amount: Amount,
    /// An idempotency key of up to 48 bytes: repeating the command with it pays once
    #[arg(long, value_name = "KEY")]
    id: Option<PaymentId>,
    #[command(flatten)]
    common: WaitArguments,
}

#[derive(Args)]
pub(super) struct SendClearArguments {
    /// The payee's clear address
    #[arg(long, value_name = "ADDRESS")]
    to: String,
    /// The amount, such as 12.50; the network's fee is added
    #[arg(long, allow_hyphen_values = true)]
    amount: Amount,
    /// Continue the transfer with this id, which the first command printed; it never pays again
    #[arg(long, value_name = "KEY")]
    id: Option<PaymentId>,
    #[command(flatten)]
    common: WaitArguments,
}

#[derive(Args)]
pub(super) struct SweepArguments {
    /// The number of notes to end with; one transaction spends up to 7
    #[arg(long = "notes", value_name = "COUNT", default_value = "1")]
    note_count: NonZeroUsize,
    /// Print the number of transactions and the fees, and merge nothing
    #[arg(long = "dry-run")]
    is_dry_run: bool,
    #[command(flatten)]
    common: WaitArguments,
}

#[derive(Args)]
pub(super) struct WaitArguments {
    /// The status to wait for
    #[arg(long, value_enum, default_value = "settled")]
    wait: WaitArgument,
    /// Stop waiting after this many seconds [default: 150 epochs]
    #[arg(long = "timeout", value_name = "SECONDS")]
    timeout_seconds: Option<u64>,
    /// Pay even if a shard or the root is behind; the payment may then be delayed or refunded
    #[arg(long)]
    allow_delay: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum WaitArgument {
    /// In a final block of the wallet's shard
    Saved,
    /// Spendable by the payee, or refunded
    Settled,
}

impl SendArguments {
    pub async fn send_private(self, wallet: &Wallet) -> Result<Report> {
        let _active = match &self.id {
            Some(id) if !self.is_dry_run && !self.needs_confirmation => {
                Some(wallet.begin_payment(id).await?)
            }
            _ => None,
        };
        let payee = PaymentUri::parse_payee(&self.to, wallet.genesis().id())?;
        let (id, id_origin) = match self.id {
            Some(id) => (
                wallet.choose_payment_id(id, Some(&payee)).await?,
                PaymentIdOrigin::Chosen,
            ),
            None => (
                wallet.select_payment_id(&payee).await?,
                PaymentIdOrigin::Implicit,
            ),
        };
        let transfer = Transfer {
            id,
            id_origin,
            payee,
            amount: match self.amount {
                Some(amount) => TransferAmount::Exact(amount.0),
                None if self.sends_all => TransferAmount::All,
                None => TransferAmount::Requested,
            },
            memo: self.memo.unwrap_or_default(),
        };
        let options = PaymentOptions {
            omits_return_address: self.omits_return_address,
            ..self
                .common
                .build_options(ProgressPrinter::default().to_callback())
        };
        if self.needs_confirmation {
            return match confirm_transfer(wallet, transfer, &options).await? {
                Answer::Confirmed(payment) => self.common.pay_request(wallet, payment).await,
                Answer::Declined(request) => {
                    report_declined_payment(wallet, &request, &options).await
                }
            };
        }
        let (request, amount) = wallet.prepare_transfer(transfer, &options).await?;
        if self.is_dry_run || self.sends_all {
            let quote = wallet.quote_request(&request, amount, &options).await?;
            let text = format!("Amount {amount}; {}", describe_quote(quote));
            if self.is_dry_run {
                // Rule FENCE-4: a block that the wallet lacks can have paid the id or spent the notes.
                let is_stale = wallet.read_sync_state().await?.is_stale;
                if is_stale {
                    print_progress(STALE_WARNING);
                }
                let mut json = json!(quote);
                json["amount"] = json!(amount);
                json["stale"] = json!(is_stale);
                return Ok(Report::new(json, text));
            }
            print_progress(&text);
            print_progress(WHOLE_BALANCE_NOTICE);
        } else if self.amount.is_none() {
            print_progress(&format!("The request is for {amount}."));
        }
        self.common.pay_request(wallet, request.into()).await
    }
}

impl ShieldArguments {
    pub async fn shield_amount(self, wallet: &Wallet) -> Result<Report> {
        print_progress("Note: the shielded amount and your clear account become public.");
        let operation = Operation::Shield {
            amount: self.amount.0,
        };
        self.common.make_payment(wallet, self.id, operation).await
    }

    pub async fn unshield_amount(self, wallet: &Wallet) -> Result<Report> {
        print_progress("Note: the unshielded amount and your clear account become public.");
        let operation = Operation::Unshield {
            amount: self.amount.0,
        };
        self.common.make_payment(wallet, self.id, operation).await
    }
}

impl SendClearArguments {
    pub async fn send_clear(self, wallet: &Wallet) -> Result<Report> {
        let payee = ClearAddress::from_text(&self.to, wallet.genesis().id())?;
        print_progress("Note: the amount and both clear accounts become public.");
        // The ledger could not hold a chosen id, so another copy of the wallet would pay it again.
        if let Some(id) = &self.id
            && wallet.list_payment_parts(id).await?.is_empty()
        {
            wallet.sync().await?;
            let lookup = wallet.read_payment(id).await;
            let (state, _) =
                lookup.context("--id only continues a clear transfer; a new one takes none")?;
            ensure!(
                state != PaymentState::Cancelled,
                WalletError::PaymentCancelled
            );
            ensure!(
                !wallet.list_payment_parts(id).await?.is_empty(),
                "another command is still preparing id=\"{id}\""
            );
        }
        let amount = self.amount.0;
        self.common
            .make_payment(wallet, self.id, Operation::Clear { payee, amount })
            .await
    }
}

impl SweepArguments {
    pub async fn sweep_notes(self, wallet: &Wallet) -> Result<Report> {
        let options = self
            .common
            .build_options(ProgressPrinter::default().to_callback());
        let mut quote = wallet.quote_sweep(self.note_count, &options).await?;
        if !self.is_dry_run {
            print_progress(&format!("Planned: {}", describe_quote(quote)));
            quote = wallet.sweep_notes(self.note_count, &options).await?;
        }
        let note_count = wallet.sweeper().count_notes().await?;
        let mut json = json!(quote);
        json["note_count"] = json!(note_count);
        let text = format!(
            "{}. The wallet holds {note_count} note(s).",
            describe_quote(quote)
        );
        Ok(Report::new(json, text))
    }
}

impl WaitArguments {
    pub fn build_options(&self, on_event: Callback<PaymentEvent>) -> PaymentOptions {
        PaymentOptions {
            wait_target: match self.wait {
                WaitArgument::Saved => WaitTarget::Saved,
                WaitArgument::Settled => WaitTarget::Settled,
            },
            allow_delay: self.allow_delay,
            timeout: self.timeout_seconds.map(Duration::from_secs),
            on_event: Some(on_event),
            ..PaymentOptions::default()
        }
    }

    async fn make_payment(
        self,
        wallet: &Wallet,
        id: Option<PaymentId>,
        operation: Operation,
    ) -> Result<Report> {
        let id = match id {
            Some(id) => Some(wallet.choose_payment_id(id, None).await?),
            None => None,
        };
        let request = PaymentRequest::from_command(id, operation);
        self.pay_request(wallet, request.into()).await
    }

    /// Fails unless the payment reaches the requested status, and reports its id either way.
    async fn pay_request(self, wallet: &Wallet, payment: ConfirmedPayment) -> Result<Report> {
        let options = self.build_options(ProgressPrinter::default().to_callback());
        let interrupt = async { drop(wait_for_signal().await) };
        let mut unprinted_report = None;
        let print_outcome = |outcome: &PaymentOutcome| {
            let report = build_payment_report(outcome);
            unprinted_report = report.print().is_err().then_some(report);
            unprinted_report.is_none()
        };
        match (wallet.pay_confirmed(payment, &options, interrupt, print_outcome)).await {
            Ok(outcome) => Ok(unprinted_report.unwrap_or_else(|| {
                Report::already_printed().with_success(describe_failure(outcome.status).is_none())
            })),
            Err(error)
                if error.unfinished_payment().is_none()
                    && matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::Internal) =>
            {
                Err(anyhow::Error::new(error).context("the payment was not submitted"))
            }
            Err(error) => Err(error.into()),
        }
    }
}

fn build_payment_report(outcome: &PaymentOutcome) -> Report {
    let payment = PaymentResult::from_outcome(outcome);
    let text = payment.format_text();
    let Some((error_code, error)) = describe_failure(outcome.status) else {
        return Report::new(json!(payment), text);
    };
    let failure = Failure {
        error: error.into(),
        error_code,
        newest_revision: None,
        payment: Some(payment),
    };
    build_report(&failure, text, Some(&failure))
}

impl CancelArguments {
    pub async fn cancel_payment(self, wallet: &Wallet) -> Result<Report> {
        let options = PaymentOptions {
            timeout: self.timeout_seconds.map(Duration::from_secs),
            on_event: Some(ProgressPrinter::default().to_callback()),
            ..PaymentOptions::default()
        };
        wallet.cancel_payment(&self.id, &options).await?;
        LookupArguments { id: self.id }.report_payment(wallet).await
    }
}

impl LookupArguments {
    pub async fn report_payment(self, wallet: &Wallet) -> Result<Report> {
        let sync = sync_or_read_stored_state(wallet).await?;
        let LookupResult {
            id,
            direction,
            status,
            outcome,
            notice,
            revision,
            parts,
            finality,
        } = match LookupResult::read(wallet, &self.id, sync.state()).await {
            Ok(result) => result,
            Err(error) => return sync.report_lookup_error(error),
        };
        let mut json = json!(sync);
        (json["id"], json["status"], json["parts"]) = (json!(id), json!(status), json!(parts));
        (json["as_of"], json["final"]) = (json!(finality.as_of), json!(finality.is_final));
        (json["direction"], json["outcome"]) = (json!(direction), json!(outcome));
        if let Some(notice) = notice {
            json["notice"] = json!(notice);
        }
        if let Some(revision) = revision {
            merge_json(&mut json, &revision);
            print_progress(&describe_revision(&revision, sync.height));
        }
        print_progress(match outcome {
            Outcome::Wait if sync.stale => {
                "Wait: this copy may lack newer blocks, so do not pay in another way."
            }
            _ if status == PaymentState::Incomplete => {
                "Incomplete: a run was interrupted, or another copy is running it. Repeat the command with this id."
            }
            _ if status == PaymentState::Conflict => {
                "Conflict: a withdrawn wage was paid before its amendment took effect. Put its row back, and amend again."
            }
            _ if status == PaymentState::Unknown => {
                "Unknown: this copy cannot tell whether all is paid. Repeating this id pays nothing twice."
            }
            _ if let Some(notice) = notice => notice,
            _ if status == PaymentState::Cancelled => {
                "Cancelled: no copy of the wallet can pay what is unpaid of this id."
            }
            Outcome::Paid => "Paid: the payee has the money.",
            Outcome::Wait => "Wait: the payment can still arrive, so do not pay in another way.",
            Outcome::Unpaid => {
                "Unpaid so far. Any copy of the wallet can still pay this id; `cancel` it before paying another way."
            }
        });
        Ok(build_report(
            &json,
            match notice {
                Some(_) => format!("Outgoing payments with id {id}: {status}"),
                None => format!("Payment {id}: {status}"),
            },
            sync.failure.as_ref(),
        ))
    }
}

/// Returns the error code and the message of a status that fails a command.
pub(super) fn describe_failure(status: PaymentStatus) -> Option<(&'static str, &'static str)> {
    match status {
        PaymentStatus::Refunded => Some((
            error_codes::PAYMENT_REFUNDED,
            "the payment did not reach the payee's shard within the refund timeout; the amount is back in the wallet, without the fee",
        )),
        PaymentStatus::Failed => Some((
            error_codes::PAYMENT_FAILED,
            "the transaction expired, or another copy of the wallet spent its funds; nothing was paid",
        )),
        _ => None,
    }
}

pub(super) fn describe_quote(quote: Quote) -> String {
    format!(
        "{} transaction(s), fees {}",
        quote.transaction_count, quote.fees
    )
}
