//! `shardnote-bench network faults`: one host's share of a fault schedule.
//!
//! Every host runs the same command, and derives the same plan from the network's directory.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use shardnote_command::{block_on, cancel_on_signal, get_unix_time_ms};
use shardnote_devnet::{Devnet, Process};
use shardnote_protocol::chain::ChainId;

use super::BenchmarkNetwork;

/// A slow host is paused for the first `SLOW_PAUSE_MS` of every `SLOW_PERIOD_MS`.
const SLOW_PAUSE_MS: u64 = 100;
const SLOW_PERIOD_MS: u64 = 200;

/// The arguments of `shardnote-bench network faults`. Periods are in seconds from `--start-at`.
#[derive(Args)]
pub struct FaultArguments {
    /// The generated directory
    #[arg(long = "dir")]
    directory: PathBuf,
    /// The site of the host list that fails; no slow host is in it
    #[arg(long, value_name = "SITE")]
    lost_site: Option<String>,
    /// Pause one host of every zone for 100 of every 200 ms
    #[arg(long = "slow", value_name = "START:END", value_parser = parse_period)]
    slow_period_ms: Option<Range<u64>>,
    /// Pause all processes of --lost-site, so that the others see it as cut off
    #[arg(long = "silence", value_name = "START:END", value_parser = parse_period, requires = "lost_site")]
    silent_period_ms: Option<Range<u64>>,
    /// This host's name in the host list [default: only print the plan]
    #[arg(long, requires_all = ["data_directory", "start_at"])]
    host: Option<String>,
    /// That of `network start`
    #[arg(long, requires = "host")]
    data_directory: Option<PathBuf>,
    /// That of `load`, in seconds since the Unix epoch
    #[arg(long, value_name = "SECONDS", requires = "host")]
    start_at: Option<u32>,
}

/// Resumes the host's processes when it is dropped.
struct Pause<'a>(&'a Devnet);

fn parse_period(text: &str) -> Result<Range<u64>> {
    let (start, end) = text.split_once(':').context("expected START:END")?;
    let (start, end): (u32, u32) = (start.parse()?, end.parse()?);
    ensure!(start < end, "start={start} is not before end={end}");
    Ok(u64::from(start) * 1000..u64::from(end) * 1000)
}

/// Returns hosts outside `lost_hosts`, of which every zone has exactly one and no committee has two.
fn select_slow_hosts<'a>(
    processes: &'a [Process],
    lost_hosts: &BTreeSet<&str>,
) -> Result<BTreeSet<&'a str>> {
    let mut chains_by_host = BTreeMap::<&str, BTreeSet<ChainId>>::new();
    for process in processes {
        (chains_by_host.entry(&process.host).or_default()).extend(process.chain());
    }
    chains_by_host.retain(|host, _| !lost_hosts.contains(host));
    let (mut slow_hosts, mut slow_chains) = (BTreeSet::new(), BTreeSet::new());
    for zone in processes.iter().filter_map(Process::chain) {
        if !matches!(zone, ChainId::Zone(_)) || slow_chains.contains(&zone) {
            continue;
        }
        let (host, chains) = (chains_by_host.iter())
            .find(|(_, chains)| chains.contains(&zone) && chains.is_disjoint(&slow_chains))
            .with_context(|| format!("every remaining host of {zone} shares a committee with another slow host; list a multiple of 10 node hosts"))?;
        slow_hosts.insert(*host);
        slow_chains.extend(chains);
    }
    Ok(slow_hosts)
}

async fn sleep_until(time_ms: u64) {
    tokio::time::sleep(Duration::from_millis(
        time_ms.saturating_sub(get_unix_time_ms()),
    ))
    .await;
}

impl<'a> Pause<'a> {
    fn begin(devnet: &'a Devnet) -> Result<Self> {
        let pause = Self(devnet);
        (devnet.list_processes())
            .try_for_each(|process| devnet.signal_process(process, Signal::SIGSTOP))?;
        Ok(pause)
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        for process in self.0.list_processes() {
            if let Err(error) = self.0.signal_process(process, Signal::SIGCONT) {
                tracing::error!(%error, "a process stays paused");
            }
        }
    }
}

