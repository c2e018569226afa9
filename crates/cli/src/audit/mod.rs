//! `shardnote audit`.

mod monitor;

use std::{
    fs::{File, TryLockError},
    net::SocketAddr,
    ops::ControlFlow,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail};
use clap::Args;
use indicatif::ProgressBar;
use serde_json::json;
use shardnote_audit::{
    AuditError, AuditOptions, AuditReport, BlockSource, GatewaySource, ReportObserver,
    audit_network, follow_network,
};
use shardnote_command::{
    block_on, cancel_on_signal,
    files::{create_empty_directory, read_network},
    get_unix_time_ms,
    output::{Report, print_progress},
    wait_for_signal,
};
use shardnote_protocol::{
    chain::ShardId,
    committee_tracker::CommitteeTracker,
    genesis::{Genesis, GenesisParameters, NetworkKind},
    network::Network,
};
use shardnote_store::FjallStore;
use tempfile::TempDir;
use tokio::{net::TcpListener, runtime::Handle};

use self::monitor::AuditMonitor;
use crate::connection::Connection;
use crate::recovery::{convert_record, describe_record};

/// While following, a silent gateway delays a block by this long, unless requests go through a proxy.
const FOLLOW_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const STORE_DIRECTORY_NAME: &str = "audit-store";
const LOCK_FILE_NAME: &str = "audit.lock";
const STALL_TIMEOUT_EPOCH_COUNT: u64 = 15;

/// The arguments of `shardnote audit`.
#[derive(Args)]
pub struct AuditCommand {
    /// The network file
    #[arg(long = "network")]
    network_file: PathBuf,
    /// Verify each new block until SIGINT or SIGTERM. Without --listen, also end at the first violation
    #[arg(long = "follow", conflicts_with = "until_ms")]
    follows: bool,
    /// Serve /metrics, the probes and `status --audit` on this address, such as 127.0.0.1:7190
    #[arg(long = "listen", value_name = "ADDRESS", requires = "follows")]
    listen_address: Option<SocketAddr>,
    #[command(flatten)]
    settings: AuditSettings,
}

/// The optional arguments of an audit.
#[derive(Args, Default)]
pub struct AuditSettings {
    /// Audit only these shards, their zones and the root
    #[arg(long = "shard", value_delimiter = ',', value_name = "INDEXES")]
    shard_indexes: Vec<u8>,
    /// Keep the verified state here, and resume from it
    #[arg(
        long = "state-dir",
        value_name = "DIRECTORY",
        conflicts_with = "work_directory"
    )]
    state_directory: Option<PathBuf>,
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
        let report = match self.follows {
            true => block_on(run_follower(network, self.settings, self.listen_address))?,
            false => block_on(cancel_on_signal(run_audit(network, self.settings)))?,
        };
        let is_ok = report.is_ok();
        let json = json!({
            "ok": is_ok,
            "supply": report.supply,
            "transaction_count": report.transaction_count,
            "new_transaction_count": report.new_transaction_count,
            "clear_total": report.clear_total,
            "covers_all_shards": report.covers_all_shards,
            "chains": report.chains,
            "violations": list_messages(&report.violations),
            "stale_chains": list_messages(&report.stale_chains),
            "recovery_records": Vec::from_iter(report.recovery_records.iter().map(|applied| convert_record(&applied.record, Some(applied.base_timestamp_ms)))),
        });
        Ok(Report::new(json, describe_report(&report)).with_success(is_ok))
    }
}

/// The directory of an audit's store, which this process owns until the value is dropped.
enum StateDirectory {
    Temporary(TempDir),
    Persistent { path: PathBuf, _lock: File },
}

impl StateDirectory {
    fn open(settings: &AuditSettings) -> Result<Self> {
        let Some(directory) = &settings.state_directory else {
            let parent = (settings.work_directory.clone()).unwrap_or_else(std::env::temp_dir);
            let directory = TempDir::with_prefix_in("shardnote-audit-", &parent)
                .with_context(|| format!("cannot create a directory in {parent:?}"))?;
            return Ok(Self::Temporary(directory));
        };
        create_empty_directory(
            directory,
            &[STORE_DIRECTORY_NAME, LOCK_FILE_NAME, "lost+found"],
        )?;
        let lock_path = directory.join(LOCK_FILE_NAME);
        let lock =
            File::create(&lock_path).with_context(|| format!("cannot write {lock_path:?}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another audit uses state_directory={directory:?}")
            }
            result => result.with_context(|| format!("cannot lock {lock_path:?}"))?,
        }
        let path = directory.join(STORE_DIRECTORY_NAME);
        Ok(Self::Persistent { path, _lock: lock })
    }

    fn path(&self) -> &Path {
        match self {
            Self::Temporary(directory) => directory.path(),
            Self::Persistent { path, .. } => path,
        }
    }

    fn open_store(&self) -> Result<FjallStore> {
        let path = self.path();
        FjallStore::open(path).with_context(|| {
            format!("cannot open the audit's store in {path:?}; if it is damaged, delete it to audit from the genesis")
        })
    }
}

