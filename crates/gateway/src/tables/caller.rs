//! The limits under which a table call runs.

use std::sync::Arc;

use shardnote_api::ApiError;
use shardnote_api::server::{ConnectionQuota, Priority, ResponseReservation, Scheduler};

/// The sender of one call.
pub struct Caller {
    pub quota: Arc<ConnectionQuota>,
    /// Set for a serving process of this operator. It relays the calls of all wallets and entry gateways
    /// under one quota, and has applied their own. If calls that wait for peers held that quota, two
    /// operators would wait for each other. So only the job queue bounds its answers.
    pub relay_scheduler: Option<Arc<Scheduler>>,
}

impl Caller {
    /// Runs `read`, which may block.
    pub async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let Some(scheduler) = &self.relay_scheduler else {
            return self.quota.run_read(read).await;
        };
        let result = scheduler.run_task(Priority::Sync, read).await;
        result.map_err(|error| ApiError::Unreachable {
            detail: format!("the read failed: {error}"),
        })?
    }

    /// Waits until the caller may have an answer of `byte_count` bytes computed.
    pub async fn reserve_answer(
        &self,
        byte_count: usize,
    ) -> Result<Arc<ResponseReservation>, ApiError> {
        match self.relay_scheduler {
            Some(_) => self.quota.count_pending_response(0),
            None => self.quota.reserve_response(byte_count).await,
        }
    }
}
