//! `sale` and `refund`.

use anyhow::Result;
use clap::Args;
use serde::Serialize;
use serde_json::json;
use shardnote_command::{
    output::{Report, print_progress},
    wait_for_signal,
};
use shardnote_protocol::{
    amount::Amount,
    request::PaymentUri,
    text::{Memo, PaymentId},
};
use shardnote_wallet::{
    Finality, PaymentOptions, PaymentOutcome, PaymentRequest, PaymentStatus, ReceiptNumber, Refund,
    RefundStatus, RefundTerms, SaleEntry, SaleSelector, Wallet, WalletError, format_time,
};
use utoipa::ToSchema;

use super::{
    account::sync_or_read_stored_state,
    payments::{WaitArguments, describe_failure},
    progress::ProgressPrinter,
    results::{Failure, SyncResult, build_report, merge_json},
};

#[derive(Args)]
#[group(required = true, multiple = false)]
struct SelectorArguments {
    /// The receipt number, which the customer's wallet shows too
    #[arg(long, value_name = "NUMBER")]
    receipt: Option<ReceiptNumber>,
    /// The id of a paid request of this wallet or of one of its tills
    #[arg(long, value_name = "ID")]
    order: Option<PaymentId>,
}

#[derive(Args)]
pub(super) struct SaleArguments {
    #[command(flatten)]
    selector: SelectorArguments,
    /// Record that a cashier has accepted the sale, and fail if one has before
    #[arg(long = "confirm")]
    is_confirmation: bool,
}

#[derive(Args)]
pub(super) struct RefundArguments {
    #[command(flatten)]
    selector: SelectorArguments,
    /// The amount to return; the network's fee is added [default: the amount of the sale]
    #[arg(long, allow_hyphen_values = true)]
    amount: Option<Amount>,
    /// An idempotency key within the sale. Without it, a second refund of the same amount is a repetition
    #[arg(long, value_name = "KEY")]
    id: Option<PaymentId>,
    /// Pay this address or request instead of the sale's return address
    #[arg(long, value_name = "ADDRESS_OR_REQUEST")]
    to: Option<String>,
    /// A text of up to 64 bytes for the customer [default: the receipt number]
    #[arg(long, allow_hyphen_values = true)]
    memo: Option<Memo>,
    #[command(flatten)]
    common: WaitArguments,
}

/// The result of a refund.
#[derive(Serialize, ToSchema)]
pub(super) struct RefundResult {
    /// The id of the refund's payment.
    pub id: String,
    pub status: RefundStatus,
    pub amount: Amount,
    /// Whether an earlier call had made this refund, so that this one has paid nothing.
    pub repeated: bool,
    #[serde(flatten)]
    pub finality: Finality,
    pub sale: SaleEntry,
}

impl SelectorArguments {
    fn into_selector(self) -> SaleSelector {
        let selector =
            (self.receipt.map(SaleSelector::Receipt)).or(self.order.map(SaleSelector::Order));
        selector.expect("the group requires one argument")
    }
}

/// A refund that is checked, and neither proved nor stored.
pub(super) struct PreparedRefund {
    pub request: PaymentRequest,
    pub amount: Amount,
    pub refund: Refund,
}

impl PreparedRefund {
    pub async fn new(
        wallet: &Wallet,
        terms: RefundTerms,
        options: &PaymentOptions,
    ) -> Result<Self, WalletError> {
        let refund = wallet.sales().prepare_refund(terms, options).await?;
        let (request, amount) = wallet
            .prepare_transfer(refund.transfer.clone(), options)
            .await?;
        Ok(Self {
            request,
            amount,
            refund,
        })
    }

    /// `outcome` is that of the payment of `self.request`.
    pub async fn read_result(
        self,
        wallet: &Wallet,
        outcome: PaymentOutcome,
    ) -> Result<RefundResult, WalletError> {
        let selector = SaleSelector::Receipt(self.refund.receipt);
        Ok(RefundResult {
            id: self.request.id.to_string(),
            status: RefundStatus(outcome.status),
            amount: self.amount,
            repeated: outcome.is_repeated,
            finality: outcome.finality,
            sale: wallet.sales().get_sale(selector).await?,
        })
    }
}

