//! `shardnote status`: the certified progress of every chain, and which servers answer.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use futures::{StreamExt, TryFutureExt, future::join_all, stream};
use serde::Serialize;
use serde_json::json;
use shardnote_api::{NodeMode, NodeStatus};
use shardnote_command::{
    block_on,
    files::read_network,
    get_unix_time_ms,
    output::Report,
    probe::{STATUS_CONCURRENCY, fetch_network_status, fetch_node_status},
};
use shardnote_protocol::{
    chain::ChainId, compact::NetworkStatus, genesis::COMMITTEE_SIZE, network::Network,
};

use crate::connection::Connection;

/// A healthy shard is reported, and reports its mint, within this many epochs.
const MAX_HEALTHY_AGE_EPOCH_COUNT: u64 = 5;

/// The arguments of `shardnote status`.
#[derive(Args)]
pub struct StatusCommand {
    /// The network file
    #[arg(long = "network")]
    network_file: PathBuf,
    /// Also ask every node, which needs access to the nodes' API ports
    #[arg(long = "nodes")]
    asks_nodes: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct ChainRow {
    chain: ChainId,
    /// The root's height, or the newest shard height that the root has certified.
    height: Option<u64>,
    age_ms: Option<u64>,
    mint_lag_ms: Option<u64>,
    voting_node_count: Option<usize>,
}

impl StatusCommand {
    /// Runs the command. It fails unless the root and all shards are making progress.
    pub fn run(self) -> Result<Report> {
        let network = read_network(&self.network_file)?;
        block_on(self.report_status(&network))
    }

    async fn report_status(&self, network: &Network) -> Result<Report> {
        let (urls, options) = (
            self.connection.list_gateways(network),
            self.connection.build_client_options()?,
        );
        // Ages are measured when each answer arrives, so they exclude another gateway's timeout.
        let requests = urls.iter().map(|url| {
            fetch_network_status(network, url, options.clone())
                .map_ok(|status| (status, get_unix_time_ms()))
        });
        let answers = join_all(requests).await;
        let newest = answers.iter().flatten();
        let newest = newest.max_by_key(|(status, _)| status.proof.header.height);
        let mut rows: Vec<_> = (network.genesis.list_chains())
            .map(|chain| build_chain_row(chain, newest))
            .collect();
        if self.asks_nodes {
            count_voting_nodes(network, &mut rows).await;
        }
        let max_age_ms = MAX_HEALTHY_AGE_EPOCH_COUNT * network.genesis.timing.epoch_ms;
        let mut durations = rows.iter().flat_map(|row| [row.age_ms, row.mint_lag_ms]);
        let is_healthy =
            newest.is_some() && durations.all(|duration_ms| duration_ms <= Some(max_age_ms));

        let mut text = format!("Network {}\n\n", network.genesis.id());
        text += &format_chain_table(&rows);
        let mut gateways = Vec::new();
        for (url, answer) in urls.iter().zip(&answers) {
            let epoch = answer
                .as_ref()
                .map(|(status, _)| status.proof.header.height);
            let error = epoch.err().map(ToString::to_string);
            text += &match epoch {
                Ok(epoch) => format!("\nGateway {url}: epoch {epoch}"),
                Err(error) => format!("\nGateway {url}: {error}"),
            };
            gateways.push(json!({ "url": url, "epoch": epoch.ok(), "error": error }));
        }
        let mut voting_node_counts = rows.iter().filter_map(|row| row.voting_node_count);
        let is_degraded = voting_node_counts.any(|count| count < COMMITTEE_SIZE);
        text += match is_healthy {
            true if is_degraded => {
                "\n\nThe network is degraded: all chains advance, but some nodes do not vote."
            }
            true => "\n\nThe network is healthy.",
            false => "\n\nThe network is NOT healthy: a chain is behind, or no gateway is current.",
        };
        let json = json!({
            "ok": is_healthy,
            "network_id": network.genesis.id(),
            "chains": rows,
            "gateways": gateways,
        });
        Ok(Report::new(json, text).with_success(is_healthy))
    }
}

/// `answer` is a gateway's status and the Unix time in milliseconds at which it arrived.
fn build_chain_row(chain: ChainId, answer: Option<&(NetworkStatus, u64)>) -> ChainRow {
    let received_at_ms = answer.map_or(0, |(_, received_at_ms)| *received_at_ms);
    let progress = answer.and_then(|(status, _)| {
        let header = &status.proof.header;
        match chain {
            ChainId::Root => Some((header.height, header.context.timestamp_ms, None)),
            ChainId::Zone(_) => None,
            ChainId::Shard(shard) => {
                let shard = status.shards.get(usize::from(shard.0))?;
                let lag_ms = shard.get_mint_lag_ms(header.seal()?.active_time_ms);
                Some((shard.height, shard.timestamp_ms, Some(lag_ms)))
            }
        }
    });
    ChainRow {
        chain,
        height: progress.map(|(height, ..)| height),
        age_ms: progress.map(|(_, timestamp_ms, _)| received_at_ms.saturating_sub(timestamp_ms)),
        mint_lag_ms: progress.and_then(|(.., lag_ms)| lag_ms),
        voting_node_count: None,
    }
}

async fn count_voting_nodes(network: &Network, rows: &mut [ChainRow]) {
    let statuses: Vec<_> = stream::iter(&network.nodes)
        .map(|node| fetch_node_status(network, &node.api_url))
        .buffer_unordered(STATUS_CONCURRENCY)
        .collect()
        .await;
    for row in rows {
        let is_voter =
            |status: &&NodeStatus| status.chain == row.chain && status.mode == NodeMode::Voting;
        row.voting_node_count = Some(statuses.iter().flatten().filter(is_voter).count());
    }
}

fn format_chain_table(rows: &[ChainRow]) -> String {
    let format_row = |cells: [&str; 5]| {
        let [chain, height, age, lag, voters] = cells;
        format!("{chain:<10}{height:>10}{age:>10}{lag:>10}{voters:>8}\n")
    };
    let format_seconds = |duration_ms: u64| format!("{:.1} s", duration_ms as f64 / 1000.0);
    let mut text = format_row(["CHAIN", "HEIGHT", "AGE", "MINT LAG", "VOTING"]);
    for row in rows {
        let cells = [
            Some(row.chain.to_string()),
            row.height.map(|height| height.to_string()),
            row.age_ms.map(format_seconds),
            row.mint_lag_ms.map(format_seconds),
            (row.voting_node_count).map(|count| format!("{count}/{COMMITTEE_SIZE}")),
        ];
        if cells[1..].iter().any(Option::is_some) {
            text += &format_row(cells.each_ref().map(|cell| cell.as_deref().unwrap_or("-")));
        }
    }
    text
}
