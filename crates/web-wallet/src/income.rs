//! The calls that make and check proofs of income.

use serde_json::{Value, json};
use shardnote_protocol::{address::TextForm, network::Network, text::PaymentId};
use shardnote_wallet_core::{
    ConfirmedIncome, Income, IncomeProof, PayerIdentity, PaymentConfirmation, Wallet, WalletError,
};
use wasm_bindgen::prelude::*;

use crate::{
    error::{Failure, Result, convert_to_js},
    platform::create_platform,
    wallet::WebWallet,
};

fn convert_payment(payment: ConfirmedIncome) -> Value {
    json!({
        "id": payment.id,
        "payer": payment.payer,
        "payeeName": payment.payee_name,
        "amount": payment.amount,
        "memo": payment.memo,
        "timestampMs": payment.timestamp_ms,
    })
}

/// Checks the proof `text` against the published `identities`. It needs no wallet.
#[wasm_bindgen(js_name = checkIncome)]
pub async fn check_income(
    network_text: &str,
    text: &str,
    identities: Vec<String>,
    challenge: &str,
) -> Result<JsValue> {
    let network = Network::from_toml(network_text).map_err(WalletError::from)?;
    let parse_identity = |text: &String| {
        PayerIdentity::from_text(text, network.genesis.id())
            .map_err(|error| Failure::from_text_error("invalid_identity", error))
    };
    let payers = identities
        .iter()
        .map(parse_identity)
        .collect::<Result<Vec<_>>>()?;
    let proof = IncomeProof::from_text(text)?;
    let income = proof
        .verify(&payers, challenge, &network, create_platform())
        .await?;
    let payments = Vec::from_iter(income.payments.into_iter().map(convert_payment));
    Ok(convert_to_js(
        &json!({ "payments": payments, "total": income.total }),
    ))
}

impl WebWallet {
    fn parse_confirmations(&self, texts: &[String]) -> Result<Vec<PaymentConfirmation>> {
        let parse = |text: &String| {
            PaymentConfirmation::from_text(text, self.wallet.genesis().id())
                .map_err(|error| Failure::new("invalid_confirmation", None, error))
        };
        texts.iter().map(parse).collect()
    }
}

#[wasm_bindgen]
impl WebWallet {
    /// Returns the payments of the confirmations `texts` that this wallet or an old one has received,
    /// oldest first.
    #[wasm_bindgen(js_name = listConfirmedIncome)]
    pub async fn list_confirmed_income(&self, texts: Vec<String>) -> Result<JsValue> {
        let (confirmations, mut payments) = (self.parse_confirmations(&texts)?, Vec::new());
        for wallet in self.list_wallets() {
            payments.extend(
                wallet
                    .income()
                    .list_confirmed_payments(&confirmations)
                    .await?,
            );
        }
        payments.sort_by_key(|payment| payment.timestamp_ms);
        Ok(convert_to_js(&Vec::from_iter(
            payments.into_iter().map(convert_payment),
        )))
    }

    /// Returns the text that [`check_income`] and `shardnote verify-income` check.
    #[wasm_bindgen(js_name = proveIncome)]
    pub async fn prove_income(
        &self,
        texts: Vec<String>,
        ids: Vec<String>,
        challenge: String,
    ) -> Result<String> {
        // The core would take that for all payments.
        if ids.is_empty() {
            return Err(Failure::new("no_payment_selected", None, "ids is empty"));
        }
        let ids = ids
            .iter()
            .map(|id| id.parse())
            .collect::<Result<Vec<PaymentId>, _>>()?;
        let confirmations = self.parse_confirmations(&texts)?;
        let wallets = self.list_wallets();
        let payees = Vec::from_iter(wallets.iter().map(Wallet::income));
        let proof = Income::create_joint_proof(&payees, &confirmations, &ids, &challenge).await?;
        Ok(proof.to_text())
    }
}
