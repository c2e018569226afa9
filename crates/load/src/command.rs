//! `shardnote-bench load` and `shardnote-bench merge`.

use std::{fs, path::PathBuf, str::FromStr};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, value_parser};
use serde_json::Value;
use shardnote_checker::UnhealthyInterval;
use shardnote_command::{
    block_on, cancel_on_signal, output::print_progress, raise_open_file_limit,
};
use shardnote_protocol::{amount::Amount, chain::ChainId};

use super::{LoadOptions, LoadResult, LoadRun, Measurement};
use crate::{
    affinity::CoreAssignment,
    member_path::{LEAD_IN_MS, LEAD_OUT_MS},
    network::{
        BenchmarkNetwork, NetworkSettings, find_shardnote_executable, generate_benchmark_network,
        open_devnet,
    },
    sqlite::disable_memory_statistics,
    workload::{MAX_MEMBER_INDEX, SyntheticTraffic, Trace, Traffic},
};

/// The gateway operators of a new network with light wallets.
const LIGHT_WALLET_OPERATOR_COUNT: usize = 5;
const MAX_RATE: u64 = 1_000_000;
const MAX_SECONDS: u64 = 24 * 60 * 60;

/// The arguments of `shardnote-bench load`.
#[derive(Args)]
pub struct LoadCommand {
    /// Transfers per second of the whole network; a trace has its own
    #[arg(long, required_unless_present_any = ["trace", "member_rate"], value_parser = value_parser!(u64).range(1..=MAX_RATE))]
    rate: Option<u64>,
    /// Of --rate, which defaults to it, the transfers per second that light wallets pay and wait for; only their proofs are simulated
    #[arg(long, value_name = "RATE", conflicts_with_all = ["trace", "balances"], value_parser = value_parser!(u64).range(1..=MAX_RATE))]
    member_rate: Option<u64>,
    /// The percentage of --member-rate that production wallets make. Storeless wallets make the rest: they send the same calls, but verify and store nothing
    #[arg(long, value_name = "PERCENT", requires = "member_rate", default_value_t = 100.0, value_parser = parse_percent)]
    production_percent: f64,
    /// The pairs of light wallets of the whole network that pay invoices as `shardnote wallet` processes, with real proofs
    #[arg(long = "wallet-pairs", value_name = "N", conflicts_with_all = ["trace", "balances"], value_parser = value_parser!(u16).range(1..=1024))]
    wallet_pair_count: Option<u16>,
    /// How long the traffic lasts; later rows of a trace are left out
    #[arg(long, required_unless_present = "trace", value_parser = value_parser!(u64).range(1..=MAX_SECONDS))]
    seconds: Option<u64>,
    /// Replay a CSV file of offset_ms,sender,recipient,amount
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// The senders' opening notes, as a CSV file of member,opening_balance
    #[arg(
        long,
        value_name = "FILE",
        requires = "trace",
        conflicts_with = "part_count"
    )]
    balances: Option<PathBuf>,
    /// The number of members [default: 40000000]
    #[arg(long = "members", value_name = "N", conflicts_with = "trace", value_parser = value_parser!(u64).range(1..=MAX_MEMBER_INDEX))]
    member_count: Option<u64>,
    /// The percentage of transfers whose payee is on another shard [default: 40]
    #[arg(long, conflicts_with = "trace", value_parser = value_parser!(u8).range(0..=100))]
    cross_shard_percent: Option<u8>,
    /// Give shard 0 this many transfers per second; the other shards share --rate equally
    #[arg(long, value_name = "RATE", conflicts_with = "trace", value_parser = value_parser!(u32).range(1..=MAX_RATE as i64))]
    hot_shard_rate: Option<u32>,
    /// A planned outage with its recovery, in seconds from the first transfer, such as shard-3:30:55 or all:30:55; settlement time is not checked for the transfers that it affects. With none:30:55 every committee stays healthy, and only the figures of light wallets are split
    #[arg(long = "outage", value_name = "CHAIN:START:END")]
    outages: Vec<Outage>,
    /// Let one employer pay this many wages after a quarter of the run
    #[arg(long = "payroll", value_name = "ROWS", default_value_t = 0, conflicts_with = "trace", value_parser = value_parser!(u32).range(0..=10_000_000))]
    payroll_row_count: u32,
    /// The scan wallets that pay each other with real proofs [default: 2 in part 0, if a gateway follows every chain and there is no light wallet]
    #[arg(long = "wallets", value_name = "N", value_parser = value_parser!(u8).range(0..=64))]
    wallet_count: Option<u8>,
    /// The delay before a simulated proof is submitted [default: that of the real prover on 4 cores]
    #[arg(long, value_parser = value_parser!(u64).range(0..=60_000))]
    proving_delay_ms: Option<u64>,
    /// Seeds the traffic [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Also write the measurement to this file, for `merge`
    #[arg(long = "output", value_name = "FILE")]
    output_path: Option<PathBuf>,
    /// Generate the network in this directory and keep its logs and data [default: a temporary one]
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "network_directory")]
    keep_directory: Option<PathBuf>,
    /// Drive the running network that was generated in this directory
    #[arg(
        long,
        value_name = "DIRECTORY",
        conflicts_with = "network_settings",
        help_heading = "Running network"
    )]
    network_directory: Option<PathBuf>,
    /// The number of generators that share the run: at most the shard count, or 2 to 8 times that
    #[arg(long = "parts", value_name = "N", requires_all = ["network_directory", "part_index", "start_at", "output_path"], help_heading = "Running network")]
    part_count: Option<usize>,
    /// This generator pays from the shards that equal this index modulo --parts, or modulo the shard count if that is less
    #[arg(
        long = "part",
        value_name = "INDEX",
        requires = "part_count",
        help_heading = "Running network"
    )]
    part_index: Option<usize>,
    /// When the first transfer is due, in seconds since the Unix epoch
    #[arg(long, value_name = "SECONDS", help_heading = "Running network")]
    start_at: Option<u32>,
    #[command(flatten)]
    settings: NetworkSettings,
    #[command(flatten)]
    cores: CoreAssignment,
}

