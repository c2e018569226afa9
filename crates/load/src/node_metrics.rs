//! Sums the stage histograms and the counters of a network's nodes by tier, and of its gateways by role.

use std::collections::BTreeMap;

use futures::future::join_all;
use serde_json::{Value, json};
use shardnote_devnet::Process;
use shardnote_protocol::chain::ChainId;

use crate::metrics_client::MetricsClient;

/// The values on one node's `/metrics`, by name with labels.
type Samples = BTreeMap<String, f64>;

/// The metrics of the nodes that answered, by tier and node name.
#[derive(Default)]
pub(crate) struct MetricsSnapshot(BTreeMap<(&'static str, String), Samples>);

impl MetricsSnapshot {
    /// Asks all `processes`.
    pub async fn fetch(client: &MetricsClient, processes: &[Process]) -> Self {
        let nodes = processes.iter().map(|process| async {
            let tier = match (process.chain(), process.part) {
                (Some(ChainId::Shard(_)), _) => "shard",
                (Some(ChainId::Zone(_)), _) => "zone",
                (Some(ChainId::Root), _) => "root",
                (None, Some(part)) => part.role.name(),
                (None, None) => "gateway",
            };
            let text = client.fetch_text(process).await?;
            Some(((tier, process.name.clone()), parse_samples(&text)))
        });
        Self(join_all(nodes).await.into_iter().flatten().collect())
    }

    /// Describes what has happened since `earlier`. This is `tiers` in the report.
    pub fn describe_since(&self, earlier: &Self) -> Value {
        let mut tiers = BTreeMap::<_, (usize, Samples)>::new();
        for (node, samples) in &self.0 {
            let (node_count, totals) = tiers.entry(node.0).or_default();
            *node_count += 1;
            for (name, value) in samples {
                // A lower value means that the node has restarted.
                let start_value = (earlier.0.get(node).and_then(|samples| samples.get(name)))
                    .filter(|start_value| *start_value <= value);
                *totals.entry(name.clone()).or_default() += value - start_value.unwrap_or(&0.0);
            }
        }
        let describe_tier = |(tier, (node_count, totals))| {
            let (stages, counters) = (describe_stages(&totals), describe_counters(&totals));
            let description =
                json!({ "node_count": node_count, "stages": stages, "counters": counters });
            (tier, description)
        };
        tiers.into_iter().map(describe_tier).collect()
    }
}

fn parse_samples(text: &str) -> Samples {
    let parse_line = |line: &str| {
        let line = line.strip_prefix("shardnote_").unwrap_or(line);
        let (name, value) = (line
            .strip_prefix("node_")
            .or(line.strip_prefix("gateway_"))?)
        .rsplit_once(' ')?;
        Some((name.to_owned(), value.parse().ok()?))
    };
    text.lines().filter_map(parse_line).collect()
}

/// Leaves out the counters of Commonware's components and of single chains, which have many labels.
fn describe_counters(totals: &Samples) -> Value {
    let is_own = |name: &str| {
        let components = ["simplex_", "marshal_", "broadcast_", "backfill_"];
        !name.contains("{chain=")
            && !(name.strip_prefix("replica_consensus_"))
                .is_some_and(|name| components.iter().any(|prefix| name.starts_with(prefix)))
    };
    (totals.iter())
        .filter(|(name, value)| name.contains("_total") && is_own(name) && **value > 0.0)
        .map(|(name, value)| (name, *value as u64))
        .collect()
}

fn describe_stages(totals: &Samples) -> Value {
    let describe_stage = |(name, count): (&String, &f64)| {
        let metric = name.strip_suffix("_count").filter(|_| *count > 0.0)?;
        let stage = metric.split_once("stage_")?.1.strip_suffix("_seconds")?;
        let bucket_prefix = format!("{metric}_bucket{{le=\"");
        let get_percentile_ms = |percent: f64| {
            let buckets = (totals.iter()).filter(|(_, value)| **value * 100.0 >= count * percent);
            let bounds = buckets.filter_map(|(name, _)| {
                let bound = name.strip_prefix(&bucket_prefix)?.strip_suffix("\"}")?;
                bound.parse().ok()
            });
            (bounds.fold(f64::INFINITY, f64::min) * 1000.0).round()
        };
        let mean_ms = totals.get(&format!("{metric}_sum"))? * 1000.0 / count;
        let description = json!({
            "count": *count as u64,
            "mean_ms": (mean_ms * 10.0).round() / 10.0,
            "p50_ms": get_percentile_ms(50.0),
            "p99_ms": get_percentile_ms(99.0),
        });
        Some((stage.to_owned(), description))
    };
    totals.iter().filter_map(describe_stage).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node has a number of samples of 4 ms and one of 40 ms.
    fn create_snapshot(nodes: &[(u32, u32)]) -> MetricsSnapshot {
        let create_node = |(index, &(fast_count, slow_count)): (usize, &(u32, u32))| {
            let count = fast_count + slow_count;
            let sum = f64::from(4 * fast_count + 40 * slow_count) / 1000.0;
            let text = format!(
                "# TYPE node_stage_stored_seconds histogram\n\
                 node_stage_stored_seconds_sum {sum}\n\
                 node_stage_stored_seconds_count {count}\n\
                 node_stage_stored_seconds_bucket{{le=\"0.005\"}} {fast_count}\n\
                 node_stage_stored_seconds_bucket{{le=\"0.05\"}} {count}\n\
                 node_stage_stored_seconds_bucket{{le=\"+Inf\"}} {count}\n\
                 node_expired_views_total {slow_count}\n"
            );
            (("zone", index.to_string()), parse_samples(&text))
        };
        MetricsSnapshot(nodes.iter().enumerate().map(create_node).collect())
    }

    #[test]
    fn sums_the_increase_of_all_nodes_and_counts_a_restarted_one_from_zero() {
        let earlier = create_snapshot(&[(10, 500), (900, 900)]);
        let later = create_snapshot(&[(70, 505), (30, 5)]);
        let stage = json!({ "count": 100, "mean_ms": 7.6, "p50_ms": 5.0, "p99_ms": 50.0 });
        let expected = json!({ "zone": {
            "node_count": 2,
            "stages": { "stored": stage },
            "counters": { "expired_views_total": 10 },
        }});
        assert_eq!(later.describe_since(&earlier), expected);
    }
}
