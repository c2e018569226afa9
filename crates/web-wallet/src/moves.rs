//! The calls that move a wallet to new recovery words. Both wallets must be open.

use serde_json::json;
use shardnote_protocol::keys::Mnemonic;
use wasm_bindgen::prelude::*;

use crate::{
    error::{Result, convert_to_js},
    requests::create_old_wallet_name,
    wallet::WebWallet,
};

#[wasm_bindgen]
impl WebWallet {
    /// Tells whether this device, or another as of the last sync, has moved the wallet.
    #[wasm_bindgen(js_name = hasMoved)]
    pub async fn has_moved(&self) -> Result<bool> {
        Ok(self.wallet.moves().read_state().await?.is_some())
    }

    /// Tells whether [`Self::start_move`] has chosen `wallet`.
    #[wasm_bindgen(js_name = isSuccessor)]
    pub async fn is_successor(&self, wallet: &WebWallet) -> Result<bool> {
        Ok(self.wallet.moves().is_successor(&wallet.wallet).await?)
    }

    /// Makes `successor`, whose words are `phrase`, the wallet's only payee. It makes no request.
    #[wasm_bindgen(js_name = startMove)]
    pub async fn start_move(&self, successor: &WebWallet, phrase: &str) -> Result<()> {
        let (moves, mnemonic) = (self.wallet.moves(), Mnemonic::parse(phrase)?);
        moves.start_move(&successor.wallet, &mnemonic).await?;
        let request = moves.read_successor_request(&successor.wallet).await?;
        let address = request.expect("the move has started").address;
        successor
            .write_payer_name(address, create_old_wallet_name())
            .await
    }

    /// Forwards what the wallet holds, and returns the total of all calls as `moved`, and `unsavedIdCount`.
    #[wasm_bindgen(js_name = continueMove)]
    pub async fn continue_move(&self, successor: &WebWallet) -> Result<JsValue> {
        let (moves, options) = (self.wallet.moves(), &self.payments.options);
        let report = moves.continue_move(&successor.wallet, options).await?;
        Ok(convert_to_js(
            &json!({ "moved": report.moved, "unsavedIdCount": report.unsaved_id_count }),
        ))
    }
}
