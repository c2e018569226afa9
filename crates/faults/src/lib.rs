//! `shardnote-bench faults`: real processes fail under load, and the history is checked.
//!
//! Every fault is injected from outside, through signals, files, a proxy or a preloaded library.
//! The `shardnote` binary has no fault hook. `docs/faults.md` describes the command.

mod actions;
mod alarms;
mod disk;
pub mod flood;
mod generator;
mod injector;
mod monitor;
mod outages;
mod proxy;
mod schedule;
mod shim;
mod targets;
mod wallets;

use std::{
    collections::BTreeMap,
    fs,
    num::NonZeroU32,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail, ensure};
use clap::{Args, value_parser};
pub use schedule::Schedule;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use shardnote_command::{
    block_on, cancel_on_signal,
    files::{edit_toml, write_toml},
    get_core_count,
    output::print_progress,
};
use shardnote_devnet::{Devnet, Process};
use shardnote_gateway::GatewayConfig;
use shardnote_load::{
    LoadOptions, LoadResult, LoadRun, Measurement,
    network::{
        BenchmarkNetwork, NetworkSettings, find_shardnote_executable, generate_benchmark_network,
        open_devnet,
    },
    workload::{SyntheticTraffic, Traffic},
};
use shardnote_node::NodeConfig;

use self::{
    actions::Testbed,
    alarms::{AlarmCauses, HealthSample},
    generator::{Topology, generate_schedule},
    injector::{FaultEvent, Injector, find_exit},
    outages::{list_unhealthy_intervals, list_violations},
    schedule::FaultKind,
    targets::TargetPool,
    wallets::FaultWallets,
};
pub use self::{
    proxy::{LinkEffect, LinkFault, Proxy},
    shim::{Field, Shim},
};

const DEFAULT_SHARD_COUNT: usize = 4;
const DEFAULT_ZONE_COUNT: usize = 2;
/// As many as a light wallet needs.
const DEFAULT_GATEWAY_COUNT: usize = shardnote_protocol::operator::QUERY_OPERATOR_COUNT;
const DEFAULT_RATE: u64 = 1000;
/// With fewer cores the default rate shrinks in proportion.
const FULL_RATE_CORE_COUNT: u64 = 32;
const DEFAULT_SECONDS: u64 = 60;
/// By default the traffic outlasts a schedule file by this long.
const TRAILING_EPOCH_COUNT: f64 = 15.0;
/// A fault without a duration outlasts the traffic by this long, so the last transfers meet it.
const SETTLEMENT_EPOCH_COUNT: u64 = 3;
/// Small, so that ranges of the history are completed and rewritten during the faults.
const RANGE_HEIGHT_COUNT: Option<NonZeroU32> = NonZeroU32::new(128);
const DRAIN_TIMEOUT_EPOCH_COUNT: u64 = 40;

/// The arguments of `shardnote-bench faults`.
#[derive(Args)]
#[command(mut_arg("shard_count", |argument| argument.help("The number of shards, from 1 to 128 [default: 4]")))]
#[command(mut_arg("zone_count", |argument| argument.help("The number of zones [default: 2]")))]
#[command(mut_arg("gateway_count", |argument| argument.help("The number of gateways; with fewer than 4, no light wallet takes part [default: 4]")))]
pub struct FaultsCommand {
    /// Seeds the schedule and the traffic
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How long the traffic lasts [default: 60, or 15 epochs longer than --schedule]
    #[arg(long, value_parser = value_parser!(u64).range(1..=86_400))]
    seconds: Option<u64>,
    /// Inject the faults of this file instead of random ones
    #[arg(long = "schedule", value_name = "FILE")]
    schedule_path: Option<PathBuf>,
    /// Transfers per second [default: 1000, or less with fewer than 32 cores]
    #[arg(long, value_parser = value_parser!(u64).range(1..=1_000_000))]
    rate: Option<u64>,
    /// Generate the network in this directory and keep its logs, data and schedule.toml
    #[arg(long, value_name = "DIRECTORY")]
    keep_directory: Option<PathBuf>,
    #[command(flatten)]
    settings: NetworkSettings,
}

