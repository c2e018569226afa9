//! The figures of the member path by 5 s window, in a form that can be merged.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use shardnote_checker::NEVER;
use shardnote_protocol::chain::ShardId;

use super::schedule::{INVOICE_LEAD_MS, LEAD_IN_MS, LEAD_OUT_MS};
use crate::{
    Histogram,
    measurement::{WINDOW_MS, round_to_hundredths},
};

/// Every other role is that of a gateway process.
pub(super) const GENERATOR_ROLE: &str = "generator";
/// The sampled windows before the first payment.
const LEAD_IN_WINDOW_COUNT: usize = (LEAD_IN_MS / WINDOW_MS) as usize;
/// Those of them that end before the first invoice.
const BASELINE_WINDOW_COUNT: usize =
    LEAD_IN_WINDOW_COUNT - INVOICE_LEAD_MS.end.div_ceil(WINDOW_MS) as usize;

/// `docs/benchmarks.md` defines these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Figure {
    InvoiceMs,
    PayerLagMs,
    PreparationMs,
    PayerCertifiedMs,
    PayerMs,
    PayeeMs,
    PayeeWithProvingMs,
    PayerBytes,
    WalletBytes,
    SameShardPayeeMs,
    SameShardBytes,
    SyncMs,
    SyncBytes,
    ProcessSendMs,
    ProcessPayeeMs,
    ProcessSpendMs,
}

/// Both wallets of a payment are of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum WalletKind {
    Production,
    Storeless,
}

type Figures = BTreeMap<WalletKind, BTreeMap<Figure, Histogram>>;

impl WalletKind {
    /// Returns the report's name of the key or step `name` of this kind.
    pub fn qualify_name(self, name: &str) -> String {
        match self {
            Self::Production => name.into(),
            Self::Storeless => format!("storeless_{name}"),
        }
    }
}

/// A number of events for each window in which one was due, by the window's index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct WindowCounts(BTreeMap<u64, u64>);

impl WindowCounts {
    fn add_event(&mut self, offset_ms: u64) {
        *self.0.entry(offset_ms / WINDOW_MS).or_default() += 1;
    }

    fn add_counts(&mut self, other: Self) {
        for (index, count) in other.0 {
            *self.0.entry(index).or_default() += count;
        }
    }

    fn compute_total(&self) -> u64 {
        self.0.values().sum()
    }

    /// Returns the counts of at least `window_count` windows.
    fn list_counts(&self, window_count: usize) -> Vec<u64> {
        let end = self.0.keys().next_back().map_or(0, |index| index + 1);
        let get_count = |index| self.0.get(&index).copied().unwrap_or(0);
        (0..end.max(window_count as u64)).map(get_count).collect()
    }
}

/// What the light wallets of one or more generators observed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberMeasurement {
    windows: Vec<Figures>,
    /// By step and cause.
    failures: BTreeMap<String, BTreeMap<String, WindowCounts>>,
    /// The waits that ended without a payment that their payer had seen settled, by cause.
    missed_payments: BTreeMap<String, WindowCounts>,
    /// The [`Figure::WalletBytes`] by the index of the payee's shard.
    shard_bytes: BTreeMap<u8, Histogram>,
    counts: BTreeMap<String, u64>,
    /// By role, the CPU seconds between the [`Self::list_sample_times_ms`].
    cpu_seconds: BTreeMap<String, Vec<f64>>,
    /// The indexes of the windows that overlap an outage.
    outage_windows: BTreeSet<usize>,
}

/// Rounds `value` up to `digit_count` significant digits, which keeps the histograms small.
fn round_up(value: Option<u64>, digit_count: u32) -> u32 {
    value.map_or(NEVER, |value| {
        let unit = 10u64.pow((value.max(1).ilog10() + 1).saturating_sub(digit_count));
        value.next_multiple_of(unit).min(u64::from(NEVER - 1)) as u32
    })
}

fn add_figures(total: &mut Figures, figures: &Figures) {
    for (&kind, figures) in figures {
        let total = total.entry(kind).or_default();
        for (&figure, histogram) in figures {
            total.entry(figure).or_default().add_histogram(histogram);
        }
    }
}

fn describe_distribution(values: &Histogram) -> Value {
    json!({
        "count": values.count(),
        "infinite_count": values.infinite_count(),
        "mean": values.compute_finite_mean(),
        "p50": values.get_percentile(50),
        "p99": values.get_percentile(99),
        "max": values.get_percentile(100),
    })
}

