//! The health of one chain, and which of its nodes an operator may stop or wipe.

use serde::Serialize;
use shardnote_protocol::genesis::{MAX_FAULTY_COUNT, QUORUM_SIZE};

use crate::node::has_quorum;
use crate::{NodeHealth, NodePhase, ObservationTime, Tip};

/// A node's part in consensus, by its own report and by the votes that its peers have received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// The node signs votes at the chain's newest block.
    Voting,
    Behind,
    /// The node reaches no quorum, or its peers receive no votes of it, although its chain advances.
    Isolated,
    DiskFull,
    /// The node has failed, and waits to start again.
    Restarting,
    Unreachable,
}

/// The summary of a chain's health.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChainCondition {
    /// The chain advances and every node is ready.
    Healthy,
    /// The chain advances, but a node is not ready or the chain refuses payments.
    Degraded,
    /// The chain has no recent block, or the answers of its nodes show that less than a quorum votes.
    Stalled,
    /// The chain appears to advance, but less than a quorum of its nodes answers the observer.
    Unreachable,
}

/// The assessment of one seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct MemberHealth {
    pub state: NodeState,
    /// The node votes and holds the whole history.
    pub is_ready: bool,
    /// Seven other members vote, and each of them receives the votes of six more.
    pub is_safe_to_stop: bool,
    /// Those seven are ready too.
    pub is_safe_to_wipe: bool,
}

/// The assessment of one chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitteeHealth {
    pub condition: ChainCondition,
    /// The newest block that is certified, or that a correct node has reached.
    pub tip: Tip,
    pub voting_count: usize,
    pub ready_count: usize,
    /// More nodes refuse payments than can be faulty.
    pub is_refusing: bool,
    /// By signer index.
    pub members: Vec<MemberHealth>,
}

impl CommitteeHealth {
    /// Whether no node answers the observer.
    pub(crate) fn is_unreachable(&self) -> bool {
        (self.members.iter()).all(|member| member.state == NodeState::Unreachable)
    }
}

/// Assesses a committee from its nodes' `reports`, by signer index; `None` is a node that does not
/// answer. `certified_tip` is the chain's newest block that the observer has verified, if any.
pub fn assess_committee(
    time: ObservationTime,
    certified_tip: Option<Tip>,
    reports: &[Option<NodeHealth>],
) -> CommitteeHealth {
    // A correct node has reached the fourth highest head.
    let mut heads: Vec<_> = reports.iter().flatten().map(|report| report.head).collect();
    heads.sort_unstable();
    let reported_tip = heads.into_iter().nth_back(MAX_FAULTY_COUNT);
    let tip = certified_tip.max(reported_tip).unwrap_or_default();
    // The last block of a chain that has just lost its quorum is recent too.
    let connected =
        (reports.iter().flatten()).filter(|report| !report.health.has_problem("no_quorum"));
    let is_advancing = time.is_recent(tip) && connected.count() >= QUORUM_SIZE;

    let classify_claim = |report: &NodeHealth| match report.phase {
        _ if report.health.has_problem("disk_full") => NodeState::DiskFull,
        NodePhase::Restarting => NodeState::Restarting,
        _ if is_advancing && report.health.has_problem("no_quorum") => NodeState::Isolated,
        _ if report.health.has_problem("wrong_clock") => NodeState::Behind,
        _ if is_advancing && !report.health.is_serving() => NodeState::Behind,
        NodePhase::Voting if !time.is_behind(report.head, tip) => NodeState::Voting,
        _ => NodeState::Behind,
    };
    let mut voters: Vec<_> = ((0..).zip(reports))
        .filter_map(|(index, report)| Some((index, report.as_ref()?)))
        .filter(|(_, report)| classify_claim(report) == NodeState::Voting)
        .collect();
    // A node that has just started has received no votes yet.
    let mut witnesses = voters.clone();
    witnesses.retain(|(_, report)| has_quorum(report.connected_peers.len()));
    let classify_node = |index: u8, report: &NodeHealth| match classify_claim(report) {
        NodeState::Voting if is_advancing && is_unheard(&witnesses, index) => NodeState::Isolated,
        state => state,
    };
    voters.retain(|(index, report)| classify_node(*index, report) == NodeState::Voting);
    let mut ready_voters = voters.clone();
    ready_voters.retain(|(_, report)| report.health.is_ready());

    let members = (0..).zip(reports).map(|(index, report)| MemberHealth {
        state: report.as_ref().map_or(NodeState::Unreachable, |report| {
            classify_node(index, report)
        }),
        is_ready: ready_voters.iter().any(|voter| voter.0 == index),
        is_safe_to_stop: is_advancing && has_quorum_without(&voters, index),
        is_safe_to_wipe: is_advancing && has_quorum_without(&ready_voters, index),
    });
    let refusing =
        (reports.iter().flatten()).filter(|report| report.health.has_problem("refusing_payments"));
    let is_refusing = refusing.count() > MAX_FAULTY_COUNT;
    // An observer without a quorum of answers still gets blocks from one node or another gateway.
    // A recent block then counts until more nodes contradict it than can be faulty. So does the
    // progress of fewer nodes than prove a block, if none of the answering nodes contradicts it.
    let answer_count = reports.iter().flatten().count();
    let connected_voters =
        (voters.iter()).filter(|(_, report)| !report.health.has_problem("no_quorum"));
    let is_claimed = answer_count > 0
        && (reports.iter().flatten())
            .all(|report| report.health.is_serving() && time.is_recent(report.head));
    let has_recent_block =
        time.is_recent(tip) || certified_tip.is_some_and(|tip| time.is_recent(tip));
    let condition = if answer_count < QUORUM_SIZE
        && (has_recent_block || is_claimed)
        && answer_count - connected_voters.count() <= MAX_FAULTY_COUNT
    {
        ChainCondition::Unreachable
    } else if !is_advancing || voters.len() < QUORUM_SIZE {
        ChainCondition::Stalled
    } else if is_refusing || ready_voters.len() < reports.len() {
        ChainCondition::Degraded
    } else {
        ChainCondition::Healthy
    };
    CommitteeHealth {
        condition,
        tip,
        voting_count: voters.len(),
        ready_count: ready_voters.len(),
        is_refusing,
        members: members.collect(),
    }
}

/// Whether most of the other `witnesses`, and more than can be faulty, lack the votes of `index`.
fn is_unheard(witnesses: &[(u8, &NodeHealth)], index: u8) -> bool {
    let (hearing, unhearing): (Vec<&(u8, &NodeHealth)>, Vec<_>) = (witnesses.iter())
        .filter(|(witness_index, _)| *witness_index != index)
        .partition(|(_, report)| report.connected_peers.contains(&index));
    unhearing.len() > hearing.len().max(MAX_FAULTY_COUNT)
}

/// Whether `nodes` form a connected quorum without the one at `excluded_index`.
fn has_quorum_without(nodes: &[(u8, &NodeHealth)], excluded_index: u8) -> bool {
    let mut remaining = nodes.to_vec();
    remaining.retain(|(index, _)| *index != excluded_index);
    while let Some(position) = remaining.iter().position(|(_, report)| {
        let peers = (remaining.iter()).filter(|(index, _)| report.connected_peers.contains(index));
        !has_quorum(peers.count())
    }) {
        remaining.swap_remove(position);
    }
    remaining.len() >= QUORUM_SIZE
}