/// A started network with everything that its schedule needs.
struct FaultRun {
    testbed: Testbed,
    schedule: Schedule,
    duration_ms: u64,
    /// Why the kinds that need the shim were left out of a random schedule.
    shim_error: Option<String>,
}

impl FaultsCommand {
    /// Runs the faults and returns the report.
    pub fn run(self) -> Result<Value> {
        let schedule = self
            .schedule_path
            .as_deref()
            .map(Schedule::read)
            .transpose()?;
        find_shardnote_executable()?;
        let temporary_directory = tempfile::TempDir::with_prefix("shardnote-faults-")?;
        let directory = (self.keep_directory.as_deref()).unwrap_or(temporary_directory.path());
        let mut run = self.prepare_run(directory, schedule)?;
        let _guard = run
            .testbed
            .devnet
            .create_stop_guard(self.keep_directory.is_none())?;
        block_on(cancel_on_signal(async {
            run.testbed.devnet.start().await?;
            run.inject_faults_under_load(self.seed, self.rate()).await
        }))
    }

    fn rate(&self) -> u64 {
        let core_count = FULL_RATE_CORE_COUNT.min(get_core_count() as u64);
        self.rate
            .unwrap_or(DEFAULT_RATE * core_count / FULL_RATE_CORE_COUNT)
    }

    fn prepare_run(&self, directory: &Path, schedule: Option<Schedule>) -> Result<FaultRun> {
        let shard_count = self.settings.shard_count.unwrap_or(DEFAULT_SHARD_COUNT);
        let gateway_count = self.settings.gateway_count.unwrap_or(DEFAULT_GATEWAY_COUNT);
        let settings = NetworkSettings {
            shard_count: Some(shard_count),
            zone_count: self
                .settings
                .zone_count
                .or(Some(DEFAULT_ZONE_COUNT.min(shard_count))),
            gateway_count: Some(gateway_count),
            ..self.settings.clone()
        };
        generate_benchmark_network(directory, &settings, None)?;
        let mut devnet = open_devnet(directory)?;
        devnet.reserve_ports()?;
        shorten_history_ranges(&devnet)?;
        let epoch_seconds = devnet.epoch().as_secs_f64();
        let shim = Shim::compile();
        let default_seconds = schedule.as_ref().map_or(DEFAULT_SECONDS, |schedule| {
            ((schedule.end_epoch() + TRAILING_EPOCH_COUNT) * epoch_seconds).ceil() as u64
        });
        let seconds = self.seconds.unwrap_or(default_seconds);
        let epoch_count = seconds as f64 / epoch_seconds;
        let schedule = schedule.unwrap_or_else(|| {
            let topology = Topology {
                chains: devnet.network().genesis.list_chains().collect(),
                gateway_count,
                has_shim: shim.is_ok(),
            };
            generate_schedule(self.seed, epoch_count, &topology)
        });
        ensure!(
            !schedule.faults.is_empty() && schedule.end_epoch() <= epoch_count,
            "seconds={seconds} is only {epoch_count:.1} epochs, too few for the schedule; raise --seconds"
        );
        schedule.check_selectors(&devnet)?;
        write_toml(&directory.join("schedule.toml"), &schedule)?;

        let shim_error = shim.as_ref().err().map(|error| {
            format!(
                "the faults of the preloaded library are unavailable on this machine: {error:#}"
            )
        });
        match (&shim, &shim_error, schedule.has_kind(FaultKind::needs_shim)) {
            (Ok(shim), _, true) => shim.install(&mut devnet)?,
            (_, Some(message), true) => bail!("{message}"),
            (_, Some(message), false) => print_progress(&format!("warning: {message}")),
            _ => {}
        }
        let needs_proxy = schedule.has_kind(FaultKind::needs_proxy);
        let uses_host_names = schedule.has_kind(|kind| kind == FaultKind::SilenceDns);
        let proxy = needs_proxy.then(|| Proxy::install(&devnet, uses_host_names));
        Ok(FaultRun {
            testbed: Testbed {
                devnet,
                proxy: proxy.transpose()?,
                shim: shim.ok(),
            },
            schedule,
            duration_ms: seconds * 1000,
            shim_error,
        })
    }
}

