//! The health of one node, by what it has verified itself.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::genesis::QUORUM_SIZE;
use shardnote_protocol::version::Release;

use crate::Severity::{Critical, Incomplete, Warning};
use crate::text::format_duration;
use crate::{Health, ObservationTime, SubmissionCounts, Tip};

/// What a node is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum NodePhase {
    Voting,
    CatchingUp,
    /// It has lost votes, and follows the chain until it cannot contradict them.
    Rejoining,
    DiskFull,
    /// Its intact state cannot execute a certified block.
    Diverged,
    /// It has failed, and serves only its probes until it starts again.
    Restarting,
}

/// What a node knows about itself.
#[derive(Clone, Debug)]
pub struct NodeObservation {
    pub time: ObservationTime,
    pub phase: NodePhase,
    /// The newest block that the node has executed.
    pub head: Tip,
    /// The time since the node's own consensus started or finalized a block; `None` before its start.
    pub idle_ms: Option<u64>,
    /// The newest header from a peer whose certificate the node has verified.
    pub certified_tip: Tip,
    /// The signer indexes of the other members that have answered recently.
    pub connected_peers: BTreeSet<u8>,
    /// The signer indexes of the members whose votes for recent blocks have arrived.
    pub heard_voters: BTreeSet<u8>,
    /// The node withholds its votes from blocks that a quorum accepts, because of their timestamps.
    pub refuses_timestamps: bool,
    /// The heights that the node lacks, damaged ones included.
    pub missing_height_count: u64,
    pub damaged_height_count: u64,
    /// The system clock minus the node's clock, while the node ignores a step.
    pub clock_step_ms: Option<i64>,
    pub submissions: SubmissionCounts,
}

/// What a node reports, so that an observer can assess its committee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeHealth {
    pub health: Health,
    pub version: Release,
    pub phase: NodePhase,
    pub head: Tip,
    /// The other members that have answered recently, and whose votes for recent blocks have arrived.
    pub connected_peers: BTreeSet<u8>,
}

impl NodeHealth {
    /// Returns the report of a node that waits to restart after `cause`.
    pub fn from_failure(is_disk_full: bool, cause: impl std::fmt::Display) -> Self {
        Self {
            health: Health::from_failure(is_disk_full, cause),
            version: Release::current(),
            phase: NodePhase::Restarting,
            head: Tip::default(),
            connected_peers: BTreeSet::new(),
        }
    }

    /// Returns what `/ready` says about the history of a node that is serving.
    pub fn get_history_claim(&self) -> Option<bool> {
        let mut health = self.health.clone();
        (health.problems).retain(|problem| problem.code != "wrong_clock");
        health.is_serving().then(|| health.is_ready())
    }

    /// Records that a key change keeps the node from voting until its operator acts.
    pub fn add_key_obstacle(&mut self, cause: &str) {
        let detail = format!("the node does not vote: {cause}");
        (self.health).add_problem(Critical, "key_change", detail);
    }

    /// Records that a write to the journal of batches has not ended after `duration_ms`. The node still votes
    /// to notarize, so its peers count it.
    pub fn add_journal_stall(&mut self, duration_ms: u64) {
        let detail = format!(
            "the node finalizes no batch: a write to its journal has not ended after {}",
            format_duration(duration_ms)
        );
        (self.health).add_problem(Critical, "journal_stalled", detail);
    }

    /// Records that the node has not served a block that it claims to hold.
    pub fn add_history_failure(&mut self, detail: String) {
        (self.health).add_problem(Incomplete, "history_incomplete", detail);
    }
}

impl AsRef<Health> for NodeHealth {
    fn as_ref(&self) -> &Health {
        &self.health
    }
}

pub(crate) fn has_quorum(peer_count: usize) -> bool {
    peer_count + 1 >= QUORUM_SIZE
}

