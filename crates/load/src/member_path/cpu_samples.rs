//! Samples the CPU time of the generator, and that of the gateways from their metrics, wherever they run.

use futures::future::join_all;
use nix::unistd::getpid;
use shardnote_devnet::Process;

use super::{measurement::GENERATOR_ROLE, recorder::Recorder};
use crate::{
    cpu::{read_cpu_seconds, read_peak_memory_bytes},
    metrics_client::MetricsClient,
    network::BenchmarkNetwork,
};

const CPU_METRIC_PREFIX: &str = "shardnote_gateway_cpu_seconds_total ";

/// Records the CPU seconds between each two consecutive `times_ms`: those of this process, and
/// those of every gateway process of `network` but the generators' own shard gateways.
pub(super) async fn sample_cpu(
    network: Option<&BenchmarkNetwork>,
    recorder: &Recorder,
    times_ms: &[u64],
) {
    let gateways = network.into_iter().flat_map(|network| {
        let is_sampled = |process: &&Process| {
            process.is_gateway() && !network.shard_gateways.contains(&process.api_url())
        };
        (network.processes.iter().filter(is_sampled))
            .map(|process| Some((&network.metrics_client, process)))
    });
    let samplers = gateways.chain([None]);
    let samplers: Vec<_> = samplers
        .map(|gateway| sample_process(gateway, recorder, times_ms))
        .collect();
    join_all(samplers).await;
    let mut measurement = recorder.lock_measurement();
    measurement.add_count("generator_peak_memory_bytes", read_peak_memory_bytes());
}

/// `None` selects the generator.
async fn sample_process(
    gateway: Option<(&MetricsClient, &Process)>,
    recorder: &Recorder,
    times_ms: &[u64],
) {
    let mut samples = Vec::new();
    for &time_ms in times_ms {
        recorder.clock.sleep_until(time_ms).await;
        samples.push(match gateway {
            None => read_cpu_seconds(getpid()),
            Some((client, process)) => client.fetch_text(process).await.and_then(|text| {
                let mut lines = text.lines();
                lines.find_map(|line| line.strip_prefix(CPU_METRIC_PREFIX)?.parse().ok())
            }),
        });
    }
    let role = gateway.and_then(|(_, process)| process.gateway_role());
    let role = role.map_or(GENERATOR_ROLE.into(), |role| {
        format!("gateway_{}", role.name())
    });
    let missing_count = samples.iter().filter(|sample| sample.is_none()).count();
    let mut measurement = recorder.lock_measurement();
    measurement.add_cpu_seconds(&role, &compute_differences(&samples));
    measurement.add_count("missing_cpu_samples", missing_count as u64);
}

/// Spreads each increase evenly over the intervals since the previous sample. A lower sample is
/// that of a restarted process. The intervals before the first sample and after the last get zero.
fn compute_differences(samples: &[Option<f64>]) -> Vec<f64> {
    let mut differences = vec![0.0; samples.len() - 1];
    let known_samples: Vec<_> = (samples.iter().enumerate())
        .filter_map(|(index, sample)| Some((index, (*sample)?)))
        .collect();
    for pair in known_samples.windows(2) {
        let ((start, first), (end, second)) = (pair[0], pair[1]);
        let increase = if second < first {
            second
        } else {
            second - first
        };
        differences[start..end].fill(increase / (end - start) as f64);
    }
    differences
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interpolates_missing_samples_and_counts_a_restarted_process_from_zero() {
        let rows = [
            ([Some(1.0), None, Some(5.0), Some(6.0)], [2.0, 2.0, 1.0]),
            ([Some(1.0), Some(2.0), Some(5.0), None], [1.0, 3.0, 0.0]),
            (
                [Some(3.0), Some(4.0), Some(1.0), Some(3.0)],
                [1.0, 1.0, 2.0],
            ),
        ];
        for (samples, expected) in rows {
            assert_eq!(compute_differences(&samples), expected);
        }
    }
}
