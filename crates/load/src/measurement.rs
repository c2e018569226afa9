//! The result of one generator in a form that can be merged, and the report of a whole run.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shardnote_checker::{NEVER, Outcome, TransferRecord, UnhealthyInterval};
use shardnote_protocol::chain::{NetworkId, ShardId};

use super::{Histogram, LatencySummary, LoadResult, MemberMeasurement};
use crate::workload::HOT_SHARD;

const FORMAT_VERSION: u32 = 3;
pub(crate) const WINDOW_MS: u64 = 5000;
/// The windows of all shards together round latencies up to this, to keep the file small.
const WINDOW_RESOLUTION_MS: u32 = 10;
/// A run that takes longer than this to drain has a backlog, which lowers its throughput.
const FREE_DRAIN_EPOCH_COUNT: u64 = 3;

/// What all generators of one run have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RunIdentity {
    network_id: NetworkId,
    shard_count: usize,
    /// The generators of each shard.
    sharer_count: usize,
    epoch_ms: u64,
    start_ms: u64,
    duration_ms: u64,
}

/// The transactions in the blocks of a shared shard whose timestamps are in the measured period.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct SharedTransactions {
    saved_count: u64,
    /// The sum over the merged generators.
    known_count: u64,
}

/// What one or more generators measured.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Measurement {
    format_version: u32,
    run: RunIdentity,
    proving_delay_ms: u64,
    last_settled_ms: u64,
    latencies: BTreeMap<String, Histogram>,
    windows: Vec<Histogram>,
    /// By source shard and [`crate::Sharer::index`].
    shard_windows: BTreeMap<ShardId, BTreeMap<usize, Vec<LatencySummary>>>,
    shared_transactions: BTreeMap<ShardId, SharedTransactions>,
    /// Every generator sees all seals.
    transfers_per_seal: Histogram,
    /// By group and name.
    counts: BTreeMap<String, BTreeMap<String, u64>>,
    /// By cause and source shard.
    refusal_causes: BTreeMap<String, BTreeMap<ShardId, u64>>,
    cpu_cores: BTreeMap<String, f64>,
    tiers: Option<Value>,
    member_path: MemberMeasurement,
    violations: Vec<String>,
}

/// Returns the latencies of `transfers` by the 5 s window of their scheduled time.
pub fn split_into_windows<'a>(
    transfers: impl IntoIterator<Item = &'a TransferRecord>,
    start_ms: u64,
    resolution_ms: u32,
) -> Vec<Histogram> {
    let mut windows = Vec::<Histogram>::new();
    for record in transfers {
        let index = (record.scheduled_ms.saturating_sub(start_ms) / WINDOW_MS) as usize;
        windows.resize(windows.len().max(index + 1), Histogram::default());
        let latency_ms = record
            .settle_delay_ms
            .checked_next_multiple_of(resolution_ms);
        windows[index].add_value(latency_ms.unwrap_or(NEVER));
    }
    windows
}

fn to_snake_case(name: &impl std::fmt::Debug) -> String {
    let mut text = String::new();
    for character in format!("{name:?}")
        .chars()
        .filter(char::is_ascii_alphabetic)
    {
        if character.is_ascii_uppercase() && !text.is_empty() {
            text.push('_');
        }
        text.push(character.to_ascii_lowercase());
    }
    text
}

fn describe_windows(windows: impl Iterator<Item = LatencySummary> + Clone) -> Value {
    let list_values = |get_value: fn(LatencySummary) -> Value| -> Vec<_> {
        windows.clone().map(get_value).collect()
    };
    json!({
        "count": list_values(|window| window.count.into()),
        "infinite_count": list_values(|window| window.infinite_count.into()),
        "p99_ms": list_values(|window| window.p99_ms.into()),
        "max_ms": list_values(|window| window.max_ms.into()),
    })
}