/// Returns the health of the node that has made `observation`.
pub fn assess_node(observation: NodeObservation) -> NodeHealth {
    let NodeObservation {
        time,
        phase,
        head,
        idle_ms,
        certified_tip,
        connected_peers,
        heard_voters,
        refuses_timestamps,
        missing_height_count,
        damaged_height_count,
        clock_step_ms,
        submissions,
    } = observation;
    let mut health = Health::default();
    let phase_problem = match phase {
        NodePhase::Voting => None,
        NodePhase::CatchingUp => Some(("catching_up", "it waits for a quorum or downloads blocks")),
        NodePhase::Rejoining => Some((
            "rejoining",
            "the chain has not passed the votes that it lost",
        )),
        NodePhase::DiskFull => Some(("disk_full", "its disk is full")),
        NodePhase::Restarting => Some(("restarting", "it waits to restart")),
        NodePhase::Diverged => Some(("diverged", "its state cannot execute a certified block")),
    };
    if let Some((code, cause)) = phase_problem {
        health.add_problem(Critical, code, format!("the node does not vote: {cause}"));
    }
    if refuses_timestamps {
        let detail = "the node does not vote: by its clock, the timestamps of blocks that a quorum has accepted are too early or too late";
        health.add_problem(Incomplete, "wrong_clock", detail);
    }
    let (peer_count, height) = (connected_peers.len(), head.height);
    if !has_quorum(peer_count) {
        let detail = format!(
            "only {peer_count} other members answer; a quorum needs {}",
            QUORUM_SIZE - 1
        );
        health.add_problem(Critical, "no_quorum", detail);
    }
    let (age_ms, lead_ms) = (time.compute_age_ms(head), time.compute_lead_ms(head));
    if time.is_behind(head, certified_tip) {
        let detail = format!(
            "its height {height} is far behind the certified height {}",
            certified_tip.height
        );
        health.add_problem(Critical, "behind", detail);
    } else if time.is_old(head) {
        let detail = format!(
            "no block has followed height {height} for {}",
            format_duration(age_ms)
        );
        health.add_problem(Critical, "stalled", detail);
    } else if phase == NodePhase::Voting
        && !time.is_future(head)
        && idle_ms.is_none_or(|idle_ms| idle_ms > time.max_age_ms())
    {
        // The head looks recent if the node only downloads blocks, or if its clock is behind.
        let period = idle_ms.map_or("since the node started".into(), |idle_ms| {
            format!("for {}", format_duration(idle_ms))
        });
        let detail = format!("the node's consensus has finalized no block {period}");
        health.add_problem(Critical, "consensus_stalled", detail);
    } else if lead_ms > time.epoch_ms {
        let severity = if time.is_future(head) {
            Critical
        } else {
            Warning
        };
        let detail = format!(
            "the block at height {height} is {} ahead of the node's clock",
            format_duration(lead_ms)
        );
        health.add_problem(severity, "future_timestamp", detail);
    }
    if missing_height_count > 0 {
        let detail = format!("the history lacks {missing_height_count} blocks");
        health.add_problem(Incomplete, "history_incomplete", detail);
    }
    if damaged_height_count > 0 {
        let detail = format!("{damaged_height_count} damaged blocks are not repaired yet");
        health.add_problem(Incomplete, "history_damaged", detail);
    }
    if let Some(step_ms) = clock_step_ms {
        let detail = format!(
            "the system clock has stepped {} by {}, which the node ignores for now",
            if step_ms < 0 { "back" } else { "forward" },
            format_duration(step_ms.unsigned_abs())
        );
        health.add_problem(Warning, "clock_stepped", detail);
    }
    if submissions.is_refusing() {
        let SubmissionCounts {
            accepted_count,
            refused_count,
        } = submissions;
        let detail = format!(
            "the node has recently refused {refused_count} payments and accepted {accepted_count}"
        );
        health.add_problem(Warning, "refusing_payments", detail);
    }
    NodeHealth {
        health,
        version: Release::current(),
        phase,
        head,
        connected_peers: &connected_peers & &heard_voters,
    }
}
