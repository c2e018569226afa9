//! `shardnote-bench network`.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use rayon::prelude::*;
use serde_json::{Value, json};
use shardnote_command::block_on;
use shardnote_devnet::{
    CA_CERTIFICATE_FILE_NAME, Devnet, MANIFEST_FILE_NAME, Manifest, NETWORK_FILE_NAME, Process,
};
use shardnote_ledger::list_checkpoint_entries;
use shardnote_node::{NodeConfig, load_checkpoint, open_store};
use shardnote_proof::{KEY_DIRECTORY_NAME, get_key_path};
use shardnote_protocol::{chain::ChainId, genesis::Genesis, transaction::Shape};

use super::{
    Hosts, NetworkSettings, faults::FaultArguments, generate_benchmark_network, open_devnet,
};
use crate::{metrics_client::MetricsClient, node_metrics::MetricsSnapshot};

/// The arguments that a host list replaces.
const LOOPBACK_ARGUMENTS: [&str; 4] =
    ["gateway_count", "serving_count", "copy_count", "sync_count"];

/// The subcommands of `shardnote-bench network`. None of them contacts another host's shell.
#[derive(Subcommand)]
pub enum NetworkCommand {
    /// Write a network's directory, which every host then needs a copy of
    Generate {
        /// The new directory
        #[arg(long = "dir")]
        directory: PathBuf,
        /// Lines of "HOST [node|gateway|shard-gateway|serving|ingest|sync] [operator=INDEX] [site=NAME]" [default: this machine]
        #[arg(long = "hosts", value_name = "FILE", conflicts_with_all = LOOPBACK_ARGUMENTS)]
        hosts_path: Option<PathBuf>,
        /// The first of the consecutive ports on the hosts, 2 for each process
        // Clap waives `requires` beside an argument that conflicts with the required one.
        #[arg(long, default_value_t = 7000, requires = "hosts_path", conflicts_with_all = LOOPBACK_ARGUMENTS)]
        base_port: u16,
        #[command(flatten)]
        settings: NetworkSettings,
    },
    /// Start the stopped processes of one host, and return once they answer
    Start {
        /// The generated directory, which is only read
        #[arg(long = "dir")]
        directory: PathBuf,
        /// This host's name in the host list
        #[arg(long)]
        host: String,
        /// Receives this host's keys, configurations, logs and data; `shardnote devnet` manages it
        #[arg(long)]
        data_directory: PathBuf,
        /// This host replaces a lost one: its nodes catch up before they vote
        #[arg(long)]
        rejoin: bool,
        /// Lay out the checkpoint like a store of many years, with compactions into its bottom level due
        #[arg(long, conflicts_with = "rejoin")]
        aged: bool,
    },
    /// Run one host's share of a fault schedule: a lost site, and a slow host in every zone
    Faults(FaultArguments),
    /// Show how long each stage of a transfer and of a consensus step takes, from the nodes' metrics
    Stages {
        /// The directory of a running network or devnet
        #[arg(long = "dir")]
        directory: PathBuf,
        /// Observe the next SECONDS [default: the time since each node's start]
        #[arg(long)]
        seconds: Option<u32>,
    },
}

impl NetworkCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Value> {
        match self {
            Self::Generate {
                directory,
                hosts_path,
                base_port,
                settings,
            } => {
                let hosts = hosts_path.map(|path| {
                    let read_hosts = || Hosts::parse(&fs::read_to_string(&path)?, base_port);
                    read_hosts().with_context(|| format!("cannot use the host list {path:?}"))
                });
                generate_benchmark_network(&directory, &settings, hosts.transpose()?.as_ref())?;
                let devnet = Devnet::open(&directory)?;
                Ok(json!({
                    "network_id": devnet.network().genesis.id(),
                    "process_count": devnet.list_processes().count(),
                }))
            }
            Self::Start {
                directory,
                host,
                data_directory,
                rejoin,
                aged,
            } => {
                let template = Devnet::open(&directory)?.with_host(&host)?;
                if !Manifest::exists_in(&data_directory) {
                    install_host(&template, &data_directory, rejoin, aged).with_context(|| {
                        format!("cannot fill data_directory={data_directory:?}")
                    })?;
                }
                let mut devnet = open_devnet(&data_directory)?.with_host(&host)?;
                ensure!(
                    devnet.network().genesis == template.network().genesis,
                    "data_directory={data_directory:?} belongs to another network; use an empty or new one"
                );
                let started = block_on(devnet.start_stopped_processes())?;
                let names: Vec<_> = started.iter().map(|process| &process.name).collect();
                Ok(json!({ "started": names }))
            }
            Self::Faults(arguments) => arguments.run(),
            Self::Stages { directory, seconds } => block_on(async {
                let (processes, client) = (
                    Manifest::read(&directory)?.processes,
                    MetricsClient::new(None)?,
                );
                let mut earlier = MetricsSnapshot::default();
                if let Some(seconds) = seconds {
                    earlier = MetricsSnapshot::fetch(&client, &processes).await;
                    tokio::time::sleep(Duration::from_secs(seconds.into())).await;
                }
                let tiers = MetricsSnapshot::fetch(&client, &processes)
                    .await
                    .describe_since(&earlier);
                ensure!(
                    tiers != json!({}),
                    "no node of directory={directory:?} answers"
                );
                Ok(tiers)
            }),
        }
    }
}