impl FaultRun {
    async fn inject_faults_under_load(&self, seed: u64, rate: u64) -> Result<Value> {
        let devnet = &self.testbed.devnet;
        let wallets = FaultWallets::create(devnet).await?;
        let traffic = Traffic::Synthetic(SyntheticTraffic::new(rate as f64, self.duration_ms));
        let options = LoadOptions {
            seed,
            drain_timeout_epoch_count: DRAIN_TIMEOUT_EPOCH_COUNT,
            follows_zones: true,
            external_wallets: wallets.list_wallets().cloned().collect(),
            ..LoadOptions::new(traffic)
        };
        let load = LoadRun::prepare(BenchmarkNetwork::open(devnet.directory())?, options).await?;
        let epoch_ms = devnet.network().genesis.timing.epoch_ms;
        let injector = Injector {
            testbed: &self.testbed,
            pool: TargetPool::new(devnet),
            wallets: &wallets,
            seed,
            start_ms: load.start_ms(),
            end_ms: load.start_ms() + self.duration_ms + SETTLEMENT_EPOCH_COUNT * epoch_ms,
        };
        // A task of its own, so that a blocking step of a fault does not delay the load.
        let (completion_sender, completion) = tokio::sync::oneshot::channel::<()>();
        let load = tokio::spawn(load.run_beside(None, completion));
        let run_faults = async {
            let _completion_sender = completion_sender;
            tokio::try_join!(
                injector.inject_faults(&self.schedule.faults),
                wallets.run_flows(devnet, seed, injector.end_ms)
            )
        };
        let record_health =
            async { Ok(monitor::record_health(devnet, || load.is_finished()).await) };
        let ((events, ()), health_samples) = tokio::try_join!(run_faults, record_health)?;
        let result = load.await??;

        let mut violations: Vec<_> = events
            .iter()
            .flat_map(|event| event.violations.clone())
            .collect();
        for process in devnet.list_processes() {
            violations.extend(find_exit(devnet, process).or(find_crash(devnet, process)?));
        }
        let wallet_reports = wallets.check_groups(devnet).await?;
        for (name, report) in &wallet_reports {
            violations
                .extend((report.violations.iter()).map(|text| format!("{name} wallets: {text}")));
        }
        print_progress("Auditing");
        let audit: AuditResult = run_shardnote(devnet, &["audit"]).await?;
        let findings = audit.violations.iter().chain(&audit.stale_chains);
        violations.extend(findings.map(|text| format!("audit: {text}")));
        let mut report = self.build_report(result, &events, health_samples, violations);
        report["wallet_flows"] = json!(wallet_reports);
        report["seed"] = seed.into();
        report["rate"] = rate.into();
        report["audited_transaction_count"] = audit.transaction_count.into();
        Ok(report)
    }

