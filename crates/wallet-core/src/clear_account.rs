//! Lets a view-only wallet follow a clear account whose transfers are signed elsewhere.

use shardnote_protocol::{
    amount::Amount, chain::ChainId, genesis::BlockTime, header::Header, settlement::AnchorOpening,
    transaction::Transaction,
};

use crate::{
    error::{Result, WalletError},
    spend::Payer,
};

/// See [`crate::Wallet::clear_account`].
pub struct ClearAccount<'a>(pub(crate) &'a Payer);

/// The clear account after the newest scanned block.
#[derive(Clone, Copy, Debug)]
pub struct ClearState {
    pub balance: Amount,
    /// The number of the account's debits.
    pub nonce: u64,
    pub anchor_opening: AnchorOpening,
    pub block_time: BlockTime,
}

impl ClearAccount<'_> {
    pub async fn read_state(&self) -> Result<ClearState> {
        let cursor = self.0.context.read_cursor().await?;
        let anchor_opening = cursor.header.as_ref().and_then(Header::anchor_opening);
        Ok(ClearState {
            balance: Amount(cursor.clear_balance),
            nonce: cursor.clear_nonce,
            anchor_opening: anchor_opening.ok_or(WalletError::NotSynced {
                chain: ChainId::Shard(self.0.context.shard()),
            })?,
            block_time: cursor.block_time(),
        })
    }

    /// Submits `transaction` once, without storing it. Returns why a gateway claims to have refused it.
    pub async fn submit_transaction(&self, transaction: &Transaction) -> Result<Option<String>> {
        self.0.backend.submit_transaction(transaction).await?;
        Ok(self.0.backend.last_submit_error())
    }
}
