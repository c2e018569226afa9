//! Rule RECORD-8: delays the streams of a wait that operators keep refusing or ending.
//!
//! Each new stream costs 4 operators a catch-up, so immediate retries would keep an overload going.

use std::{
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use shardnote_api::ApiError;
use shardnote_pir::RecordReader;
use shardnote_protocol::tag::LookupKey;
use shardnote_wallet_core::{backoff::Backoff, context::Context, error::GatewayFault};

use super::stream::RecordStream;
use crate::operators::{MAX_RETRY_EPOCH_COUNT, OperatorPool, QueryGroup};

/// The loss of one operator can cause this many faults, after which the next stream opens at once.
const UNDELAYED_FAULT_COUNT: usize = 2;
/// A fault counts as the first if none has occurred for this long.
const FAULT_MEMORY_EPOCH_COUNT: u32 = 8;

pub(super) struct StreamPacer {
    fault_memory: Duration,
    state: Mutex<PacerState>,
}

struct PacerState {
    backoff: Backoff,
    fault_count: usize,
    /// No stream opens earlier.
    resume_at: Duration,
}

impl StreamPacer {
    pub fn new(context: &Context) -> Self {
        let first_delay = context.get_epoch_duration(1) / 4;
        Self {
            fault_memory: context.get_epoch_duration(FAULT_MEMORY_EPOCH_COUNT),
            state: Mutex::new(PacerState {
                backoff: context.create_backoff(first_delay, MAX_RETRY_EPOCH_COUNT),
                fault_count: 0,
                resume_at: Duration::ZERO,
            }),
        }
    }

    /// Like [`RecordStream::open`], after the delay of the earlier faults.
    pub async fn open_stream(
        &self,
        pool: &OperatorPool,
        group: QueryGroup,
        reader: &RecordReader,
        lookup_keys: &[LookupKey],
    ) -> Result<RecordStream, GatewayFault> {
        let (clock, resume_at) = (&pool.context.clock, self.lock_state().resume_at);
        if resume_at > clock.monotonic_time() {
            clock.sleep_until(resume_at).await;
        }
        let result = RecordStream::open(pool, group, reader, lookup_keys).await;
        result.inspect_err(|fault| self.record_fault(fault, clock.monotonic_time()))
    }

    /// Counts `fault` if load or a restart can be its cause. Its `time` must depend on no payment.
    pub fn record_fault(&self, fault: &GatewayFault, time: Duration) {
        if !matches!(
            fault,
            GatewayFault::Api(ApiError::Overloaded { .. } | ApiError::NotFound { .. })
                | GatewayFault::PeerFailed { .. }
        ) {
            return;
        }
        let mut state = self.lock_state();
        if time > state.resume_at + self.fault_memory {
            state.fault_count = 0;
            state.backoff.reset();
        }
        state.fault_count += 1;
        state.resume_at = match state.fault_count > UNDELAYED_FAULT_COUNT {
            true => time + state.backoff.take_delay(),
            false => time,
        };
    }

    fn lock_state(&self) -> MutexGuard<'_, PacerState> {
        self.state.lock().expect("no holder panics")
    }
}
