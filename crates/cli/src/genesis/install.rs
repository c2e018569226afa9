//! Writes the directory of one node or gateway on its operator's machine.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{self, PathBuf},
};

use anyhow::Result;
use clap::Args;
use serde_json::json;
use shardnote_api::{ClientOptions, TlsFiles, key_file::read_key_file};
use shardnote_command::{
    files::{create_empty_directory, write_bytes, write_secret, write_toml},
    get_core_count,
    output::Report,
};
use shardnote_devnet::NETWORK_FILE_NAME;
use shardnote_gateway::GatewayConfig;
use shardnote_node::NodeConfig;
use shardnote_protocol::{chain::ChainId, signature::SigningKey};
use zeroize::Zeroizing;

use super::descriptor::Descriptor;
use crate::systemd::{Argument, Unit};

pub(crate) const KEY_FILE_NAME: &str = "node.key";
pub(crate) const DATA_DIRECTORY_NAME: &str = "data";

/// Where a process lives and who runs it.
#[derive(Args)]
struct Installation {
    /// The new directory of the process. Its name is also that of the systemd unit
    #[arg(long = "dir")]
    directory: PathBuf,
    /// The system account in the systemd unit
    #[arg(long, default_value = "shardnote")]
    user: String,
    /// The PEM file of the private certificate authority of the gateways, if they have one
    #[arg(long, value_name = "FILE", env = "SHARDNOTE_CA_CERTIFICATE")]
    ca_certificate: Option<PathBuf>,
}

/// The arguments of `shardnote genesis init-node`.
#[derive(Args)]
pub struct InitNode {
    #[command(flatten)]
    installation: Installation,
    /// The operator's name, the same for all of its nodes
    #[arg(long)]
    operator: String,
    /// The node's chain: root, zone-N or shard-N
    #[arg(long)]
    chain: ChainId,
    /// The name or address under which nodes and gateways reach this machine
    #[arg(long)]
    host: String,
    /// The data centre or other place that can fail as a whole. All operators there must use one name
    #[arg(long)]
    site: Option<String>,
    /// The port for other nodes
    #[arg(long, default_value_t = 7100)]
    peer_port: u16,
    /// The port for gateways and monitoring
    #[arg(long, default_value_t = 7101)]
    api_port: u16,
    /// The local address of both ports [default: all interfaces, or the host if it is loopback]
    #[arg(long)]
    listen_ip: Option<IpAddr>,
}

/// The arguments of `shardnote genesis init-gateway`.
#[derive(Args)]
pub struct InitGateway {
    #[command(flatten)]
    installation: Installation,
    /// The address for wallets
    #[arg(long = "listen", default_value = "0.0.0.0:7443")]
    listen_address: SocketAddr,
    /// The TLS certificate chain, as PEM
    #[arg(long)]
    certificate_file: PathBuf,
    /// The TLS private key, as PEM
    #[arg(long)]
    key_file: PathBuf,
    /// The key file from `init-operator`. Without one, the gateway has no share of its own on nodes
    #[arg(long)]
    operator_key_file: Option<PathBuf>,
}

impl InitNode {
    pub(super) fn run(self) -> Result<Report> {
        let seed = Zeroizing::new(rand::random::<[u8; 32]>());
        let listen_ip = self.listen_ip.unwrap_or(select_listen_ip(&self.host));
        let descriptor = Descriptor::new(
            &SigningKey::from_seed(&seed),
            self.operator,
            self.chain,
            self.host,
            self.site,
            [self.peer_port, self.api_port],
        )?;
        let config = NodeConfig {
            range_height_count: None,
            ca_certificate_file: self.installation.resolve_ca_certificate_file()?,
            network_file: NETWORK_FILE_NAME.into(),
            key_file: KEY_FILE_NAME.into(),
            data_directory: DATA_DIRECTORY_NAME.into(),
            peer_listen_address: (listen_ip, self.peer_port).into(),
            api_listen_address: (listen_ip, self.api_port).into(),
            worker_thread_count: get_core_count(),
            allow_benchmark_network: false,
        };
        let unit_path =
            self.installation
                .write_files("node", &config, self.peer_port.min(self.api_port))?;
        let directory = &self.installation.directory;
        write_secret(
            &directory.join(KEY_FILE_NAME),
            &Zeroizing::new(hex::encode(seed.as_slice())),
        )?;
        let descriptor_path = directory.join(format!(
            "{}-{}.descriptor.toml",
            self.chain,
            hex::encode(&descriptor.public_key.0[..4])
        ));
        write_toml(&descriptor_path, &descriptor)?;
        Ok(Report::new(
            json!({ "public_key": descriptor.public_key, "descriptor": descriptor_path, "unit": unit_path }),
            format!(
                "Share {descriptor_path:?}, and nothing else of this directory.\nThe systemd unit is {unit_path:?}."
            ),
        ))
    }
}

impl InitGateway {
    pub(super) fn run(self) -> Result<Report> {
        let tls = TlsFiles {
            certificate_file: path::absolute(self.certificate_file)?,
            key_file: path::absolute(self.key_file)?,
        };
        tls.load_acceptor()?;
        let key_file = self.operator_key_file.map(path::absolute).transpose()?;
        key_file.as_deref().map(read_key_file).transpose()?;
        let config = GatewayConfig {
            key_file,
            tls: Some(tls),
            ca_certificate_file: self.installation.resolve_ca_certificate_file()?,
            ..GatewayConfig::new(
                NETWORK_FILE_NAME.into(),
                DATA_DIRECTORY_NAME.into(),
                self.listen_address,
            )
        };
        let unit_path =
            self.installation
                .write_files("gateway", &config, self.listen_address.port())?;
        Ok(Report::new(
            json!({ "unit": unit_path }),
            format!("The systemd unit is {unit_path:?}."),
        ))
    }
}

impl Installation {
    /// Returns the absolute path of `ca_certificate`, which must hold a certificate.
    fn resolve_ca_certificate_file(&self) -> Result<Option<PathBuf>> {
        ClientOptions::from_ca_certificate_file(self.ca_certificate.as_deref())?;
        Ok((self.ca_certificate.as_ref().map(path::absolute)).transpose()?)
    }

    /// Writes `<subcommand>.toml` and the unit, and returns the unit's path.
    fn write_files(
        &self,
        subcommand: &str,
        config: &impl serde::Serialize,
        lowest_port: u16,
    ) -> Result<PathBuf> {
        let directory = path::absolute(&self.directory)?;
        let config_path = directory.join(format!("{subcommand}.toml"));
        let [subcommand, option] = [subcommand, "--config"].map(|word| Argument::Word(word.into()));
        let unit = Unit {
            user: &self.user,
            executable: &std::env::current_exe()?,
            arguments: &[subcommand, option, Argument::Path(config_path.clone())],
            directory: &directory,
            lowest_port,
        };
        let (text, unit_path) = (
            unit.format_text()?,
            self.directory.join(unit.get_file_name()?),
        );
        create_empty_directory(&directory, &[])?;
        write_toml(&config_path, config)?;
        write_bytes(&unit_path, text.as_bytes())?;
        Ok(unit_path)
    }
}

/// Returns the local address for a process on `host`: all interfaces, or the host if it is loopback.
pub(crate) fn select_listen_ip(host: &str) -> IpAddr {
    match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}
