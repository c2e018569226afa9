//! `shardnote audit`.

use std::{
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Args;
use indicatif::ProgressBar;
use serde_json::json;
use shardnote_audit::{AuditOptions, AuditReport, BlockSource, GatewaySource, audit_network};
use shardnote_command::{
    block_on, cancel_on_signal,
    files::read_network,
    get_unix_time_ms,
    output::{Report, print_progress},
};
use shardnote_protocol::{
    chain::ShardId, committee_tracker::CommitteeTracker, genesis::NetworkKind, network::Network,
};
use shardnote_store::FjallStore;
use tokio::runtime::Handle;

use crate::connection::Connection;
use crate::recovery::{convert_record, describe_record};

const STALL_TIMEOUT_EPOCH_COUNT: u64 = 15;

/// The arguments of `shardnote audit`.
#[derive(Args)]
pub struct AuditCommand {
    /// The network file
    #[arg(long = "network")]
    network_file: PathBuf,
    #[command(flatten)]
    settings: AuditSettings,
}

/// The optional arguments of an audit.
#[derive(Args, Default)]
pub struct AuditSettings {
    /// Audit only these shards, their zones and the root
    #[arg(long = "shard", value_delimiter = ',', value_name = "INDEXES")]
    shard_indexes: Vec<u8>,
    /// Where to keep the temporary state, mainly nullifiers [default: the system's temporary directory]
    #[arg(long = "work-dir", value_name = "DIRECTORY")]
    work_directory: Option<PathBuf>,
    /// Audit up to this Unix time in milliseconds, as for a halted network [default: now]
    #[arg(long)]
    until_ms: Option<u64>,
    #[command(flatten)]
    connection: Connection,
}

impl AuditCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        let network = read_network(&self.network_file)?;
        if network.genesis.kind == NetworkKind::Benchmark {
            print_progress(
                "warning: GEN-2: the load generator of a benchmark network can forge valid proofs",
            );
        }
        let report = block_on(cancel_on_signal(run_audit(network, self.settings)))?;
        let is_ok = report.is_ok();
        let json = json!({
            "ok": is_ok,
            "supply": report.supply,
            "transaction_count": report.transaction_count,
            "clear_total": report.clear_total,
            "covers_all_shards": report.covers_all_shards,
            "chains": report.chains,
            "violations": list_messages(&report.violations),
            "stale_chains": list_messages(&report.stale_chains),
            "recovery_records": Vec::from_iter(report.recovery_records.iter().map(convert_record)),
        });
        Ok(Report::new(json, describe_report(&report)).with_success(is_ok))
    }
}

/// Audits `network` up to the current time.
pub async fn run_audit(network: Network, settings: AuditSettings) -> Result<AuditReport> {
    let parent_directory = (settings.work_directory.clone()).unwrap_or_else(std::env::temp_dir);
    let directory = tempfile::TempDir::with_prefix_in("shardnote-audit-", &parent_directory)
        .with_context(|| format!("cannot create a directory in {parent_directory:?}"))?;
    let store = FjallStore::open(directory.path())?;
    let runtime = Handle::current();
    let task = move || audit_through_gateways(&network, &settings, &store, &runtime);
    tokio::task::spawn_blocking(task).await?
}

fn audit_through_gateways(
    network: &Network,
    settings: &AuditSettings,
    store: &FjallStore,
    runtime: &Handle,
) -> Result<AuditReport> {
    let genesis = &network.genesis;
    let committees = CommitteeTracker::new(genesis.clone(), &network.key_changes);
    let client_options = settings.connection.build_client_options()?;
    let mut gateways = Vec::new();
    for url in settings.connection.list_gateways(network) {
        match GatewaySource::new(url, &committees, &client_options, runtime) {
            Ok(gateway) => gateways.push(gateway),
            Err(error) if !settings.connection.gateways.is_empty() => return Err(error.into()),
            Err(error) => print_progress(&format!(
                "warning: skipping a gateway of the network file: {error}"
            )),
        }
    }
    let sources: Vec<_> = gateways
        .iter()
        .map(|gateway| gateway as &dyn BlockSource)
        .collect();
    let spinner = ProgressBar::new_spinner();
    let totals = [AtomicU64::new(0), AtomicU64::new(0)];
    let options = AuditOptions {
        shards: &Vec::from_iter(settings.shard_indexes.iter().copied().map(ShardId)),
        start_timestamp_ms: settings.until_ms.unwrap_or_else(get_unix_time_ms),
        covers_tips: settings.until_ms.is_none(),
        get_time_ms: &get_unix_time_ms,
        stall_timeout: Duration::from_millis(STALL_TIMEOUT_EPOCH_COUNT * genesis.timing.epoch_ms),
        report_progress: &|block_count, transaction_count| {
            let add = |total: &AtomicU64, count| total.fetch_add(count, Ordering::Relaxed) + count;
            spinner.set_message(format!(
                "verified {} blocks and {} transactions",
                add(&totals[0], block_count),
                add(&totals[1], transaction_count)
            ));
        },
    };
    let report = audit_network(&committees, &sources, store, &options);
    spinner.finish_and_clear();
    Ok(report?)
}

/// Returns the verdict and the totals as text.
pub fn describe_report(report: &AuditReport) -> String {
    let block_count: u64 = report.chains.iter().map(|chain| chain.height).sum();
    let mut lines = vec![
        format!(
            "Verified {block_count} blocks of {} chains, with {} transactions.",
            report.chains.len(),
            report.transaction_count
        ),
        format!(
            "Supply: {}, of which {} is in clear balances.",
            report.supply, report.clear_total
        ),
    ];
    let pruned_block_count: u64 = (report.chains.iter())
        .map(|chain| chain.pruned_block_count)
        .sum();
    if pruned_block_count > 0 {
        lines.push(format!(
            "{pruned_block_count} old blocks were pruned, and were checked against the chains that they cite."
        ));
    }
    lines.extend(report.recovery_records.iter().map(describe_record));
    lines.extend(list_messages(&report.violations));
    lines.extend(list_messages(&report.stale_chains));
    let verdict = match (report.is_ok(), report.covers_all_shards) {
        (true, true) => "The audit passed.",
        (true, false) => "The audit passed for the selected shards.",
        (false, _) => "The audit FAILED.",
    };
    lines.push(verdict.into());
    lines.join("\n")
}

fn list_messages(findings: &[impl ToString]) -> Vec<String> {
    findings.iter().map(ToString::to_string).collect()
}
