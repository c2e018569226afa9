//! Redeems a claim code.

use std::sync::Arc;

use shardnote_light_wallet::claims::{ClaimCode, Claims};
use shardnote_protocol::address::TextForm;
use shardnote_wallet_sqlite::MemoryStorage;
use wasm_bindgen::prelude::*;

use crate::{
    error::{Failure, Result, convert_to_js},
    wallet::WebWallet,
};

#[wasm_bindgen]
impl WebWallet {
    /// Pays the code `text` into this wallet, and returns its `amount` and whether it was `repeated`.
    #[wasm_bindgen(js_name = redeemClaim)]
    pub async fn redeem_claim(&self, text: &str) -> Result<JsValue> {
        let code = ClaimCode::from_text(text, self.wallet.genesis().id())
            .map_err(|error| Failure::from_text_error("invalid_claim", error))?;
        let claims = Claims {
            wallet: &self.wallet,
            network: &self.network,
            create_storage: || Ok(Arc::new(MemoryStorage::new()?)),
        };
        let redemption = claims.redeem_code(&code, &self.payments.options).await?;
        Ok(convert_to_js(&redemption))
    }
}
