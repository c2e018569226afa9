//! Asks the user whether to pay.

use std::{io, thread};

use anyhow::{Context, Result};
use shardnote_command::output::print_progress;
use shardnote_wallet::{ConfirmedPayment, Payee, PaymentOptions, Transfer, TransferAmount, Wallet};
use tokio::sync::oneshot;

use super::{messages::WHOLE_BALANCE_NOTICE, payments::describe_quote};

/// Prints the question, and tells whether the next line of stdin agrees. It blocks.
pub(super) fn read_confirmation() -> Result<bool> {
    print_progress("Pay? [y/N]");
    let mut answer = String::new();
    (io::stdin().read_line(&mut answer)).context("cannot read the answer from stdin")?;
    Ok(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()))
}

/// Shows `transfer`, and proves it until the user answers. Fails unless the user agrees.
pub(super) async fn confirm_transfer(
    wallet: &Wallet,
    transfer: Transfer,
    options: &PaymentOptions,
) -> Result<ConfirmedPayment> {
    let payee = Payee::Private(transfer.payee.address.clone()).to_text(wallet.genesis().id(), true);
    if transfer.amount == TransferAmount::All {
        print_progress(WHOLE_BALANCE_NOTICE);
    }
    let review = wallet.review_transfer(transfer, options).await?;
    let (amount, quote) = (review.amount, describe_quote(review.quote));
    print_progress(&format!("Amount {amount} to {payee}; {quote}"));
    let (sender, receiver) = oneshot::channel();
    thread::spawn(|| sender.send(read_confirmation()));
    let mut answer = Ok(false);
    let confirmation = async {
        answer = receiver.await.expect("the thread sends an answer");
        matches!(answer, Ok(true))
    };
    let payment = (wallet.prove_until_confirmed(review, options, confirmation)).await;
    answer?;
    payment.context("the payment was not confirmed, and nothing was paid")
}
