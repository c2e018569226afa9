//! Records when each committee had fewer than 7 healthy nodes, and checks that nodes recover.
//!
//! Only an injected fault makes a node unhealthy. It stays so until it votes at the tip again.

use std::collections::BTreeMap;

use shardnote_api::health::HealthSource;
use shardnote_checker::{HealthReport, HealthSubject, UnhealthyInterval};
use shardnote_node::{PeerId, testing::list_peers};
use shardnote_protocol::{chain::ChainId, genesis::MAX_FAULTY_COUNT};

use super::nodes::Nodes;

/// After a committee has regained its quorum, it has this long to work off what has waited.
const BACKLOG_TIMEOUT_MS: u64 = 2000;
/// A node must vote at the tip again this long after the last fault in its committee.
const RECOVERY_TIMEOUT_MS: u64 = 15_000;
/// A node is at the tip if it lacks at most this many finalized blocks.
const MAX_LAG_BLOCK_COUNT: u64 = 1;
const PROBE_INTERVAL_MS: u64 = 250;

#[derive(Default)]
pub struct HealthLog {
    pub intervals: Vec<UnhealthyInterval>,
    /// Each node that has not recovered, with the last time at which its committee had a fault.
    recovering_nodes: BTreeMap<PeerId, u64>,
    pub violations: Vec<String>,
    /// What the correct nodes have said about themselves.
    pub reports: Vec<HealthReport>,
}

impl HealthLog {
    /// Tells whether every node has recovered from its faults.
    pub fn is_recovered(&self) -> bool {
        self.recovering_nodes.is_empty()
    }

    /// Asks each correct node for its health, unless that was done recently.
    pub fn probe_nodes(&mut self, nodes: &Nodes, now_ms: u64) {
        if (self.reports.last()).is_some_and(|last| now_ms < last.time_ms + PROBE_INTERVAL_MS) {
            return;
        }
        for chain in nodes.keys.genesis.list_chains_at(0) {
            for (peer, node) in nodes.list_correct_nodes(chain) {
                let (health, height) = (
                    node.services.assess_health().health,
                    node.chain.head().height(),
                );
                self.reports.push(HealthReport {
                    time_ms: now_ms,
                    name: peer.to_string(),
                    subject: HealthSubject::Node { chain, height },
                    is_healthy: health.is_serving(),
                    is_faulty: self.recovering_nodes.contains_key(&peer),
                    detail: format!("{:?}", health.problems),
                });
            }
        }
    }

    /// Samples the committee of `chain`, whose newest known block is at `tip_height`.
    pub fn observe_committee(
        &mut self,
        nodes: &Nodes,
        chain: ChainId,
        tip_height: u64,
        now_ms: u64,
    ) {
        let has_fault = list_peers(chain).any(|peer| nodes.is_victim(peer));
        let mut unhealthy_count = 0;
        for peer in list_peers(chain) {
            if nodes.adversary.controls_node(peer) {
                unhealthy_count += 1;
                continue;
            }
            if nodes.is_victim(peer) {
                self.recovering_nodes.insert(peer, now_ms);
            } else if let Some(fault_ms) = self.recovering_nodes.get_mut(&peer) {
                let node_chain = &nodes.cluster.nodes[&peer].chain;
                let (phase, height) = (node_chain.phase(), node_chain.head().height());
                *fault_ms = if has_fault { now_ms } else { *fault_ms };
                let is_overdue = now_ms > *fault_ms + RECOVERY_TIMEOUT_MS;
                if is_overdue {
                    self.violations.push(format!(
                        "recovery: node={peer} is in phase={phase:?} at height={height} of tip_height={tip_height}, timeout_ms={RECOVERY_TIMEOUT_MS} after its committee's last fault"
                    ));
                }
                if is_overdue
                    || node_chain.is_caught_up() && height + MAX_LAG_BLOCK_COUNT >= tip_height
                {
                    self.recovering_nodes.remove(&peer);
                }
            }
            unhealthy_count += usize::from(self.recovering_nodes.contains_key(&peer));
        }
        if unhealthy_count > MAX_FAULTY_COUNT {
            self.extend_interval(chain, now_ms);
        }
    }

    fn extend_interval(&mut self, chain: ChainId, now_ms: u64) {
        let end_ms = now_ms + BACKLOG_TIMEOUT_MS;
        let is_open = |interval: &&mut UnhealthyInterval| {
            interval.chain == Some(chain) && interval.end_ms >= now_ms
        };
        match self.intervals.iter_mut().find(is_open) {
            Some(interval) => interval.end_ms = end_ms,
            None => self.intervals.push(UnhealthyInterval {
                chain: Some(chain),
                start_ms: now_ms,
                end_ms,
            }),
        }
    }
}
