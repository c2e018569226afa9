//! Prices a payment without a sync, and proves it while its user reads the confirmation.
//!
//! Until the user confirms, the wallet only reserves notes in its own store. It stores no transaction,
//! and its requests are the same for every payee and amount that its known notes cover.

use std::{pin::pin, time::Duration};

use futures::future::{Either, select};
use shardnote_protocol::{amount::Amount, genesis::BlockTime};

use super::{
    Payer, PaymentOptions, ProvenTransaction, Quote, Transfer,
    guard::check_before_sync,
    prepare_transfer,
    transfer::{quote_stored_notes, quote_transfer},
};
use crate::{
    error::{Result, WalletError},
    lookup::{PaymentLookup, look_up_payment},
    plan::{Operation, PaymentRequest, Step, check_parts},
    status::PaymentState,
    store::{SyncState, check_unexpired},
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
    check_before_sync(payer, &request, options).await?;
    let anchored_at = payer.context.clock.monotonic_time();
    payer.refresh_attempts(&request, options).await?;
    request.check_shards(&payer.context.account)?;
    let (id, due) = (&request.id, Some(&request));
    let pending_ids = (payer.context).read_store(|store| store.list_pending_transaction_ids());
    let stored_quote = match pending_ids.await?.is_empty() {
        true => Some(quote_stored_notes(payer, id, due, amount).await),
        false => None,
    };
    let quote = match stored_quote {
        Some(Ok(quote)) if quote.transaction_count <= 1 => quote,
        // Only a sync finds all income, and another device's payment of an expired invoice.
        None
        | Some(
            Ok(_)
            | Err(WalletError::InsufficientPrivateFunds { .. } | WalletError::RequestExpired { .. }),
        ) => quote_transfer(payer, id, due, amount, options).await?,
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
        let Ok(cursor) = payer.context.read_cursor().await else {
            break;
        };
        let (anchor, deadline) = (cursor.block_time(), anchored_at + max_age);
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
            proof: proof.filter(|_| age < max_age && !may_have_expired(&request, anchor, age)),
        });
    }
    confirmation.await.then(|| request.into())
}

/// Rule TAG-3: tells whether `request` pays a payment request that has expired `age` after `anchor`.
/// The payment is then planned under a new anchor, which decides.
fn may_have_expired(request: &PaymentRequest, anchor: BlockTime, age: Duration) -> bool {
    let add_age = |time_ms: u64| time_ms.saturating_add(age.as_millis() as u64);
    let now = BlockTime {
        timestamp_ms: add_age(anchor.timestamp_ms),
        ledger_time_ms: anchor.ledger_time_ms.map(add_age),
        ..anchor
    };
    matches!(&request.operation, Operation::Private(outputs)
        if outputs.iter().any(|output| check_unexpired(output, now).is_err()))
}

/// Syncs, and returns what an earlier call or another copy has paid under the id of `request`, or `None`
/// if that id is unused. It fails like the payment if the id or the invoice has another payment.
pub(crate) async fn look_up_declined_payment(
    payer: &Payer,
    request: &PaymentRequest,
    options: &PaymentOptions,
) -> Result<Option<PaymentLookup>> {
    let sync = payer.await_backend(payer.backend.sync_before_spend(), options);
    let (sync, cause) = match sync.await {
        Ok(sync) => (sync, payer.context.account.build_stale_error()),
        Err(cause) if cause.is_gateway_failure() => {
            let stored = payer.context.read_sync_state().await?;
            (
                SyncState {
                    is_stale: true,
                    ..stored
                },
                cause,
            )
        }
        Err(error) => return Err(error),
    };
    let (id, request) = (request.id.clone(), request.clone());
    (payer
        .context
        .read_store(|store| check_parts(store, request)))
    .await?;
    match look_up_payment(payer, &id, sync).await {
        // Only a stale wallet's unpaid state has another outcome than its own.
        Ok(lookup) if lookup.outcome == lookup.state.outcome() => Ok(Some(lookup)),
        Err(WalletError::UnknownPayment) => Ok(None),
        Ok(_) | Err(WalletError::Stale { .. }) => Err(WalletError::PaymentIncomplete {
            id,
            status: PaymentState::Unknown,
            cause: Box::new(cause),
        }),
        Err(error) => Err(error),
    }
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
