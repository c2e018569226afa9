//! The calls that make and check proofs of payment.

use serde::Serialize;
use serde_json::json;
use shardnote_protocol::{address::TextForm, amount::Amount, network::Network};
use shardnote_wallet_core::{Disclosure, Payee, ReceiptNumber, Wallet, WalletError};
use wasm_bindgen::prelude::*;

use crate::{
    error::{Failure, Result, convert_to_js},
    platform::create_platform,
    wallet::WebWallet,
};

/// What a member's wallet knows of a disclosed payment to it.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct ReceivedPayment {
    receipt: ReceiptNumber,
    /// What any device has refunded of it, if anything.
    returned: Option<Amount>,
    /// Whether the payee has moved to new recovery words, so that a thief may have the money.
    is_old_wallet: bool,
}

/// Returns `None` unless `wallet` has received the verified `disclosure`.
async fn find_received_payment(
    wallet: &Wallet,
    disclosure: &Disclosure,
) -> Result<Option<ReceivedPayment>> {
    let (account, address) = (&wallet.context().account, disclosure.address());
    if address.is_some_and(|address| !account.owns_address(address)) {
        return Ok(None);
    }
    // Only a current history shows the refunds of all devices, and the payee of a refund.
    if wallet.sync().await?.is_stale {
        return Err(account.build_stale_error().into());
    }
    let receipt = ReceiptNumber::from_commitment(disclosure.commitment);
    let (sale, returned) = (wallet.context())
        .read_store(move |store| Ok((store.find_sale(receipt)?, store.sum_sale_refunds(receipt)?)))
        .await?;
    let payment = ReceivedPayment {
        receipt,
        returned: (returned > 0).then_some(Amount(returned)),
        is_old_wallet: wallet.moves().read_state().await?.is_some(),
    };
    Ok((address.is_some() || sale.is_some()).then_some(payment))
}

/// `wallets` are those of the member who checks, if any.
async fn verify_proof(network: &Network, wallets: &[Wallet], text: &str) -> Result<JsValue> {
    let network_id = network.genesis.id();
    let disclosure = Disclosure::from_text(text, network_id)
        .map_err(|error| Failure::from_text_error("invalid_proof", error))?;
    let payment = disclosure.verify(network, create_platform()).await?;
    let mut received = None;
    for wallet in wallets {
        if received.is_none() {
            received = find_received_payment(wallet, &disclosure).await?;
        }
    }
    let payee = (disclosure.address().cloned())
        .map(|address| Payee::Private(address).to_text(network_id, true));
    Ok(convert_to_js(&json!({
        "amount": payment.amount,
        "memo": payment.memo,
        "timestampMs": payment.timestamp_ms,
        "received": received,
        "payee": payee,
    })))
}

/// Checks a proof without a wallet.
#[wasm_bindgen(js_name = checkProof)]
pub async fn check_proof(network_text: &str, text: &str) -> Result<JsValue> {
    let network = Network::from_toml(network_text).map_err(WalletError::from)?;
    verify_proof(&network, &[], text).await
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

    /// Like [`check_proof`], and also tells whether this wallet or an old one is the payee.
    #[wasm_bindgen(js_name = checkProof)]
    pub async fn check_proof(&self, text: &str) -> Result<JsValue> {
        verify_proof(&self.network, &self.list_wallets(), text).await
    }
}