/// Audits `network` up to the current time.
pub async fn run_audit(network: Network, settings: AuditSettings) -> Result<AuditReport> {
    let directory = StateDirectory::open(&settings)?;
    let (store, runtime) = (directory.open_store()?, Handle::current());
    let task = move || audit_through_gateways(&network, &settings, &store, &runtime, None);
    tokio::task::spawn_blocking(task).await?
}

/// Audits each new block of `network`, and returns the last report.
async fn run_follower(
    network: Network,
    settings: AuditSettings,
    listen_address: Option<SocketAddr>,
) -> Result<AuditReport> {
    let directory = StateDirectory::open(&settings)?;
    let monitor = Arc::new(AuditMonitor::default());
    if let Some(address) = listen_address {
        let listener = (TcpListener::bind(address).await)
            .with_context(|| format!("cannot listen on address={address}"))?;
        tokio::spawn(
            monitor
                .clone()
                .serve_health(listener, *network.genesis.id()),
        );
    }
    let is_interrupted = Arc::new(AtomicBool::new(false));
    let signal_flag = is_interrupted.clone();
    tokio::spawn(async move {
        if wait_for_signal().await.is_ok() {
            signal_flag.store(true, Ordering::Relaxed);
        }
    });
    let mut observe_report = move |report: &AuditReport| {
        monitor.record_report(report);
        // Without metrics, only the exit status can raise an alarm.
        let has_failed = listen_address.is_none() && !report.violations.is_empty();
        match has_failed || is_interrupted.load(Ordering::Relaxed) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    };
    let (store, runtime) = (directory.open_store()?, Handle::current());
    let task = move || {
        audit_through_gateways(
            &network,
            &settings,
            &store,
            &runtime,
            Some(&mut observe_report),
        )
    };
    tokio::task::spawn_blocking(task).await?
}

/// Resumes without each configuration of `network` that a restore has undone.
fn audit_through_gateways(
    network: &Network,
    settings: &AuditSettings,
    store: &FjallStore,
    runtime: &Handle,
    mut observer: Option<ReportObserver<'_>>,
) -> Result<AuditReport> {
    let mut first_undone_number = u64::MAX;
    loop {
        let genesis = Genesis::try_from(GenesisParameters::clone(&network.genesis))?;
        let configurations = network.genesis.list_configurations();
        genesis.restore_configurations(
            configurations.take_while(|configuration| configuration.number < first_undone_number),
        )?;
        let committees = CommitteeTracker::new(Arc::new(genesis), &network.key_changes);
        let observer = (observer.as_mut()).map(|observer| &mut **observer as ReportObserver<'_>);
        let result =
            audit_with_committees(network, &committees, settings, store, runtime, observer);
        match result.as_ref().err().and_then(anyhow::Error::downcast_ref) {
            Some(&AuditError::UndoneConfiguration { number }) => {
                tracing::warn!(
                    number,
                    "a restore has undone a known configuration, so the audit resumes without it"
                );
                first_undone_number = first_undone_number.min(number);
            }
            _ => return result,
        }
    }
}

fn audit_with_committees(
    network: &Network,
    committees: &CommitteeTracker,
    settings: &AuditSettings,
    store: &FjallStore,
    runtime: &Handle,
    observer: Option<ReportObserver<'_>>,
) -> Result<AuditReport> {
    let genesis = &network.genesis;
    let connection = &settings.connection;
    let client_options = match observer {
        Some(_) => connection.build_options_with_timeout(FOLLOW_REQUEST_TIMEOUT)?,
        None => connection.build_client_options()?,
    };
    let gateways = connection.connect_to_gateways(network, |url| {
        GatewaySource::new(url, committees, &client_options, runtime)
    })?;
    let sources: Vec<_> = gateways
        .iter()
        .map(|gateway| gateway as &dyn BlockSource)
        .collect();
    let spinner = match observer {
        Some(_) => ProgressBar::hidden(),
        None => ProgressBar::new_spinner(),
    };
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
    let report = match observer {
        Some(observer) => follow_network(committees, &sources, store, &options, observer),
        None => audit_network(committees, &sources, store, &options),
    };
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
    if report.new_transaction_count < report.transaction_count {
        let new_count = report.new_transaction_count;
        lines.push(format!(
            "This run verified {new_count} of the transactions, and earlier runs the others."
        ));
    }
    let pruned_block_count: u64 = (report.chains.iter())
        .map(|chain| chain.pruned_block_count)
        .sum();
    if pruned_block_count > 0 {
        lines.push(format!(
            "{pruned_block_count} old blocks were pruned, and were checked against the chains that they cite."
        ));
    }
    lines.extend(
        report
            .recovery_records
            .iter()
            .map(|applied| describe_record(&applied.record, Some(applied.base_timestamp_ms))),
    );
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
