//! Makes each gateway of a generated network an operator of its own.

use std::path::Path;

use anyhow::Result;
use shardnote_api::key_file::read_key_file;
use shardnote_command::files::{create_missing_key_file, edit_toml, read_toml, write_toml};
use shardnote_gateway::GatewayConfig;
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

/// Makes `gateways`, which have not started yet, the machines of the first one's operator.
pub fn merge_operators(directory: &Path, gateways: &[Process]) -> Result<()> {
    let [first, others @ ..] = gateways else {
        return Ok(());
    };
    let get_key_path = |gateway: &Process| {
        gateway
            .get_directory(directory)
            .join(OPERATOR_KEY_FILE_NAME)
    };
    for other in others {
        std::fs::copy(get_key_path(first), get_key_path(other))?;
        edit_toml(
            &directory.join(NETWORK_FILE_NAME),
            |network: &mut Network| {
                network.operators.retain_mut(|operator| {
                    if operator.name == first.name {
                        operator.urls.push(other.api_url());
                    }
                    operator.name != other.name
                });
            },
        )?;
    }
    Ok(())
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
    for process in manifest.processes.iter().filter(|entry| entry.is_gateway()) {
        let key_path = (process.get_directory(directory)).join(OPERATOR_KEY_FILE_NAME);
        create_missing_key_file(&key_path)?;
        let config_path = process.get_config_path(directory);
        let mut config: GatewayConfig = read_toml(&config_path)?;
        config.key_file = Some(OPERATOR_KEY_FILE_NAME.into());
        write_toml(&config_path, &config)?;
        let url = Some(process.api_url()).filter(|url| network.gateways.contains(url));
        let key = OperatorKey::from_seed(&*read_key_file(&key_path)?);
        operators.push(key.to_operator(&process.name, Vec::from_iter(url)));
    }
    network.set_operators(operators)?;
    write_toml(&directory.join(NETWORK_FILE_NAME), network)
}
