//! Rule RETURN-3: turns a refund into an ordinary transfer, whose id names its sale.

use shardnote_protocol::{
    amount::Amount,
    request::PaymentUri,
    return_address::RETURN_DAY_COUNT,
    text::{Memo, PaymentId},
};

use super::SaleSelector;
use crate::{
    error::{Result, WalletError},
    payment::Payment,
    plan::PaymentIdOrigin,
    receipt::{ReceiptNumber, RefundKey},
    spend::{Transfer, TransferAmount},
    status::PaymentStatus,
    store::Store,
};

/// What a shop returns to a customer.
#[derive(Clone)]
pub struct RefundTerms {
    pub sale: SaleSelector,
    /// `None` selects the amount of the sale.
    pub amount: Option<Amount>,
    /// The idempotency key within the sale. Without it, the amount identifies the refund.
    pub key: Option<PaymentId>,
    /// Without `key`: how many refunds of this amount the user has seen and wants this one to follow.
    /// If the sale has more, the call repeats the next of those.
    pub confirmed_equal_count: usize,
    /// Replaces the return address.
    pub payee: Option<PaymentUri>,
    /// `None` selects a text with the receipt number.
    pub memo: Option<Memo>,
}

/// A refund that is ready for [`crate::Wallet::prepare_transfer`].
pub struct Refund {
    /// That of the sale.
    pub receipt: ReceiptNumber,
    pub transfer: Transfer,
    /// Whether the history has this refund, so that paying it pays nothing. Otherwise a concurrent call
    /// can still make it first, which only [`crate::PaymentOutcome::is_repeated`] tells.
    pub is_made: bool,
    /// The number of the sale's refunds of this amount that are pending, saved or settled.
    pub equal_count: usize,
}

/// Returns the id of a refund of `amount` without a key. `equal_refunds` are the sale's live refunds of
/// that amount under any key, oldest first. `undelivered_ids` belong to other payees.
fn select_refund_id(
    receipt: ReceiptNumber,
    amount: u64,
    equal_refunds: &[Payment],
    undelivered_ids: &[PaymentId],
    confirmed_equal_count: usize,
) -> PaymentId {
    if let Some(refund) = equal_refunds.get(confirmed_equal_count) {
        return refund.id.clone();
    }
    let repetitions = (1..).map(|index| RefundKey::Repetition { amount, index });
    (std::iter::once(RefundKey::Amount(amount)).chain(repetitions))
        .map(|key| receipt.derive_refund_id(&key))
        .filter(|id| !undelivered_ids.contains(id))
        .find(|id| equal_refunds.iter().all(|refund| refund.id != *id))
        .expect("the keys outnumber the refunds")
}

/// Returns the oldest refund of `amount` to `payee`, or else to the return address, that has come back and
/// is still due. Its caller will repeat it, so a refund without a key must take its id.
fn find_undelivered_refund(
    store: &Store,
    sale: &Payment,
    amount: u64,
    payee: Option<&PaymentUri>,
) -> Result<Option<Payment>> {
    let return_request = store.read_return_request(sale)?;
    let address = payee
        .or(return_request.as_ref())
        .map(|request| &request.address);
    for refund in store.list_sale_refunds(sale.receipt().expect("a sale is settled and private"))? {
        if (refund.status, refund.amount, refund.address())
            == (PaymentStatus::Refunded, amount, address)
            && store.read_intent_state(&refund.id, 0)?.is_due()
        {
            return Ok(Some(refund));
        }
    }
    Ok(None)
}

pub(super) fn plan_refund(store: &Store, terms: RefundTerms, defers_check: bool) -> Result<Refund> {
    let sale = terms.sale.find_sale(store)?;
    let receipt = sale.receipt().expect("a sale is settled and private");
    let amount = terms.amount.map_or(sale.amount, |amount| amount.0);
    if terms.key == Some(PaymentId::default()) {
        return Err(WalletError::EmptyPaymentId);
    }
    let mut equal_refunds = store.list_sale_refunds(receipt)?;
    // Every copy has these attempts, unlike failed ones, and so selects the same id.
    let address = match &terms.payee {
        Some(payee) => Some(payee.address.clone()),
        None => (store.read_return_request(&sale)?).map(|request| request.address),
    };
    let undelivered_ids = Vec::from_iter(
        (equal_refunds.iter())
            .filter(|refund| {
                refund.status == PaymentStatus::Refunded && refund.address() != address.as_ref()
            })
            .map(|refund| refund.id.clone()),
    );
    equal_refunds.retain(|refund| refund.status.is_live() && refund.amount == amount);
    let undelivered =
        match terms.key.is_none() && equal_refunds.len() <= terms.confirmed_equal_count {
            true => find_undelivered_refund(store, &sale, amount, terms.payee.as_ref())?,
            false => None,
        };
    let (id, id_origin) = match &terms.key {
        None if let Some(refund) = &undelivered => (refund.id.clone(), PaymentIdOrigin::Generated),
        Some(key) => (
            receipt.derive_refund_id(&RefundKey::Chosen(key)),
            PaymentIdOrigin::Chosen,
        ),
        None => (
            select_refund_id(
                receipt,
                amount,
                &equal_refunds,
                &undelivered_ids,
                terms.confirmed_equal_count,
            ),
            PaymentIdOrigin::Generated,
        ),
    };
    let is_made = (store.read_part(&id, 0)?).is_some_and(|attempt| attempt.status.is_live());
    if !is_made && !defers_check {
        store.check_refund_amount(receipt, amount)?;
    }
    let payee = match terms.payee {
        Some(payee) => payee,
        None => {
            let request =
                (store.read_return_request(&sale)?).ok_or(WalletError::NoReturnAddress)?;
            let time = store.read_cursor()?.block_time();
            if !is_made && time.is_after(None, request.ledger_expiry_ms) {
                let day_count = RETURN_DAY_COUNT;
                return Err(WalletError::ReturnAddressExpired { day_count });
            }
            request
        }
    };
    let default_memo = || (format!("Refund of {receipt}").parse()).expect("the text fits a memo");
    let transfer = Transfer {
        id,
        id_origin,
        payee,
        amount: TransferAmount::Exact(amount),
        memo: (terms.memo.or(undelivered.map(|refund| refund.memo))).unwrap_or_else(default_memo),
    };
    Ok(Refund {
        receipt,
        transfer,
        is_made,
        equal_count: equal_refunds.len(),
    })
}
