//! Gives the gateway processes of a generated network their operators' keys and each other's URLs.

use std::path::Path;

use anyhow::Result;
use shardnote_api::key_file::read_key_file;
use shardnote_command::files::{create_missing_key_file, edit_toml, write_toml};
use shardnote_gateway::{GatewayConfig, GatewayRole};
use shardnote_protocol::{network::Network, operator::OperatorKey};

use crate::{
    Devnet,
    layout::{Manifest, NETWORK_FILE_NAME, OPERATOR_KEY_FILE_NAME, Process},
};

impl Devnet {
    /// Registers the gateways of a devnet whose network file has no operators. It does so only
    /// while all processes are on this machine and stopped, because they read that file once.
    pub fn register_missing_operators(&mut self) -> Result<()> {
        let is_stopped = self.list_stopped_processes()?.len() == self.manifest.processes.len();
        if is_stopped && self.network.operators.is_empty() {
            register_operators(&self.directory, &self.manifest, &mut self.network)?;
        }
        Ok(())
    }
}

/// Creates each missing gateway key, lists the operators in `network` and writes the network file.
///
/// A call that was interrupted can be repeated, because it keeps existing keys and writes the
/// network file last.
pub(crate) fn register_operators(
    directory: &Path,
    manifest: &Manifest,
    network: &mut Network,
) -> Result<()> {
    let mut operators = Vec::new();
    let gateways = Vec::from_iter(manifest.processes.iter().filter(|entry| entry.is_gateway()));
    for processes in
        gateways.chunk_by(|first, second| first.get_operator_name() == second.get_operator_name())
    {
        let get_key_path =
            |process: &Process| (process.get_directory(directory)).join(OPERATOR_KEY_FILE_NAME);
        let list_urls = |role| {
            let processes = processes
                .iter()
                .filter(|process| process.gateway_role() == Some(role));
            Vec::from_iter(processes.map(|process| process.api_url()))
        };
        let key_path = get_key_path(processes[0]);
        create_missing_key_file(&key_path)?;
        for process in processes {
            if !get_key_path(process).exists() {
                std::fs::copy(&key_path, get_key_path(process))?;
            }
            edit_toml(
                &process.get_config_path(directory),
                |config: &mut GatewayConfig| {
                    config.key_file = Some(OPERATOR_KEY_FILE_NAME.into());
                    if matches!(config.role, GatewayRole::Serving | GatewayRole::Sync) {
                        config.ingest_urls = list_urls(GatewayRole::Ingest);
                    }
                    if config.role == GatewayRole::Serving {
                        config.sync_urls = list_urls(GatewayRole::Sync);
                    }
                },
            )?;
        }
        let urls = (processes.iter().map(|process| process.api_url()))
            .filter(|url| network.gateways.contains(url));
        let key = OperatorKey::from_seed(&*read_key_file(&key_path)?);
        operators.push(key.to_operator(processes[0].get_operator_name(), urls.collect()));
    }
    network.set_operators(operators)?;
    write_toml(&directory.join(NETWORK_FILE_NAME), network)
}
