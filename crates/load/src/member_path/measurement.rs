//! The figures of the member path by 5 s window, in a form that can be merged.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use shardnote_checker::NEVER;

use super::{INVOICE_LEAD_MS, LEAD_IN_MS, LEAD_OUT_MS};
use crate::{
    Histogram,
    measurement::{WINDOW_MS, round_to_hundredths},
};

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
    PayerMs,
    PayeeMs,
    PayeeSettledMs,
    PayerBytes,
    WalletBytes,
    SyncMs,
    SyncBytes,
    ProcessSendMs,
    ProcessPayeeMs,
    ProcessSpendMs,
}

type Figures = BTreeMap<Figure, Histogram>;

/// What the light wallets of one or more generators observed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberMeasurement {
    windows: Vec<Figures>,
    failure_counts: BTreeMap<String, u64>,
    pub(super) checked_process_balance_count: u64,
    /// The CPU seconds of all gateways between the [`Self::list_sample_times_ms`]. One generator
    /// samples them.
    pub(crate) gateway_cpu_seconds: Option<Vec<f64>>,
    /// The indexes of the windows that overlap an outage.
    outage_windows: BTreeSet<usize>,
}

/// Rounds `value` up to 3 significant digits, which keeps the histograms small.
fn round_up(value: u64) -> u32 {
    let unit = 10u64.pow(value.max(1).ilog10().saturating_sub(2));
    value.next_multiple_of(unit).min(u64::from(NEVER - 1)) as u32
}

fn add_figures(total: &mut Figures, figures: &Figures) {
    for (&figure, histogram) in figures {
        total.entry(figure).or_default().add_histogram(histogram);
    }
}

impl MemberMeasurement {
    /// Returns the boundaries of the windows of `period_ms`, its lead-in and its lead-out.
    pub(crate) fn list_sample_times_ms(period_ms: &Range<u64>) -> Vec<u64> {
        let first_ms = period_ms.start - LEAD_IN_WINDOW_COUNT as u64 * WINDOW_MS;
        (first_ms..=period_ms.end + LEAD_OUT_MS)
            .step_by(WINDOW_MS as usize)
            .collect()
    }

    pub(super) fn add_value(&mut self, offset_ms: u64, figure: Figure, value: Option<u64>) {
        let window = self.get_window((offset_ms / WINDOW_MS) as usize);
        window
            .entry(figure)
            .or_default()
            .add_value(value.map_or(NEVER, round_up));
    }

    /// Returns the failures of `step` so far.
    pub(super) fn add_failure(&mut self, step: &str) -> u64 {
        let count = self.failure_counts.entry(step.into()).or_default();
        *count += 1;
        *count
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
        for (step, count) in part.failure_counts {
            *self.failure_counts.entry(step).or_default() += count;
        }
        self.checked_process_balance_count += part.checked_process_balance_count;
        self.gateway_cpu_seconds = self.gateway_cpu_seconds.take().or(part.gateway_cpu_seconds);
        self.outage_windows.extend(part.outage_windows);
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
                windows.entry(key).or_default().push(value);
            }
        }
        let (mut report, distributions) = describe(&|_| true);
        let mut details = json!({
            "distributions": distributions,
            "windows": windows,
            "failures": self.failure_counts,
            "checked_process_balance_count": self.checked_process_balance_count,
            "gateway_cores_without_wallets": self.compute_baseline_seconds().map(|seconds| round_to_hundredths(seconds * 1000.0 / WINDOW_MS as f64)),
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

    fn get_window(&mut self, index: usize) -> &mut Figures {
        self.windows
            .resize_with(self.windows.len().max(index + 1), Figures::new);
        &mut self.windows[index]
    }

    /// Returns the CPU seconds of all gateways in a window without light wallets.
    fn compute_baseline_seconds(&self) -> Option<f64> {
        let seconds = self
            .gateway_cpu_seconds
            .as_ref()?
            .get(..BASELINE_WINDOW_COUNT)?;
        Some(seconds.iter().sum::<f64>() / BASELINE_WINDOW_COUNT as f64)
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
        let mut description = Map::new();
        if let Some(payments) = figures.get(&Figure::PayerMs) {
            let cpu_ms = self.compute_baseline_seconds().map(|baseline_seconds| {
                let samples = self.gateway_cpu_seconds.iter().flatten().enumerate();
                let get_window_index = |index: usize| {
                    index
                        .checked_sub(LEAD_IN_WINDOW_COUNT)
                        .filter(|&index| index < self.windows.len())
                };
                let wallet_seconds: f64 = samples
                    .filter(|&(index, _)| is_included(get_window_index(index)))
                    .map(|(_, seconds)| seconds - baseline_seconds)
                    .sum();
                let window_transfer_count = transfers_per_second * WINDOW_MS as f64 / 1000.0;
                1000.0
                    * (baseline_seconds / window_transfer_count
                        + wallet_seconds / payments.count() as f64)
            });
            let get_p99 = |figure| {
                json!(
                    figures
                        .get(&figure)
                        .and_then(|values| values.get_percentile(99))
                )
            };
            let mean_bytes = figures
                .get(&Figure::WalletBytes)
                .and_then(Histogram::compute_finite_mean);
            description.extend(
                [
                    ("member_payment_count", json!(payments.count())),
                    ("payer_p99_ms", get_p99(Figure::PayerMs)),
                    ("payee_p99_ms", get_p99(Figure::PayeeMs)),
                    ("payee_settled_p99_ms", get_p99(Figure::PayeeSettledMs)),
                    (
                        "gateway_cpu_ms_per_payment",
                        json!(cpu_ms.map(round_to_hundredths)),
                    ),
                    ("wallet_bytes_per_payment", json!(mean_bytes)),
                ]
                .map(|(key, value)| (key.into(), value)),
            );
        }
        let distributions: BTreeMap<_, _> = figures
            .iter()
            .map(|(figure, values)| {
                let distribution = json!({
                    "count": values.count(),
                    "infinite_count": values.infinite_count(),
                    "mean": values.compute_finite_mean(),
                    "p50": values.get_percentile(50),
                    "p99": values.get_percentile(99),
                    "max": values.get_percentile(100),
                });
                (figure, distribution)
            })
            .collect();
        (description, json!(distributions))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divides_baseline_cpu_by_all_transfers_and_the_rest_by_payments() {
        let [mut first, mut second] = <[MemberMeasurement; 2]>::default();
        for offset_ms in (0..10_000).step_by(100) {
            first.add_value(offset_ms, Figure::PayerMs, Some(1001));
            second.add_value(
                offset_ms,
                Figure::PayerMs,
                (offset_ms < 5000).then_some(900),
            );
        }
        second.gateway_cpu_seconds = Some(vec![4.0, 6.0, 5.5, 7.0, 9.0, 5.5]);
        second.add_outage(6000..7000);
        first.add_part(serde_json::from_value(json!(second)).unwrap());
        let report = first.to_report(1000.0);
        let details = &report["member_path"];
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
