//! Turns a payee's address or request, and the payer's choices, into one priced payment.

use shardnote_protocol::{
    amount::Amount,
    builder::PlannedOutput,
    digest::Digest,
    request::{PaymentUri, RequestKind},
    text::{Memo, PaymentId},
};

use super::{
    Operation, PaymentOptions, PaymentRequest, Quote, generate_payment_id,
    selection::{SWEEP_INPUT_COUNT, compute_max_total, count_required_sweeps},
};
use crate::{
    Direction, Wallet,
    error::{Result, WalletError},
    payment::derive_payment_id,
    store::Store,
};

/// How much a [`Transfer`] pays.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TransferAmount {
    /// What the payee's request asks for.
    Requested,
    /// In minor units. It must equal the amount of the request, if that has one.
    Exact(u64),
    /// The private balance, less the fees and the notes that are worth less than their sweep.
    All,
}

/// A private payment to one payee.
#[derive(Clone)]
pub struct Transfer {
    /// The idempotency key. By default it is random, or derived from an invoice.
    pub id: Option<PaymentId>,
    pub payee: PaymentUri,
    pub amount: TransferAmount,
    /// Unless it is empty, it replaces the memo of the request.
    pub memo: Memo,
}

shardnote_protocol::impl_redacted_debug!(TransferAmount, Transfer);

/// Plans a payment of `amount` to `payee`. Unless `memo` is empty, it replaces the request's.
pub(crate) fn plan_payment_output(
    payee: &PaymentUri,
    amount: u64,
    memo: &Memo,
) -> Result<PlannedOutput> {
    if payee.amount.is_some_and(|requested| requested != amount) {
        return Err(WalletError::AmountMismatch);
    }
    let mut output = payee.plan_output(amount);
    if *memo != Memo::default() {
        output.memo = memo.clone();
    }
    Ok(output)
}

/// Refuses an invoice that the stored history has paid under another id than `id`.
pub(crate) fn check_invoice(store: &Store, output: &PlannedOutput, id: &PaymentId) -> Result<()> {
    if !output.is_invoice {
        return Ok(());
    }
    let payments = store.list_live_payments(&output.address, Direction::Outgoing)?;
    match payments.into_iter().find(|payment| payment.id != *id) {
        Some(payment) => Err(WalletError::InvoiceAlreadyPaid { id: payment.id }),
        None => Ok(()),
    }
}

impl Wallet {
    /// Returns the request that [`Self::pay`] takes, and its amount.
    /// It contacts a gateway only for [`TransferAmount::All`].
    pub async fn prepare_transfer(
        &self,
        transfer: Transfer,
        options: &PaymentOptions,
    ) -> Result<(PaymentRequest, Amount)> {
        let Transfer {
            id,
            payee,
            amount,
            memo,
        } = transfer;
        let id = id.unwrap_or_else(|| match payee.kind {
            RequestKind::Invoice => derive_payment_id(
                &Digest::from_value("shardnote 1 invoice payment id", &payee.address).0,
            ),
            RequestKind::Standing => generate_payment_id(),
        });
        let amount = match amount {
            TransferAmount::Requested => payee.amount.ok_or(WalletError::MissingAmount)?,
            TransferAmount::Exact(amount) => amount,
            TransferAmount::All => self.compute_max_amount(&id, options).await?,
        };
        let output = plan_payment_output(&payee, amount, &memo)?;
        let request = PaymentRequest {
            id: id.clone(),
            operation: Operation::Private(vec![output.clone()]),
        };
        request.validate(&self.0.account)?;
        self.read_store(move |store| check_invoice(store, &output, &id))
            .await?;
        Ok((request, Amount(amount)))
    }

    /// Syncs and prices the payment `id` of `amount` to one payee. A repeated one costs nothing.
    pub async fn quote_transfer(
        &self,
        id: &PaymentId,
        amount: Amount,
        options: &PaymentOptions,
    ) -> Result<Quote> {
        self.finish_pending_transactions(options).await?;
        let fee = self.genesis().fee;
        if (self.list_payment_parts(id).await?.iter()).any(|part| part.status.is_live()) {
            return Ok(Quote::new(0, fee));
        }
        let required_total = u128::from(amount.0) + u128::from(fee.0);
        count_required_sweeps(
            &self.list_expected_values().await?,
            required_total,
            SWEEP_INPUT_COUNT,
            fee.0,
        )
        .map(|sweep_count| Quote::new(sweep_count + 1, fee))
        .ok_or(WalletError::InsufficientPrivateFunds { fee })
    }

    /// Returns the most that one payee can be paid, or the amount of an earlier attempt of `id`.
    async fn compute_max_amount(&self, id: &PaymentId, options: &PaymentOptions) -> Result<u64> {
        self.finish_pending_transactions(options).await?;
        if let Some(attempt) = self.list_payment_parts(id).await?.first() {
            return Ok(attempt.amount);
        }
        let fee = self.genesis().fee;
        let total = compute_max_total(
            &self.list_expected_values().await?,
            SWEEP_INPUT_COUNT,
            fee.0,
        );
        (total.checked_sub(fee.0).filter(|&amount| amount > 0))
            .ok_or(WalletError::InsufficientPrivateFunds { fee })
    }
}
