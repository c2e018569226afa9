//! Decides which alarms of a run have a cause that the `health` property does not know.

use std::collections::BTreeSet;

use shardnote_checker::HealthReport;
use shardnote_protocol::operator::QUERY_OPERATOR_COUNT;

use crate::outages::Downtime;

/// Servers report a refusal for at most this long.
const REFUSAL_WINDOW_EPOCH_COUNT: u64 = 30;

/// One answer to a probe, before it is compared with the faults of the run.
pub(crate) struct HealthSample {
    pub report: HealthReport,
    /// The problems for which `shardnote status` has failed.
    pub critical_codes: Vec<String>,
}

impl From<HealthReport> for HealthSample {
    fn from(report: HealthReport) -> Self {
        Self {
            report,
            critical_codes: Vec::new(),
        }
    }
}

/// What the injector and the clients have recorded.
pub(crate) struct AlarmCauses<'a> {
    pub downtimes: &'a [Downtime],
    pub refusal_times_ms: &'a BTreeSet<u64>,
    /// Each gateway has an operator of its own.
    pub gateway_count: usize,
    pub epoch_ms: u64,
}

impl AlarmCauses<'_> {
    /// Returns the report for the `health` property. That judges progress, so a `status` that fails
    /// only for a real lack of capacity counts as a claim of progress.
    pub fn explain_sample(&self, sample: HealthSample) -> HealthReport {
        let (mut report, codes) = (sample.report, sample.critical_codes);
        let time_ms = report.time_ms;
        let downtimes = (self.downtimes.iter())
            .filter(|downtime| (downtime.start_ms..=downtime.end_ms).contains(&time_ms));
        report.is_faulty = (downtimes.clone()).any(|downtime| downtime.name == report.name);
        let failed_gateways: BTreeSet<_> = downtimes
            .filter_map(|downtime| downtime.chain.is_none().then_some(&downtime.name))
            .collect();
        let window_start_ms = time_ms.saturating_sub(REFUSAL_WINDOW_EPOCH_COUNT * self.epoch_ms);
        let last_refusal_ms = self.refusal_times_ms.range(..=time_ms).next_back();
        let is_real = |code: &String| match code.as_str() {
            "refusing_payments" => last_refusal_ms >= Some(&window_start_ms),
            "too_few_operators" => {
                self.gateway_count < QUERY_OPERATOR_COUNT + failed_gateways.len()
            }
            _ => false,
        };
        report.is_healthy |= !codes.is_empty() && codes.iter().all(is_real);
        report
    }
}

#[cfg(test)]
mod tests {
    use shardnote_checker::HealthSubject;

    use super::*;
    use crate::outages::Impact;

    #[test]
    fn a_capacity_alarm_needs_a_refusal_or_a_failed_gateway() {
        let downtimes = &[Downtime {
            name: "gateway-0".into(),
            chain: None,
            start_ms: 500,
            end_ms: 600,
            impact: Impact::Failed,
        }];
        // The gateway count, the time, the codes, and whether the alarm is explained.
        let rows: [(_, _, &[&str], _); 9] = [
            (4, 99, &["refusing_payments"], false),
            (4, 400, &["refusing_payments"], true),
            (4, 401, &["refusing_payments"], false),
            (4, 400, &["refusing_payments", "chain_stalled"], false),
            (4, 400, &["too_few_operators"], false),
            (4, 550, &["too_few_operators"], true),
            (5, 550, &["too_few_operators"], false),
            (4, 550, &["too_few_operators", "refusing_payments"], false),
            (4, 550, &[], false),
        ];
        for (gateway_count, time_ms, codes, expected) in rows {
            let causes = AlarmCauses {
                downtimes,
                refusal_times_ms: &BTreeSet::from([100]),
                gateway_count,
                epoch_ms: 10,
            };
            let report = causes.explain_sample(HealthSample {
                report: HealthReport {
                    time_ms,
                    name: "the network".into(),
                    subject: HealthSubject::Network,
                    is_healthy: false,
                    is_faulty: false,
                    detail: String::new(),
                },
                critical_codes: codes.iter().map(|&code| code.into()).collect(),
            });
            assert_eq!(
                report.is_healthy, expected,
                "time_ms={time_ms}, codes={codes:?}"
            );
        }
    }
}
