//! The health of an audit that follows the network.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use shardnote_protocol::chain::ChainId;

use crate::{Health, Severity};

const VIOLATION_CODE: &str = "audit_violation";

/// What an audit has verified and found so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct AuditHealth {
    #[serde(flatten)]
    pub health: Health,
    /// Every audited chain is verified up to this Unix time.
    pub audited_until_ms: u64,
    pub transaction_count: u64,
    pub covers_all_shards: bool,
}

/// Returns the problems of an audit with the messages of `violations`, which lags on `stale_chains`.
pub fn assess_audit(violations: &[String], stale_chains: &[ChainId]) -> Health {
    let mut health = Health::default();
    for violation in violations {
        health.add_problem(Severity::Critical, VIOLATION_CODE, violation);
    }
    health.add_listed_problem(
        Severity::Incomplete,
        "audit_behind",
        "the audit has verified no recent block of",
        stale_chains.iter(),
    );
    health
}

/// Adds the problems of the audit at `url` to the network's `health`. `audit` is `None` if it does not answer.
pub fn add_audit_problems(health: &mut Health, url: &str, audit: Option<&AuditHealth>) {
    let Some(audit) = audit else {
        let detail = format!("the audit at {url} does not answer");
        return health.add_problem(Severity::Warning, "audit_unreachable", detail);
    };
    for problem in &audit.health.problems {
        // Members can pay while an audit lags.
        let severity = match problem.code == VIOLATION_CODE {
            true => Severity::Critical,
            false => Severity::Warning,
        };
        health.add_problem(severity, &problem.code, &problem.detail);
    }
}

impl AsRef<Health> for AuditHealth {
    fn as_ref(&self) -> &Health {
        &self.health
    }
}
