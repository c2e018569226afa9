//! The CPU time of local processes, by role.

use std::{collections::BTreeMap, time::Instant};

use nix::{
    sys::resource::{UsageWho, getrusage},
    time::ClockId,
    unistd::{Pid, getpid},
};
use shardnote_devnet::Devnet;
use shardnote_protocol::chain::ChainId;

/// The CPU time so far of this process and of a network's running processes.
pub(crate) struct CpuSample {
    time: Instant,
    seconds: BTreeMap<(&'static str, Pid), f64>,
}

/// Returns the highest resident size that this process has had.
pub(crate) fn read_peak_memory_bytes() -> u64 {
    getrusage(UsageWho::RUSAGE_SELF).map_or(0, |usage| usage.max_rss() as u64 * 1024)
}

pub(crate) fn read_cpu_seconds(pid: Pid) -> Option<f64> {
    let time = ClockId::pid_cpu_clock_id(pid).ok()?.now().ok()?;
    Some(std::time::Duration::from(time).as_secs_f64())
}

impl CpuSample {
    pub fn take(devnet: Option<&Devnet>) -> Self {
        let processes = devnet.into_iter().flat_map(|devnet| {
            devnet.list_processes().filter_map(|process| {
                let role = match process.chain() {
                    Some(ChainId::Shard(_)) => "shard_nodes",
                    Some(ChainId::Zone(_)) => "zone_nodes",
                    Some(ChainId::Root) => "root_nodes",
                    None => "gateways",
                };
                Some((role, devnet.get_pid(process).ok()??))
            })
        });
        let seconds = (processes.chain([("generator", getpid())]))
            .filter_map(|(role, pid)| Some(((role, pid), read_cpu_seconds(pid)?)));
        Self {
            time: Instant::now(),
            seconds: seconds.collect(),
        }
    }

    /// Returns the mean number of busy cores of each role since `earlier`.
    pub fn compute_core_counts(&self, earlier: &Self) -> BTreeMap<String, f64> {
        let elapsed_seconds = (self.time - earlier.time).as_secs_f64();
        let mut core_counts = BTreeMap::new();
        for (key, seconds) in &self.seconds {
            let earlier_seconds = earlier.seconds.get(key).unwrap_or(&0.0);
            *core_counts.entry(key.0.to_owned()).or_default() +=
                (seconds - earlier_seconds) / elapsed_seconds;
        }
        core_counts
    }
}
