//! Rule FENCE-4: what an answer from the store covers.

use serde::Serialize;
use utoipa::ToSchema;

use super::Store;
use crate::{error::Result, payment::Payment};

/// The block of the home shard up to which the wallet has read everything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SyncState {
    pub height: u64,
    pub timestamp_ms: u64,
    /// Whether the process lacks a recent read fence, so that newer blocks may exist. Then the wallet
    /// cannot say that something has not happened.
    pub is_stale: bool,
}

/// What a status covers, and whether it can change. The fields are keys of the status's JSON form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct Finality {
    /// The status includes everything up to the home shard's block with this height.
    pub as_of: u64,
    /// Whether the ledger prevents any change of the outcome.
    #[serde(rename = "final")]
    pub is_final: bool,
}

impl Finality {
    /// Returns the finality of the wallet's own payment with `parts`. A light wallet applies its heads
    /// in order, so it knows all of its transactions up to a saved part, also without a sync.
    pub(crate) fn for_payment(synced_height: u64, parts: &[Payment], is_final: bool) -> Self {
        let as_of = (parts.iter().filter_map(|part| part.height)).fold(synced_height, u64::max);
        Self { as_of, is_final }
    }
}

impl Store<'_> {
    pub fn read_sync_state(&self) -> Result<SyncState> {
        let synced = self.read_synced_block()?;
        Ok(SyncState {
            height: synced.height,
            timestamp_ms: synced.timestamp_ms.max(self.account.genesis.timestamp_ms),
            is_stale: self
                .fence_height
                .is_none_or(|height| synced.height < height)
                || !self.is_on_fenced_branch()?,
        })
    }

    /// Tells whether the cursor has the same last recovery record as the block of the last fence.
    pub(crate) fn is_on_fenced_branch(&self) -> Result<bool> {
        let header = self.read_cursor()?.header;
        Ok((self.account.fences).read(|state| state.is_on_fenced_branch(header.as_ref())))
    }

    /// Fails while [`SyncState::is_stale`].
    pub fn check_current(&self) -> Result<()> {
        match self.read_sync_state()?.is_stale {
            true => Err(self.account.build_stale_error()),
            false => Ok(()),
        }
    }

    /// Rule WALLET-3: tells whether a payment would probably expire unsaved. The device's clock only
    /// raises that suspicion, and a fence clears it.
    pub fn is_anchor_outdated(&self) -> Result<bool> {
        Ok(self.read_cursor_lag()?.is_some() && self.read_sync_state()?.is_stale)
    }

    /// Returns the finality of a status that was read in this transaction.
    pub fn read_finality(&self, is_final: bool) -> Result<Finality> {
        let as_of = self.read_synced_block()?.height;
        Ok(Finality { as_of, is_final })
    }
}