impl FaultArguments {
    /// Returns the plan, after this host's last fault has ended.
    pub(super) fn run(self) -> Result<Value> {
        let network = BenchmarkNetwork::open(&self.directory)?;
        let mut lost_hosts = BTreeSet::new();
        if let Some(site) = &self.lost_site {
            let hosts = network.sites.get(site);
            let hosts = hosts.with_context(|| format!("the host list has no site={site}"))?;
            lost_hosts.extend(hosts.iter().map(String::as_str));
        }
        let slow_hosts = match self.slow_period_ms {
            Some(_) => select_slow_hosts(&network.processes, &lost_hosts)?,
            None => BTreeSet::new(),
        };
        let mut report = json!({ "lost_hosts": lost_hosts, "slow_hosts": slow_hosts });
        let (Some(host), Some(data_directory), Some(start_seconds)) =
            (self.host.as_deref(), &self.data_directory, self.start_at)
        else {
            return Ok(report);
        };
        let mut pauses_ms =
            Vec::from_iter(self.silent_period_ms.filter(|_| lost_hosts.contains(host)));
        if let Some(period_ms) = self.slow_period_ms.filter(|_| slow_hosts.contains(host)) {
            // Hosts that are slow for unrelated reasons do not pause in step.
            let first_ms = period_ms.start + rand::random_range(0..SLOW_PERIOD_MS - SLOW_PAUSE_MS);
            let starts_ms = (first_ms..period_ms.end).step_by(SLOW_PERIOD_MS as usize);
            pauses_ms.extend(starts_ms.map(|start_ms| start_ms..start_ms + SLOW_PAUSE_MS));
        }
        let devnet = Devnet::open(data_directory)?.with_host(host)?;
        let start_ms = u64::from(start_seconds) * 1000;
        report["paused_ms"] = block_on(cancel_on_signal(async {
            let mut paused_ms = 0;
            for pause_ms in pauses_ms {
                sleep_until(start_ms + pause_ms.start).await;
                let (_pause, paused_at) = (Pause::begin(&devnet)?, std::time::Instant::now());
                sleep_until(start_ms + pause_ms.end).await;
                paused_ms += paused_at.elapsed().as_millis() as u64;
            }
            Ok(paused_ms.into())
        }))?;
        Ok(report)
    }
}

#[cfg(test)]
mod tests {
    use shardnote_devnet::Member;
    use shardnote_protocol::{
        chain::{ShardId, ZoneId},
        signature::SigningKey,
    };

    use super::*;

    /// The root, 2 zones and 4 shards, assigned to `host_count` hosts in turn.
    fn place_nodes(host_count: usize) -> Vec<Process> {
        let zones = (0..2).map(|index| ChainId::Zone(ZoneId(index)));
        let shards = (0..4).map(|index| ChainId::Shard(ShardId(index)));
        let chains = [ChainId::Root].into_iter().chain(zones).chain(shards);
        let public_key = SigningKey::from_seed(&[0; 32]).public_key();
        let members = chains.flat_map(|chain| {
            (0..10).map(move |signer_index| Member {
                chain,
                signer_index,
                public_key,
            })
        });
        let create_process = |(index, member)| {
            let process = json!({"name": "", "host": format!("h{:02}", index % host_count), "port": 1, "member": member});
            serde_json::from_value(process).unwrap()
        };
        members.enumerate().map(create_process).collect()
    }

    #[test]
    fn every_zone_gets_one_slow_host_outside_the_lost_site() {
        let lost_hosts = BTreeSet::from(["h00", "h10", "h11", "h20"]);
        for (host_count, expected) in [
            (10, &["h01"][..]),
            (20, &["h01", "h12"]),
            (30, &["h12", "h21"]),
        ] {
            let processes = place_nodes(host_count);
            let hosts = select_slow_hosts(&processes, &lost_hosts).unwrap();
            assert_eq!(Vec::from_iter(hosts), expected);
        }
    }
}
