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
    receipt::{ReceiptNumber, RefundKey},
    spend::{Transfer, TransferAmount},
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
    /// Whether an earlier call on any copy has made this refund, so that paying it pays nothing.
    pub is_repeated: bool,
}

pub(super) fn plan_refund(store: &Store, terms: RefundTerms) -> Result<Refund> {
    let sale = terms.sale.find_sale(store)?;
    let receipt = sale.receipt().expect("a sale is settled and private");
    let amount = terms.amount.map_or(sale.amount, |amount| amount.0);
    if terms.key == Some(PaymentId::default()) {
        return Err(WalletError::EmptyPaymentId);
    }
    let key = (terms.key.as_ref()).map_or(RefundKey::Amount(amount), RefundKey::Chosen);
    let id = receipt.derive_refund_id(&key);
    let is_repeated = (store.read_part(&id, 0)?).is_some_and(|attempt| attempt.status.is_live());
    if !is_repeated {
        store.check_refund_amount(receipt, amount)?;
    }
    let payee = match terms.payee {
        Some(payee) => payee,
        None => {
            let request =
                (store.read_return_request(&sale)?).ok_or(WalletError::NoReturnAddress)?;
            let time = store.read_cursor()?.block_time();
            if !is_repeated && time.is_after(None, request.ledger_expiry_ms) {
                let day_count = RETURN_DAY_COUNT;
                return Err(WalletError::ReturnAddressExpired { day_count });
            }
            request
        }
    };
    let default_memo = || (format!("Refund of {receipt}").parse()).expect("the text fits a memo");
    let transfer = Transfer {
        id,
        payee,
        amount: TransferAmount::Exact(amount),
        memo: terms.memo.unwrap_or_else(default_memo),
    };
    Ok(Refund {
        receipt,
        transfer,
        is_repeated,
    })
}
