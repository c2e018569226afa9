//! Reads the CPU time of the gateways from their metrics, wherever they run.

use std::time::Duration;

use futures::future::join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::Clock;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns the metric `shardnote_gateway_{name}` of the plaintext gateway at `url`.
pub async fn fetch_gateway_metric(url: &str, name: &str) -> Option<f64> {
    let fetch_text = async {
        let (mut stream, mut text) = (
            TcpStream::connect(url.strip_prefix("http://")?)
                .await
                .ok()?,
            String::new(),
        );
        stream
            .write_all(b"GET /metrics HTTP/1.0\r\n\r\n")
            .await
            .ok()?;
        stream.read_to_string(&mut text).await.ok()?;
        Some(text)
    };
    let (text, prefix) = (
        timeout(REQUEST_TIMEOUT, fetch_text).await.ok()??,
        format!("shardnote_gateway_{name} "),
    );
    text.lines()
        .find_map(|line| line.strip_prefix(&prefix))?
        .parse()
        .ok()
}

/// Returns the CPU seconds of all gateways between each two consecutive `times_ms`. A missing
/// sample is interpolated. The result is `None` if a gateway has restarted, or lacks its first or
/// its last sample.
pub(crate) async fn sample_gateway_cpu(
    urls: &[String],
    clock: Clock,
    times_ms: &[u64],
) -> Option<Vec<f64>> {
    let sample_gateway = |url| async move {
        let mut samples = Vec::new();
        for &time_ms in times_ms {
            clock.sleep_until(time_ms).await;
            samples.push(fetch_gateway_metric(url, "cpu_seconds_total").await);
        }
        compute_differences(&samples)
    };
    let mut totals = vec![0.0; times_ms.len() - 1];
    for differences in join_all(urls.iter().map(|url| sample_gateway(url))).await {
        for (total, difference) in totals.iter_mut().zip(differences?) {
            *total += difference;
        }
    }
    Some(totals)
}

fn compute_differences(samples: &[Option<f64>]) -> Option<Vec<f64>> {
    let (mut previous, mut differences) = (samples[0]?, Vec::new());
    for gap in samples[1..].split_inclusive(Option::is_some) {
        let next = gap[gap.len() - 1].filter(|&next| next >= previous)?;
        differences.extend(gap.iter().map(|_| (next - previous) / gap.len() as f64));
        previous = next;
    }
    Some(differences)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interpolates_only_between_samples_of_one_process() {
        let rows = [
            (
                [Some(1.0), None, Some(5.0), Some(6.0)],
                Some(vec![2.0, 2.0, 1.0]),
            ),
            ([Some(1.0), Some(2.0), Some(5.0), None], None),
            ([Some(3.0), Some(4.0), Some(1.0), Some(2.0)], None),
        ];
        for (samples, expected) in rows {
            assert_eq!(compute_differences(&samples), expected);
        }
    }
}
