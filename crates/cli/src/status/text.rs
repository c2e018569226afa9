//! The text form of `shardnote status`.

use std::collections::BTreeMap;

use shardnote_health::{MemberHealth, Problem};
use shardnote_protocol::genesis::COMMITTEE_SIZE;

use super::{ChainRow, NodeRow, Status};

pub(super) fn format_status(status: &Status) -> String {
    let mut text = format!("Network {}\n\n", status.network_id);
    text += &format_chain_table(&status.chains, &status.nodes);
    for gateway in &status.gateways {
        let url = &gateway.url;
        text += &match (&gateway.error, gateway.epoch) {
            (Some(error), _) => format!("\nGateway {url}: {error}"),
            (None, epoch) => format!("\nGateway {url}: epoch {}", epoch.unwrap_or_default()),
        };
        text += &format_problems(&gateway.health.problems);
    }
    for row in &status.audits {
        let progress = (row.audit.as_ref().zip(row.lag_ms)).map(|(audit, lag_ms)| {
            let scope = if audit.covers_all_shards {
                "all shards"
            } else {
                "some shards"
            };
            let (count, lag) = (audit.transaction_count, format_seconds(lag_ms));
            format!("{count} transactions of {scope} are verified, up to {lag} ago")
        });
        let state = progress.or(row.error.clone()).unwrap_or_default();
        text += &format!("\nAudit {}: {state}", row.url);
    }
    let mut node_counts = BTreeMap::<_, usize>::new();
    for version in status.nodes.iter().filter_map(|node| node.version) {
        *node_counts.entry(version.to_string()).or_default() += 1;
    }
    for (version, node_count) in node_counts {
        text += &format!("\nNodes with release {version}: {node_count}");
    }
    text += &format_node_problems(&status.nodes);
    if let Some(age_ms) = status.evidence_age_ms {
        let age = format_seconds(age_ms);
        text += &format!("\nEach advancing chain has shown a block of the last {age}.");
    }
    text += &format!("\n\n{}.", status.summary.text);
    text + &format_problems(&status.problems)
}

/// Returns lines for each node that is not ready or has a problem.
pub(super) fn format_node_problems(nodes: &[NodeRow]) -> String {
    let format_node = |node: &NodeRow| {
        let readiness = if node.member.is_ready {
            "ready"
        } else {
            "not ready"
        };
        let (state, problems) = (
            node.error.as_deref().unwrap_or(readiness),
            format_problems(&node.problems),
        );
        format!("\nNode {} at {}: {state}{problems}", node.name, node.url)
    };
    (nodes
        .iter()
        .filter(|node| !node.member.is_ready || !node.problems.is_empty()))
    .map(format_node)
    .collect()
}

fn format_seconds(duration_ms: u64) -> String {
    format!("{:.1} s", duration_ms as f64 / 1000.0)
}

fn format_problems(problems: &[Problem]) -> String {
    (problems
        .iter()
        .map(|problem| format!("\n  {}: {}", problem.code, problem.detail)))
    .collect()
}

fn format_chain_table(rows: &[ChainRow], nodes: &[NodeRow]) -> String {
    let format_row = |cells: [&str; 8]| {
        let [chain, height, age, lag, voting, ready, stop, wipe] = cells;
        let progress = format!("{chain:<10}{height:>10}{age:>10}{lag:>10}");
        match nodes.is_empty() {
            true => format!("{progress}\n"),
            false => format!("{progress}{voting:>8}{ready:>7}  {stop:<12}  {wipe}\n"),
        }
    };
    let format_count = |count| format!("{count}/{COMMITTEE_SIZE}");
    let mut text = format_row([
        "CHAIN",
        "HEIGHT",
        "AGE",
        "MINT LAG",
        "VOTING",
        "READY",
        "SAFE TO STOP",
        "SAFE TO WIPE",
    ]);
    for row in rows {
        let list_seats = |is_safe: fn(MemberHealth) -> bool| {
            let members = nodes.iter().filter(|node| node.chain == row.chain);
            let indexes: Vec<_> = (members.enumerate().filter(|(_, node)| is_safe(node.member)))
                .map(|(index, _)| index.to_string())
                .collect();
            row.voting_node_count.map(|_| match indexes.len() {
                0 => "none".into(),
                COMMITTEE_SIZE => "any one".into(),
                _ => indexes.join(","),
            })
        };
        let cells = [
            Some(row.chain.to_string()),
            row.height.map(|height| height.to_string()),
            row.age_ms.map(format_seconds),
            row.mint_lag_ms.map(format_seconds),
            row.voting_node_count.map(format_count),
            row.ready_node_count.map(format_count),
            list_seats(|member| member.is_safe_to_stop),
            list_seats(|member| member.is_safe_to_wipe),
        ];
        if cells[1..].iter().any(Option::is_some) {
            text += &format_row(cells.each_ref().map(|cell| cell.as_deref().unwrap_or("-")));
        }
    }
    text
}
