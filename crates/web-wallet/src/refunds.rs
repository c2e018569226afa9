//! The refund of a sale. After its review it is an order like any other.

use shardnote_protocol::amount::Amount;
use shardnote_wallet_core::{ReceiptNumber, RefundTerms, SaleSelector};
use wasm_bindgen::prelude::*;

use crate::{
    error::{Failure, Result},
    wallet::WebWallet,
};

#[wasm_bindgen]
impl WebWallet {
    /// The key counts the saved refunds that this device knew before its sync. So two devices that
    /// show the same state make one refund of an amount, and a later refund of that amount is another.
    #[wasm_bindgen(js_name = reviewRefund)]
    pub async fn review_refund(&self, receipt: &str, amount: &str) -> Result<JsValue> {
        let (receipt, amount): (ReceiptNumber, Amount) = (receipt.parse()?, amount.parse()?);
        let refunds = (self.context).read_store(move |store| store.list_sale_refunds(receipt));
        let saved_count = (refunds.await?.iter())
            .filter(|refund| refund.height.is_some())
            .count();
        let key = (saved_count > 0).then(|| format!("{saved_count}-{amount}").parse());
        let terms = RefundTerms {
            sale: SaleSelector::Receipt(receipt),
            amount: Some(amount),
            key: key.transpose()?,
            payee: None,
            memo: None,
        };
        let refund = (self
            .wallet
            .sales()
            .prepare_refund(terms, &self.payments.options))
        .await?;
        if refund.is_repeated {
            return Err(Failure::new(
                "refund_repeated",
                None,
                "a device has already made this refund",
            ));
        }
        self.review_transfer(refund.transfer, true).await
    }
}
