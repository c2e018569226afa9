//! `shardnote node` and `shardnote gateway`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use serde_json::json;
use shardnote_gateway::GatewayConfig;
use shardnote_node::NodeConfig;

use crate::{files::read_toml, output::Report};

/// The arguments of `shardnote node`.
#[derive(Args)]
pub struct NodeCommand {
    /// The configuration file; relative paths in it start at its directory
    #[arg(long = "config")]
    config_file: PathBuf,
    /// Declare that the key has never voted, and exit. Do this once for a new network
    #[arg(long = "initialize")]
    initializes: bool,
}

/// The arguments of `shardnote gateway`.
#[derive(Args)]
pub struct GatewayCommand {
    /// The configuration file; relative paths in it start at its directory
    #[arg(long = "config")]
    config_file: PathBuf,
}

impl NodeCommand {
    /// Runs the node until it is killed.
    pub fn run(self) -> Result<Report> {
        let config = NodeConfig::load(&self.config_file)?;
        if self.initializes {
            shardnote_node::initialize(&config)?;
        } else {
            shardnote_node::run(config)?;
        }
        Ok(Report::new(json!({}), ""))
    }
}

impl GatewayCommand {
    /// Runs the gateway until it is stopped.
    pub fn run(self) -> Result<Report> {
        let mut config: GatewayConfig = read_toml(&self.config_file)?;
        let directory = self.config_file.parent().unwrap_or(Path::new(""));
        let tls_paths =
            (config.tls.iter_mut()).flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        for path in tls_paths.chain([&mut config.network_file, &mut config.data_directory]) {
            *path = directory.join(&*path);
        }
        shardnote_gateway::run(config)?;
        Ok(Report::new(json!({}), ""))
    }
}
