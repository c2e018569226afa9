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

impl WebWallet {
    fn parse_claim(&self, text: &str) -> Result<ClaimCode> {
        ClaimCode::from_text(text, self.wallet.genesis().id())
            .map_err(|error| Failure::from_text_error("invalid_claim", error))
    }
}

#[wasm_bindgen]
impl WebWallet {
    /// Fails unless `text` is a complete code of this network. It makes no request.
    #[wasm_bindgen(js_name = checkClaim)]
    pub fn check_claim(&self, text: &str) -> Result<()> {
        self.parse_claim(text).map(drop)
    }

    /// Pays the code `text` into this wallet, and returns its `amount` and whether it was `repeated`.
    #[wasm_bindgen(js_name = redeemClaim)]
    pub async fn redeem_claim(&self, text: &str) -> Result<JsValue> {
        let code = self.parse_claim(text)?;
        let claims = Claims {
            wallet: &self.wallet,
            network: &self.network,
            create_storage: || Ok(Arc::new(MemoryStorage::new()?)),
        };
        let redemption = claims.redeem_code(&code, &self.payments.options).await?;
        Ok(convert_to_js(&redemption))
    }
}