/// Returns the main figures of the payments of one [`WalletKind`].
fn describe_payments(figures: &BTreeMap<Figure, Histogram>) -> [(&'static str, Value); 9] {
    let get_percentile = |figure, percent| {
        json!((figures.get(&figure)).and_then(|values| values.get_percentile(percent)))
    };
    let get_p99 = |figure| get_percentile(figure, 99);
    let get_mean = |figure| json!((figures.get(&figure)).and_then(Histogram::compute_finite_mean));
    [
        ("payer_p99_ms", get_p99(Figure::PayerMs)),
        ("payee_p50_ms", get_percentile(Figure::PayeeMs, 50)),
        ("payee_p99_ms", get_p99(Figure::PayeeMs)),
        (
            "payee_with_proving_p99_ms",
            get_p99(Figure::PayeeWithProvingMs),
        ),
        ("same_shard_payee_p99_ms", get_p99(Figure::SameShardPayeeMs)),
        ("wallet_bytes_per_payment", get_mean(Figure::WalletBytes)),
        (
            "same_shard_bytes_per_payment",
            get_mean(Figure::SameShardBytes),
        ),
        ("wallet_p50_bytes", get_percentile(Figure::WalletBytes, 50)),
        ("wallet_p99_bytes", get_p99(Figure::WalletBytes)),
    ]
}

impl MemberMeasurement {
    /// Returns the boundaries of the windows of `period_ms`, its lead-in and its lead-out.
    pub(crate) fn list_sample_times_ms(period_ms: &Range<u64>) -> Vec<u64> {
        let first_ms = period_ms.start - LEAD_IN_WINDOW_COUNT as u64 * WINDOW_MS;
        (first_ms..=period_ms.end + LEAD_OUT_MS)
            .step_by(WINDOW_MS as usize)
            .collect()
    }

    pub(super) fn add_value(
        &mut self,
        offset_ms: u64,
        kind: WalletKind,
        figure: Figure,
        value: Option<u64>,
    ) {
        let window = self.get_window((offset_ms / WINDOW_MS) as usize);
        let figures = window.entry(kind).or_default();
        // The many latencies of storeless wallets would make a file several times as large.
        let digit_count = match (kind, figure) {
            (WalletKind::Production, _)
            | (_, Figure::PayerBytes | Figure::WalletBytes | Figure::SameShardBytes) => 3,
            _ => 2,
        };
        (figures.entry(figure).or_default()).add_value(round_up(value, digit_count));
    }

    /// Adds the bytes of both wallets of a payment to `payee_shard`.
    pub(super) fn add_wallet_bytes(
        &mut self,
        offset_ms: u64,
        kind: WalletKind,
        payee_shard: ShardId,
        byte_count: Option<u64>,
    ) {
        self.add_value(offset_ms, kind, Figure::WalletBytes, byte_count);
        (self.shard_bytes.entry(payee_shard.0).or_default()).add_value(round_up(byte_count, 3));
    }

    /// Returns the failures with `step` and `cause` so far.
    pub(super) fn add_failure(&mut self, offset_ms: u64, step: &str, cause: &str) -> u64 {
        let counts = self.get_failures(step, cause);
        counts.add_event(offset_ms);
        counts.compute_total()
    }

    pub(super) fn add_missed_payment(&mut self, offset_ms: u64, cause: &str) {
        (self.missed_payments.entry(cause.into()).or_default()).add_event(offset_ms);
    }

    pub(super) fn add_count(&mut self, name: &str, count: u64) {
        *self.counts.entry(name.into()).or_default() += count;
    }

    pub(super) fn add_cpu_seconds(&mut self, role: &str, samples: &[f64]) {
        let totals = self.cpu_seconds.entry(role.into()).or_default();
        totals.resize(totals.len().max(samples.len()), 0.0);
        for (total, seconds) in totals.iter_mut().zip(samples) {
            *total += seconds;
        }
    }

    /// Declares an outage, in milliseconds from the first payment.
    pub(crate) fn add_outage(&mut self, offsets_ms: Range<u64>) {
        let end = (offsets_ms.end.div_ceil(WINDOW_MS) as usize).min(self.windows.len());
        self.outage_windows
            .extend((offsets_ms.start / WINDOW_MS) as usize..end);
    }

    /// Adds the measurement of another generator of the same run.
    pub(crate) fn add_part(&mut self, part: Self) {
        for (index, figures) in part.windows.iter().enumerate() {
            add_figures(self.get_window(index), figures);
        }
        for (step, causes) in part.failures {
            for (cause, counts) in causes {
                self.get_failures(&step, &cause).add_counts(counts);
            }
        }
        for (cause, counts) in part.missed_payments {
            (self.missed_payments.entry(cause).or_default()).add_counts(counts);
        }
        for (shard, values) in part.shard_bytes {
            (self.shard_bytes.entry(shard).or_default()).add_histogram(&values);
        }
        for (name, count) in part.counts {
            self.add_count(&name, count);
        }
        for (role, samples) in part.cpu_seconds {
            self.add_cpu_seconds(&role, &samples);
        }
        self.outage_windows.extend(part.outage_windows);
    }

    /// Returns one violation for each step that has failed.
    pub(crate) fn list_violations(&self) -> impl Iterator<Item = String> {
        self.count_failures().map(|(step, count)| {
            format!("member_path: step={step} has failed with failure_count={count}")
        })
    }

    /// Returns the keys of the report. `transfers_per_second` is the rate of the whole load.
    pub(crate) fn to_report(&self, transfers_per_second: f64) -> Map<String, Value> {
        if self.windows.is_empty() {
            return Map::new();
        }
        // A period that contains `None` also has the CPU time of the lead-in and the lead-out.
        let describe = |is_included: &dyn Fn(Option<usize>) -> bool| {
            self.describe_period(is_included, transfers_per_second)
        };
        let describe_fully = |is_included: &dyn Fn(Option<usize>) -> bool| {
            let (mut description, distributions) = describe(is_included);
            description.insert("distributions".into(), distributions);
            description
        };
        let mut windows = BTreeMap::<_, Vec<_>>::new();
        for index in 0..self.windows.len() {
            for (key, value) in describe(&|other| other == Some(index)).0 {
                let values = windows.entry(key);
                values.or_insert_with(|| vec![Value::Null; self.windows.len()])[index] = value;
            }
        }
        let (mut report, distributions) = describe(&|_| true);
        let list_counts = |counts: &WindowCounts| counts.list_counts(self.windows.len());
        let failure_windows = self.failures.iter().map(|(step, causes)| {
            let causes = (causes.iter()).map(|(cause, counts)| (cause, list_counts(counts)));
            (step, BTreeMap::from_iter(causes))
        });
        let shard_bytes = (self.shard_bytes.iter())
            .map(|(&index, values)| (format!("shard-{index}"), describe_distribution(values)));
        let mut missed_payments = WindowCounts::default();
        (self.missed_payments.values())
            .for_each(|counts| missed_payments.add_counts(counts.clone()));
        let missed_causes =
            (self.missed_payments.iter()).map(|(cause, counts)| (cause, list_counts(counts)));
        let mut details = json!({
            "distributions": distributions,
            "windows": windows,
            "failures": BTreeMap::from_iter(self.count_failures()),
            "failure_windows": BTreeMap::from_iter(failure_windows),
            "missed_payment_count": missed_payments.compute_total(),
            "missed_payment_windows": list_counts(&missed_payments),
            "missed_payment_causes": BTreeMap::from_iter(missed_causes),
            "wallet_bytes_by_shard": BTreeMap::from_iter(shard_bytes),
            "counts": self.counts,
            "cpu": self.describe_roles(report.get("member_payment_count").and_then(Value::as_u64)),
        });
        if !self.outage_windows.is_empty() {
            let is_outage = |index: Option<usize>| {
                index.is_some_and(|index| self.outage_windows.contains(&index))
            };
            details["during_outage"] = describe_fully(&is_outage).into();
            details["outside_outage"] = describe_fully(&|index| !is_outage(index)).into();
        }
        report.insert("member_path".into(), details);
        report
    }

    fn get_failures(&mut self, step: &str, cause: &str) -> &mut WindowCounts {
        let causes = self.failures.entry(step.into()).or_default();
        causes.entry(cause.into()).or_default()
    }

    /// Returns each step that has failed, with its number of failures.
    fn count_failures(&self) -> impl Iterator<Item = (&String, u64)> {
        (self.failures.iter())
            .map(|(step, causes)| (step, causes.values().map(WindowCounts::compute_total).sum()))
    }

    fn get_window(&mut self, index: usize) -> &mut Figures {
        self.windows
            .resize_with(self.windows.len().max(index + 1), Figures::new);
        &mut self.windows[index]
    }

    fn describe_roles(&self, payment_count: Option<u64>) -> Value {
        let describe_role = |samples: &[f64]| {
            let (baseline_seconds, wallet_seconds) = self.split_cpu_seconds(samples, &|_| true);
            let to_cores = |seconds: f64| round_to_hundredths(seconds * 1000.0 / WINDOW_MS as f64);
            let wallet_ms = payment_count.map(|count| 1000.0 * wallet_seconds / count as f64);
            json!({
                "cores_without_wallets": to_cores(baseline_seconds),
                "max_cores": to_cores(samples.iter().copied().fold(0.0, f64::max)),
                "wallet_ms_per_payment": wallet_ms.map(round_to_hundredths),
            })
        };
        let roles = self.cpu_seconds.iter();
        roles
            .map(|(role, samples)| (role, describe_role(samples)))
            .collect()
    }

    /// Returns the CPU seconds of a window without light wallets, and those beyond that in the
    /// windows whose index `is_included`. The lead-in and the lead-out have the index `None`.
    fn split_cpu_seconds(
        &self,
        samples: &[f64],
        is_included: &dyn Fn(Option<usize>) -> bool,
    ) -> (f64, f64) {
        let baseline_samples = samples.iter().take(BASELINE_WINDOW_COUNT);
        let baseline_seconds = baseline_samples.sum::<f64>() / BASELINE_WINDOW_COUNT as f64;
        let get_window_index = |index: usize| {
            (index.checked_sub(LEAD_IN_WINDOW_COUNT)).filter(|&index| index < self.windows.len())
        };
        let wallet_seconds = (samples.iter().enumerate())
            .filter(|&(index, _)| is_included(get_window_index(index)))
            .map(|(_, seconds)| seconds - baseline_seconds);
        (baseline_seconds, wallet_seconds.sum())
    }

    /// Returns the main figures and the distributions of the windows whose index `is_included`.
    fn describe_period(
        &self,
        is_included: &dyn Fn(Option<usize>) -> bool,
        transfers_per_second: f64,
    ) -> (Map<String, Value>, Value) {
        let mut figures = Figures::new();
        for (index, window) in self.windows.iter().enumerate() {
            if is_included(Some(index)) {
                add_figures(&mut figures, window);
            }
        }
        let (mut description, mut distributions) = (Map::new(), Map::new());
        let mut payment_counts = BTreeMap::new();
        for (&kind, figures) in &figures {
            if let Some(payments) = figures.get(&Figure::PayerMs) {
                payment_counts.insert(kind, payments.count());
                let keys = describe_payments(figures).into_iter();
                description.extend(keys.map(|(key, value)| (kind.qualify_name(key), value)));
            }
            for (figure, values) in figures {
                let name = kind.qualify_name(json!(figure).as_str().expect("a figure is a name"));
                distributions.insert(name, describe_distribution(values));
            }
        }
        if let payment_count @ 1.. = payment_counts.values().sum::<u64>() {
            let window_transfer_count = transfers_per_second * WINDOW_MS as f64 / 1000.0;
            let cpu_ms = (self.cpu_seconds.iter())
                .filter(|(role, _)| *role != GENERATOR_ROLE)
                .map(|(_, samples)| {
                    let (baseline_seconds, wallet_seconds) =
                        self.split_cpu_seconds(samples, is_included);
                    baseline_seconds / window_transfer_count + wallet_seconds / payment_count as f64
                })
                .reduce(|total, seconds| total + seconds)
                .map(|seconds| round_to_hundredths(1000.0 * seconds));
            let production_count = payment_counts.get(&WalletKind::Production).unwrap_or(&0);
            let production_percent = 100.0 * *production_count as f64 / payment_count as f64;
            description.extend(
                [
                    ("member_payment_count", json!(payment_count)),
                    (
                        "production_percent",
                        json!(round_to_hundredths(production_percent)),
                    ),
                    ("gateway_cpu_ms_per_payment", json!(cpu_ms)),
                ]
                .map(|(key, value)| (key.into(), value)),
            );
        }
        (description, distributions.into())
    }
}

#[cfg(test)]
mod tests {
    use super::{WalletKind::*, *};

    #[test]
    fn failed_steps_of_all_parts_are_violations() {
        let [mut first, mut second] = <[MemberMeasurement; 2]>::default();
        assert_eq!(first.list_violations().count(), 0);
        first.add_failure(0, "payment", "chain_behind");
        second.add_failure(0, "payment", "step_timeout");
        first.add_part(second);
        assert_eq!(
            Vec::from_iter(first.list_violations()),
            ["member_path: step=payment has failed with failure_count=2"]
        );
    }

    #[test]
    fn reports_failures_by_cause_and_window_and_bytes_by_shard() {
        let [mut first, mut second] = <[MemberMeasurement; 2]>::default();
        first.add_value(10_000, Production, Figure::PayerMs, Some(900));
        for (part, shard_index, byte_count) in [(&mut first, 0, 100), (&mut second, 1, 9000)] {
            part.add_failure(5000, "payment", "chain_behind");
            part.add_missed_payment(10_000, ["said_open", "unknown"][usize::from(shard_index)]);
            part.add_wallet_bytes(0, Production, ShardId(shard_index), Some(byte_count));
        }
        second.add_failure(4999, "payment", "generator_no_payer");
        first.add_part(serde_json::from_str(&json!(second).to_string()).unwrap());
        let report = first.to_report(1000.0);
        let details = &report["member_path"];
        assert_eq!(details["failures"], json!({"payment": 3}));
        assert_eq!(
            details["failure_windows"],
            json!({"payment": {"chain_behind": [0, 2, 0], "generator_no_payer": [1, 0, 0]}})
        );
        assert_eq!(details["missed_payment_count"], 2);
        assert_eq!(details["missed_payment_windows"], json!([0, 0, 2]));
        assert_eq!(
            details["missed_payment_causes"],
            json!({"said_open": [0, 0, 1], "unknown": [0, 0, 1]})
        );
        assert_eq!(details["wallet_bytes_by_shard"]["shard-0"]["max"], 100);
        assert_eq!(report["wallet_p99_bytes"], 9000);
    }

    #[test]
    fn reports_each_kind_of_wallet_apart_and_counts_the_payments_of_both() {
        let [mut first, mut second] = <[MemberMeasurement; 2]>::default();
        first.add_value(5000, Production, Figure::PayerMs, Some(801));
        first.add_value(5000, Production, Figure::SameShardPayeeMs, Some(701));
        for offset_ms in [0, 5000, 5001] {
            second.add_value(offset_ms, Storeless, Figure::PayerMs, Some(901));
        }
        second.add_outage(5000..6000);
        first.add_part(serde_json::from_value(json!(second)).unwrap());
        let report = first.to_report(1000.0);
        let details = &report["member_path"];
        assert_eq!(report["member_payment_count"], 4);
        assert_eq!(report["production_percent"], 25.0);
        assert_eq!(report["storeless_payer_p99_ms"], 910);
        assert_eq!(details["distributions"]["storeless_payer_ms"]["count"], 3);
        assert_eq!(details["windows"]["payer_p99_ms"], json!([null, 801]));
        assert_eq!(details["during_outage"]["same_shard_payee_p99_ms"], 701);
    }

    #[test]
    fn divides_baseline_cpu_by_all_transfers_and_the_rest_by_payments() {
        let [mut first, mut second] = <[MemberMeasurement; 2]>::default();
        for offset_ms in (0..10_000).step_by(100) {
            first.add_value(offset_ms, Production, Figure::PayerMs, Some(1001));
            second.add_value(
                offset_ms,
                Production,
                Figure::PayerMs,
                (offset_ms < 5000).then_some(900),
            );
        }
        second.add_cpu_seconds("gateway_ingest", &[4.0, 4.0, 4.0, 4.0, 4.0, 4.0]);
        second.add_cpu_seconds("gateway_serving", &[0.0, 2.0, 1.5, 3.0, 5.0, 1.5]);
        first.add_cpu_seconds(GENERATOR_ROLE, &[1.0, 1.0, 1.0, 9.0, 9.0, 1.0]);
        second.add_outage(6000..7000);
        first.add_part(serde_json::from_value(json!(second)).unwrap());
        let report = first.to_report(1000.0);
        let details = &report["member_path"];
        assert_eq!(details["cpu"]["generator"]["wallet_ms_per_payment"], 80.0);
        let rows = [
            (&json!(report), json!(36.0), json!(null)),
            (&details["outside_outage"], json!(31.0), json!(1010)),
            (&details["during_outage"], json!(41.0), json!(null)),
            (
                &details["windows"],
                json!([21.0, 41.0]),
                json!([1010, null]),
            ),
        ];
        for (period, expected_cpu_ms, expected_p99_ms) in rows {
            assert_eq!(period["gateway_cpu_ms_per_payment"], expected_cpu_ms);
            assert_eq!(period["payer_p99_ms"], expected_p99_ms);
        }
    }
}