    fn build_report(
        &self,
        mut result: LoadResult,
        events: &[FaultEvent],
        health_samples: Vec<HealthSample>,
        mut violations: Vec<String>,
    ) -> Value {
        let network = self.testbed.devnet.network();
        let (genesis, gateway_count) = (&network.genesis, network.gateways.len());
        let downtimes: Vec<_> = events
            .iter()
            .flat_map(|event| event.downtimes.clone())
            .collect();
        let intervals =
            list_unhealthy_intervals(&downtimes, gateway_count, genesis.timing.epoch_ms);
        let causes = AlarmCauses {
            downtimes: &downtimes,
            refusal_times_ms: &result.history.refusal_times_ms,
            gateway_count,
            epoch_ms: genesis.timing.epoch_ms,
        };
        let health_reports = Vec::from_iter(
            (health_samples.into_iter()).map(|sample| causes.explain_sample(sample)),
        );
        let alarms = health_reports.iter().filter(|report| !report.is_healthy);
        let health_counts =
            json!({ "report_count": health_reports.len(), "alarm_count": alarms.count() });
        for report in health_reports {
            result.history.add_health_report(report);
        }
        violations.extend(list_violations(&result.history, &downtimes, gateway_count));
        let is_followed_step =
            |event: &FaultEvent| event.kind == FaultKind::SkewClock && !event.downtimes.is_empty();
        let lead_ms = result.history.max_timestamp_lead_ms;
        if lead_ms > genesis.timing.epoch_ms && !events.iter().any(is_followed_step) {
            violations.push(format!("timestamp: a block was lead_ms={lead_ms} ahead, although every clock step was brief"));
        }
        let mut counts_by_kind = BTreeMap::<_, u64>::new();
        for event in events {
            *counts_by_kind.entry(event.kind).or_default() += 1;
        }
        let outages = intervals.iter().map(|interval| {
            json!({
                "chain": interval.chain.map_or("gateways".into(), |chain| chain.to_string()),
                "start_ms": interval.start_ms.saturating_sub(result.start_ms),
                "end_ms": interval.end_ms.saturating_sub(result.start_ms),
            })
        });
        let mut report = Measurement::new(&result, &intervals).to_report();
        report["fault_count"] = events.len().into();
        report["fault_counts"] = json!(counts_by_kind);
        report["faults"] = json!(events);
        report["max_timestamp_lead_ms"] = lead_ms.into();
        report["health"] = health_counts;
        report["start_ms"] = result.start_ms.into();
        report["outages"] = outages.collect();
        report["unavailable_faults"] = json!(self.shim_error);
        report["violations"] = violations.into();
        report
    }
}

/// The result of `shardnote audit`.
#[derive(serde::Deserialize)]
struct AuditResult {
    transaction_count: u64,
    violations: Vec<String>,
    stale_chains: Vec<String>,
}

fn shorten_history_ranges(devnet: &Devnet) -> Result<()> {
    for process in devnet.list_processes() {
        let path = process.get_config_path(devnet.directory());
        if process.is_gateway() {
            edit_toml(&path, |config: &mut GatewayConfig| {
                config.range_height_count = RANGE_HEIGHT_COUNT
            })?;
        } else {
            edit_toml(&path, |config: &mut NodeConfig| {
                config.range_height_count = RANGE_HEIGHT_COUNT
            })?;
        }
    }
    Ok(())
}

/// Returns a violation if the log of `process` shows a panic, or a restart by its supervisor.
fn find_crash(devnet: &Devnet, process: &Process) -> Result<Option<String>> {
    let log = fs::read(process.get_log_path(devnet.directory()))?;
    let log = String::from_utf8_lossy(&log);
    let restart_text = format!("{} ended with ", process.name);
    let crash =
        (log.lines()).find(|line| line.contains("panicked") || line.contains(&restart_text));
    Ok(crash.map(|line| format!("exit: the log of {} has: {line}", process.name)))
}

/// Runs a `shardnote` command on the network file, and returns its JSON output.
async fn run_shardnote<T: DeserializeOwned>(devnet: &Devnet, arguments: &[&str]) -> Result<T> {
    let output = tokio::process::Command::new(devnet.executable())
        .args(arguments)
        .args(["--json", "--network"])
        .arg(devnet.network_file())
        .kill_on_drop(true)
        .output()
        .await?;
    serde_json::from_slice(&output.stdout).map_err(|_| {
        anyhow::anyhow!(
            "`shardnote` with arguments={arguments:?} failed: {}",
            String::from_utf8_lossy(&output.stderr)
        )
    })
}
