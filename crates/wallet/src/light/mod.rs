//! The light wallet: finds its notes by private information retrieval instead of scanning.
//! `docs/light-wallet.md` describes it.
//!
//! A sync reads a certified checkpoint, retrieves the watched tags among the receipt tree's new
//! leaves from 4 gateways, and applies the result in one database transaction. All its notes are
//! under the receipt tree, same-shard ones included.

mod apply;
mod fetch;
mod own_transactions;
mod requests;
mod schedule;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_pir::GATEWAY_COUNT;

pub(crate) use self::requests::register_request;
pub use self::schedule::Schedule;
use self::{fetch::FetchError, requests::RequestKeys};
use crate::{
    SyncState, Wallet,
    error::{Result, WalletError},
};

/// How often a restore scans further, one epoch apart, for its last notes to be minted.
const RESTORE_ATTEMPT_COUNT: usize = 10;

/// What a light wallet stores beside its cursor.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LightState {
    /// Whether the one scan of a restore is still incomplete.
    is_restoring: bool,
    request_keys: RequestKeys,
    /// An epoch that the wallet has not reached, and the time up to which it has decided all
    /// batches of the home shard.
    horizon: Option<(u64, u64)>,
}

impl LightState {
    pub fn new(is_restoring: bool) -> Self {
        Self {
            is_restoring,
            ..Self::default()
        }
    }
}

impl Wallet {
    /// Tells whether the wallet finds only payments to its requests, without scanning.
    pub fn is_light(&self) -> bool {
        self.0.account.is_light
    }

    /// The caller holds the sync lock.
    pub(crate) async fn run_light_sync(&self) -> Result<SyncState> {
        let cursor = self.read_cursor().await?;
        match cursor.get_light_state()?.is_restoring {
            true => self.complete_restore().await,
            false => self.retrieve_payments().await,
        }
    }

    /// Scans until no note or payment depends on the local tree, which a light wallet does not follow.
    async fn complete_restore(&self) -> Result<SyncState> {
        for _ in 0..RESTORE_ATTEMPT_COUNT {
            let state = self.run_scan().await?;
            let is_complete = self.write_store(|store| {
                let mut cursor = store.read_cursor()?;
                if cursor.header.is_none() || store.has_unminted_entries()? {
                    return Ok(false);
                }
                if cursor.get_light_state()?.is_restoring {
                    let request_keys = RequestKeys::recover(store, cursor.timestamp_ms())?;
                    // Nothing keeps the clear balance current after the scan.
                    cursor.clear_balance = 0;
                    cursor.light = Some(LightState {
                        request_keys,
                        ..LightState::default()
                    });
                    store.write_cursor(&cursor)?;
                }
                Ok(true)
            });
            if is_complete.await? {
                return Ok(state);
            }
            tokio::time::sleep(self.get_epoch_duration(1)).await;
        }
        Err(WalletError::RestoreIncomplete)
    }

    /// Rule LIGHT-1: tries sets of 4 gateways, and never queries fewer.
    async fn retrieve_payments(&self) -> Result<SyncState> {
        let mut gateways = self.0.gateways.list_by_preference();
        check_gateway_count(gateways.len())?;
        let mut causes = Vec::new();
        let mut remaining_rotation_count = gateways.len();
        while let Some(quorum) = gateways.first_chunk() {
            match self.fetch_update(quorum).await {
                Ok(update) => {
                    // Another process may have moved the cursor, to which the update belongs.
                    if self.write_store(move |store| update.apply(store)).await? {
                        return self.read_sync_state().await;
                    }
                }
                Err(FetchError::Wallet(error)) => return Err(error),
                Err(FetchError::Gateway { index, cause }) => {
                    let gateway = gateways.remove(index);
                    gateway.mark_failed();
                    causes.push(format!("gateway {}: {cause}", gateway.url));
                }
                // Any of the 4 may be at fault, so each is left out in turn if there are others.
                Err(FetchError::Retrieval(error)) => {
                    causes.push(error.to_string());
                    remaining_rotation_count -= 1;
                    if gateways.len() == GATEWAY_COUNT || remaining_rotation_count == 0 {
                        break;
                    }
                    gateways.rotate_left(1);
                }
            }
        }
        causes.dedup();
        Err(WalletError::LightSyncFailed {
            causes: causes.join("; "),
        })
    }
}

pub(crate) fn check_gateway_count(gateway_count: usize) -> Result<()> {
    if gateway_count < GATEWAY_COUNT {
        return Err(WalletError::TooFewGateways { gateway_count });
    }
    Ok(())
}
