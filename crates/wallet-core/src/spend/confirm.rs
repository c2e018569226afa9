//! Prices a payment without a sync, and proves it while its user reads the confirmation.
//!
//! Until the user confirms, the wallet only reserves notes in its own store. It stores no transaction,
//! and its requests are the same for every payee and amount that its known notes cover.

use std::{pin::pin, time::Duration};

use futures::future::{Either, select};
use shardnote_protocol::amount::Amount;

use super::{
    Payer, PaymentOptions, ProvenTransaction, Quote, Transfer, prepare_transfer,
    transfer::{quote_stored_notes, quote_transfer},
};
use crate::{
    error::{Result, WalletError},
    plan::{PaymentRequest, Step},
};

/// An older proof is discarded, because its check for lagging chains (rule WALLET-3) is outdated.
const MAX_PROOF_AGE_EPOCH_COUNT: u32 = 10;
/// After this many proofs have become too old, the user has probably left, and the notes stay free.
const MAX_PROOF_COUNT: usize = 3;

/// What a confirmation shows.
#[derive(Clone)]
pub struct PaymentReview {
    pub request: PaymentRequest,
    pub amount: Amount,
    /// It has no transaction if the id is already paid or in progress.
    pub quote: Quote,
    /// The monotonic time at which the wallet asked for its anchor.
    anchored_at: Duration,
}

/// A payment that its user has confirmed. Dropping it releases its notes.
pub struct ConfirmedPayment {
    pub request: PaymentRequest,
    /// Without one, [`crate::Wallet::pay_confirmed`] makes every step itself, and reports their errors.
    pub proof: Option<ProvenTransaction>,
}

shardnote_protocol::impl_redacted_debug!(PaymentReview, ConfirmedPayment);

impl From<PaymentRequest> for ConfirmedPayment {
    fn from(request: PaymentRequest) -> Self {
        Self {
            request,
            proof: None,
        }
    }
}

/// Moves to the newest anchor, and prices `transfer`. It syncs only if the stored notes do not pay it in
/// one transaction.
pub(crate) async fn review_transfer(
    payer: &Payer,
    transfer: Transfer,
    options: &PaymentOptions,
) -> Result<PaymentReview> {
    let (request, amount) = prepare_transfer(payer, transfer, options).await?;
    let anchored_at = payer.context.clock.monotonic_time();
    payer.refresh_attempts(&request, options).await?;
    let (id, operation) = (&request.id, Some(&request.operation));
    let pending_ids = (payer.context).read_store(|store| store.list_pending_transaction_ids());
    let stored_quote = match pending_ids.await?.is_empty() {
        true => Some(quote_stored_notes(payer, id, operation, amount).await),
        false => None,
    };
    let quote = match stored_quote {
        Some(Ok(quote)) if quote.transaction_count <= 1 => quote,
        // Only a sync finds all income, and another device's payment of an expired invoice.
        None
        | Some(
            Ok(_)
            | Err(WalletError::InsufficientPrivateFunds { .. } | WalletError::RequestExpired { .. }),
        ) => quote_transfer(payer, id, operation, amount, options).await?,
        Some(Err(error)) => return Err(error),
    };
    Ok(PaymentReview {
        request,
        amount,
        quote,
        anchored_at,
    })
}

/// Awaits `confirmation`, and proves meanwhile. Returns `None` if that yields false.
pub(crate) async fn prove_until_confirmed(
    payer: &Payer,
    review: PaymentReview,
    options: &PaymentOptions,
    confirmation: impl Future<Output = bool>,
) -> Option<ConfirmedPayment> {
    let (clock, mut confirmation) = (&payer.context.clock, pin!(confirmation));
    let max_age = payer.context.get_epoch_duration(MAX_PROOF_AGE_EPOCH_COUNT);
    let (request, mut anchored_at) = (review.request, review.anchored_at);
    let proof_count = MAX_PROOF_COUNT * usize::from(review.quote.transaction_count == 1);
    for _ in 0..proof_count {
        if clock.measure_since(anchored_at) >= max_age {
            anchored_at = clock.monotonic_time();
            let refresh = pin!(payer.refresh_attempts(&request, options));
            match select(&mut confirmation, refresh).await {
                Either::Left((is_confirmed, _)) => {
                    return is_confirmed.then(|| request.clone().into());
                }
                Either::Right((Ok(()), _)) => {}
                Either::Right((Err(_), _)) => break,
            }
        }
        let deadline = anchored_at + max_age;
        let mut proving = pin!(prove_single_transaction(payer, &request, options));
        let proof = match select(&mut confirmation, &mut proving).await {
            Either::Left((false, _)) => return None,
            Either::Left((true, _)) => proving.await,
            Either::Right((None, _)) => break,
            Either::Right((proof, _)) => match clock.run_until(deadline, &mut confirmation).await {
                Some(false) => return None,
                Some(true) => proof,
                None => continue,
            },
        };
        let age = clock.measure_since(anchored_at);
        return Some(ConfirmedPayment {
            request: request.clone(),
            proof: proof.filter(|_| age < max_age),
        });
    }
    confirmation.await.then(|| request.into())
}

/// Proves `request` under the stored anchor, unless it fails, must wait, or needs a sweep, which costs a fee.
async fn prove_single_transaction(
    payer: &Payer,
    request: &PaymentRequest,
    options: &PaymentOptions,
) -> Option<ProvenTransaction> {
    let job = payer.create_job(request, options);
    let Ok(Step::Prove(reserved)) = payer.plan_job(&job).await else {
        return None;
    };
    payer.prove_plan(*reserved, None, options).await.ok()
}
