//! The calls that move a wallet to new recovery words. Both wallets must be open.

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

    /// Forwards what the wallet holds, and returns the core's `MoveReport`.
    #[wasm_bindgen(js_name = continueMove)]
    pub async fn continue_move(&self, successor: &WebWallet) -> Result<JsValue> {
        let (moves, options) = (self.wallet.moves(), &self.payments.options);
        Ok(convert_to_js(
            &moves.continue_move(&successor.wallet, options).await?,
        ))
    }

    /// Returns the core's `MoveOutflow` of a wallet that this device has not moved.
    #[wasm_bindgen(js_name = readOutflow)]
    pub async fn read_outflow(&self) -> Result<JsValue> {
        Ok(convert_to_js(
            &self.wallet.moves().read_outflow(None).await?,
        ))
    }

    /// Ends the refusals with `move_incomplete`, and tells whether other devices learn that too.
    #[wasm_bindgen(js_name = closeIncompleteMoves)]
    pub async fn close_incomplete_moves(&self) -> Result<bool> {
        Ok(self
            .wallet
            .moves()
            .close_incomplete_moves(&self.payments.options)
            .await?)
    }
}
