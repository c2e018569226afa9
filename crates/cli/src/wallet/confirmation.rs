//! Asks the user whether to pay.

use std::{io, thread};

use anyhow::{Context, Result};
use serde_json::json;
use shardnote_command::output::{Report, print_progress};
use shardnote_wallet::{
    ConfirmedPayment, Outcome, Payee, PaymentIdOrigin, PaymentOptions, PaymentRequest, Transfer,
    TransferAmount, Wallet,
};
use tokio::sync::oneshot;

use super::{
    error_codes,
    messages::WHOLE_BALANCE_NOTICE,
    payments::describe_quote,
    results::{Failure, PaymentResult, build_report},
};

/// Prints the question, and tells whether the next line of stdin agrees. It blocks.
pub(crate) fn read_confirmation() -> Result<bool> {
    print_progress("Pay? [y/N]");
    let mut answer = String::new();
    (io::stdin().read_line(&mut answer)).context("cannot read the answer from stdin")?;
    Ok(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()))
}

pub(super) enum Answer {
    Confirmed(ConfirmedPayment),
    Declined(PaymentRequest),
}

/// Shows `transfer`, and proves it until the user answers.
pub(super) async fn confirm_transfer(
    wallet: &Wallet,
    transfer: Transfer,
    options: &PaymentOptions,
) -> Result<Answer> {
    let payee = Payee::Private(transfer.payee.address.clone()).to_text(wallet.genesis().id(), true);
    if transfer.amount == TransferAmount::All {
        print_progress(WHOLE_BALANCE_NOTICE);
    }
    let review = wallet.review_transfer(transfer, options).await?;
    let (amount, quote) = (review.amount, describe_quote(review.quote));
    print_progress(&format!("Amount {amount} to {payee}; {quote}"));
    if review.quote.transaction_count == 0 {
        print_progress("This id is already paid or in progress, and is never paid twice.");
    }
    let request = review.request.clone();
    let (sender, receiver) = oneshot::channel();
    thread::spawn(|| sender.send(read_confirmation()));
    let mut answer = Ok(false);
    let confirmation = async {
        answer = receiver.await.expect("the thread sends an answer");
        matches!(answer, Ok(true))
    };
    let payment = (wallet.prove_until_confirmed(review, options, confirmation)).await;
    answer?;
    Ok(payment.map_or(Answer::Declined(request), Answer::Confirmed))
}

/// Reports the status of the declined `request`'s id. It succeeds only if that id is paid.
pub(super) async fn report_declined_payment(
    wallet: &Wallet,
    request: &PaymentRequest,
    options: &PaymentOptions,
) -> Result<Report> {
    const MESSAGE: &str = "the payment was not confirmed, so this command has paid nothing";
    let is_id_random =
        request.id_origin != PaymentIdOrigin::Chosen && request.operation.find_invoice().is_none();
    let lookup = match is_id_random {
        true => None,
        false => (wallet.look_up_declined_payment(request, options).await).context(MESSAGE)?,
    };
    let mut failure = Failure {
        error: MESSAGE.into(),
        error_code: error_codes::NOT_CONFIRMED,
        newest_revision: None,
        payment: None,
    };
    let Some(lookup) = lookup else {
        return Ok(build_report(&failure, String::new(), Some(&failure)));
    };
    let payment = PaymentResult {
        as_of: Some(lookup.finality.as_of),
        receipt: lookup.parts.first().and_then(|part| part.receipt()),
        ..PaymentResult::new(&request.id, lookup.state)
    };
    let text = payment.format_text();
    if lookup.outcome == Outcome::Paid {
        print_progress("An earlier command has paid this id, so do not pay in another way.");
        return Ok(Report::new(json!(payment), text));
    }
    failure.error += &format!(
        "; an earlier payment with its id has status={}",
        lookup.state
    );
    if lookup.outcome == Outcome::Wait {
        failure.error += " and can still arrive, so do not pay in another way";
    }
    failure.payment = Some(payment);
    Ok(build_report(&failure, text, Some(&failure)))
}
