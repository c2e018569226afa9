//! `shardnote fleet`: the files that run and monitor the processes of a network file.

mod kubernetes;
mod process;
mod prometheus;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::{Value, json};
use shardnote_command::{
    files::{create_directory, create_empty_directory, read_network, write_bytes},
    output::Report,
};
use shardnote_devnet::NETWORK_FILE_NAME;
use shardnote_protocol::peer_address::Host;

use self::process::{Process, list_processes};
use crate::{genesis::independence::fold_name, systemd::Unit};

/// The arguments of `shardnote fleet`.
#[derive(Args)]
pub struct FleetCommand {
    /// The network file
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// The new directory for the generated files
    #[arg(long = "output-dir", value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// Only the nodes and gateways on these hosts of the network file [default: all]
    #[arg(long = "host", value_name = "HOSTS", value_delimiter = ',')]
    hosts: Vec<String>,
    /// The host of your continuous audit
    #[arg(long, value_name = "HOST", default_value = "localhost", value_parser = parse_host)]
    audit_host: String,
    /// The host of your backup
    #[arg(long, value_name = "HOST", default_value = "localhost", value_parser = parse_host)]
    backup_host: String,
    /// The parent of each process's directory on its host
    #[arg(
        long = "dir",
        value_name = "DIRECTORY",
        default_value = "/var/lib/shardnote"
    )]
    state_directory: PathBuf,
    /// The PEM file on each host of the gateways' private certificate authority, if they have one
    #[arg(long, value_name = "FILE", env = "SHARDNOTE_CA_CERTIFICATE")]
    ca_certificate: Option<PathBuf>,
    /// The program in the systemd units
    #[arg(long, value_name = "FILE", default_value = "/usr/local/bin/shardnote")]
    executable: PathBuf,
    /// The system account in the systemd units
    #[arg(long, default_value = "shardnote")]
    user: String,
    /// The container image in the Kubernetes manifests
    #[arg(long, default_value = concat!("shardnote:", env!("CARGO_PKG_VERSION")))]
    image: String,
}

/// By their paths within the output directory.
type Files = Vec<(String, String)>;

fn parse_host(text: &str) -> Result<String> {
    text.parse::<Host>()?;
    Ok(text.to_owned())
}

impl FleetCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        let network = read_network(&self.network_file)?;
        for path in [&self.state_directory, &self.executable]
            .into_iter()
            .chain(&self.ca_certificate)
        {
            ensure!(
                path.is_absolute(),
                "path={path:?} is used on other hosts, so it must be absolute"
            );
        }
        let all_processes = list_processes(&network, &self)?;
        let is_on_host = |process: &Process, host: &String| fold_name(host) == process.host;
        for host in &self.hosts {
            let is_known = all_processes
                .iter()
                .any(|process| is_on_host(process, host));
            ensure!(
                is_known,
                "the network file has no node or gateway on host={host:?}"
            );
        }
        let processes = Vec::from_iter(all_processes.iter().filter(|process| {
            let is_selected = self.hosts.iter().any(|host| is_on_host(process, host));
            self.hosts.is_empty() || is_selected || !process.role.is_public()
        }));

        let network_text = network.to_toml();
        let mut files = prometheus::generate_files(&processes, &all_processes);
        files.extend(kubernetes::generate_files(&self, &processes, &network_text));
        for process in &processes {
            files.extend(self.generate_host_files(process)?);
        }
        files.push((NETWORK_FILE_NAME.to_owned(), network_text));
        create_empty_directory(&self.output_directory, &[])?;
        for (name, contents) in files {
            let path = self.output_directory.join(name);
            create_directory(path.parent().unwrap_or(Path::new("")))?;
            write_bytes(&path, contents.as_bytes())?;
        }

        let rows = processes.iter().map(|process| {
            json!({ "name": process.name, "host": process.host, "public_key": process.public_key })
        });
        let lines = processes.iter().map(|process| {
            let key = process.public_key.map(|key| format!("{key:?}"));
            format!(
                "{:<24} {:<28} {}\n",
                process.name,
                process.host,
                key.unwrap_or_default()
            )
        });
        let text = format!(
            "{}\nWrote {:?}.",
            String::from_iter(lines),
            self.output_directory
        );
        Ok(Report::new(
            json!({ "processes": Vec::from_iter(rows) }),
            text,
        ))
    }

    /// Returns the systemd unit and the configuration of `process`.
    fn generate_host_files(&self, process: &Process) -> Result<Files> {
        let unit = Unit {
            user: &self.user,
            executable: &self.executable,
            arguments: &process.list_arguments(process.listen_ip),
            directory: &process.directory,
            lowest_port: process.ports.iter().copied().min().unwrap_or(u16::MAX),
        };
        let (host, name) = (&process.host, &process.name);
        let mut files = vec![(
            format!("hosts/{host}/{}", unit.get_file_name()?),
            unit.format_text()?,
        )];
        let config_path = format!("hosts/{host}/{name}/{}", process.role.get_config_name());
        files.extend(process.config.clone().map(|config| (config_path, config)));
        Ok(files)
    }
}

fn format_json(value: &Value) -> String {
    format!("{value:#}\n")
}
