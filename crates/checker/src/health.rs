//! The `health` property: what servers and `shardnote status` report agrees with real progress.

use std::collections::BTreeMap;

use shardnote_protocol::chain::ChainId;

use super::{
    History, Property, UnhealthyInterval, progress::are_chains_healthy, violations::Violations,
};

/// A block that was seen this many epochs ago proves no health. The product's limit is 5 epochs
/// by a clock that may itself be 5 epochs behind.
const STALE_EPOCH_COUNT: u64 = 10;
/// A block that was seen within this many epochs proves progress.
const FRESH_EPOCH_COUNT: u64 = 4;
/// An alarm is false if it lasts this many epochs with progress and without a fault.
const FALSE_ALARM_EPOCH_COUNT: u64 = 10;

/// What a [`HealthReport`] is about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HealthSubject {
    /// A node's `/serving`, with the height of its newest block.
    Node { chain: ChainId, height: u64 },
    /// A gateway's `/serving`, with the height of its newest block of every chain.
    Gateway { heights: BTreeMap<ChainId, u64> },
    /// Whether `shardnote status --nodes` shows that the chain is not stalled.
    Committee(ChainId),
    /// Whether `shardnote status` succeeds.
    Network,
}

/// One answer to a probe.
#[derive(Clone, Debug)]
pub struct HealthReport {
    /// When the probe was sent. The heights in `subject` are read after the answer.
    pub time_ms: u64,
    /// Identifies a series of reports, which are recorded in order of time.
    pub name: String,
    pub subject: HealthSubject,
    pub is_healthy: bool,
    /// Whether an injected fault affects the subject. It may then report any problem.
    pub is_faulty: bool,
    /// The reported problems, for the text of a violation.
    pub detail: String,
}

impl History {
    /// Adds a report. Its heights also count as progress for the `liveness` property.
    pub fn add_health_report(&mut self, report: HealthReport) {
        for (chain, height) in report.subject.list_heights() {
            self.progress.record_height(chain, height, report.time_ms);
        }
        self.health_reports.push(report);
    }

    pub(crate) fn check_health_reports(
        &self,
        intervals: &[UnhealthyInterval],
        violations: &mut Violations,
    ) {
        let epoch_ms = self.genesis.timing.epoch_ms;
        let mut alarm_starts_ms = BTreeMap::new();
        let mut findings = BTreeMap::new();
        for report in &self.health_reports {
            let (name, time_ms) = (&report.name, report.time_ms);
            let (chains, age_ms) = self.compute_age_ms(report);
            let is_unexplained_alarm = !report.is_healthy
                && !report.is_faulty
                && age_ms <= FRESH_EPOCH_COUNT * epoch_ms
                && are_chains_healthy(intervals, &chains, (time_ms, time_ms));
            if is_unexplained_alarm {
                let start_ms = *alarm_starts_ms.entry(name).or_insert(time_ms);
                if time_ms > start_ms + FALSE_ALARM_EPOCH_COUNT * epoch_ms {
                    findings.entry((name, false)).or_insert_with(|| {
                        format!("{name} reported a failure from start_ms={start_ms} to time_ms={time_ms}, although it advanced without a fault: {}", report.detail)
                    });
                }
                continue;
            }
            alarm_starts_ms.remove(name);
            if report.is_healthy && age_ms > STALE_EPOCH_COUNT * epoch_ms {
                findings.entry((name, true)).or_insert_with(|| {
                    format!("{name} reported health at time_ms={time_ms}, although it had not advanced for age_ms={age_ms}")
                });
            }
        }
        for detail in findings.into_values() {
            violations.add(Property::Health, detail);
        }
    }

    /// Returns the chains that the subject depends on, and the age of its evidence of progress:
    /// the median of those chains for a gateway, and otherwise the oldest.
    fn compute_age_ms(&self, report: &HealthReport) -> (Vec<ChainId>, u64) {
        let heights = report.subject.list_heights();
        let chains: Vec<_> = match report.subject {
            HealthSubject::Committee(chain) => vec![chain],
            HealthSubject::Network => self.genesis.list_chains().collect(),
            _ => heights.keys().copied().collect(),
        };
        let seen_times_ms = chains
            .iter()
            .filter_map(|&chain| match heights.get(&chain) {
                Some(&height) => self.progress.find_first_seen_ms(chain, height),
                None => (self.progress.list_advance_times_ms(chain))
                    .rfind(|seen_ms| *seen_ms <= report.time_ms),
            });
        let mut ages_ms: Vec<_> = seen_times_ms
            .map(|seen_ms| report.time_ms.saturating_sub(seen_ms))
            .collect();
        ages_ms.sort_unstable_by(|left, right| right.cmp(left));
        let is_gateway = matches!(report.subject, HealthSubject::Gateway { .. });
        let index = if is_gateway { ages_ms.len() / 2 } else { 0 };
        (chains, ages_ms.get(index).copied().unwrap_or(0))
    }
}

impl HealthSubject {
    fn list_heights(&self) -> BTreeMap<ChainId, u64> {
        match self {
            Self::Node { chain, height } => BTreeMap::from([(*chain, *height)]),
            Self::Gateway { heights } => heights.clone(),
            Self::Committee(_) | Self::Network => BTreeMap::new(),
        }
    }
}
