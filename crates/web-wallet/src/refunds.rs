//! The refund of a sale. After its review it is an order like any other.

use shardnote_protocol::amount::Amount;
use shardnote_wallet_core::{ReceiptNumber, RefundTerms, SaleSelector};
use wasm_bindgen::prelude::*;

use crate::{
    error::{Failure, Result},
    orders::REFUND_REPEATED,
    wallet::WebWallet,
};

#[wasm_bindgen]
impl WebWallet {
    /// Fails with `refund_repeated`, and the number of the sale's refunds of `amount`, unless the vendor
    /// has confirmed that number as `confirmed_equal_count`.
    #[wasm_bindgen(js_name = reviewRefund)]
    pub async fn review_refund(
        &self,
        receipt: &str,
        amount: &str,
        confirmed_equal_count: usize,
    ) -> Result<JsValue> {
        let (receipt, amount): (ReceiptNumber, Amount) = (receipt.parse()?, amount.parse()?);
        let terms = RefundTerms {
            sale: SaleSelector::Receipt(receipt),
            amount: Some(amount),
            key: None,
            confirmed_equal_count,
            payee: None,
            memo: None,
        };
        let refund = (self
            .wallet
            .sales()
            .prepare_refund(terms, &self.payments.options))
        .await?;
        if refund.is_made {
            return Err(Failure::new(
                REFUND_REPEATED,
                Some(refund.equal_count),
                "the sale has a refund of this amount",
            ));
        }
        self.review_transfer(refund.transfer, true).await
    }
}
