//! `send`, `shield`, `unshield` and `send-clear`.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use clap::{Args, ValueEnum};
use serde_json::json;
use shardnote_protocol::{
    address::{Address, ClearAddress, TextForm},
    amount::Amount,
    text::{Memo, PaymentId},
};
use shardnote_wallet::{
    Operation, PaymentEvent, PaymentOptions, PaymentOutcome, PaymentRequest, PaymentStatus,
    WaitTarget, Wallet, WalletError, generate_payment_id,
};

use crate::output::{Report, print_progress};

#[derive(Args)]
pub(super) struct SendArguments {
    /// The payee's private address
    #[arg(long, value_name = "ADDRESS")]
    to: String,
    /// A text of up to 64 bytes that only you and the payee can read
    #[arg(long, allow_hyphen_values = true)]
    memo: Option<Memo>,
    #[command(flatten)]
    payment: MoveArguments,
}

#[derive(Args)]
pub(super) struct MoveArguments {
    /// An idempotency key of up to 48 bytes: repeating the command with it pays once
    #[arg(long, value_name = "KEY")]
    id: Option<PaymentId>,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Args)]
pub(super) struct SendClearArguments {
    /// The payee's clear address
    #[arg(long, value_name = "ADDRESS")]
    to: String,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Args)]
struct CommonArguments {
    /// The amount, such as 12.50; the network's fee is added
    #[arg(long, allow_hyphen_values = true)]
    amount: Amount,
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
        let address = Address::from_text(&self.to, wallet.get_genesis().get_id())?;
        let MoveArguments { id, common } = self.payment;
        let operation =
            Operation::from_payee(address, common.amount.0, self.memo.unwrap_or_default());
        common.make_payment(wallet, id, operation).await
    }
}

impl MoveArguments {
    pub async fn shield_amount(self, wallet: &Wallet) -> Result<Report> {
        print_progress("Note: the shielded amount and your clear account become public.");
        let amount = self.common.amount.0;
        self.common
            .make_payment(wallet, self.id, Operation::Shield { amount })
            .await
    }

    pub async fn unshield_amount(self, wallet: &Wallet) -> Result<Report> {
        print_progress("Note: the unshielded amount and your clear account become public.");
        let amount = self.common.amount.0;
        self.common
            .make_payment(wallet, self.id, Operation::Unshield { amount })
            .await
    }
}

impl SendClearArguments {
    pub async fn send_clear(self, wallet: &Wallet) -> Result<Report> {
        let payee = ClearAddress::from_text(&self.to, wallet.get_genesis().get_id())?;
        print_progress("Note: the amount and both clear accounts become public.");
        let amount = self.common.amount.0;
        self.common
            .make_payment(wallet, None, Operation::Clear { payee, amount })
            .await
    }
}

impl CommonArguments {
    /// Fails unless the payment reaches the requested status, and reports its id either way.
    async fn make_payment(
        self,
        wallet: &Wallet,
        id: Option<PaymentId>,
        operation: Operation,
    ) -> Result<Report> {
        let request = PaymentRequest {
            id: id.unwrap_or_else(generate_payment_id),
            operation,
        };
        let options = PaymentOptions {
            wait_target: match self.wait {
                WaitArgument::Saved => WaitTarget::Saved,
                WaitArgument::Settled => WaitTarget::Settled,
            },
            allow_delay: self.allow_delay,
            timeout: self.timeout_seconds.map(Duration::from_secs),
            on_event: Some(Arc::new(print_event)),
        };
        let (id, status, error) = match wallet.pay(&request, &options).await {
            Ok(PaymentOutcome { id, status }) => (id, status, describe_failure(status)),
            Err(ref error @ WalletError::WaitTimeout { ref id, status, .. }) => {
                (id.clone(), status, Some(error.to_string()))
            }
            Err(error) => return Err(error.into()),
        };
        let mut json = json!({ "id": id.to_string(), "status": status });
        if let Some(error) = &error {
            print_progress(&format!("error: {error}"));
            json["error"] = json!(error);
        }
        Ok(Report::new(json, format!("Payment {id}: {status}")).with_success(error.is_none()))
    }
}

fn describe_failure(status: PaymentStatus) -> Option<String> {
    let cause = match status {
        PaymentStatus::Refunded => {
            "the payment did not reach the payee's shard within the refund timeout; the amount is back in the wallet, without the fee"
        }
        PaymentStatus::Failed => {
            "the transaction expired, or another copy of the wallet spent its funds; nothing was paid"
        }
        _ => return None,
    };
    Some(cause.into())
}

fn print_event(event: PaymentEvent) {
    print_progress(&match event {
        PaymentEvent::WaitingForFunds => "Waiting for another payment of this wallet".into(),
        PaymentEvent::Sweeping { transaction_count } => {
            format!("Merging small notes in {transaction_count} sweep transaction(s)")
        }
        PaymentEvent::Proving => "Proving".into(),
        PaymentEvent::Submitted(_) => "Submitted".into(),
        PaymentEvent::Saved { height } => format!("Saved in block {height}"),
        PaymentEvent::Certified { epoch } => format!("Certified in epoch {epoch}"),
        _ => return,
    });
}
