//! The calls that move a wallet to new recovery words. Both wallets must be open.

use shardnote_protocol::keys::Mnemonic;
use wasm_bindgen::prelude::*;

use crate::{
    error::{Result, convert_to_js},
    old_wallets::read_summary,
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

    /// Includes `wallet`, which this device has moved to this one, in proofs and in the summary.
    #[wasm_bindgen(js_name = addOldWallet)]
    pub fn add_old_wallet(&self, wallet: &WebWallet) {
        self.old_wallets.borrow_mut().push(wallet.wallet.clone());
    }

    /// Returns the [`crate::old_wallets::OldWalletSummary`] as of each old wallet's last sync.
    #[wasm_bindgen(js_name = summarizeOldWallets)]
    pub async fn summarize_old_wallets(&self) -> Result<JsValue> {
        Ok(convert_to_js(&read_summary(&self.list_wallets()).await?))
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
