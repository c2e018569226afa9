//! Derives from the injected faults when settlement within 3 epochs was not promised.

use std::collections::{BTreeMap, BTreeSet};

use shardnote_checker::{History, Property, UnhealthyInterval};
use shardnote_protocol::{
    chain::ChainId,
    genesis::{COMMITTEE_SIZE, Genesis, QUORUM_SIZE},
};

/// The time after an outage in which chains deliver their backlog and report their mints.
const BACKLOG_EPOCH_COUNT: u64 = 3;

/// The time in which one process was faulty or still recovering.
#[derive(Clone, Debug)]
pub(crate) struct Downtime {
    pub name: String,
    /// `None` for a gateway.
    pub chain: Option<ChainId>,
    pub start_ms: u64,
    pub end_ms: u64,
    pub impact: Impact,
}

/// What a fault leaves of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Impact {
    Failed,
    /// It is cut off only from other chains, so its own chain must advance on time.
    Isolated,
    /// Its links or its disk are slow, so its chain must advance, but not on time.
    Slow,
}

/// Returns the violations of `history`. Each property is excused only by the impacts that break
/// its premise.
pub(crate) fn list_violations(
    history: &History,
    downtimes: &[Downtime],
    gateway_count: usize,
) -> Vec<String> {
    let genesis = &history.genesis;
    let intervals = list_unhealthy_intervals(downtimes, gateway_count, genesis.timing.epoch_ms);
    let mut violations = history.list_violations(&intervals);
    if violations.is_empty() {
        let intervals = list_intervals_without_isolation(downtimes, gateway_count, genesis);
        violations = history.list_violations(&intervals);
    }
    let failures = (downtimes.iter()).filter(|downtime| downtime.impact == Impact::Failed);
    let intervals = list_unhealthy_intervals(failures, gateway_count, genesis.timing.epoch_ms);
    let is_liveness = |line: &String| line.starts_with(&Property::Liveness.to_string());
    violations.retain(|line| !is_liveness(line));
    violations.extend(
        history
            .list_violations(&intervals)
            .into_iter()
            .filter(is_liveness),
    );
    violations
}

/// Returns when each chain had fewer than 7 healthy nodes, and when no gateway was healthy.
pub(crate) fn list_unhealthy_intervals<'a>(
    downtimes: impl IntoIterator<Item = &'a Downtime>,
    gateway_count: usize,
    epoch_ms: u64,
) -> Vec<UnhealthyInterval> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for downtime in downtimes {
        groups.entry(downtime.chain).or_default().push(downtime);
    }
    let mut intervals = Vec::new();
    for (chain, downtimes) in groups {
        let tolerated_count = chain.map_or(gateway_count - 1, |_| COMMITTEE_SIZE - QUORUM_SIZE);
        let times: BTreeSet<u64> = (downtimes.iter())
            .flat_map(|downtime| [downtime.start_ms, downtime.end_ms])
            .collect();
        let mut outage_start_ms = None;
        for time_ms in times {
            let down_names: BTreeSet<_> = (downtimes.iter())
                .filter(|downtime| (downtime.start_ms..downtime.end_ms).contains(&time_ms))
                .map(|downtime| &downtime.name)
                .collect();
            if down_names.len() > tolerated_count {
                outage_start_ms.get_or_insert(time_ms);
            } else if let Some(start_ms) = outage_start_ms.take() {
                let end_ms = time_ms + BACKLOG_EPOCH_COUNT * epoch_ms;
                intervals.push(UnhealthyInterval {
                    chain,
                    start_ms,
                    end_ms,
                });
            }
        }
    }
    intervals
}

/// Like [`list_unhealthy_intervals`], but an isolated shard counts as an outage of its zone, so
/// that it must keep settling same-shard payments.
fn list_intervals_without_isolation(
    downtimes: &[Downtime],
    gateway_count: usize,
    genesis: &Genesis,
) -> Vec<UnhealthyInterval> {
    let attribute_to_zone = |downtime: &Downtime| Downtime {
        chain: match downtime.chain {
            Some(chain @ ChainId::Shard(_)) if downtime.impact == Impact::Isolated => {
                genesis.get_parent(chain)
            }
            chain => chain,
        },
        ..downtime.clone()
    };
    let downtimes: Vec<_> = downtimes.iter().map(attribute_to_zone).collect();
    list_unhealthy_intervals(&downtimes, gateway_count, genesis.timing.epoch_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_is_unhealthy_only_while_4_distinct_nodes_are_down() {
        let create_downtime = |(name, start_ms, end_ms): (&str, u64, u64)| Downtime {
            name: name.into(),
            chain: (name != "gateway").then_some(ChainId::Root),
            start_ms,
            end_ms,
            impact: Impact::Failed,
        };
        let downtimes = [
            ("a", 0, 900),
            ("b", 0, 900),
            ("c", 100, 500),
            ("c", 200, 600),
            ("d", 550, 700),
            ("gateway", 10, 20),
        ]
        .map(create_downtime);
        let create_interval = |chain, start_ms, end_ms| UnhealthyInterval {
            chain,
            start_ms,
            end_ms,
        };
        let root_interval = create_interval(Some(ChainId::Root), 550, 630);
        assert_eq!(list_unhealthy_intervals(&downtimes, 2, 10), [root_interval]);
        assert_eq!(
            list_unhealthy_intervals(&downtimes, 1, 10),
            [create_interval(None, 10, 50), root_interval]
        );
    }
}
