//! Downloads a proving key in chunks, which survive a lost connection, a gateway and the process.

use std::{sync::Arc, time::Duration};

use shardnote_api::{ApiError, MAX_FILE_CHUNK_BYTES};
use shardnote_protocol::{digest::FileHasher, transaction::Shape};

use super::{Payer, PaymentEvent, PaymentOptions};
use crate::{
    error::{Result, WalletError},
    gateways::{AttemptError, Gateway, fail_over},
};

/// The first chunk after each failure. It takes 8 s at the slowest supported rate.
const MIN_CHUNK_BYTES: u64 = 32 << 10;
/// Chunks are sized to take this long, so a failure loses little.
const TARGET_CHUNK_DURATION: Duration = Duration::from_secs(2);
/// While the wallet makes other calls, a chunk takes only this much longer than the fastest one. Those
/// calls wait that long for each response if all connections share one queue.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
const MAX_CHUNK_GROWTH: u64 = 4;
const RETRY_DELAY: Duration = Duration::from_secs(1);

struct KeyDownload<'a> {
    payer: &'a Payer,
    shape: Shape,
    options: &'a PaymentOptions,
}

/// The start of a key file.
struct PartialKey {
    /// The prover has the bytes, so that a browser need not keep them in memory.
    hasher: FileHasher,
    /// The gateway of the first chunk, unless an earlier call stored that.
    first_source: Option<Arc<Gateway>>,
    /// When this call last received a chunk.
    received_at: Option<Duration>,
}

/// Completes the prover's partial key file of `shape`, and checks it against the genesis.
pub(super) async fn download_proving_key(
    payer: &Payer,
    shape: Shape,
    options: &PaymentOptions,
) -> Result<()> {
    let download = KeyDownload {
        payer,
        shape,
        options,
    };
    let expected_digest = (payer.context.genesis().get_circuit_keys(shape)).proving_key_digest;
    let (mut gateways, mut failures) = (payer.context.gateways.list_by_preference(), Vec::new());
    while !gateways.is_empty() {
        let PartialKey {
            hasher,
            first_source,
            ..
        } = download.fetch_file(&gateways).await?;
        if hasher.compute_digest() == expected_digest {
            return Ok(());
        }
        // Any source may have sent the wrong bytes. Removing one in each round finds a correct one.
        payer.prover.write_partial_key(shape, 0, Vec::new()).await?;
        if let Some(source) = first_source {
            let detail =
                format!("the {shape} proving key does not match its digest in the genesis");
            failures.push(source.record_fault(ApiError::InvalidResponse { detail }.into()));
            gateways.retain(|gateway| !Arc::ptr_eq(gateway, &source));
        }
    }
    Err(WalletError::GatewaysFailed { failures })
}

impl KeyDownload<'_> {
    async fn hash_stored_chunks(&self) -> Result<FileHasher> {
        let (prover, mut hasher) = (&self.payer.prover, FileHasher::default());
        loop {
            let chunk = prover
                .read_partial_key(self.shape, hasher.byte_count())
                .await?;
            if chunk.is_empty() {
                return Ok(hasher);
            }
            hasher.append_chunk(&chunk);
        }
    }

    /// Once a chunk has arrived, failures of all `gateways` are retried until a timeout passes without another.
    async fn fetch_file(&self, gateways: &[Arc<Gateway>]) -> Result<PartialKey> {
        let (context, clock) = (&self.payer.context, &self.payer.context.clock);
        let partial_key = futures::lock::Mutex::new(PartialKey {
            hasher: self.hash_stored_chunks().await?,
            first_source: None,
            received_at: None,
        });
        loop {
            let started_at = clock.monotonic_time();
            let attempt = |gateway| async {
                self.fetch_rest(gateway, &mut *partial_key.lock().await)
                    .await
            };
            let error = match fail_over(gateways.to_vec(), attempt).await {
                Ok(()) => return Ok(partial_key.into_inner()),
                Err(error) => error,
            };
            let received_at = partial_key.lock().await.received_at;
            let is_recent = |time| clock.measure_since(time) < self.options.get_timeout(context);
            if !error.is_gateway_failure() || !received_at.is_some_and(is_recent) {
                return Err(error);
            }
            if received_at < Some(started_at) {
                clock.sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn fetch_rest(
        &self,
        gateway: Arc<Gateway>,
        key: &mut PartialKey,
    ) -> Result<(), AttemptError> {
        let (clock, gateways) = (&self.payer.context.clock, &self.payer.context.gateways);
        let (mut chunk_size, mut min_duration) = (MIN_CHUNK_BYTES, Duration::MAX);
        let (mut other_byte_count, mut shared_until) = (0, Duration::ZERO);
        loop {
            let (offset, started_at) = (key.hasher.byte_count(), clock.monotonic_time());
            let client = &gateway.download_client;
            let request = || client.get_proving_key_chunk(self.shape, offset, chunk_size);
            let chunk = gateway.retry_while_overloaded(request).await?;
            let (now, duration) = (clock.monotonic_time(), clock.measure_since(started_at));
            min_duration = min_duration.min(duration);
            if gateways.count_received_bytes() != other_byte_count {
                other_byte_count = gateways.count_received_bytes();
                shared_until = now + TARGET_CHUNK_DURATION;
            }
            let target_duration = match now < shared_until {
                true => min_duration + MAX_QUEUE_DELAY,
                false => TARGET_CHUNK_DURATION,
            };
            chunk_size = select_chunk_size(chunk_size, duration, target_duration);
            (self.payer.prover)
                .write_partial_key(self.shape, offset, chunk.data.to_vec())
                .await?;
            key.hasher.append_chunk(&chunk.data);
            key.received_at = Some(clock.monotonic_time());
            if offset == 0 {
                key.first_source = Some(Arc::clone(&gateway));
            }
            self.options.report_event(PaymentEvent::DownloadingKey {
                byte_count: key.hasher.byte_count(),
                total_byte_count: chunk.file_size,
            });
            if key.hasher.byte_count() >= chunk.file_size {
                return Ok(());
            }
        }
    }
}

fn select_chunk_size(last_size: u64, last_duration: Duration, target_duration: Duration) -> u64 {
    let size =
        last_size * target_duration.as_millis() as u64 / (last_duration.as_millis() as u64).max(1);
    size.clamp(
        MIN_CHUNK_BYTES,
        MAX_FILE_CHUNK_BYTES.min(last_size * MAX_CHUNK_GROWTH),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_follows_the_rate_of_the_last_one_within_its_limits() {
        for (last_kib, last_ms, expected_kib) in [
            (32, 0, 128),
            (512, 10, 1024),
            (512, 4000, 256),
            (1024, 260_000, 32),
        ] {
            assert_eq!(
                select_chunk_size(
                    last_kib << 10,
                    Duration::from_millis(last_ms),
                    TARGET_CHUNK_DURATION
                ),
                expected_kib << 10
            );
        }
    }
}
