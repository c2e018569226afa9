//! Claim codes: private balances for members who have no wallet yet. `docs/claims.md` describes them.
//!
//! A code is the key of a one-time light wallet on its issuer's shard. A payroll funds it, and a redemption
//! restores it in memory and pays out its balance. So the rules of payrolls and heads make each happen once.
//!
//! | Module | Job |
//! |---|---|
//! | `code` | Derives codes and their addresses |
//! | `rows`, `funding` | Checks a stream of rows, and pays it as a sequence of payrolls |
//! | `repetition` | Finds another set that has funded the same rows |
//! | `redemption` | Empties a code, for a member or for its issuer |
//! | `report` | Lists the issuer's codes with their states |

mod code;
mod funding;
mod redemption;
mod repetition;
mod report;
mod rows;

use std::sync::Arc;

use shardnote_protocol::network::Network;
use shardnote_wallet_core::{
    Wallet,
    error::{Result, WalletError},
    storage::Storage,
};

pub use shardnote_wallet_core::store::REDEMPTION_MEMO;

pub use self::{
    code::{ClaimCode, ClaimSetId},
    funding::{ApprovedFunding, FundingPlan, FundingSummary},
    redemption::{Reclamation, Redemption},
    report::{ClaimEntry, ClaimReport, ClaimStatus, ClaimTotal},
    rows::{CheckedRows, ClaimRow, check_rows},
};

/// The calls of an issuer and of a redeeming member.
#[derive(Clone, Copy)]
pub struct Claims<'a> {
    pub wallet: &'a Wallet,
    pub network: &'a Network,
    /// Returns an empty database in memory.
    pub create_storage: fn() -> Result<Arc<dyn Storage>>,
}

impl Claims<'_> {
    /// Fails unless the wallet can issue codes.
    fn check_issuer(&self) -> Result<()> {
        self.wallet.context().account.check_not_till()?;
        match self.wallet.is_light() {
            true => Err(WalletError::LightUnsupported {
                limitation: "cannot issue claim codes, because only a scan shows their redemptions",
            }),
            false => Ok(()),
        }
    }

    /// Syncs, and fails unless the wallet then has every payment of its other copies.
    async fn sync_issuer(&self) -> Result<u64> {
        self.check_issuer()?;
        let state = self.wallet.sync().await?;
        match state.is_stale {
            true => Err(self.wallet.context().account.build_stale_error()),
            false => Ok(state.height),
        }
    }
}