pub(crate) fn round_to_hundredths(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

fn collect_latencies(result: &LoadResult) -> BTreeMap<String, Histogram> {
    let mut histograms = BTreeMap::<_, Histogram>::new();
    let mut add_value = |name, value| histograms.entry(name).or_default().add_value(value);
    for record in result.list_measured_transfers() {
        let TransferRecord {
            source,
            destination,
            ..
        } = *record;
        let hot_shard_group = match (source, destination) {
            (HOT_SHARD, _) => "from_hot_shard",
            (_, HOT_SHARD) => "to_hot_shard",
            _ => "between_other_shards",
        };
        let groups = [
            ("all", true),
            ("same_shard", source == destination),
            ("cross_shard", source != destination),
            ("retail", !record.is_payout),
            ("payout_outputs", record.is_payout),
            ("settled_only", record.outcome == Outcome::Settled),
            (hot_shard_group, result.has_hot_shard),
        ];
        for (name, _) in groups.into_iter().filter(|(_, is_member)| *is_member) {
            add_value(name, record.settle_delay_ms);
        }
        add_value("until_saved", record.save_delay_ms);
        if record.retry_delay_ms > 0 && record.outcome == Outcome::Settled {
            let latency_ms = record.settle_delay_ms.saturating_sub(record.retry_delay_ms);
            add_value("after_last_refusal", latency_ms);
        }
        if record.submit_delay_ms != NEVER {
            add_value("generator_lag", record.submit_delay_ms);
        }
    }
    for (name, values) in [
        ("until_refused", &result.counters.refusal_delays_ms),
        ("funds_wait", &result.funds_waits_ms),
        ("real_wallet_send", &result.wallet_latencies_ms),
    ] {
        values.iter().for_each(|value| add_value(name, *value));
    }
    let entries = histograms.into_iter();
    entries
        .map(|(name, histogram)| (name.into(), histogram))
        .collect()
}

fn collect_counts(result: &LoadResult) -> BTreeMap<String, BTreeMap<String, u64>> {
    let mut outcomes = BTreeMap::new();
    let transfers = Vec::from_iter(result.list_measured_transfers());
    for run in transfers.chunk_by(|first, second| first.outcome == second.outcome) {
        *outcomes.entry(to_snake_case(&run[0].outcome)).or_default() += run.len() as u64;
    }
    let counters = &result.counters;
    let refusals =
        (counters.refusal_counts.iter()).map(|(code, count)| (to_snake_case(code), *count));
    let workload = [
        ("resubmissions", counters.resubmission_count),
        ("saved_after_refusal", counters.saved_after_refusal_count),
        ("chain_behind", counters.chain_behind_count),
        ("probes", counters.probe_count),
        ("circuit_checks", counters.circuit_check_count),
        ("received_notes_spent", counters.respent_note_count),
    ];
    BTreeMap::from([
        ("outcomes".into(), outcomes),
        ("refusals".into(), refusals.collect()),
        (
            "workload".into(),
            workload.map(|(name, count)| (name.into(), count)).into(),
        ),
    ])
}

impl Measurement {
    /// Summarizes a run and checks its history.
    pub fn new(result: &LoadResult, unhealthy_intervals: &[UnhealthyInterval]) -> Self {
        let LoadResult {
            history,
            start_ms,
            duration_ms,
            ..
        } = result;
        let transfers = result.list_measured_transfers();
        let shard_windows = result.owned_shards.iter().map(|shard| {
            let records = transfers.clone().filter(|record| record.source == *shard);
            let windows = split_into_windows(records, *start_ms, 1);
            let summaries = windows.iter().map(Histogram::to_summary).collect();
            (*shard, BTreeMap::from([(result.sharer.index, summaries)]))
        });
        let mut shared_transactions = BTreeMap::<_, SharedTransactions>::new();
        for block in &history.shared_blocks {
            if (*start_ms..start_ms + duration_ms).contains(&block.timestamp_ms) {
                let counts = shared_transactions.entry(block.shard).or_default();
                counts.saved_count += block.transaction_count;
                counts.known_count += block.known_count;
            }
        }
        // The first seals hold transfers of less than a whole epoch.
        let epoch_ms = history.genesis.timing.epoch_ms;
        let steady_period = start_ms + 2 * epoch_ms..start_ms + duration_ms;
        let seals = (history.seals.iter()).filter(|seal| steady_period.contains(&seal.observed_ms));
        let mut refusal_causes = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ((shard, cause), count) in &result.counters.refusal_causes {
            (refusal_causes.entry(cause.clone()).or_default()).insert(*shard, *count);
        }
        Self {
            format_version: FORMAT_VERSION,
            run: RunIdentity {
                network_id: *history.genesis.id(),
                shard_count: history.genesis.shards.len(),
                sharer_count: result.sharer.count,
                epoch_ms,
                start_ms: *start_ms,
                duration_ms: *duration_ms,
            },
            proving_delay_ms: result.proving_delay_ms,
            last_settled_ms: (transfers.clone())
                .filter(|record| record.outcome == Outcome::Settled)
                .map(|record| record.scheduled_ms + u64::from(record.settle_delay_ms))
                .fold(*start_ms, u64::max),
            latencies: collect_latencies(result),
            windows: split_into_windows(transfers.clone(), *start_ms, WINDOW_RESOLUTION_MS),
            shard_windows: shard_windows.collect(),
            shared_transactions,
            transfers_per_seal: (seals.map(|seal| seal.transfer_count as u32))
                .filter(|&count| count > 0)
                .collect(),
            counts: collect_counts(result),
            refusal_causes,
            cpu_cores: result.cpu_cores.clone(),
            tiers: result.tiers.clone(),
            member_path: result.member_path.clone(),
            violations: history.list_violations(unhealthy_intervals),
        }
    }

    /// Parses what `serde_json` wrote.
    pub fn from_json(text: &str) -> Result<Self> {
        let json: Value = serde_json::from_str(text)?;
        let format_version = &json["format_version"];
        ensure!(
            format_version == FORMAT_VERSION,
            "the measurement has format_version={format_version}; expected {FORMAT_VERSION}"
        );
        Ok(serde_json::from_value(json)?)
    }

    /// Adds the measurement of another generator of the same run.
    pub fn add_part(&mut self, part: Self) -> Result<()> {
        ensure!(
            part.run == self.run,
            "it belongs to another run: {:?}; expected {:?}",
            part.run,
            self.run
        );
        for (shard, sharers) in part.shard_windows {
            for (sharer_index, windows) in sharers {
                let sharers = self.shard_windows.entry(shard).or_default();
                let is_new = sharers.insert(sharer_index, windows).is_none();
                ensure!(is_new, "it repeats shard-{shard}");
            }
        }
        for (shard, counts) in part.shared_transactions {
            let totals = self.shared_transactions.entry(shard).or_default();
            totals.saved_count = totals.saved_count.max(counts.saved_count);
            totals.known_count += counts.known_count;
        }
        self.proving_delay_ms = self.proving_delay_ms.max(part.proving_delay_ms);
        self.last_settled_ms = self.last_settled_ms.max(part.last_settled_ms);
        for (name, histogram) in part.latencies {
            (self.latencies.entry(name).or_default()).add_histogram(&histogram);
        }
        let window_count = self.windows.len().max(part.windows.len());
        self.windows.resize(window_count, Histogram::default());
        for (window, histogram) in self.windows.iter_mut().zip(&part.windows) {
            window.add_histogram(histogram);
        }
        for (group, counts) in part.counts {
            let totals = self.counts.entry(group).or_default();
            for (name, count) in counts {
                *totals.entry(name).or_default() += count;
            }
        }
        for (cause, counts) in part.refusal_causes {
            let totals = self.refusal_causes.entry(cause).or_default();
            for (shard, count) in counts {
                *totals.entry(shard).or_default() += count;
            }
        }
        self.member_path.add_part(part.member_path);
        self.tiers = self.tiers.take().or(part.tiers);
        for (role, core_count) in part.cpu_cores {
            *self.cpu_cores.entry(role).or_default() += core_count;
        }
        for violation in part.violations {
            if !self.violations.contains(&violation) {
                self.violations.push(violation);
            }
        }
        Ok(())
    }

    /// Fails unless the transfers of every shard are included.
    pub fn check_is_complete(&self) -> Result<()> {
        let covered_shards =
            (self.shard_windows.keys()).filter(|shard| self.has_all_sharers(shard));
        let (covered_count, shard_count) = (covered_shards.count(), self.run.shard_count);
        ensure!(
            covered_count == shard_count,
            "the files cover {covered_count} of shard_count={shard_count} shards; pass the file of every part"
        );
        Ok(())
    }

    fn has_all_sharers(&self, shard: &ShardId) -> bool {
        self.shard_windows[shard].len() == self.run.sharer_count
    }

    /// Returns one violation for each shared shard with a transaction that none of its generators knows.
    fn list_unknown_transactions(&self) -> impl Iterator<Item = String> {
        let counts = (self.shared_transactions.iter()).filter(|(shard, counts)| {
            self.has_all_sharers(shard) && counts.known_count < counts.saved_count
        });
        counts.map(|(shard, SharedTransactions { saved_count, known_count })| {
            format!("unknown_transaction: shard-{shard} has saved_count={saved_count} transactions, of which its generators sent known_count={known_count}")
        })
    }

    /// Returns the report. `docs/benchmarks.md` describes its keys.
    pub fn to_report(&self) -> Value {
        let RunIdentity {
            start_ms,
            duration_ms,
            epoch_ms,
            ..
        } = self.run;
        let all = self.latencies.get("all").cloned().unwrap_or_default();
        let summary = all.to_summary();
        let unsettled_count = all.infinite_count();
        let busy_ms = (self.last_settled_ms - start_ms)
            .saturating_sub(FREE_DRAIN_EPOCH_COUNT * epoch_ms)
            .max(duration_ms);
        let settled_per_second = (summary.count - unsettled_count) as f64 * 1000.0 / busy_ms as f64;
        let latencies: BTreeMap<_, _> = (self.latencies.iter())
            .filter(|(name, _)| *name != "all")
            .map(|(name, histogram)| (name, histogram.to_summary()))
            .collect();
        let shard_windows = self.shard_windows.iter().flat_map(|(shard, sharers)| {
            sharers.values().map(|windows| {
                let mut description = describe_windows(windows.iter().copied());
                description["shard"] = shard.0.into();
                description
            })
        });
        let cpu_cores: BTreeMap<_, _> = (self.cpu_cores.iter())
            .map(|(role, core_count)| (role, round_to_hundredths(*core_count)))
            .collect();
        let seals = &self.transfers_per_seal;
        let violations = (self.violations.iter().cloned())
            .chain(self.list_unknown_transactions())
            .chain(self.member_path.list_violations());
        let mut report = json!({
            "settled_per_second": round_to_hundredths(settled_per_second),
            "p50_ms": summary.p50_ms,
            "p99_ms": summary.p99_ms,
            "max_ms": summary.max_ms,
            "transfer_count": summary.count,
            "unsettled_count": unsettled_count,
            "violations": Vec::from_iter(violations),
            "latencies": latencies,
            "windows": describe_windows(self.windows.iter().map(Histogram::to_summary)),
            "shard_windows": shard_windows.collect::<Vec<_>>(),
            "transfers_per_seal": {
                "seal_count": seals.count(),
                "count_below_2000": seals.count_below(2000),
                "min": seals.get_percentile(0),
                "median": seals.get_percentile(50),
                "max": seals.get_percentile(100),
            },
            "refusal_causes": self.refusal_causes,
            "cpu_cores": cpu_cores,
            "tiers": self.tiers,
            "epoch_ms": epoch_ms,
            "start_ms": start_ms,
            "proving_delay_ms": self.proving_delay_ms,
        });
        let transfers_per_second = summary.count as f64 * 1000.0 / duration_ms as f64;
        for (key, value) in self.member_path.to_report(transfers_per_second) {
            report[key] = value;
        }
        for (group, counts) in &self.counts {
            report[group] = json!(counts);
        }
        report
    }
}
