//! The daily syncs of the members who do not pay during the run.

use std::{ops::Range, sync::Arc};

use shardnote_protocol::{chain::ShardId, request::TAG_PERIOD_MS};
use tokio::task::JoinSet;

use super::{
    device::DeviceFactory,
    measurement::Figure,
    recorder::{Recorder, join_tasks},
    schedule::list_offsets_ms,
};

/// 40 million wallets sync once a day, beside a peak of 20,000 payments a second.
const SYNCS_PER_PAYMENT: f64 = 40e6 / (TAG_PERIOD_MS as f64 / 1000.0) / 20_000.0;
/// A normal day has 5.5 million outputs.
const TRANSFERS_PER_DAY: f64 = 2.75e6;

/// Syncs new wallets in proportion to `payments_per_second`. Each syncs again once the ledger has
/// grown by a normal day.
pub(super) async fn run_daily_syncs(
    network_transfers_per_second: f64,
    payments_per_second: f64,
    factory: &Arc<DeviceFactory>,
    recorder: &Arc<Recorder>,
    period_ms: Range<u64>,
) {
    let (shard_count, duration_ms) = (
        factory.genesis().shards.len(),
        period_ms.end - period_ms.start,
    );
    let start_ms = period_ms.start;
    let day_ms = (TRANSFERS_PER_DAY * 1000.0 / network_transfers_per_second) as u64;
    let (rate, mut tasks) = (payments_per_second * SYNCS_PER_PAYMENT, JoinSet::new());
    for first_offset_ms in list_offsets_ms(rate, duration_ms.min(day_ms)) {
        recorder.clock.sleep_until(start_ms + first_offset_ms).await;
        let (factory, recorder) = (Arc::clone(factory), Arc::clone(recorder));
        tasks.spawn(async move {
            let device = factory.create_device(ShardId(rand::random_range(0..shard_count) as u8));
            let (device, due_ms) = (device.map_err(Into::into), start_ms + first_offset_ms);
            let Some(device) = recorder.count_failure("sync", due_ms, device) else {
                return;
            };
            for offset_ms in (first_offset_ms..duration_ms).step_by(day_ms as usize) {
                let due_ms = start_ms + offset_ms;
                recorder.clock.sleep_until(due_ms).await;
                let sync = async {
                    let session = factory.open_session(&device)?;
                    session.wallet.sync().await?;
                    Ok(session.byte_count())
                };
                let byte_count = recorder.run_step("sync", due_ms, sync).await;
                let latency_ms =
                    byte_count.map(|_| recorder.clock.time_ms().saturating_sub(due_ms));
                recorder.record_value(offset_ms, Figure::SyncMs, latency_ms);
                recorder.record_value(offset_ms, Figure::SyncBytes, byte_count);
            }
        });
    }
    join_tasks(tasks).await;
}
