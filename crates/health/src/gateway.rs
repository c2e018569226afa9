//! The health of one gateway, by the blocks that it has verified.

use std::collections::BTreeMap;

use shardnote_protocol::chain::ChainId;
use shardnote_protocol::operator::QUERY_OPERATOR_COUNT;

use crate::Severity::{Critical, Incomplete, Warning};
use crate::text::format_duration;
use crate::{Health, ObservationTime, SubmissionCounts, Tip};

/// What a gateway knows about one chain that it follows.
#[derive(Clone, Copy, Debug)]
pub struct FollowedChain {
    pub chain: ChainId,
    /// The newest block of the archive.
    pub head: Tip,
    /// The time since the gateway started or received a new block.
    pub idle_ms: u64,
    /// For how long no node's stream had delivered when the newest block arrived.
    pub stream_idle_ms: u64,
    /// The connection to each node has failed since the newest block arrived.
    pub has_lost_nodes: bool,
    /// The newest root height that `head` of a shard has minted, and otherwise 0.
    pub minted_epoch: u64,
    /// The newest header from a node whose certificate the gateway has verified.
    pub certified_tip: Tip,
    /// The committee has certified a block that contradicts the archive.
    pub has_conflict: bool,
    /// The heights that the archive lacks, damaged ones included.
    pub missing_height_count: u64,
    pub damaged_height_count: u64,
    pub submissions: SubmissionCounts,
}

impl FollowedChain {
    /// An old head looks recent to a clock that is behind, so the uptime counts too.
    fn is_stalled(&self, time: ObservationTime) -> bool {
        time.is_old(self.head) || self.idle_ms > time.max_age_ms()
    }

    /// Whether only other gateways, or nodes that do not vote, supply the new blocks.
    fn lacks_stream(&self, time: ObservationTime) -> bool {
        !self.is_stalled(time) && self.stream_idle_ms > time.max_age_ms()
    }
}

/// What a gateway knows about itself.
#[derive(Clone, Debug)]
pub struct GatewayObservation {
    pub time: ObservationTime,
    pub chains: Vec<FollowedChain>,
    /// The tables for light wallets that are damaged and not rebuilt yet.
    pub damaged_table_count: u64,
    /// For how long the tables have lacked a batch that the root has decided.
    pub table_lag_ms: u64,
    /// Whether the gateway reaches each other public operator, by name.
    pub peer_reachability: BTreeMap<String, bool>,
    pub has_operator_key: bool,
    /// The gateway answers the queries of light wallets.
    pub has_tables: bool,
    /// The file of some proving key cannot be opened.
    pub lacks_proving_key: bool,
}

/// Returns the health of the gateway that has made `observation`.
pub fn assess_gateway(observation: &GatewayObservation) -> Health {
    let GatewayObservation {
        time,
        ref chains,
        damaged_table_count,
        table_lag_ms,
        ref peer_reachability,
        has_operator_key,
        has_tables,
        lacks_proving_key,
    } = *observation;
    // A stalled chain affects every gateway alike, so it must not take them all out of service.
    // A gateway that is cut off sees most chains as stalled.
    let stale_count = chains
        .iter()
        .filter(|chain| {
            chain.is_stalled(time) || time.is_future(chain.head) || chain.lacks_stream(time)
        })
        .count();
    let stale_severity = if 2 * stale_count > chains.len() {
        Critical
    } else {
        Warning
    };
    // A chain whose nodes have long shown no block is stalled. Every answer needs the root.
    let is_loading = chains.iter().any(|chain| {
        chain.head.height == 0
            && (chain.chain == ChainId::Root
                || chain.certified_tip.height > 0
                || chain.idle_ms <= time.max_age_ms())
    });
    let empty_severity = match is_loading {
        true => Critical,
        false => stale_severity.max(Incomplete),
    };
    type Condition = fn(ObservationTime, &FollowedChain) -> bool;
    let rules: [(_, _, _, Condition); _] = [
        (
            Critical,
            "archive_conflict",
            "the archive contradicts a certified block of",
            |_, chain| chain.has_conflict,
        ),
        (
            empty_severity,
            "no_blocks",
            "the archive has no block yet of",
            |_, chain| chain.head.height == 0,
        ),
        (
            Critical,
            "behind",
            "the archive is far behind the certified tip of",
            |time, chain| time.is_behind(chain.head, chain.certified_tip),
        ),
        (
            stale_severity,
            "stalled",
            "the archive has no recent block of",
            |time, chain| chain.head.height > 0 && chain.is_stalled(time),
        ),
        (
            Warning,
            "nodes_lost",
            "the gateway has lost its connections to all nodes of",
            |time, chain| chain.has_lost_nodes && !chain.is_stalled(time),
        ),
        (
            stale_severity,
            "no_block_stream",
            "no node streams the new blocks of",
            |time, chain| chain.lacks_stream(time),
        ),
        (
            stale_severity,
            "future_timestamp",
            "the gateway's clock is far behind the newest block of",
            |time, chain| time.is_future(chain.head),
        ),
        (
            Incomplete,
            "history_incomplete",
            "the archive lacks old blocks of",
            |_, chain| chain.missing_height_count > 0,
        ),
        (
            Incomplete,
            "history_damaged",
            "the archive has unrepaired blocks of",
            |_, chain| chain.damaged_height_count > 0,
        ),
        (
            Warning,
            "refusing_payments",
            "payments are refused on",
            |_, chain| chain.submissions.is_refusing(),
        ),
    ];
    let mut health = Health::default();
    for (severity, code, description, condition) in rules {
        let affected = chains.iter().filter(|chain| condition(time, chain));
        health.add_listed_problem(
            severity,
            code,
            description,
            affected.map(|chain| chain.chain),
        );
    }
    if let Some(root) = chains.iter().find(|chain| chain.chain == ChainId::Root)
        && root.is_stalled(time)
    {
        let shards = (chains.iter()).filter(|chain| chain.minted_epoch > root.head.height);
        health.add_listed_problem(
            Incomplete,
            "seal_missing",
            "the archive lacks a minted root block, and so cannot serve the wallets of",
            shards.map(|chain| chain.chain),
        );
    }
    if table_lag_ms > time.max_age_ms() {
        let detail = format!(
            "the tables for light wallets are {} behind the root",
            format_duration(table_lag_ms)
        );
        health.add_problem(Incomplete, "tables_behind", detail);
    }
    let unreachable = (peer_reachability.iter()).filter(|(_, is_reachable)| !**is_reachable);
    let operator_count = peer_reachability.len() - unreachable.clone().count() + 1;
    if has_tables && operator_count < QUERY_OPERATOR_COUNT {
        health.add_listed_problem(
            Warning,
            "too_few_peers",
            "light wallets cannot query through this gateway, because it reaches no gateway of",
            unreachable.map(|(name, _)| name),
        );
    }
    if damaged_table_count > 0 {
        let detail =
            format!("{damaged_table_count} damaged tables for light wallets are not rebuilt yet");
        health.add_problem(Incomplete, "tables_damaged", detail);
    }
    if lacks_proving_key {
        let detail = "a proving key in parameters/ beside network_file cannot be opened, so new wallets need another gateway to pay";
        health.add_problem(Warning, "no_proving_key", detail);
    }
    if !has_operator_key {
        let detail = "key_file is not set, so the gateway shares the nodes' quota for unauthenticated clients";
        health.add_problem(Warning, "no_operator_key", detail);
    } else if !has_tables {
        let detail = "table_cache_bytes is 0 or followed_shards is set, so the gateway serves no light wallet";
        health.add_problem(Warning, "no_tables", detail);
    }
    health
}
