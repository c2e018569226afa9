//! `request`, `requests`, `cancel-request` and `watch`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use qrcode::{EcLevel, QrCode, render::unicode::Dense1x2};
use serde_json::json;
use shardnote_command::{
    get_unix_time_ms,
    output::{Report, check_stdout, print_partial_result, print_private_result, print_progress},
    wait_for_signal,
};
use shardnote_protocol::{
    amount::Amount,
    request::RequestKind,
    text::{Memo, PaymentId},
};
use shardnote_wallet::{
    HistoryQuery, Lifetime, Outcome, RequestEntry, RequestStatus, RequestTerms, Wallet,
    generate_payment_id,
};
use tokio::sync::watch;

use super::{
    account::sync_or_read_stored_state,
    messages,
    poller::{PollStatus, follow_chain},
    results::build_report,
};

#[derive(Args)]
pub(super) struct RequestArguments {
    /// The amount to ask for [default: the payer chooses]
    #[arg(long, allow_hyphen_values = true)]
    amount: Option<Amount>,
    /// A text of up to 64 bytes, which the payer sees and sends back
    #[arg(long, allow_hyphen_values = true)]
    memo: Option<Memo>,
    /// Your name for the request, such as an order number; repeating it prints the same request
    #[arg(long, value_name = "KEY")]
    id: Option<PaymentId>,
    /// Get back the invoice --id that another copy of the wallet issued, with what it has received
    #[arg(long = "recover", requires = "id")]
    is_recovery: bool,
    /// State that no copy has used this id, so that the wallet need not rule out an earlier payment to it
    #[arg(long = "new-sale", conflicts_with = "is_recovery")]
    is_new_sale: bool,
    /// Make a request that can be paid any number of times, instead of a one-time invoice
    #[arg(long = "standing")]
    is_standing: bool,
    /// Make payers' wallets refuse the request after this many seconds [default: never; 120 in a till;
    /// 7 days for an invoice of a light wallet]
    #[arg(long = "expires-in", value_name = "SECONDS")]
    lifetime_seconds: Option<u64>,
    /// Like --expires-in, in milliseconds since the Unix epoch
    #[arg(long, value_name = "TIME", conflicts_with = "lifetime_seconds")]
    expires_at_ms: Option<u64>,
    /// Watch the invoice for this many seconds, and fail unless it is paid by then. The wait does not
    /// end early, because that would show the payment to the gateway
    #[arg(long = "wait", value_name = "SECONDS", num_args = 0..=1, default_missing_value = "30", conflicts_with = "is_standing")]
    wait_seconds: Option<u64>,
}

#[derive(Args)]
pub(super) struct ListArguments {
    /// List only this request
    #[arg(long, value_name = "KEY")]
    id: Option<PaymentId>,
    /// List only the requests with this status, such as `open`
    #[arg(long, conflicts_with = "id")]
    status: Option<RequestStatus>,
    /// State, permanently for this directory, that no order of a release before 0.3.0 will be issued
    /// again, so that its payments refuse no new invoice of their amount
    #[arg(long = "close-legacy")]
    closes_legacy_orders: bool,
    /// State, permanently for this directory, that neither it nor a new till will be given an order id
    /// of a wallet that has moved to this one
    #[arg(long = "close-inherited")]
    closes_inherited_orders: bool,
}

#[derive(Args)]
pub(super) struct CancelArguments {
    /// The id of the invoice
    #[arg(long, value_name = "KEY")]
    id: PaymentId,
}

pub(super) fn select_request_kind(is_standing: bool) -> RequestKind {
    if is_standing {
        RequestKind::Standing
    } else {
        RequestKind::Invoice
    }
}

pub(super) fn select_lifetime(
    lifetime_seconds: Option<u64>,
    expires_at_ms: Option<u64>,
) -> Option<Lifetime> {
    let absolute = expires_at_ms.map(|expires_at_ms| Lifetime::Absolute { expires_at_ms });
    absolute.or(lifetime_seconds.map(|seconds| Duration::from_secs(seconds).into()))
}

