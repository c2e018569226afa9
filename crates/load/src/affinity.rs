//! Puts the nodes, the gateways and the generator of one machine on separate cores.

use std::{fs, str::FromStr};

use anyhow::{Context, Result, ensure};
use clap::Args;
use nix::{
    errno::Errno,
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};
use shardnote_command::get_unix_time_ms;
use shardnote_devnet::{Devnet, Process};

/// Selects the calling thread.
const CURRENT_THREAD: Pid = Pid::from_raw(0);

/// The cores of each role. A role without any keeps those of the command.
#[derive(Args, Clone, Default)]
#[command(next_help_heading = "Cores")]
pub(crate) struct CoreAssignment {
    /// The cores of the nodes, such as 0-7,12. Of n such options, node i uses number i modulo n
    #[arg(long, value_name = "LIST", conflicts_with = "network_directory")]
    node_cores: Vec<CoreList>,
    /// The cores of the gateways. Of n such options, gateway process i uses number i modulo n
    #[arg(long, value_name = "LIST", conflicts_with = "network_directory")]
    gateway_cores: Vec<CoreList>,
    /// The cores of the generator, with its checker and wallets
    #[arg(long, value_name = "LIST")]
    generator_cores: Option<CoreList>,
}

#[derive(Clone, Copy)]
struct CoreList(CpuSet);

impl FromStr for CoreList {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (mut cores, allowed_cores) = (CpuSet::new(), sched_getaffinity(CURRENT_THREAD)?);
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last): (usize, usize) = (first.parse()?, last.parse()?);
            ensure!(first <= last, "range={range} is empty");
            for core in first..=last {
                let is_allowed = allowed_cores.is_set(core).unwrap_or(false);
                ensure!(is_allowed, "this process may not run on core={core}");
                cores.set(core)?;
            }
        }
        Ok(Self(cores))
    }
}

impl CoreAssignment {
    /// Starts all processes of `devnet`. Each inherits its cores, so it sizes its thread pools by them.
    pub async fn start_devnet(&self, devnet: &mut Devnet) -> Result<()> {
        if self.node_cores.is_empty() && self.gateway_cores.is_empty() {
            return devnet.start().await;
        }
        let start_ms = get_unix_time_ms();
        devnet.reserve_ports()?;
        let own_cores = sched_getaffinity(CURRENT_THREAD)?;
        let (gateways, nodes): (Vec<_>, Vec<_>) =
            (devnet.list_processes()).partition(|process| process.is_gateway());
        for (processes, lists) in [(nodes, &self.node_cores), (gateways, &self.gateway_cores)] {
            let mut lists = lists.iter().cycle();
            for process in processes {
                let cores = lists.next().map_or(own_cores, |list| list.0);
                sched_setaffinity(CURRENT_THREAD, &cores)?;
                let result = devnet.start_process(process);
                sched_setaffinity(CURRENT_THREAD, &own_cores)?;
                result?;
            }
        }
        let processes: Vec<Process> = devnet.list_processes().cloned().collect();
        for process in &processes {
            devnet.wait_until_answering(process).await?;
        }
        devnet.wait_until_ready(&processes, start_ms).await
    }

    /// Moves every thread of this process to the generator's cores.
    pub fn move_generator(&self) -> Result<()> {
        let Some(CoreList(cores)) = &self.generator_cores else {
            return Ok(());
        };
        for entry in fs::read_dir("/proc/self/task")? {
            let thread = Pid::from_raw(entry?.file_name().to_string_lossy().parse()?);
            match sched_setaffinity(thread, cores) {
                Ok(()) | Err(Errno::ESRCH) => {}
                Err(error) => return Err(error).context("cannot apply --generator-cores"),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_names_only_cores_that_the_process_may_use() {
        let allowed_cores = sched_getaffinity(CURRENT_THREAD).unwrap();
        let core = (0..)
            .find(|core| allowed_cores.is_set(*core).unwrap())
            .unwrap();
        let list: CoreList = format!("{core}-{core},{core}").parse().unwrap();
        assert!(list.0.is_set(core).unwrap() && !list.0.is_set(core + 1).unwrap());
        for (text, expected) in [
            ("3-2", "empty"),
            ("99999", "core=99999"),
            ("1-", "empty string"),
        ] {
            let error = text.parse::<CoreList>().err().unwrap();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