/// The arguments of `shardnote-bench merge`.
#[derive(Args)]
pub struct MergeCommand {
    /// The --output file of each part
    #[arg(required = true, value_name = "FILE")]
    paths: Vec<PathBuf>,
}

#[derive(Clone, Copy)]
struct Outage {
    chains: UnhealthyChains,
    start_seconds: u32,
    end_seconds: u32,
}

#[derive(Clone, Copy)]
enum UnhealthyChains {
    None,
    One(ChainId),
    All,
}

impl FromStr for Outage {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [chain, start, end] = text.split(':').collect::<Vec<_>>()[..] else {
            bail!("expected CHAIN:START:END");
        };
        let (start_seconds, end_seconds) = (start.parse()?, end.parse()?);
        ensure!(
            start_seconds < end_seconds,
            "start={start} is not before end={end}"
        );
        Ok(Self {
            chains: match chain {
                "none" => UnhealthyChains::None,
                "all" => UnhealthyChains::All,
                _ => UnhealthyChains::One(chain.parse()?),
            },
            start_seconds,
            end_seconds,
        })
    }
}

fn parse_percent(text: &str) -> Result<f64> {
    let percent = text.parse()?;
    ensure!(
        (0.0..=100.0).contains(&percent),
        "expected a number from 0 to 100"
    );
    Ok(percent)
}

impl LoadCommand {
    /// Runs the load and returns the report.
    pub fn run(self) -> Result<Value> {
        let traffic = self.create_traffic()?;
        let write_output = |text: &str| match &self.output_path {
            Some(path) => fs::write(path, text).with_context(|| format!("cannot write {path:?}")),
            None => Ok(()),
        };
        // An unwritable path must not cost a whole run.
        write_output("")?;
        raise_open_file_limit();
        disable_memory_statistics();
        let mut result = match &self.network_directory {
            Some(directory) => {
                let network = BenchmarkNetwork::open(directory)?;
                let options = self.create_options(traffic, &network);
                self.cores.move_generator()?;
                block_on(cancel_on_signal(async {
                    LoadRun::prepare(network, options).await?.run(None).await
                }))?
            }
            None => self.run_on_new_network(traffic)?,
        };
        let mut intervals = Vec::new();
        for outage in &self.outages {
            let offsets_ms =
                u64::from(outage.start_seconds) * 1000..u64::from(outage.end_seconds) * 1000;
            result.member_path.add_outage(offsets_ms.clone());
            intervals.push(UnhealthyInterval {
                chain: match outage.chains {
                    UnhealthyChains::None => continue,
                    UnhealthyChains::One(chain) => Some(chain),
                    UnhealthyChains::All => None,
                },
                start_ms: result.start_ms + offsets_ms.start,
                end_ms: result.start_ms + offsets_ms.end,
            });
        }
        let measurement = Measurement::new(&result, &intervals);
        write_output(&serde_json::to_string(&measurement)?)?;
        Ok(measurement.to_report())
    }

    fn has_light_wallets(&self) -> bool {
        self.member_rate.is_some() || self.wallet_pair_count.is_some()
    }