/// Tells the cashier what to do about an invoice that is not paid.
fn print_advice(entry: &RequestEntry) {
    if entry.status == RequestStatus::PaidLate {
        print_progress(
            "Paid late: the order was cancelled, or may have been reported as unpaid. Refund it unless you still owe the goods.",
        );
    }
    let advice = match (entry.outcome, entry.final_after_ms) {
        (None | Some(Outcome::Paid), _) => return,
        (Some(Outcome::Unpaid), _) => {
            return print_progress(
                "Unpaid: nothing more can arrive, so take another form of payment.",
            );
        }
        (Some(Outcome::Wait), None) => "The invoice never expires.".into(),
        (Some(Outcome::Wait), Some(final_ms)) => format!(
            "The answer is final in {} s at the earliest.",
            final_ms
                .saturating_sub(get_unix_time_ms())
                .div_ceil(1000)
                .max(1)
        ),
    };
    print_progress(&format!(
        "Wait: a payment can still arrive, and `requests` shows it. {advice}"
    ));
    if !entry.lagging_chains.is_empty() {
        print_progress(&format!(
            "It may be delayed by {}.",
            entry.lagging_chains.join(" and ")
        ));
    }
}

/// Draws black on white, whatever the terminal's colours are.
pub(super) fn render_qr_code(uri: &str) -> Result<String> {
    // Capitals make a smaller code, but the path of a URL is case-sensitive.
    let text = match uri.starts_with("http") {
        true => uri.into(),
        false => uri.to_uppercase(),
    };
    let code = QrCode::with_error_correction_level(text, EcLevel::L)?;
    let image = code.render::<Dense1x2>().build();
    let lines = image
        .lines()
        .map(|line| format!("\x1b[30;107m{line}\x1b[0m\n"));
    Ok(lines.collect())
}

impl RequestArguments {
    pub async fn create_request(self, wallet: &Wallet) -> Result<Report> {
        let is_new_sale = self.is_new_sale || self.id.is_none();
        let terms = RequestTerms {
            id: self.id.unwrap_or_else(generate_payment_id),
            kind: select_request_kind(self.is_standing),
            amount: self.amount,
            memo: self.memo,
            lifetime: select_lifetime(self.lifetime_seconds, self.expires_at_ms),
        };
        // Rule LIGHT-8: a sync costs more than the wait, and only an expiry or an earlier payment needs a second.
        let needs_final_sync = !wallet.is_light() || !is_new_sale || terms.lifetime.is_some();
        let id = terms.id.clone();
        let entry = if self.is_recovery {
            wallet.recover_request(terms).await?
        } else if is_new_sale {
            wallet.create_probed_sale(terms).await?
        } else {
            wallet.create_request(terms).await?
        };
        if wallet.is_light() && entry.standing {
            print_progress(&format!(
                "{}\nRequest {id}",
                messages::STANDING_REQUEST_WARNING
            ));
        } else {
            print_progress(&format!("{}Request {id}", render_qr_code(&entry.uri)?));
        }
        if entry.linkable {
            print_progress(messages::LINKABLE_REQUEST_WARNING);
        }
        if !entry.standing && entry.payment_count > 0 {
            print_progress(&format!(
                "Note: this invoice has already received {}. A new sale needs a new --id.",
                entry.received
            ));
        }
        let Some(duration) = self.wait_seconds.map(Duration::from_secs) else {
            return Ok(Report::new(json!(entry), entry.uri));
        };
        print_partial_result(&entry.uri);
        check_stdout()?;
        let format_status = |entry: &RequestEntry| {
            format!(
                "Request {}: {}, received {}",
                entry.id, entry.status, entry.received
            )
        };
        let on_change = |entry: &RequestEntry| print_progress(&format_status(entry));
        let entry = match needs_final_sync {
            true => wallet.wait_for_request(id, duration, on_change).await?,
            false => wallet.watch_request(id, duration, on_change).await?,
        };
        print_advice(&entry);
        let is_paid = entry.outcome == Some(Outcome::Paid);
        Ok(Report::new(json!(entry), format_status(&entry)).with_success(is_paid))
    }
}

