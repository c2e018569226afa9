//! The calls that make and check proofs of payment.

use serde_json::json;
use shardnote_protocol::{address::TextForm, network::Network};
use shardnote_wallet_core::{Disclosure, Payee, ReceiptNumber, Wallet, WalletError};
use wasm_bindgen::prelude::*;

use crate::{
    error::{Failure, Result, convert_to_js},
    platform::create_platform,
    wallet::WebWallet,
};

/// Tells whether `wallet` has received the verified `disclosure`.
async fn is_payee(wallet: &Wallet, disclosure: &Disclosure) -> Result<bool> {
    if let Some(address) = disclosure.address() {
        return Ok(wallet.context().account.owns_address(address));
    }
    // Only the history shows the payee of a refund.
    let is_stale = wallet.sync().await?.is_stale;
    let receipt = ReceiptNumber::from_commitment(disclosure.commitment);
    let payment = wallet
        .context()
        .read_store(move |store| store.find_sale(receipt));
    match payment.await? {
        None if is_stale => Err(wallet.context().account.build_stale_error().into()),
        payment => Ok(payment.is_some()),
    }
}

/// `wallet` is that of the member who checks, if one is open.
async fn verify_proof(network: &Network, wallet: Option<&Wallet>, text: &str) -> Result<JsValue> {
    let network_id = network.genesis.id();
    let disclosure = Disclosure::from_text(text, network_id)
        .map_err(|error| Failure::from_text_error("invalid_proof", error))?;
    let payment = disclosure.verify(network, create_platform()).await?;
    let is_own = match wallet {
        Some(wallet) => Some(is_payee(wallet, &disclosure).await?),
        None => None,
    };
    let payee = (disclosure.address().cloned())
        .map(|address| Payee::Private(address).to_text(network_id, true));
    Ok(convert_to_js(&json!({
        "amount": payment.amount,
        "memo": payment.memo,
        "timestampMs": payment.timestamp_ms,
        "isOwn": is_own,
        "payee": payee,
    })))
}

/// Checks a proof without a wallet.
#[wasm_bindgen(js_name = checkProof)]
pub async fn check_proof(network_text: &str, text: &str) -> Result<JsValue> {
    let network = Network::from_toml(network_text).map_err(WalletError::from)?;
    verify_proof(&network, None, text).await
}

#[wasm_bindgen]
impl WebWallet {
    /// Returns the text that [`check_proof`] and `shardnote verify-disclosure` check.
    #[wasm_bindgen(js_name = disclosePayment)]
    pub async fn disclose_payment(&self, id: &str, part_index: u32) -> Result<String> {
        let disclosure = self
            .wallet
            .disclose_payment(&id.parse()?, Some(part_index))
            .await?;
        Ok(disclosure.to_text(self.wallet.genesis().id()))
    }

    /// Like [`check_proof`], and also tells whether this wallet is the payee.
    #[wasm_bindgen(js_name = checkProof)]
    pub async fn check_proof(&self, text: &str) -> Result<JsValue> {
        verify_proof(&self.network, Some(&self.wallet), text).await
    }
}