/// Copies the files of the host's processes, durably, loads their genesis checkpoints, and copies the
/// manifest last. A node without its
/// log does not assume that it has never voted.
fn install_host(
    template: &Devnet,
    data_directory: &Path,
    is_rejoin: bool,
    is_aged: bool,
) -> Result<()> {
    let directory = template.directory();
    for process in template.list_processes() {
        fs::create_dir_all(process.get_data_directory(data_directory))?;
        let process_directory = process.get_directory(Path::new(""));
        for entry in fs::read_dir(directory.join(&process_directory))? {
            let path = process_directory.join(entry?.file_name());
            if !(is_rejoin && path.extension().is_some_and(|extension| extension == "wal")) {
                copy_file(directory, data_directory, &path)?;
            }
        }
    }
    if template.list_processes().any(Process::is_gateway) {
        let paths = Shape::ALL.map(|shape| get_key_path(KEY_DIRECTORY_NAME.as_ref(), shape));
        for path in paths.iter().filter(|path| directory.join(path).exists()) {
            copy_file(directory, data_directory, path)?;
        }
    }
    if directory.join(CA_CERTIFICATE_FILE_NAME).exists() {
        copy_file(
            directory,
            data_directory,
            Path::new(CA_CERTIFICATE_FILE_NAME),
        )?;
    }
    copy_file(directory, data_directory, Path::new(NETWORK_FILE_NAME))?;
    let nodes = template
        .list_processes()
        .filter(|process| !process.is_gateway() && !is_rejoin);
    nodes
        .collect::<Vec<_>>()
        .into_par_iter()
        .try_for_each(|node| {
            let config = NodeConfig::load(&node.get_config_path(data_directory))?;
            if let Some(member) = node.member.as_ref().filter(|_| is_aged) {
                load_aged_checkpoint(&template.network().genesis, member.chain, &config)?;
            }
            anyhow::Ok(load_checkpoint(&config)?)
        })?;
    copy_file(directory, data_directory, Path::new(MANIFEST_FILE_NAME))
}

fn load_aged_checkpoint(genesis: &Genesis, chain: ChainId, config: &NodeConfig) -> Result<()> {
    let ChainId::Shard(shard) = chain else {
        return Ok(());
    };
    let checkpoint = genesis
        .get_shard(shard)
        .and_then(|shard| shard.checkpoint.as_ref());
    let checkpoint = checkpoint.context("--aged needs a network with --checkpoint-nullifiers")?;
    let store = open_store(&config.data_directory)?;
    ensure!(
        store.list_state_levels().concat().is_empty(),
        "an earlier load was interrupted; use an empty or new data directory"
    );
    let mut entries = list_checkpoint_entries(genesis, chain);
    Ok(store.ingest_aged_state(checkpoint.nullifier_count.into(), &mut entries)?)
}

/// The copy is private to its owner, whatever the transfer to this host did to the mode.
fn copy_file(source_directory: &Path, directory: &Path, relative_path: &Path) -> Result<()> {
    use std::os::unix::fs::PermissionsExt;
    let path = directory.join(relative_path);
    let parent = path.parent().expect("the path ends in a file name");
    fs::create_dir_all(parent)?;
    fs::copy(source_directory.join(relative_path), &path)?;
    fs::set_permissions(&path, fs::Permissions::from_mode(0o600))?;
    File::open(&path)?.sync_all()?;
    Ok(File::open(parent)?.sync_all()?)
}