    fn create_traffic(&self) -> Result<Traffic> {
        let duration_ms = self.seconds.unwrap_or(MAX_SECONDS) * 1000;
        let Some(path) = &self.trace else {
            let member_rate = self.member_rate.unwrap_or(0);
            let rate = self.rate.unwrap_or(member_rate);
            ensure!(
                member_rate <= rate,
                "member_rate={member_rate} is more than rate={rate}, of which it is a part"
            );
            let defaults = SyntheticTraffic::new(rate as f64, duration_ms);
            return Ok(Traffic::Synthetic(SyntheticTraffic {
                member_transfers_per_second: member_rate as f64,
                production_share: self.production_percent / 100.0,
                lead_in_ms: self.member_rate.map_or(0, |_| LEAD_IN_MS),
                lead_out_ms: self.member_rate.map_or(0, |_| LEAD_OUT_MS),
                hot_shard_transfers_per_second: self.hot_shard_rate.map(f64::from),
                member_count: self.member_count.unwrap_or(defaults.member_count),
                cross_shard_share: (self.cross_shard_percent)
                    .map_or(defaults.cross_shard_share, |percent| {
                        f64::from(percent) / 100.0
                    }),
                ..defaults
            }));
        };
        let mut trace = Trace::read(path, self.balances.as_deref())?;
        let row_count = trace.rows.len();
        trace.rows.retain(|row| row.offset_ms <= duration_ms);
        ensure!(
            !trace.rows.is_empty(),
            "{path:?} has no row up to offset_ms={duration_ms}"
        );
        print_progress(&format!(
            "Replaying {} of {row_count} rows",
            trace.rows.len()
        ));
        Ok(Traffic::Trace(trace))
    }

    fn create_options(&self, traffic: Traffic, network: &BenchmarkNetwork) -> LoadOptions {
        let defaults = LoadOptions::new(traffic);
        let part_index = self.part_index.unwrap_or(0);
        let has_wallets =
            part_index == 0 && !network.network.gateways.is_empty() && !self.has_light_wallets();
        let default_wallet_count = if has_wallets {
            defaults.wallet_count
        } else {
            0
        };
        LoadOptions {
            seed: self.seed.unwrap_or_else(rand::random),
            part_index,
            part_count: self.part_count.unwrap_or(1),
            is_network_new: self.network_directory.is_none(),
            start_ms: self.start_at.map(|seconds| u64::from(seconds) * 1000),
            proving_delay_ms: self.proving_delay_ms,
            wallet_count: self.wallet_count.map_or(default_wallet_count, usize::from),
            wallet_pair_count: self.wallet_pair_count.map_or(0, usize::from),
            payroll_row_count: if part_index == 0 {
                self.payroll_row_count as usize
            } else {
                0
            },
            follows_statuses: true,
            ..defaults
        }
    }

    fn run_on_new_network(&self, traffic: Traffic) -> Result<LoadResult> {
        find_shardnote_executable()?;
        let temporary_directory = tempfile::Builder::new()
            .prefix("shardnote-load-")
            .tempdir()?;
        let directory = (self.keep_directory.as_deref()).unwrap_or(temporary_directory.path());
        let settings = NetworkSettings {
            gateway_count: (self.settings.gateway_count).or(self
                .has_light_wallets()
                .then_some(LIGHT_WALLET_OPERATOR_COUNT)),
            has_tls: self.settings.has_tls || self.has_light_wallets(),
            // A balances file leaves nothing for fees.
            fee: (self.settings.fee).or(self.balances.as_ref().map(|_| Amount(0))),
            ..self.settings.clone()
        };
        generate_benchmark_network(directory, &settings, None)?;
        let mut devnet = open_devnet(directory)?;
        let _guard = devnet.create_stop_guard(self.keep_directory.is_none())?;
        print_progress(&format!(
            "Starting {} processes",
            devnet.list_processes().count()
        ));
        block_on(cancel_on_signal(self.cores.start_devnet(&mut devnet)))?;
        self.cores.move_generator()?;
        block_on(cancel_on_signal(async {
            let network = BenchmarkNetwork::open(directory)?;
            let options = self.create_options(traffic, &network);
            LoadRun::prepare(network, options)
                .await?
                .run(Some(&devnet))
                .await
        }))
    }
}

impl MergeCommand {
    /// Merges the files and returns the report.
    pub fn run(self) -> Result<Value> {
        let mut total: Option<Measurement> = None;
        for path in &self.paths {
            let mut add_file = || {
                let part = Measurement::from_json(&fs::read_to_string(path)?)?;
                match &mut total {
                    Some(total) => total.add_part(part)?,
                    None => total = Some(part),
                }
                anyhow::Ok(())
            };
            add_file().with_context(|| format!("cannot merge {path:?}"))?;
        }
        let total = total.context("there is no file to merge")?;
        total.check_is_complete()?;
        Ok(total.to_report())
    }
}
