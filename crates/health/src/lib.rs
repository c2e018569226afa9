//! Decides the health of a node, a gateway, a committee and the whole network.
//!
//! Every probe, status report, metric and log line about health renders a result of this crate. It
//! performs no I/O and reads no clock. `docs/monitoring.md` lists the problems.

mod audit;
mod caches;
mod committee;
mod gateway;
mod maintenance;
mod network;
mod node;
mod observation;
mod progress;
mod shard;
mod submissions;
mod summary;
mod text;
mod upstream;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

pub use audit::{AuditHealth, add_audit_problems, assess_audit};
pub use caches::{CacheGauge, list_cache_sizes};
pub use committee::{ChainCondition, CommitteeHealth, MemberHealth, NodeState, assess_committee};
pub use gateway::{FollowedChain, GatewayObservation, assess_gateway};
pub use maintenance::StopCheck;
pub use network::assess_network;
pub use node::{NodeHealth, NodeObservation, NodePhase, assess_node};
pub use observation::{LedgerObservation, NetworkObservation, Observer, ShardObservation};
pub use progress::{ObservationTime, ProgressWatch, Tip};
pub use submissions::{SubmissionCounts, SubmissionWindow};
pub use summary::{Summary, SummaryLevel, summarize_chain, summarize_network};
pub use upstream::{UpstreamObservation, add_upstream_problems};

/// How serious a problem is, from least to most.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// It needs attention, and fails no probe.
    Warning,
    /// The server answers for the present but lacks some of the past or withholds its votes. `/ready` fails.
    Incomplete,
    /// `/serving` and `/ready` fail, or for the network, `shardnote status`.
    Critical,
}

impl Severity {
    /// Returns the name in JSON, logs and metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Warning => "warning",
            Self::Incomplete => "incomplete",
            Self::Critical => "critical",
        }
    }
}

/// One thing that is wrong.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Problem {
    /// A stable name. It is text so that a reader accepts the codes of a newer server.
    pub code: String,
    pub severity: Severity,
    /// The cause with its values, for people.
    pub detail: String,
}

/// The problems of a server or a network, the most severe first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Health {
    pub problems: Vec<Problem>,
}

impl Health {
    /// Returns the health of a server that waits to restart after `cause`.
    pub fn from_failure(is_disk_full: bool, cause: impl std::fmt::Display) -> Self {
        let mut health = Self::default();
        let code = if is_disk_full {
            "disk_full"
        } else {
            "restarting"
        };
        let detail = format!("the server waits to restart: {cause}");
        health.add_problem(Severity::Critical, code, detail);
        health
    }

    /// Whether verified state follows the certified tip.
    pub fn is_serving(&self) -> bool {
        (self.problems.iter()).all(|problem| problem.severity < Severity::Critical)
    }

    /// Whether the server is serving and holds its whole history.
    pub fn is_ready(&self) -> bool {
        (self.problems.iter()).all(|problem| problem.severity < Severity::Incomplete)
    }

    /// Whether a problem has `code`.
    pub fn has_problem(&self, code: &str) -> bool {
        self.problems.iter().any(|problem| problem.code == code)
    }

    fn add_problem(&mut self, severity: Severity, code: &str, detail: impl Into<String>) {
        let index = (self.problems).partition_point(|problem| problem.severity >= severity);
        let (code, detail) = (code.into(), detail.into());
        self.problems.insert(
            index,
            Problem {
                code,
                severity,
                detail,
            },
        );
    }

    /// Whether the problem with `code` lists `subject`.
    pub fn lists_subject(&self, code: &str, subject: impl ToString) -> bool {
        let name = subject.to_string();
        (self.problems.iter().filter(|problem| problem.code == code))
            .any(|problem| problem.detail.split([' ', ',']).any(|word| word == name))
    }

    /// Adds one problem that lists `subjects` after `description`, unless there are none.
    fn add_listed_problem(
        &mut self,
        severity: Severity,
        code: &str,
        description: &str,
        subjects: impl Iterator<Item = impl ToString>,
    ) {
        let names: Vec<_> = subjects.map(|subject| subject.to_string()).collect();
        if !names.is_empty() {
            self.add_problem(
                severity,
                code,
                format!("{description} {}", names.join(", ")),
            );
        }
    }
}

impl AsRef<Health> for Health {
    fn as_ref(&self) -> &Self {
        self
    }
}

#[cfg(test)]
mod summary_tests;
#[cfg(test)]
mod tests;
