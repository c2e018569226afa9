//! Writes the directory of one node or gateway on its operator's machine.

use std::{
    ffi::OsStr,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{self, Component, Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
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

const KEY_FILE_NAME: &str = "node.key";
const DATA_DIRECTORY_NAME: &str = "data";
const MAX_ACCOUNT_NAME_SIZE: usize = 31;
/// Binding a lower port needs a capability.
const MIN_UNPRIVILEGED_PORT: u16 = 1024;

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
        let listen_ip = self.listen_ip.unwrap_or(match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        });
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
        let user = &self.user;
        ensure!(
            is_account_name(user),
            "user={user:?} is not a system account name"
        );
        let directory = path::absolute(&self.directory)?;
        // systemd would ignore it in `ReadWritePaths`, and the process could then write nothing.
        ensure!(
            !(directory.components()).any(|component| component == Component::ParentDir),
            "directory={directory:?} has a \"..\" component, which a systemd unit cannot hold"
        );
        // One machine can hold several seats of a chain, so the chain does not identify a unit.
        let name = directory.file_name().and_then(OsStr::to_str);
        let name = name.filter(|name| is_systemd_name(name)).with_context(|| {
            format!("directory={directory:?} names the systemd unit, so its last component may hold only ASCII letters, digits, '_', '-' and '.'")
        })?;
        let config_path = directory.join(format!("{subcommand}.toml"));
        let unit = format!(
            include_str!("unit.service.template"),
            name = name,
            user = user,
            executable = quote_path(&std::env::current_exe()?)?,
            subcommand = subcommand,
            capabilities = match lowest_port < MIN_UNPRIVILEGED_PORT {
                true => "CAP_NET_BIND_SERVICE",
                false => "",
            },
            config_path = quote_path(&config_path)?,
            directory = quote_path(&directory)?,
        );
        create_empty_directory(&directory, &[])?;
        write_toml(&config_path, config)?;
        let unit_path = self.directory.join(format!("shardnote-{name}.service"));
        write_bytes(&unit_path, unit.as_bytes())?;
        Ok(unit_path)
    }
}

fn is_systemd_name(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    !name.is_empty() && name.bytes().all(is_allowed)
}

/// Tells whether systemd accepts `name` for `User` without a warning.
fn is_account_name(name: &str) -> bool {
    is_systemd_name(name)
        && name.len() <= MAX_ACCOUNT_NAME_SIZE
        && name.starts_with(|first: char| first.is_ascii_alphabetic() || first == '_')
        && !name.contains('.')
        && name != "nobody"
}

/// Quotes a path for a unit file. Characters that systemd would expand or refuse are refused.
fn quote_path(path: &Path) -> Result<String> {
    let is_special = |character: char| character.is_control() || "\"'\\%$".contains(character);
    let text = path.to_str().filter(|text| !text.contains(is_special));
    Ok(format!(
        "\"{}\"",
        text.with_context(|| format!(
            "path={path:?} has a character that a systemd unit cannot hold"
        ))?
    ))
}
