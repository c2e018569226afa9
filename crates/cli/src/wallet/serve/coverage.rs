//! Rule FENCE-4: how new the answer to a read is.

use serde::Serialize;
use shardnote_wallet::SyncState;
use utoipa::ToSchema;

use super::{error::HttpError, service::Service};

/// The keys of every read's answer.
#[derive(Clone, Copy, Serialize, ToSchema)]
pub(super) struct Coverage {
    /// The result includes the home shard's blocks up to this height.
    as_of: u64,
    /// Whether the result may lack something that was saved before the request.
    stale: bool,
}

impl From<SyncState> for Coverage {
    fn from(state: SyncState) -> Self {
        Self {
            as_of: state.height,
            stale: state.is_stale,
        }
    }
}

impl Coverage {
    pub fn is_stale(self) -> bool {
        self.stale
    }
}

impl Service {
    /// Syncs before a read. If the server has no gateway or too many requests wait for one, it
    /// returns a stale coverage at once, so that the stored data stays readable.
    pub async fn sync_for_read(&self) -> Result<Coverage, HttpError> {
        if self.wallet.has_recent_fence()
            && let Ok(_permit) = self.acquire_sync_permit()
        {
            match self.wallet.sync().await {
                Err(error) if error.is_gateway_failure() => {}
                state => return Ok(state?.into()),
            }
        }
        let coverage = Coverage::from(self.wallet.read_sync_state().await?);
        Ok(Coverage {
            stale: true,
            ..coverage
        })
    }

    /// Like [`Self::sync_for_read`], unless `continues_list` is set: a later page need not be newer
    /// than the first.
    pub async fn sync_for_page(&self, continues_list: bool) -> Result<Coverage, HttpError> {
        match continues_list {
            true => Ok(self.wallet.read_sync_state().await?.into()),
            false => self.sync_for_read().await,
        }
    }
}
