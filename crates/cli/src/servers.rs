//! `shardnote node` and `shardnote gateway`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use serde_json::json;
use shardnote_command::{files::read_toml, output::Report};
use shardnote_gateway::GatewayConfig;
use shardnote_node::{NodeConfig, NodeError};

/// The arguments that nodes and gateways share.
#[derive(Args)]
struct ServerArguments {
    /// The configuration file; relative paths in it start at its directory
    #[arg(long = "config")]
    config_file: PathBuf,
    /// Trust only the certificate authorities in this PEM file, unless the configuration has ca_certificate_file
    #[arg(long, value_name = "FILE", env = "SHARDNOTE_CA_CERTIFICATE")]
    ca_certificate: Option<PathBuf>,
    /// Leave the terminal's session, as the processes of a devnet do
    #[arg(long = "detach", hide = true)]
    detaches: bool,
}

/// The arguments of `shardnote node`.
#[derive(Args)]
pub struct NodeCommand {
    #[command(flatten)]
    server: ServerArguments,
    /// Declare that the key has never voted unless its chain has a block, and exit. Do this once for a new chain
    #[arg(long = "initialize")]
    initializes: bool,
}

/// The arguments of `shardnote gateway`.
#[derive(Args)]
pub struct GatewayCommand {
    #[command(flatten)]
    server: ServerArguments,
}

impl ServerArguments {
    fn detach_if_requested(&self) -> Result<()> {
        if self.detaches {
            nix::unistd::setsid()?;
        }
        Ok(())
    }
}

impl NodeCommand {
    /// Runs the node until it is killed.
    pub fn run(self) -> Result<Report> {
        self.server.detach_if_requested()?;
        let mut config = NodeConfig::load(&self.server.config_file)?;
        config.ca_certificate_file = config.ca_certificate_file.or(self.server.ca_certificate);
        if !self.initializes {
            shardnote_node::run(config)?;
            return Ok(Report::new(json!({}), ""));
        }
        let result = shardnote_node::check_network_for_blocks(&config)
            .and_then(|()| shardnote_node::load_checkpoint(&config))
            .and_then(|()| shardnote_node::initialize(&config));
        match result {
            Ok(()) => Ok(Report::new(json!({ "is_initialized": true }), "")),
            // The eighth operator of a new chain may be late, and needs no other step.
            Err(cause @ NodeError::ChainHasBlocks { .. }) => Ok(Report::new(
                json!({ "is_initialized": false }),
                cause.to_string(),
            )),
            Err(error) => Err(error.into()),
        }
    }
}

impl GatewayCommand {
    /// Runs the gateway until it is stopped.
    pub fn run(self) -> Result<Report> {
        self.server.detach_if_requested()?;
        let mut config: GatewayConfig = read_toml(&self.server.config_file)?;
        let directory = self.server.config_file.parent().unwrap_or(Path::new(""));
        let tls_paths =
            (config.tls.iter_mut()).flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        let required_paths = [&mut config.network_file, &mut config.data_directory];
        let required_paths =
            (required_paths.into_iter()).filter(|path| !path.as_os_str().is_empty());
        let optional_paths = (config.key_file.iter_mut()).chain(&mut config.ca_certificate_file);
        for path in tls_paths.chain(required_paths).chain(optional_paths) {
            *path = directory.join(&*path);
        }
        config.ca_certificate_file = config.ca_certificate_file.or(self.server.ca_certificate);
        shardnote_gateway::run(config)?;
        Ok(Report::new(json!({}), ""))
    }
}