impl ListArguments {
    pub async fn report_requests(self, wallet: &Wallet) -> Result<Report> {
        if self.closes_legacy_orders {
            wallet.close_legacy_orders().await?;
        }
        let sync = sync_or_read_stored_state(wallet).await?;
        if self.closes_inherited_orders {
            wallet.moves().close_inherited_orders().await?;
        }
        let mut json = json!(sync);
        let entries = match self.id {
            Some(id) => match wallet.get_request(id).await.inspect(print_advice) {
                Ok(entry) => vec![entry],
                Err(error) => return sync.report_lookup_error(error),
            },
            None => (wallet.list_request_page(self.status, None, usize::MAX)).await?,
        };
        json["requests"] = json!(entries);
        let mut text = format!(
            "{:<34}{:<11}{:>14}{:>14}  {:<9}memo\n",
            "id", "status", "amount", "received", "outcome"
        );
        for entry in entries {
            let amount = entry.amount.map_or_else(|| "any".into(), String::from);
            let outcome = entry
                .outcome
                .map(|outcome| outcome.to_string())
                .unwrap_or_default();
            let memo = entry.memo.unwrap_or_default();
            text += &format!(
                "{:<32}  {:<11}{amount:>14}{:>14}  {outcome:<9}{memo}\n",
                entry.id, entry.status, entry.received
            );
        }
        Ok(build_report(&json, text, sync.failure.as_ref()))
    }
}

impl CancelArguments {
    pub async fn cancel_request(self, wallet: &Wallet) -> Result<Report> {
        let entry = wallet.cancel_request(self.id).await?;
        match entry.outcome {
            Some(Outcome::Wait) => print_progress(
                "Note: a customer who holds the invoice can still pay it until it expires. It is then `paid_late`, and `refund` returns the money.",
            ),
            _ => print_advice(&entry),
        }
        let text = format!("Request {}: {}", entry.id, entry.status);
        Ok(Report::new(json!(entry), text))
    }
}

/// Runs until a signal, because polling that ended with a payment would reveal it (rule PRIV-3).
pub(super) async fn watch_payments(wallet: &Wallet) -> Result<Report> {
    let mut query = HistoryQuery {
        is_incoming_only: true,
        ..HistoryQuery::default()
    };
    query.after_sequence =
        (wallet.list_history(query).await?.last()).map_or(0, |entry| entry.sequence);
    print_progress("Watching for payments; press Ctrl-C to stop.");
    let mut payment_count = 0;
    let (poll_sender, mut poll_receiver) = watch::channel(PollStatus::default());
    let print_payments = async {
        loop {
            poll_receiver.changed().await?;
            for entry in wallet.list_history(query).await? {
                let request = (entry.request_id.as_ref())
                    .map_or_else(String::new, |id| format!(" for request {id}"));
                let receipt = (entry.receipt)
                    .map_or_else(String::new, |number| format!("  receipt {number}"));
                print_private_result(&format!(
                    "{}  received {}{request}  memo {:?}{receipt}",
                    entry.format_time(),
                    entry.amount,
                    entry.memo
                ));
                check_stdout()?;
                query.after_sequence = entry.sequence;
                payment_count += 1;
            }
        }
    };
    tokio::select! {
        result = print_payments => return result,
        Err(error) = follow_chain(wallet, poll_sender) => return Err(error.into()),
        result = wait_for_signal() => result?,
    };
    Ok(Report::new(json!({ "payment_count": payment_count }), ""))
}