fn format_sale(sale: &SaleEntry) -> String {
    let return_address = (sale.returnable_until_ms).map_or_else(
        || "no return address".into(),
        |time_ms| format!("until {} UTC", format_time(time_ms)),
    );
    let mut rows = vec![
        ("Receipt:", Some(sale.receipt.to_string())),
        ("Amount:", Some(sale.amount.to_string())),
        (
            "Time:",
            Some(format!("{} UTC", format_time(sale.timestamp_ms))),
        ),
        ("Order:", sale.request_id.clone()),
        ("Till:", sale.till.clone()),
        (
            "Memo:",
            Some(sale.memo.clone()).filter(|memo| !memo.is_empty()),
        ),
        (
            "Confirmed:",
            (sale.confirmed_at_ms).map(|time_ms| format!("{} UTC", format_time(time_ms))),
        ),
        ("Returnable:", Some(return_address)),
        ("Returned:", sale.returned.map(String::from)),
    ];
    rows.extend(sale.refunds.iter().map(|refund| {
        let time = format_time(refund.timestamp_ms);
        let text = format!("{} {} at {time} UTC", refund.amount, refund.status);
        ("Refund:", Some(text))
    }));
    let lines = rows.into_iter();
    (lines.filter_map(|(label, value)| Some(format!("{label:<12}{}\n", value?)))).collect()
}

impl SaleArguments {
    pub async fn report_sale(self, wallet: &Wallet) -> Result<Report> {
        let selector = self.selector.into_selector();
        let (sync, sale) = if self.is_confirmation {
            let sale = wallet.sales().confirm_sale(selector).await?;
            (
                SyncResult::read(wallet, wallet.read_sync_state().await?).await?,
                sale,
            )
        } else {
            let sync = sync_or_read_stored_state(wallet).await?;
            match wallet.sales().get_sale(selector).await {
                Ok(sale) => (sync, sale),
                Err(error) => return sync.report_lookup_error(error),
            }
        };
        let mut json = json!(sync);
        merge_json(&mut json, &sale);
        Ok(build_report(
            &json,
            format_sale(&sale),
            sync.failure.as_ref(),
        ))
    }
}

impl RefundArguments {
    pub async fn refund_sale(self, wallet: &Wallet) -> Result<Report> {
        let parse_payee = |text: String| PaymentUri::parse_payee(&text, wallet.genesis().id());
        let terms = RefundTerms {
            sale: self.selector.into_selector(),
            amount: self.amount,
            key: self.id,
            confirmed_equal_count: 0,
            payee: self.to.map(parse_payee).transpose()?,
            memo: self.memo,
        };
        let options = (self.common).build_options(ProgressPrinter::default().to_callback());
        let interrupt = async { drop(wait_for_signal().await) };
        let refund = PreparedRefund::new(wallet, terms, &options).await?;
        let outcome = wallet
            .pay_until(&refund.request, &options, interrupt)
            .await?;
        let result = refund.read_result(wallet, outcome).await?;
        if result.repeated {
            print_progress(
                "Note: another command has made this refund, so nothing more was paid. Another refund of the same amount needs a new --id.",
            );
        }
        let failure = describe_failure(result.status.0).map(|(error_code, cause)| Failure {
            error: match result.status.0 {
                PaymentStatus::Refunded => "the refund did not reach the customer's shard in time, and its amount is back in this wallet; repeat the command".into(),
                _ => cause.into(),
            },
            error_code,
            newest_revision: None,
            payment: None,
        });
        let text = format!(
            "Refund of {}: {}\n{}",
            result.amount,
            result.status,
            format_sale(&result.sale)
        );
        let mut json = json!(result);
        merge_json(&mut json, &failure);
        Ok(build_report(&json, text, failure.as_ref()))
    }
}
